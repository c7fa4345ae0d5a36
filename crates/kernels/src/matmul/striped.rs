//! The reduced product in *stripes* of a few panels, whose sums stay in a cache until they are complete.
//!
//! A *unit* is one job in a group of a stripe's panels. A thread sums its units in a private buffer of 32-bit sums. Integer
//! sums commute, so any number of threads can share a stripe, and the last one to leave it adds the buffers of the others.
//! It then passes the stripe to a `StripeSink`, or else adds it to the 64-bit sums. Stripes start in ascending order.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use caldera_system::{SharedSlice, ThreadPool, prefetch_value, split_evenly};
use crossbeam_utils::CachePadded;

use super::prefetch::prefetch_line;
use super::reduce::ReducedPlan;
use super::reduce_tile::{MAX_NARROW_SLICE_COUNT, NarrowSums, NarrowTarget, Output, ReducedJob, ReducedProduct};
use super::schedule::{MAX_STREAMED_MEAN_ROW_COUNT, get_chunk_row_count};
use super::stripe_buffer::StripeBuffer;
use crate::kernel_set::{Kernels, dispatch};
use crate::matrix::PANEL_WIDTH;
use crate::simd::{LANE_COUNT, Simd};
use crate::sum_checksum::LaneTotals;

/// The weights of a unit, in lines. Shorter reads lose memory bandwidth, and longer ones balance worse.
const UNIT_LINE_COUNT: usize = 1024;
/// The same for streamed weights, which need no space in the L2 cache, as far as each thread keeps a stripe of its own.
const STREAMED_UNIT_LINE_COUNT: usize = 3072;
/// The input rows of a longer job would not stay in the L2 cache.
const MAX_JOB_ROW_COUNT: usize = 264;
/// `StripeSink::serve_links` is called after units of this cost.
const LINK_INTERVAL_COST: usize = 40_000;
const MAX_BUFFER_BYTE_COUNT: usize = 256 << 10;
/// Up to this many blocks of a small product stay on the calling thread.
const MAX_SERIAL_BLOCK_COUNT: usize = 64;
/// Replaces `MAX_STREAMED_MEAN_ROW_COUNT` for stripes within `UNIT_LINE_COUNT`, whose reads streaming cannot lengthen.
const MAX_NARROW_STRIPE_MEAN_ROW_COUNT: f32 = 1.75;
/// How many rows ahead the 64-bit sums are prefetched.
const PREFETCH_ROW_COUNT: usize = 2;

/// The complete sums of one stripe.
pub enum StripeSums<'a> {
    Narrow(&'a [[i32; PANEL_WIDTH]]),
    Wide(&'a [[i64; PANEL_WIDTH]]),
}

/// Takes the stripes that one thread completes.
pub trait StripeSink {
    /// The sums of a row and a panel are at `row * row_stride + panel offset`. The values of `checksum` for all stripes
    /// add up to the checksum of all contributions.
    fn write_stripe(&mut self, stripe_index: usize, sums: StripeSums, row_stride: usize, checksum: i64);

    /// Called every few microseconds.
    fn serve_links(&mut self);

    /// Returns whether the caller will use `StripedProduct::are_sums_intact`, which costs a further pass over the sums.
    fn is_checking(&self) -> bool;
}

/// What the threads that have left a stripe have contributed.
#[derive(Default)]
struct StripeState {
    unit_count: usize,
    buffers: Vec<StripeBuffer>,
    /// That of the contributions as the kernel computed them, less that of the sums which a checking sink has taken.
    checksum: i64,
}

#[derive(Default)]
struct Stripe {
    claimed_unit_count: AtomicUsize,
    /// See `NarrowTarget`.
    has_wide_sums: Mutex<bool>,
    state: Mutex<StripeState>,
}

#[derive(Clone, Copy)]
struct Unit {
    stripe_index: usize,
    /// `job_index * group_count + group_index`.
    unit_index: usize,
}

pub struct StripedProduct<'a> {
    kernels: Kernels,
    plan: ReducedPlan<'a>,
    output: Output<'a>,
    /// Whether the 64-bit sums may be nonzero before the product.
    has_sums: bool,
    /// It is odd, which spreads the rows of a buffer over the cache sets.
    row_stride: usize,
    stripes: Vec<CachePadded<Stripe>>,
    /// The groups of panels in each stripe.
    group_count: usize,
    /// The first stripe that no thread has entered.
    next_stripe_index: CachePadded<AtomicUsize>,
    thread_count: usize,
    is_streaming: bool,
}

