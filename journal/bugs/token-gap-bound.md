# Prefill lengthened gaps beyond the stated limit

**Found by** a model that compared the documents. The architecture page said that prefill lengthens a gap to at most
200 ms, or by a fifth if that is more. The performance page reports 210 ms, and over 250 ms on separate machines.

**Wrong guess.** The first answer blamed only prediction error, and changed only the manual. A sweep of the scheduler's
simulation then exceeded the limit in 28 of 32 cases, without any noise. Decode steps of 160 ms had gaps of 375 ms.

| Cause | Fix |
|---|---|
| The first chunk's cost model is a guess, so it ran all layers in one step | Until a chunk has confirmed the model, its first layer runs alone and predicts the others |
| A chunk's step and the short prompts of the next step each took a whole pause | They share one. If that shortens the prompts' part, the next pause is theirs |
| Above steps of 250 ms, the pause was the step less 200 ms | It is a fifth of the step |
| Short prompts got 16 rows whatever those cost | They get the rows that fit, and at least one in every second step |
| The plan filled the whole pause | It fills 90% |

**Cost.** Beside decode steps of over 250 ms, prefill gets at most a sixth of the time. Where rows are slow, short
prompts wait longer: in the simulation, 300 tokens beside a document and steps of 160 ms took 1.4 s at 0.4 ms a row, and
5.8 s at 2 ms. The benchmarks were not run again.

**What remains.** A step is sized from a prediction, and its collectives cannot be interrupted without discarding it. If
the same rows take longer than before, no rule that sizes the step in advance holds the limit. One row of a prompt can
also exceed the pause, while a prompt must progress. In the sweep, the longest gap is now 16% above its limit, for rows
of up to 2 ms.

**A failed attempt.** Planning only 9% of the pause, instead of 90%, held the limit when rows became ten times slower: the gap was 196 ms instead of 854 ms
in the simulation. But a document beside 15 streams then took 13.8 times as long as alone, instead of 4.2, and a greater slowdown would exceed the limit again.

**Tests.** `long_and_short_prompts_together_lengthen_a_gap_to_200_ms_or_by_a_fifth` and
`known_issue_gap_stays_within_its_limit_when_prefill_becomes_slower_than_predicted`, in
`crates/engine/src/scheduler/tests/timing.rs`.

The first one allows 20% of prediction error, in under a tenth of the gaps. Before the fix, its cases had gaps of up to
nearly three times the limit.

A model that tested this fix found that scored prompts were bounded only by `min_tokens_per_s`. They now get the same
pause, which `scored_prompt_keeps_the_gap_limit_under_a_low_rate_floor` tests.

It also noticed that only a chunk of over 64 rows confirmed the cost model. Under a lower row limit, every chunk ran its first
layer alone. A chunk of over half the limit now suffices. Without that, `chunks_of_64_rows_confirm_the_cost_model` counted 100
pauses in 100 chunks.

`known_issue_gap_stays_within_its_limit_when_one_row_exceeds_the_pause` shows the other remaining case.
