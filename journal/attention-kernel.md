# The attention kernel and its schedule

## Problem

One kernel has to serve decode (bound by memory), prefill (bound by arithmetic) and calls of a few microseconds, with the
same bits for any split of the work. `examples/attention_roofline.rs` measures it against both limits.

## First design

- Spans of 256 tokens give independent partial results, merged from left to right. The running maximum is an integer in
  base 2, so a merge rescales by exact powers of two and needs no exponential. I considered a fixed binary merge tree,
  which needs fewer stored partial results, and did not build it: the merge phase takes 1 to 4 us of a 60 us call.
- A thread prepares the queries that it uses, and stores the new tokens that only it reads. A decode call therefore has
  no store barrier, and has a merge barrier only if a context is split between threads.
- The static split lets each thread prefetch its own KV during the preceding all-reduce. Prefetching 256 KiB per thread
  takes 16 uneven contexts from 64 to 50 us, and 16 short ones from 9.1 to 6.4 us.

## Changes to the first design

Microseconds per call at head size 32, 8 ranks of 3 threads on 32 Zen 5 vCPUs. Old and new ran alternately, but only
once or twice each (three times where shown), because the machine was shared. Repeated runs differ by up to 10%, so
smaller differences prove nothing. "Short" is 16 contexts of 199 tokens, prefetched.

| Change | Case | Before | After |
|---|---|---|---|
| `vpdpwssd` as inline assembly, and reductions with shuffles | 128 rows at 20,000 | 2,742 | 2,171 |
| | Short | 10.6 | 9.2 |
| Constant head size, in a struct with the head's array (**failed**) | 64 rows at 0 | 19.3 | 20.1 |
| Constant token count for complete spans (**failed**) | 128 rows at 20,000 | 2,255 | 2,332 |
| Per-head operations in batches of 16, with a constant head size | 64 rows at 0 | 21.0, 20.3 | 13.9, 13.9 |
| | Short | 9.4, 9.6 | 8.7, 8.3 |
| Exponential interleaved over 8 vectors, reductions in their own pass | Short | 8.7, 8.3 | 8.3, 7.9 |
| | 128 rows at 20,000 | 2,154, 2,141 | 2,084, 2,233 |
| Unrolled prefetch and V loops (within noise) | 16 uneven contexts | 67 | 62 |
| | 64,000 tokens | 248 | 269 |
| Measured cost model, and cuts moved to nearby block boundaries | Long shared contexts | 235, 228 | 224, 221 |
| Blocks of 32 or 64 queries instead of 32 or 128, in full tiles | Decode and 64 rows at 2,000, prefetched | 173 | 165 |
| | 16 rows at 20,000 | 286 | 302 |

All changes together, cold, three alternating runs. The 64,000-token case is bound by memory and gained nothing; over all
runs of the final kernel it reached 63% to 78% of its roofline, most often 75% to 78%.

| Case | First version | Final |
|---|---|---|
| 16 short contexts | 13.6, 13.6, 14.1 | 11.3, 11.1, 11.6 |
| Long shared contexts | 273, 268, 266 | 224, 232, 227 |
| 64,000 tokens | 302, 283, 278 | 265, 305, 297 |
| 128 rows at 20,000 | 2,557, 2,616, 2,740 | 1,983, 1,993, 2,020 |

Parts of the design, each removed or replaced alone:

| Experiment | Case | Kept design | Experiment |
|---|---|---|---|
| No software prefetch of the next span | 64,000 tokens | 269 | 388 |
| | 16 uneven contexts | 62 | 98 |
| Tiles of 4 queries instead of 8 | 128 rows at 20,000 | 2,056, 2,144, 2,229 | 2,607, 2,493, 2,517 |
| Prefetch into L1 (`T0`) instead of L2 | 64,000 tokens | 329, 261, 297 | 264, 248, 232 |
| | Long shared contexts | 224, 240, 223 | 225, 208, 225 |
| Non-temporal prefetch | 64,000 tokens | 329, 261, 297 | 271, 253, 245 |
| | Long shared contexts | 224, 240, 223 | 221, 200, 235 |

