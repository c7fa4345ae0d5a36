//! The MLP stage: a dense MLP or shared expert, and the routed experts. Each is split across ranks by channel.

use std::ops::Range;

use caldera_checkpoint::ExpertConfig;
use caldera_kernels::{Activations, GatedProjection, Projection, ReducedProjection};

use super::routing::{ExpertBatches, Route, select_experts};
use super::{LayerContext, PoolThread, StageInput, StageOutput};
use crate::{Mlp, ModelShard};

pub struct MlpStage {
    dense_channels: Activations,
    /// One row for each (row, expert) pair, and with standby copies a second one.
    expert_channels: Activations,
    /// Consecutive row indexes of either buffer, from 0.
    channel_rows: Vec<u32>,
    /// The width of each rank's part of an expert.
    expert_channel_counts: Vec<usize>,
    router_logits: Vec<f32>,
    routes: Vec<Route>,
    expert_batches: ExpertBatches,
}

/// The part of one expert that this rank computes for the rows that selected it.
struct ExpertJob<'a> {
    mlp: &'a Mlp,
    /// Indexes into `ExpertBatches`.
    pairs: Range<usize>,
    /// The job's first row in `expert_channels`.
    first_channel_row: usize,
}

/// Decides which expert weights this rank computes. The jobs of all ranks cover each slice of each batch once.
fn list_expert_jobs<'a>(
    &LayerContext { shard, assignment, .. }: &LayerContext<'a>,
    layer_index: usize,
    batches: &ExpertBatches,
    channel_counts: &[usize],
) -> Vec<ExpertJob<'a>> {
    let experts: Vec<_> = batches.batches.iter().map(|(expert_index, pairs)| (*expert_index, pairs.len())).collect();
    let parts = assignment.assign_experts(shard.share.rank, channel_counts, &experts);
    let (mut jobs, mut first_channel_row) = (Vec::with_capacity(parts.len()), 0);
    for ((expert_index, pairs), parts) in batches.batches.iter().zip(parts) {
        let own_part = shard.weights.layers[layer_index].experts.get(*expert_index).filter(|_| parts.has_own_part);
        let get_standby_part = || &shard.weights.get_standby().layers[layer_index].experts[*expert_index];
        for mlp in own_part.into_iter().chain(parts.has_standby_part.then(get_standby_part).into_iter().flatten()) {
            jobs.push(ExpertJob { mlp, pairs: pairs.clone(), first_channel_row });
            first_channel_row += pairs.len();
        }
    }
    jobs
}

/// Returns this rank's parts of the layer's dense MLP or shared expert.
fn list_dense_parts<'a>(
    &LayerContext { shard, assignment, .. }: &LayerContext<'a>,
    layer_index: usize,
) -> Vec<&'a Mlp> {
    let standby_part =
        assignment.absent_node.map(|owner| &shard.weights.get_standby().layers[layer_index].dense[owner]);
    shard.weights.layers[layer_index].dense.iter().chain(standby_part.into_iter().flatten()).collect()
}

fn describe_gated_job<'a>(mlp: &'a Mlp, rows: &'a [u32], first_output_row: usize) -> GatedProjection<'a> {
    GatedProjection { gate: &mlp.gate, up: &mlp.up, rows, first_output_row }
}

fn describe_down_job<'a>(
    mlp: &'a Mlp,
    input_rows: &'a [u32],
    output_rows: &'a [u32],
    multipliers: &'a [f32],
) -> ReducedProjection<'a> {
    ReducedProjection {
        matrix: &mlp.down,
        slice_width: mlp.slice_width,
        input_rows,
        input_column: 0,
        output_rows,
        multipliers,
    }
}

