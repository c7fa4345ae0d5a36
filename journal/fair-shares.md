# Fair shares

## Problem

0.4.0 served one queue in order of arrival. One owner's 200 requests gave everyone else 429, 16 cold documents took all 16 slots
for the length of their prefill, and one owner's scan evicted the documents of others.

## Decisions

**A slot is only for decode.** A long prompt takes memory when its turn comes, and a slot only for its last token. So no prefill
blocks a short question, and a finished prompt never displaces a running stream.

**Slots are shared by count, not by a token counter.** The plan was one virtual token counter for everything. But a counter
would pause and resume streams whenever it crosses another, and a reader notices each pause. With counts, a stream loses its
slot only if its owner has two more than another. Owners with equal counts take turns: without that, an owner's 200 older
requests would win every tie.

**Long prompts run one at a time.** These orders were compared by reasoning, and only the last was built.

| Order | Assessment |
|---|---|
| Least recent service first | It interleaves equal documents, so all 16 finish at the end, and the mean wait doubles |
| Shortest first | Best mean, but starves large documents, and an owner with many small ones takes everything |
| The order of finishing under equal sharing (weighted fair queueing) | Chosen. No prompt finishes later than under equal sharing |

An owner's debt ends with its last long prompt. Otherwise the follow-up to a document that was served first would wait for all
the other documents.

**Memory.** A request that does not fit lets later ones pass only while they leave room for it, which needs no timer. A
request keeps its memory for at least a second, since a victim that shares its pages frees nothing and would be readmitted at once.

Short requests on a group that decodes at 5 tokens/s (narrow-96, 2 ranks, 900 us), three first tokens each, in seconds:

| Ahead of it | 0.4.0 | Fair shares |
|---|---|---|
| 200 requests of another owner | 429 | 0.26, 0.29, 0.36 |
| 16 documents of 8,000 tokens, one owner | Over 30 | 0.39, 0.22, 0.42 |
| 16 such documents, 16 owners | Over 30 | 0.24, 0.20, 0.34 |

## Eviction, and a wrong guess

The first rule evicted the page with the greatest product of its owner's page count and its idle time plus 10 minutes, a quarter
of that for reused pages (b04e8f2). It passed the scan test, and looked principled: max-min fairness over short times, recency over long ones. The
working day showed that it more than halves the cached tokens. With 140 owners, equal shares of the cache are far smaller than a document, so it
trimmed the large documents in use and kept the first pages of every finished conversation.

The rule is now plain recency, and only an owner above a quarter of the cache is penalized (8d74182).

`caldera bench workload working-day --time-scale 2` on narrow-96, with 2 ranks of 3 threads and 33,000 tokens of KV memory. Each row is
one run on each of three 8-core virtual machines. The first two rows alternated, and the others followed on the same machines. The third
row also has shorter idle steps, smaller bursts, and the other changes between the two commits.

| Version | Median first token, s | p99, s | Cached tokens, thousands | Batch done after, s |
|---|---|---|---|---|
| 0.4.0 | 0.29, 0.38, 0.27 | 52, 51, 51 | 138, 129, 141 | 49, 50, 50 |
| Fair shares, eviction by the product | 0.75, 0.90, 0.82 | 35, 38, 41 | 60, 60, 62 | 347, 379, 360 |
| Fair shares, eviction by recency | 0.20, 0.23, 0.15 | 22, 34, 20 | 151, 134, 164 | 137, 308, 122 |
| That, with KV on disk | 0.13, 0.13, 0.13 | 29, 30, 21 | 233, 233, 233 | 147, 141, 128 |

The batch pays for the others' gain, as intended. The p99 is five requests of 403, and probably those of the owners who open six
documents at once; the records were not examined. Costs elsewhere: the p99 gap rose from 43 ms to 56-59, and to 72-75 with KV on disk.
The slowest request fell from 23-26 tokens/s to 21-23, probably because a burst for a short prompt weighs much in a reply of 20 tokens.

## The next turn

With SmolLM2-135M at temperature 1, a reply often tokenizes differently as text. Uncached tokens of 16 follow-ups after replies of up
to 300 tokens: 7 had 80 to 269 in 0.4.0, and with the spare prefill all had 12 to 18, which is the new message.

The node that served the reply renders the next turn twice, with two different texts, and takes the common tokens. That needs no
knowledge of the template. The prefill belongs to the saved request, so it is erased with it.

## The resulting rules

| Resource | Rule |
|---|---|
| Queue | A full queue still accepts an owner whose requests are fewer than `queue_limit` divided by the number of waiting owners, or none |
| Decode slots | Interactive requests [rotate](slot-rotation.md#the-resulting-rules). In the batch class, the owner with the fewest slots goes first, and takes one from an owner who has at least two more. The request that loses it pauses and keeps its pages |
| Prefill | Long prompts may [share a chunk](shared-chunks.md), and run in the order in which they would finish if all owners shared the time equally, with [more weight](expedited-prompts.md#the-resulting-rules) for follow-ups and interrupted streams. Within an owner, shorter prompts go first, but cannot starve a longer one |
| KV memory | A waiting request preempts an owner who would still hold more memory than its own. Later requests pass one that waits for memory only while they leave room for it. The running request that was first preempted the earliest [keeps its memory](bugs/requests-starve.md) |
| `--max-running` | The oldest waiting request of each class of an owner is overtaken by at most 8 starts that fill the limit, and by those of requests that were blocked before it |
| Cache | The least recently used page is evicted. An owner who holds over a quarter of the cache evicts its own pages first, unless those of others have been idle an hour longer |

Requests with `service_tier: "flex"` or a positive `priority`, and all requests of a key created with `--batch`, are in
the **batch** class. They use an idle group fully. Beside interactive requests they keep one slot and a sixteenth of an
owner's prefill share, and get more only while `min_tokens_per_s` holds.

A waiting stream reports its position and an estimate of its wait once a second. Both assume that no
other request arrives, and the estimate assumes outputs of the recent mean length.