The two other prefetch hints look better at 64,000 tokens, but the kept design measured 246 in a later run. The second
design repeated that comparison.

## Wrong guesses

- I expected the intrinsic to emit `vpdpwssd`. LLVM replaced three quarters of them with `vpmaddwd` and `vpaddd`.
- I took the per-head operations to be bound by loop overhead. The profile showed one dependency chain per head (reduce,
  square root, two divisions, reduce). The constant size did not even propagate, because it was in a struct that stayed
  in memory.
- My first cost model underestimated arithmetic by 40%. In a mixed batch, the decode thread finished after about 90 us and
  the prefill thread after 170 us. Calibration alone did not help that case, because one span of 128 queries takes 36 us.

## Second design: work stealing

### What the machine does

An all-reduce follows attention, so the slowest thread of the slowest rank sets the time. The first design was tuned on
the mean of the ranks. Small probes on 24 busy vCPUs showed how unequal the threads are:

| Probe | Result |
|---|---|
| Read bandwidth of one vCPU, others idle | 38 to 49 GB/s |
| Read bandwidth per vCPU, all reading | 7 to 44 GB/s. The three threads of one rank got 44, 11 and 15 |
| `vpdpwssd` per nanosecond and vCPU | 3.3 to 6.6. Half the rate suggests a shared core |

The same binary also varied by a factor of two within a minute. I therefore linked the old and the new kernel into one
program, which alternated them every 9 calls, with 8 ranks of 3 threads in lockstep. Before each call the threads
prefetched up to 640 KiB for a given time (the "wait"), and wrote Q, K and V as a projection does. Each figure is the
median of the slowest rank's microseconds, in three consecutive rounds. Compare figures only within a row.

The cases are at head size 32. "Uneven" is one replica's half of 16 contexts of up to 8,327 tokens. "Shared" has three
sequences on a prefix of 20,011 and two short ones. "Long" is the other replica of that batch, with 43,000 distinct
tokens. "Mixed" is "uneven" and 32 rows at position 2,000.

### Each change

| Change | Case, wait | Before | After |
|---|---|---|---|
| Work stealing, merge chain, tiles across sequences (one rewrite, not measured apart) | Uneven, 60 us | 42, 40, 38 | 36, 35, 34 |
| | The same, busier host | 84, 97, 99 | 68, 70, 71 |
| | Shared, 60 us | 181, 177, 186 | 120, 121, 129 |
| | Mixed, 60 us | 229, 227, 256 | 140, 142, 156 |
| | 256 rows at 1,536 | 422, 421, 428 | 349, 325, 334 |
| Reductions shared by a tile, packed weights, prefetch inside the dot product loops | Uneven, 60 us | 37, 35, 35 | 35, 33, 33 |
| | Long, 60 us | 149, 151, 151 | 145, 146, 146 |
| | 256 rows at 1,536, one thread | 486, 487, 484 | 487, 488, 488 |
| Prefetch into L1 instead of L2 | Uneven, 60 us | 51, 67, 58 | 47, 55, 55 |
| | Long, 60 us | 407, 289, 333 | 315, 190, 276 |
| The wait prefetches one page of every span first | Long, 140 us | 119, 120, 119 | 109, 105, 106 |
| | Shared, 140 us | 98, 102, 101 | 97, 100, 106 |
| Prefetch loop without a length computation per line | 16 contexts of 200 to 300 | 11.1, 10.9, 11.1 | 10.4, 10.4, 10.5 |
| Gather instead of a chain, one rank of 24 threads | Uneven, cold | 22.7, 22.6, 22.4 | 19.0, 19.0, 18.7 |
| | Uneven at head size 128, cold | 95, 93, 96 | 75, 76, 74 |
| No stealing in small calls | 16 contexts of about 390 | 14.9, 15.0, 14.9 | 12.1, 12.1, 12.1 |

