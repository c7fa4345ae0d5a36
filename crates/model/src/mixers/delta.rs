//! The gated delta rule. Each rank keeps the state of all its stored heads, and computes the outputs of those that a
//! segment assigns to it.

use caldera_checkpoint::{DeltaConfig, DeltaTensors, ModelConfig, Tensor};
use caldera_kernels::{
    Activations, BLOCK_WIDTH, DeltaBatch, DeltaInput, DeltaParameters, DeltaSequence, DeltaShape, HeadLayout,
    HeadSource, Matrix, PAGE_TOKEN_COUNT, Projection, TokenSequence,
};

use super::head_groups::{HeadGroups, HeadSplit, get_head_channels};
use super::{LayerState, LayerStates, MixerWeights, PrefetchJobs, TokenMixer};
use crate::cost::{MixerWork, Work};
use crate::layers::{LayerContext, StageInput, StageOutput};
use crate::partition::HeadReplication;
use crate::weights::{Vector, WeightSink};
use crate::{ModelShard, Segment};

/// The kernel calls that the delta rule has in addition to those of grouped attention.
const EXTRA_CALL_COUNT: f64 = 4.0;
/// A row of `DeltaRule::projections` has the query, the key, the value, the decay's input and the gate's logits of all
/// stored heads, in this order. The two low-rank vectors and the logits of the updates follow.
const DECAY: usize = 3;
const GATE: usize = 4;
const WIDE_PART_COUNT: usize = 5;

pub struct DeltaWeights<M = Matrix> {
    /// `None` on a rank without heads.
    heads: Option<HeadWeights<M>>,
    /// This field and the next have a matrix for each of `RankShare::head_groups`.
    gates: Vec<M>,
    outputs: Vec<M>,
}

/// See `DeltaTensors` and `DeltaParameters`. The matrices have the rows of all stored heads.
struct HeadWeights<M> {
    qkv: [M; 3],
    low_rank_inputs: [M; 2],
    update: M,
    decay: M,
    taps: [Vector; 3],
    decay_rates: Vector,
    decay_biases: Vector,
    output_norm: Vector,
}

fn get_config(config: &ModelConfig) -> &DeltaConfig {
    config.get_delta().expect("the model has delta layers")
}

pub fn split_tensors<S: WeightSink>(
    sink: &mut S,
    tensors: &DeltaTensors,
    split: &HeadSplit,
) -> Result<DeltaWeights<S::Matrix>, S::Error> {
    let (DeltaShape { head_size, tap_count }, heads) = (get_config(split.config).shape, &split.share.stored_heads);
    if heads.is_empty() {
        return Ok(DeltaWeights { heads: None, gates: Vec::new(), outputs: Vec::new() });
    }
    let channels = get_head_channels(heads, head_size);
    let [query_taps, key_taps, value_taps] = tensors.convolutions.each_ref().map(|tensor| {
        let values = sink.read_values(&tensor.select_rows(channels.clone()), 0..channels.len() * tap_count)?;
        let transposed_heads = values
            .chunks(head_size * tap_count)
            .flat_map(|head| (0..tap_count).flat_map(move |tap| head[tap..].iter().step_by(tap_count).copied()));
        Ok(sink.store_vector(transposed_heads.collect()))
    });
    let log_decay_rates = sink.read_values(&tensors.log_decay_rates, heads.clone())?;
    let heads = HeadWeights {
        qkv: tensors.qkv.each_ref().map(|tensor| sink.add_outputs(tensor, channels.clone())),
        low_rank_inputs: tensors.low_rank_inputs.each_ref().map(|tensor| sink.add_whole_matrix(tensor)),
        update: sink.add_outputs(&tensors.update, heads.clone()),
        decay: sink.add_outputs(&tensors.low_rank_outputs[0], channels.clone()),
        taps: [query_taps?, key_taps?, value_taps?],
        decay_rates: sink.store_vector(log_decay_rates.iter().map(|&value| libm::exp(value.into()) as f32).collect()),
        decay_biases: sink.add_vector(&tensors.decay_biases, channels)?,
        output_norm: sink.add_whole_vector(&tensors.output_norm)?,
    };
    Ok(DeltaWeights {
        heads: Some(heads),
        gates: split.add_head_rows(sink, &tensors.low_rank_outputs[1], head_size),
        outputs: split.add_head_columns(sink, head_size),
    })
}

