# The schema in the prompt

**Problem.** The model never saw a `response_format`. It began a date as `March 3`, and since no substitute may splice a value, the reply
failed. With SmolLM2-360M, 17 of 20 such replies got `constraint_failed`, and 22 of 80 under four ordinary pydantic schemas.

| Position of the schema | Effect |
|---|---|
| System message | Precedes every document, so each new schema computes the document again |
| A message of its own at the end | Templates such as Qwen3's and GLM's then omit the reasoning of the turn's earlier calls, which changes the cached prefix. Others demand alternating roles |
| End of the last user message | Stable during a tool loop, but a document in a later tool result misses the cache |
| End of the last user message or tool result (chosen) | All of the client's text precedes it. The next turn computes only the previous reply again |

The note is added when the prompt is encoded. So no saved conversation has it, a chain of responses shows it once, and the prefill for
the next turn omits it. It is left out if a message already has the schema, apart from whitespace, as with instructor. `json_object` adds
nothing. A saved request has its prompt as tokens, and continues unchanged.

**Cost.** The schema's tokens in each turn. A schema that exceeds the context now gets `context_length_exceeded`.
