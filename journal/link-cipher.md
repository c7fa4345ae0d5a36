# The cipher on the cables

## Problem

Each rank seals and opens every partial sum seven times. Without any encryption a decode step was 6.1% shorter
([row-groups](row-groups.md)), and steps with prefill send more bytes.

## Options

Nanoseconds to seal one frame in place, best of 20 series on one Zen 5 vCPU. A row of narrow-96 packs into about 850 B.
The step is that of 16 sessions with the contexts of `drafting`, with the ciphers alternating inside one run.

| Cipher | 850 B | 13,000 B | 40,000 B | Median decode step in two runs, ms |
|---|---|---|---|---|
| AES-256-GCM, aws-lc | 315 | 1,476 | 4,121 | 25.33, 25.17 |
| AES-128-GCM, aws-lc | 303 | 1,394 | 3,849 | |
| AEGIS-256 | 171 | 1,795 | 5,378 | |
| AEGIS-256X2 | 164 | 1,030 | 2,920 | |
| **AEGIS-256X4** | 132 | 631 | 1,677 | 24.62, 24.49 |
| AEGIS-128X2 | 133 | 667 | 1,794 | |
| AEGIS-128X4 | 89 | 301 | 753 | 24.47, 24.27 |

**Wrong guess: AES-128 would save a quarter.** It has 10 rounds against 14, but saved 6%.

## Decision

AEGIS-256X4, which gains 2.7% of a decode step. AEGIS-128X4 gains 0.7% more, but halves the key, and its state needs all 16
AVX2 or all 32 NEON registers. Every node must use the same variant. Its speed on Arm was not measured.

The cost is a second cryptographic library, and a cipher without FIPS approval. Keys still come from the TLS handshake.

One key per sender, so that a frame is sealed once for all links, would now gain under 1% (calculated). It was not built.
