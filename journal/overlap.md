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

On Zen 5, two half-batches gave 28.1 against 32.8 tokens/s on `short-16`, and 2,300 against 2,050 in prefill. Four sessions
were not measured.

**Prefetch.** The first version issued prefetch instructions, and Zen 5 drops about 90% of such a burst: a 256 KiB read
took 10.6 us afterwards against 11.7 cold, and 3.8 after one real load per line. With loads, the median gap of `single` fell
from 18.8 to 17.1 ms. KV prefetch cuts the attention of a `drafting` layer from 64 to 50 us in the kernel benchmark, but
showed no gain end to end on Zen 3.

**Wrong guess: a second lane is free while the first waits.** On loopback a send call costs 10 us of CPU, so the "wait" is
about one third work. Two lanes double it, and read the weights twice. They can win only where the wire dominates.

## Decision

Prefetch is always on, in 4 KiB chunks. The scheduler starts with one lane, tries the other lane count for a single step at
growing intervals (32 to 1,024 steps), and switches after three wins of 5% in a row, separately for steps with and without
prefill. No measured configuration has yet shown a gain from that switch beyond the noise.

## Not tried

- Prefill rows that compute during a decode wait and travel in the next decode frame. That hides them without more frames,
  but they advance at half the rate, so a chunk would span two steps.
- Sending the second round of `cliques` between two lanes' computations (`advance_all_reduce`).
- Normalizing and quantizing each row once, on its owner between the two rounds of a two-shot all-reduce. It would remove
  seven eighths of the norm time (10% of prefill) and shrink the second round.
