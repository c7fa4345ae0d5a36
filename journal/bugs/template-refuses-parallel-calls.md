# Llama 3's template refused a reply with two calls

**Found by** a model that tested clients, as a lead. With a synthetic model whose template has the check of Llama 3's,
Caldera returned two calls, and answered the next turn with 400 `chat_template_error`.

**Cause.** The template raises an exception unless a message has exactly one call.

**Fix.** A sample with two calls shows whether a template renders both. If not, each call becomes its own message,
followed by its result.

**Alternatives and costs.** A grammar that allows one call would change replies, and would not help a conversation that
already has two. The prompt now shows parallel calls as successive ones. No published Llama weights were run.

**Test.** `parallel_calls_become_turns_for_a_template_that_takes_one_call` failed before the fix.

The same model noted that DeepSeek V3's format had never passed through HTTP. A synthetic model showed no bug in the
three APIs, with `tool_choice` or in the next turn. `deepseek_v3_calls_return_to_the_prompt_unchanged` now covers it.

**Consecutive messages.** If a message with two calls directly followed another with a call, that one's result was taken
for the first of the two. With unknown IDs, the second result then stood behind the third call. Such results now stay in
one run, in the order of the calls. `results_keep_their_positions_after_consecutive_messages_with_calls` failed before.
