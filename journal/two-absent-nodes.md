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
a step that is half attention is calculated to keep 60% without two nodes of one set. That, `full-width` and the cost of
the larger sets in a full group were not measured. Two runs with 96 layers on busier cores had gaps of 0.9 and 2.3 s at the return.

## Faults that the histories found

Neither is particular to two absent nodes.

- A readmission repeated a cancellation in the next epoch, whose leader started its 2 s again. The calling node now reads
  the request after its own 2 s.
- [Rerouting did not settle](disabled-cables.md) after all cables of a node returned.
