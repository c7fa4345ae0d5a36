# Sums of narrow models, and the plain all-reduce

## Problem

[Stripes of columns](streamed-collectives.md) made a layer of `narrow-96` 3% to 18% slower than in 0.6.0, and a plain all-reduce of 114,688 values took
305 µs instead of 220. The kernels split so narrow a model's products and norms by row, so with columns every activation and sum changed cores twice.

## Decision

Up to a width of 1,024, a step with at least 4,096 sums reduces them *row-major*: as one long row, after the product, and in the 64-bit sums themselves. Each
thread packs its consecutive rows, and adds each frame to them on arrival. The plain all-reduce takes the same path. It has one range, as in 0.6.0.

## Each change

Zen 5 vCPUs at 50 µs and 80 Gbps, with at most 0.2% steal, beside builds on the other half of the machine. A layer is `bench layer` on 3 threads, as the paired
ratio to 0.6.0 in 7 to 15 rounds. Equal code differed by about 3%. An all-reduce is `bench collectives` on 8 ranks of 2 threads, as the median µs of 3 to 10
alternating runs, with that of 0.6.0 in the same runs. Each row includes the kept ones above it.

| Change | Layer: 1, 16, 48 rows, prefill | All-reduce of 114,688 | Kept |
|---|---|---|---|
| Before | 1.03, 1.08, 1.10, 1.19 | 305; 220 | |
| A dense MLP sends from its kernel, and a packed sum is not computed again | 1.04, 1.08, 1.08, 1.13 | 321; 241 | Yes |
| Row-major stripes, one for each bucket and thread, added to the residual | 1.02, 1.06, 1.11, 1.03 | 301; 241 | No |
| Row-major and in place, on arrival | 1.05, 1.13, 1.35, 1.10, in a disturbed run | 285; 221 | Yes |
| **Packed sums added block by block, as in 0.6.0** | 0.95, 0.99, 0.97, 0.94 | 268; 246 | Yes |
| A thread sends its frames before it delivers results | | 262; 246, and 249; 238 | Yes |
| Skipping empty tasks, and copying the own bucket from its packed sum | | 249; 238 | No |

With the fifth row, stripes of columns gave 0.98, 1.02, 1.01 and 0.89, so that row is most of the gain. A single row keeps its stripes. [Later runs](layer-target.md) left
the layer within 3% of 0.6.0. **The all-reduce remains 5% to 9% slower**, probably because it copies each packed bucket into its frame.

## Wrong guesses

**"One thread sums a whole bucket, and does so twice."** Both were true, and fixing them gained 6% at most. A profile showed that unpacking took twice as long as in
0.6.0. It had been changed to add one source after another to 16 blocks, and LLVM vectorized the final loop across those blocks with AVX-512 gathers. That
loop ran for every chunk with one wide block, also at full width. It probably also explains why adding on arrival had lost before.

| AVX-512, ns for a block from the L2 cache | 1 source | 8 sources |
|---|---|---|
| Chunks: narrow blocks; 2% wide ones; added to earlier sums | 3.9; 12.9; 27.9 | 17.5; 26.8; 41.8 |
| Chunks, with `black_box` on each block | 3.9; 4.6; 3.9 | 18.1; 18.5; 18.2 |
| One whole source after another | 2.1; 2.2; 2.6 | 19.7; 19.8; 19.9 |
| **Block by block** | 2.7; 2.6; 3.0 | 18.3; 18.9; 19.0 |

AVX2 had no such loop. It takes 3.4 and 20.0 ns block by block, against 4.3 and 20.6.

**"Two micro-batches on three threads gain too, since joint experts already store their sums."** On `full-width` with 1,200 µs, the collectives of 32 rows fell
from 2,221 to 2,076 µs a layer, but the norms rose from 150 to 239.

**"Runs that took 3 to 8 ms were only disturbed."** They were, but a contended thread then [moved](contended-cores.md) to the core of another rank's thread, which
looked idle while it waited. A thread now avoids the pinned cores of its own process, and this benchmark confines each rank. `caldera up` can still do that if
`--threads` leaves no service cores.
