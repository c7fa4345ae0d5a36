# A failed load of the standby copies was only logged

**Found by** a model that tested the verification of model files.

**Symptom.** With a flipped bit that only the standby copies read, the node served, `doctor` found no failure, and
`status` said that the group could "not yet" do without a node. No failover was possible.

**Cause.** The loader only logged its error.

**Fix.** The node's report carries the error. The status shows it as a warning, and `doctor` fails.

**Cost.** None.

**Test.** `failed_load_of_standby_copies_fails_the_check_and_is_in_the_status` in
`crates/caldera/tests/operations/doctor.rs`. It scripts the report, since a real flip needs a loop device.

It failed without the warning, and without the check of `doctor`. It does not cover the loader, so
`model_file_that_changes_before_the_standby_copies_load_is_reported` overwrites the file of a real node. That test failed
when the loader only logged its error.
