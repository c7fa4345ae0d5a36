//! The compressed attention of DeepSeek V4.1. A row attends to its layer's window and to selected entries, which stand for
//! one or more tokens each and which several layers share. Every rank stores all of both, and computes its groups of heads.
//!
//! In the KV cache, the windows of all layers are followed by the entries of each layer that stores any, and then by
//! `ngrams::CLASS_LAYER`.

use caldera_checkpoint::{CompressedConfig, CompressedTensors, IndexerScope, ModelConfig, Tensor};
use caldera_collective::CollectiveError;
use caldera_kernels::{
    Activations, AttendedTokens, CandidateBlocks, CandidateUse, HeadLayout, HeadSource, IndexQueries, KvLayer, KvType,
    Matrix, Norm, Projection, RopeLayout, RopeTable, TokenBatch, TokenInput, TokenMajorShape, TokenQueries,
    TokenSelections, TokenSequence,
};
use caldera_system::NodeSet;

use super::head_groups::{HeadGroups, HeadSplit, get_head_channels, get_padded_size, list_positions};
use super::indexer::Indexer;
use super::{LayerState, LayerStates, MixerWeights, PrefetchJobs, TokenMixer};
use crate::cost::{MixerWork, Work, count_token_bytes};
use crate::layers::ngrams::{self, NgramWeights};
use crate::layers::{LayerContext, StageInput, StageOutput};
use crate::partition::HeadReplication;
use crate::weights::{Vector, WeightSink};
use crate::{ModelShard, Segment};

/// The kernel calls in addition to those of grouped attention. Three of each of the layer's stages serve the streams.
const EXTRA_CALL_COUNT: f64 = 14.0;

/// See `CompressedTensors`.
pub struct CompressedWeights<M = Matrix> {
    pub ngrams: Option<NgramWeights<M>>,
    query_down: (M, Vector),
    window: (M, Vector),
    entry_norms: Option<[Vector; 2]>,
    compressor: Option<CompressorWeights<M>>,
    indexer: Option<[M; 2]>,
    /// This field and `outputs` have a matrix for each of `RankShare::head_groups`.
    queries: Vec<M>,
    /// This field and the next cover the stored groups.
    sinks: Vector,
    group_outputs: Vec<M>,
    outputs: Vec<M>,
}

struct CompressorWeights<M> {
    values: M,
    gates: Option<M>,
    index_key: M,
}

pub fn split_tensors<S: WeightSink>(
    sink: &mut S,
    tensors: &CompressedTensors,
    split @ &HeadSplit { config, share, .. }: &HeadSplit,
) -> Result<CompressedWeights<S::Matrix>, S::Error> {
    let ngrams =
        tensors.ngrams.as_ref().map(|tensors| ngrams::split_tensors(sink, tensors, config, share)).transpose()?;
    let mut add_normalized =
        |[matrix, norm]: &[Tensor; 2]| Ok((sink.add_whole_matrix(matrix), sink.add_whole_vector(norm)?));
    let get_group_rows = |group: usize| get_head_channels(&(group..group + 1), config.value_size);
    Ok(CompressedWeights {
        ngrams,
        query_down: add_normalized(&tensors.query_down)?,
        window: add_normalized(&tensors.window)?,
        entry_norms: match &tensors.entry_norms {
            Some([entry, index_key]) => Some([sink.add_whole_vector(entry)?, sink.add_whole_vector(index_key)?]),
            None => None,
        },
        compressor: tensors.compressor.as_ref().map(|compressor| CompressorWeights {
            values: sink.add_whole_matrix(&compressor.values),
            gates: compressor.gates.as_ref().map(|gates| sink.add_whole_matrix(gates)),
            index_key: sink.add_whole_matrix(&compressor.index_key),
        }),
        indexer: tensors.indexer.as_ref().map(|pair| pair.each_ref().map(|matrix| sink.add_whole_matrix(matrix))),
        queries: split.add_queries(sink, &tensors.query),
        sinks: sink
            .add_vector(&tensors.sinks, get_head_channels(&share.stored_heads, get_config(config).group_head_count))?,
        group_outputs: share
            .stored_heads
            .clone()
            .map(|group| sink.add_outputs(&tensors.group_output, get_group_rows(group)))
            .collect(),
        outputs: split.add_output_projections(sink),
    })
}

