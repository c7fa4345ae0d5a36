# A call that got 429 counted in the usage

**Found by** models that tested recorded histories, limits and the store. Each refused retry of a call with `n` added
requests and prompt tokens to the totals.

**Cause.** The server undid the saved choices by deleting them, and a deletion keeps the usage.

**Fix.** A call is [admitted whole or not at all](refused-attempt-erases-acknowledged-call.md), before any write.

**Test.** `refused_call_starts_no_choice_and_adds_no_usage`, in `crates/server/tests/http/call_atomicity.rs`.
