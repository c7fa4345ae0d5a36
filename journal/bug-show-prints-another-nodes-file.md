# `caldera apply --show` printed another node's cluster file

**Found by** a model that tested the operator's tools.

**Symptom.** An operator replaced a node's file with the output, as the upgrade steps said. The node lost its own `data_directory`, started on an
empty one and caught up. Deleted requests stayed in the abandoned store. An edit of `request_retention_s` on that node was lost too.

**Cause.** The command printed the configuration of the first member that answered.

**Fix.** On a node, it asks that node. If the node is down or behind, it prints a member's configuration with the local file's directories,
`control_dial` addresses and model. The upgrade step uses the command of 0.7.0, so it now says to copy the node's own values back.

**Limit.** For a node that is down, the output has the other edits and the cables' `dial` addresses of the member that answered.

**Test.** `shown_configuration_has_the_directories_and_edits_of_the_local_node`.
