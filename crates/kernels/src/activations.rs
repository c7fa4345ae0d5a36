//! Input rows of matrix products, as `f32` and as 8-bit blocks.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use caldera_system::SharedSlice;

use crate::kernel_set::{Kernels, dispatch};
use crate::simd::{LANE_COUNT, Simd};
use crate::weight_type::WeightType;

/// The number of consecutive values that share a quantization scale. All widths are multiples of it.
pub const BLOCK_WIDTH: usize = 32;
/// 2^-100. A block whose greatest magnitude is smaller is quantized to zero, so that `127 / magnitude` stays finite.
const MIN_BLOCK_MAGNITUDE: f32 = f32::from_bits((127 - 100) << 23);

/// The representations that an `Activations` buffer stores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ActivationForms {
    /// Read by F32, F16 and BF16 matrices.
    pub float: bool,
    /// Read by quantized matrices.
    pub quantized: bool,
    /// The rounding error of the quantized form, itself quantized. Quantized matrices then read both, which gives about
    /// 16 bits for twice the arithmetic. Requires `quantized`.
    pub remainder: bool,
}

impl ActivationForms {
    /// The forms that every matrix can read.
    pub const ALL: Self = Self { float: true, quantized: true, remainder: false };
}

impl std::ops::BitOr for ActivationForms {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self {
            float: self.float || other.float,
            quantized: self.quantized || other.quantized,
            remainder: self.remainder || other.remainder,
        }
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct FloatBlock(pub(crate) [f32; BLOCK_WIDTH]);

/// One cache line, so threads that write different blocks share no line. The sums cancel the bias of unsigned weights;
/// each is stored in the form in which a kernel uses it, because a broadcast from memory needs no arithmetic unit.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct QuantizedBlock {
    /// 32 `i8` values in -127..=127, in groups of 4.
    pub(crate) groups: [i32; BLOCK_WIDTH / 4],
    /// NaN if the block has a non-finite value.
    pub(crate) scale: f32,
    /// `-(scale * sum)`, where `sum` is the sum of the values.
    pub(crate) negated_scaled_sum: f32,
    pub(crate) sum_times_minus_8: i32,
    pub(crate) sum_times_minus_128: i32,
    pub(crate) half_sums_times_minus_32: [i32; 2],
    pub(crate) sum_times_minus_16: i32,
    padding: i32,
}

/// A buffer of `row_capacity` rows of `width` values, initially zero.
pub struct Activations {
    row_capacity: usize,
    width: usize,
    forms: ActivationForms,
    /// Blocks from one row to the next. It is odd, which spreads the rows of a tile over the cache sets.
    /// The remainder blocks of a row follow its quantized blocks.
    row_stride: usize,
    float_blocks: Vec<FloatBlock>,
    quantized_blocks: Vec<QuantizedBlock>,
}

impl Activations {
    /// Panics if `width` is not a multiple of 32.
    pub fn new(row_capacity: usize, width: usize, forms: ActivationForms) -> Self {
        assert!(width.is_multiple_of(BLOCK_WIDTH), "width {width} is not a multiple of {BLOCK_WIDTH}");
        assert!(forms.quantized || !forms.remainder, "{forms:?} has a remainder but no quantized form");
        let row_stride = ((1 + usize::from(forms.remainder)) * width / BLOCK_WIDTH) | 1;
        let block_count = row_capacity * row_stride;
        Self {
            row_capacity,
            width,
            forms,
            row_stride,
            float_blocks: vec![Zeroable::zeroed(); if forms.float { block_count } else { 0 }],
            quantized_blocks: vec![Zeroable::zeroed(); if forms.quantized { block_count } else { 0 }],
        }
    }

    pub fn get_row_capacity(&self) -> usize {
        self.row_capacity
    }

    pub fn get_width(&self) -> usize {
        self.width
    }

    pub fn get_forms(&self) -> ActivationForms {
        self.forms
    }