/// Returns whether the jobs of `plan` provably cannot overflow 32-bit sums.
pub(super) fn fits_narrow_sums(plan: &ReducedPlan) -> bool {
    let mut slice_counts = vec![0; plan.workload.row_count];
    for job in &plan.jobs {
        let slice_count = (job.panels.block_count as usize).div_ceil(job.slice_block_count)
            * job.input.list_part_offsets(job.panels.weight_type).len();
        job.output_rows.iter().for_each(|&row| slice_counts[row as usize] += slice_count);
    }
    slice_counts.iter().all(|&count| count <= MAX_NARROW_SLICE_COUNT)
}

fn split_job<'a>(job: &ReducedJob<'a>) -> impl Iterator<Item = ReducedJob<'a>> {
    let row_count = job.input_rows.len();
    let chunk_row_count = get_chunk_row_count(job.panels, row_count, MAX_JOB_ROW_COUNT);
    (0..row_count)
        .step_by(chunk_row_count)
        .map(move |start| job.select_rows(start..row_count.min(start + chunk_row_count)))
}

impl<'a> StripedProduct<'a> {
    /// `fits_narrow_sums` holds for `plan`. `checksum` is that of the 64-bit sums, or `None` if they are zero.
    pub(super) fn new(
        kernels: Kernels,
        pool: &ThreadPool,
        (mut plan, output): (ReducedPlan<'a>, Output<'a>),
        (range_count, bucket_count): (usize, usize),
        checksum: Option<i64>,
    ) -> Self {
        if plan.jobs.iter().any(|job| job.input_rows.len() > MAX_JOB_ROW_COUNT) {
            plan.jobs = plan.jobs.iter().flat_map(split_job).collect();
        }
        let ReducedPlan { panel_count, workload, ref jobs, .. } = plan;
        let is_parallel = workload.is_parallel() || workload.row_count * panel_count > MAX_SERIAL_BLOCK_COUNT;
        let thread_count = if is_parallel { pool.get_thread_count() } else { 1 };
        let panel_line_count = jobs.first().map_or(1, |job| job.panels.panel_line_count as usize);
        let max_panel_count = MAX_BUFFER_BYTE_COUNT / size_of::<NarrowSums>() / workload.row_count.max(1);
        // Each thread has a stripe of its own in each range, so that the ranges finish one after another.
        let range_panel_count = panel_count / range_count;
        let range_stripe_count = range_panel_count.div_ceil(max_panel_count.max(1)).max(thread_count);
        let range_stripe_count = range_stripe_count.min(range_panel_count).max(1).next_multiple_of(bucket_count);
        let stripe_count = (range_count * range_stripe_count).min(panel_count).max(1);
        let min_panel_count = (panel_count / stripe_count).max(1);
        let is_streaming = workload.is_streaming(match min_panel_count * panel_line_count > UNIT_LINE_COUNT {
            true => MAX_STREAMED_MEAN_ROW_COUNT,
            false => MAX_NARROW_STRIPE_MEAN_ROW_COUNT,
        });
        let max_unit_line_count = if is_streaming { STREAMED_UNIT_LINE_COUNT } else { UNIT_LINE_COUNT };
        let group_count = (min_panel_count * panel_line_count).div_ceil(max_unit_line_count).min(min_panel_count);
        let mut stripes: Vec<CachePadded<Stripe>> = (0..stripe_count).map(|_| CachePadded::default()).collect();
        stripes[0].state = Mutex::new(StripeState { checksum: checksum.unwrap_or(0), ..StripeState::default() });
        Self {
            kernels,
            plan,
            output,
            has_sums: checksum.is_some(),
            row_stride: panel_count.div_ceil(stripe_count) | 1,
            stripes,
            group_count,
            next_stripe_index: CachePadded::new(thread_count.into()),
            thread_count,
            is_streaming,
        }
    }

