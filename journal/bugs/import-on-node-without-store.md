# `caldera store import` promised a merge on a node without a store

**Found by** a model that tested several groups.

**Symptom.** The command disabled the directory's API keys and exited with 0. The node then refused to start, and no group got the requests.

**Cause.** It examined only the nodes with a store, of which one had the same data directory path on another machine.

**Fix.** It identifies this machine's nodes by their keys, and refuses the directory of one without a store before it changes anything.
The error says to give the node a store address.

**Wrong guess.** The error first said to make the directory that of a store node. A model that tested it followed that advice with a single
store node, and so replaced the only copy of the cluster's requests.

**Test.** `import_into_a_node_without_a_store_is_refused_until_it_has_a_store_address`, which follows the error's steps.