    /// Removes the float form, or restores it if the buffer was created with one. Its rows are stale until they are written.
    pub fn set_float_form(&mut self, is_stored: bool) {
        self.forms.float = is_stored && !self.float_blocks.is_empty();
    }

    /// Panics if the buffer has no float form.
    pub fn get_float_row(&self, row: usize) -> &[f32] {
        bytemuck::cast_slice(&self.float_blocks[row * self.row_stride..][..self.width / BLOCK_WIDTH])
    }

    /// Returns the values that quantized matrices read for `row`. Panics if the buffer has no quantized form.
    pub fn dequantize_row(&self, row: usize) -> Vec<f32> {
        let dequantize = |block: &QuantizedBlock| {
            bytemuck::cast::<_, [i8; BLOCK_WIDTH]>(block.groups).map(|value| f32::from(value) * block.scale)
        };
        let parts = self.list_part_offsets(WeightType::Q8_0).map(|offset| {
            let blocks = &self.quantized_blocks[row * self.row_stride + offset..][..self.width / BLOCK_WIDTH];
            blocks.iter().flat_map(dequantize).collect::<Vec<_>>()
        });
        parts
            .reduce(|left, right| left.iter().zip(right).map(|(left, right)| left + right).collect())
            .unwrap_or_default()
    }

    /// Returns the first block, in a row, of each part that a `weight_type` matrix multiplies. The parts sum to the row.
    #[inline(always)]
    pub(crate) fn list_part_offsets(&self, weight_type: WeightType) -> impl ExactSizeIterator<Item = usize> + Clone {
        let part_count = 1 + usize::from(self.forms.remainder && weight_type.is_quantized());
        (0..part_count).map(|part_index| part_index * (self.width / BLOCK_WIDTH))
    }

    pub(crate) fn get_row_stride(&self) -> usize {
        self.row_stride
    }

    pub(crate) fn get_float_blocks(&self) -> &[FloatBlock] {
        &self.float_blocks
    }

    pub(crate) fn get_quantized_blocks(&self) -> &[QuantizedBlock] {
        &self.quantized_blocks
    }

    /// Returns `blocks` of `row` in the form that a `weight_type` matrix reads.
    pub(crate) fn get_block_bytes(&self, weight_type: WeightType, row: usize, blocks: Range<usize>) -> &[u8] {
        match weight_type.is_quantized() {
            true => bytemuck::cast_slice(&self.quantized_blocks[row * self.row_stride..][blocks]),
            false => bytemuck::cast_slice(&self.float_blocks[row * self.row_stride..][blocks]),
        }
    }

    pub(crate) fn get_writer(&mut self) -> ActivationWriter<'_> {
        ActivationWriter {
            forms: self.forms,
            row_block_count: self.width / BLOCK_WIDTH,
            row_stride: self.row_stride,
            float_blocks: SharedSlice::new(&mut self.float_blocks),
            quantized_blocks: SharedSlice::new(&mut self.quantized_blocks),
        }
    }
}

/// Lets several threads write distinct blocks of an `Activations` buffer.
pub(crate) struct ActivationWriter<'a> {
    forms: ActivationForms,
    row_block_count: usize,
    row_stride: usize,
    float_blocks: SharedSlice<'a, FloatBlock>,
    quantized_blocks: SharedSlice<'a, QuantizedBlock>,
}

