# Steps without a member

## Problem

In 0.4.0, busy loops on one rank's cores cut all sessions to 41% of their rate on full-width, and to a ninth on wide-moe. A 200 ms pause of one
worker stalled every session for 230 ms. [Moving experts](standby-copies.md) does not cure either: a descheduled thread delays
each of its rank's fork-joins, and so every collective, however little work the rank has.

## An exclusion

Ending the epoch and forming a reduced one would have reused existing code. But a formation refuses requests for a moment, and needs
`max_missing_nodes = 1`, because the absent node misses writes. An excluded node stays a member, saves requests, and applies every plan's page
operations. Only the collectives leave it out. Their schedules for seven ranks come from the same generator and the same link model, without
another calibration.

The leader can be excluded too. It then only plans, sends the token masks and collects reports, on one thread that does not spin.

## Finding the rank

| Signal | Result |
|---|---|
| Its busy time above that of the second-busiest rank | Wrong in both directions, on narrow-96 with 7 single-thread ranks. Without any fault it excluded the ranks with the most heads 7 times in 45 s. It missed a busy loop on the lightest rank, which cut the rate from 12.0 to 4.5 tokens/s: that rank was mostly descheduled while it waited, which counts as idle time |
| Gaps between two polls of a wait | Not built. Decrypting a large frame leaves gaps of the same length |
| **The run delay of its threads from `schedstat`, or half of its excess of busy time** | Chosen. The first is exact for other programs on any one core, and the second remains for a hypervisor's pauses |

The delay must exceed 1.25 times the work that the others would gain, in 3 of 8 steps. One pause therefore excludes nobody.

Trying the node again costs at least three slow steps and a copy of its pages. So it first probes itself with empty fork-joins for 10 ms, and returns only after a run of clean probes.

## Finding a paused worker

| Option | Outcome |
|---|---|
| Heartbeats every few milliseconds | Each wake-up can preempt a compute thread, also without faults |
| The leader blames the link that it waits for | A rank that pauses between two sends leaves the leader waiting for a healthy rank as well. On `cliques` most ranks have no link to the leader |
| Abandon the step first, and call the roll afterwards | Every hiccup of the host would cost a step |
| **Ping on the control network, only once the step has stopped advancing** | Chosen. Without faults the cost is one timer of 3 ms on the leader |

**Wrong guess: a fixed timeout of 10 ms.** On eight separate machines whose pings shared one saturated tunnel with a prefill, a healthy rank was
declared silent about every 100 ms, and each retry restarted the prefill chunk. The timeout is now at least twice the slowest recent answer
below 100 ms, and a chunk that was restarted once is not restarted again. Both are tested in simulation; that run was not repeated.

A pause shorter than the detection and the repeated step is cheaper to wait for, but its length is not known in advance. So a node that goes silent twice within a
second counts as stalling, and stays out until its probes are clean.

## What a retry must not break

The rules came from model checking. Each has a counterexample without it.

- Step IDs rise through the epoch, also for a retry. Frames of earlier steps are decrypted and discarded, and partly written ones are finished, since the nonce counts them.
- Page operations hold when they are planned, and every member applies each once. Transfers hold only if their step completes.
- The unsealed pages of a step are marked as missing on the excluded node when it is planned. Sealing, copying and erasing follow that mark.

The models did not cover routing. A paused rank may be the relay that has not yet forwarded the plan. So each broadcast names the excluded rank,
travels on a tree in which that rank is a leaf, and may overtake earlier ones. The leader sends the operations of an abandoned plan again, and a rank
that has seen its step ID ignores them. That needs no index for each operation.

At first a rank failed as soon as any link of a possible parent closed. That lost the leader's last message when a neighbour had already left.

## Measurements


`tests/faults/measure_failover.py` on one 8-core EPYC VM: 7 ranks with one pinned thread each, 50 us and 80 Gbps, 16 streams, steps of about 100 ms.
Each figure is one window of 4 s. Undisturbed rates varied from 8.5 to 17.5 tokens/s per stream, so only large differences mean anything.
In every case the tokens equal those of the run without faults.

| Case | narrow-96 | wide-moe |
|---|---|---|
| Busy loop on one rank's core (ranks 3, 0, 5): rate before and during | 10.5 to 10.8, 10.0 to 10.8, 11.0 to 11.2 | 9.8 to 8.8, 10.2 to 9.2, 12.2 to 17.2 |
| The same with `--no-standby-copies` | 9.8 to 4.2, 9.0 to 4.2 | 8.8 to 7.2, 8.8 to 8.8, 8.2 to 6.8 |
| A worker paused for 200 ms: largest gap between tokens, two runs | 154 to 231 ms | 147 to 267 ms |
| The same without the retry | 298 to 333 ms | 252 to 308 ms |
| `max_missing_nodes = 1`, leader killed: gap, and rate | 1,130 ms, 13.0 to 11.5 | 581 ms, 12.0 to 10.2 |
| `max_missing_nodes = 1`, a worker frozen: gap, and rate | 303 ms, 10.2 to 9.8 | 295 ms, 9.5 to 9.2 |
| Largest gap at a rejoin, over both models | 220 to 388 ms | |
| `max_missing_nodes = 0`, no standby copies: first token after formation, two faults | 652 and 264 ms | 61 and 124 ms |

