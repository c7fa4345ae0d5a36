//! Sparse attention: latent attention over the tokens that an indexer selects.

use caldera_checkpoint::{IndexerConfig, LatentConfig, ModelConfig, PoolTensors, SparseTensors, Tensor};
use caldera_collective::CollectiveError;
use caldera_kernels::{
    AttendedTokens, HeadSource, IndexQueries, KvLayer, KvType, Matrix, Norm, PoolGates, Projection, TokenInput,
    TokenSelections,
};

use super::indexer::Indexer;
use super::latent::{self, LatentAttention, LatentWeights};
use super::{HeadSplit, LayerState, LayerStates, MixerWeights, PrefetchJobs, TokenMixer};
use crate::cost::{MixerWork, Work, count_token_bytes};
use crate::layers::{LayerContext, StageInput, StageOutput};
use crate::weights::{Vector, WeightSink};
use crate::{ModelShard, Segment};

pub struct SparseWeights<M = Matrix> {
    pub latent: LatentWeights<M>,
    /// `None` if the layer uses the selection of the previous layer.
    pub indexer: Option<IndexerWeights<M>>,
}

pub struct IndexerWeights<M = Matrix> {
    pub query: M,
    pub key: M,
    pub key_norm: Vector,
    pub key_bias: Vector,
    pub head_weights: M,
    /// The gates and the biases of pooled keys.
    pub pool: Option<(M, Vector)>,
}

pub fn split_tensors<S: WeightSink>(
    sink: &mut S,
    tensors: &SparseTensors,
    split: &HeadSplit,
) -> Result<SparseWeights<S::Matrix>, S::Error> {
    let indexer = match &tensors.indexer {
        Some(indexer) => Some(IndexerWeights {
            key: sink.add_whole_matrix(&indexer.key),
            key_norm: sink.add_whole_vector(&indexer.key_norm)?,
            key_bias: sink.add_whole_vector(&indexer.key_bias)?,
            head_weights: sink.add_whole_matrix(&indexer.head_weights),
            query: sink.add_whole_matrix(&indexer.query),
            pool: match &indexer.pool {
                Some(PoolTensors { gates, biases }) => Some((
                    sink.add_whole_matrix(gates),
                    sink.add_vector(biases, 0..biases.row_count * biases.column_count)?,
                )),
                None => None,
            },
        }),
        None => None,
    };
    Ok(SparseWeights { indexer, latent: latent::split_tensors(sink, &tensors.latent, split)? })
}

pub fn list_input_matrices(tensors: &SparseTensors) -> Vec<&Tensor> {
    let mut matrices = latent::list_input_matrices(&tensors.latent);
    matrices.extend(tensors.indexer.iter().flat_map(|indexer| [&indexer.query, &indexer.key, &indexer.head_weights]));
    matrices.extend(tensors.indexer.iter().flat_map(|indexer| &indexer.pool).map(|pool| &pool.gates));
    matrices
}

fn get_kv_layer(config: &ModelConfig, layer_index: usize) -> KvLayer {
    latent::get_kv_layer(config, latent::get_config(config).get_layer_indexer(layer_index))
}

pub fn describe_state(config: &ModelConfig, layer_index: usize) -> LayerState {
    LayerState::Paged(get_kv_layer(config, layer_index))
}

pub fn describe_work(config: &ModelConfig, layer_index: usize, kv_type: KvType) -> MixerWork {
    let indexer = latent::get_config(config).get_layer_indexer(layer_index);
    // Scoring reads one key for each pool, and not the slots from which those are computed.
    let unpooled_indexer = indexer.map(|indexer| IndexerConfig { pool_size: 1, ..indexer.clone() });
    let keys_per_token = 1.0 / indexer.map_or(1, |indexer| indexer.pool_size) as f64;
    MixerWork {
        attended_token_limit: config.get_attended_token_limit(layer_index),
        indexing: Work {
            byte_count: count_token_bytes(latent::get_kv_layer(config, unpooled_indexer.as_ref()), kv_type)
                - count_token_bytes(latent::get_kv_layer(config, None), kv_type),
            mac_count: indexer.map_or(0, |indexer| indexer.head_count * indexer.head_size) as f64,
        }
        .scale(keys_per_token, keys_per_token),
        ..latent::describe_work(config, kv_type)
    }
}

