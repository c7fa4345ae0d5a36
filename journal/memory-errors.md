# Memory errors

## Problem

The workstations may lack ECC memory. In version 0.6.0, one flipped bit in one of eight nodes' weights gave 2,287 wrong
tokens of 2,751 in 15 s, without an error. The KV of that time reached the disks, and stayed wrong after all nodes restarted.

The comparison of the ranks' hidden states cannot see that. A wrong weight changes one partial sum, and the all-reduce gives
every rank the same wrong total. Norms and routers entered that comparison only with scattered rows. A divergence named
rank 1 if the leader was wrong, and reloaded no weight, so it recurred.

## The checksum

This section and the costs below describe version 0.7.0. [Squares](bugs/flips-cancel-in-checksum.md) were added later.
It is the wrapping sum of the 32-bit words, each times an odd factor for its lane in the cache line. A kernel needs one vector
addition for each line, and one reduction for each comparison.

- Any change within one word is detected. By enumeration, 1 in 364 pairs of random flips in one comparison cancels. The top
  bits of two words always do.
- Without the factors, a faulty data pin that sets a bit in one word and clears it in another would cancel.
- It is linear, so storing a token adds the difference of the new and old words. Computing a group's checksum again after each
  store would read 10 KB, and would make earlier damage valid.

The checksums are part of the data: they follow a matrix's panels, and end a KV page. A separate table was not built, since it
leaves gaps. It would be computed up to 80 s after the weights were packed, and a page would wait unchecked in the disk's
queues. Inside the data, they pass through the weight cache, transfers and disks without further code. They cost 4 bytes for
each panel, 1 byte for each token and head of grouped KV, and 4 for token-major KV, since sparse attention reads single tokens.

| Data | Unit | Verified |
|---|---|---|
| Matrices, with their scales | Panel of 32 outputs | By the last tile of rows that reads it |
| Embedding | Row | When it is read |
| Norms, biases, sinks | Vector | After each forward pass |
| RoPE | The frequencies; a row's table | When keys are stored |
| Grouped KV | 32 tokens | By the last tile of queries of each span |
| Latent and windowed KV | Token | After each span |
| Index keys | Page | After it is scored |
| All KV | As above | At each copy, export and import |
| Arenas and used pages | As above | By the scrub, and before the weight cache becomes valid |

## Where the kernels add the lines

One process held the kernels without checksums and two variants, and alternated their calls 150 or 300 times on 3 threads of
a busy Zen 5 machine. The numbers are the median added time in percent, with the range over runs where there were several.
The matrices are Q4_0 expert slices of 192 by 7,168, from memory.

| Variant | Kernels | Gated: 1 row | 4 | 32 | Reduced: 1 row | 4 | 32 |
|---|---|---|---|---|---|---|---|
| A separate pass after the panel | AVX-512 | 7 to 18 | 8 to 13 | 2 to 4 | 8 to 21 | 6 to 19 | 1 to 4 |
| In the block loop, after the arithmetic | AVX-512 | -1 | 14 | **71** | 1 | **48** | **56** |
| **In the block loop, before it** | AVX-512 | -1 to 4 | 1 to 4 | 1 to 2 | 1 to 4 | -2 to 8 | 1 to 3 |
| A separate pass | AVX2 | 6 to 18 | 7 to 8 | 1 to 2 | 7 to 20 | 7 to 10 | 0 to 1 |
| In the block loop, before the arithmetic | AVX2 | 1 to 8 | 4 to 9 | -1 to 2 | 1 to 6 | 2 to 7 | 0 to 2 |

- A separate pass looked nearly free, since its lines are cached. With one row it is the worst variant, probably because no
  prefetch runs during it.
- The first version, c2088c3, had the branch after the arithmetic. That was harmless with AVX2, and a step benchmark on an AVX2
  machine hid the 71% of AVX-512. Moving the branch next to that of the prefetcher removed it. Time both kernel sets after any
  change to that loop.
