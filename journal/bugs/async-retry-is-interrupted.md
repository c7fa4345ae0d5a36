# A retry with `Prefer: respond-async` is later interrupted

**Status.** Open. No fix was attempted.

**Found by.** A model that checked a recorded history.

**Symptom.** A synchronous call times out, and its retry with the same `Idempotency-Key` and `Prefer: respond-async` gets
202. A key rotation then leaves the request `interrupted`, so a client that only polls gets neither a result nor an
error. So does a restart of the node that sent the 202, followed by any stream of the request that opens and closes.
It is unknown whether version 0.5.0 has the bug.

**Cause.** `is_background` is part of the request's body, which only the first attempt saves. For the retry, a reader in
the node's memory keeps the request running (`continues_in_background` in `crates/server/src/submit.rs`). That reader
ends with its key or its process. When the last stream closes, the leader interrupts a request without the saved flag
(`crates/requests/src/leader/interruption.rs`).

**What a fix would need.** The retry would have to save the flag on every member before the 202. A body never changes,
so the flag would belong in the replicated state, with a merge rule that keeps it. That changes the store format and
the messages between nodes. A reader that ignores the revocation would cover only the key rotation.

**Test.** The expected failure is `known_issue_respond_async_retry_keeps_the_request_running_after_a_key_rotation` in
`crates/server/tests/http/failures.rs`. The restart has no test.

Store format 5 has replaced this design. See [run-counts.md](../run-counts.md).
