# A limit on calls changed the arguments of a tool without `strict`

**Symptom.** With `parallel_tool_calls: false`, which Codex always sends, or with a required call, SmolLM2-360M lost two of three arguments
in 6 of 6 calls, with status 200. It wrote them in another order than the schema's.

**Cause.** Any grammar enforced the schemas of all tools, in the schema's order.

| Option | Result |
|---|---|
| Allow any JSON object | Keeps order, types and extra keys. Still masks `True`, single quotes and a line feed in a string, which the decoder reads without a grammar |
| Allow any text after the name | Changes nothing, but a required call could be malformed, and a grammar cannot find its end for the next call |
| No grammar for the limit of one call (chosen) | The decoder ends the reply with its first call. Codex's requests need no compilation and no masks |
| Under a grammar, every spelling that the decoder reads (chosen) | A call that would be valid without the grammar is never masked |

**Cost.** A forced call of a tool without `strict` can violate its schema, as at OpenAI.

**Tests.** `crates/grammar/tests/masks/free_arguments.rs`, and `limit_of_one_call_ends_generation_after_the_unchanged_call`.
