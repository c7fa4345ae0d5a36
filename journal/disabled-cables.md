# Routing around faulty cables

**Problem.** Two cut cables of 28 stopped a mesh, one excluded a healthy node, and one slow cable left 9% to 20% of the rate.

**Decision.** Each end announces a cable's fault, and an epoch disables every faulty cable that connectivity does not need.
The leader starts a new epoch when that set changes. On a mesh, the ranks that keep all their cables scatter in two rounds.

| Question | Choice | Rejected, without building it |
|---|---|---|
| Evidence of slowness | Each end compares the fastest of 15 echoes with the median of its other cables, and both must agree | A fixed limit, which [load exceeds](link-quality.md). One end alone, to which a busy peer looks the same |
| Where probes run | The cable's heartbeat connection, one cable in 0.7 s, while steps run | A connection for each probe costs a handshake, and only one end can dial |
| Evidence of loss | TCP retransmissions, and heartbeats that lag behind the control channel's | Probe times, whose minimum hides losses |
| Needed slow cables | All between two components stay | A spanning tree puts all traffic on one of them |
| Control and store traffic | Not rerouted. On a shared network, a cut pair still excludes one end or halts the group | A relay for heartbeats and leases. Separate cables carry none of that traffic |

**Measurements.** Single runs of development builds, with eight nodes on three cores of a busy machine and 16 streams.

| Fault | Rate after 15 s, relative to before | Longest gap |
|---|---|---|
| Two cut cables | 0.72 | 1.1 s |
| 5 ms of latency, first detector | 0.04 and 1.01 | 2.1 s |
| 57 Mbit/s, first detector | 0.29 | 0.8 s |

In both low runs, the cable was disabled only near the end of the measurement. The detector now runs at a fixed interval,
checks the other end's verdict at once, and does not stop early on a median that load has raised. These rates were not
measured again. In a fault history, cuts gave gaps of 1.1 to 1.2 s, and a cable's return at most 0.21 s.

**Wrong guesses.**

- One backoff for all faults gave 12 failed epochs a minute in the simulation of a cable that loses data, against a limit
  of 8. No heartbeat shows the end of that fault, so it starts at 4 s.
- After all cables of a node were repaired, the first whose backoff ended made the others unnecessary, so they were
  disabled. A cable that serves now has no backoff.
- A cable with 50 ms of latency took 17 s to judge, because each probe had at least seven round trips. It now has two.

**Limits.** Data loss between intact heartbeats on two cables of one node within 2 minutes still excludes a node for a
while. Retransmissions and damaged frames were not tested on a lossy link, and false verdicts under load only in a unit
test and the fault histories.

**Failed attempts at that limit.** The second cable that loses data cannot show whether the node or only that cable is faulty. With a detour for every
such cable, a faulty node stayed a member: `healed_cables_do_not_hide_a_node_whose_cables_lose_data` failed, and in one seed of
`others_serve_without_a_node_whose_cables_lose_data` the others served in only 15 of 30 intervals. Excluding a node once a third or a half of its cables have lost data
passed those tests and the expected failure. That only moves the limit to 3 or 4 of 7 cables, and adds a failed epoch for each to the outage that a faulty node causes.

**Ports in one subnet.** The routing table uses one of them. The dialer now also tries a socket that is bound to the
cable's port, and the acceptor has a listener on it. Binding alone could break two ports on one switch. `.ci/cable` fails
without the change.

The reproducer of [an excluded node's stream](bugs/excluded-node-holds-stream.md) cuts one cable, which no longer excludes a node, so it stops at its own
precondition. With both cables of that node cut, its stream received all 1,500 tokens through the relay.

## Detailed rules

| `fault` | Evidence |
|---|---|
| `down` | No heartbeat for 1 s, during which streams wait |
| `lossy` | Five missed heartbeats in 13 s, and four times as many as on the node's other cables. Or as many retransmissions, and then [timeouts of echoes](false-faults.md) |
| `slow` | At both ends, 15 probes in a row took three times as long as on their other cables, and over 0.5 ms for a round trip or 1 ms for 128 KiB |
| `recovering` | The fault has ended. The cable returns after 1 s, doubled for each recent failure, up to 5 minutes |
