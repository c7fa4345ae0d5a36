# The request store

## Problem

An acknowledged request must survive the loss of all disks but one. Formation must stay fast with 100,000 stored requests,
and disk work must stay away from the spinning compute threads.

## Decisions

**Write to all, merge at formation.** An epoch needs every node, so a quorum would add no availability. Followers have no
logic of their own: the leader sends store commands, also to itself, and answers every client call. Reads from the local
replica were considered and rejected, because a follower cannot tell a confirmed final state from one that only it has synced.

**Records are a lattice, not last-writer-wins.** The first plan let the highest (epoch counter, sequence) win. Counters
are reused when the only surviving disk is old: a cancellation confirmed at counter 2 then loses to `running` at counter 10
from a disk that returns later. A final state now wins over a resumable one whatever the versions
(`final_state_wins_over_a_higher_counter_from_another_history`).

**Stores exchange ages, not times.** With one group clock (the maximum of all disks), a disk from a group that ran for longer
would expire every recent request at once. Each store has its own clock and stamps a merged record with its clock minus the age.

**Tokens in progress go to memory often and to disk rarely.** Saving to disk alone forces a choice between frequent syncs
and regenerating seconds of tokens when the leader dies. The leader sends new tokens to all nodes every 250 ms, and they
write them only if the epoch ends. All nodes write together every 10 s. The effect on step time was not measured separately.

**Bucket digests.** Each store keeps, for 1,024 ID ranges, the XOR of the hashes of its (ID, state, token count) summaries.
They are computed by a scan at start and then kept current, so they add no page to a commit. Full lists were not built; at
about 25 bytes a record they would be 17 MB for each formation.

8 nodes in one process, one disk, 32-core EPYC with a load average of 22 to 31 from other jobs, test profile, 100,000 requests:

| Case | First format (padded chunks, 1 KiB pages) | Final format | Bytes exchanged |
|---|---|---|---|
| Store size | 288 MB | 73 MB | |
| Empty stores | 5, 25, 6 ms | 21, 12, 14 ms | 7 KB |
| Equal stores | 5, 7, 7 ms | 10, 7, 8 ms | 135 KB |
| 16 records differ | 94, 19, 16 ms | 19, 20, 20 ms | 222 KB |
| Opening a store | 78, 105, 105 ms | 78, 87, 80 ms | |
| One empty disk | 6.6 s | 3.7 s | 46 MB |

**An empty disk gets the file.** Records missed the target of 1 s. Overlapping their rounds (list, read, write, sync) was not
built: the target would still do a lookup and three indexed inserts for each record, with 10 us to spend. Instead the source's
database file is sent in parts of 1 MiB, verified and renamed into place. The ordinary merge then starts again, so the copy
needs no argument of its own: it looks like a disk that returned, which the schedules cover. Any failure falls back to records.
The checksums are verified although that takes time, or replacing disks one by one would spread one disk's damage to all.

| 100,000 requests, 8-core EPYC virtual machine, release build, 3 runs | Records | File |
|---|---|---|
| 8 nodes in one process, one disk to fill | 4.0-4.2 s | 0.50-0.53 s |
| 8 processes with TLS, one disk to fill | 5.3-5.4 s (0.1.0) | 0.70-0.80 s |
| 8 processes, seven disks to fill, all on one device | not run | 1.02-1.24 s |

**A stale disk gets the file too.** It still got records: 2.5 s for 50,000, and 13 s for a disk whose 100,000 requests had
all expired, since each round of deletions also truncates the WAL. Replacing its file outright was rejected, because it may hold
the only copy of a record or tombstone. So the target joins its store into the image before the rename, and the copy is again
just a write. Catching up in the background was rejected too: a node must not answer before it has caught up.

Digests cannot tell how much a store lacks, since all 1,024 differ from about 7,000 records on. The first round of 32 listed buckets
is a random sample, and gives that count for every pair of ranks without a new message. A rule by the share of records alone
would send gigabytes of long prompts to repair 3% of them, so the rule compares bytes: a record costs its size plus 20 KB, which is
the 130 us of a deletion at an image's speed.

Medians in ms of 3 to 8 runs of `tests/faults/measure_formation.py`, each column with the changes before it. The same binary
varied by up to 400 ms from one minute to the next on this virtual machine, so only the larger differences count.

| Case | 0.2.0 | Image and join; targets verify | The source verifies | Fixed allocator thresholds | One scan opens and joins | LZ4 |
|---|---|---|---|---|---|---|
| A follower is empty | 589 | 677 | 540 | 377 | 381 | 480 |
| Seven are empty | 1,151 | 1,323 | 857 | 898-1,238 | 1,053-1,222 | 740 |
| A follower lacks 50,000 | 2,495 | 391 | 733 | 508 | | 679 |
| A follower has 100,000 expired ones | 13,161 | 618 | 1,062 | 749-878 | 618-659 | 605-1,037 |
| Seven lack 50,000 | 4,364 | 1,549 | 1,225 | 1,114-1,212 | 1,163-1,438 | 932-1,080 |
| A follower has 50,000 of another group | 6,304 | 3,879 | 3,322 | 3,499 | | 3,492 |

