# `caldera store import` promised a merge on a node without a store

**Found by** a model that tested several groups.

**Symptom.** The command disabled the directory's API keys and exited with 0. The node then refused to start, and no group got the requests.

**Cause.** It examined only the nodes with a store, of which one had the same data directory path on another machine.

**Fix.** It identifies this machine's nodes by their keys, and refuses the directory of one without a store before it changes anything.
The error names a store node.

**Test.** `import_into_a_node_without_a_store_is_refused_and_names_a_store_node`.
