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
