# An `apply` that printed "nothing has changed" took effect at a later restart

**Found by** two models that tested the operator's tools.

**Symptom.** The leader died after its own first write, or one member's sync failed. After a restart of all nodes, the
change was adopted, and its retention erased 10 of 10 later requests.

**Cause.** A pending change is void once a later epoch has served. That counter was only in memory. The command also took
any serving group for a verdict, even in the epoch in which the leader was still writing.

**Fix.** Each member saves the counter in `served-epoch`. A commit names its epoch. The command prints "nothing has changed"
only if the leader refused before its first write, or once every member of a later epoch has synced the counter. "The group
already runs this configuration" waits for those syncs too.

**Test.** `change_that_a_later_group_served_without_has_no_effect_after_a_restart_of_all_nodes`.

**Cost.** Each member writes one small file in each epoch, while it already serves. The messages of `apply` have changed.
