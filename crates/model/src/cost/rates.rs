//! Turns work into time. journal/capacity-model.md says which measurements each constant was fitted to.

use std::iter::Sum;
use std::ops::Add;

use serde::Serialize;

/// The share of the probed bandwidth and int8 rate that a step reaches. Its matrices are smaller than the probe's, its
/// threads wait for each other, and row-parallel products also round each slice.
pub const KERNEL_EFFICIENCY: f64 = 0.9;
/// One thread's time for one activation value that a kernel call writes and the next call reads.
pub const ACTIVATION_VALUE_NS: f64 = 1.6;
/// One thread's time to sample from one logit.
pub const LOGIT_NS: f64 = 2.0;

/// Bytes read from memory, and multiply-adds scaled to the int8 rate.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    pub byte_count: f64,
    pub mac_count: f64,
}

impl Add for Work {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { byte_count: self.byte_count + other.byte_count, mac_count: self.mac_count + other.mac_count }
    }
}

impl Sum for Work {
    fn sum<Terms: Iterator<Item = Self>>(terms: Terms) -> Self {
        terms.fold(Self::default(), Add::add)
    }
}

impl Work {
    #[must_use]
    pub fn scale(self, byte_factor: f64, mac_factor: f64) -> Self {
        Self { byte_count: self.byte_count * byte_factor, mac_count: self.mac_count * mac_factor }
    }
}

/// What some threads achieve together.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct MachineRates {
    pub memory_gb_per_s: f64,
    /// Multiply-adds of 4-bit weights and 8-bit activations.
    pub int8_gmac_per_s: f64,
}

impl MachineRates {
    /// One thread while all others work too, as in the measurements of journal/micro-batches.md.
    pub const LOADED_THREAD: Self = Self { memory_gb_per_s: 7.6, int8_gmac_per_s: 115.0 };
    /// No thread is faster.
    pub const PEAK_THREAD: Self = Self { memory_gb_per_s: 60.0, int8_gmac_per_s: 400.0 };

    #[must_use]
    pub fn scale(self, factor: f64) -> Self {
        Self { memory_gb_per_s: factor * self.memory_gb_per_s, int8_gmac_per_s: factor * self.int8_gmac_per_s }
    }

    /// Returns the duration of the reads of `work` alone, at the full rate.
    pub fn get_read_ns(&self, work: Work) -> f64 {
        work.byte_count / self.memory_gb_per_s
    }

    /// Returns the same for its arithmetic.
    pub fn get_arithmetic_ns(&self, work: Work) -> f64 {
        work.mac_count / self.int8_gmac_per_s
    }

    /// Reading and arithmetic overlap only in part, so the duration is the Euclidean norm of their durations.
    pub fn predict_ns(&self, work: Work) -> f64 {
        let (read_ns, arithmetic_ns) = (self.get_read_ns(work), self.get_arithmetic_ns(work));
        (read_ns * read_ns + arithmetic_ns * arithmetic_ns).sqrt() / KERNEL_EFFICIENCY
    }
}
