# An MXFP4 embedding was shifted

**Found by** a model that tested the model files, with a width of 96: wrong logits, or a panic.

**Cause.** Each load job was padded to a cache line, and had a multiple of 32 rows. A row with an odd number of 17-byte blocks put padding inside the matrix.

**Fix.** Jobs of plain rows have a multiple of 64 rows. The content hash changes only for files that had such padding.

**Tests.** `embedding_rows_of_an_odd_byte_count_are_contiguous` and `only_models_with_corrected_logits_have_another_hash_than_in_release_0_5`.
