# Clients repeated a deleted or cancelled call

**Found by** two models that tested the SDKs and LiteLLM. Seconds after a confirmed deletion, the same prompt was saved again with the same label. One deletion also gave all of LiteLLM's users 429 for 5 s.

**Cause.** After 270 s, every error aborted the body, which the SDKs retry. LiteLLM ignores `x-should-retry`. These are its reactions to a mock server, in version 1.116.0:

| Upstream response | Calls sent | Effect on other users |
|---|---|---|
| 409 or 500 | 3 | None |
| 404 | 1 | 429 for 5 s (from the report) |
| 400, 410 or 422 | 1 | None |
| A chat's error event before any content | 3, or 1 if its message has `invalid_request_error` | None |
| A Responses error event | 3 with the type `server_error`, otherwise 1 | None |
| Status 200 with an error object | 3 for a chat. A completion takes it for a result | 429 after Responses |
| Status 200 with invalid JSON | 1, but its own client gets 500 and retries | 429 |

**Fix.** A submission or stream reports a saved request's 404, 409 or 500 as 410, and a chat's error event has its type in the message. A final error after status 200 is a complete body that is invalid JSON. No body after status 200 works for LiteLLM, so its calls get their headers only after 55 minutes, [if they state a longer timeout](litellm-long-call-times-out.md).

**Wrong guesses.** The first version also changed the error events of old requests, which the replay of a store of 0.6.0 caught. A flag in the saved presentation now selects the form. `invalid_request_error` in the message does not stop the retry of a 409 or 500, although LiteLLM maps such an error to `BadRequestError`.

**Cost.** Programs that test for those statuses or parse a late error must change. With a LiteLLM `timeout` below 600 s, a longer call without `stream` now times out. After 55 minutes, LiteLLM's own clients still retry.

**Test.** `crates/server/tests/http/final_errors.rs`, and `test_litellm_repeats_no_cancelled_or_deleted_call`.

## After 55 minutes

Two ways to delay the status further were tried with a mock server. LiteLLM 1.116.0 delivered a final 410 after each, for chats, completions, Responses and Messages.
Neither was built into the server, so this bug is open and not impossible.

| Way | Obstacle |
|---|---|
| `102 Processing` at intervals, which restarts LiteLLM's read timeout | hyper's server cannot send an interim response |
| A 307 to the same path with the request's ID, which joins the saved request | A chat from LiteLLM has the headers of OpenAI's SDK, which follows no redirect with a client's own `httpx.Client`. Those callers would lose a result that they get today. httpx also stops after 20 redirects |

`known_issue_litellm_gets_the_status_of_a_deletion_after_an_hour` shows it.
