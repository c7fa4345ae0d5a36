# A shard that ended in zeros, or a damaged `config.json`, was served

**Found by** a model that tested the model files.

**Cause.** The check of a file's end took any sixteenth of a matrix for padding, which in `lm_head` holds the end-of-turn token. It did not cover FP8 scales.
A download outside LFS was checked only by its size. Reading also showed that small cache files were renamed without `fsync`.

**Fix.** Zero rows need evidence of padding: the tokenizer must not use them for text or for the end of a turn, or the MLP's other input matrix must end in a zero row too.
Small downloads are compared with their Git object ID, and cache files are synced. Files that are already cached are not verified again.

**Tests.** `zero_rows_at_the_end_of_a_file_must_be_padding`, `a_zero_row_of_an_mlp_is_padding_only_if_both_matrices_have_it` and
`small_file_is_verified_by_its_git_object_id`. No test cuts the power before a sync.
