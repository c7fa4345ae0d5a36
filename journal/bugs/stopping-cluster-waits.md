# SIGTERM for all nodes waited for the stop timeout

**Found by** a model that tested the fixes for several groups.

**Symptom.** With one store node and an open stream, no node with a stream stopped before `--stop-timeout-s`.

**Cause.** [The only store node waits](only-store-node-stops-at-once.md) while another group computes. That group's nodes wait
while the store can continue their streams, and neither side learned that the other was stopping too.

**Fix.** Once its own group is stopping, the only store node asks the members of the other groups five times a second. It stops when
all confirm that their groups are stopping. The others follow after 3 s without a store.

**Cost.** One more kind of connection between nodes, only during such a stop.

**Test.** `only_store_node_does_not_finish_its_stream_if_all_nodes_are_stopping`.