impl ActivationWriter<'_> {
    /// Returns the indexes of the blocks of `read_row`.
    fn locate_row(&self, row: usize) -> [std::ops::Range<usize>; 2] {
        let form_counts =
            [self.forms.float.into(), usize::from(self.forms.quantized) + usize::from(self.forms.remainder)];
        form_counts.map(|form_count| match form_count {
            0 => 0..0,
            _ => row * self.row_stride..row * self.row_stride + form_count * self.row_block_count,
        })
    }

    /// Prepares the calling thread to write the quantized forms of `row`, and with `has_floats` its float form.
    pub(crate) fn prefetch_row(&self, row: usize, has_floats: bool) {
        let [float_blocks, quantized_blocks] = self.locate_row(row);
        self.float_blocks.prefetch_for_write(if has_floats { float_blocks } else { 0..0 });
        self.quantized_blocks.prefetch_for_write(quantized_blocks);
    }

    /// Returns the blocks of `row` in the float form and in the quantized forms. Those of a missing form are empty.
    ///
    /// # Safety
    /// No thread may write `row` while the result is live.
    pub(crate) unsafe fn read_row(&self, row: usize) -> (&[FloatBlock], &[QuantizedBlock]) {
        let [float_blocks, quantized_blocks] = self.locate_row(row);
        // SAFETY: the caller's guarantee.
        unsafe { (self.float_blocks.get(float_blocks), self.quantized_blocks.get(quantized_blocks)) }
    }

    /// Returns the quantized blocks of `row`, followed by its remainder blocks.
    ///
    /// # Safety
    /// No other thread may access `row` while the result is live.
    #[expect(clippy::mut_from_ref, reason = "the caller guarantees exclusive access")]
    pub(crate) unsafe fn get_quantized_row(&self, row: usize) -> &mut [QuantizedBlock] {
        let (start, block_count) =
            (row * self.row_stride, (1 + usize::from(self.forms.remainder)) * self.row_block_count);
        // SAFETY: the caller's guarantee.
        unsafe { self.quantized_blocks.get_mut(start..start + block_count) }
    }

    /// Stores columns `32 * block_index..32 * (block_index + 1)` of `row` in every form of the buffer.
    ///
    /// # Safety
    /// No other thread may write the same block concurrently.
    #[inline(always)]
    pub(crate) unsafe fn write_block<S: Simd>(&self, simd: S, row: usize, block_index: usize, values: [S::F32; 2]) {
        // SAFETY: the caller's guarantee.
        unsafe { self.write_measured_block(simd, row, block_index, values, find_magnitude(simd, values)) }
    }

    /// Like `write_block`, with the result of `find_magnitude` for `values`.
    ///
    /// # Safety
    /// No other thread may write the same block concurrently.
    #[inline(always)]
    pub(crate) unsafe fn write_measured_block<S: Simd>(
        &self,
        simd: S,
        row: usize,
        block_index: usize,
        values: [S::F32; 2],
        magnitude: f32,
    ) {
        assert!(block_index < self.row_block_count);
        let index = row * self.row_stride + block_index;
        if self.forms.float {
            // SAFETY: the caller guarantees exclusive access to this block.
            let target = unsafe { &mut self.float_blocks.get_mut(index..index + 1)[0].0 };
            simd.store_f32(values[0], target);
            simd.store_f32(values[1], &mut target[LANE_COUNT..]);
        }
        if self.forms.quantized {
            // SAFETY: as above.
            let target = unsafe { &mut self.quantized_blocks.get_mut(index..index + 1)[0] };
            *target = quantize_block(simd, values, magnitude);
            if self.forms.remainder {
                let index = index + self.row_block_count;
                // SAFETY: as above. Each block has its own remainder block.
                let remainder = unsafe { &mut self.quantized_blocks.get_mut(index..index + 1)[0] };
                // A function of its own keeps this out of the loops of buffers without a remainder.
                simd.vectorize(
                    #[inline(always)]
                    move || {
                        let errors = subtract_block(simd, values, target);
                        *remainder = quantize_block(simd, errors, find_magnitude(simd, errors));
                    },
                );
            }
        }
    }
}

/// Returns `values` minus the values that `block` represents.
#[inline(always)]
fn subtract_block<S: Simd>(simd: S, mut values: [S::F32; 2], block: &QuantizedBlock) -> [S::F32; 2] {
    let halves: &[[i8; LANE_COUNT]; 2] = bytemuck::cast_ref(&block.groups);
    for (vector, half) in values.iter_mut().zip(halves) {
        *vector = simd.fma_f32(simd.convert_to_f32(simd.widen_i8(half)), simd.splat_f32(-block.scale), *vector);
    }
    values
}

