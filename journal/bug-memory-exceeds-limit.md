# A node's peak memory exceeded `memory_limit`

**Found by** a model that tested large shapes: `glm-5` peaked 9% above a tight limit.

**Cause.** The planned buffers were fitted to one prompt on 8 ranks with 32,768 tokens. They omit the tokenizer, the logits, the buffers that grow with a
rank's share, and the capacity that a buffer keeps after a larger batch. Building SmolLM3's tokenizer alone peaks at 340 MiB.
These peaks are from one run each, with 1 thread, 48 MiB of KV, a prompt of 6,500 tokens, 16 sessions and a scored prompt:

| Shape | Ranks | Planned buffers | Peak beyond weights and KV |
|---|---|---|---|
| `narrow-96`, 4 layers, 154,880 tokens | 1 | 114 MiB | 617 MiB |
| The same | 8 | 114 MiB | 484 MiB, during the load |
| `wide-moe`, 2 layers | 2 | 312 MiB | 781 MiB |
| `glm-5`, 2 layers | 8 | 1.9 GiB | 1.9 GiB |

**Fix, in part.** The default KV memory now leaves a reserve, which `predict_peak_reserve` estimates from the shape. The reserve is no condition for a start,
since it describes the largest steps, and would refuse small machines that never reach them. It costs up to 75% of the default KV memory under a tight limit.

**Two regressions of the first fix** were found by a model that upgraded a group with an unchanged cluster file. The smaller KV memory no longer held a saved
request, so the reserve now never takes the KV of one full context. And nodes gave up default standby copies for the reserve, even 810 KiB of them, so `failover`
failed. The choice of the copies now ignores the reserve.

**Still open.** The peak can exceed the limit if `kv_memory` is set, or if the reserve does not fit beside the weights, the standby copies and the least default KV memory.
The requests and their grammars are not planned either. The plan also limits the disk's queues to `kv_memory`, but the write queue keeps pages that have left
the KV memory: with 21.5 MB of KV and a writer that paused 40 s after each burst, a rank grew by 68 MB, against 27 MB without the disk.

**Two unsteady tests.**

- The peaks of 8 equal nodes ranged from 130 to 150 MiB, with a plan of 156. They occur during the load, in which the tokenizer is built beside the weights, so they
  depend on which finishes first. Earlier allocation of the buffers, counting absent huge pages and a single allocator arena were wrong guesses. The test now delays the
  tokenizer until the weights are resident, and 64 peaks on a busy machine were between 149 and 156 MiB. Both bounds apply to each node.
- The test of the KV budget allowed 43 MB of growth, and the disk's write queue took it to between 40 and 48 MB. It now runs twice: with that bound and no KV disk,
  and with the default disk and an allowance for its queues.

**Tests.** `default_kv_memory_leaves_room_for_the_measured_peak`, `peak_reserve_keeps_the_standby_copies_and_the_longest_request`, and the two `known_issue_` tests in `memory_plan.rs`.
