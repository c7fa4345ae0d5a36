# Recurrent state

## Problem

34 of GLM-5.3-Flash's 45 layers use the delta rule. Each of their 64 heads has a state of 128 × 128 floats, which every token
changes: 143 MB for a sequence. The scheduler assumes that a step changes nothing that is committed. Rejected drafts, tentative
tokens, repeated steps and discarded chunks all rely on that, and so do replicas, repair and the prefix cache.

## Options

| Option | Cost | Result |
|---|---|---|
| Update the state in place | One read and one write of the state for each token | It needs an undo path for each of the four cases above, and every replica runs every token |
| One copy of the state for each row of a step | 143 MB for each draft token | Too much memory and traffic |
| **An immutable snapshot at a page boundary, and a log of the later inputs** | A decode step replays 32 tokens on average | Chosen. Slots beyond the committed position are invalid, as in KV pages |
| The chunked form of the rule, aligned to pages, with a log of keys, cumulative decays and updates | About 25 times fewer operations for a decode step, by counting. The log is three times as large, and a replica must read the snapshot to write it | Not built. It changes the bits, and is the next step if replay dominates |

A log entry has 16-bit integers with scales, so 64 entries are about as large as a snapshot, and one page kind holds either. Prefill
reads the same rounded entries. In a prototype that rounding changed the logits by 4e-5.

A snapshot is cut into units of an entry's size, each with a checksum. So transfers, disk files and scans treat it as a KV page with
other dimensions. A head takes 72.9 KB in each layer.

## Pages

- State pages have their own range of IDs and their own arena. They get 60% of the KV memory. That is about one
  snapshot for each 2,048 tokens at the model's sizes, which is what a full cache holds.
- A running sequence reserves five: two snapshots, a log and a target pair. The older snapshot is for a new leader that lacks the
  last tokens.
- A snapshot is a child of the KV page that it ends, so eviction, erasure and disk files follow the existing tree.
- The pool learns which nodes miss a target only at the commit. Otherwise a transfer could complete a page that its receiver then
  continues from a stale source.
- A load from disk counts only with its snapshot. KV pages without one let a sequence skip nothing.

## Measurements

`delta_roofline 1` (an example of the kernels) times one layer of eight heads. These figures are from one thread of a heavily loaded
Xeon with AVX-512, in the development profile. **The aim of twice the limit is not shown**, and no quiet machine was measured.

| Case | Time, µs | Limit, µs | Ratio |
|---|---|---|---|
| 16 sequences with an empty log | 2,669 | 1,127 (memory) | 2.4 |
| 16 sequences with half a log | 8,915 | 2,597 (arithmetic) | 3.4 |
| Prefill of 1,024 rows | 27,891 | 6,648 (arithmetic) | 4.2 |

The recurrence takes about 60% of that time. Its loop has a load and a store for three or four operations, and does not spill. The rest
decodes the log, verifies checksums and copies snapshots.

`run_faults.py --shape tiny-delta --no-speed-limits --duration-s 240` ran with eight ranks on three shared cores. Every token equaled
the reference, and no rule but `no_reroute` failed. It failed because the queue was full, so that probes got 429.

| `kv_memory` | Tokens compared | Violations | Observation |
|---|---|---|---|
| 8 MiB, the default | 46,500 | 11 | State pages suffice for about five of the 16 sessions. New requests wait 30 s and more behind follow-ups |
| 32 MiB | 23,480 | 3 | Probes wait up to 19 s. In 55 s, `tiny-sparse` also filled the queue on these cores, but had no violation |

The second run is probably overload. It has to be repeated with more cores.

## Limits

- The first request that shares only part of a cached prompt recomputes up to 2,047 tokens of it. It leaves a snapshot there for later ones.
- The cost model divides a replay among three rows and omits the bytes of the state. Without drafts it therefore counts about a
  third of the delta rule's arithmetic.
- The multi-token-prediction layer is not compared with an oracle, since Transformers lacks it. It only drafts, so it changes no token.
- State pages limit the running sequences, whatever their length.
- A blocked request claims no state pages. A simulation of endless loads meets the same bound on overtaking with and without such a claim.
- No test fails if `get_max_draft_end` allows a second boundary. Only over 64 forced tokens can reach one.
