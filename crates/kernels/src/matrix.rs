//! The packed matrix layout.
//!
//! A matrix is a sequence of *panels* of 32 outputs, so that a kernel reads one sequential stream and holds one output
//! in each lane of two vectors. A panel holds one *block* for every 32 inputs. Everything is in whole cache lines:
//!
//! | Type | Lines of a block |
//! |---|---|
//! | Q4_0, IQ4_NL | f16 scales, 8 of nibbles |
//! | Q4_1 | f16 scales, 8 of nibbles, negated f16 minima |
//! | Q5_0 | f16 scales, 8 of nibbles, 2 of high bits |
//! | Q5_1 | f16 scales, 8 of nibbles, 2 of high bits, negated f16 minima |
//! | IQ4_XS, MXFP4 | 8 of nibbles. One line with the 8-bit scales of two blocks precedes each pair of blocks |
//! | Q3_K | sub-scales, 6 of two 3-bit quants and 2 bits of the last two groups |
//! | Q8_0 | f16 scales, 16 of bytes with a bias of 128 |
//! | Q4_K | sub-scales, 8 of nibbles |
//! | Q5_K | sub-scales, 8 of nibbles, 2 of high bits |
//! | Q6_K | sub-scales, 8 of nibbles, 4 of high bit pairs |
//! | F16 | one per input |
//! | BF16 | one per input; lane `i` holds outputs `i` and `16 + i` |
//! | F32 | two per input |
//!
//! A lane of quants holds a *group* of 4 consecutive inputs. Lines alternate between the two vectors, and successive
//! groups fill a byte from its low bits upwards. A K-quant panel starts with the f16 scales of its super-blocks. The
//! matrix's *phase* is the index of its first block in the first super-block. It follows from the first packed column.
//! The checksum of each panel follows the last panel.

use std::ops::Range;
use std::sync::Arc;

use caldera_system::{CACHE_LINE_BYTE_COUNT, HugeBuffer};

use crate::activations::BLOCK_WIDTH;
use crate::checksum::{MismatchFlag, StoredChecksum, UnitLayout};
use crate::kernel_set::Kernels;
use crate::simd::LANE_COUNT;
use crate::weight_type::{DecodedBlock, SUPER_BLOCK_LENGTH, WeightType, decode_block, with_constant_type};

/// The number of outputs in a panel.
pub const PANEL_WIDTH: usize = 2 * LANE_COUNT;

pub(crate) type Line = [u8; CACHE_LINE_BYTE_COUNT];

impl WeightType {
    pub(crate) const fn get_block_line_count(self) -> usize {
        match self {
            Self::Q3K => 7,
            Self::IQ4XS | Self::MXFP4 => 8,
            Self::Q4_0 | Self::Q4K | Self::IQ4NL => 9,
            Self::Q4_1 => 10,
            Self::Q5_0 | Self::Q5K => 11,
            Self::Q5_1 => 12,
            Self::Q6K => 13,
            Self::Q8_0 => 17,
            Self::F16 | Self::BF16 => 32,
            Self::F32 => 64,
        }
    }

    /// Returns the number of lines of f16 scales for each super-block.
    pub(crate) const fn get_header_line_count(self) -> usize {
        match self {
            Self::Q4K | Self::Q5K => 2,
            Self::Q3K | Self::Q6K | Self::IQ4XS => 1,
            _ => 0,
        }
    }

    /// Returns whether two blocks share one line of scales, which is outside both.
    pub(crate) const fn has_paired_scales(self) -> bool {
        matches!(self, Self::IQ4XS | Self::MXFP4)
    }

    /// Returns the number of lines, after a panel's header, that hold its first `block_count` blocks.
    pub(crate) const fn count_block_lines(self, block_count: usize) -> usize {
        block_count * self.get_block_line_count() + if self.has_paired_scales() { block_count.div_ceil(2) } else { 0 }
    }

    /// Returns the line of a block's scales and the block's first line, both counted from the end of the panel's header.
    pub(crate) const fn locate_block(self, block_index: usize) -> (usize, usize) {
        let first_line = self.count_block_lines(block_index + 1) - self.get_block_line_count();
        (if self.has_paired_scales() { self.count_block_lines(block_index / 2 * 2) } else { first_line }, first_line)
    }

    /// Returns the number of bits of each quant in the first lines of quants, and in the lines of high bits after them.
    pub(crate) const fn get_quant_bit_counts(self) -> [usize; 2] {
        match self {
            Self::Q3K => [3, 0],
            Self::Q5_0 | Self::Q5_1 | Self::Q5K => [4, 1],
            Self::Q6K => [4, 2],
            Self::Q8_0 => [8, 0],
            _ => [4, 0],
        }
    }

