# A slow node slows a group that already lacks one

**Found by** the [failover runs](../failover-runs.md) on eight machines: gaps reached 10.8 s, with steps of about 1 s. The
cause was inferred from the log and the steal times.

**Cause.** Each weight and each KV head has two holders. With one node absent, the other holder of each of its slices is
the only one, and no step is complete without it. The standby copies of a node are spread over all others, so that
applies to every remaining node.

**No fix with two copies.** Leaving out that node would emit a token from a partial reduction. Tolerating two faults
needs a third copy of every weight and of the KV, which is another design with half as much memory again. Keeping an
exclusion across epochs would only save the two or three slow steps after a return, and was not tried.

**Test.** `reduced_group_waits_for_a_stalling_node` in
`crates/engine/src/scheduler/tests/exclusion.rs`.
