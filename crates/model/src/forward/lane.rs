//! The rows that pass through the layers together and share each reduction.
//!
//! Usually all rows are one row group, whose every operation is a fork-join of the pool. If the weights of a stage are
//! small, those fork-joins cost as much as the arithmetic. Each thread then gets a row group of its own, and runs all
//! of its operations alone, inside the fork-join of the reduction (journal/row-groups.md).

use std::sync::{Mutex, RwLock};

use arrayvec::ArrayVec;
use caldera_system::{PoolOptions, RowTask, RowTasks, ThreadPool};
use crossbeam_utils::CachePadded;

use super::attention::AttentionStage;
use super::prefetch::{Prefetcher, UpcomingReads};
use super::row_balance::RowBalancer;
use super::row_group::{GroupContext, RowGroup};
use super::{ModelShard, Reducer, ReductionPart, Segment, StepContext, StepTimer};

/// Limits of the row groups per thread. Larger batches gain more from the work stealing of the kernels.
const MAX_GROUP_COUNT: usize = 16;
const MAX_GROUP_ROW_COUNT: usize = 64;
/// Every such thread reads all weights of a stage, so they must fit in its L2 cache and serve enough rows.
const MAX_STAGE_BYTE_COUNT: usize = 512 << 10;
const MAX_STAGE_BYTE_COUNT_PER_ROW: usize = 24 << 10;

pub const POISONED: &str = "a panic in a compute thread aborts";

/// Only its own thread locks a group, except that all threads read a lane's only group in order to prefetch.
pub type SharedGroup = CachePadded<RwLock<RowGroup>>;

thread_local!(static SERIAL_POOL: ThreadPool = ThreadPool::new(&PoolOptions::with_parked_threads(1)));

pub struct Lane {
    /// Group 0 has the capacity of the whole lane.
    groups: Vec<SharedGroup>,
    /// 1 or the thread count.
    group_count: usize,
    row_balancer: RowBalancer,
    stage_byte_count: usize,
    row_count: usize,
    token_ids: Vec<u32>,
    sums: Vec<i64>,
    /// Cleared while a step is in progress, so it stays false after a step that a failed reduction ended.
    are_sums_zero: bool,
    attention: AttentionStage,
    /// For each row of the step, including those that were removed in the last layer.
    failures: Vec<bool>,
    /// The rows of the step that produce logits.
    output_rows: Vec<usize>,
    logits: Vec<f32>,
    logit_count: usize,
    checksum: u64,
}

fn get_group(groups: &mut [SharedGroup], index: usize) -> &mut RowGroup {
    groups[index].get_mut().expect(POISONED)
}

/// Runs the operations of stage `stage_index` that follow the reduction of the previous stage and precede attention.
fn begin_stage(
    group: &mut RowGroup,
    context: &mut GroupContext,
    stage_index: usize,
    sums: &mut [i64],
    qkv: &mut [f32],
) {
    group.advance_residual(context, stage_index, sums);
    match context.shard.weights.layers.get(stage_index / 2) {
        Some(layer) if stage_index % 2 == 1 => group.run_mlp(context, layer, sums),
        Some(layer) => group.attention.project_input(context, layer, &group.input, qkv),
        None => {}
    }
}

impl Lane {
    pub fn new(shard: &ModelShard, row_capacity: usize, thread_count: usize) -> Self {
        let stage_byte_count = shard.get_max_stage_byte_count();
        let has_thread_groups = stage_byte_count <= MAX_STAGE_BYTE_COUNT && thread_count <= MAX_GROUP_COUNT;
        let create_group = |index| {
            let capacity = if index == 0 { row_capacity } else { MAX_GROUP_ROW_COUNT };
            CachePadded::new(RwLock::new(RowGroup::new(shard, capacity)))
        };
        Self {
            groups: (0..if has_thread_groups { thread_count } else { 1 }).map(create_group).collect(),
            group_count: 1,
            row_balancer: RowBalancer::new(thread_count, MAX_GROUP_ROW_COUNT),
            stage_byte_count,
            row_count: 0,
            token_ids: Vec::with_capacity(row_capacity),
            sums: vec![0; row_capacity * shard.config.hidden_size],
            are_sums_zero: true,
            attention: AttentionStage::new(shard, row_capacity),
            failures: Vec::with_capacity(row_capacity),
            output_rows: Vec::with_capacity(row_capacity),
            logits: Vec::new(),
            logit_count: shard.share.vocabulary.len(),
            checksum: 0,
        }
    }

