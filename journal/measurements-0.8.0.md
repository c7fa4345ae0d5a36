# What the fixes of 0.8.0 cost

Against 0.7.0, in the latest measurement of each quantity, all fixes together cost this:

- **[`drafting`](#drafting-on-bd6647d8-and-258d2b2f) is probably about 5% slower.** Of four pairs of runs on a quiet host, the slowest request lost 5% in three and gained 2% in one.
  Its latest first token was 0.02 to 0.22 s later. The tokens are the same.
- **A [deletion by label](#the-store-on-bd6647d8) takes 1.6 times as long for 100 requests, and 2.1 times for 10,000.** With 100,000 saved requests, a deletion by ID takes
  15% longer, a start 5% longer, and the store is 8% larger. A submission differs by less than the noise.
- [A layer](#a-layer-and-drafting-on-b41ab3f5) takes 1% to 3% longer for 16 sessions, and about 3% in prefill.
- On [an earlier commit](#the-served-workloads-on-1326e54e), `peak-16` kept its rate within the noise, but had gaps over 250 ms in every run. A load without the weight cache took up to 1.9 times as long.

## Step and submission

0.7.0 (870e0e86) and 61d5aa51 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC vCPUs without AVX-512.
61d5aa51 has the fixes of the checksums, the scheduler, the store and the API. It lacks the memory budgets of 6c801ed1 and 505c64e0.

```sh
caldera bench layer short-1 patents-16 prefill-1024 --model generated:full-width,layers=1 --threads 14 \
  --link-latency-us 50 --link-gbps 80 --rounds 3 --json
caldera generate-model model.gguf --shape narrow-96
caldera bench workload drafting --model model.gguf --link-latency-us 50 --link-gbps 80 --verify --json
```

| Quantity | 0.7.0 | 61d5aa51 |
|---|---|---|
| Layer of `short-1`, µs | 697, 653, 667 | 796, 653, 634 |
| Layer of `patents-16`, µs | 5,032, 4,262, 4,334 | 4,845, 4,601, 4,138 |
| Layer of `prefill-1024`, ms | 79.4, 59.8, 68.9 | 75.7, 60.1, 60.5 |
| `drafting`, slowest request, tokens/s | 16.2, 20.4, 20.7 | 18.6, 21.4, 22.1 |
| Its median first token, s | 0.92, 0.86, 0.70 | 0.86, 0.48, 0.43 |
| Its latest first token, s | 1.97, 1.70, 1.75 | 2.16, 1.21, 1.08 |
| Its longest gap, ms | 242, 102, 75 | 83, 80, 72 |

Every `drafting` request equalled the reference. The host was busier in the first round, and runs of one version differ by up to a third, so
these figures show no cost, but cannot exclude one of a few percent.

963f73ab adds the memory budgets and the [squares in the checksum](bugs/flips-cancel-in-checksum.md). It ran in the same way, on the same kind of machine.

| Quantity | 0.7.0 | 963f73ab |
|---|---|---|
| Layer of `short-1`, µs | 859, 679, 579 | 874, 525, 852 |
| Layer of `patents-16`, µs | 5,289, 5,273, 4,080 | 6,232, 3,970, 5,088 |
| Layer of `patents-16x3`, µs | 12,846, 10,118, 9,027 | 11,547, 8,176, 11,217 |
| Layer of `prefill-1024`, ms | 129.1, 71.3, 62.4 | 76.7, 54.5, 60.4 |
| `drafting`, slowest request, tokens/s | 3.1, 18.8, 14.7 | 12.0, 28.1, 10.8 |
| Its median first token, s | 5.39, 1.00, 0.38 | 1.21, 0.22, 1.32 |
| Time that the vCPUs waited for the host, s | 1,458, 24, 43 | 123, 0, 247 |

Every request equalled the reference. The host was so busy that these runs neither show nor exclude a cost of 20%.

## A layer on 1326e54e

`caldera bench layer` ran three times for each version, alternately, on an idle Intel Xeon machine with 32 cores. The logits were equal. Times are in µs.

| Kernels | Case | 0.7.0 | 1326e54e | Ratio of medians |
|---|---|---|---|---|
| AVX-512 | `short-1` | 618, 635, 730 | 647, 667, 666 | 1.05 |
| | `patents-16` | 4,100, 4,172, 4,116 | 3,811, 4,159, 3,817 | 0.93 |
| | `patents-16x3` | 8,194, 8,390, 8,118 | 8,519, 8,568, 8,419 | 1.04 |
| | Prefill | 52,145, 53,382, 53,116 | 55,953, 54,223, 47,386 | 1.02 |
| AVX2 | `short-1` | 647, 684, 639 | 692, 693, 685 | 1.07 |
| | `patents-16` | 5,832, 5,587, 5,390 | 5,709, 5,750, 5,903 | 1.03 |
| | `patents-16x3` | 12,173, 15,430, 13,438 | 14,306, 14,002, 12,152 | 1.04 |
| | Prefill | 105,414, 111,154, 114,099 | 106,900, 111,853, 101,240 | 0.96 |

The ranges overlap, except that `patents-16x3` with AVX-512 and `short-1` with AVX2 were slower in every run. A cost of a few percent is likely.

## The served workloads on 1326e54e

Release builds alternated as 8 ranks on an otherwise idle machine with 32 AMD EPYC vCPUs (Zen 3, AVX2). Each round had a fresh seed, which both versions shared.
Steal was at most 0.2%, and no run had an error or a refusal. `drafting` ran with the command above. `peak-16` had all four layers of `full-width`, a drafter whose
agreement is 68% by construction, and [these commands](where-the-time-goes.md).

| Workload | Quantity | 0.7.0 | 1326e54e |
|---|---|---|---|
| `drafting` | **Slowest request, tokens/s** | 21.0, 23.1, 22.6 | 22.8, 23.2, 22.7 |
| | Median request, tokens/s | 25.1, 28.3, 27.2 | 27.0, 27.5, 27.3 |
| | Median first token, s | 0.54, 0.37, 0.36 | 0.37, 0.37, 0.36 |
| | Latest first token, s | 1.34, 1.04, 1.02 | 1.08, 1.08, 1.11 |
| | p99 gap, ms | 70, 63, 64 | 64, 64, 64 |
| | Longest gap, ms | 73, 70, 70 | 71, 68, 71 |
| `peak-16` | **Slowest request, tokens/s** | 9.22, 8.51, 8.08 | 9.02, 8.02, 8.37 |
| | Median request, tokens/s | 9.58, 9.09, 8.61 | 9.35, 8.51, 8.98 |
| | Rows of a request in a step, with drafts | 2.45, 1.89, 1.87 | 1.96, 1.41, 1.85 |
| | Median first token, s | 0.73, 0.82, 0.88 | 0.92, 0.88, 0.86 |
| | Latest first token, s | 2.64, 2.74, 2.99 | 2.81, 2.78, 2.90 |
| | p99 gap, ms | 231, 219, 221 | 226, 223, 221 |
| | Longest gap, ms | 305, 235, 234 | 268, 273, 271 |
| | Gaps over 250 ms, of 12,768 | 17, 0, 0 | 15, 15, 15 |
| | Prefill of the documents, in the first round, s | 544 | 459 |
| | Warm-up after a restart, s | 2.4, 2.5 | 2.5, 2.8 |
| | Load with standby copies and without a weight cache, s | 39, 20, 21 | 38, 39, 37 |

**The rates show no cost.** The ratios of the medians are 1.00 and 0.98, and the rounds of `peak-16` give 0.98, 0.94 and 1.04, so a cost of a few percent is not excluded.
In its worst round, 1326e54e chose fewer drafts. Two figures are worse:

- **Every `peak-16` run of 1326e54e has gaps over the target of 250 ms**, against one run of 0.7.0. Their count fits one long step in each run. The cause was not examined.
  Both versions also miss the target of 1.5 s for a first token on this host.
- **A load without the weight cache took 1.8 to 1.9 times as long** in the last two rounds. It now [reads and packs everything twice](bugs/flips-outside-checksums.md), and
  here each read generates the weights. The first load of 0.7.0, on the fresh machine, was as slow.

Every `drafting` request equalled the reference. In each round of both workloads, the versions gave the same tokens for every request. Eight of the 32 records of the
last `peak-16` run of 1326e54e, with both of the longest document, were compared with the reference, and were equal. The other `peak-16` runs were not compared with it.

## A layer and `drafting` on b41ab3f5

b41ab3f5 adds the position weights in the checksum of sums (612a2f5c), the row checksums of prefill stages (00fb9967) and further checks of
submissions (5336f74f, d3bbb7ed, d1f77f36). Release builds alternated, three runs each, on an otherwise idle machine with 32 AMD EPYC vCPUs (Zen 3, AVX2).
`drafting` ran with the command above and a fresh seed for each round, which both versions shared.

| `drafting` | 0.7.0 | b41ab3f5 |
|---|---|---|
| **Slowest request, tokens/s** | 21.82, 21.00, 22.18 | 22.21, 20.65, 20.82 |
| Median request, tokens/s | 26.74, 25.39, 26.54 | 26.73, 26.53, 25.18 |
| Median first token, s | 0.44, 0.46, 0.39 | 0.37, 0.44, 0.65 |
| Latest first token, s | 1.15, 1.12, 1.09 | 1.06, 1.11, 1.58 |
| p99 gap, ms | 72, 67, 66 | 67, 69, 72 |
| Longest gap, ms | 92, 71, 74 | 69, 72, 108 |
| Steal, % | 0.02, 0.09, 0.02 | 0.01, 0.06, 0.10 |

No run had an error or a refusal. Every request equalled the reference, and in each round the versions gave the same tokens.

**The slowest request's median rate is 4.6% lower**, and just below the range of 0.7.0. The rounds give ratios of 1.02, 0.98 and 0.94, and the median request's
ratio is 1.00, so three runs cannot tell this from noise. The third run of b41ab3f5 missed the target of 1.5 s for a first token. The cause was not examined.

After each of the six runs, its build measured a layer with the other build as a variant:

```sh
caldera bench layer short-1 patents-16 prefill-1024 --model generated:full-width,layers=1 --threads 14 \
  --link-latency-us 50 --link-gbps 80 --rounds 9 --json --variant OTHER_BUILD
```

The logits were always equal, and steal was at most 0.07%. A ratio is the median of nine paired rounds, b41ab3f5 over 0.7.0, so it can differ from the ratio of the times.

| Case | 0.7.0 | b41ab3f5 | Ratio |
|---|---|---|---|
| `short-1`, µs | 632, 656, 713, 710, 656, 613 | 634, 651, 709, 725, 638, 614 | 0.996, 0.996, 1.028, 1.015, 0.966, 1.011 |
| `patents-16`, µs | 4,181, 4,579, 4,800, 4,363, 4,256, 4,204 | 4,277, 4,615, 4,844, 4,476, 4,360, 4,329 | 1.016, 1.015, 1.023, 1.011, 1.016, 1.026 |
| `prefill-1024`, ms | 56.4, 68.1, 70.8, 62.4, 69.8, 67.3 | 62.0, 70.6, 70.5, 62.2, 70.5, 66.6 | 1.033, 1.062, 1.038, 1.036, 0.980, 0.990 |
| Its part `norms`, ms | 1.33, 1.93, 1.72, 1.36, 1.77, 1.49 | 2.12, 2.93, 2.67, 2.18, 2.77, 2.36 | |

`short-1` shows no cost. Two costs appear in all six runs:

- **A layer of `patents-16` takes 1.1% to 2.6% longer.**
- **A prefill layer spends 0.8 to 1.0 ms more in `norms`**, which includes the row checksums. That is about 1.4% of the layer. The whole layer's median ratio is 1.03, but two runs were faster.

These are the costs of all fixes since 0.7.0. No commit was measured alone.

## `drafting` on bd6647d8 and 258d2b2f

Release builds alternated, 0.7.0 first, on otherwise idle machines with 32 AMD EPYC vCPUs (Zen 3, AVX2). `drafting` ran with the command above and a fresh seed
for each round, which both versions shared. No finished run had an error or a refusal, and in each round the versions gave the same tokens.

| `drafting` | 0.7.0 | bd6647d8 |
|---|---|---|
| **Slowest request, tokens/s** | 22.90, 21.41, 21.21 | 21.75, 19.05, 15.45 |
| Median request, tokens/s | 28.85, 25.70, 26.02 | 26.18, 23.88, 21.75 |
| Median first token, s | 0.35, 0.54, 0.42 | 0.38, 0.46, 0.97 |
| Latest first token, s | 1.00, 1.37, 1.12 | 1.18, 1.55, 2.95 |
| p99 gap, ms | 64, 69, 67 | 67, 77, 116 |
| Longest gap, ms | 69, 78, 91 | 160, 83, 201 |
| Steal, % | 0.01, 0.27, 0.03 | 0.02, 0.36, 0.55 |

Every request equalled the reference. **bd6647d8 was worse in every figure but one median first token.** The slowest request's median rate is 11% lower, two runs
missed the target of 1.5 s for a first token, and one that of 80 ms for the p99 gap. Those runs also had the most steal, so eight more rounds followed on another
machine, with 258d2b2f, which is ten commits later. Only their first round had `--verify`. It exceeded the measurement's timeout of 100 s with both versions while
the host was busy, and gave no figures. The other seven were not compared with the reference.

| `drafting` | 0.7.0 | 258d2b2f |
|---|---|---|
| **Slowest request, tokens/s** | 18.18, 21.34, 17.83, 21.48, 24.32, 24.09, 23.04 | 12.83, 20.34, 19.12, 23.69, 23.09, 22.87, 23.45 |
| Median request, tokens/s | 20.04, 24.93, 19.30, 25.85, 29.58, 29.63, 28.63 | 15.48, 23.59, 22.57, 27.74, 28.64, 27.28, 27.71 |
| Median first token, s | 0.98, 0.72, 0.46, 0.38, 0.31, 0.26, 0.30 | 0.81, 0.46, 0.63, 0.30, 0.31, 0.36, 0.35 |
| Latest first token, s | 2.55, 1.41, 1.45, 1.20, 0.71, 0.94, 0.96 | 2.03, 1.37, 1.63, 1.07, 0.93, 0.96, 1.02 |
| p99 gap, ms | 116, 71, 110, 67, 65, 64, 66 | 186, 76, 74, 65, 66, 65, 65 |
| Longest gap, ms | 266, 111, 146, 72, 71, 66, 68 | 618, 84, 84, 67, 70, 71, 69 |
| Steal, % | 2.49, 1.48, 1.69, 0.40, 0.00, 0.01, 0.01 | 3.00, 0.43, 0.71, 0.01, 0.00, 0.01, 0.01 |

Here the slowest request's median rate is 6% higher, but 0.7.0 had more steal. Four pairs of the two series had at most 0.02% of steal in both runs: the first one of
bd6647d8, and the last three of 258d2b2f. They were selected afterwards, and **show a likely cost of about 5%**, as b41ab3f5 did:

- The slowest request's ratios are 0.95, 0.95, 0.95 and 1.02, and the median request's are 0.91, 0.97, 0.92 and 0.97.
- The latest first token was 0.02 to 0.22 s later, and the median one up to 0.10 s.
- In the last three pairs, the whole command with its load took 39 to 40 s instead of 36 to 37 s.

The cause was not examined.

## The store on bd6647d8

These runs followed each of the first six `drafting` runs above, on ext4 with an `fsync` of 0.2 to 0.3 ms and at most 0.01% of steal.

```sh
caldera generate-model tiny.gguf --shape tiny
caldera up --model tiny.gguf --data-dir DIR --ranks 2 --wait park --threads 1 --kv-memory 64MiB --kv-disk 0
```

In each run, 64 clients filled a new store with 100,000 completions of 8 prompt tokens and one output token. Each had two labels, which it shared with 100 and with
10,000 requests. The group then started five times, with the files in the page cache, until `/health` was 200 on both nodes (polled every 5 ms). One client sent 300
more completions to node 0 in sequence, deleted them by ID, deleted 21 labels of 100 requests, and then one of 10,000. Each deletion by label listed the expected count.

| Quantity | 0.7.0 | bd6647d8 | Ratio of medians |
|---|---|---|---|
| Filling the store, s | 43.1, 44.2, 44.5 | 42.8, 45.7, 47.1 | 1.03 |
| Its size, MiB | 80.4, 80.4, 80.4 | 86.6, 86.7, 86.6 | **1.08** |
| Start, median, ms | 974, 896, 948 | 996, 998, 993 | **1.05** |
| Submission, median, ms | 4.65, 3.95, 4.83 | 4.40, 4.80, 4.75 | 1.02 |
| Submission, p90, ms | 5.23, 4.67, 5.41 | 5.03, 5.34, 5.42 | 1.02 |
| Deletion by ID, median, ms | 3.87, 3.68, 4.14 | 4.47, 4.28, 4.46 | **1.15** |
| Deletion by ID, p90, ms | 4.48, 4.31, 4.67 | 5.13, 5.16, 5.07 | **1.15** |
| First deletion by label after the start, 100 requests, s | 2.33, 2.11, 2.24 | 2.25, 2.28, 2.29 | 1.02 |
| Later deletions by label, 100 requests, median, ms | 130, 125, 150 | 192, 213, 205 | **1.58** |
| Deletion by label, 10,000 requests, s | 6.9, 6.8, 7.6 | 13.5, 14.6, 14.5 | **2.11** |

In the rows with a bold ratio, every run of bd6647d8 was worse than every run of 0.7.0. The other ranges overlap. A deletion by label costs 0.75 ms more for each
request at both sizes. The cause was not traced.

## Not measured

- A served workload with the AVX-512 kernels, and a load from a model file.
- `peak-16` and the AVX-512 kernels after 1326e54e, a layer after b41ab3f5, the store after bd6647d8, and the fixes after 258d2b2f.
- The store with long requests, a slow disk, a cold page cache or more than two nodes, its conversion from 0.7.0, and streams during a deletion.
