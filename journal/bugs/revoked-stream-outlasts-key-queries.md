# A revoked key's stream continued on a node without a store

**Found by** a model that checked the manual's limits.

**Symptom.** If that node's key queries failed while its relay worked, a stream of a rotated key continued without a bound. New calls got 503.

**Cause.** The relay and the key queries have separate connections, and only new calls depended on the second.

**Fix.** The node keeps its relay only while a query from the last 1.6 s has been answered. Without one, it is cut off from
the store: its streams get no tokens, and end with a retryable error. It relays again only after it has the current list.

**Rejected.** A check before each event. It would hold back a slow reader's error on a node that is cut off.

**Cost.** After an outage of the store, the relay connects one round trip later, or one retry of 100 ms.

**Test.** `revoked_key_gets_no_further_tokens_from_a_node_whose_key_queries_fail`.
