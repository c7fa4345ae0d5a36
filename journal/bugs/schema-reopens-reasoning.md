# With reasoning off, a schema made the model reason

**Found by** a model that tested the clients. SmolLM3 opened `<think>` in 8 of 8 replies, and 6 reached `max_tokens` with empty content.

**Cause.** The grammar allowed reasoning although the prompt had closed it. With its prose masked, that was the model's only way to write prose.

**Fix.** If the prompt ends with `</think>`, a reply that must be JSON or a call cannot open reasoning. Now none of the 8 has reasoning, and 6 are complete. The other two, for one question,
start their JSON with long runs of spaces and reach `max_tokens`.

**Tests.** `a_schema_does_not_reopen_reasoning_that_the_prompt_has_closed`, which failed without the fix, and `a_prompt_that_closes_the_reasoning_is_recognized`.