    pub fn begin_step(&mut self, context: &mut StepContext, segments: &[Segment]) {
        if !std::mem::replace(&mut self.are_sums_zero, false) {
            // Only the interrupted step's rows, since a write would commit the memory of the others.
            self.sums[..self.token_ids.len() * context.shard.config.hidden_size].fill(0);
        }
        self.token_ids.clear();
        self.output_rows.clear();
        for segment in segments {
            self.token_ids.extend_from_slice(segment.token_ids);
            self.output_rows.extend(self.token_ids.len() - segment.output_row_count..self.token_ids.len());
        }
        (self.row_count, self.checksum) = (self.token_ids.len(), 0);
        let has_thread_groups = self.groups.len() > 1
            && self.row_balancer.supports_row_count(self.row_count)
            && self.stage_byte_count <= MAX_STAGE_BYTE_COUNT_PER_ROW * self.row_count;
        let row_bounds =
            if has_thread_groups { self.row_balancer.assign_rows(self.row_count) } else { &[0, self.row_count] };
        self.group_count = row_bounds.len() - 1;
        for (index, bounds) in row_bounds.windows(2).enumerate() {
            let rows = bounds[0]..bounds[1];
            let group = get_group(&mut self.groups, index);
            group.embed_tokens(context.shard, &self.token_ids[rows.clone()]);
            group.attention.assign_rows(context.shard, segments, rows, false);
        }
        context.timer.record_part(|times| &mut times.norm_ns);
        self.attention.plan_rows(context, segments, false);
    }

    /// Runs `part` of the reduction that precedes stage `stage_index`, the end of the previous stage if `part` starts
    /// the reduction, and this stage up to that end if `part` finishes it. Stage 0 has no reduction.
    ///
    /// Stage `2 * i` is the attention of layer `i`, stage `2 * i + 1` is its MLP, and the last stage is the output head.
    pub fn advance_stage<R: Reducer>(
        &mut self,
        context: &mut StepContext,
        (reducer, prefetcher): (&mut R, &mut Prefetcher),
        segments: &[Segment],
        part: ReductionPart,
        stage_index: usize,
    ) -> Result<(), R::Error> {
        let (layer_index, layer_count) = (stage_index / 2, context.shard.config.layer_count);
        let is_finishing = part.is_finishing();
        let is_last_attention = is_finishing && stage_index == 2 * (layer_count - 1);
        if is_last_attention {
            self.merge_groups(context, segments);
        }
        if self.row_count > 0 {
            self.run_reduction(context, reducer, prefetcher, part, stage_index)?;
        }
        if is_finishing && layer_index == layer_count {
            self.finish_step(context);
        } else if is_finishing && stage_index.is_multiple_of(2) {
            self.attention.attend(context, layer_index);
        }
        if is_last_attention {
            self.keep_output_rows();
        }
        Ok(())
    }

