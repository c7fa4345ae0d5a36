//! The reduced product of many jobs that add to the same rows, as experts do.
//!
//! The output columns are cut into *stripes* of a few panels, and a *unit* is one job in one stripe. A thread sums its
//! units in a private buffer of 32-bit sums, and adds that to the 64-bit sums under the stripe's lock when it leaves the
//! stripe. Integer sums commute, so any number of threads can share a stripe.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use caldera_system::{SharedSlice, ThreadPool};
use crossbeam_utils::CachePadded;

use super::prefetch::prefetch_line;
use super::reduce_tile::{MAX_NARROW_SLICE_COUNT, NarrowSums, NarrowTarget, Output, ReducedJob, ReducedProduct};
use super::schedule::JobSizes;
use crate::activations::Activations;
use crate::kernel_set::{Kernels, dispatch};
use crate::simd::{LANE_COUNT, Simd};

/// The buffer is used if a row occurs in at least this many jobs on average.
const MIN_JOBS_PER_ROW: usize = 3;
/// The weights of a unit, in lines. Shorter reads lose memory bandwidth, and longer ones balance worse.
const UNIT_LINE_COUNT: usize = 1024;
/// The same for streamed weights, which need no space in the L2 cache, as far as each thread keeps a stripe of its own.
const STREAMED_UNIT_LINE_COUNT: usize = 3072;
const MAX_BUFFER_BYTE_COUNT: usize = 2 << 20;
/// With more rows, each thread starts in a stripe of its own, because the flushes of one stripe wait for each other.
const MAX_SHARED_STRIPE_ROW_COUNT: usize = 256;
/// See `JobSizes::is_streaming`. A row takes more arithmetic here than in a plain product.
const MAX_STREAMED_MEAN_ROW_COUNT: f32 = 1.75;
/// How many rows ahead the 64-bit sums are prefetched when the buffer is added to them.
const FLUSH_PREFETCH_ROW_COUNT: usize = 2;

#[derive(Default)]
struct Stripe {
    claimed_job_count: AtomicUsize,
    /// Held for any access to the 64-bit sums of the stripe.
    lock: Mutex<()>,
}

#[derive(Clone, Copy)]
struct Unit {
    stripe_index: usize,
    job_index: usize,
}

/// Between calls, all sums are zero and no row is used.
struct NarrowBuffer {
    sums: Vec<NarrowSums>,
    is_row_used: Vec<bool>,
}

pub(super) struct BufferedReduction<'a> {
    input: &'a Activations,
    jobs: &'a [ReducedJob<'a>],
    output: &'a Output<'a>,
    row_count: usize,
    panel_count: usize,
    stripe_panel_count: usize,
    stripes: Vec<CachePadded<Stripe>>,
    /// The first stripe that no thread has entered.
    next_stripe_index: CachePadded<AtomicUsize>,
    thread_count: usize,
    is_streaming: bool,
}

/// Returns whether `jobs` gain from the buffer, and provably cannot overflow it.
pub(super) fn should_buffer_sums(input: &Activations, jobs: &[ReducedJob], row_count: usize) -> bool {
    if jobs.iter().map(|job| job.output_rows.len()).sum::<usize>() < MIN_JOBS_PER_ROW * row_count {
        return false;
    }
    let mut slice_counts = vec![0; row_count];
    for job in jobs {
        let slice_count = (job.panels.block_count as usize).div_ceil(job.slice_block_count)
            * input.list_part_offsets(job.panels.weight_type).len();
        job.output_rows.iter().for_each(|&row| slice_counts[row as usize] += slice_count);
    }
    slice_counts.iter().all(|&count| count <= MAX_NARROW_SLICE_COUNT)
}

impl<'a> BufferedReduction<'a> {
    /// Runs `jobs`, for which `should_buffer_sums` holds. Each has `panel_count` panels.
    pub(super) fn run_jobs(
        kernels: Kernels,
        pool: &ThreadPool,
        (input, output): (&'a Activations, &'a Output<'a>),
        jobs: &'a [ReducedJob<'a>],
        panel_count: usize,
        workload: &JobSizes,
    ) {
        let thread_count = if workload.is_parallel() { pool.get_thread_count() } else { 1 };
        let mut max_panel_count = MAX_BUFFER_BYTE_COUNT / size_of::<NarrowSums>() / workload.row_count;
        if workload.row_count > MAX_SHARED_STRIPE_ROW_COUNT {
            max_panel_count = max_panel_count.min(panel_count.div_ceil(thread_count));
        }
        let is_streaming = workload.is_streaming(MAX_STREAMED_MEAN_ROW_COUNT);
        let max_unit_line_count = if is_streaming { STREAMED_UNIT_LINE_COUNT } else { UNIT_LINE_COUNT };
        let unit_line_count = (jobs[0].panels.lines.len() / thread_count).clamp(UNIT_LINE_COUNT, max_unit_line_count);
        let stripe_panel_count =
            (unit_line_count / jobs[0].panels.panel_line_count as usize).min(max_panel_count).max(1);
        let reduction = Self {
            input,
            jobs,
            output,
            row_count: workload.row_count,
            panel_count,
            stripe_panel_count,
            stripes: (0..panel_count.div_ceil(stripe_panel_count)).map(|_| CachePadded::default()).collect(),
            next_stripe_index: CachePadded::new(thread_count.into()),
            thread_count,
            is_streaming,
        };
        let run_thread = |thread_index| {
            thread_local!(static BUFFER: RefCell<NarrowBuffer> =
                const { RefCell::new(NarrowBuffer { sums: Vec::new(), is_row_used: Vec::new() }) });
            BUFFER.with_borrow_mut(|buffer| dispatch!(kernels, |simd| reduction.run_units(simd, thread_index, buffer)));
        };
        if thread_count == 1 { run_thread(0) } else { pool.run(run_thread) }
    }

