# Several groups behind one store

## Problem

The store and the computation shared one epoch, so a cluster was one group, and the loss of that group stopped reads too.

## Options for the epochs

Only the last was built. The others were rejected by reading the code.

| Option | Result |
|---|---|
| One store for each group | Two stores cannot tell a loss from a partition, and idempotency keys would be per group |
| One formation over all nodes, with two kinds of epoch | A `NodeSet` has 32 nodes, heartbeats grow with the square of the cluster, and the checked formation rules change |
| Two instances of the existing formation | Each node joins that of its group. A store node also joins one without cables, on its own port |

`select_group` and `select_store` project the cluster file, so ranks, plans and formation do not know of other groups. A single
group keeps one formation. Its scheduler is the leader's session 0, whose commands are function calls and need no reply.

## The rules

| Rule | Code |
|---|---|
| Earlier assignments are ignored | The leader forgets the ID. `GroupWorker` renumbers IDs, because two leaders can use the same one |
| Ending a session stops its generations | `GroupWorker::end_session` |
| The release limit stays | Unchanged, with the KV capacity of the largest group |
| A session starts with cached IDs, a barrier and a purge | `check_recovered_caches`. The barrier is an empty write |
| A deletion waits for every session | Its write counts one `Synced` from each, or that session's end |
| A submission waits for its group | Likewise. If the session ends first, the wait moves to the next group, or the call gets 503 |

A group's leader keeps a link to every store node, and the one that leads opens the session. A node without a store could
have held a lease on the API keys, but each revocation would then wait for it. It queries a store node for each batch of calls.

A call without a key needs that query too. Otherwise a node that was frozen or restarted would accept it after the first key.

## Crashing requests

The end of a session runs the assessment of [a new epoch](crashing-requests.md) for its requests and for the held suspects.
One crash can also end three epochs of the store, as a store node leaves and returns. If those counted as unrelated faults,
each would reset the failed trials, so they only count toward the held epochs. The probability of failing a request
because of faults of the store alone is therefore higher than in one group. It was not computed.

## The simulation

`crates/requests/src/tests/several_groups.rs` runs the production leader, stores and workers together. It omits formation,
API keys, a change of the store's members, and two leaders that run at once.