/// Returns the greatest magnitude in a block, or NaN if it has one.
#[inline(always)]
pub(crate) fn find_magnitude<S: Simd>(simd: S, values: [S::F32; 2]) -> f32 {
    let magnitudes = simd.max_i32(simd.to_magnitude_bits(values[0]), simd.to_magnitude_bits(values[1]));
    f32::from_bits(simd.reduce_max_i32(magnitudes) as u32)
}

#[inline(always)]
fn quantize_block<S: Simd>(simd: S, values: [S::F32; 2], magnitude: f32) -> QuantizedBlock {
    if !(MIN_BLOCK_MAGNITUDE..f32::INFINITY).contains(&magnitude) {
        let scale = if magnitude.is_finite() { 0.0 } else { f32::NAN };
        return QuantizedBlock { scale, ..Zeroable::zeroed() };
    }
    let scale = magnitude * (1.0 / 127.0);
    let inverse_scale = simd.splat_f32(127.0 / magnitude);
    let low = simd.round_to_i32(simd.mul_f32(values[0], inverse_scale));
    let high = simd.round_to_i32(simd.mul_f32(values[1], inverse_scale));
    // Each half sum fits in 16 bits, so one horizontal reduction yields both.
    let packed_sums = simd.reduce_sum_i32(simd.add_i32(low, simd.shift_left_i32(high, 16)));
    let low_sum = i32::from(packed_sums as i16);
    let high_sum = (packed_sums - low_sum) >> 16;
    QuantizedBlock::new(bytemuck::cast([simd.narrow_to_i8(low), simd.narrow_to_i8(high)]), scale, [low_sum, high_sum])
}

impl QuantizedBlock {
    /// `half_sums` are the sums of the first and of the last 16 values.
    #[inline(always)]
    pub(crate) fn new(groups: [i32; BLOCK_WIDTH / 4], scale: f32, half_sums: [i32; 2]) -> Self {
        let sum = half_sums[0] + half_sums[1];
        Self {
            groups,
            scale,
            negated_scaled_sum: scale * -sum as f32,
            sum_times_minus_8: -8 * sum,
            sum_times_minus_128: -128 * sum,
            half_sums_times_minus_32: [-32 * half_sums[0], -32 * half_sums[1]],
            sum_times_minus_16: -16 * sum,
            padding: 0,
        }
    }
}

impl Kernels {
    /// Returns the checksum of `row` in `forms`. Panics if `input` lacks the float or quantized form that `forms` has.
    pub fn compute_row_checksum(self, input: &Activations, row: usize, forms: ActivationForms) -> u32 {
        let part_counts = [
            (WeightType::F32, usize::from(forms.float)),
            (WeightType::Q8_0, usize::from(forms.quantized) + usize::from(forms.remainder)),
        ];
        let parts = part_counts.into_iter().filter(|&(_, part_count)| part_count > 0);
        parts.fold(0, |checksum, (weight_type, part_count)| {
            let bytes = input.get_block_bytes(weight_type, row, 0..part_count * input.width / BLOCK_WIDTH);
            self.compute_checksum(bytes).wrapping_add(checksum)
        })
    }

    /// Stores `values` as `row` of `output`. Panics if their count differs from the width of `output`.
    pub fn write_row(self, output: &mut Activations, row: usize, values: &[f32]) {
        assert_eq!(values.len(), output.width, "the value count differs from the width");
        let writer = output.get_writer();
        dispatch!(self, |simd| {
            for (block_index, block) in values.as_chunks::<BLOCK_WIDTH>().0.iter().enumerate() {
                let vectors = [simd.load_f32(block), simd.load_f32(&block[LANE_COUNT..])];
                // SAFETY: only this thread has the writer.
                unsafe { writer.write_block(simd, row, block_index, vectors) };
            }
        });
    }
}
