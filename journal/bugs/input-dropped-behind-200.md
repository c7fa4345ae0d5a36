# Further input had no effect, with status 200

**Found by** four models that tested the clients, other servers' faults and leads from the code.

| Input | Cause | Fix |
|---|---|---|
| Text before a mentioned `</think>` in a summary or an earlier reply | The tag kept its meaning anywhere in an assistant's content, and templates split there | It keeps it only if a tag starts the content, or in a continued message. It never does in the server's own messages |
| A conversation whose summary was a tool call | The start marker was masked, so the rest of the call was content | Calls are allowed and parsed, also without `tools`, and one fails the compaction |
| Text beside a call, with Llama 3.1's template | No check covered an assistant's content | A sample detects such a template, and the text becomes a message before the call. Content that is still omitted gets 400 |
| A label of over 512 characters | It was skipped, since gateways send long texts | It is saved as a hash, which filters already match |
| Cache hints in sources, calls, outputs and namespaces | The search followed only `content` | It follows every member that nests such objects |
| Members of a wrong type, and repeated ones | `as_str()` and `== true` read them as omitted | 400 with the path |
| The `name` of a retained user message | Messages were joined by `content` alone | The name precedes the text |
| `keep: "all"` in `context_management` | It was only validated | It acts like `reasoning.context: "all_turns"` |
| `strict` beside a chat tool's `function`, or in another letter case | Only `function.strict` was read | It applies |

**Alternatives.** A mask cannot keep calls out of a summary: in [an earlier trial](tool-choice-none-returns-markup.md), six of seven masked calls had no marker. Omitting the tools would compute the whole conversation again. Refusing long labels would break gateways.

**Cost.** A compaction fails if the model prefers a call, where a mask might have led to a summary. So the instruction now forbids calls; its effect on a real model was not measured. Reasoning in an assistant's content without its opening tag now stays in the prompt as text. Prompts change in these cases, so `RENDERING_VERSION` is 5. Saved requests keep their tokens and decoder options, and replay unchanged.

**Tests.** `crates/server/tests/http/compaction.rs`, `member_of_a_wrong_type_is_refused_by_its_path`, `long_label_finds_only_its_request`, `longest_hint_at_any_position_sets_the_retention`, and the last two tests of each of `protocols/members.rs` and `crates/text/tests/conventions.rs`.
