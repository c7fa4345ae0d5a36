# Transport, reductions and tasks

## Problem

On one real rank, collectives take 325 of a 16-row layer's 1,893 µs. Hiding them needs links that advance during kernels, and one
task graph for a step. In 0.6.0 that meant rewriting three things at once. `all_reduce.rs` mixed sockets, packing and a barrier. Four types named
`TcpStream`. The stages were futures that yielded to the links, and shared the communicator, the KV cache and the joint experts through `RefCell`s.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where does another transport attach? | A trait over frames allows zero copy, but each implementation would repeat the cipher, emulation and early frames | `LinkStream`, a byte stream of five methods below `Transport`. Its virtual call precedes a system call. A test runs reductions over Unix sockets. RDMA without copies would also need leased frame buffers |
| What is the arithmetic? | | `ReductionState` writes and validates payloads, sums and packs. It reads received payloads through a statically dispatched trait, and never waits. Each `unsafe` method states the ordering that it needs, so link threads can replace the barriers |
| How do micro-batches interleave? | Futures read like the equations, but hold their borrows while suspended, which forces `RefCell`s | A task returns its successor, and borrows only while it runs. The dispatcher serves the links between two consecutive compute tasks, which are exactly the former yield points |

`RankSet` was `NodeSet` without its methods, and is gone. These terms had several meanings:

| Meaning | Before | Now |
|---|---|---|
| An encoded partial sum | segment | packed sum |
| A range of an all-reduce's values, and the ranks that complete it | chunk, owners | bucket, roots |
| Rows that one rank normalizes for all, and that rank | row owners, owner | scattered rows, root |
| The rank that computes a slice by default | owner | primary |
| Prefill during the wait of a decode step | slice | prefill task |

## Measurements

`caldera bench step` alternated five builds on 32 otherwise idle EPYC vCPUs, with `--link-latency-us 50 --link-gbps 80 --no-standby-copies
--kv-memory 1GiB --rounds 12` and 8 ranks. Each figure is one run's median ratio of the step's duration to that of 2a31ae3. In the first run the host withheld
about 3% of the CPU time. All builds sampled equal tokens. The restructured build has this change, the [token mixers](token-mixers.md) and the split
of the rank and the scheduler, but no checksum.

| Model and case | 2a31ae3 again | Restructured |
|---|---|---|
| `narrow-96`, `short-1` | 1.015, 0.985, 0.991 | 0.944, 0.995, 1.003 |
| `narrow-96`, `short-16` | 0.995, 0.993, 0.999 | 0.987, 0.993, 0.980 |
| Two layers of `full-width`, `short-1` | 1.024, 0.993, 1.007 | 1.013, 0.989, 1.035 |
| The same, `patents-16` | 0.992, 0.998, 0.990 | 0.978, 0.994, 0.999 |
| The same, `prefill-1024` | 0.971, 0.995, 0.997 | 1.011, 1.026, 1.021 |

Decode is within the noise. **Prefill took 1% to 2.6% longer in every run.** Its projections took 96.1 to 98.5 ms instead of 90.3 to 94.1, although
their kernels, jobs and order in the arena are the same. Under Cachegrind, which selects the AVX2 kernels, loading two layers of `narrow-96` on two
ranks and running `prefill-1024` took 2,096.4 million instructions instead of 2,097.3 million. The cause is unknown. The alignment of code or buffers is an untested guess.
