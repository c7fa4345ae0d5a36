//! FP8 (E4M3) weights, with one scale for each rectangular block of a matrix.

use std::ops::Range;
use std::sync::LazyLock;

use crate::error::Result;
use crate::tensor::Tensor;

/// The value of each byte: a sign, 4 bits of exponent with a bias of 7, and 3 bits of mantissa. There is no infinity.
static VALUES: LazyLock<[f32; 256]> = LazyLock::new(|| {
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
pub(crate) struct BlockScales {
    /// One value for each block.
    pub scales: Tensor,
    /// The rows and columns of a block. The last blocks of a matrix may be smaller.
    pub block_shape: [usize; 2],
    /// The file offset of the matrix's first row, and the length of a row.
    pub matrix_offset: u64,
    pub column_count: usize,
}

impl BlockScales {
    /// Replaces `values` with `columns` of each of the `rows` that start at file offset `offset`.
    pub fn decode_rows(&self, rows: &[u8], offset: u64, columns: Range<usize>, values: &mut Vec<f32>) -> Result<()> {
        let [block_height, block_width] = self.block_shape;
        let first_row = (offset - self.matrix_offset) as usize / self.column_count;
        let scale_rows = first_row / block_height..(first_row + rows.len() / self.column_count).div_ceil(block_height);
        let (scales, table) = (self.scales.select_rows(scale_rows.clone()).read_values()?, &*VALUES);
        values.clear();
        for (row_index, row) in (first_row..).zip(rows.chunks_exact(self.column_count)) {
            let row_scales = &scales[(row_index / block_height - scale_rows.start) * self.scales.column_count..];
            for block in columns.start / block_width..columns.end.div_ceil(block_width) {
                let bytes = &row[columns.start.max(block * block_width)..columns.end.min((block + 1) * block_width)];
                values.extend(bytes.iter().map(|&byte| table[usize::from(byte)] * row_scales[block]));
            }
        }
        Ok(())
    }
}
