//! A split of a product with few panels, such as a router's, that gives all threads equal shares of the weights.
//!
//! The blocks of all panels form one sequence, and each thread takes an interval of it. An output is one chain of
//! additions, so a thread whose interval starts inside a panel continues the accumulators of the preceding thread, one
//! tile of rows at a time. The order of all operations is that of a whole panel. See journal/router-split.md.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use caldera_system::{Backoff, SharedSlice, ThreadPool, WaitPolicy, load_into_cache, split_evenly};
use crossbeam_utils::CachePadded;

use super::column_plan::{ColumnJob, ColumnPlan};
use super::prefetch::{PanelPrefetcher, STREAMED_LINE_COUNT, Section};
use super::tile::{MAX_TILE_HEIGHT, PanelProduct, PanelRow, get_tile_height, split_into_tiles};
use super::verify::PanelVerifier;
use crate::activations::Activations;
use crate::kernel_set::{Kernels, dispatch};
use crate::matrix::{Line, Panels};
use crate::simd::Simd;

/// With more panels for each thread, stealing whole panels balances as well.
const MAX_PANELS_PER_THREAD: usize = 4;
/// Each tile of rows reads the whole segment, and one of floats may exceed the L2 cache.
const MAX_FLOAT_TILE_COUNT: usize = 4;
const MAX_ROW_COUNT: usize = MAX_FLOAT_TILE_COUNT * MAX_TILE_HEIGHT;
/// More rows are bound by arithmetic, in which stealing from slower cores gains more than equal shares.
const MAX_QUANTIZED_ROW_COUNT: usize = 16;
/// A shorter panel is computed sooner than its accumulators reach another core.
const MIN_PANEL_LINE_COUNT: usize = 1024;
/// The weights that a thread loads between two polls of its predecessor.
const POLL_LINE_COUNT: usize = 64;
/// A row has accumulators for its quantized form and for its remainder.
const THREAD_ACCUMULATOR_COUNT: usize = 2 * MAX_ROW_COUNT;

/// What a thread has published of the panel in which its interval ends.
#[derive(Default)]
struct Progress {
    /// `ChainedProduct::first_row_number` plus the count of rows whose accumulators are published.
    row_number: AtomicU64,
    /// Of the panel's lines up to the end of the interval. It is published with the last rows.
    checksum: AtomicU32,
}

/// Row numbers increase from call to call, so the driver need not reset the other threads' cache lines.
#[derive(Default)]
struct ChainBuffers {
    progress: Vec<CachePadded<Progress>>,
    accumulators: Vec<PanelRow>,
    next_row_number: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    job_index: usize,
    panel_index: usize,
    block_index: usize,
}

/// Consecutive blocks of one panel.
struct Segment<'p, 'a> {
    job: &'p ColumnJob<'a, 1>,
    panel_index: usize,
    blocks: Range<usize>,
}

impl<'a> Segment<'_, 'a> {
    #[inline(always)]
    fn get_panel(&self) -> Panels<'a> {
        self.job.matrices[0].select(self.panel_index..self.panel_index + 1)
    }

    /// The segments of a panel cover its lines once. With a header, those are offset from the blocks by a few.
    #[inline(always)]
    fn get_lines(&self) -> &'a [Line] {
        let Panels { lines, block_count, .. } = self.get_panel();
        let get_line = |block_index: usize| lines.len() * block_index / block_count as usize;
        &lines[get_line(self.blocks.start)..get_line(self.blocks.end)]
    }
}

#[inline(always)]
fn get_backend_tile_height<S: Simd>(_: S, panels: Panels) -> usize {
    get_tile_height::<S>(panels)
}

#[derive(Clone, Copy)]
pub(super) struct ChainedSplit<'p, 'a> {
    jobs: &'p [ColumnJob<'a, 1>],
    cost: usize,
    thread_count: usize,
}

