# A retry of a large response was refused by its own charge

**Found by** a model that tested clients, as a regression of the memory budgets. **Symptom:** under a tight limit, every retry of a response
with 2.7 MB of settings got 503 `too_many_results` on an idle node.

**Cause.** The call kept the charge of its stream while it asked for that of its result. A retry of a background request did the same through
the reader that writes its log line.

**Fix.** Only the readers hold the stream's charge, and they end before the result is rendered. A background retry keeps its reader only
within half of the owner's share.

**Test.** `retry_of_a_large_response_is_not_refused_by_its_own_charge` in `crates/caldera/tests/operations/memory/calls.rs`.

**Cost.** A background retry beyond that half logs no end of its request. The first call's node still does.