    fn get_panels(&self, stripe_index: usize) -> Range<usize> {
        stripe_index * self.stripe_panel_count..self.panel_count.min((stripe_index + 1) * self.stripe_panel_count)
    }

    /// The stride is odd, which spreads the rows over the cache sets.
    fn get_row_stride(&self) -> usize {
        self.stripe_panel_count | 1
    }

    fn select_job(&self, unit: Unit) -> ReducedJob<'a> {
        self.jobs[unit.job_index].select_panels(self.get_panels(unit.stripe_index))
    }

    /// Claims a job of `stripe_index`, or else of a new stripe, or else of the stripe with the most unclaimed jobs.
    fn claim_unit(&self, mut stripe_index: usize) -> Option<Unit> {
        let stripe_count = self.stripes.len();
        loop {
            let job_index = self.stripes[stripe_index].claimed_job_count.fetch_add(1, Ordering::Relaxed);
            if job_index < self.jobs.len() {
                return Some(Unit { stripe_index, job_index });
            }
            if self.next_stripe_index.load(Ordering::Relaxed) < stripe_count
                && let new_index = self.next_stripe_index.fetch_add(1, Ordering::Relaxed)
                && new_index < stripe_count
            {
                stripe_index = new_index;
                continue;
            }
            if self.thread_count == 1 {
                return None;
            }
            let count_claims = |index: usize| (self.stripes[index].claimed_job_count.load(Ordering::Relaxed), index);
            let claims = (stripe_index + 1..stripe_count).chain(0..stripe_index).map(count_claims);
            stripe_index = claims.min_by_key(|&(count, _)| count).filter(|&(count, _)| count < self.jobs.len())?.1;
        }
    }

    /// A thread claims each unit while it starts the previous one, so that it can prefetch the weights.
    #[inline(always)]
    fn run_units<S: Simd>(&self, simd: S, thread_index: usize, buffer: &mut NarrowBuffer) {
        let row_stride = self.get_row_stride();
        buffer.sums.resize(buffer.sums.len().max(self.row_count * row_stride), NarrowSums::default());
        buffer.is_row_used.resize(self.row_count, false);
        let lane_totals = &Cell::default();
        let mut next_unit = self.claim_unit(thread_index % self.stripes.len());
        while let Some(Unit { stripe_index, job_index }) = next_unit {
            next_unit = self.claim_unit(stripe_index);
            let (job, panels) = (self.jobs[job_index], self.get_panels(stripe_index));
            job.output_rows.iter().for_each(|&row| buffer.is_row_used[row as usize] = true);
            let lock = &self.stripes[stripe_index].lock;
            let product = ReducedProduct {
                job: job.select_panels(panels.clone()),
                first_panel: panels.start,
                input: self.input,
                output: self.output,
                lane_totals,
                narrow_target: Some(NarrowTarget { sums: SharedSlice::new(&mut buffer.sums), row_stride, lock }),
            };
            product.compute_tiles(simd, next_unit.map(|unit| self.select_job(unit)).as_ref(), self.is_streaming);
            if next_unit.is_none_or(|unit| unit.stripe_index != stripe_index) {
                self.flush_sums(simd, stripe_index, buffer, lane_totals);
            }
        }
        self.output.checksum.add_sums(thread_index, &lane_totals.get());
    }

    /// Moves the sums of `buffer` to the 64-bit sums, and adds them to `lane_totals`.
    #[inline(always)]
    fn flush_sums<S: Simd>(
        &self,
        simd: S,
        stripe_index: usize,
        buffer: &mut NarrowBuffer,
        lane_totals: &Cell<[i64; LANE_COUNT]>,
    ) {
        let mut new_lane_totals = lane_totals.get();
        let prefetch_distance = FLUSH_PREFETCH_ROW_COUNT * self.output.row_length * size_of::<i64>();
        let _guard = self.output.lock_sums(&self.stripes[stripe_index].lock);
        let rows = buffer.sums.chunks_mut(self.get_row_stride()).zip(&mut buffer.is_row_used);
        for (row, (narrow_sums, is_used)) in rows.enumerate() {
            if !std::mem::take(is_used) {
                continue;
            }
            for (totals, panel_index) in narrow_sums.iter_mut().zip(self.get_panels(stripe_index)) {
                // SAFETY: this thread holds the stripe's lock, and the reference ends with this iteration.
                let sums = unsafe { self.output.get_sums(row as u32, panel_index) };
                sums.chunks(8).for_each(|line| prefetch_line(line.as_ptr().addr() + prefetch_distance));
                for (sums, total) in sums.as_chunks_mut::<LANE_COUNT>().0.iter_mut().zip(&std::mem::take(totals).0) {
                    let total = simd.load_bytes(bytemuck::cast_slice(total));
                    simd.add_to_i64(total, sums);
                    simd.add_to_i64(total, &mut new_lane_totals);
                }
            }
        }
        lane_totals.set(new_lane_totals);
    }
}
