# How many threads spin, and when they yield

## Problem

A step has 192 collectives, and each waits for the slowest of all compute threads. Whatever displaces one thread stalls
all eight ranks. On one 32-vCPU machine, the ranks share the cores with the HTTP servers, the client and everything else.

## Thread count

narrow-96 unless stated, 8 ranks, 50 us, Zen 5. Tokens/s of the slowest request, from runs that followed each other:

| Threads per rank | `single`, 100 tokens | `short-16`, 100 tokens | `drafting` (worst gap) | Prefill | wide-moe `short-16` (p99 gap) |
|---|---|---|---|---|---|
| 4 | 51.0, 59.2 | 32.8, 40.4 | 25.5 (100 ms) | 2,050, 2,590 | 34.9 (54 ms) |
| 3 | 54.9, 50.8 | 37.3, 43.6 | 25.3 (70 ms) | 1,900, 2,090 | 36.4 (34 ms) |

The fourth thread saves one send call per collective and a fifth of the compute time, and the client's and servers' work
takes that back. What decided was the behaviour on a machine that is not idle. With 4 threads and unrelated short jobs
running, `drafting` gave 8.2 and 22.8 tokens/s, and `cold-prompts` 17.2, 19.9 and 27.3. The default is 3. It costs about a
sixth of the prefill rate. A thread count chosen per step could get both, and was not built.

Not pinning was slower: 29.5 against 32.8 tokens/s on `short-16`, and 26.9 against 29.1 on a Zen 3 machine.

## Yielding

A spinning thread yields every 128 polls, so that a woken API thread runs at once. On an idle machine the interval does
not matter (29.8 tokens/s at 16 polls, 29.1 at 128, 29.8 at 100,000; Zen 3).

**Wrong guess: a low-priority process is harmless.** A yield hands a CPU-bound thread a whole time slice, whatever its
priority. With 4 threads per rank and one busy loop at nice 15, the median step of `short-16` was 575 ms instead of 30.
Now a yield that takes over 1 ms suspends that thread's yields for 100 ms: 43 ms (one run each). Never yielding was
rejected, because two groups on the same cores, as in tests, would then pay a time slice per barrier.

That first fix still yielded in waits above 2 ms, and one `drafting` run had 13 s of 870 ms steps, which is one time slice
per collective. The likely cause is two delayed ranks that make each other yield in turn. The limit is now 20 ms; its effect
alone was not measured.

## No gain

Not storing unchanged quanta, multipliers and failure flags, to keep their cache lines shared: 29.8, 30.9 and 29.7 tokens/s
against 29.3, 29.9 and 30.9, with equal times in the norm. It was not kept.

## Four threads on half of the ranks

With 7 links, a rank of 4 threads starts its last send after one other send, and a rank of 3 after two. A step's period is
the largest mean cycle in the graph of ranks. If every rank sends to the ranks of 3 threads first, then each cycle through
a late third send also has an early first send. So up to four ranks can give up a core at no cost in send time.

Steps of `short-16`, as the lower quartile of separate runs, which excludes most of the host's slow phases:

| Spare cores | Threads per rank | Step | Worst p99 gap |
|---|---|---|---|
| 8 | 3 | 21.7-24.1 ms | 35-38 ms |
| 4 (chosen) | 4, 3, 4, 3, 4, 3, 4, 3 | 20.5 ms | 49 ms |
| 2 | Two ranks of 3 | About 21.5 ms | 46-49 ms |

These runs were noisy. Sending to the small ranks first could not be separated from the noise by itself (20.48 against
20.72 ms). After the changes below, 2 and 4 spare cores were equal in three alternating runs (48.4-50.3 and 45.3-51.3
tokens/s), and 4 leaves more slack.

**Work shares.** A rank of 3 threads gets 3/4 of the MLP slices and of the replica attention of a rank of 4. Decode did not
change measurably (23.5 against 23.2 ms on `drafting`). Wrong guess: the slowest rank is not the small one, but whichever
has a vCPU on a busy core. Within the 36 ms budget, a step with prefill took 46 rows against 43 with equal replicas, and 41
with prefill always split by heads. Shares of 2 to 1 shortened the slowest rank's compute by a fifth, with no clear effect on
the step.

**Service cores.** With only 4 spare cores, the scheduler put the eight weight cache writers of a first start on
compute cores. On wide-moe, `short-16` then gave 24.3 and 24.9 tokens/s, with p99 gaps of 81-86 ms. Restricting all other
threads to the spare cores gave 35.6 and 36.7, and 40-44 ms. narrow-96 did not change.

## What the host adds

- Timer interrupts stop all vCPUs at about the same time, for 5-6% of the time in all. They set the p99 of an all-reduce.
- The vCPUs move among about nine L3 domains. A cache line takes 60 ns inside one and 250 ns between two. Pinning a rank to
  one domain was not built: the domains held 1 to 7 vCPUs, and changed after every idle second. It was built
  later: [core-placement](core-placement.md).
- Loading 160 KiB on each of 28 threads took 6 to 38 us, and the mean changed twofold within seconds.
