# The complete model

## Question

The largest model so far had 4 of the 96 layers. Does `generated:full-width,layers=96`, with 562 GB, load, stream to 16
sessions, halt within 2 s of a fault, continue, and give the tokens of the streaming reference? No single machine here
holds it. The smallest group that does has 24 machines with 32 GiB, because the model has 48 slices.

## Run

24 virtual machines with 8 EPYC cores (AVX2) and 32 GiB each ran a release build, with 6 unpinned, parking threads and
`--shared-network`. Their traffic passed through tunnels on their own cores, with round trips of 2 ms or more, and speeds
vary between machines and runs. **This network predicts nothing about real cables.** Each figure is from one run. The
scripts first ran with 24 processes on one machine and the tiny models.

A further machine streamed 16 sessions of 96 tokens through 14 nodes, 4 greedy and 12 seeded. Two had one document of 3,000
tokens, one had 2,000, two had 600, and the others 20 to 150. The reference shares no prefixes, which limited the contexts.

| Measure | Result |
|---|---|
| From the start of all processes until the group serves | 151 s, of which formation took 3.1 |
| Weights of a rank | 24.0 GiB, without standby copies |
| KV capacity | 2,601 pages, or 166,464 tokens |
| Peak resident memory | 25.2 to 25.3 GiB |
| Prefill of all prompts, 6,686 distinct tokens | 187 s |
| Gap between tokens | Median 3.0 s, 95th percentile 6.6 s |
| Reference on one busy machine, 11,783 rows, `--memory-limit 12GiB` | **All 1,536 tokens equal**, in 1,051 s |

A step of 16 rows, in ms, over the 24 ranks. Each read 6.5 GB of experts, and the median rank sent 67 MB.

| Part | Least | Median | Most |
|---|---|---|---|
| Experts and router | 196 | 287 | 483 |
| Norms | 56 | 101 | 307 |
| Projections | 54 | 65 | 144 |
| Attention | 17 | 23 | 94 |
| Waiting for collectives | 2,081 | 2,639 | 2,785 |

The estimate was 1.0 s. Of the wait, the calibrated latency explains 345 ms, transmission 27 and CPU time 99. The rest counts as
skew. Each round waits for the slowest of 23 peers, so jitter is the likely cause, but that was not isolated.

## Faults

Times are in seconds from the fault. A killed process restarted after 3 s, and generated its weights again. The partition
separated 16 nodes from 8 for 10 s. The client polled each node every 0.1 s.

| Fault | All live nodes refuse | The group serves | All 16 streams continue |
|---|---|---|---|
| A follower is killed | 0.32 | 93.8 | 98.1 |
| The leader is killed | 0.25 | 93.9 | 96.3 |
| Partition | 1.15 | 14.1 | 19.7 |

No token arrived during an outage, and no index was skipped or repeated. All 72 new requests in the outages got 503 with
`Retry-After`. Only the streams of a killed node had to resume elsewhere.

The partition took three attempts, by mistakes in the procedure. The first came after the streams had ended. After the second,
all streams continued, but the machines were released before the client had saved its tokens. The third ran on 24 other machines,
with AVX-512, which served after 116 s. Its 16 streams of 40 tokens equal the beginnings of the checked ones.

The run did not cover standby copies, a group without one node, or contexts of 64,000 tokens. It preceded the changes to
standby copies, KV repair and inventories in [recovery-at-96-layers.md](recovery-at-96-layers.md).

## Control traffic

Each heartbeat had a nonce for each node and an entry for each cable. It now omits an unchanged announcement, and has only the
links whose state changed, the link to its receiver, and one more in rotation. Stale byte counts would look like
progress when they rotate in, so the sender adds them to its progress count. One idle follower of `caldera up` sent:

| Nodes | 4 | 8 | 16 | 32 |
|---|---|---|---|---|
| Before, KB/s | 11.7 | 33.4 | 100.3 | 332.9 |
| After, KB/s | 9.4 | 23.0 | 48.3 | 107.0 |
| After, for each peer | 3.1 | 3.3 | 3.2 | 3.5 |

Each new connection's `Hello` still lists all cables, and each proposal all nonces.