All changes together, with a wait of 140 us. The outputs of both versions were equal in every case.

| Case | First design | Second design |
|---|---|---|
| 16 contexts of 200 to 300 | 11.6, 11.7, 11.8 | 11.0, 10.9, 11.1 |
| 16 contexts of about 890 | 26.8, 26.5, 26.4 | 24.3, 24.2, 24.2 |
| Uneven | 46, 48, 46 | 37, 38, 37 |
| Shared | 196, 195, 197 | 132, 133, 131 |
| Long | 255, 255, 246 | 154, 161, 161 |
| 64,000 tokens | 341, 317, 312 | 230, 219, 222 |
| Mixed | 125, 137, 138 | 94, 95, 95 |
| 40 rows at 600 | 45, 45, 45 | 36, 36, 36 |
| 256 rows at 1,536 | 488, 490, 494 | 368, 377, 383 |
| 64,000 tokens at head size 128 | 1,455, 1,301, 1,386 | 1,013, 1,060, 994 |
| The same on one rank of 24 threads, cold | 241, 226, 227 | 160, 156, 154 |
| Uneven on one rank of 24 threads, cold (**worse**) | 16.4, 15.2, 16.0 | 18.8, 17.4, 17.9 |

In a profile of the engine with 16 uneven contexts, a thread spent a mean of 23 us per layer in attention.

### Experiments that were not kept

The ratio is the experiment's time over that of the kept design, each summed over three rounds.

| Experiment | Ratio |
|---|---|
| No software prefetch, against the previous span kernel | 1.5 to 1.6 on long contexts, 0.8 to 0.9 when the KV is in the cache |
| Prefetch two spans ahead | 1.00 to 1.10 |
| Non-temporal prefetch, against L2 | 0.78 to 1.08, where L1 had 0.76 to 0.96. Blocks of a prefill read a context again, so I kept L1 |
| Equal prefetch rates in the K and V loops | 0.99 to 1.05 |
| Gather for every split context | 1.02 to 1.10 on 3 threads, 0.99 to 1.06 on 8, 0.94 to 1.01 on 12 |
| Least stolen cost of 1,000 or 4,500 instead of 2,000, on long calls | 0.98 to 1.02 |
| Lower memory costs in the initial assignment | 1.00 to 1.01 |
| Blocks of 64 queries instead of 32 | 1.00 to 1.23 |
| Blocks of 16 queries instead of 32 | 0.90 to 1.13 |
| Prefetch of the stored lines, the first span or the output lines, or a queue without atomic operations | 0.98 to 1.02 on short contexts |
| Exponential with an integer addition instead of its last multiplication, or over 4 lines instead of 8 | 0.99 to 1.02 |

### Wrong guesses

- I expected the softmax bookkeeping to cost 30%. The rewrite gained 0 to 5%: the dot product loops take half of the time
  and run near the measured peak, and the exponential is within 30% of its port limit.
- I expected a chain of threads to be the cheapest merge everywhere. Each link costs about a microsecond, so 16 links made
  a call 33% slower than the first design.
- I took an unsuccessful search for jobs to be free. With stealing, calls of 12 us took 15.
- I began to lower the arithmetic cost in the replica assignment from 1.1 to 0.3, from cold measurements. With a wait of
  140 us the fitted ratio is about 1.5, because the reads are hidden, so 1.1 stays.

## Third round: instruction counts

### Why head size 128 reached half of its roofline

The virtual machine has no performance counters, so the evidence is timer samples and loops in assembly. The dot product
loops had no vector spills and took 78% of the time, and the softmax 10%. A context of 64,000 tokens ran at the same share
as prefill, so memory and the TLB were not the limit. The loops showed that a vCPU has two states. Nanoseconds per
iteration, 26 vCPUs at 2.9 GHz:

