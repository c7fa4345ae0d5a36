# The wait of a decode step

## Problem

With [two micro-batches](micro-batches.md), a quarter to a half of a decode step on full-width was still spent outside the kernels.
The layout's cost model had not been timed since its constants changed, and narrow-96 was slower than in 0.4.0.

## Method

`caldera bench step` on 32 Zen 5 vCPUs, with temporary switches that alternate within one process. Ratios are medians of paired
times over 3 to 7 rounds of 3 or 4 steps, with at most 0.2% steal. The same step took 44 to 59 ms within half an hour, so only
ratios compare between tables, and differences under 2% are noise. A temporary trace of every part gave the timelines.

## Which layout is fastest

Milliseconds on full-width, before the changes below. The cost model's choice is bold.

| Sessions x rows | One micro-batch | With row owners | Two with joint experts | With both |
|---|---|---|---|---|
| 4x1 | 28.4 | 39.3 | **27.9** | 38.3 |
| 4x3 | 48.9 | 57.8 | **43.7** | 54.7 |
| 16x1 | 52.4 | 61.6 | **48.1** | 58.0 |
| 16x2 | 88.9 | 89.3 | 80.2 | **83.9** |
| 16x3 | 115 | 115 | 111 | **107** |

At 32 rows the model was wrong by 5-9% in three of four series, and the fourth was a tie. It missed that a second round starts only
between two kernels. A term for that moves the change to row owners from about 28 rows to about 45, where both are equal.

## Dividing the sessions

The trace of 16x1 showed 0.7-1.2 ms of idle time in each layer after the second micro-batch's attention. The replicas of a KV head are balanced
over a whole step, but rows were split in their order of arrival. So one replica had 1.4 ms of attention in the first micro-batch and 0.45 ms in the
second, which cannot cover a latency of 1.2 ms.

With turns by stage, a layer lasts its computation plus `max over X of (L - attention_X)+ + (L - mlp_X)+`, where X is a micro-batch and L the
duration of a collective. `SegmentDivision` minimizes a smooth form of that by moving single sessions, and `BatchState` restores the order of the results.

| Cost of repeated reads | Rows of the second micro-batch at 16x2 | 4x1 | 4x3 | 16x1 | 16x2 | 16x3 |
|---|---|---|---|---|---|---|
| 0, with the long contexts in the first | Most | 0.95 | 1.03 | 1.00 | 1.01 | |
| 1 | | 0.95 | 1.00 | 0.97 | 1.01 | 0.99 |
| **2** | | **0.95** | 1.00 | **0.96** | 1.01 | 1.01 |
| 4 | Few | 0.97 | | 0.99 | 1.02 | |

**Wrong guess: without idle time the step is shorter.** The first version left none at 16x2, and gained nothing. A first micro-batch of a few
long contexts has few experts, so it ran its popular ones before the second was routed, and the mean rank read 1,417 MB instead of 1,332. The long contexts
now start in the second micro-batch. With too high a cost, that one has too few experts to cover the first one's reduction.

## Each other change alone

| Change | Result | Kept |
|---|---|---|
| The leader samples a step without draft requests, if a cost model says so. That saves the hop of the reports | 4x1: 1.0-1.2 ms, or 4%. Forced at 16x1: no gain, since the logits take as long as the hop. With 50 us links it is never chosen for a real vocabulary | Yes |
| With row owners, every rank embeds all rows of a small batch, which saves the first all-gather | One latency per step, 1.3 ms in the trace | Yes |
| The second micro-batch's own experts run in up to four parts, so that a further round starts sooner | With row owners, 0.4-1.1 ms less latency and 0-1% of the step | Yes |
| Each thread reads its own run delay | The driver needed 2.5 us for each thread: by the trace 2% of a step of rank-pair. Not timed alone | Yes |
| 4 MiB of weight prefetch for each thread, with one micro-batch | Router and projections 0.4-0.6 ms faster, the step 0.98-1.04 | 1 MiB |
| Prefetch while two micro-batches both wait | Router 0.45 ms faster, the step 1.01 and 1.04 | No |
| **Predicted experts**: route the residual without the attention sums during their reduction, and prefetch 8 MiB of those experts for each thread | Experts 0.2 ms faster at 4x1 and 1.5 ms at 16x1, but the step 1.05 and 1.02. The second router pass takes a third of the wait, and the slowest rank, which sets the pace, waits least | No |
| 4 threads on all ranks instead of 4 and 3 | 1.01 and 1.03 | No |

