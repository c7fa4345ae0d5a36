# An independent check of damaged files and synced tokens

This checks [damaged files](damaged-files.md) and [synced tokens](token-sync.md) together with the tombstones of store format 5.
Nodes ran `tiny` on loopback, on 4 cores of a busy machine. A FUSE file system injected read errors, stalls and power losses.

## Faults found

Each has a regression test that failed before its fix.

| Fault | Evidence | Fix |
|---|---|---|
| Two damaged bytes in a deletion's checksum let the request return from an absent node | `completed` on all nodes, where 0.6.0 gives 404 | The scan accepts a deletion between intact headers also inside a row |
| A deletion that arrived in a store image left its text in the quarantined file | A damaged node missed it and 1,500 other requests | An image that changes the set of tombstones makes the erasure due |
| A block that failed between the scan and the copy ended the process | 40 exits in 15 s, with half of the reads of a few sectors failing | The block counts as unreadable. The group served after 0.9 s |
| A destroyed `.partial` file lost a due erasure | A unit test | A merge makes the erasure due if the salvage found the text of a tombstone |
| Such intermittent errors repeated the salvage without end | With 3,000 requests, 17 salvages in 30 s after the first minute | After 60 s, retries pause for 20 times the salvage's duration: 2 salvages |

A backoff within the first 60 s would leave a large store only a few attempts before its erasure. So calls can still wait for
repeated salvages then. The slowest call took 3.1 s.

## Cases that held

| Case | Result |
|---|---|
| Power loss and a changed KV type, with resumes, a deletion, and syncs of 0 to 30 ms: 15 times on one node, 21 times on three | All 117,726 delivered tokens replay. No deleted request returned or had a run in a segment. 0.6.0 lost tokens in 2 of 4 such losses |
| Power loss, then a flipped bit, truncation, random bytes or a bad sector in each used segment: 8 times each on one and two nodes | Every request completes with its delivered tokens |
| No space to create the segments, on one node | 1,500 tokens arrive through the store's saves, and a deletion succeeds |
| `ENOSPC` for overwrites of the segments | Streams stop and deletions get 503 until writes work, as in 0.6.0 |
| One node, a bad sector for 10 s | 503, then all 20 requests |
| One node, a permanently bad sector | 503 for 60.4 s, then 16 of 20 requests. A deletion leaves its text in no file |
| Restored peers, a bad sector in the newer store, and a restart meanwhile | A hidden request gets 404 and its deletion 503. All 20 return with the sector |
| A retention of 5 s beside a bad sector | 404 after 5.3 s. The file is erased after 60.3 s |

### A stalled disk

Three nodes served one stream, and one disk blocked its writes and syncs for 25 s. Each run had one gap of over 0.3 s.
The stall ends the epoch before the release limit is reached, and only a reduced group can form without that disk.

| `max_missing_nodes` | Blocked | Gap in 0.6.0 | Gap now |
|---|---|---|---|
| 0 | A follower's disk | 23.7 s | 23.7 s |
| 0 | The leader's token log | 23.6 s | 23.3 s |
| 1 | The leader's disk | 0.86 s | 0.86 s |
| 1 | A follower's disk | 0.88 s | 0.86 s |
| 1 | A follower's token log | 0.91 s | 0.98 s |

## Confirmed decisions

- **The only store's clock and latest state** have no fix. In each case two histories leave the same readable bytes and need
  different answers. The manual states both once.
- **Only deleted requests' frames are overwritten.** A second salvage needs the others, and the store beside them has the same text.
- **The last token is logged.** The power losses above included requests of 9 and 60 tokens.
- **The changed tests** are as strict as the new rules allow. Those of epoch IDs, superseding and timed-out files tested removed
  mechanisms. The rules that replace them have tests in `store/tests/quarantine.rs` and `tests/old_disks.rs`.
  `regenerated_token_that_differs_ends_the_stream` must clear the follower's log, or no token is generated again.

## Limits found by reading

- A file whose `.partial` from 0.6.0 is destroyed is imported. That equals a torn first save, whose file must be imported.
  So is one with damage inside `"skips_salvage":true`. A [read error](damaged-files.md#an-unreadable-state) has no such effect.

## A second review

It confirmed the five fixes above by reading them and running their tests. It also confirmed that the test of a torn deletion became
stricter when it required `is_deleted`, which implies `is_erased`. Four further faults have unit tests that failed before their fixes.

| Fault | Fix |
|---|---|
| The token log was read once, so a transient read error lost its runs | A node with running requests retries the frame for 60 s before it starts |
| A replay erased the runs of requests that a read error in the store hid | They stay for that file's 60 s, in which deletions get 503, and each salvage replays them |
| Two flipped bits in an expiry's row let the request return | The row embeds a frame like a deletion's, which costs 36 bytes |
| The search for embedded frames took an unreadable block for zeros, and no retry followed | It reports the block |

- **The start waits**, since the first epoch after a model change fails the request. Quarantining the segment would avoid the wait,
  but needs a second kind of quarantined file, and tokens that join a failed request. A permanently bad sector costs 60 s.
- **The run count is stored twice.** A tombstone between intact headers needs no checksum, because a damaged ID selects nothing.
  A damaged run count could erase a later run.

## A third review, of the token log

The first three faults have unit tests that fail without their fixes. The last two were found by reading, and have no test.

| Fault | Fix |
|---|---|
| If both segments had runs, the first rotation overwrote one before its sync, so a second power loss lost the runs of hidden requests | It first appends all kept runs to the other segment and syncs it |
| A deletion repeated only the failed sync, although the kernel may have dropped the zeros | Any error schedules a rotation that writes both segments again |
| A rebuilt store salvaged the hidden requests, and their kept runs were erased without a replay | They stay until the next epoch replays them |
| A failed commit after a repeated salvage had the same effect | The next batch repeats the replay |
| A deletion's sync shared its file description with appends, and could consume the error of a run that was then confirmed | It opens the segments again |

## Earlier reproductions

- **The damaged tombstone.** The original script looks for frame kind 3, which format 5 does not write for a request. Its adaptation to
  kind 7 has the same damage and assertion. Both flip only two bits, so it passed despite the first fault above.
- **The refused duplicate** gets no call acknowledged, also in 0.6.0. With `--max-waiting` of 3 or 4 instead of 2, calls are acknowledged
  and none is erased.
- **The salvage without space** times out before its trigger, also in 0.6.0. An adaptation with a store of 200 MiB and 316 MiB of free
  space passes.
