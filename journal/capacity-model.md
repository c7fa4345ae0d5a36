# The capacity model

## Problem

An operator must learn what eight machines can sustain before copying 560 GB to them, and perhaps before buying them.
The goal was an error of at most 20% on both stand-ins.

## Options

| Option | Outcome |
|---|---|
| Reuse the scheduler's fitted cost model | Not built. Its coefficients exist only after the model has run |
| Time one real layer of the shape | Not built. It cannot answer for stated hardware |
| Pure roofline | On narrow-96, a layer of 256 rows would take 200 us, and the kernel benchmark measures 465-487 |
| Roofline plus a cost per call and per activation | Chosen |

A described shape becomes a `Checkpoint` with tensor sizes and no data. Memory then comes from the code that plans a real
rank's arena. The partition, the all-reduce schedules and the prefill budget are also the engine's own.

## Constants

| Constant | Value | Source |
|---|---|---|
| Euclidean norm of read and arithmetic time | | wide-moe experts in `matmul_roofline`. 64 rows: 6.3 ms predicted, 5.7-6.5 measured. 256 rows: 11.3 and 10.1-11.5, where the maximum gives 9.7 and the sum 15.6 |
| `FLOAT_RATE_RATIO` | 0.4 | F32 against Q4_0 in [measurements-0.4.0.md](measurements-0.4.0.md#by-weight-type) |
| `ATTENTION_RATE_RATIO`, `SOFTMAX_CHANNEL_COUNT` | 0.75, 22 | The attention benchmark: 1.1 ns per score at head size 32, and 3.0 ns at 128 |
| `PREFETCH_BYTE_COUNT`, `CACHE_BYTE_COUNT` | 256 KiB, 512 KiB | The engine's prefetch limit, and half of Zen 5's L2 cache |
| `CALL_NS` | 2,500 | The kernel benchmark on narrow-96 |
| `SERIAL_CHANNEL_NS` | 2.5 | [Fitted](measurements-0.5.0.md#accuracy-of-caldera-plan) to single sessions of rank-pair |
| `ACTIVATION_VALUE_NS` | 1.6 | Fitted to the norm time of prefill on both stand-ins |
| `KERNEL_EFFICIENCY` | 0.75 | Fitted to wide-moe's experts at 16 rows: about 215 GB/s, where the probe reads 285 |
| `SKEW_SHARE` | 0.25 | Fitted to the wait of 16 sessions and of prefill on both stand-ins |
| `LOGIT_NS`, `RESTART_S`, `KV_COPY_GB_PER_S` | 2, 0.3, 1 | Estimates. Sampling is underestimated by half on narrow-96, where it is 1% of a step |

The constants were set by estimate, in two revisions. [measurements-0.5.0.md](measurements-0.5.0.md#accuracy-of-caldera-plan) lists the latest runs.

## Versions

Both columns are for a shared machine of 32 cores. The first version was given 220 GB/s and 130 GMAC/s per core, from the
kernel benchmark. The changes were made together, so their separate gains are unknown.

| Case | Measured | First version | Final |
|---|---|---|---|
| narrow-96, 1 session | 15.1-16.0 ms | 14.5 | 15.5 |
| narrow-96, 16 sessions | 24.1 ms | 20.5 | 22.6 |
| narrow-96, prefill | 0.79-0.85 s | 0.62 | 0.71 |
| wide-moe, 16 sessions | 27.3 ms | 23.1 | 25.6 |
| wide-moe, prefill | 0.71-0.76 s | 0.54 | 0.65 |

## Wrong guesses and failures

- **Activations stay in the cache.** The 64-bit sums of 1,024 rows of wide-moe are 32 MiB. Norms took 64 ms of a prefill
  against 18 predicted. Sums beyond the L2 cache are now charged as memory traffic.
- **The probe's rates are the engine's.** It measures 280-300 GB/s and 6,300 GMAC/s, against 205-220 and 4,100-4,750 in the
  kernel benchmark. Doubling its buffers to 64 MiB a thread changed little (304 GB/s before), so the L3 cache is not the main
  cause. Its threads never wait for each other.
- **The collectives' uncalibrated defaults describe Zen 5.** Calibration measures 6.7 us per frame and 0.27 ns per value,
  against 5 and 0.1. Stated hardware now uses the measured values.
- **A model of an idle machine predicts a shared one.** One held-out run took three times its prediction, all of it wait.
  At another time the host took 13% of the virtual machine's CPU time, and wide-moe waited 111 ms per step instead of 9.
- **Two runs of 32 sessions tested nothing.** They took 48 and 65 steps for 32 tokens, so the sessions did not decode at
  once. `cold-prompts` (29-33 ms against 22 for its decode alone) is not comparable either, because its steps include prefill.

## Second revision

After the default became 28 threads, first tokens of 2,048 were predicted 26% and 24% too early on narrow-96 and wide-moe.
Three changes were made together: a shared machine has the arithmetic of the default thread placement; the sums get half
of the L2 cache; and a link under 50 us leaves time for only part of the prefetch. The errors became -8% and -16%.

At 0 and 10 us, 16 short sessions took 21 ms against a predicted 15.4. Most of that was an engine fault, described in
[all-reduce-schedules](all-reduce-schedules.md). They now take 19 ms against 15.7.

## Third revision

After [balancing](load-balance.md) and the [new cipher](link-cipher.md), and on a quieter host, `drafting` was predicted at 27.6 ms
against 20.0-20.8, and wide-moe `short-16` at 25.9 against 18.1-20.1. The skew fell from 25% to 10%, a kernel call from 2.5 to 2 us,
and a byte from 0.2 to 0.14 ns. The constants aim between the host's quiet and busy phases, which differ by up to a third.

**Wrong guess: one skew fits both kinds of step.** With 10%, narrow-96's first token of 2,048 was predicted 33% too early on a
busy host. Steps with prefill now get 30%.

## Fourth revision: the real width

The model gained skewed routing, drafts, KV on disk, and the forward pass's own `LayoutEstimate` for row owners, micro-batches and the wait. Routing
takes each expert's selection probability from the quantiles of the generator's log-normal gains, and gives full-width's 87 and 176 experts for 16 and
64 rows within 2%.

With the old constants, full-width on 2 ranks of 8 vCPUs was predicted 23-25% too slow with long contexts and 46% in prefill, with every compute part
too slow by 10-40%: the [kernels](matmul-streaming.md) now nearly reach the probe's rates. The efficiency went from 0.75 to 0.9, and the skew from 10%
and 30% to 15% and 20%. That made one session worse (-27% to -36%), whose matrices are too small to reach the probe's bandwidth.

**The scheduler keeps its own model.** It fits six linear terms to the steps that it measures, and evaluates them for each candidate draft. The
planner must answer for hardware that it has never run on, and needs the overlap of reading and arithmetic and the choice of schedule, which are not
linear. The planner's parts were tried as the scheduler's terms, offline, on about 1,300 traced steps of `patents-16` and `patents-4` with drafts. The table has the
root mean square of the relative error. Each fit also has a constant, and terms for rows, KV bytes and scores.

| Further terms | Fitted and tested on all | Fitted on 4 sessions, tested on 16 | The reverse |
|---|---|---|---|
| The share of experts under uniform routing (the scheduler's) | 7.2% | 8.8% | 7.3% |
| The planner's MLP time and its wait | 7.2% | 9.6% | 7.3% |
| The planner's whole step without context | 7.3% | 8.6% | 7.4% |

No variant predicts better, and the planner's terms would need a table for each epoch, since one evaluation visits every layer. So the two stay separate.
They share the division of time between prefill and decode, and the planner shares the layouts and the collectives' costs with the forward pass.

## Fifth revision: one real rank

The goal was `bench layer` within 15%. Sums that a kernel [sends from its caches](streamed-collectives.md) no longer count as activations or memory traffic, which took
15% off a prefill of 1,024 rows. Attention was predicted about a fifth too fast, so its arithmetic now counts 1.3 times. That factor was fitted to the same
[three runs](layer-target.md), each after its own probe. Cells are errors in percent.

| Case | `k12v8`, before the factor | `k12v8` | `all8` |
|---|---|---|---|
| `short-1` | -12, -10, +6 | -12, -10, +6 | +1, -6, +3 |
| `patents-16` | -8, -20, +2 | -5, **-17**, +4 | -3, -13, +7 |
| `patents-16x3` | -10, -24, -10 | -4, **-18**, -5 | -6, **-26**; the third plan chose another draft count |
| `prefill-1024` | -2, -5, +3 | -1, -4, +4 | -6, -8, +3 |

The probes read 172, 202 and 124 GB/s on a host whose load kept changing. The misses are in the second run, whose experts then reached only 108 to 132. Two earlier runs
were within 9%. The predictions include the wait for the slowest rank, which `bench layer` lacks, so the parts themselves are predicted about a tenth lower still.
Ranks that share a machine were not compared again.

## Open

`SKEW_SHARE` was fitted on ranks that compete for one memory system, and may differ on separate machines. The conclusion does not depend on it.

## The resulting formulas

| Part | Prediction |
|---|---|
| Memory | The engine's own partition and weight layout, and the node's rules for standby copies and the KV cache |
| Matrices and attention | `sqrt(read time² + arithmetic time²)`, at 90% of the probed rates. Rows choose experts independently, with `--routing-skew` |
| Each kernel call | 2 µs, plus 2.5 ns per channel of the hidden size, plus 1.6 ns per activation and thread, plus memory traffic for stored sums that exceed the L2 cache |
| Wait | The estimate with which the engine chooses row owners and micro-batches, plus 15% of the compute time for the slowest rank, or 20% with prefill |
| Drafts | With `k` drafts and acceptance `a`, a step has `k + 1` rows per session, reads the drafter `k` times, and yields `1 + a + ... + a^k` tokens. The best `k` up to 8 is used |
| First token | Chunks of 2,048 tokens, in the share of time that the scheduler gives to prefill |
| Recovery | 0.3 s, the shard read from disk, and KV without a second holder read from disk at up to 1 GB/s |
