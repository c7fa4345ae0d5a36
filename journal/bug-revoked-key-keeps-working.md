# A revoked key kept working

**Found by.** Models that tested the limits and the operator's commands.

**Symptom.** After one failed read of `api-keys.json`, no node ever applied the revocation. `keys revoke` exited with 0
on a stopped node whose new certificate the serving nodes refused. On a node with a stale list, a revocation by name
missed the owner's newer key. A cut-off node answered its status routes to a revoked key.

**Cause.** The node recorded the file's version before it had read the file. The command took every connection error for
a stopped group, and resolved the name once. The status routes used whatever keys the node had.

**Fix.** A failed read is repeated. Only a refused connection to every node means that none runs. The command applies
the revocation again at each poll, so the confirmed list has no active key of that name. A node of three or more that
has no peer answers 503 to all but monitoring keys; with one peer, it receives every revocation.

**Rejected designs, cost and limits.** Refusing ordinary keys whenever no group serves would hide the status page in
every outage. An isolated node cannot tell a revoked monitoring key from a valid one, and refusing both would silence
its metrics when they explain the fault.

**Tests.** `crates/server/src/access/key_tests.rs`: `failed_read_of_the_file_is_repeated`.
`crates/caldera/tests/operations/keys.rs`: `refused_handshake_is_no_stopped_group`,
`revocation_by_name_covers_a_key_that_the_node_receives_meanwhile` and `isolated_node_answers_only_monitoring_keys`.

**Second attempt.** With all nodes stopped, a revocation by name on a stale node still exited with 0 and missed a newer
key. It now succeeds there only if it has edited the list of every node
(`revocation_in_a_stopped_group_succeeds_only_with_the_lists_of_all_nodes`).
