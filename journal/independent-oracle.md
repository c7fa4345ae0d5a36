# Checking the forward pass independently

## Problem

The reference shares the forward pass with the ranks, so their agreement says nothing about a wrong bias, RoPE layout or
scaling. Short prompts hide RoPE errors. `docs/models.md` and [measurements-0.4.0.md](measurements-0.4.0.md#accuracy-of-published-models) have the resulting tables.

## Choices

- **An own converter, checked by llama.cpp.** llama.cpp's converter was not available. A converter and a loader by one
  author could share a misreading (the Q/K permutation, `logit_scale` as a divisor, `rope_freqs` as divisors). So the
  converter takes its names from the `gguf` package, and llama.cpp must reproduce Transformers from its output. It does for
  all six architectures and three scalings, with a median error of 4.5e-4 to 9.2e-4.
- **Position 63,999 in about a second.** With one layer, the logits of a position need only its own query. Transformers gets an
  attention function that computes four rows, and `caldera logits --positions` skips most other rows. All 70 tests take 40 s on 2
  cores. The cost: no test has two layers at that length.
- **Two tolerances.** With the default KV type, rounding can change an expert choice, and with it a whole position. So
  every position is bounded with `k16v16`, and the median with the default.

## What it found

One defect, in the forward pass before its first commit. In the last layer, rows without logits were split into their own
attention sequence. It shared a page with the remaining rows, which the attention plan rejects, so every prefill would have
panicked. All 49 short tests passed, because they ask for every position; the 21 long ones failed.

## Wrong guesses

- **"Caldera is 2.8 times worse than llama.cpp at Q8_0"** (4.3e-3 against 1.5e-3 on SmolLM2-135M). llama.cpp's KL of
  3e-7 with BF16 weights was too low for rounded activations: its MKL build multiplies large batches in float32. With
  `--ubatch-size 16` it gives 4.2e-3. So about two thirds of the error at Q8_0 comes from 8-bit activations, and about 5% at
  Q4_K_M. A float prefill would break the equality of prefill and decode. 16-bit activations would keep it, at
  half the dot-product rate; [precision.md](precision.md) describes how they were added.
- **"Quantized types are within 2% of Transformers."** With attention scores of standard deviation 3, the median error was
  up to 3.5%. With a Q/K gain of 0.8 it is 1.0% to 2.0%, and Q6_K failed a first tolerance of 2%. Nine roundings of 0.5% to
  0.9% each give about 2%, so that tolerance was set at the expected value. It is now 3%.
- **"Expert flips need a large error."** granite has a KL of 6.7e-4 with float weights and 16-bit KV, 370 times that of
  SmolLM2-135M. llama.cpp has 2.9e-3 on it. Expert flips are the presumed cause; they were not counted.

## llama.cpp as a tool

- `llama-results` writes all logits, but build 9222 aborted on 194 tokens for lack of 16 bytes in its pool. It works with
  token counts that are a multiple of 4.
- The conda-forge build has SSE3 only. BF16 without MKL did not finish 512 tokens of SmolLM2-135M in 73 s of CPU time, so
  the table has no small-batch row for BF16. It says nothing about llama.cpp's speed.

## Tolerances and measured errors

The error of a position is ‖logits − expected‖ ÷ ‖expected‖. The expected logits come from Transformers 5.27.1 in
float32, except in the last row.

| Test | Precision | Statistic | Largest measured | Tolerance |
|---|---|---|---|---|
| Every architecture, as safetensors and GGUF, 80 positions | `high` | Maximum | 0.0017 | 0.002 |
| Architectures without latent attention, 80 positions | `standard` | Median | 0.019 | 0.02 |
| Architectures with latent attention, 80 positions | `standard` | Median | 0.024 | 0.03 |
| The MTP layer of `glm4moe` and `deepseek2`, in both formats | `high` | Maximum | 0.0014 | 0.003 |
| Every architecture, RoPE type and rotation layout, one layer, at positions 1, 8,193, 32,769 and 63,999 | `high` | Maximum | 0.00064 | 0.003 |
| Those long positions with an indexer, where rounding can swap a token at the edge of the selection | `high` | Maximum | 0.0055 | 0.01 |
| Each weight type, and all mixed, against weights decoded by the `gguf` package | `high` | Median | 0.00021 | 0.0005 |
| Each weight type, and all mixed | `standard`, with `k16v16` | Median | 0.020 | 0.03 |
| Q4_K_M from `llama-quantize` and `llama-gguf-split`, MLP width 1,536, 8 ranks, against llama.cpp | `standard` | Median | 0.024 | 0.04 |

As controls, a skipped bias or norm and RoPE frequencies that are wrong by 0.1% must each exceed ten times the
tolerance. The tests' own converter writes the GGUF files; llama.cpp reads them with a median error below 0.002.