    /// Returns the lines of a block at which the quants and their high bits start.
    pub(crate) const fn get_first_quant_lines(self) -> [usize; 2] {
        let first_line = if self.has_paired_scales() { 0 } else { 1 };
        [first_line, first_line + 2 * self.get_quant_bit_counts()[0]]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct MatrixLayout {
    pub weight_type: WeightType,
    /// The number of GGUF rows.
    pub output_count: usize,
    /// The number of weights in each row, a multiple of 32.
    pub input_count: usize,
}

impl MatrixLayout {
    /// Returns the size of the packed matrix, a multiple of 64.
    pub fn get_byte_count(self) -> usize {
        self.get_unit_layout().get_byte_count()
    }

    /// A unit is a panel.
    pub fn get_unit_layout(self) -> UnitLayout {
        UnitLayout {
            unit_byte_count: self.get_panel_line_count() * CACHE_LINE_BYTE_COUNT,
            unit_count: self.get_panel_count(),
        }
    }

    pub(crate) fn get_panel_count(self) -> usize {
        self.output_count.div_ceil(PANEL_WIDTH)
    }

    pub(crate) fn get_block_count(self) -> usize {
        self.input_count / BLOCK_WIDTH
    }

    /// Has room for the super-blocks of any phase.
    fn get_panel_header_line_count(self) -> usize {
        let super_block_count = (self.get_block_count() + SUPER_BLOCK_LENGTH - 1).div_ceil(SUPER_BLOCK_LENGTH);
        super_block_count * self.weight_type.get_header_line_count()
    }

    fn get_panel_line_count(self) -> usize {
        self.get_panel_header_line_count() + self.weight_type.count_block_lines(self.get_block_count())
    }

    fn assert_valid(self) {
        assert!(self.input_count.is_multiple_of(BLOCK_WIDTH), "input_count is not a multiple of 32 in {self:?}");
    }
}

/// Consecutive GGUF rows, of which a range of columns is packed.
#[derive(Clone, Copy)]
pub struct MatrixSource<'a> {
    /// Starts at a GGUF block boundary of the first row.
    pub bytes: &'a [u8],
    /// The distance from one row to the next.
    pub row_byte_count: usize,
    /// The first packed column, counted from the start of `bytes`. A multiple of 32 for quantized types.
    pub first_input: usize,
}

/// Rearranges weights into the packed layout, without changing any value, and writes every byte of `target`.
///
/// Panics if `target` is not `layout.get_byte_count()` long, or if `source` is too short.
pub fn pack_matrix(layout: MatrixLayout, source: MatrixSource<'_>, target: &mut [u8]) {
    layout.assert_valid();
    assert_eq!(target.len(), layout.get_byte_count(), "wrong target size for {layout:?}");
    assert!(
        !layout.weight_type.is_quantized() || source.first_input.is_multiple_of(BLOCK_WIDTH),
        "first_input {} is not a multiple of 32",
        source.first_input
    );
    let unit_layout = layout.get_unit_layout();
    with_constant_type!(layout.weight_type, |TYPE_INDEX| pack_panels(
        WeightType::ALL[TYPE_INDEX],
        layout,
        source,
        &mut target[..unit_layout.locate_checksums(0..0).start]
    ));
    unit_layout.write_checksums(target);
}

fn compute_phase(first_input: usize) -> usize {
    first_input / BLOCK_WIDTH % SUPER_BLOCK_LENGTH
}

#[inline(always)]
fn pack_panels(weight_type: WeightType, layout: MatrixLayout, source: MatrixSource<'_>, target: &mut [u8]) {
    let first_block = source.first_input / BLOCK_WIDTH;
    let (phase, panels) = (compute_phase(source.first_input), target.as_chunks_mut().0);
    for (panel_index, panel) in panels.chunks_exact_mut(layout.get_panel_line_count().max(1)).enumerate() {
        let first_output = panel_index * PANEL_WIDTH;
        let (headers, blocks) = panel.split_at_mut(layout.get_panel_header_line_count());
        headers.as_flattened_mut().fill(0);
        // Zero scales make the padding outputs zero.
        blocks.as_flattened_mut().fill(0);
        for block_index in 0..layout.get_block_count() {
            let (scale_line, first_line) = weight_type.locate_block(block_index);
            let header_line_count = weight_type.get_header_line_count();
            let header =
                &mut headers[(phase + block_index) / SUPER_BLOCK_LENGTH * header_line_count..][..header_line_count];
            for column in 0..PANEL_WIDTH.min(layout.output_count - first_output) {
                let row = &source.bytes[(first_output + column) * source.row_byte_count..];
                if weight_type.is_quantized() {
                    let decoded = decode_block(weight_type, row, first_block + block_index);
                    if weight_type.has_paired_scales() {
                        blocks[scale_line][block_index % 2 * PANEL_WIDTH + column] = decoded.sub_scales[0];
                    }
                    pack_quantized_column(weight_type, &decoded, column, header, &mut blocks[first_line..]);
                } else {
                    let offset = weight_type.get_row_byte_count(source.first_input + block_index * BLOCK_WIDTH);
                    pack_float_column(weight_type, &row[offset..], column, &mut blocks[first_line..]);
                }
            }
        }
    }
}

#[inline(always)]
fn pack_float_column(weight_type: WeightType, values: &[u8], column: usize, block: &mut [Line]) {
    let size = weight_type.get_block_byte_count();
    let slot = if weight_type == WeightType::BF16 { column % LANE_COUNT * 2 + column / LANE_COUNT } else { column };
    let targets = block.as_flattened_mut().chunks_exact_mut(PANEL_WIDTH * size);
    for (target, value) in targets.zip(values[..BLOCK_WIDTH * size].chunks_exact(size)) {
        target[slot * size..][..size].copy_from_slice(value);
    }
}

#[inline(always)]
fn pack_quantized_column(
    weight_type: WeightType,
    decoded: &DecodedBlock,
    column: usize,
    header: &mut [Line],
    block: &mut [Line],
) {
    for (line, scale) in header.iter_mut().zip(decoded.scales) {
        line.as_chunks_mut().0[column] = scale;
    }
    match weight_type {
        _ if weight_type.has_paired_scales() => {}
        _ if header.is_empty() => block[0].as_chunks_mut().0[column] = decoded.scales[0],
        _ => [block[0][column], block[0][PANEL_WIDTH + column]] = decoded.sub_scales,
    }
    if matches!(weight_type, WeightType::Q4_1 | WeightType::Q5_1) {
        block[weight_type.get_block_line_count() - 1].as_chunks_mut().0[column] = decoded.scales[1];
    }
    let groups = bytemuck::cast::<_, [[u8; 4]; 8]>(decoded.quants).map(u32::from_le_bytes);
    if weight_type == WeightType::Q3K {
        let (bit_pairs, high_bits) = (0x0303_0303, 0x0404_0404);
        let remainders =
            [groups[6] & bit_pairs, groups[7] & bit_pairs, (groups[6] & high_bits) >> 2 | (groups[7] & high_bits) >> 1];
        for (index, remainder) in remainders.into_iter().enumerate() {
            let lane = groups[2 * index] | groups[2 * index + 1] << 3 | remainder << 6;
            block[1 + 2 * index + column / LANE_COUNT].as_chunks_mut().0[column % LANE_COUNT] = lane.to_le_bytes();
        }
        return;
    }
    // Stores `bit_count` bits of each quant, from bit `shift` upwards, in the lines from `first_line` on.
    let mut store_bits = |first_line: usize, shift: usize, bit_count: usize| {
        let mask = 0x0101_0101 * ((1 << bit_count) - 1);
        for (index, groups) in groups.chunks_exact(8 / bit_count).enumerate() {
            let fields = groups.iter().enumerate().map(|(field, group)| (group >> shift & mask) << (field * bit_count));
            let lanes = block[first_line + 2 * index + column / LANE_COUNT].as_chunks_mut().0;
            lanes[column % LANE_COUNT] = fields.sum::<u32>().to_le_bytes();
        }
    };
    let ([low_line, high_line], [low_bit_count, high_bit_count]) =
        (weight_type.get_first_quant_lines(), weight_type.get_quant_bit_counts());
    store_bits(low_line, 0, low_bit_count);
    if high_bit_count > 0 {
        store_bits(high_line, low_bit_count, high_bit_count);
    }
}

/// A packed matrix inside a shared buffer.
#[derive(Clone)]
pub struct Matrix {
    layout: MatrixLayout,
    buffer: Arc<HugeBuffer>,
    /// The packed bytes in `buffer`.
    bytes: Range<usize>,
    mismatch_flag: MismatchFlag,
    phase: u8,
    /// Those of `layout`, which a small product cannot afford to compute in each call.
    panel_line_count: u32,
    header_line_count: u32,
}

impl Matrix {
    /// `buffer` holds the output of `pack_matrix` at `byte_offset`, which for full speed is a multiple of 64.
    /// `first_input` is that of its `MatrixSource`.
    ///
    /// Panics if the matrix does not fit in `buffer`.
    pub fn new(layout: MatrixLayout, first_input: usize, buffer: Arc<HugeBuffer>, byte_offset: usize) -> Self {
        layout.assert_valid();
        let bytes = &buffer[byte_offset..][..layout.get_byte_count()];
        Self {
            layout,
            bytes: byte_offset..byte_offset + bytes.len(),
            buffer,
            mismatch_flag: MismatchFlag::default(),
            phase: compute_phase(first_input) as u8,
            panel_line_count: layout.get_panel_line_count() as u32,
            header_line_count: layout.get_panel_header_line_count() as u32,
        }
    }

