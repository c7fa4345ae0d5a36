# API keys are confirmed or refused

**Problem.** 0.6.0 had four access bugs that separate fixes had not closed. In each, a node acted on a key list that no
other node had confirmed.

| Bug | Unconfirmed fact | Earlier attempts |
|---|---|---|
| A revocation on one stopped node and a new key on another counted as a rotation | The new key's generation | [1](bugs/new-key-skips-cancellation.md), [2](bugs/stale-list-skips-cancellation.md) |
| A revocation by owner missed a key in an absent node's unreadable file | The key itself | [3](bugs/revoked-key-keeps-working.md) |
| An empty node required no key beside a corrupt list | That no key had ever existed | [4](bugs/empty-node-requires-no-key.md) |
| A revoked key read the status of an isolated or starting node | That the key was still active | [3](bugs/revoked-key-keeps-working.md) |

**Rules.**

1. `keys create` needs a confirming group, or the data directory of every stopped node. It takes the generation from a
   list that has the confirmed digest. Revoking and then creating leaves the same two files as the opposite order, so no
   merge rule can tell them apart, and only a refusal works. A revocation still works offline, since it only restricts.
2. A damaged list becomes a placeholder: one revoked record, which is replicated like any other. The file format is
   unchanged. A corrupt file is copied before it is replaced. A rename was rejected, because a crash after it would leave
   no list, and a node on loopback would then require no key.
3. Every key waits until the list is current, on every route but `/health` and the pages' files. Outside an epoch, that
   takes all nodes, or two processes that have served.

So each printed key is on every member's disk, and without a restore of all disks, no call that starts after a confirmed
revocation succeeds.

**Cost.** After a power failure that one node does not survive, no key reads the metrics or the cluster page until
`caldera failover`. `CalderaScrapeFailed` and `CalderaGroupDown` fire then, and `caldera status` uses the node's
certificate instead of a key. `/health` must not wait, so it [omits the cause](bugs/health-names-cause-to-revoked-key.md) then.

**Rejected.** Keys in the request store would get its confirmed writes, but authentication must work before the store
opens, and while it is damaged. Failing every revocation by owner in a reduced group would close the second bug, and
would refuse a revocation just when a machine has been stolen.

**Found while building it.** The command counted one data directory as those of all nodes if the cluster file gave each
machine the same path. A node of a group of two never waited, so alone on an old disk it also showed its status to a
revoked key. Both have tests in `crates/caldera/tests/operations/keys.rs`.

**Changed tests.** Two expected failures merged two lists that the command no longer produces. They became
`revocation_in_a_stopped_group_cancels_requests_although_another_machine_creates_a_new_key`. The one about an unreadable
file demanded a failed revocation, and now demands that no printed key survives. Three tests expected 200 for the status
of an isolated or starting node, and now expect 503.
One fault test made the empty list `{}` unreadable, which no version writes, and expected
access without a key. It now creates a key and uses it.
The reproduction of [the oversized list](bugs/key-count-stops-group.md) created its keys on four
stopped nodes, and now creates them in four groups of one.

## An emptied node on loopback

**Problem.** Such a node requires no key until a peer's list arrives. Heartbeats overtake the list, so its status and
metrics showed the peers' reports to a revoked key, or without one.

| Option | Result |
|---|---|
| 503 until the lists arrive | [Reverted](check-of-upgrades-and-input.md): it hid the status of every starting group without keys |
| A flag in the node's report | Rejected by reading: a cable's heartbeat has the peer's announcement, but no report |
| The digest in the report | Rejected by reading: a starting or legacy node reports none, with or without keys |
| A flag in every heartbeat, and a wait in the node's first second | Chosen |

The flag is saved under the lock that saves the heartbeat, and checked again after the handler has read the status. So no
data of a peer with keys is served without a key, at any timing. The wait also covers the time before the first heartbeat
of a running peer. `/health` does not wait.

**Evidence.** Two nodes were killed and emptied in turn, 10 times, while six clients called three routes with an active
key, a revoked key and none. Before, 192 of 9,591 answers to the last two were 200. Now 0 of 9,000 are. The active key never
got 401. The two parts were not measured separately. A test whose peer never sends its list checks the flag alone.

**Limit.** An empty node that reaches no peer with keys has the files and the messages of a new node of a group without
keys, so it must answer alike. It shows its configuration, its own counters, and the reports of peers without keys. The
expected failure demanded 503 for that case. Its replacement demands that this status has no peer data, and that the first
heartbeat ends the access.

**Second review.** The replacement is stricter about peer data, and weaker only for the node's own configuration and counters.
By reading, routes other than the status routes and the pages' files answer 503 until the peers' lists arrive.

## Detailed rules

`keys create` and `keys revoke` exit with 1 if no group confirms the change within 5 s; repeat the command on a node that
serves. All nodes together can confirm it while they load. While all are stopped, both commands work on a machine that
has every data directory, as with `caldera up`. Any other machine creates no key. It saves a revocation, which takes
effect when its node connects, but exits with 1, since another node may serve at a new address, or have a newer key. So does one by name in a
[reduced group](../docs/guarantees.md#reduced-groups) that cannot prove its disks current; repeat it when the absent node has
rejoined.

`api-keys.json` in each data directory holds only hashes. A damaged one is replaced from a peer, and the group then
requires a key even if no list has survived; create the keys again in that case. A corrupt file is kept as
`api-keys.corrupt-*`. An unreadable one is kept as `api-keys.unreadable-*`, and changes that only it has take effect when
it is readable again. Meanwhile, a revocation by owner exits with 1 and names that node, even if it has since stopped.
To give up on the file, delete it and restart the node.

A node that is in no group answers 503 to every key, also for the status and the metrics, unless its peers confirm its
list within 1 s. That takes all nodes, or two that have served since they started. `/health` does not wait, and names
no cause of an outage until then. `caldera status` needs no key. On loopback, an empty
node requires a key from its first contact with a peer that has keys. If it reaches none within 1 s of its start, it
equals a new node, and shows its own status, models and metrics without a key.
