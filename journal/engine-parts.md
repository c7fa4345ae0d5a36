# The parts of the engine

## Problem

A faster step, several groups and recurrent layers all change the same code, and that code had no boundaries.

- `Rank` had 27 fields, with `impl` blocks in 12 files. Sampling, page transfers and disk loads shared two message
  buffers, so none of them could move to another thread.
- `Scheduler` had about as many, and each of its 10 files could change all of them.
- The messages lived beside their users, so `plan` imported `draft`, `kv_disk` and `block_manager`, which imported it.
- Recovery, replication, transfers and the disk each derived holders and sizes from KV heads.

## The rank

| Part | State |
|---|---|
| `LeaderLoop` | Scheduler options, cost models and totals |
| `StepExecutor` | The order of a step, its timer and the reports |
| `ModelRunner` | Weights, the batch, the chunk and the draft model |
| `RowSampler` | Samplers, mask errors and the messages of logits |
| `KvStore` | `KvMemory` with the page table, `PageCopier` and `DiskTier`. The last two each have message buffers |

All of them read one `RankContext`: the thread pool, the monitor and the epoch's members. Separate buffers for transfers
and reloads raise the predicted peak memory from 64 to 80 MiB at the largest row limit. One shared pair would have saved
that, but repair and loads are meant to leave the step's thread separately.

## The scheduler

| Part | State |
|---|---|
| `Admission` | The waiting set and the order of arrivals. Its policies for slots and memory are functions without state |
| `BatchPlanner` | The cost model of steps, and the growth limit of short prompts |
| `DraftPlanner` | Calibration, draft times and released contexts |
| `PrefillPlanner` | The queue of long prompts, the chunk and its cost model |
| `TimeShare` | Prefill credit, and what the last step was |
| `Participants` | Exclusions and the division of work among the ranks |

Every part decides about the same sequences and pages, so those stay in one `Workload`, which each call gets by shared or
mutable reference. Admission used to drop the chunk of a sequence that it preempted. Instead of a callback, the chunk
now records its sequence's start order, and the planner discards it when that order changes.

One order changed: sequences that exceed the KV memory fail before any reservation grows, and not in the same pass. That
can only save a preemption.

## Imports

`protocol` has all messages and imports no other module. `tests/module_graph.rs` fails for any cycle between the crate's
top-level modules. A crate of its own would let the compiler enforce the first rule, but not the second.

## Sequence state

A `StateGroup` is the state of some layers that the same ranks hold. A page has one part for each group, with the
group's own size, and a `StateLayout` lists the groups of an epoch. Today group `i` is KV head `i` of all layers. Messages
and files name groups, and the disk format did not change.

Rows join a sequence's state through `BlockManager::commit_tokens`. A paused chunk's rows are kept by `hold_tokens`, and
dropped by `discard_tokens`. Erasure had depended on the scheduler passing the paused chunk with each plan. Now an
allocation asserts that no rows are held.

| Option | Verdict |
|---|---|
| A trait with paged and snapshot implementations | It would have one implementation, and a guessed interface |
| Commit and discard messages to the ranks | Pages need neither, since every prefix is valid. The next segment's `first_position` already says what was committed |
| **Groups as data, and commits on the leader** | Chosen: every line is used today |

Recurrent layers then need these changes. Recovery, transfers, backups, the page table and the disk read only the layout.

| File | Change |
|---|---|
| `state.rs` | Groups for `LayerState`'s new variant, which does not compile without them |
| `kv_store/memory.rs` | Their memory, export, import and erasure, and the replay up to `first_position` in `begin_segments` |
| `block_manager/block_table.rs` | Match a prefix only up to a snapshot |

That holds if every page carries a snapshot. Sparser snapshots need pages of their own, and a way to say which groups a page has.
