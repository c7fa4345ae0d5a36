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

Four times the window gains about 5% in accuracy, so about 2% in tokens per step at one draft. The window is therefore worth about 2% of a short request's time. The scheduler gives
it the time of four steps, divided among the sessions, within 64 to 1,024 tokens. A context grows to 2,048 tokens and then starts again from its window. The plan had been "the last few
thousand tokens". By estimate, that would cost 16 sessions of SmolLM2 more than their drafts gain.

## Which drafts are verified

- Confidence is calibrated in 8 bins for 3 classes of temperature, over all sessions, plus a shrunken deviation for each session. The first draft that a step did not verify is scored too, so
  that a pessimistic estimate can recover.
- All drafts are sorted by weighted probability over the predicted cost of their row, and the prefix with the highest predicted rate is taken. The search does not stop at the first loss,
  because expert reads grow less than linearly.
- A session's weight is its time per token, relative to the mean, to the fourth power.
- The depth of the next drafts follows from the same prices and the measured time of a pass. If no depth pays, the model rests, and drafts for 16 steps in every 1,024 to measure again.
- While lookup's next draft is at least 80% likely, the model proposes nothing, so that an editing session does not pay for passes.

## First measurement, not yet tuned

full-width with full-width-draft on 32 Zen 5 cores, in run order. Without drafts, the slowest request of `patents-16` got 16.5 and 15.1 tokens/s, and the median 18.0 and 16.8.

| Run | Slowest | Median | Tokens and rows per step | Drafter's time in about 33 s |
|---|---|---|---|---|
| `patents-16`, directly after a restart | 14.1 | 17.7 | 1.75, 2.17 | 1.2 s |
| `patents-16` | 15.7 | 19.4 | 2.04, 2.77 | 1.4 s |
| `patents-16` | 17.0 | 20.2 | 2.16, 3.09 | 1.4 s |
| `patents-4`, three runs (30.6 without drafts) | 36.9, 39.1, 37.9 | 39.9, 42.5, 41.8 | 2.1-2.3, 3.0-3.4 | 0.5 s in 14 |

**The weights do not close the distance between the slowest and the median request**: it is 16-20% with drafts, and 8-10% without. The policy also verifies up to two drafts per session, where the
prototype's step times made one as good as three, so the fitted cost of a row may be too low. Neither was examined. The next experiment is a fixed count of 0, 1 and 2 drafts against the policy,
and the exponents 0, 4 and 8, within one running group. An attempt at it failed: the host had only AVX2, and the warm-up used the whole time limit.