pub fn list_input_matrices(tensors: &CompressedTensors) -> Vec<&Tensor> {
    let mut matrices = vec![&tensors.query_down[0], &tensors.window[0]];
    matrices
        .extend(tensors.compressor.iter().flat_map(|compressor| compressor.gates.iter().chain([&compressor.values])));
    matrices.extend(tensors.indexer.iter().map(|[_, head_weights]| head_weights));
    matrices
}

fn get_config(config: &ModelConfig) -> &CompressedConfig {
    config.get_compressed().expect("the model has compressed attention")
}

fn get_weights(shard: &ModelShard, layer_index: usize) -> &CompressedWeights {
    match &shard.weights.layers[layer_index].mixer {
        MixerWeights::Compressed(weights) => weights,
        _ => unreachable!("layer {layer_index} does not have compressed attention"),
    }
}

fn get_window_shape(config: &CompressedConfig) -> TokenMajorShape {
    TokenMajorShape {
        head_count: 1,
        key_size: 0,
        value_size: config.entry_size,
        is_value_in_key: true,
        index_key_size: 0,
        index_pool_size: 1,
    }
}

pub fn describe_state(config: &ModelConfig) -> LayerState {
    LayerState::Paged(KvLayer::TokenMajor(get_window_shape(get_config(config))))
}

/// Returns the layers of the KV cache that follow the windows.
pub fn list_shared_kv_layers(config: &CompressedConfig) -> impl Iterator<Item = KvLayer> {
    let shape = TokenMajorShape { index_key_size: config.index_head_size, ..get_window_shape(config) };
    let sources = config.layers.iter().filter(|layer| layer.entries.is_some());
    let entries =
        sources.map(move |layer| KvLayer::PooledEntries(TokenMajorShape { index_pool_size: layer.ratio, ..shape }));
    entries.chain(config.ngrams.as_ref().map(|_| ngrams::CLASS_LAYER))
}

/// Returns the layer of the KV cache with the entries that layer `layer_index` reads, if it reads any.
fn find_entry_kv_layer(config: &CompressedConfig, layer_index: usize) -> Option<usize> {
    let earlier_layers = &config.layers[..config.find_entry_source(layer_index)?];
    Some(config.layers.len() + earlier_layers.iter().filter(|layer| layer.entries.is_some()).count())
}

/// Ranks form pairs, since a standby copy of a group includes its columns of the n-gram tables.
pub fn describe_replication(rank_count: usize) -> HeadReplication {
    HeadReplication { set_size: rank_count.min(2), has_full_replicas: false, has_all_kv_heads: true }
}

pub fn describe_work(model: &ModelConfig, layer_index: usize, kv_type: KvType) -> MixerWork {
    let (config, shape) = (get_config(model), get_window_shape(get_config(model)));
    let count_bytes =
        |index_key_size| count_token_bytes(KvLayer::TokenMajor(TokenMajorShape { index_key_size, ..shape }), kv_type);
    let layer = config.layers[layer_index];
    let key_count = layer.indexer.map_or(0.0, |_| 1.0 / layer.ratio as f64);
    MixerWork {
        attention: MixerWork::get_attention_work(model, count_bytes(0), 2 * config.entry_size)
            .scale(1.0, config.group_head_count as f64),
        attended_token_limit: model.get_attended_token_limit(layer_index),
        indexing: Work {
            byte_count: key_count * (count_bytes(config.index_head_size) - count_bytes(0)),
            mac_count: key_count * (config.index_head_count * config.index_head_size) as f64,
        },
        extra_call_count: EXTRA_CALL_COUNT,
        can_read_replica_heads: false,
    }
}

/// Returns the size of one row of the selections and the `SharedEntries`.
pub fn predict_shared_byte_count(config: &CompressedConfig) -> usize {
    (config.top_k + config.candidate_block_count + config.entry_size + config.index_head_size) * size_of::<u32>()
}

