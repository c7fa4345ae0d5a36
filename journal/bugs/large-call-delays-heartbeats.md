# A large call delayed the heartbeats

**Found by** a model that tested the fix of [catch-up](catch-up-starves-heartbeats.md). A call with 64 choices of
60,000 tokens, over a control port of 100 Mbit/s, ended an epoch in 1 of 18 attempts, at a load average near 70.

**Attempts to reproduce it.** None of these ended an epoch, so the cause of that one event is inferred. A probe measured
how long the leader's control port took to answer, on eight nodes.

| Condition | Calls | Longest answer |
|---|---|---|
| 100 Mbit/s for all traffic, with a queue of 400 ms | 4 | 0.35 s |
| All nodes on one core | 6 | 0.20 s |
| The same beside four busy loops | 6 | 0.60 s |

**Cause.** The request service encodes each choice for each peer under its lock, and ran on the runtime that sends the
heartbeats. One busy worker can delay every timer and socket of a tokio runtime. That delay grows with the call, and
adds to the link's queue.

**Fix.** The epoch loop, and each operator's connection that calls the request service, has its own thread and runtime.

**Cost.** One thread, and one more wake-up on each node for a step's tokens.

**Test.** `long_work_of_the_request_service_ends_no_epoch` in `crates/cluster/tests/network/request_work.rs` holds that
lock for 2 s.

It failed without the thread.

**Regression.** A model that tested this fix stopped only the new thread, which no heartbeat then revealed. The node now
[watches that thread](hung-request-service-never-exits.md). The test is `hung_request_service_ends_the_epoch`.
