# Recovery at 96 layers

At 96 full-width layers, a KV page has 2 MB, and one of eight nodes has 69 GB of standby copies and up to 135,000 pages.
Four costs that four layers hide follow from that.

## KV repair

A returned node got its pages within the steps, for 6 ms in each. On [the complete model](complete-model.md) that was one page in a
step of 3 s: 21 of 133 pages arrived in 110 s.

| Option | 32 GB beside steps of 160 ms, at 80 Gbit/s, with a copy rate of 1 GB/s |
|---|---|
| 6 ms in each step | 885 s, calculated |
| A sixth of each step, at a predicted rate | About 190 s, simulated |
| **Until the gap reaches 210 ms, by the leader's clock** | About 135 s, calculated by a formula that a simulation checks |
| Five or more parallel streams within the step | At least 13 s, because the step leaves only 50 of 210 ms; not built |
| Threads and connections of their own | At least 3.2 s; not built |

A plan now has a few required transfers as before, which also complete a sequence's last page, and a list of optional
ones. These are sealed pages on which nothing in the step depends, so the leader can end the list after any exchange with
one byte in its messages. A wrong rate or a slow receiver then costs repair time, and not a longer gap. Their time is what
the oldest stream's gap leaves, and at most four times the step. A step with prefill rows has none.

`tests/faults/measure_repair.py` killed one of three nodes, which then lacked 1.1 GB of a model with the shape `tiny`, 96 layers
and 8 KV heads. Eight documents of 2,000 tokens were cached, and two streams had steps of 40 to 55 ms. The development builds ran side by side,
each on 8 cores of one virtual machine, with 2 threads a node. Two links feed the node, so 2 Gbit/s need at least 2.24 s.

| Version | Link | Repair, s | Longest gap, ms |
|---|---|---|---|
| A sixth of each step | 2 Gbit/s, emulated | 16.9, 15.9, 17.0 | 685, 69, 640 |
| By time, with the memory committed first | | 4.1, 3.8, 4.2 | 248, 232, 244 |
| A sixth of each step, with 7.5% steal time | | 15.3, 16.4 | 344, 692 |
| Also stopping two batches early, with 7.5% steal time | | 4.4, 4.6 | 204, 208 |
| A sixth of each step | Loopback | 11.2, 11.7 | 341, 690 |
| All changes | | 1.9, 1.3 | 216, 184 |

That is 1.7 to 2.05 times the emulated links' time. Runs that also killed the receiver, a source or the leader during
the repair gave the reference's tokens. A node's readmission is delayed after repeated kills, which limits the runs of one group.

- Sizing by time alone took 1.2 to 3.0 s on loopback, but most runs had one gap of 0.6 to 1.0 s, as before the change. The
  first page beyond the committed memory faults a huge page for each of 384 layers and heads at once. A returned node
  now first commits its memory, with all compute threads and within the same time limit. The longest gaps of three such runs
  were 147, 165 and 187 ms.
- Copying in ascending page order would spread those faults too, but put idle pages before those of running sequences.
- A batch of a whole exchange ignored the time limit on slow links. On eight nodes with 20 Mbit/s and 170 to 450 missing pages,
  four repairs (plain, and beside deletions, a long prompt or a burst) had longest gaps of 335 to 686 ms. With at least 32 batches in
  each list they had 144 to 219 ms, in one run of each version. A test that counted a stream's tokens did not separate the versions clearly
  (17 to 18 against 11 to 14), so `optional_transfers_on_a_slow_link_end_near_their_time_limit` counts the pages of one step.
- Hashing took a third as long as the page faults, so a faster hash was not tried.

**The target of twice the link's time is missed with steps over 105 ms, and with links faster than about 8 Gbit/s.** So the
1T model at its peak load misses it by a factor of 20. Only the last option can meet it. Its threads read and write pages beside
the kernels, so those pages must be pinned against eviction and erasure, skipped by scrubbing, and released before a
deletion is confirmed.

## Standby copies

Each start packed them from the model again. They now have a cache like the rank's own weights, `standby.shard`, which costs
their size in disk space. The two caches can be written at once, so each checks the free space before every chunk.

The example `measure_load` loaded 349 MB of copies of `wide-moe` with 2 threads, alternately from the model (389.0 ms, 556.6 ms, 369.3 ms)
and from the cache (77.7 ms, 57.3 ms, 37.8 ms). The machine was busy and both files were in the page cache, so that says nothing about a disk.

Three starting nodes with 456 MiB of cached copies each, evicted from the guest's page cache, had all loaded them after 931, 461 and 602 ms.
Parallel direct reads of the same files took 801, 804 and 713 ms. Packing them from the model at the first start took 2.3 s.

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
