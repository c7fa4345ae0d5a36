# Prefill by layer, and the division of time

## Problem

0.4.0 added a few prompt rows to every decode step. On a mixture of experts that is the worst size: 16 more rows read 44 more experts in
each layer, while 1,000 rows read about 200. On full-width, 9,000 tokens took 7 s alone and 43 s beside four sessions. Its budget also
jumped at the rate floor, from 15% of the decode time to at least 16 rows.

## Options

| Option | Assessment |
|---|---|
| More rows in each step | Gaps grow with the rows, and the experts are still read for few rows |
| A whole chunk between two steps | 1,024 rows stop every stream for half a second or more |
| A chunk's layers inside the decode step | Not built. It saves one broadcast and one gather, but the step's time would no longer show what each part cost |
| A few layers of a chunk as a step of their own | Chosen. The plan gains one field, and both cost models get clean samples |

One layer is the smallest piece, and on full-width it is longer than a decode step's share. So each decode step earns the prefill some
credit, from measured durations, and a layer runs when the credit covers it. Prediction errors then cannot add up, which
allows a margin of 4% on the floor instead of 10%.

The share is the time above the floor, and at least a tenth of the decode time. That minimum rises linearly to a third per owner as the
rate of decode alone falls from the floor to half of it. A unit test sweeps both quantities and bounds every change.

Short prompts stay in the decode steps, where they share the reads of the weights and need no second pass.

## Results

`new-document` on rank-pair with one rank of 7 threads, on three 8-core virtual machines, with both versions on each (8d74182). The
newer one also has faster kernels, which the first row shows.

| | 0.4.0 | By layer |
|---|---|---|
| 9,000 tokens on an idle group, s | 9.1, 7.2, 12.4 | 7.9, 6.6, 9.5 |
| Beside four sessions, s | 35.6, 34.3, 49.5 | 14.9, 12.6, 23.3 |
| Ratio of the two | 3.9, 4.7, 4.0 | 1.9, 1.9, 2.4 |
| Tokens/s of a session meanwhile | 28.9, 28.9, 21.2 | 26.1, 26.1, 26.0 |
| Longest gap, ms | 56, 57, 133 | 177, 132, 176 |

In 0.4.0 the sessions ended before the prefill did, which flatters it. The price is in the gaps: the p99 rose from about 40 ms to 124-159.

On narrow-96 a layer is short, and the gain is small. In `cold-prompts` (2 ranks, the same kind of machines), the longest first
token took 26.4, 18.7 and 19.9 s in 0.4.0, and 26.5, 16.9 and 14.4 s by layer.

## What failed

**Letting a short prompt double the step.** The p99 gap of `cold-prompts` was 79 to 85 ms, against 43 to 57 in 0.4.0. A burst now adds at
most 60%. That workload was not measured again.

**Steps of 400 ms on an idle group.** Credit that such a step had not used was spent just after a new request's first token: the
working day had gaps of 223 to 248 ms. Layers make short steps almost free, so they now take 50 ms, and the longest gap was 85 to 93 ms.

## Not tried

A chunk holds one prompt. Prompts of 321 to 1,000 tokens therefore get smaller chunks than several of them together could.
