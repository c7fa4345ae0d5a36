# Flips in transient data

**Found by** models that read the journal. No run showed a wrong token.

| Data | Verdict | Test |
|---|---|---|
| Headers of exchanged KV pages | No bug. The journal was wrong: each exchanged message has had a BLAKE3 hash | `flips_in_exchanged_kv_pages_and_their_headers_reach_no_disk` |
| Weights and KV of `caldera reference` | Fixed. Nothing read its kernels' flag, so it could give a wrong verdict. It now stops with "this machine has a memory error" | `reference_gives_no_logits_from_damaged_weights` |
| Two opposite flips of one bit in the partial sums of one stage | Open | `known_issue_checksum_detects_opposite_flips_in_two_sums` |
| Activations, logits, new KV and program state | Open | `known_issue_flip_in_activations_is_reported` |

**Partial sums.** The checksums of contributions must add up to that of their sum, so this checksum must be linear, and the
[squares](bug-flips-cancel-in-checksum.md) do not apply. A linear checksum modulo 2^64 always misses one pair: a flip of the top bit adds its
factor times 2^63, which is 2^63 if that single flip is to be detected, and two of those add up to 0. That argument covers only two top bits.
Factors by position would detect most other pairs, including that of the test, but need a 64-bit multiplication for every sum in every kernel.
They were neither built nor timed. A pair needs two flips within one stage, while one flip in an activation suffices.

**Activations.** Software cannot detect every flip. Take the last check that a value passes: the value is stored somewhere between that check and its use,
as is the result of the comparison, the sampled token ID and the text in the socket's buffer. A flip there is seen by no check. That does not exclude
checks of the large buffers. A checksum from the write of an activation row to its projection would detect the test's flip, and replicas could compare
checksums of new KV. Computing every step twice would leave only those few bytes, at an estimated half of the rate. None of these was tried.
