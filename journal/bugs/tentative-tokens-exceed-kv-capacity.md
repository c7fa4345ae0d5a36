# Tentative tokens exceeded the KV capacity

**Found by** a model, as a regression of the tentative tokens. Under a schema, a request within 24 tokens of the group's whole KV memory could get
`kv_capacity_exceeded`, although its prompt and `max_tokens` fitted. A cancellation that had to generate lost tokens again could stay pending for the same reason.

**Cause.** The scheduler counted tentative tokens against the capacity, while the leader's release limits counted only released ones.

**Rejected.** Discarding a run at the capacity would make the output depend on the group. Discarding it at `max_tokens` would end the rule that a shorter limit gives a prefix.

**Fix.** Each rank has one page beyond the pool, for tentative rows past the capacity. Only a sequence that has every page of the pool can reach it, so it needs no
allocation. A deletion erases it like any stale page. An accepted run is released up to the capacity. The scheduler and the leader now apply the same condition.

**Cost.** One KV page on each rank, which the memory plan includes.

**Tests.** `tentative_tokens_need_no_kv_capacity` extends the former expected failure, and `an_accepted_run_is_released_up_to_the_kv_capacity` replaces the test that
demanded the refusal.
`cancellation_after_a_crash_finishes_although_tentative_tokens_exceed_the_kv_capacity` replaces the expected failure of the cancellation, on real processes. It fails
if the scheduler counts tentative tokens again.

**Refuted suspicion.** A model that read the fix suspected the lookahead page's ID in `dirty_pages`, since it is beyond the pool. The erasure already accepted such IDs, for
nodes with more KV memory. On those the lookahead page is an ordinary one, whose identity the start of the epoch has cleared. The entry is needed: without it,
`a_deletion_erases_the_lookahead_page_of_nodes_with_unequal_kv_memory` finds a token of the deleted request.
`the_lookahead_page_keeps_output_exact_with_unequal_kv_memory_and_deletions` covers real ranks.
