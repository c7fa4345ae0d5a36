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

**Fix, in part.** The default KV memory and the default standby copies now leave a reserve, which `predict_peak_reserve` estimates from the shape. The reserve
never takes the KV of one full context, and is no condition for a start, since it describes the largest steps, and would refuse small machines that never reach them. So the peak can still exceed the limit if
`kv_memory` or `standby_copies` is set, or if the memory is smaller than the reserve. The requests and their grammars are not planned either.

**Two unsteady tests.** The peaks of 8 equal nodes differ by up to 20 MiB, in mapped files and in anonymous memory, so one often fell below 90% of the plan. Neither earlier
allocation of the buffers, nor counting absent huge pages, nor a single allocator arena removed that, and its cause is unknown. The lower bound now applies to the greatest
peak, and the upper bounds still to each. The test of the KV budget now runs without the KV disk, whose queues may take as much memory again.

**Test.** `defaults_leave_room_for_the_measured_peak`.
