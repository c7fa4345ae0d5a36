# A deletion counted a failed member of a group as reached

**Found by** a model that checked recorded histories.

**Symptom.** A follower without a store froze, and a deletion within the next 1.4 s had no `absent_nodes`. That node kept the KV files.

**Cause.** The group's leader answered the `Sync` after a purge by itself.

**Fix.** It first gets an echo from every member. Without one, the epoch and the session end, and the group's nodes are absent.

**Cost.** One round trip inside each group for a deletion. While a member pauses, the deletion and that group's later
submissions wait, as in a single group.

**Test.** `deletion_names_a_member_without_a_store_that_has_just_frozen` in `crates/caldera/tests/operations/group_maintenance.rs`.