- A profile of seven targets showed 0.42 s of transfer with half of the cores idle, and then 0.5 s in which all 8 verified the
  same bytes seven times. The source now verifies once, during the transfer. The targets' check had read their page cache, not
  their disks, so it never found more than that.
- An image now replaces good copies, so the indexes are verified too. `PRAGMA integrity_check` took 0.54 s against 0.12 s for
  `quick_check` (SQLite 3.40), so two scans compare sums of hashes instead.
- The leader's two runtime threads then limit seven targets, with about a quarter of their samples in page faults since the
  allocator returns memory early. A window of 6 parts instead of 16 did not help. LZ4 at the source did.
- Two unrelated stores still miss 1 s. The join inserts 50,000 records in 1.4 s, commits them in 0.3 s, and a second image follows.

**Seven stale disks, and another group's disk.** These two cases still added over 1 s in 0.3.0. All times below are in ms, for 8
processes on 8 vCPUs with one disk, and variants ran alternately. The phases are from one run each.

| Phase | Seven lack 50,000: 0.3.0 | 1f2665d | Another group's disk: 0.3.0 | 1f2665d |
|---|---|---|---|---|
| Transfer | 450 | 350 | 120 + 490 | 240 |
| Join | 160 | 170 | 1,590 + 160 | 1,190 |
| Commit and sync | 60 | 50 | 350 + 10 | 260 |
| Rename, and overwrite the old file | 55 | 150 | 35 + 130 | 100 |

The disk writes and syncs 2.7 GB/s. Seven targets write 504 MB of images and 252 MB of zeros, so their roofline is 280 ms. The leader's
two runtime threads were about 70% busy while it sent 7 x 40 MB, and on a 1 Gbit/s network those bytes alone take 2.2 s. So each
target now forwards a part to the next. The remaining work is 3.9 s of CPU (copies, TCP, TLS, LZ4, checksums, SQLite; no symbol has over
5%), which is 490 ms on 8 vCPUs.

| Seven lack 50,000 | 5 runs | 9 later runs | Each node sends at most 1 Gbit/s (`tc`), 3 runs |
|---|---|---|---|
| 0.3.0: the leader sends to all, with a window of 8 parts | 860-983 | 881-1,033 | 2,350-2,473 |
| **Forwarding, window of 32** | 756-799 | 758-899 | 828-960 |
| The same, with one part in each batch of the store thread | 799-822 | | |
| That, with a window of 8 | 807-854 | | |
| That, with a window of 32 and without forwarding | 781-849 | | |

On one machine, forwarding and the larger window each gain about 90 ms, and together no more, since the cores then limit the copy.
Forwarding is kept for real networks. The guess that batches of reads delay the pipeline was wrong, and that change was removed.
The slack to the limit is about 0.15 s in the worst run. One follower that lacks 50,000 became slightly slower: 478-497 before, 497-533 after.

