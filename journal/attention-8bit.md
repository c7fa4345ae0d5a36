# 8-bit attention

## Problem

On one real rank, attention took 18% to 23% of a decode layer, and a third of a prefill layer at 16,000 tokens. Its 16-bit loops were
within 10% of the multiplier's rate ([attention-kernel](attention-kernel.md)), so only narrower products could gain much. A prototype
for AVX-512 ran 1.75 times as fast. It left three things open: AVX2, balancing without the whole model, and the quality in the engine.

## Balancing from the weights

Rounding noise in a score is proportional to `|q| |k|`, so a channel that is large in K and small in Q ruins 8-bit attention. The
prototype divided each RoPE pair of K by `sqrt(rms(K) / rms(Q))`, measured on a calibration text.

| Option | Cost | KL × 10⁴ of 8-bit Q and K, simulated |
|---|---|---|
| No balancing | The prototype's error grew 125 times with a gain of 64 on one pair | 2.33 |
| A calibration text | A forward pass of the whole group before it serves, or factors that nodes store and exchange, and a second pass in the streaming reference | 2.22 |
| **The norms of the weight rows, the biases and the norm weights** | A rank reads the Q and K rows of its KV heads once more | 2.31 |
| The same, ignoring factors within 2 of the median | | 2.16 |

The simulation is PyTorch with SmolLM2-360M, on the last 1,024 of 4,096 tokens. Its standard error is 0.13, so these do not differ. The estimate
from the weights cancels any gain exactly. It cannot see an outlier that comes from the mean of the residual, which `caldera kv-quality` would reveal.
Factors from K alone would need no other rank's weights, but by calculation raise the noise 2.5 times where Q and K share their large channels.

## Exact sums on AVX2

`vpmaddubsw` saturates if two byte products exceed 16 bits. The usual sign trick avoids that with as many instructions as the 16-bit kernel has,
and 7-bit operands double the error. Instead, the scales limit *sums*:

- Two adjacent channels of Q add up to at most 128. That takes 3 instructions for 32 products, and raises the figure above from 2.33 to 2.93.
- Eight weights, 16 tokens apart, add up to at most 258. Their products then accumulate in 16 bits, in 2.25 instructions. A peaked softmax, where
  precision matters, hardly notices. Sets of 1, 2, 4 and 8 gave 1.34, 1.37, 1.41 and 1.44 for 8-bit weights alone.

## Quality

**The first version failed the limit of 2%.** It added 2.5%, 3.2% and 1.9% to the divergence of SmolLM2-360M, although its own divergence was only 1.2% of
that. Beside a sink or a peak, many small weights round to zero. That is a bias, not noise. Simulated, for 8-bit weights alone:

| Rounding | KL × 10⁴ | Cost |
|---|---|---|
| To nearest | 1.44 | |
| With 0.1 added | 0.88 | None |
| With a fixed dither of amplitude 0.4, 0.7, **1** | 1.29, 0.93, **0.65** | None: a multiplication becomes an FMA |
| A scale for each 128 tokens; for each 64, without sets | 0.76; 0.40 | The second cost the prototype 11% |
| 16 bits in the first and the last two spans | 0.19 | Both kernels and layouts |

These are results of `caldera kv-quality` with the final arithmetic, against the BF16 weights. A cell has three texts: the start and the last 80 KB of five chapters of
the Python language reference, and four software licences. The additions are paired, with standard errors of 0.3 to 0.7 points.

| Model | Tokens | KL × 10² with `k16v16` | `k12v8` adds, % | `k8v8` | `all8` |
|---|---|---|---|---|---|
| SmolLM2-135M, Q4_K_M | 8,192 | 4.9, 5.2, 5.8 | -0.4, 0.0, -0.5 | 0.5, 0.1, 0.4 | 0.9, 0.6, 0.5 |
| SmolLM2-360M, Q4_K_M | 8,192 | 3.3, 3.3, 4.1 | 0.1, 0.1, 0.9 | 0.9, 1.6, 1.0 | 1.2, 1.9, 1.8 |
| granite-3.1-1b-a400m, Q4_K_M | 16,000 | 8.8, 9.5, 42 | 0.4, 0.6, 0.0 | 0.6, 1.3, 0.0 | 1.0, 1.6, 0.7 |
| SmolLM3-3B, Q4_0, first text | 4,096 | 11.7 | | | 0.5 |

SmolLM2-360M is **within one standard error of the limit**. Before runs of spans changed only the order of some additions, it gave 1.4, 1.8 and 2.3.
The Q4_K_M files of SmolLM2 are mostly Q5_0, because of their widths. Outlier channels were tested only by scaling generated weights.

## Speed

