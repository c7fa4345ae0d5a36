//! The step between two half-layers: add the reduced sums to the residual, choose the next quantum, and normalize.

use std::ops::Range;

use caldera_system::{SharedSlice, ThreadPool, split_evenly};

use crate::activations::{ActivationWriter, Activations, BLOCK_WIDTH, find_magnitude};
use crate::kernel_set::{Kernels, dispatch};
use crate::matmul::MIN_ROW_SPLIT_ROW_COUNT;
use crate::simd::{LANE_COUNT, Simd};

/// A smaller root mean square, such as that of a zero row, gets the quantum of 2 to this power.
const MIN_RMS_EXPONENT: i32 = -16;
const MAX_FRACTION_BITS: u32 = 30;
/// A few rows with fewer values than this in total are processed on the calling thread.
const MIN_PARALLEL_VALUE_COUNT: usize = 8192;
/// The magnitudes of this many blocks are found before any is quantized. That halves the dependency chains, so the CPU
/// overlaps more blocks.
const BATCH_BLOCK_COUNT: usize = 16;

/// Rows have `norm_weight.len()` values. Slices may be longer than `row_count` rows.
pub struct ResidualUpdate<'a> {
    pub row_count: usize,
    /// The row of the output that receives the first row.
    pub first_output_row: usize,
    pub residual: &'a mut [f32],
    /// Multiples of the old quanta, which are added to the residual and then zeroed.
    pub sums: Option<&'a mut [i64]>,
    /// Added to each row after the sums.
    pub bias: Option<&'a [f32]>,
    /// Replaced with `2^(floor(log2(rms(row))) - fraction_bits)`.
    pub quanta: &'a mut [f32],
    /// Set, and never cleared, for a row whose mean square is not finite. The output of such a row is NaN.
    pub failed: &'a mut [bool],
    pub fraction_bits: u32,
    pub norm_weight: &'a [f32],
    pub epsilon: f32,
}

/// A `ResidualUpdate` whose rows are processed by several threads.
struct SharedUpdate<'a> {
    residual: SharedSlice<'a, f32>,
    sums: Option<SharedSlice<'a, i64>>,
    bias: Option<&'a [f32]>,
    quanta: SharedSlice<'a, f32>,
    failed: SharedSlice<'a, bool>,
    fraction_bits: u32,
    norm_weight: &'a [f32],
    epsilon: f32,
    first_output_row: usize,
    writer: ActivationWriter<'a>,
}

impl Kernels {
    /// Applies `update`, and stores `rms_norm(residual) * norm_weight` in `row_count` rows of `output`.
    ///
    /// Panics if a slice is too short, or if the width of `output` is not `norm_weight.len()`.
    pub fn advance_residual(self, pool: &ThreadPool, update: ResidualUpdate<'_>, output: &mut Activations) {
        let ResidualUpdate {
            row_count,
            first_output_row,
            residual,
            sums,
            bias,
            quanta,
            failed,
            fraction_bits,
            norm_weight,
            epsilon,
        } = update;
        let width = norm_weight.len();
        assert!(
            width == output.get_width() && first_output_row + row_count <= output.get_row_capacity(),
            "{row_count} rows of {width} values do not match the output"
        );
        assert!(fraction_bits <= MAX_FRACTION_BITS, "fraction_bits {fraction_bits} exceeds {MAX_FRACTION_BITS}");
        let update = SharedUpdate {
            residual: SharedSlice::new(&mut residual[..row_count * width]),
            sums: sums.map(|sums| SharedSlice::new(&mut sums[..row_count * width])),
            bias: bias.map(|bias| &bias[..width]),
            quanta: SharedSlice::new(&mut quanta[..row_count]),
            failed: SharedSlice::new(&mut failed[..row_count]),
            fraction_bits,
            norm_weight,
            epsilon,
            first_output_row,
            writer: output.get_writer(),
        };
        // SAFETY: each call below gets different rows.
        let advance_rows = move |rows: Range<usize>| dispatch!(self, |simd| unsafe { update.advance_rows(simd, rows) });
        if row_count == 1 || row_count < MIN_ROW_SPLIT_ROW_COUNT && row_count * width < MIN_PARALLEL_VALUE_COUNT {
            advance_rows(0..row_count);
        } else {
            let thread_count = pool.get_thread_count();
            pool.run(move |thread_index| advance_rows(split_evenly(row_count, thread_count, thread_index)));
        }
    }
}

