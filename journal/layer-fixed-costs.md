# The small kernels of a layer, and what remains

## Problem

A norm of one row is under 1 µs of arithmetic, but took 8 to 9 µs on 28 threads. Selecting one row's experts took 3 to 13. The experts evict all code and data from
the L2 caches, and each small kernel reads lines that other cores have just written, so these times are cache misses.

## Each change

µs a layer, as median paired differences of steps that alternated in one `caldera bench layer` process with 28 Zen 3 threads (AVX2). The reduction already added
its sums to the residual.

| Change | Part | 1 row | 16 scattered | 48 | Prefill of 1,024 | Kept |
|---|---|---|---|---|---|---|
| A norm without sums or bias has no barrier | Norms | -3 | -3 | -4 | | Yes |
| The attention stage's norm writes no float rows unless a matrix reads them | Norms | -2 | -5 | -5 | -42 | Yes |
| The driver selects the experts of up to two rows | Router | -2 | -3 | | | Yes |

| On 14 Zen 5 threads | Result |
|---|---|
| Eight threads for a row instead of four | -1, and +3 on 28 threads |
| One load for each line of a row before its sum of squares | 0 to +1 |
| The heap in huge pages | Planning 25 against 29 µs, in one unpaired run. Not pursued |

## All changes together

These changes, [the router's split](router-split.md) and [the prefetch](expert-prefetch.md), against 8261f10d and without the new collectives. Figures are paired time ratios of
9 to 15 rounds on 32 vCPUs with AVX2, at 0.1% to 0.6% steal in the layer runs.

| Benchmark | Ratios |
|---|---|
| `bench layer`: 1, 16 and 48 rows, prefill | 0.951, 1.003, 1.003, 0.986 |
| `bench step patents-16x2` on the scale model | 1.011 |
| narrow-96: `short-1`, `short-16`, `prefill-512` | 1.010, 1.015, 1.000 |

**On this host only one row gains.** With 48 rows the experts took 112 µs less, but collectives and norms 97 more, probably because their cache misses compete with the prefetch.
Whether it pays beside the new all-gather is not measured. On 28 Zen 5 threads, the first round alone gave 0.82, 0.98 and 0.96 for 1, 16 and 48 rows.

## Distance to the roofline

14 Zen 5 threads that read 227 GB/s, with the tile rates of [matmul-streaming](matmul-streaming.md). Each cell has the measured µs, then the greater of the
memory time and the arithmetic time. Prefetched weights let a kernel fall below its memory time.

| Part | 16 rows | 48 rows | Prefill of 1,024 |
|---|---|---|---|
| Gate and up | 620; 620 | 1,140; 1,120 | 8,290; 6,770 |
| Down, before it sent its own sums | 383; 310 | 782; 560 | 7,490; 3,960 |
| Q, K and V | 74; 44 | 152; 132 | 3,000; 2,820 |
| Router and selection | 55; 8 | 66; 11 | 713; 240 |
| Norms, with an estimated bound | 15; 2 | 23; 3 | 195; 40 |
| Serial on the driver: assignment, grouping and both kernels' plans | 67; 0 | 80; 0 | 219; 0 |

The plans are still serial. Two thirds of that time precede gate and up, where [the prefetch](expert-prefetch.md) keeps memory busy if rows are scattered, so a
parallel plan was not built.

The AVX2 tile was left alone. It has about 24 vector operations for 256 products, or 5.9 cycles of a Zen 3 core. The projections of a prefill take 6.4, assuming 3 GHz and two
virtual cores on each physical one.