pub fn predict_selection_byte_count(latent: &LatentConfig) -> usize {
    latent.indexer.as_ref().map_or(0, |indexer| indexer.count_selected_pools() * size_of::<u32>())
}

fn create_selections(config: &IndexerConfig) -> TokenSelections {
    TokenSelections::with_pools(config.count_selected_pools(), config.pool_size)
}

fn get_config(shard: &ModelShard) -> &IndexerConfig {
    latent::get_config(&shard.config).indexer.as_ref().expect("the model has an indexer")
}

fn get_weights(shard: &ModelShard, layer_index: usize) -> &SparseWeights {
    match &shard.weights.layers[layer_index].mixer {
        MixerWeights::Sparse(weights) => weights,
        _ => unreachable!("layer {layer_index} does not have sparse attention"),
    }
}

/// The extra columns of `latent.compressed` hold the indexer's key, its head weights, and the gates of a pooled key.
pub struct SparseAttention {
    latent: LatentAttention,
    indexer: Indexer,
}

impl SparseAttention {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let config = get_config(shard);
        let gate_count = if config.pool_size > 1 { config.head_size } else { 0 };
        Self {
            latent: LatentAttention::new(shard, row_capacity, config.head_size + config.head_count + gate_count),
            indexer: Indexer::new(create_selections(config), row_capacity * config.head_count * config.head_size),
        }
    }

    fn attend_tokens(&mut self, context: &LayerContext, layer_index: usize, states: &LayerStates) {
        self.latent.attend_tokens(context, layer_index, states, AttendedTokens::Selected(&self.indexer.selections));
    }

    /// Selects the tokens of `indexer.own_rows`.
    fn select_tokens(
        &mut self,
        &LayerContext { shard, pool, .. }: &LayerContext,
        layer_index: usize,
        states: &LayerStates,
    ) {
        let (Self { latent: LatentAttention { batch, compressed, .. }, indexer }, config) = (self, get_config(shard));
        let queries = IndexQueries {
            queries: HeadSource {
                rope: Some((&compressed.rope_table, config.rope_layout)),
                ..HeadSource::new(&indexer.queries, config.head_count * config.head_size, config.head_size)
            },
            weights: compressed.select_columns(compressed.first_extra_column + config.head_size, config.head_count),
            rows: &indexer.own_rows,
        };
        shard.kernels.select_tokens(
            pool,
            batch,
            (states.get_kv_cache(), layer_index),
            queries,
            &mut indexer.selections,
        );
        if shard.share.rank_count > 1 {
            indexer.encode_selections();
        }
    }
}

impl TokenMixer for SparseAttention {
    fn plan_rows(&mut self, context: &LayerContext, segments: &[Segment], is_output_only: bool) {
        let sequences = self.latent.groups.plan_rows(context.shard, segments, is_output_only);
        let participants = context.get_participants();
        let readers = segments.iter().map(|segment| segment.attention_split.select_nodes(participants));
        self.indexer.assign_rows(&sequences, readers, context.shard.share.rank);
        self.latent.set_sequences(context, sequences);
    }

    fn project_input(&mut self, context: &LayerContext, layer_index: usize, input: &StageInput) {
        let weights = get_weights(context.shard, layer_index);
        let jobs = list_index_jobs(&self.indexer, weights, &input.rows, self.latent.compressed.first_extra_column);
        self.latent.compress_input(context, &weights.latent, input, &jobs);
        if let Some(IndexerWeights { query, .. }) = &weights.indexer {
            let job = Projection { matrix: query, rows: &self.indexer.own_rows, output_column: 0 };
            let query_input = self.latent.get_query_input(&weights.latent, input);
            context.project(query_input, &[job], &mut self.indexer.queries, query.get_layout().output_count);
        }
        self.latent.project_queries(context, &weights.latent, input);
    }

