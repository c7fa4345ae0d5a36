//! Decides how many drafts the models propose for the next step. All nodes draft at once, so the whole group pays for a
//! pass that any sequence needs. See journal/drafts.md.

use super::calibration::RateDistribution;
use super::{DraftPrices, MAX_MODEL_DRAFT_COUNT};

/// Chains of about equal probability are merged into one of this many buckets.
const BUCKET_COUNT: usize = 16;

/// What further drafts of one sequence may gain.
pub struct DraftForecast {
    prices: DraftPrices,
    rates: RateDistribution,
    /// The least probability of a chain whose next draft pays for its row and for its share of a pass.
    pub min_probability: f64,
    /// The chains that continue, each as (frequency, probability that all its drafts are accepted).
    chains: Vec<(f64, f64)>,
}

impl DraftForecast {
    /// `pass_share_ns` is the sequence's share of a pass. `frequency` is the probability that it needs a first draft.
    pub fn new(prices: DraftPrices, rates: RateDistribution, pass_share_ns: f64, frequency: f64) -> Self {
        // Each rate is weighted by itself too, because the likely drafts are the ones that are verified and continued.
        let sum_powers =
            |exponent| rates.iter().map(|&(frequency, rate)| frequency * libm::pow(rate, exponent)).sum::<f64>();
        let min_probability = (prices.row_ns + pass_share_ns) / (prices.token_ns * sum_powers(2.0) / sum_powers(1.0));
        Self { prices, rates, min_probability, chains: vec![(frequency, 1.0)] }
    }

    /// Adds a draft to each chain, and returns the expected gain of verifying those that pay for their row.
    fn extend_chains(&mut self) -> f64 {
        let (mut gain_ns, mut buckets) = (0.0, [(0.0, 0.0); BUCKET_COUNT]);
        for (chain_frequency, chain_probability) in self.chains.drain(..) {
            for (rate_frequency, rate) in self.rates {
                let (frequency, probability) = (chain_frequency * rate_frequency, chain_probability * rate);
                gain_ns += frequency * (probability * self.prices.token_ns - self.prices.row_ns).max(0.0);
                if probability >= self.min_probability {
                    let bucket = &mut buckets[(probability * (BUCKET_COUNT - 1) as f64) as usize];
                    *bucket = (bucket.0 + frequency, bucket.1 + frequency * probability);
                }
            }
        }
        let buckets = buckets.into_iter().filter(|&(frequency, _)| frequency > 0.0);
        self.chains.extend(buckets.map(|(frequency, sum)| (frequency, sum / frequency)));
        gain_ns
    }
}

/// Returns the most drafts that a model should propose, if each of them costs the group `pass_ns`.
pub fn choose_draft_count(forecasts: &mut [DraftForecast], pass_ns: f64) -> usize {
    let is_profitable = |_: &usize| {
        let get_end_probability =
            |forecast: &DraftForecast| 1.0 - forecast.chains.iter().map(|&(frequency, _)| frequency).sum::<f64>();
        let pass_probability = 1.0 - forecasts.iter().map(get_end_probability).product::<f64>();
        forecasts.iter_mut().map(DraftForecast::extend_chains).sum::<f64>() > pass_probability * pass_ns
    };
    (0..MAX_MODEL_DRAFT_COUNT).take_while(is_profitable).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A token is worth 10 ns, and a row costs 2. Half of the drafts have each of `rates`.
    fn count_drafts(sequence_count: usize, rates: [f64; 2], pass_ns: f64, frequency: f64) -> usize {
        let (prices, rates) =
            (DraftPrices { token_ns: 10.0, row_ns: 2.0 }, std::array::from_fn(|bin| (0.125, rates[bin % 2])));
        let create_forecast = |_| DraftForecast::new(prices, rates, pass_ns / sequence_count as f64, frequency);
        choose_draft_count(&mut (0..sequence_count).map(create_forecast).collect::<Vec<_>>(), pass_ns)
    }

    #[test]
    fn a_model_drafts_only_as_deep_as_its_passes_pay() {
        // The first three drafts of a sequence gain 4, 1.6 and 0.16 ns.
        assert_eq!([0.1, 1.0, 4.0, 9.0].map(|pass_ns| count_drafts(2, [0.6; 2], pass_ns, 1.0)), [3, 2, 1, 0]);
    }

    #[test]
    fn one_sequence_continues_its_likely_chains_but_many_do_not_wait_for_a_few() {
        assert_eq!(count_drafts(1, [0.98, 0.1], 1.5, 1.0), MAX_MODEL_DRAFT_COUNT);
        assert_eq!(count_drafts(16, [0.98, 0.1], 16.0 * 1.5, 1.0), 2);
    }

    #[test]
    fn sequences_that_follow_prompt_lookup_do_not_pay_for_a_pass() {
        assert_eq!([1.0, 0.2].map(|frequency| count_drafts(16, [0.6; 2], 30.0, frequency)), [1, 0]);
    }
}
