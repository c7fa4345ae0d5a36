# One full or bad disk stopped reads and deletions

**Found by.** Three models that tested the store and its documented limits.

| Trigger | Cause | Fix |
|---|---|---|
| A quota, or a restart on a full disk | The pause of generation needed a flag in memory and a low `statvfs`. It also began only when the store had used all its own blocks | Each process derives the pause from its files, and it begins while 4 MiB of them are left |
| One large submission at a quota | `statvfs` shows no quota, so it reached the other stores, and no merge could complete | After each 2 MiB of submissions, every node first tries to allocate twice the submission and 16 MiB |
| Concurrent submissions that each fit in the rest of a quota, found by reading | No check counted those that had passed theirs and were not yet written | The leader sends their size with each check, and the allocation includes it |
| A write-ahead log that cannot grow | The retry of a write appended to the same log | The retry first checkpoints it |
| A power failure with less free space than the store's size | A torn commit looks like damage, whose only repair was a copy of the store | Only the log's last frames move to a quarantined file. The salvage joins them with the records in the store |
| An unwritable sector | Each checkpoint or erasure failed, and with it each formation | Three failures beside a successful write to a new file rebuild the store. An erasure finds such blocks by bisection and skips up to 32. The token log gets new files once the store has its runs |
| An interrupted image | It kept its space while the node copied records | Each `BeginEpoch` erases it |

The scan of the log also accepted a frame whose salt had several flipped bits, although SQLite drops every commit from there on.
That now counts as damage.

**Tests.** `reserve.rs`, `torn_commits.rs` and `write_faults.rs` in `crates/requests/src/store/tests`, and the tests of a full disk and a
quota in `crates/caldera/tests/data_directories.rs`. A single node on a FUSE disk also lost power in 270 commits, and kept a random part of
their sectors. 173 starts salvaged a torn commit, and none rebuilt the store. All 8,227 requests and 885 deletions held.

**Wrong guesses.** Dropping a torn last commit needs no space, but would silently lose a confirmed one that was damaged later. The first
salvage of the last frames lost a cancellation whose tokens were destroyed, since the earlier state was only in the store. An existing
test showed that. A restart at a quota released the log's blocks before it had noticed the quota.

A model that tested the repair in place found two faults. Damage early in the log set the clock back, which delayed every expiry. The
store now takes the latest clock of the moved commits. And a full disk without its reserve had no block for those commits, so the start now
borrows the blocks after the database's end, and returns all but 1 MiB. It also found that a start on a full disk after a clean stop left the new log
without blocks, so deletions failed. That log now takes the reserve's at once.

**Cost.** At a quota, or with under 32 MiB free, running requests pause after 4 MiB instead of about 16 MiB. An unwritable block keeps
its bytes on the disk after its file is unlinked, which the log reports. The check of the free space carries both sizes in protocol 8, which takes a pass over the leader's requests. Its
allocation was not timed. No format changed.

## What stays open

With `max_missing_nodes = 0`, a disk that takes no write at all stops the group, as a lost machine does. So does a catch-up that exceeds
what its disk can hold.

**For deletions, no fix is possible.** That setting promises that any one disk of the last group restores every confirmed write. If a
deletion were confirmed without that disk, and the other disks were lost, the request would return. Leaving the disk out is a reduced
group, which `max_missing_nodes = 1` and `caldera failover` already permit.

**For reads, a fix needs a group that serves without any write.** A formation saves its epoch counter and the merge on every member. The first read
of a request in an epoch writes its state again, so that an unconfirmed state on an absent disk cannot replace what a client has seen.
No argument excludes such a group.

**Attempt.** A prototype took 63 lines. After a failed `BeginEpoch`, a store answers only reads for 10 s, and then ends the epoch to try again. If a member of a full
epoch reports that, the leader skips the repairs and all writes. It answers a `GET` of a request whose bucket has the same digest on every member, and every other
call with 503. One run each, on nodes of which one had a file size limit of 0:

| Check | Result |
|---|---|
| `GET` of a completed request, once a second for 24 s | 200 after the first second. The expected failure below passed |
| Its stream, the listing, and `GET` of a running request | 503 |
| The disk takes writes again | Submissions got 503 for another 6 s, in 5 of which `/health` passed |
| A retention of 4 s | The request was still readable at the end of the run, after 14 s. Such an epoch expires nothing, and postpones the healthy node's local expiry to its end |
| Three nodes with `max_missing_nodes = 1` | The group left that node out, as before |

So such reads are possible, but the prototype was rejected: it serves requests beyond their retention, and reports a group as healthy that refuses every
submission. By reading, it also shows a state that every member has and whose second write is missing, such as an unconfirmed completion, and it ignores several
groups. The enumeration of fault sequences has no such epoch. A fix needs all of these, and a comparison of records instead of buckets.
The expected failure is `known_issue_group_without_failover_answers_reads_beside_a_disk_that_takes_no_write`.

**A torn commit, a full disk and a program that keeps writing.** The repair needs two new files, so the start releases its own blocks, and that program can
take them first. A single node on ext4 was killed 12 times beside a process that allocated every free block, 8 times with a damaged frame
header. In those 8, it exited with "the disk of the request store is full" 4 times, and answered 503 once. It served in the other 7 cases, and in all 12 without that process.
No data is at risk, since the log changes only after its copy is synced: with free space, the node started each time, with all 60 requests and 12 deletions.
A fix would write both files into blocks that the store never releases, and was not attempted. The tests are
`start_without_free_blocks_leaves_a_damaged_commit_for_the_next_start` and `known_issue_store_with_a_damaged_commit_opens_without_free_blocks`.

## Detailed rules

Space that deleted requests left inside the store counts for up to 128 of the 256 MiB. The store allocates 8 MiB for its log and 8 MiB after
its database in advance. If it cannot renew those, because of a quota or with under 32 MiB free, new requests are refused. Generation pauses
once less than 4 MiB of either is left, or when a write fails. A failed write also releases the 8 MiB of `requests.reserve`. Both end within
a second when 256 MiB are free and 32 MiB can be allocated. At a quota, 64 MiB of free pages in the store also suffice, unless a write has failed.
