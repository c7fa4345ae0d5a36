# Matrix products at the real width

## Problem

On full-width, the experts' down projection read memory 15-22% more slowly than gate and up, and reached a third of the multiply-add rate in
prefill. One rank of 28 threads read experts at 150 GB/s, where independent threads reached 260.

## Method

The old and the new crate were linked into one program, which alternated them call by call on one rank's share of a full-width layer, with skewed
routing. A ratio is the median of paired calls, new over old. Equal code gave 0.98 to 1.02, and up to 1.07 in prefill. *Zen 5* is 2 ranks of 4
threads on each of two virtual machines with 8 vCPUs. *Zen 3* is one machine with 32 vCPUs and AVX2.

## Roofline

Nanoseconds per `vpdpbusd` in assembly loops with everything in the L1 cache, on Zen 5 (mean of 8 busy vCPUs):

| Loop | Time | Share of the first row | The kernel in prefill |
|---|---|---|---|
| Multiply-adds alone | 0.184 | 100% | |
| Q4_0, 6 rows: 8 multiply-adds, a conversion and two float products for each block | 0.269 | 68% | 64-68% for Q, K and V; 57-63% for gate and up |
| The same with slices of one block, which also rounds each block | 0.315 | 58% | 26-34% before, 37-45% now |

The specification fixes those float operations, and they use the same two ports as the multiply-adds. In decode the limit is memory: gate and up read
as fast as a plain sequential read (61-79 GB/s on those machines, at times 125).

## Changes

The first two were made together, and are told apart by the kernel that each affects. Their Zen 3 figures also include the next rows up to
the alignment, except the pieces of 2 us. Later rows are relative to the rows above them.

| Change | Case | Zen 5 | Zen 3, 8 ranks of 4 threads | Zen 3, 1 rank of 28 |
|---|---|---|---|---|
| Panels are prefetched in sections of 32 KiB instead of a whole panel (126 KiB) ahead | Gate and up, 16 rows | 0.94-1.01 | 0.88 | 0.76 |
| | The same, 1,024 rows | 0.97-1.02 | 0.96 | 0.98 |
| Threads share stripes of the down projection, job by job, and prefetch its inputs and sums. Jobs are no longer cut into batches of 256 | Down, 1 row | 0.86 | 0.83 | 0.80 |
| | 16 rows | 0.95-0.97 | 1.01 | 1.03 |
| | 1,024 rows | 0.74-0.88 | 0.85 | 0.97 |
| Pieces of 5 us instead of 30 can be stolen (on Zen 3: instead of 15) | Gate and up, 1 row | 0.86 | | 0.84 |
| | Q, K and V, 1 row | 0.87 | | 1.01 |
| Pieces of 2 us | The same | | | 0.92 |
| Stripes of 64 KiB instead of 32, and groups of 64 KiB instead of 16 | Down, 1 row; attention output, 1,024 rows | 0.88; 0.90 | 0.97; not run | 1.00 |
| The 64-bit sums start at a cache line | Attention output and down, 1,024 rows | 0.85-0.89; 0.80-1.00 | | |
| A panel's rows stay on one thread unless there are fewer panels than threads | Q, K and V, 16 rows; router, 16 rows | 0.83-0.91; 0.63-0.77 | | |
| Prefetch into L1 instead of L2 | Experts, 1 and 16 rows; 64 rows | 0.95-0.97; 0.97-0.99 | | |
| Barrier waiters poll a line that only the last arrival writes | One barrier | | 1.12 (0.48 us) | 0.53 (1.2 us) |

With batches of 256, the last 54 of 310 experts had too few rows for the buffer of 32-bit sums, and added straight to memory. `Vec` aligns to 16
bytes, so every vector access to the sums touched two lines, and the prefetch missed the fifth line of each panel's row.

All changes together, on one Zen 5 machine, in two runs:

| Rows | Gate and up | Down | Q, K and V | Attention output | Router |
|---|---|---|---|---|---|
| 1 | 0.80, 0.83 | 0.79, 0.82 | 0.74, 0.72 | 0.96, 0.85 | 0.66, 0.67 |
| 16 | 0.89, 0.90 | 0.80, 0.81 | | | |
| 64 | 0.87, 0.91 | 0.76, 0.84 | | | |
| 1,024 | 0.99, 0.96 | 0.90, 0.92 | 1.01, 1.01 | 0.88, 0.87 | |

