# Two helpers of the SDKs failed with their defaults

**Found by** a model that tested the connectors.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Anthropic's `tool_runner` got 400 | It sends `thread`, and omits it only after an error with `details.error_code` of `thread_unsupported_request` (`lib/threads/_thread_state.py` of 2.25.0) | The refusal has that member | `refusal_of_a_thread_makes_the_tool_runner_send_the_conversation` |
| OpenAI's Python stream helper returned the role `assistantassistant` | The [opening chunk](python-helper-repeats-log-probability.md) repeated the role, and the helper concatenates strings | That chunk has no role, so token events are unchanged | `each_choice_with_logprobs_has_its_role_once` |

**Cost.** One refused call for each tool runner.
