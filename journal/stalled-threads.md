# Stalled threads

## Problem

On eight separate machines with seven threads each, equal work took 25 to 28 ms at 1 to 2% of steal time, 44 ms at 10%, and 70 ms at 20%. The lost time alone explains 1.25 times, not 2.6.
A workstation's other programs deschedule threads in the same way.

Every fork-join waited for every thread. So while the rank waits for one stalled thread, the idle ones begin stalls of their own, and the next fork-join waits for those.
With `n` threads that each stall for a share `s` of the time, short kernels are slowed by up to `(1 - s)^-n`.

## Options

| Option | Assessment |
|---|---|
| Each kernel ends when its tasks are done | Not built. Attention and the norms have barriers, the chained product waits for its predecessor, and threads own links. One unconverted fork-join would wait for all the stalls that the others had skipped |
| A spare thread starts the task of an absent one | Not built. It shares a core with a spinning thread, so each wait needs a handoff through the kernel |
| A waiting thread runs that task as a coroutine | Chosen. No kernel changes, and every wait is a switch point |
| Repeat the task of a thread that stalls in its middle | Not built. The late thread would still read its inputs and write its outputs, while later kernels reuse both. Each task would need private outputs with an atomic commit, and inputs that outlive the call |
| Move a descheduled thread to a waiting thread's core | Not built. It would cover stalls inside a task, but only those that the machine's own kernel causes, not steal time |

## The design

Each index of a fork-join is claimed with one atomic operation, on a cache line that only its own thread normally touches. A thread that has waited for 15 µs claims the next index, if it is still free,
and continues until a claim fails. So each thread watches one line. It applies only to spinning threads.

A task must therefore not block while its thread has other tasks. The waits for links call `switch_tasks` before they sleep. Tasks that concern the threads themselves, such as the probe of an
excluded rank, disable adoption.

`loom` checks the claims, and the golden logits are checked under injected stalls.

## Measurements

Four pinned Ice Lake threads of a busy machine ran fork-joins of equal, fixed shares for 0.5 s, in three alternating rounds. Cells are mean µs.

| Task | No stalls: without adoption; with it | Stalls for 20% of the time: without | With |
|---|---|---|---|
| Short | 25, 28, 25; 27, 27, 26 | 71, 60, 63 | 54, 59, 54 |
| Long | 262, 237, 245; 261, 231, 242 | 559, 555, 615 | 571, 570, 528 |

**The guess holds:** without adoption, stalls cost 2.1 to 2.8 times, and the bound for four threads is 2.4. **Adoption gains little here,** about a seventh for short tasks and nothing for long ones,
since most stalls begin inside a task. For short tasks it should lower the bound to about `1 + n * s / (1 - s)`, so by calculation the gain grows with the threads. Neither a layer nor more than four threads
has been measured, with or without stalls. A slowdown of at most 1.6 times needs the repetition of tasks.