impl MlpStage {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let ModelShard { config, share, .. } = shard;
        let list_channel_counts = |ffn_size: usize| -> Vec<_> {
            (0..share.rank_count).map(|owner| share.get_owner_channels(owner, ffn_size).len()).collect()
        };
        let create_buffer = |row_count: usize, ffn_sizes: &[usize]| {
            let width = ffn_sizes.iter().flat_map(|&ffn_size| list_channel_counts(ffn_size)).max().unwrap_or(0);
            let part_count = 1 + usize::from(share.has_standby_copies);
            Activations::new(part_count * row_count, width, shard.get_activation_forms())
        };
        let (active_count, expert_size) =
            config.experts.as_ref().map_or((0, 0), |experts| (experts.active_count, experts.ffn_size));
        let mut dense_sizes: Vec<_> =
            (0..config.layer_count).map(|layer_index| config.get_dense_ffn_size(layer_index)).collect();
        dense_sizes.dedup();
        Self {
            dense_channels: create_buffer(row_capacity, &dense_sizes),
            expert_channels: create_buffer(row_capacity * active_count, &[expert_size]),
            channel_rows: (0..(2 * row_capacity * active_count.max(1)) as u32).collect(),
            expert_channel_counts: list_channel_counts(expert_size),
            router_logits: Vec::new(),
            routes: Vec::new(),
            expert_batches: ExpertBatches::default(),
        }
    }

    /// Selects the experts of each row, if the layer has a router.
    pub fn route_rows(&mut self, context: &LayerContext, layer_index: usize, input: &StageInput) {
        let ModelShard { config, weights, kernels, .. } = context.shard;
        let (Some(config), Some(router)) = (&config.experts, &weights.layers[layer_index].router) else { return };
        let (pool, row_count) = (context.pool, input.rows.len());
        let ExpertConfig { expert_count, active_count, .. } = *config;
        self.router_logits.resize(row_count * expert_count, 0.0);
        self.routes.resize(row_count * active_count, Route::default());
        let get_job = |_| Projection { matrix: &router.matrix, rows: &input.rows, output_column: 0 };
        kernels.project(pool, &input.activations, 1, get_job, &mut self.router_logits, expert_count);
        let thread_row_count = row_count.div_ceil(pool.get_thread_count());
        let logit_parts = self.router_logits.chunks_mut(thread_row_count * expert_count);
        pool.run_with(
            logit_parts.zip(self.routes.chunks_mut(thread_row_count * active_count)),
            |_, (logits, routes)| {
                for (row_logits, row_routes) in logits.chunks_mut(expert_count).zip(routes.chunks_mut(active_count)) {
                    select_experts(*kernels, config, router.selection_bias.as_deref(), row_logits, row_routes);
                }
            },
        );
        let duration_ns = context.record_part(|times| &mut times.mlp_ns);
        context.timer.borrow_mut().times.router_ns += duration_ns;
    }

    /// Runs the dense MLP, and the experts that `route_rows` selected.
    pub fn compute_sums(
        &mut self,
        context: &LayerContext,
        layer_index: usize,
        input: &StageInput,
        output: StageOutput,
    ) {
        let StageOutput { sums, overflow_counts } = output;
        let LayerContext { shard, pool, .. } = *context;
        let (kernels, layer) = (shard.kernels, &shard.weights.layers[layer_index]);
        let (parts, row_count) = (list_dense_parts(context, layer_index), input.rows.len());
        if !parts.is_empty() {
            let get_job = |index: usize| describe_gated_job(parts[index], &input.rows, index * row_count);
            kernels.project_gated(pool, &input.activations, parts.len(), get_job, &mut self.dense_channels);
            let get_job = |index: usize| {
                let input_rows = &self.channel_rows[index * row_count..][..row_count];
                describe_down_job(parts[index], input_rows, &input.rows, &input.multipliers)
            };
            kernels.project_reduced(pool, &self.dense_channels, parts.len(), get_job, sums, overflow_counts);
        }
        if let (Some(config), Some(_)) = (&shard.config.experts, &layer.router) {
            self.expert_batches.group_routes(config, &self.routes, &input.multipliers);
            let jobs = list_expert_jobs(context, layer_index, &self.expert_batches, &self.expert_channel_counts);
            let matrices = jobs.iter().flat_map(|job| [&job.mlp.gate, &job.mlp.up, &job.mlp.down]);
            let byte_count: usize = matrices.map(|matrix| matrix.get_layout().get_byte_count()).sum();
            context.timer.borrow_mut().times.expert_byte_count += byte_count as u64;
            let ExpertBatches { rows, multipliers, .. } = &self.expert_batches;
            let get_job = |index: usize| {
                let ExpertJob { mlp, ref pairs, first_channel_row } = jobs[index];
                describe_gated_job(mlp, &rows[pairs.clone()], first_channel_row)
            };
            kernels.project_gated(pool, &input.activations, jobs.len(), get_job, &mut self.expert_channels);
            let get_job = |index: usize| {
                let ExpertJob { mlp, ref pairs, first_channel_row } = jobs[index];
                let input_rows = &self.channel_rows[first_channel_row..][..pairs.len()];
                describe_down_job(mlp, input_rows, &rows[pairs.clone()], &multipliers[pairs.clone()])
            };
            kernels.project_reduced(pool, &self.expert_channels, jobs.len(), get_job, sums, overflow_counts);
        }
        context.record_part(|times| &mut times.mlp_ns);
    }

    /// Visits the weights that `thread` reads in the layer whatever the routes, in order. It serves only the prefetcher.
    pub fn visit_weight_bytes(
        shard: &ModelShard,
        layer_index: usize,
        rows: &[u32],
        PoolThread { index, count }: PoolThread,
        mut visit: &mut dyn FnMut(&[u8]),
    ) {
        let (kernels, layer) = (shard.kernels, &shard.weights.layers[layer_index]);
        if let Some(router) = &layer.router {
            let get_job = |_| Projection { matrix: &router.matrix, rows, output_column: 0 };
            kernels.visit_projection_bytes(1, get_job, index, count, &mut visit);
        }
        if let Some(mlp) = &layer.dense {
            kernels.visit_gated_bytes(1, |_| describe_gated_job(mlp, rows, 0), index, count, &mut visit);
            kernels.visit_reduced_bytes(1, |_| describe_down_job(mlp, rows, rows, &[]), index, count, visit);
        }
    }
}
