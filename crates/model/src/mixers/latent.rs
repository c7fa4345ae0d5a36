//! Latent attention, computed in the latent space: each head projects its query into that space, attends to the cached
//! latent vectors, and projects the result to its value. Every rank stores all tokens and computes its own heads.

use caldera_checkpoint::{IndexerConfig, LatentConfig, LatentTensors, ModelConfig, Tensor};
use caldera_kernels::{
    Activations, AttendedTokens, HeadLayout, HeadSource, KvLayer, KvType, Matrix, Norm, Projection, RopeTable,
    TokenBatch, TokenInput, TokenMajorShape, TokenQueries, TokenSequence,
};

use super::head_groups::{HeadGroups, HeadSplit, get_padded_size, list_positions};
use super::{LayerState, LayerStates, MixerWeights, PrefetchJobs, TokenMixer};
use crate::cost::{MixerWork, Work, count_token_bytes};
use crate::layers::{LayerContext, StageInput, StageOutput};
use crate::partition::HeadReplication;
use crate::weights::{Vector, WeightSink};
use crate::{ModelShard, Segment};

/// The kernel calls that latent attention has in addition to those of grouped attention.
const EXTRA_CALL_COUNT: f64 = 8.0;

/// All heads share the first three fields, so every rank stores them.
pub struct LatentWeights<M = Matrix> {
    /// The matrix and the norm of its output.
    pub query_down: Option<(M, Vector)>,
    pub kv_down: M,
    pub latent_norm: Vector,
    /// This field and `outputs` have a matrix for each of `RankShare::head_groups`.
    pub queries: Vec<M>,
    /// `LatentTensors::head_projections` of each stored head.
    pub head_projections: Vec<[M; 2]>,
    pub outputs: Vec<M>,
}

pub fn split_tensors<S: WeightSink>(
    sink: &mut S,
    tensors: &LatentTensors,
    split: &HeadSplit,
) -> Result<LatentWeights<S::Matrix>, S::Error> {
    let head_projections = tensors.head_projections[split.share.stored_heads.clone()].iter();
    Ok(LatentWeights {
        query_down: match &tensors.query_down {
            Some([matrix, norm]) => Some((sink.add_whole_matrix(matrix), sink.add_whole_vector(norm)?)),
            None => None,
        },
        kv_down: sink.add_whole_matrix(&tensors.kv_down),
        latent_norm: sink.add_whole_vector(&tensors.latent_norm)?,
        queries: split.add_queries(sink, &tensors.query),
        head_projections: head_projections
            .map(|pair| pair.each_ref().map(|tensor| sink.add_whole_matrix(tensor)))
            .collect(),
        outputs: split.add_output_projections(sink),
    })
}

pub fn list_input_matrices(tensors: &LatentTensors) -> Vec<&Tensor> {
    vec![tensors.query_down.as_ref().map_or(&tensors.query, |[matrix, _]| matrix), &tensors.kv_down]
}

/// The layer also stores the keys of `indexer`.
pub fn get_kv_layer(config: &ModelConfig, indexer: Option<&IndexerConfig>) -> KvLayer {
    let latent = get_config(config);
    KvLayer::TokenMajor(TokenMajorShape {
        head_count: 1,
        key_size: latent.rope_size,
        value_size: latent.latent_size,
        is_value_in_key: true,
        index_key_size: indexer.map_or(0, |indexer| indexer.head_size),
        index_pool_size: indexer.map_or(1, |indexer| indexer.pool_size),
    })
}

pub fn describe_state(config: &ModelConfig) -> LayerState {
    LayerState::Paged(get_kv_layer(config, None))
}

/// Every rank stores the one KV head, but the weights of all query heads would be too much to read.
pub fn describe_replication(rank_count: usize) -> HeadReplication {
    HeadReplication { set_size: rank_count, has_full_replicas: false, has_all_kv_heads: true }
}

pub fn describe_work(config: &ModelConfig, kv_type: KvType) -> MixerWork {
    let (latent, token_byte_count) = (get_config(config), count_token_bytes(get_kv_layer(config, None), kv_type));
    MixerWork {
        attention: MixerWork::get_attention_work(config, token_byte_count, 2 * latent.latent_size + latent.rope_size),
        attended_token_limit: None,
        indexing: Work::default(),
        extra_call_count: EXTRA_CALL_COUNT,
        can_read_replica_heads: false,
    }
}

