# LlamaIndex lost parallel calls, and the Node.js SDK doubled a log-probability

## Symptom

Found by a model that tested clients. LlamaIndex returned one of three streamed calls of a Kimi section. OpenAI's
Node.js stream helper listed the first token's log-probability twice.

## Cause

Both clients assume OpenAI's chunks: one call in each, and a first chunk with only the role. Caldera sent all calls of a
section or array with its last token, and the role with the first token.

## Fix

`CallSplitter` delivers each call with the token that shows it to be complete. One token can still complete several:
the end of a turn inside reasoning, or the end of an array with a malformed call. `CallSpreader` therefore delays a
chat's last events inside a call, one for each token with `}` or `>`, and moves the surplus calls into them. A permanent
error releases the delayed events. No [other error](held-events-after-interruption.md) does, since a resume may put a call there.

A chat stream with log-probabilities starts with a chunk that has only the role, if the request has the headers
`X-Stainless-Lang: js` and `X-Stainless-Helper-Method`, which the SDK's helpers send.

## Alternatives and costs

Several chunks for one token would repeat a call if the connection broke between them, since a resume is by token index.
Sending a call inside reasoning when the next one starts would execute drafts. Each token keeps one event, and only its
calls can depend on later tokens. A token whose own text ends two calls could still leave both in one chunk.

The first version sent the opening chunk to every client. That broke programs for which, as the manual of 0.5.0 says,
only the last events lack `token_index`. No form of token 0's event avoids the chunk: SDK 6.49.0 stores the `logprobs`
of a choice's first chunk, and then appends that array to itself. Behind a gateway that drops those headers, the helper
gets the stream of 0.5.0.

## Test

`complete_calls_survive_a_cut_or_malformed_sibling`,
`calls_that_one_token_completes_arrive_in_separate_chunks_in_every_resume`,
`error_inside_held_calls_loses_no_token_or_call` and `only_the_javascript_stream_helper_gets_an_opening_chunk` failed
before their fixes. `test_javascript_sdk_lists_each_log_probability_once` runs the SDK itself.