    /// Replaces the matrix's own flag, so that one flag serves many matrices.
    pub fn with_mismatch_flag(self, mismatch_flag: &MismatchFlag) -> Self {
        Self { mismatch_flag: mismatch_flag.clone(), ..self }
    }

    /// A product sets the flag if a panel that it reads does not match its checksum.
    pub fn get_mismatch_flag(&self) -> &MismatchFlag {
        &self.mismatch_flag
    }

    /// Packs `source` into a buffer of its own.
    pub fn from_source(layout: MatrixLayout, source: MatrixSource<'_>) -> std::io::Result<Self> {
        let mut buffer = HugeBuffer::new(layout.get_byte_count())?;
        pack_matrix(layout, source, &mut buffer);
        Ok(Self::new(layout, source.first_input, Arc::new(buffer), 0))
    }

    /// Returns a BF16 copy of an F32 matrix whose values all fit that type. It gives the same products from half the bytes.
    pub fn narrow_to_bf16(&self) -> Option<Self> {
        let values = self.get_panels().get_bytes().as_chunks::<4>().0;
        if self.layout.weight_type != WeightType::F32 || values.iter().any(|bytes| bytes[..2] != [0; 2]) {
            return None;
        }
        let layout = MatrixLayout { weight_type: WeightType::BF16, ..self.layout };
        let mut buffer = HugeBuffer::new(layout.get_byte_count()).ok()?;
        for (line, outputs) in buffer.chunks_exact_mut(CACHE_LINE_BYTE_COUNT).zip(values.chunks_exact(PANEL_WIDTH)) {
            for (index, lane) in line.as_chunks_mut::<4>().0.iter_mut().enumerate() {
                let ([_, _, first, second], [_, _, third, fourth]) = (outputs[index], outputs[LANE_COUNT + index]);
                *lane = [first, second, third, fourth];
            }
        }
        layout.get_unit_layout().write_checksums(&mut buffer);
        // The copy has valid checksums even if this matrix is damaged.
        self.mismatch_flag.record_check(self.is_intact(Kernels::detect()));
        Some(Self::new(layout, 0, Arc::new(buffer), 0).with_mismatch_flag(&self.mismatch_flag))
    }

