# Replaced machines formed a second group after a restore between the steps

**Found by** two models, which tested the record of requests and the operator's tools. No release had the recognition that failed.

**Symptom.** Two machines of four were replaced, all nodes restored an older backup, and a third was replaced. The three predecessors then served
without consent, and the successors answered 404 for their requests.

**Cause.** After the restore, the third machine [recorded the successors](emptied-machines-form-second-group.md#machines-that-were-replaced-in-several-steps)
again, with a low epoch counter. The predecessors' stores had merged higher epochs of the undone history, so they counted as the later machines.
The [earlier fix](marker-outlasts-restored-epochs.md) lowers only the markers of machines that join after the restore.

**Fix.** A machine with a marker proves that it is the later one only by its first epoch. That must reach both the recorded epoch and the
marker that the known machine had before it. The rule only adds to the machines that count as replaced, so it permits no new group.

**Rejected.** Saving the ID that a record overwrites. A backup knows no machine that joined after it, and an emptied node knows none.

**Cost.** A node that has missed the return of a machine that was put back, or a replacement soon after a restore, counts that machine as replaced
until they have shared an epoch. The same can follow if only the bundle returns to a copy from before its fresh installation.
More than `max_missing_nodes` such machines need `caldera failover --accept-stale-stores`.

**Open.** A predecessor that first served after the backup can still count as the later machine, if its successor first serves after the restore.
Both markers then belong to different histories. Keeping the predecessors' IDs in the bundle could close that, and was not tried.

**Outage after a second restore.** A model that tested this fix installed fresh bundles and restored a backup, and then did both again with a backup from
after the first restore. That backup still has the markers of the undone history, so every machine counts as replaced until `caldera failover --accept-stale-stores`.
Nothing is lost. `known_issue_machines_with_fresh_bundles_serve_after_a_second_restore` shows it. Two attempts ended the outage in the simulation:

- Lowering the recorded marker when the known machine announces a lower one.
- Ignoring the recorded marker for a peer whose store is older than its own marker.

Each formed a second group in `predecessors_that_restore_the_same_backup_as_their_successors_do_not_serve`, so neither was kept. Undoing the fix would bring back the symptom above.

**A newer disk stays excluded.** The same model restored all nodes, gave three of four fresh bundles, and later put back a newer disk of the fourth. That disk compares
their markers with an epoch of the undone history, and counts them as replaced however many epochs pass. Its requests and deletions have no effect until
`caldera failover --accept-stale-stores`. The previous rule admitted it once the peers' stores had merged a later epoch, which is also what let predecessors serve.
No other rule was tried. `known_issue_newer_disk_joins_restored_machines_with_fresh_bundles` shows it. The status said that the node would rejoin, and now names the cause and the
command (`status_names_the_command_that_admits_a_node_which_counts_the_members_as_replaced`).

**Tests.** `predecessors_from_before_a_restored_backup_do_not_serve`, and the expected failure
`known_issue_predecessors_that_are_newer_than_a_backup_and_miss_its_restore_do_not_serve`.
