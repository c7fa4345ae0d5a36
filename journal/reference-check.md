# An independent check of the streaming reference, generated names and `bench layer`

All runs used the optimized development build on a machine whose load was about twice its core count.

## The streaming reference

Records came from running nodes. Each run had the limit that the error for `--memory-limit 1` names. Every record was
accepted. In all sets but the last, each record then got one wrong token: another ID, one beyond the vocabulary, or the
previous token. Every verdict named that index and the original token. The figures are single runs after the fixes, except
for granite, which ran before the estimate of the logits changed.

| Model | Records | Threads | Limit, MiB | Peak RSS, MiB |
|---|---|---|---|---|
| SmolLM2-360M, safetensors | 15, with bounded numbers and one `constraint_failed` | 2 | 259 | 167 |
| granite-3.1-1b-a400m, `--quantize q4_0` | 25, with bounded numbers and strict tools | 7 | 289 | 139 |
| `tiny-moe,layers=6` | 600, of which 400 had distinct schemas | 2 | 118 | 50 |
| `tiny-moe,layers=6` | 5,000 of 1 to 5 tokens | 2 | 91 | 57 |
| `tiny,layers=1` | 64 of `peak-16` and `tool-results` | 16 | 268 | 241 |

**Parsers exceeded the limit.** Each constrained record kept its parser until the command ended, in both references. The
600 records took 138 MiB under a limit of 90. With a schema of 300 properties, 100 records took 218 MiB under 104 with the
whole model, and 238 under 183 when streamed. A parser and its thread now end with the record's pass, and the estimate
includes one parser with full caches for each concurrent record. It still omits Earley items and the compiler's child process.

Those 32 MiB raised the estimate for `narrow-96` above the model's size, which an existing test forbids. The estimate had
also counted 256 rows of logits for outputs of 16 tokens, and now counts the rows of the longest output.

A second review confirmed `release_state` by reading. A mask depends only on the generated tokens, so a new parser gives the same one,
and a waiter wakes a released thread again. Nodes never call it.

**Spinning threads were slow.** The 5,000 records took 4 s on 2 threads and 94 s on 7. In alternation on 7 shared cores, 1,000
of them took over 20, 14.0 and 19.2 s with spinning threads, and 3.3, 3.9 and 8.0 s with parking ones. The streaming pool
now parks. The cost on an idle machine was not measured.

**The default limit refused nothing that 0.6.0 ran.** With a mocked `/proc/meminfo`, `bench workload --verify` on `tiny-moe`
passed in both versions with 130, 180 and 300 MiB. With 60 and 100 MiB, the node refused to start in both.

## Generated names

They worked in `up`, `node`, `init`, `doctor`, `plan`, `tokenize`, `logits`, `demo`, `reference` and `draft_model`. After SIGKILL
and a restart with another spelling of the name, a request continued to 3,000 tokens that equal the reference. With another
seed, one failed with `model_changed` and kept its tokens. `model_sha256` is refused. `--quantize` is accepted, as for a
quantized file. `init` wrote an invalid name into the cluster file, and now refuses it.

## Benchmarks

`bench layer` passed 80 combinations of the five tiny shapes, four topologies and 3, 5, 7 and 8 ranks, with a random rank and
layout in each. Oversized cases and invalid latencies got clear errors. Both new presets passed `--verify`.

- `bench layer` ignored the options of a server, such as `--draft-model`, and read `--max-prefill-tokens 0` as 1. It refuses them now.
- `bench workload --url` ignored all group options. It declared a conflict with their argument group, which Clap leaves
  empty for a struct with a flattened field. Each option now has the conflict.