- AVX2 tiles of more than 2 rows took the separate pass, until [they stopped spilling](expert-roofline.md#changes). With the branch, their time for 32 rows changed by -10% for Q8_0 and +14%
  for Q6_K. With the pass, six other weight types are within -2 to +5%.
- On AVX-512, those types cost -3 to +7%, and F32 with 32 rows 6 to 9%.

Attention has heads of 128 and `k12v8`. Decode reads 64,000 tokens, and prefill has 128 rows after 4,096 tokens.

| Variant | Kernels | Decode, 8 heads | 16 heads | Prefill |
|---|---|---|---|---|
| A separate pass after the span | AVX-512 | 9 to 12 | 4 to 7 | **3** |
| In the loops, with the sum in memory | AVX-512 | 2 to 7 | 2 to 8 | 6 |
| In the loops, with the sum in a register | AVX-512 | **2 to 4** | **1 to 3** | Not measured |
| A separate pass | AVX2 | **6 to 9** | **3 to 5** | **1 to 2** |
| In the loops, with the sum in memory | AVX2 | 9 | 5 | 4 |

The bold variants are used. In prefill, only a sequence's last block of queries could verify the spans. That was rejected: the
other blocks run up to milliseconds later, and their KV would be sealed before the next check.

## Cost of a step

These are the added times of `caldera bench step --variant`, in percent, in three runs each.

| Model and machine | `short-1` | `patents-16` | `patents-16x3` | Prefill |
|---|---|---|---|---|
| `full-width`, 1 layer, 1 rank of 3 threads, AVX-512, busy | 2.5, 4.0, 1.7 | 4.1, 0.5, 1.3 | 2.5, 0.5, 0.4 | 1.2, 2.1, 1.5 |
| `full-width`, 2 layers, 8 ranks on 32 cores, AVX2 | 2.2, 1.2, 0.8 | 1.9, -1.8, -0.2 | 0.6, 3.3, 3.6 | 4.6, -3.1, 2.3 |
| `narrow-96`, likewise | | 2.4, 3.9, 4.1 | | 0.8, 1.9, 0.9 |
| `kimi-k2`, 2 layers, likewise | | 1.0, 5.8, 3.0 | | |

The first row compares the final kernels with version 0.6.0, so it includes the checksum of the partial sums and other changes.
Its prefill has 512 tokens. The other rows compare c2088c3 with its grandparent on an idle EPYC without AVX-512, and prefill 1,024.

The aim was 2%. The medians of `full-width` meet it for 16 sessions, and the other cases lie between 0.5 and 4%. A step that is
bound by arithmetic pays most: one addition for each line is a few percent of a tile of 4 rows, in the loop or after it.

## Repair

A rank whose flag is set ends the epoch instead of reporting its step. That needs no new protocol: the leader releases tokens
and seals pages only after all reports, and a new epoch already recovers the pages that one node lacks. Repeating the step within
the epoch would need a second recovery path in the block manager, for a rare event.

Before the next epoch, the rank verifies all its memory with its compute threads, and packs only the damaged panels from the
model again. A restart or a full reload was rejected. It takes an estimated 24 s for the weights and minutes for the standby
copies, during which a group with `max_missing_nodes = 0` does not serve.

A stuck bit would end every epoch, and after 7 of them the request service would fail a request. The node therefore leaves after
three errors at one location or in consecutive steps. It keeps running, because a supervisor would restart it into the same loop,
and because its status names the fault. A limit on all errors was rejected, since it would stop a group that can still serve.

The leader triggers the scrub every 2 s, on the ranks' driver threads. A background thread could not read KV that steps write,
and each node's delay would reach all steps at another time. An idle node with 91 MiB of weights used 0.44% of a core,
instead of 0.33%. Larger nodes scrub up to 14 times as much, which was not measured.

Each rank now verifies its norms and routers itself, so the step's checksum takes only their digest from load time, in every
layout. That replaced a probe row through each router. A divergence is attributed to the ranks outside the majority.

One flipped bit in an embedding row used to cause a divergence, after which all KV was discarded. It is now found in the step
that reads it, so earlier KV is right and stays cached. A test of the divergence notice must instead flip the top bits of two words.

## What remains unchecked

- Logits, new KV before its store, and [the activations](bugs/unchecked-transient-data.md#activations) of decode and within a stage.
- The arithmetic itself. Replicas could compare the checksums of their new KV, and standby holders could repeat some experts.
- Page tables, matrix descriptors, the model's configuration and other program state.
- A draft model's errors are reported, but not repaired.

A [second review](memory-error-check.md) confirmed the repair by reading, and added [checksums to the ranks' messages](sum-checksum.md#link-buffers).

## Detailed rules

| Mismatch | Repair |
|---|---|
| Weights, standby copies, norms or biases | The node reads the damaged parts, and 2 MiB on each side, from the model again |
| A KV page | It comes from a replica or a disk, or is computed again. If several are damaged, so do all of the node's pages. If one arrives damaged, all cached KV is discarded |
| The ranks' hidden states | All cached KV is discarded. The nodes outside the majority, or all if there is none, reload their embedding, norms and routers |
| Partial sums, or the residual and stage input of a prefill | The step is repeated, and `sum_mismatches` counts it. Any node may be the cause, so for the next hour each verifies its own sums, and one that fails again is named |
| Rows, logits, plans or reports in a link's buffers | The step is repeated, and `sum_mismatches` counts it. For the next hour frames have digests, so a link that fails again is disabled |
| A draft model's weights, KV or sums | None, since no token changes. The step continues, and drafts may be worse until the node restarts |

A node's memory is **faulty** after three errors within an hour in one panel of a matrix, vector or KV page, or in its sums,
three whose location is unknown, or errors in three consecutive steps. The same applies if a repair needs a part of the model
that has changed or cannot be read. It then stays out of the group until it restarts, so the others serve only as a
[reduced group](../docs/guarantees.md#reduced-groups).
