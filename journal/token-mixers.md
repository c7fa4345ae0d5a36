# One module for each layer kind

## Problem

Current models alternate recurrent and attention layers. In 0.6.0 one enum chose the kind of attention for the whole model.
`LayerTensors` and `LayerWeights` had optional fields for the parts of every kind, and `split_layer` handled all of them in one function.
The indexer was an `Option` that latent attention tested in every method. No type excluded a layer with both K and V matrices and a latent vector.

## Choices

| Question | Options | Choice |
|---|---|---|
| How is a kind called? | One trait with associated tensor and weight types cannot be a trait object, so it needs a macro that generates enums and forwards every method | `TokenMixer` is object-safe and covers execution. Weights are an enum, because the split is traversed with two matrix types. `kinds.rs` has the plain `match` statements. A layer makes four virtual calls |
| One mixer for each layer, or for each kind? | One for each layer would repeat buffers and attention plans 96 times | One for each kind in a micro-batch. It also carries an indexer's selection to the layers that share it |
| Is sparse attention a kind? | It shares all matrices with latent attention | Yes. It contains a `LatentAttention`, and adds its projections to that one's first kernel call, so the fork-joins are unchanged |
| Who runs the indexer's all-reduce? | The mixer could take a communicator | The mixer returns the sums to exchange. No mixer waits |
| What describes state? | The checkpoint derived KV layouts, in another crate than the code that fills them | Each kind returns a `LayerState`. It has only `Paged`, since a variant for snapshots would have no producer yet |
| What does the forward pass carry? | The first version passed `KvCache`. An independent reading found it in 22 source files, so another state would have changed the tasks, the dispatcher and the executor | An opaque `LayerStates`. It is a struct, since a model with two kinds of state needs both at once. `Segment` still names only pages: its creators must supply a state index, whatever type wraps it |
| Who knows a kind's replicas and work? | The partition, the layout model and `LayerWork` each tested for latent attention | The kind's module returns a `HeadReplication` and a `MixerWork`. A comparison with the previous code gave equal partitions and bit-identical work for all presets and architectures |

The arena of a latent model now has the matrices in the order of their use, so its weight cache is rebuilt once.

## Limits

`list_mixer_kinds` returns a kind for each layer, but every supported model has one kind throughout, so no test runs two kinds in one model.
Head counts and sizes, and `RankShare`, are still those of the whole model.

The golden logits and the differential test are unchanged. [The task dispatcher](task-dispatcher.md#measurements) has the timings of both changes.
