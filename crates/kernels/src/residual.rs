//! The step between two half-layers: add the reduced sums to the residual, choose the next quantum, and normalize.

use std::ops::Range;

use caldera_system::{SharedSlice, ThreadPool, split_evenly};

use crate::activations::{ActivationWriter, Activations, BLOCK_WIDTH, find_magnitude};
use crate::kernel_set::{Kernels, dispatch};
use crate::matmul::MIN_ROW_SPLIT_ROW_COUNT;
use crate::simd::{LANE_COUNT, Simd};
use crate::sum_checksum::{ChecksumTerms, LaneTotals};

/// A smaller root mean square, such as that of a zero row, gets the quantum of 2 to this power.
const MIN_RMS_EXPONENT: i32 = -16;
const MAX_FRACTION_BITS: u32 = 30;
/// A few rows with fewer values than this in total are processed on the calling thread.
const MIN_PARALLEL_VALUE_COUNT: usize = 8192;
/// Rows of this width are split by column if there are at least two threads for each.
const MIN_COLUMN_SPLIT_WIDTH: usize = 2048;
/// Each thread that normalizes a part of a row reads the whole row for its mean square.
const MAX_THREADS_PER_ROW: usize = 4;
/// The magnitudes of this many blocks are found before any is quantized. That halves the dependency chains, so the CPU
/// overlaps more blocks.
const BATCH_BLOCK_COUNT: usize = 16;

/// Rows have `norm_weight.len()` values. Slices may be longer than `row_count` rows.
pub struct ResidualUpdate<'a> {
    pub row_count: usize,
    /// The index of the first row in the output and in the checksum of the sums.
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
    /// Applies `update`, and stores `rms_norm(residual) * norm_weight` in `row_count` rows of `output`. Returns the
    /// checksum of the sums that it added.
    ///
    /// Panics if a slice is too short, or if the width of `output` is not `norm_weight.len()`.
    pub fn advance_residual(self, pool: &ThreadPool, update: ResidualUpdate<'_>, output: &mut Activations) -> i64 {
        ChecksumTerms::collect_checksum(pool, |checksum| self.apply_update(pool, update, output, checksum))
    }

    fn apply_update(
        self,
        pool: &ThreadPool,
        update: ResidualUpdate<'_>,
        output: &mut Activations,
        checksum: ChecksumTerms,
    ) {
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
        let (thread_count, block_count) = (pool.get_thread_count(), width / BLOCK_WIDTH);
        if width >= MIN_COLUMN_SPLIT_WIDTH && (1..=thread_count / 2).contains(&row_count) {
            let (barrier, part_count) = (pool.get_barrier(), (thread_count / row_count).min(MAX_THREADS_PER_ROW));
            let has_addends = update.sums.is_some() || update.bias.is_some();
            return pool.run(move |thread_index| {
                let update = &update;
                if has_addends {
                    // A thread adds the sums that its part of the reduction has left in its cache.
                    let blocks = split_evenly(row_count * block_count, thread_count, thread_index);
                    let mut total = 0_i64;
                    for row in blocks.start / block_count..blocks.end.div_ceil(block_count) {
                        let [start, end] = [blocks.start, blocks.end]
                            .map(|block| block.saturating_sub(row * block_count).min(block_count));
                        // SAFETY: the threads' blocks are disjoint, and quanta are written only after the barrier.
                        let row_total = dispatch!(self, |simd| unsafe { update.add_sums(simd, row, start..end) });
                        total = total.wrapping_add(row_total);
                    }
                    checksum.add_term(thread_index, total);
                    barrier.wait();
                }
                let (row, blocks) =
                    (thread_index / part_count, split_evenly(block_count, part_count, thread_index % part_count));
                if row < row_count {
                    // SAFETY: the barrier ended the writes to the residual, and the threads' blocks are disjoint.
                    dispatch!(self, |simd| unsafe { update.normalize_row(simd, row, blocks) });
                }
            });
        }
        let advance_rows = move |thread_index: usize, rows: Range<usize>| {
            let mut total = 0_i64;
            dispatch!(self, |simd| for row in rows {
                // SAFETY: each call below gets different rows.
                unsafe {
                    total = total.wrapping_add(update.add_sums(simd, row, 0..block_count));
                    update.normalize_row(simd, row, 0..block_count);
                }
            });
            checksum.add_term(thread_index, total);
        };
        if row_count == 1 || row_count < MIN_ROW_SPLIT_ROW_COUNT && row_count * width < MIN_PARALLEL_VALUE_COUNT {
            advance_rows(0, 0..row_count);
        } else {
            pool.run(move |thread_index| {
                advance_rows(thread_index, split_evenly(row_count, thread_count, thread_index))
            });
        }
    }
}

