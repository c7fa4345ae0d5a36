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

