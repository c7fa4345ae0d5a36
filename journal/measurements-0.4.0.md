# Measurements of 0.4.0 and earlier

These figures were in the manual until 0.5.0. None was repeated with that version, whose forward pass, scheduler and
kernels differ. In this file "now" and "this commit" mean 0.4.0. The Python client and the external link emulator are
not in this repository, and the columns "Target" and "Calculated limit" are the project's own goals and estimates.

## Method

All figures are from one virtual machine with 32 Zen 5 vCPUs, which runs all ranks and the client. Settings are the
defaults: 8 ranks of 3-4 threads, encryption on, a mesh of emulated links with 50 µs one way and 80 Gbps. A Python
client replayed each workload with a new seed. The presets have the same shapes:

```sh
caldera generate-model narrow-96.gguf      # or --shape wide-moe
caldera bench workload drafting --model narrow-96.gguf --link-latency-us 50 --link-gbps 80 --verify
```

narrow-96 has 96 thin layers, so collectives bound it. wide-moe has four layers shaped like Qwen3-235B's. Rates are
tokens/s of the slowest request.

**The host is shared, and its load moves the rates by up to a third.** Its memory bandwidth was 145-200 GB/s around
these runs, against 290-370 when it is quiet. Compare only figures that were measured alternately. Unless another
version is named, they are from commit a5e2fba. Its runs under [Workloads](#workloads) and [Peers](#peers) equal
`caldera reference`. The others were not compared.

The tables omit one period of 14 minutes in which the host withheld much of the CPU time, a third in one sample. Each
step waits for every thread, so its five decode runs gave 1.5 to 36 tokens/s, with gaps of up to 7 s, and prefill 940.
Two of 0.3.0 gave 11 and 49.

## Workloads

| Model, workload | Runs | Worst, median, best | Target | Calculated limit | Median's share of it | Worst p99 gap, worst gap |
|---|---|---|---|---|---|---|
| narrow-96, `drafting` | 6 | 30.1, 35.8, 37.4 | 40, missed | 65 | 55% | 56, 91 ms |
| The same on `cliques` | 3 | 26.4, 27.1, 30.2 | 30, met in one run | | | 63, 73 ms |
| narrow-96, `short-16` | 12 | 34.7, 50.8, 57.0 | 50, met in seven runs | 71 | 72% | 58, 75 ms |
| narrow-96, `single` | 9 | 56.5, 68.0, 71.4 | 65, met in eight runs | 79 | 86% | 29, 51 ms |
| narrow-96, `long-documents` | 3 | 24.9, 27.8, 28.9 | 25, met in two runs | 51 | 55% | 60, 68 ms |
| narrow-96, `cold-prompts` | 3 | 26.6, 27.9, 28.3 | 25 | | | 50, 82 ms |
| narrow-96, prefill of 2,048 tokens | 10 | 2,210, 2,450, 2,700 | 2,000 | 3,800 | 64% | |
| wide-moe, `short-16` | 6 | 30.0, 31.9, 35.2 | 36, missed | 45 | 71% | 41, 53 ms |
| wide-moe, prefill of 2,048 tokens | 3 | 2,370, 2,420, 2,780 | 1,800 | 2,900 | 83% | |

The limits assume 170 GB/s, f16 KV and every row in every layer. Caldera's KV is a third smaller, and its last layer
skips rows that need no logits, which is up to a quarter of wide-moe's prefill. First tokens took at most 1.1 s on
cached documents, and 0.75 s for the prompts under 400 tokens in `cold-prompts`.

One session that runs to 64,000 tokens beside 15 short ones got 29.4 tokens/s, as did they (one run of 0.2.0). Its
attention kernel reaches 84-90% of its roofline at this head size. At head size 128 it reaches 82-84% with 8 query heads
and 57-60% with 16 ([numerics-attention.md](../docs/numerics.md#attention)).
[capacity.md](../docs/operations.md#capacity-planning) charts the sessions and context lengths that hold 25 tokens/s.

## Where the time goes

The critical path of one layer of narrow-96, from a trace of all threads, for 16 sessions with the contexts of
`drafting`. It is from 0.3.0, whose ranks stay on consecutive cores:

| Part | Microseconds |
|---|---|
| Wire, twice | 102 |
| Attention | 37 |
| Norms, MLP and projections | 37 |
| Send calls before the last one starts, at 9-11 µs each on loopback | 28 |
| Packing, encryption and adding the last frame | 29 |
| Fork-joins | 8 |

That is a decode step of 24 ms, and each prefilled token adds 0.37 ms. The slowest request of `drafting` runs while the
other sessions prefill 3,400 tokens. On wide-moe, the experts take two thirds of a step of `short-16`, and collectives a
quarter.

## Core placement

These runs on narrow-96 alternated with 0.3.0, which does not move threads to cores that share a cache
([core-placement.md](core-placement.md)):

| Machine | Workload | 0.3.0: worst, median, best | Now | Change of the median |
|---|---|---|---|---|
| Zen 5, six runs each | `drafting` | 28.1, 32.7, 35.1 | 30.1, 35.8, 37.4 | +9% |
| | `short-16` | 43.5, 45.9, 48.2 | 42.7, 51.5, 53.1 | +12% |
| | `single` | 60.2, 65.4, 66.2 | 56.5, 67.9, 69.9 | +4% |
| | Prefill | 2,360, 2,540, 2,740 | 2,250, 2,490, 2,700 | -2%, within the noise |
| An EPYC with 32 vCPUs and AVX2, three runs each | `drafting` | 21.4, 22.6, 25.3 | 24.0, 27.1, 29.6 | +20% |
| | `short-16` | 36.9, 37.0, 39.0 | 41.2, 45.5, 46.8 | +23% |
| | `single` | 58.7, 61.7, 64.8 | 63.3, 65.3, 68.5 | +6% |

The AVX2 machine became faster throughout, which favours the version that ran second, this one. Its first tokens took up
to 1.6 s. [journal/baseline.md](baseline.md) lists each change's own gain since the first complete engine.

## Peers

Q4_0 weights, three runs each. The peers alternated with Caldera, except on SmolLM2.

| Model | Engine | One session | Each of 16 sessions | Prefill of 2,048 tokens |
|---|---|---|---|---|
| narrow-96 | Caldera, 8 ranks, 50 µs | 67-71 | 35-44 | 2,210-2,450 |
| | ik_llama.cpp 08f38a3, one process, no network | 118-147 | 20-24 | 2,170-2,620 |
| wide-moe | Caldera, 8 ranks, 50 µs | 149-173 | 30-32 | 2,370-2,780 |
| | ik_llama.cpp 08f38a3 | 194-218 | 20-21 | 3,090-3,240 |
| narrow-96 | Caldera 0.3.0, 8 ranks, 50 µs | 56-59 | 36-41 | 1,970-2,070 |
| | distributed-llama 8d624a7, 4 nodes, 50 µs | 37 | No batching | 54-56 (64 tokens) |
| SmolLM2-360M | Caldera 0.3.0, 8 ranks, 50 µs | 123-179 | 60-89 | 2,560-3,470 |
| | Caldera 0.3.0, 1 rank | 254-425 | 112-200 | 5,690-7,880 |
| | distributed-llama, 1 node (15 heads do not split) | 81-98 | No batching | 460-840 (64 tokens) |
| | ik_llama.cpp 8337e4c | 167-172 | 35-38 | 1,920-2,110 |

With 16 sessions, the median of eight networked ranks is 1.9 times that of ik_llama.cpp on narrow-96, and 1.5 times on
wide-moe. ik_llama.cpp is faster for one session and in wide-moe's prefill.

It ran `llama-batched-bench -rtr`, which does no sampling or HTTP, changed to feed random tokens, because equal tokens
all select the same experts. The fastest options of those tried were `-mqkv` on narrow-96, with 16 threads for 16
sessions and otherwise 28, and `-t 28 -ub 2048` on wide-moe. Its 16 sessions had the lengths of `short-16`, 72 + 256
tokens, except on SmolLM2 (64 + 48). That matters: with 64 + 48 tokens, single runs gave 35 on narrow-96 and 33 on
wide-moe.

## Link latency and rank count

`tools/measure_scaling.py --model narrow-96.gguf --output-tokens 32` makes the plot and both tables: 16 short sessions,
one run per cell. The cells at 0 and 10 µs are bound by the CPU and follow the host's load: another run gave 50-54 for
`cube` and 42 for `ring`.

![Tokens/s against link latency for each topology](../docs/latency.png)

| Topology | 0 µs | 10 µs | 50 µs | 100 µs | 300 µs |
|---|---|---|---|---|---|
| `mesh` | 40.5 | 40.4 | 41.7 | 23.0 | 12.7 |
| `cliques` | 38.9 | 42.3 | 29.4 | 16.8 | 6.8 |
| `cube` | 39.7 | 34.4 | 21.1 | 12.8 | 5.0 |
| `ring` | 23.1 | 28.2 | 15.9 | 10.0 | 3.7 |

| Ranks that share the 32 cores, at 50 µs | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Tokens/s | 77.1 | 38.9 | 49.9 | 39.9 | 17.0 |

In three alternating runs without core placement, the first 50 µs added 2.3-3.1 ms to a step of 16 sessions and
5.2-5.8 ms to that of one. That is less than 192 times 50 µs, because the waits hold the send calls and the loads of
weights and KV. The next 50 µs added the full 9-11 ms. On `cliques`, two hops take 19 ms of each step.

## Collectives

```
caldera bench collectives                                  # 8 ranks, mesh, 50 us, 80 Gbps, encrypted
caldera bench collectives --topology mesh,cliques,cube,ring --ranks 2,4,8,16 --link-latency-us 0,10,50,100,300
caldera bench collectives --values 8192,65536 --schedule all --threads 3,4 --encryption on,off --json
```

The benchmark starts one process per rank, and checks every result. Values have 13 bits, and 2% of the blocks have 22.

All figures are microseconds over loopback TCP on 32 Zen 5 vCPUs. Unless a row says otherwise, they are for 8 ranks of
3-4 threads on a mesh, 50 us, 80 Gbps, with encryption.

Open MPI 5 ran alternately with Caldera under the external emulator. It sends unencrypted `f32` from one thread per
rank. Its rows are the fastest of `coll_tuned_allreduce_algorithm` 1, 3 and 6, with an eager limit of 1 MiB. Ranges are
over 3 runs on a busy host.

| | 512 values | 8,192 values | 114,688 values |
|---|---|---|---|
| Caldera, median | 68-70 | 86 | 221-227 |
| Caldera under the external emulator, median | 71-73 | 90-93 | 228-241 |
| Open MPI, median | 148-171 | 185-218 | 633-647 |
| Caldera under the external emulator, p99 | 166-219 | 219-351 | 418-839 |
| Open MPI, p99 | 207-256 | 267-337 | 891-1,013 |

Timer interrupts of the virtual machine set the p99. Under the external emulator, Caldera's was lower than Open MPI's in
8 of the 9 pairs. With the built-in emulation it was lower in 7, and reached 369, 275 and 594 us.

Medians of one run of 0.2.0, whose cipher was slower:

| Variation | 512 values | 8,192 values | 114,688 values |
|---|---|---|---|
| None | 67 | 84 | 214 |
| No encryption | 66 | 77 | 193 |
| 4 threads | 68 | 84 | 210 |
| 3 threads | 71 | 89 | 244 |
| 1 thread | 106 | 140 | 445 |
| `cliques` | 111 | 135 | 340 |
| `cube` | 164 | 196 | 538 |
| `ring` | 217 | 261 | 629 |
| 2 ranks of 4 threads | 53 | 63 | 145 |
| 4 ranks of 4 threads | 55 | 68 | 195 |
| 16 ranks of 2 threads | 118 | 176 | 372 |
| 0 us | 35 | 64 | 214 |
| 10 us | 34 | 63 | 217 |
| 100 us | 119 | 135 | 319 |
| 300 us | 320 | 338 | 551 |

The 0 us row is the CPU cost: on loopback, the send call also runs the receiver's TCP stack, and takes about 9 us.
Nothing here was measured on physical cables.

## Link emulation

The receiver may copy a frame out of the socket before it is due, which a real link would not allow. An external
`LD_PRELOAD` emulator that withholds the bytes until they are due adds about 3 us at 512 values, 6 us at 8,192 and 13 us
at 114,688.

## Matrix kernels

```
cargo run --release -p caldera-kernels --example matmul_roofline -- types|narrow|moe [RANKS [THREADS [KERNELS]]]
```

The benchmark runs 8 ranks of 4 threads at once, without sockets. Figures are means over all ranks, with the range of
three runs, on a shared virtual machine with 32 Zen 5 vCPUs. A plain sequential read reached 169-228 GB/s in the same
runs. The machine's speed drifts by tens of percent between runs.

### By weight type

Matrices of 2,048 by 2,048 weights from memory, totals of all ranks. The reduced product has slices of 128. The AVX2
columns are from other runs, and from one run for float weights.

| Type | 1 row, GB/s | 256 rows, GMAC/s | 256 rows reduced, GMAC/s | AVX2, 1 row, GB/s | AVX2, 256 rows, GMAC/s |
|---|---|---|---|---|---|
| Q4_0 | 205-220 | 4,115-4,755 | 3,406-3,863 | 235-272 | 1,463-1,595 |
| Q8_0 | 164-173 | 3,944-5,033 | 3,381-4,072 | 240-275 | 753-876 |
| Q4_K | 155-202 | 4,100-4,718 | 3,326-3,765 | 231-254 | 1,398-1,503 |
| Q5_K | 174-215 | 4,008-4,313 | 3,036-3,440 | 199-251 | 1,053-1,102 |
| Q6_K | 180-184 | 2,942-3,630 | 2,632-3,032 | 200-255 | 889-960 |
| F16 | 145-217 | 1,563-1,717 | 1,520-1,581 | 224 | 815 |
| BF16 | 182-215 | 1,666-1,821 | 1,595-1,707 | 210 | 815 |
| F32 | 236-251 | 1,681-1,750 | 1,624-1,682 | 225 | 814 |

### narrow-96

Microseconds for one Q4_0 layer on one rank, without attention. The layer total has two residual steps. The engine loads
weights into the L2 cache during the preceding reduction.

| Rows | Weights in | Residual | QKV | Attention output | Gate and up | Down | Layer |
|---|---|---|---|---|---|---|---|
| 1 | memory | 0.4-0.5 | 4.0-4.6 | 3.2-3.5 | 10.1-10.9 | 3.9-4.5 | 22.2-24.4 |
| 1 | L2 cache | 0.5-0.6 | 2.0-2.9 | 1.2-1.4 | 2.9-3.3 | 1.3-1.6 | 8.6-9.9 |
| 4 | L2 cache | 1.9-2.1 | 3.5-3.8 | 2.6-3.0 | 6.4-6.8 | 3.1-3.2 | 20.2 |
| 8 | L2 cache | 4.5-6.1 | 6.7-7.1 | 4.6-6.7 | 7.1-8.6 | 5.5-6.9 | 36.1-37.7 |
| 16 | memory | 6.5-7.9 | 10.5-11.6 | 7.5-10.0 | 17.7-20.7 | 11.7-12.2 | 60-70 |
| 16 | L2 cache | 7.3-8.4 | 7.5-8.5 | 6.8-7.7 | 10.4-11.7 | 7.6-8.8 | 49-52 |
| 48 | L2 cache | 13.6-14.4 | 13.6-13.8 | 13.2-14.4 | 22.9-24.1 | 16.4-18.5 | 96-97 |
| 256 | memory | 72-77 | 57-71 | 63-66 | 105-116 | 79-92 | 465-487 |

## Loading

Rank 3 of 8 with 3 threads, on a virtual machine with 32 AMD EPYC vCPUs. Ranges cover two or three runs.

| | narrow-96 (183 MB) | wide-moe (5,756 MB) |
|---|---|---|
| Weights of the rank | 35.8 MB | 813 MB |
| Peak RSS | 45 MB | 823 MB |
| Headers | 10–13 ms | 10–13 ms |
| First hash, 32 threads | 36 ms | 75–614 ms |
| Load from the model file: cold; in the page cache | not measured; 32 ms | 1.7 s; 0.33–0.46 s |
| Load from the shard: cold; in the page cache | not measured; 14 ms | 0.22–0.47 s (`dd`: 0.21 s); 0.11 s |

```sh
cargo run --release -p caldera-model --example measure_load -- wide-moe.gguf 3 8 3 CACHE_DIRECTORY
```

A node's peak RSS exceeded its memory plan by up to 50 MiB on `wide-moe` (5%) and on granite-3.1-1b-a400m (14%), each on
8 ranks with 32 MiB of KV.

## Tokenization

This predates the change that gives each tokenizer call a new word cache.

Large prompts are tokenized on two low-priority threads. Beside a prompt of 64,000 tokens or a refused one of 640,000,
another stream's longest gap stays within its usual 6 to 11 ms. If compute threads spin on every core, which the
defaults avoid unless cores are scarce, it is 11 to 18 ms. The figures are from
`tools/measure_tokenization_delay.py URL`, on SmolLM2-135M with its context length set to 64,000
(`caldera up --ranks 8 --threads 3 --no-speculation`, 32 AMD EPYC vCPUs).

## Formation and failure detection

8 processes on one machine (32 Zen 5 vCPUs),
`caldera up --model narrow-96.gguf --threads 3 --link-latency-us 50 --link-gbps 80`, with 16 streams of 64-token
prompts. `/v1/cluster` reports the first row as `last_formation_ms`.

| Quantity | Range |
|---|---|
| From the proposal until the group serves | 24-29 ms |
| From SIGKILL of a rank until every stream continues (5 kills) | 0.50-0.94 s |
| From SIGSTOP of a rank until requests are refused (3 stops) | 0.89-1.00 s |
| CPU of an idle node (with `--threads 1 --wait park`) | 0.4-0.9% of a core |

With one compute thread stopped and the others spinning, requests were refused after 1.5-1.6 s in decode, and 2.7-2.8 s
in a prefill of 1,024 rows a step (`narrow-96`, 2 ranks).

## Accuracy of published models

The baseline is Transformers in float32. The text is 8 windows of 512 tokens from four software licences, which the
models have probably seen in training. Both programs read the same GGUF files, made by `llama-quantize` without an
importance matrix. llama.cpp is conda-forge's build 9222 (SSE3 and MKL) with its default f16 KV, and has two paths:

- The *generation path* rounds activations, and computes every generated token. It is measured with batches of 16,
  except for BF16, for which this build is too slow.
- The *float32 path* multiplies large batches through MKL. It is measured with batches of 512.

Caldera's logits may not depend on the batch, so it has one path for each [precision](../docs/numerics.md#precision).

**Caldera with default settings, relative to llama.cpp.** Each cell is the difference in mean KL divergence, then in
perplexity; negative is better. Differences are taken position by position, and ± is one standard error over 56 runs of
73 positions.

| Weights | llama.cpp's path | SmolLM2-135M | SmolLM2-360M | granite-3.1-1b-a400m |
|---|---|---|---|---|
| BF16 | Float32 | -48.6 ± 3.6%; 0.00 ± 0.00% | -40.1 ± 9.0%; -0.01 ± 0.00% | -83.4 ± 15.6%; -0.24 ± 0.15% |
| Q8_0 | Generation | -64.0 ± 2.6%; -0.18 ± 0.12% | -63.8 ± 6.7%; -0.14 ± 0.13% | -44.8 ± 6.2%; -0.56 ± 0.40% |
| Q8_0 | Float32 | 0.0 ± 0.1%; 0.00 ± 0.00% | 0.0 ± 0.1%; 0.00 ± 0.00% | -23.1 ± 9.0%; -0.96 ± 0.38% |
| Q4_K_M | Generation | -4.7 ± 0.8%; -0.65 ± 0.21% | -2.0 ± 0.9%; -0.10 ± 0.16% | -4.0 ± 1.9%; -0.66 ± 0.92% |
| Q4_K_M | Float32 | +4.6 ± 0.8%; +0.09 ± 0.12% | +6.3 ± 1.1%; +0.29 ± 0.13% | -0.4 ± 1.0%; -0.14 ± 0.66% |
| Q4_0 | Generation | +0.1 ± 0.3%; +0.17 ± 0.16% | 0.0 ± 0.3%; -0.05 ± 0.13% | -0.4 ± 0.6%; -0.55 ± 0.51% |
| Q4_0 | Float32 | +1.3 ± 0.3%; +0.40 ± 0.14% | +1.7 ± 0.3%; +0.26 ± 0.12% | -0.7 ± 0.5%; +0.11 ± 0.44% |

No KL divergence or perplexity is above the generation path's by more than about one standard error. With 4-bit weights,
the KL divergence is up to 6% above that of the float32 path, and `--precision high` removes that difference.

**Absolute values.** Each cell is the mean KL divergence in nats, then the perplexity.

| Weights | Program | SmolLM2-135M | SmolLM2-360M | granite-3.1-1b-a400m |
|---|---|---|---|---|
| BF16 | Transformers, float32 | 0; 16.155 | 0; 10.767 | 0; 2.456 |
| BF16 | llama.cpp, float32 path | (3.22 ± 0.2)e-7; 16.155 | (5.08 ± 0.5)e-7; 10.767 | (2.93 ± 0.4)e-3; 2.463 |
| BF16 | Caldera, `standard` | (2.70 ± 0.3)e-5; 16.151 | (2.81 ± 0.3)e-5; 10.767 | (6.28 ± 0.7)e-3; 2.463 |
| BF16 | **Caldera, `high`** (default) | (1.66 ± 0.2)e-7; 16.155 | (3.04 ± 0.5)e-7; 10.767 | (4.86 ± 2)e-4; 2.457 |
| Q8_0 | llama.cpp, float32 path | (1.51 ± 0.09)e-3; 16.161 | (1.65 ± 0.2)e-3; 10.767 | (2.49 ± 0.3)e-2; 2.521 |
| Q8_0 | llama.cpp, generation path | (4.18 ± 0.2)e-3; 16.190 | (4.57 ± 0.5)e-3; 10.783 | (3.47 ± 0.4)e-2; 2.511 |
| Q8_0 | Caldera, `standard` | (4.27 ± 0.2)e-3; 16.220 | (4.61 ± 0.5)e-3; 10.804 | (3.72 ± 0.6)e-2; 2.527 |
| Q8_0 | **Caldera, `high`** (default) | (1.51 ± 0.09)e-3; 16.161 | (1.65 ± 0.2)e-3; 10.768 | (1.91 ± 0.2)e-2; 2.497 |
| Q4_K_M | llama.cpp, float32 path | (5.36 ± 0.3)e-2; 16.978 | (4.88 ± 0.5)e-2; 11.268 | (4.69 ± 0.3)e-1; 3.614 |
| Q4_K_M | llama.cpp, generation path | (5.88 ± 0.3)e-2; 17.104 | (5.29 ± 0.6)e-2; 11.313 | (4.87 ± 0.3)e-1; 3.633 |
| Q4_K_M | **Caldera, `standard`** (default) | (5.60 ± 0.3)e-2; 16.994 | (5.18 ± 0.6)e-2; 11.301 | (4.67 ± 0.3)e-1; 3.609 |
| Q4_K_M | Caldera, `high` | (5.36 ± 0.3)e-2; 16.978 | (4.88 ± 0.5)e-2; 11.268 | (4.61 ± 0.3)e-1; 3.551 |
| Q4_0 | llama.cpp, float32 path | (2.28 ± 0.1)e-1; 19.611 | (1.99 ± 0.2)e-1; 12.576 | (8.11 ± 0.5)e-1; 5.285 |
| Q4_0 | llama.cpp, generation path | (2.31 ± 0.1)e-1; 19.657 | (2.02 ± 0.2)e-1; 12.615 | (8.08 ± 0.5)e-1; 5.320 |
| Q4_0 | **Caldera, `standard`** (default) | (2.31 ± 0.1)e-1; 19.690 | (2.02 ± 0.2)e-1; 12.609 | (8.05 ± 0.5)e-1; 5.291 |
| Q4_0 | Caldera, `high` | (2.28 ± 0.1)e-1; 19.611 | (1.99 ± 0.2)e-1; 12.575 | (8.06 ± 0.5)e-1; 5.272 |

granite amplifies any rounding, which can change an expert choice, so its figures are the least certain.

```sh
licences=/usr/share/common-licenses
tests/oracle/measure_accuracy.py ./SmolLM2-135M-Instruct --gguf-directory . \
    --text $licences/GPL-3 $licences/MPL-2.0 $licences/GFDL-1.3 $licences/LGPL-2.1
```

## Cost of high precision

Tokens/s of SmolLM2-360M on 8 ranks of 3 threads, with links of 50 µs and 80 Gbps, on 32 AMD EPYC vCPUs. Ranges cover
three alternating runs of `caldera bench workload --no-speculation --precision LEVEL`. Sessions have 40 prompt and 48
output tokens.

| Weights | Precision | Prefill of 2,048 tokens | One session | Median of 16 sessions |
|---|---|---|---|---|
| Q8_0 | `standard` | 2,140-2,380 | 128-136 | 60-63 |
| Q8_0 | `high` | 1,490-1,510 | 123-130 | 47-53 |
| BF16 | `standard` | 1,490-1,520 | 106-111 | 47-49 |
| BF16 | `high` | 1,380-1,460 | 102-112 | 44-49 |

Long contexts also pay for `k16v16`, whose attention reads 60% more bytes. `--kv-type k12v8` avoids that.

## Quality of the KV types

Mean KL divergence from the f32 model over 1,024 tokens of English technical prose, simulated in PyTorch with
`tools/measure_kv_quality.py MODEL`. The simulation uses f32 scales and an exact exponential. The last column adds
`--key-outliers 100 10`, which imitates large K biases such as Qwen2's. No real model with such biases was measured.

| KV type alone | SmolLM2-135M | SmolLM2-360M | granite-3.1-1b-a400m (MoE) | SmolLM2-135M, K outliers |
|---|---|---|---|---|
| f16, for comparison | 3.1e-7 | 4.0e-7 | 4.1e-5 | 1.5e-6 |
| `k16v16` | 4.4e-8 | 4.2e-8 | 5.4e-5 | 1.5e-7 |
| `k12v8` | 1.6e-5 | 1.4e-5 | 2.9e-4 | 1.7e-5 |
| `k8v8` | 1.4e-4 | 1.3e-4 | 7.0e-4 | 4.7e-4 |

With standard precision, quantized matrices read 8-bit activations, whose error is the noise floor of a quantized model:

| With 8-bit activations | SmolLM2-135M | SmolLM2-360M | granite-3.1-1b-a400m (MoE) | SmolLM2-135M, K outliers |
|---|---|---|---|---|
| f32 KV | 2.43e-3 | 1.87e-3 | 1.70e-3 | 2.35e-3 |
| f16, for comparison | 2.37e-3 | 1.88e-3 | 1.95e-3 | 2.46e-3 |
| `k16v16` | 2.42e-3 | 1.85e-3 | 1.51e-3 | 2.39e-3 |
| `k12v8` | 2.36e-3 | 1.83e-3 | 1.89e-3 | 2.39e-3 |
| `k8v8` | 2.48e-3 | 1.94e-3 | 2.23e-3 | 2.95e-3 |
| Standard error | 7e-5 | 7e-5 | 1e-4 to 2e-4 | 7e-5 |

## Tokenizers and templates

The published vocabularies of GPT-2, StarCoder, Refact, Llama 2 and Phi-3 gave the expected IDs for the 46 test strings
in ik_llama.cpp's `models` directory. The published templates of Qwen2.5, Qwen3, Qwen3-Coder, GLM-4.6 and Llama 3.1 to
3.3 gave the same text as in Transformers, for conversations with reasoning and tool calls.

## Fuzzing and CI

| Target | Input | Inputs in 90 s |
|---|---|---|
| `gguf_header` | Bytes into the GGUF header parser | 4,889,205 |
| `gguf_model` | Edits of a valid model, which is then opened and read | 59,379 |
| `link_frames` | The byte stream of a cable: frames and packed segments | 245,061 |
| `request_body` | HTTP request bodies | 2,096,525 |
| `store_files` | A request store and its write-ahead log | Not run yet |
| `text` | Tokenizer input and output decoding | 113,728 |

The first build takes about 5 minutes. The counts are from commit a5e2fba, an empty corpus and one EPYC vCPU for each
target. There was no finding.

On a new machine with 32 EPYC vCPUs, every stage of `.ci/run` before `clients` took about 8 minutes.

## The systemd unit

CI does not start the unit. The steps of [install.md](../docs/install.md), except cabling, were run with the release
archive on Debian 12 (systemd 252, Linux 6.1) under QEMU. Two nodes shared that machine, with loopback addresses, TLS
and the `tiny` model.

| Case | Result |
|---|---|
| SIGKILL during a stream | systemd restarts the node, and the stream continues with the same tokens |
| `systemctl stop` during a stream | Exit status 0, and the stream ends with a retryable error |
| Reboot during a stream | Both nodes start at boot, and the request completes with the same tokens |
| Sandbox | No capabilities or swap; the bundle and the model are read-only. `systemd-analyze security` gives 1.6 of 10 |
| Other data and cache directories, a model in `/home` | The node serves |
| `MemoryMax` | The KV cache shrinks to fit. Below the node's needs, it exits and states both sizes |
| SIGABRT, with core dumps piped to a program | No dump |
| The journal | No client text or key |
