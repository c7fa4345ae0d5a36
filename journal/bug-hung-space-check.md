# Submissions hung on a hung file system while `/health` was 200

**Found by** two models, which tested the store and the documented limits.

**Symptom.** With `statfs` blocked on one follower, every submission waited without a bound, and no epoch ended.

**Cause.** The free-space check before each submission has its own thread, which no stall detector observed.

**Fix.** That thread has a detector. Its node also stays out of the next epoch until the check returns, so a reduced
group can form.

**Cost.** None.

**Test.** `work_without_progress_halts_every_node` in `crates/cluster/tests/network/faults.rs`.
