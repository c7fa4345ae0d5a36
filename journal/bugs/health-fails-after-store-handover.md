# `/health` gave 503 after a handover of the store

**Found by** a model that tested the fixes for several groups.

**Symptom.** For some milliseconds after a planned handover, every node was unhealthy, while submissions were held and succeeded.

**Cause.** The health check was held only until the store's next epoch served. That epoch has no group until the first session is
ready, and a member counts as forwarding until it has saved the epoch's counter.

**Fix.** After a planned end of the store's epoch, the check waits for both, for at most the 1.5 s for which calls are held.

**Rejected.** Answering 200 at once, which would be wrong if no group follows.

**Cost.** With several groups, a 503 within 1.5 s of a planned end arrives up to that much later.

**Test.** `other_nodes_stay_healthy_while_a_store_node_hands_over`.
