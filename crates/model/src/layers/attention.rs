//! The attention stage of one micro-batch, for each kind of attention.

use caldera_checkpoint::AttentionKind;
use caldera_kernels::KvCache;

use super::grouped_attention::GroupedAttention;
use super::head_groups::HeadGroups;
use super::latent_attention::LatentAttention;
use super::windowed_attention::WindowedAttention;
use super::{LayerContext, PoolThread, StageInput, StageOutput};
use crate::{ModelShard, Segment};

/// The plan and the buffers of a micro-batch. A layer calls `project_input`, `attend` and `project_output` in order.
/// If `get_selection_sums` has a result after `attend`, the layer reduces it and calls `attend_selected`.
pub struct Attention {
    groups: HeadGroups,
    kind: Kind,
}

enum Kind {
    Grouped(Box<GroupedAttention>),
    Windowed(Box<WindowedAttention>),
    Latent(Box<LatentAttention>),
}

impl Attention {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let kind = match &shard.config.attention {
            AttentionKind::Grouped { .. } => Kind::Grouped(GroupedAttention::new(shard, row_capacity).into()),
            AttentionKind::Windowed(window) => {
                Kind::Windowed(WindowedAttention::new(shard, window, row_capacity).into())
            }
            AttentionKind::Latent(_) => Kind::Latent(LatentAttention::new(shard, row_capacity).into()),
        };
        Self { groups: HeadGroups::new(shard, row_capacity), kind }
    }

    /// Plans the following layers for `segments`. With `is_output_only`, the other rows only store their KV, and the
    /// stage's output has only the output rows.
    pub fn plan_rows(&mut self, context: &LayerContext, segments: &[Segment], is_output_only: bool) {
        let sequences = self.groups.plan_rows(context.shard, segments, is_output_only);
        match &mut self.kind {
            Kind::Grouped(attention) => attention.plan_rows(context, &sequences),
            Kind::Windowed(attention) => attention.plan_rows(sequences),
            Kind::Latent(attention) => attention.plan_rows(context, &self.groups, segments, sequences),
        }
        context.record_part(|times| &mut times.attention_ns);
    }

    /// Computes the queries, keys and values.
    pub fn project_input(&mut self, context: &LayerContext, layer_index: usize, input: &StageInput) {
        match &mut self.kind {
            Kind::Grouped(attention) => attention.qkv.project_input(context, &self.groups, layer_index, input),
            Kind::Windowed(attention) => attention.qkv.project_input(context, &self.groups, layer_index, input),
            Kind::Latent(attention) => attention.project_input(context, &self.groups, layer_index, input),
        }
        context.record_part(|times| &mut times.projection_ns);
    }

    /// Stores the keys and values in `kv_cache`, and attends to it unless the ranks must first exchange selections.
    pub fn attend(&mut self, context: &LayerContext, layer_index: usize, kv_cache: &mut KvCache) {
        match &mut self.kind {
            Kind::Grouped(attention) => attention.attend(context, layer_index, kv_cache, &mut self.groups.attended),
            Kind::Windowed(attention) => attention.attend(context, layer_index, kv_cache, &mut self.groups.attended),
            Kind::Latent(attention) => attention.store_and_select(context, layer_index, kv_cache),
        }
        if self.get_selection_sums().is_none() {
            self.attend_selected(context, layer_index, kv_cache);
        }
        context.record_part(|times| &mut times.attention_ns);
    }

    /// Returns this rank's part of the tokens that the layer's indexer selected, if the other ranks have the rest.
    pub fn get_selection_sums(&mut self) -> Option<&mut [i64]> {
        let Kind::Latent(attention) = &mut self.kind else { return None };
        attention.indexer.as_mut().map(|indexer| &mut indexer.sums[..]).filter(|sums| !sums.is_empty())
    }

    pub fn attend_selected(&mut self, context: &LayerContext, layer_index: usize, kv_cache: &KvCache) {
        if let Kind::Latent(attention) = &mut self.kind {
            attention.attend(context, layer_index, kv_cache);
            context.record_part(|times| &mut times.attention_ns);
        }
    }

    /// `multipliers` has one entry for each row of `output`.
    pub fn project_output(
        &mut self,
        context: &LayerContext,
        layer_index: usize,
        multipliers: &[f32],
        output: StageOutput,
    ) {
        if let Kind::Latent(attention) = &mut self.kind {
            attention.project_values(context, layer_index, &mut self.groups);
        }
        self.groups.project_output(context, layer_index, multipliers, output);
        context.record_part(|times| &mut times.projection_ns);
    }

    /// Visits the first weights that `thread` reads in the layer, in order. It serves only the prefetcher.
    pub fn visit_weight_bytes(
        &self,
        shard: &ModelShard,
        layer_index: usize,
        rows: &[u32],
        thread: PoolThread,
        mut visit: &mut dyn FnMut(&[u8]),
    ) {
        let layer = &shard.weights.layers[layer_index];
        let jobs = match &self.kind {
            Kind::Grouped(attention) => attention.qkv.list_jobs(&self.groups, shard, layer, rows),
            Kind::Windowed(attention) => attention.qkv.list_jobs(&self.groups, shard, layer, rows),
            Kind::Latent(attention) => attention.list_input_jobs(layer, rows),
        };
        shard.kernels.visit_projection_bytes(jobs.len(), |index| jobs[index], thread.index, thread.count, &mut visit);
        let jobs = self.groups.list_output_jobs(shard, layer);
        shard.kernels.visit_reduced_bytes(jobs.len(), |index| jobs[index], thread.index, thread.count, visit);
    }

    /// Visits the KV that `thread` reads in the layer, until `visit` returns false. It serves only the prefetcher. The
    /// other kinds assign their jobs to threads only when they run.
    pub fn visit_kv_bytes(
        &self,
        kv_cache: &KvCache,
        layer_index: usize,
        thread: PoolThread,
        visit: &mut dyn FnMut(&[u8]) -> bool,
    ) {
        if let Kind::Grouped(attention) = &self.kind {
            attention.plan.visit_kv_bytes(kv_cache, layer_index, thread.index, visit);
        }
    }
}
