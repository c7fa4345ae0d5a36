# A new tokenizer was combined with the old weights

**Found by** two models that tested slices and scheduling. The model's directory was updated ahead of a restart. After an
`apply` of `template_date`, or after a peer asked for the manifest, replies matched neither version.

**Cause.** The weights' files stayed open, but the tokenizer's files were read by path whenever they were needed.

**Fix.** Opening a model reads its text files once (`checkpoint/src/text_files.rs`), and then checks that the weights'
inodes are still at their paths. The tokenizer and the manifest use only that snapshot. `apply` also keeps the content
of `chat_template`, which had the same fault.

**Tests.** `apply_reads_no_text_file_again` in `operations/slices/changes.rs`, and
`manifest_opens_a_sharded_directory_with_the_same_hash_and_tokenizer_files`.

**Cost.** A node keeps the text files of a safetensors model in memory, as it keeps a GGUF file's metadata.
