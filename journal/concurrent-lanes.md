# Concurrent lanes, prefetch of predicted experts, and the serial part of a layer

## Problem

A decode step of `peak-16` takes 1.7 to 2.1 times its limit, and reads memory at full speed only in the experts. The question was whether other work can overlap them.

**No prototype with equal logits shortened the step.** Only a fix of the router's prefetch (1.02 times on one rank) and the existing `--kv-type all8` (1.07 times) gained.

## Method

The prototypes were switches in one build over e162a0ac, which passed no test suite and was not committed. The quiet hosts had 32 Zen 3 vCPUs with AVX2. *One rank* is `bench layer` on `full-width` with 2 to 4 layers,
28 threads, 50 µs and 80 Gbps. *Eight ranks* is `bench step patents-16x2` at 1,200 µs and 3.333 Gbps. `peak-16` itself ran with no prototype.

Each figure is one run's median paired **ratio of times, so below 1 is faster**. A run has 3 to 25 alternating rounds. Equal code differed by up to 2% on one rank, and by 4% on eight.
A range covers several settings.

## Concurrent lanes

A lane is a process with half of the requests, half of the cores and its own links. A lock can keep the lanes' expert phases apart. Lanes run other tokens than the baseline, so their logits were not compared.

| Variant | One rank, 16 rows | 48 rows | Eight ranks |
|---|---|---|---|
| Independent lanes | 1.04, 1.04 | 1.05, 1.04 | 1.10, 1.14, 1.11, 1.13 |
| With the lock | 1.04 | 0.98 | 1.09, 1.04, 1.08, 1.11 |
| With a lock for gate and up only | 1.05 | 1.03 | 1.13 |
| A bound, with wrong output: the lock, and each lane omits 22% of its experts | 0.95, 0.95 | 0.92, 0.92 | 0.90, 0.93, 0.92 |
| The first three on 32 idle Zen 5 vCPUs, one run, whose baseline at 16 rows was disturbed | 0.92; 1.08; 0.90 | 1.05; 1.15; 1.06 | 1.18; 1.09; 1.24 |

The fourth row bounds lanes that share their reads, which were not built. The causes:

- Lanes read more: 1,620 MB of experts in a step instead of 1,290.
- Half of the threads read 80 to 95 GB/s, and all of them 108 to 117. The experts are on each lane's dependency chain.
- Attention slows by up to 23% beside the other lane's experts, since it reads 48 MB of KV in a layer.
- No lane hides its own latency or skew. The wait of a step grew from 31-39 ms to 56-63.

## Prefetch of predicted experts

Each thread loads the panels that it will multiply, during waits and from inside the attention loops. **Prediction is easy.** On `granite-3.1-1b-a400m-instruct`, with 8 of 32 experts active,
a layer's router applied before attention names 92% of the selected experts (78% to 96% by layer). Popularity names 46%.

| Variant | One rank, 16 rows | 48 rows |
|---|---|---|
| Popular experts, 1 to 4 MiB for each thread | 1.01-1.20 | 1.00-1.06 |
| 0.5 to 1 MiB, timed to end with attention | 1.02-1.06 | 1.01-1.02 |
| A perfect predictor, 1 to 2 MiB, with that timing | 1.08-1.12 | 1.01-1.04 |
| A perfect predictor at hidden size 1,280, where the experts about fit the caches | 1.04-1.09 | 1.04-1.12 |
| The same at 2,304, with shared stripes, which alone gave 0.96 and 1.00 | 0.95 | 0.98 |
| Idle Zen 5: popular experts; a perfect predictor | 0.98-1.08; 1.03 | 1.00-1.08; 1.04 |

On eight ranks it gave 0.99 and 1.03. The causes:

- **The wrong guess was that memory is idle outside the experts.** KV, projections and router are 75 MB of a layer. At 16 rows, 28 MB of prefetch added 270 µs to attention, which is their whole read time.
- The caches retain about 2 MiB for each thread, and those 75 MB pass through them too.
- A cached read is only 2.2 times as fast as a cold one.

A 96-core workstation has 5 MiB for each core and fixed cache domains. These hosts cannot show whether prefetch pays there.

## The serial part of a layer

With scattered rows, the threads prefetched the router's bytes for all rows, but the product runs only the rank's own. The row count selects the split, so they loaded other bytes than
they used. With the fix, the router takes 83-114 µs instead of 135-169 at 16 rows, and 143-179 instead of 203-241 at 48.

| The fix alone | One rank, 16 rows | 48 rows |
|---|---|---|
| 2 layers | 0.974, 0.980, 0.986 | 0.989, 0.977, 0.986 |
| 3 layers | 0.972, 0.969, 0.973 | 1.001, 0.978, 0.988 |

| Further change, not kept | Effect on one rank |
|---|---|
| The router's prefetch starts at the end of attention | Router 15-20 µs less |
| No prefetch of the next layer's KV before the experts | Within the noise |
| Two threads share a stripe of the down projection | Collectives 10-30 µs less. Seven threads lose up to 4% |
| The three above with the fix | 0.96 to 1.00, and 0.96, 1.03, 1.00 on eight ranks |
| The driver prefetches descriptors; polls after 4 KiB instead of 16; Q, K and V in units of four rows; stripes that start at different experts | None |
| One column range instead of two, at 48 rows | 1.04 |

## Draft rows and `all8`

The rates are calculated from one run on eight ranks, without the drafter, for an agreement of 68%. `all8` does not move the optimum.

| Rows of each request | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Step with `k12v8`, ms | 130 | 199 | 249 | 341 |
| Of that, experts and router; attention | 65; 25 | 92; 43 | 116; 61 | 145; 88 |
| Ratio with `all8` | 0.95 | 0.93, 0.92, 0.94, 0.94 | 0.93 | 0.89 |
| Tokens/s: `k12v8`; `all8` | 7.7; 8.2 | 8.5; 9.0 | 8.6; 9.3 | 7.2; 8.2 |

## Decision

Neither lanes nor expert prefetch is built. The limits below are all bytes at 122 GB/s, and assume perfect overlap at no cost.

| Case | Measured | Limit | Ratio |
|---|---|---|---|
| One rank, 16 rows, µs | 3,500-4,300 | 2,290 | 1.5-1.9 |
| One rank, 48 rows, µs | 7,100-8,400 | 3,640 | 1.9-2.3 |
| Eight ranks, ms | 173-207 | 100 | 1.7-2.1 |
| The experts alone, 16 rows, µs | 1,850-2,260 | 1,670 | 1.1-1.4 |

Even the bound on lanes, on top of `all8`, gives 22.6 tokens/s on Zen 5 by calculation. **25 needs fewer bytes of experts for each accepted token, or more memory bandwidth.**
