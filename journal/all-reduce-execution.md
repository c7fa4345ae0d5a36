# Running an all-reduce on several threads

The barriers and pieces described here were later replaced by [ranges and tasks](streamed-collectives.md).

## Problem

A token takes 192 all-reduces. In the first end-to-end run of 16 short sessions, ranks spent 20 of 25 ms per step in
them, so each microsecond is worth 0.75% of the token rate. The wire limit is 50 us for one round and 100 us for two.

Figures are median microseconds for 8 ranks of 4 threads on a mesh at 50 us and 80 Gbps, encrypted. Machine A is 32 Zen 5
vCPUs with other load. Machine B is 32 idle EPYC vCPUs. Old and new builds ran alternately.

## Design

Each thread owns some links and does their encryption and system calls. Arithmetic is split by value range. A rank keeps
received partial sums packed, and every sum is "own values plus a list of received segments", so one kernel serves all
schedules. The whole operation is one fork-join.

## Changes and their gains

| Change | Machine | 512 | 8,192 | 114,688 |
|---|---|---|---|---|
| First version: every thread stores a part of every chunk | A | 67, 67, 206 | 88, 91, 95 | 288, 323, 338 |
| Contiguous result ranges, matching links, prefetching | A | 65, 66, 66 | 83, 84, 116 | 200, 202, 290 |
| Before the next change | B | 71, 72, 74 | 115, 116, 117 | 316, 328, 418 |
| Add each frame of the last round on arrival; prefetch all pieces before joining them | B | 67, 69, 70 | 102, 105, 107 | 310, 310, 312 |

**Wrong guess: arithmetic would dominate large messages.** A per-phase trace showed 70-115 us of 336 in the final store,
and `perf annotate` put that time on the stores, not on unpacking. A ping-pong test gave 55 ns between some vCPUs and
240 ns between most, and the pairs change over time. An `i64` is five times the size of its packed form, so the rule
became: only packed bytes cross cores. Thread `t` now stores one contiguous range (the rows that it processes next), owns
the links to the owners of those chunks, and issues `PREFETCHW` for the range while it waits. The final store fell to
6 us. With 3 threads, 114,688 values went from 399-497 to 224-234 us. These three parts were not measured separately.

**The last barrier.** A thread's first frame leaves about 10 us before its second, so half of the frames arrive early.
A flag per link replaced the barrier, and threads add what is ready while they wait.

**No gain:** a prefetch distance of 3,584 bytes in place of 1,536 (92.4-92.7 against 88.4-92.6 us at 8,192 values).
AES-128-GCM seals 14,000 bytes in 1.42 us against 1.45 us for AES-256-GCM on A, so the longer key stays.

## Packing kernels

Bit fields of 0 to 16 bits save a fifth of the bytes of 16-bit values at 13 bits. The x86 decoders use a byte
permutation and two shifts from a table, so they have no branch on the width. Nanoseconds per value in L1, on A:

| Kernel | Pack, before | Pack, after | Add, before | Add, after |
|---|---|---|---|---|
| Portable | 1.11 | 0.54 | 0.93 | 0.25 |
| AVX2 | 0.99 | 0.40 | 0.16 | 0.09 |
| AVX-512 | 0.33 | 0.17 | 0.14 | 0.09 |

"After" has one portable instance per width, and table shifts in the AVX-512 packer. These were single runs. The x86 add
kernels hardly changed and still gained 1.6-1.9x, so that much is probably machine noise, and only the portable gain is
certain.

## What remains

Inside the engine (16 rows of 512 values, frames of 6 KB), the median all-reduce takes 82 us: 3.3 to fork and pack, about
14 until the second send call starts, 51 on the wire, and the rest in decryption, the last sum and waiting for the slowest
of 28 sending threads. The first send call alone is 10 us; see [transport](transport.md). The goal of 75 us was missed.
One group key would let a rank encrypt once for all peers and save about 1.5 us on A, but any rank could then forge
another's frames, so it was not built.

## The resulting interface

The `collective` crate moves all data between ranks: two all-reduces per layer, the leader's plan, logits and KV pages.
It uses one TCP connection per cable, and the rank's compute threads do the socket I/O. Its operations are all-reduce
and reduce-scatter of up to 25,165,824 `i64` values, and all-gather, broadcast, exchange and gather of up to 256 MiB.
Integer addition is associative, so every schedule, topology, thread count and arrival order gives the same bits.

A **channel** is a sequence of operations that all ranks call in the same order. The blocking operations share one
channel, and four more carry the non-blocking operations of micro-batches. A rank may advance those in any order,
because each frame names its step, channel, sequence number and round, and a frame that arrives early is queued. Frames
of an abandoned step are decrypted and discarded, so the links stay usable. One member can be left out of the
operations; broadcasts still reach it, but do not wait for it or pass through it.

While a spinning thread waits, it prefetches the next weights and KV. It blocks in `poll` after 3 ms, or at once if
cores are oversubscribed. The time in collectives is reported by cause. CPU time and idle time are measured; idle time
counts as latency and then as transmission, up to the calibrated amounts, and the rest is skew between the ranks.

Each partial sum names the ranks that it covers, and an all-reduce succeeds only when every value includes every rank
exactly once. A closed connection, a failed authentication, an oversize frame, or a wrong epoch, sequence number, value
count or coverage is an error that names the neighbour. The rank then shuts down its other links, so the error spreads
through the group, and the named neighbour may only have passed on another rank's failure. The crate has no timeouts:
heartbeats detect a silent peer and abort any blocked operation.