    fn mix_tokens(&mut self, context: &LayerContext, layer_index: usize, states: &mut LayerStates) {
        let LayerContext { shard, pool, .. } = *context;
        let (weights, config, compressed) =
            (get_weights(shard, layer_index), get_config(shard), &self.latent.compressed);
        let index_keys = weights.indexer.as_ref().map(|IndexerWeights { key_norm, key_bias, .. }| HeadSource {
            norm: Some(Norm { weights: key_norm, bias: Some(key_bias), epsilon: LatentConfig::NORM_EPSILON }),
            rope: Some((&compressed.rope_table, config.rope_layout)),
            ..compressed.select_columns(compressed.first_extra_column, config.head_size)
        });
        let pool_gates = weights.indexer.iter().flat_map(|indexer| &indexer.pool).next().map(|(_, biases)| {
            let column = compressed.first_extra_column + config.head_size + config.head_count;
            PoolGates { gates: compressed.select_columns(column, config.head_size), biases }
        });
        let tokens = TokenInput { index_keys, pool_gates, ..compressed.describe_tokens(shard, &weights.latent) };
        shard.kernels.store_tokens(pool, &mut self.latent.batch, states.get_kv_cache_mut(), layer_index, tokens);
        if weights.indexer.is_some() {
            self.select_tokens(context, layer_index, states);
        }
        if self.get_exchange_sums().is_none() {
            self.attend_tokens(context, layer_index, states);
        }
    }

    fn get_exchange_sums(&mut self) -> Option<&mut [i64]> {
        self.indexer.get_sums()
    }

    fn finish_exchange(
        &mut self,
        context: &LayerContext,
        layer_index: usize,
        states: &LayerStates,
    ) -> Result<(), CollectiveError> {
        self.indexer.decode_selections()?;
        self.attend_tokens(context, layer_index, states);
        Ok(())
    }

    fn project_output(&mut self, context: &LayerContext, layer_index: usize, multipliers: &[f32], output: StageOutput) {
        self.latent.project_values(context, &get_weights(context.shard, layer_index).latent, multipliers, output);
    }

    fn swap_selections(&mut self, shard: &ModelShard, stored: &mut Option<TokenSelections>) {
        let stored = stored.get_or_insert_with(|| create_selections(get_config(shard)));
        std::mem::swap(&mut self.indexer.selections, stored);
    }

    fn list_prefetch_jobs<'a>(
        &'a self,
        shard: &'a ModelShard,
        layer_index: usize,
        rows: &'a [u32],
    ) -> PrefetchJobs<'a> {
        let (latent, weights) = (&self.latent, get_weights(shard, layer_index));
        let index_jobs = list_index_jobs(&self.indexer, weights, rows, latent.compressed.first_extra_column);
        let input_jobs = latent.list_input_jobs(&weights.latent, rows, index_jobs);
        (input_jobs, latent.groups.list_output_jobs(shard, &weights.latent.outputs))
    }
}

/// Returns the projections of the hidden state, if the layer has an indexer. `rows` are all rows.
fn list_index_jobs<'a>(
    indexer: &'a Indexer,
    weights: &'a SparseWeights,
    rows: &'a [u32],
    key_column: usize,
) -> Vec<Projection<'a>> {
    let Some(IndexerWeights { key, head_weights, pool, .. }) = &weights.indexer else { return Vec::new() };
    let weight_column = key_column + key.get_layout().output_count;
    let mut jobs = vec![
        Projection { matrix: key, rows, output_column: key_column },
        Projection { matrix: head_weights, rows: &indexer.own_rows, output_column: weight_column },
    ];
    let output_column = weight_column + head_weights.get_layout().output_count;
    jobs.extend(pool.iter().map(|(matrix, _)| Projection { matrix, rows, output_column }));
    jobs
}
