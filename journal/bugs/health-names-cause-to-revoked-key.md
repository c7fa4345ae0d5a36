# `/health` named an outage's cause to a revoked monitoring key

**Found by** a model that checked the stated limits. A node that had missed the revocation and was then alone named the absent nodes to that key.

**Cause.** `/health` must not wait for a confirmed key list, so it trusted the node's own list for monitoring keys.

**Fix.** While a node may have missed a revocation, `/health` treats every key like none.

**Cost.** On such a node, only `caldera status` and the log name the cause.

**Test.** `health_of_an_isolated_node_names_no_cause_to_a_revoked_monitoring_key`.
