# Models without a file

## Problem

Every benchmark on `full-width` needed a file of 23 GB and a weight cache of 24 GB. The complete model would need 562 GB
on each machine. Its bytes are a function of a shape and a seed, so none of that disk space holds information.

## Options

**Where to generate.** The loader could fill packed weights directly, which is fastest, but a benchmark would then skip
the real binding and packing code, and its tokens could not be compared with a file's. Instead, a generated model is a
`ByteSource` that returns ranges of the GGUF file. The header passes the ordinary parser. Sources that read from peers
or a hub can implement the same five methods.

**The unit of generation.** Each job of 512 rows has its own ChaCha8 stream. The first plan mapped a byte range to whole
jobs. By calculation, that wastes most of the work: the loader reads 64 to 96 rows of a gate matrix at a time, so it
would generate each byte five to eight times, or need a cache of jobs. But all rows of a tensor consume equally many
words of the stream, and ChaCha can seek. A read therefore starts at its first row. `generate-model` now writes its file
through the same reads, so the logic exists once.

**The content hash.** Hashing the bytes would give the file's hash, but each node would generate all 562 GB to keep 72.
The digest covers the header, the seed, the two distribution parameters and a version instead. So a request saved with
the file does not continue with the name. A golden test has the SHA-256 of three files that 0.6.0 wrote, with Q4_0,
MXFP4 and Q6_K weights, and fails if the generator changes without a new version. It also compares 1,500 random ranges.

**The weight cache** is not used, since it would occupy the disk space that the name saves.

## Measurements

`bench step short-1` loaded one layer of `full-width` (6 GB) on 8 ranks from each source, and on one rank from the
file. The tokens were equal. These are single runs of the whole command on a busy machine, so only the order of
magnitude counts:

| Source of the 8 ranks | Elapsed | User | System |
|---|---|---|---|
| The file | 27 s | 19 s | 40 s |
| The name | 27 s | 59 s | 16 s |

`caldera plan --model generated:full-width,layers=96` takes 3 s, including its calibration.

Each rank generates the whole of every `down` matrix to keep an eighth of its columns, as it reads them from a file.
Seeking within rows would save that, but would tie the source to the split.
