//! The memory of consecutive regions, each of which ends with the checksums of its units.

use std::ops::Range;
use std::sync::Arc;

use caldera_checkpoint::CheckpointError;
use caldera_kernels::{Kernels, Matrix, MismatchFlag, UnitLayout};
use caldera_system::{HugeBuffer, ThreadPool, split_evenly};

use super::region::{JobBuffers, Region};

/// A faulty row of DRAM flips many bits within one huge page, and those in one unit can cancel in its checksum.
const BURST_BYTE_COUNT: usize = 2 << 20;

/// The index of a region, and that of one of its units.
pub(super) type UnitIndex = (usize, usize);

/// Clones share the memory and the flag.
#[derive(Clone)]
pub(super) struct Arena {
    buffer: Arc<HugeBuffer>,
    /// The offset and the layout of each region.
    regions: Arc<[(usize, UnitLayout)]>,
    pub mismatch_flag: MismatchFlag,
}

impl Arena {
    /// `buffer` is filled with `regions`.
    pub fn new(buffer: HugeBuffer, regions: &[Region]) -> Self {
        let regions = regions.iter().scan(0, |end, region| {
            let offset = std::mem::replace(end, *end + region.get_byte_count());
            Some((offset, region.get_unit_layout()))
        });
        Self { buffer: Arc::new(buffer), regions: regions.collect(), mismatch_flag: MismatchFlag::default() }
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.buffer
    }

    /// Returns the layout of a region, and the bytes from its start on.
    pub fn get_region(&self, region_index: usize) -> (UnitLayout, &[u8]) {
        let (offset, layout) = self.regions[region_index];
        (layout, &self.buffer[offset..])
    }

    pub fn create_matrix(&self, region_index: usize, region: &Region) -> Matrix {
        Matrix::new(region.get_layout(), region.columns.start, self.buffer.clone(), self.regions[region_index].0)
            .with_mismatch_flag(&self.mismatch_flag)
    }

    pub fn get_unit_offset(&self, (region_index, unit): UnitIndex) -> usize {
        let (offset, layout) = self.regions[region_index];
        offset + layout.locate_units(unit..unit).start
    }

    /// Yields the units that start in `bytes`.
    fn list_units(&self, bytes: Range<usize>) -> impl Iterator<Item = UnitIndex> {
        let count_regions_before = |end: usize| self.regions.partition_point(|&(offset, _)| offset < end);
        let region_indexes = count_regions_before(bytes.start).saturating_sub(1)..count_regions_before(bytes.end);
        region_indexes.flat_map(move |region_index| {
            let (layout, start) = (self.regions[region_index].1, self.get_unit_offset((region_index, 0)));
            let count_units_before =
                |end: usize| end.saturating_sub(start).div_ceil(layout.unit_byte_count.max(1)).min(layout.unit_count);
            (count_units_before(bytes.start)..count_units_before(bytes.end)).map(move |unit| (region_index, unit))
        })
    }

    /// Verifies the units that start in `bytes`.
    pub fn list_damaged_units(&self, kernels: Kernels, bytes: Range<usize>) -> Vec<UnitIndex> {
        let is_damaged = |&(region_index, unit): &UnitIndex| {
            let (layout, region) = self.get_region(region_index);
            !layout.is_unit_intact(kernels, region, unit)
        };
        self.list_units(bytes).filter(is_damaged).collect()
    }

    /// Returns the units that start within `BURST_BYTE_COUNT` of one of `units`. Both lists ascend.
    pub fn list_nearby_units(&self, units: &[UnitIndex]) -> Vec<UnitIndex> {
        let ranges = units.iter().scan(0, |end, &unit| {
            let offset = self.get_unit_offset(unit);
            let previous_end = std::mem::replace(end, offset + BURST_BYTE_COUNT);
            Some(offset.saturating_sub(BURST_BYTE_COUNT).max(previous_end)..*end)
        });
        ranges.flat_map(|bytes| self.list_units(bytes)).collect()
    }

    /// Verifies all units.
    pub fn find_damaged_units(&self, kernels: Kernels, pool: &ThreadPool) -> Vec<UnitIndex> {
        let thread_count = pool.get_thread_count();
        let mut units_by_thread = vec![Vec::new(); thread_count];
        pool.run_with(&mut units_by_thread, |thread_index, units| {
            *units = self.list_damaged_units(kernels, split_evenly(self.buffer.len(), thread_count, thread_index));
        });
        units_by_thread.concat()
    }

    /// Reads `units`, which ascend, from the model again. `regions` are those of `new`.
    ///
    /// # Safety
    /// No other thread may access the arena, and no reference to its bytes may be live.
    #[allow(unsafe_code)]
    pub unsafe fn reload_units(&self, regions: &[Region], units: &[UnitIndex]) -> Result<(), CheckpointError> {
        let mut buffers = JobBuffers::default();
        for run in units.chunk_by(|&(region_index, unit), &next| next == (region_index, unit + 1)) {
            let (region, (offset, layout)) = (&regions[run[0].0], self.regions[run[0].0]);
            for job in run.chunks(region.get_job_unit_count()) {
                let units = job[0].1..job[0].1 + job.len();
                let packed_layout = region.pack_units(units.clone(), &mut buffers)?;
                for locate_bytes in [UnitLayout::locate_units, UnitLayout::locate_checksums] {
                    let bytes = &buffers.packed[locate_bytes(packed_layout, 0..job.len())];
                    // SAFETY: the caller's guarantee.
                    unsafe { self.buffer.write_bytes(offset + locate_bytes(layout, units.clone()).start, bytes) };
                }
            }
        }
        Ok(())
    }
}
