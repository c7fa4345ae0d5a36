//! Copies rows of activations to another buffer, directly or as bytes. A copy gives the same products as its original.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use caldera_system::{ThreadPool, split_evenly};

use crate::activations::{ActivationForms, Activations, BLOCK_WIDTH, QuantizedBlock};
use crate::kernel_set::{Kernels, dispatch};
use crate::simd::{LANE_COUNT, Simd};

/// The smallest representation from which a row's forms can be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowEncoding {
    /// Restores every form.
    Float,
    /// Restores the quantized form and its remainder, and leaves the float form unchanged.
    Quantized,
}

/// A `QuantizedBlock` without the fields that follow from the others.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct EncodedBlock {
    groups: [i32; BLOCK_WIDTH / 4],
    scale: f32,
    half_sums: [i16; 2],
}

impl RowEncoding {
    /// Returns the encoding for matrices that read `forms`.
    pub fn select_for_forms(forms: ActivationForms) -> Self {
        if forms.float { Self::Float } else { Self::Quantized }
    }

    /// `has_remainder` is `ActivationForms::remainder` of both buffers.
    pub fn get_row_byte_count(self, width: usize, has_remainder: bool) -> usize {
        match self {
            Self::Float => width * size_of::<f32>(),
            Self::Quantized => (1 + usize::from(has_remainder)) * width / BLOCK_WIDTH * size_of::<EncodedBlock>(),
        }
    }
}

impl Activations {
    fn get_quantized_row(&self, row: usize) -> &[QuantizedBlock] {
        let block_count = (1 + usize::from(self.get_forms().remainder)) * self.get_width() / BLOCK_WIDTH;
        &self.get_quantized_blocks()[row * self.get_row_stride()..][..block_count]
    }

    /// Panics if the buffer lacks the form of `encoding`, or if `bytes` has not the size of an encoded row.
    pub fn encode_row(&self, row: usize, encoding: RowEncoding, bytes: &mut [u8]) {
        assert_eq!(bytes.len(), encoding.get_row_byte_count(self.get_width(), self.get_forms().remainder));
        if encoding == RowEncoding::Float {
            return bytes.copy_from_slice(bytemuck::cast_slice(self.get_float_row(row)));
        }
        for (block, bytes) in self.get_quantized_row(row).iter().zip(bytes.chunks_exact_mut(size_of::<EncodedBlock>()))
        {
            let half_sums = block.half_sums_times_minus_32.map(|sum| -(sum >> 5) as i16);
            bytes.copy_from_slice(bytemuck::bytes_of(&EncodedBlock {
                groups: block.groups,
                scale: block.scale,
                half_sums,
            }));
        }
    }
}

impl Kernels {
    /// Stores each row in `0..row_count` for which `get_bytes` has the result of `Activations::encode_row`.
    pub fn decode_rows<'a>(
        self,
        pool: &ThreadPool,
        output: &mut Activations,
        encoding: RowEncoding,
        row_count: usize,
        get_bytes: impl Fn(usize) -> Option<&'a [u8]> + Sync,
    ) {
        let row_byte_count = encoding.get_row_byte_count(output.get_width(), output.get_forms().remainder);
        let (writer, thread_count) = (output.get_writer(), pool.get_thread_count());
        pool.run(|thread_index| {
            for row in split_evenly(row_count, thread_count, thread_index) {
                let Some(bytes) = get_bytes(row) else { continue };
                assert_eq!(bytes.len(), row_byte_count, "row {row} has another size than an encoded row");
                let writer = &writer;
                dispatch!(self, |simd| if encoding == RowEncoding::Float {
                    for (block_index, bytes) in bytes.chunks_exact(BLOCK_WIDTH * size_of::<f32>()).enumerate() {
                        let values: [f32; BLOCK_WIDTH] = bytemuck::pod_read_unaligned(bytes);
                        let vectors = [simd.load_f32(&values), simd.load_f32(&values[LANE_COUNT..])];
                        // SAFETY: the threads' rows are disjoint.
                        unsafe { writer.write_block(simd, row, block_index, vectors) };
                    }
                } else {
                    // SAFETY: the threads' rows are disjoint.
                    let blocks = unsafe { writer.get_quantized_row(row) };
                    for (block, bytes) in blocks.iter_mut().zip(bytes.chunks_exact(size_of::<EncodedBlock>())) {
                        let EncodedBlock { groups, scale, half_sums } = bytemuck::pod_read_unaligned(bytes);
                        *block = QuantizedBlock::new(groups, scale, [half_sums[0].into(), half_sums[1].into()]);
                    }
                });
            }
        });
    }

    /// Copies `rows` of `input` to `output`, from `first_output_row` on. Panics unless the widths
    /// are equal, and `input` has the float form, or else both have the same quantized forms.
    pub fn copy_rows(
        self,
        pool: &ThreadPool,
        input: &Activations,
        rows: Range<usize>,
        output: &mut Activations,
        first_output_row: usize,
    ) {
        let (first_row, row_count) = (rows.start, rows.len());
        if output.get_forms().float {
            let get_bytes = |row: usize| {
                Some(bytemuck::cast_slice(input.get_float_row(first_row + row.checked_sub(first_output_row)?)))
            };
            return self.decode_rows(pool, output, RowEncoding::Float, first_output_row + row_count, get_bytes);
        }
        let (writer, thread_count) = (output.get_writer(), pool.get_thread_count());
        pool.run(|thread_index| {
            for row in split_evenly(row_count, thread_count, thread_index) {
                // SAFETY: the threads' rows are disjoint.
                unsafe { writer.get_quantized_row(first_output_row + row) }
                    .copy_from_slice(input.get_quantized_row(first_row + row));
            }
        });
    }
}
