# An independent check of memory errors and the restructured engine

The promises are those of [the manual](../docs/guarantees.md#memory-errors): a flipped bit in weights or KV gives no wrong
token and leaves no wrong KV, the group continues, the node is named, and no other node is.

## Cases

Bits flipped through `/proc/PID/mem` of 1 to 4 nodes on loopback, under streaming load. `caldera reference` recomputed every
reply. Apart from the [defects](#defects), every token was equal and no request failed.

| Case | Result |
|---|---|
| 344 random flips in weights, standby copies, KV and vectors. 15 groups had the five tiny models, three kernel sets and three KV types, and 15 had one weight type each. Each group then lost a node if it had three or more, and restarted | 324,964 tokens. 184 errors were reported, none on a node without a flip, and none after the restart. The runs did not wait for a whole scrub. The first 15 groups passed again after the fixes |
| Each copy of the RoPE frequencies, in three models | Reported or without effect |
| 9 flips beside prompts of 1,200 to 1,800 tokens, whose chunks paused 261 times | 8 repairs |
| KV flips while a replica restarts with an empty disk, then a restart of all nodes | Only the damaged node was named |
| Flips on two and on four nodes at once | Each was named |
| A stuck bit in the weights of the leader, of a follower, and of both | They left, and returned after a restart |
| The model deleted, replaced or overwritten before a repair | The open file serves the repair. With overwritten blocks, the node leaves |
| One flip in the sums, then 60 pauses of followers | 19 abandoned steps and 722 paused chunks gave no further mismatch |

No flip was aimed at a page in a disk's queue, and the NEON kernels did not run.

## Defects

| Fault | Before | Now |
|---|---|---|
| One flip in partial sums | Only the log showed it | The status, `sum_mismatches` and an alert do |
| A stuck bit in one node's sums | 23 epochs ended in 90 s, two innocent requests failed with `request_crashed_group`, and the status had no warning | The node leaves after the fourth mismatch, within 11 s |
| A flip in a draft model's sums | The node panicked | The pass is discarded. This and damaged draft weights name the node |
| Any error after a `touch` of the model | The node left as faulty, even for a KV page | It is repaired. Each read already had a block checksum |
| Two bursts of 300 flips of one bit position in each 2 MiB | The repairs left pairs that cancel, and 360 of 402 replies were wrong | No reply was wrong in two such runs |

**Sums.** Before a reduction, a rank's sums must equal its own checksum. Verifying that always would read all sums once more
in each stage, so it runs for an hour after a mismatch. Its cost was not measured. The reports at the start of an epoch carry
the mismatch, because some ranks see only a closed link. Four epochs end, and a request fails only after seven.

The first version replaced the buffers in each repair. The stuck address then belonged to other data, and the node stayed. A real
cell could have moved into unchecked activations, so the sums now keep their buffers. A repair of weights or KV still replaces them.

A fault in the buffers of the links names no node, and a permanent one can still fail requests. The alert then fires.

**Bursts.** A stronger checksum would slow every step, and reloading all weights takes minutes on the one thread of a repair.
The flips of a faulty DRAM row are close together, so a repair reloads 2 MiB on each side. A KV page is spread over all layers,
so two damaged pages discard all of that node's. A cancelling pair without a detected flip nearby is still missed.

## The restructuring

The differential test could take a false alarm for one of its own faults, so it now asserts that there is none.

| Seeds | Build | Result |
|---|---|---|
| 7000 to 7079 | Unchanged | Passed |
| 7080 to 7299 | With that assertion, and own sums always verified | Passed |
| 8000 to 8059 | Also with random splits, scattered rows and joint experts | Passed |

The last run had 315,890 micro-batches that lost all rows in the last layer. It dropped 129 paused chunks, which the
assertion in `allocate_slots` guards, and ranks dropped begun prefill tasks 35 times. Only one pass ended while joint experts held
sums, so a new test ends a pass before each of its first 12 collectives. It fails if the joint checksum is not cleared.

The callers of `ReductionState` meet its `unsafe` contracts, by reading. That of `write_payload` lacked the condition that only
one thread passes a link.

## Confirmed verdicts

- **[The deleted prompt that seemed cached](bugs/own-kv-counted-as-cached.md) was a wrong count.** Around a trial, 0.6.0 reported
  314 of 315 tokens as cached for a new random prompt in 3 of 3 runs, and this version at most 1. A prompt that was deleted
  before the crashes had no cached token in either. The fix would not hide a leak, since a request's first start counts every
  page. The original history was not examined.
- **The exactness tests add `restored_token_count` to `cached_token_count`.** That sum is the former count, so they are as strict.
- **The reproduction of the lost divergence notice** now keeps 576 cached tokens. Its single flip is found before any divergence,
  and those pages precede it. With two flips that cancel, the ranks diverge and no token stays cached. The live test changed likewise.
- **The test of a diverged rank** is stricter: it demands the right rank, and a repair instead of a replacement.
- **The stuck bit test's retry** follows the manual, by which a call without an acknowledgement gets 503 when an epoch ends.
- **The reproduction of a flipped bit in a model file** passes without reaching its trigger, also on 0.6.0, because its second
  `init` makes the nodes refuse their data directories. A copy that deletes `authority-id` reaches it. The node then refuses
  the damaged file in all three variants, and the control serves.

**Second review.** Reading found no defect in the repairs after a burst, a `touch` or a mismatch of sums: a cached hash restores
every block checksum, so a repair needs no timestamp. The [link buffers](sum-checksum.md#link-buffers) could give wrong output.
