# A node that missed an `apply` misjudged its cluster file

**Found by** a model that reviewed an earlier fix, and by one that tested upgrades.

| Symptom | Cause | Fix |
|---|---|---|
| Edits of an absent node's file were replaced when it returned | Nothing showed whether the edit or the change came last | `served-epoch` has the configuration of the node's last epoch, which precedes the change. A value that is neither in that nor in a later applied file is an edit. The node saves the record, keeps the file, and exits with each difference |
| A file from `apply --show` lost its edits in the same way | An adoption ignored the header | The node runs that file |
| After an upgrade, a node with its latest bundle exited with "install the latest bundle" | Its record was older than the file, which looked like an edited stale one | Before it refuses, it asks its peers, and takes a newer record that equals the file |

A node that still runs without the edits continues, and refuses them at its next start. Without `served-epoch`, every file
in the record's history counts as superseded.

**Rejected.** Merging the edits into the change would run a configuration that nobody wrote. New certificates do not prove that
a file is newer, since the administrator's file may be stale.

**Tests.** `node_that_missed_a_change_*`, `missed_change_replaces_an_edit_with_which_the_node_had_served` and
`node_with_a_record_of_version_0_7_0_starts_with_the_bundle_of_a_change_that_it_missed`.

**Cost.** Such a node stays out until the operator decides. A refused start takes 10 s if no peer answers.

**Regression.** The first version also stopped an added machine whose bundle predated a correction of the change. The command now
records the new nodes' files as superseded. The test is `added_machine_takes_a_setting_that_was_corrected_after_its_installation`.
