# One node's cut from the store misled `/health` and `doctor`

**Found by** a model that recorded histories of several groups.

**Symptom.** When a group's leader lost its links to the store, its peers gave 503 for `/health`, although they accepted calls.
On that leader, `caldera doctor` failed the healthy store and every group.

**Cause.** `/health` required the group's session at all times, and not only after a start. `doctor` used the view of its own node.

**Fix.** A process needs only its first session. `doctor` takes the view of a node that reaches the store, if there is one.
A node reports a new connection at once, since the test showed `doctor` failing every node for a second after the start.

**Cost.** None.

**Tests.** `node_stays_healthy_while_only_the_leader_of_its_group_is_cut_off_from_the_store` and
`doctor_names_a_node_that_cannot_reach_the_store` in `crates/caldera/tests/operations/group_maintenance.rs`.
