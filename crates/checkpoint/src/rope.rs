//! RoPE frequencies and their scaling. Uses `libm` only, so every platform computes the same bits.

use std::f64::consts::TAU;

use caldera_kernels::{Rope, RopeLayout};

use crate::config::{validate_factor, validate_head_size};
use crate::error::{Result, ensure};

pub(crate) enum RopeScaling {
    /// The model has no RoPE.
    Absent,
    None,
    Linear {
        factor: f64,
    },
    Llama3 {
        factor: f64,
        low_frequency_factor: f64,
        high_frequency_factor: f64,
        original_context_length: f64,
    },
    Yarn(Yarn),
}

pub(crate) struct Yarn {
    pub factor: f64,
    pub original_context_length: f64,
    pub beta_fast: Option<f64>,
    pub beta_slow: Option<f64>,
    /// Whether the ramp's bounds are rounded outward to whole pair indexes.
    pub is_truncated: bool,
    pub magnitude: f64,
}

pub(crate) struct RopeParameters {
    pub layout: RopeLayout,
    pub base: f64,
    /// Number of leading elements of each head that are rotated.
    pub rotary_size: usize,
    pub scaling: RopeScaling,
    /// The GGUF tensor `rope_freqs.weight`: one divisor per frequency.
    pub divisors: Option<Vec<f32>>,
}

pub(crate) fn compute_yarn_magnitude(factor: f64, multiplier: f64) -> f64 {
    if factor <= 1.0 { 1.0 } else { 0.1 * multiplier * libm::log(factor) + 1.0 }
}

impl RopeParameters {
    pub const ABSENT: Self =
        Self { layout: RopeLayout::Halves, base: 1.0, rotary_size: 0, scaling: RopeScaling::Absent, divisors: None };

    pub fn build_rope(&self, head_size: usize) -> Result<Rope> {
        validate_head_size(head_size)?;
        if let RopeScaling::Absent = self.scaling {
            return Ok(Rope::new(self.layout, Vec::new(), 1.0));
        }
        ensure!(
            (2..=head_size).contains(&self.rotary_size) && self.rotary_size.is_multiple_of(2),
            "RoPE dimension count {} is not an even number in 2..={head_size}",
            self.rotary_size
        );
        validate_factor("RoPE base", self.base)?;
        let mut frequencies: Vec<f64> = (0..self.rotary_size / 2).map(|index| self.compute_frequency(index)).collect();
        for (frequency, &divisor) in frequencies.iter_mut().zip(self.divisors.iter().flatten()) {
            *frequency /= f64::from(divisor);
        }
        frequencies.iter().try_for_each(|&frequency| validate_factor("scaled RoPE frequency", frequency))?;
        let magnitude = if let RopeScaling::Yarn(yarn) = &self.scaling { yarn.magnitude as f32 } else { 1.0 };
        validate_factor("YaRN attention factor", magnitude.into())?;
        Ok(Rope::new(self.layout, frequencies, magnitude))
    }

    /// YaRN is often enabled by adding its parameters to a configuration whose context length stays unscaled.
    pub fn extend_context_length(&self, declared_length: usize) -> usize {
        match &self.scaling {
            RopeScaling::Yarn(yarn) => declared_length.max((yarn.original_context_length * yarn.factor) as usize),
            _ => declared_length,
        }
    }

    fn compute_frequency(&self, pair_index: usize) -> f64 {
        let rotary_size = self.rotary_size as f64;
        let frequency = libm::pow(self.base, -2.0 * pair_index as f64 / rotary_size);
        // `ramp` is 0 for an unscaled frequency, and 1 for a frequency divided by `factor`.
        let (factor, ramp) = match self.scaling {
            RopeScaling::Absent | RopeScaling::None => return frequency,
            RopeScaling::Linear { factor } => (factor, 1.0),
            RopeScaling::Llama3 { factor, low_frequency_factor, high_frequency_factor, original_context_length } => {
                let rotation_count = original_context_length * frequency / TAU;
                (factor, (high_frequency_factor - rotation_count) / (high_frequency_factor - low_frequency_factor))
            }
            RopeScaling::Yarn(ref yarn) => {
                let find_pair_index = |rotation_count: f64| {
                    rotary_size * libm::log(yarn.original_context_length / (rotation_count * TAU))
                        / (2.0 * libm::log(self.base))
                };
                let low = find_pair_index(yarn.beta_fast.unwrap_or(32.0));
                let high = find_pair_index(yarn.beta_slow.unwrap_or(1.0));
                let (low, high) = if yarn.is_truncated { (libm::floor(low), libm::ceil(high)) } else { (low, high) };
                let (low, high) = (low.max(0.0), high.min(rotary_size - 1.0));
                (yarn.factor, (pair_index as f64 - low) / if high == low { 0.001 } else { high - low })
            }
        };
        let ramp = ramp.clamp(0.0, 1.0);
        frequency * (1.0 - ramp) + frequency / factor * ramp
    }
}
