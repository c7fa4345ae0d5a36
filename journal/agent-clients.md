# Agent clients

**Problem.** Codex CLI 0.183.0 exited at its first request, and Claude Code 2.1.361 found no cached token in a second
conversation. Both ran with default settings against a two-rank group with a byte vocabulary. A proxy recorded their
calls and added a `logit_bias` that scripted each reply.

| Client | What it sends | Before | After |
|---|---|---|---|
| Codex, `-m caldera` | `namespace` and `web_search` tools | 400 | 39,579 of 39,706 tokens cached in turn 2, and 39,412 of 39,440 in a new conversation |
| Codex, its default model | An `additional_tools` item, a `custom` tool, `text.verbosity`, `reasoning.context`, `agent_message` items | 400 | 46,733 of 46,911 in turn 2 |
| Claude Code, new conversation | A new session ID in `metadata.user_id`, and a first system block that depends on the first message | 0 of 49,547 | 39,970 of 49,481. The rest follows the user's first message |
| Claude Code, after its tool search | A deferred tool in the middle of `tools` | 12,715 of 52,474 | 49,655 of 52,256 |
| Claude Code, web search | A request whose only tool is built in | 400 | 200, with the header |

The reports named only the first row and the session ID. A fix of those alone would have left Codex's default model
failing, and Claude Code's cache missing from the system message on.

## Decisions

- **Omitted tools are also named to the model.** Claude Code's search request says "search once, then summarize the
  results". With the tool silently absent, a model would invent them, and the caller would take them for real.
- **A tool of an unknown type is omitted, unless it has a schema.** Providers add dated types often, so a list would go
  stale. A schema marks a function with a misspelled type, which still gets 400.
- **A custom tool is a function with one string,** since no chat template has free-text calls. Its grammar
  [is described and not enforced](bugs/custom-input-violates-grammar.md), since Codex reports a malformed patch to the model itself.
- **A loaded tool is defined in the tool result that refers to it.** Appending it to the template's list would still
  invalidate the conversation, which follows that list. No real model's use of such a definition was measured.
- **A later system message joins the adjacent input** if the template would refuse, omit or move it. A user turn of its
  own breaks templates that require alternation, and makes Qwen's drop the reasoning of the calls before it.
- **Heartbeats are events of known types.** A new type fails the SDKs' strict validation, and a new sequence number would
  differ between nodes, so `response.in_progress` repeats the last number, as an error does. It carries the output so
  far, for SDKs that replace their snapshot by it.
