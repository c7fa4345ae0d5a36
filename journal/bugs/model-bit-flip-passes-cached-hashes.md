# A flipped bit in a model file passed the cached hashes

**Found by** reading, and reproduced by a model that tested the known limits, on a loop device.

**How it showed.** One bit of a block scale flipped on the device under one node's model file. Once the node rebuilt its
shard or used its standby copies, 8 of 8 greedy replies changed under the same fingerprint. `model_sha256` and `doctor`
passed, and an intact copy of the file did not help.

**Cause.** Hashes are cached by inode, size and timestamps, none of which such damage changes. They stood for bytes that
were read again later. The shard was then saved under the intact file's hash.

**Fix.** Each block of 256 KiB has an XXH3 checksum, set by its first read or by a cache entry. Every read of a model
file, including those of headers, covers whole blocks and must agree with those checksums. So the order of hashing and
loading does not matter, and they still run concurrently. Both kinds of cache entry have the checksums, because a cached
SHA-256 beside a newly computed digest would otherwise vouch for damaged bytes. Entries and shards of 0.5.0 are rebuilt.

A node that needs a damaged block for its own weights stops, and names the file and the offset. If only its standby
copies need the block, it serves from its verified shard, logs the same message, and reports no standby copies. Damage
in a block that a node does not read stays unnoticed until it does, and changes no token. Finding it at each start would
mean reading the whole model each time.

Verifying against the digest's own BLAKE3 hashes of 1 MiB was considered. Load jobs read 256 KiB, so that would have
hashed each byte about five times.

**Test.** `flipped_bit_is_refused_whichever_cached_hash_covers_it` fails without the fix.

The reproduction script passes with `--failover` only because the node refuses to start, so it does not reach the standby
copies, and it could not see a valid fix there. Another model checked that with a case that does reach them: 0.5.0 gave
wrong tokens, and the fix forms no reduced group.

**Cost.** `measure_load` for rank 3 of 8 of `wide-moe` (5.8 GB, in the page cache), with 4 loading threads on 32 EPYC
vCPUs. Three alternating runs, in ms:

| Part of a start | 0.5.0 | With the fix |
|---|---|---|
| First hash | 206, 208, 231 | 236, 229, 243 |
| Load from the model file | 335, 302, 402 | 462, 528, 518 |
| Load from the shard | 128, 112, 130 | 134, 124, 139 |

On a busy machine, that model measured a first start with a model of 1.4 GB at 2.6 to 3.7 s, against 2.0 to 2.4 s, and
46% more bytes read. The checksums take 8 bytes for each block, in memory and in each entry: 17 MB for a model of 560 GB.
