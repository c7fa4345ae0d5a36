//! Fills the arena from the model files, in jobs small enough that the temporary memory is negligible.

use std::ops::Range;

use caldera_checkpoint::{CheckpointError, ReadBuffers, Tensor, run_in_parallel};
use caldera_kernels::{
    BLOCK_WIDTH, MatrixLayout, MatrixSource, PANEL_WIDTH, UnitLayout, WeightType, dequantize_row, pack_matrix,
};

use super::confirmation::read_until_confirmed;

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
pub(super) struct JobBuffers {
    read: ReadBuffers,
    padded: Vec<u8>,
    pub packed: Vec<u8>,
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

    /// A unit is a row of `Encoding::Rows`, and otherwise a panel.
    pub fn get_unit_layout(&self) -> UnitLayout {
        match self.encoding {
            Encoding::Rows => {
                UnitLayout { unit_byte_count: self.tensor.get_row_byte_count(), unit_count: self.tensor.row_count }
            }
            _ => self.get_layout().get_unit_layout(),
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.get_unit_layout().get_byte_count()
    }

    fn get_unit_row_count(&self) -> usize {
        if self.encoding == Encoding::Rows { 1 } else { PANEL_WIDTH }
    }

    pub fn get_job_unit_count(&self) -> usize {
        let row_count = JOB_BYTE_COUNT.div_ceil(self.tensor.get_stored_row_byte_count());
        row_count.next_multiple_of(self.tensor.get_row_alignment()).div_ceil(self.get_unit_row_count())
    }

    /// Splits `target`, the region's memory, among the jobs that fill it.
    fn list_jobs<'a>(&'a self, target: &'a mut [u8]) -> impl Iterator<Item = Job<'a>> {
        let layout @ UnitLayout { unit_count, .. } = self.get_unit_layout();
        let (mut data, mut checksums) = target.split_at_mut(layout.locate_checksums(0..0).start);
        let job_unit_count = self.get_job_unit_count();
        (0..unit_count).step_by(job_unit_count).map(move |start| {
            let units = start..unit_count.min(start + job_unit_count);
            let data_byte_count = layout.locate_units(units.clone()).len();
            let checksum_byte_count =
                if units.end == unit_count { checksums.len() } else { layout.locate_checksums(units.clone()).len() };
            let [data, checksums] =
                [data.split_off_mut(..data_byte_count), checksums.split_off_mut(..checksum_byte_count)]
                    .map(|part| part.expect("target has the size of the region"));
            Job { region: self, units, data, checksums }
        })
    }

    /// Writes `units` and their checksums to `buffers.packed`, as if the region had no others. Returns that layout.
    pub(super) fn pack_units(
        &self,
        units: Range<usize>,
        buffers: &mut JobBuffers,
    ) -> Result<UnitLayout, CheckpointError> {
        read_until_confirmed(|| {
            let layout = self.pack_units_once(units.clone(), buffers)?;
            Ok((layout, buffers.packed[layout.locate_checksums(0..units.len())].to_vec()))
        })
    }

    fn pack_units_once(&self, units: Range<usize>, buffers: &mut JobBuffers) -> Result<UnitLayout, CheckpointError> {
        let unit_layout = UnitLayout { unit_count: units.len(), ..self.get_unit_layout() };
        let rows =
            units.start * self.get_unit_row_count()..self.tensor.row_count.min(units.end * self.get_unit_row_count());
        let layout = MatrixLayout { output_count: rows.len(), ..self.get_layout() };
        let bytes = self.tensor.select_rows(rows).read_rows(self.columns.clone(), &mut buffers.read)?;
        buffers.packed.resize(unit_layout.get_byte_count(), 0);
        let source = match self.encoding {
            Encoding::Rows => {
                buffers.packed[..bytes.len()].copy_from_slice(bytes);
                unit_layout.write_checksums(&mut buffers.packed);
                return Ok(unit_layout);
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
        pack_matrix(layout, source, &mut buffers.packed);
        Ok(unit_layout)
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

/// Some units of a region. The last job's `checksums` include the padding.
struct Job<'a> {
    region: &'a Region,
    units: Range<usize>,
    data: &'a mut [u8],
    checksums: &'a mut [u8],
}

/// Writes every byte of `arena`, which holds `regions` consecutively. The checksums are computed before the data
/// reaches the arena, so they also cover the rest of the load.
pub(super) fn fill_arena(
    regions: &[Region],
    mut arena: &mut [u8],
    thread_count: usize,
    add_progress: &(dyn Fn(usize) + Sync),
) -> Result<(), CheckpointError> {
    let jobs = regions.iter().flat_map(|region| {
        region.list_jobs(arena.split_off_mut(..region.get_byte_count()).expect("the arena has the size of its regions"))
    });
    run_in_parallel(thread_count, jobs, |buffers: &mut JobBuffers, Job { region, units, data, checksums }| {
        let checksum_range = region.pack_units(units.clone(), buffers)?.locate_checksums(0..units.len());
        data.copy_from_slice(&buffers.packed[..checksum_range.start]);
        checksums.fill(0);
        checksums[..checksum_range.len()].copy_from_slice(&buffers.packed[checksum_range]);
        add_progress(data.len() + checksums.len());
        Ok(())
    })
}
