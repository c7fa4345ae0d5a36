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

## Compaction

`/v1/responses/compact` appends a request for a summary to the conversation, so the whole conversation comes from the prefix cache.
It is an ordinary saved request, and only its rendering differs. The question was what `encrypted_content` holds.

| Option | Why not |
|---|---|
| The ID of the saved request | The conversation would lose its whole history when that request expires |
| The summary, encrypted | It needs a key that every node has, and that outlives a reinstallation. The same result has the user's messages in clear text |
| The summary, encoded, with a checksum | Chosen |

A summary that the token limit cuts is an error, since the SDKs' result type has no status, and a client would replace its history with
it. An item of another server is refused and not repaired like other flaws of a history, because it stands for the whole conversation.

OpenAI's result keeps all user messages. Here they are often whole patents, and keeping all could free nothing, so they are limited
to half of the context. In a later prompt they become one user message, with the summary as its reply, since some templates require
alternating roles.

The Open Responses suite passes 9 of its 10 HTTP tests with Granite 3.1 1B. The image test gets 400, since no model here has vision.

## Long calls without a stream

Node.js waits 300 s for response headers, which is 7,500 tokens at 25 tokens/s, and OpenAI's SDK then sends the call twice more.

| Option | Why not |
|---|---|
| Document it | The first version. A user learns of it after 15 minutes without a result |
| `102 Processing` | hyper's server cannot send it |
| Status 200 at once, then spaces | Every failure after the acknowledgement would lose its status |
| Status 200 after 270 s, then spaces | Chosen |

A failure after that time is written as the body, in [a form that depends on whether it is retryable](bugs/clients-repeat-deleted-call.md). A JSON body with status 200 would be parsed
by the SDKs as a completion without choices. With its defaults, the SDK 6.49.0 on Node.js 20 completed a call of 499 s. Before, it closed
the connection at 301 s.

## Time in the server

Measured with Granite 3.1's tokenizer and template on a model of one thin layer, on 2 ranks and 8 vCPUs. The figures are the whole call for 4 tokens
with a cached prompt, as the median of 7.

| Input | Chat | Responses | Messages |
|---|---|---|---|
| 90 tokens | 11 ms | 11 ms | 11 ms |
| 65,000 tokens in one message | 25 ms | 27 ms | 23 ms |
| 65,000 tokens in 401 messages | 31 ms | 33 ms | 28 ms |
| 100 tools (21,000 tokens) | 27 ms | 24 ms | 27 ms |
| 100 strict tools, one required | 75 ms | 95 ms | 83 ms |
| `n` = 8, with 90 and 65,000 tokens | 14 and 54 ms | | |
| `n` = 64, with 90 and 65,000 tokens | 49 and 261 ms | | |

The outlier was a process's first constrained request, at 483 ms against 15 ms. The client's node and then the leader each built
llguidance's token tries. Now each node builds one set at its start, before its API serves. Building them in the
background overlapped with the first prompt's buffers, and exceeded the memory plan by 2%. With 152,576 tokens, the first such request
takes 26 to 36 ms instead of about 600 ms, and a node has 25 to 75 MB more resident memory before that request.

## Tools tried

With SmolLM2-135M on 2 ranks, and one rank killed during each run, lm-evaluation-harness 0.4.13 (log-likelihood and perplexity,
with equal scores without the crash), aiperf 0.13.0 and guidellm 0.8.1 finished without a failed request. `promtool check metrics` passes.

Open WebUI 0.12.4 with its defaults chats and calls its tools, also across a leader crash. It sends its built-in tools with
every chat, which added about 8,400 tokens to the prompt. Its requests for a title, tags and follow-up questions each computed a pasted
document again.
