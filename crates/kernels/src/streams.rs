//! Four residual streams for each row. A stage reads a weighted sum of them, and each gets a multiple of its output and a
//! mixture of the old streams. The row's own streams determine all those weights. See `docs/numerics.md`.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};

use bytemuck::{Pod, Zeroable};
use caldera_system::{AlignedBuffer, SharedSlice, ThreadPool, split_evenly};

use crate::checksum::{read_word, sum_bytes};
use crate::kernel_set::{Kernels, dispatch};
use crate::matrix::{Matrix, PANEL_WIDTH};
use crate::residual::compute_quantum;
use crate::simd::{LANE_COUNT, Simd};
use crate::sum_checksum::{ChecksumTerms, LaneTotals};
use crate::vector_math::{compute_exp, compute_sigmoid};
use crate::weight_type::WeightType;

pub const STREAM_COUNT: usize = 4;
/// The outputs of `StreamWeights::matrix`.
pub const STREAM_COEFFICIENT_COUNT: usize = STREAM_COUNT * (2 + STREAM_COUNT);
/// The columns of one stream that have their own dot products. Part of the numerics specification.
const SLICE_WIDTH: usize = 256;
/// The rows that share one read of a slice's weights.
const BLOCK_ROW_COUNT: usize = 32;
/// Fewer columns than this in all rows are processed on the calling thread.
const MIN_PARALLEL_COLUMN_COUNT: usize = 2048;

/// The weights of one stage for one row. They follow the row's streams.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Coefficients {
    /// `mixture[i][j]` is the weight of old stream `i` in new stream `j`.
    mixture: [[f32; STREAM_COUNT]; STREAM_COUNT],
    /// Of each stream in a stage's input, as this stage has computed them and as it uses them.
    input_weights: [f32; STREAM_COUNT],
    used_input_weights: [f32; STREAM_COUNT],
    /// Of the stage's output in each stream.
    output_weights: [f32; STREAM_COUNT],
    padding: [f32; STREAM_COUNT],
}

const TAIL_LENGTH: usize = size_of::<Coefficients>() / size_of::<f32>();

/// What determines the coefficients of one stage.
#[derive(Clone, Copy)]
pub struct StreamWeights<'a> {
    /// F32, from all streams of a row to its coefficients.
    pub matrix: &'a Matrix,
    /// One for each of the input weights, the output weights and the mixture.
    pub scales: &'a [f32],
    pub biases: &'a [f32],
    pub norm_epsilon: f32,
    pub epsilon: f32,
    pub sinkhorn_iteration_count: usize,
    /// Whether the stage's input has the weights that the previous stage computed.
    pub is_input_delayed: bool,
}

/// The output of a stage. Each slice starts at row 0 of the streams.
pub struct StreamAddends<'a> {
    /// They are zero afterwards.
    pub values: &'a mut [f32],
    /// Multiples of `quanta`, which are added to `values` and then zeroed.
    pub sums: Option<&'a mut [i64]>,
    pub quanta: &'a [f32],
}

/// As in `ResidualUpdate`, but each slice starts at row 0 of the streams.
pub struct StreamQuanta<'a> {
    pub quanta: &'a mut [f32],
    pub failed: &'a mut [bool],
    pub fraction_bits: u32,
}

pub struct Streams {
    width: usize,
    /// For each row, its streams and its `Coefficients`.
    values: AlignedBuffer<f32>,
    /// For each row and slice, the dot products and then the sum of squares.
    partials: AlignedBuffer<f32>,
}

impl Streams {
    /// Panics unless `width` is a multiple of 32.
    pub fn new(row_capacity: usize, width: usize) -> Self {
        assert!(width.is_multiple_of(PANEL_WIDTH), "width {width} is not a multiple of {PANEL_WIDTH}");
        Self {
            width,
            values: AlignedBuffer::new(row_capacity * Self::get_row_length(width)),
            partials: AlignedBuffer::new(row_capacity * STREAM_COUNT * width.div_ceil(SLICE_WIDTH) * PANEL_WIDTH),
        }
    }

