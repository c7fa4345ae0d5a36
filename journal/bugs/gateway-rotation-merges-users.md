# The rotation of a gateway's key merged all of its users

**Found by.** A model that tested the operator's commands.

**Symptom.** After a rotation without `--identity-header`, one user of the gateway could read another's new requests.

**Cause.** Nothing compared a new key with the active keys of its name.

**Fix.** `keys create` refuses a key that differs from an active key of its name in having an identity header.

**Rejected designs, cost and limits.** Inheriting the header would silently give a new key the right to name any user.

**Tests.** `crates/caldera/tests/operations/keys.rs`: `rotation_cannot_drop_or_add_the_identity_header`.
