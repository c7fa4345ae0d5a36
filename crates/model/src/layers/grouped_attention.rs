//! Grouped-query attention: column-parallel Q, K and V, attention over this rank's heads, and the row-parallel output.

use std::ops::Range;

use caldera_kernels::{
    Activations, AttentionInput, AttentionPlan, AttentionSequence, AttentionShape, KvCache, Projection,
    ReducedProjection,
};

use super::{LayerContext, PoolThread, StageInput, StageOutput};
use crate::{AttentionSplit, LayerWeights, ModelShard, Segment};

/// The rows for which this rank computes one head group.
#[derive(Default)]
struct HeadGroupRows {
    /// The index of each row in the stage's input and in its output.
    rows: Vec<u32>,
    output_rows: Vec<u32>,
    multipliers: Vec<f32>,
}

pub struct GroupedAttention {
    pub(super) plan: AttentionPlan,
    head_groups: Vec<HeadGroupRows>,
    row_width: usize,
    qkv: Vec<f32>,
    attended: Activations,
}

/// Returns the width of this rank's query heads, and that of its key or value heads.
fn get_head_widths(shard: &ModelShard) -> (usize, usize) {
    (shard.share.stored_heads.len() * shard.config.head_size, shard.share.kv_heads.len() * shard.config.head_size)
}

/// Activation blocks never cross a head, so each head's output is padded to whole blocks.
fn get_padded_size(head_size: usize) -> usize {
    head_size.next_multiple_of(32)
}

/// Returns the local query heads that this rank computes for a segment.
fn get_query_heads(shard: &ModelShard, split: AttentionSplit) -> Range<usize> {
    let share = &shard.share;
    match split {
        AttentionSplit::Heads if !share.owned_heads.is_empty() => {
            share.owned_heads.start - share.stored_heads.start..share.owned_heads.end - share.stored_heads.start
        }
        AttentionSplit::Replica(index) if index == share.replica_index => 0..share.stored_heads.len(),
        _ => 0..0,
    }
}

/// Returns the rows of `segment` that have an output, and the local query heads that this rank computes for them.
fn select_queries(shard: &ModelShard, segment: &Segment, is_output_only: bool) -> (Range<usize>, Range<usize>) {
    let row_count = segment.token_ids.len();
    let rows = if is_output_only { row_count - segment.output_row_count..row_count } else { 0..row_count };
    let query_heads = if rows.is_empty() { 0..0 } else { get_query_heads(shard, segment.attention_split) };
    (rows, query_heads)
}

/// Returns the number of Q, K and V projections, and a function that describes each. `rows` are all rows.
fn list_input_jobs<'a>(
    head_groups: &'a [HeadGroupRows],
    shard: &ModelShard,
    layer: &'a LayerWeights,
    rows: &'a [u32],
) -> (usize, impl Fn(usize) -> Projection<'a> + use<'a>) {
    let (head_size, (query_width, kv_width)) = (shard.config.head_size, get_head_widths(shard));
    let key_value = layer.key_value.as_ref().map_or(&[][..], |matrices| matrices);
    let get_job = move |index: usize| match index.checked_sub(head_groups.len()) {
        None => {
            let (weights, rows) = (&layer.head_groups[index], &head_groups[index].rows);
            Projection { matrix: &weights.query, rows, output_column: weights.heads.start * head_size }
        }
        Some(index) => Projection { matrix: &key_value[index], rows, output_column: query_width + index * kv_width },
    };
    (head_groups.len() + key_value.len(), get_job)
}

fn list_output_jobs<'a>(
    head_groups: &'a [HeadGroupRows],
    shard: &ModelShard,
    layer: &'a LayerWeights,
) -> (usize, impl Fn(usize) -> ReducedProjection<'a> + use<'a>) {
    let slice_width = get_padded_size(shard.config.head_size);
    let get_job = move |index: usize| {
        let (HeadGroupRows { rows, output_rows, multipliers, .. }, weights) =
            (&head_groups[index], &layer.head_groups[index]);
        ReducedProjection {
            matrix: &weights.output,
            slice_width,
            input_rows: rows,
            input_column: weights.heads.start * slice_width,
            output_rows,
            multipliers,
        }
    };
    (head_groups.len(), get_job)
}

