# A node's memory plan

## Problem

A node prints its memory plan before it loads, and refuses to start if the plan does not fit. The peak should be within 10% of it.

## Measurements

Peak RSS of each of 8 ranks after formation, before any request, with 1 thread:

| Model | Hidden size | Weights | Peak RSS | Difference | Plan with buffers |
|---|---|---|---|---|---|
| narrow-96 | 512 | 34 MiB | 133-135 MiB | 100 MiB | 137 MiB |
| wide-moe | 4096 | 775 MiB | 953-958 MiB | 180 MiB | 955 MiB |

The first plan had only the weights, and was 19% under the peak on wide-moe. The rest is the program, the tokenizer, link
buffers and the activations of a step of 1,024 rows.

## Choice

Summing every buffer of every crate would have to follow each change to them. The plan instead adds 92 MiB and 22 KiB for each
hidden channel. Two constants fitted to two points match them by construction, so this is no evidence for other shapes, and
buffers that are first written by a long prefill are not counted. At a shard of 70 GB an error of even several times is under 1%.
The default KV memory is 75% of what remains.

## Chunks of 2,048 rows

A chunk now has up to 2,048 rows beside a step of 512, so the 22 KiB for each 1,024 rows became 55 KiB. That is scaled, not measured.
A dense model keeps chunks of 1,024 rows and plans 44 KiB. narrow-96 on 8 ranks with 32 MiB of KV then plans 180.1 MiB, and peaked at 177 to 181 after a
prefill of 2,048 tokens. Before any step it peaked at 163 to 173, because the buffers are now allocated on demand, so the test of the plan runs a prompt first.

## Latent attention and the disk's queues

Latent attention has buffers for each pair of a row and a head, and an indexer a selection for each row. The plan computes them from the shape, for 2,560 rows: 150 to 250 MiB for
the shape of Kimi K2 on 8 ranks. That was not measured.

The queues of the KV pages on disk take up to 200 MiB, and at most the configured KV memory. They are empty unless pages load or the disk falls behind. Counted among the buffers, they put
the plan more than 10% above the peak after a prompt, so the plan names them separately.

## Detailed rules

The default `kv_memory` shrinks by up to 75% if the largest steps would not fit beside it, and further for the smallest
steps, but not below the KV of one full context. That can make requests wait, and never shortens the longest request.
If the largest steps do not fit on some member, the group uses smaller ones, from 1,024 rows down to 32, and that node
logs the count with its plan. Prefill is then slower, and sessions may decode in rotation.

Unfinished requests get the remaining memory, normally at least 24 MiB, and the least amount of any node applies. A request
counts 96 KiB, 16 bytes for each prompt token and 64 for each byte of its grammar. An owner who would hold over three
quarters of what the others leave gets 429, except for the group's only request. The limit does not cover the
tokenization of a body of many MiB, or a grammar's compiler process and caches.

Under a tight limit, a node builds its tokenizer before it loads weights, and measures its own memory. If the predicted
peak with 32 rows exceeds the limit, it omits default standby copies, unless they add at most 1% of the limit. It then
reduces the memory for requests with a warning, and refuses to start if less than 4 MiB is left.