/// For each row, the projections of the hidden state: the query's, the latent vector, the rotated key, and extra columns.
pub struct CompressedRows {
    values: Vec<f32>,
    latent_column: usize,
    pub first_extra_column: usize,
    row_width: usize,
    pub rope_table: RopeTable,
}

impl CompressedRows {
    pub fn select_columns(&self, first_column: usize, column_count: usize) -> HeadSource<'_> {
        HeadSource::new(&self.values[first_column..], self.row_width, column_count)
    }

    /// Returns what the rows store in the KV cache.
    pub fn describe_tokens<'a>(&'a self, shard: &ModelShard, weights: &'a LatentWeights) -> TokenInput<'a> {
        let latent = get_config(&shard.config);
        TokenInput {
            keys: HeadSource {
                rope: Some((&self.rope_table, shard.config.rope.layout)),
                ..self.select_columns(self.latent_column + latent.latent_size, latent.rope_size)
            },
            values: HeadSource {
                norm: Some(create_norm(shard, &weights.latent_norm)),
                ..self.select_columns(self.latent_column, latent.latent_size)
            },
            index_keys: None,
            pool_gates: None,
        }
    }
}

pub struct LatentAttention {
    pub groups: HeadGroups,
    pub batch: TokenBatch,
    query_rows: Vec<u32>,
    /// Buffers "by head" have one row for each pair of a row and a stored head. These are the rows of each head.
    head_rows: Vec<Vec<u32>>,
    /// All zero, because there is one KV head.
    key_heads: Vec<usize>,
    pub compressed: CompressedRows,
    query_input: Activations,
    queries: Vec<f32>,
    /// This buffer and the remaining ones are by head.
    unrotated_queries: Activations,
    latent_queries: Vec<f32>,
    attended_latents: Activations,
    values: Vec<f32>,
}

pub fn get_config(config: &ModelConfig) -> &LatentConfig {
    config.get_latent().expect("the model has latent attention")
}

fn get_weights(shard: &ModelShard, layer_index: usize) -> &LatentWeights {
    match &shard.weights.layers[layer_index].mixer {
        MixerWeights::Latent(weights) => weights,
        _ => unreachable!("layer {layer_index} does not have latent attention"),
    }
}

fn create_norm<'a>(shard: &ModelShard, weights: &'a [f32]) -> Norm<'a> {
    Norm { weights, bias: None, epsilon: shard.config.get_latent_norm_epsilon() }
}

/// `index` is 0 for the projections into the latent space, and 1 for those to the values.
fn list_head_jobs<'a>(weights: &'a LatentWeights, head_rows: &'a [Vec<u32>], index: usize) -> Vec<Projection<'a>> {
    let heads = weights.head_projections.iter().zip(head_rows);
    heads.map(|(pair, rows)| Projection { matrix: &pair[index], rows, output_column: 0 }).collect()
}

/// Returns about the memory that latent attention adds to each row of a batch, on a rank that stores `head_count` heads.
pub fn predict_row_byte_count(config: &ModelConfig, head_count: usize) -> usize {
    let latent = get_config(config);
    // A selected position is stored once, and half of it again in the sums of 8 bytes.
    let index_count =
        latent.indexer.as_ref().map_or(0, |index| (index.head_count + 1) * index.head_size + 2 * index.top_k);
    let float_count = latent.query_rank.unwrap_or(0) + latent.latent_size + latent.rope_size + index_count;
    let float_count = float_count + head_count * (config.head_size + latent.latent_size + config.value_size);
    let activation_count = latent.query_rank.unwrap_or(0) + head_count * (config.head_size + latent.latent_size);
    // The quantized form has 2 bytes for each value.
    size_of::<f32>() * float_count + (size_of::<f32>() + 2) * activation_count
}

