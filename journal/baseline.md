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

## Later commits against it

On an idle machine the steady rate has not measurably changed: `short-16` now gives 39.8-47.4. The `drafting` and wide-moe
runs above were disturbed, so the difference from today's 27-31 and 39-41 shows tolerance of other load and a quieter host,
not faster code.

An alternating comparison with 681f1c9 (4 threads, 4 KiB prefetch chunks, lane trials) ran `short-16` on a Zen 3 machine:

| Order | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| `baseline` | 29.5 | | 25.8 | | 23.7 | |
| 681f1c9 | | 27.3 | | 25.0 | | 17.7 |

The machine slowed down throughout, so this shows no gain and does not exclude a small loss.

## Where the remaining time is

| Gap | Evidence | Ideas not yet tried |
|---|---|---|
| Collectives take 17.6 ms for 9.6 ms of latency | A loopback send costs 10 us, and a thread makes up to three | One multicast or batched send; RDMA |
| Prefill rows cost about 0.4 ms, half of it in collectives and norms | Step times of a 2,048-token prompt | See [overlap](overlap.md) |
| `long-documents` spends about half of its step in attention | The kernel is at 57% of its roofline there | Stack the queries of a shared prefix in one tile |
| Compute for 16 rows is 7 ms, in phases of a few microseconds | Step times of `short-16` | Fuse the norm, gate and down phases |
| `mesh` is slower than `cliques` at 0-10 us | The latency table | Let the schedule cost model prefer fewer sends there |