    /// Returns the length of the whole state of a row, which starts with its streams.
    pub fn get_row_length(width: usize) -> usize {
        STREAM_COUNT * width + TAIL_LENGTH
    }

    pub fn get_width(&self) -> usize {
        self.width
    }

    fn locate_rows(&self, rows: Range<usize>) -> Range<usize> {
        rows.start * Self::get_row_length(self.width)..rows.end * Self::get_row_length(self.width)
    }

    pub fn get_rows(&self, rows: Range<usize>) -> &[f32] {
        &self.values[self.locate_rows(rows)]
    }

    pub fn get_rows_mut(&mut self, rows: Range<usize>) -> &mut [f32] {
        let indexes = self.locate_rows(rows);
        &mut self.values[indexes]
    }

    pub fn copy_row(&mut self, source: usize, target: usize) {
        let (source, target) = (self.locate_rows(source..source + 1), self.locate_rows(target..target));
        self.values.copy_within(source, target.start);
    }

    /// Makes the next `Kernels::add_to_streams` copy its addends to all streams of `rows`.
    pub fn begin_rows(&mut self, rows: Range<usize>) {
        let (input_weights, output_weights) = ([1.0, 0.0, 0.0, 0.0], [1.0; STREAM_COUNT]);
        let coefficients = Coefficients { input_weights, output_weights, ..Zeroable::zeroed() };
        let width = self.width;
        for row in self.get_rows_mut(rows).chunks_exact_mut(Self::get_row_length(width)) {
            let (streams, tail) = row.split_at_mut(STREAM_COUNT * width);
            streams.fill(0.0);
            *bytemuck::from_bytes_mut(bytemuck::cast_slice_mut(tail)) = coefficients;
        }
    }

    /// Selects the input of the output head: the weights that the last stage computed, or else the mean.
    pub fn set_final_weights(&mut self, rows: Range<usize>, is_input_delayed: bool) {
        let width = self.width;
        for row in self.get_rows_mut(rows).chunks_exact_mut(Self::get_row_length(width)) {
            let tail: &mut Coefficients =
                bytemuck::from_bytes_mut(bytemuck::cast_slice_mut(&mut row[STREAM_COUNT * width..]));
            tail.used_input_weights = if is_input_delayed { tail.input_weights } else { [0.25; STREAM_COUNT] };
        }
    }

    fn share_rows(values: &mut [f32], width: usize) -> SharedRows<'_> {
        SharedRows { width, values: SharedSlice::new(values) }
    }
}

struct SharedRows<'a> {
    width: usize,
    values: SharedSlice<'a, f32>,
}

impl SharedRows<'_> {
    #[inline(always)]
    fn locate_columns(&self, row: usize, stream: usize, columns: &Range<usize>) -> Range<usize> {
        let start = row * Streams::get_row_length(self.width) + stream * self.width;
        start + columns.start..start + columns.end
    }

    #[inline(always)]
    fn locate_tail(&self, row: usize) -> Range<usize> {
        self.locate_columns(row, STREAM_COUNT, &(0..TAIL_LENGTH))
    }

    /// # Safety
    /// No thread may write the coefficients of `row` concurrently.
    #[inline(always)]
    unsafe fn read_coefficients(&self, row: usize) -> Coefficients {
        // SAFETY: the caller's guarantee.
        *bytemuck::from_bytes(bytemuck::cast_slice(unsafe { self.values.get(self.locate_tail(row)) }))
    }
}

/// Calls `run_part` with each thread's index and its part of `0..unit_count`.
pub(crate) fn split_units(
    pool: &ThreadPool,
    column_count: usize,
    unit_count: usize,
    run_part: impl Fn(usize, Range<usize>) + Sync,
) {
    let thread_count = pool.get_thread_count();
    match column_count < MIN_PARALLEL_COLUMN_COUNT || unit_count == 1 {
        true => run_part(0, 0..unit_count),
        false => pool.run(|index| run_part(index, split_evenly(unit_count, thread_count, index))),
    }
}

#[inline(always)]
fn get_slice_columns(width: usize, slice: usize) -> Range<usize> {
    slice * SLICE_WIDTH..width.min((slice + 1) * SLICE_WIDTH)
}

