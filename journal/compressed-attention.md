# DeepSeek V4.1's attention

**Problem.** A layer attends to a window of 128 tokens and to selected entries, which an earlier layer produces from pools of
tokens. A segment can end inside a pool, and the bits must not depend on where it ends.

**Unfinished pools.** State for each session would need its own saving, copying and rollback after a rejected draft. Instead, a page
has a 16-bit slot for each token's value and gate, and the entry is computed from the slots when its last token arrives. All state is
then in KV pages, so prefix reuse, recovery and drafts work unchanged. The cost is the slots' memory, and a rounding that the
publisher does not have.

**Candidates.** Later indexers score only the blocks that an earlier one selected. The rank that scores a row keeps its candidates,
so they are never exchanged, and pages without a candidate are not read.

**Softplus.** Routing needs `sqrt(ln(1 + exp(r)))` for 384 experts a row. A fixed polynomial vectorizes, which `libm` does not.

**Oracle.** Transformers lacks the model, so `tests/oracle/deepseek_v41_equations.py` states it in NumPy. It differs from mlx-vlm 0.8.6
by at most 3.5e-6 on four random configurations and on FP8 and MXFP4 files. Caldera's median error against it is 1.9e-4 to 4.5e-4.
With standard precision, the median differs from high precision's by 0.014 for one indexer, and by 0.03 for eight layers that select
everything. With 12 entries and 3 of 12 experts it is 0.31, because random scores exchange entries and experts that matter as much as any.
No published weights were run, so that effect on them is unknown.

**What failed.** A limit on the error of every early position failed where two experts' keys differed by 8e-5, so rounding changed
the selection. The test now limits every position only in a configuration that selects all experts and entries.

**Speed.** In one run of `caldera bench layer` (development build, 3 parking threads, a busy machine, 16 contexts of 64,000 tokens), a
layer without an indexer took 12.7 ms, and one of `glm-5` 13.5 ms. Its 210 MB need about 7.8 ms there. The norms, which include the
streams, took 1.6 ms against `glm-5`'s 0.3, which their 5 MB of weights do not explain.
