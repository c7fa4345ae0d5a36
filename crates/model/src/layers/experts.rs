//! The routed experts, each split across ranks by channel.

use std::ops::Range;

use caldera_kernels::{Activations, PANEL_WIDTH};
use caldera_system::{PrefetchQueue, WaitPolicy, prefetch_value, split_evenly};

use super::mlp::{create_channel_buffer, describe_down_job, describe_gated_job, list_channel_counts};
use super::{LayerContext, Route, StageOutput};
use crate::placement::ExpertParts;
use crate::{Mlp, ModelShard};

/// The entries of `ExpertParts`.
const PART_COUNT: usize = size_of::<ExpertParts>();

/// The weights of experts that one thread prefetches while rows are gathered. See journal/expert-prefetch.md.
const MAX_CACHED_BYTE_COUNT: usize = 1 << 20;
/// With more rows for each expert of a layer, arithmetic hides the reads.
const MAX_CACHED_MEAN_ROW_COUNT: usize = 4;
/// No thread steals a part of a prefetched expert, so there is at most one for this many routes.
const MIN_ROUTES_PER_CACHED_EXPERT: usize = 6;

/// The product of one row and one part of an expert.
#[derive(Clone, Copy)]
pub struct ExpertPair {
    pub row: u32,
    /// `PART_COUNT` times the expert index for this rank's own part. Its standby copies follow.
    pub(super) part_index: u32,
    /// The route's weight times the row's multiplier.
    pub(super) multiplier: f32,
}

impl ExpertPair {
    pub(super) fn get_expert_index(&self) -> usize {
        self.part_index as usize / PART_COUNT
    }
}

/// Returns `None` if the part has no slice.
fn find_part(shard: &ModelShard, layer_index: usize, part_index: usize) -> Option<&Mlp> {
    let expert_index = part_index / PART_COUNT;
    match (part_index % PART_COUNT).checked_sub(1) {
        None => shard.weights.layers[layer_index].experts.get(expert_index),
        Some(copy_index) => shard.weights.get_standby().layers[layer_index].experts[copy_index][expert_index].as_ref(),
    }
}

fn get_part(shard: &ModelShard, layer_index: usize, part_index: usize) -> &Mlp {
    find_part(shard, layer_index, part_index).expect("list_pairs skips parts without a slice")
}

/// Computes a list of pairs, grouped so that each part's weights are read once.
pub struct Experts {
    /// Each part that has any pairs, and their range in `rows`, `multipliers` and `channels`.
    jobs: Vec<(usize, Range<usize>)>,
    rows: Vec<u32>,
    multipliers: Vec<f32>,
    channels: Activations,
    /// Consecutive row indexes of `channels`, from 0.
    channel_rows: Vec<u32>,
    /// The width of each rank's part of an expert.
    channel_counts: Vec<usize>,
    /// One for each part.
    next_pair_indexes: Vec<u32>,
    /// The parts that `prefetch_experts` has chosen for the next `group_pairs`.
    cached_parts: Vec<usize>,
    /// The count of those that have pairs. They are the first jobs.
    cached_job_count: usize,
}

