# Copied indexers could be run

**Found by** a model that read the GGUF loader. Some files of GLM-5.2 copy each indexer into the layers that share it, and record no schedule. Caldera recognizes them
by their context length, so a file with an edited length would have run every copy.

**Fix.** A model in which two successive indexers have equal weights is refused, and the error names the key that gives the schedule.

A file with that context length gets GLM-5.2's schedule only if two of its indexers have equal norm weights. Otherwise every layer runs its own.
The matrices are not compared, because a quantizer may round each copy differently. The norm is F32, so copies and any constant filler stay equal.

**Evidence.** The published weights were not available. By ROCm/ATOM's pull request 1260, the publisher's 57 shared layers have no indexer weights. By a comment on
ik_llama.cpp's pull request 2093, Unsloth's files duplicate them into every layer. A plan from headers alone still assumes the schedule.

**Regression.** A model that tested the comparison of norms found that such a file kept the content hash of 0.5.0 if its epsilon is 1e-6, so a saved
request continued with other tokens. A corrected schedule now changes the hash. `corrected_indexer_schedule_changes_the_hash_of_release_0_5` compares
with the hashes from before that fix.

**Tests.** `copied_indexers_need_a_schedule`, and `schedule_of_glm_5_2_applies_only_to_copied_indexers`, which failed before the comparison of norms.

## Detailed rules

Some GGUF files of GLM-5.2 omit which layers select tokens for sparse attention. From a context
length of 1,048,576, a file with copied indexers gets the published pattern: layers 0, 1, 2 and then every fourth.
