# Dividing a router among all threads

## Problem

full-width's router is 10 panels of 917 KB. On 28 threads, 18 were idle, and each of the others had a whole L2 cache to fill during one
hop. The product took 88 to 121 µs a layer. Its roofline is one chain of 7,168 dependent multiply-adds, about 8 µs, once the weights are cached.

## Options

| Option | Outcome |
|---|---|
| Panels of 16 outputs | Not built. It needs a second layout or a copy of 850 MB for 96 layers, reaches 20 threads only, and does nothing for BF16 routers, whose lanes hold two outputs |
| Each thread reads alternate lines of a panel | Not built. It uses half of the cache sets |
| Partial sums over ranges of inputs | Changes the bits |
| **Ranges of inputs, with the accumulators handed from thread to thread** | Chosen. The chain is sequential anyway, so only the reads need to be parallel. It works for any weight type and thread count, and also for Q, K and V |

A thread computes its last segment first, because its successor waits for that. It hands over one tile of rows at a time, so several tiles form a
pipeline, and it loads its inputs and weights while it waits. The panel's checksum is linear and travels with the first tile.

## Measurements

`caldera bench layer` on Zen 5 at 50 µs and 80 Gbps, with a temporary switch that alternated step by step in one process. Figures are µs a
layer: the median before, and the median paired difference over 50 to 550 steps. Other programs used some cores in the runs of 28 threads.

| Part | Threads | `short-1` | `patents-16` | `patents-16x3` |
|---|---|---|---|---|
| Router and selection | 14 | 63, -22 | 85, -36 | 99, -32 |
| | 28 | 88, -59 | 102, -19 (every rank routes all rows) | 121, -51 |
| Projections | 14 | 49, -3 | Too many panels | Too many panels |
| | 28 | 33, -7 | 108, -3 | 247, **+13** |
| The router without prefetch instructions in its first tile | 14 | +2 | +14 | +21 |

Equal shares lose to stealing when arithmetic bounds the product, because virtual cores differ in speed. Quantized matrices therefore use this
split only up to 16 rows. On 4 threads, two micro-batches of 16 rows gained nothing (331, -1), and lost with the AVX2 kernels (588, +47). With
fewer threads than panels, a router therefore uses it only up to 8 rows.

**Wrong guess: one hop loads the whole router.** Threads get 8 to 30 GB/s, depending on how many share a cache's path to memory, so the slowest
still reads a part of its share during the product.

## Second round

| Change | Router, µs a layer | Kept |
|---|---|---|
| A waiting thread verifies its weights instead of only loading them | One row: -3 on 28 Zen 3 threads, and -11 on 28 Zen 5 threads with the selection on the driver. On 14 it lost 7 to 10, because the verifier then overtook the prefetch | |
| The same, with the prefetch paced by the verifier | Within 2 µs of plain loads on 14 threads. Not measured again on 28 | Yes |
| The chain for the 128 rows of a prefill | -100 of 713 on 14 Zen 5 threads, **+430** of 841 on 28 Zen 3 threads | No |

AVX2's tiles have two rows of floats, and each reads the whole segment from an L2 cache of half the size. The limits are therefore now in tiles: four, or one with
fewer threads than panels.
