//! How many distinct experts the rows of a step select.

use caldera_checkpoint::{ExpertConfig, list_router_gains};

/// Experts of similar popularity are treated as one class.
const MAX_CLASS_COUNT: usize = 64;
/// Each decode step asks for many row counts, so the results up to this one are computed once.
const MAX_CACHED_ROW_COUNT: usize = 256;

fn compute_selected_fraction(probabilities: &[f64], row_count: usize) -> f64 {
    let fractions = probabilities.iter().map(|probability| 1.0 - libm::pow(1.0 - probability, row_count as f64));
    fractions.sum::<f64>() / probabilities.len() as f64
}

/// Rows route independently, on normal logits whose standard deviations are log-normal, as in a generated model.
pub struct RoutingModel {
    /// For each of the equal classes of experts, the probability that one row selects a given member.
    probabilities: Vec<f64>,
    /// By row count.
    selected_fractions: Vec<f64>,
    expert_count: usize,
}

impl RoutingModel {
    pub fn new(&ExpertConfig { expert_count, active_count, .. }: &ExpertConfig, routing_skew: f32) -> Self {
        let class_count = if routing_skew == 0.0 { 1 } else { expert_count.min(MAX_CLASS_COUNT) };
        let gains = list_router_gains(class_count, routing_skew, 0);
        let list_probabilities = |threshold: f64| -> Vec<f64> {
            gains.iter().map(|&gain| libm::erfc(threshold / f64::from(gain)) / 2.0).collect()
        };
        // Bisects for the logit that `active_count` experts exceed on average.
        let (mut low, mut high) = (-1e6, 1e6);
        for _ in 0..64 {
            let middle = f64::midpoint(low, high);
            let mean_probability = list_probabilities(middle).iter().sum::<f64>() / gains.len() as f64;
            if mean_probability * expert_count as f64 > active_count as f64 { low = middle } else { high = middle }
        }
        let probabilities = list_probabilities(low);
        let fractions =
            (0..=MAX_CACHED_ROW_COUNT).map(|row_count| compute_selected_fraction(&probabilities, row_count));
        Self { selected_fractions: fractions.collect(), probabilities, expert_count }
    }

    /// Returns the expected fraction of the experts that at least one of `row_count` rows selects.
    pub fn get_selected_fraction(&self, row_count: usize) -> f64 {
        self.selected_fractions
            .get(row_count)
            .copied()
            .unwrap_or_else(|| compute_selected_fraction(&self.probabilities, row_count))
    }

    pub fn count_selected_experts(&self, row_count: usize) -> f64 {
        self.get_selected_fraction(row_count) * self.expert_count as f64
    }
}
