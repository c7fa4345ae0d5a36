# The experts' roofline in a served step

## Problem

The experts take half of a [served step](served-step.md) of `peak-16` on an AVX2 host: 85 of 172 ms, for 1,225 MB on each of 8 ranks. The
guess was that the AVX2 tiles spill, unpack repeatedly and prefetch badly.

## Method

Two versions of the kernel crate were linked into one program, which alternated them call by call with a plain read of the same bytes. Each rank had
its share of a `full-width` layer (Q4_0) and skewed routing: 30 rows name about 130 experts. A ratio is the median of 9 to 61 paired calls. Equal code
differed by up to 3%. *Zen 3* is the kind of host of that step, with 8 ranks of 3 threads. *Zen 5* is 16 vCPUs of a busy machine.

## Roofline

**The guess was wrong: on Zen 3, the experts are bound by DRAM.** No way of reading their bytes exceeded 121 GB/s for all ranks together, with 24 or 32
threads, any of three hints, and distances from 0 to 32 KiB. At that rate the 1,225 MB take 81 ms of the 85.

| Zen 3, before the changes | Gate and up | Down |
|---|---|---|
| 30 rows, µs; GB/s | 14,200; 112 | 7,960; 100 |
| Time relative to the plain read: 30 rows | 1.06 | 1.18 |
| 1, 2 and 4 rows for each expert | 1.04, 1.06, 1.10 | 1.11, 1.22, 1.27 |
| Arithmetic alone, with cached weights, relative to the plain read: 1, 2 and 4 rows | 0.26, 0.38, 0.66 | 0.29, 0.46, 0.79 |

A block of 576 bytes needs 66 vector operations for unpacking and its checksum, and 80 for each row, or 96 in down. A rank of 3 threads ran 24 such
operations per ns in an assembly loop, and reads a block in 39 ns. Arithmetic would thus bind only from about 10 rows for each expert.

Kernels can therefore shorten that step by 4% at most, and its target needs 21%. The rest must come from fewer bytes of experts for each token.

On Zen 5 with AVX-512 and 4 ranks of 4 threads, gate and up took 1.06 to 1.09 times the plain read of 30 rows, and down 1.32.

## Changes

No change alters a bit. Ratios are times after a change over those before it.

| Change | Case | Ratio on Zen 5 |
|---|---|---|
| Down streams up to a mean of 3.5 rows for each expert instead of 1.75 | AVX-512, 4 ranks of 4 threads: 30, 48 and 96 rows | 0.94, 0.99, 1.02 |
| Its large jobs stream too, instead of changing the prefetch distance between jobs | The same | 0.97, 0.96, 0.94 |
| Stripes of at most 64 KiB keep the limit of 1.75 | 1 rank of 14, 30 to 96 rows, against the first version | 0.99-1.01 instead of 0.99-1.03 |
| Down prefetches all checksums of a unit, not only their first line (**within the noise**) | 30 rows: 4 ranks of 4; 1 of 14 | 0.99; 1.00 |
| AVX2 tiles keep their float sums at one address, and load the offsets after the products. Q8_0's additions are pinned | AVX2, one thread, Q, K and V with 48 rows: Q4_0, Q4_K, Q6_K, Q8_0 | 0.94, 0.98, 0.97, 0.78 |
| | The attention output projection with 4 rows | 0.94, 0.88, 0.89, 0.81 |
| | The same with 48 | 0.99, 0.99, 0.95, 0.85 |

The rows of the AVX2 tiles were measured with the unrolled prefetch below. The tile of 4 rows had about 680 instructions for 368 vector operations, because the
compiler stored each spilled sum twice, and now has about 500. Down also prefetches its next job's descriptor, whose miss took 1% of the samples. That was not timed alone.

All changes together, in three runs each:

