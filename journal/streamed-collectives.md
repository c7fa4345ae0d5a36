# Collectives inside the kernels that feed them

## Problem

On one real rank with 14 Zen 5 threads, collectives and norms took 390, 650 and 7,750 µs of a layer at 16 rows, 48 rows and a prefill of
1,024. Four hops and their transmission need 210, 230 and 700. In that prefill, each stage read and wrote 59 MB of 64-bit sums twice.
Seven threads then copied, encrypted and wrote frames of 1.4 MB, while the others waited.

## Design

- The last product of a stage sums *stripes* of columns in 32-bit buffers of at most 256 KB, and packs them from there. The 64-bit sums remain
  for out-of-range contributions, shared and joint experts, prefill tasks, narrow models and a single rank.
- A link carries one frame for each *range* of stripes and each round. Its thread sends, receives and forwards between units of the kernel.
  Flags on pieces and frames replace the barriers. The range count is the square root of the ratio of the bytes' cost to that of a frame.
- A task adds the packed operands of one stripe straight to the residual. The checksum follows each packed sum.
- In the all-gather, a link's thread encodes rows straight into its frame, and other threads verify and decode them on arrival.

| Question | Choice and reason |
|---|---|
| Threads only for links? | Not built. Seven would be a quarter of a rank, and their calls take a tenth of a prefill layer or less |
| One thread writes a socket while another reads it? | No. The kernel serializes them. The replay writes the other end's socket, so it would show a gain that no cable has |
| The order of a link's frames | Fixed, by round and then range. Nonces stay predictable, and the replay releases a peer's range only when the rank sends its own. On `cliques`, the two rounds of a reduce-scatter use different cables, so they still overlap |
| When does a rank read? | Only after it has sent the same range, or received the earlier rounds. Earlier polls would make the replay release frames too soon |

## Measurements

`caldera bench layer` on two layers of `full-width`, with 14 Zen 5 threads of a machine whose other half was busy, 50 µs and 80 Gbps. Steal
time was at most 0.7%. Ratios are medians of 8 or 10 paired rounds against d26d3273, with no other change. They precede the last tuning of prefetches and range counts. **28 threads and AVX2 were not measured.**

| Case | Layer, first version | Layer, with wider stripes | Collectives and norms in the second run, µs | Hops and transmission |
|---|---|---|---|---|
| `short-1` | 1.025 | 0.982 | 157 to 147 | 102 |
| `patents-16` | 0.982 | 0.974 | 428 to 354 | 210 |
| `patents-16x3` | 0.962 | 0.979 | 784 to 512 | 230 |
| `prefill-1024` | 0.898 | 0.857 | 8,136 to 4,326 | 700 |

Collectives now include packing and socket calls inside kernels, the addition to the residual, and the decoding of rows. About 700 µs of the prefill's
gain undo a serial checksum of gathered rows that 0.6.0 did not have. At 48 rows, projections and experts grew by 220 µs in the second
run, and shrank by 70 in the first. The parts of the design were not measured separately. **The budgets of 170, 200 and 2,000 µs were missed.**

Sending a dense MLP's sums from its kernel, scattering 16 rows and more ranges then took the collectives of 48 rows from 577 to 476 µs, and those of the
prefill from 6,248 to 4,362, in one run of five rounds beside other programs. [Narrow models needed another design](row-major-sums.md).

With 8 ranks of 2 threads on a mesh of 2,100 µs and 1.9 Gbps, one noisy run of `bench step` gave 0.90 for `patents-16x2` and 0.99 for `prefill-1024`. It
includes the faster router.

## Where the time remains

Medians of a trace, in µs from the kernel's end or the all-gather's start to the last thread's event:

| Operation | Encrypted | Written | Decrypted | Complete |
|---|---|---|---|---|
| Reduce-scatter of 16 rows | 5 | 24 | 64 | 78 |
| All-gather of 16 rows | 10 | 21 | 65 | 76 |
| Reduce-scatter of 48 rows, one range | 11 | 67 | 115 | 137 |
| The same with two ranges, in another run | -13 | 2 | 50 | 67 |
| All-gather of 48 rows | 24 | 45 | 85 | 114 |
| Reduce-scatter of 1,024 rows | -45 | 20 | 125 | 500 |
| All-gather of 1,024 rows | 715 | 770 | 820 | 930 |

Decode is within 25 µs a hop of the latency at 16 rows, so only work during the hops can gain more. In prefill, a link's thread needs 110 µs for each
165 KB of the all-gather: 30 to encode and encrypt, 50 to write, and 30 to read and decrypt. The last sums wait for frames that have left the caches.

## What failed

| Attempt or guess | Result |
|---|---|
| One stripe for each 64 KB of weights | Joining 75 pieces delayed the frames of one row by 7-11 µs, against 1-3 for 14. A stripe now has several units |
| Three threads for each stripe of the experts, with longer reads | Layer ratios of 0.973 and 0.993 against 0.974 and 0.979 at 16 and 48 rows |
| A read prefetch of the decoded rows | No gain. A prefetch for writing, during the wait, cut the decoding of 48 rows from 44 to 29 µs |
| One task for each gathered row, and ranges for ranks with few threads | The prefill of `narrow-96` took 1.31 times as long, and 1.19 without both and with the prefetches. Copies overlap a kernel only if some threads have no link |
| Adding each operand on arrival to a buffer of 64-bit sums | A layer of `narrow-96` took 1.06 and 1.12 times as long at 16 and 48 rows as with a prefetch on arrival |
| "The latency hides the reception of all ranges" | At 50 µs the write of the last range uses most of it |
| A stripe's checksum in its first bucket | The frames of `scatter-N` depended on the thread count, so recordings did not replay. Stripes now end at buckets |
| "Ranges let one micro-batch replace two" | Not on slow links. With 3 threads, 1,200 µs and 3.333 Gbps, the best single one took 1.02 and 1.05 times as long at 32 and 48 rows, and 1.15 and 1.07 on `cliques` |

## Not built

- Rounds that advance during the kernels of the other micro-batch. In the last case above, `cliques` still waits for a third of a layer.
- A choice of schedule that accounts for the overlap. The cost model still adds up the transmission of all rounds.
- Encryption of a link's ranges on several threads, and sums of early ranges during the kernel: by estimate 400 and 500 µs of a prefill layer.
- A shared expert in the same striped product as the routed ones. Models that have one still pass through the 64-bit sums in that stage.
- Experts that only a rank's own rows select, computed after its frames have left. [Their prefetch](expert-prefetch.md) uses them for the previous hop.
- Gathered blocks without their half sums, which would save a tenth of the bytes.