    /// The stripes split the panels evenly.
    pub fn get_stripe_count(&self) -> usize {
        self.stripes.len()
    }

    /// Each thread of the pool must call this once. The 64-bit sums are zero afterwards.
    pub fn run_thread(&self, thread_index: usize, sink: &mut dyn StripeSink) {
        self.run_units(thread_index, Some(sink));
    }

    /// After `run_thread` with checking sinks, returns whether the sums that went to them matched their checksums.
    pub fn are_sums_intact(&self) -> bool {
        self.get_checksum() == 0
    }

    /// Adds the product to the 64-bit sums, and returns its checksum.
    pub(super) fn add_to_sums(&self, pool: &ThreadPool) -> i64 {
        let run_thread = |thread_index| self.run_units(thread_index, None);
        if self.thread_count == 1 {
            run_thread(0)
        } else {
            pool.run(run_thread)
        }
        self.get_checksum()
    }

    fn get_checksum(&self) -> i64 {
        self.stripes.iter().fold(0, |total, stripe| self.output.lock_sums(&stripe.state).checksum.wrapping_add(total))
    }

    fn get_panels(&self, stripe_index: usize) -> Range<usize> {
        split_evenly(self.plan.panel_count, self.stripes.len(), stripe_index)
    }

    /// Without any job, a stripe has one empty unit.
    fn count_stripe_units(&self) -> usize {
        (self.plan.jobs.len() * self.group_count).max(1)
    }

    /// Returns the part of a job that `unit` computes, and its first panel.
    #[inline(always)]
    fn find_job(&self, Unit { stripe_index, unit_index }: Unit) -> Option<(ReducedJob<'a>, usize)> {
        let group_index = stripe_index * self.group_count + unit_index % self.group_count;
        let panels = split_evenly(self.plan.panel_count, self.stripes.len() * self.group_count, group_index);
        let job_index = unit_index / self.group_count;
        // The jobs are in the cache of the thread that planned them.
        self.plan.jobs.get(job_index + 1).map(prefetch_value);
        Some((self.plan.jobs.get(job_index)?.select_panels(panels.clone()), panels.start))
    }

    /// Claims a unit of `stripe_index`, or else of a new stripe, or else of the stripe with the most unclaimed units.
    fn claim_unit(&self, mut stripe_index: usize) -> Option<Unit> {
        let (stripe_count, unit_count) = (self.stripes.len(), self.count_stripe_units());
        loop {
            let unit_index = self.stripes[stripe_index].claimed_unit_count.fetch_add(1, Ordering::Relaxed);
            if unit_index < unit_count {
                return Some(Unit { stripe_index, unit_index });
            }
            if self.next_stripe_index.load(Ordering::Relaxed) < stripe_count
                && let new_index = self.next_stripe_index.fetch_add(1, Ordering::Relaxed)
                && new_index < stripe_count
            {
                stripe_index = new_index;
                continue;
            }
            // A thread that has entered a stripe claims two of its units at once.
            if self.thread_count == 1 || unit_count <= 2 {
                return None;
            }
            let count_claims = |index: usize| (self.stripes[index].claimed_unit_count.load(Ordering::Relaxed), index);
            let claims = (stripe_index + 1..stripe_count).chain(0..stripe_index).map(count_claims);
            stripe_index = claims.min_by_key(|&(count, _)| count).filter(|&(count, _)| count < unit_count)?.1;
        }
    }

