# With several groups, a node's health, stop and faults concerned only one of its two memberships

**Found by** models that tested relays, the specifications and recorded histories.

| Symptom | Cause | Fix |
|---|---|---|
| `/health` was 200 before a node had rejoined the store, so a rolling restart stopped the cluster | A relay counted as serving | It needs a member of the store, or current keys, and a node that has served in its group and is not excluded |
| SIGTERM of a drained group ended streams that other groups computed | "All nodes are stopping" meant the own group | It means the store's nodes. Others wait for their streams while a group computes |
| A store node stopped without a handover, also while another was rejoining | Only the group's membership prepared the stop | Both do |
| A stream hung on a node that could not reach the store | Only an excluded member counted the 10 s | Each node reports its connection to its group, and counts while a peer has one |
| `doctor` passed that node | It asked one node about the store | It and `status` use those reports |
| A node with faulty memory led the store | Only its group's epochs stopped | It drains its store membership, and refuses calls |
| Two processes of a one-node group evicted each other | A session replaced any other of its name | A store node refuses a second incarnation while the first has a connection |
| An outage of all groups counted as decoding | Only the time without the store counted | So does the time without a group |
| `CalderaStoreDown` could not fire with API keys | Without the store, every scrape fails | It also fires then |

**Cost.** One field in each report. A node that restarts while another node of its group is down has `/health` 503 until
the group forms, although it accepts calls. A node with faulty memory stays in a store that cannot serve without it.

**Open.** A cut-off node that is a group by itself has no peer to ask, so its streams still wait for `outage_grace_s`.

**Tests.** `crates/caldera/tests/operations/group_maintenance.rs`,
`node_with_a_stuck_bit_leaves_the_store_of_several_groups_and_refuses_calls`, and `tests/faults/test_group_alerts.py`.

**Afterwards.** A model that tested these fixes found two more. A store of one node counted as stopping at once, which ended its
node's streams; now the node's group must be stopping too. And a node without a store gave 503 at each handover of the store.
It now holds its calls for up to 1 s after its relay is closed, and looks up a submission that was in flight, as a member does.
So after a crash that stops the store, it refuses calls up to 1 s later.
