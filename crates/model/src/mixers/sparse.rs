//! Sparse attention: latent attention over the tokens that an indexer selects. Every rank needs every row's selection, but
//! only one rank computes it, and a sum to which the others contribute zeros distributes it.

use std::cmp::Reverse;

use caldera_checkpoint::{IndexerConfig, LatentConfig, ModelConfig, PoolTensors, SparseTensors, Tensor};
use caldera_collective::CollectiveError;
use caldera_kernels::{
    AttendedTokens, HeadSource, IndexQueries, KvLayer, KvType, Matrix, Norm, PoolGates, Projection, TokenInput,
    TokenSelections, TokenSequence, compute_checksum,
};
use caldera_system::{MAX_RANK_COUNT, NodeId, NodeSet};

use super::latent::{self, LatentAttention, LatentWeights};
use super::{HeadSplit, LayerState, LayerStates, MixerWeights, PrefetchJobs, TokenMixer};
use crate::cost::{MixerWork, Work, count_token_bytes};
use crate::layers::{LayerContext, StageInput, StageOutput};
use crate::weights::{Vector, WeightSink};
use crate::{ModelShard, Segment};

/// Two positions share one value of the all-reduce. No context is longer than 2^24 tokens.
const POSITION_BIT_COUNT: u32 = 24;
/// Up to this many consecutive rows of a sequence go to one rank, which reads their keys from memory once.
const MAX_RUN_ROW_COUNT: usize = 16;
/// Runs are shortened until each rank gets about this many.
const RUNS_PER_RANK: usize = 4;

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
            indexer: Indexer::new(config, row_capacity),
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
        let jobs = self.indexer.list_input_jobs(weights, &input.rows, self.latent.compressed.first_extra_column);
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
        Some(&mut self.indexer.sums[..]).filter(|sums| !sums.is_empty())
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
        let index_jobs = self.indexer.list_input_jobs(weights, rows, latent.compressed.first_extra_column);
        let input_jobs = latent.list_input_jobs(&weights.latent, rows, index_jobs);
        (input_jobs, latent.groups.list_output_jobs(shard, &weights.latent.outputs))
    }
}

struct Indexer {
    selections: TokenSelections,
    /// The rows that need a selection, and those of them that this rank selects for. Both ascend.
    sparse_rows: Vec<u32>,
    own_rows: Vec<u32>,
    /// For each row, the queries of all heads.
    queries: Vec<f32>,
    /// Empty unless the ranks have yet to exchange their selections. The last is the total of the rows' checksums.
    sums: Vec<i64>,
    row_sum_count: usize,
}

impl Indexer {
    fn new(config: &IndexerConfig, row_capacity: usize) -> Self {
        Self {
            selections: create_selections(config),
            sparse_rows: Vec::new(),
            own_rows: Vec::new(),
            queries: vec![0.0; row_capacity * config.head_count * config.head_size],
            sums: Vec::new(),
            row_sum_count: config.count_selected_pools().div_ceil(2),
        }
    }

