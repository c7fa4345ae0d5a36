# Flips in transient data

**Found by** models that read the journal. No run showed a wrong token.

| Data | Verdict | Test |
|---|---|---|
| Headers of exchanged KV pages | No bug. The journal was wrong: each exchanged message has had a BLAKE3 hash | `flips_in_exchanged_kv_pages_and_their_headers_reach_no_disk` |
| Weights and KV of `caldera reference` | Fixed. Nothing read its kernels' flag, so it could give a wrong verdict. It now stops with "this machine has a memory error" | `reference_gives_no_logits_from_damaged_weights` |
| Two opposite flips of one bit in the partial sums of one stage | Fixed below bit 32, by [factors for each position](../sum-checksum.md#factors) | `no_two_flips_below_bit_32_cancel`, `opposite_flips_in_two_lanes_vectors_panels_or_rows_are_detected` |
| Two flips in the highest bits of partial sums | Open | `known_issue_checksum_detects_flips_of_the_top_bit_of_two_sums` |
| The residual and the input of a stage, in prefill | Fixed | `the_residual_and_the_input_of_a_paused_batch_are_checked`, `the_residual_of_a_large_batch_is_checked_without_a_pause` |
| Other activations, logits, new KV and program state | Open | `known_issue_flip_in_activations_is_reported` |

**Partial sums.** The checksums of contributions must add up to that of their sum, so this checksum must be linear, and the
[squares](flips-cancel-in-checksum.md) do not apply. A linear checksum modulo 2^64 always misses one pair: a flip of the top bit adds its
factor times 2^63, which is 2^63 if that single flip is to be detected, and two of those add up to 0. A prime modulus would detect that pair, but
needs wider arithmetic in every kernel and reduction, and was not tried.

## Activations

Software cannot detect every flip. Take the last check that a value passes: the value is stored somewhere between that check and its use,
as is the result of the comparison, the sampled token ID and the text in the socket's buffer. A flip there is seen by no check.

The chance of a flip is proportional to the bytes times the time between their write and their last read. These are estimates for one of
8 ranks of `full-width`, from the buffers' shapes and the parts of a layer with a short context.

| Buffer | MB | Share of the time in which it matters | Mean MB | Checked |
|---|---|---|---|---|
| Input of a stage, 1,024 rows | 14.7 | All, also while the chunk is paused | 14.7 | Yes |
| Residual of the own rows, or of all without scattering | 3.7 or 29 | The same | 3.7 or 29 | Yes |
| Queries, new KV and attention's output, 1,024 rows | 7.3 | Under 30%, but more with a long context | Under 2.2 | No |
| Channels of the experts, 1,024 rows | 3.1 | Under 55% | Under 1.7 | No |
| Residual and input of 16 decode rows | 0.7 | All | 0.7 | No |
| Logits of 16 rows | About 1 | The output head and sampling, a few percent | Under 0.1 | No |

**Fix.** A micro-batch of 64 rows or more, and any that pauses, gets a checksum for each row of the first two buffers when a stage's input is
complete. They are verified after the stage's last product, with the joint experts' copy of the input, before the sums change the residual.
Nothing writes those rows in between, so there is no false alarm. A mismatch is handled like one of the sums: the step is discarded, and a
second one within an hour names the node. That covers about four fifths of a running chunk's exposure, and all of a chunk that is paused between stages.

**Cost.** Two passes over those rows in each stage. The layer's part `norms` of `prefill-1024` grew from 0.4 to 0.7 ms to between 2.2 and 6.5 ms,
in a layer of 116 to 134 ms on a busy machine. [The ratios](../sum-checksum.md#factors) include it. Decode steps of under 64 rows do no more work.

**What remains.** The unchecked buffers of the table, routes and quanta, and the checked rows while a reduction updates and normalizes them. A decode
step would need four more fork-joins in each stage for 4% of a chunk's exposure. The other buffers each have several writers and readers that work in parts, so each kernel
would need its own check. Neither was built. Computing every step twice would leave only a few bytes, at an estimated half of the rate.
