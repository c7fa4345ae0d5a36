# Masks changed valid tool arguments

**Found by** models that tested the clients and the model formats.

| Effect | Cause | Fix |
|---|---|---|
| In GLM, Qwen3-Coder and DeepSeek V3.2, `"$ref": "#"` meant the argument | Each property was compiled as a schema of its own | The whole schema is compiled once |
| A function that takes a map got `{}` | Only `properties` were read | Required and additional keys follow them |
| MiMo had to write line feeds around values | It shares Qwen3-Coder's markup | The grammar follows `has_unpadded_values` |
| A string was cut at an embedded `</parameter>` or `</arg_value>` | The first end tag closed the value | A tag that text follows on its line belongs to the value |
| `nullable: true` could not be null | Only the decoder knew OpenAPI's keyword | It is a union with null |
| With `tool_choice: "none"`, Llama 3 lost the first brace of a JSON reply | The mask excluded bare calls, which are not parsed then | Only the markers are excluded |

The grammar now asks the decoder which type a text becomes, and refuses a strict schema for which that could be invalid.

**What remains.** An end tag before a line feed or `<` still closes the value. These formats have no escapes, so such a text equals the end of an
argument. Deciding by the next complete tag was rejected: when a mask forbids that tag, as for a missing required argument, the model would be left inside the string.

**Tests.** `grammar/tests/masks/tagged_arguments.rs`, `a_reply_without_calls_may_be_json_in_every_format` and `multiples_formats_and_references_are_exact`.