impl Kernels {
    /// Replaces the streams of `rows` with their mixtures plus the multiples of `addends`. Returns the checksum of the
    /// sums that it added.
    pub fn add_to_streams(
        self,
        pool: &ThreadPool,
        streams: &mut Streams,
        rows: Range<usize>,
        StreamAddends { values, sums, quanta }: StreamAddends,
    ) -> i64 {
        let (width, slice_count) = (streams.width, streams.width.div_ceil(SLICE_WIDTH));
        let shared = Streams::share_rows(&mut streams.values, width);
        let (values, sums) = (SharedSlice::new(values), sums.map(SharedSlice::new));
        ChecksumTerms::collect_checksum(pool, |checksum| {
            split_units(pool, rows.len() * width, rows.len() * slice_count, |thread_index, units| {
                let mut lane_totals = LaneTotals::default();
                dispatch!(self, |simd| for unit in units {
                    let (row, columns) =
                        (rows.start + unit / slice_count, get_slice_columns(width, unit % slice_count));
                    let indexes = row * width + columns.start..row * width + columns.end;
                    // SAFETY: each unit has its own columns of its row, and none writes coefficients.
                    unsafe {
                        let addends = values.get_mut(indexes.clone());
                        if let Some(sums) = &sums {
                            lane_totals.add_sums(indexes.start, sums.get(indexes.clone()));
                            take_sums(simd, sums.get_mut(indexes), quanta[row], addends);
                        }
                        let mut targets = <[&mut [f32]; STREAM_COUNT]>::default();
                        for (stream, target) in targets.iter_mut().enumerate() {
                            *target = shared.values.get_mut(shared.locate_columns(row, stream, &columns));
                        }
                        mix_columns(simd, &shared.read_coefficients(row), addends, targets);
                    }
                });
                checksum.add_term(thread_index, lane_totals.get_checksum());
            });
        })
    }

    /// Computes the coefficients of a stage for `rows`, and the quanta of its output.
    ///
    /// Panics unless `weights` fit the streams.
    pub fn weight_streams(
        self,
        pool: &ThreadPool,
        streams: &mut Streams,
        rows: Range<usize>,
        weights: StreamWeights,
        StreamQuanta { quanta, failed, fraction_bits }: StreamQuanta,
    ) {
        self.project_streams(pool, streams, rows.clone(), weights.matrix);
        let (width, slice_count) = (streams.width, streams.width.div_ceil(SLICE_WIDTH));
        let (shared, partials) = (Streams::share_rows(&mut streams.values, width), &*streams.partials);
        let (quanta, failed) = (SharedSlice::new(quanta), SharedSlice::new(failed));
        let row_length = STREAM_COUNT * slice_count * PANEL_WIDTH;
        split_units(pool, rows.len() * width, rows.len(), |_, units| {
            dispatch!(self, |simd| for row in rows.start + units.start..rows.start + units.end {
                let (products, square_sums) = add_partials(simd, &partials[row * row_length..][..row_length]);
                let mean_square = square_sums.iter().sum::<f32>() / (STREAM_COUNT * width) as f32;
                let least_sum = square_sums.into_iter().fold(f32::INFINITY, f32::min);
                let least_mean_square = if mean_square.is_finite() { least_sum / width as f32 } else { f32::NAN };
                let mut coefficients = compute_coefficients(simd, &weights, products, mean_square);
                // SAFETY: each row belongs to one thread.
                unsafe {
                    if weights.is_input_delayed {
                        coefficients.used_input_weights = shared.read_coefficients(row).input_weights;
                    }
                    let tail = bytemuck::cast::<_, [f32; TAIL_LENGTH]>(coefficients);
                    shared.values.get_mut(shared.locate_tail(row)).copy_from_slice(&tail);
                    quanta.get_mut(row..row + 1)[0] = compute_quantum(least_mean_square, fraction_bits);
                    failed.get_mut(row..row + 1)[0] |= !mean_square.is_finite();
                }
            });
        });
    }

