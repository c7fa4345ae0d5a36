//! Grouped-query attention in which some layers have a sliding window and sinks.

use caldera_checkpoint::WindowConfig;
use caldera_kernels::{
    Activations, AttendedTokens, HeadLayout, HeadSource, KvCache, RopeTable, TokenBatch, TokenInput, TokenQueries,
    TokenSequence,
};

use super::LayerContext;
use super::grouped_attention::{QkvBuffer, list_key_heads};
use super::head_groups::list_positions;
use crate::ModelShard;

pub struct WindowedAttention {
    pub qkv: QkvBuffer,
    batch: TokenBatch,
    /// This field and the next have an entry for the full layers, and one for the windowed layers.
    rope_tables: [RopeTable; 2],
    key_heads: [Vec<usize>; 2],
    value_scale: f32,
}

impl WindowedAttention {
    pub fn new(shard: &ModelShard, window: &WindowConfig, row_capacity: usize) -> Self {
        Self {
            qkv: QkvBuffer::new(shard, row_capacity),
            batch: TokenBatch::default(),
            rope_tables: [&shard.config.rope, &window.rope].map(|rope| RopeTable::new(rope.clone())),
            key_heads: [window.full_kv_head_count, window.window_kv_head_count]
                .map(|count| list_key_heads(shard, count)),
            value_scale: window.value_scale,
        }
    }

    pub fn plan_rows(&mut self, sequences: Vec<TokenSequence>) {
        self.rope_tables.iter_mut().for_each(|table| table.set_positions(list_positions(&sequences)));
        self.batch.set_sequences(sequences);
    }

    pub fn attend(
        &mut self,
        context: &LayerContext,
        layer_index: usize,
        kv_cache: &mut KvCache,
        output: &mut Activations,
    ) {
        let ModelShard { config, weights, kernels, .. } = context.shard;
        let window_length = config.get_attended_token_limit(layer_index);
        let type_index = usize::from(window_length.is_some());
        let QkvBuffer { values, row_width, kv_columns: [key_column, value_column] } = &self.qkv;
        let get_rotated_heads = |column: usize| HeadSource {
            rope: Some((&self.rope_tables[type_index], config.rope.layout)),
            ..HeadSource::new(&values[column..], *row_width, config.head_size)
        };
        let tokens = TokenInput {
            keys: get_rotated_heads(*key_column),
            values: HeadSource::new(&values[*value_column..], *row_width, config.value_size),
            index_keys: None,
        };
        kernels.store_tokens(context.pool, &mut self.batch, kv_cache, layer_index, tokens);
        let queries = TokenQueries {
            key_queries: get_rotated_heads(0),
            value_queries: None,
            stored_heads: &self.key_heads[type_index],
            score_scale: config.attention_scale,
            tokens: window_length.map_or(AttendedTokens::All, AttendedTokens::Window),
            sinks: weights.layers[layer_index].sinks.as_deref(),
            output_scale: self.value_scale,
            output_layout: HeadLayout::Columns,
        };
        kernels.attend_tokens(context.pool, &mut self.batch, (kv_cache, layer_index), queries, output);
    }
}
