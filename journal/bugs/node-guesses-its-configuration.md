# A node guessed which older file its cluster file was edited from

**Found by** three models, which tested the public documents, several groups and the operator's tools.

**Symptom.** A removed short retention stayed or returned, and erased requests. A return to the previous model was ignored.
An added machine missed `allowed_hosts`, and served without a key. A machine could not be added again under its name, be
removed without a serving group, or return to an earlier address.

**Cause.** `apply` left each node's file stale, so a node merged its record with the edits since the most similar known
file. A file alone does not show whether a missing line was removed or is old.

**Fix.** A node that adopts a change replaces its own cluster file. Any later content is then an edit, and the node runs it.

| Case | Rule |
|---|---|
| A node adopts late, or is new | It takes the record. It keeps a value only if the sending peer runs it too, since the operator has then edited it everywhere. A machine that the record does not list yet keeps its file |
| The file is read-only, or 0.7.0 left it stale | While the file is unchanged, apart from the directories and the model, the node runs the record. Otherwise it refuses to start and names each difference, until the file equals the record or has the header of `apply --show` |
| The file names another model than the record | The file's stays, since `apply` cannot change it. The first version wrote the old model back, which a model that tested the slices found |
| 0.7.0 has adopted a change after a rollback | Its record wins over the bundle's, if its version exceeds the one at the last upgrade. The first version discarded it, which a model that tested upgrades found. A node that missed that change still has the earlier record |
| The file is a symbolic link | Its target is replaced |
| A cable's `dial` is only in this node's file | It stays |

**Rejected.** Letting a changed file win without replacing it. An edit of `model` in a stale file would then drop added
machines, and shorten an applied retention.

**Tests.** `second_upgrade_follows_the_change_that_version_0_7_0_made_after_a_rollback`,
`adoption_keeps_an_edit_of_the_model_in_every_file`,
`restarted_nodes_run_an_edited_or_restored_file_whatever_was_applied`,
`record_of_version_0_7_0_replaces_its_older_file_and_refuses_an_ambiguous_edit` and
`adopting_node_keeps_only_the_edits_that_its_peer_has_too`.

**Cost.** The unit makes `/etc/caldera` writable. A replaced file loses its comments. An adoption writes five files instead
of one. `configuration` has further fields, which 0.7.0 ignores.
