# A node outside the store was not compared with the cluster

**Found by** a model that tested several groups.

**Symptom.** A group with other sampling defaults served, so one seeded body had two answers. The longer
`request_retention_s` of a node without a store was ignored. Nodes with another model used up the 65,535 relay sessions.

**Cause.** Sessions and relays compared only the fingerprint, and only after the relay had its index. The retention markers
covered only the store's members.

**Fix.** A `Hello` has the node's whole identity and its retention. A store node refuses a relay or a session with another
identity before it opens either, also that of an excluded store node, and `status` names the difference. The retention of
each relay becomes a marker, which a full epoch keeps while the cluster file has that node. A store node also counts the
values that its own file gives to such nodes, since requests can expire before they connect.

**Cost.** About 500 bytes in each `Hello`, and one write when such a node's retention changes.

**Tests.** `node_with_other_sampling_defaults_is_refused_with_or_without_a_store` and
`longer_retention_of_a_node_without_a_store_applies_also_in_its_absence` in `crates/caldera/tests/operations/storeless_nodes.rs`.
