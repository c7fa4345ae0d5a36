# The vocabulary limited the slots, and batch rows displaced interactive ones

**Found by** a model that compared the manual with the promises of 0.5.0.

**Symptom.** With 262,144 tokens, a class got at most 165 slots, whatever `peak_sessions` and the step time. And in simulated steps of 32 rows, eight batch
requests with tentative tokens left eight interactive ones 177 tokens in 200 steps, instead of 1,600.

**Cause.** Every slot sampled a row in every step, so the [limit on a step's logits](logits-exceed-message-limit.md) became a limit on slots.
`limit_decode_rows` preferred the sequences that had waited longest for a token, in either class. A sequence with tentative tokens is always among them.

**Fix.** The vocabulary limits only the step. If there are more slots than sampled rows, they decode in rotation, and prompts get up to a quarter of those rows.
Admission multiplies the predicted time by the steps of one rotation, so slots beyond `peak_sessions` still keep `min_tokens_per_s`. When rows are short,
one batch sequence competes with the interactive ones, and the others get the remaining rows.

**Rejected.** Several messages for the logits of one step would need buffers for up to 512 sampled rows, so the memory plan would shrink the KV or the steps of
nodes that never have so many sessions.

**Cost.** None while all slots fit into a step. Beyond that, a token takes several steps, and the prediction is pessimistic, since it charges each step for all slots.
A `memory_limit` that reduces the step to fewer than 512 rows still limits the slots, as the manual says.

**Tests.** Without the fix, these three failed: `slots_beyond_the_sampled_rows_of_a_large_vocabulary_decode_in_rotation`,
`slots_beyond_the_sampled_rows_are_added_only_if_the_rate_holds_in_rotation` and `tentative_rows_of_batch_requests_do_not_displace_interactive_rows`.
On real processes with 262,144 tokens, 256 streams decoded at once on one rank and on two, in one epoch. The 64 that were repeated alone had the same tokens.

## Detailed rules

The vocabulary limits the rows that
a step samples, to 381 for 151,936 tokens and 221 for 262,144. More slots than that decode in rotation, and the 72% then
apply to a whole rotation. If a step has too few rows, interactive requests and one batch request get them first.
