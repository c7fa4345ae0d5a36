//! The operations that run in a `Pipeline`: reductions and the all-gather.

use std::task::Poll;

use caldera_system::{SharedSlice, ThreadPool, get_monotonic_ns};

use super::{Communicator, MAX_VALUE_COUNT};
use crate::all_gather::{GatherPayloads, GatheredRows};
use crate::channel::{Channel, OperationShape, PendingOperation, Wait};
use crate::error::CollectiveError;
use crate::pipeline::{CallResult, PipelineCall, PipelineThread, RangeSplit};
use crate::reduction::packing::BLOCK_VALUE_COUNT;
use crate::reduction::{MAX_DRIVER_VALUE_COUNT, StripeWriter, SumConsumer, SumPayloads, SumShape, SumTarget};
use crate::transport::frame::{BLOCKING_CHANNEL, MAX_PAYLOAD_BYTE_COUNT, Operation};

/// The threads share the sum of a row-major bucket if each then gets this many values.
const MIN_SHARED_VALUE_COUNT: usize = 512;

type Kernel<'a> = &'a (dyn Fn(&mut StripeWriter) + Sync);

/// The data of one call.
enum Content<'a> {
    /// The kernel runs only in the first call.
    Sums(Kernel<'a>, SumTarget<'a>),
    /// With the largest row count of a member.
    Rows(GatheredRows<'a>, usize),
}

impl Communicator {
    /// Replaces `values` by their wrapping sum over all ranks.
    pub fn all_reduce(&mut self, pool: &ThreadPool, values: &mut [i64]) -> Result<(), CollectiveError> {
        let shape = &SumShape::from_value_count(values.len());
        self.advance_row_major_reduction(pool, BLOCKING_CHANNEL, (shape, values, 0), Wait::BLOCKING).map(drop)
    }

    /// Starts or continues an all-reduce on `channel`. Until it is ready, the caller passes the same `values` and does
    /// not change them. Without waiting, it continues only with frames that `poll_links` has received.
    pub fn poll_all_reduce(
        &mut self,
        pool: &ThreadPool,
        channel: usize,
        values: &mut [i64],
        wait: Wait<'_>,
    ) -> Poll<Result<(), CollectiveError>> {
        let shape = &SumShape::from_value_count(values.len());
        self.poll_row_major_reduction(pool, channel, (shape, values, 0), wait).map_ok(drop)
    }

    /// Like `poll_all_reduce`, for the values of a row-major shape and their checksum. Returns the reduced checksum. A
    /// reduce-scatter zeroes the rows of the other members, and returns one term of that checksum on each.
    pub fn poll_row_major_reduction(
        &mut self,
        pool: &ThreadPool,
        channel: usize,
        sums: (&SumShape, &mut [i64], i64),
        wait: Wait<'_>,
    ) -> Poll<Result<i64, CollectiveError>> {
        self.check_channel(channel)?;
        let checksum = self.advance_row_major_reduction(pool, channel, sums, wait)?;
        self.poll_result(channel, checksum)
    }

    /// Returns the number of column ranges in which a reduction of `shape` is sent.
    pub fn count_ranges(&self, shape: &SumShape) -> usize {
        self.describe_reduction(shape, 0).split.range_count
    }

    /// Returns the number of buckets into which a reduction of `shape` splits the columns of each range. If no stripe spans
    /// two, the sent checksums do not depend on the stripes, so that a recording can be replayed with other threads.
    pub fn count_column_buckets(&self, shape: &SumShape) -> usize {
        let plan = self.routes.plans.get(self.select_plan(shape.get_value_count()));
        plan.filter(|_| shape.row_bounds.is_empty()).map_or(1, |plan| plan.bucket_count)
    }

