# The chat page forgot the node to which it had failed over

**Found by** a model that tested the [retries of the list of nodes](chat-page-lacks-peers.md).

**Symptom.** A page was reloaded on an isolated node, and continued on the only other node that the browser could use. Its
next deletion failed, and its next reply never started.

**Cause.** A regression of those retries. They read `/peers.json` from the active node, and each node's list omits itself.

**Fix.** The page reads the list only from its own node. A 401 to that read opens the sign-in dialog only while that node
is the active one. The other retried reads, the owner and the model, are equal on every node.

**Cost.** One small call a second continues until the page's node answers it.

**Test.** `test_page_keeps_the_node_to_which_it_failed_over` failed without the fix.