    /// A thread claims each unit while it starts the previous one, so that it can prefetch the weights.
    fn run_units(&self, thread_index: usize, mut sink: Option<&mut dyn StripeSink>) {
        if thread_index >= self.thread_count {
            return;
        }
        let (workload, row_stride) = (&self.plan.workload, self.row_stride);
        let unit_cost = workload.cost / (self.stripes.len() * self.count_stripe_units());
        let (mut next_unit, mut cost) = (self.claim_unit(thread_index % self.stripes.len()), 0);
        let mut next_job = next_unit.and_then(|unit| self.find_job(unit));
        dispatch!(self.kernels, |simd| while let Some(Unit { stripe_index, .. }) = next_unit {
            let (panels, lane_totals) = (self.get_panels(stripe_index), &Cell::<LaneTotals>::default());
            let (mut buffer, mut unit_count) = (StripeBuffer::take_spare(workload.row_count, row_stride), 0);
            while next_unit.is_some_and(|unit| unit.stripe_index == stripe_index) {
                (next_unit, unit_count) = (self.claim_unit(stripe_index), unit_count + 1);
                let Some((job, first_panel)) = next_job else { break };
                next_job = next_unit.and_then(|unit| self.find_job(unit));
                if let Some(sink) = sink.as_mut().filter(|_| cost >= LINK_INTERVAL_COST) {
                    sink.serve_links();
                    cost = 0;
                }
                job.output_rows.iter().for_each(|&row| buffer.is_row_used[row as usize] = true);
                let (sums, has_wide_sums) = (
                    SharedSlice::new(&mut buffer.sums[first_panel - panels.start..]),
                    &self.stripes[stripe_index].has_wide_sums,
                );
                let product = ReducedProduct {
                    job,
                    first_panel,
                    output: &self.output,
                    lane_totals,
                    narrow_target: Some(NarrowTarget { sums, row_stride, has_wide_sums }),
                };
                product.compute_tiles(simd, next_job.as_ref().map(|(job, _)| job), self.is_streaming);
                cost += unit_cost;
            }
            let checksum = lane_totals.get().get_checksum();
            self.leave_stripe(simd, stripe_index, (buffer, unit_count, checksum), &mut sink);
        });
    }

    /// `buffer` has the sums of `unit_count` units, whose contributions to it and to the 64-bit sums have `checksum`.
    #[inline(always)]
    fn leave_stripe<S: Simd>(
        &self,
        simd: S,
        stripe_index: usize,
        (mut buffer, unit_count, checksum): (StripeBuffer, usize, i64),
        sink: &mut Option<&mut dyn StripeSink>,
    ) {
        let (stripe, panels) = (&self.stripes[stripe_index], self.get_panels(stripe_index));
        let state = &mut *self.output.lock_sums(&stripe.state);
        (state.unit_count, state.checksum) = (state.unit_count + unit_count, state.checksum.wrapping_add(checksum));
        if state.unit_count < self.count_stripe_units() {
            return state.buffers.push(buffer);
        }
        for other in &state.buffers {
            buffer.add_buffer(simd, other, panels.len());
        }
        let (checksum, is_checking) = (state.checksum, sink.as_ref().is_some_and(|sink| sink.is_checking()));
        if sink.is_some() {
            // A sink also reads the rows without contributions, so they must be verified and zeroed too.
            buffer.is_row_used.fill(true);
        }
        if is_checking {
            state.checksum = state.checksum.wrapping_sub(buffer.compute_checksum(simd, &self.output, &panels));
        }
        match sink {
            Some(sink) if !self.has_sums && !*self.output.lock_sums(&stripe.has_wide_sums) => {
                let sums = StripeSums::Narrow(bytemuck::cast_slice(&buffer.sums));
                sink.write_stripe(stripe_index, sums, self.row_stride, checksum);
            }
            Some(sink) => {
                thread_local!(static WIDE_SUMS: RefCell<Vec<[i64; PANEL_WIDTH]>> = const { RefCell::new(Vec::new()) });
                let mut sums = WIDE_SUMS.take();
                // SAFETY: all other threads have left the stripe.
                unsafe { self.take_wide_sums(&panels, &mut sums) };
                if is_checking {
                    let mut lane_totals = LaneTotals::default();
                    for (row, sums) in sums.chunks(panels.len()).enumerate() {
                        lane_totals.add_sums(self.output.get_checksum_index(row, panels.start), sums.as_flattened());
                    }
                    state.checksum = state.checksum.wrapping_sub(lane_totals.get_checksum());
                }
                for (row, addends) in buffer.list_rows(panels.len()) {
                    add_narrow_sums(simd, addends, &mut sums[row * panels.len()..]);
                }
                sink.write_stripe(stripe_index, StripeSums::Wide(&sums), panels.len(), checksum);
                WIDE_SUMS.set(sums);
            }
            None => {
                for (row, addends) in buffer.list_rows(panels.len()) {
                    // SAFETY: all other threads have left the stripe.
                    add_narrow_sums(simd, addends, unsafe { self.get_wide_sums(row, &panels) });
                }
            }
        }
        state.buffers.drain(..).chain([buffer]).for_each(|buffer| buffer.release_buffer(panels.len()));
    }

