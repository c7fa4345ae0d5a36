# Balancing by measured speed

## Problem

Every stage ends with its slowest thread. A trace of all 28 threads showed the same MLP work taking 8, 13 and 18 us on three
threads of one rank, for over a second at a time. Shared physical cores are the likely cause. In the same trace, attention took
17-21 us on one rank and 37-41 us on another.

The critical path was found by walking the trace backwards, from each wait to the event that ended it. Mean microseconds of one
layer, for 16 sessions with the contexts of `drafting`, in two separate runs. The first alternated between three [ciphers](link-cipher.md).

| Part | Before | After |
|---|---|---|
| Wire, twice | 102 | 102 |
| Attention | 43 | 37 |
| Norms, MLP and projections | 47 | 37 |
| Send calls before the last one starts | 25 | 28 |
| Packing, barrier and sealing | 15 | 14 |
| Noticing, opening and adding the last frame | 17 | 15 |
| Fork-joins | 9 | 8 |

## Options

The change of the median step, with the variants alternating every 8 steps inside one run. One such figure repeats within about 1%.
*Mixed* steps have 13 decode rows and 24 prefill rows.

| Option | Decode | Mixed | Kept |
|---|---|---|---|
| Rows by each thread's speed, in pairs | -0.3%, -0.6% | -1.8% | |
| The same, in single rows | -0.3%, -1.6% | -2.2% | Yes |
| Attention by each replica's speed, for each KV head | +0.2%, -0.4% | -0.7% | Yes |
| Both | -0.9% | -4.3% | |
| Both, with replicas balanced by all compute time and not only by the attention stage | | -3.3% | No |
| A cost for the bytes that a split by heads adds to the frames | 0.0% | -0.3% | No |
| The same, and a fixed cost for each sequence | -0.1% | -0.2% | No |
| Whole replicas also for the contexts of `short-16` | -0.2% | | No |

**Wrong guess: 5% of decode.** The slowest rank's compute did fall from 9.5 to 8.7 ms, but the critical path moved to the send calls
of other ranks. The gain of the replica balance alone is within the noise here. It stays because separate machines differ more.

Both balancers keep a moving average of each worker's share of the speed, so one paused step moves a share by at most a quarter.
No assignment can change a bit of the output.

## A rounding mistake

Ranks of 4 and of 3 threads had work shares of 4 and 3, and [spinning](spinning.md) recorded that this did not change decode.
The trace showed why: the MLP took 33 us on the small ranks and 23 on the others. Rounding the cumulative shares down gave every
rank 6 of the 48 slices. Each slice now goes to the rank whose load would stay lowest, which gives 7 and 5. In separate runs
`drafting` gave 32.3 and 33.7 tokens/s against 31.5 and 33.6, which is within the noise.

## The bound for memory

With wrong results, a build read layer 0's weights or KV in every layer, so that they stayed in the cache:

| In the cache | Decode step, two runs |
|---|---|
| Weights | -4.4%, -4.0% |
| KV | -4.3%, -3.7% |
| Both | -6.4%, -6.2% |

No prefetch can gain more. These variants were tried:

| Variant | Decode step |
|---|---|
| Chunks of 16 KiB instead of 8, read as 4 streams | -1.5%, -1.4%, +0.5% |
| Chunks of 32 KiB, as one stream | -1.6% |
| Chunks of 16, 32 and 64 KiB that span several KV pages | -0.8%, -0.3%, +1.7% |
| Touching the next pages ahead | -0.2% |
| KV only in the wait before attention | +1.2% |
| Loading every second line | +8.7% |

**Wrong guess: the streams gained.** The larger chunk did, because it leaves fewer polls. Chunks are now 16 KiB, as one stream.

## Also without gain

| Change | Result |
|---|---|
| 1 or 2 spare cores instead of 4 | `drafting` 30.6-32.7 and 32.1-33.3 tokens/s against 32.3-33.7, two runs each |
| Prefill steps of 512 or 256 rows instead of 1,024 | 4,096 tokens in 1.9 and 2.2 s against 1.9-2.1 |
| Larger chunks beside decode | A row costs 0.37 ms in chunks of 24, and 0.41 ms in chunks of 56 |
| Fat link-time optimization | `short-16` steps of 20.8 against 21.2 ms, means of 8 runs that span 2 ms. The build took 7 minutes |

## Rejected without a measurement

- **Two groups of four.** If both replicas of a KV head also held each other's MLP slices, a row would need only four ranks, three
  sends, and one hop on `cliques`. It doubles the weights in memory, and a layer is no longer split across all machines.
- **Holding back first tokens** until other prompts are prefilled would raise the slowest rate of `drafting` by about 7%
  (calculated). No request would finish earlier.
