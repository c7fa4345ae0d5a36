# Exact reductions

## Problem

A request must continue with the same tokens after a crash, also on fewer ranks, and must equal a single machine. Each
layer has two sums over ranks, and f32 addition depends on the grouping.

The control in `crates/engine/tests/exactness/float_control.rs` shows the size of the problem. It takes the down
projection of `narrow-96` (48 slices, 512 outputs) and one random input. Every rank count gets the same f32 slice products,
and adds them within each rank and then across ranks. Outputs that differ from the sum of one rank:

| Ranks | 2 | 3 | 5 | 7 | 8 | 16 |
|---|---|---|---|---|---|---|
| f32 sums | 394 | 409 | 406 | 399 | 397 | 412 |
| Integer sums | 0 | 0 | 0 | 0 | 0 | 0 |

This is one reduction of the 192 in a step. How many tokens pass before such differences change a choice was not measured.

## Options

| Option | Exact across rank counts | Result |
|---|---|---|
| f32 or bf16 partial sums | No | The control above |
| f32 in one fixed tree | Yes | Built. 126-128 us for 8,192 values on 8 ranks, 168-172 us on 7; see [float-tree.md](float-tree.md) |
| Integers with one quantum for the model | Yes | Not built. The quantum would have to suit the smallest residual, and all others would need wider values |
| Integers with a quantum from the partial sums' maximum | Only if that maximum is over slices | Not built. Ranks would have to agree on it first, which is another round of 50 us |
| **Integers with a quantum from the residual's RMS** | Yes | 92 us on 8 ranks and on 7. Every rank has the residual, so the quantum needs no message |

## Fraction bits

Simulated in PyTorch before the engine existed: 256 tokens, 8 ranks, slices of one head or 32 channels. The cells are mean
KL divergence from unsplit f32. The script is not in the repository, and the table was not measured again.

| Reduction | SmolLM2-135M | SmolLM2-360M | granite-3.1-1b-a400m | Runs of 32 values that fit 16 bits | Widest value |
|---|---|---|---|---|---|
| bf16 partial sums | 3.4e-5 | 7.0e-5 | 2.5e-2 | | |
| 12 fraction bits | 2.6e-5 | 2.1e-4 | 7.2e-3 | 99% | 27 bits |
| **14 fraction bits** | 3.2e-6 | 6.2e-6 | 9.5e-4 | 98% | 29 bits |
| 16 fraction bits | 2.1e-7 | 2.7e-7 | 1.4e-6 | 79-91% | 31 bits |

14 bits are 10 to 26 times more accurate than bf16 partial sums, at about the same size on the wire. 12 bits are worse than
bf16 on one model. 16 bits send 9% to 21% of the runs in a wider form, to remove an error that is already 30 to 1,200 times
below that of Q8_0 weights (3e-2 on granite, 4e-3 on SmolLM2-135M). The widest values rule out a fixed 16-bit format, so
the wire format has a width for each block and the sums have 64 bits.

In the finished engine, with BF16 weights and 16-bit KV, the whole error against Transformers is 1.8e-6 on SmolLM2-135M and
6.7e-4 on granite, over 4,096 other tokens. That agrees with the simulation.

## Cost

Rounding every 32 channels cost about 1.2x in a cache-resident VNNI prototype. In the kernels it is one FMA for each slice
([matmul-layout.md](matmul-layout.md)), and wide MLPs have wider slices. Its cost in a whole step was not isolated.

## What the tests found

The golden logits were equal on the first run for every variation, and so were the groups' tokens. Two assumptions about
divergence were wrong:

- **"A rank with one different weight ends the epoch."** Only if the weight feeds that rank's own copy of the residual: the
  embedding, or a bias that is added after the reduction. By the code, any other weight changes a partial sum, which all ranks
  add alike, or the logits. The model hash at formation is what excludes such a rank. The test changes one bit of the embedding.
- **"After a divergence, cached KV is always discarded."** The leader's notice to the other ranks can be lost if the links
  close first. The leader's own flag covers that, unless its process is also replaced. A first version of the test closed the
  links at once and replaced the leader, and failed in one of its first five runs. The leader now sends the notice before it
  lets its node close the links. If the notice is lost anyway, the pages that survive were sealed in steps
  whose checksums agreed.
