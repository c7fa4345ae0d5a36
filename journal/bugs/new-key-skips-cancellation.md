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

**A regression.** The generation first rose by 1. A model that tested the fix revoked and created a key on a stopped node that
had missed another active key. A later rotation then cancelled requests, although the owner had always had a key. A new
generation is now the number of the owner's known records, and counts only while the list has exactly that many earlier ones.
`key_from_a_stale_list_makes_no_later_rotation_cancel_requests` failed without that.

**Left open by 0.6.0.** With all nodes stopped, a revocation by ID on one and a new key on another cancel nothing. The files are the same as
after the opposite order, which is a rotation. That creation is now [refused](../confirmed-keys.md).

If this version creates a revoked owner's new key, and nodes of 0.5.0 then serve it, their requests have generation 0, so the
upgrade cancels the unfinished ones. Exempting all older requests would keep the original bug for them. See [the later verdict](../upgrade-completion.md).

**Rejected designs.** Comparing creation times needs a common clock, and would cancel a new key's first request. A
cancellation by `keys create` itself needs a group that serves. Saving the key's own generation would let a key that was
created on an empty disk lose its requests in a later rotation.

**Cost.** A submission scans the key list once. A starting node lists the saved requests three times if any owner has had
no active key, as it already did while one has none.

**Tests.** `revocation_of_the_last_key_cancels_requests_although_the_nodes_see_it_with_a_new_key` failed without the fix.
`new_key_does_not_prevent_a_cancellation_and_its_rotation_causes_none` did too, and covers a running node and later
rotations.
