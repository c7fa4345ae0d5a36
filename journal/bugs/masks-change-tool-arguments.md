# Masks changed valid tool arguments

**Found by** models that tested the clients and the model formats.

| Effect | Cause | Fix |
|---|---|---|
| In GLM, Qwen3-Coder and DeepSeek V3.2, `"$ref": "#"` meant the argument | Each property was compiled as a schema of its own | The whole schema is compiled once |
| A function that takes a map got `{}` | Only `properties` were read | Required and additional keys follow them |
| MiMo had to write line feeds around values | It shares Qwen3-Coder's markup | The grammar follows `has_unpadded_values` |
| A string was cut at an embedded `</parameter>` or `</arg_value>` | The first end tag closed the value | A tag belongs to the value unless `<` follows, after any whitespace. Such text never replaces a masked tag |
| `nullable: true` could not be null | Only the decoder knew OpenAPI's keyword | It is a union with null |
| With `tool_choice: "none"`, Llama 3 lost the first brace of a JSON reply | The mask excluded bare calls, which are not parsed then | Only the markers are excluded |

The grammar now asks the decoder which type a text becomes, and refuses a strict schema for which that could be invalid.

**What remains.** An end tag before `<` still closes the value. These formats have no escapes, so they are ambiguous: GLM writes both `{"a": "x", "b": "y"}` and
`{"a": "x</arg_value><arg_key>b</arg_key><arg_value>y"}` as the same text. Before another tag, such as `</b>`, the text is not ambiguous, but its first token is. Qwen3-Coder's `</` also
starts `</function>`, which the mask forbids while a required argument is missing. If `</` could continue the string, that model would be left inside it, and `</function` would become
a part of a valid value. Tentative tokens, as for numbers, might decide that case, which was not attempted.

**Tests.** `grammar/tests/masks/tagged_arguments.rs`, `a_reply_without_calls_may_be_json_in_every_format` and `multiples_formats_and_references_are_exact`.
