# Loading a rank's weights

## Problem

A rank must hold an eighth of a 560 GB model, never much more, and come back quickly after a crash. Nodes must also
prove that they have the same weights, which takes a hash of every byte.

## Reads: `pread` in small jobs

A mapping of the model file was rejected without a measurement. Every page that a rank touches counts in its RSS, and
the row-parallel matrices (a third of the MLP) are touched in every page, so the peak would be about half of the model.

A job is 256 KiB of whole rows, read into a per-thread buffer and packed straight into the arena. For a row-parallel
matrix a rank reads whole rows and keeps its columns. One `pread` per row would be 2.1 million calls of 108 bytes on
wide-moe, and the disk delivers whole pages anyway. So a first load reads about 2.4 GB of wide-moe to keep 0.81 GB.

Rank 3 of 8, 3 threads, `examples/measure_load`, 32 vCPUs. Each figure is one run.

| Model | Weights | Peak RSS | One rank of 1 |
|---|---|---|---|
| wide-moe | 794,004 kB | 802,764 to 803,988 kB | 5,620,884 kB |
| narrow-96 | 34,946 kB | 42,480 to 43,716 kB | |

An eighth of wide-moe is 702,611 kB. The other 91,393 kB are the replicated embedding, the routers, the second copy of
each KV head's matrices, and the other replica's query and output weights.

## Restart: hash cache and packed-shard cache

| wide-moe, rank 3 of 8 | Time |
|---|---|
| Headers | 10 to 13 ms |
| Hash, 32 threads | 75 ms with the file in the page cache; 614 ms with the page cache not controlled |
| Hash from the cache | 0.1 to 0.2 ms |
| Pack from the model file, cold | 1.7 s |
| Pack from the model file, in the page cache | 333 ms, 462 ms |
| Read and verify the shard, cold | 223 ms, 469 ms |
| `dd` of the same shard, cold, alternated with the above | 209 ms, 213 ms |
| Read and verify the shard, in the page cache | 110 ms |
| Background write of the shard | 3.8 s, 3.9 s |

narrow-96: 10 ms of headers, then 32 ms to pack or 14 ms from the shard.

The shard cache gains 3.6 to 7.6 times on a cold start, because it reads a third of the bytes and packs nothing. It costs
a second copy of the rank's share on disk.

Decisions:

- **No atomic rename and no final `fsync`.** Each 2 MiB chunk has a keyed checksum and the key is written last, so any
  partial or damaged file is a miss. A killed writer leaves no second temporary file of 70 GB.
- **The writer syncs every 8 MiB**, at the lowest priority. This makes it slow (210 MB/s), deliberately: gigabytes of
  dirty pages could delay the request store's `fsync`, and a stuck `fsync` ends the epoch. That delay was not measured.
- **The key includes a packed sample matrix of each type.** A version number would have to be raised by whoever changes
  the packed layout, in another crate, and forgetting it would give wrong logits with valid checksums.
- **The hash entry is bound to inode, size, mtime and ctime.** Size and mtime alone miss a flipped byte whose mtime was
  restored (`cp -p`, `rsync -t`). A write within the same timestamp tick as the previous one would keep even the ctime,
  so hashing waits until the file is one tick old. Bit rot under an unchanged identity is not detected until the entry is
  deleted.

## Slice width

The first rule was the widest multiple of 32 that leaves 48 slices. For a width of 11,008 it gives 50 slices of 224, so the
busiest of 8 ranks has 14% more channels than the mean. The rule now also bounds that excess by 1/32, which gives 86
slices of 128 and 2.3%. Both figures are calculated. The width still depends on the model alone.

## Ranks without heads

With 9 heads on 16 ranks, an even split puts ranks without heads between the ranks of one KV head. Recovery treats a KV
head's ranks as a range, and would have asked such a rank for a copy. They now come last.
