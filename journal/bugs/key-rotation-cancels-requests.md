# A key rotation cancelled the owner's requests

**Found by.** Models that tested the limits and the operator's commands.

**Symptom.** `keys create` on one node and `keys revoke OLD_ID` at once on another cancelled the requests in 23 of 48
rotations. A new key just after a revocation had its first request cancelled.

**Cause.** `keys create` returned before any node had read the key. The cancellation selected its owners before a
listing that takes seconds.

**Fix.** `keys create` prints the key only when all members have saved it. If nodes run and no group can confirm, it
creates nothing, or revokes the record that it has written. Without an epoch, all nodes together can confirm, so keys
can be created while the model loads. A cancellation stops as soon as one of its owners has a key again.

**Rejected designs, cost and limits.** `keys create` waits for a poll of the key file and for heartbeats, and fails
while only some nodes run and form no group.

**Tests.** `crates/caldera/tests/operations/keys.rs`: `created_key_is_on_every_disk_when_the_command_returns`.
`crates/server/src/access/key_tests.rs`: `cancellation_of_a_revoked_owner_stops_when_that_owner_gets_a_key`.

**Second attempt.** A model that tested this fix found that a failed first `keys create` left a revoked record, after
which a group on loopback required a key that nobody had. Such a record is now withdrawn, and counts for nothing
(`failed_creation_of_the_first_key_leaves_the_group_open`).