    /// Starts a reduction on `channel`, and calls `run_kernel` on every thread. Together, these calls must write each of
    /// `stripe_count` stripes, which is a multiple of `count_ranges` or the panel count. A range is sent as soon as its
    /// stripes are written. Returns the nanoseconds of this call that belong to the kernel.
    pub fn begin_reduction(
        &mut self,
        pool: &ThreadPool,
        channel: usize,
        shape: &SumShape,
        stripe_count: usize,
        run_kernel: &(dyn Fn(&mut StripeWriter) + Sync),
    ) -> Result<u64, CollectiveError> {
        self.check_channel(channel)?;
        let describe = || format!("channel {channel} has an unfinished operation");
        self.check_argument(self.channels[channel].pending.is_none(), describe)?;
        let shape = self.set_sum_shape(channel, shape, stripe_count)?;
        let target = SumTarget::Consumer(SumConsumer { prefetch_tile: &|_| {}, consume_sums: &|_, _| 0 });
        Ok(self.advance_operation(pool, channel, shape, Content::Sums(run_kernel, target), Wait::None)?.kernel_ns)
    }

    /// Continues the reduction on `channel`, like `poll_all_reduce`. The last call passes this rank's part of the result to
    /// `consumer`, and returns the reduced checksum less the totals that it returns. That difference is 0 for intact
    /// sums. In a reduce-scatter, only its total over all members is.
    pub fn poll_reduction(
        &mut self,
        pool: &ThreadPool,
        channel: usize,
        consumer: SumConsumer<'_>,
        wait: Wait<'_>,
    ) -> Poll<Result<i64, CollectiveError>> {
        self.check_channel(channel)?;
        let shape = self.channels[channel].pending.as_ref().map(|pending| pending.shape);
        let Some(shape) = shape.filter(|shape| shape.operation != Operation::AllGather) else {
            let error = CollectiveError::InvalidArgument(format!("channel {channel} has no unfinished reduction"));
            return Poll::Ready(Err(self.transport.monitor.record_error(error)));
        };
        let result =
            self.advance_operation(pool, channel, shape, Content::Sums(&|_| {}, SumTarget::Consumer(consumer)), wait)?;
        self.poll_result(channel, result.total)
    }

    /// Starts or continues an all-gather on `channel`, like `poll_all_reduce`. The last call decodes the rows.
    pub fn poll_all_gather(
        &mut self,
        pool: &ThreadPool,
        channel: usize,
        rows: GatheredRows<'_>,
        wait: Wait<'_>,
    ) -> Poll<Result<i64, CollectiveError>> {
        self.check_channel(channel)?;
        let row_count = rows.row_bounds.last().copied().unwrap_or(0);
        self.check_row_bounds(rows.row_bounds, row_count)?;
        let size = row_count * rows.row_byte_count;
        let describe = || format!("an all-gather of {size} bytes exceeds the limit of {}", MAX_PAYLOAD_BYTE_COUNT / 2);
        self.check_argument(size <= MAX_PAYLOAD_BYTE_COUNT / 2, describe)?;
        let max_row_count = rows.row_bounds.windows(2).fold(1, |count, bounds| count.max(bounds[1] - bounds[0]));
        let estimator = &self.routes.estimator;
        let max_range_count = if self.transport.choices.has_one_range { 1 } else { max_row_count };
        let (plan_index, split) = (estimator.costs.len() + 1, estimator.split_all_gather(size, max_range_count));
        let (operation, round_count) = (Operation::AllGather, self.count_rounds(plan_index));
        let shape = OperationShape { operation, plan_index, round_count, split, stripe_count: 0, size };
        let result = self.advance_operation(pool, channel, shape, Content::Rows(rows, max_row_count), wait)?;
        self.poll_result(channel, result.total.wrapping_add(rows.term))
    }

    fn poll_result<T>(&self, channel: usize, result: T) -> Poll<Result<T, CollectiveError>> {
        if self.channels[channel].pending.is_some() { Poll::Pending } else { Poll::Ready(Ok(result)) }
    }

    /// An excluded rank has no plans.
    fn count_rounds(&self, plan_index: usize) -> usize {
        self.routes.plans.get(plan_index).map_or(0, |plan| plan.rounds.len())
    }

    fn check_row_bounds(&self, bounds: &[usize], row_count: usize) -> Result<(), CollectiveError> {
        let member_count = self.routes.participant_count;
        let is_valid = bounds.len() == member_count + 1
            && (bounds[0], bounds[member_count]) == (0, row_count)
            && bounds.is_sorted();
        self.check_argument(is_valid, || {
            format!("row bounds {bounds:?} do not divide {row_count} rows among {member_count} members")
        })
    }

