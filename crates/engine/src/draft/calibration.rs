//! Turns a model's confidence in a draft into the measured rate at which such drafts are accepted.

use super::{Draft, Drafter};
use crate::protocol::{AcceptanceRates, CONFIDENCE_BIN_COUNT, get_confidence_bin};

/// The acceptance rates of a greedy request before any measurement.
const INITIAL_RATES: [f32; CONFIDENCE_BIN_COUNT] = [0.25, 0.4, 0.55, 0.65, 0.8, 0.88, 0.92, 0.95];
/// The temperature at which each class after the first starts, and each class's multiple of `INITIAL_RATES`.
const CLASS_STARTS: [f32; 2] = [0.3, 0.85];
const CLASS_FACTORS: [f32; 3] = [1.0, 0.92, 0.8];
/// The number of measurements that an initial rate is worth.
const INITIAL_SAMPLE_COUNT: f32 = 6.0;
/// The weight that a class's measurements keep for each new one, which gives it a memory of about 2,000 drafts.
const CLASS_DECAY: f32 = 0.9995;
/// The same for one sequence's deviation from its class, and the measurements that a deviation of 0 is worth.
const SEQUENCE_DECAY: f32 = 0.995;
const SEQUENCE_PRIOR_COUNT: f32 = 60.0;

fn get_class(temperature: f32) -> usize {
    CLASS_STARTS.partition_point(|&start| start <= temperature)
}

/// (frequency, acceptance rate) of each bin of confidence.
pub type RateDistribution = [(f64, f64); CONFIDENCE_BIN_COUNT];

#[derive(Clone, Copy, Default)]
struct BinCounts {
    scored_count: f32,
    accepted_count: f32,
}

/// The measurements of all sequences, by class of temperature and bin of confidence.
#[derive(Default)]
pub struct Calibration {
    counts: [[BinCounts; CONFIDENCE_BIN_COUNT]; CLASS_FACTORS.len()],
}

impl Calibration {
    fn get_rate(&self, class: usize, bin: usize) -> f32 {
        let BinCounts { scored_count, accepted_count } = self.counts[class][bin];
        let initial_rate = CLASS_FACTORS[class] * INITIAL_RATES[bin];
        (accepted_count + INITIAL_SAMPLE_COUNT * initial_rate) / (scored_count + INITIAL_SAMPLE_COUNT)
    }

    fn record_draft(&mut self, class: usize, bin: usize, is_accepted: bool) {
        for counts in &mut self.counts[class] {
            counts.scored_count *= CLASS_DECAY;
            counts.accepted_count *= CLASS_DECAY;
        }
        self.counts[class][bin].scored_count += 1.0;
        self.counts[class][bin].accepted_count += f32::from(is_accepted);
    }
}

/// The drafts that a draft model or an MTP layer last proposed for one sequence.
pub struct ModelChain {
    class: usize,
    /// Each with its bin of confidence.
    drafts: Vec<(Draft, usize)>,
    /// The leading drafts that the sequence has continued with.
    accepted_count: usize,
    is_rejected: bool,
    /// Decaying sums over the scored drafts: of the outcome minus the class's rate, and of 1.
    deviation_sum: f32,
    scored_count: f32,
}

impl ModelChain {
    pub fn new(temperature: f32) -> Self {
        let (class, drafts) = (get_class(temperature), Vec::new());
        Self { class, drafts, accepted_count: 0, is_rejected: false, deviation_sum: 0.0, scored_count: 0.0 }
    }

    pub fn get_acceptance_rates(&self, calibration: &Calibration) -> AcceptanceRates {
        let deviation = self.deviation_sum / (self.scored_count + SEQUENCE_PRIOR_COUNT);
        AcceptanceRates(std::array::from_fn(|bin| {
            (calibration.get_rate(self.class, bin) + deviation).clamp(0.01, 0.99)
        }))
    }

