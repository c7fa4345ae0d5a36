# The independent check of this round

A model that wrote none of the code made this check. Nodes ran on 2 shared cores, so limits on speed were only reported.

## Promises and how each was checked

| Promise | Check |
|---|---|
| Each index arrives once and in order, and is never revised. Output equals the reference | `run_faults.py` and `run_histories.py`, with one copy of the model, `all8` KV, a draft model or MTP, and a tight `memory_limit` together |
| An acknowledged request survives while one current disk does. No fault interrupts it | The same, with empty and old disks. Stale majorities of five store nodes, and of six nodes with `max_missing_nodes = 2` |
| A lost rank halts generation within 2 s, or the others continue with up to `max_missing_nodes` absent | `run_faults.py` with 0, 1 and 2 |
| The group routes around cut, slow and lossy cables | The same. In the scenario `combined`, a cable stays cut during up to 10 other steps |
| `drain --node`, SIGTERM and `apply` end no stream, and other nodes refuse no call | The scenarios `maintenance` and `combined` |
| Several groups keep the guarantees | The scenario `groups`: three groups, three store nodes, and a proxy on every store connection |
| Cancellations, deletions, revocations and withdrawn cache scopes are permanent | The API histories. Calls that wait in a paused node's socket during a revocation or drain |
| A cache scope shares pages only within it, and a cache hint survives empty disks | A directed case on four nodes |
| Requests stay within `memory_limit` | Directed cases at 180 MiB |
| An upgrade keeps requests, events and keys, and a rollback works | `run_upgrade.py`, with the released 0.6.0 and 0.4.0 |

## Finds

None lost an acknowledged request or gave a wrong token. Each is fixed. All but the last have a regression test, and only `combined` can show that race.

| Find | Seen in | Cause |
|---|---|---|
| A node exited at `apply`: 6 times in 91, and then in none of 127 | `combined`, with schemas | The grammar compiler's process holds a copy of the old listener until its `exec` |
| `apply` beside a cut cable gave 503 for up to 4 s, and excluded one end | `combined` | The new configuration waited 1 s for a cable that was already disabled |
| The repair of all cables of a node ended 42 epochs in 12 s, and a later cut then kept a cable out for 5 minutes | The log of a history that passed | The leader rerouted before its members had cleared the cables in use. The new rule `epoch_churn` detects it |
| An outage of all groups interrupted requests, and never ended a background stream | `groups` | The leader ended streams by interrupting their requests |
| Log-probabilities were not charged to `memory_limit` | Reading | See [request memory](request-memory.md) |
| One reply had an empty `system_fingerprint` | `combined`, in the first final run | A node on an empty disk read it from its status while it adopted an applied configuration |

Three of the six needed two features together, which no builder's test had.

These cases found nothing: a destroyed, empty or missing `.partial` file of a quarantined store, followed by a deletion and a search
for its label on disk; stores of 0.4.0 and 0.6.0 without their header, as the only copy and as a returning disk; 32 ranks in a cube
with MTP, three kills and 31 empty disks; and the install guide for two groups, on loopback and without systemd. A mesh of 32 nodes
did not stay formed on 2 cores under a load average of 140, and was not repeated.

## Tests that had become less strict

| Commit | Verdict |
|---|---|
| 8261f10d | One accepted probe passed a reroute. Streams must now continue, and no refusal may follow. `stall_last_cable` checks the halt inside a frame again |
| bff8c909 | A second paused node allowed two more epochs. It now does only if it has led |
| faa20575 | Maintenance excused any 503 and any dropped call. It now excuses a refused connection, the node that leaves, and a deletion in flight. The stream test of 13 s still exceeds the 10 s of its bug |
| aeab540d | The expected failure of an exhausted quota is back. Four other tests now assert limits that the manual states and that [have no fix](availability-limits.md) |
| f24b8ee8 | Prefill may lengthen a gap by half instead of a fifth. That is a [measured trade-off](shared-chunks.md), which the changelog names, and its test pins the new bound. It stays |

`test_alerts.py` judges whole scrapes, and a new test shows that a slow link that moves between scrapes fails it. The preallocation
tests fail if neither `TMPDIR` nor `/dev/shm` supports preallocation.

## The final run

It was repeated after the last fix, on a development build of aee054cf. Every history had seed 5.

| Run | Calls | Faults | Violations | Exceeded limits on speed |
|---|---|---|---|---|
| `run_faults.py`, `cliques`, `max_missing_nodes = 2` and the features above | 13,328 | 51 | 0 | The longest gap at a node's return was 2.1 s |
| `run_histories.py --scenario combined` | 5,403 | 14 | 0 | None |
| `run_histories.py --scenario groups` | 8,403 | 15 | 0 | 10 calls got 503 outside a fault, and 2 missed the cache |
| `run_upgrade.py` from 0.6.0 after SIGTERM, with 6 running requests | 377 | | 0 | |
| `run_upgrade.py` from 0.4.0 after SIGKILL, with 3 | 220 | | 0 | |

```sh
python3 tests/faults/run_faults.py --output-directory D --no-speed-limits --seed 5 --topology cliques --source-rank 3 \
  --shape 'tiny-moe --successor-logit 13' --draft-shape 'tiny --successor-logit 20' --setting max_missing_nodes=2 \
  --setting 'kv_type="all8"' --setting 'memory_limit="200MiB"' --setting 'kv_disk="16MiB"'
```

Four earlier full runs of `run_faults.py` had 46,934 calls and 177 faults. Two of them used MTP on a cube, with `max_missing_nodes = 0`.
The logits of SmolLM2-135M and of three generated shapes were equal to those of 0.6.0.

## Limits

No run lost power, filled a disk or changed a clock, and every history used generated models. With several groups, a few calls got
503 about when a store node was readmitted, and `/health` answers 200 on a store node that has not yet rejoined the store. A client of the API
histories waits for a paused node, so `slow_failover` is reported if all clients have chosen it.
