# A gateway's name missed the requests that 0.4.0 saved

**Found by** a model that tested the operator commands. `requests delete --owner` and `keys revoke` succeeded, and left
such requests saved and running.

**Cause.** 0.4.0 saved only the hash of NAME/USER, which cannot be inverted.

**Fix.** Key records are never removed, so an old request whose owner is no key's name belongs to a gateway. It is
selected if all gateways are. With several gateways its owner cannot be known, and nothing is erased on a guess:
`requests cancel` and `delete` then exit with 1 and print the candidates' IDs. They do the same if this machine lacks
the key list that the group has confirmed. A revocation of one of several gateways leaves such a request running to its
end.

**Test.** `names_of_all_gateways_select_their_requests_of_version_0_4_0`, in `crates/server/tests/http/listing.rs`.