impl<'p, 'a> ChainedSplit<'p, 'a> {
    /// Returns `None` if whole panels suit `plan` better.
    pub(super) fn new(kernels: Kernels, plan: &'p ColumnPlan<'a, 1>, thread_count: usize) -> Option<Self> {
        let jobs = plan.jobs.as_slice();
        let panel_count: usize = jobs.iter().map(ColumnJob::get_panel_count).sum();
        let is_suitable = |&ColumnJob { matrices: [panels], rows, .. }: &ColumnJob<1>| {
            let max_row_count = match panels.weight_type.is_quantized() {
                true => MAX_QUANTIZED_ROW_COUNT,
                false => {
                    let max_tile_count = if panel_count < thread_count { MAX_FLOAT_TILE_COUNT } else { 1 };
                    max_tile_count * dispatch!(kernels, |simd| get_backend_tile_height(simd, panels))
                }
            };
            rows.len() <= max_row_count && panels.panel_line_count as usize >= MIN_PANEL_LINE_COUNT
        };
        let has_few_panels = thread_count > 1 && (1..MAX_PANELS_PER_THREAD * thread_count).contains(&panel_count);
        (has_few_panels && jobs.iter().all(is_suitable)).then_some(Self {
            jobs,
            cost: plan.workload.cost,
            thread_count,
        })
    }

    /// Returns the start of the interval of `thread_index`, which may be the thread count.
    fn locate_interval(&self, thread_index: usize) -> Position {
        let cost = split_evenly(self.cost, self.thread_count, thread_index).start;
        let job_index = self.jobs.partition_point(|job| job.start_cost <= cost) - 1;
        let job = &self.jobs[job_index];
        let block_count = job.matrices[0].block_count as usize;
        let block_offset = (cost - job.start_cost) * block_count / job.get_panel_cost();
        Position { job_index, panel_index: block_offset / block_count, block_index: block_offset % block_count }
    }

    /// The order is descending: another thread waits for the last segment, and the first waits for another thread.
    fn list_segments(&self, thread_index: usize) -> impl Iterator<Item = Segment<'p, 'a>> {
        let (start, mut end) = (self.locate_interval(thread_index), self.locate_interval(thread_index + 1));
        let jobs = self.jobs;
        std::iter::from_fn(move || {
            if end <= start {
                return None;
            }
            if (end.panel_index, end.block_index) == (0, 0) {
                end.job_index -= 1;
                end.panel_index = jobs[end.job_index].get_panel_count();
            }
            let job = &jobs[end.job_index];
            if end.block_index == 0 {
                end.panel_index -= 1;
                end.block_index = job.matrices[0].block_count as usize;
            }
            let end_block = end.block_index;
            end = start.max(Position { block_index: 0, ..end });
            Some(Segment { job, panel_index: end.panel_index, blocks: end.block_index..end_block })
        })
    }

