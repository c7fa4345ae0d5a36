# Reading experts while rows are gathered

## Problem

Between the router and the first expert, memory was idle for about 120 µs a layer: during the all-gather of the rows, their decoding and the driver's plan.

## Roofline

Plain reads on the 14 Zen 5 threads of the benchmark, and a trace of its fork-joins in the same minute:

| Reads | GB/s |
|---|---|
| Runs of 1 MB, prefetched 8 KiB ahead with the non-temporal hint | 227, from 8 to 30 for one thread |
| The same 32 KiB ahead, into L1 | 208 |
| Runs of 55 KB: 8 KiB ahead; a whole run ahead | 201; 185 |
| One more prefetch for each page, 32 KiB ahead, for the TLB | +2% |
| Gate and up, 16 and 48 rows | 205-210, 191 |
| Down | 167, 147 |

Threads were idle for only 11 to 25 µs at the end of each kernel, and 21 to 42 with 28 threads. So the gain had to come from the time outside the kernels.

## Which experts

| Option | Outcome |
|---|---|
| The most popular, by counts | Not built. They have the most rows: with 9, a cached panel takes as long to multiply as to read, so memory would be idle then instead |
| **Those of the rank's own rows** | Chosen. Two rows name 16 experts, more than the L2 caches hold. Every read is used, and nothing has to be learned |

The panels of those experts are divided by count, which needs no other row. Each thread computes its part first, and no thread steals it. A spinning
thread requests a few lines in each iteration of any wait, so the reads continue through the small kernels and the driver's plan.

## Each change

µs a layer, as median paired differences of steps that alternated in one process. Equal code differed by up to 15 µs with 16 rows, and 30 with 48.

| Change | Part | 16 rows, 14 threads | 48 rows, 14 threads | 48 rows, 28 threads | Kept |
|---|---|---|---|---|---|
| A thread steals the second half of another's pieces, instead of the next piece, which its owner has prefetched | Experts | -5 | -17 | +7 | Yes, within the noise |
| Prefetch of the own rows' experts, 4 lines for each `pause` | Experts | -24 | -57 | | |
| 2 lines | | -14 | -24 | | No |
| **8 lines** | | -37 | -61 | -28 to -65 | Yes |
| Its cost | Norms and planning | +6 | +5 | +27 to +33 | |
| 2 MiB for each thread instead of 1 | Experts | -5 | +6 | -38, and +35 in norms and planning | No |
| The driver prefetches all descriptors at once, and no longer computes their sizes | Planning | -12 | -14 | -14 | Yes |
| The same before the down projection | Experts | +2 | -6 | | No |
| Sections of 8 KiB also for experts with over 5 rows | Experts | -10 | -5 | | No |

**The prefetch is not free.** It saturates memory while the driver takes cache misses one after another, so serial code beside it becomes slower.

## No gain between gate and down

Threads idle for 10 to 20 µs at the end of gate and up, and the driver then plans the down projection for 20 to 35. Removing that join would need a dependency
for each expert, for at most 3% of a layer. The cheaper test let each thread prefetch its first 192 or 384 KiB of down weights there (Zen 5 on 14 threads; Zen 3 on 28).
Experts changed by -3 and -6 µs with one row, -14 and -17 with 16 scattered rows, +63 with 16 plain rows on Zen 3, and -39 and +75 with 48. It was not kept.
