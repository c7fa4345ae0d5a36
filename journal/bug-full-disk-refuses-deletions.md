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

**What stays open.** With `max_missing_nodes = 0`, every node must sync a request's tokens and its final state, and a disk
without a free block cannot. A larger reserve only delays that. Interrupting the running requests before the reserve ends
would keep reads and deletions working for longer, but a read in a new epoch and a tombstone need space too. That is not
implemented. The expected failure is `known_issue_group_without_failover_answers_beside_a_disk_that_stays_full`.

## Detailed rules

Space that deleted requests left inside the store counts for up to 128 of those 256 MiB. If another program fills a disk,
the store uses that space and 16 MiB that it has allocated in advance, and then releases the 8 MiB of `requests.reserve`.
Generation then pauses until 256 MiB are free, while reads and deletions work. If that reserve runs out too, as under a
quota, no group forms with that node until you free space.
