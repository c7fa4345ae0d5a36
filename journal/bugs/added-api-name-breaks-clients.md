# An added `--api-name` broke every existing client

**Found by** a model that tested the operator's runbooks.

**Symptom.** Clients with the earlier `api-ca.crt` got "permitted subtree violation" for every node and name.

**Cause.** Each node's certificate listed the new name, and a client refuses a whole certificate if one name violates
the constraints of its authority.

**Fix.** The authority records the names that were added after its creation. Each gets a certificate of its own, which
the node selects by the TLS server name. A client sends no such name for an IP address, so `init` refuses to add one,
and names the alternatives.

**Rejected.** One certificate for all added names would break the clients of the first name when the second is added.

**Second round.** A model that tested this fix found that an added wildcard displaced the main certificate, and that a
restore lost the separate file of added names. The main certificate now comes first, and the added names are the subject
alternative names of the authority's own certificate.

**Cost.** One more file in each bundle.

**Test.** `added_api_names_break_no_existing_client` in `crates/caldera/tests/operations/certificates.rs`.

**The name of an added machine.** A model that tested the operator's procedures made such a name an `--api-name`. The
authority had recorded only added API names, so this one went into every node's main certificate, and earlier clients
refused all nodes. It now records every added name. The test is
`api_name_that_was_the_name_of_an_added_machine_breaks_no_existing_client`.
