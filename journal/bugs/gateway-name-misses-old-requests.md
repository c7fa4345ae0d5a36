# A gateway's name missed the requests that 0.4.0 saved

**Found by** a model that tested the operator commands. `requests delete --owner` and `keys revoke` succeeded, and left
such requests saved and running.

**Cause.** 0.4.0 saved only the hash of NAME/USER, which cannot be inverted.

**Fix.** Key records are never removed, so an old request whose owner is no key's name belongs to a gateway. It is
selected if all gateways are. With several gateways, the usage totals give the key's name for each owner hash that has sent
a request since 0.5.0, even a deleted one. For any other user nothing is erased on a guess:
`requests cancel` and `delete` then exit with 1 and print the candidates' IDs. They do the same if this machine lacks
the key list that the group has confirmed. A revocation of one of several gateways leaves such a user's request
running to its end.

**That rest has no fix.** No file holds the user's name or the gateway of such a request, and a name is any 256 bytes, so
the hash cannot be searched. Selecting the request anyway would cancel or erase those of another gateway's users.
`--owner NAME/USER` and the ID select it exactly.

**Cost.** A listing by a gateway's name makes one more call to the leader for each user with such requests.

**Tests.** `names_of_all_gateways_select_their_requests_of_version_0_4_0` and
`later_request_of_a_user_identifies_the_gateway_of_its_requests_of_version_0_4_0`, in `crates/server/tests/http/listing.rs`.
