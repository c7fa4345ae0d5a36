# Emptied, retired or replaced machines formed a second group

**Found by** two models, which tested the operator's tools and the documented limits.

**Symptom.** The second group answered 404 for acknowledged requests, served deleted ones and accepted revoked keys.

**Cause.** The applied nodes and fences were only in the data directory. Without it, a machine followed its installed file
from before `apply`, and looked like a first start. A full group also formed on any empty stores.

**Fix.** The bundle now holds what must outlast the data directory:

- the [current cluster file](bug-node-guesses-its-configuration.md), and a second copy of the record, with its fences and any
  pending change. A node with an empty directory refuses a file that keeps no majority of the record's nodes.
- a marker with a hash of `/etc/machine-id` and the data directory's path. An empty store without it is a new machine,
  whose predecessor may still run. If such predecessors could form a group, the new one waits for
  `caldera failover --accept-stale-stores`. Emptied machines with their markers restart by themselves.

`apply` refuses to change the machines if a member cannot write its bundle.

**Wrong guess.** An [earlier proof](bug-replaced-machine-forms-second-group.md#two-replaced-machines-of-three) said that no
fix exists. It assumed that a machine keeps nothing but its data directory.

**Rejected.** An explicit first start, which would break every installation that follows the manual of 0.7.0.

**Limit.** New machines for all nodes, with unchanged bundles, are indistinguishable from a first start. So is a reinstalled
first machine with a bundle from before the others were added. Machines that were replaced one at a time without `apply`
are not counted together. In the simulation, the predecessors of three of four machines served by themselves if two were replaced
first and then the third: `known_issue_machines_that_are_replaced_in_two_steps_do_not_serve_beside_their_predecessors`. With a
reduced group between single replacements, they served only after `caldera failover`.

**Tests.** `emptied_first_machine_rejoins_the_machines_that_were_added`,
`retired_machine_stays_fenced_without_its_data_directory_and_without_peers`,
`two_emptied_machines_of_three_serve_and_two_new_ones_wait_for_the_operator` and
`two_new_machines_do_not_serve_beside_their_predecessors`.

**Cost.** A restore from one disk needs the command if the other machines were reinstalled or have read-only bundles.
Announcements have two more fields.
