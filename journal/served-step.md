# Where a served step of `peak-16` spends its time

## Problem

`peak-16` with drafts has a target of 1.3 times the rate of 0.6.0 (2a31ae3). **ba558832 misses it**, with either KV type.

These are tokens/s of the slowest request, in alternating runs on 32 AVX2 vCPUs. The model is `full-width` with two layers, on a mesh of 8 ranks
with 1,200 µs and 3.333 Gbps. The drafter is `full-width-draft`, whose agreement is 68% by construction for four layers, and was not measured for two.

| KV type of ba558832 | 0.6.0 | ba558832 | Ratio of medians | Gaps over 250 ms |
|---|---|---|---|---|
| `k12v8`, the default | 15.5, 16.3, 15.6 | 15.0, 15.3, 15.9 | 0.98 | One in each version |
| `all8` | 16.07, 16.96, 15.60 | 16.67, 16.05, 16.60 | 1.03 | Up to 354 ms in the first run of ba558832 |

The ranges overlap, so neither ratio shows a change. The second series had fresh seeds, no errors, first tokens within 0.83 s and at most 0.3% steal.
Its first warm-up, which prefills the documents, took 149 s against 202. After each run with `all8`, the second turns of the four shortest documents
(1,472 tokens) equalled the reference. The other 28 records, including the longest, were not checked.

## Profile

A temporary trace recorded every step on every rank, with **four** layers on the host of the second series. Replies had a third of their length. The documents' KV was
copied from one computed chunk, so no token was compared with the reference. Each column is one run, and has the mean ms of 71 to 90 steps without prompt rows at the peak.

| Part | `k12v8`, mesh | `all8`, mesh | `all8`, `cliques` |
|---|---|---|---|
| Rows; tokens | 33.2; 26.6 | 29.1; 24.6 | 30.8; 25.4 |
| **Step** | **185.0** | **171.6** | **190.4** |
| Planning, scrubbing, page operations and applying the outcome | 0.7 | 0.9 | 0.8 |
| Broadcast of the plan | 1.5 | 1.7 | 2.7 |
| Forward pass, until the first rank ends | 174.7 | 161.4 | 176.0 |
| Until the last rank ends | 2.3 | 2.2 | 2.6 |
| Exchange of logits, and sampling | 2.0 | 1.9 | 3.8 |
| Drafter | 2.6 | 2.3 | 2.2 |
| Gather of the reports | 1.2 | 1.2 | 2.3 |

These are the parts of the forward pass on the mean rank, with two micro-batches and without scattered rows. The first column covers the 48 steps
with that layout, which had about 31 rows and took 179.9 ms.

| Part | `k12v8`, mesh | `all8`, mesh | `all8`, `cliques` |
|---|---|---|---|
| Experts; their MB | 85.0; 1,266 | 84.7; 1,225 | 91.6; 1,265 |
| Attention | 37.5 | 26.3 | 29.0 |
| Projections | 11.9 | 12.1 | 12.6 |
| Router and norms | 8.3 | 8.5 | 9.2 |
| Output head | 4.2 | 4.2 | 4.7 |
| Collectives | 24.1 | 27.1 | 31.2 |
| Of those: CPU time, latency and skew | 13.9, 3.3, 2.3 | 13.9, 4.2, 4.2 | 15.4, 9.8, 1.4 |

**Wrong guess: the hops outside the layers and the serial drafter are large losses.** Everything outside the forward pass takes 8 ms on the mesh and 12 on
`cliques`, or 4 to 6% of a step. The target needs a step that is 21% shorter. The experts take half of it, at about 115 GB/s for all ranks together.
The token sync runs outside the step and was not timed. No host with AVX-512 was traced.

**Wrong guess: the layout is chosen badly.** A further run with `all8` on the mesh chose a layout at random for each step. Cells are median ms of 14 to 17 steps of about 32 rows.

| | Without scattered rows | With them |
|---|---|---|
| One micro-batch | 165 | 162 |
| Two, with joint experts | 165 | 166 |

## Follow-up prompts

Prompt rows were in 38 to 47% of the steps at the peak, but only 21 to 23 in each. Those steps took 209 to 221 ms, and their excess over the other steps was 6 to 8% of
the time. The shortened replies overstate both shares, by calculation three times.

**With four layers on this host, the traced runs exceed both latency targets.** The latest first token took 3.3 to 7.3 s instead of 1.5, and the longest gap 257 to 284 ms instead of 250.
The three longest steps of each column all had prompt rows. The likely cause is that `BatchPlanner::build_batch` selects drafts first, up to 160 ms, so a
prompt gets only the remainder and reads further experts in each of several steps.

The slowest request was 7 to 12% below the median. In all three columns it was a first turn with a short document, of 1,500 or 4,100 tokens. The cause was not found.

## Not tried

- Verifying fewer drafts while a short prompt waits, so that it completes in one or two steps.
- Renewing the fit of the cost model after [a change of the costs](drafts.md#the-selection-follows-changed-costs-too-slowly).
- Alternating runs on `cliques`, without drafts, and of `tool-results`.
