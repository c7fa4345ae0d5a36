# `caldera keys` succeeded with an outdated cluster file

**Found by** a model that tested the operator's tools.

**Symptoms.** On a fenced machine, `keys revoke` and `keys create` exited with 0, and had no effect on the group. So did a
revocation by ID on a machine that had missed a change of the control port.

**Cause.** The commands discarded the error "this machine is fenced", and used the installed file. A revocation by ID took refused
connections as proof that no node runs.

**Fix.** Every command fails if no node of this machine can run its configuration. Without a group's confirmation, every change of
keys needs the data directories of all nodes.

**Tests.** `keys_command_fails_on_a_fenced_machine`, and `revocation_in_a_stopped_group_succeeds_only_with_the_lists_of_all_nodes`.

**Cost.** In a stopped group of several machines, a revocation by ID exits with 1. It is still saved.
