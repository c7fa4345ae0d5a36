# A pause of the store's leader stalled every group

**Found by** a model that tested several groups.

**Symptom.** With `max_missing_nodes = 1`, a pause of 600 ms stopped every stream for that long.

**Cause.** Every token passes the store's leader. The [watch for a paused leader](../leader-handover.md) read a scheduler and data links,
which a separate store does not have.

**Fix.** The store's first follower runs the same watch, on the messages with which it logs each step. It polls every 40 ms, and waits
80 ms longer than in a group, since a handover restarts the requests of all groups.

That alone would not help a node that relays through the paused leader, which cannot close the relay. So a node without a store
keeps an idle session with a second member, and leaves its relay when that one ends. It also dials each store node with retries of
its own, because an attempt on a paused node delayed the next one on the others by 2 s.

A paused follower is not replaced, so it must carry no relay. Followers therefore accept one 150 ms later than the leader does.

**Measured.** On shared cores, pauses of 0.6, 1 and 3 s gave gaps of 0.33, 0.47 and 0.47 s, against 0.62, 1.24 and 1.51 s before. No call
failed, and 20 s of load without a pause caused no handover.

**Limits.** As in one group, the handover needs `max_missing_nodes`. A paused follower still delays writes, as one in a
single group does, and the streams of a node that could not reach the leader.

**Cost.** Up to 25 pings a second while tokens flow, and one more connection for each node without a store. After a handover, the
store has one node less until it readmits the old leader.

**Tests.** `paused_leader_of_the_store_is_replaced_before_its_heartbeats_time_out` in `crates/caldera/tests/groups.rs`, and
`node_without_a_store_relays_through_the_leader_even_if_a_follower_answers_first` in `crates/caldera/tests/operations/group_maintenance.rs`.
