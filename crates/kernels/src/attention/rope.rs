//! Rotary position embedding.

use super::Line;
use crate::checksum::compute_checksum;
use crate::simd::LANE_COUNT;

/// The channels that form rotated pair `i`, out of `n` pairs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RopeLayout {
    /// Channels `2i` and `2i + 1`.
    Interleaved,
    /// Channels `i` and `i + n`.
    Halves,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Rope {
    pub layout: RopeLayout,
    /// Radians per position, one value per rotated pair. Channels after the last pair are not rotated.
    pub frequencies: Vec<f64>,
    /// Multiplies the rotated channels.
    pub magnitude: f32,
    /// Of `frequencies` and `magnitude`, which must not change after `new`.
    checksum: u32,
}

impl Rope {
    pub fn new(layout: RopeLayout, frequencies: Vec<f64>, magnitude: f32) -> Self {
        let rope = Self { layout, frequencies, magnitude, checksum: 0 };
        Self { checksum: rope.compute_checksum(), ..rope }
    }

    pub fn get_pair_channels(&self, pair_index: usize) -> [usize; 2] {
        match self.layout {
            RopeLayout::Interleaved => [2 * pair_index, 2 * pair_index + 1],
            RopeLayout::Halves => [pair_index, pair_index + self.frequencies.len()],
        }
    }

    fn compute_checksum(&self) -> u32 {
        compute_checksum(bytemuck::cast_slice(&self.frequencies)) ^ self.magnitude.to_bits()
    }

    pub(super) fn is_intact(&self) -> bool {
        self.compute_checksum() == self.checksum
    }

    /// Returns the sine and the cosine, times the magnitude.
    pub(super) fn compute_rotation(&self, position: usize, frequency: f64) -> [f32; 2] {
        let (sine, cosine) = libm::sincos(position as f64 * frequency);
        [sine, cosine].map(|value| (value * f64::from(self.magnitude)) as f32)
    }

    /// Writes the cosine of each channel to the first half of `table` and its signed sine to the second half, such
    /// that a channel becomes `channel * cosine + partner * sine`.
    pub(super) fn write_table(&self, position: usize, table: &mut [Line]) {
        let channel_count = table.len() / 2 * LANE_COUNT;
        let (cosines, sines) = bytemuck::cast_slice_mut::<Line, f32>(table).split_at_mut(channel_count);
        let pair_count = self.frequencies.len();
        cosines[2 * pair_count..].fill(1.0);
        sines[2 * pair_count..].fill(0.0);
        for (pair_index, frequency) in self.frequencies.iter().enumerate() {
            let [first, second] = self.get_pair_channels(pair_index);
            let [sine, cosine] = self.compute_rotation(position, *frequency);
            (cosines[first], cosines[second]) = (cosine, cosine);
            (sines[first], sines[second]) = (-sine, sine);
        }
    }
}
