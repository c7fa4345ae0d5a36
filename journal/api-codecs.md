# Four APIs from one event stream

## Structure

Each API has a parser, which produces one neutral request, and a codec, which renders neutral output events. Stop strings,
reasoning, tool calls, resumes and errors exist once, between them. Translating Responses and Messages to chat completions, as
gateways do, would have lost the token indexes that make a resume exact.

A codec is a function of the saved request and its tokens. A resume runs it from token 0 and drops the events that the client has,
so sequence numbers are equal on every node and need no storage.

The SDKs of both new APIs reject unknown events, so a token that is held back has none. The next event lists it in `token_ids`.
An error event repeats the last sequence number. With a number of its own, a resume after it would skip a real event.

## Choices

`n` and prompt arrays create one request for each choice. Forking a sequence in the engine would have put several outputs in one
record, one scheduler entry and one stream. Separate requests already share a prefill through the prefix cache, and each resumes
by itself. The cost is one saved copy of the prompt for each choice. A label links them, so that one deletion erases all.

## Scoring a prompt

`echo` with `logprobs` treats the prompt after its first token as forced output. Its log-probabilities are then saved, replayed
and recovered like any other token's. On 374 tokens of SmolLM2-135M they differ from Transformers in binary32 by at most 0.004,
and their sum is -1458.27 against -1458.29.

## `previous_response_id`

Each response saves its whole conversation. A chain of references would save space, but a response would break when an earlier
one expires. The cost is that erasing a turn means deleting the later responses too.

## Tools tried

With SmolLM2-135M on 2 ranks, and one rank killed during each run, lm-evaluation-harness 0.4.13 (log-likelihood and perplexity,
with equal scores without the crash), aiperf 0.13.0 and guidellm 0.8.1 finished without a failed request. `promtool check metrics` passes.
