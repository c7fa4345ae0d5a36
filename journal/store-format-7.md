# Store format 7

## Problem

Format 6 held 1.5 million requests, but much of its work read all of them. Three nodes on 4 cores of a busy machine, with
513 prompt tokens and a cached page for each request, gave these figures in version 0.8.0:

| Saved requests | 15,000 | 150,000 | 1,500,000 | Cause |
|---|---|---|---|---|
| Restart, s | 0.7 | 3.6 | 32 | The start verified every page, and derived its index from every row |
| First listing of an epoch, s | 0.9 | 7.2 | 59 | The leader read every body into a directory |
| Leader's memory after it, MiB | 97 | 240 | 1,432 | About 670 bytes for each request |
| Longest submission while 1,040 expire, s | 0.31 | 0.47 | 5.0 | The search decoded every row of each due bucket |
| Expiries/s of a backlog | 442 | 497 | 511 | See [below](#expiry) |
| Gap at the leader's death, s | 0.07 | 0.5 | 4.5 | Complete cache inventories, and one row read for each cached request |
| Outage for an empty node, s | 3.2 | 3.5 | 34 | The merge waits for its image |

An agent's turn of 50,000 tokens, 200 of them new, also grew each store by 106 KiB. A consensus library would have kept
every one of these scans, and lacks two promises: that one disk suffices, and that an emptied node loses nothing.

## The format

| Part | Where | State |
|---|---|---|
| Index and digests | The tables `indexes` and `index_log`; `store/index/keys.rs` has its keys | Built |
| Page checksums | The file `requests.checksums`, from 32 MiB on | Built |
| Objects | A row with `Phase::Object`, and one value in `chunks` | Built |
| Attachments | A field of the body | Built |
| History ID, final expiry | Fields of the metadata and of a state | Designed |
| Keys of deleted calls | Objects of the kind `DeletedKey` | Built, as [described](bugs/nginx-saves-call-twice.md) |
| Shared blocks | Values in `chunks`, and references in `indexes` | Designed |

Two rules keep later changes cheap. A new field has a default and rewrites no record. Everything else is derived: a start
builds the whole index again if `INDEX_VERSION` differs, so a new kind of entry needs no migration of its own.

### The index

One ordered map has the bucket digests, the IDs of the rows that a start needs, usage totals, disk shares, end times and
listing terms. A listing intersects the terms of its conditions, newest first for each owner, and reads only the bodies of
its matches. The leader corrects the page by the requests in its memory, whose writes may be unconfirmed.

- **Listings in the index** would avoid the bodies, but repeat client text outside the frames that a salvage can erase.
- **New fields in each row** would make the migration rewrite every row, and a row has room for no labels.
- **A term for each label** lets one request with 5,000 tiny labels write 5,000 pages. Beyond 17 labels, a request gets
  one common term instead, which every search by label also scans.
- **The first keys were too large.** An upgraded store of format 1 grew 1.515 times, against the documented 1.5. Orders
  now omit their leading bytes, and a request without a key name has one term instead of two.

The hash of a label must not outlast its deletion. A batch of 256 tombstones can touch 5,000 pages of terms, which exceeds
the disk reserve. So terms are removed with the parts, in bounded transactions, and an entry lists the remaining ones.

**Writing each entry at once was too slow.** The guess was that a commit's sync hides three more pages for each submission. But 64 clients lost a
fifth of their rate, and each node wrote 45% more. A commit now appends its changes to `index_log`, and keeps them in memory.
They move to `indexes` at 1,024 terms, at 512 KiB, or with an erasure, since the log has hashes of labels too.

### Page checksums

SQLite trusts its pages, so one flipped bit in the free list can overwrite an intact record. Format 6 learned a checksum of
each page from the verification at start, which therefore could not simply be skipped.

| Option | Why not |
|---|---|
| Verify in the background, without saved checksums | A write during that time could spread damage |
| A checksum inside each page | It needs a copy of the whole file to migrate, and accepts a stale page |
| A table of checksums | Writing it changes pages |
| An append-only file | It keeps checksums of pages with deleted text |
| **A file that each checkpoint overwrites in place** | Chosen. It takes 1 MiB for each GiB, and one more sync for each checkpoint |

The file is a cache: if it is missing, torn or outdated, the start verifies everything, as before. Binding it to the database
alone is not enough, since a backup of a running node can pair both with a later log. So each commit has an ID and that of
its predecessor, and both files must name a commit of the log or its base. That also covers a crash during a checkpoint.

Since every read is now verified, a missing row or lookup key no longer costs a scan of its bucket. What is lost: a bit
that flips in SQLite's cache of 2 MiB could hide a row, which the scan had found. And a large store with damage in a page that
nobody reads now counts as current until the scrub arrives there, which takes 2 minutes for 3.4 GiB.

### Migration

One transaction creates the table and sets the version, since 0.8.0 would take an unknown table for damage and salvage the
store. Before it, the file is unchanged, and a test of the free space can still refuse. After it, 0.8.0 refuses the store.
The build changes no record, and is complete only with its last commit, so an interrupted one starts again. It sorts a million
keys at a time: in the order of the IDs, each key would dirty a page of its own.

### Objects

Files, batches, holds and audit events are one kind of record: an immutable body, four counters that join by maximum, and a
stage that joins by maximum. The stages are provisional, rejected, confirmed, expired and deleted. The first write is
provisional for the reason that a request's is: no deletion could reach an object that only an absent node has.

The plan was to make `Update::state` an enum of both kinds. That would have changed about 100 lines of fault tests, and every
rule about requests would have needed a case for objects. An object travels in `Phase::Object` instead, as a marker does, and
`RecordState` selects the join. Code for requests sees a record without a body, and the few steps that move content ask
`has_content`. Digests, merges, images, catch-up, salvage and erasure then needed no path of their own.

The leader keeps no object in memory. A read waits for an empty write if a change of objects is unconfirmed.
Still missing: `caldera store import` drops objects, they count in no disk share, and a hold must wait for a full epoch.

### Designed, and not built

**History.** The metadata gets `history_id` and `earlier_history_ids`, which the commit that completes a merge writes. Its frame
must stay below 960 bytes. Epoch markers are never pruned, since bundles will name them. Final expiry is a phase `Expiring`
with content, and then a tombstone. The index lists it as active, so that a formation finds it. A held request must leave the
entries of end times, or it would fill every batch.

**Shared blocks.** They stay below `write_body` and `read_body`, so no join, digest or message changes. A body replaces its prompt,
presentation and pixels by lists of block IDs, in new fields. A block has about 4,000 bytes, and its ID is a hash of the cache
scope, the earlier blocks and its bytes. Each is one value in `chunks` under its ID and a reserved first index. The index has an entry
(block, request), and an erasure removes a block with its last entry. A listing then reads no prompt. Salvage, `copy_content`
and the erasure of quarantined files find text by request ID, so each must follow those lists. Existing bodies stay whole.

**Cache inventories.** Each store numbers its erasures in a new kind of entry, and a KV cache saves the last number that it
has applied. **Merges** still list whole buckets, of 1,500 rows at 1.5 million requests; 64 digests below each are another kind of entry.

## Expiry

The search is now a range of the index, and the next batch starts when the last is erased. **That alone gained nothing** at 150,000
requests (see below): the search and the timer of 250 ms were the wrong guesses. A profile showed half of the store's thread in
the token log, which each write of a tombstone read whole. A commit now reads it once.

These are three alternating runs on a backlog of 64,000, on the machine of the [measurements](#measurements):

| | Expiries/s | Longest submission, s | Longest gap of a stream, s |
|---|---|---|---|
| 0.8.0 | 505–575 | 0.79–0.99 | 0.27–0.41 |
| **Batches of 256** | 1,475–1,649 | 0.18–0.23 | 0.09–0.11 |
| Batches of 64 | 1,004–1,082 | 0.08–0.10 | 0.01 |

Batches of 64 lose a third of the rate, so 256 stays. A page cache of 8 MiB instead of 2 changed nothing, in one run on a busy machine.
The aim of 10,000 a second is missed.

Each expiry still loads its body on the leader, takes two writes of its own, and reads its body on every store to find its terms. Each batch
empties the write-ahead log. Final expiry replaces both writes, so one write for a whole batch belongs to that change.

## Measurements

Three nodes with 150,000 requests as above, on one AMD EPYC machine with 32 cores and one disk. The ranges cover three
alternating runs of each version. The second had neither `index_log` nor the change of the token log.

| | 0.8.0 | With the index |
|---|---|---|
| Restart, s | 3.0 | 0.8–0.9 |
| First listing, s | 4.9–5.4 | 0.002 |
| Leader's memory after it, MiB | 209 | 120 |
| Gap at the leader's death, s | 0.50–0.59 | 0.47–0.51 |
| Expiries/s | 537–560 | 487–547 |
| Submissions/s of 64 clients | 1,160–1,177 | 838–1,009 |
| Store, MiB | 349 | 384 |

The first start after the upgrade took 12 s.

**Submissions are still slower than in 0.8.0.** With `index_log` and 64,000 requests, three alternating runs gave:

| | 0.8.0 | Format 7 |
|---|---|---|
| Submissions/s of 64 clients | 1,335–1,410 | 1,104–1,167 |
| Written by a node for each, KiB | 416–440 | 460–481 |
| The leader's store thread for each, ms | 0.41–0.42 | 0.51–0.53 |
| Median acknowledgement of one client, ms | 4.0–4.2 | 4.7–4.8 |
| The leader's store thread for each of those, ms | 1.2 | 1.8–1.9 |

The log cut the additional bytes from 45% to 7%, but the loss only from 21% to 16%. So the store thread's time for each commit is the next suspect:
the log's page, and the writes and the sync of the page checksums. Neither was profiled. The second build also had changes outside the store.

For 1.49 million requests, a script copied 53,000 real ones of 65 prompt tokens with new IDs, orders and labels, in format 6. Only the originals
had cached pages. Three nodes shared 3 cores of a busy machine, with their stores in memory. These are single runs, and the new version was a
development build.

| | 0.8.0 | Format 7 |
|---|---|---|
| Restart, s | 32 | 0.6–0.8 |
| First and second listing, s | 53 and 1.8 | 0.007 and 0.006 |
| Leader's memory after them, MiB | 969 | 98 |
| 20 concurrent listings, s | 16 | 0.03 |
| Deletion of 640 by label, s | 4.9 | 2.3 |
| Store, MiB | 1,840 | 2,179 |

The three migrations took 137 s together. One of them followed a `SIGKILL` during its build, and first removed the entries of that attempt.

## What still grows with the store

- The gap at a failover, by the cache inventories, and a merge's lists of buckets.
- An image for an empty node, and the outage while a full group waits for it.
- A deletion by owner, which reads every tombstone until expiry is final.
- A listing of all requests, which now reads each body every time instead of once for each epoch.
- A start without usable page checksums. A power failure while that file is written causes one.
