//! Cuts the tensors of a model into numbered slices, independently of the rank count and of the kernels.
//!
//! A slice is a rectangle of a tensor in the GGUF encoding. Its *record* is its rows, followed by a checksum that also
//! covers its index and the model's content hash. The source computes that checksum, and every other node keeps it.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::{Context, Result};
use caldera_checkpoint::{Checkpoint, Tensor, TensorArea};
use caldera_model::get_slice_width;
use roaring::RoaringBitmap;
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_64_with_seed};

pub type SliceSet = RoaringBitmap;

const CHECKSUM_BYTE_COUNT: usize = size_of::<u64>();
/// The height of the slices of a tensor that ranks split by rows.
const MIN_BAND_ROW_COUNT: usize = 32;
/// The size of a band of a tensor that ranks split by columns. Each thread that loads weights has a buffer of this size.
const BAND_BYTE_COUNT: usize = 1 << 20;

/// The records of consecutive slices.
#[derive(Default)]
pub struct Run {
    pub slices: Range<u32>,
    pub records: Vec<u8>,
}

/// A *band* is the slices that have the same rows. Their indexes are consecutive.
struct TensorGrid {
    first_slice: u32,
    first_offset: u64,
    row_count: usize,
    row_byte_count: usize,
    band_row_count: usize,
    band_slice_count: usize,
    slice_column_count: usize,
    slice_row_byte_count: usize,
}

/// The position of a slice in its tensor.
pub struct SliceLocation {
    pub tensor_index: usize,
    pub rows: Range<usize>,
    /// Of each row.
    pub bytes: Range<usize>,
    pub row_byte_count: usize,
    pub band: Range<u32>,
    /// The size of the records of all earlier slices.
    offset: u64,
}

impl SliceLocation {
    /// Yields this slice's part of each of its rows. `rows` are whole rows of its tensor, from `first_row` on.
    fn select_rows<'a>(&self, rows: &'a [u8], first_row: usize) -> impl Iterator<Item = &'a [u8]> {
        let rows = rows.chunks_exact(self.row_byte_count).skip(self.rows.start - first_row);
        rows.take(self.rows.len()).map(|row| &row[self.bytes.clone()])
    }
}

pub struct SliceGrid {
    /// A hash of the model's content and of the grid.
    pub id: u64,
    pub slice_count: u32,
    byte_count: u64,
    tensors: Vec<TensorGrid>,
}

/// Returns the number of columns that ranks never divide, by the index of each tensor that they split by columns.
fn list_column_units(checkpoint: &Checkpoint) -> HashMap<usize, usize> {
    let get_index = |tensor: &Tensor| tensor.locate_area(0..0).tensor_index;
    let mut units = HashMap::new();
    for layer in &checkpoint.get_tensors().layers {
        units.insert(get_index(&layer.output), checkpoint.get_config().value_size);
        let matrices = layer.dense.iter().chain(&layer.experts).map(|mlp| &mlp.down);
        units.extend(matrices.map(|down| (get_index(down), get_slice_width(down.column_count))));
    }
    units
}

impl SliceGrid {
    /// `checkpoint` must be hashed.
    pub fn new(checkpoint: &Checkpoint) -> Result<Self> {
        let (column_units, mut hasher) = (list_column_units(checkpoint), Xxh3::new());
        hasher.update(&checkpoint.get_content_hash(None)?);
        let (mut tensors, mut slice_count, mut byte_count) = (Vec::new(), 0, 0);
        for (index, tensor) in checkpoint.list_tensors().into_iter().enumerate() {
            let (Tensor { weight_type, row_count, column_count, .. }, row_byte_count) =
                (&tensor, tensor.get_row_byte_count());
            let (band_row_count, slice_column_count) = match column_units.get(&index) {
                Some(unit) => (
                    BAND_BYTE_COUNT.div_ceil(row_byte_count).next_multiple_of(MIN_BAND_ROW_COUNT),
                    if unit.is_multiple_of(weight_type.get_block_width()) {
                        *unit
                    } else {
                        weight_type.get_block_width()
                    },
                ),
                None => (MIN_BAND_ROW_COUNT, *column_count),
            };
            let grid = TensorGrid {
                first_slice: slice_count,
                first_offset: byte_count,
                row_count: *row_count,
                row_byte_count,
                band_row_count,
                band_slice_count: column_count.div_ceil(slice_column_count),
                slice_column_count,
                slice_row_byte_count: weight_type.get_row_byte_count(slice_column_count),
            };
            let sizes = [*row_count, row_byte_count, band_row_count, slice_column_count].map(|size| size as u64);
            sizes.into_iter().chain([tensor.get_file_offset()]).for_each(|size| hasher.update(&size.to_le_bytes()));
            let added_count = row_count.div_ceil(band_row_count) * grid.band_slice_count;
            slice_count =
                u32::try_from(slice_count as usize + added_count).context("the model has over 2^32 slices")?;
            byte_count += (row_count * row_byte_count + added_count * CHECKSUM_BYTE_COUNT) as u64;
            tensors.push(grid);
        }
        Ok(Self { id: hasher.digest(), slice_count, byte_count, tensors })
    }

    pub fn get_band_row_count(&self, tensor_index: usize) -> usize {
        self.tensors[tensor_index].band_row_count
    }

