# A returning node replaced the group's model

**Superseded** by [model-versions.md](../model-versions.md), which closes the open cases below.

**Found by** a model that tested the joints between mechanisms. A node was reinstalled with a copy that had 4 KiB of
zeros. The healthy nodes deleted the only good slices, every running request failed, and the group served the damage.

**Cause.** Of two revisions with one name, the one with the later ctime won.

**Fix.** No time orders revisions (`slices/src/revision.rs`). A node without the files prefers, in this order: a revision
that no successor replaces, one that a group serves, one that a node without the files has accepted, and the one that it
opened last. If that leaves several, it waits and names their holders.

A revision is a successor only if the same node read its predecessor from files in its previous run, and the files'
modification times have changed. So neither a reinstalled node, nor a node that ran on slices, nor a disk that damages a
file can change the model. A successor is accepted only while every peer answers and no source has the predecessor.

**What remains.** An operator who overwrites the file on the only source, and restarts it, changes the model, as the
manual says. Nothing but `model_sha256` can tell that this new file is a bad copy
(`known_issue_damaged_copy_over_the_file_of_the_only_source_changes_no_model`).

**Tests.** `returning_node_with_other_bytes_is_refused_and_replaces_no_slices` in `operations/slices/changes.rs`, and
`slices/src/tests/revisions.rs`. `slices_and_manifests_of_earlier_releases_give_the_same_reply_without_the_model_files`
reads what `fixtures/record_slices.py` recorded.

**Wrong guesses.** A predecessor alone is not enough: a source whose digest cache is lost would offer a decayed file as a
successor, and the restart of a second source would let a refused one win. Waiting for every peer also for a draft model
made a node restart twice, the second time while it served, because its peers were restarting for the new model.

**Cost.** Manifests have format 2, one file for each revision, and the slice protocol changed. Format 1 is read, and kept
until its model is replaced. A node on slices asks its peers for their offers once a second while it does not serve.
