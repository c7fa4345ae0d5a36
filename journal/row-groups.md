# Row groups: fewer fork-joins per layer

## Problem

With 16 short sessions on narrow-96, a rank computed for 7 ms per step, while one thread alone needed 3 ms for the same
rows per thread. A trace of every fork-join showed where a layer's time went (3-4 threads, medians):

| Part | Microseconds per layer |
|---|---|
| Nine fork-joins: 0.8 serial, 0.55 to fork and 0.35 to join, each | 15 |
| Waiting for the slowest thread of each | 14 |
| Work of the mean thread | 39, of which 22 on the fastest thread |

## Method

The host is shared, and whole seconds run 50% slower than others, so separate runs cannot resolve 2%. A temporary build
switched variants every 2 to 4 steps inside one run. Figures compare the median steps of the variants: 8 ranks, 50 us,
32 Zen 5 vCPUs. *Paired* figures normalize each step by its neighbours, and repeat within about 0.3%.

## Options

| Option | `short-16` step | `drafting` decode step | Result |
|---|---|---|---|
| Kernels split by row, one fork-join each | 22.02 ms | 24.56 ms | Kept for large batches and large weights |
| The same, with gate, up and QKV split by column | 21.88 ms | 24.27 ms | Reads a third of the weights per thread, but activations cross cores |
| Every kernel split by column | +5% when the host is quiet, -5% when it is loaded | | No |
| **One row group per thread, run inside the all-reduce's fork-join** | **21.21 ms** | **23.60 ms** | Chosen: -3.7% and -3.9% |
| Row groups only on ranks of 4 threads, columns on the others | +2.0% paired | | No |

A row group owns its residual and activations, so the code is safe Rust and the same for one group or many. Three
fork-joins per layer remain. The norm fell from 1.0 to 0.45 ms per step, because its input no longer crosses cores.

The flags of out-of-range contributions followed the rows in every all-reduce, which broke the contiguous range of a
thread. They now travel once, in the step report.

## Balance between threads

| Change, each alone | `short-16`, paired |
|---|---|
| A rank of 3 threads splits its 7 links 3, 2, 2 and not 1, 3, 3, with the most links on the thread with the fewest rows | **-2.5%** |
| Rows split in pairs: 4, 6, 6 and not 5, 5, 6 | **-0.9%** |
| A register tile of 5 rows | -0.5%, and nothing beside pairs. Not kept |

**Wrong guess: a waiting thread is idle.** A thread with three links had 29 us between its last send and the end of the
all-reduce. It spent them on receiving, left 90% of its weights unprefetched, and took 33 us for an MLP that took 12 on other
threads. It therefore stayed the slowest. On this machine the step is bound by CPU time as much as by latency.

## No gain

| Change | `short-16`, paired |
|---|---|
| Never yielding while spinning | +0.1% |
| Prefetch chunks of 16 KiB | -0.1%, and -0.8% on `drafting` contexts. The chunk is now 8 KiB |
| No polling for the first 12 us of a wait | +1.5% |
| `poll` before each `recv` | +1.0% |
| Adding frames only when five have arrived | +0.7% |
| A worker prefetches the driver's stack at a fork | +0.6% |
| `PREFETCHW` of the QKV rows, or of the packing buffer; prefetch of the attention output | 0.0%, +0.1%, 0.0% |
| The leader sends its plan from all threads | +0.2% |

## Bounds of what was not built

| Idea | Bound | Why not |
|---|---|---|
| One key per sender, so that a thread encrypts once for all its links | No encryption at all gains 6.1%, and this removes a third of it | A rank could forge another's frames |
| One fork-join per step | Three fork-joins of 2.6 us per layer, about 3% | Attention's buffers would need `unsafe` sharing in the model crate |
| Shorter work between steps | 0.77 ms in all: head 0.11, logits exchange 0.19, sampling 0.14, report and plan 0.25 | Three of these are network hops |

## Removed

Row groups were last present in 74e4957. They ran only if a stage's weights fitted in a core's cache, which no model that
needs several machines does. [forward-pass](forward-pass.md) has the cost of their removal.
