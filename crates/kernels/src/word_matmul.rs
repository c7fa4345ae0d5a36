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
pub const WORD_TILE_ROW_COUNT: usize = 12;
/// The pairs of words in a vector of `f32`. Rows are padded to a multiple of it.
const RUN_PAIR_COUNT: usize = LANE_COUNT / 2;
/// Of a polynomial for `2^x` from -0.5 to 0.5 with a relative error below 3e-6, from degree 4 down to degree 0.
const POWER_COEFFICIENTS: [f32; 5] = [0.009_582_856, 0.055_906_467, 0.240_240_99, 0.693_124_2, 1.0];
/// The squares of smaller softmax weights would be subnormal, which is slow.
const MIN_WEIGHT_EXPONENT: f32 = -60.0;

/// The same `LANE_COUNT` words of each row of a tile, so that a product reads all rows through one pointer.
type TileRun = [[i32; RUN_PAIR_COUNT]; WORD_TILE_ROW_COUNT];

/// The input rows of a product.
#[derive(Default)]
pub struct WordRows {
    width: usize,
    /// Those of one tile after another.
    runs: Vec<TileRun>,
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

/// The words of one of `WordRows`.
struct RowWriter<'a> {
    runs: &'a mut [TileRun],
    index: usize,
}

impl WordRows {
    /// `quantize` writes one of `rows`, and returns its scale.
    fn replace_rows<T>(
        &mut self,
        width: usize,
        rows: impl ExactSizeIterator<Item = T>,
        quantize: impl Fn(T, RowWriter) -> f32,
    ) {
        assert!((1..=MAX_WORD_ROW_WIDTH).contains(&width), "width {width} is not in 1..={MAX_WORD_ROW_WIDTH}");
        let run_count = width.div_ceil(LANE_COUNT);
        self.runs.resize(self.runs.len().max(rows.len().div_ceil(WORD_TILE_ROW_COUNT) * run_count), TileRun::zeroed());
        self.width = width;
        self.scales.clear();
        for (index, row) in rows.enumerate() {
            let runs = &mut self.runs[index / WORD_TILE_ROW_COUNT * run_count..][..run_count];
            self.scales.push(quantize(row, RowWriter { runs, index: index % WORD_TILE_ROW_COUNT }));
        }
    }

    /// Replaces the content with the first `width` values of each of `rows`. Panics if a row is shorter.
    pub fn set_rows<'a>(&mut self, kernels: Kernels, width: usize, rows: impl ExactSizeIterator<Item = &'a [f32]>) {
        self.replace_rows(width, rows, |row, writer| {
            dispatch!(kernels, |simd| quantize_row(simd, &row[..width], writer))
        });
    }

    /// Like `set_rows` with the softmax, to the base 2, of each row of scores. It overwrites them.
    pub fn set_softmax_rows<'a>(
        &mut self,
        kernels: Kernels,
        width: usize,
        rows: impl ExactSizeIterator<Item = &'a mut [f32]>,
    ) {
        self.replace_rows(width, rows, |row, writer| {
            let max_score = kernels.find_max(&row[..width]);
            dispatch!(kernels, |simd| quantize_softmax(simd, &mut row[..width], max_score, writer))
        });
    }

    pub fn scale_rows(&mut self, factor: f32) {
        self.scales.iter_mut().for_each(|scale| *scale *= factor);
    }

    pub fn get_row_count(&self) -> usize {
        self.scales.len()
    }

    fn get_tile(&self, row: usize) -> &[TileRun] {
        let run_count = self.width.div_ceil(LANE_COUNT);
        &self.runs[row / WORD_TILE_ROW_COUNT * run_count..][..run_count]
    }
}

/// Returns the scale, which is NaN if a value or the sum of squares is not finite.
#[inline(always)]
fn quantize_row<S: Simd>(simd: S, values: &[f32], writer: RowWriter) -> f32 {
    let (chunks, tail) = values.as_chunks::<LANE_COUNT>();
    let tail = load_padded(simd, tail, 0.0);
    let (mut squares, mut magnitudes) = (simd.splat_f32(0.0), simd.to_magnitude_bits(tail));
    for chunk in chunks {
        let vector = simd.load_f32(chunk);
        squares = simd.fma_f32(vector, vector, squares);
        magnitudes = simd.max_i32(magnitudes, simd.to_magnitude_bits(vector));
    }
    let norm = simd.reduce_sum_f32(simd.fma_f32(tail, tail, squares)).sqrt();
    write_words(simd, chunks, tail, [norm, f32::from_bits(simd.reduce_max_i32(magnitudes) as u32)], writer)
}

#[inline(always)]
fn compute_weights<S: Simd>(simd: S, scores: S::F32, max_score: f32) -> S::F32 {
    let exponents = simd.max_f32(simd.splat_f32(MIN_WEIGHT_EXPONENT), simd.sub_f32(scores, simd.splat_f32(max_score)));
    let ((fractions, powers), mut polynomial) = (simd.split_exponent(exponents), simd.splat_f32(POWER_COEFFICIENTS[0]));
    for &coefficient in &POWER_COEFFICIENTS[1..] {
        polynomial = simd.fma_f32(polynomial, fractions, simd.splat_f32(coefficient));
    }
    simd.scale_by_power(polynomial, powers)
}

