# Which cores a rank gets on one machine

## Problem

In a profile of 16 short sessions on narrow-96, adding and joining packed frames took more CPU time than any matrix kernel. That
work reads lines that another thread of the rank has just written. A ping-pong test of all pairs gave 56 ns inside an L3 domain and
250 ns between two. The host had spread the 32 vCPUs over about 11 domains, without regard to their numbers. So with consecutive
cores, only 2 to 13 of the 36 pairs of threads within a rank shared a domain.

**Wrong guess: the domains change too fast to follow.** [spinning](spinning.md) had seen them change after every idle second. While all
vCPUs spin, only about three of them move in 0.7 s.

## Method

One run alternated the variants every 0.5 or 1 s, with 16 decoding sessions on 8 ranks at 50 us, on Zen 5. Figures are the change of the
median and of the mean gap. Four equal variants differed by up to 0.9% in the median and 1.8% in the mean.

## Options

| Option | Median, mean | Kept |
|---|---|---|
| A prototype that swaps cores until no swap adds a pair within a rank and a domain | -9%, -11%; -10%, -10% with the contexts of `drafting` | Yes |
| The same, and the slowest cores become the spare ones | -9%, -8%; -9%, -8% | No. Cores differed up to twofold in an FMA loop, but not the same ones for long |
| The first Rust probe, with lines scattered by a quadratic polynomial | -6%, -3% | No |
| Lines scattered by multiplications and shifts | -8%, -8% | Yes |

In the prototype both variants paid for the probe. In the Rust rows only the new one did.

**The first probe measured the prefetchers.** The polynomial has regular low bits, so far pairs read 7 to 200 ns, and about eight threads
moved in every round for nothing. The second gives 40-70 ns within a domain and 150-230 between two.

The probe needs no barrier: a thread reads only the lines of those that ran before it, which still covers every pair. A measurement
takes about 0.8 ms in all, and each move about 0.2 ms. The supervisor does both, since ranks share no memory and cannot probe each other.

A restarted node takes the cores of the cluster file, which another rank may then hold, and two spinning threads on one core would
distort the calibration of the links. So all threads return to their first cores when any node exits.

## Where it loses

| Model, load | Weights per layer and thread | Median, mean |
|---|---|---|
| narrow-96, short contexts | 0.07 MB | -8%, -8% |
| narrow-96, 16 contexts of 4,000 tokens | | -6%, -5% |
| SmolLM2-360M, Q4_0 | 0.2 MB | -13%, -16% |
| granite-3.1-1b-a400m, Q4_0 | 1.1 MB | -14%, -13% |
| granite-3.1-1b-a400m, BF16 | 4.0 MB | -12%, -9% |
| wide-moe, three runs of the prototype | 52 MB | **+8%, +10%; +14%, +22%; +10%, +13%** |

wide-moe is bound by memory bandwidth. The likely cause of the loss is each domain's own limit: a rank in a crowded domain is then
slow as a whole, whereas work stealing evens out a rank that spans several. The opposite objective gained nothing on it: +1.2% with
each rank spread out, and -1.0% (mean +1.3%) with the spare cores also taken from the crowded domains.

## Decision

Threads are moved if the model's file has at most 4 MiB per layer and thread. Nothing between 4 and 52 MB was measured. A group
with one rank per machine has nothing to choose, so this gains nothing there.

## Tried again with shared caches

| Change | Result |
|---|---|
| Each thread of a rank starts its weight prefetch at another offset, so that the others find those lines in the cache | -0.2% and -0.1% |
| The same in chunks of 8 KiB | +0.3% and +0.9% |
| No [row groups](row-groups.md) | +4.4% and +3.6% |
| Sums, residuals and QKV rows aligned to cache lines, instead of 16 bytes past one | -0.4% in decode. In prefill -1.3%, with a mean of +0.3% |
| The same in huge pages | -1.3% (mean -0.7%) and -0.2%, for several MiB per rank. Not kept |
| The norm finds the magnitudes of 16 blocks before it quantizes one | -11% of the norm: -1.3% of a prefill step of 600 rows, and -0.2% in decode. Kept |

**Wrong guess: the norm was slow from split stores.** Alignment changed nothing measurable.

## Left open

The worst gap of `drafting` was 46-91 ms with placement and 42-76 ms without, and the p99 gap of `single` 21-29 against 18-29 ms (six runs
each). A possible cause is that the migration thread is itself displaced between the two moves of a swap, while two spinning threads
share a core. Keeping it on a spare core was not tried.

## One rank per machine

`caldera node` had no placement: it spun unpinned on all logical cores but two, beside the threads of the API, and its weights lay on whichever
NUMA node the loading threads ran on. `up` pinned by core number, which on a machine with SMT puts two ranks on each physical core.

Both now use `Placement`, which reads the topology from Linux. The test machines are virtual and report one cache, one NUMA node and no siblings, so
the rules below are tested on a described topology, and **their effect on speed is not measured**.

| Question | Choice | Reason |
|---|---|---|
| One thread for each physical core, or for each logical core? | Logical, as before, but physical cores fill first | One thread reaches 60-75% of the multiply-add rate, so a sibling can add up to a third in prefill. Stealing evens out the rest |
| Which cores are left for the API? | Second siblings, from different caches | Every physical core and every cache's path to memory stays in use |
| NUMA memory | Interleaved over the rank's nodes | Any thread steals any panel. Keeping each expert on one node would save the remote half of the reads, but needs stealing by node and a machine to measure it on |
| A barrier for each cache | No | A fork-join takes 1.2 us on 28 threads, and so does a barrier now that waiters poll their own line ([matmul-streaming](matmul-streaming.md)) |
| Always pin? | Not on a loopback address, under a quota, or with at most half of the physical cores | Several nodes on one machine would all choose the same cores |

`loom` checks the source of the pool and the barrier for 2 threads with up to 4 preemptions, and the fork-join also for 3 threads with one. The wakeup
now uses two fences instead of sequentially consistent accesses, which `loom` does not model.

## The resulting rules

`caldera up` and `caldera node` pin spinning threads by the topology that Linux reports. The ranks of one machine get
adjacent cores, so that they share no physical core and stay within a NUMA node where they fit. Within a rank, every
physical core gets a thread before any gets a second, and the L3 caches and NUMA nodes take turns, because each has its
own path to memory. The remaining cores run the API and the store. A rank's memory is interleaved over the NUMA nodes of
its cores. The test machines report neither SMT nor NUMA, so the effect of these two rules on speed has not been
measured.

`caldera node` does not pin its threads if its control address is a loopback address, if it has no more threads than
half of the physical cores, or under a CPU quota, because another node may then share the machine. The `cores` setting
overrides this choice.

A rank's threads exchange cache lines in every all-reduce, and a line takes four times as long between two L3 caches as
within one. A virtual machine does not report which cores share a cache, and its host moves them. So `caldera up`
measures the latency between all cores every 0.2 to 2 s, and moves each rank's pinned threads together. It does so with
up to 128 cores, and up to 4 MiB of model file per layer and thread. A larger model is limited by memory bandwidth and
would be slower, so it keeps consecutive cores. No thread moves while any of them shares its core or sleeps
([excluded-nodes](excluded-nodes.md)). `caldera node` by itself never moves a thread, so a group with one rank
per machine gains nothing from this.
