# The HTTP interface

These choices were made by argument and checked by tests. Only the figures given were measured.

## Errors that name the parameter and quote nothing

`serde_json` puts the offending value in its errors, and `serde_path_to_error` would put the client's map keys in the
path. Parsing the body into a `Value` avoids both, but builds a tree many times the size of a body of token IDs. The
parser therefore splits the body into raw members and parses each on request. It discards the library's error and builds
one from the parameter's name and a fixed description. A seeded property test plants a canary in generated and damaged
bodies, and a fuzz target with the same check ran 2 million inputs without a finding. The first version also
validated messages, as did the text crate; that copy was deleted.

Refusing every unknown member would catch typing errors, and would break chat tools, which send many. Ignoring all of them
would silently drop `typical_p` or `guided_json`. A table lists the parameters of OpenAI, vLLM and llama.cpp that
change the result, each with its neutral value, and other members are ignored. The query of a resume is strict, because
ignoring a misspelled `starting_after` would deliver indexes twice.

92 variants of two bodies (byte order mark, CRLF, other scripts, `null`, numbers as text) gave 21 refusals that name
the position or the parameter, and no crash. The results that differed all had another prompt or parameter. Decomposed
accents and surrounding spaces are among them on purpose: the prompt must get the token IDs of the published tokenizer.

## A failure must not look like success

- The finish reason has its own event after the last token. Putting it on the last token would delay that token until every
  node has synced the final state.
- The error's message repeats the request ID and the last index, because a gateway may keep only the message. A test
  confirms that it reaches the client of a LiteLLM proxy as an exception.
- Prefill progress is a comment, not an event. Stock SDKs skip comments, and code that reads `choices[0]` keeps working.
- A response without `stream` sends its headers last, so that a failure has a real status code. The price is that such a
  client learns the request ID only at the end. `Idempotency-Key` and `Prefer: respond-async` cover that.
- A refusal before the body is read goes on reading and discarding it for 5 s. Otherwise the kernel resets the connection,
  and a client that is still sending sees a network error in place of 413 or 401.

## Keys on all nodes

| Option | Why not |
|---|---|
| A file that the operator copies to each node | One missed node keeps a revoked key valid, and nothing shows it |
| Records in the request store | Writes need a full group, and a key is needed to look at the status during an outage |
| Keys signed by the cluster's authority | Revocation still needs a replicated list |

The list of hashes only grows, and a revocation is permanent, so merging is a union in any order. Nodes exchange it on
their control connections, in or out of an epoch. A node checks its file with one `stat` per request, off the threads that serve connections, so a new key works
there at once; it reached a second node in 0.42 s. The weakness is that a node which is cut off accepts a revoked key
until it reconnects. It has no group then, so the key reads only status and metrics.

## Keys in the browser

The pages first used HTTP Basic authentication, which needs no open path and no storage. In a browser it asked for a user name,
reopened after a wrong key, ended in raw JSON, and had no sign-out. It also gave the key neither to the page's script nor to
another node, so a reply could move to another node only after a second prompt.

The pages' files are now public, since they hold no data, and the page keeps the key and the conversation in session storage.
Local storage would outlive the tab on a shared computer. A cookie would need protection against forged requests, and is not
sent to another node's address. The page sends no client text to another node until `/v1/cluster` there reports the expected name.

Markdown is rendered by 110 lines that create DOM nodes. A library would have to be copied into the repository, with a sanitizer
for its HTML. Links and images stay text, because a document can instruct the model to put client text in a URL.

## Tool calls on a real model

Scripted tests used the marker that Granite's template teaches, `<|tool_call|>`. In 10 of 10 calls,
granite-3.1-1b-a400m wrote the plain text `<tool_call>` instead, so no client ever received a call. New requests now parse
both markers. The old format stays for saved requests, whose events must not change.
