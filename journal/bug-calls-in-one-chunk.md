# LlamaIndex lost parallel calls, and the Node.js SDK doubled a log-probability

## Symptom

Found by a model that tested clients. LlamaIndex returned one of three streamed calls of a Kimi section. OpenAI's
Node.js stream helper listed the first token's log-probability twice.

## Cause

Both clients assume OpenAI's chunks: one call in each, and a first chunk with only the role. Caldera sent all calls of a
section or array with its last token, and the role with the first token.

## Fix

`CallSplitter` delivers each call with the token that shows it to be complete. A chat stream with log-probabilities
starts with a chunk that has only the role.

## Alternatives and costs

Several chunks for one token would repeat a call if the connection broke between them, since a resume is by token index.
So calls that one token completes together still share a chunk: those inside reasoning that end the turn. The opening
chunk is empty, so repeating it is harmless.

## Test

`complete_calls_survive_a_cut_or_malformed_sibling` counts the deltas, and
`chat_stream_has_no_log_probabilities_in_its_first_chunk` checks the opening. Both failed before the fix.