impl SharedUpdate<'_> {
    /// # Safety
    /// No other thread may process `rows` concurrently.
    #[inline(always)]
    unsafe fn advance_rows<S: Simd>(&self, simd: S, rows: Range<usize>) {
        let width = self.norm_weight.len();
        for row in rows {
            let columns = row * width..(row + 1) * width;
            // SAFETY: the caller guarantees exclusive access to the row.
            let (values, sums, quantum, is_failed) = unsafe {
                (
                    self.residual.get_mut(columns.clone()),
                    self.sums.as_ref().map(|sums| sums.get_mut(columns)),
                    &mut self.quanta.get_mut(row..row + 1)[0],
                    &mut self.failed.get_mut(row..row + 1)[0],
                )
            };
            if let Some(sums) = sums {
                let quantum = simd.splat_f32(*quantum);
                for (values, sums) in values.as_chunks_mut::<LANE_COUNT>().0.iter_mut().zip(sums.as_chunks_mut().0) {
                    let addends = simd.mul_f32(simd.convert_i64_to_f32(sums), quantum);
                    simd.store_f32(simd.add_f32(simd.load_f32(values), addends), values);
                    sums.fill(0);
                }
            }
            for (value, bias) in values.iter_mut().zip(self.bias.unwrap_or_default()) {
                *value += bias;
            }
            let blocks = values.as_chunks::<BLOCK_WIDTH>().0;
            let mean_square = sum_squares(simd, blocks) / width as f32;
            *quantum = compute_quantum(mean_square, self.fraction_bits);
            let scale = if mean_square.is_finite() {
                1.0 / (mean_square + self.epsilon).sqrt()
            } else {
                *is_failed = true;
                f32::NAN
            };
            let (scale, weights) = (simd.splat_f32(scale), self.norm_weight.as_chunks::<BLOCK_WIDTH>().0);
            for (batch_index, (blocks, weights)) in
                blocks.chunks(BATCH_BLOCK_COUNT).zip(weights.chunks(BATCH_BLOCK_COUNT)).enumerate()
            {
                let mut magnitudes = [0.0; BATCH_BLOCK_COUNT];
                for ((block, weights), magnitude) in blocks.iter().zip(weights).zip(&mut magnitudes) {
                    *magnitude = find_magnitude(simd, normalize_block(simd, block, scale, weights));
                }
                for (index, ((block, weights), &magnitude)) in blocks.iter().zip(weights).zip(&magnitudes).enumerate() {
                    let (block_index, values) =
                        (batch_index * BATCH_BLOCK_COUNT + index, normalize_block(simd, block, scale, weights));
                    // SAFETY: the caller guarantees exclusive access to the row.
                    unsafe {
                        self.writer.write_measured_block(
                            simd,
                            self.first_output_row + row,
                            block_index,
                            values,
                            magnitude,
                        )
                    };
                }
            }
        }
    }
}

#[inline(always)]
fn normalize_block<S: Simd>(
    simd: S,
    block: &[f32; BLOCK_WIDTH],
    scale: S::F32,
    weights: &[f32; BLOCK_WIDTH],
) -> [S::F32; 2] {
    let mut normalized = [scale; 2];
    for (vector, offset) in normalized.iter_mut().zip([0, LANE_COUNT]) {
        *vector = simd.mul_f32(simd.mul_f32(simd.load_f32(&block[offset..]), scale), simd.load_f32(&weights[offset..]));
    }
    normalized
}

#[inline(always)]
fn sum_squares<S: Simd>(simd: S, blocks: &[[f32; BLOCK_WIDTH]]) -> f32 {
    let mut sums = [simd.splat_f32(0.0); 2];
    for block in blocks {
        for (sum, offset) in sums.iter_mut().zip([0, LANE_COUNT]) {
            let values = simd.load_f32(&block[offset..]);
            *sum = simd.fma_f32(values, values, *sum);
        }
    }
    simd.reduce_sum_f32(simd.add_f32(sums[0], sums[1]))
}

/// `floor(log2(rms))` is half the exponent of the mean square, rounded down, so no square root is rounded.
fn compute_quantum(mean_square: f32, fraction_bits: u32) -> f32 {
    let rms_exponent = if mean_square.is_finite() { ((mean_square.to_bits() >> 23) as i32 - 127) >> 1 } else { 0 };
    f32::from_bits(((rms_exponent.max(MIN_RMS_EXPONENT) - fraction_bits as i32 + 127) as u32) << 23)
}
