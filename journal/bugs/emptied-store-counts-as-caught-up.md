# A store that was reopened empty counted as caught up

**Found by.** Models that tested the store and the operator's procedures.

**Symptom.** A node's writes failed, and its data directory became empty while its process ran. It formed a group with a
stale node, which answered 404 for an acknowledged request. A node whose directory was removed or moved without an error
confirmed writes to unlinked files.

**Cause.** Only a failed check cleared `is_caught_up`. After any other error, the worker reopened whatever was at the
path.

**Fix.** The worker keeps the digest of its last commit and of any later attempt, and a reopened store with another
digest is corrupt. After each batch with a write, it compares the inodes at both paths with those that it opened. A
failed quarantine also reports the corruption.

**Rejected designs, cost and limits.** Clearing the flag at every error would stop a reduced group after one full disk.
A random store ID would not detect an older copy of the same store. Each batch with a write costs two `stat` calls.

**Tests.** `crates/requests/src/store/tests/disk_faults.rs`: `store_that_is_reopened_with_other_content_reports_a_loss`
and `write_to_removed_files_is_not_confirmed`.

**Second attempt.** A model that tested this fix found that the node checkpointed its intact log into a removed
database, and that `cp` over the files keeps their inodes. The log of a removed database now stays, and each sync of the
log reads its header back (`log_of_a_removed_database_is_salvaged`,
`write_to_a_log_that_was_overwritten_with_an_older_one_is_not_confirmed`).