| Iteration | 5th percentile | 90th percentile |
|---|---|---|
| 2 `vpdpwssd` | 0.35 | 0.52 |
| The same and a broadcast from memory | 0.35 | 0.73 |
| The same, a broadcast and an `and` | 0.36 | 0.94 |
| 4 `and` | 0.35 | 0.86 |
| 2 `vpdpwssd` with broadcast memory operands | 0.42 | 0.53 |

In the slow state, every vector instruction costs about 0.22 ns, loads included. I assume that another hardware thread
shares the core, but could not check it. The roofline counts only the multiply-adds, and the kernel had 2 vector
instructions for each. The slowest rank is usually in that state, so the instruction count is what matters.

### Each change

The method is that of the second design, with a wait of 120 us. A ratio is the median of paired calls, new over old. Equal
code gave 0.99 to 1.01. "Hot" is one thread per rank with its KV in the cache. "Uneven" is one replica's part of 16 contexts
of up to 8,327 tokens at head size 32, and "prefill" is 40 rows at position 2,300.

| Change | Case | Ratio |
|---|---|---|
| 4 key columns per broadcast, unpacking from memory operands, 4 queries per AVX2 tile, all with bounds checks (**no gain on AVX-512**) | Uneven, prefill, 16 heads of 128; hot | 1.01, 1.07, 1.06 |
| | The same with AVX2 | 0.92, 0.91, 0.88 |
| The same without bounds checks, and with the pairs unrolled by a macro | The same cases | 0.95, 1.01, 1.00 |
| | The same with AVX2 | 0.88, 0.86, 0.85 |
| Broadcast memory operands for every second query | 16 heads of 128, hot: median, 90th percentile | 1.01, 0.89 |
| | Slowest rank: uneven, with prefill, at head size 128 | 0.98, 0.95, 0.94 |
| Prefetch half a span ahead instead of a whole span | Uneven: after the wait, cold | 0.96, 1.00 |
| AVX2 multiply and add in inline assembly, which removed all spills | Uneven, prefill, 16 heads of 128; hot, Zen 3 | 0.95 to 0.96, 0.92 to 0.95, 0.92 to 0.97 |
| Arena offset hoisted out of the page loop | Uneven, hot | 0.99 to 1.00 |
| Fewer checks and copies when loading and rotating heads | 16 short contexts, 64 rows at 0; hot | 0.98, 0.95 |

All changes together: microseconds of the slowest rank, in three rounds on Zen 5 and three runs on Zen 3 (AVX2, before the
last change). The outputs of both versions were equal in every case that I compared, and the golden values are unchanged.

| Case | Zen 5, before | After | Zen 3, before | After |
|---|---|---|---|---|
| 16 contexts of 150 to 315 | 10.3, 9.9, 9.6 | 9.7, 9.3, 9.1 | 24, 24, 23 | 18, 17, 18 |
| Uneven | 40, 40, 40 | 37, 37, 37 | 96, 93, 90 | 71, 71, 68 |
| The other replica's part, and 40 rows at 750 | 68, 68, 68 | 63, 64, 64 | 165, 163, 159 | 124, 126, 122 |
| Uneven and prefill | 122, 121, 118 | 115, 112, 112 | 310, 296, 323 | 247, 229, 257 |
| Uneven with 16 heads of 128 | 312, 303, 305 | 277, 270, 275 | 897, 936, 944 | 680, 723, 715 |
| 16 rows at 2,000 with 8 heads of 128 | 339, 338, 333 | 313, 313, 310 | 997, 954, 957 | 783, 726, 727 |
| 64,000 tokens with 16 heads of 128, cold | 1,340, 1,406, 1,342 | 1,195, 1,242, 1,181 | 4,049, 4,017, 4,081 | 3,111, 3,126, 3,135 |
| The same with 8 heads | 754, 738, 759 | 753, 712, 736 | 2,459, 2,544, 2,720 | 2,095, 2,116, 2,289 |

### Where a call's time goes

Mean microseconds per thread, from time stamps in a modified build. Planning takes 9 to 26 us per step, not per call.

