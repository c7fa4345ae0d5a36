# With `tool_choice: "none"`, the answer is a call with another marker

**Found by** a model that tested the clients. For 3 of 3 questions that its tool answers, SmolLM3's content was a call that starts with `</tool_call>`.

**Cause.** The tools stay in the prompt, and only the start marker is masked.

**Open.** That model also masked the end marker, and SmolLM3 then used `<tool_response>`. A mask cannot list every substitute without restricting free text, so a fix must change the prompt.

**Attempts.** An instruction at the end of the conversation keeps the cached prefix. We sent three wordings as user text to SmolLM3-3B (Q4_0, temperature 0, no reasoning,
32 tokens), with two tools and 8 conversations that a model wrote. Two of those end with a tool result. The replies are model-labelled.

| Prompt | Replies with a call | Other faults |
|---|---|---|
| Unchanged | 6 | Refuses 12 times 12 |
| "Tool calls are disabled for this reply. Answer directly, without calling a tool." | 1, of an invented tool for 12 times 12 | 4 invented weather reports |
| "Tools are unavailable for this reply, so write no tool call. If the answer needs information that only a tool could give, say that you do not have it." | 1 | Ignores a tool result that the unchanged prompt reports correctly |
| "(No tools are available for this reply. Do not write a call, and do not invent a result.)" | 5 | Ignores a tool result, and refuses 12 times 12 |
| Without the tools | 0 | 1 invented weather report |

No wording ends the calls, and each adds a wrong answer that a client cannot recognize. Six of those seven calls had no marker, so no mask could tell them from a JSON answer.
Only omitting the tools works. But 0.5.0 documents that they stay, so a client may ask under `none` for a plan or a description of the tools, and the model would then silently
answer without them. A client that does not need them can omit them itself.

**Test.** `known_issue_reply_without_calls_has_no_call_markup`.
