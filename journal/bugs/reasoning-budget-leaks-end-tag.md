# A reasoning budget put `</think>` into the content

**Found by** a model that tested the clients, with SmolLM3 and `reasoning_budget: 0`.

**Cause.** The budget forced the bare tag. The model knows it only between line feeds, so it wrote it again, or went on reasoning.

**Fix.** New definitions save the tokens of a line feed, the tag and two line feeds, and the mask forces them to their end. That fixed only one of two prompts, so the
tag's token is also masked until the content starts. A saved definition ends
with the tag, so its masks are unchanged. The decoder drops whitespace around the tag. It costs about two output tokens. A model can still choose to
reason in its content, which no mask can tell from an answer.

**Tests.** `reasoning_is_closed_at_its_budget` and `a_saved_reasoning_budget_forces_only_its_own_tokens`.
