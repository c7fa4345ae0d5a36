# The token log lost delivered tokens, and kept deleted ones

**Found by.** Two models that tested the store.

**Symptom.** After two failed writes, a crash and a change of the model, a replay had 67 of 125 delivered tokens. After
`rm requests.*` on running nodes, the disks had 2 of 150. A log that was restored under a running node kept the tokens of
a deleted request.

**Cause.** The store skips a write that follows a gap, and the log then erased runs as if that write were saved. The
segments were opened once, so later syncs went to unlinked files.

**Fix.** A write erases runs only if the committed row has its tokens. Before each write, the log compares each segment's
inode, size and last checksum with the file at its path. A deletion also verifies that the remainder is zero. After any
difference, it opens the file again and rewrites all unsaved runs from memory. Modification times were rejected, since
`cp` can fall within their granularity.

**Tests.** `crates/requests/src/store/tests/token_log.rs`: `write_after_a_failed_save_erases_no_run_that_the_store_lacks`,
`next_sync_restores_a_log_that_was_removed_or_replaced` and `deletion_erases_a_log_that_was_restored_under_the_process`.

**Cost.** Seven system calls before each sync of the log, one row lookup for each saved update, and a read of both
segments for each deletion.

**Later tests.** `sync_of_a_deletion_shares_no_file_description_with_appends` and `failed_commit_after_a_repeated_salvage_loses_no_logged_token`
cover two fixes that were made by reading. The second showed that a failed commit of the replay also rebuilt an intact store, since the
salvage's commit was not among the expected digests. It now is.