    /// Returns the acceptance rates of a draft that is still to be proposed.
    pub fn predict_rates(&self, calibration: &Calibration) -> RateDistribution {
        let AcceptanceRates(rates) = self.get_acceptance_rates(calibration);
        let counts = calibration.counts[self.class].map(|counts| counts.scored_count + 1.0);
        std::array::from_fn(|bin| ((counts[bin] / counts.iter().sum::<f32>()).into(), rates[bin].into()))
    }

    /// Adds the scored drafts to `calibration`, and continues with `proposed`, which are (token ID, confidence).
    pub fn replace_drafts(&mut self, proposed: &[(u32, f32)], calibration: &mut Calibration) {
        for (index, &(_, bin)) in self.drafts[..self.accepted_count + usize::from(self.is_rejected)].iter().enumerate()
        {
            let is_accepted = index < self.accepted_count;
            let deviation = f32::from(is_accepted) - calibration.get_rate(self.class, bin);
            self.deviation_sum = SEQUENCE_DECAY * self.deviation_sum + deviation;
            self.scored_count = SEQUENCE_DECAY * self.scored_count + 1.0;
            calibration.record_draft(self.class, bin, is_accepted);
        }
        let rates = self.get_acceptance_rates(calibration);
        let calibrate = |&(token_id, confidence)| {
            (Draft { token_id, probability: rates.get_rate(confidence) }, get_confidence_bin(confidence))
        };
        (self.drafts, self.accepted_count, self.is_rejected) = (proposed.iter().map(calibrate).collect(), 0, false);
    }
}

impl Drafter for ModelChain {
    fn observe_token(&mut self, token_ids: &[u32]) {
        if let Some((draft, _)) = self.drafts.get(self.accepted_count).filter(|_| !self.is_rejected) {
            self.is_rejected = token_ids.last() != Some(&draft.token_id);
            self.accepted_count += usize::from(!self.is_rejected);
        }
    }

    fn list_drafts(&self, _token_ids: &[u32]) -> Vec<Draft> {
        self.drafts[self.accepted_count..].iter().filter(|_| !self.is_rejected).map(|&(draft, _)| draft).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Proposes one draft with `confidence`, 300 times, of which `accepted_count` in 10 are right.
    fn score_drafts(chain: &mut ModelChain, calibration: &mut Calibration, confidence: f32, accepted_count: u32) {
        for index in 0..300 {
            chain.replace_drafts(&[(7, confidence), (8, confidence)], calibration);
            chain.observe_token(&[if index % 10 < accepted_count { 7 } else { 9 }]);
        }
    }

    #[test]
    fn measured_acceptance_replaces_a_false_confidence() {
        let (mut chain, mut calibration) = (ModelChain::new(0.0), Calibration::default());
        score_drafts(&mut chain, &mut calibration, 1.0, 6);
        let rates = ModelChain::new(0.0).get_acceptance_rates(&calibration);
        assert!((rates.get_rate(1.0) - 0.6).abs() < 0.02, "{}", rates.get_rate(1.0));
        let (frequency, rate) = chain.predict_rates(&calibration)[CONFIDENCE_BIN_COUNT - 1];
        assert!(frequency > 0.95 && (rate - 0.6).abs() < 0.05, "{frequency}, {rate}");
        assert_eq!(rates.get_rate(0.1), INITIAL_RATES[0]);
        assert_eq!(ModelChain::new(1.0).get_acceptance_rates(&calibration).get_rate(1.0), 0.8 * 0.95);
    }

    #[test]
    fn a_sequence_deviates_from_its_class() {
        let (mut chains, mut calibration) = ([0.0; 2].map(ModelChain::new), Calibration::default());
        score_drafts(&mut chains[0], &mut calibration, 0.7, 9);
        score_drafts(&mut chains[1], &mut calibration, 0.7, 3);
        let class_rate = ModelChain::new(0.0).get_acceptance_rates(&calibration).get_rate(0.7);
        assert!(chains[1].get_acceptance_rates(&calibration).get_rate(0.7) < class_rate - 0.15);
    }
}
