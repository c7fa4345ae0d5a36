# DeepSeek V4.1's n-gram tables

**Problem.** Two layers each look up 24 rows of 256 values by hashes of the last four tokens, and project them to five
vectors of 5,120. A table has 106 GB, so no rank can hold both.

**Decision.** A table's 24 columns are independent, so they are divided with the 8 groups of heads. The lookups depend only on
token IDs, so one all-reduce before the first layer distributes the rows of both tables: the owner contributes the stored bytes
and their checksum, and the others zeros. Every rank holds the whole projection and applies it to the rows whose streams it owns.

| Option (estimates, for both tables) | Further collectives | Bytes a row | Further weights read |
|---|---|---|---|
| Project by column, and reduce 25,600 values | 2, which exceed the transport's limit from 983 rows | 154,000 | 1/8 of 334 MB |
| The same in five reductions of 5,120 | 10, about 2 ms | 154,000 | 1/8 of 334 MB |
| **Exchange the rows** | 1 | 13,000 | 334 MB, about 1 ms at 350 GB/s |

The choice suits workstations. At 40 GB/s the projections take 8 ms a step, and the second option would be faster.

**Earlier tokens.** A segment carries only its own token IDs. Adding three more would have changed the step protocol, prefix
reuse and recovery. Instead, a further KV layer holds each token's class in 4 bytes, so saving, copying and verifying pages cover it.

**Type.** FP8 rows are held as Q8_0, like other FP8 tensors.
