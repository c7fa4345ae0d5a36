# Integer sums or f32 in a fixed tree

## Problem

The reduced value must not depend on the rank count. Integer addition is associative, but needs a rounding step per
slice. The alternative keeps `f32`, and adds the model's slices in one fixed binary tree, within and across ranks.

## Measurement

Commit 079b7be has the alternative as `crates/collective/examples/float_tree.rs`. It uses 64 slices, and checks the bits
against a single-process tree. A rank may add only complete aligned subtrees. With 8 ranks that is one vector each; with
7, a rank sends up to four.

Median microseconds of two runs, mesh, 4 threads, 50 us, 80 Gbps, encrypted, 32 Zen 5 vCPUs. The tree has the better of
one-shot and two-shot up to 8,192 values, and two-shot above.

| | 512 | 8,192 | 114,688 |
|---|---|---|---|
| Integer, 13 bits, 8 ranks | 70, 70 | 92, 92 | 214, 224 |
| Integer, 13 bits, 7 ranks | 70, 70 | 92, 92 | 241, 245 |
| `f32` tree, 8 ranks | 74, 74 | 126, 128 | 347, 348 |
| `f32` tree, 7 ranks | 79, 80 | 168, 172 | 733, 740 |
| Integer path with 32-bit values, 8 ranks | 71, 72 | 114, 116 | 363, 370 |

The tree runs on `exchange`, which copies more than the all-reduce path. The last row sends the same bytes through the
tuned path, and shows that most of the difference is the 4 bytes per value. The cost of the tree inside the matrix
multiplication was not measured.

## Decision

Integer sums. They are 1.4x faster at 16 rows on 8 ranks, and 1.8x on the 7 ranks that remain after a machine is lost.
They also allow any route: a fixed tree cannot add the partial sums of two ranks on the way unless they are siblings.
