# A node whose request service hung refused late and never exited

**Found by** a model that tested the cluster, and stopped the thread `epochs` with ptrace.

**Symptom.** The first 503 took 5 s instead of 2 s, and the process still ran after 150 s.

**Cause.** The [thread's watchdog](large-call-delays-heartbeats.md) had one action, the end of the epoch. It waited
5 s for that, so that a large call would end none.

**Fix.** Each heartbeat pings the thread, and the detector for disks and steps judges the replies.

| Time without a reply | Effect |
|---|---|
| 1.4 s | The node announces a stall, so all members refuse new calls. The epoch and its streams stay |
| 5 s, or 20 s while the group forms | The epoch ends. Repeated timeouts raise the next one, up to 120 s |
| 105 to 110 s | A separate thread makes the node fail. If its shutdown blocks on a lock, the process exits 5 s later |

**Slow work.** The earlier watchdog could fire on a healthy node in two ways. Its 5 s also applied to a merge and never
grew, so one longer step would have ended every epoch. And tokio yields only after 128 ready inputs, so a backlog
counted as one step. The request service now yields every 100 ms. A merge handles 32 buckets in a step and a catch-up 8,
and both wait for the store's thread in between, where the ping is answered.

**Limit.** If the thread hangs while it holds the request service's lock, calls to that node block until the exit, as on
a frozen machine. The other nodes refuse in time. Checking the lease without the lock would not be enough: calls that
arrive in the first 1.4 s, and each poll or drop of an open stream, would still block the HTTP server's threads. A fix
needs a queue between those and the service, on the path of every token, and was not attempted. The expected failure is
`known_issue_node_refuses_a_call_while_its_hung_request_service_holds_the_lock`. No test covers the exit after a blocked
shutdown.

**Cost.** One thread that wakes every 5 s. A single step of over 1.4 s now gives other calls 503 instead of delaying them.

**Tests.** `test_hung_request_service_causes_refusal_and_exit` in `tests/faults/test_hung_thread.py`, and
`crates/cluster/tests/network/request_work.rs`.
Without the yield, `backlog_of_the_request_service_ends_no_epoch` failed: both nodes ended the epoch.

**A weakened test.** A model that reviewed this fix found that `long_work_of_the_request_service_ends_no_epoch` now
retried a refused call for 15 s. Before, the first call after 2 s of work had to be answered. That cannot hold in the
same instant, since 2 s of work look like a hang until they end, and the next heartbeat withdraws the stall. The test now
allows five heartbeat intervals for that, which is the silence timeout, and then makes one call. The blocking call must be
answered too, and a backlog may cause no stall or refusal at all. With a planted defect that withdrew a stall 2 s late,
the test failed.
