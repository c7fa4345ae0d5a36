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

Its first 1,000 schedules reach only 800 continuations and 17 confirmed deletions, because few calls complete between two
faults. 300 more, with 7 fault-free actions after each random one, reach 5,568 and 1,219. They fail without the session's
end, its first purge, or the wait of a submission. They pass without the renumbering of IDs, the barrier, or the wait of a
deletion, so each of those has a directed test. Those three tests were not run with their rule removed.

## Assignment and scaling

`tests/faults/run_groups.py --ranks 3 --model generated:narrow-96,layers=8` ran 8 sessions for each group, with three turns
each on 16 documents of 1,024 tokens and Zipf popularity. All processes and the client shared 16 cores of a busy machine,
unpinned, in the dev profile. Each cell has three alternating runs, and every token equalled the reference. The other
policies are in the commit "Add round-robin and hashing, to compare assignment policies".

| Groups | Policy | Cached fraction of later turns | Slowest tokens/s | Mean turn, s |
|---|---|---|---|---|
| 1, at 6b6f4115 | | 0.945, 0.945, 0.945 | 92, 93, 74 | 0.77, 0.75, 0.99 |
| 1 | | 0.945, 0.945, 0.945 | 110, 100, 110 | 0.72, 0.81, 0.66 |
| 4 | Predicted time | 0.846, 0.872, 0.839 | 87, 73, 55 | 1.06, 1.11, 1.45 |
| 4 | Round-robin | 0.594, 0.641, 0.607 | 54, 48, 25 | 1.22, 1.40, 2.58 |
| 4 | Hash of the first 64 tokens | 0.950, 0.950, 0.950 | 79, 66, 61 | 0.90, 1.07, 1.15 |

- One group shows no loss, but the spread is far too wide to show 2%.
- Four groups miss both targets. They keep 50% to 79% of one group's slowest rate, against 90%, and 89% to 92% of its
  cached fraction, against 95%. These runs cannot separate the cost of shared cores and memory from that of the store.
- Hashing had the shorter turns in all three runs. A running request costs 512 tokens, so a difference of three requests
  moves a turn away from a document of this size. A higher weight for uncached tokens should help, and was not measured.
- Predicted time stays, since hashing sends every prompt with the same first 64 tokens, as from one system prompt, to one group.

The next limit is expected to be the store's leader, which passes every token and waits for every store's disk on each
write. It also scans all assignments for each group on each admission. The size at which it saturates was not measured.
