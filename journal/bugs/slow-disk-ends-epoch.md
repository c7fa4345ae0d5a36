# A slow or stalled disk ended the epoch without need

**Found by.** Two models that tested the store and its documented limits.

**Symptom.** With syncs of 0.55 s, a deletion ended the epoch and got 503. With `max_missing_nodes = 0`, one sync of 8 s ended it too,
although the next group had to wait for the same disk.

**Cause.** The store reported progress for each command, and a deletion has seven syncs. A stall ended the epoch unconditionally.

**Fix.** Each sync of the store's thread counts as progress. That thread and the token log's now take turns at their shared lock. If no group can form
without the node, its stall ends the epoch only after 20 s, which starts the streams' grace period and lets a stuck process exit. New calls
still get 503 from 1.4 s on.

**Rejected.** Counting each write as progress would keep a disk with 2.5 operations per second in a group that could
[serve without it](calls-wait-without-a-bound.md).

**Tests.** `each_sync_of_a_deletion_counts_as_progress`, `store_stall_ends_no_epoch_if_no_group_can_form_without_the_node` and
`stall_of_a_required_disk_refuses_calls_and_ends_the_epoch_only_after_its_timeout`. No test forces the order at the lock.

**Cost and limit.** Without failover, a call in flight waits for up to 20 s of a stall instead of getting 503 after 1.4 s. A stream still
waits at its release limit, 64 to 256 tokens ahead, since every member must sync a higher one. The tiny model reaches that limit at once, so
its gap in the reproduction stayed at 7.8 s.
