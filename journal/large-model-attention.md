# Latent, sparse and windowed attention

## Problem

The published models near 1T parameters have latent attention (Kimi, DeepSeek), an indexer on top of it (GLM-5), or sliding
windows with sinks and unequal key and value sizes (MiMo). All must keep their bits on any rank count, and work with shared
pages, recovery and drafts. The grouped kernel stores 16 tokens across the lanes of a vector, so it cannot gather the 2,048
scattered tokens of a selection, and it stops at 256 channels.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Kernel | Extend the grouped kernel; one kernel for each family; one token-major kernel | One token-major kernel. A window, a selection and a whole context are all lists of tokens. The grouped kernel and its golden bits stay untouched |
| Latent attention | Expand keys and values for each head; compute in the latent space | The latent space, in prefill too. Expansion needs about a third of the arithmetic in prefill, but would give other bits than decode |
| Split between ranks | By head; by token | By head, with the whole cache on every rank. It needs no further collective, and any rank can restore any other. It costs 8 times the memory (15 GB per rank for 16 contexts of 18,000 tokens in GLM-5), disk and reads |
| Indexer | Repeated on every rank; split by index head; split by row | By row. Repetition costs 4,096 multiply-adds per token on each rank. A split by head must reduce a score for every token. A split by row sends only `top_k` positions, in one more all-reduce |
| Top-k | Sort; quickselect over all scores; a threshold from a sample of 1 in 32, then quickselect | The threshold. It is exact, because too few candidates cause a second pass over all |
| Merge of spans | From left to right, as in the grouped kernel; a fixed tree of 32 stripes | The tree. With one KV head, a few sessions must fill all threads, and a state of 512 channels for every span is too large to keep. The tree also permits a later split by token with the same bits |
| Windowed pages | Free them behind the window; keep them | Keep them, so that every prefix stays reusable and a page has one size. Only the window is read |

Only the chosen options were built. The others were rejected by calculation.

## What the oracles showed

- `standard` precision has a median error of up to 0.024 with latent attention, against 0.014 for the earlier architectures. The
  query passes through three more 8-bit roundings.
- At position 63,999 the sparse models differ by up to 0.0055, and the others by 0.00064. Rounding swaps tokens at the edge of the selection.
- The latent norms have a fixed epsilon of 1e-6, whatever `rms_norm_eps` says.
- MiMo's window has two conventions. GGUF files and the publisher's `mimo_v2` count the query's own token, but Transformers
  5.27 adds one to `sliding_window_size` for `mimo_v2_flash`. Each format is read by its own convention.
- Some GGUF files of GLM-5.2 repeat the indexer in every layer and record no schedule. Running all of them would be silently wrong.

## Speed

[measurements-0.5.0.md](measurements-0.5.0.md#layers-of-large-models) has the step times and their method. Attention alone, in milliseconds on
one core as one of 8 ranks, in three runs:

| Layers | `patents-16` | The same, 4 rows each | One context of 64,000 | Roofline of `patents-16` |
|---|---|---|---|---|
| `kimi-k2`, one dense | 37-46 | 105-111 | 8.5-9.2 | 28 |
| `mimo-pro`, one full and one windowed | 27-33 | 96-109 | 5.7-8.4 | 17 |
| `glm-5`, two sparse, one indexer | 14-15 | 48-51 | 1.2-1.5 | 7 |

The rooflines take 90 GMAC/s of 16-bit products for a core, which is half of its measured Q4_0 rate. These figures precede the tuning below.

## Tuning

The old and the new crate were linked into one program, which alternated them call by call on 2 ranks of 4 threads, on two or three virtual machines
with 8 Zen 5 vCPUs. The outputs were equal. Each rank had the heads of one of 8 ranks, and contexts of 18,000. A cell is the range of the machines'
median ratios, new over old. Each row includes those above it.

| Change | Kimi, 1 row | Kimi, 3 rows | MiMo, 1 row | MiMo, 3 rows | GLM-5, 2 rows |
|---|---|---|---|---|---|
| The first rewrite, described below | 0.84-0.88 | 0.94-0.95 | 0.87 | 0.85-0.88 | 0.93-0.96 |
| Lane sums with shuffles inside 128 bits, and an unrolled softmax | 0.85-0.89 | 0.90 | 0.81-0.87 | 0.85-0.87 | 0.93-0.96 |
| Prefetch into L1 instead of L2 | 0.82-0.88 | 0.86-0.90 | 0.81-0.87 | 0.80-0.85 | 0.75-0.87 |
| The second row with AVX2 | 0.82-0.86 | 0.83-0.91 | 0.70-0.77 | 0.71-0.73 | 0.84-0.86 |

A last run of the final code on two machines gave 0.69-0.78 and 0.80-0.90 for Kimi, 0.77-0.82 for MiMo with 2 rows, and 0.69-0.88 for GLM-5.

The first rewrite made four changes, which I did not measure apart:

- For 16-bit keys, a vector holds 8 channels of each of 4 queries, and the key is broadcast. That needs 9 instructions for 16 lane sums instead of 45.
- Four queries share the softmax's horizontal reductions, and a complete span has no masks.
- A span checks its offsets once, and computes those of a whole page with vector instructions.
- The next span is prefetched during both products. Before, the scores had to fetch it at twice the mean rate.

| Experiment that was not kept | Result |
|---|---|
| 16 jobs per thread instead of 6, although threads idle for 8% of a call | 0.95-1.05, because each job prepares its queries and starts cold |
| A second prefetch of the next four tokens | 0.93-1.02 |
| The softmax in three passes over all queries, with interleaved exponentials | No gain in unpaired runs |

A product still takes 0.35 to 0.6 ns, against 0.2 for the multiply-adds alone. The softmax is a fifth of MiMo's time, and a span with its queries and
states exceeds the L1 cache. The indexer gained 0-4% from the L1 hint.

## Not tried

- A split by token for dense latent attention. It would divide Kimi's KV reads and memory by 8, but not its arithmetic.
- 8-bit queries, which would halve the multiply-add instructions of the scores.
- Computing the down projections once instead of on every rank. In GLM-5 they are 16M of a rank's 75M multiply-adds per row.
- Sharing the reads of a common prefix between sequences, as the grouped kernel does.
