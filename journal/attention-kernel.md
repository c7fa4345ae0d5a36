# The attention kernel and its schedule

## Problem

One kernel has to serve decode (bound by memory), prefill (bound by arithmetic) and calls of a few microseconds, with the
same bits for any split of the work. `examples/attention_roofline.rs` measures it against both limits.

## Design

- Spans of 256 tokens give independent partial results, merged from left to right. The running maximum is an integer in
  base 2, so a merge rescales by exact powers of two and needs no exponential. I considered a fixed binary merge tree,
  which needs fewer stored partial results, and did not build it: the merge phase takes 1 to 4 us of a 60 us call.
- A thread prepares the queries that it uses, and stores the new tokens that only it reads. A decode call therefore has
  no store barrier, and has a merge barrier only if a context is split between threads.
- The static split lets each thread prefetch its own KV during the preceding all-reduce. Prefetching 256 KiB per thread
  takes 16 uneven contexts from 64 to 50 us, and 16 short ones from 9.1 to 6.4 us.

## Changes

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

The two other prefetch hints look better at 64,000 tokens, but the kept design measured 246 in a later run. They deserve
a longer comparison inside the engine, where KV also competes with weights for the caches.

## Wrong guesses

- I expected the intrinsic to emit `vpdpwssd`. LLVM replaced three quarters of them with `vpmaddwd` and `vpaddd`.
- I took the per-head operations to be bound by loop overhead. The profile showed one dependency chain per head (reduce,
  square root, two divisions, reduce). The constant size did not even propagate, because it was in a struct that stayed
  in memory.
- My first cost model underestimated arithmetic by 40%. In a mixed batch, the decode thread finished after about 90 us and
  the prefill thread after 170 us. Calibration alone did not help that case, because one span of 128 queries takes 36 us.

## Remaining gap

- At head size 128 with 64,000 tokens, the kernel reaches 65% of the roofline, against a target of 75%. The memory and
  arithmetic limits are close (809 and 590 us) and do not overlap completely. The dot product loops take 76% of the span
  kernel's time, and half of their instructions are broadcasts and unpacking.
- Threads with equal work differ by up to 20% from the mean on this VM. Work stealing among the spans of split contexts
  would keep the bits and could recover part of that. Not built.
- Sequences that share a prefix read it once, but each runs its own tile. Two sequences of 4 queries in one tile of 8
  could gain up to the 17% measured above, on the shared part. Not built.
- One span is never split, so a single context under 256 tokens runs on one thread: 15 to 22 us with 16 heads of size 128.
