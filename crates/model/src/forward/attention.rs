//! The attention stage: column-parallel Q, K and V, attention over this rank's heads, and the row-parallel output.

use std::ops::Range;

use caldera_kernels::{
    Activations, AttentionInput, AttentionPlan, AttentionSequence, AttentionShape, Projection, ReducedProjection,
};

use super::row_group::{GroupContext, StageInput, StageOutput};
use super::{AttentionSplit, ModelShard, Segment, StepContext};
use crate::LayerWeights;

/// The rows of a row group for which this rank computes one head group.
#[derive(Default)]
struct HeadGroupRows {
    /// The index of each row in its row group, in its lane, and in the stage's output.
    rows: Vec<u32>,
    lane_rows: Vec<u32>,
    output_rows: Vec<u32>,
    multipliers: Vec<f32>,
}

/// The projections of one row group.
pub struct AttentionRows {
    head_groups: Vec<HeadGroupRows>,
}

/// The attention of a whole lane, between those projections.
pub struct AttentionStage {
    plan: AttentionPlan,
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

impl AttentionStage {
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
            row_width,
            qkv: vec![0.0; row_capacity * row_width],
            attended: Activations::new(row_capacity, attended_width, shard.get_activation_forms()),
        }
    }

    /// With `is_output_only`, segments without logits only store their KV.
    pub fn plan_rows(&mut self, context: &mut StepContext, segments: &[Segment], is_output_only: bool) {
        let mut end_row = 0;
        // A page may take new rows from one sequence only, so rows without an output stay in the sequence of the others.
        let describe_segment = |segment| {
            let &Segment { token_ids, pages, first_position, .. } = segment;
            let (first_row, row_count) = (end_row, token_ids.len());
            end_row += row_count;
            let (_, query_heads) = select_queries(context.shard, segment, is_output_only);
            AttentionSequence { pages, first_position, first_row, row_count, query_heads }
        };
        let sequences: Vec<_> = segments.iter().map(describe_segment).collect();
        self.plan.prepare(&sequences, context.pool.get_thread_count());
        context.timer.record_part(|times| &mut times.attention_ns);
    }

    /// Returns the plan, the output of the last `attend`, and the first `row_count` rows of the next one's input.
    pub fn split_buffers(&mut self, row_count: usize) -> (&AttentionPlan, &Activations, &mut [f32]) {
        (&self.plan, &self.attended, &mut self.qkv[..row_count * self.row_width])
    }

    pub fn attend(&mut self, context: &mut StepContext, layer_index: usize) {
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
        kernels.attend(context.pool, &mut self.plan, context.kv_cache, layer_index, input, &mut self.attended);
        context.timer.record_part(|times| &mut times.attention_ns);
    }
}

impl AttentionRows {
    pub fn new(shard: &ModelShard) -> Self {
        Self { head_groups: shard.weights.layers[0].head_groups.iter().map(|_| HeadGroupRows::default()).collect() }
    }

    /// Takes `lane_rows` of `segments`. With `is_output_only`, the stage's output has only the rows with logits.
    pub fn assign_rows(
        &mut self,
        shard: &ModelShard,
        segments: &[Segment],
        lane_rows: Range<usize>,
        is_output_only: bool,
    ) {
        for (group, weights) in self.head_groups.iter_mut().zip(&shard.weights.layers[0].head_groups) {
            [&mut group.rows, &mut group.lane_rows, &mut group.output_rows].into_iter().for_each(Vec::clear);
            let (mut first_row, mut output_row) = (0, 0);
            for segment in segments {
                let (rows, query_heads) = select_queries(shard, segment, is_output_only);
                for lane_row in lane_rows.start.max(first_row + rows.start)..lane_rows.end.min(first_row + rows.end) {
                    if query_heads.contains(&weights.heads.start) {
                        group.rows.push((lane_row - lane_rows.start) as u32);
                        group.lane_rows.push(lane_row as u32);
                        group.output_rows.push(output_row);
                    }
                    output_row += 1;
                }
                first_row += segment.token_ids.len();
            }
        }
    }

    /// Returns the number of Q, K and V projections, and a function that describes each. `rows` are all rows.
    pub fn list_input_jobs<'a>(
        &'a self,
        shard: &ModelShard,
        layer: &'a LayerWeights,
        rows: &'a [u32],
    ) -> (usize, impl Fn(usize) -> Projection<'a> + use<'a>) {
        let (head_size, (query_width, kv_width)) = (shard.config.head_size, get_head_widths(shard));
        let key_value = layer.key_value.as_ref().map_or(&[][..], |matrices| matrices);
        let get_job = move |index: usize| match index.checked_sub(self.head_groups.len()) {
            None => {
                let (weights, rows) = (&layer.head_groups[index], &self.head_groups[index].rows);
                Projection { matrix: &weights.query, rows, output_column: weights.heads.start * head_size }
            }
            Some(index) => {
                Projection { matrix: &key_value[index], rows, output_column: query_width + index * kv_width }
            }
        };
        (self.head_groups.len() + key_value.len(), get_job)
    }

    pub fn list_output_jobs<'a>(
        &'a self,
        shard: &ModelShard,
        layer: &'a LayerWeights,
    ) -> (usize, impl Fn(usize) -> ReducedProjection<'a> + use<'a>) {
        let slice_width = get_padded_size(shard.config.head_size);
        let get_job = move |index: usize| {
            let (HeadGroupRows { lane_rows, output_rows, multipliers, .. }, weights) =
                (&self.head_groups[index], &layer.head_groups[index]);
            ReducedProjection {
                matrix: &weights.output,
                slice_width,
                input_rows: lane_rows,
                input_column: weights.heads.start * slice_width,
                output_rows,
                multipliers,
            }
        };
        (self.head_groups.len(), get_job)
    }

    /// `qkv` has the rows of this row group.
    pub fn project_input(&self, context: &mut GroupContext, layer: &LayerWeights, input: &StageInput, qkv: &mut [f32]) {
        if layer.key_value.is_none() {
            return;
        }
        let (query_width, kv_width) = get_head_widths(context.shard);
        let (job_count, get_job) = self.list_input_jobs(context.shard, layer, &input.rows);
        context.shard.kernels.project(
            context.pool,
            &input.activations,
            job_count,
            get_job,
            qkv,
            query_width + 2 * kv_width,
        );
        context.timer.record_part(|times| &mut times.projection_ns);
    }

    pub fn project_output(
        &mut self,
        context: &mut GroupContext,
        layer: &LayerWeights,
        attended: &Activations,
        multipliers: &[f32],
        StageOutput { sums, overflow_counts }: StageOutput,
    ) {
        for group in &mut self.head_groups {
            group.multipliers.clear();
            group.multipliers.extend(group.output_rows.iter().map(|&row| multipliers[row as usize]));
        }
        let (job_count, get_job) = self.list_output_jobs(context.shard, layer);
        context.shard.kernels.project_reduced(context.pool, attended, job_count, get_job, sums, overflow_counts);
        context.timer.record_part(|times| &mut times.projection_ns);
    }
}
