//! The tile kernel of the reduced product, which rounds each slice's contribution to an integer.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Mutex, MutexGuard};

use caldera_system::{Backoff, SharedSlice, WaitPolicy, prefetch_into_l1};

use super::block::{Format, Tile};
use super::prefetch::{PanelPrefetcher, STREAMED_LINE_COUNT, Section, list_section_runs, prefetch_line};
use super::tile::{
    MAX_TILE_HEIGHT, PanelProduct, PanelRow, TileInputs, TileKernel, get_tile_height, has_sums_in_memory, run_tile,
    split_into_tiles,
};
use super::verify::PanelVerifier;
use crate::activations::Activations;
use crate::matrix::{Line, PANEL_WIDTH, Panels};
use crate::simd::{LANE_COUNT, Simd};
use crate::sum_checksum::LaneTotals;
use crate::vector_math::ROUNDING_BIAS;

/// A contribution of this magnitude or more is a failure, so the sum of 2^16 contributions cannot overflow.
const CONTRIBUTION_LIMIT: f64 = (1u64 << 47) as f64;
/// 1.5 * 2^52, the `f64` counterpart of `ROUNDING_BIAS`.
const WIDE_ROUNDING_BIAS: f64 = (3u64 << 51) as f64;
/// The fast path handles contributions in `[-2^22, 2^22)`, and the sum of this many fits in `i32`.
pub(super) const MAX_NARROW_SLICE_COUNT: usize = 512;
/// The first blocks of each row that are prefetched before its tile. The hardware prefetcher follows longer rows.
const PREFETCHED_BLOCK_COUNT: usize = 12;
const SIGN_AND_EXPONENT_MASK: i32 = !0 << 23;

/// The 32-bit sums of one panel and one row.
#[derive(Clone, Copy, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
pub(super) struct NarrowSums([[i32; LANE_COUNT]; 2]);

impl NarrowSums {
    #[inline(always)]
    pub(super) fn load_vectors<S: Simd>(&self, simd: S) -> [S::I32; 2] {
        [simd.load_bytes(bytemuck::cast_slice(&self.0[0])), simd.load_bytes(bytemuck::cast_slice(&self.0[1]))]
    }

    #[inline(always)]
    pub(super) fn add_vectors<S: Simd>(&mut self, simd: S, addends: [S::I32; 2]) {
        let [low, high] = self.load_vectors(simd);
        self.0 = [simd.to_array_i32(simd.add_i32(low, addends[0])), simd.to_array_i32(simd.add_i32(high, addends[1]))];
    }
}

#[derive(Clone, Copy)]
pub(super) struct ReducedJob<'a> {
    pub(super) input: &'a Activations,
    pub(super) panels: Panels<'a>,
    pub(super) slice_block_count: usize,
    pub(super) first_input_block: usize,
    pub(super) input_rows: &'a [u32],
    pub(super) output_rows: &'a [u32],
    pub(super) multipliers: &'a [f32],
}

impl<'a> ReducedJob<'a> {
    #[inline(always)]
    pub(super) fn select_panels(self, panels: Range<usize>) -> Self {
        Self { panels: self.panels.select(panels), ..self }
    }

    /// Returns the weights that the preceding product prefetches. They are whole panels.
    #[inline(always)]
    fn get_first_section(&self, is_streaming: bool) -> Section<'a> {
        let lines = self.panels.lines;
        // The hint of a streamed panel that exceeds the L1 cache would discard its lines before their use.
        match self.panels.panel_line_count as usize {
            count @ ..=STREAMED_LINE_COUNT if is_streaming => Section {
                lines: &lines[..lines.len().min(STREAMED_LINE_COUNT.next_multiple_of(count))],
                is_streamed: true,
            },
            _ => Section { lines, is_streamed: false },
        }
    }

    #[inline(always)]
    pub(super) fn select_rows(self, rows: Range<usize>) -> Self {
        let (input_rows, output_rows) = (&self.input_rows[rows.clone()], &self.output_rows[rows.clone()]);
        Self { input_rows, output_rows, multipliers: &self.multipliers[rows], ..self }
    }
}

pub(super) struct Output<'a> {
    pub(super) sums: SharedSlice<'a, i64>,
    pub(super) failures: SharedSlice<'a, i64>,
    pub(super) row_length: usize,
    /// The index of `sums[0]` in the checksum.
    pub(super) first_checksum_index: usize,
    pub(super) wait_policy: WaitPolicy,
}

