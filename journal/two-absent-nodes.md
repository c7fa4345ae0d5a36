# Serving without two nodes

## Problem

With `max_missing_nodes = 1`, a failure during the repair of another machine stopped the group. The store's rules already
took any f. The weights, the KV, readmission and the status assumed one absent node.

## Options

Only the chosen ones were built. The rates are calculated, for eight ranks.

| Part | Rejected | Chosen |
|---|---|---|
| Experts | The second copy on the node after the first. One survivor then gets all parts whose first holder is absent | A distance that varies with the expert, so that all pairs are equally frequent. The survivors finish within 3% of each other in a unit test |
| Dense MLPs and the vocabulary | A split among the survivors of each pair, which needs 42 matrices a layer, mostly of less than a slice | The next peer also holds each portion. The busiest rank does up to 1.57 times its work, against an ideal of 1.33 |
| KV | Sets of three, whose last member would attend at 33%. One set of eight, with four times the KV | Sets of four: twice the KV, and 50% if both are in one set, or else 75%. Five to seven ranks form sets of three or more |
| Readmission | Only to a full group, so that one long repair keeps a restarted node out | To any larger group, once every node that would join has copied the store |

A reduced group excludes no further node from its steps, so a third node's pause stalls it, as a second one does with f = 1.

## Measurements

`tests/faults/measure_failover.py`, one run each: a development build, eight ranks of two threads on 16 cores of a shared
machine, links of 50 µs and 80 Gbps, and 16 streams with 150 to 6,200 tokens of context. All tokens were equal.

| Model | Killed | Gap, ms | Rate before and during | Gap at the return, ms |
|---|---|---|---|---|
| `narrow-96`, 24 layers | 2 and 3 | 106 | 65.0, 78.0 | 426 |
| | 1 and 5 | 84 | 61.0, 78.5 | 734 |
| | 4 and 5 | 84 | 71.0, 76.0 | 411 |
| | 0 and 1 | 251 | 73.0, 93.0 | 518 |
| `wide-moe`, 1 layer | 2 and 3 | 128 | 89.0, 80.5 | 154 |
| | 1 and 5 | 147 | 87.5, 92.5 | 287 |
| | 4 and 6 | 125 | 95.5, 100.5 | 229 |

These rates flatter the design: latency limits the first model, and the ranks share one memory bus. On separate machines,
a step that is half attention is calculated to keep 60% without two nodes of one set. That and the cost of
the larger sets in a full group were not measured. Two runs with 96 layers on busier cores had gaps of 0.9 and 2.3 s at the return.

## At peak load

The target is that streams continue within 3 s at 60% of their rate or more. All nine runs met it, on one machine.

```sh
python3 tests/faults/measure_absent_pairs.py --output-directory DIR --first-core 16 \
  --setting 'model="generated:full-width,layers=2"' --setting threads=2 --setting 'kv_memory="640MiB"' \
  --setting link_latency_us=1200 --setting link_gbps=3.333 --pairs leader 2+3 4+6 3+4 1+5 leader 6+7 5+7 0+4
caldera reference --model generated:full-width,layers=2 --records DIR/records-3-4.jsonl
```

The release build of d6969158 ran on 16 AVX-512 vCPUs, with two for each node, and without a draft model. The 16 streams had
the context lengths of `peak-16`, 1,500 to 62,000 tokens, and used all eight nodes, so four had to resume on another.
Rates are the slowest stream's tokens/s in the 8 s before SIGKILL, and from 3 to 11 s after it. Node 1 led, and
the KV sets are nodes 0 to 3 and 4 to 7. Every pair holds two of the three copies of some experts.

| Killed | Kind | Longest gap, ms | Rate before and after | Ratio |
|---|---|---|---|---|
| 1 and 2 | The leader and the next member | 370 | 12.6, 12.2 | 97% |
| 1 and 2 | The same | 360 | 12.8, 10.8 | 84% |
| 1 and 5 | The leader and a node of the other set | 422 | 11.9, 11.6 | 98% |
| 2 and 3 | Both replicas of one KV head | 333 | 13.9, 12.5 | 90% |
| 6 and 7 | The same | 352 | 13.5, 13.2 | 98% |
| 4 and 6 | One set | 405 | 13.1, 14.0 | 107% |
| 5 and 7 | The same | 263 | 11.4, 11.9 | 104% |
| 3 and 4 | Consecutive nodes of two sets | 297 | 14.2, 9.9 | 69% |
| 0 and 4 | Two sets | 318 | 11.9, 11.9 | 100% |

Of the 144 records, 29 were checked, and their 7,450 tokens equal the reference: the three shortest contexts of every run,
and the longest of the runs without 2 and 3, and without 3 and 4.

**These ratios do not establish 60% on separate machines.** Six nodes have 75% of the cores, so a higher ratio means that
the cores were not the limit. The likely causes are the shared memory bus and noise: builds ran on the same cores at times,
steal reached 2%, and the rate of the full group varied from 11.4 to 14.2. Neither cause was isolated.

All 28 pairs also ran with `tiny-moe`, a tenth of those contexts, windows of 1.5 s and a new group each, on four shared
cores. Gaps were 69 to 264 ms, ratios 72% to 121%, and all 248,405 tokens equalled the reference. A first attempt on one group
had eight pairs with equal tokens and gaps of up to 298 ms. It was stopped because the readmission delay doubled with each
SIGKILL of node 0.

## Faults that the histories found

Neither is particular to two absent nodes.

- A readmission repeated a cancellation in the next epoch, whose leader started its 2 s again. The calling node now reads
  the request after its own 2 s.
- [Rerouting did not settle](disabled-cables.md) after all cables of a node returned.