The cost is up to 1.8 us per call (0.2 us with one row) on narrow-96's small matrices, whose layer takes over 150 us with its collectives.

## What failed

| Experiment | Result |
|---|---|
| Activations as memory operands for 2, 3, 4 or 6 of the 6 rows (assembly) | 1.00, 1.01, 1.05, 1.15. The load ports bind before the instruction count does |
| Weights unpacked beforehand, or held in 16 registers while rows stream past (assembly) | 0.99-1.02 |
| One block's float operations interleaved with the next block's multiply-adds (assembly) | 0.98-0.99 with 4 rows, 1.03-1.05 with 6 |
| No overflow check for each contribution (assembly; an upper bound for checking a bound instead) | 0.96 |
| Huge pages for activations and sums | No gain |
| Stripes of 16 KiB | 1.08-1.17 against 32 KiB |
| Sections of 8 KiB | Up to 1.10 in prefill. Only for tasks of few rows: 0.93-0.99 with one row, and no gain with more |
| Non-temporal prefetch | 0.95-1.00, like the L1 hint |
| Chunks of 24 rows for float matrices | 1.15-1.40 for a router with 32 rows, which was then read twice |
| The driver polls all workers' completion lines at once | 1.00 on 28 threads, 1.11 on 4. A fork-join takes 1.2 us on 28 threads, so a tree by cache domain has little to gain |

## The router

Every rank reads the whole F32 router, 8.9 MB per layer: a fifth of its bytes for one session, and 3% for 16.

The plan was a cheap first pass with a proven error bound, followed by exact products for the experts that might be among the top 8. A NumPy simulation
with full-width's router shows why it was not built. The bound is Cauchy-Schwarz on the rounding errors, plus the rounding of 7,168 float additions.

| First pass | Greatest error | Bound | Candidates of 310 | Bytes against F32: 1 row | 4 rows | 16 rows |
|---|---|---|---|---|---|---|
| 8-bit weights and inputs | 0.057 | 0.98 | 135 | 70% | 113% | 126% |
| 8-bit weights, exact inputs | 0.038 | 0.51 | 45 | 41% | 70% | 107% |
| F16 weights | 0.002 | 0.09 | 11 | 54% | 63% | 86% |

**Wrong guess: the bound is close to the error.** It is larger by about the square root of the width. The exact pass is also one chain of 7,168
dependent additions, an estimated 10 us per row, where 28 threads read the whole router in 40.

Trained routers offer something better. They are usually BF16, and GGUF only widens them. Such a router is narrowed again at load, which changes no bit:

| Rows | 1 | 4 | 16 | 32 | 128 |
|---|---|---|---|---|---|
| Time against 0.4.0, Zen 5, including the sections above | 0.37-0.40 | 0.39-0.46 | 0.53-0.58 | 0.70-0.73 | 0.75-0.87 |

The generated models have true F32 routers, so no figure of theirs includes this gain.

## Second round: the last 10% of the memory bandwidth

### Roofline

28 threads that only read huge pages, in GB/s. The ranges cover five runs on one machine with 32 Zen 5 vCPUs:

| Reads | GB/s |
|---|---|
| Plain loads | 302-353 |
| 4 or 8 interleaved streams | 268-288 |
| Prefetch into L1, 2 to 32 KiB ahead | 307-372 |
| Non-temporal prefetch, 8 KiB ahead | 353-385 |

In the same minute, the experts of whole steps read 313, 303 and 277 GB/s with 16, 32 and 48 rows. One thread got between 2 and 32 GB/s. Paired with a
plain read of the same experts on 8 vCPUs, gate and up were 4-10% slower at 32 rows, and down 19-26%. Without the flush of the 32-bit sums, down
took 6-12% less time, and with equal row counts for all experts 6-7% less.

In assembly, the Q4_0 tile takes 1.35 to 1.40 times as long as its multiply-adds alone, and the two float products of each block explain 1.25. In
prefill, Q, K and V take about 1.15 times as long as that loop. With 900 rows, gate and up take 1.13 times as long per product as Q, K and V, and
0.97 times with equal experts in the cache. The loops are therefore near their limit, and the rest is memory.

### Changes

The method is that of the first round, on three machines.

