# Requests within `memory_limit`

**Problem.** 1,000 waiting prompts of 64,000 tokens took the leader from 58 to 833 MiB, whatever its limit. A node that only got a warning peaked at 639 MiB of 570.

**Decision.** Each node's plan gives requests what its predicted peak leaves, plus 24 MiB that the prediction already had for them. The leader admits a submission or resume
against the least value of any connected node, since each may lead next. An owner gets three quarters of what the others leave. The limits on buffered bodies and
unread results shrink with the same value.

| Option | Why not |
|---|---|
| Admit by measured resident memory | It lags by a heartbeat, includes freed memory that the allocator keeps, and omits KV and buffers that are not yet committed |
| Keep waiting prompts only in the store | The scheduler reads them to order prefill. It would raise the capacity, but still needs a budget |
| Reserve the sum of all limits | That is over 1 GiB, which refuses small machines |

These were not built.

**Measurements.** Three nodes with `generated:tiny`, and 16 clients that sent 1,000 prompts of 64,000 tokens to the leader. One run each, in MiB, from 81 when idle:

| `memory_limit` | Accepted | Leader's peak | Next leader's peak after a kill |
|---|---|---|---|
| 400 | 129 | 207 | 205 |
| 1,700 | 1,000 | 864 | 862 |

That is 13 to 16 bytes for each token, against a charge of 17.5. With 24 decoding requests whose schema has 40 fields, the leader peaked 45 MiB above its follower.
That is more than their charge, which omits a parser's caches, but was 107 MiB of 180.

**The warning.** The node that exceeded 570 MiB held 578 when idle, so no smaller step or admission rule could have helped. A node now refuses to start unless its
measured tokenizer and its smallest steps leave 4 MiB for requests.

**Wrong guess.** The prediction's share for requests was first taken as 32 MiB, as in the runs above. That node then peaked at 642.7 MiB with a lower bound of 642.4.

**Not covered.** Tokenizing a body of many MiB, the compiler's process, a parser's caches of up to 32 MiB, and a lone request above the budget.

**Log-probabilities.** An independent check ran 100 replies of 3,000 tokens with 20 alternatives each. The leader grew by 28 MiB, against a charge of 9 MiB at their admission
and a budget of 24. Each alternative of each token up to `max_tokens` now counts 8 bytes from the start.
