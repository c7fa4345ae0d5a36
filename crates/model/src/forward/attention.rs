//! The attention stage: column-parallel Q, K and V, attention over this rank's heads, and the row-parallel output.

use std::ops::Range;

use caldera_kernels::{
    Activations, AttentionInput, AttentionPlan, AttentionSequence, AttentionShape, Projection, ReducedProjection,
};

use super::lane::StageBuffers;
use super::{AttentionSplit, ModelShard, Segment, StepContext};
use crate::LayerWeights;

/// The rows for which this rank computes one head group.
#[derive(Default)]
struct GroupRows {
    rows: Vec<u32>,
    /// The index of each row in the stage's output.
    output_rows: Vec<u32>,
    multipliers: Vec<f32>,
}

pub struct AttentionStage {
    pub plan: AttentionPlan,
    groups: Vec<GroupRows>,
    head_size: usize,
    query_width: usize,
    kv_width: usize,
    qkv: Vec<f32>,
    attended: Activations,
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

impl AttentionStage {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let ModelShard { config, share, weights, .. } = shard;
        let (head_size, group_size) = (config.head_size, config.head_count / config.kv_head_count);
        let (query_width, kv_width) = (share.stored_heads.len() * head_size, share.kv_heads.len() * head_size);
        let attended_width = share.stored_heads.len() * get_padded_size(head_size);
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
            groups: weights.layers[0].head_groups.iter().map(|_| GroupRows::default()).collect(),
            head_size,
            query_width,
            kv_width,
            qkv: vec![0.0; row_capacity * (query_width + 2 * kv_width)],
            attended: Activations::new(row_capacity, attended_width, shard.get_activation_forms()),
        }
    }

    /// With `is_output_only`, rows without logits only store their KV, and the output has just the remaining rows.
    pub fn plan_rows(&mut self, context: &mut StepContext, segments: &[Segment], is_output_only: bool) {
        for group in &mut self.groups {
            group.rows.clear();
            group.output_rows.clear();
        }
        let (mut sequences, mut first_row, mut first_output_row) = (Vec::with_capacity(segments.len()), 0, 0);
        for segment in segments {
            let skipped_count = if is_output_only { segment.token_ids.len() - segment.output_row_count } else { 0 };
            let row_count = segment.token_ids.len() - skipped_count;
            let query_heads =
                if row_count == 0 { 0..0 } else { get_query_heads(context.shard, segment.attention_split) };
            // A page may take new rows from one sequence only, so skipped rows stay in the sequence of the others.
            sequences.extend((!segment.token_ids.is_empty()).then(|| AttentionSequence {
                pages: segment.pages,
                first_position: segment.first_position,
                first_row,
                row_count: segment.token_ids.len(),
                query_heads: query_heads.clone(),
            }));
            first_row += segment.token_ids.len();
            for (group, weights) in self.groups.iter_mut().zip(&context.shard.weights.layers[0].head_groups) {
                if query_heads.contains(&weights.heads.start) {
                    group.rows.extend((first_row - row_count) as u32..first_row as u32);
                    group.output_rows.extend(first_output_row..first_output_row + row_count as u32);
                }
            }
            first_output_row += row_count as u32;
        }
        self.plan.prepare(&sequences, context.pool.get_thread_count());
        context.timer.record_part(|times| &mut times.attention_ns);
    }

    /// Returns the number of Q, K and V projections, and a function that describes each.
    pub fn list_input_jobs<'a>(
        &'a self,
        layer: &'a LayerWeights,
        rows: &'a [u32],
    ) -> (usize, impl Fn(usize) -> Projection<'a> + Sync) {
        list_input_jobs(&self.groups, [self.head_size, self.query_width, self.kv_width], layer, rows)
    }

    pub fn list_output_jobs<'a>(
        &'a self,
        layer: &'a LayerWeights,
    ) -> (usize, impl Fn(usize) -> ReducedProjection<'a> + Sync) {
        let slice_width = get_padded_size(self.head_size);
        let get_job = move |index: usize| {
            let (GroupRows { rows, output_rows, multipliers }, weights) =
                (&self.groups[index], &layer.head_groups[index]);
            let input_column = weights.heads.start * slice_width;
            ReducedProjection {
                matrix: &weights.output,
                slice_width,
                input_rows: rows,
                input_column,
                output_rows,
                multipliers,
            }
        };
        (self.groups.len(), get_job)
    }

    pub fn attend(&mut self, context: &mut StepContext, layer_index: usize, buffers: &StageBuffers) {
        let ModelShard { config, weights, kernels, .. } = context.shard;
        let layer = &weights.layers[layer_index];
        if layer.key_value.is_none() {
            return;
        }
        let row_width = self.query_width + 2 * self.kv_width;
        let qkv = &mut self.qkv[..buffers.rows.len() * row_width];
        let widths = [self.head_size, self.query_width, self.kv_width];
        let (job_count, get_job) = list_input_jobs(&self.groups, widths, layer, &buffers.rows);
        kernels.project(context.pool, &buffers.input, job_count, get_job, qkv, row_width);
        context.timer.record_part(|times| &mut times.projection_ns);
        let input = AttentionInput {
            qkv,
            bias: layer.qkv_bias.as_deref(),
            query_norm: layer.query_norm.as_deref(),
            key_norm: layer.key_norm.as_deref(),
            epsilon: config.norm_epsilon,
        };
        kernels.attend(context.pool, &mut self.plan, context.kv_cache, layer_index, input, &mut self.attended);
        context.timer.record_part(|times| &mut times.attention_ns);
    }

    pub fn project_output(&mut self, context: &mut StepContext, layer: &LayerWeights, buffers: &mut StageBuffers) {
        let (_, multipliers, sums, failure_counts) = buffers.get_output();
        for group in &mut self.groups {
            group.multipliers.clear();
            group.multipliers.extend(group.output_rows.iter().map(|&row| multipliers[row as usize]));
        }
        let (job_count, get_job) = self.list_output_jobs(layer);
        context.shard.kernels.project_reduced(context.pool, &self.attended, job_count, get_job, sums, failure_counts);
        context.timer.record_part(|times| &mut times.projection_ns);
    }
}

fn list_input_jobs<'a>(
    groups: &'a [GroupRows],
    [head_size, query_width, kv_width]: [usize; 3],
    layer: &'a LayerWeights,
    rows: &'a [u32],
) -> (usize, impl Fn(usize) -> Projection<'a> + Sync) {
    let key_value = layer.key_value.as_ref().map_or(&[][..], |matrices| matrices);
    let get_job = move |index: usize| match index.checked_sub(groups.len()) {
        None => {
            let weights = &layer.head_groups[index];
            Projection {
                matrix: &weights.query,
                rows: &groups[index].rows,
                output_column: weights.heads.start * head_size,
            }
        }
        Some(index) => Projection { matrix: &key_value[index], rows, output_column: query_width + index * kv_width },
    };
    (groups.len() + key_value.len(), get_job)
}
