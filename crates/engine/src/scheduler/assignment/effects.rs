//! Estimates from measured steps how each `Variant` changes a step's duration.
//!
//! The logarithm of a duration is a linear function of the step's features, whose coefficients a Kalman filter tracks. One
//! of them is the level, which absorbs the changing speed of the machines. So the others come from nearby steps that differ
//! in their variants, and one step informs about all of its variants at once.

use super::choices::{VARIANT_COUNT, Variant, VariantSet};

/// The blocks of coefficients with an entry for each variant: its effect, the change of that with the row count, and the
/// change of it in subgroups.
const EFFECTS: usize = 0;
const ROW_SLOPES: usize = VARIANT_COUNT;
const SUBGROUP_EFFECTS: usize = 2 * VARIANT_COUNT;
/// `Variant::Subgroups` needs no entry in that block.
const IMBALANCE: usize = SUBGROUP_EFFECTS + Variant::Subgroups as usize;
const ROWS: usize = 3 * VARIANT_COUNT;
const CONTEXT: usize = ROWS + 1;
const LEVEL: usize = ROWS + 2;
const FEATURE_COUNT: usize = LEVEL + 1;

/// Without measurements, the coefficients return to their priors with this time constant, so a variant is tried again.
const MEMORY_NS: f64 = 1200e9;
/// The variance by which the level changes between two steps, relative to that of one measurement.
const LEVEL_VARIANCE_RATIO: f64 = 0.1;
const INITIAL_NOISE_VARIANCE: f64 = 0.01;
const MIN_NOISE_VARIANCE: f64 = 1e-4;
const NOISE_SMOOTHING: f64 = 0.05;
/// A step counts as at most this many standard deviations from its prediction, since a pause is not its variants' effect.
const MAX_ERROR_RATIO: f64 = 3.0;

/// What a step's duration depends on, besides its variants. Each field is a logarithm.
#[derive(Clone, Copy, Default)]
pub struct StepShape {
    /// Relative to a typical row count.
    pub rows: f64,
    /// Of the work of attention, relative to a typical amount.
    pub context: f64,
    /// Of the slower subgroup's predicted time, relative to the mean of both.
    pub imbalance: f64,
}

pub type Features = [f64; FEATURE_COUNT];

pub const NO_FEATURES: Features = [0.0; FEATURE_COUNT];

pub fn compute_features(shape: StepShape, variants: VariantSet) -> Features {
    let (mut features, in_subgroups) = (NO_FEATURES, f64::from(variants.contains(Variant::Subgroups)));
    for index in variants.iter().map(|variant| variant as usize) {
        (features[EFFECTS + index], features[ROW_SLOPES + index]) = (1.0, shape.rows);
        features[SUBGROUP_EFFECTS + index] = in_subgroups;
    }
    features[IMBALANCE] = in_subgroups * shape.imbalance;
    (features[ROWS], features[CONTEXT], features[LEVEL]) = (shape.rows, shape.context, 1.0);
    features
}

/// Returns the features of a step with `variants`, less those of one with `baseline`.
pub fn compute_difference(shape: StepShape, variants: VariantSet, baseline: VariantSet) -> Features {
    let [left, right] = [variants, baseline].map(|variants| compute_features(shape, variants));
    std::array::from_fn(|index| left[index] - right[index])
}

fn compute_dot_product(left: &Features, right: &Features) -> f64 {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

/// Returns the means and the standard deviations of the coefficients.
fn list_priors() -> [Features; 2] {
    let [mut means, mut deviations] = [NO_FEATURES; 2];
    for variant in Variant::list_all() {
        let (index, (mean, deviation)) = (variant as usize, variant.get_prior());
        (means[EFFECTS + index], deviations[EFFECTS + index]) = (mean, deviation);
        (deviations[ROW_SLOPES + index], deviations[SUBGROUP_EFFECTS + index]) = (0.4 * deviation, 0.5 * deviation);
    }
    for (index, mean, deviation) in [(IMBALANCE, 0.7, 0.2), (ROWS, 0.5, 0.3), (CONTEXT, 0.1, 0.2), (LEVEL, 0.0, 1.0)] {
        (means[index], deviations[index]) = (mean, deviation);
    }
    [means, deviations]
}

pub struct EffectModel {
    means: Features,
    covariances: [Features; FEATURE_COUNT],
    noise_variance: f64,
    /// The first duration, which is the unit of all.
    unit_ns: Option<f64>,
}

impl Default for EffectModel {
    fn default() -> Self {
        let ([means, deviations], mut covariances) = (list_priors(), [NO_FEATURES; FEATURE_COUNT]);
        (0..FEATURE_COUNT).for_each(|index| covariances[index][index] = deviations[index] * deviations[index]);
        Self { means, covariances, noise_variance: INITIAL_NOISE_VARIANCE, unit_ns: None }
    }
}

impl EffectModel {
    pub fn predict_mean(&self, features: &Features) -> f64 {
        compute_dot_product(&self.means, features)
    }

    /// Returns the standard deviation of `predict_mean`.
    pub fn predict_deviation(&self, features: &Features) -> f64 {
        let rows = features.iter().zip(&self.covariances).filter(|&(&feature, _)| feature != 0.0);
        rows.map(|(feature, row)| feature * compute_dot_product(row, features)).sum::<f64>().max(0.0).sqrt()
    }

    pub fn record_step(&mut self, features: &Features, duration_ns: f64) {
        self.advance_time(duration_ns);
        let sample = libm::log(duration_ns / *self.unit_ns.get_or_insert(duration_ns));
        let projection = self.covariances.each_ref().map(|row| compute_dot_product(row, features));
        let variance = compute_dot_product(&projection, features) + self.noise_variance;
        let max_error = MAX_ERROR_RATIO * variance.sqrt();
        let error = (sample - self.predict_mean(features)).clamp(-max_error, max_error);
        for ((mean, row), factor) in self.means.iter_mut().zip(&mut self.covariances).zip(projection) {
            *mean += factor / variance * error;
            row.iter_mut().zip(projection).for_each(|(covariance, other)| *covariance -= factor * other / variance);
        }
        let noise_ratio = 1.0 + NOISE_SMOOTHING * (error * error / variance - 1.0);
        self.noise_variance = (self.noise_variance * noise_ratio).max(MIN_NOISE_VARIANCE);
    }

    fn advance_time(&mut self, duration_ns: f64) {
        let ([prior_means, prior_deviations], retention) = (list_priors(), MEMORY_NS / (MEMORY_NS + duration_ns));
        let get_retention = |index| if index == LEVEL { 1.0 } else { retention };
        for (index, row) in self.covariances.iter_mut().enumerate() {
            let (retention, deviation) = (get_retention(index), prior_deviations[index]);
            self.means[index] += (1.0 - retention) * (prior_means[index] - self.means[index]);
            (0..).zip(&mut *row).for_each(|(other, covariance)| *covariance *= retention * get_retention(other));
            row[index] += (1.0 - retention * retention) * deviation * deviation;
        }
        self.covariances[LEVEL][LEVEL] += LEVEL_VARIANCE_RATIO * self.noise_variance;
    }
}
