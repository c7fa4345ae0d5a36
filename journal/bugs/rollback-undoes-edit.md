# A rollback undid an edit of the cluster file

**Found by** a model that tested the operator's tools. `apply` set a retention of 5 s, and an edit of every node's file removed it.
After the manual's rollback, 0.7.0 ran the applied value again, and erased all requests.

**Cause.** Release 0.7.0 runs the last text of its record whenever the file is one that the record lists. An edit does not change the record.

**Fix.** On disk, the record omits an edited file that is in effect, and names its own last text as the origin of every unlisted file.
Release 0.7.0 then runs such a file unchanged. Beside a read-only file, the record ends with what the node last ran. Version 0.8.0
reads the unchanged record from another key.

**Regression.** The first version always appended the running text. A model that tested it also put back the applied file, which
0.7.0 then took for a superseded one, so it ran the edit and erased requests. The test is
`saved_record_lets_release_0_7_0_run_an_edited_file_and_the_applied_one`.

**Rejected.** Deleting `configuration` in the rollback would lose the applied settings of a node whose cluster file is read-only.

**Test.** `saved_record_ends_with_the_running_configuration_for_release_0_7_0`, and the finder's run with both releases. **Cost.** `configuration` has the record twice.
