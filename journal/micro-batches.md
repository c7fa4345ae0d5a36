# Micro-batches, joint experts and the choice of a layout

## Problem

A third of a full-width step was waiting. [The prototype](overlap-prototype.md) showed that two micro-batches pay in prefill,
and in decode only if they share the reads of experts. It also showed that the best choice depends on the links.

## Design

- **Turns by stage.** Two micro-batches take whole stages in turn. Between two kernels of one, the other may only advance
  its collectives. So all ranks work in one order, and a prompt that spans both finds its KV.
- **Joint experts.** The first micro-batch is routed while the second is on the wire. It runs its least popular experts, a
  tenth of its pairs at a time, until the second is routed. Its other experts then serve both, and those of the second alone hide
  the first one's reduction. A slow rank finds the second ready at once, so it reads nothing twice. At 16 rows, the mean rank read
  4-7% more bytes of experts.
- The set of experts in one kernel call therefore differs between ranks. The assignment of standby copies must not see it,
  so `Experts::list_pairs` decides from one micro-batch's routes, before any run.
- **A cost model chooses**, on every rank alike, so the plan has no field for it.

## Method

`caldera bench step` ran with temporary switches that changed the layout between measurements of one process. Figures are medians of
paired ratios of time against one micro-batch without row owners, over 2 to 5 rounds.

- *32 vCPUs*: 28 threads and the usual links. This host's kernels were less than half as fast as those of the prototype's
  host (140 ms for a step of `patents-16`), so latency weighs about half as much as it did there.
- *8 vCPUs*: one thread for each rank, with links three times slower, which restores the proportion. These machines were
  noisy: two runs of nearly the same variant differed by up to 20%. Each figure is from a separate run.

No run combined 32 cores with the faster host, and none used physical links.

## Prefill

| full-width, 4,096 tokens | 32 vCPUs | 8 vCPUs |
|---|---|---|
| Chunks of 1,024 | 1 (6.0 s) | 1 (7.3-8.1 s) |
| [Row owners](row-owners.md) | 0.81 | 0.78, 0.85 |
| Row owners, chunks of 2,048 | 0.93 | 0.85, 0.83 |
| Two micro-batches of 1,024 alone | 0.86 | |
| Both, with micro-batches of 512 | 0.74 | 0.73, 0.80 |
| **Both, with micro-batches of 1,024** | **0.71** | 0.72, 0.77, 0.65 |
| The same on `cliques` | 0.74 | 0.73 |

Micro-batches of 512 read twice the experts for nearly the same time. 1,024 was kept because a machine with less bandwidth for
each core would pay for those reads. A second micro-batch gained nothing beside row owners on rank-pair (0.85 against 0.84) or
narrow-96 (0.89 against 0.86).

Row owners on `cliques` take four rounds, and a round starts only between kernels. Running the experts in four parts cut the
wait from 1,089 to 997 ms, but the total did not change measurably (0.74 against 0.73).

## Decode

| full-width, sessions x rows | Joint experts, 32 vCPUs | With row owners | Joint experts, 8 vCPUs | With row owners |
|---|---|---|---|---|
| 4x1 | 1.01 | 1.18 | 1.07, 0.99 | 1.27, 1.07 |
| 4x4 | | | 0.92 | 1.01 |
| 16x1 | 1.03 | 0.97 | 0.92, 0.98, and 1.01, 0.92, 0.93 | 0.97, 0.96 |
| 16x2 | 1.02 | 0.96 | 0.71, 0.77 | 0.86, 0.95 |
| 16x3 | | | 1.03 | 0.88 |
| 16x4 | 0.99 | 0.96 | | |
| 16x1 on `cliques` | 0.97 | 1.08 | 0.86 | 1.06 |
| 16x2 on `cliques` | 0.97 | 1.02 | | |
| 16x4 on `cliques` | | | 0.94 | 0.90 |

On rank-pair, joint experts lost 4-9%, and on narrow-96 two micro-batches with row owners doubled the step.

The gain is small, as the prototype predicted. At 16x1 on 32 vCPUs, skew fell from 12.4 to 5.0 ms and the other idle time from 15.5 to 9.2.
But projections grew by 2.9 ms, the router by 3.0, attention by 2.3, experts by 3.0, and the CPU time of collectives by 5.4.

## The cost model

It adds, for one layer: reads and arithmetic at fixed rates for each thread, the CPU time of the collectives from the calibrated
links, and the part of their idle time that the other micro-batch's stage does not cover. Its first version predicted a gain
of 11% at 16x1 where 32 vCPUs gave none, and preferred row owners at 16x2 on 8 vCPUs, where they were worse. Four corrections followed:

- The router's arithmetic is half hidden by its reads, so row owners save less in decode than in prefill.
- A stage covers only half as much of a collective with several rounds.
- Small frames cost 1.5 times the predicted CPU time between kernels: 0.7 ms measured for an all-reduce of 8 rows. Applied to
  all sizes, this factor turned off the second micro-batch of prefill, which a test caught.
- In prefill, a second micro-batch absorbs skew: it fell from 777 to 353 ms, beside 3.1 s of products. The model credits 4% of the products.

The corrected model was timed [later](decode-wait.md); `tests/layout.rs` in the model crate holds its choices. It ignores the KV cache and skew in decode, and its
compute rates are constants. Measuring them at load, or letting the leader compare layouts on live steps, is the next step.

## Smaller changes

| Change | Result |
|---|---|
| The norm of a few wide rows is split by column | rank-pair, one session: norms 0.44 to 0.32 ms on 2 ranks, and 0.41 to 0.27 on one; the step gains 2%. On 8 threads, 0.19 to 0.24 ms. Kept, since ranks have many threads |
| One read of the output matrix for both micro-batches | Not measured alone. Before it, the head and sampling took 4.5-5.1 ms instead of 3.0 on 8 vCPUs |
| Prefetching 1 or 4 MiB of weights for each thread instead of 256 KiB | 0.98-1.04 on both models. The router got 0.3-1.0 ms faster, and the wait grew by as much. Not kept |

## Not built

| Idea | Why not |
|---|---|
| Two hops per step instead of three, by sampling on the leader | It saves 1.2 ms on full-width, but 50 us on real links, where the leader would receive eight times the logits. [Built later](decode-wait.md), for slow links |
| An 8-bit router pass with an error bound | At 16 rows, about a third of the experts are candidates, so by estimate it saves 1 ms of 70. Published routers are narrowed to BF16 at load instead |
| Encryption split over more threads than links | It needs several frames for each message. Encryption and decryption were 0.7-1% of the CPU time in profiles |
| 32-bit sums | In prefill, the 64-bit sums cause about 32 bytes of memory traffic for each value and stage, by estimate 12% of the time. This is the largest untried gain outside the kernels |

## Detailed rules

A cost model chooses how a step's rows pass the layers. With two **micro-batches**, half of the rows compute while the
other half's sums are on the cables, and **joint experts** let one read of an expert serve both. With **scattered
rows**, one rank normalizes and routes each row for all ranks, which pays in large batches.
