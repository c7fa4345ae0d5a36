# TCP, UDP or io_uring

## Problem

With 7 peers and 4 threads, a thread's second frame cannot leave until its first send call returns. That call is the
largest cost of an all-reduce after the latency. A profile of it is flat: no kernel function has more than 4%.

## Options

A C probe ran the one-shot pattern without encryption or arithmetic: 8 processes of 4 threads, 50 us and 80 Gbps
emulated by due times, 32 Zen 5 vCPUs with other load. Cells are the median microseconds per exchange in each run.

| Transport | 900 B | 14,000 B | First send call (900 B, 14,000 B) |
|---|---|---|---|
| TCP, Reno, spinning on `recv` (chosen) | 66, 70 | 73, 78 | 8.8, 10.8 |
| TCP, BBR | 68, 69 | 70, 73 | 9.1, 11.0 |
| TCP, spinning on `poll` | 69, 71 | 71, 72 | 8.9, 10.4 |
| TCP, spinning on `epoll_wait` | 70, 78 | 74, 78 | 9.0, 10.7 |
| TCP through io_uring (deferred task work) | 65, 68 | 71, 73 | 9.3, 11.8 |
| UDP | 59, 64 | 69, 69 | 5.7, 8.5 |
| MTU 1,500: TCP | 66, 67 | 73, 73 | 8.3, 13.9 |
| MTU 1,500: TCP through io_uring | 65, 66 | 73, 74 | 10.3, 14.9 |
| MTU 1,500: UDP with IP fragments | 60, 60 | stalled in both runs | 6.6 |
| MTU 1,500: UDP with `UDP_SEGMENT` and `UDP_GRO` | 60, 60 | 63, 65 | 7.0, 8.8 |
| Later series: TCP | 64, 64, 65 | 69, 69, 70 | 9.2, 10.9 |
| Later series: one connection per direction | 61, 62, 63 | 66, 67, 70 | 6.6, 8.8 |
| Later series: `TCP_QUICKACK` after each read | 61, 61, 62 | 65, 66, 66 | 6.8, 9.0 |

The MTU rows used the loopback device of a network namespace. The real all-reduce ran there at 68, 88 and 207 us for 512,
8,192 and 114,688 values, no slower than at the default MTU. Loopback does not split TCP segments, so a real adapter
without segmentation offload would be slower.

## Decision: TCP with plain system calls

- **io_uring** gains nothing. The time is in the TCP stack, not in entering the kernel.
- **UDP is faster**, by 6 us at 900 B and by 4-10 us at 14,000 B, or about 5% of a step. It was still not kept. The probe
  has no acknowledgements, retransmission or flow control, which would take back part of the gain, and it stalled on
  fragmented datagrams even on loopback. TCP would remain for prefill and KV pages. The external link emulator and the
  fault-injection proxies handle only TCP, so UDP frames would escape both checks. Segmented UDP is the next thing to try
  on physical cables.
- **Early acknowledgements** (the last two rows) gain 3 us by moving work from the send call into the read. That read
  precedes the due time only under our own emulation. On a cable it would follow the arrival and delay the result, so
  this would be a gain against the emulator only.
- **Reno and BBR** do not differ measurably here. Reno is set because it does not pace, and every Linux permits it.

## Is the link emulation honest?

Frames are stamped just before their own send call, never in a batch, and are not decrypted before they are due. The
wait loop does not use a known due time to schedule the idle callback. One advantage remains: the `recv` copy can happen
early. Against an `LD_PRELOAD` emulator that withholds the bytes (and adds its own calls), in alternating runs:

| Values | Built-in | External |
|---|---|---|
| 512 | 68, 67, 67 | 72, 71, 72 |
| 8,192 | 86, 85, 82 | 90, 90, 89 |
| 114,688 | 217, 215, 209 | 217, 226, 227 |

That is about 1 ms per decode step.

## A second probe of the send call

Three threads, 6,000 B, median microseconds per send and per exchange in two series:

| Variant | Send | Exchange |
|---|---|---|
| As chosen | 9.3, 7.9 | 77.3, 69.2 |
| Both ends of a link send at the same time | 9.5, 9.0 | 79.3, 71.0 |
| One connection per direction, with delayed acknowledgements | 9.9, 9.0 | 74.9, 71.4 |
| The same with 4 MiB socket buffers | 10.6, 9.4 | 76.9, 72.0 |

The fastest tenth of the sends still took 6 us. In the engine, 29 of 419,904 segments were pure acknowledgements, so there
are none to remove. Half of a send call is the receiver's TCP stack, which a real cable would run on the other machine.

## The resulting link emulation

With `link_latency_us` or `link_gbps`, the sender stamps each frame just before its send call:
`due = max(now, end of the previous frame) + size / bandwidth + latency`. The receiver neither decrypts nor uses a frame
before that time, so all ranks must share one machine's clock. The receiver may copy a frame out of the socket before it
is due, which a real link would not allow, so the emulation is
slightly optimistic.
