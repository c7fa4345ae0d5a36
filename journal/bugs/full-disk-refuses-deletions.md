# A disk that another program kept full stopped deletions and running requests

**Found by.** Models that tested the store and read its code.

**Symptom.** The other program took the released reserve at once. About 40 epochs ended in 20 s, and `DELETE` got 503.
Separately, a store that had grown to the limit kept refusing requests after they had expired, since its file never
shrinks.

**Cause.** The store gave its space back to the file system: the reserve by design, and the write-ahead log at each
truncation. The check for a nearly full disk ignored SQLite's free pages.

**Fix.** On Linux, 8 MiB for the log and 8 MiB after the database's end are allocated in advance. On a nearly full disk,
the log is overwritten instead of truncated: first a header with a new salt, then a sync, then zeros. Free pages count
as free space, for up to half of the minimum.

**Rejected designs, cost and limits.** Zeroing frames before the header could let a crash replay a prefix of older
pages. Shrinking the file needs a copy of the store. Every member must sync, so a group still stops once running
requests have used the 8 MiB and all free pages, or if the file system needs space for an overwrite.

**Tests.** `crates/requests/src/store/tests/disk_faults.rs`:
`deletion_on_a_nearly_full_disk_releases_no_space_and_survives_a_crash` and `free_pages_count_as_free_disk_space`.

**Second attempt.** A model that tested this fix found that a clean stop removed the log with its space. On a nearly
full disk it now stays (`clean_stop_on_a_nearly_full_disk_keeps_the_space_of_the_log`).

**Later.** [An earlier pause](one-disk-stops-group.md) replaced the rules for a quota and a restart.
