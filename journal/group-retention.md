# One retention for the group

**Problem.** Only the leader's `request_retention_s` had an effect. With one node at 3 s and two at a year, killing the
leader made that node erase every finished request on all disks. Local expiry would have let it do so without leading.

| Option | Result |
|---|---|
| Refuse a group whose settings differ | A rolling change of the setting becomes an outage |
| The longest setting of the members | Losing the node with the long setting erases requests, as before |
| A saved maximum | The retention can never be lowered |
| One saved record with all settings | A row holds 960 bytes, which limits the nodes and their names |
| A saved marker for each node | Chosen |

Formation's second write has a marker for each member, so it costs no further sync. The group uses the longest marker,
and a node outside a group the longer of that and its own setting. A full epoch clears the markers of other names, so a
removed node stops counting. An unchanged setting is written again, because an absent node may hold an unconfirmed
shorter one with a higher version.

`is_merged`, which permits local expiry, is set only after that write. Set at the end of the merge, it would let a store
without any marker expire by its own short setting.

**Markers are copied first.** Their IDs were first uniform hashes. A node that had missed a raise could then copy old
requests before the markers, and expire them by its short retention during its catch-up or after an interrupted merge.
In the simulation, that erased 33 of 80 requests on every node. The IDs now start with 64 zero bits, which orders a
catch-up and an import. A merge reads from one source at a time, so it also repairs these markers before all other records.
Clearing `is_merged` at the start of a copy would work too, but one failed formation would then stop local expiry for a
whole outage.

`caldera status` and `caldera doctor` compare the settings only of the nodes that they can reach.

## A node that missed a raise

**Problem.** A node outside the group, or an old disk, expired requests by the retention that it knew. An expiry won
every merge within its run, so that node's return erased requests that the others retained.

The first three options were rejected by argument, and were not built or model-checked. `AB` is a group.

| Option | Result |
|---|---|
| A raise increments each request's run count | It rewrites every row. After a restore, both histories have then run every request |
| One saved counter that outranks earlier expiries, which was the plan | AB expires a request and raises, C copies the counter, and its stale copy revives. Or only A syncs the raise, BC answers 404, and A revives. So the join must know which expiries a group has confirmed, and then needs no counter |
| A local expiry loses to any copy, with no further rule | Without any raise, a node that was powered off would copy its expired text back to every disk |
| A local expiry loses to a copy until a group confirms it | Chosen. A raise writes only the markers |

A **local expiry** is one by a node outside a group, or by a group with `may_lack_writes`. It erases the content and sets
`is_locally_expired`, which joins by AND among the copies of the latest run. So within a run, local expiry < content <
confirmed expiry, and a deletion beats all three. The erasure itself moves down in that order, like a lost disk, and is
the only write that is no join.

1. The tombstone keeps its age, which in a group is [that of the clock by which it was due](bugs/expired-request-returns-by-slower-clock.md). Before the merge, each store confirms those that are due by the longest retention in any
   member's setting or markers. Without a raise that is all of them, and no text returns.
2. After the merge, each store confirms the rest, which no member could restore. A 404, a listing or a deletion by label
   thus never precedes a request's return from an absent disk.
3. A group with `may_lack_writes` confirms nothing, and answers 503. Before its merge, the due expiries erase the members' copies.
4. The tombstone has `erased_token_count`. A copy of an earlier write with fewer tokens restores nothing, since it would
   be a completed request without its output.

**Legal holds** need no further field in the join. A hold is a marker that is copied first, like a retention. While any
member has one, step 1 must confirm nothing, not even by a request's own retention, because a tombstone has no labels.
The leader then expires the restored requests that no hold selects. The limits below would apply to a hold, and so would
an unconfirmed deletion. Holds are not built or checked.

### Checks

`fault_sequences.rs` gained epochs that raise and lower the retention, each with a power loss or restore after any sync.
With `CALDERA_ALL_ACTIONS=1`, three faults give 13,895, 74,118 and 79,391 systems, in 7 CPU minutes. By default, retention
changes have their own search of 3,444 systems, or 19,950 with four faults.
The first run failed on a partial expiry, and a search with four faults
on a run on restored disks, in a group without any copy. Both have since been fixed.

Eight mutants each removed a part of the rule. The directed tests caught all, and the default search five. On three real
nodes under load, a disk that had expired 30 requests rejoined after a raise, and all 30 were unchanged.

Formation of two SQLite stores with 1.5 million small requests, one run each in the dev profile on five busy cores:

| Local expiries | On one store, restored | On both, confirmed |
|---|---|---|
| 0 | 0.3 s | 0.3 s |
| 15,000 | 8.1 s | 0.8 s |
| 1,500,000 | 15.7 s | 40.9 s |

The last column is a new cost of an outage in which the nodes keep running: about 27 µs for each request that expired in it.

### A run on restored disks

If restored disks run a request again and expire it by their outdated retention, that run would outrank a newer disk's copy. A run
in a group that may lack writes therefore sets `is_run_unproven`. Before a join with its local expiry, a copy gets the same run count,
and so restores the content. That needs a raise that a member has saved: a local expiry that is due by every saved retention
[first erases such copies](bugs/stale-copy-restores-local-expiry.md), and so does a group's expiry of that run. If the copy lacks
a part of the expired output, step 4 does not erase it: the request becomes interrupted, and a resume generates the same tokens.

| Rejected | Why |
|---|---|
| The rule is part of the join | It is not associative: a confirmed expiry of run 1, a copy of run 1 and a local expiry of run 2 give content in one order and a tombstone in another |
| The copy gets a higher run count | An absent node that catches up would revive each such request, without any raise or restore |
| Every run has the rule | A stale copy would turn a completion that current disks confirmed into an interruption |

**Cost.** A group also may lack writes after a restart without one node. If a request completes and expires there, and a group
that may lack writes then saves a raise before that node returns, its stale copy can show as interrupted instead of expired.
A full group on restored disks confirms its expiries, since it equals one whose retention was lowered.
An expiry that a group began before a raise is [withdrawn](bugs/expiry-erases-retained-request.md).

The join combines `is_deleted` by OR across all runs, so a restored local expiry revives no deletion.

**Tests.** `retention.rs` and `raised_retention.rs` in `crates/requests/src/tests`, and
`status_and_doctor_name_differing_retentions`.

## Detailed rules

The group uses the longest setting of its nodes, and for an absent node the last one that it knew. A node in
no group erases its own copies by the settings that it last saved. The next group restores those that it retains and a
member still has, and expires the others. So a raised retention covers every request that its first group serves. A raise brings back no request that a group has expired.
