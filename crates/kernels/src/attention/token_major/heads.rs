//! From the output of a projection to the integers of a query, key or value: norm, RoPE, Hadamard transform and
//! quantization.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use caldera_system::ThreadPool;

use super::super::head::transform_hadamard;
use super::super::{Line, Rope, RopeLayout, grow_lines};
use super::format::VectorFormat;
use super::run_jobs;
use crate::activations::{Activations, BLOCK_WIDTH};
use crate::checksum::compute_checksum;
use crate::kernel_set::{Kernels, dispatch};
use crate::simd::{LANE_COUNT, Simd};

/// 2^-40. A vector with a smaller magnitude is quantized to zero.
const MIN_MAGNITUDE: f32 = f32::from_bits((127 - 40) << 23);
/// The L2 norm of 16-bit integers. By the Cauchy-Schwarz inequality, a dot product fits in `i32`.
const NORM_LIMIT: f32 = 32000.0;
/// The greatest 16-bit integer. The remaining bits of a weighted sum of values go to the weights.
const WIDE_LIMIT: f32 = 8191.0;
/// `write_heads` gives each job about this many values.
const JOB_VALUE_COUNT: usize = 4096;

/// A block of 32 channels, in the order of `Simd::interleave_to_i16`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct Integers(pub(super) [i16; BLOCK_WIDTH]);

/// An RMS norm or, with a bias, a layer norm.
#[derive(Clone, Copy)]
pub struct Norm<'a> {
    pub weights: &'a [f32],
    pub bias: Option<&'a [f32]>,
    pub epsilon: f32,
}

/// The rotations of the rows of a batch.
pub struct RopeTable {
    rope: Rope,
    /// For each row and rotated pair.
    rotations: Vec<[f32; 2]>,
    /// One for each row.
    checksums: Vec<u32>,
    /// Whether it rotates the last channels of a head instead of the first.
    is_trailing: bool,
}

impl RopeTable {
    pub fn new(rope: Rope) -> Self {
        Self { rope, rotations: Vec::new(), checksums: Vec::new(), is_trailing: false }
    }

    /// Returns a table that rotates the last channels of heads whose size is a multiple of 32.
    pub fn for_last_channels(rope: Rope) -> Self {
        Self { is_trailing: true, ..Self::new(rope) }
    }

    /// Replaces the table with one row for each of `positions`.
    pub fn set_positions(&mut self, positions: impl Iterator<Item = usize>) {
        self.rotations.clear();
        self.checksums.clear();
        for (row, position) in positions.enumerate() {
            let rotations =
                self.rope.frequencies.iter().map(|&frequency| self.rope.compute_rotation(position, frequency));
            self.rotations.extend(rotations);
            self.checksums.push(compute_checksum(bytemuck::cast_slice(self.get_rotations(row))));
        }
    }

    #[inline(always)]
    fn get_rotations(&self, row: usize) -> &[[f32; 2]] {
        let pair_count = self.rope.frequencies.len();
        &self.rotations[row * pair_count..][..pair_count]
    }

    pub(super) fn are_rows_intact(&self, kernels: Kernels, mut rows: Range<usize>) -> bool {
        self.rope.is_intact()
            && rows.all(|row| {
                kernels.compute_checksum(bytemuck::cast_slice(self.get_rotations(row))) == self.checksums[row]
            })
    }

    #[inline(always)]
    pub(super) fn rotate_channels<const IS_INVERSE: bool>(&self, row: usize, layout: RopeLayout, channels: &mut [f32]) {
        let pair_count = self.rope.frequencies.len();
        let first_channel = if self.is_trailing { channels.len() - 2 * pair_count } else { 0 };
        let channels = &mut channels[first_channel..];
        let rotations = self.get_rotations(row);
        let rotate = |first: f32, second: f32, [sine, cosine]: [f32; 2]| {
            let sine = if IS_INVERSE { -sine } else { sine };
            [first * cosine - second * sine, second * cosine + first * sine]
        };
        if layout == RopeLayout::Interleaved {
            for (pair, &rotation) in channels.as_chunks_mut::<2>().0.iter_mut().zip(rotations) {
                *pair = rotate(pair[0], pair[1], rotation);
            }
            return;
        }
        let (firsts, seconds) = channels.split_at_mut(pair_count);
        for ((first, second), &rotation) in firsts.iter_mut().zip(seconds).zip(rotations) {
            [*first, *second] = rotate(*first, *second, rotation);
        }
    }
}

