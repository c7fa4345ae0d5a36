# Ports, alert rules and the duration of CI

## Ports

Five test harnesses chose ports in four ways, all from fixed bases. Peers dial a node's control port, so that port must be known before the node
starts, and must still be free when it restarts.

| Option | Result |
|---|---|
| Bind port 0, close it, and pass the number on | Not built. An outgoing connection can take the port, and the fault tests restart nodes while others redial |
| Pass a listening socket to the node | Not built. The kernel would accept connections for a dead node, so a crash would look like a pause |
| Keep a bound socket with `SO_REUSEADDR` that never listens | Chosen. Linux gives its port to no `connect` and no `bind` of port 0, a node can still listen on it, and connections are refused while the node is dead |

The supervisor and the harnesses hold these sockets. Only the API port of a lone `caldera node` can be a literal 0.

## Alert rules

Hand-written series would only repeat the rule author's beliefs about the metrics. `tests/faults/test_alerts.py` therefore injects 11 faults into eight
real nodes, holds the scraped values constant for 65 minutes in `promtool`, and expects an exact set of alerts, so false alarms fail too. Six conditions
that depend on timing edit the value of a real series instead. The test takes 55 s.

The existing metrics could not separate `missing` from `refused`, or name the node with a full disk or a duplicate process, so four were added. An
isolated node reports all its peers as missing, so a rule needs half of the scraped nodes to agree.

## Duration of CI

The live stages ran one after another on all 32 cores, and mostly waited for timers. They now run concurrently, on 8 cores each. Fresh machine with
32 vCPUs, one run of each, in seconds:

| Part | Before | After |
|---|---|---|
| Preparation, bounded by the Arm emulation | 469 | 385, with its two test commands overlapped |
| Live stages | Their sum | Their maximum: `package` 76, `faults` 172, `clients` 207, `rust` over 315 (380 in a later run) |

The parts add up to about 765 s; no run was timed in one piece. A whole run took 987 s before, with fewer checks.
The additions are the macOS type check, the install guide, the alert rules
and the exhaustive three-node model (23 s, beside the builds). The Rust tests now bound the live part: Cargo runs their programs in sequence, and the
longest are `exactness` (99 s), `long_prompts` (41 s) and `saved_requests` (33 s).

## Checks that had been weakened

- The exhaustive three-node model ran nowhere. CI now runs all ignored tests.
- Nothing asserted that tokens are not written in every step. A test now expects the exact steps of the writes.
- The soak's store may grow by 256 bytes for each deletion and epoch. That is right in kind, because each leaves a permanent marker that 0.4.0 did not
  write. The allowance is zero without those events, so a leak per request or per second is found as before. It hides a leak per deletion or epoch
  that is smaller than 256 bytes less the marker's size.

## Similar code that stays separate

| Code | Reason |
|---|---|
| Grouped and windowed attention | They share a signature and `QkvBuffer`, and call different kernels on different KV layouts |
| `Reference` and `InProcessGroup` | One generates incrementally without sockets, and is the standard for the other, which runs all ranks over links |
| Four calls of `statvfs` | Each is one library call under a different policy |
| Reachability in `GroupRules` and in `Topology` | The first is four lines on bit sets inside the model-checked state machine. The second computes distances |
| The dispatchers of the kernels and of the packer | They test different CPU features, and the collectives do not depend on the kernels |

## Libraries

`rustix` now polls the links, and `rayon-core` runs the server's worker pools. These were not adopted:

| Library | Reason |
|---|---|
| `if-addrs` | It needs netlink, which the systemd unit forbids |
| `LengthDelimitedCodec` | It reads ahead, and a link hands its socket to the data plane after the last message. The framing has 15 lines |
| `rayon` for loading | The jobs are a fallible iterator with state for each thread, and block on I/O |
| `pthread_getcpuclockid` | It would replace a safe read of `/proc` by `unsafe` calls |
| `parking_lot`, `strum`, jemalloc, `axum::response::Sse` | Not tried |

## A queue of jobs

CI took 30 minutes. Cargo ran the Rust test programs in sequence on 8 cores, and the Arm and oracle tests had to end before any live stage began.

Now only builds and lints precede the tests. Those are 16 jobs, which five workers with their own cores take from a queue, and nextest runs the Rust tests on 12 cores.
The upgrade test starts from a cached build of 0.8.0. One run on a fresh clone, with 32 Ice Lake vCPUs and installed tools, in seconds:

| Part | Time |
|---|---|
| Builds and lints | 335 |
| 2,287 Rust tests | 714 |
| Each other job | Up to 332 |
| Arm emulation, on one worker's 5 cores | Ended by its timeout of 900 |

**That misses the target of 15 minutes.** The Rust tests bound the run, and the earlier 30 minutes were measured on other hosts. The emulation has no timing, so it
now runs with `SCHED_IDLE` on all cores, and holds no worker. It checks the two new models only on one rank, since they would more than double its time. The client tests were one job of 25 minutes on a loaded machine, and are now three.

Not tried: workers of 4 cores, which would leave 16 to the Rust tests but change the timing of the fault tests again; and a lower optimization level for the crates without kernels,
since the test build takes over 3,000 CPU seconds.
