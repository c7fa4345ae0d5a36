# The store quorum, and the start after a power failure

## Problem

Eight nodes with `max_missing_nodes = 1` were killed at once, and seven restarted. They waited for `caldera failover`,
because a reduced group needed two processes that had run since the last group. The rules also had the literal 2 and a
single absent node in five places, so no larger f was possible.

## Options

A write is confirmed by every store of its epoch, and an epoch lacks at most f stores. A separate model of these rules was
checked exhaustively. `AB` is a group of the nodes A and B.

| A reduced group needs | Result |
|---|---|
| f merged stores | ABC confirms, A is emptied, and ADE lacks the write |
| f + 1 merged stores | AB confirms a deletion, A is restored from a backup, and AC serves the deleted text |
| f + 1 processes that have run since a merge | Safe, but no group forms after a power failure. This was the rule |
| Those processes, or f + 2 merged stores | Tolerates one restored disk. Never applies to 2f + 1 nodes with f absent |

The last is built, as `StoreQuorum`. Three nodes therefore keep the command.

## The resulting rules

- A reduced group has N - f members, and f + 1 caught-up processes or f + 2 merged stores. With `max_missing_nodes = 0`, f is
  1 and the operator must permit the group.
- It answers 503 for unknown IDs unless f + 1 of its processes last merged in an epoch without that doubt. The earlier rule
  remembered which node had been absent. One flag is stricter, and needs no set for f > 1.
- A store's first merged epoch is synced before its node serves. Later ones keep the 200 ms timeout.
- Stores that are evidently old still prevent the start. That inference only decides whether to wait.
- Restarted nodes wait 10 s after loading, since a full group has no doubt. The delay is a judgement, not a measurement.
- A member needs echoes from f peers to trust its API keys. With one, two excluded nodes would confirm each other.
- A full group needs no merged store, because one surviving disk must restore the others.

`tests/formation/power_failure.rs` runs the counterexamples on the real state machine, with f up to 3.

## Detailed rules

A replaced process that still runs stops counting as caught up when it meets a node that has been in an
epoch with its successor.
