# Groups without one node

## Problem

In 0.4.0 an epoch needed every node, and the first node always led. A destroyed machine stopped the service until the operator rewrote the
cluster file and restarted the other seven, which discarded all KV: a predicted 2.2 hours of prefill at the peak. This entry is about who may
form a group, and what happens to saved requests. [standby-copies.md](standby-copies.md) is about who computes the absent node's part.

## Who may form a group

| Option | Outcome |
|---|---|
| Raft for the request store | Not built. Computation needs at least seven of eight nodes anyway, so majority writes buy no availability, and a node with an old or empty disk breaks Raft's assumptions |
| A majority, and a wait until the old leader's lease has expired | Model-checked, then dropped. The wait adds 1.4 s to each failover, needs a clock that counts suspension, and still lets a leased node answer 404 for a retry that the others have acknowledged |
| At most one node missing, two members caught up, and a read barrier | Chosen. It needs no timing assumption for safety |

"Caught up" is a property of the process, not of the disk, because a restarted process cannot tell its disk from an old copy. The price is that
after a power failure seven nodes wait for the eighth, or for `caldera failover`.

`max_missing_nodes` is 0 by default, because the fourth promise as first stated is refusal until the group is full. With 1, a confirmed request is
on seven disks instead of eight, and a deletion does not reach the absent disk at once.

The rules were first checked in abstract models of about 60 million states in all. Those found eleven traces against an earlier design. A, B and C are nodes:

| | Trace | Rule |
|---|---|---|
| 1-3 | A replaced machine wakes; a group forms on old disks; one node dies and another restarts | None. They are the three documented limits |
| 4 | Only A learns that the epoch serves, and dies. No group forms | A node is caught up when the merge is synced, not when it serves |
| 5 | `failover` is followed by a failed formation, and the waiver is spent | The waiver lasts until a restart, a store loss or a full group |
| 6 | With the link A-B cut, `ACD` and `BCD` abort each other for ever | Equal lists; leave a healthy epoch only for a larger one |
| 7 | `AB` acknowledges a retry, and C, still leased, answers 404 | The read barrier |
| 8 | Only A saves a cancellation. `BC` delivers a token, and A returns and cuts it | The higher version wins; cancellation is joined by OR; a record is confirmed in the current epoch before it is shown |
| 9 | Only A saves an expiry. `BC` resumes the request, and A returns: 404 | Expiry takes two writes |
| 10 | A submission reaches only A, and its retry only B. Both are acknowledged in turn | A retry saves its epoch counter |
| 11 | Only A saves a submission. `BC` deletes by owner, and A revives it | Deletion markers |

## What each rule is for, in the real code

Each rule was removed in turn from the production code, and the tests were run (5,000 seeds of the request simulation).

| Rule removed | Found by |
|---|---|
| Caught up (nodes always claim it) | The model of fault histories, in 3 faults; the formation simulation, at seed 51; the request simulation. All three stay as tests |
| Caught up at the sync (4), lasting waiver (5) | Their scripted histories |
| Leave only for a valid full list (6) | The formation simulation, at seed 75 |
| The leader needs equal lists (6) | **Nothing.** A follower echoes only its preferred leader's nonce, which already implies the same leader |
| An epoch is obsolete if a member is in another one with the same nonce | **Nothing.** It stays as a second check |
| Barrier (7); version order, OR, confirmation (8); two writes (9); retry counter (10); markers, their ancestry, held end (11) | Their scripted traces, each. **The random schedules found none of these** |
| A record with its last token completes | Its trace, and the random schedules at seed 993 |

So random schedules are poor at faults that need three particular epochs in a row. They did allow a stricter checker: its two exemptions for old
disks, a cut cancellation and a second request for one key, are gone, and 20,000 seeds pass.

Announcements now carry connectivity, and the model of every event order for three nodes, grew from 3.6 to 6.1 million states and 140 s of CPU time. For a while
the default test bounded the reorderings. At six it found that a node declined a valid proposal because a third node's outdated announcement had changed its preference,
so that one restart cost three attempts. A node now accepts any proposal that has its nonce, if it is connected to the members.

The default test takes every order again:

| Option | Outcome |
|---|---|
| Symmetry between the two followers | Not exact: the lower rank accepts the connection, and wins ties between member lists |
| States share unchanged processes, connections and heartbeats, with cached hashes | 140 to 98 s of CPU time, on different hosts. The profile is then flat |
| The hash of an epoch's end covers only what decides a transition | 6.1 to 4.3 million states. All formation tests together take 32 s on 4 cores |

## Deletion markers

| Option | Outcome |
|---|---|
| Discard every submission that a later epoch lacked | It needs no hashes, but cannot tell an unconfirmed request from a confirmed one that the others lost with their disks |
| Erase matching requests of lower epoch counters | Counters start again after a loss of all disks, and an old deletion then erases new requests |
| A list of earlier epoch IDs in each deletion | It grows, or else has a limit that a flapping node passes |
| One marker for each epoch with its parents, and one for each deletion with its epoch | Chosen. Markers are rows without content, so merges, images and salvage carry them unchanged |

Checking all records against all deletions at each formation would cost time in proportion to the store. Instead, a new request's end is not written until its
submission is confirmed. An unconfirmed request is then always running, and only running requests are checked.

The first markers kept their hashes for good, so anyone with a disk could confirm that a guessed matter number had been deleted.

