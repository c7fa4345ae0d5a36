# Standby copies

## Problem

In 0.4.0 every slice of the model had one owner. A dead machine stopped service until the operator rewrote the cluster file and restarted
the seven others, which discarded all KV. A slower machine set the pace of every layer. A restarted machine got its KV before any stream
continued. Meanwhile the customer's machines use 72 GB of their 512 for weights.

Reductions are integer sums over slices that the model fixes, so any machine may compute any slice. The question was only who stores what.

## What moves

| Option | Outcome |
|---|---|
| Partition again for seven ranks | Every survivor reloads all its weights, and KV heads change their holders. Minutes, and useless for a slow or paused node |
| One partner holds a whole copy of a rank | The partner does twice the work, so seven ranks run at half the MLP rate |
| Slices of each expert, dealt to all peers | Calculated 80-86% of the rate. Kernels cannot take a subset of the slices of `down`, so the owner could never give up only some of its work |
| **One owner's part of one expert, dealt round-robin** | Calculated 84-85%. Kernels take any list of whole matrices, so they did not change. Chosen |

The standby node of (owner, expert) is a rotation of the nodes for each expert. So a node computes at most two parts of one expert, which
bounds its buffers. Dense MLPs and the vocabulary are split among the peers by slice, and move only as a whole.

The copies have their own arena and are not cached on disk. Nothing waits for them, and the cache would double from 72 to 144 GB.

## Who decides

The first design had the leader send a count of kept experts for each owner. Routing is skewed, though, and a layer reads only about 87 of
310 experts at 16 rows. Dealing those round-robin to seven peers gives each 12.4 with a standard deviation of about 3.3, so the unluckiest
peer would add about 5% to the stage.

Every rank knows the routes of a layer. So the plan carries only each node's measured cost, and every rank runs the same integer greedy
assignment on the experts that the layer really uses. That needs no message, and it also evens out the round-robin.

Three versions of the greedy step, on a unit test with one node 3 times and one 1.5 times slower. The figure is the slowest node's time over the mean:

| Version | Result |
|---|---|
| One sweep over the experts; any node above the mean gives to any below | 1.56. Slightly slow nodes filled the holders before the very slow one reached them |
| The slowest node moves one part at a time, and the loop ends when it cannot | 1.07. It had used up its parts on the fast holders, and the others never made room |
| **The slowest node that can still gain moves one part** | Under 1.03 |

A node's cost is its time per byte of expert weights, relative to the median, with a weight of 0.25 for the last step. Batches and prefill chunks have
separate costs, because memory bounds one and arithmetic the other. Those of chunks also [make up for slower attention](background-prefill.md#prefill-alone).

## Attention

A second holder must store KV in every step, so its attention weights load with its own, and not in the background.

| Model | Replica set | Attention rate without one node |
|---|---|---|
| Fewer KV heads than ranks | The existing replicas | 50% with two |
| As many KV heads as ranks, or more | Pairs, and one triple for an odd count | 50% |
| Latent attention | All ranks. They all store the KV anyway, and the weights of all heads are about 5% of a rank's own | 80%, calculated for 64 heads |

A ring of holders could pass sessions along and keep 87%. It was not built: `stored_heads` is one range in every kind of attention, and
the customer's published models mostly have latent attention. A segment names the nodes that compute its attention, and within each set they split the heads evenly.

Whether a node holds copies is its own decision, made from its own memory. A shared setting would have made one small machine cost all
others their copies. The node's share depends only on its own choice, and the leader builds the partition from the reports of each epoch.

## Returning

Each page records the members that lack it, whether it is sealed or not. A stream runs as soon as some replica of each head has its pages.
Copies take about 6 ms of each step, at the calibrated link rate.

**Wrong guess: this was enough.** Only sealed pages survived an epoch, so 16 streams first recomputed 500 rows, under the limits for prefill beside
decode. Each plan now tells the nodes the tokens of every stream's last page, and a new leader recovers those too. The simulation then
recomputes 2 rows per stream, and all streams get a token in the first step. If the lost leader's unsaved tokens crossed a page boundary, that page is still recomputed.

[reduced-groups.md](reduced-groups.md#separate-machines) has two further causes of slow first steps.

## Faults that the tests found

- A returning node kept a page with the right hash, but of another owner in the same cache scope. The leader counted it as present and the node as missing.
- With latent attention a returning node alone covers every KV head, so its stale page could have taken the slot of a live one. The larger number of holders now wins.
- The gather of row owners listed the epoch's members instead of the step's participants. Seed 23 of the differential test showed it as a divergence, and a
  run on narrow-96 as requests that failed with non-finite values. The ten default seeds had passed. 120 further seeds pass since the fix.

## The resulting rules

| Part of a node | Where its standby copies are | When the work moves |
|---|---|---|
| Its part of each expert | On the other nodes, dealt round-robin by expert | In every layer, by measured speed |
| Its part of dense MLPs, shared experts and the vocabulary | Split among the other nodes | Only if it takes no part in a step |
| Its query heads and their KV | On the other replicas of its KV head. Without replicas, nodes form pairs, which doubles the KV of each. With latent attention, on all nodes | If it takes no part, or lacks a request's pages. Between replicas, also by speed |

The attention weights load with the node's own. The others load from the model file in the background, at the lowest
priority, and are then cached on disk. By default a node does without standby copies if they would leave KV memory for
less than `peak_sessions` contexts of 65,536 tokens, and for less than three quarters of the tokens that fit without
them. Its log, `caldera plan` and `caldera status` say so. `standby_copies` overrides that.
