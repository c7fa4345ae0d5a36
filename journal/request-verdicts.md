# A verdict for every member of a request

**Problem.** The parser read the members that it knew, and dropped the others. A `tool_result` with `status: "failed"`
reached the model as a success. [An earlier fix](bugs/omitted-input.md) had added such members one by one, and the SDKs
keep gaining more.

| Option | Verdict |
|---|---|
| Extend the list of refused names | The next release of an SDK causes the same bug |
| Refuse every unknown member | The manual promises that unknown parameters are ignored, and gateways send many |
| Accept them, and name them in a response header | No client reads it, so the answer stays wrong |
| Track which members the parser reads | Half of the parser indexes `Value`s, and a test could not compare it with the SDKs |
| One table, closed for nested objects and open at the top level | Chosen |

`verdicts.toml` is read by the server and by `tests/clients/test_sdk_types.py`. That test walks the request types of
openai 3.80.0 and anthropic 2.25.0, beta types included, fails for a member without a verdict, and sends each unsupported
member and type to running nodes. It also validates replies with the SDKs' strict mode. It cannot show that an `applied`
member has its effect: `crates/server/tests/http/protocols` has those tests. The cost of the rule is that a client with
a private member that the table lacks gets 400.

## Wrong guesses

The first table refused `defer_loading` and a message's `output_config`. Recorded requests of Claude Code 2.1.361 have
both by default, as well as `thinking.display: "omitted"` and a `context_management` that keeps everything. So the first
three take effect, and the fourth is accepted. That client then completed two turns on two ranks with a scripted model.
Open WebUI 0.12.4 removes its own members from messages, by its source.

## Judgements

| Member | Verdict |
|---|---|
| `citations`, and a schema's `name` and `description` | Ignored, as the manual of 0.6.0 says of citations and of the schema |
| `reasoning.summary` | Ignored, since the reply has the whole reasoning |
| `phase` | Ignored, since no chat template here has it |
| `truncation: "auto"` | Ignored. Where it would act, the request gets `context_length_exceeded` |
| A reply that fills the context | `model_context_window_exceeded`. The limit is saved with a new request, so an older one replays `max_tokens` |
| A stop string after a complete call | Stays `tool_use`. Both definitions hold, and agents run calls only for this one |
| `interrupted` and `empty_summary` | Stay, although OpenAI's list lacks them, since each listed reason would be false |

An image now becomes a note only if a reply has followed it. That reverses the earlier exception for a tool's image
before the user's text: the model would answer about an image that it never saw. Such a conversation gets 400 until the
client removes the image.

## Headers

`Accept` was compared as one string. `Content-Encoding` and `Origin` were read from their first line only, and `Prefer` was
split inside quotes. `mediatype` and `headers` now parse them, and `Host` and `Authorization` too. The types of `headers`
for `Content-Encoding` and `Expect` are case-sensitive, and it has none for `Prefer`, so these three use its list parser.
That parser does not know an escaped quote inside a quoted string. `Idempotency-Key` stays opaque, since its hash is saved.
