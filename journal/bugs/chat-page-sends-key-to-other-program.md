# The chat page sent its key to another program

**Found by** a model that tested clients and connectors.

**Symptom.** Through a port forward to a loopback group, the page probed the other nodes' addresses on the user's own
machine, with the key.

**Cause.** It checked a peer's name in the answer to a request that already had the key.

**Fix.** A peer must first return the group's ID from the public `/group.json`, which is a hash of the cluster
authority's certificate. That also excludes another group with the same node names.

**Cost.** One more request when the page changes its node.

**Test.** `test_other_program_at_the_address_of_a_node_gets_no_key` in `tests/clients/test_chat_integrity.py`.
