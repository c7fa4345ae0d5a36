# Where a served step of `peak-16` spends its time

## Problem

`peak-16` with drafts has a target of 1.3 times the rate of 0.6.0 (2a31ae3). **ba558832 misses it**, with either KV type.

These are tokens/s of the slowest request, in alternating runs on 32 AVX2 vCPUs. The model is `full-width` with two layers, on a mesh of 8 ranks
with 1,200 µs and 3.333 Gbps. The drafter is `full-width-draft`, whose agreement is 68% by construction for four layers, and was not measured for two.

| KV type of ba558832 | 0.6.0 | ba558832 | Ratio of medians | Gaps over 250 ms |
|---|---|---|---|---|
| `k12v8`, the default | 15.5, 16.3, 15.6 | 15.0, 15.3, 15.9 | 0.98 | One in each version |
| `all8` | 16.07, 16.96, 15.60 | 16.67, 16.05, 16.60 | 1.03 | Up to 354 ms in the first run of ba558832 |

The ranges overlap, so neither ratio shows a change. The second series had fresh seeds, no errors, first tokens within 0.83 s and at most 0.3% steal.
Its first warm-up, which prefills the documents, took 149 s against 202. After each run with `all8`, the second turns of the four shortest documents
(1,472 tokens) equalled the reference. The other 28 records, including the longest, were not checked.

## Profile

A temporary trace recorded every step on every rank, with **four** layers on the host of the second series. Replies had a third of their length. The documents' KV was
copied from one computed chunk, so no token was compared with the reference. Each column is one run, and has the mean ms of 71 to 90 steps without prompt rows at the peak.

| Part | `k12v8`, mesh | `all8`, mesh | `all8`, `cliques` |
|---|---|---|---|
| Rows; tokens | 33.2; 26.6 | 29.1; 24.6 | 30.8; 25.4 |
| **Step** | **185.0** | **171.6** | **190.4** |
| Planning, scrubbing, page operations and applying the outcome | 0.7 | 0.9 | 0.8 |
| Broadcast of the plan | 1.5 | 1.7 | 2.7 |
| Forward pass, until the first rank ends | 174.7 | 161.4 | 176.0 |
| Until the last rank ends | 2.3 | 2.2 | 2.6 |
| Exchange of logits, and sampling | 2.0 | 1.9 | 3.8 |
| Drafter | 2.6 | 2.3 | 2.2 |
| Gather of the reports | 1.2 | 1.2 | 2.3 |

These are the parts of the forward pass on the mean rank, with two micro-batches and without scattered rows. The first column covers the 48 steps
with that layout, which had about 31 rows and took 179.9 ms.

| Part | `k12v8`, mesh | `all8`, mesh | `all8`, `cliques` |
|---|---|---|---|
| Experts; their MB | 85.0; 1,266 | 84.7; 1,225 | 91.6; 1,265 |
| Attention | 37.5 | 26.3 | 29.0 |
| Projections | 11.9 | 12.1 | 12.6 |
| Router and norms | 8.3 | 8.5 | 9.2 |
| Output head | 4.2 | 4.2 | 4.7 |
| Collectives | 24.1 | 27.1 | 31.2 |
| Of those: CPU time, latency and skew | 13.9, 3.3, 2.3 | 13.9, 4.2, 4.2 | 15.4, 9.8, 1.4 |

