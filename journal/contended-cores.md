# Another program on a compute core

## Problem

One busy process on the core of one pinned thread takes every other time slice, and each fork-join waits for that thread. A `patents-16` layer on 14
Zen 5 threads then took 6,201 µs instead of about 2,300. [Excluding the rank](excluded-nodes.md) works for one machine of the group only.

## Options

| Option | Outcome |
|---|---|
| Never pin | Avoided the slowdown in a prototype, but [cost 8% to 10%](spinning.md) with several ranks on a machine |
| Unpin a contended thread | Not built. Under a load on all cores, every spinning thread could then reach the API's cores. `caldera up` also recognizes compute threads by their single core |
| Fork-joins that do not wait for a descheduled thread | Not built. A thread can lose its core inside a task, and threads own links, so one task still costs a time slice |
| A monitor thread | Not built. It would wake an idle node |
| **The thread moves itself to a core that was idle, and stays pinned** | Chosen |

While it spins, a thread reads its own run delay every 50 ms, which takes 2 µs. After two windows with a delay of 5% or more, it moves to a service
core that was less than half as busy as its delay, preferably within its cache and NUMA node. It then reads the load once a second, and returns when its own
core is idle, so it never has to try the busy one. One thread of a process moves in each window, or two would choose the same core. Without an
idle core nothing moves, and the exclusion applies as before.

| `patents-16`, µs a layer | Alone | Beside a busy loop that is pinned to a compute core |
|---|---|---|
| 14 Zen 5 threads, one run | 2,305 | 2,289 |
| 28 Zen 3 threads, alternating | 3,950, 3,875, 3,826 | 4,049, 3,902, 3,669 |

With more busy processes than idle cores, each fork-join still waits for a time slice of about 4 ms.

## Threads and NUMA

A machine's only rank now starts one thread for each physical core, and the SMT siblings become service cores. Two threads on one core would share the L2
cache that each fills during a hop. This reverses a choice of [core-placement](core-placement.md), which expected up to a third more arithmetic in prefill
from siblings; `threads` overrides it. The thread that loads the standby copies now interleaves its memory like the rank's.

**Neither is measured**: the test machines report no siblings and one NUMA node. Keeping each thread's weights on its own node was not built. Threads
steal experts from each other, so it needs stealing by node, and a machine to measure it on.
