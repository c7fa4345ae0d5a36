# `init` overwrote restored authority keys

**Found by** a model that tested the operator's runbooks.

**Symptom.** The manual said to back up `authority/*.key`. With only those restored, `init` generated new authorities
over them and exited with 0. Its bundles could not join the group.

**Cause.** A missing certificate was taken for a missing authority.

**Fix.** `init` refuses, and says to copy the certificate from any node. It cannot be rebuilt from the key, since its
subject is random. A key that does not belong to the certificate is refused too. Authority files, the cluster file and
the list of names are now written to a temporary file, synced and renamed. No power failure was simulated for that.

**Cost.** Two syncs for each of those files.

**Test.** `init_keeps_restored_authority_keys_and_names_the_missing_certificate` in
`crates/caldera/tests/operations/certificates.rs`.
