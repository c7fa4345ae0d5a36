//! Latent attention, computed in the latent space: each head projects its query into that space, attends to the cached
//! latent vectors, and projects the result to its value. Every rank stores all tokens and computes its own heads.

use caldera_checkpoint::{LatentConfig, ModelConfig};
use caldera_kernels::{
    Activations, AttendedTokens, HeadLayout, HeadSource, IndexQueries, KvCache, Norm, Projection, RopeTable,
    TokenBatch, TokenInput, TokenQueries, TokenSequence,
};

use super::head_groups::{HeadGroups, get_padded_size, list_positions};
use super::indexer::Indexer;
use super::{LayerContext, StageInput};
use crate::{LatentWeights, LayerWeights, ModelShard, Segment};

/// Where the projections of the hidden state start in a row of `LatentAttention::compressed`. The query's is first.
#[derive(Clone, Copy)]
struct CompressedColumns {
    latent: usize,
    rotated_key: usize,
    index_key: usize,
    index_weights: usize,
    row_width: usize,
}

pub struct LatentAttention {
    batch: TokenBatch,
    rope_table: RopeTable,
    pub indexer: Option<Indexer>,
    query_rows: Vec<u32>,
    /// Buffers "by head" have one row for each pair of a row and a stored head. These are the rows of each head.
    head_rows: Vec<Vec<u32>>,
    /// All zero, because there is one KV head.
    key_heads: Vec<usize>,
    columns: CompressedColumns,
    compressed: Vec<f32>,
    query_input: Activations,
    queries: Vec<f32>,
    /// This buffer and the remaining ones are by head.
    unrotated_queries: Activations,
    latent_queries: Vec<f32>,
    attended_latents: Activations,
    values: Vec<f32>,
}

fn get_config(shard: &ModelShard) -> &LatentConfig {
    shard.config.get_latent().expect("the model has latent attention")
}

fn get_weights(layer: &LayerWeights) -> &LatentWeights {
    layer.latent.as_ref().expect("the layer has latent attention")
}

fn create_norm<'a>(shard: &ModelShard, weights: &'a [f32]) -> Norm<'a> {
    Norm { weights, bias: None, epsilon: shard.config.get_latent_norm_epsilon() }
}

/// `index` is 0 for the projections into the latent space, and 1 for those to the values.
fn list_head_jobs<'a>(layer: &'a LayerWeights, head_rows: &'a [Vec<u32>], index: usize) -> Vec<Projection<'a>> {
    let heads = layer.head_groups.iter().flat_map(|group| group.heads.clone().zip(&group.head_projections));
    heads.map(|(head, pair)| Projection { matrix: &pair[index], rows: &head_rows[head], output_column: 0 }).collect()
}

