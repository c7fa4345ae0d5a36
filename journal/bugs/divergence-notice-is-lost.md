# Cached KV survived a divergence

**Found by** a model that reproduced the documented limits.

**Symptom.** If the leader died after it had detected a divergence, the next epoch reused 576 cached tokens.

**Cause.** The notice went only over the cables, which the end of the epoch closes.

**Fix.** The leader also sends it on the control connections, which outlive epochs. Each member then erases its KV on
disk as soon as its rank has left the epoch, and makes the next epoch discard all cached KV.

**Rejected.** A cause in the epoch's end reason can lose against another node's observation.

**Cost.** None.

**Test.** `crates/caldera/tests/operations/divergence.rs`. It sends the notice itself, since a real divergence needs a
write to the memory of a node.

That test failed with the receiver disabled, but passed without the leader's send. So
`notice_of_a_real_divergence_passes_a_slow_cable` now makes that write, through `/proc`. Without the send, it failed with
576 cached tokens.
