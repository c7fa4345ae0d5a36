# Making prompts and tool calls exact without changing saved requests

## Problem

Trials of 0.4.0 beside Transformers and real tool schemas gave wrong results without an error: arguments typed by their
appearance, long numbers rounded, complete calls delivered as content, tokens of `tokenizer_config.json` lost, and a random
alias in the prompt. Every fix changes how tokens become text, yet a saved request must replay as it was sent.

## Saved requests

| Option | Result |
|---|---|
| Raise the version in the fingerprint | Every saved request gets `model_changed`. Rejected |
| Keep the fingerprint of 0.4.0 for all requests | A later edit of `added_tokens_decoder` would change saved text unnoticed. Rejected |
| A `DecodingVersion` in the saved options, and two accepted fingerprints | Chosen. The old parser is frozen in `tool_call_v1.rs`, and the old token table is kept only if it differs |

Checked by hand once: 0.4.0 saved a chat on SmolLM2-135M with one token added to `added_tokens_decoder`, so that the
fingerprints differ, and the new binary replayed all 32 events byte for byte. On 1,200 random prompts and conversations, both
binaries gave equal token IDs for three SmolLM2 models and granite-3.1-1b-a400m.

## Numbers

`serde_json`'s `arbitrary_precision` and `float_roundtrip` are features of the whole workspace. They would change how
`config.json` and old saved calls parse, so neither was tried. The parser copies number literals, and `RawValue` validates the
result. On the way into a template, a number that `i128` or `f64` cannot hold becomes an object that prints its literal.
Python would round a long float there; keeping the digits makes the next turn's prompt match what the model wrote.

## The end of a call

An end tag inside a value is text. For JSON the quotes decide. The tagged formats have no escapes, so a value ends at an end
tag that directly precedes the next key or the end of the call. The first version of that rule let a value without its end
tag absorb the whole next call, which is worse than the fault that it fixed. Such a block is now content, and the next call is
still found. Retries are limited to 16 invalid calls, which keeps the work linear.

## Control tokens that a template completes

A template that writes `<` and `>` around keys turns the key `|im_end|` or `tool_call` into a control token.

| Option | Result |
|---|---|
| Escape every client string that is part of a spelling | `name` is part of `<filename>`, so `tool.function.name` would stop resolving |
| Escape those with punctuation always | Written first. A system message `/think` is part of `</think>`, and a template that removes the switch would find the escape left over and add an empty section |
| Mark the template's own spellings instead | Templates build `<\|user\|>` from the role, so unmarked spellings must count too |
| Escape parts of the spellings in the rendered text; if the template itself has that word, only when the text stays equal | Chosen. It costs one more rendering for each such word, and the template bounds their number |

The limit: a word that the template both looks up and wraps, such as a key `name` in a model with a token `<name>`, cannot be escaped, so such a request gets 400.

## The word cache

`tokenizers` 1.0.1 keeps a word cache and the last normalized text in a pool of scratch buffers. `tokenizer.json` cannot turn
the cache off, nothing clears the pool, and `from_parts` needs stages that cannot be cloned. `pipeline.rs` therefore calls the
stages itself, with new scratch memory for each prompt. It costs one cache of 65,536 slots for each call, which was not timed.
The stages are exported without a stability promise, so the version is pinned.

The oracle test for `normalized: true` found a second fault: `token_to_id` does not find a token that the normalizer changes,
so such a token got the library's ID (267 in place of 2) even where it matched.

## BOS

Transformers 5.27 adds nothing to a rendered chat, and ignores `add_bos_token` if `tokenizer.json` exists. Model directories
follow it. GGUF files keep the BOS that `add_bos_token` asks for, because their templates are written for llama.cpp.

## Limits of a template

A timeout would make the result depend on the load. MiniJinja's fuel counts instructions and allocated bytes, so it bounds
both. The base of 5 million lets a template that is quadratic in the message count render 500 messages, and bounds a string
that doubles in a loop at about 320 MB.

Refusing a dropped `assistant` message was tried and withdrawn: templates remove earlier reasoning, and 0.4.0 accepted that.

## The resulting rules

A rendering may take 5 million instructions, plus 500 for each JSON value and 1 for each byte of the request's text;
every 64 bytes that it allocates count as one. It may write 1 MiB, plus 256 bytes for each value and 8 for each byte.
Beyond either limit the request gets 400.

| Input | Handling |
|---|---|
| Several text parts in `content` | Joined with a line feed |
| A message or tool call that the template would omit, such as a `tool` message | 400. Only the content of an `assistant` message may be dropped |
| Several `system` messages, for a template that takes only one at the start | The leading ones are joined with an empty line, and [later ones](bugs/template-differences.md#detailed-rules) join an adjacent message |
| `tools`, for DeepSeek's templates, which do not render them | Described in the first `system` message |
| Tool call IDs, for Kimi, which reads the function's name from them | Rewritten to `functions.NAME:INDEX` |
| An image, audio or file part | [400 or a note](../docs/api.md#parameters) |
| Role `developer` | `system`, unless the template knows `developer` |
| An assistant message with `content: null` | Empty content |
| Tool calls, for a template that renders them only if `content` is `None` | `None`. Any content becomes a message of its own before the calls |
| `tool_calls[].function.arguments` | Parsed, and given to the template as an object, or as JSON text if the template needs that. Long numbers keep their digits |
| `tools` or `tool_calls` that the template cannot render | 400 |

| Models | Format |
|---|---|
| Hermes, Qwen, SmolLM3 | `<tool_call>{"name": "f", "arguments": {...}}</tool_call>` |
| Qwen3-Coder | `<tool_call><function=f><parameter=k>v</parameter></function></tool_call>` |
| GLM | `<tool_call>f<arg_key>k</arg_key><arg_value>v</arg_value></tool_call>` |
| Kimi K2 | `<\|tool_call_begin\|>functions.f:0<\|tool_call_argument_begin\|>{...}<\|tool_call_end\|>`, inside a section |
| DeepSeek V3, V3.1 | `<｜tool▁call▁begin｜>f<｜tool▁sep｜>{...}<｜tool▁call▁end｜>`, inside a section. V3 puts the arguments in a code block |
| DeepSeek V3.2 | `<｜DSML｜invoke name="f"><｜DSML｜parameter name="k" string="true">v</｜DSML｜parameter></｜DSML｜invoke>`, inside a section |
| Granite 3 | `<\|tool_call\|>[{"name": "f", "arguments": {...}}]`, or the same after `<tool_call>`, as granite-3.1-1b-a400m writes it |
| Llama 3 | `{"name": "f", "parameters": {...}}` as the whole reply |

JSON calls may also have Python's literals, line feeds inside strings, and no `arguments`.

Qwen3-Coder and GLM write values without quotes, so the tool's schema gives the type. It is resolved through `type`,
`enum`, `const`, `anyOf`, `oneOf`, `allOf`, `additionalProperties` and local `$ref`. If the schema allows strings, a
value is a string unless it spells another type that the schema allows: `1.10` stays a string for
`["string", "integer"]`. Otherwise it is parsed as JSON or as a Python literal, such as `False`, and is a string only if
that fails. These two formats have no escapes, so they cannot express a string in which the value's end tag directly
precedes the next key or the end of the call.

## Detailed rules

Caldera follows `tokenizer.json` as published, including dropping a byte that the vocabulary lacks, and adds the tokens
of `added_tokens_decoder` or `added_tokens.json`. It keeps no cache of words between prompts. For SmolLM2,
`AutoTokenizer` in Transformers 5.27 omits that file's digit splitting, so compare with `PreTrainedTokenizerFast`.
