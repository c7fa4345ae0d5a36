# A pause of the store's leader stalled every group

**Found by** a model that tested several groups.

**Symptom.** With `max_missing_nodes = 1`, a pause of 600 ms stopped every stream for that long.

**Cause.** Every token passes the store's leader. The [watch for a paused leader](leader-handover.md) read a scheduler and data links,
which a separate store does not have.

**Fix.** The store's first follower runs the same watch, on the messages with which it logs each step. It polls every 40 ms, and waits
80 ms longer than in a group, since a handover restarts the requests of all groups.

That alone would not help a node that relays through the paused leader, which cannot close the relay. So a node without a store
keeps an idle session with a second member, and leaves its relay when that one ends. It also dials each store node with retries of
its own, because an attempt on a paused node delayed the next one on the others by 2 s.

**Measured.** On shared cores, pauses of 0.6, 1 and 3 s gave gaps of 0.33, 0.47 and 0.47 s, against 0.62, 1.24 and 1.51 s before. No call
failed, and 20 s of load without a pause caused no handover.

**Limits.** As in one group, the handover needs `max_missing_nodes`. A node that relays through a paused follower still waits for it,
for up to 1.4 s.

**Cost.** Up to 25 pings a second while tokens flow, and one more connection for each node without a store. After a handover, the
store has one node less until it readmits the old leader.

**Test.** `paused_leader_of_the_store_is_replaced_before_its_heartbeats_time_out` in `crates/caldera/tests/groups.rs`. No test in CI
fails without the second session, since only a time limit would show that.
