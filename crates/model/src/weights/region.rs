//! Fills the arena from the model files, in jobs small enough that the temporary memory is negligible.

use std::ops::Range;

use caldera_checkpoint::{CheckpointError, ReadBuffers, Tensor, run_in_parallel};
use caldera_kernels::{BLOCK_WIDTH, MatrixLayout, MatrixSource, PANEL_WIDTH, WeightType, dequantize_row, pack_matrix};
use caldera_system::CACHE_LINE_BYTE_COUNT;

/// A job reads about this much, so that its bytes are still in the L2 cache when they are packed.
const JOB_BYTE_COUNT: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Encoding {
    /// GGUF rows, unchanged.
    Rows,
    Packed,
    /// Packed as F32, with each head's inputs zero-padded to a multiple of 32. A quantized block cannot be cut at 16.
    PaddedHeads {
        head_size: usize,
    },
}

/// The part of the arena that holds some columns of `tensor`.
pub(crate) struct Region {
    pub tensor: Tensor,
    pub columns: Range<usize>,
    pub encoding: Encoding,
}

#[derive(Default)]
struct JobBuffers {
    read: ReadBuffers,
    padded: Vec<u8>,
    packed: Vec<u8>,
}

impl Region {
    pub fn new(tensor: Tensor, encoding: Encoding) -> Self {
        Self { columns: 0..tensor.column_count, tensor, encoding }
    }

    pub fn get_layout(&self) -> MatrixLayout {
        let (weight_type, input_count) = match self.encoding {
            Encoding::Rows | Encoding::Packed => (self.tensor.weight_type, self.columns.len()),
            Encoding::PaddedHeads { head_size } => {
                (WeightType::F32, self.columns.len() / head_size * head_size.next_multiple_of(BLOCK_WIDTH))
            }
        };
        MatrixLayout { weight_type, output_count: self.tensor.row_count, input_count }
    }

    pub fn get_byte_count(&self) -> usize {
        self.count_leading_bytes(self.tensor.row_count)
    }

    /// Returns the size of the part that holds the first `row_count` rows.
    fn count_leading_bytes(&self, row_count: usize) -> usize {
        match self.encoding {
            Encoding::Rows => (row_count * self.tensor.get_row_byte_count()).next_multiple_of(CACHE_LINE_BYTE_COUNT),
            _ => MatrixLayout { output_count: row_count, ..self.get_layout() }.get_byte_count(),
        }
    }

    /// Yields the rows of each job, in whole panels, and the number of bytes that they fill.
    fn list_jobs(&self) -> impl Iterator<Item = (Range<usize>, usize)> {
        // A job of plain rows must end at a cache line for any row size, or padding would follow it.
        let row_multiple = if self.encoding == Encoding::Rows { CACHE_LINE_BYTE_COUNT } else { PANEL_WIDTH };
        let job_row_count =
            JOB_BYTE_COUNT.div_ceil(self.tensor.get_stored_row_byte_count()).next_multiple_of(row_multiple);
        (0..self.tensor.row_count).step_by(job_row_count).map(move |start| {
            let end = self.tensor.row_count.min(start + job_row_count);
            (start..end, self.count_leading_bytes(end) - if start == 0 { 0 } else { self.count_leading_bytes(start) })
        })
    }

    fn fill_rows(
        &self,
        rows: Range<usize>,
        target: &mut [u8],
        buffers: &mut JobBuffers,
    ) -> Result<(), CheckpointError> {
        let layout = MatrixLayout { output_count: rows.len(), ..self.get_layout() };
        let bytes = self.tensor.select_rows(rows).read_rows(self.columns.clone(), &mut buffers.read)?;
        let source = match self.encoding {
            Encoding::Rows => {
                let (data, padding) = target.split_at_mut(bytes.len());
                data.copy_from_slice(bytes);
                padding.fill(0);
                return Ok(());
            }
            Encoding::Packed => MatrixSource {
                bytes,
                row_byte_count: self.tensor.get_row_byte_count(),
                first_input: self.columns.start,
            },
            Encoding::PaddedHeads { head_size } => {
                self.pad_heads(bytes, head_size, &mut buffers.padded);
                MatrixSource {
                    bytes: &buffers.padded,
                    row_byte_count: layout.input_count * size_of::<f32>(),
                    first_input: 0,
                }
            }
        };
        // A K-quant matrix has a prefix before its panels, which only the first job stores.
        match layout.get_byte_count() - target.len() {
            0 => pack_matrix(layout, source, target),
            prefix_byte_count => {
                buffers.packed.resize(layout.get_byte_count(), 0);
                pack_matrix(layout, source, &mut buffers.packed);
                target.copy_from_slice(&buffers.packed[prefix_byte_count..]);
            }
        }
        Ok(())
    }

    fn pad_heads(&self, rows: &[u8], head_size: usize, output: &mut Vec<u8>) {
        let mut values = vec![0.0; self.tensor.column_count];
        output.clear();
        for row in rows.chunks_exact(self.tensor.get_row_byte_count()) {
            dequantize_row(self.tensor.weight_type, row, &mut values);
            for head in values[self.columns.clone()].chunks_exact(head_size) {
                output.extend(head.iter().flat_map(|value| value.to_le_bytes()));
                output.resize(output.len().next_multiple_of(BLOCK_WIDTH * size_of::<f32>()), 0);
            }
        }
    }
}

/// Writes every byte of `arena`, which holds `regions` consecutively.
pub(super) fn fill_arena(
    regions: &[Region],
    mut arena: &mut [u8],
    thread_count: usize,
    add_progress: &(dyn Fn(usize) + Sync),
) -> Result<(), CheckpointError> {
    let jobs = regions.iter().flat_map(|region| region.list_jobs().map(move |job| (region, job))).map(
        |(region, (rows, byte_count))| {
            (region, rows, arena.split_off_mut(..byte_count).expect("the arena has the size of its regions"))
        },
    );
    run_in_parallel(thread_count, jobs, |buffers, (region, rows, target)| {
        region.fill_rows(rows, target, buffers).map(|()| add_progress(target.len()))
    })
}