    fn run_reduction<R: Reducer>(
        &mut self,
        context: &mut StepContext,
        reducer: &mut R,
        prefetcher: &mut Prefetcher,
        part: ReductionPart,
        stage_index: usize,
    ) -> Result<(), R::Error> {
        let StepContext { shard, pool, ref kv_cache, ref mut timer } = *context;
        let (groups, row_length) = (&self.groups[..self.group_count], shard.config.hidden_size);
        let sums = &mut self.sums[..self.row_count * row_length];
        let (plan, attended, mut qkv) = self.attention.split_buffers(self.row_count);
        let attention_layer =
            (stage_index % 2 == 1 && part.is_starting()).then(|| &shard.weights.layers[stage_index / 2]);
        let is_finishing = part.is_finishing();
        let idle = prefetcher.create_idle_task(UpcomingReads { shard, kv_cache, plan, groups, stage_index });

        if let [group] = groups {
            let context = &mut GroupContext { shard, pool, timer };
            if let Some(layer) = attention_layer {
                group.write().expect(POISONED).project_attention_output(context, layer, attended, sums);
            }
            if stage_index > 0 {
                reducer.reduce_sums(pool, part, sums, None, &idle)?;
                context.timer.record_part(|times| &mut times.wait_ns);
            }
            if is_finishing {
                begin_stage(&mut group.write().expect(POISONED), context, stage_index, sums, qkv);
            }
            return Ok(());
        }

        let qkv_row_length = qkv.len() / self.row_count;
        let row_bounds = self.row_balancer.get_row_bounds();
        let qkv_parts: ArrayVec<_, MAX_GROUP_COUNT> = row_bounds
            .windows(2)
            .map_while(|bounds| qkv.split_off_mut(..(bounds[1] - bounds[0]) * qkv_row_length))
            .map(|part| CachePadded::new(Mutex::new(part)))
            .collect();
        let driver_timer = CachePadded::new(Mutex::new(&mut **timer));
        let run_on_group = |thread_index: usize, task: &mut dyn FnMut(&mut RowGroup, &mut GroupContext)| {
            let mut driver_timer = (thread_index == 0).then(|| driver_timer.lock().expect(POISONED));
            let mut worker_timer = StepTimer::default();
            let timer = driver_timer.as_mut().map_or(&mut worker_timer, |timer| timer);
            timer.record_part(|times| &mut times.wait_ns);
            let group = &mut groups[thread_index].write().expect(POISONED);
            let previous_compute_ns = timer.times.get_compute_ns();
            SERIAL_POOL.with(|pool| task(group, &mut GroupContext { shard, pool, timer }));
            group.compute_ns += timer.times.get_compute_ns() - previous_compute_ns;
        };
        let produce = attention_layer.map(|layer| {
            move |thread_index, sums: &mut [i64]| {
                run_on_group(thread_index, &mut |group, context| {
                    group.project_attention_output(context, layer, attended, sums);
                });
            }
        });
        let consume = |thread_index: usize, sums: &mut [i64]| {
            let mut qkv = stage_index.is_multiple_of(2).then(|| qkv_parts[thread_index].lock().expect(POISONED));
            run_on_group(thread_index, &mut |group, context| {
                begin_stage(group, context, stage_index, sums, qkv.as_mut().map_or(&mut [], |qkv| qkv));
            });
        };
        let row_tasks = RowTasks {
            row_length,
            row_bounds,
            produce: produce.as_ref().map(|task| task as RowTask),
            consume: is_finishing.then_some(&consume),
        };
        match stage_index {
            0 => row_tasks.run_tasks(pool, sums),
            _ => reducer.reduce_sums(pool, part, sums, Some(row_tasks), &idle)?,
        }
        // The time since the driver's last task is the wait for the tasks of the other threads.
        timer.record_part(|times| match (is_finishing, stage_index % 2) {
            (false, _) => &mut times.wait_ns,
            (true, 0) => &mut times.projection_ns,
            (true, _) => &mut times.mlp_ns,
        });
        Ok(())
    }

    /// Prepares the last layer, which has one row group. There, a row without logits only stores its KV.
    fn merge_groups(&mut self, context: &mut StepContext, segments: &[Segment]) {
        if self.group_count > 1 {
            self.row_balancer
                .record_durations(self.groups.iter().map(|group| group.read().expect(POISONED).compute_ns));
        }
        let (first_group, other_groups) = self.groups[..self.group_count].split_at_mut(1);
        let group = get_group(first_group, 0);
        (0..other_groups.len()).for_each(|index| group.append_rows(get_group(other_groups, index)));
        group.attention.assign_rows(context.shard, segments, 0..self.row_count, true);
        self.group_count = 1;
        if self.output_rows.len() < self.row_count {
            self.attention.plan_rows(context, segments, true);
        }
    }

    fn keep_output_rows(&mut self) {
        let group = get_group(&mut self.groups, 0);
        self.failures.clear();
        self.failures.extend(group.list_failures());
        if self.output_rows.len() < self.row_count {
            group.update_checksum(&mut self.checksum);
            group.keep_rows(&self.output_rows);
            self.row_count = self.output_rows.len();
        }
    }

    fn finish_step(&mut self, context: &mut StepContext) {
        let group = get_group(&mut self.groups, 0);
        group.update_checksum(&mut self.checksum);
        self.output_rows
            .iter()
            .zip(group.list_failures())
            .for_each(|(&row, has_failed)| self.failures[row] = has_failed);
        self.logits.resize(self.row_count * self.logit_count, 0.0);
        if self.row_count > 0 {
            let StepContext { shard, pool, ref mut timer, .. } = *context;
            group.project_logits(&mut GroupContext { shard, pool, timer }, &mut self.logits);
        }
        self.are_sums_zero = true;
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn list_logits(&self) -> impl Iterator<Item = &[f32]> {
        (0..self.row_count).map(|row| &self.logits[row * self.logit_count..][..self.logit_count])
    }

    pub fn get_row_failures(&self) -> &[bool] {
        &self.failures
    }

    pub fn get_checksum(&self) -> u64 {
        self.checksum
    }
}
