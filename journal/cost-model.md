# One description of work for three cost models

## Problem

Three models predict the time of a step, and each counted the same things in its own way.

| | Choice of a layout | Scheduler | `caldera plan` |
|---|---|---|---|
| Bytes of a weight | 0.5625 | 0.5 | From the tensor |
| Projections | Q and the output | An approximate count | Every tensor, by its split |
| KV | 1.25 bytes a value, without windows | 1 byte a value | From the page layout |
| Selected experts | A rational approximation | Uniform routing | Skewed routing |
| Reads with arithmetic | The longer, plus half of the shorter | Separate coefficients | The Euclidean norm |

A new layer kind would have needed three descriptions, and a model with 16-bit weights was priced as a 4-bit one by two.

## Decision

The module `cost` of the model crate has the description of `caldera plan`, since that one was
[fitted to the most measurements](capacity-model.md). `LayerWork` counts bytes and multiply-adds from the checkpoint's
headers, `MachineRates` turns them into time, and `RoutingModel` counts the selected experts.

Each user keeps only its own question. The layout knows what overlaps what. The scheduler derives the bounds and the start
of its online fit. `caldera plan` adds kernel calls, cache spills and skew.

The layout still assumes fixed rates for a thread. Rates that are measured at load differ between ranks, so they need the
layout in the plan first, and new measurements of its choices.

## Effect on the layouts

The grid has 660 cases for each shape: 2 to 8 ranks, 1 to 94 threads, latencies of 5 to 1,200 us, and batches of 1 to
2,048 rows. The loss is the time that the **old** model predicts for the new choice, over its own choice. These are
calculations; no layout was timed.

| GB/s and GMAC/s of a thread | Changed choices on full-width | Largest loss |
|---|---|---|
| 8.2, 105: about the old 8 and 100 | 37 | 2.6% |
| **7.6, 115** | 23 | 1.8% |
| 8.0, 130 | 28 | 2.3% |
| 7.0, 125 | 22 | 4.6% |
| 6.5, 115 | 16 | 4.6% |

With the chosen rates, 3 to 33 choices change on each of seven shapes. The mean loss is at most 0.03%, and the largest 2.2%.
The largest losses are chunks that now get two micro-batches. On eight ranks with three threads, narrow-96 and wide-moe
keep every choice. Full-width now divides chunks of 2,048 rows on fast links, which the old model priced within 0.3% of
one micro-batch. The measured choices in `tests/layout.rs` hold.

One constant for all activations was a wrong guess: with it, 12 choices of narrow-96 changed instead of 7, with losses of
up to 2.3% instead of 0.6%. A norm keeps its factor of 1.3.

Models with 8-bit or float weights now get layouts for their real size. The old model cannot judge those.

### A changed choice that was slower

The calculated losses were too low. `bench layer` showed that one rank with 28 threads now divided a chunk of 1,024 rows
on fast links, which took 50.6 ms a layer on Zen 3, against 47.0 undivided. The Euclidean norm nearly hides the second
read of the experts behind their arithmetic, so the credit for absorbed skew, fitted with the old formula, was too large.
That credit was refitted on 768 prefill cases of six shapes on 8 ranks, against the choices of 0.6.0:

| `ABSORBED_SKEW_FRACTION` | Newly divided | No longer divided | The slower case |
|---|---|---|---|
| 0.04 | 34 | 8 | Divided |
| 0.03 | 21 | 11 | Undivided |
| **0.02** | 6 | 20 | Undivided |
| 0.015 | 2 | 33 | Undivided |

The 26 remaining differences were not timed. One is a chunk of 512 rows on `full-width` with 3 threads and slow links,
which is undivided with every value. The figures of the other sections were calculated with 0.04.

## Effect on `caldera plan`

In 36 cases of six shapes, three machines and two latencies, the median step time is unchanged, and the largest change is
0.6%. First-token times change by at most 2.4%. The causes are the layout's estimate of the wait and a few changed layouts.