    /// Fills the partials of `rows`, and verifies `matrix` once for each block of rows.
    fn project_streams(self, pool: &ThreadPool, streams: &mut Streams, rows: Range<usize>, matrix: &Matrix) {
        let (width, layout, panel) = (streams.width, matrix.get_layout(), matrix.get_panels());
        assert_eq!(
            (layout.weight_type, layout.output_count, layout.input_count),
            (WeightType::F32, STREAM_COEFFICIENT_COUNT, STREAM_COUNT * width),
            "the matrix does not fit the streams"
        );
        let inputs = panel.get_bytes().as_chunks::<{ PANEL_WIDTH * size_of::<f32>() }>().0;
        let (stream_slice_count, values) = (width.div_ceil(SLICE_WIDTH), &*streams.values);
        let (slice_count, partials) = (STREAM_COUNT * stream_slice_count, SharedSlice::new(&mut streams.partials));
        let checksums = Vec::from_iter((0..rows.len().div_ceil(BLOCK_ROW_COUNT)).map(|_| AtomicU32::new(0)));
        split_units(pool, rows.len() * width, checksums.len() * slice_count, |_, units| {
            dispatch!(self, |simd| for unit in units {
                let (block_index, slice) = (unit / slice_count, unit % slice_count);
                let columns = get_slice_columns(width, slice % stream_slice_count);
                let first_input = slice / stream_slice_count * width + columns.start;
                let product = SliceProduct {
                    weights: &inputs[first_input..][..columns.len()],
                    values: &values[first_input..],
                    row_stride: Streams::get_row_length(width),
                };
                checksums[block_index].fetch_add(sum_bytes(simd, product.weights.as_flattened()), Ordering::Relaxed);
                let first_row = rows.start + block_index * BLOCK_ROW_COUNT;
                product.multiply_rows(simd, first_row..rows.end.min(first_row + BLOCK_ROW_COUNT), |row, results| {
                    let start = (row * slice_count + slice) * PANEL_WIDTH;
                    // SAFETY: each pair of a row and a slice belongs to one unit.
                    unsafe { partials.get_mut(start..start + PANEL_WIDTH) }.copy_from_slice(results);
                });
            });
        });
        let expected = read_word(&panel.checksums[0]);
        panel.mismatch_flag.record_check(checksums.into_iter().all(|checksum| checksum.into_inner() == expected));
    }

    /// Writes the weighted sum of the streams of each of `rows` to that row of `output`.
    pub fn collapse_streams(self, pool: &ThreadPool, streams: &mut Streams, rows: Range<usize>, output: &mut [f32]) {
        let (width, slice_count) = (streams.width, streams.width.div_ceil(SLICE_WIDTH));
        let (shared, output) = (Streams::share_rows(&mut streams.values, width), SharedSlice::new(output));
        split_units(pool, rows.len() * width, rows.len() * slice_count, |_, units| {
            dispatch!(self, |simd| for unit in units {
                let (row, columns) = (rows.start + unit / slice_count, get_slice_columns(width, unit % slice_count));
                let mut sources = [&[][..]; STREAM_COUNT];
                // SAFETY: no unit writes the streams, and each has its own columns of the output.
                let (weights, targets) = unsafe {
                    for (stream, source) in sources.iter_mut().enumerate() {
                        *source = shared.values.get(shared.locate_columns(row, stream, &columns));
                    }
                    let targets = output.get_mut(row * width + columns.start..row * width + columns.end);
                    (shared.read_coefficients(row).used_input_weights, targets)
                };
                for (index, target) in targets.as_chunks_mut::<LANE_COUNT>().0.iter_mut().enumerate() {
                    let mut sum = simd.splat_f32(0.0);
                    for (source, weight) in sources.iter().zip(weights) {
                        sum = simd.fma_f32(simd.load_f32(&source[index * LANE_COUNT..]), simd.splat_f32(weight), sum);
                    }
                    *target = simd.to_array_f32(sum);
                }
            });
        });
    }
}