impl LatentAttention {
    /// `compressed` gets `extra_column_count` columns for the `extra_jobs` of `compress_input`.
    pub fn new(shard: &ModelShard, row_capacity: usize, extra_column_count: usize) -> Self {
        let (config, latent, forms) = (&shard.config, get_config(&shard.config), shard.get_activation_forms());
        let (head_count, query_rank) = (shard.share.stored_heads.len(), latent.query_rank.unwrap_or(0));
        let first_extra_column = query_rank + latent.latent_size + latent.rope_size;
        let (row_width, pair_capacity) = (first_extra_column + extra_column_count, row_capacity * head_count);
        Self {
            groups: HeadGroups::new(shard, row_capacity),
            batch: TokenBatch::default(),
            query_rows: Vec::new(),
            head_rows: vec![Vec::new(); head_count],
            key_heads: vec![0; head_count],
            compressed: CompressedRows {
                values: vec![0.0; row_capacity * row_width],
                latent_column: query_rank,
                first_extra_column,
                row_width,
                rope_table: RopeTable::new(config.rope.clone()),
            },
            query_input: Activations::new(row_capacity, get_padded_size(query_rank), forms),
            queries: vec![0.0; pair_capacity * config.head_size],
            unrotated_queries: Activations::new(
                pair_capacity,
                get_padded_size(config.head_size - latent.rope_size),
                forms,
            ),
            latent_queries: vec![0.0; pair_capacity * latent.latent_size],
            attended_latents: Activations::new(pair_capacity, get_padded_size(latent.latent_size), forms),
            values: vec![0.0; pair_capacity * config.value_size],
        }
    }

    /// `sequences` is the result of `groups.plan_rows`.
    pub fn set_sequences(&mut self, context: &LayerContext, sequences: Vec<TokenSequence>) {
        self.query_rows.clear();
        self.query_rows.extend(sequences.iter().flat_map(|sequence| sequence.query_rows.clone()).map(|row| row as u32));
        let head_count = self.head_rows.len() as u32;
        for (group, heads) in self.groups.groups.iter().zip(&context.shard.share.head_groups) {
            for head in heads.clone() {
                self.head_rows[head].clear();
                self.head_rows[head].extend(group.rows.iter().map(|row| row * head_count + head as u32));
            }
        }
        self.compressed.rope_table.set_positions(list_positions(&sequences));
        self.batch.set_sequences(sequences);
    }

