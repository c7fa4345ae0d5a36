# Fault runs of 0.4.0

These are the run logs of both fault checkers on commit a5e2fba. [fault-check.md](fault-check.md) and
[separate-machines.md](separate-machines.md) have what the checks found, and
[testing.md](../docs/testing.md#fault-injection) says how to run them.

## One machine

Commit a5e2fba: **1,394 faults and no violation**, in 15,643 requests and 2,616,810 received tokens. Of 1,236 answered
cancellations, 167 had the status `cancelling`. Nodes installed 509
[store images](../docs/performance.md#formation-time). Each of 11 groups had an 8-core AMD EPYC virtual machine and
`--fault-count 110`. `kill_during_recovery`, `kill_during_catch_up` and most `old_disk` faults kill twice, and count
twice.

| Seed | Topology | Shape | Threads by rank | Other options |
|---|---|---|---|---|
| 601 | mesh | `tiny` | 1 | |
| 602 | cliques | `tiny-moe` | 1 | |
| 603 | cube | `tiny` | 2 | `lanes=2` |
| 604 | ring | `tiny-moe` | 2 | `lanes=2` |
| 605 | mesh | `tiny-moe` | 4,3 | `work_share=4,3` |
| 606 | cliques | `tiny` | 3,1,2 | `lanes=2`, `work_share=5,1,2` |
| 607 | cube | `tiny-moe` | 2,3 | `work_share=1,7,3` |
| 608 | ring | `tiny` | 3 | `lanes=1` |
| 609 | mesh | `tiny` | 2 | `lanes=2`, `precision="high"` |
| 610 | mesh | `tiny-moe` | 12,1,1,2,1,1,2,1 | `kv_memory="2MiB"`, `--no-speed-limits` |
| 611 | mesh | `tiny` | 1 | Only `kill_and_cancel`, `kill_during_catch_up`, `empty_disk`, `seven_empty_disks` and `old_disk` |

Times are seconds: median / 90th percentile / maximum. The first two start at the fault, and have a limit of 2 s. The
next two start when the cut heals or the process is started, and end when the last node serves or the last stream
continues. For `kill_and_cancel` that includes the cancellation's wait of up to 2 s.

| Fault | Count | Last token | Refusal | Serving after healing | Streams after healing | Gap |
|---|---|---|---|---|---|---|
| `close_inside_frame` | 50 | 0.00 / 0.00 / 0.01 | 0.01 / 0.02 / 0.02 | 0.15 / 0.22 / 0.26 | 0.15 / 0.26 / 1.02 |  |
| `cut_cable_one_way` | 50 | 0.00 / 0.01 / 0.01 | 0.93 / 1.16 / 1.20 | 0.17 / 0.25 / 0.41 | 0.20 / 0.35 / 1.30 |  |
| `cut_cable_two_way` | 50 | 0.00 / 0.01 / 0.01 | 0.96 / 1.16 / 1.20 | 0.20 / 0.33 / 0.37 | 0.22 / 0.40 / 1.30 |  |
| `cut_control_one_way` | 50 | 0.89 / 0.98 / 1.00 | 0.91 / 1.01 / 1.05 | 0.18 / 0.29 / 0.41 | 0.24 / 0.38 / 1.23 |  |
| `cut_control_two_way` | 50 | 0.89 / 0.98 / 0.99 | 0.93 / 1.00 / 1.04 | 0.17 / 0.29 / 0.44 | 0.24 / 0.43 / 1.71 |  |
| `duplicate_process` | 50 |  |  |  |  |  |
| `empty_disk` | 72 | 0.00 / 0.01 / 0.01 | 0.02 / 0.02 / 0.03 | 0.35 / 0.50 / 0.70 | 0.45 / 0.65 / 2.36 |  |
| `kill_all` | 50 | 0.00 / 0.00 / 0.01 |  | 0.38 / 0.52 / 0.57 | 1.21 / 1.65 / 2.51 |  |
| `kill_and_cancel` | 72 | 0.00 / 0.00 / 0.01 | 0.02 / 0.02 / 0.03 | 0.37 / 0.58 / 0.73 | 2.63 / 3.00 / 3.51 |  |
| `kill_and_restart` | 50 |  |  | 0.24 / 0.34 / 0.48 | 0.32 / 0.43 / 0.57 |  |
| `kill_client_node` | 50 | 0.00 / 0.01 / 0.01 | 0.02 / 0.03 / 0.03 | 0.28 / 0.42 / 0.48 | 0.36 / 0.57 / 1.00 |  |
| `kill_during_catch_up` | 144 | 0.00 / 0.00 / 0.00 | 0.01 / 0.02 / 0.03 | 0.41 / 0.61 / 0.73 | 0.54 / 0.98 / 1.43 |  |
| `kill_during_prefill` | 50 | 0.00 / 0.01 / 0.01 | 0.02 / 0.02 / 0.04 | 0.27 / 0.39 / 0.50 | 0.34 / 0.54 / 0.70 |  |
| `kill_during_recovery` | 100 | 0.00 / 0.00 / 0.00 | 0.01 / 0.02 / 0.03 | 0.28 / 0.36 / 0.40 | 0.36 / 0.53 / 0.99 |  |
| `kill_kv_replicas` | 50 | 0.00 / 0.01 / 0.02 | 0.02 / 0.02 / 0.03 | 0.29 / 0.39 / 0.46 | 0.52 / 0.78 / 1.17 |  |
| `kill_leader` | 50 | 0.00 / 0.01 / 0.01 | 0.02 / 0.02 / 0.03 | 0.30 / 0.38 / 0.46 | 0.50 / 0.66 / 1.36 |  |
| `kill_worker` | 50 | 0.00 / 0.01 / 0.01 | 0.02 / 0.02 / 0.02 | 0.28 / 0.38 / 0.45 | 0.34 / 0.47 / 1.87 |  |
| `old_disk` | 134 | 0.00 / 0.01 / 0.02 | 0.02 / 0.02 / 0.03 | 0.29 / 0.43 / 0.62 | 0.35 / 0.50 / 1.05 |  |
| `pause_10_s` | 50 | 0.00 / 0.01 / 0.01 | 0.95 / 1.00 / 1.09 | 0.19 / 0.31 / 0.39 | 0.25 / 0.39 / 1.93 |  |
| `pause_200_ms` | 50 |  |  |  |  | 0.22 / 0.22 / 0.24 |
| `seven_empty_disks` | 72 | 0.00 / 0.00 / 0.01 |  | 0.49 / 0.65 / 0.86 | 1.41 / 2.62 / 4.08 |  |
| `stall_inside_frame` | 50 | 0.00 / 0.01 / 0.02 | 1.20 / 1.36 / 1.56 | 0.14 / 0.24 / 0.31 | 0.16 / 0.31 / 0.58 |  |
| all | 1394 | 0.00 / 0.01 / 1.00 | 0.02 / 1.05 / 1.56 | 0.28 / 0.47 / 0.86 | 0.36 / 1.44 / 4.08 | 0.22 / 0.22 / 0.24 |

### Soak

Two groups ran commit a5e2fba for 30 minutes, each on one such machine, with all kinds of faults and 60 s of retention.
They had 1,057 faults and no violation. These are the 5-minute floors of the node that was never killed:

| Node, topology, shape, seed | Minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|
| Leader, mesh, `tiny`, 501 | RSS, MiB | 43.7 | 44.5 | 44.8 | 44.8 | 45.0 | 45.2 |
| | Descriptors | 13 | 20 | 21 | 21 | 20 | 21 |
| | Store, MiB | 1.04 | 1.21 | 1.20 | 1.31 | 1.29 | 1.52 |
| Worker, cliques, `tiny-moe`, 502 | RSS, MiB | 46.4 | 48.4 | 48.5 | 48.7 | 48.7 | 48.7 |
| | Descriptors | 3 | 20 | 20 | 21 | 21 | 20 |
| | Store, MiB | 0.98 | 1.40 | 1.48 | 1.47 | 1.52 | 1.63 |

From the third sixth to the last, the RSS floor rose by 0.4 and 0.2 MiB. Peaks were up to 14 MiB above it. The 7,900 and
6,800 tombstones of that time take about 0.2 MiB of each store. A store keeps its size at its fullest moment, since
SQLite reuses free pages but does not return them.

### Upgrade and rollback

The upgrade from 0.3.0, which keeps the store format, ran under load on
[separate machines](fault-runs-0.4.0.md#runbooks). For a change of format, the steps of
[operations.md](../docs/operations.md#upgrading) ran on 8 nodes of one machine, from 0.1.0 to aa71358, back, and forward
again, with a Q4_0 and a Q8_0 model. The store had 1,500 finished requests, 100 of them deleted, 2 cancelled ones and 6
running ones.

| Step | Result |
|---|---|
| Upgrade (Q8_0 with `--precision standard`) | Every record, idempotency key and API key is unchanged, also after seven disks are emptied. Running requests finish with the tokens of 0.1.0's reference |
| Upgrade of Q8_0 with the default precision | Finished requests replay, and running ones end with `model_changed` |
| 0.1.0 on the upgraded stores | It refuses to start |
| Rollback from one node's copy | The state of the copy returns, and its running requests finish with the same tokens |

## Separate machines

Caldera was installed by [install.md](../docs/install.md) on 2 to 16 virtual machines, with TLS, API keys and a client
on another machine. Each had 4 AMD EPYC vCPUs (3 compute threads) and 16 GiB, and used `--shared-network`. The machines
had no systemd, so a shell loop restarted the nodes. All figures are from commit a5e2fba.

**These rates do not predict those of real cables.** The links were tunnels that use the machines' own cores, with 10 to
63 times the 50 us of the one-machine measurements, and the machines differed in speed.

### Rates

```sh
caldera generate-model /srv/models/model.gguf    # narrow-96, on each machine
caldera bench workload short-16 --seed 2 --url https://HOST:8443 --ca-certificate api-ca.crt --api-key KEY --records records.jsonl
caldera reference --model /srv/models/model.gguf --records records.jsonl
```

These are three runs (seeds 2, 3 and 4) on a mesh. All 12,288 tokens of each row equal the reference.

| Machines | One-way latency, us | Gbps | Tokens/s of the slowest session | Compute per step, ms | Wait per all-reduce, ms |
|---|---|---|---|---|---|
| 2 | 694 | 1.4 | 6.11, 6.04, 6.40 | 13-24 | 0.7-0.8 |
| 4 | 707-1,437, median 1,159 | 0.3-1.7 | 3.67, 2.12, 2.38 | 8-31 | 1.3-2.4 |
| 8 | 505-1,679, median 848 | 0.3-1.6 | 1.57, 1.50, 2.03 | 9-34 | 2.4-3.4 |
| 16 | 497-3,145, median 992 | 0.1-2.0 | 1.03, 1.01, 0.88 | 13-52 | 4.8-5.8 |

The link figures are from `caldera doctor` before the runs, and latency is half its round trip. A step has 192
all-reduces, and each waits for the slowest link, so at least 84% of a step is wait. All groups ran at the same time as
the fault runs, on disjoint machines. In alternating runs of 64 tokens on the 8 machines, 0.3.0 gave 1.29, 1.98 and 1.95
tokens/s, and this commit 1.59, 1.83 and 2.01.

### Faults

The scripts work with any running group, and share no code with the
[one-machine fault injector](../docs/testing.md#fault-injection). Sixteen sessions stream 50 to 599 tokens, with
follow-up turns. Twelve more clients send short requests, poll background requests, cancel when a stream stalls, or
delete. Each call goes to a random node. A stream is closed at random once in 1,000 events, and then resumed by index or
submitted again with its `Idempotency-Key`. Every node's `/health` is polled each 30 ms.

| Promise | Check |
|---|---|
| 1 | Each connection's indexes count up without a gap, and every replay of an index has the same event, logprobs included |
| 2 | `caldera reference` recomputes every greedy or seeded request |
| 3 | Every acknowledged request ends as its client asked, keeps its ID, and reads the same after the last fault. An error names the last delivered index. A reachable node breaks no connection |
| 4 | Each reachable node answers 503 within 2 s of the last token, with `Retry-After`. While one refuses, it answers every call with 503 within 2 s, no write succeeds on any node, and after 2 s no new token arrives |
| Cancellation | It is permanent, and keeps every delivered token |
| Confidentiality | A deleted request and another owner's request give 404. No deleted request's stop string remains in a data directory, and no stop string or key is in a log |

A reachable node must answer within 6 s, and the group must recover within 90 s. `pytest tests/faults` plants 36 defects
in such histories, and expects the checker to name each. Two options relax the rules between given times:

| Option | Permits |
|---|---|
| `--slow-disk` | Tokens during a [stall](../docs/architecture.md#limits-of-failure-detection). A wait of over 6 s, unless the call was sent during a stall or its epoch has ended |
| `--packet-loss` | A late call or answer, since TCP's backoff can exceed 6 s. Use it only if clients' packets are lost too. It would hide a hang, so loss between nodes only is checked without it |

On 8 machines (`cliques`, the `tiny` model), 12 recordings with **23,534 requests and 1,548,480 tokens violate no
rule**. All 1,442,615 greedy or seeded tokens equal the reference. Unless a row says otherwise, each figure is from one
fault. Refusal counts from the last token, and was timed only for gaps of over 1 s.

| Fault | Duration, s | Every live node refuses after, s | No tokens for, s |
|---|---|---|---|
| **Power and processes** | | | |
| Power loss of a worker, and of the leader, with unsynced writes dropped | 5 | 0.44, 0.38 | 6.7, 6.6 |
| Power loss of all nodes | 5 | | 6.8 |
| The same, and only a worker, or the leader, keeps its disk and starts last | 8 | | 9.7, 11.9 |
| 47 power losses of one node or all in 135 s, 18 of them with an emptied disk | 0.5 | At most 0.89 | At most 6.2 |
| The leader's machine destroyed, and replaced by an empty one | Until it is installed | 1.24 | 60.8 |
| The leader is cut off, and loses power meanwhile | 8 | 0.97 | 9.5 |
| 12 kills of the leader in 15 s, and 8 pauses of 1 s in 12 s | | At most 1.06 | At most 1.5 |
| SIGTERM to each node in turn, and to all | | At most 0.07 | At most 1.4 |
| One node paused | 0.2, 0.6 | | Under 1 |
| The leader paused | 8 | 1.00 | 8.8 |
| All nodes paused | 5 | | 5.7 |
| **Network** | | | |
| Partition of 4 from 4 | 6 | 1.10 | 7.1 |
| One-way: the leader is not heard | 6 | 1.35 | 6.9 |
| One-way: one node hears nobody | 6 | 0.95 | 7.1 |
| A pair with a cable is cut | 6 | 0.89 | 7.9 |
| A pair without a cable is cut. Tokens continue for about 1 s | 6 | 0.05 | 5.9 |
| The client and one node are cut off from the other seven | 10 | 1.04 | 12.2 |
| One node with 2% packet loss, 100 ms of delay, or 5 Mbit/s | 15, 20, 20 | | Under 1 |
| 20% loss, 5% reordered and 5% duplicated, from one node (two outages) | 15 | 0.48, 1.36 | 8.0, 3.7 |
| The same in both directions, between nodes only | 15 | 0.95 | 12.0 |
| 5% loss from every node (two outages) | 30 | 0.99, 0.72 | 3.2, 2.0 |
| The same between nodes only (three outages) | 30 | 1.69, 1.84, 1.14 | 4.6, 4.4, 3.9 |
| **Slow disks** | | | |
| A disk at 20 operations per second, three times (five outages) | 29, 19, 19 | At most 0.07 | At most 8.2 |
| The leader's disk at 50 operations per second | 19 | | Under 1 |
| All disks at 100 operations per second, and power loss of all nodes | 5 | | 9.7 |
| The file system of a worker, the leader, a worker, and all nodes is frozen. Tokens continue for about 1.6 s | 10, 10, 40, 8 | At most 0.09 | 9.0, 9.4, 38.7, 7.2 |
| The same just after slow writes raised the stall timeout, twice each for a worker and the leader. Tokens continue for about 5 s | 15 | Before the last token | 10.2 to 11.4 |
| A worker's file system is frozen, and the leader, or that worker, is killed | 12 | 0.05, 0.03 | 10.9, 11.8 |
| The leader's file system is frozen during formation | 26 | 0.06 | 27.8 |
| An empty disk catches up at 1 MiB/s, with 1% loss | | 0.07 | 6.3 |
| **Full, damaged and old disks** | | | |
| One disk with 100 MiB free, and filled completely once | 15 | `disk_full`; running requests finish | 8.4, 3.2 |
| The leader's disk, and all disks, kept full | 18, 14 | 0, 0.05 | 17.2, 13.8 |
| A node restarts on a full disk, and on a full disk without a store | 15, 12 | 0, 0.04 | 5.5, 12.6 |
| Every write to a worker's, and the leader's, store fails | 10 | 0.03 | 10.4, 10.6 |
| A store or a weight cache is overwritten, or a data directory emptied, under a running node | | | Under 1 |
| The leader returns from an unsynced copy of an old disk, loses power, and gets a corrupt store | 3 | 0.10 | 4.2 |
| The leader returns with an old disk, and also with a corrupt store and an empty key file | 2 | 0.08, 0.07 | 2.8, 2.9 |
| Seven empty disks catch up, and one node is killed or paused, 16 times | Up to 3 | At most 0.09 | At most 4.6 |
| Seven catch up, and one of their disks is nearly full, frozen or unwritable | 8, 7, 8 | At most 0.06 | 1.2, 8.1, 9.8 |
| Six disks are emptied, and a seventh store is corrupted | | 0.05 | 3.6 |
| Two nodes return with an unrelated store, and one is killed. Its 3,729 requests and deletions then read the same | | 0.07 | 2.3 |
| **Clocks** | | | |
| The leader's clock 3 days ahead and another 3 days behind, then both set back | 45 | | Under 1 |
| Power loss of each of those two nodes | 3 | 0.63, 0.44 | 4.7, 4.2 |
| A node is killed, and restarts with its clock in 1995 | | 0.05 | 1.0 |

In the two recordings with raised stall timeouts, 1,697 submissions, resumes, reads, cancellations and deletions were
sent during a stall. Each got 503 within 0.05 s. Some calls that were already in progress waited for over 6 s.

### Runbooks

These ran on 8 machines, the first five in one of the recordings above. The table of faults includes the replacement of
a machine.

| [Runbook](../docs/operations.md) | Result |
|---|---|
| Upgrade from 0.3.0, one node every 2 s, without a drain | No token for 15.8 s, while the versions differed. Running requests continued, and finished ones read the same |
| Seven disks from before the upgrade return. The leader is killed 6 times in 4 s | No deletion is undone, and no deleted text remains on any disk |
| Drain, and `drain --cancel` | It returned after 10.6 s, when the last request had finished |
| Running on seven without the leader, and adding it again | No token for 8.0 s of rolling restarts, and then for 1.4 s |
| `init --rotate`, one node every second | No token for 8.0 s, until the last node had its new bundle |
| Changing the model during a stream, and back | A finished request replays. The unfinished one replays its 188 tokens and ends with `model_changed`, also under the old model |
| Expiry after 100 s, with every clock 3 days ahead for 30 s, and two restarts | The request was erased after 137 s. No text of it, or of 3,638 older requests, remained on any disk |
| A key is created on one node and revoked, and seven disks from before the revocation return | Every node applied each change within 1.5 s, and the key stayed revoked |

### A busy machine

Under the same load, eight busy loops ran on one machine for 15 s. It was named the
[straggler](../docs/operations.md#monitoring) after 3 s. No node was named in the 12 s before, or from 2 s after the
loops ended.

With 1 to 3 threads per node, prompts of up to 12,000 new tokens, busy loops on two machines in turn and four kills, all
47,714 compared tokens equal the reference.
