# An independent check of the rule for structured output

[The rule](structured-output-rule.md) promises that a valid reply is unchanged, that an invalid one does not complete, and that a saved
request continues as before. This check ran scripted replies and SmolLM2-135M on two nodes. Each regression test failed without its fix.

## Bugs

| Case | Before | Fix |
|---|---|---|
| A strict call with `{"a":1,"a":2}` under `minProperties: 2` | In the GLM, Qwen3-Coder, Kimi and DSML formats, streams of Chat Completions, Responses and Messages delivered the whole call before the error. At `max_tokens` no error followed | The token that completes the end marker is tentative, and the next mask validates the call |
| `</tool_call>`, a line feed and the stop token | The stop token was masked, so the model had to write another call, as in 0.6.0 | Whitespace may follow the last call |
| `my--app.example.com` as a `hostname`, and `a@ab--c.example.com` | `constraint_failed`, since the crate applies IDNA's rules | Host names follow RFC 1123 |
| The constant `[none]` beside an array of strings, or `{name}` beside an object | `unsupported_schema`, although no value conflicts with it | The refusal depends on the union's types |

Two other fixes for the first bug were not built. Masking the marker's last token would turn a GLM call's end into text of its last string.
Filtering in the server would repeat the validation in every replay, on threads with small stacks.

That fix left invalid calls with the finish reason `length`: a test of every limit found 10. At a limit, a JSON call needs no end marker.
Making every brace tentative would interrupt the drafts of all JSON, but such a call ends with two braces outside a string, so only the
second is tentative. At the context's last position, a tentative token was discarded and then released as its own substitute. A substitute
that ends a call now waits for the next mask too. Its row lies within the context, and no sampled token changes.

## Other cases

| Case | Result |
|---|---|
| 224 schemas from zod 3, zod 4 and pydantic, or with variants of `$ref`, `$id` and `$schema`: 3,187 scripted replies, compared with ajv and Python's `jsonschema` | No reply that both reject passed unchanged. 2,180 that both accept did, including prices under `multipleOf: 0.01`, URIs, UUIDs and 64-bit integers |
| Replies that both accept, and that get a substitute | `PT1H5S` and `P1Y35D`, which RFC 3339 excludes, a lone surrogate, and a host name with a final dot |
| Replies that both accept, and that get `constraint_failed` | Numbers beyond binary64, multiples beyond 64 bits, a local part of 65 characters, and the first key `$serde_json::private::RawValue`, which `serde_json` reserves. The rule allows an explicit error |
| A stop string inside JSON content | It ends with `stop`, as the client asked. A cut object, array or string is no valid JSON, and stop strings do not apply to calls |
| A node was killed during three concurrent streams of 8 choices with drafts, in three formats | All 3,060 events equalled those without the fault |
| 0.6.0 was killed with 48 running requests for strict calls in three formats, and this version resumed them | All 66,991 events had the tokens and calls of an uninterrupted 0.6.0, including its invalid calls |

The DeepSeek format ran only in the mask tests. The fuzz target was not run.

## The forced terminator

The model saw three calls with another number of arguments than its tool requires. Each cell counts the calls, of 32 at temperature 0.5,
that ended within 90 tokens and had no tag in a value.

| The model | GLM, 0.6.0 | GLM, now | Qwen3-Coder, 0.6.0 | Qwen3-Coder, now |
|---|---|---|---|---|
| Adds an argument | 32 | 32 | 32 | 32 |
| Omits an argument | 30 | 29 | 32 | 24 |

The form feed therefore has a cost: after it, the small model often misspelled the next end tag. Six of those eight replies ended with
`length` and no call, and two were valid. It stays, because it follows only an invalid choice, whereas 0.6.0 silently cut the valid string
`x</arg_value></b>` to `x`. An error in its place would fail the replies that now succeed.

## Verdicts and changed tests

These verdicts are confirmed: the offset of a time, `-0`, markup under `tool_choice: "none"`, mixed GGUF parts, the expensive schema, and
an end tag before a key tag. The manual states each limit. A GLM model that omits `</tool_call>` gets it as the substitute, with the same
arguments. `pattern` has no independent validator, but no difference above came from a pattern of zod or pydantic.

The cancellation test with shortened tentative runs still fails if tentative tokens count against the KV capacity. The `maxLength` in the
SDK tests bounds the small model's digits, and changes neither the fault nor an assertion. The changed assertions on durations, leap
seconds, float constants, Rust's patterns, `/think`, embedded tags and multiples follow from the verdicts, and assert the new behaviour.
