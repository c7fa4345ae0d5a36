# `--rotate` left a lost machine's API certificate valid

**Found by** a model that reproduced the documented limits.

**Symptom.** The holder of a lost disk could impersonate its replacement to clients, and receive their keys.

**Cause.** Only the cluster authority was replaced, so that clients needed no change.

**Fix.** `--rotate` replaces the API authority too, unless another program created it.

**Rejected.** A revocation list: the common HTTP clients do not check one. A mode that changes nothing for clients: the only
reason to rotate is a lost bundle, which holds the API key too.

**Cost.** Clients need the new `api-ca.crt` after each rotation. A test that expected an unchanged file after `--rotate`
now expects that of a plain rerun.

**Test.** `rotation_invalidates_the_api_certificate_of_a_lost_machine` in
`crates/caldera/tests/operations/certificates.rs`.

**Second attempt.** Version 0.5.0 promised that a rotation changes nothing for clients, and the first fix broke them all.
The authority now keeps its name and constraints and gets a new key, which the old key signs. Nodes send that certificate
in their chain. An old `api-ca.crt` thus validates the new nodes, and the new one refuses the lost machine. No design can
make an unchanged client refuse a certificate that it accepted before.

After two rotations of an authority from 0.5.0, curl, Python with strict verification and Node.js accepted the node with
each of the three files, and refused the first bundle with both later ones. `rotations_break_no_existing_client` does the
same with rustls. Authorities of 0.5.0 have a path length of 0, against which RFC 5280 does not count a self-issued
certificate. A model that tested this fix reported that GnuTLS and Go count it. New certificates have no path length, but
those clients need the new file if theirs is older. Only a server certificate that the old key signs directly would satisfy
them, and a new file that trusts that key also trusts the lost machine. See [the later verdict](../upgrade-completion.md).
