# Machines with one `/etc/machine-id` formed a second group

**Found by** a model that tested the replacement of machines on real nodes.

**Symptom.** Machines from one disk image were replaced in two steps, and the predecessors then served by themselves.

**Cause.** A [machine's ID](emptied-machines-form-second-group.md#machines-that-were-replaced-in-several-steps) was a hash of
`/etc/machine-id` and the data directory's path, so a successor had that of its predecessor.

**Fix.** The ID has a second field: a random number that the first start saves as `NAME.bundle-id` beside the certificates.
A peer without a marker whose hash is the known one never counts as replaced, since it may only have a new bundle.

**Rejected.** Saving the number in the data directory, where a restored backup would replace it.

**Limit.** A read-only bundle has no number, and a copy of an installed bundle has the original's. Such machines differ only in the hash.

**Cost.** One synced file for each installation of a bundle.

**Test.** `machines_that_were_replaced_in_two_steps_serve_again_only_with_the_operators_consent`, whose machines have equal hashes.