    fn describe_reduction(&self, shape: &SumShape, stripe_count: usize) -> OperationShape {
        let (size, estimator) = (shape.get_value_count(), &self.routes.estimator);
        let (operation, plan_index) = match shape.row_bounds[..] {
            [] => (Operation::AllReduce, self.select_plan(size)),
            _ => (Operation::ReduceScatter, estimator.costs.len()),
        };
        let split = match shape.is_row_major || self.transport.choices.has_one_range {
            true => RangeSplit { range_count: 1, early_range_count: 0 },
            false => estimator.split_reduction(plan_index, size, shape.get_panel_count()),
        };
        OperationShape { operation, plan_index, round_count: self.count_rounds(plan_index), split, stripe_count, size }
    }

    /// Validates the arguments of a reduction on `channel`.
    fn set_sum_shape(
        &mut self,
        channel: usize,
        shape: &SumShape,
        stripe_count: usize,
    ) -> Result<OperationShape, CollectiveError> {
        let operation @ OperationShape { size, split, .. } = self.describe_reduction(shape, stripe_count);
        let describe = || format!("a reduction of {size} values exceeds the limit of {MAX_VALUE_COUNT}");
        self.check_argument(size <= MAX_VALUE_COUNT, describe)?;
        let describe = || format!("{stripe_count} stripes do not divide into {} ranges", split.range_count);
        let is_aligned = stripe_count.is_multiple_of(split.range_count) || stripe_count == shape.get_panel_count();
        self.check_argument(stripe_count > 0 && is_aligned, describe)?;
        if !shape.row_bounds.is_empty() {
            self.check_row_bounds(&shape.row_bounds, shape.row_count)?;
        }
        let Channel { sum_shape, pieces, .. } = &mut self.channels[channel];
        sum_shape.clone_from(shape);
        pieces.resize_with(pieces.len().max(operation.round_count.max(1) * stripe_count), Default::default);
        Ok(operation)
    }

    /// Returns the reduced checksum, once the operation is complete.
    fn advance_row_major_reduction(
        &mut self,
        pool: &ThreadPool,
        channel: usize,
        (sum_shape, values, checksum): (&SumShape, &mut [i64], i64),
        wait: Wait<'_>,
    ) -> Result<i64, CollectiveError> {
        let describe = || format!("{sum_shape:?} does not describe {} row-major values", values.len());
        let has_whole_blocks = sum_shape.row_count == 1 || sum_shape.row_length.is_multiple_of(BLOCK_VALUE_COUNT);
        let is_valid = sum_shape.is_row_major && has_whole_blocks && sum_shape.get_value_count() == values.len();
        self.check_argument(is_valid, describe)?;
        let thread_count = pool.get_thread_count();
        let stripe_count = self.count_row_major_stripes(sum_shape, thread_count);
        let (shape, values) = (self.set_sum_shape(channel, sum_shape, stripe_count)?, &SharedSlice::new(values));
        let own_rows = self.routes.plans.get(shape.plan_index).and_then(|plan| {
            let bucket = plan.final_sums.first()?.partial.bucket;
            sum_shape.row_bounds.get(bucket..bucket + 2)
        });
        let kept_indexes =
            own_rows.map_or(0..usize::MAX, |rows| rows[0] * sum_shape.row_length..rows[1] * sum_shape.row_length);
        let pack_values = |writer: &mut StripeWriter| {
            let get_first_stripe = |thread_index: usize| (thread_index * stripe_count).div_ceil(thread_count);
            let thread_index = writer.get_thread_index();
            for stripe_index in get_first_stripe(thread_index)..get_first_stripe(thread_index + 1) {
                let checksum = if stripe_index == 0 { checksum } else { 0 };
                writer.pack_stripe(stripe_index, checksum, |packer, tile, widths, output| {
                    let indexes = tile.locate_values(values.len());
                    // SAFETY: the tiles are disjoint, and a task accesses one only after its stripe is packed.
                    let values = unsafe { values.get_mut(indexes.clone()) };
                    let byte_count = packer.pack_values(values, widths, output);
                    if !kept_indexes.contains(&indexes.start) {
                        values.fill(0);
                    }
                    byte_count
                });
            }
        };
        let content = Content::Sums(&pack_values, SumTarget::Values(values));
        Ok(self.advance_operation(pool, channel, shape, content, wait)?.total)
    }

