# A node whose request service hung held its streams and calls

**Found by** a model that tested the operator's tools, and stopped the thread `epochs` with ptrace outside the request
service's lock.

**Symptom.** With `outage_grace_s = 5`, an open stream on that node ended after 106 s, when the process exited. Calls in
flight waited for their timeout of 30 s.

**Cause.** The [stall detector](hung-request-service-never-exits.md) ended the epoch, but only the hung thread passed
that on to the request service. So no outage started there. The same thread counts the time of an exclusion.

**Fix.** The thread `stall-monitor` checks every second whether `epochs` has answered a ping. If it has not, and the
service's epoch has ended, the monitor makes the service leave it, as the store's thread does after an error. The check
and the change happen under one lock, so they cannot affect a later epoch. The monitor then also counts an exclusion.

**Rejected.** Counting the stall itself as an outage would end streams during long but healthy work. The watchdog's thread
cannot do this job: it would block on a lock that the hung thread holds, and the process would never exit.

**Result.** In one run of the reproduction script, the stream ended after 11 s. With a hung leader and
`outage_grace_s = 300`, the exclusion ended it after 15 s.

**Limits.** A hang inside the lock still blocks streams and calls until the exit, as
`known_issue_stream_ends_while_its_hung_request_service_holds_the_lock` shows. If the thread hangs between epochs, an
exclusion is not counted, and streams wait for `outage_grace_s` or the exit.

**Cost.** One thread that wakes every second, and takes no lock while `epochs` answers.

**Tests.** `hang_without_the_lock_fails_calls_and_ends_streams` in `crates/cluster/tests/network/request_work.rs` checks
the call, the error's last index and the resume. Without the fix, the stream had no event for 60 s.
`stall_within_an_epoch_ends_no_stream` blocks the thread for 2 s with `outage_grace_s = 0`. No test in the project covers
the exclusion during a hang.
