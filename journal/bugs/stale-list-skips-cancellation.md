# A key that is revoked and replaced on a stale list keeps its requests running

**Found by** a model that tested the fixes in [new-key-skips-cancellation.md](new-key-skips-cancellation.md).

**Symptom.** A node is down while a second key of an owner is created and revoked. With all nodes stopped, the owner's only active
key is revoked by ID and replaced, both on that node. After the restart, the revoked key's request keeps running.

**Cause.** `compute_generation_limit` accepts a generation only if it equals the number of earlier records. The merged list has one
more, the missed key, so the new generation is ignored. 0.5.0 has the symptom too. The first fix removed it, and 420fbcd, which added
this rule so that a rotation cancels nothing, reintroduced it.

**Why no merge rule helps.** The merged records have the same generations and revocations as in
`key_from_a_stale_list_makes_no_later_rotation_cancel_requests`, where nothing may be cancelled. A fix must therefore also store
whether the missed key was revoked before or after the merge.

**Fix.** No key is [created on an unconfirmed list](../confirmed-keys.md) any more.
