# One unreadable sector stopped the group

**Found by.** A model that tested the store.

**Symptom.** With `EIO` on one sector of a store or of `requests.tokens`, the node exited at each start.

**Cause.** The salvage, the check of the write-ahead log and the token log all returned the read error.

**Fix.** `EIO` and `EBADMSG` on a read count as damage. The salvage and the token log read such a block as zeros. Other
errors, such as a lack of descriptors, still quarantine nothing, because they can hit all nodes together.

**Tests.** `crates/requests/src/store/tests/disk_faults.rs`:
`only_an_unreadable_block_counts_as_damage_and_reads_as_zeros` tests the reader with a failing file. The whole path
needs a FUSE file system, with which it was run before and after the fix.

**Second attempt.** A model that tested this fix found that `EIO` for one second made the salvage read an intact log as
zeros, and then erase it. A file with an unreadable block now never counts as fully read, and is read again before the
first epoch, after at least 2 s. An unreadable first sector still ended each start, because SQLite reports it with
another code.

**Third attempt.** One retry was not enough. An older peer counted as new enough, since the file's own epoch counter was
in its unreadable part, and a kept file that became readable undid a deletion at the next start. A merge now needs two
intact peers, or the only one, to pass over such a file. Otherwise it fails for up to 60 s, and the file is then never
imported again. The file's age is saved beside it, since each restart had reset it. Damage that is found at the start
now also counts as a loss, so `failover` refuses that store. The tests are in `quarantine.rs`, and in
`unreadable_store_is_erased_beside_an_intact_one_and_kept_beside_an_empty_one`.

**The timeout was not final.** A model that tested the store restarted a peer after the 60 s. The file still counted as
unreadable in memory, so the next merge started a new timeout and overwrote the saved decision. That caused another
outage, or imported deleted requests. The timeout now clears that flag. The earlier test had restarted only the file's
own node. `later_merge_neither_waits_for_nor_imports_a_file_that_has_timed_out` failed before the fix.

**A kept file blocked `failover`.** The same model found that each start counted a kept file as a new loss, so `failover`
called a current store "empty or damaged". The state beside the file now records that a merge has completed, and a start
counts only files without that record. `kept_file_counts_as_a_loss_at_each_start_until_its_first_merge` failed before
the fix.

**Restored disks counted as current.** A model that tested the core restored all other disks from a backup. The merge took
any two stores that were not empty for current ones, and skipped the wait. Acknowledged requests got 404, and the kept file
undid a deletion at the next start. The merge now passes over such a file only beside two stores whose processes have run
since their last group, and whose epoch counter is as high as the file's. That merge then also erases the file. The cost is
the wait of 60 s if the other nodes have restarted too.

A model that tested this fix found two losses in its first version. A group from `failover` on restored disks had counted
as current, although it may lack writes. And a shortcut had skipped the wait if the others supplied each lost ID, although
their copies could be older. The shortcut is gone. It also found that the wait made a file stay for the retention, with deleted
text, beside seven current stores. The first merge now records whether an intact store was as new, and the file is then
erased after the wait. The tests are
`only_stores_that_stayed_open_count_as_current_for_a_salvaged_one` and
`unreadable_file_is_erased_at_once_beside_current_stores_and_after_the_timeout_beside_equally_new_ones`.

A model that tested the store then made a whole file unreadable, including its counter, beside current peers. The group
waited 60 s, and the file stayed with deleted text. Current stores now also supersede a file whose counter is unreadable.
The price: if a full group has served on restored disks, and a newer disk then returns with its counter unreadable in both
reads, its file is erased without the wait. The copy of the counter, below, ends that.

A model that tested that change found a regression. In a group of two members, one running peer counted as current,
although it had been paused during the latest group. So the only copy of five acknowledged requests was erased during a
transient read error. Two running peers are now required in a group of any size. So two members always wait up to 60 s,
and then keep a file whose counter is unreadable. The new case of two nodes in
`only_stores_that_stayed_open_count_as_current_for_a_salvaged_one` failed without that.

