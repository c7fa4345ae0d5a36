# Detailed measurements of 0.5.0

The manual has the conclusions of these runs, or only their commands.

## Matrix kernels

The command is `cargo run --release -p caldera-kernels --example matmul_roofline -- moe 2 4`.
[matmul-streaming.md](matmul-streaming.md) has the changes behind these figures.

Microseconds for the experts of one Q4_0 layer on one rank, with uniform routing. These three runs used `moe 2 4` on 8
Zen 5 vCPUs, where plain loads without prefetch read 70-85 GB/s. The rates cover gate, up and down on both ranks.

| Rows | Residual | Router | Gate and up | Down | GB/s | GMAC/s |
|---|---|---|---|---|---|---|
| 1 | 11-14 | 157-169 | 203-218 | 109-120 | 110-118 | 195-210 |
| 16 | 76-93 | 233-279 | 2,273-2,615 | 1,311-1,363 | 124-134 | 269-291 |
| 64 | 269-364 | 727-839 | 5,443-6,366 | 3,121-3,528 | 117-136 | 427-494 |
| 256 | 986-1,047 | 2,239-2,462 | 9,201-9,801 | 6,241-6,598 | 88-93 | 1,034-1,095 |
| 1,024 | 3,858-3,966 | 9,048-9,599 | 28,608-30,156 | 21,536-22,603 | 28-29 | 1,294-1,349 |

## Attention

`cargo run --release -p caldera-kernels --example attention_roofline -- 2 4 k12v8 avx512 "head 128"` runs 2 ranks of 4
threads at once, with 16 query heads of size 128 and KV from memory. The table has the range of three runs on 8 Zen 5
vCPUs, which share cores and memory links with other machines. In decode, each rank stores 16 sequences and computes
every second document. Prefill computes half of the query heads.

The roofline is the greater of two measured times, both balanced between a rank's threads: reading the same KV bytes,
and the 16-bit multiply-adds alone, without the softmax.

| Case | Microseconds per layer | Share of the roofline |
|---|---|---|
| One context of 263 tokens | 10-15 | 16-18% |
| 16 contexts of 199 | 33-39 | 40-48% |
| 16 contexts of 263 to 8,327 | 172-196 | 51-56% |
| The same, 4 rows each | 567-634 | 61-63% |
| 16 contexts up to 20,146, some shared | 824-877 | 64-67% |
| One context of 64,000 and 15 of 199 | 692-713 | 55-60% |
| The same, half of the query heads | 447-628 | 80-88% |
| 512 rows at position 1,536 | 3,997-4,365 | 68-78% |
| 128 rows at position 20,000 | 10,545-11,930 | 69-76% |

The softmax alone limits the kernel to about 78%. One row of 16 heads needs nearly all of a thread's memory bandwidth
and arithmetic at the same time ([journal](attention-kernel.md#fourth-round-what-the-roofline-leaves)). With AVX2, long
contexts take about three times as long.

## Accuracy of caldera plan

These errors are from commit 0b4d477. The constants of the layout estimate, which `caldera plan` shares with the forward
pass, were fitted again afterwards.

The runs used `caldera bench step` with 2 ranks on 8 Zen 5 vCPUs of a shared host, at 50 us and 80 Gbps, and
`caldera plan --shared` measured the machine before and after them. Each time is the median of three rounds. The
efficiency and the slowest rank's share were fitted to these same runs, so expect greater errors elsewhere.

| Model | Sessions, or prompt | Measured | Error |
|---|---|---|---|
| full-width | 1 of 200 tokens | 17.2 ms | -36% |
| full-width | 16 of 200 tokens | 87 ms | -9% |
| full-width | 4 of 23,650 tokens on average | 34 ms | +9% |
| full-width | 16 of 18,260 tokens on average | 101 ms | +7% |
| full-width | First token of 2,048 | 2.4 s | +14% |
| narrow-96 | 1 of 200 tokens | 13.8 ms | -5% |
| narrow-96 | 16 of 200 tokens | 23.9 ms | -7% |
| narrow-96 | 8 of 4,000 tokens | 39 ms | -31% |
| narrow-96 | First token of 1,024 | 0.59 s | +12% |

The probed bandwidth fell from 161 to 114 GB/s during these runs, which shows how much the host's load alone can change
an error.

## Formation time

These are 3 runs each of `last_formation_ms`, for `caldera up --ranks 8` on 8 vCPUs of an EPYC virtual machine with one
disk. The store has 100,000 finished requests of 64 + 8 tokens (107 MB).

```sh
taskset -c 0-7 python3 tests/faults/measure_formation.py --output-directory /tmp/formation --run-count 3    # about 10 minutes
```

| Case | Formation, ms: best / median / worst |
|---|---|
| No saved requests | 52 / 53 / 66 |
| Equal stores | 53 / 57 / 58 |
| A follower is empty | 455 / 476 / 554 |
| The leader is empty | 421 / 487 / 529 |
| Seven are empty | 803 / 845 / 871 |
| A follower lacks 100 | 122 / 147 / 148 |
| A follower lacks 2,500 | 646 / 761 / 795 |
| A follower lacks 5,000 | 727 / 823 / 827 |
| A follower lacks 50,000 | 619 / 661 / 680 |
| A follower lacks 99,990 | 465 / 483 / 483 |
| Seven lack 50,000 | 1,012 / 1,074 / 1,200 |
| The leader lacks 50,000 | 553 / 642 / 712 |
| A follower has 100,000 expired ones | 886 / 932 / 991 |
| A follower has 50,000 of another group | 1,744 / 1,797 / 1,878 |

**Another group's disk adds more than 1 s, and seven stale disks add about 1 s.** In the first case neither store is an
older copy of the other, and each of 50,000 records is inserted. In the second, seven nodes write their images to the
one disk of this machine.

An image takes time in proportion to the store's bytes, so long prompts or a slow control network take longer. A node
also reads its whole store once per process, before formation.

## Structured output and the Responses API

Of 1,000 random schemas from JSONSchemaBench, 887 were accepted, and all 689 replies that ended within 400 tokens were
valid. At a vocabulary of 152,576, each constrained session lengthened a step by about 0.14 ms, or 0.35% at 25 tokens/s
([measurements](constrained-decoding.md)).

Of the 10 HTTP tests of the Open Responses compliance suite, 7 pass with granite-3.1-1b-a400m-instruct. The other three
need image input or compaction.