/// Gives the same bits as `ResidualAdder`, and zeroes `sums`.
#[inline(always)]
fn take_sums<S: Simd>(simd: S, sums: &mut [i64], quantum: f32, values: &mut [f32]) {
    for (values, sums) in values.as_chunks_mut::<LANE_COUNT>().0.iter_mut().zip(sums.as_chunks_mut().0) {
        let addends = simd.mul_f32(simd.convert_i64_to_f32(&std::mem::take(sums)), simd.splat_f32(quantum));
        *values = simd.to_array_f32(simd.add_f32(simd.load_f32(values), addends));
    }
}

/// Zeroes `addends`.
#[inline(always)]
fn mix_columns<S: Simd>(
    simd: S,
    coefficients: &Coefficients,
    addends: &mut [f32],
    mut streams: [&mut [f32]; STREAM_COUNT],
) {
    for (index, addends) in addends.as_chunks_mut::<LANE_COUNT>().0.iter_mut().enumerate() {
        let (addends, column) = (simd.load_f32(&std::mem::take(addends)), index * LANE_COUNT);
        let mut old_values = [addends; STREAM_COUNT];
        for (old_value, stream) in old_values.iter_mut().zip(&streams) {
            *old_value = simd.load_f32(&stream[column..]);
        }
        for (target, stream) in streams.iter_mut().enumerate() {
            let mut sum = simd.mul_f32(addends, simd.splat_f32(coefficients.output_weights[target]));
            for (old_value, weights) in old_values.iter().zip(&coefficients.mixture) {
                sum = simd.fma_f32(*old_value, simd.splat_f32(weights[target]), sum);
            }
            simd.store_f32(sum, &mut stream[column..]);
        }
    }
}

struct SliceProduct<'a> {
    /// The 32 outputs of each input.
    weights: &'a [[u8; PANEL_WIDTH * size_of::<f32>()]],
    /// Starts at the slice's first input in row 0.
    values: &'a [f32],
    row_stride: usize,
}

impl SliceProduct<'_> {
    #[inline(always)]
    fn multiply_rows<S: Simd>(&self, simd: S, mut rows: Range<usize>, store: impl Fn(usize, &[f32; PANEL_WIDTH])) {
        while !rows.is_empty() {
            rows.start += match (const { S::REGISTER_COUNT >= 32 }, rows.len()) {
                (true, 8..) => self.multiply_tile::<S, 8>(simd, rows.start, &store),
                (true, 4..) => self.multiply_tile::<S, 4>(simd, rows.start, &store),
                (_, 2..) => self.multiply_tile::<S, 2>(simd, rows.start, &store),
                _ => self.multiply_tile::<S, 1>(simd, rows.start, &store),
            };
        }
    }

    /// Returns `HEIGHT`.
    #[inline(always)]
    fn multiply_tile<S: Simd, const HEIGHT: usize>(
        &self,
        simd: S,
        first_row: usize,
        store: &impl Fn(usize, &[f32; PANEL_WIDTH]),
    ) -> usize {
        let mut rows = [&self.values[..0]; HEIGHT];
        for (index, row) in rows.iter_mut().enumerate() {
            *row = &self.values[(first_row + index) * self.row_stride..][..self.weights.len()];
        }
        let mut sums = [[simd.splat_f32(0.0); 2]; HEIGHT];
        for (input, bytes) in self.weights.iter().enumerate() {
            let low = simd.cast_bits_to_f32(simd.load_bytes(bytes));
            let high = simd.cast_bits_to_f32(simd.load_bytes(&bytes[LANE_COUNT * size_of::<f32>()..]));
            for index in 0..HEIGHT {
                let value = simd.splat_f32(rows[index][input]);
                sums[index] = [simd.fma_f32(low, value, sums[index][0]), simd.fma_f32(high, value, sums[index][1])];
            }
        }
        for index in 0..HEIGHT {
            let mut squares = simd.splat_f32(0.0);
            for values in rows[index].as_chunks::<LANE_COUNT>().0 {
                squares = simd.fma_f32(simd.load_f32(values), simd.load_f32(values), squares);
            }
            let mut results: [f32; PANEL_WIDTH] =
                bytemuck::cast([simd.to_array_f32(sums[index][0]), simd.to_array_f32(sums[index][1])]);
            results[STREAM_COEFFICIENT_COUNT] = simd.reduce_sum_f32(squares);
            store(first_row + index, &results);
        }
        HEIGHT
    }
}

