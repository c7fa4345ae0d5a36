# Expedited prompts

## Problem

In 0.8.0 an owner's prompt got a tenth to a third of the decode time, whatever its length. These runs were on `narrow-96` with 2 ranks, on 4 cores of a busy machine.

| Prompts that arrive together, beside 16 sessions | Last first token, idle, s | Beside the sessions, s | Sessions' remaining rate |
|---|---|---|---|
| 1 tool result of 1,000 to 3,000 tokens | 1.8 to 2.0 | 8.4 to 9.3 | 72% |
| 10 of them | 22 | 71 | 62% |
| 2 documents of 9,000 tokens (4 layers, `min_tokens_per_s = 1000`) | 1.4 | 5.2 | 67% |
| 20 of them | 14 | 23 | 29% |

A prompt's rows cost the streams the same seconds whenever they run, unless the streams end first. So a small share protects the streams' momentary rate, but hardly their
completion times, while an agent waits several times as long in every turn.

## Options

| Option | Assessment |
|---|---|
| A greater share for all prompts | One owner's endless prompts would take most of everyone's rate for ever |
| A controller that computes the share from a deadline and the predicted work | Not built. It depends on the cost model, which starts at six times its lower bounds, and its share is constant when all goes well |
| A constant share of two thirds, with credit | Chosen. It is a deadline of 1.5 times the idle time. A step of 25 ms then gives gaps of 75 ms, not 200 |
| Longer gaps for such prompts | Not built. The limit of 200 ms is a promise. So beside steps over 67 ms the share is less than two thirds, and a third from 133 ms on |
| Strict priority for follow-ups | Not built. The follow-ups of many owners would starve a document. They get more weight in the fair queue instead |

**Two things failed.** A larger share exposed a wrong prediction: the first step of a chunk that was larger than any before took 163 ms instead of 94. Such a chunk now runs its
first layer alone. And with weights only in the order, but not in the virtual time, a new prompt passed three interrupted streams after 8,000 of their 36,000 rows.

## Simulation

`scheduler/tests/expedite.rs` has 16 streams with steps of 42 ms. One prompt of 1,000 or 4,000 tokens, and ten of 1,000 to 3,000, take 1.53, 1.52 and 1.46 times their idle time.

`run_agents` has [four agents of one owner](shared-chunks.md#simulation), whose 24 results exceed the credit. Cells are means of three seeds.

| Fixed part of a step | Latest first token before, s | Now | Slowest reply before, tokens/s | Now |
|---|---|---|---|---|
| 30 ms | 39.0 | 16.8 | 22.4 | 13.9 |
| 150 ms | 45 | 42 | 4.1 | 4.0 |

**A short reply that overlaps the prompts of others pays for the gain.** Its 115 tokens take 3 s longer, and the latest turn starts 22 s sooner.

## Live

Only overloaded cores were measured, where 16 sessions on `narrow-96` had steps of 125 and 180 ms. One tool result then took 2.7 and 3.1 times its idle time, and the sessions kept 67% and 77% of their rate.
**The limit on gaps, not the credit, decides at such steps.** The gain on `tool-results` and the cost to `peak-16` have not been measured.

## The resulting rules

- A prompt of up to 4,096 uncached tokens is expedited when its prefill starts, if its owner has credit. One of up to 320 is expedited only once it has waited 1 s.
  An interrupted stream is always expedited, and a batch prompt only beside batch streams.
- Meanwhile prefill gets twice the decode time, within the limit on gaps, and drafts lengthen a step only to 67 ms.
- An owner may owe the predicted time of four such prompts. The indebted owners repay with the ordinary share of prefill time, or with all time while nothing decodes.
- Among long prompts, a follow-up has the weight 4 and an interrupted stream 32. Among short ones, interrupted streams go first, and follow-ups precede the new prompts of owners with equally many slots.
