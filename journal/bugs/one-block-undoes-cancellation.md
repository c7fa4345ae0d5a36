# One destroyed block of the only store undid a cancellation or delayed an expiry

**Found by** models that tested the salvage. Both were [stated limits](../damaged-files.md#two-limits-of-damage-to-the-only-store).

**Cause.** A cancelled request's row and the store's clock each had one copy. Without them, a salvage took an earlier row from
the write-ahead log, and the latest end time as the clock.

**Fix.** The table `backups` has a second copy of each cancelled or failed row, and of the metadata. It is in another page of
the same database and in the same commit, so it cannot belong to another store. A salvage finds it like any frame. It ignores the
checksums of the copied metadata, which is up to 1 s old. An erasure removes the row's copy.

**Wrong guess.** Two pages are not always in two blocks. Frames of the write-ahead log are not aligned, and the test destroyed both
copies in adjacent frames. Such a commit now writes the metadata's page between them.

**No fix** exists if both copies are destroyed, by the arguments for those limits.

**Tests.** `no_destroyed_block_of_the_only_store_undoes_a_cancellation`, `no_destroyed_block_of_the_only_store_delays_an_expiry`
and `deletion_of_a_cancelled_request_erases_the_backup_of_its_row`.

**Cost.** Store format 6 has one more table. A cancellation, and at most one commit each second, writes one more page, without
another sync. Each write of a row has one more lookup.
