//! Matrix products of 16-bit integers, called words, with one scale for each row.
//!
//! A row is scaled such that its L2 norm is at most `MAX_NORM`. By the Cauchy-Schwarz inequality, every partial sum of
//! the dot product of two rows then fits in 32 bits. So a product is exact in any order, and its inner loop has only integer
//! multiply-adds. See journal/image-encoder.md.

use bytemuck::{Pod, Zeroable};
use caldera_system::prefetch_bytes;

use crate::kernel_set::{Kernels, dispatch};
use crate::matrix::PANEL_WIDTH;
use crate::simd::{LANE_COUNT, Simd};
use crate::vector_math::load_padded;

/// Rounding adds at most `sqrt(MAX_WORD_ROW_WIDTH) / 2` to a norm, which leaves it below `sqrt(2^31)`.
const MAX_NORM: f32 = 46_000.0;
pub const MAX_WORD_ROW_WIDTH: usize = 1 << 17;
/// 2^-40. A row whose values are all smaller becomes zero, because their squares could underflow.
const MIN_MAGNITUDE: f32 = f32::from_bits((127 - 40) << 23);
/// A product is fastest for a multiple of this many rows.
pub const WORD_TILE_ROW_COUNT: usize = 8;
/// The pairs of words in a vector of `f32`. Rows are padded to a multiple of it.
const RUN_PAIR_COUNT: usize = LANE_COUNT / 2;

/// The input rows of a product.
#[derive(Default)]
pub struct WordRows {
    row_count: usize,
    width: usize,
    /// This field and the next are padded to a multiple of `WORD_TILE_ROW_COUNT` rows.
    pairs: Vec<i32>,
    scales: Vec<f32>,
}

/// One pair of inputs of `PANEL_WIDTH` outputs.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct PanelPairs([i32; PANEL_WIDTH]);

/// A matrix with a bias, in panels of `PANEL_WIDTH` outputs.
#[derive(Default)]
pub struct WordMatrix {
    output_count: usize,
    width: usize,
    panels: Vec<PanelPairs>,
    /// This field and the next are padded to whole panels.
    scales: Vec<f32>,
    biases: Vec<f32>,
}

fn count_pairs(width: usize) -> usize {
    width.next_multiple_of(LANE_COUNT) / 2
}

impl WordRows {
    /// Replaces the content with the first `width` values of each of `rows`. Panics if a row is shorter.
    pub fn set_rows<'a>(&mut self, kernels: Kernels, width: usize, rows: impl ExactSizeIterator<Item = &'a [f32]>) {
        assert!((1..=MAX_WORD_ROW_WIDTH).contains(&width), "width {width} is not in 1..={MAX_WORD_ROW_WIDTH}");
        (self.row_count, self.width) = (rows.len(), width);
        let padded_count = self.row_count.next_multiple_of(WORD_TILE_ROW_COUNT);
        self.pairs.resize(padded_count * count_pairs(width), 0);
        self.scales.resize(padded_count, 0.0);
        for ((row, pairs), scale) in rows.zip(self.pairs.chunks_exact_mut(count_pairs(width))).zip(&mut self.scales) {
            let words = bytemuck::cast_slice_mut(pairs);
            *scale = dispatch!(kernels, |simd| quantize_row(simd, &row[..width], words));
        }
    }

    /// Multiplies the scale of each row by its factor.
    pub fn scale_rows(&mut self, factors: impl IntoIterator<Item = f32>) {
        self.scales.iter_mut().zip(factors).for_each(|(scale, factor)| *scale *= factor);
    }
}

/// Returns the scale, which is NaN if a value or the sum of squares is not finite.
#[inline(always)]
fn quantize_row<S: Simd>(simd: S, values: &[f32], words: &mut [[i16; LANE_COUNT]]) -> f32 {
    let (chunks, tail) = values.as_chunks::<LANE_COUNT>();
    let tail = load_padded(simd, tail, 0.0);
    let (mut squares, mut magnitudes) = (simd.splat_f32(0.0), simd.to_magnitude_bits(tail));
    for chunk in chunks {
        let vector = simd.load_f32(chunk);
        squares = simd.fma_f32(vector, vector, squares);
        magnitudes = simd.max_i32(magnitudes, simd.to_magnitude_bits(vector));
    }
    let norm = simd.reduce_sum_f32(simd.fma_f32(tail, tail, squares)).sqrt();
    let magnitude = f32::from_bits(simd.reduce_max_i32(magnitudes) as u32);
    if !norm.is_finite() || magnitude < MIN_MAGNITUDE {
        words.fill([0; LANE_COUNT]);
        return if norm.is_finite() { 0.0 } else { f32::NAN };
    }
    let scale = (norm / MAX_NORM).max(magnitude / f32::from(i16::MAX));
    let factor = simd.splat_f32(1.0 / scale);
    for (chunk, target) in chunks.iter().zip(&mut *words) {
        *target = simd.narrow_to_i16(simd.round_to_i32(simd.mul_f32(simd.load_f32(chunk), factor)));
    }
    if let Some(target) = words.get_mut(chunks.len()) {
        *target = simd.narrow_to_i16(simd.round_to_i32(simd.mul_f32(tail, factor)));
    }
    scale
}

impl WordMatrix {
    /// Returns the size of a matrix of `output_count` rows of `width` values.
    pub fn predict_byte_count(output_count: usize, width: usize) -> usize {
        output_count.next_multiple_of(PANEL_WIDTH) * (count_pairs(width) + 2) * size_of::<i32>()
    }

