# A node without a store accepted a revoked key

**Found by** models that tested several groups and relays.

**Symptom.** After the store was restored from a backup, such a node kept accepting a later key, which `keys revoke` could
not name. A background call that it delivered 0.8 s late was saved after the revocation, and ran.

**Cause.** The node merged the store's list into its own, and never sent that back. A revocation cancels in three passes
within 500 ms, and the leader saved whatever a node had once authenticated.

**Fix.** The node replaces its list. The leader checks each submission against its own node's current list, by the rule with
which a revocation selects requests. A submission is therefore either refused or found by the cancellation.

**Wrong guess.** Passing the limits to the leader from the task that cancels would have refused an owner's new key until that
task next ran.

**Cost.** One map lookup for each submission. The refused call gets a retryable 503, and its retry 401.

**Tests.** `node_without_a_store_drops_a_key_that_the_restored_store_lacks` in `crates/caldera/tests/operations/storeless_nodes.rs`,
`no_leader_saves_a_late_submission_of_a_revoked_key` in `crates/requests/src/tests/several_groups.rs`, and
`revocation_covers_the_earlier_generations_of_its_owner` in `crates/server/src/access/key_ring.rs`.