/// Returns about the memory for each row of a batch, on a rank that stores `group_count` groups.
pub fn predict_row_byte_count(model: &ModelConfig, group_count: usize) -> usize {
    let config = get_config(model);
    let float_count = InputColumns::new(config).end + config.index_head_count * config.index_head_size + config.top_k;
    // The quantized form has 2 bytes for each value.
    let activation_count = config.query_rank + config.entry_size + group_count * model.head_size;
    size_of::<f32>() * (float_count + group_count * model.value_size)
        + (size_of::<f32>() + 2) * activation_count
        + predict_shared_byte_count(config)
        + ngrams::predict_row_byte_count(model)
}

/// The first columns of the projections of the hidden state. That of the query is 0.
#[derive(Clone, Copy)]
struct InputColumns {
    window: usize,
    values: usize,
    gates: usize,
    head_weights: usize,
    end: usize,
}

impl InputColumns {
    fn new(config: &CompressedConfig) -> Self {
        let [window, values, gates, head_weights] =
            [0, 1, 2, 3].map(|count| config.query_rank + count * config.entry_size);
        Self { window, values, gates, head_weights, end: head_weights + config.index_head_count }
    }
}

/// What the rows of a micro-batch leave for later layers, besides their selections.
#[derive(Default)]
pub struct SharedEntries {
    /// For each row that completes an entry, that entry and its index key, both before their norms.
    entries: Vec<f32>,
    index_keys: Vec<f32>,
    /// Of the rows that this rank selects for, which are the same in all layers that use candidates.
    candidates: CandidateBlocks,
}

pub struct CompressedAttention {
    groups: HeadGroups,
    batch: TokenBatch,
    /// With all rows as query rows, and for each the ranks that may read its KV.
    sequences: Vec<TokenSequence>,
    readers: Vec<NodeSet>,
    query_rows: Vec<u32>,
    /// Buffers "by group" have one row for each pair of a row and a stored group. These are the rows of each group.
    group_rows: Vec<Vec<u32>>,
    /// All zero, because there is one KV head.
    key_heads: Vec<usize>,
    /// For layers with only a window, and for the others.
    rope_tables: [RopeTable; 2],
    /// For the first token of each row's entry. It is current for the layers with `entry_rope_ratio`.
    entry_rope: RopeTable,
    entry_rope_ratio: usize,
    columns: InputColumns,
    projections: Vec<f32>,
    query_input: Activations,
    queries: Vec<f32>,
    normalized_entries: Activations,
    shared: SharedEntries,
    indexer: Indexer,
    /// This buffer and the next are by group.
    attended_heads: Activations,
    group_outputs: Vec<f32>,
}

