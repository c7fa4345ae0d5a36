//! The MLP stage: a dense MLP or shared expert, and the routed experts. Each is split across ranks by channel.

use std::ops::Range;

use caldera_checkpoint::ExpertConfig;
use caldera_kernels::{Activations, GatedProjection, Projection, ReducedProjection};

use super::routing::{ExpertBatches, Route, select_experts};
use super::{LayerContext, PoolThread, StageInput, StageOutput};
use crate::{Mlp, ModelShard};

pub struct MlpStage {
    dense_channels: Activations,
    /// One row for each (row, expert) pair.
    expert_channels: Activations,
    /// `0..pair_capacity`.
    pair_indexes: Vec<u32>,
    router_logits: Vec<f32>,
    routes: Vec<Route>,
    expert_batches: ExpertBatches,
}

/// The part of one expert that this rank computes for the rows that selected it.
struct ExpertJob<'a> {
    mlp: &'a Mlp,
    /// Indexes into `ExpertBatches`, which are also the job's rows in `expert_channels`.
    pairs: Range<usize>,
}

/// Decides which expert weights this rank computes. The jobs of all ranks cover each slice of each batch once.
fn list_expert_jobs<'a>(shard: &'a ModelShard, layer_index: usize, batches: &ExpertBatches) -> Vec<ExpertJob<'a>> {
    let experts = &shard.weights.layers[layer_index].experts;
    let create_job = |(expert_index, pairs): &(usize, Range<usize>)| {
        Some(ExpertJob { mlp: experts.get(*expert_index)?, pairs: pairs.clone() })
    };
    batches.batches.iter().filter_map(create_job).collect()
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
        let (layers, forms) = (&shard.weights.layers, shard.get_activation_forms());
        let get_width = |mlp: &Mlp| mlp.gate.get_layout().output_count;
        let dense_width = layers.iter().flat_map(|layer| &layer.dense).map(get_width).max().unwrap_or(0);
        let expert_width = layers.iter().flat_map(|layer| layer.experts.first()).map(get_width).max().unwrap_or(0);
        let pair_capacity = row_capacity * shard.config.experts.as_ref().map_or(0, |experts| experts.active_count);
        Self {
            dense_channels: Activations::new(row_capacity, dense_width, forms),
            expert_channels: Activations::new(pair_capacity, expert_width, forms),
            pair_indexes: (0..pair_capacity as u32).collect(),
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
        if let Some(mlp) = &layer.dense {
            let get_job = |_| describe_gated_job(mlp, &input.rows, 0);
            kernels.project_gated(pool, &input.activations, 1, get_job, &mut self.dense_channels);
            let get_job = |_| describe_down_job(mlp, &input.rows, &input.rows, &input.multipliers);
            kernels.project_reduced(pool, &self.dense_channels, 1, get_job, sums, overflow_counts);
        }
        if let (Some(config), Some(_)) = (&shard.config.experts, &layer.router) {
            self.expert_batches.group_routes(config, &self.routes, &input.multipliers);
            let jobs = list_expert_jobs(shard, layer_index, &self.expert_batches);
            let matrices = jobs.iter().flat_map(|job| [&job.mlp.gate, &job.mlp.up, &job.mlp.down]);
            let byte_count: usize = matrices.map(|matrix| matrix.get_layout().get_byte_count()).sum();
            context.timer.borrow_mut().times.expert_byte_count += byte_count as u64;
            let ExpertBatches { rows, multipliers, .. } = &self.expert_batches;
            let get_job = |index: usize| {
                let ExpertJob { mlp, ref pairs } = jobs[index];
                describe_gated_job(mlp, &rows[pairs.clone()], pairs.start)
            };
            kernels.project_gated(pool, &input.activations, jobs.len(), get_job, &mut self.expert_channels);
            let get_job = |index: usize| {
                let ExpertJob { mlp, ref pairs } = jobs[index];
                let input_rows = &self.pair_indexes[pairs.clone()];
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
