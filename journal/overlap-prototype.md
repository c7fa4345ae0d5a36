# Overlap on full-width: the prototype

## Problem

With 16 sessions on full-width, over a third of each step was waiting, and prefill reached 40% of the arithmetic limit. This entry records a prototype that tried about a dozen ways to compute during the wait. [forward-pass](forward-pass.md) records what was built from it.

The prototype is a patch over 74e4957: `git show 72f6d49:journal/prototypes/overlap.patch`. It was measured with full-width at `--routing-skew 0` except in section 5. Staggered micro-batches gain 1-5% for 16 sessions of one row, lose 13-15% with four rows, and lose 9-35% on rank-pair. The best decode policies gain 5-8%. Prefill gains much more: from 1,200 to 1,870 tokens/s. A lane is a micro-batch.

## Method

The harness runs 8 ranks as thread groups in one process: 28 pinned threads, encrypted loopback sockets, link emulation, random KV and new tokens in each step. The baseline is the real `execute_plan`. The prototype has one `async fn` per lane and a non-blocking all-reduce. **Hidden-state and token checksums equalled the baseline's in every variant.**

In five alternations on short-16, the released binary's median gap was 62-76 ms and the harness's step 63-72 ms. One earlier comparison gave 61-64 against 75.

Steal was at most 0.53%, usually below 0.1%. **The host drifts anyway**: the same baseline step took 54-93 ms, and single vCPUs read 4-23 GB/s under load. So variants alternate within one process, and percentages are medians of paired ratios. Differences under 3% (10% in prefill) are not significant. *Balanced* runs swap cores until ranks have equal bandwidth, which alone gains 3-4%.

Everything is measured unless marked as an estimate. Shapes are sessions x rows, with patent contexts.

## 1. Baseline

Milliseconds, 5 runs, mean rank. One session has 62,000 tokens. *Repeat* is the median 40 minutes later.

| Shape | Step (range) | Repeat | Experts | Attention | Projections | Router | Norm, head | Wait | Schedule | KB sent per rank and all-reduce | Bytes per sent value |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1x1 | 26 (25-26) | 27 | 2.9 | 3.4 | 1.5 | 1.6 | 0.8 | 16 | direct | 77 | 1.54 |
| 1x2 | 30 (29-31) | 31 | 5.3 | 4.1 | 1.5 | 1.7 | 0.9 | 17 | direct | 154 | 1.53 |
| 1x4 | 39 (38-40) | 41 | 9.7 | 6.6 | 1.5 | 1.7 | 0.9 | 19 | direct | 307 | 1.53 |
| 1x6 | 49 (47-49) | 51 | 15 | 9.2 | 1.4 | 1.9 | 1.1 | 20 | direct | 460 | 1.53 |
| 4x1 | 35 (34-35) | 39 | 9.8 | 2.9 | 2.5 | 1.8 | 0.9 | 17 | direct | 247 | 1.23 |
| 4x2 | 51 (49-51) | 55 | 20 | 4.7 | 2.6 | 1.9 | 1.1 | 20 | direct | 493 | 1.23 |
| 4x4 | 76 (74-78) | 81 | 33 | 9.3 | 2.9 | 2.6 | 1.8 | 26 | direct | 985 | 1.23 |
| 4x6 | 103 (102-106) | 107 | 46 | 14 | 3.5 | 3.2 | 2.5 | 35 | direct | 1,574 | 1.31 |
| 16x1 | 82 (76-85) | 83 | 36 | 9.1 | 3.2 | 2.7 | 2.0 | 29 | direct | 987 | 1.23 |
| 16x2 | 139 (130-148) | 132 | 68 | 15 | 4.8 | 4.2 | 3.5 | 43 | direct | 1,974 | 1.23 |
| **16x4** | **210** (208-236) | 205 | 98 | 30 | 8.9 | 7.7 | 7.8 | 65 | scatter-8 | 1,207 | 1.50 |
| 16x6 | 260 (255-280) | 238 | 115 | 42 | 13 | 9.8 | 12 | 71 | scatter-8 | 1,810 | 1.50 |

At 16x4, compute alone is 152 ms. In the host's fastest period, balanced, it was 100 ms, the step 136 and the best variant 127 (124-136). Four rows cost 2.4-2.6 times one row, so 2.8 accepted tokens would gain only 8-17% at 16 sessions (estimate, random routing).

## 2. The wait

Traced backwards along each round's last frame, in milliseconds per step:

| Case | Wait | Latency | Serialization | Skew: attention + experts | Exposed CPU | Per-step hops |
|---|---|---|---|---|---|---|
| **16x1, step of 77** | **25.3** | 9.5 | 2.5 | 1.9 + 6.1 | 1.2 | 4.1 |
| 16x1, cliques | 41.9 | 17.5 | 5.5 | 3.5 + 4.8 | 2.6 | 8.0 |
| 16x4 | 65.0 | 19.2 | 3.4 | 6.5 + 25.6 | 5.0 | 5.3 |
| 16x4, balanced, step of 143 | 39.5 | 19.2 | 3.5 | 4.1 + 5.2 | 2.6 | 4.9 |
| rank-pair, short-16, step of 24 | 4.0 | 0.7 | 0.3 | 0.2 + 0.4 | 1.8 | 0.7 |

