//! The value of each sequence's tokens. It steers drafts to the sequence whose mean rate would end lowest.
//! See journal/drafts.md.

/// A weight is the projected time per token to this power.
const WEIGHT_EXPONENT: f64 = 16.0;
/// Relative to the slowest sequence. It leaves a fast one its likely drafts, such as those of an editing task.
const MIN_WEIGHT: f64 = 0.2;
/// The sums cover about the last 500 tokens.
const RATE_DECAY: f64 = 0.998;
/// The projection adds the tokens that a sequence may still generate, within these bounds.
const MIN_PROJECTED_COUNT: usize = 8;
const MAX_PROJECTED_COUNT: usize = 256;
/// Their time, relative to the mean so far. It is below 1 because a young sequence has more steps left to catch up in.
const PROJECTED_TIME_RATIO: f64 = 0.9;

/// Decaying sums over the steps of one sequence since its first token.
#[derive(Clone, Copy, Default)]
pub struct RateHistory {
    token_count: f64,
    elapsed_ns: f64,
}

impl RateHistory {
    pub fn record_step(&mut self, token_count: usize, elapsed_ns: u64) {
        let decay = libm::pow(RATE_DECAY, token_count as f64);
        self.token_count = decay * self.token_count + token_count as f64;
        self.elapsed_ns = decay * self.elapsed_ns + elapsed_ns as f64;
    }
}

/// Returns a weight of at most 1 for each of `sequences`, which are (history, tokens left until the output limit).
pub fn compute_weights(sequences: &[(RateHistory, usize)]) -> Vec<f64> {
    let sum_histories =
        |select: fn(&RateHistory) -> f64| 1.0 + sequences.iter().map(|(history, _)| select(history)).sum::<f64>();
    let mean_token_ns = sum_histories(|history| history.elapsed_ns) / sum_histories(|history| history.token_count);
    let project_token_ns = |&(history, remaining_count): &(RateHistory, usize)| {
        let projected_count = remaining_count.clamp(MIN_PROJECTED_COUNT, MAX_PROJECTED_COUNT) as f64;
        (history.elapsed_ns + projected_count * PROJECTED_TIME_RATIO * mean_token_ns)
            / (history.token_count + projected_count)
    };
    let max_token_ns = sequences.iter().map(project_token_ns).fold(0.0, f64::max);
    let get_weight = |token_ns: f64| libm::pow(token_ns / max_token_ns, WEIGHT_EXPONENT).max(MIN_WEIGHT);
    sequences.iter().map(project_token_ns).map(get_weight).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a sequence that has run for 5 s.
    fn create_sequence(token_count: usize, remaining_count: usize) -> (RateHistory, usize) {
        let mut history = RateHistory::default();
        history.record_step(token_count, 5_000_000_000);
        (history, remaining_count)
    }

    #[test]
    fn a_deficit_of_a_tenth_halves_the_weights_of_the_others() {
        let weights =
            compute_weights(&[create_sequence(90, 150), create_sequence(100, 150), create_sequence(400, 150)]);
        assert!(weights[0] == 1.0 && (0.45..0.6).contains(&weights[1]) && weights[2] == MIN_WEIGHT, "{weights:?}");
    }

    #[test]
    fn a_deficit_weighs_more_near_the_output_limit() {
        let weights = compute_weights(&[create_sequence(90, 20), create_sequence(90, 5000), create_sequence(100, 150)]);
        assert!(weights[0] > 2.0 * weights[1], "{weights:?}");
        assert_eq!(compute_weights(&[(RateHistory::default(), 0); 2]), [1.0; 2]);
    }
}
