# One real rank against its target

## Result

A layer should be 1.4 times as fast as in 0.6.0. **It is 0.94 to 1.22 times as fast, so every row misses the target.**

`bench layer` ran two layers of `full-width` on 14 Zen 5 threads, at 50 µs and 80 Gbps. The other half of the machine was busy, and memory read 124 to 202 GB/s. Each
cell has three runs of seven alternating rounds, of 33b2c18 and 4a389c97. A speedup is the inverse of the median paired ratio. Steal time was at most 1.5% in the first
run, and 0.3% in the others. With `k12v8`, the logits equalled the baseline's. **28 threads and AVX2 were not measured.**

| Case | 0.6.0, µs | `k12v8`, µs | Speedup | `all8`, µs | Speedup |
|---|---|---|---|---|---|
| `short-1` | 533, 513, 570 | 581, 536, 565 | 0.99, 0.99, 0.94 | 508, 513, 579 | 1.04, 1.04, 1.00 |
| `patents-16` | 2,935, 2,996, 3,393 | 2,899, 2,991, 3,327 | 1.01, 0.98, 1.02 | 2,612, 2,628, 3,055 | 1.13, 1.13, 1.09 |
| `patents-16x3` | 5,576, 5,909, 6,835 | 5,388, 5,836, 6,665 | 1.04, 1.00, 1.01 | 4,886, 5,644, 6,143 | 1.12, 1.08, 1.11 |
| `prefill-1024` | 31,144, 35,433, 32,296 | 27,996, 28,636, 28,053 | 1.10, 1.22, 1.16 | 28,975, 29,525, 27,867 | 1.12, 1.21, 1.17 |

Three runs in the preceding ten minutes gave 0.97 to 1.06, 1.02 to 1.06, 1.01 to 1.03 and 1.07 to 1.11 with `k12v8`.

| Other work | 0.6.0 | Now |
|---|---|---|
| `patents-16` beside a busy process on one of its cores, relative to the run before it. The target is 1.1 | Not repeated | 1.00, 1.15, 1.05, unpaired. The first run alone had 2.9% steal |
| All-reduce of 512, 8,192 and 114,688 values on 8 ranks of 2 threads, median µs of five runs | 75, 91, 235 | 77, 94, 250 |
| A layer of `narrow-96` on 3 threads at f15e0c5b, paired time ratio for 1, 16 and 48 rows and a prefill | | 1.02, 1.03, 1.03, 0.99 |

## Distance to the roofline

Each cell has the first run's µs, and then the greater of the memory time at its 172 GB/s and the arithmetic time at its 3,270 GMAC/s. Products of 16 bits count
twice. The bounds of the collectives are their hops and transmission, and those of the norms and the prefill's router are estimates.

| Part | 16 rows | 48 rows | Prefill of 1,024 |
|---|---|---|---|
| Experts | 1,561; 1,160 | 2,815; 2,150 | 15,129; 10,340 |
| Attention, `k12v8` | 616; 370 | 1,408; 1,100 | 880; 660 |
| Attention, `all8` | 485; 220 | 797; 550 | 678; 330 |
| Projections | 219; 100 | 459; 240 | 6,302; 5,170 |
| Collectives | 335; 210 | 515; 230 | 4,448; 700 |
| Router | 92; 50 | 140; 50 | 741; 240 |
| Norms and planning | 56; 3 | 78; 3 | 314; 40 |
| Layer with `k12v8` | 2,899; 1,890 | 5,388; 3,770 | 27,996; 17,150 |
| The target in that run | 2,100 | 3,980 | 22,250 |

**Fixed costs cannot close the gap on 14 threads.** With collectives, router, norms and planning at no cost at all, decode would be 1.2 times as fast as 0.6.0.
In decode, the target lies 6% to 11% above the sum of all bounds.

Projections took 8% to 29% longer than in 0.6.0 with 1 and 48 rows, which undoes much of the gain in the collectives and norms. The cause was not isolated. Threads that
send during the output projection delay its end, and shorter hops leave less time to prefetch.

## The remaining serial time

A temporary trace of every fork-join of `patents-16` found about 165 µs a layer between them. Most of that is cache misses in the experts' plans. Cells are the median µs of
475 layers, in consecutive runs.

| Change, with those above it | Before gate and up | Before down |
|---|---|---|
| None | 61 | 30 |
| The vectors of jobs are prefetched for writing | 55 | 29 |
| The descriptors of down are loaded in one loop | 55 | 26 |
| The driver prefetches all descriptors during the gather, instead of its share of the weights | 47 | 16 |

None was kept. The first two gain 0.4% of a layer. All three gain 1%, but the kernels of that run were far slower, and a busier host could not be told from a cost of the change.
Planning the down projection during gate and up was not built, and would gain 1% at most.
