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
