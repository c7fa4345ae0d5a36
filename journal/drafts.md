# Drafts: where they are made, and which are verified

## Problem

One token per step cannot reach 25 tokens/s for 16 sessions. Version 0.4.0 had only prompt lookup, which gives 1.2 to 1.4 tokens per step on
new patent prose. It also refused every draft once a step of two or more sessions exceeded 36 ms, which is always so at the customer's load.

## What earlier experiments showed

SmolLM2-1.7B wrote 160 outputs about eight public patents, and acceptance was computed exactly at each position.

| Setting | Acceptance of SmolLM2-135M's argmax | Tokens per step from 1, 2 and 3 drafts | The same uniform as the sampler, 3 drafts | Shared Gumbel noise, 3 drafts |
|---|---|---|---|---|
| Greedy | 83% | 1.81, 2.46, 2.98 | | |
| Temperature 0.7, top-p 0.95, top-k 20 | 77% | 1.75, 2.31, 2.71 | 2.63 | 2.80 |
| Temperature 1 | 54% | 1.51, 1.76, 1.89 | 1.91 | 2.29 |

- Sharing the sampler's random number is no better than the argmax. Gumbel noise is, but it changes seeded output. It is **not built**.
- An adaptive length gave 14% more tokens from as many rows. The old rule's margin of 1.5 verified no draft at all once a draft cost 5 ms.
- Mixing the probabilities of lookup and a model gained nothing. Letting lookup extend a chain that it agrees with raised amended claims
  from 3.15 to 4.87 tokens per step.

## Where the drafter runs

| Option | Cost per step | Result |
|---|---|---|
| A separate short step after the leader has the tokens | Two hops: 2.4 ms on full-width's links | Not built |
| Tensor-parallel | Two all-reduces per layer and draft: 18 ms per draft for 30 layers at 300 us | Not built |
| **Whole, on the node that samples all rows of the session** | No message. That node knows the accepted tokens first, and its drafts return in its report | Chosen |

The MTP layer uses the same path, as a model of one layer whose input includes hidden states. The first design made it tensor-parallel, with its KV in the
model's pages. That would have touched the page hash, transfers, disk pages and standby copies, and no model with a trained MTP layer was available to show a gain.
The local form has two costs. By calculation a pass of GLM-5's layer reads about 0.9 GB on one node, two thirds of it the output head. And **the layer sees no
prompt**, because a cached prefix has no hidden states: its attention starts at the first generated token. How much acceptance that loses is unknown, and is the first
thing to measure with a real model.

A wrong drafter shows only as low acceptance. So one test compares proposals, after uneven steps and pauses, with a pass over the whole context, and another lets a model
draft for itself and expects every greedy draft to be accepted.

## The draft model's window

A draft model's prefill runs on one node, and the whole group waits for it. This is how often SmolLM2-135M predicts the next token of four patent descriptions, over 2,816
positions in runs of 256. It stands in for acceptance.

| Tokens before the run | 64 | 256 | 1,024 | 4,096 |
|---|---|---|---|---|
| Correct | 49.3% | 51.5% | 54.5% | 57.0% |

Four times the window gains about 5% in accuracy, so about 2% in tokens per step at one draft. The window therefore gets 0.6% of a step for each token that the reply may still
have (at most 400), divided among the sessions, within 48 to 1,024 tokens. That is about 1% of a reply's time. The first rule, four steps for each request, cost `patents-16` 0.4 to 2.1 ms per step. A context
grows to 2,048 tokens and then starts again from its window. The plan had been "the last few thousand tokens". By estimate, that would cost 16 sessions of SmolLM2 more than their drafts gain.

The prefill waits while a step has a prompt, whose first token it must not delay, and while the session copies text. Meanwhile the model drafts from the last 17 tokens, which fit its first pass.

## Which drafts are verified

- Confidence is calibrated in 8 bins for 3 classes of temperature, over all sessions, plus a shrunken deviation for each session. The first draft that a step did not verify is scored too, so
  that a pessimistic estimate can recover.