impl Output<'_> {
    /// Returns the index in the checksum of the first sum of `row` in a panel.
    #[inline(always)]
    pub(super) fn get_checksum_index(&self, row: usize, panel_index: usize) -> usize {
        self.first_checksum_index + row * self.row_length + panel_index * PANEL_WIDTH
    }

    /// # Safety
    /// The calling thread must own this row of this panel, and hold no other reference to its sums.
    #[inline(always)]
    #[expect(clippy::mut_from_ref, reason = "the caller guarantees exclusive access")]
    pub(super) unsafe fn get_sums(&self, row: u32, panel_index: usize) -> &mut [i64] {
        let start = row as usize * self.row_length + panel_index * PANEL_WIDTH;
        // SAFETY: the caller guarantees exclusive access.
        unsafe { self.sums.get_mut(start..start + PANEL_WIDTH) }
    }

    /// Polls, because a thread that slept in `Mutex::lock` would wake up long after a holder's few microseconds.
    pub(super) fn lock_sums<'l, T>(&self, lock: &'l Mutex<T>) -> MutexGuard<'l, T> {
        let mut backoff = Backoff::new(self.wait_policy);
        loop {
            match lock.try_lock() {
                Ok(guard) => return guard,
                Err(_) => backoff.wait(),
            }
        }
    }

    fn mark_failed(&self, row: u32) {
        assert!((row as usize) < self.failures.len());
        // SAFETY: the element is in bounds and aligned, and every access to `failures` during this call is atomic.
        unsafe { AtomicI64::from_ptr(self.failures.as_mut_ptr().add(row as usize)) }.fetch_max(1, Ordering::Relaxed);
    }
}

/// A thread's 32-bit sums of a group of panels, which receive the results of the fast path.
pub(super) struct NarrowTarget<'a> {
    /// Indexed by `row * row_stride + panel offset`.
    pub(super) sums: SharedSlice<'a, NarrowSums>,
    pub(super) row_stride: usize,
    /// Guards the 64-bit sums of these panels, and is set when the general path adds to them.
    pub(super) has_wide_sums: &'a Mutex<bool>,
}

/// The rows of a job and one group of panels. Without a `narrow_target`, the calling thread must own their sums.
pub(super) struct ReducedProduct<'a> {
    pub(super) job: ReducedJob<'a>,
    pub(super) first_panel: usize,
    pub(super) output: &'a Output<'a>,
    pub(super) narrow_target: Option<NarrowTarget<'a>>,
    /// Also receives everything that is added to the 32-bit or the 64-bit sums.
    pub(super) lane_totals: &'a Cell<LaneTotals>,
}

