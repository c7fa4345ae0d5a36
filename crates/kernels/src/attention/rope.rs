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

    pub fn is_intact(&self) -> bool {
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

/// The tables of recent positions, each at its position modulo the capacity. A prefill chunk that runs beside decode plans its rows
/// twice in each layer, and a table takes far longer to compute than to copy.
#[derive(Default)]
pub(super) struct RopeCache {
    /// The position and the checksum of each table.
    tags: Vec<Option<(usize, u32)>>,
    tables: Vec<Line>,
}

impl RopeCache {
    pub(super) fn reserve_rows(&mut self, row_count: usize, table_line_count: usize) {
        if self.tags.len() < row_count {
            self.tags.resize(row_count, None);
            self.tables.resize(row_count * table_line_count, Line::default());
        }
    }

    /// Like `Rope::write_table`, always with the same `rope`. Returns the checksum of `table`. A damaged copy is computed again.
    pub(super) fn write_table(&mut self, rope: &Rope, position: usize, table: &mut [Line]) -> u32 {
        let index = position % self.tags.len();
        let cached_table = &mut self.tables[index * table.len()..][..table.len()];
        // With the position in it, the stored checksum also covers the tag.
        let create_tag = |checksum: u32| Some((position, checksum ^ position as u32));
        let mut checksum = compute_checksum(bytemuck::cast_slice(cached_table));
        if self.tags[index] != create_tag(checksum) {
            rope.write_table(position, cached_table);
            checksum = compute_checksum(bytemuck::cast_slice(cached_table));
            self.tags[index] = create_tag(checksum).filter(|_| rope.is_intact());
        }
        table.copy_from_slice(cached_table);
        checksum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_replaces_tables_that_collide_are_damaged_or_came_from_damaged_frequencies() {
        let (rope, mut cache) = (Rope::new(RopeLayout::Halves, vec![1.0, 0.1], 1.0), RopeCache::default());
        let assert_table = |cache: &mut RopeCache, position| {
            let [mut expected, mut actual] = [[Line::default(); 2]; 2];
            rope.write_table(position, &mut expected);
            assert_eq!(
                cache.write_table(&rope, position, &mut actual),
                compute_checksum(bytemuck::cast_slice(&expected))
            );
            assert_eq!(actual.map(|line| line.0), expected.map(|line| line.0), "position {position}");
        };
        for row_count in [2, 3] {
            cache.reserve_rows(row_count, 2);
            [0, 1, 1, 3, 4, 0].into_iter().for_each(|position| assert_table(&mut cache, position));
        }
        cache.tables[0].0[1] += 1.0;
        assert_table(&mut cache, 0);
        cache.write_table(&Rope { magnitude: 2.0, ..rope.clone() }, 9, &mut [Line::default(); 2]);
        assert_table(&mut cache, 9);
    }
}
