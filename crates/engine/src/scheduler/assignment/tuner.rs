//! Chooses the variants of each step from the durations of earlier ones. See journal/live-choices.md.
//!
//! A step usually has the *incumbent* variants. While the time lost to trials is within its budget, it instead replaces each
//! of them with the probability that an alternative is faster, which is Thompson sampling.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::choices::{ChoicePolicy, FACTORS, Variant, VariantSet};
use super::effects::{EffectModel, Features, NO_FEATURES, StepShape, compute_difference, compute_features};

/// The share of the steps' time that trials may lose.
const MAX_LOSS_SHARE: f64 = 0.01;
/// The time of this many steps is available for trials at once, so that a new leader finds a large gain within seconds.
const INITIAL_BUDGET_STEP_COUNT: f64 = 1.0;
/// The time constant with which both the budget and the losses expire.
const BUDGET_MEMORY_NS: f64 = 600e9;
/// An alternative replaces the incumbent once it is faster by this many standard deviations.
const MIN_GAIN_RATIO: f64 = 1.5;

/// The first and a typical row count of each class of steps. Each class has its own measurements.
const ROW_CLASSES: [(usize, f64); 3] = [(0, 2.0), (8, 32.0), (128, 256.0)];
/// Up to about this many pairs of a row and a context token, attention is a minor part of a step.
const TYPICAL_SCORE_COUNT: f64 = 100_000.0;

/// A batch whose variants are to be chosen.
#[derive(Clone, Copy)]
pub struct BatchSummary {
    pub row_count: usize,
    /// The sum of the context lengths of all rows.
    pub score_count: usize,
    /// The variants that it can have.
    pub possible_variants: VariantSet,
    /// The time of the slower subgroup, relative to the mean of both.
    pub imbalance: f64,
    /// Whether its duration will depend only on these fields and its variants.
    pub is_measurable: bool,
}

struct ClassState {
    model: EffectModel,
    incumbent: VariantSet,
    /// The sum of the features of all steps less those of their incumbents, times their durations. With the latest
    /// coefficients it gives the time that trials have lost.
    exposure: Features,
    /// `None` before the first measurement.
    budget_ns: Option<f64>,
}

impl Default for ClassState {
    fn default() -> Self {
        Self { model: EffectModel::default(), incumbent: VariantSet::default(), exposure: NO_FEATURES, budget_ns: None }
    }
}

impl ClassState {
    /// Returns `baseline` with the variant of each factor that has the lowest score, if that is negative. `get_score` takes the
    /// mean and the standard deviation of a variant's effect.
    fn select_variants(
        &self,
        shape: StepShape,
        (baseline, optional_variants): (VariantSet, VariantSet),
        mut get_score: impl FnMut(f64, f64) -> f64,
    ) -> VariantSet {
        FACTORS.into_iter().fold(baseline, |current, factor| {
            let candidates = list_candidates(current, factor, optional_variants).filter(|&set| set != current);
            let scores = candidates.map(|candidate| {
                let difference = &compute_difference(shape, candidate, current);
                (get_score(self.model.predict_mean(difference), self.model.predict_deviation(difference)), candidate)
            });
            let best = scores.min_by(|left, right| left.0.total_cmp(&right.0));
            best.filter(|&(score, _)| score < 0.0).map_or(current, |(_, candidate)| candidate)
        })
    }

    fn has_budget(&self) -> bool {
        self.budget_ns.is_some_and(|budget_ns| self.model.predict_mean(&self.exposure) < budget_ns)
    }
}

/// Returns `variants` with each optional variant of `factor`, and with none of them if there is any.
fn list_candidates(
    variants: VariantSet,
    factor: &'static [Variant],
    optional_variants: VariantSet,
) -> impl Iterator<Item = VariantSet> {
    let options =
        factor.iter().filter(move |&&variant| optional_variants.contains(variant)).map(|&variant| Some(variant));
    let default = options.clone().next().map(|_| None);
    options.chain(default).map(move |variant| variants.replace_factor(factor, variant))
}

/// The step in progress.
struct Trial {
    class_index: usize,
    shape: StepShape,
    variants: VariantSet,
    incumbent: VariantSet,
}

/// For each of `ROW_CLASSES`: steps that cannot have subgroups, and then those that can.
type ClassStates = [ClassState; 2 * ROW_CLASSES.len()];

/// What a leader has measured. Clones share it, so that it outlives the epochs, which noisy networks end most often.
#[derive(Clone, Default)]
pub struct ChoiceHistory(Arc<Mutex<ClassStates>>);