impl ReducedProduct<'_> {
    /// Returns the address of the sums that the fast path adds to, for `row` and the first of `panel_offsets`. Panics
    /// unless those of all `panel_offsets` exist.
    #[inline(always)]
    fn locate_sums(&self, row: u32, panel_offsets: &Range<usize>) -> *mut Line {
        let (address, start, length) = match &self.narrow_target {
            Some(NarrowTarget { sums, row_stride, .. }) => {
                (sums.as_mut_ptr().cast::<Line>(), row as usize * row_stride, sums.len())
            }
            None => {
                let Output { sums, row_length, .. } = self.output;
                (
                    sums.as_mut_ptr().cast(),
                    row as usize * (row_length / PANEL_WIDTH) + self.first_panel,
                    sums.len() / PANEL_WIDTH,
                )
            }
        };
        assert!(start + panel_offsets.end <= length);
        address.wrapping_add((start + panel_offsets.start) * self.count_sum_lines())
    }

    /// Returns the size of those sums for one row and panel.
    #[inline(always)]
    fn count_sum_lines(&self) -> usize {
        if self.narrow_target.is_some() { 2 } else { 4 }
    }

    /// Meanwhile prefetches the first weights and inputs of `next_job`. `is_streaming` is that of the `JobSizes`.
    #[inline(always)]
    pub(super) fn compute_tiles<S: Simd>(self, simd: S, next_job: Option<&ReducedJob>, is_streaming: bool) {
        caldera_system::record_work_unit();
        let (job, input) = (self.job, self.job.input);
        let (row_count, height) = (job.input_rows.len(), get_tile_height::<S>(job.panels));
        let part_offsets = input.list_part_offsets(job.panels.weight_type);
        let pass_count = split_into_tiles(row_count, height).count() * part_offsets.len();
        let Section { lines: first_lines, is_streamed } = job.get_first_section(is_streaming);
        let panel_count = job.panels.lines.len() / job.panels.panel_line_count as usize;
        let (section_length, section_count) = match is_streamed {
            true => (
                first_lines.len() / job.panels.panel_line_count as usize,
                job.panels.lines.len().div_ceil(first_lines.len()),
            ),
            false => (panel_count, 1),
        };
        let mut verifier = PanelVerifier::for_panels(job.panels);
        for sections in list_section_runs(section_count, pass_count) {
            let get_panel = |section_index: usize| panel_count.min(section_index * section_length);
            let (panels, is_last) = (get_panel(sections.start)..get_panel(sections.end), sections.end == section_count);
            let next_section = if is_last {
                next_job.map_or(Section::default(), |next_job| next_job.get_first_section(is_streaming))
            } else {
                Section {
                    lines: job.panels.select(get_panel(sections.start + 1)..get_panel(sections.end + 1)).lines,
                    is_streamed,
                }
            };
            let mut prefetcher =
                PanelPrefetcher::new(next_section, || pass_count * panels.len() * job.panels.block_count as usize);
            let mut remaining_pass_count = pass_count;
            for part_offset in part_offsets.clone() {
                for tile in split_into_tiles(row_count, height) {
                    match next_job {
                        Some(_) if tile.end < row_count => {
                            prefetch_inputs(&job, tile.end..row_count.min(tile.end + height))
                        }
                        Some(next_job) if is_last => {
                            prefetch_inputs(next_job, 0..next_job.input_rows.len().min(height))
                        }
                        _ => {}
                    }
                    let job = ReducedJob {
                        first_input_block: job.first_input_block + part_offset,
                        ..job.select_rows(tile.clone()).select_panels(panels.clone())
                    };
                    remaining_pass_count -= 1;
                    let mut kernel = ReducedTile {
                        product: &self,
                        job,
                        panel_offsets: panels.clone(),
                        prefetcher: &mut prefetcher,
                        verifier: (remaining_pass_count == 0).then_some(&mut verifier),
                    };
                    run_tile(simd, job.panels.weight_type, tile.len(), &mut kernel);
                }
            }
        }
        verifier.verify_panels(simd, job.panels);
    }
}

#[inline(always)]
fn prefetch_inputs(job @ ReducedJob { input, .. }: &ReducedJob, rows: Range<usize>) {
    if job.panels.weight_type.is_quantized() {
        for &row in &job.input_rows[rows] {
            let blocks = &input.get_quantized_blocks()[row as usize * input.get_row_stride() + job.first_input_block..];
            prefetch_into_l1(bytemuck::cast_slice(
                &blocks[..PREFETCHED_BLOCK_COUNT.min(job.panels.block_count as usize)],
            ));
        }
    }
}

/// One tile of the rows of `product`.
struct ReducedTile<'a, 'p> {
    product: &'a ReducedProduct<'p>,
    job: ReducedJob<'a>,
    /// The indexes of the panels of `job` among those of `product`.
    panel_offsets: Range<usize>,
    prefetcher: &'a mut PanelPrefetcher,
    /// `Some` for the last tile that reads these panels.
    verifier: Option<&'a mut PanelVerifier<'p>>,
}

/// Splits `blocks` into parts of `length` blocks. The last part may be shorter.
#[inline(always)]
fn split_blocks(blocks: Range<usize>, length: usize) -> impl Iterator<Item = Range<usize>> {
    let mut end = blocks.start;
    std::iter::from_fn(move || {
        let start = end;
        end = blocks.end.min(start.saturating_add(length));
        (start < end).then_some(start..end)
    })
}

#[inline(always)]
fn split_panels(panels: Panels<'_>) -> impl Iterator<Item = &[Line]> {
    let mut lines = panels.lines;
    std::iter::from_fn(move || lines.split_off(..panels.panel_line_count as usize))
}

/// The fast path: rounds the contributions of at most `MAX_NARROW_SLICE_COUNT` slices, and sums them in `i32`.
///
/// Adding `ROUNDING_BIAS` in the FMA rounds the exact product, and leaves the integer in the low bits. The sign and
/// exponent of the result differ from those of the bias exactly if the contribution is not in `[-2^22, 2^22)`.
struct Rounder<S: Simd, const R: usize> {
    biased_totals: Tile<S::I32, R>,
    total_bias: i32,
    /// One for each vector of a row, which halves the dependency chain.
    changed_bits: [S::I32; 2],
}

impl<S: Simd, const R: usize> Rounder<S, R> {
    #[inline(always)]
    fn new(simd: S) -> Self {
        Self { biased_totals: [[simd.splat_i32(0); 2]; R], total_bias: 0, changed_bits: [simd.splat_i32(0); 2] }
    }

