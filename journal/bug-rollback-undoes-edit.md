# A rollback undid an edit of the cluster file

**Found by** a model that tested the operator's tools. `apply` set a retention of 5 s, and an edit of every node's file removed it.
After the manual's rollback, 0.7.0 ran the applied value again, and erased all requests.

**Cause.** Release 0.7.0 runs the last text of its record whenever the file is one that the record lists. An edit does not change the record.

**Fix.** On disk, the record ends with what the node last ran. Version 0.8.0 removes that text when it loads the file, so the record that nodes share is unchanged.

**Rejected.** Deleting `configuration` in the rollback would lose the applied settings of a node whose cluster file is read-only.

**Test.** `saved_record_ends_with_the_running_configuration_for_release_0_7_0`, and the finder's run with both releases. **Cost.** One more field in `configuration`.
