# The KV type and the attention arithmetic

## Problem

Decode reads every cached token in every step, so bytes per token set the speed of long contexts. The default must lose
no measurable quality. I took "measurable" to mean visible next to the error that a quantized model already has from its
8-bit activations.

## Measurements

`tools/measure_kv_quality.py`: mean KL divergence from f32 over 1,024 tokens, with per-token scales. P is the probabilities,
and the last three rows are complete types.
Each cell is "alone / with 8-bit activations". "Rotated" is a Hadamard transform before quantization. The standard error
of the second figure is about 7e-5 for SmolLM2 and 1e-4 to 3e-4 for granite.

| Variant | SmolLM2-135M | SmolLM2-360M | granite-3.1-1b-a400m | SmolLM2-135M, K outliers |
|---|---|---|---|---|
| none | 0 / 2.43e-3 | 0 / 1.87e-3 | 0 / 1.70e-3 | 0 / 2.35e-3 |
| K f16, V f16 | 3.1e-7 / 2.37e-3 | 4.0e-7 / 1.88e-3 | 4.1e-5 / 1.95e-3 | 1.5e-6 / 2.46e-3 |
| K i16 | 2.1e-8 / 2.39e-3 | 1.8e-8 / 1.74e-3 | 1.9e-5 / 1.75e-3 | 1.2e-7 / 2.47e-3 |
| K i12 | 2.0e-6 / 2.43e-3 | 1.7e-6 / 2.00e-3 | 7.3e-5 / 1.68e-3 | 1.3e-5 / 2.38e-3 |
| K i12 rotated | 4.7e-7 / 2.34e-3 | 4.2e-7 / 1.81e-3 | 5.7e-5 / 1.79e-3 | 2.0e-6 / 2.48e-3 |
| K i8 | 5.2e-4 / 3.05e-3 | 4.7e-4 / 2.37e-3 | 1.8e-3 / 3.00e-3 | 4.5e-3 / 7.13e-3 |
| K i8 rotated | 1.3e-4 / 2.52e-3 | 1.3e-4 / 1.95e-3 | 6.8e-4 / 1.97e-3 | 4.6e-4 / 2.91e-3 |
| V i16 | 4.6e-10 / 2.34e-3 | 4.6e-10 / 1.84e-3 | 7.5e-6 / 1.82e-3 | not run |
| V i8 | 3.0e-5 / 2.43e-3 | 2.9e-5 / 1.89e-3 | 3.6e-4 / 1.94e-3 | not run |
| V i8 rotated | 1.4e-5 / 2.42e-3 | 1.3e-5 / 1.85e-3 | 3.0e-4 / 1.73e-3 | not run |
| Q i16 | 1.2e-8 / 2.52e-3 | 1.3e-8 / 1.82e-3 | 4.7e-6 / 1.82e-3 | not run |
| Q i8 rotated | 7.4e-5 / 2.55e-3 | 8.3e-5 / 1.93e-3 | 4.5e-4 / 2.10e-3 | not run |
| P i16 | 1.8e-8 / 2.39e-3 | 1.8e-8 / 1.90e-3 | 9.1e-7 / 1.64e-3 | not run |
| P u8 | 2.5e-4 / 2.65e-3 | 2.8e-4 / 2.15e-3 | 7.9e-4 / 2.35e-3 | not run |
| k16v8 | 1.5e-5 / 2.33e-3 | 1.3e-5 / 1.84e-3 | 2.7e-4 / 1.69e-3 | 1.4e-5 / 2.51e-3 |
| k12v8 | 1.6e-5 / 2.36e-3 | 1.4e-5 / 1.83e-3 | 2.9e-4 / 1.89e-3 | 1.7e-5 / 2.39e-3 |
| k8v8 | 1.4e-4 / 2.48e-3 | 1.3e-4 / 1.94e-3 | 7.0e-4 / 2.23e-3 | 4.7e-4 / 2.95e-3 |

The outlier column adds a constant to two K channels: 100 times the K RMS in layer 0, and 10 times in the other layers.
That leaves the exact softmax unchanged. It stands in for Qwen2.5-0.5B and Qwen3-0.6B, whose downloads the model cache
refused. The factors are my estimate, so the default still needs a check on a real Qwen2.

Longer texts, for a smaller standard error:

| With 8-bit activations | SmolLM2-135M, 4,096 tokens | granite, 3,072 tokens |
|---|---|---|
| none | 2.47e-3 ± 3e-5 | 1.86e-3 ± 6e-5 |
| k12v8 | 2.46e-3 ± 3e-5 | 1.98e-3 ± 9e-5 |
| k8v8 | 2.59e-3 ± 4e-5 | 2.26e-3 ± 7e-5 |

On granite, `k12v8` is 6% above the floor, about one standard error of the difference. A longer text might resolve it.

## Decision

This is the default of standard precision. [precision.md](precision.md) explains why 8-bit and float models use `k16v16`.

- **V has 8 bits.** Its error is under 1% of the noise floor on SmolLM2. Granite's 3e-4 is a sixth of its floor, but even
  16-bit types give 1e-5 to 5e-5 there, probably because any perturbation changes some expert choices.
- **K has 12 bits.** I began with 8 and 16 as the candidates. 8 bits are measurable: 30% more KL on granite and 25% more
  with outliers. 12 bits are within the noise of 16, and at head size 32 a token takes 84 bytes instead of 100 (f16: 128).
  Unpacking costs 9 instructions per 4 vectors, shared by up to 8 queries.
- **Q, K and V are rotated.** That divides the error of 8-bit K by 3 to 10, and that of 8-bit V by 2 on SmolLM2.
- **Q and the probabilities have 16 bits.** 8 bits would halve the dot product instructions (`vpdpbusd`), but 8-bit
  probabilities alone cost more than the whole `k8v8` cache on all three models, and 8-bit Q costs five times the default
  cache on SmolLM2. One 16-bit kernel therefore serves these types. [`all8`](attention-8bit.md) came later.
- **Q is scaled by its L2 norm**, not its maximum. Two full-range 16-bit vectors overflow 32 bits after three products;
  with norms below 2^15 no dot product can. The cost is 1e-8.
- **Scales are bf16, rounded up**: 4 bytes per token instead of 8, for less than 1% of the integer range.
- **No f16 type.** `k16v16` takes 4 more bytes per token, is about as accurate, and needs no second kernel.

Speed of each type, head size 32, 8 ranks of 3 threads, microseconds per layer, one run each:

| Type | Bytes per token | 16 contexts up to 8,327 | 64,000 tokens and 15 short contexts |
|---|---|---|---|
| `k8v8` | 68 | 54 | 278 |
| `k12v8` | 84 | 66 | 333 |
| `k16v16` | 132 | 126 | 521 |
