//! The positions of a tile's patches: their pixels, their rotations, and the cells that they form.

use caldera_checkpoint::EncoderConfig;

use crate::raster::Raster;

/// Patches and cells are numbered row by row.
pub struct PatchGrid {
    config: EncoderConfig,
    raster: Raster,
    column_count: usize,
    row_count: usize,
    /// (cosine, sine) of each angle of RoPE, for each index of a row or a column.
    rotations: Vec<(f32, f32)>,
}

impl PatchGrid {
    pub fn new(config: EncoderConfig, raster: Raster) -> Self {
        let [column_count, row_count] = [raster.width, raster.height].map(|side| side / config.patch_size);
        let (angle_count, mut rotations) = (config.width / config.head_count / 4, Vec::new());
        if let Some(base) = config.rope_base {
            let frequencies =
                Vec::from_iter((0..angle_count).map(|index| libm::pow(base, -(index as f64) / angle_count as f64)));
            let angles = (0..column_count.max(row_count))
                .flat_map(|index| frequencies.iter().map(move |step| index as f64 * step));
            rotations.extend(angles.map(|angle| (libm::cos(angle) as f32, libm::sin(angle) as f32)));
        }
        Self { config, raster, column_count, row_count, rotations }
    }

    pub fn count_patches(&self) -> usize {
        self.column_count * self.row_count
    }

    pub fn count_cell_columns(&self) -> usize {
        self.column_count.div_ceil(self.config.merge_size)
    }

    pub fn count_cells(&self) -> usize {
        self.count_cell_columns() * self.row_count.div_ceil(self.config.merge_size)
    }

    /// Writes the input of the patch embedding.
    pub fn read_patch(&self, patch: usize, values: &mut [f32]) {
        let EncoderConfig { patch_size, frame_count, color_statistics: [means, deviations], .. } = self.config;
        let corner = (patch / self.column_count * self.raster.width + patch % self.column_count) * patch_size;
        for (line_index, line) in values.chunks_exact_mut(patch_size).enumerate() {
            let color_index = line_index / (frame_count * patch_size);
            let (divisor, offset) = (255.0 * deviations[color_index], means[color_index] / deviations[color_index]);
            let samples = &self.raster.get_plane(color_index)[corner + line_index % patch_size * self.raster.width..];
            line.iter_mut().zip(samples).for_each(|(value, &sample)| *value = f32::from(sample) / divisor - offset);
        }
    }

    /// Applies the RoPE of `patch`, if there is one, to one head. A channel's partner is half a head further.
    pub fn rotate_head(&self, patch: usize, head: &mut [f32]) {
        if self.rotations.is_empty() {
            return;
        }
        let (angle_count, (low_half, high_half)) = (head.len() / 4, head.split_at_mut(head.len() / 2));
        let quarters = low_half.chunks_exact_mut(angle_count).zip(high_half.chunks_exact_mut(angle_count));
        for ((lows, highs), index) in quarters.zip([patch / self.column_count, patch % self.column_count]) {
            for ((low, high), (cosine, sine)) in lows.iter_mut().zip(highs).zip(&self.rotations[index * angle_count..])
            {
                (*low, *high) = (*low * cosine - *high * sine, *high * cosine + *low * sine);
            }
        }
    }

    /// Writes the values of `cell`. `states` has a row for every patch.
    pub fn gather_cell(&self, states: &[f32], cell: usize, values: &mut [f32]) {
        let EncoderConfig { width, merge_size, is_channel_major, .. } = self.config;
        let (top, left) =
            (cell / self.count_cell_columns() * merge_size, cell % self.count_cell_columns() * merge_size);
        let (patch_stride, channel_stride) = if is_channel_major { (1, merge_size.pow(2)) } else { (width, 1) };
        values.fill(0.0);
        for index in 0..merge_size.pow(2) {
            let (row, column) = (top + index / merge_size, left + index % merge_size);
            if row < self.row_count && column < self.column_count {
                let state = &states[(row * self.column_count + column) * width..][..width];
                let targets = values[index * patch_stride..].iter_mut().step_by(channel_stride);
                targets.zip(state).for_each(|(target, &value)| *target = value);
            }
        }
    }
}
