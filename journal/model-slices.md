# One copy of the model

## Problem

Every node needed the whole file permanently, because opening the model, loading standby copies and repairing memory all
read it. For the 561 GB model that is 4.5 TB on eight machines, and a calculated 9 hours of copying at 1 Gbit/s.

## Options

Only the chosen options were built. The figures of the others are calculated.

| Question | Option | Result |
|---|---|---|
| Unit | Byte ranges behind `ByteSource` | `down` is split by column, so a node with standby copies would keep 50% |
| | Packed arenas | 25%, but another rank count or kernel layout needs the source again |
| | Rectangles of the stored bytes | 25%, with separate cases for FP8 scales, 4-bit scales, fused and transposed tensors |
| | **Rectangles of the converted rows** | 25%, with one case. Another `quantize`, or a corrected conversion, needs the source |
| Verification | A digest of each slice in the manifest | 11.6 million slices, so at least 93 MB, and one more pass over the model |
| | **A checksum in each record** | The source computes it from verified blocks. It covers the slice's index and the content hash, so a slice of another model never passes. Peers are authenticated, so it need only detect damage |
| Reads at the source | One pass for each receiver | 4 times the model for eight nodes |
| | **One circular scan** | 1.02 to 1.07 times, measured. A late node joins at the current position, and gets what it can from its peers. The slowest receiver sets the rate, and a paused one stops the scan for 10 s |
| Embedding, routers, MTP layer and draft model | In every data directory | An embedding of 8.5% of a model would give 31% |
| | **In two data directories, and in every cache** | 25.0%, and 0.74 GB of cache at 96 layers |
| Resumption | A log of synced slices | A second structure that can disagree with the data |
| | **A flag in each 32 MiB file** | A file without it is verified record by record at the start |

A node stores its standby slices even if it does not load them, because nothing else could rebuild a replaced disk.

## The resulting rules

- A source stores slices only after a node without the files has asked for the model, and deletes them once all peers are sources.
- [Only the operator changes the revision](bugs/returning-node-replaces-model.md), and no time orders revisions.
- The slices of an earlier share or revision are deleted only while all nodes serve and have all their slices.
- The tensor order and the grid are stored data. A test pins them, because a change would discard every node's slices.

## Measurements

Eight processes of a development build shared one virtual machine and one disk. The model was `wide-moe` with one layer
(1.55 GB, in the page cache), so they wrote 3.57 GB. The time runs from the first request to the last sync. The disk's
rate is that of eight parallel `dd conv=fsync` of the same size, just before each run. Transfers of about 1 s are noisy.

| Limit | Its rate | Transfer | Ratio |
|---|---|---|---|
| Loopback shaped by `tbf`, 3 cores | 1,000 and 2,500 Mbit/s | 988 and 2,403 Mbit/s | 99%, 96% |
| Disk, `mesh`, 16 cores | 2,368, 4,508, 3,697 MB/s | 2,651, 3,526, 3,160 MB/s | 112%, 78%, 85% |
| Disk, `cliques`, where three nodes need a relay | 3,403 MB/s | 2,829 MB/s | 83% |
| Disk, a loaded source restricted to 2 service cores | 1,933, 3,433, 4,626 MB/s | 876, 1,045, 1,069 MB/s | 45%, 30%, 23% |
| The same with `claim_idle_cores`, alternating | 3,962, 4,284, 3,962 MB/s | 2,614, 2,870, 3,016 MB/s | 66%, 67%, 76% |
| The same on a later day, alternating with the next row | 2,615 to 2,896 MB/s | 2,131 to 2,277 MB/s | 87%, 82%, 78%, 76%, 75% |
| Each slice cut once, into reused buffers | 2,254 to 3,194 MB/s | 2,371 to 2,466 MB/s | 77%, 106%, 84%, 84%, 91% |
| The last two rows on cores that were 39% busy: before | 1,498 to 2,963 MB/s | 888 to 2,292 MB/s | 115%, 79%, 40%, 43%, 50% |
| After | 2,140 to 3,136 MB/s | 1,632 to 2,414 MB/s | 89%, 77%, 84%, 69%, 84% |

The source had copied and hashed each slice for both of its receivers, into buffers that the allocator mapped anew. Cutting
it once lowered the source's CPU time, with its own start, from 9.4-11.2 s to 5.9-7.2 s. The disk was slower than on the
earlier day, so 70% of 4 GB/s is not shown. The receivers start, and build their tokenizers, during the transfer.
Nothing was measured with a cold source, on separate machines or on real cables.

The installation guide was followed with eight nodes on loopback addresses, without systemd. A receiver and then the
source were killed during the transfer, and the receiver resumed with 311 of its 426 MiB left. A data directory had
25.0% to 25.1% of the model. Without the file, the group restarted in 2.6 s, and two emptied nodes returned under load in
1.2 and 1.5 s. Every reply was the same, apart from retryable 503s. The grid gives 25.0% for `full-width` with 96 layers,
26.1% for `glm-5` with 4, and 25.4% for `kimi-k2` with 4.

The fuzz target `slice_files` ran 88,808 inputs in 7 minutes without a failure.

## What failed

- The source cut its own slices as soon as it had a manifest, ahead of its peers, and read two small models 2.0 times. It
  now waits for their scan.
- A read past the end of a partial file discarded its whole run of up to 1 MiB, including intact slices.
- A loaded rank restricts all other threads to the service cores, which the first measurements missed because loopback
  nodes do not pin. Using the idle compute cores while no group serves gained a factor of 2.8.
