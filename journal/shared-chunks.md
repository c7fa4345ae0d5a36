# Several prompts beside decode

## Problem

Agents' tool results of up to 3,000 tokens waited 9 s at the median and up to 44 s. Long prompts ran one at a time, each read most
experts for itself, and a queue of them got no more time than a single one.

## Simulation

`run_agents` in the scheduler's tests has 8 streams and 4 agents of one owner, without drafts or prefill tasks. Cells are means of three
seeds: the median and the latest first token in seconds, and the slowest reply's tokens/s. Columns are the fixed part of a step, with
which the costs of rows and chunks scale.

| Policy | 22 ms | 30 ms | 45 ms | 150 ms |
|---|---|---|---|---|
| One prompt in a chunk | 5.1, 11.9, 26.0 | 31.1, 57.5, 23.2 | 23.4, 41.9, 15.1 | 81, 173, 5.0 |
| Shared chunks, up to 1.5 times the first prompt's time | 5.0, 11.8, 26.0 | 30.2, 55.7, 23.2 | 20.1, 41.4, 15.1 | 83, 156, 4.9 |
| (a) The same up to 2.5 times | 5.1, 11.2, 26.0 | 31.1, 56.9, 23.1 | 19.5, 41.9, 15.1 | 77, 160, 4.9 |
| The same up to 100 times | 5.2, 11.2, 26.0 | 31.1, 61.2, 22.7 | 19.6, 41.9, 15.0 | 77, 160, 4.9 |
| (b) Only a pause of up to half a step, instead of a fifth | Unchanged | Unchanged | Unchanged | 23, 49, 4.3 |
| Only twice the share for a queue | Unchanged | 15.7, 29.6, 21.8 | 9.7, 22.1, 13.4 | Unchanged |
| Only up to three times the share | Unchanged | 12.6, 23.5, 20.7 | 9.0, 21.0, 13.2 | Unchanged |
| **(a), (b) and 1.5 times the share** | 5.1, 11.2, 26.0 | 20.6, 39.0, 22.4 | 13.8, 28.2, 14.2 | 19, 45, 4.1 |

**The wrong guess** was that repeated expert reads cause the wait. Shared chunks gain 0 to 7% on the latest first token, and with four
owners at 30 ms they lost 11%. The share of time decides, and the streams pay for it: 3 to 6% of their rate, and 18% at 150 ms.

The order did not change. Short prompts already pass long ones between chunks, but wait for the chunk in progress.

## Live

`tool-results` with a sixteenth of its documents, three turns for each agent and half of the long replies ran on `rank-pair` with 4 layers,
2 ranks of 3 threads, 1,200 us and 3.333 Gbps. Both policies ran at once from one development build, on 8 vCPUs each of a busy EPYC host
with at most 0.4% steal. Almost no draft was verified. Cells are as above, with the longest gap in ms.

| Seed | One prompt in a chunk | Chosen |
|---|---|---|
| 2 | 1.06, 9.49, 23.9, 121 | 1.05, 7.63, 22.6, 165 |
| 3 | 1.45, 6.69, 24.5, 130 | 0.98, 5.64, 24.3, 150 |
| 4, on cores that were 10% busy before | 2.34, 8.09, 23.2, 115 | 3.43, 10.22, 20.1, 193 |

These runs do not establish a gain. A later pair with seed 2 gave 2.39, 12.54, 24.3 for shared chunks alone, and 2.66, 7.17, 19.1 for
twice the share. One run of the chosen policy with 8 layers was stopped after 98 s, where the other policy had taken 52 s with loading.
Its cause is unknown. The full preset was not run.

## Not built: one read of the experts for a chunk and a decode step

On one real rank, the experts of 16 to 32 decode rows take 0.9 to 1.3 ms in a layer, and a layer of 1,024 prompt rows takes 21 ms. By
calculation, sharing saves at most 4 to 6% of the prefill time, or 1 to 2% of all time.

## Changes to the rules of [prefill-by-layer.md](prefill-by-layer.md#the-resulting-rules)

- Whole prompts join a chunk. If one is cancelled or preempted, the chunk restarts, and the next one has a single prompt.
- While a prompt waits, drafts lengthen a step to at most 160 ms or 1.4 times, so that the longer pause still fits into 250 ms.