| Case | Start | Store K and V | Prepare Q | Spans | Steal, merge and write | Wait for the other threads |
|---|---|---|---|---|---|---|
| 16 short contexts | 0.5 | 0.9 | 0.5 | 3.1 | 0.5 | 1.5 |
| Uneven | 0.4 | 0.9 | 0.9 | 23.2 | 1.7 | 2.3 |
| Uneven and prefill | 0.5 | 2.5 | 2.1 | 71.0 | 3.0 | 2.9 |

### Experiments that were not kept

| Experiment | Ratio |
|---|---|
| Broadcast memory operands for every query, instead of every second | Slowest rank 0.96 to 1.00, but 1.12 for the median hot call at head size 128: it is bound by the load ports |
| The same operands through the intrinsic | LLVM did not fold the load, and split the instruction again |
| No software prefetch | 0.95 to 0.98 hot, 1.04 to 1.11 after the wait |
| Prefetch a whole span ahead into L2 | 1.04 to 1.10 after the wait |
| Half of the key prefetch during the exponential | Cold: 0.95 at head size 32, 1.05 at 128. After the wait: 1.01 to 1.04 |
| Prefetch in strict address order, or also in the second tile's key loop | 0.98 to 1.00 at 64,000 tokens |
| Prefetch of the keys of a thread's first or stolen span | 0.99 to 1.04 |
| Exponential with `vrndscaleps` and `vscalefps`, or with `vreduceps` | 0.99, 1.00 |
| Exponential over 4 lines instead of 2 with AVX2 | 0.99 to 1.00 on Zen 3 |
| AVX2 tiles of 8 queries with their sums in memory | 1.01 to 1.09 on Zen 3 |
| AVX2: unpack a span once for 8 or more tiles (commit 1ca2223) | 0.91 to 0.95 on Zen 5, but 0.98 to 1.05 on Zen 3 |
| Initial assignment weighted by each thread's measured speed | Mean 0.97 to 1.01, slowest rank 0.98 to 1.01 |
| Least stolen cost of 1,500 or 2,500, blocks of 8 or 16 queries, lower memory costs | 0.98 to 1.02 |
| A queue without atomic operations | 0.99 to 1.00 |
| One horizontal reduction for 16 heads when quantizing | 1.00 to 1.03, and 1.07 for one sequence |

### Wrong guesses

- I expected the uneven prefetch rate of two tiles to stall the 64,000-token case. Its memory time was already hidden.
- I took scalar instructions to be free next to the multiply-adds. The first rewrite spent its whole gain on index checks.
- I expected unequal threads to explain the slowest rank. Weighting them did not move it, probably because all three of
  its threads are slow.

## Open after the third round

- A thread is idle for about 3 us at the end of an uneven call. Running the parts of a long context first would take their
  merge off the critical path, for an estimated 1 us. Not built.
- NEON has the new tiles, and is tested under emulation only. Its speed is not measured.

## Fourth round: what the roofline leaves

### Method

The old and the new crate were linked into one program, which alternated them call by call on 2 ranks of 4 threads, on two virtual
machines with 8 Zen 5 vCPUs. Between calls it timed a loop of nothing but `vpdpwssd` on random data, which is the roofline. A ratio is the
median of paired calls, and equal code gave 0.99 to 1.02. All cases have 16 or 8 query heads of size 128 and contexts of 16,000 to 18,000.

Against that roofline, the kernel of 0.4.0 reached 56-71% with one row (53% where memory delivered only 52 GB/s), 70-72% with two or four rows,
and 71-76% in prefill. The repository's example, which measures the limits at other moments and includes short contexts, gives 55-60% for
one row at 64,000 tokens before and after this round.

### Wrong guess: the instruction count is the limit

The third round blamed 1.7 vector instructions per multiply-add. Loops in assembly, with everything in the L1 cache, disprove that for these
machines. Mean nanoseconds per `vpdpwssd` on the two machines:

