# Clients of a shared IP address refused an added machine

**Found by** a model that compared the product with specifications.

**Cause.** A client sends no server name for an IP address, so it got the node's main certificate. That has the added machine's own
address, which the client's earlier `api-ca.crt` does not permit.

**Fix.** Without a name, the node selects the certificate by the connection's local address. That covers a floating address.

**Open until [0.9.0](address-constraints.md).** Behind a TCP forwarder, the local address is the node's own. Such a client sends the same bytes as one that dials the node
directly, and needs a certificate without the address that the other needs. Only an authority that permits unknown addresses
would serve both, and its key could then sign for other machines of the office. A DNS name avoids the problem.

**Failed attempt.** One certificate for both clients, with the machine's address in a field that the earlier constraints might not cover. A test
server sent each variant to Python's `ssl`, curl and Node.js, which all gave the same results:

| The machine's address is | Earlier authority, shared address | New authority, machine's address |
|---|---|---|
| An IP address, as today | Refused | Accepted |
| Absent, or in a URI | Accepted | Refused |
| The common name, a DNS name or an IPv4-mapped IPv6 address | Refused | Refused |

The direct client accepts only the first form, which the earlier authority forbids, and a handshake has one server certificate. So no
change on the node serves both with an `api-ca.crt` that clients already have.

**Rejected by reading.** Selecting by the connection's source address. It fails for address translation, and a client on the
forwarder's machine that dials the node directly would get a certificate without the node's address.

**Tests.** `client_of_a_floating_ip_address_trusts_an_added_machine`, and 
`client_of_a_forwarded_ip_address_trusts_an_added_machine`.

**Cost.** Each TLS connection parses up to one certificate for each added name.
