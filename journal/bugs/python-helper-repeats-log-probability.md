# The Python SDK's stream helper repeated a log-probability

**Found by** a model that tested the clients.

**Symptom.** With `n = 3`, `logprobs` and three tokens, `chat.completions.stream` of OpenAI's Python SDK listed 3, 4 and 4
log-probabilities.

**Cause.** SDK 3.79.0 creates a choice from its first chunk, and then appends that chunk's log-probabilities. It skips
the second step only for the first chunk of the whole stream. Caldera sends the role with the first token, so that chunk
has a log-probability.

**Fix.** For this helper, each choice after the first starts with an empty chunk. The server recognizes
the helper by its headers, as it does [that of the Node.js SDK](calls-in-one-chunk.md).

**Wrong guess.** That earlier fix left out the Python SDK, whose result is right for one choice.

**Saved requests.** The chunk depends only on the headers of a submission, and nothing about it is saved. So every resume
is unchanged, and the requests of 0.4.0 and 0.5.0 in `crates/caldera/tests/old_stores.rs` replay with the same events. A
retry by this helper gets the additional chunks, also for an older request, and the same event for each token
(`opening_chunks_change_no_token_event_of_a_saved_call`).

**Cost.** A program that reads `token_index` through this helper must skip those chunks.

**Test.** `test_python_sdk_lists_each_log_probability_once` runs the SDK, and failed without the fix.

## Behind a gateway

A model that checked the stated limits found that the helpers still repeated a log-probability if a gateway dropped their `X-Stainless-*`
headers, as LiteLLM does. Each choice of a chat with `logprobs` now starts with a chunk without a token, for every client. A flag in the
saved request selects that form, so requests of 0.7.0 keep the rule above.

**Wrong guess.** The first version left the role in the first token's chunk. LiteLLM drops an empty chunk without a role, so the role moved.

**Cost.** Every program that reads `logprobs` or `token_index` from such a stream must skip that chunk.

**Tests.** `each_choice_with_log_probabilities_has_an_opening_chunk_without_the_sdk_headers` and
`test_litellm_starts_a_chat_with_a_chunk_without_log_probabilities`.