/// Heads of `size` channels in the output of a projection, and the operations that they still need.
#[derive(Clone, Copy)]
pub struct HeadSource<'a> {
    /// Starts at the first channel of head 0 of row 0.
    pub values: &'a [f32],
    pub row_stride: usize,
    pub head_stride: usize,
    pub size: usize,
    pub norm: Option<Norm<'a>>,
    /// Applies after the norm.
    pub rope: Option<(&'a RopeTable, RopeLayout)>,
}

impl<'a> HeadSource<'a> {
    /// Describes consecutive heads without a norm or a rotation.
    pub fn new(values: &'a [f32], row_stride: usize, size: usize) -> Self {
        Self { values, row_stride, head_stride: size, size, norm: None, rope: None }
    }

    /// Returns the head in `lines`, normalized, rotated and padded with zeros to a multiple of 32 channels.
    #[inline(always)]
    pub(super) fn load_head<'b, S: Simd>(
        &self,
        simd: S,
        row: usize,
        head: usize,
        lines: &'b mut Vec<Line>,
    ) -> &'b mut [Line] {
        let line_count = self.size.next_multiple_of(BLOCK_WIDTH) / LANE_COUNT;
        grow_lines(lines, line_count);
        let lines = &mut lines[..line_count];
        let (channels, padding) = bytemuck::cast_slice_mut::<Line, f32>(lines).split_at_mut(self.size);
        channels.copy_from_slice(&self.values[row * self.row_stride + head * self.head_stride..][..self.size]);
        padding.fill(0.0);
        if let Some(norm) = self.norm {
            apply_norm(simd, norm, lines, self.size);
        }
        if let Some((table, layout)) = self.rope {
            table.rotate_channels::<false>(row, layout, bytemuck::cast_slice_mut(lines));
        }
        lines
    }

    /// Writes the integers of the head's Hadamard transform to `target`, and returns their scale, which is NaN if the
    /// head has a non-finite value.
    #[inline(always)]
    pub(super) fn quantize_head<S: Simd>(
        &self,
        simd: S,
        [row, head]: [usize; 2],
        format: VectorFormat,
        lines: &mut Vec<Line>,
        target: &mut [Integers],
    ) -> f32 {
        let (lines, target) = (self.load_head(simd, row, head, lines), &mut target[..format.block_count]);
        assert_eq!(lines.len(), 2 * target.len(), "heads of {} channels do not fit the KV format", self.size);
        transform_hadamard(simd, lines);
        let mut maxima = simd.splat_i32(0);
        for line in lines.iter() {
            maxima = simd.max_i32(maxima, simd.to_magnitude_bits(simd.load_f32(&line.0)));
        }
        let magnitude = f32::from_bits(simd.reduce_max_i32(maxima) as u32);
        let scale = match format.is_wide {
            true => (magnitude / WIDE_LIMIT).max(sum_squares(simd, lines).sqrt() / NORM_LIMIT),
            false => magnitude / f32::from(i8::MAX),
        };
        if !(magnitude >= MIN_MAGNITUDE && scale.is_finite()) {
            target.fill(Integers::zeroed());
            return if magnitude < MIN_MAGNITUDE { 0.0 } else { f32::NAN };
        }
        let inverse_scale = simd.splat_f32(1.0 / scale);
        for (integers, [low, high]) in target.iter_mut().zip(lines.as_chunks().0) {
            let low = simd.round_to_i32(simd.mul_f32(simd.load_f32(&low.0), inverse_scale));
            let high = simd.round_to_i32(simd.mul_f32(simd.load_f32(&high.0), inverse_scale));
            simd.store_bytes(simd.interleave_to_i16(low, high), bytemuck::bytes_of_mut(integers));
        }
        scale
    }
}

#[inline(always)]
pub(in super::super) fn sum_squares<S: Simd>(simd: S, lines: &[Line]) -> f32 {
    let mut sums = simd.splat_f32(0.0);
    for line in lines {
        sums = simd.fma_f32(simd.load_f32(&line.0), simd.load_f32(&line.0), sums);
    }
    simd.reduce_sum_f32(sums)
}

/// The 16-bit integers of one line.
pub(in super::super) type WideLine = [i16; LANE_COUNT];

