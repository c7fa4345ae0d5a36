# A retry got 400 once its previous response was erased

**Found by** models that tested the clients, recorded histories and the store.

**Cause.** The server loaded the conversation of `previous_response_id` before the leader looked up the idempotency key.

**Fix.** If parsing, loading or preparing a call with a key fails, the server first tries to join a saved request. That
also covers a changed template or limit. Looking the key up before every call gives the same results, but adds a round
trip and a store read to each submission.

**Wrong guess.** The first version left out parsing. A model that tested it got 400 for a call of 0.5.0 whose body the
stricter parser refuses.

**Tests.** `retry_joins_a_response_whose_previous_response_is_erased` and
`retry_joins_a_saved_call_whose_body_the_parser_now_refuses`, in `crates/server/tests/http/call_atomicity.rs`.