impl GroupedAttention {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let ModelShard { config, share, .. } = shard;
        let (head_size, group_size) = (config.head_size, config.head_count / config.kv_head_count);
        let (query_width, kv_width) = get_head_widths(shard);
        let (row_width, attended_width) =
            (query_width + 2 * kv_width, share.stored_heads.len() * get_padded_size(head_size));
        Self {
            plan: AttentionPlan::new(AttentionShape {
                head_size,
                query_head_kv_heads: share
                    .stored_heads
                    .clone()
                    .map(|head| head / group_size - share.kv_heads.start)
                    .collect(),
                kv_head_count: share.kv_heads.len(),
                kv_type: shard.numerics.kv_type,
                score_scale: config.attention_scale,
                rope: config.rope.clone(),
            }),
            head_groups: share.head_groups.iter().map(|_| HeadGroupRows::default()).collect(),
            row_width,
            qkv: vec![0.0; row_capacity * row_width],
            attended: Activations::new(row_capacity, attended_width, shard.get_activation_forms()),
        }
    }

    pub fn plan_rows(&mut self, context: &LayerContext, segments: &[Segment], is_output_only: bool) {
        for group in &mut self.head_groups {
            group.rows.clear();
            group.output_rows.clear();
        }
        let (mut sequences, mut first_row, mut first_output_row) = (Vec::with_capacity(segments.len()), 0, 0);
        for segment in segments {
            let (rows, query_heads) = select_queries(context.shard, segment, is_output_only);
            for (group, heads) in self.head_groups.iter_mut().zip(&context.shard.share.head_groups) {
                if query_heads.contains(&heads.start) {
                    group.rows.extend(rows.clone().map(|row| (first_row + row) as u32));
                    group.output_rows.extend((0..rows.len()).map(|row| (first_output_row + row) as u32));
                }
            }
            // A page may take new rows from one sequence only, so rows without an output stay in that of the others.
            let (&Segment { pages, first_position, .. }, row_count) = (segment, segment.token_ids.len());
            sequences.push(AttentionSequence { pages, first_position, first_row, row_count, query_heads });
            first_row += row_count;
            first_output_row += rows.len();
        }
        self.plan.prepare(&sequences, context.pool.get_thread_count());
    }

    pub fn project_input(&mut self, context: &LayerContext, layer_index: usize, input: &StageInput) {
        let LayerContext { shard, pool, .. } = *context;
        let (job_count, get_job) =
            list_input_jobs(&self.head_groups, shard, &shard.weights.layers[layer_index], &input.rows);
        shard.kernels.project(pool, &input.activations, job_count, get_job, &mut self.qkv, self.row_width);
    }

    pub fn attend(&mut self, context: &LayerContext, layer_index: usize, kv_cache: &mut KvCache) {
        let ModelShard { config, weights, kernels, .. } = context.shard;
        let layer = &weights.layers[layer_index];
        if layer.key_value.is_none() {
            return;
        }
        let input = AttentionInput {
            qkv: &self.qkv,
            bias: layer.qkv_bias.as_deref(),
            query_norm: layer.query_norm.as_deref(),
            key_norm: layer.key_norm.as_deref(),
            epsilon: config.norm_epsilon,
        };
        kernels.attend(context.pool, &mut self.plan, kv_cache, layer_index, input, &mut self.attended);
    }

    pub fn project_output(
        &mut self,
        context: &LayerContext,
        layer_index: usize,
        multipliers: &[f32],
        StageOutput { sums, overflow_counts }: StageOutput,
    ) {
        for group in &mut self.head_groups {
            group.multipliers.clear();
            group.multipliers.extend(group.output_rows.iter().map(|&row| multipliers[row as usize]));
        }
        let LayerContext { shard, pool, .. } = *context;
        let (job_count, get_job) = list_output_jobs(&self.head_groups, shard, &shard.weights.layers[layer_index]);
        shard.kernels.project_reduced(pool, &self.attended, job_count, get_job, sums, overflow_counts);
    }

    pub fn visit_weight_bytes(
        &self,
        shard: &ModelShard,
        layer_index: usize,
        rows: &[u32],
        thread: PoolThread,
        mut visit: &mut dyn FnMut(&[u8]),
    ) {
        let layer = &shard.weights.layers[layer_index];
        let (job_count, get_job) = list_input_jobs(&self.head_groups, shard, layer, rows);
        shard.kernels.visit_projection_bytes(job_count, get_job, thread.index, thread.count, &mut visit);
        let (job_count, get_job) = list_output_jobs(&self.head_groups, shard, layer);
        shard.kernels.visit_reduced_bytes(job_count, get_job, thread.index, thread.count, visit);
    }
}
