# Two concurrent loads made healthy disks look stalled

**Found by** a model that tested real sizes.

**How it showed.** After a restart, two long documents that were on disk were both computed again, with `cached_tokens` 0.

**Cause.** Each node read first the load for which it had the fewest files. A node that had evicted part of the longer
document began with that one, and the other node with the shorter one. A load advances only when every node has a page,
so neither advanced for 3 s, and the leader suspended the disks.

**Fix.** Nodes order loads by the page count that the plan names, which is the same on all of them.

**Test.** `nodes_with_different_files_begin_with_the_same_load` fails with the old order.

**Cost.** None.