    pub fn locate_slice(&self, slice: u32) -> SliceLocation {
        let tensor_index = self.tensors.partition_point(|tensor| tensor.first_slice <= slice) - 1;
        let tensor @ &TensorGrid { row_byte_count, band_slice_count, .. } = &self.tensors[tensor_index];
        let index = (slice - tensor.first_slice) as usize;
        let first_row = index / band_slice_count * tensor.band_row_count;
        let first_byte = index % band_slice_count * tensor.slice_row_byte_count;
        let rows = first_row..tensor.row_count.min(first_row + tensor.band_row_count);
        let offset = first_row * row_byte_count + rows.len() * first_byte + index * CHECKSUM_BYTE_COUNT;
        let band_start = slice - (index % band_slice_count) as u32;
        SliceLocation {
            tensor_index,
            rows,
            bytes: first_byte..row_byte_count.min(first_byte + tensor.slice_row_byte_count),
            row_byte_count,
            band: band_start..band_start + band_slice_count as u32,
            offset: tensor.first_offset + offset as u64,
        }
    }

    /// Returns the size of the records of `slices`.
    pub fn count_run_bytes(&self, slices: Range<u32>) -> u64 {
        let get_offset =
            |slice| if slice == self.slice_count { self.byte_count } else { self.locate_slice(slice).offset };
        get_offset(slices.end) - get_offset(slices.start)
    }

    pub fn count_bytes(&self, slices: &SliceSet) -> u64 {
        list_runs(slices).map(|run| self.count_run_bytes(run)).sum()
    }

    /// Yields the runs of `slices`, each of which ends when it reaches `byte_count`.
    pub fn list_short_runs(&self, slices: &SliceSet, byte_count: u64) -> impl Iterator<Item = Range<u32>> {
        list_runs(slices).flat_map(move |mut rest| {
            std::iter::from_fn(move || {
                let start = rest.next()?;
                while self.count_run_bytes(start..rest.start) < byte_count && rest.next().is_some() {}
                Some(start..rest.start)
            })
        })
    }

    /// Returns the slices that overlap one of `areas`.
    pub fn find_slices<'a>(&self, areas: impl IntoIterator<Item = &'a TensorArea>) -> SliceSet {
        let mut slices = SliceSet::new();
        for TensorArea { tensor_index, rows, columns } in areas {
            let tensor = &self.tensors[*tensor_index];
            let bands = rows.start / tensor.band_row_count..rows.end.div_ceil(tensor.band_row_count);
            for band in bands.filter(|_| !rows.is_empty() && !columns.is_empty()) {
                let get_slice = |index: usize| tensor.first_slice + (band * tensor.band_slice_count + index) as u32;
                let width = tensor.slice_column_count;
                slices.insert_range(get_slice(columns.start / width)..get_slice(columns.end.div_ceil(width)));
            }
        }
        slices
    }

    fn compute_checksum(&self, slice: u32, data: &[u8]) -> [u8; CHECKSUM_BYTE_COUNT] {
        (xxh3_64(data) ^ xxh3_64_with_seed(&slice.to_le_bytes(), self.id)).to_le_bytes()
    }

    /// Appends the record of `slice`. `rows` are whole rows of its tensor, from `first_row` on.
    pub fn append_record(&self, slice: u32, rows: &[u8], first_row: usize, records: &mut Vec<u8>) {
        let start = records.len();
        self.locate_slice(slice).select_rows(rows, first_row).for_each(|row| records.extend_from_slice(row));
        records.extend(self.compute_checksum(slice, &records[start..]));
    }

    /// Returns whether `records` starts with the data of `slices`. The other arguments are those of `append_record`.
    pub fn compare_records(&self, slices: Range<u32>, records: &[u8], rows: &[u8], first_row: usize) -> bool {
        self.list_records(slices, records).all(|(_, location, data, _)| {
            data.chunks_exact(location.bytes.len()).eq(location.select_rows(rows, first_row))
        })
    }

    /// Yields each of `slices` with its rows and its checksum.
    fn list_records<'a>(
        &self,
        slices: Range<u32>,
        records: &'a [u8],
    ) -> impl Iterator<Item = (u32, SliceLocation, &'a [u8], &'a [u8])> {
        slices.scan(records, |rest, slice| {
            let location = self.locate_slice(slice);
            let [data, checksum] = [location.rows.len() * location.bytes.len(), CHECKSUM_BYTE_COUNT]
                .map(|byte_count| rest.split_off(..byte_count).expect("a run has all its records"));
            Some((slice, location, data, checksum))
        })
    }

    pub fn find_damaged_slices(&self, run: &Run) -> SliceSet {
        let records = self.list_records(run.slices.clone(), &run.records);
        records
            .filter_map(|(slice, _, data, checksum)| (self.compute_checksum(slice, data) != checksum).then_some(slice))
            .collect()
    }

    /// Copies the parts of `run` in `rows` to `output`, which has those rows of the tensor.
    pub fn copy_rows(&self, run: &Run, rows: &Range<usize>, output: &mut [u8]) {
        for (_, location, data, _) in self.list_records(run.slices.clone(), &run.records) {
            let first_row = rows.start.max(location.rows.start);
            let sources = data.chunks_exact(location.bytes.len()).skip(first_row - location.rows.start);
            let targets = output.chunks_exact_mut(location.row_byte_count).skip(first_row - rows.start);
            targets.zip(sources).for_each(|(target, source)| target[location.bytes.clone()].copy_from_slice(source));
        }
    }
}

pub fn create_set(slices: Range<u32>) -> SliceSet {
    let mut set = SliceSet::new();
    set.insert_range(slices);
    set
}

/// Yields the maximal ranges of consecutive slices.
pub fn list_runs(slices: &SliceSet) -> impl Iterator<Item = Range<u32>> {
    let mut iterator = slices.iter();
    std::iter::from_fn(move || iterator.next_range().map(|run| *run.start()..run.end() + 1))
}