## What remains

| Part of the wait, ms | 4x1 | 16x1 | 16x2 | Why it stays |
|---|---|---|---|---|
| Step | 23.7 | 44.4 | 69.5 | |
| CPU time of collectives | 1.7 | 4.7 | 8.3 | Kernels evict all buffers, so a send costs about four times its calibrated time. Row owners halve it, and lose as much to latency |
| The last reduction, and the hops of logits, reports and plan | 3.6 | 4.8 | 4.8 | Only micro-batches that cross step boundaries could hide them. At 96 layers they weigh 24 times less |
| Uncovered latency inside layers, and skew | 4.1 | 1.1 | 2.9 | At 4x1, both stages are shorter than the latency |

Not tried: sending from user pages without a copy, and narrower sums. The packed sums already take 1.23 bytes per value.

## narrow-96

`short-16` through the API on 32 AVX2 vCPUs, tokens/s in three rounds. The host was slower in the first.

| Build | Rate | Norm, projections, attention, MLP and wait of rank 0 in the last round, ms |
|---|---|---|
| 0.4.0 | 38.8, 43.1, 44.5 | 0.41, 1.10, 1.09, 2.67, 16.70 |
| c438953 | 35.7, 41.0, 41.3 | 0.68, 1.54, 1.03, 3.50, 16.88 |
| `--no-standby-copies` | 37.6, 41.3, 41.2 | |
| `--no-step-retry` | 39.2, 40.9, 41.5 | |
| `--kv-disk 0` | 37.8, 41.1, 41.2 | |

**Wrong guess: standby copies, step retry or KV writes cause the loss.** Each costs under 1%. The loss is 16 us in each layer, in the stages that
[row groups](row-groups.md) ran inside the all-reduce's fork-join. They need a stage's weights in one core's cache, so they stay removed.

After the changes above and the first of the new kernels, against 0.4.0, in three alternating runs on the same kind of host (steal under 0.1%):

| Workload | 0.4.0 | New | Medians |
|---|---|---|---|
| `drafting` | 24.6, 27.0, 29.0 | 24.0, 24.6, 26.5 | -9% |
| `short-16` | 42.0, 45.3, 46.8 | 39.6, 43.4, 42.9 | -5% |
| `single` | 65.0, 66.3, 67.8 | 62.5, 65.0, 67.0 | -2% |
| `prefill`, prompt tokens/s | 1,508, 1,942, 1,714 | 1,745, 2,192, 1,901 | +11% |

## rank-pair and cliques through the API

Tokens/s of the slowest request on 32 Zen 5 vCPUs, alternating between two running groups, with at most 0.2% steal.

| Case | Baseline | New | Ratio of medians |
|---|---|---|---|
| rank-pair, 1 rank, `single`, against 0.4.0 | 226, 224, 228 | 239, 235, 248 | 1.06 |
| The same, `short-16` | 42.3, 39.9, 42.4 | 48.8, 45.5, 46.8 | 1.11 |
| 2 ranks, `single` | 191, 203, 201 | 211, 213, 219 | 1.06 |
| The same, `short-16` | 37.1, 36.1 | 43.2, 41.5 | 1.16 |
| full-width without standby copies, `short-16`, `cliques` against the mesh | 21.7, 21.4, 20.4 | 16.1, 16.5, 16.2 | 0.76 |

On `cliques` a collective takes 2.7 ms, and an attention stage of `short-16` covers 0.45 ms of it. The hops of a step also double.