impl ChoiceHistory {
    fn lock_classes(&self) -> MutexGuard<'_, ClassStates> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub struct StepTuner {
    policy: ChoicePolicy,
    history: ChoiceHistory,
    generator: SmallRng,
    trial: Option<Trial>,
}

impl StepTuner {
    pub fn new(policy: ChoicePolicy, history: ChoiceHistory) -> Self {
        Self { policy, history, generator: SmallRng::seed_from_u64(0), trial: None }
    }

    pub fn choose_variants(&mut self, batch: BatchSummary) -> VariantSet {
        let Self { policy, generator, .. } = self;
        let row_class = ROW_CLASSES.iter().rposition(|&(row_count, _)| batch.row_count >= row_count).unwrap_or(0);
        let forced_variants = policy.forced_variants.intersect(batch.possible_variants);
        let mut optional_variants = policy.optional_variants.intersect(batch.possible_variants);
        if row_class + 1 == ROW_CLASSES.len() && !policy.is_random {
            // It sends several times the bytes, so one trial would be a long gap in every stream.
            optional_variants = optional_variants.without(Variant::Direct);
        }
        let class_index = 2 * row_class + usize::from(batch.possible_variants.contains(Variant::Subgroups));
        let shape = StepShape {
            rows: libm::log(batch.row_count as f64 / ROW_CLASSES[row_class].1),
            context: libm::log(1.0 + batch.score_count as f64 / TYPICAL_SCORE_COUNT),
            imbalance: libm::log(batch.imbalance),
        };
        if policy.is_random {
            let variants = FACTORS.into_iter().fold(forced_variants, |variants, factor| {
                let candidates = Vec::from_iter(list_candidates(variants, factor, optional_variants));
                candidates.get(generator.random_range(0..candidates.len().max(1))).copied().unwrap_or(variants)
            });
            self.trial = Some(Trial { class_index, shape, variants, incumbent: variants });
            return variants;
        }
        let class = &mut self.history.lock_classes()[class_index];
        let baseline = class.incumbent.intersect(optional_variants).unite(forced_variants);
        let incumbent = class
            .select_variants(shape, (baseline, optional_variants), |mean, deviation| mean + MIN_GAIN_RATIO * deviation);
        if !batch.is_measurable {
            self.trial = None;
            return incumbent;
        }
        class.incumbent = incumbent;
        // Three uniform numbers from -1 to 1 have a nearly normal sum, with a variance of 1.
        let draw_score =
            |mean, deviation| mean + deviation * (0..3).map(|_| generator.random_range(-1.0..1.0)).sum::<f64>();
        let variants = if class.has_budget() {
            class.select_variants(shape, (incumbent, optional_variants), draw_score)
        } else {
            incumbent
        };
        self.trial = Some(Trial { class_index, shape, variants, incumbent });
        variants
    }

