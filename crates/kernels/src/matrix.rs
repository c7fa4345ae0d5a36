//! The packed matrix layout.
//!
//! A matrix is a sequence of *panels* of 32 outputs, so that a kernel reads one sequential stream and holds one output
//! in each lane of two vectors. A panel holds one *block* for every 32 inputs. Everything is in whole cache lines:
//!
//! | Type | Lines of a block |
//! |---|---|
//! | Q4_0 | f16 scales, 8 of nibbles |
//! | Q8_0 | f16 scales, 16 of bytes with a bias of 128 |
//! | Q4_K | sub-scales, 8 of nibbles |
//! | Q5_K | sub-scales, 8 of nibbles, 2 of high bits |
//! | Q6_K | sub-scales, 8 of nibbles, 4 of high bit pairs |
//! | F16 | one per input |
//! | BF16 | one per input; lane `i` holds outputs `i` and `16 + i` |
//! | F32 | two per input |
//!
//! A lane of quants holds a *group* of 4 consecutive inputs. Lines alternate between the two vectors, and successive
//! groups fill a byte from its low bits upwards. A K-quant panel starts with the f16 scales of its super-blocks. A
//! K-quant matrix starts with one line that holds its *phase*, the index of its first block in the first super-block.

use std::sync::Arc;

use caldera_system::{CACHE_LINE_BYTE_COUNT, HugeBuffer};

use crate::activations::BLOCK_WIDTH;
use crate::simd::LANE_COUNT;
use crate::weight_type::{DecodedBlock, SUPER_BLOCK_LENGTH, WeightType, decode_block};

/// The number of outputs in a panel.
pub const PANEL_WIDTH: usize = 2 * LANE_COUNT;
/// The lines of a block at which the quants and their high bits start.
pub(crate) const FIRST_QUANT_LINE: usize = 1;
pub(crate) const FIRST_HIGH_BIT_LINE: usize = 9;

pub(crate) type Line = [u8; CACHE_LINE_BYTE_COUNT];

impl WeightType {
    pub(crate) const fn get_block_line_count(self) -> usize {
        match self {
            Self::Q4_0 | Self::Q4K => 9,
            Self::Q5K => 11,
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
            Self::Q6K => 1,
            _ => 0,
        }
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
        (self.get_prefix_line_count() + self.get_panel_count() * self.get_panel_line_count()) * CACHE_LINE_BYTE_COUNT
    }

    pub(crate) fn get_panel_count(self) -> usize {
        self.output_count.div_ceil(PANEL_WIDTH)
    }

    pub(crate) fn get_block_count(self) -> usize {
        self.input_count / BLOCK_WIDTH
    }

    fn get_prefix_line_count(self) -> usize {
        self.weight_type.get_header_line_count().min(1)
    }

    /// Has room for the super-blocks of any phase.
    fn get_panel_header_line_count(self) -> usize {
        let super_block_count = (self.get_block_count() + SUPER_BLOCK_LENGTH - 1).div_ceil(SUPER_BLOCK_LENGTH);
        super_block_count * self.weight_type.get_header_line_count()
    }

