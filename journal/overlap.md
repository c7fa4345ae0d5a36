# Hiding the wait for a collective

## Problem

With 16 short sessions at 50 us, a rank computes for 7 ms and spends 17 ms in collectives, of which 9.6 ms is latency.

## Options

Tokens/s of the slowest request, 8 ranks of 4 threads, 50 us. Each figure is one run on an otherwise idle Zen 3 machine
(AVX2), where repeats of one setting gave 24-29 on `short-16`. Differences under 10% are therefore not significant.

| Setting | narrow-96 `single` | narrow-96 `short-16` | `drafting` | wide-moe `short-16` | Prefill, narrow-96 | Prefill, wide-moe |
|---|---|---|---|---|---|---|
| One lane, prefetch in 8 KiB chunks | 57.7 | 29.1 | 16.9 | 17.1 | 1,140 | 1,060, 1,100 |
| No weight prefetch | 54.7 | 30.7 | | | | |
| No KV prefetch | | | 16.9 | | | |
| Prefetch in 4 KiB chunks | 60.6 | 30.9 | | | | |
| Two half-batches | | 22.1 | | 16.5 (median gap 61 ms against 49) | 1,160, 1,130 | 1,020, 1,060 |
| Prefill as a second lane beside decode | | | 14.7 | | | |

On Zen 5, two half-batches gave 28.1 against 32.8 tokens/s on `short-16`, and 2,300 against 2,050 in prefill.

**Prefetch.** The first version issued prefetch instructions, and Zen 5 drops about 90% of such a burst: a 256 KiB read
took 10.6 us afterwards against 11.7 cold, and 3.8 after one real load per line. With loads, the median gap of `single` fell
from 18.8 to 17.1 ms. KV prefetch cuts the attention of a `drafting` layer from 64 to 50 us in the kernel benchmark, but
showed no gain end to end on Zen 3.

**Wrong guess: a second lane is free while the first waits.** On loopback a send call costs 10 us of CPU, so the "wait" is
about one third work. Two lanes double it, and read the weights twice. They can win only where the wire dominates.

## Variants inside one run

The median step in milliseconds, from a modified build of 0.2.0 that alternates the variants every two steps of one run:

| Model, sessions | Default | No weight prefetch | No KV prefetch | Two lanes |
|---|---|---|---|---|
| narrow-96, 1 | 15.2 | 16.5 | 15.5 | One row cannot be split |
| narrow-96, 4 | 18.0 | 19.5 | 18.1 | 22.9 |
| narrow-96, 16 | 21.3 | 23.2 | 21.6 | 31.5 |
| narrow-96, 16 with the contexts of `drafting` | 23.9 | 25.0 | 24.6 | 32.1 |
| narrow-96, 16 at 300 µs | 71.1 | | | 68.3 |
| wide-moe, 1 | 4.1 | 4.0 | 3.9 | One row cannot be split |
| wide-moe, 4 | 8.8 | 9.0 | 8.9 | 10.4 |
| wide-moe, 16 | 23.3 | 23.4 | 23.2 | 28.0 |

Weight prefetch gains 8% on narrow-96 at every
session count, and KV prefetch 3% on the contexts of `drafting`. Neither matters on wide-moe, which has 8 waits per step.

**Two lanes on `cliques`.** With one round in flight at a time, two lanes took 32% longer than one. Letting the lanes take
turns in every round made that 2% on short contexts and 5% on `drafting`. The calculation had promised a gain of 13%. It
missed that each round costs about 20 us of CPU time, so two lanes are bound by the CPU. At 300 us they gain 3.7% on a mesh
and 1.9% on `cliques`.

## Decision

Prefetch is always on, in chunks of 16 KiB ([load-balance](load-balance.md)). The scheduler starts with one lane, tries the other lane count for a single step at
growing intervals (256 to 1,024 steps), and switches after three wins of 5% in a row, separately for steps with and without
prefill. No measured configuration gains that much. Two lanes stay, because a model whose compute per stage is far above the
cost of a round can hide the whole latency. `lanes = 2` forces them.

## Prefill in the waits

Measured as a second lane beside decode, it lost 13% (above). The variant without more frames was not built. Its rows would
compute during one wait and travel in the next decode frame, so they advance at half the rate, and a chunk spans two steps.
A trace also left it little time. After sends, receives and prefetch, the threads that set the pace have none: they do not
even finish their prefetch ([row-groups](row-groups.md)).

## Replaced

These lanes and their selector were last present in 74e4957. [forward-pass](forward-pass.md) describes their replacement.