    #[inline(always)]
    fn add_slice(&mut self, simd: S, dots: &Tile<S::F32, R>, multipliers: &[f32]) {
        let bias = simd.splat_f32(ROUNDING_BIAS);
        for row in 0..R {
            for ((total, dot), changed_bits) in
                self.biased_totals[row].iter_mut().zip(dots[row]).zip(&mut self.changed_bits)
            {
                let biased = simd.to_bits(simd.fma_f32(dot, simd.splat_f32(multipliers[row]), bias));
                *changed_bits = simd.or_i32(*changed_bits, simd.xor_i32(biased, simd.to_bits(bias)));
                *total = simd.add_i32(*total, biased);
            }
        }
        self.total_bias = self.total_bias.wrapping_add(ROUNDING_BIAS.to_bits() as i32);
    }

    /// Returns `None` if a contribution was out of range.
    #[inline(always)]
    fn get_totals(mut self, simd: S) -> Option<Tile<S::I32, R>> {
        for total in self.biased_totals.as_flattened_mut() {
            *total = simd.sub_i32(*total, simd.splat_i32(self.total_bias));
        }
        let changed_bits = simd.or_i32(self.changed_bits[0], self.changed_bits[1]);
        simd.is_zero(simd.and_i32(changed_bits, simd.splat_i32(SIGN_AND_EXPONENT_MASK))).then_some(self.biased_totals)
    }
}

impl TileKernel for ReducedTile<'_, '_> {
    #[inline(always)]
    fn run<S: Simd, F: Format, const R: usize>(&mut self, simd: S) {
        let ReducedJob { panels, slice_block_count, first_input_block, .. } = self.job;
        let (multipliers, output_rows) = (&self.job.multipliers[..R], &self.job.output_rows[..R]);
        let block_count = panels.block_count as usize;
        let inputs = TileInputs::<F, R>::new(self.job.input, self.job.input_rows, first_input_block, block_count);
        assert!(panels.weight_type == F::TYPE);
        let (mut prefetcher, mut verifier) = (*self.prefetcher, self.verifier.take());
        // The sign of zero does not affect a contribution, and with this one the first FMA becomes a multiplication.
        let zeros = [[simd.splat_f32(-0.0); 2]; R];
        let (mut row_sums, sum_line_count) = ([std::ptr::null_mut(); R], self.product.count_sum_lines());
        for (sums, &row) in row_sums.iter_mut().zip(output_rows) {
            *sums = self.product.locate_sums(row, &self.panel_offsets);
        }
        let max_block_count = slice_block_count.saturating_mul(MAX_NARROW_SLICE_COUNT);
        let is_tile_total_narrow = block_count <= slice_block_count.saturating_mul(MAX_NARROW_SLICE_COUNT / (2 * R));
        let (mut checksum_indexes, first_panel) = ([0; R], self.product.first_panel + self.panel_offsets.start);
        for (index, &row) in checksum_indexes.iter_mut().zip(output_rows) {
            *index = self.product.output.get_checksum_index(row as usize, first_panel);
        }
        for (panel_index, panel) in (0..self.panel_offsets.len()).zip(split_panels(panels)) {
            let first_sum_line = panel_index * sum_line_count;
            for sums in &row_sums {
                let prefetch_sums = |index: usize| prefetch_line(sums.wrapping_add(first_sum_line + index).addr());
                (0..2).for_each(prefetch_sums);
                if self.product.narrow_target.is_none() {
                    (2..4).for_each(prefetch_sums);
                }
            }
            for blocks in split_blocks(0..block_count, max_block_count) {
                let mut rounder = Rounder::<S, R>::new(simd);
                // Slices of one block need no inner loop, and no accumulator between blocks.
                if const { F::TYPE.is_quantized() } && slice_block_count == 1 {
                    for block_index in blocks.clone() {
                        let (mut dots, cursors) = (zeros, (&mut prefetcher, verifier.as_deref_mut()));
                        // SAFETY: the type is checked above, and the panel and `inputs` have `block_count` blocks.
                        unsafe { inputs.accumulate_blocks(simd, panels, panel, [block_index], &mut dots, cursors) };
                        rounder.add_slice(simd, &dots, multipliers);
                    }
                } else {
                    for slice in split_blocks(blocks.clone(), slice_block_count) {
                        let (mut dots, cursors) = (zeros, (&mut prefetcher, verifier.as_deref_mut()));
                        if const { has_sums_in_memory::<S>(F::TYPE, R) } {
                            std::hint::black_box(&mut dots);
                        }
                        // SAFETY: as above.
                        unsafe { inputs.accumulate_blocks(simd, panels, panel, slice, &mut dots, cursors) };
                        rounder.add_slice(simd, &dots, multipliers);
                    }
                }
                let Some(totals) = rounder.get_totals(simd) else {
                    self.run_wide(simd, self.panel_offsets.start + panel_index, blocks);
                    continue;
                };
                let mut lane_totals = self.product.lane_totals.get();
                if is_tile_total_narrow {
                    lane_totals.add_small_panels(simd, (&checksum_indexes, panel_index * PANEL_WIDTH), &totals);
                } else {
                    for row in 0..R {
                        lane_totals.add_panel(simd, checksum_indexes[row] + panel_index * PANEL_WIDTH, totals[row]);
                    }
                }
                self.product.lane_totals.set(lane_totals);
                if self.product.narrow_target.is_some() {
                    for row in 0..R {
                        // SAFETY: `locate_sums` checked the bounds, and the buffer belongs to this thread.
                        let sums = unsafe { &mut *row_sums[row].add(first_sum_line).cast::<NarrowSums>() };
                        sums.add_vectors(simd, totals[row]);
                    }
                    continue;
                }
                for row in 0..R {
                    // SAFETY: `locate_sums` checked the bounds, and this thread owns the tile.
                    let sums = unsafe { &mut *row_sums[row].add(first_sum_line).cast::<[[i64; LANE_COUNT]; 2]>() };
                    for (sums, total) in sums.iter_mut().zip(totals[row]) {
                        simd.add_to_i64(total, sums);
                    }
                }
            }
        }
        *self.prefetcher = prefetcher;
    }
}