| Host | Case | Ratios |
|---|---|---|
| Zen 3, 8 ranks of 3 | Gate and up, 30 rows | 0.99, 0.99, 0.99 |
| | Down, 30 rows; 48 | 0.97, 0.99, 0.99; 0.97, 0.99, 0.98 |
| | Q, K and V, 15 rows; 30; 256 | 0.89, 0.89, 0.89; 0.93, 0.92, 0.94; 0.90, 0.92, 0.91 |
| | Attention output, 30 rows; 256 | 0.96, 0.98, 0.99; 0.97, 0.97, 0.97 |
| Zen 3, 4 ranks of 3, Q8_0 | Q, K and V, 30 rows; attention output; down | 0.66, 0.64, 0.68; 0.79, 0.77, 0.80; 0.95, 0.95, 0.94 |
| Zen 3, 1 rank of 28 | Q, K and V, 16 rows; gate and up, 30 | 0.94, 0.95, 0.94; 0.99, 0.99, 0.99 |
| Zen 5, 4 ranks of 4, AVX-512 | Down, 15 rows; 30; 48 | 1.01, 0.98, 1.01; 0.96, 0.96, 0.94; 0.96, 0.97, 0.96 |
| Zen 5, 1 rank of 14, AVX-512 | Down, 30 rows; gate and up | 1.00, 1.00, 1.01; 1.00, 0.99, 1.01 |

By calculation, that is 2 ms of the served step, or **1%**. No whole step was timed.

## Remaining distance

| Part, with 30 rows unless stated | Zen 3, 8 ranks of 3 | Zen 5, AVX-512: 4 ranks of 4; 1 of 14 | Limit |
|---|---|---|---|
| Gate and up | 1.04 | 1.08; 1.08 | The plain read |
| Down | 1.15 | 1.19; 1.30 | The plain read |
| F32 router, 15 rows | 1.2 | 1.3-1.5; not run | The plain read |
| Q, K and V, 15 rows | 1.35 | | Its vector operations at the rate of the assembly loop |
| Attention with `k12v8`, 2 rows of 16 heads | 1.3, or 1.75 for its products and their sums alone | | The same |
| Attention with `all8` | 1.8, or 1.5 if the multiplier ports bind | | The same |

The operations of attention are counted from its loops, and estimated for the softmax. With 4 threads for each rank instead of 3, attention was 1.2 to 1.3 times as fast on
Zen 3, and the experts no faster.

## What failed

| Experiment | Result |
|---|---|
| The prefetch loop unrolled for a whole block | 0.85-0.94 with one row and cached weights, but **1.03-1.30 from memory** on one thread, worst for Q8_0 |
| Prefetches spaced by 3 or 6 cycles, after that finding | 0.96-1.03; 0.97-1.19 |
| On Zen 3: distances of 1 to 16 KiB, hints for L1, L2 or neither; sections of 2 to 8 KiB | 0.97-1.03 for gate and up. Without any prefetch, 1.02-1.06 |
| Each stripe of down starts at another expert, so that large jobs do not coincide | 0.98-1.03 |
| Buffers of 64 KiB instead of 256 for the 32-bit sums | 0.98-1.02 on Zen 3, and up to 1.14 on Zen 5 |
| Down streams 16 or 32 KiB ahead instead of 8 | 0.99-1.07 |
| Large jobs of gate and up stream too | 0.97-1.02 |
| AVX2 tiles of 6 quantized rows; of 3 float rows | Up to 1.08 on Zen 3; 1.7-1.8 on Zen 5, since they spill |
| `all8` on AVX2 sums two steps of key products in 16 bits, if a bound on the query allows it. A quarter fewer multiplications, but 11% more instructions | 0.96 on Zen 5, but **1.01-1.03 on Zen 3** |
| `black_box` on the sums inside the block loop | The loop was clean, but each call copied the tile with `memcpy` |

**Wrong guess: fewer instructions cannot hurt.** The unrolled prefetch passed every measurement with cached weights, and I nearly kept it. The cause of its loss
is unknown; the loop's single instruction may train the hardware's stride prefetcher. Time any change of that loop from memory, on one thread too.

**Wrong guess: the 32-bit sums explain down's distance.** With only 2 distinct rows instead of 30, it was the same on Zen 5. Half of the samples in its tiles are at the
first loads of the weights. Its runs are shorter than those of gate and up, which [costs a plain read 11%](expert-prefetch.md#roofline), and the 64-bit sums take 3%.

**A measuring mistake.** In a list of variants, the first after a change of the crate has cold buffers, which favours the later ones by about 2%. The checksum prefetch
seemed to gain 2 to 5% that way. The table of all changes compares equally cold calls, but the failed experiments may be too favourable by that much.
