# Delayed chat events were released too early, or counted as delivered

**Found by** a model that tested the [fix for calls in one chunk](calls-in-one-chunk.md). A chat that was resumed
after `kv_capacity_exceeded` got one of three calls, and a replay had the others in events that had arrived empty. A chat
that was closed inside an HTML argument at index 5 had a `last_delivered_index` of 36.

**Cause.** Every error that is not retryable released the events that `CallSpreader` held, but a KV shortage leaves the
request resumable. The request service records the last token that a stream has read, which includes the held ones.

**Fix.** Only the errors that `is_permanent_failure` lists release the events, and only if the request has lost no tokens.
A read of an interrupted request passes its tokens through a spreader, and subtracts those held at the recorded index.

**Alternatives and costs.** Removing the spreader would make LlamaIndex lose calls again. A stream could report its own
index when it closes, but a KV shortage records the index without a stream. If a resume closes before it has replayed the
tokens that the client already has, the reported index can be below the client's, which leaves no gap.

**Tests.** `resume_after_a_kv_shortage_inside_held_calls_gets_every_call` and
`interrupted_request_does_not_count_held_events_as_delivered` failed before the fix.
