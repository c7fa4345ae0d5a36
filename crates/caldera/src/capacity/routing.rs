//! How many distinct experts the rows of a step select.

use caldera_checkpoint::{ExpertConfig, list_router_gains};

/// Experts of similar popularity are treated as one class.
const MAX_CLASS_COUNT: usize = 64;

/// Rows route independently, on normal logits whose standard deviations are log-normal, as in a generated model.
pub struct RoutingModel {
    /// For each of the equal classes of experts, the probability that one row selects a given member.
    probabilities: Vec<f64>,
    expert_count: usize,
}

impl RoutingModel {
    pub fn new(&ExpertConfig { expert_count, active_count, .. }: &ExpertConfig, routing_skew: f32) -> Self {
        let gains = list_router_gains(expert_count.min(MAX_CLASS_COUNT), routing_skew, 0);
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
        Self { probabilities: list_probabilities(low), expert_count }
    }

    /// Returns the expected number of experts that at least one of `row_count` rows selects.
    pub fn count_selected_experts(&self, row_count: usize) -> f64 {
        let shares = self.probabilities.iter().map(|probability| 1.0 - libm::pow(1.0 - probability, row_count as f64));
        shares.sum::<f64>() / self.probabilities.len() as f64 * self.expert_count as f64
    }
}
