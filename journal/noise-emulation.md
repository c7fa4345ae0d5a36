# Jitter and stalls on one machine

## Problem

With even, emulated links, ranks on one machine wait for 10% of a step. On [eight separate machines](main-job-on-separate-machines.md)
they waited for half of it. No change of their coordination could be judged on one machine.

## Jitter

`link_jitter_us` adds a log-normal delay with σ = 1 to each frame. Frames stay in order, so a late one delays those behind it.
The table compares the measured rounds with the quantiles of the model, calculated for the last of one or seven frames.

| Round; median / p99, ms | Measured | Latency, mean jitter in µs | Model |
|---|---|---|---|
| 64 B, one peer | 0.9 / 2.7 | 600, 310 | 0.8 / 2.5 |
| 64 B, seven peers | 1.3 / 4.4 | 600, 310 | 1.3 / 4.3 |
| 35 KB, seven peers, with 0.65 ms of transmission | 2.0 / 6.1 | 600, 400 | 2.2 / 6.0 |
| The same with four spinning threads | 2.8 / 8.2 | 600, 600 | 2.6 / 8.4 |

An exponential delay cannot fit: for seven peers, its p99 is 2.8 times its median, and the measured excess has 5.4 times.
A hop on the critical path of a real step took 2.6 ms, which is the last row.

## Stalls

`thread_stall_percent` gives each compute thread a timer, whose signal handler spins for an exponential time with a mean of
3 ms. That mean is a guess from the time slice of Linux: the trace has each machine's steal time, but not its bursts.

| Option | Why not |
|---|---|
| Sleeping between work units | It never stalls a thread inside a task, a barrier or a system call's return, and it costs a branch in every kernel |
| A busy process on the same core | The kernel reports it as run delay, so threads move away and the rank is excluded. Steal time shows in neither way |

If every fork-join waits for each of `n` threads, a share `s` slows a rank by `(1 - s)^-n`. The machines had seven threads, and
those with 10% and 20% of steal computed 1.7 and 2.7 times as long, where that bound gives 2.1 and 4.8. A local rank has three or four threads,
so it needs about twice the share.

## Not emulated

The machines shared one adapter among their links, and their tunnels competed with spinning threads for the cores.