/// Returns about the memory that latent attention adds to each row of a batch, on a rank that stores `head_count` heads.
pub fn predict_latent_row_byte_count(config: &ModelConfig, head_count: usize) -> usize {
    let Some(latent) = config.get_latent() else { return 0 };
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
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let (config, latent, forms) = (&shard.config, get_config(shard), shard.get_activation_forms());
        let (head_count, query_rank) = (shard.share.stored_heads.len(), latent.query_rank.unwrap_or(0));
        let index_sizes = latent.indexer.as_ref().map_or((0, 0), |indexer| (indexer.head_size, indexer.head_count));
        let index_key = query_rank + latent.latent_size + latent.rope_size;
        let columns = CompressedColumns {
            latent: query_rank,
            rotated_key: query_rank + latent.latent_size,
            index_key,
            index_weights: index_key + index_sizes.0,
            row_width: index_key + index_sizes.0 + index_sizes.1,
        };
        let pair_capacity = row_capacity * head_count;
        Self {
            batch: TokenBatch::default(),
            rope_table: RopeTable::new(config.rope.clone()),
            indexer: latent.indexer.as_ref().map(|indexer| Indexer::new(indexer, row_capacity)),
            query_rows: Vec::new(),
            head_rows: vec![Vec::new(); head_count],
            key_heads: vec![0; head_count],
            columns,
            compressed: vec![0.0; row_capacity * columns.row_width],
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

    pub fn plan_rows(
        &mut self,
        context: &LayerContext,
        groups: &HeadGroups,
        segments: &[Segment],
        sequences: Vec<TokenSequence>,
    ) {
        self.query_rows.clear();
        self.query_rows.extend(sequences.iter().flat_map(|sequence| sequence.query_rows.clone()).map(|row| row as u32));
        let head_count = self.head_rows.len() as u32;
        for (group, heads) in groups.groups.iter().zip(&context.shard.share.head_groups) {
            for head in heads.clone() {
                self.head_rows[head].clear();
                self.head_rows[head].extend(group.rows.iter().map(|row| row * head_count + head as u32));
            }
        }
        if let Some(indexer) = &mut self.indexer {
            let participants = context.get_participants();
            let readers = segments.iter().map(|segment| segment.attention_split.select_nodes(participants));
            indexer.assign_rows(&sequences, readers, context.shard.share.rank);
        }
        self.rope_table.set_positions(list_positions(&sequences));
        self.batch.set_sequences(sequences);
    }

    /// Returns the projections of the hidden state. `rows` are all rows.
    pub fn list_input_jobs<'a>(&'a self, layer: &'a LayerWeights, rows: &'a [u32]) -> Vec<Projection<'a>> {
        let (weights, columns) = (get_weights(layer), self.columns);
        let mut jobs = Vec::from_iter(weights.query_down.iter().map(|(matrix, _)| (matrix, &self.query_rows[..], 0)));
        jobs.push((&weights.kv_down, rows, columns.latent));
        if let Some((weights, indexer)) = weights.indexer.as_ref().zip(self.indexer.as_ref()) {
            jobs.push((&weights.key, rows, columns.index_key));
            jobs.push((&weights.head_weights, &indexer.own_rows, columns.index_weights));
        }
        jobs.into_iter().map(|(matrix, rows, output_column)| Projection { matrix, rows, output_column }).collect()
    }

    pub fn project_input(
        &mut self,
        context: &LayerContext,
        groups: &HeadGroups,
        layer_index: usize,
        input: &StageInput,
    ) {
        let LayerContext { shard, pool, .. } = *context;
        let (layer, latent) = (&shard.weights.layers[layer_index], get_config(shard));
        let (weights, row_width) = (get_weights(layer), self.columns.row_width);
        let mut compressed = std::mem::take(&mut self.compressed);
        context.project(&input.activations, &self.list_input_jobs(layer, &input.rows), &mut compressed, row_width);
        self.compressed = compressed;

        let mut query_input = &input.activations;
        if let Some((_, norm)) = &weights.query_down {
            let source = HeadSource {
                norm: Some(create_norm(shard, norm)),
                ..HeadSource::new(&self.compressed, row_width, norm.len())
            };
            shard.kernels.write_heads(
                pool,
                source,
                (&self.query_rows, 0..1),
                HeadLayout::Columns,
                &mut self.query_input,
            );
            query_input = &self.query_input;
        }
        if let Some((weights, indexer)) = weights.indexer.as_ref().zip(self.indexer.as_mut()) {
            let job = Projection { matrix: &weights.query, rows: &indexer.own_rows, output_column: 0 };
            context.project(query_input, &[job], &mut indexer.queries, weights.query.get_layout().output_count);
        }
        let (head_count, head_size) = (self.head_rows.len(), shard.config.head_size);
        context.project(query_input, &groups.list_query_jobs(shard, layer), &mut self.queries, head_count * head_size);

        let unrotated = HeadSource {
            size: head_size - latent.rope_size,
            ..HeadSource::new(&self.queries, head_count * head_size, head_size)
        };
        for (group, heads) in groups.groups.iter().zip(&shard.share.head_groups) {
            let (queries, layout) = ((&group.rows[..], heads.clone()), HeadLayout::Rows { head_count });
            shard.kernels.write_heads(pool, unrotated, queries, layout, &mut self.unrotated_queries);
        }
        let jobs = list_head_jobs(layer, &self.head_rows, 0);
        context.project(&self.unrotated_queries, &jobs, &mut self.latent_queries, latent.latent_size);
    }

    /// Stores the rows' tokens. In a layer with an indexer, also selects the tokens of this rank's rows.
    pub fn store_and_select(&mut self, context: &LayerContext, layer_index: usize, kv_cache: &mut KvCache) {
        let LayerContext { shard, pool, .. } = *context;
        let (weights, latent, columns) =
            (get_weights(&shard.weights.layers[layer_index]), get_config(shard), self.columns);
        let get_source = |column: usize, size| HeadSource::new(&self.compressed[column..], columns.row_width, size);
        let layer_indexer = weights.indexer.as_ref().zip(latent.indexer.as_ref());
        let tokens = TokenInput {
            keys: HeadSource {
                rope: Some((&self.rope_table, shard.config.rope.layout)),
                ..get_source(columns.rotated_key, latent.rope_size)
            },
            values: HeadSource {
                norm: Some(create_norm(shard, &weights.latent_norm)),
                ..get_source(columns.latent, latent.latent_size)
            },
            index_keys: layer_indexer.map(|(weights, config)| HeadSource {
                norm: Some(Norm {
                    weights: &weights.key_norm,
                    bias: Some(&weights.key_bias),
                    epsilon: LatentConfig::NORM_EPSILON,
                }),
                rope: Some((&self.rope_table, config.rope_layout)),
                ..get_source(columns.index_key, config.head_size)
            }),
        };
        shard.kernels.store_tokens(pool, &mut self.batch, kv_cache, layer_index, tokens);

        let Some(((_, config), indexer)) = layer_indexer.zip(self.indexer.as_mut()) else { return };
        let queries = IndexQueries {
            queries: HeadSource {
                rope: Some((&self.rope_table, config.rope_layout)),
                ..HeadSource::new(&indexer.queries, config.head_count * config.head_size, config.head_size)
            },
            weights: get_source(columns.index_weights, config.head_count),
            rows: &indexer.own_rows,
        };
        shard.kernels.select_tokens(pool, &mut self.batch, (kv_cache, layer_index), queries, &mut indexer.selections);
        if shard.share.rank_count > 1 {
            indexer.encode_selections();
        }
    }

    pub fn attend(&mut self, context: &LayerContext, layer_index: usize, kv_cache: &KvCache) {
        let (config, latent, head_count) = (&context.shard.config, get_config(context.shard), self.head_rows.len());
        if let Some(indexer) = &mut self.indexer {
            indexer.decode_selections();
        }
        let Some(rotated_queries) = self.queries.get(config.head_size - latent.rope_size..) else { return };
        let queries = TokenQueries {
            key_queries: HeadSource {
                size: latent.rope_size,
                rope: Some((&self.rope_table, config.rope.layout)),
                ..HeadSource::new(rotated_queries, head_count * config.head_size, config.head_size)
            },
            value_queries: Some(HeadSource::new(
                &self.latent_queries,
                head_count * latent.latent_size,
                latent.latent_size,
            )),
            stored_heads: &self.key_heads,
            score_scale: config.attention_scale,
            tokens: self
                .indexer
                .as_ref()
                .map_or(AttendedTokens::All, |indexer| AttendedTokens::Selected(&indexer.selections)),
            sinks: None,
            output_scale: 1.0,
            output_layout: HeadLayout::Rows { head_count },
        };
        let (kernels, output) = (context.shard.kernels, &mut self.attended_latents);
        kernels.attend_tokens(context.pool, &mut self.batch, (kv_cache, layer_index), queries, output);
    }

    /// Writes the value of each head to `groups.attended`.
    pub fn project_values(&mut self, context: &LayerContext, layer_index: usize, groups: &mut HeadGroups) {
        let LayerContext { shard, pool, .. } = *context;
        let (jobs, value_size) =
            (list_head_jobs(&shard.weights.layers[layer_index], &self.head_rows, 1), shard.config.value_size);
        context.project(&self.attended_latents, &jobs, &mut self.values, value_size);
        let source = HeadSource::new(&self.values, self.head_rows.len() * value_size, value_size);
        for (group, heads) in groups.groups.iter().zip(&shard.share.head_groups) {
            shard.kernels.write_heads(
                pool,
                source,
                (&group.rows, heads.clone()),
                HeadLayout::Columns,
                &mut groups.attended,
            );
        }
    }
}