    /// No stripe is empty, unless there are no values.
    fn count_row_major_stripes(&self, shape: &SumShape, thread_count: usize) -> usize {
        let OperationShape { plan_index, size, .. } = self.describe_reduction(shape, 0);
        let stripe_count = match self.routes.plans.get(plan_index) {
            _ if size <= MAX_DRIVER_VALUE_COUNT => 1,
            Some(plan) if size >= thread_count * plan.bucket_count * MIN_SHARED_VALUE_COUNT => {
                thread_count * plan.bucket_count
            }
            _ => thread_count,
        };
        stripe_count.min(shape.get_panel_count().max(1))
    }

    /// Starts an operation if `channel` has none, and runs the phases that `wait` allows. An unfinished operation remains
    /// pending in the channel.
    fn advance_operation(
        &mut self,
        pool: &ThreadPool,
        channel: usize,
        shape: OperationShape,
        content: Content<'_>,
        wait: Wait<'_>,
    ) -> Result<CallResult, CollectiveError> {
        self.transport.monitor.check_running()?;
        self.check_argument(!self.is_excluded(), || "an excluded rank takes part in no reduction".to_owned())?;
        let mut pending = match self.channels[channel].pending.take() {
            Some(pending) => pending,
            None => {
                self.channels[channel].generation += 1;
                PendingOperation::new(self.begin_operation(channel, shape.operation)?, shape)
            }
        };
        let describe = || format!("channel {channel} has the unfinished {:?}, but got {shape:?}", pending.shape);
        self.check_argument(pending.shape == shape, describe)?;
        let (phases, channel) = (pending.take_phases(wait), &mut self.channels[channel]);
        if phases.is_empty() {
            channel.pending = Some(pending);
            return Ok(CallResult::default());
        }
        let plan = &mut self.routes.plans[shape.plan_index];
        plan.assign_links(pool.get_thread_count(), self.transport.choices.count_link_threads(pool.get_thread_count()));
        let (plan, OperationShape { split, stripe_count, .. }, generation) = (&*plan, shape, channel.generation);
        let end_phase = Some(phases.end).filter(|&phase| phase < shape.get_phase_count());
        let call = PipelineCall { plan, split, id: pending.id, generation, end_phase, idle: wait.get_idle_callback() };
        let (range_count, start_ns) = (split.range_count, get_monotonic_ns());
        let result = match content {
            Content::Sums(run_kernel, target) => {
                let (shape, pieces, packer) = (&channel.sum_shape, &channel.pieces, self.packer);
                let payloads =
                    &SumPayloads { plan, shape, range_count, stripe_count, packer, pieces, generation, target };
                let run_kernel = |thread: &mut PipelineThread| run_kernel(&mut StripeWriter { payloads, thread });
                let run_kernel = (phases.start == 0).then_some(&run_kernel as _);
                channel.pipeline.run_call(pool, &mut self.transport, call, payloads, run_kernel)
            }
            Content::Rows(rows, max_row_count) => {
                let payloads = &GatherPayloads::new(rows, plan, range_count, max_row_count);
                channel.pipeline.run_call(pool, &mut self.transport, call, payloads, None)
            }
        }?;
        pending.timer.record_call(start_ns + result.kernel_ns, self.transport.borrow_links().1);
        if end_phase.is_none() {
            pending.timer.add_to_times(shape.round_count, self.routes.estimator.get_link_model(), &mut self.times);
            return Ok(result);
        }
        for link in 0..self.transport.get_link_count() {
            pending.frame_counts[link] = channel.pipeline.count_missing_frames(call, phases.end / 2, link) as u8;
        }
        channel.pending = Some(pending);
        Ok(result)
    }
}
