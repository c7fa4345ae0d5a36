# A store node's restart ended a drain

**Found by** a model that tested several groups.

**Symptom.** After `drain --group G`, `drain` and the cancellation of either, the restart of one store node of G ended the other.

**Cause.** The node's two memberships saved and loaded the same `drain-cancellation` and `drain-holders`, so the later
sequence number of one superseded the drain of the other.

**Fix.** With several groups, a group's files have the prefix `group-`. The memberships write no other common file.

**Cost.** None.

**Test.** `cancellation_of_one_drain_does_not_end_the_other_when_a_store_node_restarts` in `crates/caldera/tests/groups.rs`.
