//! The MLP stage: a dense MLP or shared expert, and the routed experts. Each is split across ranks by channel.

use caldera_checkpoint::ExpertConfig;
use caldera_kernels::{Activations, GatedProjection, Projection, ReducedProjection};

use super::ModelShard;
use super::routing::{ExpertBatches, Route, select_experts};
use super::row_group::{GroupContext, StageInput, StageOutput};
use crate::{LayerWeights, Mlp, Router};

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

pub fn describe_gated_job<'a>(mlp: &'a Mlp, rows: &'a [u32], first_output_row: usize) -> GatedProjection<'a> {
    GatedProjection { gate: &mlp.gate, up: &mlp.up, rows, first_output_row }
}

pub fn describe_down_job<'a>(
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

    pub fn run(&mut self, context: &mut GroupContext, layer: &LayerWeights, input: &StageInput, output: StageOutput) {
        let StageOutput { sums, overflow_counts } = output;
        let (kernels, pool) = (context.shard.kernels, context.pool);
        if let Some(mlp) = &layer.dense {
            let get_job = |_| describe_gated_job(mlp, &input.rows, 0);
            kernels.project_gated(pool, &input.activations, 1, get_job, &mut self.dense_channels);
            let get_job = |_| describe_down_job(mlp, &input.rows, &input.rows, &input.multipliers);
            kernels.project_reduced(pool, &self.dense_channels, 1, get_job, sums, overflow_counts);
        }
        if let (Some(config), Some(router), false) =
            (&context.shard.config.experts, &layer.router, layer.experts.is_empty())
        {
            self.route_rows(context, config, router, input);
            let ExpertBatches { batches, rows, multipliers, .. } = &self.expert_batches;
            let get_job = |index: usize| {
                let (expert_index, pairs) = batches[index].clone();
                describe_gated_job(&layer.experts[expert_index], &rows[pairs.clone()], pairs.start)
            };
            kernels.project_gated(pool, &input.activations, batches.len(), get_job, &mut self.expert_channels);
            let get_job = |index: usize| {
                let (expert_index, pairs) = batches[index].clone();
                let input_rows = &self.pair_indexes[pairs.clone()];
                describe_down_job(&layer.experts[expert_index], input_rows, &rows[pairs.clone()], &multipliers[pairs])
            };
            kernels.project_reduced(pool, &self.expert_channels, batches.len(), get_job, sums, overflow_counts);
        }
        context.timer.record_part(|times| &mut times.mlp_ns);
    }

    fn route_rows(&mut self, context: &GroupContext, config: &ExpertConfig, router: &Router, input: &StageInput) {
        let (kernels, pool, row_count) = (context.shard.kernels, context.pool, input.rows.len());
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
                    select_experts(kernels, config, router.selection_bias.as_deref(), row_logits, row_routes);
                }
            },
        );
        self.expert_batches.group_routes(config, &self.routes, &input.multipliers);
    }
}
