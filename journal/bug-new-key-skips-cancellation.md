# A new key prevented the cancellation of a revoked owner's requests

**Found by** a model that read the code. A test on real processes reproduced it.

**Symptom.** After `keys revoke alice` and `keys create alice`, the requests of the revoked key kept running.

**Cause.** Each node cancelled the requests of the names that had no active key in its current list. That state is
temporary. A node missed it if both changes arrived together, or if no group served in between, as after both commands in a
stopped group.

**Wrong guess.** The poll of 250 ms looked like the cause. Replacing it with an event changed nothing for those cases.

**Fix.** A key has a generation, which rises when its owner gets a key while all earlier ones are revoked. A request saves
its owner's latest generation. Each node cancels the requests below the lowest generation of the owner's active keys, so a
rotation cancels none. Both fields are omitted while they are 0, so earlier key files and stores keep their meaning.

**Rejected designs.** Comparing creation times needs a common clock, and would cancel a new key's first request. A
cancellation by `keys create` itself needs a group that serves. Saving the key's own generation would let a key that was
created on an empty disk lose its requests in a later rotation.

**Cost.** A submission scans the key list once. A starting node lists the saved requests three times if any owner has had
no active key, as it already did while one has none.

**Tests.** `revocation_of_the_last_key_cancels_requests_although_the_nodes_see_it_with_a_new_key` failed without the fix.
`new_key_does_not_prevent_a_cancellation_and_its_rotation_causes_none` did too, and covers a running node and later
rotations.