    /// Visits the weights of thread `thread_index`, in the order in which it reads them.
    pub(super) fn visit_bytes(&self, thread_index: usize, visit: &mut dyn FnMut(&'a [u8])) {
        self.list_segments(thread_index).for_each(|segment| visit(segment.get_lines().as_flattened()));
    }

    /// Calls `store(job, panel index, index in job.rows, product)` once for each panel of each row.
    pub(super) fn multiply_jobs(
        self,
        kernels: Kernels,
        pool: &ThreadPool,
        input: &Activations,
        store: impl Fn(&ColumnJob<'a, 1>, usize, usize, &PanelRow) + Sync,
    ) {
        thread_local!(static BUFFERS: RefCell<ChainBuffers> = RefCell::default());
        assert_eq!(self.thread_count, pool.get_thread_count());
        BUFFERS.with_borrow_mut(|ChainBuffers { progress, accumulators, next_row_number }| {
            progress.resize_with(self.thread_count, CachePadded::default);
            accumulators.resize(self.thread_count * THREAD_ACCUMULATOR_COUNT, PanelRow::default());
            *next_row_number += MAX_ROW_COUNT as u64;
            let product = ChainedProduct {
                split: self,
                input,
                progress,
                accumulators: SharedSlice::new(accumulators),
                first_row_number: *next_row_number,
                wait_policy: pool.get_wait_policy(),
            };
            pool.run(move |thread_index| {
                for segment in self.list_segments(thread_index) {
                    caldera_system::record_work_unit();
                    dispatch!(kernels, |simd| product.multiply_segment(simd, thread_index, &segment, &store));
                }
            });
        });
    }
}

struct ChainedProduct<'p, 'a> {
    split: ChainedSplit<'p, 'a>,
    input: &'p Activations,
    /// This field and the next are indexed by the publishing thread.
    progress: &'p [CachePadded<Progress>],
    accumulators: SharedSlice<'p, PanelRow>,
    first_row_number: u64,
    wait_policy: WaitPolicy,
}

fn locate_accumulators(thread_index: usize, part_index: usize, rows: &Range<usize>) -> Range<usize> {
    let start = thread_index * THREAD_ACCUMULATOR_COUNT + part_index * MAX_ROW_COUNT;
    start + rows.start..start + rows.end
}

impl<'a> ChainedProduct<'_, 'a> {
    /// Returns when thread `predecessor` has published `rows`. Meanwhile it loads their inputs, and then `unloaded_lines`,
    /// which takes that work out of the chain.
    #[inline(always)]
    fn wait_for_rows(&self, predecessor: usize, segment: &Segment, rows: Range<usize>, unloaded_lines: &mut &[Line]) {
        let weight_type = segment.job.matrices[0].weight_type;
        let (mut input_rows, mut backoff) = (segment.job.rows[rows.clone()].iter(), Backoff::new(self.wait_policy));
        while self.progress[predecessor].row_number.load(Ordering::Acquire) < self.first_row_number + rows.end as u64 {
            match input_rows.next() {
                Some(&row) => {
                    load_into_cache(self.input.get_block_bytes(weight_type, row as usize, segment.blocks.clone()))
                }
                None if unloaded_lines.is_empty() => backoff.wait(),
                None => {
                    let (lines, later_lines) = unloaded_lines.split_at(POLL_LINE_COUNT.min(unloaded_lines.len()));
                    load_into_cache(lines.as_flattened());
                    *unloaded_lines = later_lines;
                }
            }
        }
    }

    #[inline(always)]
    fn multiply_segment<S: Simd>(
        &self,
        simd: S,
        thread_index: usize,
        segment: &Segment<'_, 'a>,
        store: &impl Fn(&ColumnJob<'a, 1>, usize, usize, &PanelRow),
    ) {
        let (Segment { job, panel_index, blocks }, panel, lines) = (segment, segment.get_panel(), segment.get_lines());
        // The intervals of the threads in between are empty.
        let is_earlier = |&index: &usize| self.split.locate_interval(index) < self.split.locate_interval(thread_index);
        let predecessor = if blocks.start > 0 { (0..thread_index).rfind(is_earlier) } else { None };
        let (is_final, progress) = (blocks.end == panel.block_count as usize, &self.progress[thread_index]);
        let part_offsets = self.input.list_part_offsets(panel.weight_type);
        let mut products = [[PanelRow::default(); MAX_TILE_HEIGHT]; 2];
        let (mut verifier, mut unloaded_lines) = (PanelVerifier::for_blocks(panel, blocks.clone()), lines);
        for tile in split_into_tiles(job.rows.len(), get_tile_height::<S>(panel)) {
            if let Some(predecessor) = predecessor {
                self.wait_for_rows(predecessor, segment, tile.clone(), &mut unloaded_lines);
            }
            for (part_index, first_input_block) in part_offsets.clone().enumerate() {
                let outputs = &mut products[part_index][..tile.len()];
                if let Some(predecessor) = predecessor {
                    let indexes = locate_accumulators(predecessor, part_index, &tile);
                    // SAFETY: the predecessor has published these rows, and writes them only once in this call.
                    outputs.copy_from_slice(unsafe { self.accumulators.get(indexes) });
                }
                // The first pass leaves no line unloaded.
                let later_lines = std::mem::take(&mut unloaded_lines).get(STREAMED_LINE_COUNT..).unwrap_or_default();
                // The prefetcher is ahead of the product by the lines that the wait has loaded.
                let count_steps = || (blocks.len() * later_lines.len()).div_ceil(lines.len());
                let is_last_pass = tile.end == job.rows.len() && part_index + 1 == part_offsets.len();
                let mut verifier = is_last_pass.then_some(&mut verifier);
                let section = Section { lines: later_lines, is_streamed: false };
                PanelProduct {
                    panel,
                    blocks: blocks.clone(),
                    activations: self.input,
                    rows: &job.rows[tile.clone()],
                    first_input_block,
                    prefetcher: &mut PanelPrefetcher::new(section, count_steps),
                    verifier: verifier.as_deref_mut(),
                    is_continued: predecessor.is_some(),
                    outputs,
                }
                .compute(simd);
                if let Some(verifier) = &mut verifier {
                    let earlier_checksum =
                        predecessor.map(|index| self.progress[index].checksum.load(Ordering::Relaxed));
                    let checksum = verifier.finish_checksum(simd).wrapping_add(earlier_checksum.unwrap_or(0));
                    match is_final {
                        true => panel.verify_checksum(checksum),
                        false => progress.checksum.store(checksum, Ordering::Relaxed),
                    }
                }
                if !is_final {
                    let indexes = locate_accumulators(thread_index, part_index, &tile);
                    // SAFETY: only one segment of a thread is not final, and no other thread reads unpublished rows.
                    unsafe { self.accumulators.get_mut(indexes) }.copy_from_slice(outputs);
                }
            }
            if !is_final {
                progress.row_number.store(self.first_row_number + tile.end as u64, Ordering::Release);
                continue;
            }
            let [sums, remainders] = &mut products;
            for ((index, sums), remainder) in tile.zip(sums).zip(remainders) {
                if part_offsets.len() > 1 {
                    sums.add_remainder(remainder);
                }
                store(job, *panel_index, index, sums);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Once};

    use caldera_system::{HugeBuffer, PoolOptions};

    use super::*;
    use crate::{ActivationForms, Matrix, MatrixLayout, MatrixSource, WeightType, pack_matrix};

    #[test]
    fn flip_after_the_first_tile_is_reported() {
        let (kernels, pool) = (Kernels::detect(), ThreadPool::new(&PoolOptions::with_parked_threads(2)));
        let (rows, input_count) = (Vec::from_iter(0..MAX_QUANTIZED_ROW_COUNT as u32), 4096);
        let input = Activations::new(rows.len(), input_count, ActivationForms::ALL);
        for weight_type in [WeightType::Q4_0, WeightType::Q4K, WeightType::IQ4XS] {
            let layout = MatrixLayout { weight_type, output_count: 32, input_count };
            let row = vec![0x1b; weight_type.get_row_byte_count(input_count)];
            let panel = layout.get_unit_layout().locate_units(0..1);
            // The first line of a K-quant is a header. The first thread may have read its blocks before the flip.
            let header_offset = (weight_type != WeightType::Q4_0).then_some(panel.start);
            for offset in [Some(panel.end - 1), header_offset, None] {
                let mut buffer = HugeBuffer::new(layout.get_byte_count()).unwrap();
                pack_matrix(layout, MatrixSource { bytes: &row, row_byte_count: 0, first_input: 0 }, &mut buffer);
                let (buffer, flip) = (Arc::new(buffer), Once::new());
                let matrix = Matrix::new(layout, 0, Arc::clone(&buffer), 0);
                let plan = ColumnPlan::new(1, &|_| ([&matrix], &rows[..], 0), 2);
                let split = ChainedSplit::new(kernels, &plan, 2).unwrap();
                split.multiply_jobs(kernels, &pool, &input, |_, _, _, _| {
                    let Some(offset) = offset else { return };
                    // SAFETY: this breaks the aliasing rule as a memory error does. The kernels use the byte only as data.
                    flip.call_once(|| unsafe { buffer.write_bytes(offset, &[buffer[offset] ^ 1]) });
                });
                assert_eq!(
                    matrix.get_mismatch_flag().has_mismatch(),
                    offset.is_some(),
                    "{weight_type}, offset {offset:?}"
                );
            }
        }
    }
}
