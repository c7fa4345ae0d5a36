# The forward pass as one loop

## Problem

In 74e4957, no function read like the model. A layer was `stage_index / 2`, its kind was `stage_index % 2`, the attention
output ran in the next stage's call, and the MLP could run as a callback inside the all-reduce. New attention kinds, draft
models, prefill by layer and standby experts all had to change that code. 74e4957 is the last release with stage parity,
row tasks, row groups and the two lanes; 1563236 and its successors remove them.

## Options

| Option | Result |
|---|---|
| A plain loop with a blocking all-reduce | The most readable, but prefill and `cliques` [gain from overlap](overlap-prototype.md) |
| A hand-written state machine for each micro-batch | That is what stage parity was |
| A thread for each micro-batch | Kernels use the whole pool, so the threads would only take turns, at the price of wake-ups |
| **An `async fn`, polled by the driver thread** | Chosen. The compiler writes the state machine, and the executor is one loop without wakers |

Three smaller choices:

- **Each micro-batch owns its buffers**, so its future has plain `&mut` access. Only the KV cache, the timer and the
  communicator are shared, and each is borrowed for one call.
- **No trait for the collective.** Its only other implementations were a no-op for one rank and a shared-memory sum for
  accuracy checks. The first is now `communicator: None`, and the second uses the real collective over loopback links.
- **A lone future blocks in the all-reduce**, which then takes one fork-join as before. With several futures, one
  fork-join serves the links of all of them, and an operation runs its next round only when all of its frames are queued.
  So the code that packs and sums is the same in both modes.

## Cost

74e4957 against 33df696, which has this pass and no optimization, through the API in three alternating runs on 32 Zen 5
vCPUs. Figures are tokens/s of the slowest request. The host withheld up to 2% of the CPU time in the first run of 74e4957.

| Model, workload | 74e4957 | 33df696 |
|---|---|---|
| full-width, `short-16` | 14.0, 12.9, 14.2 | 14.6, 14.7, 13.6 |
| rank-pair on 2 ranks, `single` | 128, 139, 137 | 150, 142, 143 |
| rank-pair on 2 ranks, `short-16` | 25.1, 28.8, 27.9 | 28.5, 28.6, 27.1 |
| narrow-96, `single` | 49, 56, 56 | 61, 61, 71 |
| narrow-96, `short-16` | 38, 52, 44 | 47, 48, 54 |

**Wrong guess: narrow-96 loses 4% without row groups.** No loss is visible above the spread of these runs. The old figure
of 74e4957 includes its trials of a second lane.
