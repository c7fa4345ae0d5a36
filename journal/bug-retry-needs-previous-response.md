# A retry got 400 once its previous response was erased

**Found by** models that tested the clients, recorded histories and the store.

**Cause.** The server loaded the conversation of `previous_response_id` before the leader looked up the idempotency key.

**Fix.** If loading or preparing a call with a key fails for any reason, the server first tries to join a saved request.
That also covers a changed template or limit. Looking the key up before every call gives the same results, but adds a
round trip and a store read to each submission.

**Test.** `retry_joins_a_response_whose_previous_response_is_erased`, in `crates/server/tests/http/call_atomicity.rs`.