**Wrong guess: the hops outside the layers and the serial drafter are large losses.** Everything outside the forward pass takes 8 ms on the mesh and 12 on
`cliques`, or 4 to 6% of a step. The target needs a step that is 21% shorter. The experts take half of it, at about 115 GB/s for all ranks together, where [a plain read](expert-roofline.md#roofline) reaches 121.
The token sync runs outside the step and was not timed. No host with AVX-512 was traced.

**Wrong guess: the layout is chosen badly.** A further run with `all8` on the mesh chose a layout at random for each step. Cells are median ms of 14 to 17 steps of about 32 rows.

| | Without scattered rows | With them |
|---|---|---|
| One micro-batch | 165 | 162 |
| Two, with joint experts | 165 | 166 |

## Follow-up prompts

Prompt rows were in 38 to 47% of the steps at the peak, but only 21 to 23 in each. Those steps took 209 to 221 ms, and their excess over the other steps was 6 to 8% of
the time. The shortened replies overstate both shares, by calculation three times.

**With four layers on this host, the traced runs exceed both latency targets.** The latest first token took 3.3 to 7.3 s instead of 1.5, and the longest gap 257 to 284 ms instead of 250.
The three longest steps of each column all had prompt rows. [The simulation](#first-tokens) shows the causes.

The slowest request was 7 to 12% below the median. In all three columns it was a first turn with a short document, of 1,500 or 4,100 tokens. The cause was not found.

## A simulation of the scheduler

`scheduler/tests/peak.rs` runs the real scheduler, cost model and calibration on a load like `peak-16`, with random start times and lengths. A step takes the time of
[an earlier fit](drafts.md#why-the-slowest-request-was-slow) for AVX-512, or of the profile above for AVX2, with 8% noise. It reproduces the measured runs: 17.1 tokens/s with
AVX-512, and with AVX2 31 rows in a step, about 20 prompt rows beside them, a first token after 6 s and a gap of 270 ms. **All figures below are simulated.**

### First tokens

Cells are means of 20 seeds that were not used for tuning. The first four columns are for AVX2.

| Change | Latest first token of the first turns and of the second ones, s | Longest gap, ms | Slowest rate | The same from the submission | Slowest rate, AVX-512 |
|---|---|---|---|---|---|
| None | 5.99, 2.91 | 270 | 8.42 | 7.66 | 17.10 |
| No drafts | 5.13, 2.38 | 224 | 7.84 | 7.36 | 15.62 |
| (a) Prompts that would need over 0.6 s get the drafts' time | 5.43, 1.86 | 261 | 8.31 | 7.65 | 17.08 |
| (b) A burst credit of 3 s instead of 1.5 | 5.95, 2.81 | 268 | 8.43 | 7.66 | 17.10 |
| (c) Beside prompts, drafts end at 150 ms or 1.25 times, instead of 160 or 1.4 | 5.99, 2.94 | 265 | 8.39 | 7.63 | 17.10 |
| **(a), (b) and (c)** | 4.15, 2.10 | 249 | 8.25 | 7.78 | 17.08 |

**Wrong guess: the drafts cause the wait.** It is 5 s without them. The 16 first turns arrive within 2 s with about 750 rows of 2.5 to 3 ms each, and the gap limit leaves them
at most half of a step. (a) alone spends the burst credit half-way, and (b) alone has no room to spend it. Together they cost the slowest rate 2% with AVX2, partly because a
request that starts sooner has more of the other prompts inside its measured time. The rest of the wait is a known issue.

These options ran on the 20 tuning seeds, where the unchanged scheduler had 6.06 and 3.11 s, 267 ms, 8.42 and 17.04.

| Option | First tokens, s | Gap, ms | Rate: AVX2, AVX-512 | Why not |
|---|---|---|---|---|
| No drafts in any step with a prompt | 5.18, 2.22 | 230 | 8.13, 16.76 | The prompts' time does not grow |
| Prompts first, and drafts in the rest | 5.18, 2.24 | 229 | 8.14, 16.79 | The same |
| The same in steps of 200, 215 and 225 ms, without a limit of credit | 3.98, 3.70, 3.51 | 233, 247, 258 | 8.20, 16.97 at 215 | Continuous prompts could break the rate floor |
| Steps of 215 ms with the oldest prompt first | 3.37, 1.86 | 251 | 8.22, 16.97 | The same, and it ignores the owners' shares |
| Drafts selected again after the prompts, in the same limits | 5.43, 2.33 | 238 | 8.28, 17.02 | Prompts then pay for the first reads of experts: 1.19 s instead of 0.84 with AVX-512 |

### Draft selection is at a flat optimum

No parameter gains more than 0.4% for the slowest request, so none changed. Cells are its rate with AVX-512 and AVX2 on the tuning seeds.

| Option | Rates |
|---|---|
| Unchanged, with 31 rows | 17.04, 8.42 |
| Fewer drafts: 17 and 25 rows | 15.82, 8.19 |
| More drafts: 40 and 34 rows | 16.92, 8.40 |
| Steps of up to 2.2 times the time without drafts, instead of 1.8 | 17.04, 8.42 |
| A weight exponent of 32, and of 64 | 16.97, 8.36; 16.78, 8.29 |
| A least weight of 0.05 | 17.04, 8.42 |
| Projection at 0.8 and at 1.0 times the mean time | 17.00, 8.45; 16.85, 8.34 |
| Projection over 128 and 512 tokens | 17.03, 8.39; 17.04, 8.41 |
| The row's cost in the weight to the power 0.5, and 1.3 | 17.01, 8.42; 17.00, 8.40 |
| The true routing skew in the cost model | 17.07, 8.43 |
| Exploration every 8 and every 1,000 steps | 17.02, 8.42; 17.05, 8.43 |
| 64 sweeps of the fit | 17.06, 8.42 |

A second draft for every session adds 27% to the tokens. By calculation from the profile, it adds 18 ms of expert reads, 20 of attention and 19 of projections, router and collectives,
which is 32% of the step. So cheap rows in the experts alone do not make more drafts pay. The slowest request is 5% below the median, which bounds any gain from other weights.

### The cost model mistook the machines' speed for the cost of rows

The 21% that [an earlier simulation](drafts.md#the-selection-follows-changed-costs-too-slowly) showed exist only after a change of the costs. The row count hardly varies at the peak.
When all steps become faster, the fit explains that by whatever distinguishes the latest steps. If that is a few more rows, rows seem cheap, and the selection adds more. The model now
divides each sample by a common `slowdown`, which follows a tenth of each error once the fit has 200 steps. Cells are the slowest rate and the rows of a step, on 20 fresh seeds.

| After one run of the load | AVX-512, before | Now | AVX2, before | Now |
|---|---|---|---|---|
| A new process, for comparison | 17.08, 31 | 17.09, 31 | 8.25, 31 | 8.25, 31 |
| All costs 0.7 times | 22.75, 41 | 24.47, 32 | 10.27, 49 | 11.66, 37 |
| All costs 1.4 times | 12.09, 31 | 12.12, 31 | 5.89, 31 | 5.88, 31 |
| Fixed cost 4 times, the others 0.3 times | 18.76, 39 | 18.46, 37 | 11.75, 52 | 11.87, 41 |
| A drift of 10%, with periods of 7 to 130 s | 16.87, 31 | 16.88, 31 | 8.15, 35 | 8.15, 33 |

| Option, on tuning seeds | Result |
|---|---|
| Forget a fifth of the fit in each step while its mean error exceeds 10% | 10.95 against 10.42 at 0.7 times, but gaps of 403 ms instead of 357 at 1.4 times: it forgets the prompts' costs |
| The slowdown from the first step on | 11.96 at 0.7 times, but a new process with a large fixed cost learns it later: 16.3 against 19.0, in 10 noisy seeds |
| A smoothing of 0.25 | It follows the load too: 11.05 against 11.83 after the change of the fixed cost |
| A smoothing of 0.05 | 11.43 against 11.68 at 0.7 times |
