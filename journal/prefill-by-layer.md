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

On narrow-96 a layer is short, and the gain is small or none (see also below). In `cold-prompts` (2 ranks, the same kind of machines), the longest first
token took 26.4, 18.7 and 19.9 s in 0.4.0, and 26.5, 16.9 and 14.4 s by layer.

## What failed

**Letting a short prompt double the step.** The p99 gap of `cold-prompts` was 79 to 85 ms, against 43 to 57 in 0.4.0. A burst was cut to
60%, but that was a wrong guess at the cause: with KV on disk added, the p99 was 107 to 129 ms.

**Committing KV memory at once in a chunk step.** This was the larger cause. A rank commits memory gradually only while requests decode, and it
recognized that by the sampled rows, of which a chunk has none. A chunk that follows a decode step now counts as decoding.

**A burst in place of the share, and of half a second in all.** The follow-ups of `drafting` arrive together, used it up, and took up to 4.1 to 6.9 s,
against 1.7 to 2.8 in 0.4.0. A burst now comes on top of the share, and may take 1.5 s.

Both changes were measured together, on narrow-96 with 2 ranks and three 8-core virtual machines. The last two rows are from minutes later, and
the last is from two of the machines.

| | `cold-prompts`: p99 gap, ms | Longest first token, s | `drafting`: p99 gap, ms | Longest first token, s | Slowest request, tokens/s |
|---|---|---|---|---|---|
| 0.4.0 | 43, 66, 66 | 9.7, 27.4, 31.6 | 65, 92, 93 | 1.7, 2.7, 2.8 | 22.4, 17.3, 15.4 |
| Before (7d51b57) | 129, 107, 118 | 18.9, 28.0, 44.3 | 61, 75, 88 | 4.1, 6.3, 6.9 | 22.3, 21.9, 17.9 |
| After (9487752) | 89, 88, 88 | 24.1, 28.5, 36.2 | 76, 79, 107 | 2.7, 3.3, 3.9 | 20.4, 19.5, 13.8 |
| After, with `--kv-disk 0` | 57, 63 | 17.4, 23.5 | 68, 71 | 0.9, 2.2 | 22.8, 19.8 |

So on a thin model prefill by layer gains nothing, and with KV on disk these workloads are still worse than in 0.4.0. With 2 ranks
a page is 1 MiB and has one holder, so each is also sent to the other disk, and one spare core does all the writing.

**Steps of 400 ms on an idle group.** Credit that such a step had not used was spent just after a new request's first token: the
working day had gaps of 223 to 248 ms. Layers make short steps almost free, so they now take 50 ms, and the longest gap was 85 to 93 ms.

**A pause as long as the decode step.** That was the limit wherever a step took over 100 ms, as 16 sessions with drafts do. It gave gaps of 364 ms.

**Short prompts in steps of 60% more.** During `patents-16` without drafts, a follow-up took 3.4 to 4.5 steps and cost the other streams 98 to 124 ms, which is a tenth of their time. Each
step read most of its experts again. By a fit of step times to rows, one step costs about 80 ms, so rows that share reads now get one long step. That was measured only on wide-moe with 8 KV heads,
2 ranks and 8 vCPUs, for 16 sessions with short contexts. A follow-up cost the others 96, 83 and 84 ms in 2.4 to 2.8 steps before, and 63 and 61 ms in 1.2 to 1.4 steps after. The second binary also had
faster kernels. The first threshold for shared reads, a ratio of 1.8 between 64 and 32 rows, was about the true ratio, so it often did not apply.

## Not tried

A chunk held one prompt. [shared-chunks.md](shared-chunks.md) measures chunks with several.

## The resulting rules

A **short prompt** has at most 320 uncached tokens. It takes a slot, and its rows join the decode steps. Beyond their
share of the time, they may add 60% of the decode time to a step, for up to 3 s in all, so that a follow-up turn
starts at once. If their rows share the reads of experts, they may fill three quarters of the pause below instead.

A **long prompt** needs no slot until its first token. It is computed in chunks of up to `max_prefill_tokens` (2,048)
tokens, or 1,024 for a model without experts, and a chunk passes a few stages between two decode steps, or
[in their waits](background-prefill.md). So each weight is read once per chunk. A pause for prefill is at most the difference
between the decode step and 200 ms, or half of the step if that is more. While nothing decodes, a new request waits for 8
layers of a chunk, within 50 ms and 1 s.

| Rate of decode alone | Time for prefill |
|---|---|
| Above `min_tokens_per_s` | All that keeps the slowest request at that rate, and at least a tenth of the decode time |
| Half of it or less | A third of the decode time for each owner with a prompt, or more beside fewer than three requests, up to twice the decode time |
| In between | It rises linearly from the tenth to that share |

The tenth applies for each of up to two owners with a prompt. An owner with several long interactive prompts counts as 1.5 owners.
