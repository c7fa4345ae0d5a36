# A node with a stuck disk never exited

**Found by** a model that tested the request store with injected disk faults.

**Symptom.** After an `fsync` that did not return, the node was still `stopping` after 150 s. The manual promises an
exit within 2 minutes.

**Cause.** Only the wait for the compute thread had a timeout.

**Fix.** The wait for the store has the same timeout. The exit then skips joining the store's thread.

**Cost.** None.

**Test.** `stuck_store_is_a_failure_and_slow_store_is_not` in `crates/cluster/src/node/epochs.rs`.

It failed without the timeout. A real node, whose store thread was blocked on a named pipe during a merge, exited with 1
after 140 s. It also did when the exit did not skip the join, so no test shows that part to be needed.
