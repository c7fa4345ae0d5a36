# Prefill in the waits of decode

## Problem

Beside four sessions on full-width, 9,000 new tokens took 32 s, and 4.5 s alone. The target is 15 s while the others keep 25 tokens/s.

A token may take 38.4 ms, and a decode step of four sessions took 28 to 31. [Dividing time](prefill-by-layer.md) therefore leaves prefill 7 to 10 ms
in 38, so even chunks without any loss need 17 to 23 s. But a rank is busy for only 15 ms of that step. If prefill had all the rest, and
no waits of its own, it would need about 7 s. That is the roofline.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Prompt rows in each decode step | 24 more rows raise the experts of a layer from 28 to about 120, so the step doubles |
| The chunk and the decode step as two futures of one step | A kernel of the chunk takes 10 to 50 ms, and a wait 1.2. Decode would wait for each |
| A second thread pool of idle priority, with its own sockets | It needs no slices. But any other program would starve it, two threads would borrow the KV cache, and decode would have to sleep in its waits |
| A future that outlives steps, with collectives on its own channel | Its frames take 3 ms on a link, and would delay those of decode unless they were cut too |
| **Slices of one stage's kernels in the waits, and its collectives as a step of their own** | No frame, future or channel outlives a step |

## Design

A chunk pauses after the input of a stage is gathered. The stage's kernels then need no other rank, and their sums are integers. So each rank cuts
them where it likes, by its own clock, and the plan only names a duration. Attention is cut by rows, gate and up by experts, and down by output columns.

**One slice for each wait.** Filling until the frames arrive would overshoot by a slice on the slowest of eight ranks, so its slices would have to be short.
One slice of at least the link's latency needs no polling, and the leader controls its cost: it adds a part of the prefill's credit to the duration.

**The leader charges what it measures**: the step's duration less the predicted one without slices. Where the floor can be met, the prediction cancels out.

**No slices while a page of the prompt awaits a transfer.** Ranks no longer store a layer's KV in the same step, so a transfer could replace rows that
its target has stored and its source has not. This was found by reading. A second such case was a new chunk that took the ranks' reports
on a cancelled one for its own, and would have let them write to free pages.

The last layer, the attention of a model with an indexer, and joint experts are not sliced. Neither is anything if the latency is less than the time of three rows in a layer.

## Results

`new-document` on full-width and 32 Zen 5 vCPUs without steal, with replies of 440 tokens. Each figure is one run. The others' rate is that during the prefill.

| Version | First token, s | Others, tokens/s | Longest gap, ms |
|---|---|---|---|
| Time division, by layer (68e5ce3, replies of 900 tokens) | 32 | 26.4 | 214 |
| Slices, with standby copies on half of the ranks | 16.7, 15.4 | 25.9, 26.0 | 186, 75 |
| The same without standby copies | 13.7 | 25.9 | 75 |
| That, with slices of at least 0.6 times the latency | 16.1 | 26.0 | 73 |
| One stripe of the down projection for each thread, with standby copies | 13.2 | 25.3 | 137 |
| The same while the standby copies were still loading | 20.3 | 23.2 | 258 |
| With faster kernels, and buffers allocated at load | 11.8 | 25.9 | 126 |
| With drafts, before the buffers were allocated at load | 10.6 | 26.5 | 170 |

During `patents-16` with drafts, the first token took 27 s before, with a gap of 364 ms. With slices it took 25.1 s with a gap of 858, and 17.7 s with a gap of 221 once the buffers
were allocated at load. Only the last run had standby copies on all ranks. The other requests ran at 13.7 tokens/s or more meanwhile, with a median of 17.4. Decode alone is just below the floor
there, so the prompt gets little more than its least share.

A stage of 1,800 rows takes about 12 decode steps of 36 ms, in which a rank is busy with decode for 15 and with slices for 17. Its collectives then take 26 to 31 ms.

What remains between 13 s and the roofline:

| Part | Cost |
|---|---|
| The collectives, of which half is idle | 7% of the time |
| The last two or three steps of a stage, in which only the slowest ranks have slices. Attention took 184 ms on the slowest and 125 on the fastest | About 20% |
| The hops of the plan, the logits and the report, which are not filled | 4 ms of each step |
| Slices of the down projection take as long as those of gate and up. In one call they take three quarters | About 5% |

## What went wrong

**Slices of the down projection took 1.6 times as long as those of gate and up.** A slice has about 7 panels, which were one stripe. So all threads shared it, and each added its
buffer to the same 64-bit sums under the stripe's lock: about 1 ms of a slice of 1.8. With a stripe for each thread, the pass fell from 110 to 65 ms.

**"The latency is free."** A slice of exactly the latency still lengthens the step by about 5 ms. The frames are read only after it, its duration varies, and
it probably evicts what decode had prefetched. Yet shorter slices were slower, as the table shows.

**Buffers that grow on demand.** The first chunk and the first larger one each allocated about 100 MB on every rank, in a step for which 16 streams waited 271 and 858 ms.
A model with experts now allocates them when it loads. A dense one does not: its layout depends on the links, and the wrong one's buffers broke the test of the memory plan.

**Tests that relied on the cost model.** On a busy machine rows seem slow, so 25 seeds of the differential test once had no slice at all. Tests now force slices.

## Not measured

No rank had more than 4 threads. With 100, a slice of one latency is too small for some kernels, so each pass has a least size that grows with the threads, and
such slices mostly spend credit. A model with 96 layers also has more waits in one step than one stage can fill.

# Prefill alone

With nothing else running, the slowest rank is busy for 92 to 98% of a chunk's step. So little is lost to waits, and the rest is balance and the kernels.

| Change | `prefill-9000`, tokens/s |
|---|---|
| One stage in each step, against four layers | 1,900 against 2,000. Nothing hides the last collectives of a step, so a step now has 8 layers, within 50 ms and 1 s |
| Experts balanced by their own time | 2,100, 2,030 |
| Experts balanced by the ranks' whole time | 2,120, 2,180, 2,070 |

Query heads are split evenly, so a rank of 3 threads needs longer for attention than one of 4, and was busy 15% longer than the mean rank. Two micro-batches let a rank
run a stage ahead, so experts can make up for that. The costs lag by a chunk: after a long context, the first chunk of the next prompt has the imbalance reversed.
Splitting a chunk's attention by rows between the replicas would avoid that, and was not built, since equal machines gain nothing from it.

The slow first prefill of a process was not the scheduler's. The sums were read before their first write, so each 4 KiB page was copied from the zero page, with an interrupt for every thread.