**A real file system.** The same model put ext4 on a faulty device. There, writing a part of an unreadable block fails too,
which the FUSE file system had not shown. So the last block of the log, of `requests.tokens` or of `kv-pages.index` could
never be erased, and the node never joined. `overwrite_blocks` repeats such a write with whole blocks. An unreadable
`authority-id` now counts as missing. The test is `unreadable_last_block_is_overwritten_whole`.

**A copy of the counter.** The last two faults of the counter had one cause: it was only in the unreadable file. Each merge
now also syncs it to `requests.epoch`, before the epoch's first write. That copy dates the file, so a newer one is waited for
and kept, and two members erase an equally new one after the wait. If the copy is missing or unreadable too, the merge always
waits, and then erases the file only beside two current stores. Two members still keep it then: their files are the same
whether or not the peer missed the latest group, so it may be the only copy. Only restoring the wait was rejected, since every
wholly unreadable store would stop a current group for 60 s. The cost is one sync of 16 bytes in each formation.
`newer_file_with_an_unreadable_epoch_counter_survives_a_merge_with_restored_stores` and
a test of the copy failed without the fix. Both simulate the read error. The next fix replaced that copy.

**Counters of diverged histories.** A model that tested operations restored all disks from a backup, and let them
serve until their epoch counter equalled that of a newer disk. That disk returned with `EIO` in one sector for 8 s. The group
served after 2.2 s, and the file was erased with 6 of 20 acknowledged requests. So the copy of the counter protected a newer
disk only until the restored group's counter caught up. These options were only compared with the code:

- Always waiting makes each permanent bad sector stop a healthy group for 60 s.
- Requiring that the running peers have merged with that member does not help: they did, with its restored disk.
- Requiring that they were in an epoch with the file's counter does not help: both histories have that counter.

`requests.epoch` now holds the epoch's random ID instead of its counter. Each process lists the epochs whose merge it has
completed, and the merge passes the lists of the intact stores to the damaged one. An unreadable file is superseded only if
its ID is listed. That also governs the erasure after the wait, or a read error of over 60 s would still erase the file.
The stores' epoch markers were rejected as the list: a backup of a running group has its epoch's marker, but not its later
writes.

With the reproduction script, the group now serves after 8.4 s with all 20 requests. With `EIO` for 70 s, it serves after 64 s
and keeps the file, whose 6 requests get 404, since the timeout is final. With a permanent bad sector beside two running
peers, it serves after 3 s.

The cost: restarted peers cannot be told from restored ones. If all have restarted, or `requests.epoch` is missing or
unreadable, the file now stays for the retention, where it was erased after the wait.
`known_issue_unreadable_file_is_erased_without_a_readable_epoch_id` shows the second case.

`unreadable_file_is_superseded_only_by_a_node_that_completed_its_latest_merge` failed without the comparison of IDs.
`restored_stores_do_not_report_the_epoch_of_a_salvaged_newer_one` and
`running_node_reports_each_merged_epoch_until_its_store_loses_data` failed without the lists.

**Open after that fix.** A model that tested it found two cases. No fix was attempted for either. The change stays, since
the loss that it ends was worse than the first case.

- A node with a kept file never counts as intact, and files are now kept more often. A later bad sector on another node
  then stops the group for 63 s instead of 2.3 s. So does an unreadable `requests.epoch`.
  `known_issue_store_beside_a_kept_file_is_intact_after_a_merge` shows the cause. A kept file of 0.4.0 also had 36 of 40
  deleted stop strings. Those of later formats had none.
- Nothing binds `requests.epoch` to its database. If only the newer database is moved back, `EIO` for 8 s still erases 6 of 20
  requests. `known_issue_epoch_file_of_another_database_supersedes_no_file` shows that.

**Later.** [One rule for damaged files](../damaged-files.md) replaced this handling of kept files, and its tests.