    fn get_panel_line_count(self) -> usize {
        self.get_panel_header_line_count() + self.get_block_count() * self.weight_type.get_block_line_count()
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
    // Each call is specialized for its constant type.
    match layout.weight_type {
        WeightType::Q4_0 => pack_panels(WeightType::Q4_0, layout, source, target),
        WeightType::Q8_0 => pack_panels(WeightType::Q8_0, layout, source, target),
        WeightType::Q4K => pack_panels(WeightType::Q4K, layout, source, target),
        WeightType::Q5K => pack_panels(WeightType::Q5K, layout, source, target),
        WeightType::Q6K => pack_panels(WeightType::Q6K, layout, source, target),
        WeightType::F16 => pack_panels(WeightType::F16, layout, source, target),
        WeightType::BF16 => pack_panels(WeightType::BF16, layout, source, target),
        WeightType::F32 => pack_panels(WeightType::F32, layout, source, target),
    }
}

#[inline(always)]
fn pack_panels(weight_type: WeightType, layout: MatrixLayout, source: MatrixSource<'_>, target: &mut [u8]) {
    let first_block = source.first_input / BLOCK_WIDTH;
    let phase = first_block % SUPER_BLOCK_LENGTH;
    let (prefix, panels) = target.as_chunks_mut().0.split_at_mut(layout.get_prefix_line_count());
    prefix.fill([phase as u8; CACHE_LINE_BYTE_COUNT]);
    for (panel_index, panel) in panels.chunks_exact_mut(layout.get_panel_line_count().max(1)).enumerate() {
        let first_output = panel_index * PANEL_WIDTH;
        let (headers, blocks) = panel.split_at_mut(layout.get_panel_header_line_count());
        headers.as_flattened_mut().fill(0);
        for (block_index, block) in blocks.chunks_exact_mut(weight_type.get_block_line_count()).enumerate() {
            // Zero scales make the padding outputs zero.
            block.as_flattened_mut().fill(0);
            let header_line_count = weight_type.get_header_line_count();
            let header =
                &mut headers[(phase + block_index) / SUPER_BLOCK_LENGTH * header_line_count..][..header_line_count];
            for column in 0..PANEL_WIDTH.min(layout.output_count - first_output) {
                let row = &source.bytes[(first_output + column) * source.row_byte_count..];
                if weight_type.is_quantized() {
                    let decoded = decode_block(weight_type, row, first_block + block_index);
                    pack_quantized_column(weight_type, &decoded, column, header, block);
                } else {
                    let offset = weight_type.get_row_byte_count(source.first_input + block_index * BLOCK_WIDTH);
                    pack_float_column(weight_type, &row[offset..], column, block);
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
    if header.is_empty() {
        block[0].as_chunks_mut().0[column] = decoded.scales[0];
    } else {
        for (line, scale) in header.iter_mut().zip(decoded.scales) {
            line.as_chunks_mut().0[column] = scale;
        }
        [block[0][column], block[0][PANEL_WIDTH + column]] = decoded.sub_scales;
    }
    let groups = bytemuck::cast::<_, [[u8; 4]; 8]>(decoded.quants).map(u32::from_le_bytes);
    // Stores `bit_count` bits of each quant, from bit `shift` upwards, in the lines from `first_line` on.
    let mut store_bits = |first_line: usize, shift: usize, bit_count: usize| {
        let mask = 0x0101_0101 * ((1 << bit_count) - 1);
        for (index, groups) in groups.chunks_exact(8 / bit_count).enumerate() {
            let fields = groups.iter().enumerate().map(|(field, group)| (group >> shift & mask) << (field * bit_count));
            let lanes = block[first_line + 2 * index + column / LANE_COUNT].as_chunks_mut().0;
            lanes[column % LANE_COUNT] = fields.sum::<u32>().to_le_bytes();
        }
    };
    match weight_type {
        WeightType::Q8_0 => store_bits(FIRST_QUANT_LINE, 0, 8),
        _ => store_bits(FIRST_QUANT_LINE, 0, 4),
    }
    match weight_type {
        WeightType::Q5K => store_bits(FIRST_HIGH_BIT_LINE, 4, 1),
        WeightType::Q6K => store_bits(FIRST_HIGH_BIT_LINE, 4, 2),
        _ => {}
    }
}

/// A packed matrix inside a shared buffer.
#[derive(Clone)]
pub struct Matrix {
    layout: MatrixLayout,
    buffer: Arc<HugeBuffer>,
    byte_offset: usize,
    phase: usize,
}

impl Matrix {
    /// `buffer` holds the output of `pack_matrix` at `byte_offset`, which for full speed is a multiple of 64.
    ///
    /// Panics if the matrix does not fit in `buffer`.
    pub fn new(layout: MatrixLayout, buffer: Arc<HugeBuffer>, byte_offset: usize) -> Self {
        layout.assert_valid();
        let bytes = &buffer[byte_offset..][..layout.get_byte_count()];
        let phase = if layout.get_prefix_line_count() > 0 { usize::from(bytes[0]) % SUPER_BLOCK_LENGTH } else { 0 };
        Self { layout, buffer, byte_offset, phase }
    }

    /// Packs `source` into a buffer of its own.
    pub fn from_source(layout: MatrixLayout, source: MatrixSource<'_>) -> std::io::Result<Self> {
        let mut buffer = HugeBuffer::new(layout.get_byte_count())?;
        pack_matrix(layout, source, &mut buffer);
        Ok(Self::new(layout, Arc::new(buffer), 0))
    }

    pub fn get_layout(&self) -> MatrixLayout {
        self.layout
    }

    /// Returns the packed bytes.
    pub fn get_bytes(&self) -> &[u8] {
        &self.buffer[self.byte_offset..][..self.layout.get_byte_count()]
    }

    pub(crate) fn get_panels(&self) -> Panels<'_> {
        Panels {
            lines: &self.get_bytes().as_chunks().0[self.layout.get_prefix_line_count()..],
            panel_line_count: self.layout.get_panel_line_count() as u32,
            header_line_count: self.layout.get_panel_header_line_count() as u32,
            block_count: self.layout.get_block_count() as u32,
            phase: self.phase as u8,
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
    pub(crate) panel_line_count: u32,
    pub(crate) header_line_count: u32,
    pub(crate) block_count: u32,
    pub(crate) phase: u8,
    pub(crate) weight_type: WeightType,
}

impl<'a> Panels<'a> {
    #[inline(always)]
    pub(crate) fn select(self, panels: std::ops::Range<usize>) -> Self {
        let line_count = self.panel_line_count as usize;
        Self { lines: &self.lines[panels.start * line_count..panels.end * line_count], ..self }
    }

    #[inline(always)]
    pub(crate) fn get_bytes(self) -> &'a [u8] {
        self.lines.as_flattened()
    }
}