- All drafts are sorted by weighted probability over the predicted cost of their row, and the prefix with the highest predicted rate is taken. The search does not stop at the first loss,
  because expert reads grow less than linearly.
- A session's weight is its projected time per token to the 16th power, at least a fifth of the slowest session's, times the cost of its row.
- The depth of the next drafts follows from the same prices, the distribution of confidences and the measured time of a pass. If no depth pays, the model rests, and drafts for 16 steps in every 1,024 to measure again.
- While lookup's next draft is at least 80% likely, the model proposes nothing, so that an editing session does not pay for passes.

## The first measurement

full-width with full-width-draft on 32 Zen 5 cores, in run order. Without drafts, the slowest request of `patents-16` got 16.5 and 15.1 tokens/s, and the median 18.0 and 16.8.

| Run | Slowest | Median | Tokens and rows per step | Drafter's time in about 33 s |
|---|---|---|---|---|
| `patents-16`, directly after a restart | 14.1 | 17.7 | 1.75, 2.17 | 1.2 s |
| `patents-16` | 15.7 | 19.4 | 2.04, 2.77 | 1.4 s |
| `patents-16` | 17.0 | 20.2 | 2.16, 3.09 | 1.4 s |
| `patents-4`, three runs (30.6 without drafts) | 36.9, 39.1, 37.9 | 39.9, 42.5, 41.8 | 2.1-2.3, 3.0-3.4 | 0.5 s in 14 |

The slowest request was 16-20% below the median, against 8-10% without drafts. The first guess, that the fitted cost of a row was too low, was wrong.

## Why the slowest request was slow

A trace recorded every step of three runs: its rows, contexts, accepted drafts, and predicted and measured time. In two of the runs the draft counts were random.

| Suspect | Finding |
|---|---|
| The cost model | Not at fault. Its mean prediction was within 1% at each load |
| The workload | Half of the distance. Only 11 of the 33 s have all 16 sessions, and the median request runs partly outside them |
| **The weights** | The other half. The slowest request was the one with 62,000 tokens of context. Its row costs 2 to 3 times as much, so it got 1.59 tokens per step while the others got 1.9 |
| A late start | One follow-up turn had no drafts in its first 5 steps, because other prompts kept its context from being prefilled |
| Follow-up prompts | They take 7% of the time at the peak, from all requests alike. In the simulation, half or twice their time per step changed only the first tokens |
| The drafter | 1.5 ms of a step of 91 ms |

The steps fit `18 + 20 ln(1 + rows / 12) + 0.6 rows` ms, plus 3 ms for reading 290,000 tokens of KV, 10 ms for each row's attention over as many, and 5 ms from 28 rows on. The error is
5 to 8%. A simulation with these costs and 68% agreement gave the following means of 100 runs, half of them with random start times and lengths. It reproduces the measured rates within about 1 token/s.

| Policy | 16 sessions: slowest, median | 4 sessions |
|---|---|---|
| No drafts | 15.7, 17.3 | 31.7, 32.7 |
| Always 1 draft | 16.7, 19.6 | 39.1, 41.8 |
| Always 2 drafts | 16.2, 19.5 | 39.7, 44.0 |
| Equal weights, which maximize the total | 12.2, 21.6 | 36.0, 44.9 |
| Time per token so far, to the power 4 (the first rule) | 15.6, 20.1 | 39.0, 43.6 |
| The same to the power 8 | 16.7, 19.7 | 39.5, 42.7 |
| Exponential in the deficit of tokens | 17.5, 19.8 | 39.8, 42.9 |
| Projected over 256 more tokens, power 16 | 17.0, 19.8 | 39.6, 43.2 |
| **Projected to the output limit, at most 256 tokens, power 16** | 17.6, 19.8 | 40.1, 42.9 |
| The same with power 8, and 32 | 17.1 and 17.8 | 39.7 and 39.9 |
| The same, projected at the mean time instead of 0.9 of it | 17.5, 19.7 | 39.8, 42.5 |
| The same, and a session that is ahead may miss steps | 17.6, 19.8, with gaps of 263 ms | 40.1, 42.9 |
| The same with a drafter that takes no time | 17.9, 20.1 | 41.3, 44.3 |

