# New machines with copied stores formed a second group

**Found by** a model that tested the replacement of machines on real nodes.

**Symptom.** Three machines of four were replaced at once, with the old bundles and backups of their data directories. They served
without consent, and so did their predecessors on another network. Each side answered 404 for the other's requests.

**Cause.** Only an empty store counted as a [new machine](emptied-machines-form-second-group.md), since an upgrade and a
read-only bundle also leave a store without a marker.

**Fix.** Each store compares its peers with its `known-machines`. A peer without a marker is new if both
[fields of its ID](equal-machine-ids-form-second-group.md) have changed, or if one has and its store is two or more epochs behind.
A quorum of them waits for `caldera failover --accept-stale-stores`, also if all machines are new.

**Rejected.** Counting every changed ID. A group would stop after a move of its data directories or an installation of new bundles,
and at each boot if `/etc/machine-id` is transient.

**Copied bundles.** The argument that no clone can be recognized compared only the contents of files. A model that checked it noted that a copy has another
inode. The file with the bundle's ID now also has hashes of `/etc/machine-id` and of its directory's inode and birth time. If both have changed, the node draws a new ID.
One change alone keeps it, so that a restore on the same machine and a transient `/etc/machine-id` need no command.

**Reduced groups.** With that fix, three copies of four still served beside their originals on real nodes, 10 s later. The check counted only the new machines among
the members, so two of them formed a reduced group with the fourth machine, and then readmitted the third. Fresh bundles with current stores had the same gap,
and the tests had never ended the start delay. The check now counts every connected machine. Nor does a reduced group start by itself if its new machines and
the absent nodes together are a quorum. The status first advised a command without `--without` there, which failed:
`moved_stores_beside_an_absent_node_serve_after_the_command_that_the_status_names`.

**Limit.** A clone is not recognized if it has a store that is at most one epoch behind, and also an image of the bundle's disk, a read-only bundle,
or the original's `/etc/machine-id` and path. A clone with both is the original in every file.
`known_issue_clones_of_a_quorum_do_not_serve_beside_their_originals` shows it. Hardware addresses can differ there. Using them was not
tried, and would make a move of a quorum's disks to other machines need the command.
Stores that were copied before their first epoch with this version know no machines.

**Cost.** Moving a quorum's data directories to reinstalled machines at once, with fresh or copied bundles, needs the command. Announcements have one more field.

**Tests.** `quorum_of_new_machines_with_copied_stores_waits_for_the_operator`, `bundle_id_changes_only_in_a_copy_on_another_machine`,
`copied_stores_form_no_reduced_group_beside_their_originals_and_the_absent_nodes`, `failover_forms_no_group_with_part_of_a_quorum_of_new_machines` and
`quorum_with_partly_changed_ids_serves_on_current_stores_and_waits_on_backups`.
