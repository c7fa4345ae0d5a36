# Row owners

## Problem

Every rank updated, normalized and routed every row. In a prefill of 4,096 tokens on full-width that took 14-16% of the time,
and the second round of the all-reduce carried sums that the next kernel only reads as 8-bit blocks.

## Design

A reduce-scatter gives each rank the sums of an eighth of the rows. It normalizes and routes them, and an all-gather sends
the quantum, the routes and the 8-bit blocks: 1.25 bytes for each value. Both operations use shortest paths on any graph,
so `cliques` sums inside a clique before it crosses.

- The reduce-scatter zeroes the sums that it packs, while they are in the L2 cache. That saves a pass over 51 MB per 1,024 rows.
- A block carries its two half sums, 4 bytes more than the minimum, so the receiver only copies.
- The form is chosen for each stage from the whole model's matrices. A rank's own matrices would not do, because a rank may
  have no slice of some. The router is left out, since only the owner runs it.
- After the last layer the owners send the residual itself, because multi-token prediction reads it on any rank.

## The check for a diverged rank

The old checksum covered the residual, which every rank computed. Now only its owner does.

| Option | Covers | Cost | Result |
|---|---|---|---|
| A checksum of the gathered rows | Nothing that the frames' authentication does not | | No |
| Each rank recomputes one row of its neighbour | Weights and arithmetic, for one row | 28 KB more in each message, which is 40% at 8 rows per owner | Not built |
| **Checksums of all rows' embeddings, of the norm weights, and of the router's logits for a probe row** | Every replicated weight that the batch reads | One more row in the router | Chosen |

A memory error in an owner's copy of the residual is no longer detected, as was always the case for a rank's partial sums.

## Gain

Paired ratios of time against replicated rows, each with one micro-batch. [micro-batches](micro-batches.md#method) describes
the two hosts.

| Case | 32 vCPUs | 8 vCPUs |
|---|---|---|
| full-width, prefill of 4,096 tokens | **0.81** | 0.78, 0.85 |
| The same on `cliques` | | 0.84 |
| full-width, prefill of 256 and of 512 tokens | | 0.90, 0.77 |
| full-width, 16 sessions of 1, 2 and 4 rows | 1.08, 1.00, 1.01 | 0.98 and 1.05 at 1 row |
| full-width, 4 sessions | 1.20 | 1.26, 1.30 |
| rank-pair on 2 ranks, prefill of 2,048 tokens | 0.84 | |
| rank-pair on 2 ranks, 1, 16 and 64 rows | 1.14, 1.01, 0.99 | 1.14, 1.01, 0.95 |
| narrow-96, prefill of 2,048 tokens | 0.86 | |
| narrow-96, 16 and 64 rows | 1.40, 1.00 | |

In the first row, norms fell from 462 to 82 ms, the router from 373 to 65, and the CPU time of collectives from 376 to 232.
The decode rows of full-width on 32 vCPUs also had the larger prefetch, which by itself changed nothing.

## What went wrong

The all-gather listed the epoch's members, while the row bounds followed the step's participants. The two became different
when a step could exclude a rank, and messages were then paired with the wrong rows. The size check ended two epochs on
separate machines, but equal sizes pass it. `row_owners_skip_an_absent_or_excluded_rank` now covers the combination.
