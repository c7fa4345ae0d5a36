//! The MLP stage: the router, and a dense MLP or shared expert, which is split across ranks by channel.

use std::ops::Range;

use caldera_checkpoint::ExpertConfig;
use caldera_kernels::{Activations, GatedProjection, Projection, ReducedProjection};

use super::routing::{Route, select_experts};
use super::{ALL_PANELS, LayerContext, PoolThread, StageInput, StageOutput};
use crate::{Mlp, ModelShard};

/// The driver selects the experts of this many rows sooner than a fork-join.
const MAX_SERIAL_SELECTION_ROW_COUNT: usize = 2;

pub struct MlpStage {
    dense_channels: Activations,
    /// Consecutive row indexes of `dense_channels`, from 0.
    channel_rows: Vec<u32>,
    router_logits: Vec<f32>,
    /// The active experts of each row. It is empty in a layer without a router.
    pub routes: Vec<Route>,
    /// For each row, whether it takes `Router::image_selection_bias`.
    pub image_flags: Vec<bool>,
}

/// Returns this rank's parts of the layer's dense MLP or shared expert.
fn list_dense_parts<'a>(
    &LayerContext { shard, assignment, .. }: &LayerContext<'a>,
    layer_index: usize,
) -> Vec<&'a Mlp> {
    let standby_parts = shard.share.list_standby_portions(&assignment).filter_map(|portion| {
        shard.weights.get_standby().layers[layer_index].dense[portion.copy_index][portion.primary].as_ref()
    });
    shard.weights.layers[layer_index].dense.iter().chain(standby_parts).collect()
}

/// Returns the width of each rank's part of an MLP.
pub fn list_channel_counts(shard: &ModelShard, ffn_size: usize) -> Vec<usize> {
    (0..shard.share.rank_count).map(|primary| shard.share.get_primary_channels(primary, ffn_size).len()).collect()
}

/// Returns a buffer for the channels of `row_count` rows of any rank's part of an MLP of one of `ffn_sizes`, and its
/// consecutive row indexes.
pub fn create_channel_buffer(shard: &ModelShard, row_count: usize, ffn_sizes: &[usize]) -> (Activations, Vec<u32>) {
    let width = ffn_sizes.iter().flat_map(|&ffn_size| list_channel_counts(shard, ffn_size)).max().unwrap_or(0);
    (Activations::new(row_count, width, shard.get_activation_forms()), (0..row_count as u32).collect())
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
        let config = &shard.config;
        let mut dense_sizes: Vec<_> =
            (0..config.layer_count).map(|layer_index| config.get_dense_ffn_size(layer_index)).collect();
        dense_sizes.dedup();
        // A rank may compute each of its copies for each absent node.
        let part_count = 1 + shard.share.count_standby_copies().pow(2);
        let (dense_channels, channel_rows) = create_channel_buffer(shard, part_count * row_capacity, &dense_sizes);
        Self { dense_channels, channel_rows, router_logits: Vec::new(), routes: Vec::new(), image_flags: Vec::new() }
    }

    /// Selects the experts of `rows` of `input`, if the layer has a router.
    pub fn route_rows(&mut self, context: &LayerContext, layer_index: usize, input: &StageInput, rows: Range<usize>) {
        let ModelShard { config, weights, kernels, .. } = context.shard;
        let (Some(config), Some(router)) = (&config.experts, &weights.layers[layer_index].router) else {
            self.routes.clear();
            return;
        };
        let (pool, row_count) = (context.pool, input.rows.len());
        let ExpertConfig { expert_count, active_count, .. } = *config;
        self.router_logits.resize(row_count * expert_count, 0.0);
        self.routes.resize(row_count * active_count, Route::default());
        let get_job = |_| Projection { matrix: &router.matrix, rows: &input.rows[rows.clone()], output_column: 0 };
        kernels.project(pool, &input.activations, 1, get_job, &mut self.router_logits, expert_count);
        let thread_row_count = rows.len().div_ceil(pool.get_thread_count()).max(1);
        let logits = &mut self.router_logits[rows.start * expert_count..rows.end * expert_count];
        let routes = &mut self.routes[rows.start * active_count..rows.end * active_count];
        let select_rows = |first_row: usize, logits: &mut [f32], routes: &mut [Route]| {
            let rows = logits.chunks_mut(expert_count).zip(routes.chunks_mut(active_count));
            for ((row_logits, row_routes), &is_image) in rows.zip(&self.image_flags[first_row..]) {
                let bias =
                    router.image_selection_bias.as_deref().filter(|_| is_image).or(router.selection_bias.as_deref());
                select_experts(*kernels, config, bias, row_logits, row_routes);
            }
        };
        if rows.len() <= MAX_SERIAL_SELECTION_ROW_COUNT {
            select_rows(rows.start, logits, routes);
        } else {
            let parts = logits
                .chunks_mut(thread_row_count * expert_count)
                .zip(routes.chunks_mut(thread_row_count * active_count));
            pool.run_with(parts, |index, (logits, routes)| {
                select_rows(rows.start + index * thread_row_count, logits, routes)
            });
        }
        let duration_ns = context.record_part(|times| &mut times.mlp_ns);
        context.timer.borrow_mut().times.router_ns += duration_ns;
    }

    /// Runs the dense MLP or the shared expert on `rows`, if this rank has a part of one.
    pub fn run_dense(
        &mut self,
        context: &LayerContext,
        layer_index: usize,
        input: &StageInput,
        rows: Range<usize>,
        output: StageOutput,
    ) {
        let LayerContext { shard, pool, .. } = *context;
        let (parts, row_count) = (list_dense_parts(context, layer_index), rows.len());
        let (multipliers, rows) = (&input.multipliers[rows.clone()], &input.rows[rows]);
        let get_job = |index: usize| describe_gated_job(parts[index], rows, index * row_count);
        let (jobs, gate_limit) = ((parts.len(), get_job), shard.config.gate_limit);
        shard.kernels.project_cached_gated(pool, &input.activations, jobs, 0, gate_limit, &mut self.dense_channels);
        let get_job = |index: usize| {
            let input_rows = &self.channel_rows[index * row_count..][..row_count];
            describe_down_job(parts[index], input_rows, rows, multipliers)
        };
        output.add_products(context, &self.dense_channels, (parts.len(), get_job), ALL_PANELS);
        context.record_part(|times| &mut times.mlp_ns);
    }

    /// Visits the weights that `thread` reads in the layer whatever the routes, in order. It serves only the prefetcher.
    pub fn visit_weight_bytes(
        shard: &ModelShard,
        layer_index: usize,
        (router_rows, rows): (&[u32], &[u32]),
        PoolThread { index, count }: PoolThread,
        mut visit: &mut dyn FnMut(&[u8]),
    ) {
        let (kernels, layer) = (shard.kernels, &shard.weights.layers[layer_index]);
        if let Some(router) = &layer.router {
            let get_job = |_| Projection { matrix: &router.matrix, rows: router_rows, output_column: 0 };
            kernels.visit_projection_bytes(1, get_job, index, count, &mut visit);
        }
        if let Some(mlp) = &layer.dense {
            kernels.visit_gated_bytes(1, |_| describe_gated_job(mlp, rows, 0), index, count, &mut visit);
            kernels.visit_reduced_bytes(1, |_| describe_down_job(mlp, rows, rows, &[]), index, count, visit);
        }
    }
}