The first rule was no better for the slowest request than no drafts. With the projection, the 12 slowest requests of a real `patents-16` run lay between 19.7 and 20.6 tokens/s, against 16.6 to 20.1 before. Other changes made
steps of equal load 5 to 12% faster between those two runs.

A later trace of 12 sessions showed that the longest context still got no draft until it was about 7% behind: a proportional controller needs an error to outweigh a dearer row. **Multiplying the weight by the cost of the row**
removes that error, and gained another 1.3% in the simulation.

The optimum is flat toward more drafts and steep toward fewer. With an earlier fit, a row cost that was 40% too low lost 0.3%, and one 50% too high lost 10%.

### Not built

| Idea | Why not |
|---|---|
| Send the tokens first, and draft during the report and the plan | The drafts must then reach all ranks, so it saves one hop: 1.2 ms on full-width, and 50 us on real cables. Confidences would come too late for the selection |
| Draft during the waits of the step | The next draft depends on the token that the step samples. With 16 sessions some guess is always wrong, and then the group waits for a pass as before |
| Split a pass over idle ranks | It adds at least two hops to a pass of 0.4 to 0.7 ms |
| Select drafts together with the rows of prompts, which have read most experts anyway | No gain in the simulation, and longer gaps |

## A real model

SmolLM2-1.7B (Q8_0) with SmolLM2-135M, on 8 ranks at 300 us. The first runs showed four faults that the generated models hide, because their passes take 0.5 ms and not 3 to 6.

| Fault | Change | Effect |
|---|---|---|
| The first use of a node's draft KV stalled a step for 270 ms | It is committed at load | No such stall in later traces |
| Sixteen sessions got 25.1 tokens/s, against 27.5 without drafts. Most steps ran a second pass of 4.5 ms for one or two chains | The depth follows from the expected gain over the distribution of confidences, against the probability that any session needs the pass | 27.0 against 25.4 in one group, and from 47 to 53 for four sessions. Other changes lay between the builds |
| Editing was 7 to 9% slower than with lookup alone, from prefills that it never used | No prefill until lookup has had no likely draft for 7 tokens | Mixed: see the figures below |
| The benchmark's first case overlapped the loading of standby copies | It waits for them | |

A wrong guess: steps seemed 2 to 4 ms slower after a pass, and a factor of 1.5 on the cost of a pass was tried. A control in the same group showed no such cost, and the factor changed nothing (27.1 against 27.0).
Equal weights raise the mean rate of 16 sessions by 3%, which is the price of favouring the slowest. A draft model in Q4_0 takes 2.4 ms per pass instead of 3.1, but is right less often: 67.2, 48.2 and 25.0 tokens/s for 1, 4 and 16
sessions against 65.0, 46.9 and 25.1, in one run each. That is within the noise, so it stays in Q8_0.

## Figures

All on 32 Zen 5 vCPUs with at most 0.4% steal, **one run each**, with a step trace compiled in.

full-width with full-width-draft, through the API with cached documents (`caldera bench workload patents-N`). The pair agrees on 68% of the tokens by construction. For 54% and 79%, an uncommitted change to the
sampler forbade or forced the drafted token at a random share of the positions, because the memory holds no second model. `generate-model --successor-logit` gives such models, but was not run.

| Workload | Agreement | Slowest | Median | Tokens and rows per step | Drafter's share of the time | Build |
|---|---|---|---|---|---|---|
| `patents-16` | 68% | 16.6 | 21.0 | 1.85, 2.37 | 0.9 s of 33 | The first weights |
| `patents-16` | 68% | 19.7 | 21.8 | 1.69, 2.10 | 0.9 s of 31 | Projected weights |
| `patents-4` | 68% | 44.5 | 46.5 | 2.18, 3.05 | 0.5 s of 13 | Projected weights |
| `patents-16` | 54% | 17.4 | 20.0 | 1.35, 1.68 | 0.8 s of 34 | And the depth rule |
| `patents-16` | 79% | 20.4 | 22.4 | 1.99, 2.35 | 0.9 s of 30 | And the depth rule |
| `patents-12` | 68% | 20.9 | 25.8 | 1.70, 2.09 | 0.6 s of 26 | And the depth rule |
| `patents-9` | 68% | 23.3 | 25.9 | 1.68, 2.03 | 0.6 s of 25 | All changes |
| `patents-8` | 68% | 24.3 | 28.2 | 1.85, 2.36 | 0.7 s of 23 | All changes |
| `patents-4` | 79% | 44.1 | 45.2 | 2.59, 3.41 | 0.5 s of 13 | All changes |