| Tile, queries by columns | Instructions per multiply-add | First | Second |
|---|---|---|---|
| Multiply-adds alone | 1.00 | 0.208 | 0.178 |
| 8 by 2 of V, separate broadcasts | 1.62 | 0.218 | 0.189 |
| The same, half as memory operands (0.4.0) | 1.38 | 0.219 | 0.192 |
| The same, all as memory operands | 1.12 | 0.254 | 0.238 |
| 16 by 1 of V, which unpacks each value once | 1.06 | 0.244 | 0.223 |
| 6 by 4, unpacked beforehand | 1.42 | 0.213 | 0.185 |

The fewest instructions are the slowest, because each memory operand takes one of the two load ports. The dot product loops were already
within 10% of the roofline, and no tile can gain more than 4%.

### Experiments

| Experiment | Ratio | Kept |
|---|---|---|
| Memory operands for every fourth query instead of every second | 0.95-1.00 | Yes |
| No memory operands | 0.96-1.00 | No |
| Blocks with part of the query heads when threads outnumber spans: one context of 200 on 4 threads; of 260 on 28 Zen 3 threads | 0.50-0.69; 0.43 | Yes |
| One cursor that prefetches the next span into L2 at an even rate from all loops | 1.01-1.11, and 1.19-1.28 for short contexts; 0.83-0.99 for long ones at head size 32 | No |
| The present prefetch into L2 instead of L1 | 0.98-1.05 | No |
| A second, near prefetch of the tile's own keys; of its values | 0.97-1.00, and 0.93 with 8 heads; 0.97-1.04 | No |
| A constant head size | 0.97-1.00 | No |
| No prefetch | 1.5-1.6 with one row, 1.09-1.13 in prefill | No |
| Every group at one address, so that no load misses: an upper bound, with wrong results | 0.78-0.92 with one row, 0.95 in prefill | |

**Winograd's inner product** replaces two multiply-adds by one and two 16-bit additions, which the idle vector ports can run. It is exact modulo
2^32. In assembly, with 6 of 8 queries in that form, the fastest tenth of the samples took 0.132 ns per product instead of 0.163, which beats the
roofline. The mean gained only 0-4%, because these vCPUs often share a core, and its correction term would cost 6% with 16 queries. Not built. It may
pay on a machine whose cores run one thread each.

### Remaining gap

The kernel now reaches 72-76% with several rows and in prefill, and up to 72% with one row, against a target of 80%. Without any cache miss it would
reach 78%: the dot products take 1.09 times the roofline and the softmax 0.19. With one row it also needs 10 GB/s per thread, which is about what a
thread of a busy machine gets, so both limits bind at once. Interleaving the exponential with the next tile's keys is the one untried idea. The
exponential is 6% of the time and 5 of its 13 instructions need the multiply ports, so it can gain 3% at most. The same idea gained at most 2% in the matrix kernels ([matmul-streaming](matmul-streaming.md)).

## Fifth round: Winograd's inner product, and the merge of long contexts

### Method

As in the fourth round, on three virtual machines with 8 Zen 5 vCPUs, so a cell has three ratios. *Even* is four contexts of 18,000, one for each
thread. *Uneven* has contexts of 62,000, 6,400, 4,100 and 1,500, as one replica gets in a micro-batch. All have 16 query heads of size 128.

### Winograd's inner product

The fourth round tried it for 6 of 8 queries and saw no mean gain. Using it for one of a tile's two *columns* halves the keys' correction term, and
the first tile of a span saves that term for the others. Nanoseconds per product, in assembly with everything in the L1 cache:

