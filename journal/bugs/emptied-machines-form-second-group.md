# Emptied, retired or replaced machines formed a second group

**Found by** two models, which tested the operator's tools and the documented limits.

**Symptom.** The second group answered 404 for acknowledged requests, served deleted ones and accepted revoked keys.

**Cause.** The applied nodes and fences were only in the data directory. Without it, a machine followed its installed file
from before `apply`, and looked like a first start. A full group also formed on any empty stores.

**Fix.** The bundle now holds what must outlast the data directory:

- the [current cluster file](node-guesses-its-configuration.md), and a second copy of the record, with its fences and any
  pending change. A node with an empty directory refuses a file that keeps no majority of the record's nodes.
- a marker with a hash of `/etc/machine-id` and the data directory's path. An empty store without it is a new machine,
  whose predecessor may still run. If such predecessors could form a group, the new one waits for
  `caldera failover --accept-stale-stores`. Emptied machines with their markers restart by themselves.

`apply` refuses to change the machines if a member cannot write its bundle.

**Wrong guess.** An [earlier proof](replaced-machine-forms-second-group.md#two-replaced-machines-of-three) said that no
fix exists. It assumed that a machine keeps nothing but its data directory.

**Rejected.** An explicit first start, which would break every installation that follows the manual of 0.7.0.

**Limit.** New machines for all nodes, with unchanged bundles, are indistinguishable from a first start. So is a reinstalled
first machine with a bundle from before the others were added.
`known_issue_successors_of_all_machines_do_not_serve_beside_their_predecessors` shows the first case.

**Tests.** `emptied_first_machine_rejoins_the_machines_that_were_added`,
`retired_machine_stays_fenced_without_its_data_directory_and_without_peers`,
`two_emptied_machines_of_three_serve_and_two_new_ones_wait_for_the_operator` and
`two_new_machines_do_not_serve_beside_their_predecessors`.

**Cost.** A restore from one disk needs the command if the other machines were reinstalled or have read-only bundles.
Announcements have two more fields.

## Machines that were replaced in several steps

**Found by** a model that checked the stated limits, in the simulation. If two machines of four were replaced and then a third,
no step had a quorum of new machines, and the three predecessors served by themselves.

**Cause.** The third predecessor had served with the successors of the other two, but knew that only in memory, and only of processes.

**Fix.** Each node announces the hash of its marker. Before a merge, each store saves in `known-machines` which machine has each
peer's name, and since which epoch. Another machine counts as replaced if it [began to serve earlier](restore-between-replacements.md) and is not new.
The other members must be a quorum without the replaced ones, also in a full group, unless `caldera failover --accept-stale-stores` accepts them.

Take a quorum of predecessors, and the first epoch that served with a successor of one. At most f other stores existed, too few
for a reduced group. So either that epoch had successors of all, which needs the command, or it had one of the predecessors,
which has saved the successor. The same holds for each smaller quorum among them.

**Rejected.** Counting replacements on the successors' side. The second replacement in a group of three would need the command, years after the first.
Also treating a replaced machine as an empty store: two predecessors that still run are witnesses, and would form a group with it.

**Cost.** One synced file at the first epoch and after each replacement. A machine that is put back counts as absent until it
has rejoined. More than f of them, or one in a group of two, need the command.

**Limit.** A node serves even if it cannot write the file, and then forgets the successor at its restart. By reading,
machines whose `/etc/machine-id` changes at each boot can need the command if they all stop during their first merge.

**Tests.** `machines_that_are_replaced_in_several_steps_do_not_serve_beside_their_predecessors` tries each division into steps for two to six nodes.
`restarted_node_forms_no_reduced_group_with_running_predecessors` and, on real nodes,
`machines_that_were_replaced_in_two_steps_serve_again_only_with_the_operators_consent`.

**Open.** A model that tested the operator's procedures replaced three machines of four with empty ones, and emptied the fourth's data directory. No store knew the earlier
machines, so both sides served, as with 0.7.0. The fourth's marker shows an earlier group, and using it was not tried.
`known_issue_successors_of_a_quorum_beside_an_emptied_node_do_not_serve_beside_their_predecessors` shows it.
