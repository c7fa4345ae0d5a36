# Served workloads after 0.6.0

The runs of `peak-16`, on ba558832, are in [served-step.md](served-step.md), with the records that were compared with the reference.

## `drafting` and `tool-results` on 32a3fb0e

**The host disturbed all but five of these 15 runs, so they establish no ratio.** A steal time above 1% distorts every figure.

Release builds ran alternately on 32 AVX2 vCPUs, as 8 ranks with default settings. Each round had a fresh seed, which all versions shared. No run had an error or a refusal.
In each round, all versions gave the same tokens for every request. Cells list the three rounds in order.

| `drafting` on `narrow-96`, 50 µs and 80 Gbps | 9467c48, the first version | 0.6.0 | 32a3fb0e |
|---|---|---|---|
| Steal, % | 0.2, 9.7, 0.4 | 0.1, 2.6, 6.7 | 0.0, 3.3, 5.0 |
| Slowest request, tokens/s | 16.5, 5.4, 14.1 | 22.6, 13.1, 5.7 | 22.0, 10.3, 9.5 |
| Median request, tokens/s | 19.6, 6.8, 16.7 | 26.9, 15.1, 21.0 | 26.3, 13.1, 10.1 |
| Latest first token, s | 2.26, 12.01, 1.92 | 2.16, 7.04, 5.44 | 0.97, 3.67, 4.86 |
| Longest gap, ms | 655, 1,832, 126 | 72, 572, 1,089 | 68, 350, 654 |

All 96 records of 32a3fb0e equal the reference. In the one undisturbed round, it was 1.34 times as fast as the first version, and 0.97 times as fast as 0.6.0.

`tool-results` ran on `full-width` with **two** layers, `full-width-draft`, 1,200 µs and 3.333 Gbps. Each group restarted between rounds, and kept its documents on disk.

| `tool-results` | 0.6.0 | 32a3fb0e |
|---|---|---|
| Steal, % | 0.0, 2.9, 10.1 | 9.1, 1.6, 11.6 |
| Slowest request, tokens/s | 17.6, 13.9, 9.6 | 9.3, 13.6, 7.3 |
| Median first token, s | 3.5, 7.6, 10.0 | 7.3, 5.9, 9.3 |
| Latest first token, s | 21.8, 45.5, 43.2 | 23.4, 17.8, 34.6 |
| Longest gap, ms | 475, 1,092, 604 | 766, 818, 1,090 |
| Warm-up, s | 111, 1.6, 2.1 | 132, 9.3, 15.7 |

Ten of the 96 records of 32a3fb0e were compared with the reference, the longest document's among them, and were equal. That is less than a quarter.
The targets, a latest first token 1.5 times as soon at 1.2 times the rate, are not shown. The warm-up after a restart took longer in both rounds, and the cause was not examined.

## `peak-16` on 5db68ded

Release builds alternated on 32 AVX2 vCPUs, with two layers of `full-width`, `full-width-draft`, the mesh and default numerics. Each round had
a fresh seed. The third run of 0.6.0 was not made. In both complete rounds, the versions gave the same tokens. No record was compared with the reference.

| | 0.6.0 | 5db68ded |
|---|---|---|
| Steal, % | 0.2, 0.3 | 7.5, 0.7, 0.1 |
| Slowest request, tokens/s | 15.05, 14.13 | 6.8, 14.2, 15.53 |
| Longest gap, ms | 213, 207 | 1,253, 275, 231 |
| Warm-up after a restart, s | 1.7 | 13.0, 17.0 |

The one undisturbed pair shows no gain. The slower warm-up also occurred with `tool-results`, and its cause was not examined.

## Not run

- Three alternating runs of `peak-16` on the release commit, on `cliques`, or without drafts.
- A new comparison with ik_llama.cpp. The manual's is of 0.5.0.
