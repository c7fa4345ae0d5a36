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

## What cannot be detected

A part of a split GGUF file holds only its number, the part count and the total tensor count. If two quantizations of one
model were split at the same tensors, a swapped part gives a valid model with mixed types. The content hash differs, so a
node with such a part cannot join nodes without it. A part that was split elsewhere is caught by a duplicate tensor or by
the total count.

## Fuzzing

`gguf_header` ran 4,474,512 inputs and `gguf_model` 50,983, for 90 s each with AddressSanitizer. Neither found a failure.
