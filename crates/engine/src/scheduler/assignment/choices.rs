//! The ways to run a step that the leader compares, and the settings that fix them. See journal/live-choices.md.

use std::fmt;
use std::str::FromStr;

use caldera_collective::{LinkChoices, ScheduleChoice};
use caldera_model::LayoutChoices;

use crate::protocol::StepChoices;

/// One departure from the step that the cost model predicts to be fastest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Variant {
    Subgroups,
    OneMicroBatch,
    TwoMicroBatches,
    Direct,
    Scatter,
    ScatteredRows,
    OneRange,
    OneLinkThread,
    LongSpin,
    HalfThreads,
}

use Variant::*;

pub const VARIANT_COUNT: usize = 10;

/// A step has at most one variant of each factor.
pub const FACTORS: [&[Variant]; 7] = [
    &[Subgroups],
    &[OneMicroBatch, TwoMicroBatches],
    &[Direct, Scatter, ScatteredRows],
    &[OneRange],
    &[OneLinkThread],
    &[LongSpin],
    &[HalfThreads],
];

impl Variant {
    pub fn list_all() -> impl Iterator<Item = Self> {
        FACTORS.into_iter().flatten().copied()
    }

    fn get_name(self) -> &'static str {
        match self {
            Subgroups => "subgroups",
            OneMicroBatch => "one-micro-batch",
            TwoMicroBatches => "two-micro-batches",
            Direct => "direct",
            Scatter => "scatter",
            ScatteredRows => "scattered-rows",
            OneRange => "one-range",
            OneLinkThread => "one-link-thread",
            LongSpin => "long-spin",
            HalfThreads => "half-threads",
        }
    }

    /// Returns the mean and the standard deviation of the logarithm of the factor by which it lengthens a step, before any
    /// measurement. They only affect how soon the measurements decide.
    pub fn get_prior(self) -> (f64, f64) {
        match self {
            Subgroups => (0.0, 0.2),
            OneMicroBatch | TwoMicroBatches => (0.03, 0.1),
            Direct | Scatter | ScatteredRows => (0.05, 0.1),
            OneRange | OneLinkThread => (0.02, 0.08),
            LongSpin => (0.0, 0.06),
            HalfThreads => (0.25, 0.2),
        }
    }

    fn get_factor(self) -> &'static [Self] {
        FACTORS.into_iter().find(|factor| factor.contains(&self)).expect("every variant has a factor")
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct VariantSet(u16);

impl VariantSet {
    pub const ALL: Self = Self((1 << VARIANT_COUNT) - 1);

    pub fn contains(self, variant: Variant) -> bool {
        self.0 >> variant as u16 & 1 == 1
    }

    pub fn iter(self) -> impl Iterator<Item = Variant> {
        Variant::list_all().filter(move |&variant| self.contains(variant))
    }

    /// Returns the set with `variant` in place of all variants of `factor`.
    pub fn replace_factor(self, factor: &[Variant], variant: Option<Variant>) -> Self {
        let other_bits = factor.iter().fold(self.0, |bits, &variant| bits & !(1 << variant as u16));
        Self(other_bits | variant.map_or(0, |variant| 1 << variant as u16))
    }

    pub fn without(self, variant: Variant) -> Self {
        self.replace_factor(&[variant], None)
    }

    pub fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn unite(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// `Variant::Subgroups` belongs to the `Assignment` instead.
    pub fn to_step_choices(self) -> StepChoices {
        let has_any = |factor: &[Variant]| factor.iter().any(|&variant| self.contains(variant));
        let schedule = match (self.contains(Direct), self.contains(Scatter)) {
            (true, _) => ScheduleChoice::FewestRounds,
            (_, true) => ScheduleChoice::FewestBytes,
            _ => ScheduleChoice::Predicted,
        };
        StepChoices {
            layout: LayoutChoices {
                is_split: has_any(TwoMicroBatches.get_factor()).then_some(self.contains(TwoMicroBatches)),
                has_scattered_rows: has_any(ScatteredRows.get_factor()).then_some(self.contains(ScatteredRows)),
            },
            links: LinkChoices {
                schedule,
                has_one_range: self.contains(OneRange),
                has_one_link_thread: self.contains(OneLinkThread),
                has_long_spin: self.contains(LongSpin),
            },
            has_half_threads: self.contains(HalfThreads),
        }
    }
}

impl fmt::Debug for VariantSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.iter().map(Variant::get_name).collect();
        formatter.write_str(&if names.is_empty() { "predicted".to_owned() } else { names.join(",") })
    }
}

/// Which variants the leader may choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChoicePolicy {
    /// Every step that can have them does.
    pub(super) forced_variants: VariantSet,
    /// It has no variant of a factor of `forced_variants`.
    pub(super) optional_variants: VariantSet,
    /// Whether each step draws the optional variants at random, for tests. Otherwise measurements decide.
    pub(super) is_random: bool,
}

impl Default for ChoicePolicy {
    fn default() -> Self {
        Self { forced_variants: VariantSet::default(), optional_variants: VariantSet::ALL, is_random: false }
    }
}

impl ChoicePolicy {
    fn force_variant(self, variant: Variant) -> Self {
        Self {
            forced_variants: self.forced_variants.replace_factor(variant.get_factor(), Some(variant)),
            optional_variants: self.optional_variants.replace_factor(variant.get_factor(), None),
            ..self
        }
    }

    /// Returns the policy with subgroups in every step that can be divided.
    pub fn force_subgroups(self) -> Self {
        self.force_variant(Subgroups)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is unknown; use auto, predicted or random, and any of {names}", names = list_variant_names())]
pub struct ChoicePolicyError(String);

/// Subgroups have their own setting.
fn list_named_variants() -> impl Iterator<Item = Variant> {
    VariantSet::ALL.without(Subgroups).iter()
}

fn list_variant_names() -> String {
    Vec::from_iter(list_named_variants().map(Variant::get_name)).join(", ")
}

impl FromStr for ChoicePolicy {
    type Err = ChoicePolicyError;

    /// `text` has names separated by commas. `auto`, `predicted` or `random` applies to the factors that no other names.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split(',').try_fold(Self::default(), |policy, name| match &*name.trim().to_ascii_lowercase() {
            "auto" => Ok(policy),
            "random" => Ok(Self { is_random: true, ..policy }),
            "predicted" => {
                let subgroups = VariantSet::default().replace_factor(&[], Some(Subgroups));
                Ok(Self { optional_variants: policy.optional_variants.intersect(subgroups), ..policy })
            }
            name => match list_named_variants().find(|variant| variant.get_name() == name) {
                Some(variant) => Ok(policy.force_variant(variant)),
                None => Err(ChoicePolicyError(name.to_owned())),
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_fix_their_factors() {
        let describe = |text: &str| {
            let policy: ChoicePolicy = text.parse().unwrap();
            format!("{:?} {:?}", policy.forced_variants, policy.optional_variants)
        };
        assert_eq!(describe("predicted"), "predicted subgroups");
        assert_eq!(describe(" Direct , predicted,one-range,scatter"), "scatter,one-range subgroups");
        assert_eq!(
            describe("scatter,two-micro-batches"),
            "two-micro-batches,scatter subgroups,one-range,one-link-thread,long-spin,half-threads"
        );
        let error = "auto,fast".parse::<ChoicePolicy>().unwrap_err().to_string();
        assert!(error.starts_with("\"fast\" is unknown; use auto, predicted or random, and any of one-micro-batch,"));
    }
}