In the last three runs and the one at 79% before them, steps of equal load took 12 to 20% longer than in the second and third. No control separates the host from the build. Eight sessions missed 25 tokens/s
by 3%, and the simulation gives 26.7 for eight and 24.9 for nine. The one run of four sessions at 54% timed out.

SmolLM2-1.7B (Q8_0) with SmolLM2-135M on 8 ranks, from `tools/measure_speculation.py --quantize q8_0 --link-gbps 80 --link-latency-us N --max-tokens 96 --seed 101 --document PATENT`. These prompts and this
patent were not used for tuning. Cells are the tokens/s of one session without speculation, with prompt lookup, and with the draft model too. The replies were identical.

| Sessions | Task | 300 us, before the editing rule | 50 us, all changes |
|---|---|---|---|
| 1 | Writing, greedy | 40.1, 46.6, 74.8 | 72.2, 80.4, 98.7 |
| 1 | Writing, temperature 0.7 | 41.1, 43.4, 63.2 | 70.8, 79.8, 87.3 |
| 1 | Editing | 41.8, 339.7, 315.3 | 71.1, 407.0, 385.6 |
| 4 | Writing, greedy | 38.5, 41.5, 50.6 | 56.1, 59.0, 67.6 |
| 4 | Writing, temperature 0.7 | 39.2, 40.4, 50.5 | 50.2, 66.6, 60.9 |
| 4 | Editing | 38.1, 130.4, 119.3 | 43.9, 131.8, 134.3 |
| 16 | Writing, greedy | 25.4, 26.2, 27.9 | 25.9, 30.6, 28.4 |
| 16 | Writing, temperature 0.7 | 23.6, 26.4, 25.9 | 27.6, 28.8, 30.0 |
| 16 | Editing | 25.2, 41.1, 37.3 | 23.7, 41.3, 43.2 |

No case is slower than without speculation. At 50 us the draft model is 5 to 9% behind lookup alone in three cases. Single runs vary by about as much: the greedy and the sampled case without speculation do the same work, and differ by up to 12%.
A second, slower run at 300 us with all changes timed out after lookup and model had given 34.6 and 58.0 for one greedy session, 29.9 and 46.5 for four, and 218.6 and 255.4 for one editing session. A first run at 50 us had 4.8% steal and is discarded.

## The prompt of an MTP layer

In Transformers, the tiny `glm4_moe` and `deepseek_v3` layers ran over 256 positions after a prompt of 256, with and without the prompt's hidden states. This is how often the most likely token was the same.

| Prompt states kept | 0 | 16 | 64 |
|---|---|---|---|
| `glm4_moe` | 35% | 40% | 48% |
| `deepseek_v3` | 35% | 38% | 46% |

The weights are random, so attention is diffuse and the logits have no clear maximum. The figures show that the prompt matters, but not how much for a trained layer, whose input state already summarizes it. The prompt's last states are not
cheap to get: the last layer computes only KV for prompt rows, a cached prefix has none, and the drafting node is chosen after the first token. They are **not built** until a trained layer shows the loss.

## On the final code