Ratios are medians of 9 or 15 alternating rounds of `Kernels::attend` on 14 Zen 5 vCPUs, with 16 heads of 128 (8 in prefill) and cold KV.
Equal code differed by up to 3%. *Uneven* is one replica's half of `patents-16`, and *long* has 8 contexts of 64,000.

| Time relative to the former `k12v8` | Uneven, 1 row | Uneven, 3 rows | Long, 2 rows | 1,024 rows at 0 | 256 at 16,000 |
|---|---|---|---|---|---|
| First version, in `bench layer` (**failed**) | 0.98 | 1.09 | | 1.00 | 1.01 |
| No branch within a step, and `vpdpbusd` as ordered assembly | 0.81 | 0.74 | 0.77 | 0.66 | 0.71 |
| The merge fused into the value loop (**no gain** alone) | 0.83 | 0.73 | 0.74 | 0.68 | 0.71 |
| Runs of 4 spans | 0.71 | 0.62 | 0.58 | 0.66 | 0.64 |
| Runs of 8 spans | 0.68 | 0.62 | 0.56 | 0.68 | 0.58 |
| Prefetch once for each block and into L1, and one branch for each merge | 0.72 | 0.59 | 0.53 | 0.67 | 0.55 |
| `vrndscaleps` and `vscalefps` in the exponential (within noise) | 0.70 | 0.58 | 0.57 | 0.66 | 0.59 |
| Prefetch in address order, relative to the row above | 0.94-0.97 | 1.01 | 0.99 | | |

**Runs** were the largest gain after the products. With one left-to-right merge, a thread that starts within a context keeps a partial result for every
span: 27 KB for 48 queries, beside 66 KB of KV, which other threads then read. A new type could choose its merge order. The old types cannot,
and took 0.92 to 1.00 times as long as before, or 1.02 to 1.11 for contexts of 200.

A prefill chunk beside decode plans its rows twice in each layer. A cache of RoPE tables took a repeated plan of 1,024 rows from 620-930 µs to 224, for all types.

| Not kept | Ratio |
|---|---|
| A quarter or half of the prefetch during the softmax | 0.97-1.03; 1.04-1.13 |
| Prefetch into L2 | 1.01-1.09 |
| Prefetch of the next block's queries, and of the outputs | 0.99-1.04 in prefill |
| Blocks with twice the queries | 1.02 at position 0, 1.23 at 16,000 |
| A least stolen cost of 20 µs instead of 4 | 0.94-1.02, but 1.15 at head size 32 |
| A chain instead of a gather for large calls | 0.97-1.06 |

Attention's µs in a layer of `bench layer`, with `k12v8` and then `all8`, in alternating rounds:

| Host | `patents-16` | `patents-16x3` | `prefill-1024` | `prefill-512@16000` |
|---|---|---|---|---|
| Target, on 28 Zen 5 threads | 335, 230 | 745, 440 | 500, 300 | |
| 14 Zen 5 threads, before the last prefetch change | 535, 432 | 1,258, 745 | 873, 635 | 8,692, 5,112 |
| 28 threads of an AMD host with only AVX2 | 813, 543 | 2,074, 1,430 | 1,273, 1,004 | 16,251, 11,763 |
| The same again | 935, 644 | 2,372, 1,586 | 1,373, 1,071 | 15,784, 10,916 |

On the AVX2 host, a step of 16 contexts of 64,000 tokens with two rows took 287 ms in 0.6.0 and with `k12v8`, and 248 with `all8`. That is
1.16 times as fast, against a target of 1.4. Attention fell from 129 ms to 90. Neither that step nor the layer was measured on 28 Zen 5 threads.

## Distance to the roofline

| Case, on 14 Zen 5 threads | Time | Limit | The rest |
|---|---|---|---|
| Uneven, 1 row | 320-380 µs | 256 µs, at the 147 GB/s of the experts | Its arithmetic needs about 220 µs, and overlaps only in part |
| Uneven, 3 rows | 0.33 ns for each `vpdpbusd` | 0.20 ns | On one thread the products take 62% of the time, the exponential 9%, scaling and packing 7%, and planning and merging 5% |
| 1,024 rows at 0 | 500 µs | 240 µs | Preparing heads and writing outputs take 36%, and do not shrink with the products |

AVX2 needs 208 multiplications for 16 scores, against 256 with the old types and 64 with AVX-512. The old types did not get faster there.
Their loops take 85% of the time, and 76% to 89% of their vector arithmetic is the products and their sums, so removing all unpacking could gain 18% at most.
An earlier attempt at that gained nothing on Zen 3. NEON is tested under emulation only.

## Wrong guesses

- I took a loop-invariant branch around a prefetch to be free. LLVM moved all 128 multiply-adds of a block behind the last branch, and spilled every operand.
- I expected the errors of weights and attention to add. With plain rounding the sum was twice what that predicts.
- I expected memory to idle during the softmax with one row. Prefetching there gained nothing.
