# A response chain grew beyond the size of a message

**Found by** models that tested limits and the API. Each call added 15 MiB of reasoning that the template omits. Near
180 MiB, a submission ended the epoch, and above 256 MiB a returning node could not copy the store.

**Cause.** Each response saves its whole conversation, and only the rendered prompt had a limit.

**Fix.** The server counts what a call saves while it builds the choices, and answers 413 `call_too_large` above 48 MiB.
A compaction saves no conversation, so it still works on such a chain. Saved requests are not checked.

**Test.** `response_chain_is_refused_above_the_size_limit`, in `crates/server/tests/http/saved_size.rs`.
