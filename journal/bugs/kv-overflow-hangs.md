# A request that outgrew the KV memory hung for 300 s

**Found by** two models that tested the clients and the engine.

**Cause.** Drafts and forced tokens could fill the last KV slot, so the token after them exceeded the capacity. The leader takes such a length as proof
that an earlier group had more memory, and waits for that group. The same limit was computed in two places, and both omitted the capacity.

**Fix.** `get_max_draft_count` serves both, and stops one token earlier. A scored prompt that cannot fit gets 400, like any other prompt.

**Tests.** `drafts_and_forced_tokens_end_at_the_kv_capacity_like_sampled_tokens` and `a_scored_prompt_beyond_the_kv_memory_is_refused`.
