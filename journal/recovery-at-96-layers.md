# Recovery at 96 layers

At 96 full-width layers, a KV page has 2 MB, and one of eight nodes has 69 GB of standby copies and up to 135,000 pages.
Four costs that four layers hide follow from that.

## KV repair

A returned node got its pages within the steps, for 6 ms in each. On [the complete model](complete-model.md) that was one page in a
step of 3 s: 21 of 133 pages arrived in 110 s.

| Option | 32 GB beside steps of 160 ms, at 80 Gbit/s |
|---|---|
| 6 ms in each step | 885 s, calculated |
| A sixth of each step, and at least 6 ms | About 190 s, simulated with an assumed copy rate of 1 GB/s |
| A thread and a connection of their own | At least 3.2 s; not built |

The second is built. It takes the shorter of the last two steps, so a pause does not enlarge the next transfer. **It misses the
target of twice the link's time by a factor of 30**, and was not timed on running nodes. The third needs a thread that reads and
writes pages beside the kernels. Such pages must then be pinned against eviction and erasure, skipped by scrubbing, and
released before a deletion is confirmed.

## Standby copies

Each start packed them from the model again. They now have a cache like the rank's own weights, `standby.shard`, which costs
their size in disk space. The two caches can be written at once, so each checks the free space before every chunk.

The example `measure_load` loaded 349 MB of copies of `wide-moe` with 2 threads, alternately from the model (389.0 ms, 556.6 ms, 369.3 ms)
and from the cache (77.7 ms, 57.3 ms, 37.8 ms). The machine was busy and both files were in the page cache, so the rate relative to a disk is not measured.

## Formation with full caches

Eight reports with 135,000 pages and 500,000 disk entries have 18.7 MB each. The guess was that merging the pages dominates, but
it was the catalog of the disks, with one hash lookup for each copy. Nodes now sort their inventories, and the leader merges them.

| ms on the leader | Decoding | Pages | Disk catalog | Page pool |
|---|---|---|---|---|
| Before, 2 runs | 207 to 287 | 130 to 165 | 1,332 to 1,554 | 72 to 79 |
| After, 3 runs | 435 to 706 | 264 to 385 | 524 to 623 | 215 to 226 |

These are the functions alone, on a machine that was much busier in the later runs: only the catalog's code changed. The
reports are as large as before, so full caches still add an estimated 0.6 s to a failover.

## Prefaulting

A step without decode rows committed all memory below its highest page, in one unit of work for each layer. On a restarted
node that is up to 2.8 GB, against a timeout of 1.4 s. Smaller units would avoid the false hang, but still block the step for
270 GB. Now every call commits at most 256 MiB, and other pages are committed on first access. The hang was calculated, and
not reproduced at that size.