At 16x1, frames cost each rank **8.8 ms of CPU time**: `write` 4.5, `read` 2.2, filling payloads 1.1 and cipher 1.0. Today the wait hides much of it. With overlap it competes with the experts. Removing all link delay shortens the step by only 21-25%.

## 3. Overlap in decode

Change of step time; balanced, 9 runs. Unless stated, compute threads progress collectives inside kernels. The prototype's own overhead (third row) is included, so tuning might gain another 4 points (estimate).

**S** is the alternative policy: two lanes, the lane furthest behind runs first, and an expert serves both lanes' ready rows.

| Mesh | 16x1 | short-16 | 16x4 | 4x1 | 4x4 |
|---|---|---|---|---|---|
| Baseline, ms | 57 (54-61) | 53 (51-57) | 136 (135-151) | 30 (29-30) | 60 (59-62) |
| Today's two lanes | -1% | -2% | +10% | **-10%** | 0% |
| Prototype, one lane | +4% | +5% | +4% | +3% | +4% |
| One lane, 4 pipelined column blocks | +4% | +4% | +1% | +4% | +5% |
| Staggered, progress between runs | -2% | -5% | +13% | -8% | +1% |
| Staggered, progress inside kernels | -1% | -3% | +15% | -7% | +3% |
| Staggered, communication thread | 0% | +3% | +13% | -6% | +6% |
| Staggered, three lanes | +8% | +7% | +26% | -8% | +2% |
| Staggered, rolling sweep | -2% | -4% | +6% | -8% | +1% |
| **S** | **-6%** | -3% | -2% | -8% | -2% |
| S, range in ms | 48-57 | 51-54 | 129-147 | 27-28 | 58-60 |
| S + experts predicted for the other lane run last | -6% | -2% | -4% | -7% | -3% |
| S + one down projection per lane | -4% | +1% | -4% | -6% | -2% |
| S + router split by expert (one more hop) | 0% | +4% | 0% | +3% | +2% |
| S + lanes cross step boundaries | **-8%** | -4% | -4% | -12% | -5% |
| S + those four | -2% | +3% | **-6%** | +2% | +3% |
| S + row owners (see 4) | +3% | +7% | -2% | +23% | +9% |

| Cliques, 7 runs | 16x1 | short-16 | 16x4 | 4x1 | 4x4 |
|---|---|---|---|---|---|
| Baseline, ms (mesh, same runs) | 80 (66) | 75 (59) | 169 (148) | 42 (31) | 81 (65) |
| Staggered: between runs / inside kernels / thread, % | -4 / -6 / -3 | -8 / -10 / -7 | +7 / +4 / +3 | -7 / -7 / -7 | -5 / -6 / -4 |
| Staggered, three lanes | -1% | -9% | +11% | -9% | -6% |
| S | -9% | -10% | -8% | -7% | -9% |
| S + lanes cross step boundaries | -11% | -12% | -10% | -10% | -13% |

| rank-pair, 2 x 14 threads, 50 us, 9 runs | 16x1 | short-16 | 16x4 |
|---|---|---|---|
| One lane: all experts at once / runs of 32 / runs of 8, % | +3 / +12 / +24 | +3 / +12 / +24 | +5 / +13 / +27 |
| Staggered: between runs / thread, % | +21 / +13 | +21 / +9 | +34 / +24 |
| S + one down projection + thread | +9% | 0% | -4% |

Without balancing, S gave -4%, -5% and -1% in the first three mesh columns. In one noisy series, "S + those four" reached -14% at 16x4; two other series gave -6% and -8%.

**Why so little.** At 16x1, S cuts the wait from 21 to 8 ms. But progress between kernels takes 3 ms, and compute grows by 6 ms, since each lane reads the projections and router again and kernels now handle frames.

| Expert reads per layer, 64 rows | One lane | Staggered | Three lanes | Rolling sweep | S | S + prediction |
|---|---|---|---|---|---|---|
| Count | 252 | 351 | 397 | 308 | 281 | 262 |

Staggering's repeated reads cost **26 ms** at 64 rows (89 against 64).

## 4. Prefill, saturation and replicated work

*Row owners*: reduce-scatter by rows, normalize and route once, then all-gather 8-bit blocks and routes. It was built for the mesh only.

