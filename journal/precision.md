# Precision that follows the weights

## Problem

For the same file, Caldera should be no further from Transformers than llama.cpp. That held for Q4_K_M only. With Q8_0 the
KL divergence was 1.5 to 2.8 times that of llama.cpp's float32 path, and with BF16 it was 2 to 84 times. The rounding that is
invisible next to 4-bit weights dominates next to better ones.

## Causes, and the gain of each change

Mean KL divergence over 4,096 tokens. The 14-bit row with `k16v16` is an earlier run on the safetensors files.

| BF16 weights | SmolLM2-135M | SmolLM2-360M | granite |
|---|---|---|---|
| `k12v8`, 14 fraction bits | 2.7e-5 | 2.8e-5 | 6.3e-3 |
| `k16v16`, 14 fraction bits | 1.8e-6 | 3.7e-6 | 6.7e-4 |
| `k16v16`, 16 fraction bits (chosen) | 1.7e-7 | 3.0e-7 | 4.9e-4 |
| `k16v16`, 18 fraction bits | 6.2e-8 | 8.0e-8 | 2.8e-4 |
| llama.cpp, float32 path | 3.2e-7 | 5.1e-7 | 2.9e-3 |

The KV type alone was not enough: the integer reduction then dominates.

| Q8_0 weights | SmolLM2-135M | SmolLM2-360M | granite |
|---|---|---|---|
| 8-bit activations, `k12v8`, 14 fraction bits | 4.27e-3 | 4.61e-3 | 3.7e-2 |
| With remainders, `k16v16`, 16 fraction bits | 1.51e-3 | 1.65e-3 | 1.9e-2 |
| llama.cpp, float32 path | 1.51e-3 | 1.65e-3 | 2.5e-2 |

On SmolLM2 the KV type and the reduction explain 3e-5 of that gain, and the activations the rest. What remains is the error
of the weights.

## Options for the activations

Only the last was built.

| Option | Assessment |
|---|---|
| Search for a better 8-bit scale | The activations' error would have to vanish, not shrink, to reach the float32 path |
| Float activations, with weights decoded in registers | The float kernels run at 1,700 GMAC/s, against about 4,500 for Q8_0 |
| 16-bit integer activations | Half the rate, and new kernels for five types on four instruction sets |
| Quantize the rounding error as a second row | Half the rate, and no new kernel: the same tile runs twice on cached weights |

Matrix time rose 1.7 times in prefill, 1.4 times for 16 sessions and 1.2 times for one. [measurements-0.4.0.md](measurements-0.4.0.md#cost-of-high-precision) has the rates.

## Wrong guess: more fraction bits are free

I began with 18 bits. BF16, which has no remainders, became 15% to 30% slower in prefill and with 16 sessions, with almost
unchanged matrix time. The likely cause is that a block of sums wider than 16 bits takes 32 bits on the wire. With 16 fraction
bits the loss is about 5%, and the divergence is still below llama.cpp's.

## Decision

- Two named precisions, each a numerics version. `standard` keeps the bits and the fingerprint of 0.1.0, so 4-bit models are
  unaffected, and any operator can keep saved requests running through the upgrade.
- The default is `high` if most layer weights have 8 bits or more in the file. Q5_0 is widened to Q8_0 in memory, and must not
  count: `llama-quantize` uses it for most matrices of SmolLM2's Q4_K_M.
- 4-bit models stay `standard`. `high` would gain 0% to 6% of KL divergence for twice the matrix arithmetic, and `standard`
  already matches llama.cpp's generation path.

## Cost for standard precision

The first version looped over the parts inside the tile loops, and narrow-96 was slower in 3 of 3 noisy pairs of runs
(prefill by 6% to 11%). The remainder's code now runs in separate functions. In two comparisons on 28 vCPUs, each with both
builds alternating on every vCPU, the median time of a narrow-96 layer's matrix products and residual steps was -0.5% to +4%
from 0.1.0, typically +1%. Means were useless there: single runs varied by a factor of two.

## Upgrade check

Version 0.1.0 wrote one completed and one unfinished request with SmolLM2-135M, and the new binary opened the directories.

| Weights | Setting | Completed request | Unfinished request |
|---|---|---|---|
| Q8_0 | Default | Equal events | Its 10 saved tokens, then `model_changed` |
| Q8_0 | `--precision standard` | Equal events | Equal tokens and log-probabilities to the end |
| Q4_K_M | Default | Equal events | Equal tokens and log-probabilities to the end |