/// Returns the dot products of a row, and the sum of squares of each of its streams.
#[inline(always)]
fn add_partials<S: Simd>(simd: S, partials: &[f32]) -> ([f32; PANEL_WIDTH], [f32; STREAM_COUNT]) {
    let (mut sums, mut square_sums) = ([simd.splat_f32(0.0); 2], [0.0; STREAM_COUNT]);
    for (square_sum, slices) in square_sums.iter_mut().zip(partials.chunks_exact(partials.len() / STREAM_COUNT)) {
        for slice in slices.as_chunks::<PANEL_WIDTH>().0 {
            sums[0] = simd.add_f32(sums[0], simd.load_f32(slice));
            sums[1] = simd.add_f32(sums[1], simd.load_f32(&slice[LANE_COUNT..]));
            *square_sum += slice[STREAM_COEFFICIENT_COUNT];
        }
    }
    (bytemuck::cast([simd.to_array_f32(sums[0]), simd.to_array_f32(sums[1])]), square_sums)
}

type Mixture = [[f32; STREAM_COUNT]; STREAM_COUNT];

/// Divides each row of `mixture` by its sum plus `epsilon`, and transposes the result.
#[inline(always)]
fn normalize_and_transpose<S: Simd>(simd: S, mixture: Mixture, epsilon: f32) -> Mixture {
    let mut divisors = mixture;
    for (divisors, [first, second, third, fourth]) in divisors.iter_mut().zip(mixture) {
        *divisors = [first + second + third + fourth + epsilon; STREAM_COUNT];
    }
    let quotients = simd.div_f32(simd.load_f32(mixture.as_flattened()), simd.load_f32(divisors.as_flattened()));
    transpose_mixture(bytemuck::cast(simd.to_array_f32(quotients)))
}

#[inline(always)]
fn transpose_mixture(mixture: Mixture) -> Mixture {
    let mut result = mixture;
    for index in 0..LANE_COUNT {
        result[index / STREAM_COUNT][index % STREAM_COUNT] = mixture[index % STREAM_COUNT][index / STREAM_COUNT];
    }
    result
}

#[inline(always)]
fn compute_coefficients<S: Simd>(
    simd: S,
    weights: &StreamWeights,
    mut logits: [f32; PANEL_WIDTH],
    mean_square: f32,
) -> Coefficients {
    let (factor, epsilon) = (1.0 / (mean_square + weights.norm_epsilon).sqrt(), weights.epsilon);
    for (index, (logit, bias)) in logits.iter_mut().zip(&weights.biases[..STREAM_COEFFICIENT_COUNT]).enumerate() {
        *logit = *logit * factor * weights.scales[(index / STREAM_COUNT).min(2)] + bias;
    }
    let sigmoids: Mixture = bytemuck::cast(simd.to_array_f32(compute_sigmoid(simd, simd.load_f32(&logits))));
    let mut mixture: Mixture = bytemuck::cast(simd.to_array_f32(simd.load_f32(&logits[2 * STREAM_COUNT..])));
    for row in &mut mixture {
        let max = row.iter().copied().fold(f32::NEG_INFINITY, f32::max);
        row.iter_mut().for_each(|logit| *logit -= max);
    }
    mixture = bytemuck::cast(simd.to_array_f32(compute_exp(simd, simd.load_f32(mixture.as_flattened()))));
    mixture = normalize_and_transpose(simd, mixture, 0.0);
    mixture.as_flattened_mut().iter_mut().for_each(|weight| *weight += epsilon);
    // An odd count leaves the mixture untransposed.
    for _ in 1..2 * weights.sinkhorn_iteration_count {
        mixture = normalize_and_transpose(simd, mixture, epsilon);
    }
    let input_weights = sigmoids[0].map(|sigmoid| sigmoid + epsilon);
    Coefficients {
        mixture,
        input_weights,
        used_input_weights: input_weights,
        output_weights: sigmoids[1].map(|sigmoid| 2.0 * sigmoid),
        padding: [0.0; STREAM_COUNT],
    }
}