impl Experts {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let (expert_count, active_count, ffn_size) = shard
            .config
            .experts
            .as_ref()
            .map_or((0, 0, 0), |experts| (experts.expert_count, experts.active_count, experts.ffn_size));
        let pair_count = (1 + shard.share.count_standby_copies()) * row_capacity * active_count;
        let (channels, channel_rows) = create_channel_buffer(shard, pair_count, &[ffn_size]);
        Self {
            jobs: Vec::new(),
            rows: Vec::new(),
            multipliers: Vec::new(),
            channels,
            channel_rows,
            channel_counts: list_channel_counts(shard, ffn_size),
            next_pair_indexes: vec![0; PART_COUNT * expert_count],
            cached_parts: Vec::new(),
            cached_job_count: 0,
        }
    }

    /// Makes the threads load some experts of `own_rows`, whose `routes` are known, while they wait for the others of
    /// `row_count` rows.
    pub fn prefetch_experts(
        &mut self,
        context: &LayerContext,
        layer_index: usize,
        routes: &[Route],
        own_rows: Range<usize>,
        row_count: usize,
    ) {
        let (&LayerContext { shard, pool, .. }, parts) = (context, &mut self.cached_parts);
        let (experts, thread_count) = (&shard.weights.layers[layer_index].experts, pool.get_thread_count());
        parts.clear();
        let will_spin = own_rows.len() < row_count && pool.get_wait_policy() == WaitPolicy::Spin;
        let is_bound_by_memory = routes.len() <= MAX_CACHED_MEAN_ROW_COUNT * experts.len();
        let Some(first_expert) = experts.first().filter(|_| will_spin && is_bound_by_memory) else { return };
        let active_count = routes.len() / row_count;
        let own_routes = &routes[own_rows.start * active_count..own_rows.end * active_count];
        let max_count = (thread_count * MAX_CACHED_BYTE_COUNT / (2 * first_expert.gate.get_bytes().len()))
            .min(routes.len() / MIN_ROUTES_PER_CACHED_EXPERT);
        // A row's last experts tend to have the fewest rows, so memory bounds them the most.
        for part_index in own_routes.iter().rev().map(|route| PART_COUNT * route.expert_index as usize) {
            if parts.len() < max_count && !parts.contains(&part_index) {
                parts.push(part_index);
            }
        }
        if parts.is_empty() {
            return;
        }
        let matrices = parts.iter().map(|part_index| &experts[part_index / PART_COUNT]).map(|mlp| [&mlp.gate, &mlp.up]);
        pool.run(|thread_index| {
            PrefetchQueue::with_thread_queue(|queue| {
                queue.clear();
                let push = |bytes| _ = queue.push_bytes(bytes, usize::MAX);
                shard.kernels.visit_cached_bytes(matrices.clone(), thread_index, thread_count, push);
            });
        });
        context.timer.borrow_mut().record_planning();
    }

    /// Decides which pairs of a micro-batch this rank computes. Those of all ranks cover each slice of each route once.
    /// `routes` has the active experts of each entry of `row_multipliers`.
    pub fn list_pairs(
        &self,
        &LayerContext { shard, assignment, ref timer, .. }: &LayerContext,
        layer_index: usize,
        routes: &[Route],
        row_multipliers: &[f32],
        pairs: &mut Vec<ExpertPair>,
    ) {
        let mut row_counts = vec![0; self.next_pair_indexes.len() / PART_COUNT];
        routes.iter().for_each(|route| row_counts[route.expert_index as usize] += 1);
        let experts: Vec<_> = row_counts.into_iter().enumerate().filter(|&(_, row_count)| row_count > 0).collect();
        let assigned_parts = assignment.assign_experts(shard.share.rank, &self.channel_counts, &experts);
        let mut is_computed = vec![false; self.next_pair_indexes.len()];
        for (&(expert_index, _), parts) in experts.iter().zip(assigned_parts) {
            for (part_index, is_assigned) in (PART_COUNT * expert_index..).zip(parts) {
                // The kernels have evicted the descriptors, and their plans would miss the cache for one after another.
                is_computed[part_index] =
                    is_assigned && find_part(shard, layer_index, part_index).map(prefetch_value).is_some();
            }
        }
        pairs.clear();
        let routes_by_row = routes.chunks((routes.len() / row_multipliers.len()).max(1));
        for (row, (routes, row_multiplier)) in (0..).zip(routes_by_row.zip(row_multipliers)) {
            for route in routes {
                let part_indexes = (PART_COUNT as u32 * route.expert_index..)
                    .take(PART_COUNT)
                    .filter(|&index| is_computed[index as usize]);
                pairs.extend(part_indexes.map(|part_index| ExpertPair {
                    row,
                    part_index,
                    multiplier: route.weight * row_multiplier,
                }));
            }
        }
        timer.borrow_mut().record_planning();
    }

    /// Takes the pairs of the next `project_gated` and `project_down`, with a counting sort.
    pub fn group_pairs(&mut self, pairs: &[ExpertPair]) {
        self.next_pair_indexes.fill(0);
        pairs.iter().for_each(|pair| self.next_pair_indexes[pair.part_index as usize] += 1);
        self.jobs.clear();
        let mut start = 0;
        self.cached_parts.retain(|&part_index| self.next_pair_indexes[part_index] > 0);
        self.cached_job_count = self.cached_parts.len();
        for part_index in self.cached_parts.drain(..).chain(0..self.next_pair_indexes.len()) {
            let pair_count = std::mem::take(&mut self.next_pair_indexes[part_index]) as usize;
            if pair_count > 0 {
                self.jobs.push((part_index, start..start + pair_count));
                start += pair_count;
            }
        }
        self.jobs.iter().for_each(|(part_index, pairs)| self.next_pair_indexes[*part_index] = pairs.start as u32);
        self.rows.resize(pairs.len(), 0);
        self.multipliers.resize(pairs.len(), 0.0);
        for pair in pairs {
            let index = &mut self.next_pair_indexes[pair.part_index as usize];
            (self.rows[*index as usize], self.multipliers[*index as usize]) = (pair.row, pair.multiplier);
            *index += 1;
        }
    }

    /// Computes the channels of run `run_index` of `run_count`, which together cover all pairs.
    pub fn project_gated(
        &mut self,
        context: &LayerContext,
        layer_index: usize,
        input: &Activations,
        run_index: usize,
        run_count: usize,
    ) {
        self.project_gated_jobs(context, layer_index, input, split_evenly(self.jobs.len(), run_count, run_index));
    }

    /// Returns the number of parts of experts that have pairs.
    pub fn get_job_count(&self) -> usize {
        self.jobs.len()
    }

    pub fn project_gated_jobs(
        &mut self,
        context: &LayerContext,
        layer_index: usize,
        input: &Activations,
        job_indexes: Range<usize>,
    ) {
        let cached_job_count = if job_indexes == (0..self.jobs.len()) { self.cached_job_count } else { 0 };
        let jobs = &self.jobs[job_indexes];
        let parts = jobs.iter().map(|&(part_index, _)| get_part(context.shard, layer_index, part_index));
        let matrices = parts.flat_map(|mlp| [&mlp.gate, &mlp.up, &mlp.down]);
        let byte_count: usize = matrices.map(|matrix| matrix.get_bytes().len()).sum();
        context.timer.borrow_mut().times.expert_byte_count += byte_count as u64;
        context.timer.borrow_mut().record_planning();
        let get_job = |index: usize| {
            let (part_index, ref pairs) = jobs[index];
            describe_gated_job(get_part(context.shard, layer_index, part_index), &self.rows[pairs.clone()], pairs.start)
        };
        let LayerContext { shard, pool, .. } = context;
        let (jobs, gate_limit) = ((jobs.len(), get_job), shard.config.gate_limit);
        shard.kernels.project_cached_gated(pool, input, jobs, cached_job_count, gate_limit, &mut self.channels);
        context.record_part(|times| &mut times.mlp_ns);
    }

    /// Completes the pairs, after all runs of `project_gated`.
    pub fn project_down(&self, context: &LayerContext, layer_index: usize, output: StageOutput) {
        self.project_down_panels(context, layer_index, 0..context.shard.config.hidden_size / PANEL_WIDTH, output);
    }

    /// Like `project_down`, for the output columns of `panels`.
    pub fn project_down_panels(
        &self,
        context: &LayerContext,
        layer_index: usize,
        panels: Range<usize>,
        output: StageOutput,
    ) {
        let get_job = |index: usize| {
            let (part_index, ref pairs) = self.jobs[index];
            let mlp = get_part(context.shard, layer_index, part_index);
            describe_down_job(
                mlp,
                &self.channel_rows[pairs.clone()],
                &self.rows[pairs.clone()],
                &self.multipliers[pairs.clone()],
            )
        };
        output.add_products(context, &self.channels, (self.jobs.len(), get_job), panels);
        context.record_part(|times| &mut times.mlp_ns);
    }
}