| Another group's disk | 4 runs | Own gain, median |
|---|---|---|
| 0.3.0 | 2,880-3,367 | |
| **All changes** | 1,857-2,241 | |
| Without the bulk copy (one scan of the old file's chunks, instead of lookups and a new encoding for each record) | 2,458-2,801 | 490 |
| With a WAL on the image, which is discarded after a crash anyway | 2,446-2,660 | 460 |
| With the two images in sequence | 2,002-2,363 | 180, within the noise |

At 1 Gbit/s it went from 3,874-5,040 to 1,974-2,190. A page cache of 64 MiB was no faster than 16 MiB (1,803-2,086 against 1,844-1,965).

On a5e2fba it took 1,863-1,891 against 3,005-3,301, and seven stale disks took 650-707. While a build shared the machine (5 runs each,
0.3.0 and then 1f2665d), it took 3,539-4,071 and 2,087-2,889, a stale leader 508-985 and 728-1,001, and 100,000 expired requests
985-1,312 and 866-986.

**This case still misses the limit.** The guess was 3 us for each insert, and it is about 6. A bare `INSERT ... SELECT` of the same rows,
without checksums or digests, took 510-730 ms (SQLite 3.40), and 680-790 ms in the order of IDs. The other phases take about 600 ms, so no
join that inserts into these B-trees can add less than 1 s here. Two options were not built:

- Keep the received file as a second store, and join it in the background. That changes the format, and every read and deletion.
- Overwrite the old file after formation. That moves 100 ms to the first call, and serves while deleted text is still on the disk.

Checks of these changes:

- `run_faults.py` with the disk faults passed 67 faults, but copied no image: 100 s give about 330 requests, and an image needs 700.
  So nodes now log each image. With 100,000 requests on the disks at the start, 55 faults installed 81 images, without a violation.
- All 8 processes were killed 13 times during the exchange of two unrelated stores. After 3 kills between the two renames, a comparison of raw chunks
  differed, since salvage writes a record's tokens as one chunk. With the tokens concatenated, 9 more kills (3 between the renames) left all stores equal.
- Mutations: no count of the copied chunks, and an age from the wrong clock, are caught. **`Install` instead of `Discard` after damage is
  not caught.** The likely cause is that the last part is withheld too, so the tests' images cannot be opened. A file that ends at a part boundary would be whole.

**The disk space check has its own thread.** With one disk at 20 IOPS, the independent check saw submissions wait 4 to 6 s. The
check queued behind a batch of syncs and waited for its own batch's commit, and the write then did both again. That was read from the
code, and the change did not help measurably: 35 calls waited over 6 s in the next such run, against 2 before (one run each).

## Checks on real processes

Two nodes, the tiny model, 16 clients. Resident memory after 4,800 and after 28,800 finished requests was 48,384 and
48,536 KiB on the leader, and 47,832 and 48,012 KiB on the other node.

One node's data directory was on a 320 MiB tmpfs, which was then filled to the last byte while four requests of 4,000 tokens
with 20 logprobs ran. A new request got 503 naming that node, the reserve was released, all four completed, a deletion
succeeded, and no epoch ended. This needs a mount, so it is not part of the test suite.

The admission test found that `caldera up` rounded `--kv-memory` to one decimal when it wrote the cluster file.

## What the tests showed

A run of 100,000 schedules found one real loss that the first 5,000 did not (seed 7440). A node with a nearly full disk
refused the write of a new request, and the leader undid it on the others with a tombstone. The tombstone reached only one
disk, which was then removed. The client's retry with the same idempotency key was acknowledged on the surviving record, and
when the disk returned, its tombstone deleted an acknowledged request. Now all nodes are asked for their free space before the
write, so a refusal has nothing to undo. That costs a submission one more control round trip, without a sync. Afterwards
100,000 schedules passed, and CI runs 20,000.

The first 5,000 schedules passed at once, which proves little, so the code was mutated:

| Mutation | Result |
|---|---|
| `GET` answers during an unconfirmed write | Caught, seed 10 |
| The merge ignores the digests of the fourth node | Caught, seed 0 |
| The stop detector does not replay saved tokens | Caught, seed 6 |
| No control period before a trial | Caught by `unrelated_faults_fail_no_request` |
| No WAL truncation | Caught: 334 remnants in the first round |
| An image takes only the records that it lacks entirely, in its non-empty buckets | Caught by 5 tests |
| A damaged image is sent as whole | Caught by 2 tests |
| No check for a running request that already has its last token | **Not caught.** The last token only reaches a store together with the final state, so the check was dead code and was removed |

The stateright model passed once with larger bounds than CI uses: 2 nodes, 4 writes and 4 faults (2,749,734 states), and
3 nodes, 3 writes and 3 faults (2,777,878 states), in 72 s together.

## The resulting merge

The merge takes the union of the members' requests, and for each request the longest token prefix and the highest state.
A deletion wins over everything, and otherwise the state with the higher (epoch counter, sequence) wins. A cancellation
is never lost: an unfinished request that any disk has as cancelled becomes `cancelling`. An unfinished request that has
its last token completes. If two disks that were apart hold different final states, the counters decide, although they
follow real time only if one group's disks descend from the other's. The tokens are the same in either case.

To find their differences, nodes compare 1,024 digests, and list only the buckets that differ. A node that lacks few
records gets them one by one. If it lacks over 700 and a file copy is faster, which for small records is from about 3.5%
of them, it receives an **image**: the compressed database file of the node that has the most.

1. The source checks its file's structure, checksums and indexes while it sends it. A damaged image is discarded. The
   bytes go to the leader and then from each target to the next, so no node sends an image twice.
2. The target adds every record, token and tombstone that only it has, and syncs the image.
3. It replaces its store with the image, and overwrites the old file. The merge then starts again.

Two stores that each lack much of the other exchange images at the same time. A target without room for both files gets
single records. A node logs each image that it installs.

A submission, cancellation, deletion or final event waits for the slowest disk to finish its current batch of writes,
and then the call's own batch. A batch takes 1 or 2 syncs, and up to 5 with a deletion. A read or a resume may wait too,
for the leader's disk or for a write of its request; the first read of an ended request in each epoch is such a write.
The wait has no other bound. During a write of over 1.4 s, all new calls
get 503.