    /// Returns whether all panels match their checksums.
    pub fn is_intact(&self, kernels: Kernels) -> bool {
        let unit_layout = self.layout.get_unit_layout();
        (0..unit_layout.unit_count).all(|panel| unit_layout.is_unit_intact(kernels, self.get_bytes(), panel))
    }

    pub fn get_layout(&self) -> MatrixLayout {
        self.layout
    }

    /// Returns the packed bytes.
    pub fn get_bytes(&self) -> &[u8] {
        &self.buffer[self.bytes.clone()]
    }

    #[inline]
    pub(crate) fn get_panels(&self) -> Panels<'_> {
        let (lines, panel_count) = (self.get_bytes().as_chunks().0, self.layout.get_panel_count());
        let (lines, checksum_lines) = lines.split_at(panel_count * self.panel_line_count as usize);
        Panels {
            lines,
            checksums: &checksum_lines.as_flattened().as_chunks().0[..panel_count],
            mismatch_flag: &self.mismatch_flag,
            panel_line_count: self.panel_line_count,
            header_line_count: self.header_line_count,
            block_count: self.layout.get_block_count() as u32,
            phase: self.phase,
            weight_type: self.layout.weight_type,
        }
    }
}

impl std::fmt::Debug for Matrix {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Matrix").field(&self.layout).finish()
    }
}

/// Consecutive panels of a matrix. It is small, because worker threads read it from the driver's cache.
#[derive(Clone, Copy)]
pub(crate) struct Panels<'a> {
    pub(crate) lines: &'a [Line],
    /// One for each panel.
    pub(crate) checksums: &'a [StoredChecksum],
    pub(crate) mismatch_flag: &'a MismatchFlag,
    pub(crate) panel_line_count: u32,
    pub(crate) header_line_count: u32,
    pub(crate) block_count: u32,
    pub(crate) phase: u8,
    pub(crate) weight_type: WeightType,
}

impl<'a> Panels<'a> {
    #[inline(always)]
    pub(crate) fn select(self, panels: Range<usize>) -> Self {
        let line_count = self.panel_line_count as usize;
        let lines = &self.lines[panels.start * line_count..panels.end * line_count];
        Self { lines, checksums: &self.checksums[panels], ..self }
    }

    #[inline(always)]
    pub(crate) fn get_bytes(self) -> &'a [u8] {
        self.lines.as_flattened()
    }
}