pub fn list_input_matrices(tensors: &DeltaTensors) -> Vec<&Tensor> {
    tensors.qkv.iter().chain(&tensors.low_rank_inputs).chain([&tensors.update]).collect()
}

pub fn describe_state(config: &ModelConfig) -> LayerState {
    LayerState::Recurrent(get_config(config).shape)
}

/// Ranks form pairs, since each further replica would read the projections of its heads and keep their state in every
/// step. Every rank stores the latent vectors of the other layers.
pub fn describe_replication(rank_count: usize) -> HeadReplication {
    HeadReplication { set_size: rank_count.min(2), has_full_replicas: false, has_all_kv_heads: true }
}

/// The work does not depend on the context, so it counts as attention to one token.
pub fn describe_work(config: &ModelConfig) -> MixerWork {
    // A row has four operations for each value of the state. A step replays half a page on average, with three for each
    // token, which is counted as a share of the usual rows of a sequence.
    const DECODE_ROW_COUNT: usize = 3;
    let operation_count = 4 + 3 * PAGE_TOKEN_COUNT / 2 / DECODE_ROW_COUNT;
    MixerWork {
        attention: Work::from_float_operations(
            config.head_count * get_config(config).shape.head_size.pow(2) * operation_count,
        ),
        attended_token_limit: Some(1),
        indexing: Work::default(),
        extra_call_count: EXTRA_CALL_COUNT,
        can_read_replica_heads: true,
    }
}

/// Returns about the memory that the delta layers add to each row of a batch, on a rank that stores `head_count` heads.
pub fn predict_row_byte_count(config: &ModelConfig, head_count: usize) -> usize {
    // The projections, the log entry, the output, and that output in the forms of `Activations`.
    let channel_byte_count = (WIDE_PART_COUNT + 2 + 1 + 2) * size_of::<f32>();
    config.get_delta().map_or(0, |delta| (head_count + 1) * delta.shape.head_size * channel_byte_count)
}

fn get_weights(shard: &ModelShard, layer_index: usize) -> &DeltaWeights {
    match &shard.weights.layers[layer_index].mixer {
        MixerWeights::Delta(weights) => weights,
        _ => unreachable!("layer {layer_index} does not have the delta rule"),
    }
}

pub struct DeltaRule {
    groups: HeadGroups,
    batch: DeltaBatch,
    head_size: usize,
    /// The channels of all stored heads.
    width: usize,
    row_width: usize,
    projections: Vec<f32>,
    /// The input of the decay's or of the gate's second matrix.
    low_rank_vectors: Activations,
}

impl DeltaRule {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let (head_count, head_size) = (shard.share.stored_heads.len(), get_config(&shard.config).shape.head_size);
        let row_width = (WIDE_PART_COUNT * head_count + 2) * head_size + head_count.next_multiple_of(BLOCK_WIDTH);
        Self {
            groups: HeadGroups::with_value_size(shard, row_capacity, head_size),
            batch: DeltaBatch::default(),
            head_size,
            width: head_count * head_size,
            row_width,
            projections: vec![0.0; row_capacity * row_width],
            low_rank_vectors: Activations::new(row_capacity, head_size, shard.get_activation_forms()),
        }
    }

    /// `index` is 0 for the decay's low-rank vector, 1 for the gate's, and 2 for the logits of the updates.
    fn get_narrow_column(&self, index: usize) -> usize {
        WIDE_PART_COUNT * self.width + index * self.head_size
    }

    /// Returns the projections of the hidden state. `rows` are all rows.
    fn list_input_jobs<'a>(&self, weights: &'a DeltaWeights, rows: &'a [u32]) -> Vec<Projection<'a>> {
        let Some(HeadWeights { qkv, low_rank_inputs, update, .. }) = &weights.heads else { return Vec::new() };
        let wide_jobs = qkv.iter().zip((0..).map(|index| index * self.width));
        let narrow_jobs = low_rank_inputs.iter().chain([update]).zip((0..).map(|index| self.get_narrow_column(index)));
        wide_jobs.chain(narrow_jobs).map(|(matrix, output_column)| Projection { matrix, rows, output_column }).collect()
    }
}

