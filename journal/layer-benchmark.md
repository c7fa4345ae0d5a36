# One rank against recorded peers

**The baseline for later speed work is 33b2c18.** Build it, and pass it to `caldera bench layer --variant PATH`.

## Problem

`full-width` on eight ranks of one machine gives each rank three or four threads. That divides each fixed cost of a layer
by 24, relative to the work. A prototype over 2a31ae3 ran one rank with 28 Zen 5 threads instead. A `patents-16` layer took
1,893 µs, of which about 600 were serial, and two micro-batches, which the scale model prefers, were a fifth slower or more.
`rank-pair` has many threads too, but one link instead of seven, and only half of the machine's memory bandwidth for each rank.

## Options for the peers

| Option | Cost on the measured rank | Limits |
|---|---|---|
| The prototype: each sent frame returns over its socket, and a recorded payload replaces it after decryption | A copy of 9 to 150 µs a layer in decode, and 1,100 to 1,400 in prefill, on the host below | Branches and clock reads in `Connection`. A link must carry equally many frames each way, and the rank must send first, which excludes the `tree` schedule |
| Peer threads that read and write real sockets | None, if they have cores | Not built. Four spare cores would serve seven links, and a small machine has none |
| **A `LinkStream` whose write puts the peer's recorded ciphertext into the other end of the socket** | The source of that write is not in the cache | The rank's own ciphertext is discarded |

The third needs no code in the serving transport. The rank still pays for one encryption, write, read and decryption per frame.

**When a frame is sent.** The order in which a recording's frames arrived depends on timing, so only their IDs are used. A peer
sends its frames of a round when the rank sends its own on that link, in proportion if the counts differ. So a round may later
consist of several column ranges. If the rank sends nothing there, the frame leaves when the rank polls the link after its
earlier sends, with one more latency for each round that the rank skipped. A thread that polled a link continuously would get such
frames too early. Routed messages did not name their round, so the round field now has it beside the message index.

**Nonces** count a link's frames, so they depend on the order between channels. Frames are encrypted before the step in the order of
the last replay, and again at their release if that was wrong.

## Other choices

| Question | Choice and reason |
|---|---|
| Keep recordings on disk? | No. Frames depend on the build, so a changed binary could not reuse them. Start-up takes 10 to 13 s on 32 vCPUs for `generated:full-width` and four cases. By a profile of one layer, generating and zeroing the weights is over three quarters of it. The three further copies of the rank are copied in memory |
| Calibrate the links? | No. Layouts are nearly tied, and noise would flip them between variants. The link costs are those that `caldera plan` assumes, the report names the layout, and two options force it |
| Time layers by running ranges of stages? | No, that would drain the micro-batches at each boundary. The step's timer takes a snapshot at each layer. Serving pays three untaken branches a layer, and reads no further clock |
| Which rank? | The last. The first choice was rank 3, as in the prototype. It owns no row of `short-1`, so scattered rows seemed to cut the router from 114-148 µs to 4, and the layer by 2% to 9%. The last rank always owns the most rows |

The checksum and the logits show that the rank computed its own results from the recorded frames. They do not show that what it
sent was right. That is checked in the recording, whose ranks must agree, and whose whole logits are compared between variants.

## Agreement with the prototype

One virtual machine with 32 Zen 3 vCPUs (AVX2) ran both in alternation, four times each: rank 3 of 8 in a mesh of 50 µs and 80 Gbps, with 28
threads. The command was that of 1ffeae4, which also verifies the checksums of weights, KV and partial sums. Steal time was at
most 0.3%, except at † (0.8%). Figures are µs a layer, and the command's default layouts are bold.

| Case | Layout | Prototype | `bench layer` | Ratio of medians |
|---|---|---|---|---|
| `short-1` | **Plain** | 611, 658, 622, 651 | 642, 689, 706, 628 | 1.05 |
| `patents-16` | **Plain** | 4,036, 3,889, 3,911, 3,898 | 4,027, 4,117, 4,035, 3,927 | 1.03 |
| | Scattered rows | 3,842, 3,751, 3,757, 3,718 | 3,733, 3,901, 3,916, 3,756 | 1.02 |
| `patents-16x3` | **Scattered rows** | 8,628†, 7,957, 7,935, 7,521 | 7,908, 7,706, 7,370, 7,581 | 0.96 |
| `prefill-1024` | Scattered rows | 51,095, 48,797, 50,387, 49,209 | 47,237, 47,082, 46,838, 46,285 | 0.94 |
| | **Those and two micro-batches** | 53,829, 52,011, 53,127, 51,806 | 50,546, 50,706, 51,085, 49,407 | 0.96 |

Two variants with the same layout had paired ratios from 0.98 to 1.015. These are the parts in the last pair of runs, with one
micro-batch, and the prototype first:

| Case | Experts | Attention | Projections | Collectives | Router | Norms | Planning |
|---|---|---|---|---|---|---|---|
| `short-1` | 211, 204 | 14, 15 | 77, 81 | 156, 162 | 139, 131 | 24, 23 | 7, 10 |
| `patents-16`, scattered | 1,962, 2,033 | 844, 818 | 271, 253 | 374, 373 | 138, 134 | 95, 74 | 17, 33 |
| `patents-16x3` | 3,729, 3,888 | 2,112, 2,062 | 590, 576 | 743, 627 | 151, 164 | 170, 136 | 26, 37 |
| `prefill-1024` | 22,991, 22,074 | 1,309, 1,914 | 10,531, 10,159 | 11,546, 9,405 | 853, 870 | 1,062, 963 | 135, 158 |

The prototype's copy explains most of its longer collectives. Both layer times include half of the planning of the last layer's output rows,
which 1ffeae4 counted as attention. The baseline leaves it out and measures the last rank, and was not timed on this host.

On Zen 5 the prototype had given 361, 1,893, 3,287 and 20,971 µs for the four cases, so compare figures only on one host.

**The default layouts are not the fastest.** Scattered rows gain 4% to 7% on `patents-16`, and one micro-batch 6% to 8% on `prefill-1024`. For the links
that this host calibrated (111 Gbps, 0.41 ns a value), the cost model chooses scattered rows for the first. For the second, 2a31ae3 chose
one micro-batch, and the baseline chooses two.

## Detailed rules

The command times a layer of one rank that has the whole machine. It runs each case once on all ranks, which must fit in
memory, and then replays the peers' frames over encrypted loopback sockets. A step whose checksum or logits differ from
the recording's is an error. Cases and variants are those of `bench step`. It accepts the group options for the model,
links, threads, numerics, standby copies and prefill chunks. `--micro-batches` and `--scattered-rows` force a layout.

| Column | JSON | Meaning |
|---|---|---|
| `us`, `mean` | `layer_us`, `mean_us` | Median and mean time of a layer, over all chunks of a prefill. With three layers or more, the first and the last do not count |
| `tokens/s` | `tokens_per_s` | Rows per second of one session, on a model with `--complete-layers` such layers: 96 for `full-width` |
| `experts` to `planning` | `experts_us` and so on | The parts of the layer. `experts` includes a dense MLP |
| `steal_percent` | The same | CPU time that the host withheld from this machine. Above 1%, the figures are distorted |

The rate is optimistic, because it excludes skew between ranks, network adapters, the output head and sampling. Steps
take turns on four copies of the weights and KV, which keeps them out of the CPU caches unless the model is very small.
