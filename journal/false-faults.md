# False cable faults, and the idle group

**Problem.** On [eight separate machines](main-job-on-separate-machines.md), 33 epochs ended in one prefill to disable or enable a healthy cable. The group then
computed nothing for 52 s, with two prompts unfinished.

## Why the group idled

In a single group, every end of an epoch counted against a request that had made no progress in it. Three short epochs made a long prompt a
[suspect](crashing-requests.md), which waits for a control period. Each further rerouting restarted that period, and one inside a trial doubled it. Four
would have failed the request for good. `planned_epoch_ends_make_no_suspect` reproduces the mechanism in the simulation. That it caused those 52 s is
inferred, since no log line named a suspect. One does now.

| Option | Verdict |
|---|---|
| The next leader is told that the end was planned | It cannot know whether the request had started. Subtracting a start that never happened lets a crashing request escape, since each crash is followed by a planned readmission |
| A saved flag for "excused" | It changes the store's format for a fact that only one leader needs |
| **The leader that counted a start withdraws it** | Chosen. It already saves every running request at the end of its epoch. With several groups, the group's leader sends `PlannedEnd` as its session's last message |

**Limits.** The first end without progress, planned or not, makes a request save its next start, which costs one sync. A suspect needs two such starts
that ended in faults. If the leader itself leaves, or sees a closed link before it hears the reason, its withdrawal is missing and that one end counts.

## Which cable is lossy

The rule was five ticks with a retransmission in 13 s, and four times the median cable's count. Duplicates that the peer reported were subtracted.

**Wrong guess: count TCP's timeouts instead.** A ping-pong over loopback with dropped packets, 6.4 s for each row, on Linux 7.3. Counters are those of one end:

| Frame | Loss | Round trips over 30 ms | Retransmissions | Reported duplicates | `tcpi_total_rto` |
|---|---|---|---|---|---|
| 70 KB | 0.1% | 2 | 1,582 | 964 | 1 |
| 1 KB | 1% | **34, 2.0 s in all** | 30 | 14 | **0** |
| 5 KB | 1% | 20 | 62 | 0 | 2 |
| 70 KB | 1% | 36 | 1,645 | 710 | 9 |
| 1 KB | 5% | 64 | 65 | 22 | 7 |

The first row is the false fault: retransmissions do not measure harm. The second shows that the timeout counter does not either. The loss of a frame's
last segment is repaired by a tail loss probe, which waits as long as a timeout and is not counted as one. That counter also needs Linux 6.7.

Sampling the socket every 5 ms for a silence that ends in a retransmission was not built. A delayed acknowledgement of 40 ms looks almost the same.

**Decision.** Retransmissions only start a check, which measures the harm. It sends up to 2,000 echoes of one segment on the cable, each with a twin on the
control channel to the same peer. A stalled machine delays both. The cable is lossy if 16 echoes are 40 ms later than their twins before two twins are.
With equal paths, as on a shared network, that has a probability of 18 / 2^17 for each check. The check repeats while the cable is disabled, so a lossy
cable no longer returns just because it carries no data. Heartbeats that lag behind the control channel's still count directly.

| `.ci/lossy-cable`, three nodes under load | 0.8.0 | Now |
|---|---|---|
| 3% of one cable's full segments dropped, and repaired at once | Disabled | Enabled after 557 drops |
| 3% of all its packets | | Disabled, and enabled 4 s after the repair |

**Limits.** A loss below about 0.4%, or one that the control channel shares, disables no cable. This has not yet run on separate machines.

## Exclusions that gain nothing

A rank was excluded for up to 62% of a run. The decision rested on an estimate of the cost, and the return on a quiet period that a noisy host may never have.

The leader now measures both states. Steps differ in size, so it divides their durations by the participants' summed busy time, in which the busiest node counts
as the second busiest, since its stalls are no work. Batches and chunks have separate means over 16 steps. If steps without the node are no faster than the last
ones with it, the node returns, and stays for 60 s unless its stalls grow beyond that measurement. A silent node still has to run undisturbed.

Readmitting on a timer was rejected without building it: beside a busy program, each trial would cost three stalled steps. The mean of the full group includes the
steps that caused the exclusion, so it errs towards excluding. The effect on a noisy host is not yet measured.