| 9,000 tokens, unbalanced, 5 runs | Seconds (range) | Tokens/s |
|---|---|---|
| Today's code, chunks of 410 | 7.5 (7.1-8.4) | 1,200 |
| Chunks of 1,024 | 6.4 (6.1-6.6) | 1,400 |
| Chunks of 2,048 | 6.8 (6.0-7.0) | 1,330 |
| Chunks of 4,096 | 6.3 (6.0-7.2) | 1,440 |
| 1,024, all-reduce pipelined in blocks of 128 rows | 6.0 (5.5-6.6) | 1,510 |
| 1,024, row owners | 5.3 (4.9-5.6) | 1,690 |
| Two lanes of 1,024, progress between kernels | 5.4 (4.8-6.0) | 1,650 |
| Two lanes, progress inside kernels | 5.5 (4.9-6.0) | 1,620 |
| **Two lanes + row owners** | **4.8 (4.4-5.4)** | **1,870** |
| The same, staggered with a rolling sweep | 4.9 (4.1-5.3) | 1,840 |
| Other series, 3 runs: two lanes, inside kernels / thread | 4.9 (4.5-5.7) / 4.8 (4.2-5.2) | 1,830 / 1,890 |
| That series, cliques: 1,024 / two lanes + router split by rows | 6.9 (6.5-7.1) / 5.2 (4.9-5.5) | 1,300 / 1,740 |

With row owners, compute is 3.5 s of the 3.75 s that 2,400 tokens/s allows.

| Replicated work | 16x1 | 16x4 | Prefill |
|---|---|---|---|
| Router + norms today | 2.7 + 0.9 ms | 7.7 + 3.7 ms | 400 + 600 ms |
| With row owners, one lane | not run | 2.1 + 2.0 ms (step -2% to -4%) | 58 + 180 ms |

| Independent threads reading experts | 1 | 4 | 8 | 12 | 16 | 20 | 24 | 28 |
|---|---|---|---|---|---|---|---|---|
| GB/s, range of 6 runs | 27-31 | 56-119 | 106-206 | 134-227 | 169-247 | 204-267 | 247-313 | 263-321 |

Sixteen threads reach about 80% of the bandwidth. Beside 12 threads of four-row attention, combined throughput is 1.16-1.27 times that of running them in turn; with one row, 0.98-1.16. Estimate: 8-14 ms at 16x4, before the cost of the two lanes that it requires. Giving each lane half of the threads lost 8-22%.

## 5. With skewed routing

The default full-width, balanced, medians of 5 runs, in milliseconds. Steal was 0.7-3.3%, which lengthens the wait. The last
column is calculated from the stand-in's 1.69, 2.15 and 2.47 tokens per step for 2, 3 and 4 rows, without the drafter's cost.

| Shape | Step (range) | Experts | Attention | Projections | Router | Norm, head | Wait | S | No link delay | Tokens/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 16x1 | 75 (73-80) | 25.5 | 8.2 | 3.0 | 2.5 | 2.0 | 35 | -9% | -30% | 13.4 |
| 16x2 | 112 (102-118) | 40 | 14 | 4.6 | 3.6 | 3.6 | 44 | -13% | -30% | 15.1 |
| 16x3 | 145 (131-151) | 51 | 21 | 6.4 | 5.6 | 5.1 | 52 | -3% | -19% | 14.9 |
| 16x4 | 170 (150-182) | 59 | 27 | 8.2 | 6.5 | 7.0 | 57 | -6% | -18% | 14.6 |
| 4x1, 4x2, 4x4 | 35, 50, 67 | 8.8, 17, 26 | 2.8, 4.7, 9.3 | | | | 19, 23, 25 | | | 29, 34, 37 |
| 1x1, 1x2, 1x4 | 29, 31, 40 | 2.5, 4.9, 8.6 | 3.0, 3.9, 6.3 | | | | 22, 18, 22 | | | 35, 55, 61 |

## Wrong guesses

- **"The wait is idle."** It hides socket work, and a third is skew. Lanes cannot hide a persistently slow rank.
- **"No expert is read twice if it serves every ready row."** The first lane reads many before the second is routed.
- **"Yielding between runs is cheap."** The cost grows with the thread count.
- **"Routing each row once helps decode."** At 16 rows and fewer, its second round costs more than it saves.
- **The split cost model** selects `direct` for 32-row lanes. `scatter-8` uses 16 ms of CPU time instead of 36.

## Recommended design

1. **Keep one lane and whole-stage kernel calls as the decode default.** Skip staggering, three lanes and column pipelining.
2. **Build for prefill**: chunks of 1,024, row owners, a non-blocking all-reduce and two lanes. A coroutine that yields only at collectives and between whole kernels suffices. Use row owners wherever `scatter-8` is chosen. They remove the replicated residual, so divergence detection needs a new check.
3. **Add S only for cliques**, selected by measurement. rank-pair suggests that it will not pay on a real mesh. Crossing step boundaries hides costs that full-width overstates 24 times.
4. **Avoid a single communication thread.** Here two of them shared each spare core. Estimate: seven links need 2.2 ms of CPU time per layer, and a real layer lasts 0.8 ms. It helped only with rank-pair's one link.
5. **Try next** (gains not measured): balance between ranks (skew is 8-32 ms here), socket CPU time, the f32 router and multi-row attention.

Not tested: mixed prefill and decode, expert prefetch, and separate machines.