impl TokenMixer for DeltaRule {
    fn plan_rows(&mut self, context: &LayerContext, segments: &[Segment], is_output_only: bool) {
        let sequences = self.groups.plan_rows(context.shard, segments, is_output_only).into_iter().zip(segments);
        let sequences =
            sequences.map(|(TokenSequence { first_position, rows, query_rows, query_heads, .. }, segment)| {
                DeltaSequence { pages: segment.get_state_pages(), first_position, rows, query_rows, query_heads }
            });
        self.batch.set_sequences(sequences.collect());
    }

    fn project_input(&mut self, context: &LayerContext, layer_index: usize, input: &StageInput) {
        let (LayerContext { shard, pool, .. }, weights) = (context, get_weights(context.shard, layer_index));
        let Some(HeadWeights { decay, .. }) = &weights.heads else { return };
        let jobs = self.list_input_jobs(weights, &input.rows);
        context.project(&input.activations, &jobs, &mut self.projections, self.row_width);
        let decay_jobs = vec![Projection { matrix: decay, rows: &input.rows, output_column: DECAY * self.width }];
        let gate_jobs = self.groups.list_head_jobs(shard, &weights.gates, self.head_size, GATE * self.width);
        for (index, jobs) in [decay_jobs, gate_jobs].into_iter().enumerate() {
            let source =
                HeadSource::new(&self.projections[self.get_narrow_column(index)..], self.row_width, self.head_size);
            shard.kernels.write_heads(
                pool,
                source,
                (&input.rows, 0..1),
                HeadLayout::Columns,
                &mut self.low_rank_vectors,
            );
            context.project(&self.low_rank_vectors, &jobs, &mut self.projections, self.row_width);
        }
    }

    fn mix_tokens(&mut self, context: &LayerContext, layer_index: usize, states: &mut LayerStates) {
        let LayerContext { shard, pool, .. } = *context;
        let Some(weights) = &get_weights(shard, layer_index).heads else { return };
        let (config, get_part) = (get_config(&shard.config), |index: usize| &self.projections[index * self.width..]);
        let input = DeltaInput {
            vectors: [0, 1, 2, DECAY].map(get_part),
            update_logits: &self.projections[self.get_narrow_column(2)..],
            gate_logits: get_part(GATE),
            row_stride: self.row_width,
        };
        let parameters = DeltaParameters {
            taps: weights.taps.each_ref().map(|taps| &taps[..]),
            decay_rates: &weights.decay_rates,
            decay_biases: &weights.decay_biases,
            min_log_decay: config.min_log_decay,
            norm_weights: &weights.output_norm,
            norm_epsilon: shard.config.norm_epsilon,
        };
        let cache = (states.get_state_cache_mut(), config.count_layers(layer_index));
        shard.kernels.run_delta_rule(pool, &mut self.batch, cache, (input, parameters), &mut self.groups.attended);
    }

    fn project_output(&mut self, context: &LayerContext, layer_index: usize, multipliers: &[f32], output: StageOutput) {
        self.groups.project_output(context, &get_weights(context.shard, layer_index).outputs, multipliers, output);
    }

    fn list_prefetch_jobs<'a>(
        &'a self,
        shard: &'a ModelShard,
        layer_index: usize,
        rows: &'a [u32],
    ) -> PrefetchJobs<'a> {
        let weights = get_weights(shard, layer_index);
        (self.list_input_jobs(weights, rows), self.groups.list_output_jobs(shard, &weights.outputs))
    }
}
