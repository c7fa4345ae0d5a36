# A confirmed deletion named no absent node

**Found by.** A model that checked recorded histories against the promises.

**Symptom.** A reduced group confirmed a deletion with `"absent_nodes": []`, although a dead node's disk had the text. A node
that woke from a pause named only itself, and not a second absent node.

**Cause.** The server and the command read the absent nodes from a status after the deletion. Outside an epoch that status has
none, and a forwarding node guessed them from old announcements.

**Fix.** The leader's reply names them. A deletion of several requests takes the names from its last call, since each member of
a later epoch has merged the earlier deletions. A relaying node now answers the operator's commands too.

**Test.** `each_kind_of_deletion_names_the_node_that_its_epoch_lacks` in `crates/requests/src/tests/relay.rs`.

**Cost.** A new message between nodes, and one more call to the leader for a deletion by label.
