# Changing the configuration while the group serves

## Problem

On four machines, a setting took 10 manual steps, a replacement 13 and an addition 22, and nearly every stream broke.
Nodes refused a peer with another cluster file, a node's ID is its index in that file, and each share depends on the node
count. A replaced machine that kept running could form a second group.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How a node changes | A restart, which ends its streams. A mutable configuration, which every table by rank would have to follow | The process replaces its `Membership`, and its rank if the share changes. The request service and the HTTP server stay |
| Agreement | A joint epoch of old and new nodes, as in the checked model. It needs one numbering for both | Two writes in an old epoch, whose members must satisfy the new configuration's store rule |
| A file that differs from the record | The record wins, which ends edits by hand. The file wins, so that an edit of an old file drops a new node | The edits since the most similar known file applied on top. Since 0.8.0, [the node replaces its file](bugs/node-guesses-its-configuration.md) |
| Fencing | Certificate serial numbers, which each `init` changes | A random `id` in the cluster file and the certificate |
| New certificates | Copying bundles first | `apply` sends them. The old authority signs the new one, so that running nodes accept the command |
| KV | A blocking exchange between the old and new layouts. It was estimated, not built | A rank keeps its memory if its KV heads stay. Otherwise pages come from disk, or are recomputed |

After an address change, a client with the old `api-ca.crt` refused the whole certificate, because one of its names was
outside the name constraints. A client that sends an unchanged DNS name now gets a certificate without the new address.

## Simulation

`tests/formation/reconfiguration.rs` runs the real formation and store check, with a model of the two writes. 1,000 seeds
adopted 2,999 changes without a violation. Without the first write, seed 2 adopts two successors of one configuration.
Without its repetition in a later epoch, seed 8 does. Without the store check, seed 149 serves without a confirmed write.

The checked model also demands f + 1 merged stores of a full group. That is not built, because one surviving disk must
restore a group. So two emptied nodes with old cluster files can form a group with a removed node that never learned of
its removal, unless [their bundles have the change](bugs/emptied-machines-form-second-group.md). The simulation empties one disk at a time.

## Measurements

`tests/faults/run_reconfigurations.py` ran 8 or 9 nodes and 16 SDK clients on three cores of a busy machine, with
`generated:narrow-96,layers=4` and prompts of 500 tokens. These are the longest gaps in seconds. Without an operation, it
was 0.03 to 0.04. Larger models and contexts were not measured, and their KV takes longer to load from disk.

| Operation | First version | All adopt at once, and wait for each other | Also with the first two fixes below |
|---|---|---|---|
| A setting | 0.43 | 3.13 | 0.60 |
| Add a ninth node | 0.67 | 0.47 | 0.46 |
| `work_share` | 0.60 | 0.76 | 0.75 |
| Rotate | 0.62 | 0.52 | 0.45 |
| An address | 0.45 | 0.52 | 0.86 |
| Replace | 0.73, after SIGKILL | 0.50 | 0.38 |
| Remove | 1.004 | 1.011 | 1.004 |

Each column is one run, and the last also has cheaper epoch changes, so no change's own gain is established. In the last
run, 16 operations whose command, leader or last node was killed had gaps of 0.32 to 0.95 s.

Additions later had gaps of 0.70, 1.14 and 1.37 s on four cores. The wrong guess was one of the 1 s timers. The logs showed
two epoch changes 0.1 to 0.2 s apart, with no token between them: the switch, and the admission of the new node. That node
now waits 1.5 s after the switch. Four additions then had 0.36 to 0.55 s, and three removals 0.34 to 0.54 s. The removals
of 1.0 s did not recur, and are not explained.

## Failures

- The leader adopted last, so the others formed a group without it, and each change cost two epochs.
- A node that was waiting joined an old epoch during its own stop, and waited 3 s for data connections.
- A member died during the first write of a rotation. The leader withdrew its own write and dropped its new certificates.
  The next epoch completed the change from another member's write, and then refused the leader. Staged certificates
  are now saved apart from the write.
- The dead member had saved its certificates but not the write, and did not try them on its return. It now does, which
  has not been run.
- A submission that was in flight when the epoch ended was looked up in the next one, but not sent again. With 16 clients
  of one-token calls over 15 changes, 33 of 2,955 calls got 503. It is now repeated, and 0 of 4,286 failed, with exactly one
  saved request for each choice. A repetition needs new IDs, because an absent node may hold a provisional record with
  another order. It also needs a lookup in a later epoch, since within one the lookup can overtake the submission.
