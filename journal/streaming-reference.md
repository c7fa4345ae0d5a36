# The streaming reference

## Problem

`Reference::load` allocates the whole model. The 1T model has 562 GB, so no machine with 512 GB could check that a
group's tokens equal those of one machine.

## Design

A record has its tokens, so the input of every row is known in advance. The streaming reference loads the embedding, each
layer and the output head in turn, passes all rows through that part in chunks of 256, and samples every position at the
end. Up to the first wrong token, those are the samples of the whole-model reference.

- **A part is an ordinary model.** `Checkpoint::select_part` returns one of at most one layer, so the loader, the KV cache
  and the forward pass are unchanged. The alternative, optional layers in `RankWeights` and `KvCache`, would have
  touched the serving path, and was not built.
- **A row keeps its residual, and in a sparse model its selection.** The first plan also kept the quanta, but they are a
  function of the residual. Records use one KV cache of one layer in turn.
- **Records share a pass as far as their residuals fit.** As in the whole-model reference, they share no prefix.
- **Discarded tentative tokens are not in the record.** Their rows become branches in a further pass, which computes the
  record again up to its last branch. Branches run in descending order of position, so each can overwrite the KV. A branch
  grows by one token in each pass, so the longest run takes 25 passes. A record's branches get about as many rows in one
  pass as its output has, and the rest wait.
- **The whole model is still used if it fits,** because it needs no further passes, and also checks decode against prefill.

One message can differ. If the reference fails on its own continuation after a wrong token, the whole-model reference
reports that failure, and the streaming one reports the token.

## Memory

`ReferenceMemory` estimates from above, and the process's measured size is added. Each run below had the limit that the
error for `--memory-limit 1` names, and 2 to 4 threads. They are single runs of the optimized development build on a busy
machine, and most of a short run is the generation of the weights.

| Generated model | Rows | Limit, MiB | Peak RSS, MiB | Seconds |
|---|---|---|---|---|
| `full-width` (23 GB) | 698 | 5,836 | 5,712 | 20 |
| `full-width,layers=2` | 64,299 | 7,675 | 7,590 | 103 |
| `full-width,layers=1`, loaded whole | 64,299 | 6,162 | 6,059 | 11 |
| `glm-5,layers=2` | 599 | 5,917 | 5,624 | 25 |
| `glm-5,layers=1` | 20,299 | 6,578 | 6,125 | 13 |
| `mimo-pro,layers=2` | 599 | 8,408 | 8,128 | 39 |
| `kimi-k2,layers=2` | 599 | 9,705 | 9,451 | 35 |
| `tiny-sparse`, 40 records in 7 groups | 61,960 | 94 | 49 | 2 |

The records of the first and last rows came from a running node. All equalled the reference, except one with a planted
token. The other rows had arbitrary tokens, so they measure only memory. For 599 rows, `full-width,layers=96` asks for
5,855 MiB; it was not run.

The check comes after the tokenizer and the records are loaded. [An independent check](reference-check.md) added the parsers of
constrained records to the estimate.

## A session of 64,000 tokens

Eight ranks of ba558832 served `generated:full-width,layers=18` on one machine with 32 Zen 5 vCPUs and 126 GiB, without standby
copies. They held 102 GiB of weights. The session had 63,872 prompt tokens and 128 sampled ones, and its first token took 374 s.
With `--memory-limit 22GiB`, all 128 tokens equalled the streaming reference, which took 736 s and a peak RSS of 8.4 GiB.
Both are single runs beside other work. 19 layers, which need another 5.5 GiB, were not tried.
