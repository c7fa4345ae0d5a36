# The experts' roofline in a served step

## Problem

The experts take half of a [served step](served-step.md) of `peak-16` on an AVX2 host: 85 of 172 ms, for 1,225 MB on each of 8 ranks. The
guess was that the AVX2 tiles spill, unpack repeatedly and prefetch badly.

## Method

Two versions of the kernel crate were linked into one program, which alternated them call by call with a plain read of the same bytes. Each rank had
its share of a `full-width` layer (Q4_0) and skewed routing: 30 rows name about 130 experts. A ratio is the median of 9 to 61 paired calls. Equal code
differed by up to 3%. *Zen 3* is the kind of host of that step, with 8 ranks of 3 threads. *Zen 5* is 16 vCPUs of a busy machine.

## Roofline

**The guess was wrong: on Zen 3, the experts are bound by DRAM.** No way of reading their bytes exceeded 121 GB/s for all ranks together, with 24 or 32
threads, any of three hints, and distances from 0 to 32 KiB. At that rate the 1,225 MB take 81 ms of the 85.

| Zen 3, before the changes | Gate and up | Down |
|---|---|---|
| 30 rows, µs; GB/s | 14,200; 112 | 7,960; 100 |
| Time relative to the plain read: 30 rows | 1.06 | 1.18 |
| 1, 2 and 4 rows for each expert | 1.04, 1.06, 1.10 | 1.11, 1.22, 1.27 |
| Arithmetic alone, with cached weights, relative to the plain read: 1, 2 and 4 rows | 0.26, 0.38, 0.66 | 0.29, 0.46, 0.79 |

A block of 576 bytes needs 66 vector operations for unpacking and its checksum, and 80 for each row, or 96 in down. A rank of 3 threads ran 24 such
operations per ns in an assembly loop, and reads a block in 39 ns. Arithmetic would thus bind only from about 10 rows for each expert.

Kernels can therefore shorten that step by 4% at most, and its target needs 21%. The rest must come from fewer bytes of experts for each token.

On Zen 5 with AVX-512 and 4 ranks of 4 threads, gate and up took 1.06 to 1.09 times the plain read of 30 rows, and down 1.32.
