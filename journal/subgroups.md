# Subgroups

## Problem

On [eight separate machines](main-job-on-separate-machines.md), each of a step's hops waits for the last of eight ranks, and two
groups of four had 1.7 times the median rate of one group. But separate groups miss each other's cache, and neither survives
the loss of the other. So one group runs a step as two halves, each of which computes half of the requests.

## Design

| Decision | Chosen | Rejected |
|---|---|---|
| Mirrors | Ranks `2i` and `2i + 1`, which already are the replicas of a KV head. Only if the cables give the lower and upper half fewer hops, as on `cliques`, are they `i` and `i + N/2` | Always `i` and `i + N/2`: every existing mesh would move its heads, its slices and its KV on disk for nothing |
| The mirror's weights | One more standby copy, without the seventh of the experts that copy 0 already has | Mirrors in place of standby copies: an absent rank would double one peer's work |
| The mirror's KV | The new rows follow the logits in their exchange, before the reports. A completed step then leaves the same KV as any other, so sealing, repair, retry, disk and deletion are unchanged, and a request may change its subgroup in every step | A background transfer with confirmations, which needs a new state for every page's tail. It would only move 3.7 KB for each request and layer off the critical path |
| The unit of that copy | The cache lines of the new tokens. The sender verifies its copy against the page's checksum, and the receiver updates its own by the difference | Whole groups of 32 tokens are three times the bytes. Pages are six times |
| Sampling and drafting | Any rank, as before. An MTP layer needs hidden states, so its requests stay in their drafter's subgroup | |
| The division | Largest first, by predicted time and each subgroup's measured speed | |
| Chunks of long prompts | All ranks | |

A subgroup still moves parts of experts to the standby copies that it has, which are 3 of 7. A step with an excluded rank has no subgroups.

## The prototype's verdict

The threshold for building the rest was a gain of 1.2 times in any of these rows. Each step drew its layout at random, about 60 steps for each cell,
with `caldera bench step --subgroups auto --step-choices predicted,random` and `tools/summarize_step_choices.py`. The machine had 32 AMD EPYC vCPUs
and at most 0.3% of steal, and was about half as fast as the Zen 5 of other entries, which favours one group. "Noise" is
`--link-jitter-us 600 --thread-stall-percent 2,4,20,2,8,4,2,12`.

| Model and links | `short-16` | `patents-16x2` |
|---|---|---|
| full-width, mesh, 1,200 µs | 0.95 | 0.96 |
| The same with noise | 1.11 | 1.05 |
| full-width, `cliques`, 1,200 µs | 0.99 | 0.97 |
| The same with noise | **1.21** | 1.09 |
| full-width, `cliques`, 7,200 µs | **1.29** | 1.13 |
| narrow-96, mesh, 50 µs, averaged over all other choices | **1.33** | |

Three cells pass. Subgroups read more expert bytes, so they lose 5% on quiet, fast links, and the leader has to [measure](live-choices.md).

## On eight machines

**Question, written before the machines started:** do subgroups and live choices raise the slowest rate of `peak-16` to 1.5 times that of 0.8.0 on
eight separate machines, and which choices gain there? One machine cannot answer it, because it does not emulate a shared adapter or tunnels that
compete for the cores.

**No: the slowest rate rose 1.00, 1.20 and 1.12 times.** Each machine had 8 AMD EPYC vCPUs with AVX-512 and 0.7% to 3.2% of steal. The runs alternated
with 0.8.0, and the build had neither the later fixes of false faults nor a tuner that outlives epochs. Eleven records with 4,154 tokens equal the reference.

| `peak-16`, three runs | 0.8.0 | Subgroups and live choices |
|---|---|---|
| Prefill, s | 256 | 225 |
| Slowest request, tokens/s | 12.3, 10.3, 13.7 | 12.3, 12.3, 15.3 |
| Median request, tokens/s | 12.8, 12.2, 14.5 | 13.8, 13.4, 17.4 |
| Gap between tokens: p99; maximum, ms | 257, 288, 203; 1,251, 1,040, 1,033 | 338, 273, 222; 1,185, 509, 351 |
| A rank's step: computing; waiting, ms | 72, 72, 69; 79, 94, 66 | 74, 90, 73; 60, 53, 43 |
| Refused requests | 0 | 1 |
| Ended epochs: all; after a connection was silent for a second | 27; 8 | 13; 9 |

The leader chose subgroups in 92% to 96% of the steps. A bare exchange took 2.0 ms among four machines and 1.9 to 2.8 ms among eight, so a step has a floor of about 40 ms
on this network, which the best run's waiting almost reaches. **What remains is that 72 ms of computing do not overlap with that floor.** In the second run, the
tuner kept half of the threads for 110 steps, which was [a mistake](live-choices.md#on-eight-machines). Prefill has no subgroups yet, though they would cut its bytes about 2.3 times.

## Faults

`run_faults.py --no-speed-limits --topology cliques --setting 'subgroups="2"' --setting max_missing_nodes=1` ran once, on a busy machine. Its 42 faults and 819 requests gave no violation,
and all 755 records equal the reference. The exactness tests also flip bits in mirror copies and KV, and remove a rank after steps in subgroups.

## Not measured yet

Served rates on one machine against 0.8.0, on `cliques`, the quiet mesh and narrow-96, for which the tables above have only step times. Also the gap when a machine dies at the peak with subgroups.
