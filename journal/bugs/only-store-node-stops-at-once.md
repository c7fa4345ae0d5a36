# The only store node ended its streams at once if it was a group by itself

**Found by** a model that recorded histories of several groups.

**Symptom.** With two machines in two groups, SIGTERM with a stop timeout ended the store node's streams after 30 ms.

**Cause.** A node stops at once if all nodes of its group and of the store are stopping. Both sets were that node.

**Fix.** The only store node finishes its streams while another group computes.

**Cost.** When the whole cluster stops, that node must [ask the other groups](stopping-cluster-waits.md).

**Test.** `only_store_node_finishes_its_stream_after_sigterm` in `crates/caldera/tests/operations/group_maintenance.rs`.