| Change | Case | Ratio |
|---|---|---|
| Jobs of up to 5 rows prefetch 8 KiB ahead instead of 32 | Gate and up, 32 rows; on 28 threads | 0.98-1.02; 0.99 |
| The same with the non-temporal hint | The same | 0.95-0.98; 0.97 |
| The same for down, in units of 192 KiB instead of 64 | 8 rows; 16; 32; 64 | 0.90-0.94; 0.94-0.97; 0.95-1.04; 1.02-1.09 |
| Up to 128 stolen pieces per thread instead of 16 | Gate and up, 512 rows | 0.96-0.98 |
| Tiles of 5 rows | Down, 512 rows | 0.96-1.00 |
| A tile locates its sums once, and its first FMA is a multiplication | Down and attention output, 512 rows | 0.97-0.98 |

The short distance loses when jobs with more rows are mixed in, because a whole unit of lookahead hides a small job's memory time behind a large job's
arithmetic. Down therefore streams up to a mean of 1.75 rows per expert, and gate and up to 3.5. [Wide stripes of down now stream up to 3.5 too](expert-roofline.md#changes).

On 7 ranks of 4 threads, gate and up took 0.96, 0.95 and 0.96 times as long as before with 16, 32 and 48 rows, where a plain read of the same experts
took 0.94, 0.92 and 0.93. Down took 0.98 times as long with 16 rows, and the plain read 0.87, 0.82 and 0.77. Down with 32 or 48 rows is unchanged.

**A regression on the way.** I tuned on ranks of 4 threads only, and limited the pieces to whole panels or half groups. On one rank of 8 threads, the
router's 10 panels could then not be stolen and took 1.55 times as long, and the attention output projection 1.09-1.15 times. Shared large stripes
also cost down 2-4%. A share now has up to 16 pieces as before, and a stripe grows only while each thread keeps its own. With 8 threads, the experts
then took 0.91-0.99 times as long as before this round, the router 0.96-1.00, and the attention output 1.02-1.04. Measure any such change on many threads too.

Small matrices had become slower than in 0.4.0, mostly in planning. A matrix now stores its line counts, and small calls skip several divisions. The
four products of a narrow-96 layer take 1.05 times as long as in 0.4.0 with 1 row (0.3 us more), 0.96 times with 16, and 1.02-1.04 times with 48. Q, K
and V are still 10-20% slower with 48 rows, and I did not find the cause.

**The first long prefill of a process took 1.5 s longer than the next.** 58% of that time was in the operating system's TLB shootdowns. The sums came
from `calloc`, and a kernel reads them before it writes them. Each page was thus mapped to the shared zero page first, and replacing that interrupts
every thread of the process. An `AlignedBuffer` of 8 MiB or more now writes its memory when it is allocated, in huge pages. The first of three such
prefills then took at most 4.8 s, and the others 3.9 and 4.1. What remains is the first touch of new memory, which is slow on this virtual machine.

In whole steps with all of these changes, the experts read 323, 330 and 327 GB/s with 16, 32 and 48 rows. That run was an hour after the first, without
standby copies and with other changes to the step, so only the paired ratios above measure the kernels' part.

### What failed

| Experiment | Result |
|---|---|
| A prefetch distance of 3 to 4 KiB | 0.98-1.13 |
| Units of 384 KiB with the long distance | 1.09-1.22 |
| Prefetch of the next expert's input rows during the last panels of the current one | 0.99-1.03 in prefill |
| A row's sums are flushed after its last expert, whose tiles prefetch them | 0.96-1.04. The flush costs bandwidth, not latency |
| Down with the experts sorted by row count, in opposite orders on adjacent stripes, and only the smallest streamed | 0.96-1.01 |
| Groups of 128 KiB instead of 64 in the attention output projection | 0.96-0.97 at 32 rows, but 1.02-1.04 at 16 |
| Sections of 8 or 16 KiB in prefill, which fit the L1 cache | 1.01-1.07 |
| Pieces of one panel in the attention output projection | 1.06-1.10 at 512 rows, because each piece reads all inputs |
| A 32-bit buffer of 512 KiB or 4 MiB instead of 2 MiB | 1.00-1.08 |
| A subtraction instead of the conversion to float; GFNI or no shift for the high nibbles (assembly) | 0.98-1.02 |

The F32 router takes 2.0-2.3 ms of a step. Each of two micro-batches reads it at the speed of memory, and its 10 panels divide unevenly among 3 or 4
threads, which costs a sixth. Panels of 16 outputs would remove that, but need a second packed layout for 0.4% of a step, so I left it.
