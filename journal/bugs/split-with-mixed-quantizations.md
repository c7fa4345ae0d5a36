# A split GGUF file loads with a part of another quantization (open)

**Found by** a model that read the loader.

**Cause.** A later part records only its number, the part count and the total tensor count. The first part has no hash,
name or type of a later part's tensors.

**Why no fix is possible.** Each GGUF tensor has its own type, and published quantizations mix types freely. Take parts 1
and 2 of quantization A and part 3 of B. A valid quantization with A's metadata, which uses B's types for the tensors of
part 3, has exactly the same bytes in all three files. A check that refuses one therefore refuses the other.
`general.file_type` names only the predominant type, and is equal in both.

**Effect.** Every tensor is decoded by its own type, so the logits are correct for that mixed quantization. The content
hash differs, so the node cannot join nodes with other parts, and no saved request continues on it. `model_sha256`
supplies the missing information.

**Tests.** `parts_of_two_quantizations_equal_those_of_one_mixed_quantization` compares those bytes.
`known_issue_part_of_another_quantization_is_refused` remains.