impl CompressedAttention {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let (model, config, forms) = (&shard.config, get_config(&shard.config), shard.get_activation_forms());
        let (group_count, columns) = (shard.share.stored_heads.len(), InputColumns::new(config));
        Self {
            groups: HeadGroups::new(shard, row_capacity),
            batch: TokenBatch::default(),
            sequences: Vec::new(),
            readers: Vec::new(),
            query_rows: Vec::new(),
            group_rows: vec![Vec::new(); group_count],
            key_heads: vec![0; group_count * config.group_head_count],
            rope_tables: [&model.rope, &config.rope].map(|rope| RopeTable::for_last_channels(rope.clone())),
            entry_rope: RopeTable::for_last_channels(config.rope.clone()),
            entry_rope_ratio: 0,
            columns,
            projections: vec![0.0; row_capacity * columns.end],
            query_input: Activations::new(row_capacity, get_padded_size(config.query_rank), forms),
            queries: vec![0.0; row_capacity * group_count * model.head_size],
            normalized_entries: Activations::new(row_capacity, config.entry_size, forms),
            shared: SharedEntries::default(),
            indexer: Indexer::new(
                TokenSelections::new(config.top_k),
                row_capacity * config.index_head_count * config.index_head_size,
            ),
            attended_heads: Activations::new(row_capacity * group_count, model.head_size, forms),
            group_outputs: vec![0.0; row_capacity * group_count * model.value_size],
        }
    }

    /// An indexer selects for all rows, so that each keeps the rank that has its candidates.
    fn get_query_input_rows<'a>(&'a self, weights: &CompressedWeights, rows: &'a [u32]) -> &'a [u32] {
        if weights.indexer.is_some() { rows } else { &self.query_rows }
    }

    /// Returns the projections of the hidden state. `rows` are all rows.
    fn list_input_jobs<'a>(&'a self, weights: &'a CompressedWeights, rows: &'a [u32]) -> Vec<Projection<'a>> {
        let (columns, compressor) = (self.columns, weights.compressor.as_ref());
        let jobs = [
            (Some(&weights.query_down.0), self.get_query_input_rows(weights, rows), 0),
            (Some(&weights.window.0), rows, columns.window),
            (compressor.map(|compressor| &compressor.values), rows, columns.values),
            (compressor.and_then(|compressor| compressor.gates.as_ref()), rows, columns.gates),
            (
                weights.indexer.as_ref().map(|[_, head_weights]| head_weights),
                &self.indexer.own_rows,
                columns.head_weights,
            ),
        ];
        let create_job = |(matrix, rows, output_column): (Option<_>, _, _)| {
            Some(Projection { matrix: matrix?, rows, output_column })
        };
        jobs.into_iter().filter_map(create_job).collect()
    }

    /// Fills the entries and the index keys of `shared`.
    fn compute_entries(
        &mut self,
        context: &LayerContext,
        (weights, entry_norm): (&CompressorWeights<Matrix>, &[f32]),
        ratio: usize,
        (states, kv_layer): (&mut LayerStates, usize),
    ) {
        let (&LayerContext { shard, pool, .. }, config) = (context, get_config(&context.shard.config));
        let positions = (0..).zip(list_positions(&self.sequences));
        let rows: Vec<u32> =
            positions.filter(|(_, position)| (position + 1).is_multiple_of(ratio)).map(|(row, _)| row).collect();
        let (SharedEntries { entries, index_keys, .. }, columns) = (&mut self.shared, self.columns);
        let row_count = self.sequences.last().map_or(0, |sequence| sequence.rows.end);
        entries.resize(row_count * config.entry_size, 0.0);
        index_keys.resize(row_count * config.index_head_size, 0.0);
        let sources = [columns.values, columns.gates]
            .map(|column| HeadSource::new(&self.projections[column..], columns.end, config.entry_size));
        shard.kernels.pool_entries(pool, &mut self.batch, (states.get_kv_cache_mut(), kv_layer), sources, entries);
        let source = normalize_heads(shard, entries, config.entry_size, entry_norm);
        shard.kernels.write_heads(pool, source, (&rows, 0..1), HeadLayout::Columns, &mut self.normalized_entries);
        let job = Projection { matrix: &weights.index_key, rows: &rows, output_column: 0 };
        context.project(&self.normalized_entries, &[job], index_keys, config.index_head_size);
    }

    fn store_entries(&mut self, context: &LayerContext, layer_index: usize, states: &mut LayerStates) {
        let (shard, config, weights) =
            (context.shard, get_config(&context.shard.config), get_weights(context.shard, layer_index));
        let (Some([entry_norm, key_norm]), Some(kv_layer)) =
            (&weights.entry_norms, find_entry_kv_layer(config, layer_index))
        else {
            return;
        };
        let ratio = config.layers[layer_index].ratio;
        if let Some(compressor) = &weights.compressor {
            self.compute_entries(context, (compressor, entry_norm), ratio, (states, kv_layer));
        }
        if ratio > 1 && std::mem::replace(&mut self.entry_rope_ratio, ratio) != ratio {
            self.entry_rope.set_positions(list_positions(&self.sequences).map(|position| position / ratio * ratio));
        }
        let table = if ratio > 1 { &self.entry_rope } else { &self.rope_tables[1] };
        let index_keys = normalize_heads(shard, &self.shared.index_keys, config.index_head_size, key_norm);
        let tokens = TokenInput {
            index_keys: Some(rotate_heads(index_keys, table)),
            ..describe_entries(normalize_heads(shard, &self.shared.entries, config.entry_size, entry_norm), table)
        };
        shard.kernels.store_tokens(context.pool, &mut self.batch, states.get_kv_cache_mut(), kv_layer, tokens);
    }

    /// Selects the entries of `indexer.own_rows`.
    fn select_entries(
        &mut self,
        &LayerContext { shard, pool, .. }: &LayerContext,
        layer_index: usize,
        states: &LayerStates,
    ) {
        let config @ &CompressedConfig { index_head_count, index_head_size, .. } = get_config(&shard.config);
        let (Some(scope), Some(kv_layer)) =
            (config.layers[layer_index].indexer, find_entry_kv_layer(config, layer_index))
        else {
            return;
        };
        let (Indexer { queries, own_rows, selections, .. }, blocks) = (&mut self.indexer, &mut self.shared.candidates);
        let queries = IndexQueries {
            queries: rotate_heads(
                HeadSource::new(queries, index_head_count * index_head_size, index_head_size),
                &self.rope_tables[1],
            ),
            weights: HeadSource::new(
                &self.projections[self.columns.head_weights..],
                self.columns.end,
                index_head_count,
            ),
            rows: own_rows,
        };
        let candidates = match scope {
            IndexerScope::AllEntries => CandidateUse::None,
            IndexerScope::CandidateSource => {
                blocks.set_shape(config.candidate_block_count, config.candidate_block_size);
                CandidateUse::Choose(blocks)
            }
            IndexerScope::Candidates => CandidateUse::Restrict(blocks),
        };
        let cache = (states.get_kv_cache(), kv_layer);
        shard.kernels.select_with_candidates(pool, &mut self.batch, cache, queries, (selections, candidates));
        if shard.share.rank_count > 1 {
            self.indexer.encode_selections();
        }
    }

    fn attend_tokens(
        &mut self,
        &LayerContext { shard, pool, .. }: &LayerContext,
        layer_index: usize,
        states: &LayerStates,
    ) {
        let (config, group_count) = (get_config(&shard.config), self.group_rows.len());
        let (kv_layer, window_length) = (find_entry_kv_layer(config, layer_index), config.window_length);
        let queries = HeadSource::new(&self.queries, group_count * shard.config.head_size, config.entry_size);
        let queries = TokenQueries {
            key_queries: NO_KEYS,
            value_queries: Some(rotate_heads(queries, &self.rope_tables[usize::from(kv_layer.is_some())])),
            stored_heads: &self.key_heads,
            score_scale: shard.config.attention_scale,
            tokens: kv_layer.map_or(AttendedTokens::Window(window_length), |layer_index| {
                AttendedTokens::WindowAndEntries { window_length, layer_index, selections: &self.indexer.selections }
            }),
            sinks: Some(&get_weights(shard, layer_index).sinks),
            output_scale: 1.0,
            output_layout: HeadLayout::Groups { group_count, group_head_count: config.group_head_count },
        };
        shard.kernels.attend_tokens(
            pool,
            &mut self.batch,
            (states.get_kv_cache(), layer_index),
            queries,
            &mut self.attended_heads,
        );
    }
}

