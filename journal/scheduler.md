# Sizing steps from measured time

The budgets for prompts below are those of 0.4.0. [prefill-by-layer.md](prefill-by-layer.md) has their successors.

## Problem

A prefill chunk shares its step with every decoding request, so its size sets their rate. One prompt row costs about
0.4 ms on narrow-96 and grows with its position, while on a mixture of experts the cost is concave in the row count. No
fixed chunk size holds 25 tokens/s on both.

## Options

| Option | Assessment |
|---|---|
| Fixed chunk size | Not built. It is wrong by the ratio of the costs above |
| Feedback on the last step's time | Not built. It cannot price a draft token or a 17th session |
| A linear model, fitted online | Chosen. One predictor serves prefill, speculation and admission |

The features are a constant, rows, sampled rows, KV tokens read, attention scores and the share of experts touched. The
fit is non-negative least squares on relative error, with lower bounds from peak hardware rates, times a short-term
correction.

## What failed

**A fixed 15% share for prefill once the rate is out of reach.** On 2 cores (130 ms steps), sessions waited up to 13 s
after a crash to recompute fewer than 64 tokens each. Short prompts now get longer steps after 0.7 s.

**Defining "short" by the remaining tokens.** The tail of a 40,000-token prompt then counted as an overdue short prompt.
The simulation test saw the decoding requests fall below 25 tokens/s. The size at admission decides now.

**Clamping slow steps to twice the prediction.** The intent was to ignore a paused rank. On 8 virtual machines with 500 ms
steps, every early sample was clamped, the ramp was attributed to rows, and prefill got 2 rows per step although rows were
nearly free: first tokens took 21-26 s. Outliers now stay out of the fit, and three in a row restart it.

**Trusting the model far from its data.** In simulation, the first chunk beside decoding requests broke the 80 ms gap
limit. A growth limit alone (48 rows, then doubling) did not fix it, because the preceding prefill-only step had been
discarded as an outlier. The first step is now always fitted, and an outlier resets the growth limit.

## Page faults

The first request on a new group took 6.2 s to its first token and had gaps of 1.5 s (6 tokens/s instead of 51). The KV
cache has one arena per layer, so the first token touches 96 huge pages per rank. On the virtual machine, new memory
costs 3.7 ms per MiB (1.9 s for `MADV_POPULATE_WRITE` of 512 MiB, three times).

| Option | Assessment |
|---|---|
| Commit the whole budget at start | 11 GiB per rank would take 40 s of one core, and a restarted rank must serve within 3 s |
| A background thread | It runs on the core of a spinning thread, so it stalls the group at different times on each rank |
| Commit 256 MiB ahead on the compute threads | Chosen. All ranks do it in the same step, and during decode only one arena per thread |

With it, the first token on a new group takes 0.11 s.

## Recovery

Copying every cached page to a replaced rank would take time in proportion to the cache. Instead each page records which
ranks lack it, and is copied when a request uses it, so recovery is a cache hit. SIGKILL during `drafting` (two runs with
four kills each, 8 ranks, 50 us):

| Rank killed | Sessions | All streams running again after | Pages copied | Tokens prefilled |
|---|---|---|---|---|
| 0, the leader | 16 | 1.51 s | 374 | 519 |
| 3 | 16 | 1.47 s | 388 | 502 |
| 4 | 16 | 1.14 s | 404 | 435 |
| 7 | 13 | 1.72 s | 403 | 612 |
| 1 | 16 | 1.51 s | 376 | 512 |
| 2 | 16 | 1.36 s | 392 | 472 |
| 5 | 16 | 1.47 s | 411 | 444 |
| 6 | 15 | 2.15 s | 432 | 790 |

That is 27 to 53 tokens per request on average, against a page of 64. The output equalled that of a run without faults.
