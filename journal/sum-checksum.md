# The checksum of partial sums

## Problem

A bit that flips in one rank's partial sum reaches all ranks through the all-reduce. Their residuals then agree, so comparing them detects nothing,
and a wrong token can leave. The cipher protects only the cable. The 64-bit sums of 1,024 rows of `full-width` take 59 MB, and stay in memory as zeros between steps.

## Options

| Option | Verdict |
|---|---|
| Hash the sums after the kernel | A further pass, which misses flips between two kernels of a stage and in the idle zeros. A hash cannot be reduced |
| A checksum row in each matrix | Not exact, because each slice is rounded |
| A wrapping total for each row | Threads divide columns, so each needs totals for all rows, which the driver must collect. The step is discarded whole, so the row is of no use |
| **One wrapping total for each stage and micro-batch** | Chosen. It costs one vector addition for each vector that is added to the sums or read from them |

The kernels total their contributions before those reach the sums, and the residual update totals what it consumes. An all-reduce carries the checksum as
one more value. After a reduce-scatter no rank has all sums, so each appends its produced less its consumed total to the rows that it sends anyway, and all
verify that these add up to zero. One kernel of joint experts serves two micro-batches, so the second takes what remains of their common total. No case adds
a round or a fork-join.

A mismatch fails the pass before its next stage and closes the links, which ends the epoch.

## Limits

- **The first mismatch names no node**, since every rank sees the same total. For the next hour, each rank totals its own sums before each reduction, which
  [locates a recurring fault](memory-error-check.md#defects), except one in the buffers of the links.
- Two flips of one [high bit](#factors) can cancel within a stage.
- [Some activations and the logits](bugs/unchecked-transient-data.md#activations) are not checked.
- The reference has no epoch, so a mismatch there is a panic.

The kernels' private 32-bit buffers were first checked modulo 2^32, so two flips of bit 31 in one stripe cancelled. A tile now adds its vectors in 32 bits where
that cannot overflow, and widens the result once. That also removes a pass over the buffer, except while a rank checks its own sums.

## Factors

In the plain total, opposite flips of one bit in two sums cancelled, and so did two exchanged sums. Each sum is now multiplied by a factor for its
index in the stage's rows. That is the product of a constant for its lane, which is applied once at the end, and `1 + 64 * vector index`. Every rank, thread
and kernel set gives a sum the same index, and the reductions only add the checksums, so they did not change.

| Two flips of bit `b` | They cancel |
|---|---|
| In the same direction | Only in bit 63 |
| Opposite, in different lanes | At the earliest in bit 59 |
| Opposite, in one lane | From bit 58, less the trailing zero bits of the vectors' distance: never below bit 32, and with 1,024 rows of `full-width` never below bit 40 |

Flips of two different bits never cancel. A tile needs one widening multiplication for each row and panel. These are the ratios of `caldera bench layer
--model generated:full-width,layers=2 --threads 3 --no-standby-copies --rounds 9 --variant`, with the [row checksums](bugs/unchecked-transient-data.md#activations), to the build without
both. They are from three runs of development builds with AVX-512 on a busy Zen 5 machine, where the rounds of one build differed by 10% or more.

| `short-1` | `patents-16` | `prefill-1024` |
|---|---|---|
| 1.03, 1.00, 0.96 | 1.03, 0.99, 1.03 | 1.02, 1.09, 1.02 |

One run with AVX2 gave 1.01, 0.99 and 1.08.

A first version with two multiplications for each row and panel gave 1.06 for the prefill, and 1.12 with AVX2, in one run each. The logits of five test
models equal those of 0.7.0 on 1, 3 and 4 ranks, with both precisions and the three kernel sets of x86-64.

## Tests

The tests flip each of the 64 bits in the output of a stage, on one and three ranks. They also flip bits in the joint experts' buffer and in received
packed sums. In every layout all ranks fail, and the next pass in the same buffers is right. The first version left the checksum out of the all-reduce, which the
tests' pass without a fault caught.

## Cost

The runs are those of [the task dispatcher](task-dispatcher.md#measurements). Both builds here also check their weights. The step's ratio is the quotient of their ratios to 2a31ae3.

| Model and case | Step with the checksum, over the step without | Residual updates without it, ms | With it, ms | Step, ms |
|---|---|---|---|---|
| `narrow-96`, `short-1` | 1.000, 1.013, 1.006 | 0.33, 0.25, 0.26 | 0.37, 0.31, 0.32 | 17 |
| `narrow-96`, `short-16` | 1.055, 1.024, 1.003 | 1.56, 1.44, 1.45 | 1.99, 1.73, 1.78 | 30 |
| Two layers of `full-width`, `short-1` | 0.979, 0.984, 1.020 | 0.19, 0.17, 0.18 | 0.19, 0.18, 0.18 | 9 |
| The same, `patents-16` | 0.995, 1.021, 1.000 | 0.79, 0.77, 0.74 | 0.80, 0.76, 0.74 | 59 |
| The same, `prefill-1024` | 0.989, 1.003, 0.994 | 9.2, 8.6, 9.3 | 9.5, 8.9, 10.0 | 420 |

Equal builds differed by up to 3%, so the steps cannot resolve the target of 0.5%. Only the residual update grew in every run: by under 0.2% of the step at
full width, but by 1% for 16 rows of `narrow-96`, which misses the target. Its layers are so thin that a fixed cost in each call matters. That is probably the
transfer of the threads' terms between cores.

## Link buffers

A second review found that only the sums were checked before encryption and after decryption. Repeated flips gave wrong log-probabilities without an error
at 1 of 18 offsets in gathered rows, and at 8 of 40 in logits and step reports. No token ID changed in those outputs of 4 tokens, but nothing prevented it.
Rows, logits, plans and reports now carry a checksum, and all offsets pass. Its cost, one pass by the driver thread on each side, was not measured.

An indexer's selections and exchanged KV pages, with their headers, have checksums too. A permanent fault
[disables its cable](bugs/link-buffer-fault-fails-requests.md).
