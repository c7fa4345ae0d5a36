# Where the time of `peak-16` goes

On 1326e54e, **decode takes 1.7 to 1.8 times this hardware's limit, and the prefill of the documents 2.3 times.** The ranks compute for four fifths of
the time, and hardly have a tail. The slowest request gets 8.0 to 9.0 tokens/s. At the limit, the mean session would get about 15.

**This is not the full size.** No cluster was available, so eight ranks ran on one machine at the 1:24 scale: 4 of the 96 layers, over emulated links that are
24 times slower than 50 µs and 80 Gbps. The machine had 32 AMD EPYC vCPUs (Zen 3, AVX2) and at most 0.2% steal. The ranks had 4 and 3 threads in turn, and
shared one memory system and one disk. The drafter's agreement of 68% is an assumption that is built into the generated weights.

```sh
caldera up --model generated:full-width --draft-model generated:full-width-draft --link-latency-us 1200 --link-gbps 3.333 --data-dir DIR &
while sleep 0.5; do curl -s http://127.0.0.1:8080/v1/cluster; echo; done > status.jsonl &    # nodes[].statistics.times
caldera bench workload peak-16 --url http://127.0.0.1:8080 --document-seed 327867 --seed 427867 --records records.jsonl --json
```

The other two runs had the seeds 527867 and 627867. They followed a restart, which read the documents' KV from disk in under 3 s, so the prefill was measured once.
[The costs of 0.8.0](measurements-0.8.0.md#the-served-workloads-on-1326e54e) compare these runs with 0.7.0, and with the reference.

## The table

Cells list the runs in order. The 32 requests have no percentile between the 97th and the last, so the slowest 1% is the slowest request.

| Quantity | Source | Prefill of 16 documents, 288,200 tokens | 32 turns, 12,800 output tokens |
|---|---|---|---|
| **Duration, s** | Measured | **459** | **90.0, 98.8, 93.9** |
| **Limit, s** | [Calculated](#the-limits) | **204**, by arithmetic | **52, 56, 52**, by memory bandwidth |
| Duration over the limit | Calculated | 2.3 | 1.73, 1.77, 1.79 |
| Steps; the mean step, ms | Measured | 648; 708 | 529, 651, 535; 170, 152, 176 |
| **Documents or sessions that had finished** | | | |
| Half, s | Measured | 71 | 88.8, 98.0, 93.1 |
| 90%, s | Measured | 336 | 89.9, 98.7, 93.9 |
| The last, s | Measured | 459 | 90.0, 98.8, 93.9 |
| **A rank's work in the mean step** | | | |
| Half of the ranks need at most, ms | Measured | 583 | 150, 136, 158 |
| The last, which of eight is also the 90%, ms | Measured | 599 | 155, 138, 162 |
| **Requests: the median, and the slowest 1%** | | | |
| First token of a first turn, s | Measured | | 0.83, 0.81, 0.85; **2.81, 2.78, 2.90** |
| First token of a second turn, s | Measured | | 0.91, 0.76, 0.86; **1.61, 1.60, 1.24** |
| Generation of a first turn, s | Measured | | 42, 48, 44; **54, 61, 58** |
| Generation of a second turn, s | Measured | | 40, 44, 42; **53, 58, 56** |
| Rate, tokens/s | Measured | | 9.35, 8.51, 8.98; **9.02, 8.02, 8.37** |
| Gap between tokens: median and p99, ms | Measured | | 164, 121, 169; **226, 223, 221** |
| **The mean rank's time, %** | | Over the whole phase | Until 90% of the sessions had finished |
| Computing | Measured | **79.4** | **81.2, 81.4, 82.1** |
| Of that, experts | Measured | 27.3 | 47.4, 46.2, 46.7 |
| Of that, attention | Measured | 38.5 | 20.5, 21.0, 21.4 |
| Of that, projections, router, norms, output head and drafter | Measured | 13.6 | 13.3, 14.2, 13.9 |
| Sending and receiving: packing, encryption, system calls and sums | Measured | **3.7** | **6.5, 7.1, 7.2** |
| Waiting for a link's latency | Measured, see below | 0.8 | 4.0, 3.5, 3.2 |
| Waiting for a link's bandwidth | Measured, see below | 1.1 | 0.6, 0.5, 0.6 |
| Waiting for other ranks | Measured, see below | **14.3** | 3.1, 2.8, 2.7 |
| Waiting for the disk | Sampled | None seen | None seen |
| The rest, such as planning and the wait for the next plan | The difference | 0.8 | 4.6, 4.6, 4.2 |
| **Disk, beside the steps** | | | |
| Written, MB; busy, s | Measured | 3,245; 13.3 | 369, 449, 452; 3.1, 2.5, 2.4 |

A rank's work is its computing and sending. Its idle time in collectives is measured, and then divided: it counts as latency and as transmission up to what the
link model predicts, and the remainder as the wait for other ranks. The state of every thread was read from `/proc` about twice a second. In 1,416 samples, no
compute thread was blocked on the disk, but KV writers, request stores and token logs were, 19 times in all.

Before these phases comes the load. Half of the ranks had their own weights after 8.9, 9.9 and 9.6 s, and the last after 9.9, 11.4 and 11.1 s. All standby copies were
ready after 38, 39 and 37 s. That includes generating the weights.

## The limits

A C program with one pinned thread on each vCPU measured the machine before each run, also those of 0.7.0. The limits use the best of the six results.

| Probe | Method | Measured |
|---|---|---|
| Memory | Each thread reads its own 512 MiB of huge pages with software prefetch | 102 to **122** GB/s, like [an earlier plain read](expert-roofline.md#roofline) |
| Arithmetic | `vpmaddubsw` and `vpaddw` on registers | 2.59 to **2.75** × 10¹² multiply-adds of 8 bits per second |

**Decode** must read these bytes in each step. The figures are of the third run, while all 16 sessions were active and a step took 179 ms.

| Part | Count | GB |
|---|---|---|
| Experts | Measured: 1,278 MB on each rank, for 32 rows | 10.22 |
| KV | 294,456 tokens, measured, × 4 layers × 4 heads × 325 bytes | 1.53 |
| Projections, routers and output head | Calculated, each read once | 0.45 |
| **All** | **100 ms** at 122 GB/s | **12.20** |

The step's 9.5 × 10¹⁰ multiply-adds need 35 ms. A rank sends 14.7 MB, which take 5 ms on seven links, and the eight collectives of the layers have 10 ms of latency.
All three could overlap with the reads, so memory sets the limit. The table's limit applies the same count to all steps of a run. It takes the scheduler's
steps and drafts as given, so another choice of rows has another limit.

**Prefill** needs 3.4 × 10¹⁴ multiply-adds for the weights, at 391 million for each token and layer, and 2.2 × 10¹⁴ for attention. That counts three layers, since the
last one only stores the KV of a prompt. The limit is generous: it allows nothing for unpacking, scales, the softmax, or keys of 12 bits. The 6.7 TB of experts that the
steps read need 55 s, and the 33 GB that a rank sent need 11 s.

## Why the last ones were last

There was no fault, exclusion, abandoned step or refusal.

- **Ranks in decode: fewer threads.** Those with 3 threads worked 2% longer than those with 4.
- **Ranks in prefill: each stage has other last ranks.** Attention took 235 to 240 ms on the ranks with 4 threads, and 308 to 314 on those with 3. The MLP took 237 to 246 ms
  and 147 to 156. The sums are equal, but a collective follows each stage. By calculation, those differences explain about 80 of the 101 ms that a rank waits for others.
  Eight equal machines would not have this cause.
- **Documents: more work, presumably.** The samples count finished documents without naming them. By calculation, the longest has 22% of the tokens and 43% of the attention.
- **Sessions have no tail.** All generate 800 tokens, and the last ended within 1.2 s of the median.
- **The slowest request** was 4 to 7% below the median, and always the first to arrive, with the shortest document. In two runs it had fewer tokens per step than the median
  request: 1.56 against 1.70, and 1.50 against 1.58. In the other, its steps were longer: 141 ms against 122.
- **The latest first token: waiting for other requests.** It belonged to a turn in the middle of the 16 that arrive within 2 s. [A simulation](served-step.md#first-tokens)
  attributes that wait to the gap limit, which leaves prompts at most half of a step.

## What stands in the way

The machines are busy, so they need less to do. Without any sending or waiting, decode would be only 1.2 times as fast.

1. **The bytes of the experts.** They are 84% of what a step reads, and the ranks read them at 122 GB/s together, which is the probe's best rate. So kernels have little to gain there.
   With these bytes, 25 tokens/s needs 200 GB/s even at the limit. More drafts [add as much cost as tokens](served-step.md#draft-selection-is-at-a-flat-optimum).
2. **Nothing else runs during those reads.** For the other 53% of a step, memory moves at a sixth of its rate. Attention takes 39 ms for KV that could be read in 13.
   Computing one micro-batch's attention during the other's expert reads might close part of that distance. It was not tried here.
3. **In prefill, attention and the imbalance of the stages.** Attention takes 177 s against a limit of 80, and the wait for other ranks 65 s.

## Not measured

- Separate machines, physical cables, all 96 layers, and a host with AVX-512.
- When each rank ends a single step. The counters are sums over steps, so they hide a rank that is late only at times.
- The delay that the token sync adds between a step and the delivery of its tokens.
- More than 16 sessions, and a run with a fault.
