# A long batch queue stopped all groups

**Found by** a model that ran stress tests.

**Symptom.** With 12,800 queued requests, a crash or `drain --group` stopped every owner for 58 s. With 16,000, the store
never formed again.

**Cause.** Four scans ran once for each reassigned request: the leader's sum of each group's load, its search for the owner's
other requests, the worker's search for a generation ID, and the scheduler's search for spare prefills. Each cancellation
also moved the scheduler's whole queue.

**Fix.** A session keeps its load and a count for each owner, the worker has an inverse map, and the scheduler keeps the
indexes of its spare prefills. Consecutive cancellations share one pass.

**Wrong guess.** That alone left 6 to 22 s after a crash. The leader also scanned all requests for every input, so it fell behind
the group's steps until the session's keep-alives stopped. It now joins the reports that have arrived, and counts its load
only during a drain.

**Cost.** None.

**Tests.** `work_of_a_drain_is_not_quadratic_in_the_queue_length` and
`work_of_starts_and_cancellations_is_not_quadratic_in_the_queue_length` compare the thread's CPU time at two queue lengths.
A counter would only see the scans that somebody had remembered to count.
