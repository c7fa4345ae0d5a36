# What grew in the soak

## Problem

The leader's RSS grew from 52 to 60-68 MiB over some 600 epochs, and the store grew too. Limiting glibc to one arena had changed
nothing, and a leak for each epoch was the guess.

## The leak

heaptrack on the leader, under a kill and restart every second, compared the live heap at 92 s and at 182 s. One site grew
steadily: `delete_request`, from 0.5 to 1.6 MB. The leader kept each purge, with all token IDs of the deleted request, until an
epoch had lasted 3 s, because it could not know whether the ranks had applied it. Under repeated faults few epochs do. So the
leak was for each expired request, not each epoch, and it held client text. Every epoch also sent all of them again.

Now a step without segments ends with a gather too, and the scheduler reports a purge when every rank has completed it.

| `kill_and_restart` only; leader's RSS in MiB, by sixth of the run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before, 4 minutes | 52.0 | 53.1 | 54.4 | 58.4 | 60.0 | 62.0 |
| After, 8 minutes | 56.6 | 58.7 | 60.0 | 60.5 | 60.8 | 60.9 |

The second run starts higher; other changes came between the two, and the cause was not looked for.

## The allocator

What remained was mostly the rank thread's arena, with 18 MiB resident. Each epoch allocates new link buffers, and glibc
keeps the pages of the old ones. A fixed `M_MMAP_THRESHOLD` was not tried, since it would put page faults into steps.
`malloc_trim` at the end of each epoch was. The same 30-minute soak ran with and without it, on two machines:

| RSS in MiB at minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| Leader, without | 61.4 | 64.6 | 64.3 | 64.5 | 66.5 | 67.7 |
| Leader, with | 46.7 | 49.1 | 49.7 | 50.3 | 51.4 | 51.4 |
| Worker, without | 54.7 | 56.9 | 58.0 | 57.5 | 58.9 | 58.8 |
| Worker, with | 45.7 | 46.4 | 47.7 | 48.2 | 49.0 | 49.7 |

It lowers the level by 9 to 16 MiB and leaves the recovery time unchanged (medians of 0.37 s with and 0.38 s without on the
mesh). The guess that it would also remove the slope was wrong.

## What remains

Two more profiles of 8 minutes found no growing site but SQLite's page cache, which stops at 2 MiB. The leader's live heap was
24.6, 24.6 and 23.4 MB at thirds of 536 restarts, and 23.6 and 23.3 MB at the first and last third of 146 mixed faults. Without
the profiler, RSS was 57.2, 58.7, 59.4, 59.5, 59.7 and 59.7 MiB over 567 restarts. So the soak's 2 to 3 MiB after minute 10 are
not a leak for each epoch. Buffers that reach a new maximum in rare faults are a guess. A soak of several hours would tell, and
was not run.

## Tombstones

A tombstone was a full row with its ID twice and a checksum of 16 bytes. It is now the ID and 4 bytes of checksum: 30.6 bytes of
file for each, over 25,000. Dropping old tombstones was rejected. A watermark below which an unknown record counts as deleted
is safe only if all disks share one history, and the store also promises to recover from a single old disk.