    /// Follows `choose_variants`, unless the step was abandoned or did other work too.
    pub fn record_duration(&mut self, duration_ns: f64) {
        let Some(Trial { class_index, shape, variants, incumbent }) = self.trial.take() else { return };
        let row_count = (ROW_CLASSES[class_index / 2].1 * libm::exp(shape.rows)).round();
        tracing::debug!(row_count, duration_ns, ?variants, ?incumbent, "measured a step");
        let class = &mut self.history.lock_classes()[class_index];
        class.model.record_step(&compute_features(shape, variants), duration_ns);
        let retention = BUDGET_MEMORY_NS / (BUDGET_MEMORY_NS + duration_ns);
        for (exposure, difference) in class.exposure.iter_mut().zip(compute_difference(shape, variants, incumbent)) {
            *exposure = retention * *exposure + duration_ns * difference;
        }
        let budget_ns = class.budget_ns.unwrap_or(INITIAL_BUDGET_STEP_COUNT * duration_ns);
        class.budget_ns = Some(retention * budget_ns + MAX_LOSS_SHARE * duration_ns);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Machines on which each variant multiplies the duration of a step.
    struct Simulation {
        tuner: StepTuner,
        generator: SmallRng,
        /// The standard deviation of the logarithm of a step's duration.
        noise: f64,
        speed_level: f64,
    }

    impl Simulation {
        fn new(seed: u64, noise: f64) -> Self {
            let tuner = StepTuner::new(ChoicePolicy::default(), ChoiceHistory::default());
            Self { tuner, generator: SmallRng::seed_from_u64(seed), noise, speed_level: 0.0 }
        }

        /// Returns the mean factor of `step_count` steps. A variant without an entry in `factors` has `other_factor`.
        fn run_steps(&mut self, step_count: usize, factors: &[(Variant, f64)], other_factor: f64) -> f64 {
            let mut total = 0.0;
            for _ in 0..step_count {
                let row_count = self.generator.random_range(16..80);
                let variants = self.tuner.choose_variants(BatchSummary {
                    row_count,
                    score_count: 18_000 * row_count,
                    possible_variants: VariantSet::ALL,
                    imbalance: 1.0,
                    is_measurable: true,
                });
                let get_factor =
                    |variant| factors.iter().find(|entry| entry.0 == variant).map_or(other_factor, |entry| entry.1);
                let factor: f64 = variants.iter().map(get_factor).product();
                // An exponential delay, on machines whose speed drifts.
                let delay = -self.noise * libm::log(1.0 - self.generator.random::<f64>());
                self.speed_level += self.noise * self.generator.random_range(-0.2..0.2) - 0.002 * self.speed_level;
                self.tuner
                    .record_duration((40e6 + 1.5e6 * row_count as f64) * factor * libm::exp(self.speed_level + delay));
                total += factor;
            }
            total / step_count as f64
        }
    }

    fn compute_mean(run_seed: impl Fn(u64) -> f64) -> f64 {
        (0..10).map(run_seed).sum::<f64>() / 10.0
    }

    #[test]
    fn trials_lose_about_one_percent_if_no_variant_gains() {
        // On noisy machines, a slower variant also becomes the incumbent now and then, which the budget does not cover.
        for (noise, other_factor, max_mean) in [(0.03, 1.03, 1.01), (0.03, 1.3, 1.01), (0.25, 1.1, 1.04)] {
            let factors = [(Variant::HalfThreads, 1.7)];
            let mean = compute_mean(|seed| Simulation::new(seed, noise).run_steps(2000, &factors, other_factor));
            assert!(mean > 1.0 && mean < max_mean, "noise {noise}, factor {other_factor}: {mean}");
        }
    }

    #[test]
    fn gains_are_found_within_a_few_hundred_noisy_steps() {
        let factors = [(Variant::Subgroups, 0.7), (Variant::OneRange, 0.88), (Variant::HalfThreads, 0.85)];
        let mean = compute_mean(|seed| {
            let mut simulation = Simulation::new(seed, 0.25);
            simulation.run_steps(300, &factors, 1.05);
            simulation.run_steps(300, &factors, 1.05)
        });
        assert!(mean < 1.1 * 0.7 * 0.88 * 0.85, "{mean}");
    }

    #[test]
    fn the_next_epoch_starts_with_the_gains_of_the_last() {
        let (mut simulation, factors) =
            (Simulation::new(0, 0.03), [(Variant::HalfThreads, 0.7), (Variant::Scatter, 0.8)]);
        simulation.run_steps(2000, &factors, 1.02);
        simulation.tuner = StepTuner::new(ChoicePolicy::default(), simulation.tuner.history.clone());
        assert!(simulation.run_steps(3, &factors, 1.02) < 0.62);
    }

    #[test]
    fn choices_follow_a_change_of_the_machines() {
        let mean = compute_mean(|seed| {
            let mut simulation = Simulation::new(seed, 0.05);
            simulation.run_steps(2000, &[(Variant::Subgroups, 0.7), (Variant::LongSpin, 1.05)], 1.05);
            let factors = [(Variant::Subgroups, 1.2), (Variant::LongSpin, 0.9)];
            simulation.run_steps(3000, &factors, 1.05);
            simulation.run_steps(500, &factors, 1.05)
        });
        assert!(mean < 0.93, "{mean}");
    }

    #[test]
    fn only_possible_variants_are_chosen_and_forced_ones_always() {
        for text in ["random,scatter", "scatter"] {
            let mut tuner =
                StepTuner::new(text.parse::<ChoicePolicy>().unwrap().force_subgroups(), ChoiceHistory::default());
            let possible_variants = VariantSet::ALL.without(Variant::Subgroups).without(Variant::HalfThreads);
            let batch =
                BatchSummary { row_count: 9, score_count: 0, possible_variants, imbalance: 1.0, is_measurable: true };
            let seen_variants = (0..200).fold(VariantSet::default(), |seen_variants, _| {
                let variants = tuner.choose_variants(batch);
                tuner.record_duration(1e8);
                assert!(variants.contains(Variant::Scatter));
                seen_variants.unite(variants)
            });
            assert_eq!(seen_variants, possible_variants.without(Variant::Direct).without(Variant::ScatteredRows));
        }
    }
}
