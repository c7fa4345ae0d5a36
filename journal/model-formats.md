# Reading published models

## Problem

Six architectures arrive in two formats. The dangerous failure is silent: a skipped bias or an ignored key still gives
fluent text.

## Decisions

- **Consume or refuse.** Binding removes each tensor from a table, and any that remain are refused by name. The same holds
  for GGUF keys under the architecture's prefix. `config.json` cannot be treated that way, because published files carry
  arbitrary members (`transformers.js_config` in SmolLM2), so it has a list of members that are refused.
- **No permutation at load.** GGUF converters interleave the Q and K rows of `llama` and `granitemoe`. The attention
  kernel supports both layouts, so the layout is a property of (architecture, format), and rows stay contiguous.
- **An own safetensors header parser** (60 lines). The `safetensors` crate needs the whole file mapped.
- **An own download client.** `hf-hub` does not resume a plain HTTP transfer. The cache layout is that of
  `huggingface_hub`. The first plan took SHA-256 digests from `revision/main?blobs=true`, but the mirror that was tested
  omits them there, so the client reads the `tree` listing.
- **Q5_0 is read as Q8_0.** It was not in the list of types. But `llama-quantize` substitutes it for Q4_K wherever a row
  is not a multiple of 256, which is most of a Q4_K_M file of SmolLM2 (hidden sizes 576 and 960). Widening is lossless
  and needs no kernel; it costs 8.5 instead of 5.5 bits per weight in those tensors.

## More weight types

Q4_K_S and Q5_K_M files contain Q5_1, and Q4_0 with an importance matrix contains Q4_1, so common files were refused. Widening
each new type to Q8_0, as above, would have cost up to 2.5 times the bytes in every step. Q4_1, Q5_0, Q5_1, Q3_K, IQ4_NL, IQ4_XS
and MXFP4 are now constants of the one quantized kernel. Q5_0 keeps the bits that it had when it was widened.

- The codebook types need one byte shuffle for each vector. IQ4_XS and MXFP4 have 8-bit scales, so two blocks share a line of them.
- Q3_K first had GGUF's two bit planes, which take four instructions to unpack each vector. It now has two 3-bit quants in each
  byte, and only two groups of eight are assembled from the remaining bits.
- A first test of mixed types failed with a median error of 0.042. The cause was one flipped expert at position 6, and no kernel.

Bytes per second of one row, relative to Q4_0: Q4_1 99%, Q5_0 97%, Q5_1 97%, Q3_K 85%, IQ4_NL 98%, IQ4_XS 94%, MXFP4 99%. These are
means of 45 runs of `matmul_roofline types 2 4` on three virtual machines of 8 vCPUs, with a standard error of 4 points; single
runs vary by a third. Q3_K with bit planes gave 64 to 74% in three single runs, so the new layout's gain is likely but not precise.

## Quantized safetensors

The large models are published quantized, so a reader of floats alone loaded none of them except GLM-5.

| Format | Held as | Alternative |
|---|---|---|
| FP8 with block scales | Q8_0, whose steps are much finer than FP8's for all but the smallest weights of a block | An FP8 kernel would save 6% of the bytes, but has no integer dot product |
| MiMo's MXFP4 | MXFP4, with its nibbles reordered | |
| Kimi's INT4 | Q4_0. The BF16 scale is exact in f16 from 2^-17 upwards | |

- The block size comes from `config.json`. Transformers derives it from the scale grid, which fails for partial blocks.
- `mimo_v2` fuses Q, K and V in one chunk for each KV head, and pads the scales of each chunk. The layout comes from two
  independent programs' tests. A float copy of that tensor may have either order of rows, so it is refused.
- The test's INT4 packing equals that of compressed-tensors 0.21. For `tiktoken.model`, SmolLM3's vocabulary with Kimi's pattern
  gave the IDs of tiktoken 0.14 for 49 texts of 140,051 tokens. Kimi's own file was not available.

## Configuration precedence

0.4.0 merged `rope_scaling` into `rope_parameters`, and applied routing members that Transformers ignores for the architecture.
The options were to refuse such files or to follow Transformers. It now follows, because the files are valid. The content hash
changes only if the old reading gave another configuration, so saved requests of all other models continue.

## Damaged files

Hashing cannot find damage without an expected value, so `model_sha256` is optional and three cheap checks always run: the size
of each part, the last rows of each file, and every scale as it is read. Zero rows at a file's end are legitimate padding in
vocabularies and MLP widths, so that check allows the declared padding tokens, or one row in 16.

## Tool call parsers

`dynamo-parsers` 13.1.3 covers Kimi and DeepSeek, but depends on tokio, openai-harmony, a Python parser and its own protocol
crate. A saved request also needs a parser whose output never changes. The three new formats share the existing scanner instead.
Of the published templates, those of GLM-5.2, Kimi K2 and DeepSeek V3.2 render as in Transformers, with and without tool calls.
DeepSeek V3.1's differs only by the description of the tools, which Caldera adds.

## What cannot be detected

A part of a split GGUF file holds only its number, the part count and the total tensor count. If two quantizations of one
model were split at the same tensors, a swapped part gives a valid model with mixed types. The content hash differs, so a
node with such a part cannot join nodes without it. A part that was split elsewhere is caught by a duplicate tensor or by
the total count.

## Fuzzing

`gguf_header` ran 4,474,512 inputs and `gguf_model` 50,983, for 90 s each with AddressSanitizer. Neither found a failure.
