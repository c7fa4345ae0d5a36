# Damaged files need no proof

**Problem.** A quarantined store file may hold the only copy of a request, or the text of a deleted one. Version 0.6.0
erased it if another store was proven as new, and otherwise kept it where no deletion reached it. The proof was
[revised repeatedly](bugs/unreadable-sector-stops-group.md), and four known issues remained: a transient read error lost
requests if the database had moved without `requests.epoch`, kept files retained deleted text in two cases, and a kept
file made the next bad sector stop the group for 60 s.

**Decision.** Inference may decide whether to wait, but never whether to erase.

- A merge erases the file only if the store has each of its records.
- A thread of its own reads the unreadable blocks every second, since a failing read can take seconds. When one becomes
  readable, the store thread repeats the salvage. If that changes the store, the epoch ends, and the next merge spreads it.
- Nothing erases the file until a read that began after 60 s has failed. Deletions get 503 until then.
- Afterwards each deletion erases the files of all members before it lists its matches, because a hidden record may match.
  So does the tombstone of a deletion that the node missed, which saves `is_erasure_due` within the 60 s. An expiry
  [overwrites only its own frames](bugs/expiry-erases-retained-request.md).
- A group serves within the 60 s only beside two current stores. A node with a kept file counts after its merge.

A file that 0.6.0 marked with `skips_salvage` is never imported, since deletions have bypassed it. If a file is erased
before its first merge, the empty `requests.incomplete` takes over its role as evidence of a loss.

**Costs.** A sector that recovers after 60 s and after a deletion is lost. A bug in the salvage becomes irreversible
sooner. A permanent bad sector refuses deletions for 60 s, which 0.6.0 did not beside current peers.

**Changed from the plan.** The plan overwrote every copied frame right after the salvage, as 0.6.0 did. That breaks the
60 s rule: if the middle of a request's tokens is unreadable, the store gets the body and the first tokens, and the second
salvage needs the body and the last tokens again. So only the frames of deleted requests are overwritten. The others
duplicate text that the store on the same disk has. `recovered_block_completes_a_record_that_was_copied_in_part` covers it.

**Found on the way.** An erasure also removed any image that was being received, which was harmless only while erasures
followed merges. Reopening a store after an error repeated each salvage, and would have taken recovered records for
a foreign change.

**Runs.** Three nodes, one on a FUSE file system with `EIO`, and 20 requests. "Restored" means that the group runs on a
backup without them, and that only the newer database returns.

| Fault | Serves after | Result |
|---|---|---|
| One sector, permanently | 0.4 s | 20 requests. A deletion succeeded after 60.3 s, and left its text in no file |
| Restored, one sector for 8 s | 0.4 s | 13 requests, and 20 after 8.6 s |
| Restored, one sector for 70 s | 0.4 s | 13 requests, and 20 after 71.2 s |
| Restored, the whole file for 8 s | 0.3 s | No request, and 20 after 8.3 s |
| Restored and all restarted, one sector for 8 s | 8.6 s | 20 requests |

## An unreadable state

An unreadable `.partial` counted as empty, so the file was imported, and the next save overwrote `skips_salvage`. It now counts as
an unreadable block of its file: it is retried, nothing overwrites it, and the 60 s rule applies. Meanwhile the file is imported
only if its header has format 5 or later, which 0.6.0 cannot have marked. Waiting at the start would have needed a guess after
60 s. The cost is that a restart forgets the age and a due erasure while the state is unreadable, which
[a later fix](bugs/unreadable-state-forgets-erasure.md) ended.

Of the same kind, `files.rs` took a failed `stat` for an absent file, which could separate a database from its write-ahead log.

## Two limits of damage to the only store

Both now need the loss of [two copies](bugs/one-block-undoes-cancellation.md).

**The clock.** A store that was idle for a second and one that was idle for a day differ only in the clock. Without it, the
latest end time is the only lower bound, and any higher guess can erase a request early. The wall clock can jump, and a copy
in another file may belong to another database. So expiry is late.

**The latest state.** If the row of a cancellation is destroyed and the write-ahead log has an earlier one, the request
runs again. The same bytes result if the destroyed row only raised the release limit, and that request must continue.
A checkpoint after each cancellation would remove the earlier row, but the same damage would then lose the whole request,
and so would damage to its last tokens, which are now generated again. A second copy of the row only makes the case
rarer, and any second node is such a copy. The expected failure is
`known_issue_cancellation_survives_the_loss_of_both_copies_in_the_only_store`.

## The disk reserve

`requests.reserve` counted as allocated if it existed, although a kill or an error during `fallocate` leaves it empty or
twice as large, and a copy can leave it sparse. Each check of the free space now compares its size and its blocks. The
log's preallocation had the same fault: it counted as done after a failure, and after the read of an image had truncated
the log.
