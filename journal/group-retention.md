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

**Limits.** A setting counts from the first group that has its node. A node that is cut off while the others raise theirs
expires by the values that it knows, and its tombstones hold when it returns. `caldera status` and `caldera doctor`
compare only the nodes that they can reach.

One old disk from before a raise has the same effect. Both reach only requests that stopped before the raise, and those
get the retention under which they stopped. To protect them too, a raise could increment the run count of every saved
request. That was not built: it rewrites every row, and after a restore it makes every request one that both histories
have run. A second untried fix is one saved counter that a raise increments, and that outranks earlier expiries. It changes
the join, so it needs a model check first. Until then the case is a known issue, which local expiry has introduced.

**Tests.** `crates/requests/src/tests/retention.rs`, and `status_and_doctor_name_differing_retentions`.
