# Clients of a shared IP address refused an added machine

**Found by** a model that compared the product with specifications.

**Cause.** A client sends no server name for an IP address, so it got the node's main certificate. That has the added machine's own
address, which the client's earlier `api-ca.crt` does not permit.

**Fix.** Without a name, the node selects the certificate by the connection's local address. That covers a floating address.

**Open.** Behind a TCP forwarder, the local address is the node's own. Such a client sends the same bytes as one that dials the node
directly, and needs a certificate without the address that the other needs. Only an authority that permits unknown addresses
would serve both, and its key could then sign for other machines of the office. A DNS name avoids the problem.

**Rejected by reading.** Selecting by the connection's source address. It fails for address translation, and a client on the
forwarder's machine that dials the node directly would get a certificate without the node's address.

**Tests.** `client_of_a_floating_ip_address_trusts_an_added_machine`, and the expected failure
`known_issue_client_of_a_forwarded_ip_address_trusts_an_added_machine`.

**Cost.** Each TLS connection parses up to one certificate for each added name.