| Option | Outcome |
|---|---|
| A keyed hash | The key would lie on the same disk |
| A hash of a few bits | With few markers it still confirms a guess, and a collision erases another request |
| Erase the marker after a full merge, and save nothing | A disk that was replaced, and is put back later, revives its unacknowledged request |
| Never save hashes: erase every running request that the deletion's epoch lacked | After `caldera failover` on stale disks, it erases acknowledged requests that only the absent node has |
| Hashes while a node is absent; in a full group, one marker for the epoch without conditions, which also replaces the hashed ones | Chosen. Under the defaults no hash is written, and an epoch has one marker however many deletions it has |

A marker's ID was the hash of its content, and a tombstone keeps the ID, so it would have confirmed a guess as well. It now derives from the epoch and a sequence number.
One limit remains. If all disks are restored from an older copy, the group deletes something, and a newer disk then returns, the requests that were running on that disk alone are erased.

## API keys

Key lists were exchanged beside the epochs, and a node refused calls until it had every peer's list, which an absent node would block for ever. Moving keys into the request
store would have broken `keys create` on a stopped node. Instead the members wait at formation until their lists have one digest.

## Returning

A replaced machine has an empty store, and a merge by image took 0.4 s for 72 MB, during which nobody is served. So an excluded node first copies records from a
member on a connection of its own, and is readmitted only after a copy has succeeded. That also keeps a node with a failed disk out, without another rule.

## Naming the culprit

In 11 of 40 kills, 0.4.0 blamed a healthy node: that node had seen the death first and closed its data connections, and the first observation was logged. Causes now have an
order of specificity, members exchange them, and the log line waits for one tick.

Two overlapping pauses of 600 ms ended an epoch, because the second node counted its own pause as the first one's silence. Up to 800 ms of a node's own pause is now
subtracted: 19 of 20 such faults ended an epoch in 0.4.0, and now none. The lease still counts real time, so three calls to the two paused nodes got a retryable 503.
A lease of 1.9 s instead of 1.4 removed those, but the simulation then found nodes that woke with a lease more than 2 s after an unrelated cut. It stays at 1.4 s.

In 40 kills, all 280 log lines of the survivors named the killed node.

## Slow links

With one of eight machines limited to 1 Mbit/s, 0.4.0 formed no group. Calibration swapped 48 KiB eight times on each of seven links, which takes over 20 s at that rate, and
heartbeats queued behind it. A 4 KiB trial now precedes it, and a slow link is measured with no more. The idle group then formed in 5.9 s, and the status said
`slow network: ws4, on 7 cables`. The same warning appeared on 13 cables of healthy virtual machines whose shared network a prefill had saturated, so a long list is now a count.

## Separate machines

A first run with `narrow-96`, whose steps take 0.55 s on that network, kept every token but had gaps of 2.4 to 9.3 s: each stream recomputed its unsealed last page
through the slow network. With that page recovered too, `full-width` gave the gaps in docs/performance.md. One return in three exceeded the target of 1 s, at 1.37 s. Formation, which includes TLS
handshakes and link calibration, is 0.5 to 0.7 s of it. 

A later trace split a return of 1.29-1.36 s into 0.6 s of formation and 0.6 s for the first step.

| Cause | Options | Gain |
|---|---|---|
| Calibration makes 26 swaps on each of 7 links in turn. That takes 30 ms at 50 us, and most of a formation at 1.3 ms | Keeping the measurements of surviving links does not help a return, whose 7 links are all new. Measuring all links at once would change the model. **When the members change, a model of over 300 us is kept**, and each link gets 10 swaps for the status | Formation 600-660 ms to 310-480 ms |
| The restarted node committed the memory of all KV pages in use, 400 MB, in its first step. At the customer's scale that is 10 GB or more | While streams wait, it commits one headroom at a time | First step 607 ms to 210-300 ms |
| A node that was excluded or frozen reported older, shorter last pages. Every other copy starts with them, so they had the most holders and won. Streams on narrow-96 recomputed 160 rows | A tail's score is its holders plus its tokens | A unit test; not measured by itself |
| On `cliques` without one node, its partner owned a chunk alone, so the schedule of pairs needed 4 rounds and was dropped | A schedule in which only the three pairs own chunks takes 3 | See [failover-runs.md](failover-runs.md) |

Ending the reduced epoch between two steps would save half a step more. It would couple formation to the step loop for 25 ms at the customer's step time, and was not built.

## The resulting rules

The list of all nodes is valid whenever they are available and connected to each other. A list of all nodes but one is
valid if these conditions also hold:

1. They are a majority, and their cables form a connected graph.
2. Each has loaded its standby copies of the absent node's weights.
3. `max_missing_nodes` is 1, and two of them are **caught up**. A node is caught up once its process has synced a whole
   merge of the stores, counting from its start or from when it last found its store damaged. The last group lacked at
   most one node, so one of the two has every confirmed write. `caldera failover` waives this condition for the
   processes that run at the time.

Several such lists can be valid, as when one cable is cut. Nodes then prefer the one with the most members that are
caught up, and next the one that omits the highest rank. A node whose disk or compute thread is still stuck 0.8 s after
an epoch has ended announces that it is unavailable.

The leader of a healthy reduced group ends its epoch only when the full list is valid and the returning node has copied
the saved requests from a member, so that the merge is short. A node whose store has failed stays out until it can save
that copy. There is also a delay for a node that keeps failing.

## Revocations under partitions

Eight machines ran f09fee2 with `max_missing_nodes = 1`, while a ninth kept sending five keys to every node. One key was revoked while the leader was cut off, a second
while another node was cut off in the next epoch, and a third, unconfirmed, during a partition of four and four. A fourth was revoked in the full group, and seven disks were then emptied
while the eighth node was cut off. No node accepted a key after its revocation: a node that lacked it answered 503. In the end all nodes refused the four keys, and accepted the fifth.

[Provisional requests](bugs/old-disk-erases-requests.md) have since replaced the deletion markers that this entry chose.
