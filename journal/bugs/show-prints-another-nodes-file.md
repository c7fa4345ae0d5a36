# `caldera apply --show` printed another node's cluster file

**Found by** a model that tested the operator's tools.

**Symptom.** An operator replaced a node's file with the output, as the upgrade steps said. The node lost its own `data_directory`, started on an
empty one and caught up. Deleted requests stayed in the abandoned store. An edit of `request_retention_s` on that node was lost too.

**Cause.** The command printed the configuration of the first member that answered.

**Fix.** On a node, it asks that node. If the node is down, behind or incompatible with the group, it prints a member's configuration with the local file's directories,
`control_dial` addresses and own path of the same model. The upgrade step uses the command of 0.7.0, so it now says to copy the node's own values back.

**Regression.** The first fix took all model settings from the local file, so a node that had missed a change of the model printed the previous one. Another
model found that. The output now has the group's model settings, and a warning lists those that differ from the file.

**Limit.** For a node that is down, the output has the other edits and the cables' `dial` addresses of the member that answered. It also has that member's
`model` in `[settings]`, since another path there looks like another model.

**Tests.** `shown_configuration_has_the_directories_and_edits_of_the_local_node` and
`shown_configuration_has_the_model_settings_of_the_group_on_a_node_that_lacks_them`.