The [headline runs](measurements-0.5.0.md#rates-at-the-real-width-at-commit-f09fee2) are of f09fee2. In the same group, `patents-8` gave 30.3 and 30.0 tokens/s, and `patents-10` 27.3.
Eleven to fifteen sessions were not run on it.

Two models with other successor logits ran on 32 AVX2 vCPUs, once each, with at most 0.2% steal. The control is the second model without a drafter. The tokens were not compared with the reference.

| Workload | Logit | First draft accepted | Slowest | Median | Tokens and rows per step | Longest gap, ms | Latest first token, s |
|---|---|---|---|---|---|---|---|
| `patents-16` | Control | | 7.63 | 8.51 | 1.00, 1.01 | 229 | 1.34 |
| | 19.9 | 52% | 7.51 | 7.92 | 1.07, 1.14 | 227 | 1.73 |
| | 23.6 | 80% | 9.80 | 10.75 | 2.18, 2.60 | 269 | 2.42 |
| `patents-4` | Control | | 18.89 | 19.47 | 1.00, 1.00 | 163 | 0.56 |
| | 19.9 | 58% | 18.51 | 19.80 | 1.54, 1.94 | 254 | 0.73 |
| | 23.6 | 81% | 22.90 | 24.21 | 2.41, 3.00 | 241 | 0.85 |

With AVX2 a row costs more, so an agreement near 55% gains nothing, and at 16 sessions the policy verifies almost no draft. Three of the runs with drafts exceed 250 ms for a gap or 1.5 s for a first token.

SmolLM2-1.7B ran again on the Zen 5 machine, in three alternating rounds with new prompts (seed 4177). One greedy session at 300 us gave 46.6, 44.6 and 46.3 tokens/s without drafts,
46.9, 48.0 and 50.9 with lookup, and 74.6, 69.3 and 70.7 with the model: 1.53 and 1.47 times. At 50 us, the model's rate over that of lookup alone was, by round:

| Sessions | Greedy | Temperature 0.7 |
|---|---|---|
| 4 | 1.07, 1.03, 1.01 | 0.96, 0.95, 1.13 |
| 16 | 1.03, 0.99, 1.00 | 1.03, 1.03, 1.06 |

## Other requests, and the prompt of the MTP layer

Prompt lookup now also searches the uncached tokens of requests that had ended before this one arrived, for the same owner and cache scope.
Identical requests are left out, because a repeated benchmark would otherwise copy its own reply. **Its gain on a real model is not measured.**
Without it, SmolLM2-360M gave 1.11 and 1.09 tokens per step for two sets of ten writing prompts at temperature 0.7, and 1.24 for ten greedy ones.

The step of a first token now samples up to 15 more prompt rows, whose hidden states start the MTP layer's context. No trained layer was
available, so neither that gain nor the cost to the first token is measured.

## The selection follows changed costs too slowly

A closed loop of the selection and the cost model ran 16 sessions at 68% agreement, with the step times of the fit above and 12% noise.
Cells are the total rate of 300 steps, in percent of a selection that knows the true costs, as means of 12 seeds. Except in the first
column, the model had been fitted to 600 steps of the original costs. None of the variants is built.

| Cost model | New process | All costs 0.7 times | Fixed cost 4 times, rows 0.3 times | Mean of 14 cases |
|---|---|---|---|---|
| Current | 96.9 | 86.3 | 79.1 | 94.1 |
| 64 sweeps instead of 8 | 97.1 | 86.1 | 78.6 | 94.2 |
| Exploration every 8 steps | 96.6 | 87.8 | 83.6 | 94.3 |
| Exploration of fewer drafts too | 96.8 | 87.2 | 76.6 | 94.3 |
| Samples divided by the correction to the power 0.9 | 96.2 | 92.3 | 87.7 | 94.7 |
| The fit keeps one sample's weight when the correction leaves 0.9 to 1.1 | 96.9 | 95.7 | 97.6 | 97.1 |
| The same with 16 samples' weight | 96.9 | 88.5 | 96.7 | 95.7 |

So a new process finds its costs, but old samples mislead it after a change. Forgetting them also forgets what prompt rows cost, which bounds
the gaps, and one stalled step would trigger it. That has to be measured first. The model [now tracks the machines' speed](served-step.md#the-cost-model-mistook-the-machines-speed-for-the-cost-of-rows) instead.
