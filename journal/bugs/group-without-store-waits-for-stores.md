# A group of several waited for stores that it does not have

**Found by** models that tested several groups.

**Symptom.** One node was absent, and two others restarted. The group waited for "stale stores", and the command that
`status` advised applied to the store. Separately, `requests` and `usage` failed while the first store node was excluded, and
`status` panicked on a file that lacked a running group.

**Cause.** Such a group's processes all claim to be caught up, so the rule for replaced processes withdrew the claim of each
restarted one. The commands took the first store node that answered, and asked an empty list of nodes.

**Fix.** That rule applies only to nodes with stores, and the advice has `--group`. The commands prefer a node that serves.

**Cost.** None.

**Tests.** `group_forms_without_an_absent_node_after_two_others_have_restarted` and
`commands_work_while_the_first_store_node_is_excluded_and_with_a_file_that_lacks_a_group` in
`crates/caldera/tests/operations/group_maintenance.rs`.
