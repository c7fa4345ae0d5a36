# `caldera keys` wrote to the directory of an earlier node

**Found by.** Models that tested the limits and the operator's commands.

**Symptom.** On a machine that had returned under another name, `keys create` printed a key that got 401 everywhere.

**Cause.** Without `--name`, the command took the first data directory that existed.

**Fix.** It applies the change to each node's directory on the machine, without copying records between them, and waits
for the group's confirmation.

**Rejected designs, cost and limits.** The certificate does not identify the node, since an old one stays beside a new
bundle. A lock identifies only a running node.

**Tests.** `crates/caldera/tests/operations/keys.rs`:
`command_without_a_name_reaches_the_running_node_beside_an_old_directory`.