| Loop | Vector instructions per 64 products | Busy machine | Less busy | 28 busy vCPUs of one machine |
|---|---|---|---|---|
| Multiply-adds alone | 64 | 0.202 | 0.172 | 0.227 |
| 12-bit keys, plain | 112 | 0.221 | 0.182 | |
| 12-bit keys, one of two columns in Winograd's form | 128 | 0.213 | 0.166 | |
| 8-bit values, plain | 104 | 0.217 | 0.180 | 0.241 |
| 8-bit values, one of two columns | 120 | 0.196 | 0.157 | |
| 4 by 4 without unpacking, two of four columns | 112 | 0.183 | 0.147 | 0.204 |

The form needs ports that add but do not multiply, so only AMD cores use it. A query with an integer above 28,672 could overflow a 16-bit difference
with a 12-bit key, and its tile takes the plain form. 16-bit keys and values leave no headroom at all.

| Change | Case | Ratio |
|---|---|---|
| Winograd's form | Even, 1 row | 0.99, 1.00, 0.97 |
| | Even, 2 rows | 0.95, 1.01, 0.92 |
| | Even, 3 rows | 0.94, 1.01, 0.90 |
| | 256 rows at 8,000 | 0.94, 0.99, 0.89 |
| | Head size 32, 64 rows at 2,000 | 1.03, 1.04, 0.97 |
| A gather instead of a chain of 3 or 4 threads, without prefetch (**failed**) | Uneven, 1 row; 2 rows | 1.05, 1.05, 1.07; 0.99, 1.00, 1.00 |
| The gather with a prefetch of 72 lines | The same | 1.00, 1.00, 1.02; 0.97, 0.97 |
| Also a prefetch of the lines that a deferred span writes | The same | 0.99, 1.00; 0.95, 0.96 |

The gain of Winograd's form follows the load of the host: it is 10% where the plain kernel is fastest, and nothing where another hardware thread
takes half of the core's dispatch slots. A machine with one thread on each core should get the full gain.

On 28 busy vCPUs of one machine, whose plain kernel took 0.40 ns per product, all changes together gave these ratios to 0.4.0:

| Case | Contexts of 3,000 to 41,000 | Uneven |
|---|---|---|
| 1 row (**worse**) | 1.06 | |
| 2 rows | 0.99 | 0.97 |
| 3 rows | | 0.93 |
| 256 rows at 8,000 | 0.97 | |

One row of 16 heads is bound by memory, so a span now needs at least three tiles to use Winograd's form. Heads of 32 lost 1-6%, so it also needs a head
size of 128; sizes between those were not measured. On two machines with 8 vCPUs, uneven calls with 1, 2 and 3 rows then took 1.01, 0.91-0.92 and
0.83-0.86 times as long as in 0.4.0.

The target of 80% of the roofline is not
met in general. With 2 or more rows, the best runs took 0.215 to 0.238 ns per product, which is 72-80% of the 0.172 of the multiply-adds alone in other
runs on that machine. The 28 busy vCPUs reached about 58%.

**Wrong guess: the merge is negligible.** It was, in the benchmarks of the earlier rounds, which gave each thread whole contexts. An uneven call was 15%
slower per product than an even one. Three quarters of the partial results of its long context were deferred, and then merged by one thread after
another from cold memory. Merging and waiting still take 11% of such a call.

### What failed

| Experiment | Result |
|---|---|
| Four orders of the subtractions and multiply-adds, or 6, 10 or 12 of 16 sums in Winograd's form (assembly) | 0.99 to 1.05 |
| `vpshldw` for the fourth vector of a quad, in 3 instructions instead of 5 (assembly) | 1.00 to 1.02 |
| Winograd's form for half of the queries, and memory operands for the others (assembly) | 1.11 to 1.18, with 16 fewer instructions |
| The first tile saves the fourth vector of each quad for the others | 0.98 to 1.01 |

Two designs were only estimated. One level of Strassen's algorithm is exact here too, and saves an eighth of the products. But its sums of weights
leave no headroom for Winograd's form, and its extra additions leave about 5% for 32 queries or more. Giving threads blocks of 8 spans in position
order would keep the deferred results in the L2 cache, for about 4%, but only on ranks with few threads. 8-bit queries and probabilities were not built.
