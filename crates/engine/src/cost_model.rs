//! Predicts the duration of a step from its load, with coefficients fitted to the measured steps.

use caldera_checkpoint::ModelConfig;
use caldera_model::cost::{LayerWork, MachineRates, ModelWork, ProjectionShare, RoutingModel, Work};

const FEATURE_COUNT: usize = 6;
/// The weight that the fit keeps per step, which gives it a memory of about 1,000 steps.
const FIT_DECAY: f64 = 0.999;
const FIT_SWEEP_COUNT: usize = 8;
const CORRECTION_SMOOTHING: f64 = 0.2;
/// The share of a step's error that `CostModel::slowdown` follows, and the share by which it returns toward 1.
const SLOWDOWN_SMOOTHING: f64 = 0.1;
const SLOWDOWN_DECAY: f64 = 0.002;
/// The errors of a fit with fewer steps are mostly its own, so the slowdown stays 1.
const MIN_SLOWDOWN_STEP_COUNT: u64 = 200;
/// A step that takes longer than this multiple of its prediction, such as one with a paused rank, is an outlier.
const OUTLIER_RATIO: f64 = 2.0;
/// Consecutive outliers beyond this count are no longer ignored: the fit starts again from them.
const MAX_OUTLIER_COUNT: u32 = 2;
/// The initial coefficients, as a multiple of their lower bounds.
const INITIAL_SLOWDOWN: f64 = 6.0;

#[derive(Clone, Copy, Default)]
pub struct StepLoad {
    pub row_count: usize,
    pub sampled_row_count: usize,
    /// Context tokens whose KV is read from memory.
    pub kv_token_count: usize,
    /// The sum of the context lengths of all rows.
    pub score_count: usize,
    pub has_prefill: bool,
}

impl StepLoad {
    /// Returns the load with `row_count` more rows that follow `context_length` tokens of one sequence.
    pub fn add_rows(mut self, context_length: usize, row_count: usize) -> Self {
        self.row_count += row_count;
        self.score_count += row_count * (context_length + row_count.div_ceil(2));
        self
    }

    pub fn add_sampled_row(mut self, context_length: usize) -> Self {
        self.sampled_row_count += 1;
        self.add_rows(context_length, 1)
    }

    pub fn add_kv_read(mut self, token_count: usize) -> Self {
        self.kv_token_count += token_count;
        self
    }

    pub fn add_prefill(mut self, context_length: usize, row_count: usize) -> Self {
        self.has_prefill = true;
        self.add_kv_read(context_length).add_rows(context_length, row_count)
    }
}

/// A non-negative least-squares fit of relative error, times a short-term correction for what a linear model misses.
pub struct CostModel {
    coefficients: [f64; FEATURE_COUNT],
    lower_bounds: [f64; FEATURE_COUNT],
    normal_matrix: [[f64; FEATURE_COUNT]; FEATURE_COUNT],
    normal_vector: [f64; FEATURE_COUNT],
    /// For steps without and with prefill.
    corrections: [f64; 2],
    /// The factor by which the machines are now slower than in the fit. Samples are divided by it, since the fit would
    /// attribute a change of their speed to the loads of the latest steps. See journal/served-step.md.
    slowdown: f64,
    fitted_step_count: u64,
    outlier_count: u32,
    /// `None` for a dense model.
    routing: Option<RoutingModel>,
}

/// Returns the matrix products of one row.
fn get_row_work(layer: &LayerWork) -> Work {
    let share = ProjectionShare { read_heads: 1.0, computed_heads: 1.0, kv_heads: 1.0, indexed_rows: 1.0 };
    let experts =
        layer.experts.into_iter().flat_map(|experts| std::iter::repeat_n(experts.expert, experts.active_count));
    layer.get_projection_work(share, 1, 1) + experts.chain(layer.dense).map(|mlp| mlp.matrices).sum()
}

/// Returns what one more token of a long context adds to one row.
fn get_context_work(layer: &LayerWork) -> Work {
    if layer.attended_token_limit.is_finite() { layer.indexing } else { layer.attention }
}

