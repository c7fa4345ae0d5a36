# Nodes kept different records for one key

**Found by.** Models that tested the limits and the operator's commands.

**Symptom.** A monitoring key that was created during the upgrade from 0.4.0 generated text on all nodes but one. One
flipped bit in a node's `api-keys.json` gave a key another owner's requests there.

**Cause.** The merge kept the local record, the digest covered only revocations, and the file had no checksum.

**Fix.** Each record has a checksum, which a node adds to an old file at its start, and a file with a wrong one is
replaced from a peer. The digest covers every field. The merge is commutative: it takes the stricter limits, and revokes
a key whose copies name two owners. `keys create` refuses to run against nodes of another protocol version.

**Tests.** `crates/server/src/access/key_tests.rs`: `flipped_bit_in_the_file_changes_no_record` and
`merge_keeps_the_limits_that_one_copy_lacks_and_revokes_a_key_with_two_owners`.