/// An entry is the whole key, so the separate part is empty.
const NO_KEYS: HeadSource = HeadSource { values: &[], row_stride: 0, head_stride: 0, size: 0, norm: None, rope: None };

/// Describes one head in each row.
fn normalize_heads<'a>(shard: &ModelShard, values: &'a [f32], row_stride: usize, weights: &'a [f32]) -> HeadSource<'a> {
    let norm = Some(Norm { weights, bias: None, epsilon: shard.config.norm_epsilon });
    HeadSource { norm, ..HeadSource::new(values, row_stride, weights.len()) }
}

fn rotate_heads<'a>(source: HeadSource<'a>, table: &'a RopeTable) -> HeadSource<'a> {
    HeadSource { rope: Some((table, RopeLayout::Interleaved)), ..source }
}

fn describe_entries<'a>(entries: HeadSource<'a>, table: &'a RopeTable) -> TokenInput<'a> {
    TokenInput { keys: NO_KEYS, values: rotate_heads(entries, table), index_keys: None, pool_gates: None }
}

impl TokenMixer for CompressedAttention {
    fn plan_rows(&mut self, context: &LayerContext, segments: &[Segment], is_output_only: bool) {
        let (shard, group_count) = (context.shard, self.group_rows.len() as u32);
        let mut sequences = self.groups.plan_rows(shard, segments, is_output_only);
        for TokenSequence { query_heads, .. } in &mut sequences {
            *query_heads = get_head_channels(query_heads, get_config(&shard.config).group_head_count);
        }
        self.query_rows.clear();
        self.query_rows.extend(sequences.iter().flat_map(|sequence| sequence.query_rows.clone()).map(|row| row as u32));
        for (rows, groups) in self.groups.groups.iter().zip(&shard.share.head_groups) {
            for group in groups.clone() {
                self.group_rows[group].clear();
                self.group_rows[group].extend(rows.rows.iter().map(|row| row * group_count + group as u32));
            }
        }
        if !is_output_only {
            let participants = context.get_participants();
            self.readers = segments.iter().map(|segment| segment.attention_split.select_nodes(participants)).collect();
            self.sequences =
                sequences.iter().map(|sequence| TokenSequence { pages: Vec::new(), ..sequence.clone() }).collect();
            self.rope_tables.iter_mut().for_each(|table| table.set_positions(list_positions(&sequences)));
            self.entry_rope_ratio = 0;
            self.indexer.assign_rows(&[], std::iter::empty(), shard.share.rank);
        }
        self.batch.set_sequences(sequences);
    }

