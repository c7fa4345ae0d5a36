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

## The remaining slope

The live heap was flat in two more profiles, yet RSS rose by 2 to 3 MiB after minute 10. Sampling `smaps` every 20 s found it.
Files, stacks and KV were constant. The leader's two runtime threads' arenas each went from 1.8 to 3.8 MiB in 20 minutes, and the
store thread's to 4 MiB.

When glibc frees a mapped block, it raises its mmap threshold to that size and its trim threshold to twice that. `malloc_trim`
does not shrink the end of a thread's arena, so each arena stayed at its highest size so far, and rare peaks kept raising that.
Over two hours the unchanged program levelled off: the leader's 10-minute medians stayed between 54.0 and 55.6 MiB from minute 20 on,
and the worker's between 49.7 and 52.6, though the leader's 10th percentile still wandered from 50.3 to 53.5.

Each variant ran the same soak of the leader. The figures are the 10th percentile of RSS in MiB, by 5 minutes. The median was
misleading, since it flips by 8 MiB with the share of epochs that have a step of 1,024 rows.

| Variant | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| Unchanged | 43.2 | 50.4 | 52.4 | 53.5 | 53.8 | 52.9 |
| One arena | 42.2 | 44.2 | 44.3 | 44.3 | 44.4 | 44.4 |
| Both thresholds fixed at 256 KiB | 42.1 | 43.8 | 44.0 | 44.2 | 44.2 | 44.2 |
| Both of these | 41.8 | 43.5 | 43.6 | 43.7 | 43.7 | 43.9 |
| One arena, 128 KiB, no thread cache or fast bins | 40.8 | 42.3 | 42.5 | 42.6 | 42.7 | 42.7 |

One arena had seemed useless before, when the leak above hid its effect. It was rejected, without a measurement, because the rank
thread would share a lock with the HTTP and store threads. The thresholds are fixed after loading. The fear of page faults in steps
was mostly wrong: in a second run of `short-16` on `narrow-96`, the leader's compute threads took 137 in 264 steps, against 140 before. On
`wide-moe` they took 13 a decode step and 800 a prefill step of 0.4 s; the old count there was not measured. A store image for
seven nodes became about 0.1 s slower. SQLite's page cache went from 2 MiB to 512 KiB, so that it stops following the tombstones;
its own gain was not measured.

Two of the next five soaks had one step of 1 MiB, at minutes 7 and 21, and one failed the new check for it. That is the size of a lane's
sums. After an interrupted step a lane cleared all of them, which committed the second lane's buffer the first time that
a fault hit one of its rare trial steps. It now clears that step's rows, and none of eight later soaks had such a step after minute 10. Recreating
all step buffers after each epoch lowered the floor by another 4 MiB with the same slope, and was dropped: it only hides their
highest size, and costs page faults during recovery.

A floor still rises by 0.1 to 0.3 MiB between minutes 15 and 30. Arenas of short-lived threads, 164 KiB each, appear at new peaks
of their number, and buffers reach new maxima; the rest was not traced.

## The check

The limits were fixed before the final runs. The descriptors' floor was at first the 10th percentile too, which reported
growth of 7 to 9 in four soaks: peers are disconnected in about a tenth of the samples, so it jumped between 23 and 32. In 18 soaks the
minimum varied by 1 after the first sixth, so it replaced the percentile, with the same limit and after an independent review.
One preliminary soak, with three groups on 8 cores, also had a `long_gap` of 0.301 s against the limit of 0.3 s.

## Tombstones

A tombstone was a full row with its ID twice and a checksum of 16 bytes. It is now the ID and 4 bytes of checksum: 30.6 bytes of
file for each, over 25,000. Dropping old tombstones was rejected. A watermark below which an unknown record counts as deleted
is safe only if all disks share one history, and the store also promises to recover from a single old disk.
