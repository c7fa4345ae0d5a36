# A hung compute thread delayed the refusal by up to 32 s

**Found by** a model that reproduced the documented limits.

**Symptom.** After ptrace had blocked a rank's thread or made it spin, `/health` stayed 200 for up to 32 s.

**Cause.** Progress was recorded once for each all-reduce, so a long layer looked like a hang. To excuse that, any use
of 3% of a core counted as a long computation. A spinning thread passed that test, and so did a healthy rank that polled
for the hung one.

**Fix.** The kernels count each matrix tile, attention span, sampled row and committed KV arena in a thread-local
counter, which the monitor sums. The CPU heuristic and the bound from the previous step are deleted. Detection no longer
reads `/proc`.

**Rejected.** Not counting CPU time inside collectives would have fixed only the blocked thread.

**Cost.** One load and one store for each tile, in a cache line that another thread reads five times a second.

**Test.** `tests/faults/test_hung_thread.py`.

**Second round.** A model that tested this fix found that a thread which hangs between steps was not watched: on the
leader, nothing ever detected it. A rank in an epoch now counts as busy whenever it does not poll the network.
