# Failure detection

## Problem

Silence is easy. The hard cases keep their heartbeats: a hung compute thread, a stuck fsync, and a data connection that loses
bytes. Each must end the epoch within 2 s, while a slow layer or a slow disk must only cost time.

## A slow layer against a hang

1. **A progress counter with a timeout of 1.4 s.** It failed in its first test on real processes: with portable kernels, the
   scheduler mispredicted a chunk of a 6,000-token prefill, one layer took over 1.4 s, and a healthy epoch ended.
2. **A finer counter inside the kernels.** Not built: it adds stores to the hottest loops.
3. **CPU time of the process.** Not built: API threads and polling workers would hide a hang.
4. **CPU time of the rank's thread.** Chosen. A rank that waits for the network blocks after 3 ms, so CPU time without progress
   means a long computation. The node says so in its heartbeat, and the ranks that wait for it do not time out either. The
   test then passed with no epoch ended. The cost was that an endless loop was detected after 30 s and not 2 s.
5. **A bound on that CPU time.** Added. A step takes at most the previous step's time, multiplied by the largest ratio of their
   rows, sampled rows, attention pairs and context tokens. That needs no constants for the model or the machine.

One compute thread of a rank was stopped with ptrace, so that the others spin (`narrow-96`, 2 ranks of 3 threads). Seconds until
`/health` fails:

| Bound | Decode | Prefill of 30,000 tokens |
|---|---|---|
| 30 s | 32.0 (1 run) | not run |
| The whole step | 1.8-2.4 (5 runs) | 11.3-16.4 (3 runs) |
| 8 layers of the step (chosen) | 1.5-1.6 (5 runs) | 2.7-2.8 (3 runs) |

With portable kernels, a prefill of 1,500 tokens on that model (60 s), and one of 15,000 on `tiny`, ended no epoch.

A disk has no such signal. There each timeout doubles the next one, so a write of any length completes after a few epochs.
Timeouts count heartbeat ticks and not time, so a process that wakes from a pause does not blame its own threads.
It did blame a peer, whose channel had expired meanwhile. After a gap of 700 ms between ticks, it now reports the pause instead.

## Lost frames

The first version compared frames sent with frames received. That is wrong: a rank reads ahead, and counts a frame only when it
needs it, so a frame in a busy rank's buffer looked lost. This was found by reading the collective's code, before it occurred.
Now the sender reports bytes written to the socket. They are lost if they are neither read nor waiting in the receiver's socket
(`FIONREAD`), and the receiver makes no progress for 1 s.

## The cost of heartbeats

The interval is 200 ms. A heartbeat echoes the peer's latest one, and is not answered at once, which halves the wake-ups. The
lease must then last 1.4 s, since an echo can be two intervals old.

Followers send when the leader's heartbeat arrives, so the wake-ups of all nodes coincide, and a step is delayed once and not
eight times. The gain of this alignment on token gaps was not measured.

An idle node of an 8-node mesh (14 connections) uses 0.38 to 0.52% of a core, and the leader 0.85% (4 s, narrow-96, the whole
process).

## The straggler

The first version kept its moving averages across epochs. After a SIGSTOP of 1 s the woken rank showed 34.5 ms of compute per
step against 10.5 ms, and was named the straggler. The averages now restart in each epoch.

## Two gaps that separate machines showed

**A raised timeout delayed the refusal.** With one disk at 20 operations per second, the third stalled write had a timeout of
5.6 s. Tokens stopped at their release limit, and nodes refused requests only 2.4 s later. Ending the epoch at 1.4 s every time
would never let a slow write finish. A node now announces a stall of 1.4 s, and all nodes answer 503 while the epoch goes on.

**One lost SYN failed a formation.** The connect timeout of 0.9 s suits control connections, which retry. Data connections did
not, and a mesh opens 28 at once. With 5% loss on every node, formation failed over 11 times in a row, for 18 s. They now retry
within the link timeout of 3 s, but only a connect that timed out, since the peer has then seen no `Hello`.

## The resulting rules

| Fault | Detected by | Within |
|---|---|---|
| A process dies, or a connection closes | The closed socket | Milliseconds |
| A frozen process, a power loss, a cut in either direction | 1 s of silence | 1.2 s |
| A node is no longer heard | No echo of its heartbeats | 1.4 s |
| A frame is reported sent and does not arrive | Byte counts in heartbeats | 1.6 s |
| A hung or endlessly spinning compute thread, a stuck fsync | No change in a progress counter for 1.4 s | 1.8 s |

Heartbeats go out every 200 ms, and a pause of up to about 700 ms ends nothing. A node does not count the time in which
it was paused itself as its peers' silence, so such pauses may overlap. After a longer pause it reports that it "did not
run", and names no peer.

A node that leaves an epoch takes a new nonce, which makes every other node leave. The members then exchange their
observations and keep the most specific one, so that the log names the node that failed and not a healthy node that
closed its connections. A panic of a compute, cluster, coordinator or store thread ends the process.

- Until 0.5.0, a long layer was told from a hang by its CPU time, which could delay the refusal by 30 s. Kernels now
  [count their progress](bugs/hung-thread-delays-refusal.md).
- One disk write that takes over 1.4 s looks like a hang, and is called a **stall**. It ends the epoch, and that node
  doubles its timeout, so that slow work completes after a few attempts. From 1.4 s into a stall until it ends, every
  node answers new calls and `/health` with 503. Calls in progress may wait until the write or the epoch ends, and open
  streams may continue. The timeout is reset after 30 s without a stall. While a group forms it is 20 s, and also
  [if no group can form without that node](bugs/slow-disk-ends-epoch.md).
- A node that is cut off holds calls for up to 1.4 s before it refuses them. It answers none, since that needs every
  member.
- If a cable carries heartbeats but no data connection, a group [forms without one of its ends](bugs/cable-without-data.md),
  where the settings permit it.

## Detailed rules

Heartbeats also carry counters, which reveal these faults:

| Fault | Evidence |
|---|---|
| A cable lost data | Bytes that the peer sent have not arrived for 1 s. The cable is [disabled](../docs/architecture.md#disabled-cables). A node with several such cables is left out, where the settings permit it |
| A compute thread blocks or spins | For 1.4 s, a rank has received no byte, finished no matrix tile or span of attention, and waited for no rank that did |
| The request service hangs | Its thread has answered no ping for 1.4 s. New calls get 503, and the epoch ends after 5 s, or 20 s while the group forms. Its node then fails calls in flight, and starts `outage_grace_s` or a relay |
| A disk or file system hangs | A write or a check of the free space has made no progress for 1.4 s |

- Before Linux 6.15, a few percent of packet loss ends epochs unless the routes between the nodes have `rto_min 50ms`.
  At each start, the systemd unit sets that on the directly connected ones.
- Pauses of about 600 ms with less than a round trip between them look like a cut, and can give 503.
- A node that was excluded for a pause holds its calls, or forwards them through a member, until it has rejoined.
- A node that is cut off holds calls for up to 1.4 s before it refuses them, or 1.9 s if it also pauses.
