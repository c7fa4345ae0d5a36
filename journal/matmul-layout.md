# Weight layout and the inner loop

## Problem

Eight weight types must give the same bits on four instruction sets, for any batch, at memory bandwidth in decode and
near the integer peak in prefill. All figures are from `examples/matmul_roofline.rs` on 32 shared Zen 5 vCPUs, as 8 ranks
of 4 threads. They are medians unless stated.

## Choices made by reasoning, without building the alternative

- **One output per lane.** The GGUF layout needs a horizontal sum, whose order depends on the vector width. With outputs
  in lanes, every output is one scalar chain of operations, and tiles, threads and batches cannot affect it.
- **Panels of 32, not 16.** A Q4_0 block is then exactly 9 cache lines, one broadcast feeds two dot products, and one
  panel of gate and up yields one whole activation block, so SiLU and quantization need no second fork-join.
- **K-quant scales stay two-level.** Expanding them for each block of 32 would add 22% to Q4_K. A cut super-block is
  handled by a phase stored with the matrix.
- **An activation block is one cache line** with its bias corrections precomputed. That is 64 bytes for 32 values, but no
  two threads write one line, and each correction is a broadcast load.
- **Rounding a contribution is one FMA** with 1.5 * 2^23. The exponent bits of the result detect overflow and NaN with
  one more instruction. Hence the specification rounds the exact product, which the general path gets from `f64`.

## Measured changes

| Change | Without | With | Runs | Kept |
|---|---|---|---|---|
| Prefetch the next panel, paced by the block loop: wide-moe, 256 rows, gate, up and down | 15.1-15.2 ms | 10.4-10.9 ms | 2 | Yes |
| The same, 16 rows | 3.7-3.9 ms | 3.1-3.3 ms | 2 | Yes |
| The same, narrow-96, 1 row already in L2, us per layer | 7.6 | 9.1 | 1 | Off for small work |
| Tiles of 6 rows instead of 4, GMAC/s: Q4_0 | 6,630 | 6,870 | 1 | Yes |
| Q8_0, Q4_K, Q5_K | 6,330, 5,570, 4,920 | 7,110, 6,710, 5,680 | 1 | Yes |
| Q6_K | 4,780 | 4,410 | 1 | Yes; later runs gave 4,530-4,850 |
| No bounds checks and a separate loop for slices of 32 (one build): narrow-96, 256 rows, attention output and down | 108 us | 100 us | 1 | Yes |
| The same, wide-moe down, 1,024 rows | 13.5 ms | 13.1 ms | 1 | Yes |
| AVX2: sum four `vpmaddubsw` in 16 bits, 8 threads, GMAC/s of Q4_0 and Q4_K | 605, 543 | 617, 430 | 1 | No |
| AVX2: tiles of 4 rows instead of 2, Q8_0 and Q6_K | 417, 349 | 336, 489 | 1 | No |

Differences under 10% in single runs are within this machine's drift. The AVX2 attempt saves a quarter of the dot-product
instructions on paper. It did not pay because of register spills; see below.

## AVX2 in 16 bits

On a Zen 3 machine `drafting` missed the floor of 25 tokens/s, and the matrix kernel ran at half of what its instructions allow.
The spills were real: 2 rows by 32 outputs need all 16 registers for the two sets of accumulators alone.

A tile is now 4 rows, in two passes of 16 outputs. Its 8 integer accumulators stay in registers, and the float sums are updated
in memory once per block. Eight `vpmaddubsw` of 4-bit weights fit in 16 bits, four of Q5_K and two of Q6_K. An empty `asm!` keeps
the additions in order, and `black_box` keeps the second pass from sharing the first one's broadcasts.

| 256 rows, GMAC/s; AVX2 on 32 Zen 5 vCPUs, three alternating runs | Q4_0 | Q8_0 | Q4_K | Q5_K | Q6_K |
|---|---|---|---|---|---|
| Before | 924-1,064 | 743-814 | 810-929 | 701-760 | 668-728 |
| After | 1,463-1,595 | 753-876 | 1,398-1,503 | 1,053-1,102 | 889-960 |

One row from memory is unchanged. Q5_K and Q6_K were 11-15% slower there in two runs, but not in five others.

AVX2 also has no conversion from 64-bit integers, and its packing was scalar. Values that fit in 32 bits now take a vector path.
The residual step fell from 20% to 15% of the time of gate and up. Packing fell from
74% to 50% of the portable kernel's time.

**A regression on the way.** The shared loop first indexed its accumulators instead of iterating over them. That alone made LLVM
spill the AVX-512 tiles of Q4_K and Q5_K, which lost 20%. No test sees this, so compare all types after any change of `block.rs`.

## What remains

The best Q4_0 run reached 7,190 GMAC/s. At 4.75 G `vpdpbusd`/s per vCPU the peak is 9,700, and 7,800 once the two
floating-point operations for every eight dot products share the same units. Unpacking K-quants once for each group of
tiles, and an AVX-VNNI backend, were not tried.

## A measuring mistake

The benchmark first reported the median over all ranks' repetitions, and showed up to 364 GB/s, far above a plain read.
Ranks that get more bandwidth contribute more samples. It now reports means, which include stalls. Compute rates by the
mean, measured later, were about 30% lower; part of that was drift, since the old binary also slowed by 20%.
