//! Copies rows of activations to another buffer, directly or as bytes. A copy gives the same products as its original.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use caldera_system::{ThreadPool, split_evenly};

use crate::activations::{ActivationForms, ActivationWriter, Activations, BLOCK_WIDTH, QuantizedBlock};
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
}

/// Lets several threads encode and decode rows of one buffer.
pub struct RowCodec<'a> {
    kernels: Kernels,
    writer: ActivationWriter<'a>,
    encoding: RowEncoding,
    row_byte_count: usize,
}

impl<'a> RowCodec<'a> {
    pub fn new(kernels: Kernels, activations: &'a mut Activations, encoding: RowEncoding) -> Self {
        let row_byte_count = encoding.get_row_byte_count(activations.get_width(), activations.get_forms().remainder);
        Self { kernels, writer: activations.get_writer(), encoding, row_byte_count }
    }

    /// Panics if the buffer lacks the form of the encoding, or if `bytes` has not the size of an encoded row.
    ///
    /// # Safety
    /// No other thread may decode `row` concurrently.
    pub unsafe fn encode_row(&self, row: usize, bytes: &mut [u8]) {
        // SAFETY: the caller's guarantee.
        let (float_blocks, blocks) = unsafe { self.writer.read_row(row) };
        if self.encoding == RowEncoding::Float {
            return bytes.copy_from_slice(bytemuck::cast_slice(float_blocks));
        }
        assert_eq!(bytes.len(), blocks.len() * size_of::<EncodedBlock>(), "row {row} has another encoded size");
        for (block, bytes) in blocks.iter().zip(bytes.chunks_exact_mut(size_of::<EncodedBlock>())) {
            let half_sums = block.half_sums_times_minus_32.map(|sum| -(sum >> 5) as i16);
            bytes.copy_from_slice(bytemuck::bytes_of(&EncodedBlock {
                groups: block.groups,
                scale: block.scale,
                half_sums,
            }));
        }
    }

    /// Prepares the calling thread for `decode_row`.
    pub fn prefetch_row(&self, row: usize) {
        self.writer.prefetch_row(row, self.encoding == RowEncoding::Float);
    }

    /// Stores the result of `encode_row`.
    ///
    /// # Safety
    /// No other thread may encode or decode `row` concurrently.
    pub unsafe fn decode_row(&self, row: usize, bytes: &[u8]) {
        assert_eq!(bytes.len(), self.row_byte_count, "row {row} has another size than an encoded row");
        dispatch!(self.kernels, |simd| if self.encoding == RowEncoding::Float {
            for (block_index, bytes) in bytes.chunks_exact(BLOCK_WIDTH * size_of::<f32>()).enumerate() {
                let values: [f32; BLOCK_WIDTH] = bytemuck::pod_read_unaligned(bytes);
                let vectors = [simd.load_f32(&values), simd.load_f32(&values[LANE_COUNT..])];
                // SAFETY: the caller's guarantee.
                unsafe { self.writer.write_block(simd, row, block_index, vectors) };
            }
        } else {
            // SAFETY: the caller's guarantee.
            let blocks = unsafe { self.writer.get_quantized_row(row) };
            for (block, bytes) in blocks.iter_mut().zip(bytes.chunks_exact(size_of::<EncodedBlock>())) {
                let EncodedBlock { groups, scale, half_sums } = bytemuck::pod_read_unaligned(bytes);
                *block = QuantizedBlock::new(groups, scale, [half_sums[0].into(), half_sums[1].into()]);
            }
        });
    }
}

impl Kernels {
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
        let encoding = RowEncoding::select_for_forms(output.get_forms());
        let (codec, thread_count) = (RowCodec::new(self, output, encoding), pool.get_thread_count());
        pool.run(|thread_index| {
            for offset in split_evenly(rows.len(), thread_count, thread_index) {
                let (source, target) = (rows.start + offset, first_output_row + offset);
                // SAFETY: the threads' rows are disjoint.
                unsafe {
                    match encoding {
                        RowEncoding::Float => {
                            codec.decode_row(target, bytemuck::cast_slice(input.get_float_row(source)))
                        }
                        RowEncoding::Quantized => {
                            codec.writer.get_quantized_row(target).copy_from_slice(input.get_quantized_row(source))
                        }
                    }
                }
            }
        });
    }
}
