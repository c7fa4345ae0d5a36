# Stored types and flipped bits

## Problem

Format 2 saved internal structs by position, and reported a value that did not decode as corrupt. One new sampling
parameter would have made every old record corrupt, and the salvage would then have dropped it and zeroed the file.

Only values had checksums. SQLite's keys, indexes, page headers and schema have none, and it takes a damaged frame of the
write-ahead log for the log's end. One flipped bit gave 404 for an intact request, a second request for one idempotency key, a
deleted request that returned, or the loss of all 300 requests of the only store.

## Options

| Option | Result |
|---|---|
| Checksums on every page, in a VFS shim | Not built. It needs about 200 lines of `unsafe` callbacks, and only detects: a salvage through SQL still loses everything below a damaged interior page or header |
| An append-only log of our own | Not built. Deletion would need compaction, and the index would live in memory |
| All indexes in memory | Not built. About 100 bytes for each saved request, and memory would grow with the retention |
| **Frames that a scan finds, and digests for negative answers** | Chosen |

**Frames.** A value is split into parts that fit in one page, so it never uses an overflow chain. The key column precedes the
data column in the cell, so the scan reads it from the bytes before the marker, and a tombstone grew by only 2 bytes. The
scan also finds old and uncommitted rows in the log. That is safe only because records are a lattice, and because deletion truncates the log.

The first design accepted the loss of the record that held the flip. But a lost tombstone lets a deleted request return from
an older disk, and trying each bit of a frame takes 20 lines and at most 32,000 checksums. So single flips are corrected.

**Negative answers.** A row that is found proves itself by its checksum. For one that is not found, the store reads its bucket and
compares the digest that the merge already needed. The idempotency index became a table with the same kind of digest. The SQL
indexes of running and ended requests were removed: a set of IDs and the earliest end time of each bucket replace them in memory.
At a start the digests come from the file itself, so the metadata has a checksum of all IDs.

**The log.** `wal.rs` repeats SQLite's checksum walk before SQLite opens the file. An invalid frame that a commit frame follows is
damage. A commit that was cut off by a kill or a full disk has no commit frame, and causes no rebuild; that matters, because a rebuild on a full
disk would fail. Connections no longer checkpoint when they close after an error.

**The whole file is read at a start.** A flipped number in the list of free pages makes a later write overwrite a page that is in use, and only
`quick_check` finds that in time.

**Types.** `serde(remote)` definitions in the store name every saved field. The compiler rejects a new field until it is listed
there, and no value is converted or copied. Formats 1 and 2 are decoded by frozen types and encoded again by name, so a new field never
touches the migration. The migration is the salvage: the old file is renamed, copied, and erased after the next merge, so a crash only repeats it.

## Results

With 3,000 random flips each in the only store, stopped and running, no record was lost. With 1,000 in one of three stores no answer changed, and 55 ended an epoch.

Names cost space. For 100,000 requests of 64 + 8 tokens, medians of 3 formations in ms; format 2's are from an earlier run on another machine of the same size:

| Format | Store, MB | A follower lacks 5,000 | Lacks 50,000 | Has 100,000 expired ones | Seven lack 50,000 |
|---|---|---|---|---|---|
| 2 | 72 | 580 | 517 | 650 | 807 |
| 3 with full names | 146 | 1,092 | 1,132 | 1,041 | 1,096 |
| **3 with short names for the common fields** | 107 | 823 | 661 | 932 | 1,074 |

The rest is probably the frames' longer keys, the usage account in each row, and new fields; it was not broken down.

## What went wrong

- Random damage to an old store found, at seed 4236, a value with a valid checksum that did not decode, so the node refused to start. The type of an old value
  comes from a column without a checksum. The migration now tries the other type, and 40,000 seeds pass.
- `BEGIN IMMEDIATE; COMMIT` was meant to detect a header that makes the database read-only (byte 18). SQLite accepts it on such a
  database. The test of all 100 header bytes found that, and the check is now a `DELETE` that matches no row.
- The old damage test accepted a missing record, so it passed when nothing was salvaged. The new tests expect every record after a flip, and
  after overwritten bytes they allow the loss only of a record whose ID is in the same page.
- A quarantine renames two files. A crash in between left the log under the new name and the database under the old one, which silently
  lost the log's commits. The next start now completes the rename.

## Detailed rules

If the only copy of a request's latest state is destroyed, the request returns to its last readable state, so a cancelled
one can run again. If the only store's clock is destroyed, expiry is late by the time since its latest request ended.

The next group erases the quarantined file if the store has each of its records. Otherwise the next deletion
erases it, even one that matches nothing or that the node learns as it catches up, or else the end of `request_retention_s`.
To keep such a file for recovery, copy it before the node rejoins.

An unreadable sector is read again while its file exists. Each success repeats the copy, for which calls wait. Recovered
records end the epoch, and the next group has them. For the first 60 s of that node's uptime:

- Nothing erases the file. Deletions get 503, and a request that expires stays in the file until then.
- A group serves only if two members have kept running with intact stores since a group that lacked no writes. If their
  disks were restored from a backup, a request that only the sector holds gets 404 until it is readable.

If a node has running requests and an unreadable sector in the used part of its token log, its start waits up to 60 s for
that sector. Tokens that no node can read are then generated again.
