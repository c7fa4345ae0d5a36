# Claude Code and Codex CLI repeated a deleted or cancelled call

**Found by** a model that tested the clients, with Claude Code 2.1.361 and Codex CLI 0.183.0. After a confirmed deletion during a stream, each sent the conversation again.

**Cause.** Neither reads `retryable` in an error event. Claude Code repeats a failed stream without `stream`, and Codex reconnects after any stream that lacks `response.completed`.

**Fix.** The manual's settings for both switch those retries off. With their defaults, both still repeat the call. No change of the events was tried.

**Cost.** A turn whose node fails must be repeated by the user.

**Test.** The finder's script passes with these settings. The project's tests do not install either client.
