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
