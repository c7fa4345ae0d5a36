//! The attention stage of one micro-batch, for each kind of attention.

use caldera_kernels::KvCache;

use super::grouped_attention::GroupedAttention;
use super::{LayerContext, PoolThread, StageInput, StageOutput};
use crate::{ModelShard, Segment};

/// The plan and the buffers of a micro-batch. A layer calls `project_input`, `attend` and `project_output` in order.
pub enum Attention {
    Grouped(GroupedAttention),
}

impl Attention {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        Self::Grouped(GroupedAttention::new(shard, row_capacity))
    }

    /// Plans the following layers for `segments`. With `is_output_only`, the other rows only store their KV, and the
    /// stage's output has only the output rows.
    pub fn plan_rows(&mut self, context: &LayerContext, segments: &[Segment], is_output_only: bool) {
        match self {
            Self::Grouped(attention) => attention.plan_rows(context, segments, is_output_only),
        }
        context.record_part(|times| &mut times.attention_ns);
    }

    /// Computes the queries, keys and values.
    pub fn project_input(&mut self, context: &LayerContext, layer_index: usize, input: &StageInput) {
        match self {
            Self::Grouped(attention) => attention.project_input(context, layer_index, input),
        }
        context.record_part(|times| &mut times.projection_ns);
    }

    /// Stores the keys and values in `kv_cache`, and attends to it.
    pub fn attend(&mut self, context: &LayerContext, layer_index: usize, kv_cache: &mut KvCache) {
        match self {
            Self::Grouped(attention) => attention.attend(context, layer_index, kv_cache),
        }
        context.record_part(|times| &mut times.attention_ns);
    }

    /// `multipliers` has one entry for each row of `output`.
    pub fn project_output(
        &mut self,
        context: &LayerContext,
        layer_index: usize,
        multipliers: &[f32],
        output: StageOutput,
    ) {
        match self {
            Self::Grouped(attention) => attention.project_output(context, layer_index, multipliers, output),
        }
        context.record_part(|times| &mut times.projection_ns);
    }

    /// Visits the weights that `thread` reads in the layer, in order. It serves only the prefetcher.
    pub fn visit_weight_bytes(
        &self,
        shard: &ModelShard,
        layer_index: usize,
        rows: &[u32],
        thread: PoolThread,
        visit: &mut dyn FnMut(&[u8]),
    ) {
        match self {
            Self::Grouped(attention) => attention.visit_weight_bytes(shard, layer_index, rows, thread, visit),
        }
    }

    /// Visits the KV that `thread` reads in the layer, until `visit` returns false. It serves only the prefetcher.
    pub fn visit_kv_bytes(
        &self,
        kv_cache: &KvCache,
        layer_index: usize,
        thread: PoolThread,
        visit: &mut dyn FnMut(&[u8]) -> bool,
    ) {
        match self {
            Self::Grouped(attention) => attention.plan.visit_kv_bytes(kv_cache, layer_index, thread.index, visit),
        }
    }
}