impl ReducedTile<'_, '_> {
    #[cold]
    #[inline(never)]
    fn run_wide<S: Simd>(&self, simd: S, panel_offset: usize, blocks: Range<usize>) {
        let target = self.product.narrow_target.as_ref();
        let mut guard = target.map(|target| self.product.output.lock_sums(target.has_wide_sums));
        guard.iter_mut().for_each(|has_wide_sums| **has_wide_sums = true);
        simd.vectorize(
            #[inline(always)]
            || self.reduce_wide(simd, panel_offset, blocks),
        );
    }

    /// The general path, which defines the result. The product of two `f32` is exact in `f64`.
    #[inline(always)]
    fn reduce_wide<S: Simd>(&self, simd: S, panel_offset: usize, blocks: Range<usize>) {
        let ReducedJob { slice_block_count, first_input_block, input_rows: rows, output_rows, multipliers, .. } =
            self.job;
        let (ReducedProduct { output, first_panel, .. }, activations) = (self.product, self.job.input);
        let panel = self.product.job.panels.select(panel_offset..panel_offset + 1);
        let (outputs, prefetcher) = (&mut [PanelRow::default(); MAX_TILE_HEIGHT], &mut PanelPrefetcher::default());
        for blocks in split_blocks(blocks, slice_block_count) {
            PanelProduct {
                panel,
                blocks,
                activations,
                rows,
                first_input_block,
                prefetcher,
                verifier: None,
                is_continued: false,
                outputs,
            }
            .compute(simd);
            for ((dots, &output_row), &multiplier) in outputs.iter().zip(output_rows).zip(multipliers) {
                // SAFETY: this thread owns the tile or holds its lock, and the reference ends with this iteration.
                let sums = unsafe { output.get_sums(output_row, first_panel + panel_offset) };
                let (mut is_row_valid, mut addends) = (true, [0; PANEL_WIDTH]);
                for ((sum, addend), dot) in sums.iter_mut().zip(&mut addends).zip(dots.0) {
                    let contribution = f64::from(dot) * f64::from(multiplier);
                    let is_valid = contribution.abs() < CONTRIBUTION_LIMIT;
                    let rounded =
                        (contribution + WIDE_ROUNDING_BIAS).to_bits().wrapping_sub(WIDE_ROUNDING_BIAS.to_bits());
                    *addend = if is_valid { rounded as i64 } else { 0 };
                    *sum = sum.wrapping_add(*addend);
                    is_row_valid &= is_valid;
                }
                let mut lane_totals = self.product.lane_totals.get();
                lane_totals
                    .add_sums(output.get_checksum_index(output_row as usize, first_panel + panel_offset), &addends);
                self.product.lane_totals.set(lane_totals);
                if !is_row_valid {
                    output.mark_failed(output_row);
                }
            }
        }
    }
}
