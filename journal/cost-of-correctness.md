# What synced tokens, checksums and the restructured engine cost

## Problem

Since 0.6.0, a token is [synced](token-sync.md) before it is sent, the store [counts runs](run-counts.md), and each step
verifies checksums of [weights, KV](memory-errors.md) and [partial sums](sum-checksum.md). The [engine](engine-parts.md)
and the [cost model](cost-model.md) were restructured too. Their combined cost on the main workload was unknown. This entry
measures them together, so it attributes nothing to one change.

## Method

Release builds of 2a31ae3 (0.6.0) and 7b65831 ran in alternation, three times each, on one virtual machine with 32 EPYC
vCPUs and nothing else. That CPU has **AVX2 only**, so the model had **2 of the 4 layers** of `full-width`, to fit a time
limit. Two layers double the share of a step's fixed costs. AVX-512 and one real rank were not timed.

```sh
caldera generate-model model.gguf --shape full-width --layers 2
caldera generate-model draft.gguf --shape full-width-draft
GROUP="--model model.gguf --link-latency-us 1200 --link-gbps 3.333"
caldera up $GROUP --draft-model draft.gguf                       # serves peak-16, and is then stopped
caldera bench step patents-16 patents-16x2 prefill-1024 $GROUP
```

One Python client sent `peak-16` to both versions: 16 sessions with documents of 1,500 to 62,000 tokens, and two turns
each. Every run started 8 nodes with default settings, and waited for their standby copies and the documents' KV. Each
version kept its data directory and weight cache, so only its first run prefilled the documents. The two runs of a pair
shared a random seed: 91240, 54192 and 18928. A cell lists the runs in order.

## `peak-16` with drafts

| | 0.6.0 | 7b65831 |
|---|---|---|
| **Slowest request, tokens/s** | 13.81, 17.23, 16.72 | 16.15, 16.19, 16.42 |
| Median request, tokens/s | 14.56, 17.95, 17.63 | 16.95, 16.89, 17.45 |
| Median gap, ms | 97, 87, 89 | 90, 92, 89 |
| p99 gap, ms | 186, 161, 151 | 156, 158, 156 |
| Longest gap, ms | 224, 191, 198 | **313**, 212, 205 |
| Median first token, s | 0.32, 0.25, 0.28 | 0.32, 0.25, 0.29 |
| Latest first token, s | 0.85, 0.86, 0.84 | 0.76, 0.58, 0.59 |
| Accepted draft tokens, % | 63, 65, 68 | 66, 66, 65 |
| Warm-up of the documents, with 2 s of client delay, s | 196, 3.6, 3.8 | 180, 3.7, 3.8 |
| Steal time, % | **2.62**, 0.01, 0.02 | 0.04, 0.02, 0.02 |

No run had an error or a refusal. In each pair, the hashes of all tokens and texts were equal. The draft model's agreement
of about 68% is an assumption that is built into the generated weights.

**The slowest request lost 6.0% and 1.8% in the two pairs without steal time.** Steal time invalidates the first run of
0.6.0, so the first pair shows no gain. The medians of all three runs differ by 3.2%. Every new run was slower than both
valid old ones, so a loss is likely, but two pairs do not determine its size.

**The first new run exceeded the gap limit of 250 ms**, without steal time. It followed the prefill of all documents and a
`sync`, as did the old version's run with 224 ms. The gap was not traced, so its cause is unknown. A slow sync of the token
log is the first hypothesis to test.

## Steps

Each figure is the median of five rounds, in ms.

| Case | 0.6.0 | 7b65831 | Change in each pair, % | Change of the median, % |
|---|---|---|---|---|
| `patents-16` | 69.9, 60.4, 59.5 | 63.7, 60.6, 60.9 | -8.9, +0.3, +2.4 | +0.8 |
| Its MLP | 31.7, 30.4, 29.6 | 30.9, 31.0, 30.6 | -2.5, +2.0, +3.4 | +1.6 |
| `patents-16x2` | 105.1, 91.3, 88.3 | 97.3, 91.8, 92.0 | -7.4, +0.5, +4.2 | +0.8 |
| Its MLP | 48.2, 45.2, 45.1 | 47.3, 46.4, 46.1 | -1.9, +2.7, +2.2 | +2.7 |
| `prefill-1024` | 367, 389, 332 | 408, 365, 378 | +11.3, -6.2, +13.8 | +3.0 |
| Its waits | 76, 89, 78 | 110, 79, 104 | +45, -11, +33 | +33 |

The first pair again includes the run with steal time. In the others, decode steps are 0.3% to 4.2% slower, which agrees
with the [cost of the checksums alone](memory-errors.md#cost-of-a-step). Prefill is not resolved: in every run of both
versions, the fastest round took 320 to 365 ms and the slowest over 500 ms. In its two slower pairs, most of the difference
is waiting time. So these runs neither prove nor refute a bound of 2% for the restructuring.

### Paired steps

Separate runs drift too much for a bound of 2%, so a later series on another idle AVX2 machine held both versions at once,
with `bench step --variant`, `--rounds 15 --steps 4` and `--kv-memory 2GiB`. The new version was 32a10a9, with all checksums
and the finished restructuring. Each figure is one run's median of the paired ratios, as added time. The versions took
turns as the first variant. All tokens were equal, and steal time was at most 0.12%.

| Case | Added time, % | Median, % |
|---|---|---|
| `patents-16` | 1.9, 2.2, 1.7, -0.1, 1.3, 0.7 | 1.5 |
| `patents-16x2` | 1.6, 0.4, 0.4, 0.7, 1.2, 1.6 | 1.0 |
| `prefill-1024` | 1.4, 0.3, 0.1, 2.1, 1.7, -0.1 | 0.9 |

## A node's death

After its third run, the group of 7b65831 served `peak-16` with seed 45039. Rank 5, a follower without clients, got
SIGKILL after 12 s, while all 16 streams were open, and `caldera up` restarted it.

| Errors | Refusals | Ended epochs | Longest gap | p99 gap | Latest first token | Slowest request | Steal time |
|---|---|---|---|---|---|---|---|
| 0 | 0 | 1 | 1,461 ms | 169 ms | 0.60 s | 15.23 tokens/s | 0.01% |

The longest of the 32 records and 8 random others, with 3,606 tokens in all, equal `caldera reference`.

**All four layers** passed the same check, with seed 70413 and a development build of 0788908. The machine had AVX-512 and
was overloaded by other programs, so the run measures no speed.

```sh
caldera up --model generated:full-width --draft-model generated:full-width-draft \
  --link-latency-us 1200 --link-gbps 3.333 --wait park --threads 4 --kv-disk 0
```

All 16 streams were open at the kill, one epoch ended, and none of the 32 requests had an error or a refusal. The longest gap
was 4.9 s, and the restarted node had no weight cache. The longest record and 8 random others, with 3,607 tokens, equal the reference.