    /// Returns the 64-bit sums of `panels` in `row`, and prefetches those of a later row.
    ///
    /// # Safety
    /// The calling thread must own these panels, and hold no other reference to these sums.
    #[inline(always)]
    #[expect(clippy::mut_from_ref, reason = "the caller guarantees exclusive access")]
    unsafe fn get_wide_sums(&self, row: usize, panels: &Range<usize>) -> &mut [[i64; PANEL_WIDTH]] {
        let Output { sums, row_length, .. } = &self.output;
        let [start, end] = [panels.start, panels.end].map(|panel| row * row_length + panel * PANEL_WIDTH);
        // SAFETY: the caller's guarantee.
        let sums = unsafe { sums.get_mut(start..end) };
        let prefetch_distance = PREFETCH_ROW_COUNT * row_length * size_of::<i64>();
        sums.chunks(8).for_each(|line| prefetch_line(line.as_ptr().addr() + prefetch_distance));
        sums.as_chunks_mut().0
    }

    /// Replaces `target` with the 64-bit sums of `panels`, which become zero.
    ///
    /// # Safety
    /// As for `get_wide_sums`.
    #[inline(always)]
    unsafe fn take_wide_sums(&self, panels: &Range<usize>, target: &mut Vec<[i64; PANEL_WIDTH]>) {
        target.clear();
        for row in 0..self.plan.workload.row_count {
            // SAFETY: the caller's guarantee.
            let sums = unsafe { self.get_wide_sums(row, panels) };
            target.extend_from_slice(sums);
            sums.as_flattened_mut().fill(0);
        }
    }
}

#[inline(always)]
fn add_narrow_sums<S: Simd>(simd: S, addends: &[NarrowSums], sums: &mut [[i64; PANEL_WIDTH]]) {
    for (addends, sums) in addends.iter().zip(sums) {
        for (addends, sums) in addends.load_vectors(simd).into_iter().zip(sums.as_chunks_mut::<LANE_COUNT>().0) {
            simd.add_to_i64(addends, sums);
        }
    }
}

#[cfg(test)]
mod tests {
    use caldera_system::PoolOptions;

    use super::*;
    use crate::StripedSums;

    /// Holds the checksums of the stripes less that of their sums.
    struct DifferenceSink(i64);

    impl StripeSink for DifferenceSink {
        fn write_stripe(&mut self, _: usize, sums: StripeSums, _: usize, checksum: i64) {
            let StripeSums::Narrow(blocks) = sums else { panic!("the product has no 64-bit sums") };
            self.0 = checksum
                .wrapping_sub(Kernels::detect().compute_sum_checksum(&blocks[0].map(i64::from)))
                .wrapping_add(self.0);
        }

        fn serve_links(&mut self) {}

        fn is_checking(&self) -> bool {
            true
        }
    }

    #[test]
    fn flips_whose_total_is_a_multiple_of_2_to_the_32_change_the_checksum() {
        let pool = ThreadPool::new(&PoolOptions::with_parked_threads(1));
        for (bit, flip_count) in [(31, 2), (30, 4), (0, 0)] {
            let mut buffer = StripeBuffer::take_spare(1, 1);
            bytemuck::cast_slice_mut::<_, u32>(&mut buffer.sums)[..flip_count].fill(1 << bit);
            buffer.release_buffer(1);
            let (sums, failures) = (&mut [0; PANEL_WIDTH], &mut [0]);
            let target = StripedSums { sums, failures, checksum: None, range_count: 1, bucket_count: 1 };
            let product = Kernels::detect().plan_striped_product(&pool, std::iter::empty(), target);
            let mut sink = DifferenceSink(0);
            product.run_thread(0, &mut sink);
            assert_eq!([sink.0 == 0, product.are_sums_intact()], [flip_count == 0; 2], "bit {bit}");
        }
    }
}
