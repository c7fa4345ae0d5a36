# Secure deletion in SQLite

## Problem

After a deletion, no file may hold the request's content. `secure_delete=ON` zeroes freed cells and pages, and the WAL has
to be truncated. The remaining doubt was B-tree rebalancing, which moves live cells and can leave their old bytes in a page's
unallocated space, where a later deletion does not look.

## Options

The first version put one page of zeros before each value, so that client data lay only in overflow pages, which SQLite never
copies. With 1 KiB pages, 100,000 small requests took 288 MB.

Removing the padding did not make the canary test fail, even with 20,000 records, so either the test or the padding was
useless. A separate experiment inserted 30,000 rows of skewed sizes, deleted 24,102 in random order, and counted deleted
canaries that were still in the file:

| SQLite | Page | Padding | Remnants, rows up to about 90 B / 460 B / 1.7 KB / 4.4 KB |
|---|---|---|---|
| 3.40.1 (Debian) | 4096 | no | 6 / 44 / 103 / 38 |
| 3.40.1 | 1024 | no | 4 / 48 / 37 / 26 |
| 3.40.1 | 1024 | yes | 0 / 0 / 0 / 0 |
| 3.55.0 (bundled) | 4096 or 1024 | no | 0 / 0 / 0 / 0 |

The leak is real, and the bundled version has fixed it: its `rebuildPage` zeroes the gap when `secure_delete` is on.

## Decision

No padding, 4 KiB pages, and always the bundled SQLite. The same store takes 73 MB, and an empty disk catches up in 3.7 s
instead of 6.6 s. Linking a system SQLite would need the padding again.

## KV outside the prefix cache

A purge erased only the pages that it found by hash. The same KV can also be in a free page (a duplicate, or the last page of an
earlier epoch), after the last token of a page that another request reused or copied, and on a rank that lacks a recovered page.
Erasing each page when it is allocated would cost every step, and still miss free pages. Tracking an owner for each slot would
not survive the leader. So a purge erases every slot that no request can read, in the pages that were allocated or freed since
the last purge, at most 96 MiB for each KV head in a step. With whole pages only, the test of 200 seeds fails at the first.

## Purges after the leader dies

Only the leader's memory knew of an unfinished purge, and a purge found pages by the saved tokens. So two kinds of pages
escaped after its death: those of that purge, and those of output tokens that were lost with it. Reading the code showed a third:
a recovered page has no known tokens, so one that a step had filled after a stop string was not found after any new epoch.

| Option | Why not |
|---|---|
| Discard the recovered pages that no running request uses | Every idle session loses its prefix, which is minutes of prefill at 64,000 tokens |
| Keep the pages that the saved requests' tokens hash to | Formation would read and hash the whole store |
| Save unfinished purges in the store | Keeps a deleted request's hashes on disk, and misses the lost tokens |
| Tag a page with the request that wrote it | The pages of a running request would go with an expired earlier turn |

Chosen: each segment of a plan carries its request's ID, and every rank stores it with the pages that the segment uses. That is
16 bytes for each segment. At formation the leader looks up the distinct IDs after it has started to serve, and purges the
absent ones. This replaced the list of purges that the leader repeated in each epoch, which held client text. None of the rejected
options was built, and the cost in a step was not measured.
