# Claude Code and Codex CLI repeated a deleted or cancelled call

**Found by** a model that tested the clients, with Claude Code 2.1.361 and Codex CLI 0.183.0. After a confirmed deletion during a stream, each sent the conversation again.

**Cause.** Neither reads `retryable` in an error event. These are their reactions to a mock server, with default settings:

| End of the stream | Reaction |
|---|---|
| Messages: an error event of any of six types, before any block has ended | Repeats the call without `stream` |
| An error event after the end of a text or thinking block, even an empty one | Prints the message and exits with 1 |
| An error event after a tool call | Runs the tool and starts the next turn |
| The stop reason `refusal` and `message_stop`, after a tool call | Prints its own text on safeguards and exits with 1 |
| Responses: `error` or `response.failed`, with Caldera's code | Repeats the call |
| Either, with the nested code `invalid_prompt` | Prints the message and exits with 1 |

**Fix.** For an error of status 410, the submission's stream ends in the form that stops its client. The server recognizes Claude Code by its `metadata.user_id`, and Codex by `client_metadata`. Other clients and all resumes get the same events as before.

**Wrong guesses.** The first fix was a setting for each client, which also ended its retries after a node's failure. The second recognized the clients by their headers, which the finder's proxy did not forward.

**Cost.** After a tool call, Claude Code names the wrong cause. Both forms depend on behaviour that the clients do not document.

**Tests.** The last two tests of `crates/server/tests/http/final_errors.rs`. The project's tests do not install either client; the finder's script does.

**Later find.** A model that tested this fix showed that any `user_id` with a `device_id` counted as Claude Code, so an SDK program took a cancelled
stream for a message. The server now requires that client's `account_uuid` and `session_id` too.