impl CostModel {
    /// `core_count` is the number of compute threads in the group.
    pub fn new(config: &ModelConfig, work: &ModelWork, core_count: usize) -> Self {
        let sum_layers = |get_work: fn(&LayerWork) -> Work| work.layers.iter().map(get_work).sum();
        let (row_work, context_work) = (sum_layers(get_row_work), sum_layers(get_context_work));
        let expert_work = sum_layers(|layer| layer.experts.map(|experts| experts.expert.matrices).unwrap_or_default());
        let rates = MachineRates::PEAK_THREAD.scale(core_count as f64);
        let lower_bounds = [
            rates.get_read_ns(row_work),
            rates.get_arithmetic_ns(row_work),
            rates.get_arithmetic_ns(work.output_head),
            rates.get_read_ns(context_work),
            rates.get_arithmetic_ns(context_work),
            rates.get_read_ns(expert_work) * config.experts.as_ref().map_or(0, |experts| experts.expert_count) as f64,
        ];
        let mut coefficients = lower_bounds.map(|bound| INITIAL_SLOWDOWN * bound);
        // Two collectives per layer, of about 50 us each.
        coefficients[0] += config.layer_count as f64 * 100e3;
        Self {
            coefficients,
            lower_bounds,
            normal_matrix: Default::default(),
            normal_vector: Default::default(),
            corrections: [1.0; 2],
            slowdown: 1.0,
            fitted_step_count: 0,
            // The initial coefficients are a guess, so the first step is never ignored.
            outlier_count: MAX_OUTLIER_COUNT,
            routing: config.experts.as_ref().map(|experts| RoutingModel::new(experts, 0.0)),
        }
    }

    fn compute_features(&self, load: &StepLoad) -> [f64; FEATURE_COUNT] {
        let touched_expert_share =
            self.routing.as_ref().map_or(0.0, |routing| routing.get_selected_fraction(load.row_count));
        let StepLoad { row_count, sampled_row_count, kv_token_count, score_count, .. } = *load;
        [
            1.0,
            row_count as f64,
            sampled_row_count as f64,
            kv_token_count as f64,
            score_count as f64,
            touched_expert_share,
        ]
    }

    pub fn predict_ns(&self, load: &StepLoad) -> f64 {
        let fitted_ns = compute_dot(&self.coefficients, &self.compute_features(load));
        self.slowdown * self.corrections[usize::from(load.has_prefill)] * fitted_ns
    }

    pub fn is_outlier(&self, load: &StepLoad, measured_ns: f64) -> bool {
        measured_ns > OUTLIER_RATIO * self.predict_ns(load)
    }

    pub fn record_step(&mut self, load: &StepLoad, measured_ns: f64) {
        let is_outlier = self.is_outlier(load, measured_ns);
        self.outlier_count = if is_outlier { self.outlier_count + 1 } else { 0 };
        if self.outlier_count > MAX_OUTLIER_COUNT {
            (self.normal_matrix, self.normal_vector, self.outlier_count) = Default::default();
            (self.corrections, self.slowdown, self.fitted_step_count) = ([1.0; 2], 1.0, 0);
        } else if is_outlier {
            let correction = &mut self.corrections[usize::from(load.has_prefill)];
            *correction *= 1.0 + CORRECTION_SMOOTHING;
            return;
        }
        let measured_ns = measured_ns.max(1.0) / self.slowdown;
        let features = self.compute_features(load).map(|feature| feature / measured_ns);
        for (row, feature) in features.iter().enumerate() {
            self.normal_vector[row] = FIT_DECAY * self.normal_vector[row] + feature;
            for (entry, other_feature) in self.normal_matrix[row].iter_mut().zip(features) {
                *entry = FIT_DECAY * *entry + feature * other_feature;
            }
        }
        for index in (0..FIT_SWEEP_COUNT).flat_map(|_| 0..FEATURE_COUNT) {
            let row = &self.normal_matrix[index];
            if row[index] > f64::MIN_POSITIVE {
                let change = (self.normal_vector[index] - compute_dot(row, &self.coefficients)) / row[index];
                self.coefficients[index] = (self.coefficients[index] + change).max(self.lower_bounds[index]);
            }
        }
        let mut error_ratio = 1.0 / compute_dot(&self.coefficients, &features);
        self.fitted_step_count += 1;
        if self.fitted_step_count >= MIN_SLOWDOWN_STEP_COUNT {
            let change = libm::pow(error_ratio.clamp(1.0 / OUTLIER_RATIO, OUTLIER_RATIO), SLOWDOWN_SMOOTHING)
                / libm::pow(self.slowdown, SLOWDOWN_DECAY);
            self.slowdown *= change;
            error_ratio /= change;
        }
        let correction = &mut self.corrections[usize::from(load.has_prefill)];
        *correction += CORRECTION_SMOOTHING * (error_ratio - *correction);
    }
}

fn compute_dot(left: &[f64; FEATURE_COUNT], right: &[f64; FEATURE_COUNT]) -> f64 {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}
