# The Python SDK's stream helper repeated a log-probability

**Found by** a model that tested the clients.

**Symptom.** With `n = 3`, `logprobs` and three tokens, `chat.completions.stream` of OpenAI's Python SDK listed 3, 4 and 4
log-probabilities.

**Cause.** SDK 3.79.0 creates a choice from its first chunk, and then appends that chunk's log-probabilities. It skips
the second step only for the first chunk of the whole stream. Caldera sends the role with the first token, so that chunk
has a log-probability.

**Fix.** For this helper, each choice after the first starts with an empty chunk. The server recognizes
the helper by its headers, as it does [that of the Node.js SDK](bug-calls-in-one-chunk.md).

**Wrong guess.** That earlier fix left out the Python SDK, whose result is right for one choice.

**Saved requests.** The chunk depends only on the headers of a submission, and nothing about it is saved. So every resume
is unchanged, and the requests of 0.4.0 and 0.5.0 in `crates/caldera/tests/old_stores.rs` replay with the same events. A
retry by this helper gets the additional chunks, also for an older request, and the same event for each token
(`opening_chunks_change_no_token_event_of_a_saved_call`).

**Cost.** A program that reads `token_index` through this helper must skip those chunks.

**Tests.** `python_stream_helper_gets_an_opening_chunk_for_each_later_choice`, and
`test_python_sdk_lists_each_log_probability_once`, which runs the SDK. Both failed without the fix.

## Detailed rules

The stream helpers of OpenAI's SDKs list the log-probabilities of a choice's first chunk twice: in Node.js for every
choice, and in Python for each after the first. For these helpers alone, such a choice of a chat with `logprobs` starts
with an empty chunk. Caldera recognizes them by their `X-Stainless-*` headers, which a gateway must
forward.