    /// Returns the projections of the hidden state. `rows` are all rows.
    pub fn list_input_jobs<'a>(
        &'a self,
        weights: &'a LatentWeights,
        rows: &'a [u32],
        extra_jobs: impl IntoIterator<Item = Projection<'a>>,
    ) -> Vec<Projection<'a>> {
        let query_job = weights.query_down.as_ref().map(|(matrix, _)| Projection {
            matrix,
            rows: &self.query_rows,
            output_column: 0,
        });
        let kv_job = Projection { matrix: &weights.kv_down, rows, output_column: self.compressed.latent_column };
        query_job.into_iter().chain([kv_job]).chain(extra_jobs).collect()
    }

    /// Fills `compressed` and the result of `get_query_input`.
    pub fn compress_input(
        &mut self,
        context: &LayerContext,
        weights: &LatentWeights,
        input: &StageInput,
        extra_jobs: &[Projection],
    ) {
        let LayerContext { shard, pool, .. } = *context;
        let mut values = std::mem::take(&mut self.compressed.values);
        let jobs = self.list_input_jobs(weights, &input.rows, extra_jobs.iter().copied());
        context.project(&input.activations, &jobs, &mut values, self.compressed.row_width);
        self.compressed.values = values;
        if let Some((_, norm)) = &weights.query_down {
            let source =
                HeadSource { norm: Some(create_norm(shard, norm)), ..self.compressed.select_columns(0, norm.len()) };
            let heads = (&self.query_rows[..], 0..1);
            shard.kernels.write_heads(pool, source, heads, HeadLayout::Columns, &mut self.query_input);
        }
    }

    /// Returns what the query matrices read.
    pub fn get_query_input<'a>(&'a self, weights: &LatentWeights, input: &'a StageInput) -> &'a Activations {
        if weights.query_down.is_some() { &self.query_input } else { &input.activations }
    }

    /// Computes the queries, and their projections into the latent space.
    pub fn project_queries(&mut self, context: &LayerContext, weights: &LatentWeights, input: &StageInput) {
        let LayerContext { shard, pool, .. } = *context;
        let (latent, head_count, head_size) = (get_config(&shard.config), self.head_rows.len(), shard.config.head_size);
        let (jobs, mut queries) =
            (self.groups.list_query_jobs(shard, &weights.queries), std::mem::take(&mut self.queries));
        context.project(self.get_query_input(weights, input), &jobs, &mut queries, head_count * head_size);
        self.queries = queries;

        let unrotated = HeadSource {
            size: head_size - latent.rope_size,
            ..HeadSource::new(&self.queries, head_count * head_size, head_size)
        };
        for (group, heads) in self.groups.groups.iter().zip(&shard.share.head_groups) {
            let (queries, layout) = ((&group.rows[..], heads.clone()), HeadLayout::Rows { head_count });
            shard.kernels.write_heads(pool, unrotated, queries, layout, &mut self.unrotated_queries);
        }
        let jobs = list_head_jobs(weights, &self.head_rows, 0);
        context.project(&self.unrotated_queries, &jobs, &mut self.latent_queries, latent.latent_size);
    }

    pub fn attend_tokens(
        &mut self,
        context: &LayerContext,
        layer_index: usize,
        states: &LayerStates,
        tokens: AttendedTokens,
    ) {
        let (config, head_count) = (&context.shard.config, self.head_rows.len());
        let latent = get_config(config);
        let Some(rotated_queries) = self.queries.get(config.head_size - latent.rope_size..) else { return };
        let queries = TokenQueries {
            key_queries: HeadSource {
                size: latent.rope_size,
                rope: Some((&self.compressed.rope_table, config.rope.layout)),
                ..HeadSource::new(rotated_queries, head_count * config.head_size, config.head_size)
            },
            value_queries: Some(HeadSource::new(
                &self.latent_queries,
                head_count * latent.latent_size,
                latent.latent_size,
            )),
            stored_heads: &self.key_heads,
            score_scale: config.attention_scale,
            tokens,
            sinks: None,
            output_scale: 1.0,
            output_layout: HeadLayout::Rows { head_count },
        };
        let (kernels, output) = (context.shard.kernels, &mut self.attended_latents);
        kernels.attend_tokens(context.pool, &mut self.batch, (states.get_kv_cache(), layer_index), queries, output);
    }

    /// Projects the attended latent vectors to the values of the heads, and those to `output`.
    pub fn project_values(
        &mut self,
        context: &LayerContext,
        weights: &LatentWeights,
        multipliers: &[f32],
        output: StageOutput,
    ) {
        let LayerContext { shard, pool, .. } = *context;
        let (jobs, value_size) = (list_head_jobs(weights, &self.head_rows, 1), shard.config.value_size);
        context.project(&self.attended_latents, &jobs, &mut self.values, value_size);
        let source = HeadSource::new(&self.values, self.head_rows.len() * value_size, value_size);
        self.groups.write_values(shard, pool, source);
        self.groups.project_output(context, &weights.outputs, multipliers, output);
    }
}

impl TokenMixer for LatentAttention {
    fn plan_rows(&mut self, context: &LayerContext, segments: &[Segment], is_output_only: bool) {
        let sequences = self.groups.plan_rows(context.shard, segments, is_output_only);
        self.set_sequences(context, sequences);
    }

    fn project_input(&mut self, context: &LayerContext, layer_index: usize, input: &StageInput) {
        let weights = get_weights(context.shard, layer_index);
        self.compress_input(context, weights, input, &[]);
        self.project_queries(context, weights, input);
    }

    fn mix_tokens(&mut self, context: &LayerContext, layer_index: usize, states: &mut LayerStates) {
        let LayerContext { shard, pool, .. } = *context;
        let tokens = self.compressed.describe_tokens(shard, get_weights(shard, layer_index));
        shard.kernels.store_tokens(pool, &mut self.batch, states.get_kv_cache_mut(), layer_index, tokens);
        self.attend_tokens(context, layer_index, states, AttendedTokens::All);
    }

    fn project_output(&mut self, context: &LayerContext, layer_index: usize, multipliers: &[f32], output: StageOutput) {
        self.project_values(context, get_weights(context.shard, layer_index), multipliers, output);
    }

    fn list_prefetch_jobs<'a>(
        &'a self,
        shard: &'a ModelShard,
        layer_index: usize,
        rows: &'a [u32],
    ) -> PrefetchJobs<'a> {
        let weights = get_weights(shard, layer_index);
        (self.list_input_jobs(weights, rows, []), self.groups.list_output_jobs(shard, &weights.outputs))
    }
}