    /// Returns the projections of the hidden state, if the layer has an indexer. `rows` are all rows.
    fn list_input_jobs<'a>(
        &'a self,
        weights: &'a SparseWeights,
        rows: &'a [u32],
        key_column: usize,
    ) -> Vec<Projection<'a>> {
        let Some(IndexerWeights { key, head_weights, pool, .. }) = &weights.indexer else { return Vec::new() };
        let weight_column = key_column + key.get_layout().output_count;
        let mut jobs = vec![
            Projection { matrix: key, rows, output_column: key_column },
            Projection { matrix: head_weights, rows: &self.own_rows, output_column: weight_column },
        ];
        let output_column = weight_column + head_weights.get_layout().output_count;
        jobs.extend(pool.iter().map(|(matrix, _)| Projection { matrix, rows, output_column }));
        jobs
    }

    /// Gives each run of rows, the most expensive first, to the rank with the least work. All ranks get the same result.
    /// `readers` has, for each sequence, the ranks that may read its KV.
    fn assign_rows(
        &mut self,
        sequences: &[TokenSequence],
        readers: impl Iterator<Item = NodeSet> + Clone,
        own_rank: NodeId,
    ) {
        let list_rows = |sequence: &TokenSequence| -> Vec<(u32, usize)> {
            let rows = sequence.query_rows.clone().map(|row| (row as u32, sequence.get_position(row)));
            rows.filter(|&(_, position)| self.selections.is_sparse(position)).collect()
        };
        let sequence_rows: Vec<_> = sequences.iter().map(list_rows).collect();
        self.sparse_rows = sequence_rows.iter().flatten().map(|&(row, _)| row).collect();
        let rank_count = readers.clone().map(NodeSet::len).max().unwrap_or(1);
        let run_length = (self.sparse_rows.len() / (RUNS_PER_RANK * rank_count)).clamp(1, MAX_RUN_ROW_COUNT);
        let count_scores = |run: &[(u32, usize)]| run.iter().map(|&(_, position)| position + 1).sum::<usize>();
        let mut runs = Vec::new();
        for (rows, readers) in sequence_rows.iter().zip(readers) {
            runs.extend(rows.chunks(run_length).map(|run| (run, readers)));
        }
        runs.sort_by_cached_key(|(run, _)| Reverse(count_scores(run)));
        let mut score_counts = [0; MAX_RANK_COUNT];
        self.own_rows.clear();
        self.sums.clear();
        for (run, readers) in runs {
            // Of equal ranks the last wins, because the leader also runs the scheduler.
            let rank =
                readers.iter().min_by_key(|&rank| (score_counts[rank], Reverse(rank))).expect("a rank has the KV");
            score_counts[rank] += count_scores(run);
            self.own_rows.extend(run.iter().filter(|_| rank == own_rank).map(|&(row, _)| row));
        }
        self.own_rows.sort_unstable();
    }

    fn sum_checksums(&self, rows: &[u32]) -> i64 {
        let selections = rows.iter().map(|&row| self.selections.get_row(row as usize));
        selections.map(|positions| i64::from(compute_checksum(bytemuck::cast_slice(positions)))).sum()
    }

    /// Fills `sums` with this rank's selections, and with zeros for the other sparse rows.
    fn encode_selections(&mut self) {
        self.sums.clear();
        self.sums.resize(self.sparse_rows.len() * self.row_sum_count, 0);
        let rows = self.sparse_rows.iter().zip(self.sums.chunks_exact_mut(self.row_sum_count));
        for (&row, sums) in rows.filter(|(row, _)| self.own_rows.binary_search(row).is_ok()) {
            for (sum, pair) in sums.iter_mut().zip(self.selections.get_row(row as usize).chunks(2)) {
                *sum = i64::from(pair[0]) | i64::from(pair[pair.len() - 1]) << POSITION_BIT_COUNT;
            }
        }
        if !self.sums.is_empty() {
            self.sums.push(self.sum_checksums(&self.own_rows));
        }
    }

    /// Takes the selections of all sparse rows from the reduced `sums`.
    fn decode_selections(&mut self) -> Result<(), CollectiveError> {
        let expected_total = self.sums.pop();
        for (&row, sums) in self.sparse_rows.iter().zip(self.sums.chunks_exact(self.row_sum_count)) {
            for (pair, sum) in self.selections.get_row_mut(row as usize).chunks_mut(2).zip(sums) {
                pair[pair.len() - 1] = (sum >> POSITION_BIT_COUNT) as u32;
                pair[0] = (sum & ((1 << POSITION_BIT_COUNT) - 1)) as u32;
            }
        }
        self.sums.clear();
        let is_intact = expected_total == Some(self.sum_checksums(&self.sparse_rows));
        is_intact.then_some(()).ok_or(CollectiveError::ChecksumMismatch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the indexer of one of two ranks, which has encoded the selection of `own_row`.
    fn create_indexer(own_row: u32) -> Indexer {
        let mut indexer = Indexer {
            selections: TokenSelections::new(4),
            sparse_rows: vec![0, 1],
            own_rows: vec![own_row],
            queries: Vec::new(),
            sums: Vec::new(),
            row_sum_count: 2,
        };
        indexer.selections.get_row_mut(own_row as usize).copy_from_slice(&[own_row, 5, 70, 9000]);
        indexer.encode_selections();
        indexer
    }

    #[test]
    fn each_bit_of_the_exchanged_selections_is_checked() {
        let exchange_selections = |index: usize, flipped_bits: i64| {
            let mut indexer = create_indexer(0);
            indexer.sums.iter_mut().zip(create_indexer(1).sums).for_each(|(sum, term)| *sum += term);
            indexer.sums[index] ^= flipped_bits;
            indexer.decode_selections().map(|()| [0, 1].map(|row| indexer.selections.get_row(row).to_vec()))
        };
        let intact = Ok([vec![0, 5, 70, 9000], vec![1, 5, 70, 9000]]);
        assert_eq!(exchange_selections(0, 0), intact);
        for (index, bit) in (0..5).flat_map(|index| (0..i64::BITS).map(move |bit| (index, bit))) {
            let is_unused = index < 4 && bit >= POSITION_BIT_COUNT + u32::BITS;
            let expected = if is_unused { &intact } else { &Err(CollectiveError::ChecksumMismatch) };
            assert_eq!(&exchange_selections(index, 1 << bit), expected, "sum {index}, bit {bit}");
        }
    }
}