    fn project_input(&mut self, context: &LayerContext, layer_index: usize, input: &StageInput) {
        let (&LayerContext { shard, pool, .. }, weights) = (context, get_weights(context.shard, layer_index));
        if weights.indexer.is_some() {
            self.indexer.selections.set_pool_size(get_config(&shard.config).layers[layer_index].ratio);
            self.indexer.assign_rows(&self.sequences, self.readers.iter().copied(), shard.share.rank);
        }
        let mut projections = std::mem::take(&mut self.projections);
        context.project(
            &input.activations,
            &self.list_input_jobs(weights, &input.rows),
            &mut projections,
            self.columns.end,
        );
        self.projections = projections;

        let source = normalize_heads(shard, &self.projections, self.columns.end, &weights.query_down.1);
        let rows = self.get_query_input_rows(weights, &input.rows).to_vec();
        shard.kernels.write_heads(pool, source, (&rows, 0..1), HeadLayout::Columns, &mut self.query_input);
        if let Some([matrix, _]) = &weights.indexer {
            let job = Projection { matrix, rows: &self.indexer.own_rows, output_column: 0 };
            context.project(&self.query_input, &[job], &mut self.indexer.queries, matrix.get_layout().output_count);
        }
        let jobs = self.groups.list_query_jobs(shard, &weights.queries);
        context.project(&self.query_input, &jobs, &mut self.queries, self.group_rows.len() * shard.config.head_size);
    }

    fn mix_tokens(&mut self, context: &LayerContext, layer_index: usize, states: &mut LayerStates) {
        let (shard, ratio) = (context.shard, get_config(&context.shard.config).layers[layer_index].ratio);
        let (values, norm) = (&self.projections[self.columns.window..], &get_weights(shard, layer_index).window.1);
        let tokens =
            describe_entries(normalize_heads(shard, values, self.columns.end, norm), &self.rope_tables[ratio.min(1)]);
        shard.kernels.store_tokens(context.pool, &mut self.batch, states.get_kv_cache_mut(), layer_index, tokens);
        self.store_entries(context, layer_index, states);
        self.select_entries(context, layer_index, states);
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
        let (&LayerContext { shard, pool, .. }, weights) = (context, get_weights(context.shard, layer_index));
        let (groups, value_size) = (weights.group_outputs.iter().zip(&self.group_rows), shard.config.value_size);
        let jobs: Vec<_> = groups.map(|(matrix, rows)| Projection { matrix, rows, output_column: 0 }).collect();
        context.project(&self.attended_heads, &jobs, &mut self.group_outputs, value_size);
        self.groups.write_values(
            shard,
            pool,
            HeadSource::new(&self.group_outputs, jobs.len() * value_size, value_size),
        );
        self.groups.project_output(context, &weights.outputs, multipliers, output);
    }

    fn swap_selections(&mut self, shard: &ModelShard, stored: &mut Option<TokenSelections>) {
        let stored = stored.get_or_insert_with(|| TokenSelections::new(get_config(&shard.config).top_k));
        std::mem::swap(&mut self.indexer.selections, stored);
    }

    fn swap_entries(&mut self, stored: &mut SharedEntries) {
        std::mem::swap(&mut self.shared, stored);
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