#[inline(always)]
fn quantize_softmax<S: Simd>(simd: S, scores: &mut [f32], max_score: f32, writer: RowWriter) -> f32 {
    let (chunks, tail) = scores.as_chunks_mut::<LANE_COUNT>();
    let (mut sums, mut squares) = (simd.splat_f32(0.0), simd.splat_f32(0.0));
    for chunk in chunks.iter_mut() {
        let weights = compute_weights(simd, simd.load_f32(chunk), max_score);
        (sums, squares) = (simd.add_f32(sums, weights), simd.fma_f32(weights, weights, squares));
        *chunk = simd.to_array_f32(weights);
    }
    let tail_weights = simd.to_array_f32(compute_weights(simd, load_padded(simd, tail, max_score), max_score));
    let tail = load_padded(simd, &tail_weights[..tail.len()], 0.0);
    let norm = simd.reduce_sum_f32(simd.fma_f32(tail, tail, squares)).sqrt();
    write_words(simd, chunks, tail, [norm, 1.0], writer) / simd.reduce_sum_f32(simd.add_f32(sums, tail))
}

/// Writes a row with this L2 norm and greatest magnitude, and returns its scale.
#[inline(always)]
fn write_words<S: Simd>(
    simd: S,
    chunks: &[[f32; LANE_COUNT]],
    tail: S::F32,
    [norm, magnitude]: [f32; 2],
    writer: RowWriter,
) -> f32 {
    let RowWriter { runs, index } = writer;
    if !norm.is_finite() || magnitude < MIN_MAGNITUDE {
        runs.iter_mut().for_each(|run| run[index].fill(0));
        return if norm.is_finite() { 0.0 } else { f32::NAN };
    }
    let scale = (norm / MAX_NORM).max(magnitude / f32::from(i16::MAX));
    let factor = simd.splat_f32(1.0 / scale);
    for (chunk, run) in chunks.iter().zip(&mut *runs) {
        run[index] = bytemuck::cast(simd.narrow_to_i16(simd.round_to_i32(simd.mul_f32(simd.load_f32(chunk), factor))));
    }
    if let Some(run) = runs.get_mut(chunks.len()) {
        run[index] = bytemuck::cast(simd.narrow_to_i16(simd.round_to_i32(simd.mul_f32(tail, factor))));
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
        assert!(
            rows.width == self.width && first_output + rows.get_row_count() <= self.output_count,
            "the rows do not fit"
        );
        let pair_count = count_pairs(self.width);
        self.scales[first_output..][..rows.get_row_count()].copy_from_slice(&rows.scales);
        for (row, output) in (0..rows.get_row_count()).zip(first_output..) {
            let panel =
                self.panels[output / PANEL_WIDTH * pair_count..][..pair_count].as_chunks_mut::<RUN_PAIR_COUNT>().0;
            for (targets, run) in panel.iter_mut().zip(rows.get_tile(row)) {
                targets
                    .iter_mut()
                    .zip(run[row % WORD_TILE_ROW_COUNT])
                    .for_each(|(target, pair)| target.0[output % PANEL_WIDTH] = pair);
            }
        }
    }

    pub fn get_width(&self) -> usize {
        self.width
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
        assert_eq!(output.len(), rows.get_row_count() * matrix.get_output_stride(), "wrong output length");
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

/// All tiles of `R` rows pass over one panel, and the first four prefetch the next one.
#[inline(always)]
fn multiply_panels<S: Simd, const R: usize>(simd: S, rows: &WordRows, matrix: &WordMatrix, output: &mut [f32]) {
    let (pair_count, stride) = (count_pairs(rows.width), matrix.get_output_stride());
    for (panel_index, panel) in matrix.panels.chunks_exact(pair_count).enumerate() {
        let next_panels = &matrix.panels[(panel_index + 1) * pair_count..];
        let mut prefetched_parts =
            next_panels[..pair_count.min(next_panels.len())].as_chunks::<{ RUN_PAIR_COUNT / 4 }>().0.iter();
        let first_output = panel_index * PANEL_WIDTH;
        let [scales, biases] = [&matrix.scales, &matrix.biases].map(|values| &values[first_output..][..PANEL_WIDTH]);
        for (first_row, row_scales) in (0..).step_by(R).zip(rows.scales.chunks(R)) {
            let mut sums = [[simd.splat_i32(0); 2]; R];
            for (run, tile_run) in panel.as_chunks::<RUN_PAIR_COUNT>().0.iter().zip(rows.get_tile(first_row)) {
                if let Some(part) = prefetched_parts.next() {
                    prefetch_bytes(bytemuck::bytes_of(part));
                }
                let row_pairs = &tile_run.as_chunks::<R>().0[first_row % WORD_TILE_ROW_COUNT / R];
                for (pair_index, pairs) in run.iter().enumerate() {
                    let bytes = bytemuck::bytes_of(pairs);
                    let weights = [simd.load_bytes(bytes), simd.load_bytes(&bytes[bytes.len() / 2..])];
                    for (sums, row) in sums.iter_mut().zip(row_pairs) {
                        let inputs = simd.splat_i32(row[pair_index]);
                        *sums = [simd.dot_i16(sums[0], weights[0], inputs), simd.dot_i16(sums[1], weights[1], inputs)];
                    }
                }
            }
            for (index, (sums, &row_scale)) in sums.into_iter().zip(row_scales).enumerate() {
                let target = &mut output[(first_row + index) * stride + first_output..][..PANEL_WIDTH];
                for (start, sums) in [0, LANE_COUNT].into_iter().zip(sums) {
                    let products = simd.mul_f32(simd.convert_to_f32(sums), simd.splat_f32(row_scale));
                    let values =
                        simd.fma_f32(products, simd.load_f32(&scales[start..]), simd.load_f32(&biases[start..]));
                    simd.store_f32(values, &mut target[start..]);
                }
            }
        }
    }
}