**Wrong guess: busy time identifies the stalling rank.** That detector excluded healthy ranks 7 times in 45 s and missed a busy loop on the leader,
whose preemptions fell into its waits. The final one adds the run delay from `schedstat`. It excluded the right rank in 6 of 6 cases and none without a fault.
A rank that was stopped for 15% of the time with `SIGSTOP`, which imitates steal time, was not excluded (8.8 to 7.8 and 8.5 to 8.8 tokens/s).

## Eight ranks on 32 cores, and on eight machines

The same tool ran on 32 Zen 5 vCPUs, with windows of 1.5 or 2 s and under 1% of steal time. Figures are tokens/s of the slowest stream before and
during busy loops on one rank's cores, each from one run. [failover-runs.md](failover-runs.md) has the final figures.

**Wrong guess: the detector had missed the rank.** narrow-96 fell from 24.7 to 3.3 with no rank excluded, and in a second run from 36.0 to 8.0
with the right rank excluded. A trace of the loads showed run delays of 15 and 42 ms on two other ranks. `caldera up` had
[moved threads](core-placement.md) to cores that share a cache, and so handed the shared cores to healthy ranks.

| Option | Outcome |
|---|---|
| Return to the first assignment when a thread is delayed | The busy program is on the present cores, which may be those of several ranks in the first assignment |
| Watch the run delay over each interval of the probe | An interval lasts up to 2 s, so a program that has just started is diluted. An excluded rank sleeps, and shows no delay |
| **Move only if every pinned thread has run for 70% of the last 30 ms** | Chosen. It needs no state, and covers the sleeping rank. 44.7 to 40.0 |

**An excluded leader kept only 72-75%** (wide-moe 59.5 to 43.0, narrow-96 44.7 to 33.3), where a worker left 90%. Its steps took 20 or 24 ms and nothing
between, which are multiples of the kernel's tick. It yielded for the last 50 us before a frame was due, and the busy loop kept the core until the next
tick. Its probes also used up its share of the core. It now never yields, and probes every 250 ms while it is disturbed. Both together gave 44.0 to 43.3 on
wide-moe; they were not measured apart. A short time slice from `sched_setattr` changed the wake-up delay of a test program from 1.1-1.9 ms to 0.3-1.4 ms, which was
within its noise, and was not built. Nor was a higher priority: it needs a privilege, and each of 60 threads would still lose its own time slices.

**The slow steps before an exclusion grow.** On wide-moe they took 70, 74 and 540 ms, probably as the threads' time slices drifted apart. A delay above the
median busy time now counts twice, so two such steps suffice.

**Steal time.** A node that `SIGSTOP` halts for 15 ms in every 100 stays in the steps, and narrow-96 keeps 71% (36.7 to 26.0). Half of those pauses fall into its
waits, where it cannot tell them from a peer's. The peers' waits for each link could show them, but on `cliques` a relay inherits the blame. That was not built.
Real steal time stops each vCPU separately, and so shows in every fork-join. Two virtual machines supplied it on full-width:

| Steal time of one machine | Its busy time, and the others' | Outcome |
|---|---|---|
| About 28% | 230-1,350 ms, 25-65 ms | Excluded after three steps: 11.5-15.5 tokens/s. While another node was absent it had to stay, and the rate was 0.8-3.6 |
| About 10% | 115-146 ms, 23-55 ms | Not excluded, at 7.7-9.1 tokens/s, because only half of the excess counted |

That half is for a node that less work can cure. So the whole excess now counts once it has lasted for 12 of 16 steps, by when the experts have moved. A rank with twice the
heads of the others stays below that limit, since its partner would gain more than its excess. This rule has a unit test, but the host's load could not be repeated.

**Cost without faults.** narrow-96 `short-16` on an AVX2 host gave 35.7, 41.0 and 41.3 tokens/s by default, 39.2, 40.9 and 41.5 with `--no-step-retry`, and 37.6, 41.3 and 41.2 with
`--no-standby-copies`. The first round ran on a host that was still slow. The medians differ by under 1%, so the retry stays on.

## The resulting rules

| A node | What the leader observes | What the leader does |
|---|---|---|
| Is slower | Its time per byte of expert weights, averaged over about 4 steps | Moves experts and requests to the others, and back afterwards |
| Keeps stalling, for example beside a busy program | In 3 of the last 8 steps it waited for its cores, or was busy, for so much longer than every other node that the step would be faster without it. A delay above the median busy time counts as two steps. Half of an excess of busy time counts, or all of it after 12 of 16 steps | **Excludes it from the steps**, even if it is the leader. The node probes its threads every 50 ms, or 250 ms after a disturbed probe, and returns once they have run undisturbed for 0.25 s. That time doubles, up to 30 s, if it stalls again within 10 s |
| Is paused | A step of running streams has waited for some milliseconds, and the node alone does not answer a ping within 10 ms, or within twice the slowest recent answer if that is longer | Abandons the step, and plans it again without the node, which returns when it has applied the plans that it missed. If it is silent again within 1 s, it counts as stalling. After 1 s of silence the epoch ends |
| Is absent | It is no member of the epoch | Plans every step without it |

A node that is excluded from the steps stays a member: it saves requests, serves clients and erases deleted KV. A node
that returns lacks the pages that were written without it. Streams continue from the other holder, while each step
copies pages for about 6 ms, those of running requests first.
