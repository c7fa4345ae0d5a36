# The image encoder

**Problem.** An A4 page is 13 tiles for SmolVLM, each of 107 billion multiply-adds, which is ten times its prefill. The rows must have
the same bits on every kernel set and thread count, and the encoders of GLM-5.3-Flash and DeepSeek V4.1 should need no other code.

**Decision.** One encoder runs all three, from a description of its stages. Every product, also those of attention, multiplies 16-bit
integers with one scale for each row. The scale limits a row's L2 norm to 46,000, so by the Cauchy-Schwarz inequality no dot
product exceeds 32 bits, and its terms may be added in any order.

| Option | Why not |
|---|---|
| Binary32 | Half the multiply-adds for each instruction, twice the memory, and a fixed order of additions |
| The language model's kernels | They convert and scale after each block, which suits a few rows. A tile has 1,024 rows, and its keys and values are no stored matrices |
| BF16 instructions | Their results differ between processors |

## Measurements

SmolVLM-256M's A4 page took 7.6 and 8.9 s on three threads of a busy Xeon with AVX-512, including the load of the weights. In
alternating runs, PyTorch 2.13 in binary32 took 11.8 and 14.5 s. Decoding the Group 4 file took 74 ms, and resizing it 100 to 150 ms.

Numerals on one-bit A4 drawings, with three ranks, against Transformers in binary32:

| Model | Tiles | Read by Caldera | By Transformers | Equal replies | Greatest error of a log-probability |
|---|---|---|---|---|---|
| SmolVLM-256M | 13 | 8 of 8 | 8 | 8 | 0.013 |
| SmolVLM-256M | 1 | 11 of 12 | 11 | 12 | 0.025 |
| SmolVLM2-500M | 1 | 6 of 6 | 6 | 6 | 0.009 |
| granite-docling-258M | 1 | 5 of 6 | 5 | 6 | 0.012 |

The two large encoders have run only with random weights. For 28 sizes from 1 x 1 to 8,000 x 8,000 and 1 x 32,768 pixels, a tiny
encoder's rows had a relative error of at most 0.0016 against Transformers (GLM), and 0.0006 against equations that match mlx-vlm
(DeepSeek). With DeepSeek's full sizes, an A4 page is 8,580 patches. It had an error of 0.0018, and took 69 s on three threads of a busy
machine, where PyTorch took 119 s.

`tests/oracle/measure_images.py` and the example `measure_encoder` repeat the measurements.

## Findings

- The first kernel computed 8 rows by 32 outputs, with 29 micro-operations for 16 multiply-adds. With 12 interleaved rows behind one
  pointer, and a softmax to the base 2 that is fused with its quantization, a page took a fifth less time.
- Pillow resizes vertically first if the height shrinks over twice as much as the width. With the other order, the intermediate
  rounding changed a log-probability by 0.077.
- The `image` crate accepts a truncated JPEG file, and fills the rest with gray. Caldera calls its decoder in strict mode.
- The `tiff` crate ignores `FillOrder = 2`, which fax software writes, so Caldera reverses those bits itself.
- GLM's processor allows 8,000 tokens for an image. Attention is quadratic in them, so Caldera's limit is 2,000.
