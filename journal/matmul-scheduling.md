# Splitting matrix products over threads

## Problem

The first version split every product by output column. On narrow-96, four threads were no faster than one: 50 against
42 us per layer at 16 rows, 117 against 118 at 48, and 14.5 against 9.6 at 1 row. The residual step is split by row, so
most activations and sums changed cores between any two operations, at 70 to 270 ns per cache line.

Figures are medians from `examples/matmul_roofline.rs`, 8 ranks of 4 threads on 32 Zen 5 vCPUs.

## Split by row

Each thread keeps the same rows in every operation and reads all weights. Microseconds per layer, three alternating runs:

| Rows, weights | By column | By row |
|---|---|---|
| 16, in L2 | 49.9-52.0 | 40.6-41.4 |
| 16, from memory | 56.2-59.7 | 51.2-55.4 |
| 48, in L2 | 113-119 | 81-84 |
| 256, from memory | 543-584 | 364-375 |

It is chosen from 8 rows on, if the weights fit in 512 KiB and are at most 6 times the activation lines. At 4 rows it
lost: 37 against 18 us (one run). Stealing pieces of 16 rows gave 290 against 301 us at 256 rows (one run).

## No split for tiny work

| 1 row | Four threads | Calling thread |
|---|---|---|
| Weights in L2 | 11.5-12.3 us | 7.9-8.1 us |
| Weights from memory | 16.1-17.3 us | 21.3-24.1 us |

The engine loads weights during the preceding reduction, so the calling thread wins.

## A buffer of 32-bit sums for experts

The down projection of wide-moe took longer than gate and up together, with half their arithmetic. Each expert adds to
scattered rows of 64-bit sums that are 32 KiB apart. Threads now add to a compact 32-bit buffer, and move it to the sums
once. The driver counts each row's slices to prove that the buffer cannot overflow. Two alternating runs:

| Rows | Direct | Buffered |
|---|---|---|
| 16 | 1.37-1.41 ms | 1.29-1.37 ms |
| 256 | 6.1-6.6 ms | 5.0 ms |
| 1,024 | 28.1-29.0 ms | 17.2-18.0 ms |

## Prefetch instructions are dropped in bursts

Prefetching a layer before timing it stopped helping when the prefetch loop became tighter. A C probe on cold 256 KiB
blocks explained it:

| Preparation | Its time | The read that follows |
|---|---|---|
| None | | 11.7 us |
| `prefetcht1` or `prefetcht0` for each line | 3.7 us | 10.5 us |
| The same twice | 5.5 us | 9.9 us |
| With a `pause` after every 8 lines | 19.3 us | 4.3 us |
| One load for each line | 11.3 us | 3.8 us |

The prefetch during reductions now uses loads. End to end with one session on narrow-96 and 50 us links, two alternating
runs gave median gaps of 19.0 and 18.6 ms before, and 16.9 and 17.3 ms after. The worst gaps were higher after (192 and
77 ms against 36 ms); runs of 64 tokens on a shared machine cannot show whether that is noise. Prefetch instructions
remain inside the kernels, where arithmetic paces them.

## No gain

- `prefetchw` of the sums in the residual step: 39.4 against 39.0 us per layer at 16 rows.
- 4 pieces for each thread instead of 16, and panel groups of 4 KiB instead of 16 KiB: within the noise.

## Not tried

In a split by row, the residual step, gate, up and down touch only a thread's own rows, so one fork-join could replace
three. Each appears to cost about 2 us.

## The resulting split

Weights are repacked at load into panels of 32 outputs, with one output in each lane. No value changes. Q4_0, Q8_0 and
the float types keep their size. K-quants grow by up to about 3% on long rows, and 7% on a row of 192 weights.

| Work | Split over threads |
|---|---|
| Fewer than 8 rows and under about 5 µs | None: the calling thread does it |
| 8 or more sorted rows, and at most 512 KiB of weights | By row, if that moves less data. A thread keeps its rows through consecutive operations |
| The down projections of experts | By stripe of columns and by expert. Each thread sums in a private buffer, so any number of threads can share a stripe |
| Anything else | By output column, so that each thread streams its own weights |

Threads steal pieces of a few microseconds from each other, because they get unequal shares of the memory bandwidth.
While a thread multiplies 32 to 64 KiB of weights, it prefetches the next.

An F32 router of at least 2 MiB whose values all fit BF16, as those of most trained models do, is copied to that type at
load. The products have the same bits, and every rank reads half as much. The copy adds under 1% to the weights' memory.

With high precision, a quantized matrix runs the same kernel twice while its weights are in the
cache: for the input and for its remainder.
