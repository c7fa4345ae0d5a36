# New machines with copied stores formed a second group

**Found by** a model that tested the replacement of machines on real nodes.

**Symptom.** Three machines of four were replaced at once, with the old bundles and backups of their data directories. They served
without consent, and so did their predecessors on another network. Each side answered 404 for the other's requests.

**Cause.** Only an empty store counted as a [new machine](bug-emptied-machines-form-second-group.md), since an upgrade and a
read-only bundle also leave a store without a marker.

**Fix.** Each store compares its peers with its `known-machines`. A peer without a marker is new if both
[fields of its ID](bug-equal-machine-ids-form-second-group.md) have changed, or if one has and its store is two or more epochs behind.
A quorum of them waits for `caldera failover --accept-stale-stores`, also if all machines are new.

**Rejected.** Counting every changed ID. A group would stop after a move of its data directories or an installation of new bundles,
and at each boot if `/etc/machine-id` is transient.

**Limit.** A clone is not recognized if it has a store that is at most one epoch behind, and also the original's installed or read-only bundle,
or its `/etc/machine-id` and path. It has the inputs of the original after one of those changes, which must serve. A clone with both
is the original in every file. `known_issue_clones_of_a_quorum_do_not_serve_beside_their_originals` shows it.
That argument compares only the contents of files. The inode of a copied bundle and the hardware addresses of a clone can differ. Using them was not
tried, and would make a move of a quorum's files or disks to other machines need the command.
Stores that were copied before their first epoch with this version know no machines.

**Cost.** Moving a quorum's data directories to reinstalled machines at once needs the command. Announcements have one more field.

**Tests.** `quorum_of_new_machines_with_copied_stores_waits_for_the_operator` and
`quorum_with_partly_changed_ids_serves_on_current_stores_and_waits_on_backups`.
