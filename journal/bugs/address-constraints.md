# Constraints on IP addresses broke clients

**Symptoms.** OpenCode 1.19.6 and Bun 1.3 refused every node with `unsupported name constraint type`, also for a URL with a DNS name.
Clients behind a TCP forwarder [refused an added machine](shared-address-refuses-added-machine.md).

**Cause.** `api-ca.crt` permitted only the group's addresses. Their BoringSSL does not implement that kind of constraint, and no such list
has the address of a later machine.

| Option | Result |
|---|---|
| A certificate without addresses for clients that send a DNS name | Keeps the constraint, but Bun still refuses a URL with an address, as the install guide prints it |
| Permit whole subnets | Bun still refuses it, and a machine can move to another subnet |
| No constraint on addresses (chosen) | Both symptoms end. DNS names stay constrained |

**Cost.** A stolen `api-ca.key` can sign for any IP address. It is on no node, and it still signs for no foreign DNS name.

**Earlier clients.** They keep the file of 0.8.0, so its permitted addresses stay recorded in the authority's own alternative names. A node
still sends such a client a certificate without added addresses. Behind a forwarder they need the new file for an added machine.

**Found on the way.** An added machine sends a client without a server name a certificate that has only addresses. GnuTLS then applies
the DNS constraints to the common name, so such a certificate has none.

**Tests.** `tests/clients/test_tls_libraries.py`, `client_of_a_forwarded_ip_address_trusts_an_added_machine` and
`clients_with_the_address_constraints_of_version_0_8_0_keep_working`.