    /// Makes this a zero matrix of `output_count` rows of `width` values.
    pub fn reset(&mut self, output_count: usize, width: usize) {
        let panel_count = output_count.div_ceil(PANEL_WIDTH);
        (self.output_count, self.width) = (output_count, width);
        self.panels.clear();
        self.panels.resize(panel_count * count_pairs(width), PanelPairs::zeroed());
        for values in [&mut self.scales, &mut self.biases] {
            values.clear();
            values.resize(panel_count * PANEL_WIDTH, 0.0);
        }
    }

    /// Replaces the rows from `first_output` on. Panics if `rows` have another width, or do not fit.
    pub fn write_rows(&mut self, first_output: usize, rows: &WordRows) {
        assert!(rows.width == self.width && first_output + rows.row_count <= self.output_count, "the rows do not fit");
        let pair_count = count_pairs(self.width);
        self.scales[first_output..][..rows.row_count].copy_from_slice(&rows.scales[..rows.row_count]);
        for (output, pairs) in (first_output..).zip(rows.pairs.chunks_exact(pair_count).take(rows.row_count)) {
            let panel = &mut self.panels[output / PANEL_WIDTH * pair_count..][..pair_count];
            panel.iter_mut().zip(pairs).for_each(|(target, &pair)| target.0[output % PANEL_WIDTH] = pair);
        }
    }

    pub fn get_biases_mut(&mut self) -> &mut [f32] {
        &mut self.biases[..self.output_count]
    }

    pub fn get_output_count(&self) -> usize {
        self.output_count
    }

    /// Returns the length of a row of `Kernels::multiply_words`.
    pub fn get_output_stride(&self) -> usize {
        self.scales.len()
    }

    /// Returns all bytes on which a product depends.
    pub fn list_bytes(&self) -> [&[u8]; 3] {
        [bytemuck::cast_slice(&self.panels), bytemuck::cast_slice(&self.scales), bytemuck::cast_slice(&self.biases)]
    }
}

impl Kernels {
    /// Writes one row of `matrix.get_output_stride()` values for each of `rows`. Each value is
    /// `fma(f32(dot product) * row scale, output scale, bias)`.
    ///
    /// Panics if the widths differ, or if `output` has another length.
    pub fn multiply_words(self, rows: &WordRows, matrix: &WordMatrix, output: &mut [f32]) {
        assert_eq!(rows.width, matrix.width, "the widths of the rows and the matrix differ");
        assert_eq!(output.len(), rows.row_count * matrix.get_output_stride(), "wrong output length");
        dispatch!(self, |simd| multiply_with_tiles(simd, rows, matrix, output));
    }
}

#[inline(always)]
fn multiply_with_tiles<S: Simd>(simd: S, rows: &WordRows, matrix: &WordMatrix, output: &mut [f32]) {
    if S::REGISTER_COUNT >= 32 {
        multiply_panels::<S, WORD_TILE_ROW_COUNT>(simd, rows, matrix, output);
    } else {
        multiply_panels::<S, 2>(simd, rows, matrix, output);
    }
}

/// All tiles of `R` rows pass over one panel, while they prefetch the next one.
#[inline(always)]
fn multiply_panels<S: Simd, const R: usize>(simd: S, rows: &WordRows, matrix: &WordMatrix, output: &mut [f32]) {
    let (pair_count, stride, tile_count) =
        (count_pairs(rows.width), matrix.get_output_stride(), rows.row_count.div_ceil(R));
    let prefetched_count = RUN_PAIR_COUNT.div_ceil(tile_count.max(1));
    for (panel_index, panel) in matrix.panels.chunks_exact(pair_count).enumerate() {
        let next_panels = &matrix.panels[(panel_index + 1) * pair_count..];
        let mut prefetched_runs = next_panels[..pair_count.min(next_panels.len())].chunks(prefetched_count);
        let first_output = panel_index * PANEL_WIDTH;
        for first_row in (0..rows.row_count).step_by(R) {
            let runs = panel.as_chunks::<RUN_PAIR_COUNT>().0;
            let mut row_runs: [&[[i32; RUN_PAIR_COUNT]]; R] = [&[]; R];
            for (index, target) in row_runs.iter_mut().enumerate() {
                *target = &rows.pairs[(first_row + index) * pair_count..].as_chunks().0[..runs.len()];
            }
            let mut sums = [[simd.splat_i32(0); 2]; R];
            for (run_index, run) in runs.iter().enumerate() {
                prefetch_bytes(bytemuck::cast_slice(prefetched_runs.next().unwrap_or_default()));
                for (pair_index, pairs) in run.iter().enumerate() {
                    let bytes = bytemuck::bytes_of(pairs);
                    let weights = [simd.load_bytes(bytes), simd.load_bytes(&bytes[bytes.len() / 2..])];
                    for (sums, row) in sums.iter_mut().zip(row_runs) {
                        let inputs = simd.splat_i32(row[run_index][pair_index]);
                        *sums = [simd.dot_i16(sums[0], weights[0], inputs), simd.dot_i16(sums[1], weights[1], inputs)];
                    }
                }
            }
            for (index, sums) in sums.into_iter().enumerate() {
                let row = first_row + index;
                if row < rows.row_count {
                    for (half, sums) in sums.into_iter().enumerate() {
                        let column = first_output + half * LANE_COUNT;
                        let products = simd.mul_f32(simd.convert_to_f32(sums), simd.splat_f32(rows.scales[row]));
                        let (scales, biases) =
                            (simd.load_f32(&matrix.scales[column..]), simd.load_f32(&matrix.biases[column..]));
                        simd.store_f32(simd.fma_f32(products, scales, biases), &mut output[row * stride + column..]);
                    }
                }
            }
        }
    }
}