/// Rounds `lines` to the whole range of `i16`, and returns the scale, which is NaN if a value is not finite.
#[inline(always)]
pub(in super::super) fn quantize_lines<S: Simd>(simd: S, lines: &[[f32; LANE_COUNT]], targets: &mut [WideLine]) -> f32 {
    let mut maxima = simd.splat_i32(0);
    for line in lines {
        maxima = simd.max_i32(maxima, simd.to_magnitude_bits(simd.load_f32(line)));
    }
    let magnitude = f32::from_bits(simd.reduce_max_i32(maxima) as u32);
    if !(MIN_MAGNITUDE..f32::INFINITY).contains(&magnitude) {
        targets.fill([0; LANE_COUNT]);
        return if magnitude < MIN_MAGNITUDE { 0.0 } else { f32::NAN };
    }
    let factor = simd.splat_f32(f32::from(i16::MAX) / magnitude);
    for (target, line) in targets.iter_mut().zip(lines) {
        *target = simd.narrow_to_i16(simd.round_to_i32(simd.mul_f32(simd.load_f32(line), factor)));
    }
    magnitude / f32::from(i16::MAX)
}

#[inline(always)]
pub(in super::super) fn dequantize_line<S: Simd>(simd: S, integers: &WideLine, scale: S::F32) -> S::F32 {
    simd.mul_f32(simd.convert_to_f32(simd.widen_i16(integers)), scale)
}

/// Normalizes the first `size` channels of `lines`. The others are zero.
#[inline(always)]
fn apply_norm<S: Simd>(simd: S, norm: Norm, lines: &mut [Line], size: usize) {
    if norm.bias.is_some() {
        let mut sums = simd.splat_f32(0.0);
        for line in lines.iter() {
            sums = simd.add_f32(sums, simd.load_f32(&line.0));
        }
        let mean = simd.reduce_sum_f32(sums) / size as f32;
        for channel in &mut bytemuck::cast_slice_mut::<Line, f32>(lines)[..size] {
            *channel -= mean;
        }
    }
    let factor = 1.0 / (sum_squares(simd, lines) / size as f32 + norm.epsilon).sqrt();
    let channels = &mut bytemuck::cast_slice_mut::<Line, f32>(lines)[..size];
    for (channel, weight) in channels.iter_mut().zip(&norm.weights[..size]) {
        *channel = *channel * factor * weight;
    }
    for (channel, bias) in channels.iter_mut().zip(norm.bias.unwrap_or_default()) {
        *channel += bias;
    }
}

/// Where the heads of a row go in an `Activations` buffer. Each is padded with zeros to a multiple of 32 columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeadLayout {
    /// One after the other, in the same row.
    Columns,
    /// Head `h` of row `r` is row `r * head_count + h`.
    Rows { head_count: usize },
    /// Group `g` of row `r` is row `r * group_count + g`, with its heads one after the other.
    Groups { group_count: usize, group_head_count: usize },
}

impl HeadLayout {
    /// Returns the row and the first block of a head of `block_count` blocks. Distinct heads share no block.
    #[inline(always)]
    pub(super) fn locate_head(self, row: usize, head: usize, block_count: usize) -> (usize, usize) {
        match self {
            Self::Columns => (row, head * block_count),
            Self::Rows { head_count } => {
                assert!(head < head_count, "head {head} is not below head_count {head_count}");
                (row * head_count + head, 0)
            }
            Self::Groups { group_count, group_head_count } => {
                assert!(head / group_head_count < group_count, "head {head} is outside {self:?}");
                (row * group_count + head / group_head_count, head % group_head_count * block_count)
            }
        }
    }
}

impl Kernels {
    /// Makes `heads` of `rows` of `source` an input of matrix products. Panics unless `rows` ascend.
    #[allow(unsafe_code)]
    pub fn write_heads(
        self,
        pool: &ThreadPool,
        source: HeadSource,
        (rows, heads): (&[u32], std::ops::Range<usize>),
        layout: HeadLayout,
        output: &mut Activations,
    ) {
        assert!(rows.is_sorted_by(|left, right| left < right), "rows must ascend");
        let job_row_count = JOB_VALUE_COUNT.div_ceil((heads.len() * source.size).max(1));
        let writer = output.get_writer();
        run_jobs(pool, &mut Vec::new(), rows.len().div_ceil(job_row_count), |lines: &mut Vec<Line>, job_index| {
            dispatch!(self, |simd| {
                for &row in rows.iter().skip(job_index * job_row_count).take(job_row_count) {
                    for head in heads.clone() {
                        let blocks = source.load_head(simd, row as usize, head, lines).as_chunks().0;
                        let (output_row, first_block) = layout.locate_head(row as usize, head, blocks.len());
                        for (offset, [low, high]) in blocks.iter().enumerate() {
                            let vectors = [simd.load_f32(&low.0), simd.load_f32(&high.0)];
                            // SAFETY: the rows are distinct, and each belongs to one job.
                            unsafe { writer.write_block(simd, output_row, first_block + offset, vectors) };
                        }
                    }
                }
            });
        });
    }
}
