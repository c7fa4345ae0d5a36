# Submissions hung on a hung file system while `/health` was 200

**Found by** two models, which tested the store and the documented limits.

**Symptom.** With `statfs` blocked on one follower, every submission waited without a bound, and no epoch ended.

**Cause.** The free-space check before each submission has its own thread, which no stall detector observed.

**Fix.** That thread has a detector. Its node also stays out of the next epoch until the check returns, so a reduced
group can form.

**Cost.** None.

**Test.** `work_without_progress_halts_every_node` in `crates/cluster/tests/network/faults.rs`.

That test failed without the detector, but passed when the node never reported the thread's progress. So
`hung_check_of_the_free_space_ends_the_epoch_and_keeps_its_node_out` hangs the real thread, on a named pipe. It failed
without that report, and without the wait before the next epoch.
