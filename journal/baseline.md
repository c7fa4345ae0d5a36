# The baseline

The tag `baseline` is commit 9467c48: the first with the whole engine, the exactness tests and the architecture page.

## Figures

8 ranks of 4 threads, 50 us, 80 Gbps, 32 Zen 5 vCPUs, a Python client, one run each. The tokens of each run equal
`caldera reference`.

| Model, workload | Slowest request, tokens/s | Median, p99 and worst gap, ms | Conditions |
|---|---|---|---|
| narrow-96, `short-16` | 41.2 | 23, 39, 40 | Idle machine |
| narrow-96, `drafting` | 21.8 | 34, 86, 285 | The host was taking 7-13% of the CPU time around then |
| wide-moe, `short-16` | 7.4 | 133, 179, 203 | Two unrelated CPU-bound threads, which exposed the fault in [spinning](spinning.md) |

One rank of eight holds 813 MB of wide-moe's 5.8 GB, with a peak resident size of 823 MB while loading.

## Release 0.1.0 against it

On an idle machine the steady rate had not measurably changed: `short-16` gave 39.8-47.4. The `drafting` and wide-moe
runs above were disturbed, so the difference from that release's 27-31 and 39-41 shows tolerance of other load and a quieter host,
not faster code.

An alternating comparison with 681f1c9 (4 threads, 4 KiB prefetch chunks, lane trials) ran `short-16` on a Zen 3 machine:

| Order | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| `baseline` | 29.5 | | 25.8 | | 23.7 | |
| 681f1c9 | | 27.3 | | 25.0 | | 17.7 |

The machine slowed down throughout, so this shows no gain and does not exclude a small loss.

## Each later change's own gain

[measurements-0.4.0.md](measurements-0.4.0.md) has the total. Steps are of 16 sessions on narrow-96, compared inside one run unless noted.

| Change | Own gain | Entry |
|---|---|---|
| Four threads on half of the ranks, which send to the others first | About 6% of a step, from noisy separate runs | [spinning](spinning.md) |
| Norm weights prefetched during the wait | 0.06 ms of a step | |
| Row groups | 3.7-3.9% | [row-groups](row-groups.md) |
| Links balanced between threads; rows in pairs | 2.5%; 0.9% | [row-groups](row-groups.md) |
| Work shares, and prefill in the replica balance | None in decode; a fifth more prefill rows in a step | [spinning](spinning.md) |
| Attention: work stealing, shared tiles, L1 prefetch | 20-38% of the kernel. `long-documents` went from 22.6 to 28-30 tokens/s with all changes | [attention-kernel](attention-kernel.md) |
| Service cores | wide-moe on a first start: 24 to 36 tokens/s | [spinning](spinning.md) |
| Links assigned by schedule | 24% of an all-reduce at 0-10 us, 4% on `cliques` | [all-reduce-schedules](all-reduce-schedules.md) |
| AEGIS-256X4 on the cables | 2.7% | [link-cipher](link-cipher.md) |
| Rows and replicas by measured speed; larger prefetch chunks | 1% in decode and 2-4% with prefill; about 1% | [load-balance](load-balance.md) |
| Attention with fewer vector instructions | 5-10% of the kernel, and 15-25% with AVX2 | [attention-kernel](attention-kernel.md) |
| AVX2 products in 16 bits | 1.5 times the kernel's rate | [matmul-layout](matmul-layout.md) |
| Each rank on cores that share a cache | 8% | [core-placement](core-placement.md) |
| Magnitudes of the norm in batches | 0.2% in decode, and 1.3% in prefill | [core-placement](core-placement.md) |

Release 0.2.0 ran `drafting` at 30.8-31.2 tokens/s against the baseline's 25.3-28.6, and `short-16` at 43.5-46.7 against 38.2-38.7, in
three alternating runs. Its prefill was 8% slower, because the baseline spares no core.

## Why `drafting` stays below 40 tokens/s

Its slowest request has 191 gaps, during which the other sessions prefill about 3,400 tokens. Its time is therefore
`191 d + 3,400 c`, for a decode step `d` and a cost `c` per prefilled token. `d` is 20-31 ms, depending on the host's load, and `c` is about 0.37 ms. 40
tokens/s needs, for example, 19.6 and 0.3.

| Part of a stage of 16 short sessions | Microseconds | Evidence |
|---|---|---|
| Wire | 51 | |
| Packing, barrier and encryption until the first send | 5.5 | Trace |
| The first send call, until the last one starts | 16 on the slowest thread | Trace; [transport](transport.md) |
| Decryption and the last sum | 5 | Trace |
| Compute | 23 on a typical rank, 33 on the slowest | Trace. One thread alone needs about 12 |
| Timer interrupts | 6 | Mean against median |

| Idea | Why it was not built |
|---|---|
| Pace prefill up to the first-token limit | The prompts arrive within 4 s and the request lasts 5.7 s, so 1.4 s of delay moves no work out of it |
| Larger prefill chunks with two-shot all-reduces | The second round costs 13 ms a step, so `c` stays 0.43 ms at 100 rows (calculated) |
| Prefill in the waits | See [overlap](overlap.md) |
| Normalize each row once, between the rounds of a two-shot all-reduce | Steps beside decode are one-shot. It would gain up to a tenth of pure prefill |

On `cliques`, two hops are 19.2 ms, compute 9 and the CPU cost of two rounds 7, before any prefill. 30 tokens/s allows 33.
