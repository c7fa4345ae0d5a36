//! The quantized formats of safetensors files, in which a second tensor holds the scales: FP8 (E4M3), MXFP4 and INT4.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use caldera_kernels::{WeightType, dequantize_row};
use half::f16;

use crate::error::Result;
use crate::file::SourceFile;
use crate::tensor::Tensor;

/// The bytes of 32 weights of 4 bits.
const BLOCK_BYTE_COUNT: usize = 16;

/// What `config.json` says about the quantized tensors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Quantization {
    #[default]
    None,
    /// `block_shape` has the rows and columns that share a scale, unless `infer_block_shape` finds others.
    /// With `has_mxfp4`, tensors of type U8 are MXFP4. Those of type I8 always are.
    Fp8 { block_shape: [usize; 2], has_mxfp4: bool },
    /// Symmetric integers in the `pack-quantized` format of compressed-tensors.
    Int4 { group_size: usize },
}

/// The value of each byte: a sign, 4 bits of exponent with a bias of 7, and 3 bits of mantissa. There is no infinity.
static FP8_VALUES: LazyLock<[f32; 256]> = LazyLock::new(|| {
    std::array::from_fn(|byte| {
        let magnitude = match (byte >> 3 & 15, byte & 7) {
            (15, 7) => f32::NAN,
            (0, mantissa) => mantissa as f32 / 512.0,
            (exponent, mantissa) => ((8 + mantissa) << exponent) as f32 / 1024.0,
        };
        if byte < 128 { magnitude } else { -magnitude }
    })
});

#[derive(Debug)]
pub(crate) enum SeparateScales {
    Fp8(Fp8Scales),
    Nibbles(NibbleScales),
    /// The tensor itself consists of scales, each the biased exponent of a power of two in one byte.
    Exponents,
}

/// Replaces each exponent byte with the four bytes of its F32 value. 255 stands for NaN.
pub(crate) fn expand_exponents(bytes: &mut Vec<u8>) {
    let decode_exponent = |&exponent: &u8| match exponent {
        0 => f32::MIN_POSITIVE / 2.0,
        u8::MAX => f32::NAN,
        _ => f32::from_bits(u32::from(exponent) << 23),
    };
    *bytes = bytes.iter().map(decode_exponent).flat_map(f32::to_le_bytes).collect();
}

#[derive(Debug)]
pub(crate) struct Fp8Scales {
    /// One value for each rectangular block.
    pub scales: Tensor,
    /// The rows and columns of a block. The last blocks of a chunk may be smaller.
    pub block_shape: [usize; 2],
    /// Each chunk of this many rows was quantized by itself.
    pub chunk_row_count: usize,
    /// The file offset of the matrix's first row, and the length of a row.
    pub matrix_offset: u64,
    pub column_count: usize,
}

impl Fp8Scales {
    /// Replaces `values` with `columns` of each of the `rows` that start at file offset `offset`.
    pub fn decode_rows(&self, rows: &[u8], offset: u64, columns: Range<usize>, values: &mut Vec<f32>) -> Result<()> {
        let [block_height, block_width] = self.block_shape;
        let first_row = (offset - self.matrix_offset) as usize / self.column_count;
        let get_scale_row = |row: usize| {
            let (chunk, chunk_row) = (row / self.chunk_row_count, row % self.chunk_row_count);
            chunk * self.chunk_row_count.div_ceil(block_height) + chunk_row / block_height
        };
        let last_row = (first_row..first_row + rows.len() / self.column_count).next_back();
        let scale_rows = last_row.map_or(0..0, |row| get_scale_row(first_row)..get_scale_row(row) + 1);
        let (scales, table) = (self.scales.select_rows(scale_rows.clone()).read_values()?, &*FP8_VALUES);
        values.clear();
        for (row_index, row) in (first_row..).zip(rows.chunks_exact(self.column_count)) {
            let row_scales = &scales[(get_scale_row(row_index) - scale_rows.start) * self.scales.column_count..];
            for block in columns.start / block_width..columns.end.div_ceil(block_width) {
                let bytes = &row[columns.start.max(block * block_width)..columns.end.min((block + 1) * block_width)];
                values.extend(bytes.iter().map(|&byte| table[usize::from(byte)] * row_scales[block]));
            }
        }
        Ok(())
    }
}

/// The scales of MXFP4 or INT4 weights. A byte of the matrix has two adjacent weights, the first in its low nibble.
#[derive(Debug)]
pub(crate) struct NibbleScales {
    pub file: Arc<SourceFile>,
    pub offset: u64,
    /// `None` for the exponent bytes of MXFP4.
    pub float_type: Option<WeightType>,
    /// The weights that share a scale, a multiple of 32.
    pub group_size: usize,
    /// The offset of the matrix's first row in its own file.
    pub matrix_offset: u64,
}

impl NibbleScales {
    /// Returns the offset and the size of the scales of the `byte_count` bytes of weights at `offset`.
    pub fn locate_scales(&self, offset: u64, byte_count: usize) -> (u64, usize) {
        let scale_byte_count = self.float_type.map_or(1, WeightType::get_block_byte_count);
        let count_scale_bytes = |weight_byte_count: usize| 2 * weight_byte_count / self.group_size * scale_byte_count;
        (self.offset + count_scale_bytes((offset - self.matrix_offset) as usize) as u64, count_scale_bytes(byte_count))
    }

    /// Converts `rows`, which were read at `offset`, to GGUF's blocks of MXFP4, or of Q4_0 with its f16 scales.
    pub fn convert_rows(&self, rows: &mut Vec<u8>, offset: u64) -> Result<()> {
        let (mut scales, (scale_offset, byte_count)) = (Vec::new(), self.locate_scales(offset, rows.len()));
        self.file.read_range(scale_offset, byte_count, &mut scales)?;
        if let Some(float_type) = self.float_type {
            let mut values = vec![0.0; 2 * rows.len() / self.group_size];
            dequantize_row(float_type, &scales, &mut values);
            scales = values.into_iter().flat_map(|value| f16::from_f32(value).to_le_bytes()).collect();
        }
        let mut blocks = Vec::with_capacity(rows.len() + rows.len() / 8);
        let scales = scales.chunks(if self.float_type.is_some() { size_of::<f16>() } else { 1 });
        for (group, scale) in rows.chunks(self.group_size / 2).zip(scales) {
            for pairs in group.as_chunks::<BLOCK_BYTE_COUNT>().0 {
                let (first_half, second_half) = pairs.split_at(BLOCK_BYTE_COUNT / 2);
                blocks.extend(scale);
                for (first, second) in first_half.iter().zip(second_half) {
                    blocks.extend([first & 0x0f | second << 4, first >> 4 | second & 0xf0]);
                }
            }
        }
        *rows = blocks;
        Ok(())
    }
}