impl SharedUpdate<'_> {
    /// Adds the sums and the bias to `blocks` of `row`, and returns the checksum of those sums.
    ///
    /// # Safety
    /// No other thread may access those blocks or write the row's quantum concurrently.
    #[inline(always)]
    unsafe fn add_sums<S: Simd>(&self, simd: S, row: usize, blocks: Range<usize>) -> i64 {
        let (columns, row_start) = (blocks.start * BLOCK_WIDTH..blocks.end * BLOCK_WIDTH, row * self.norm_weight.len());
        let indexes = row_start + columns.start..row_start + columns.end;
        // SAFETY: the caller's guarantee.
        let (values, sums, quantum) = unsafe {
            (
                self.residual.get_mut(indexes.clone()),
                self.sums.as_ref().map(|sums| sums.get_mut(indexes)),
                self.quanta.get(row..row + 1)[0],
            )
        };
        let mut lane_totals = LaneTotals::default();
        let mut index = (self.first_output_row + row) * self.norm_weight.len() + columns.start;
        if let Some(sums) = sums {
            let quantum = simd.splat_f32(quantum);
            for (values, sums) in values.as_chunks_mut::<LANE_COUNT>().0.iter_mut().zip(sums.as_chunks_mut().0) {
                let sums = &std::mem::take(sums);
                let addends = simd.mul_f32(simd.convert_i64_to_f32(sums), quantum);
                simd.store_f32(simd.add_f32(simd.load_f32(values), addends), values);
                lane_totals.add_sums(index, sums);
                index += LANE_COUNT;
            }
        }
        for (value, bias) in values.iter_mut().zip(self.bias.map_or(&[][..], |bias| &bias[columns])) {
            *value += bias;
        }
        lane_totals.get_checksum()
    }

    /// Writes `part`, a non-empty range of blocks, of the output of `row`. The first part also sets the row's quantum
    /// and failure flag.
    ///
    /// # Safety
    /// No other thread may concurrently call `add_sums` for `row`, or this function for any of the same blocks.
    #[inline(always)]
    unsafe fn normalize_row<S: Simd>(&self, simd: S, row: usize, part: Range<usize>) {
        let width = self.norm_weight.len();
        // SAFETY: only `add_sums` writes the residual.
        let blocks = unsafe { self.residual.get(row * width..(row + 1) * width) }.as_chunks::<BLOCK_WIDTH>().0;
        let mean_square = sum_squares(simd, blocks) / width as f32;
        if part.start == 0 {
            // SAFETY: one thread has the first part, and no other reads these elements now.
            unsafe {
                self.quanta.get_mut(row..row + 1)[0] = compute_quantum(mean_square, self.fraction_bits);
                self.failed.get_mut(row..row + 1)[0] |= !mean_square.is_finite();
            }
        }
        let scale = if mean_square.is_finite() { 1.0 / (mean_square + self.epsilon).sqrt() } else { f32::NAN };
        let (scale, weights) = (simd.splat_f32(scale), self.norm_weight.as_chunks::<BLOCK_WIDTH>().0);
        let batches =
            blocks[part.clone()].chunks(BATCH_BLOCK_COUNT).zip(weights[part.clone()].chunks(BATCH_BLOCK_COUNT));
        for (batch_index, (blocks, weights)) in batches.enumerate() {
            let mut magnitudes = [0.0; BATCH_BLOCK_COUNT];
            for ((block, weights), magnitude) in blocks.iter().zip(weights).zip(&mut magnitudes) {
                *magnitude = find_magnitude(simd, normalize_block(simd, block, scale, weights));
            }
            for (index, ((block, weights), &magnitude)) in blocks.iter().zip(weights).zip(&magnitudes).enumerate() {
                let (output_row, block_index) =
                    (self.first_output_row + row, part.start + batch_index * BATCH_BLOCK_COUNT + index);
                let values = normalize_block(simd, block, scale, weights);
                // SAFETY: the caller guarantees exclusive access to the blocks of `part`.
                unsafe { self.writer.write_measured_block(simd, output_row, block_index, values, magnitude) };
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
pub(crate) fn compute_quantum(mean_square: f32, fraction_bits: u32) -> f32 {
    let rms_exponent = if mean_square.is_finite() { ((mean_square.to_bits() >> 23) as i32 - 127) >> 1 } else { 0 };
    f32::from_bits(((rms_exponent.max(MIN_RMS_EXPONENT) - fraction_bits as i32 + 127) as u32) << 23)
}
