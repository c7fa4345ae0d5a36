//! Runs a `RankPlan` on all threads of a pool, without barriers. See journal/streamed-collectives.md.
//!
//! The data of an operation is cut into *ranges*, and a link carries one frame for each round and range, in that order. A
//! frame is a sequence of *parts*, one for each `Sum`. It leaves as soon as its parts are ready, so ranges overlap with
//! each other and with the kernel that produces them.
//!
//! Each thread owns a contiguous run of links, on which it does all encryption and socket I/O. All other work is *tasks*.
//! Those of stage `k` compute the parts of round `k` from received ones, and those of the last stage deliver the result.
//! Threads pass data only through `Published` values.

mod published;
mod thread;

use caldera_system::{MAX_RANK_COUNT, SharedSlice, ThreadPool, get_monotonic_ns};
use crossbeam_utils::CachePadded;

pub(crate) use self::published::Published;
pub(crate) use self::thread::PipelineThread;
use self::thread::ThreadState;
use crate::error::{CollectiveError, LinkError};
use crate::prefetch::IdleCallback;
use crate::schedule::{PartialId, RankPlan, ReceivedSum};
use crate::transport::Transport;
use crate::transport::frame::{Frame, FrameId};

/// How an operation is cut into ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RangeSplit {
    /// Equal on all ranks.
    pub(crate) range_count: usize,
    /// The leading ranges whose last round is received during the kernel. The latency hides the reception of the others.
    pub(crate) early_range_count: usize,
}

/// The content of an operation's frames. No method waits.
pub(crate) trait Payloads: Sync {
    /// Returns the number of tasks in `stage`. Their ranges ascend.
    fn get_task_count(&self, stage: usize) -> usize;

    /// Prepares the calling thread for a task of the last stage.
    fn prefetch_output(&self, task_index: usize);

    /// Returns `None` if an input of the task is missing, and otherwise its term of the operation's total.
    ///
    /// # Safety
    /// Only one thread may pass `task`, and not after it has run.
    unsafe fn try_run_task(&self, inboxes: Inboxes, task: &mut Task) -> TaskResult;

    /// Returns whether `write_part` can write sum `sum_index` of `round`, which is not a forwarded one.
    fn is_part_ready(&self, round: usize, range: usize, sum_index: usize) -> bool;

    fn get_max_byte_count(&self, range: usize, partial: PartialId) -> usize;

    /// Returns the size of the part.
    fn write_part(&self, round: usize, range: usize, sum_index: usize, output: &mut [u8]) -> usize;

    /// Checks that `bytes` starts with a well-formed part, and returns its size.
    fn validate_part(&self, range: usize, partial: PartialId, bytes: &[u8]) -> Result<usize, LinkError>;
}

pub(crate) struct Task {
    pub(crate) stage: usize,
    pub(crate) index: usize,
    /// A bit for each input that an earlier attempt has prefetched or added.
    pub(crate) seen_inputs: u64,
}

pub(crate) type TaskResult = Result<Option<i64>, CollectiveError>;

/// Where each part of a byte buffer ends.
#[derive(Default)]
pub(crate) struct PartEnds(pub(crate) [u32; MAX_RANK_COUNT]);

impl PartEnds {
    /// Returns `bytes` from the start of part `index` on, and the size of that part.
    #[inline]
    pub(crate) fn select_part<'a>(&self, bytes: &'a [u8], index: usize) -> (&'a [u8], usize) {
        let start = index.checked_sub(1).map_or(0, |previous_index| self.0[previous_index] as usize);
        (&bytes[start..], self.0[index] as usize - start)
    }
}

/// A received and validated frame.
#[derive(Default)]
struct Inbox {
    frame: Frame,
    part_ends: PartEnds,
}

/// The received frames of one operation.
#[derive(Clone, Copy)]
pub(crate) struct Inboxes<'a> {
    inboxes: &'a [Published<Inbox>],
    generation: u64,
    range_count: usize,
    link_count: usize,
}

impl<'a> Inboxes<'a> {
    fn get_inbox(self, round: usize, range: usize, link: usize) -> &'a Published<Inbox> {
        &self.inboxes[(round * self.range_count + range) * self.link_count + link]
    }

    /// Returns the bytes from the start of `operand` to the end of its payload's slack, and its size, once it has arrived.
    #[inline]
    pub(crate) fn find_part(self, range: usize, operand: ReceivedSum) -> Option<(&'a [u8], usize)> {
        let inbox = self.get_inbox(operand.round, range, operand.link).get_value(self.generation)?;
        Some(inbox.part_ends.select_part(inbox.frame.get_padded_payload(), operand.index))
    }
}

/// One fork-join of an operation. Phase `2 * r` sends round `r`, and phase `2 * r + 1` receives it.
#[derive(Clone, Copy)]
pub(crate) struct PipelineCall<'a> {
    pub(crate) plan: &'a RankPlan,
    pub(crate) split: RangeSplit,
    pub(crate) id: FrameId,
    /// See `Published`. It is new in the first call of an operation.
    pub(crate) generation: u64,
    /// The call completes all earlier phases. With `None` it completes the operation, and delivers the result.
    pub(crate) end_phase: Option<usize>,
    pub(crate) idle: IdleCallback<'a>,
}

#[derive(Default)]
pub(crate) struct CallResult {
    /// The wrapping total of the terms of all tasks so far.
    pub(crate) total: i64,
    /// The part of the call's duration that belongs to its kernel.
    pub(crate) kernel_ns: u64,
}

/// The state of one channel.
#[derive(Default)]
pub(crate) struct Pipeline {
    inboxes: Vec<Published<Inbox>>,
    threads: Vec<CachePadded<ThreadState>>,
}

impl Pipeline {
    /// Each thread first calls `run_kernel`, even if the operation fails meanwhile.
    pub(crate) fn run_call(
        &mut self,
        pool: &ThreadPool,
        transport: &mut Transport,
        call: PipelineCall,
        payloads: &dyn Payloads,
        run_kernel: Option<&(dyn Fn(&mut PipelineThread) + Sync)>,
    ) -> Result<CallResult, CollectiveError> {
        let ((context, connections), start_ns) = (transport.borrow_links(), get_monotonic_ns());
        let (thread_count, link_count, range_count) =
            (pool.get_thread_count(), connections.len(), call.split.range_count);
        assert_eq!(call.plan.thread_links.len(), thread_count, "the links were assigned for another thread count");
        self.threads.resize_with(thread_count, CachePadded::default);
        let inbox_count = call.plan.rounds.len() * range_count * link_count;
        self.inboxes.resize_with(inbox_count.max(self.inboxes.len()), Published::default);
        let inboxes = Inboxes { inboxes: &self.inboxes, generation: call.generation, range_count, link_count };
        let (connections, states) = (SharedSlice::new(connections), SharedSlice::new(&mut self.threads));
        pool.run(|thread_index| {
            let links = call.plan.thread_links[thread_index].clone();
            // SAFETY: the threads' link ranges and indexes are disjoint.
            let (connections, state) =
                unsafe { (connections.get_mut(links), &mut *states.get_mut(thread_index..thread_index + 1)[0]) };
            let mut thread = PipelineThread { call, payloads, inboxes, context, thread_index, connections, state };
            if let Err(error) = thread.run_call(run_kernel) {
                context.monitor.record_error(error);
            }
        });
        context.check_running()?;
        let mut result = CallResult::default();
        if call.end_phase.is_none() {
            result.total = self.threads.iter().fold(0, |total, state| state.total.wrapping_add(total));
        }
        if run_kernel.is_some() {
            let end_ns = self.threads.iter().fold(start_ns, |end_ns, state| end_ns.max(state.kernel_end_ns));
            let link_ns = self.threads.iter().map(|state| state.link_ns).sum::<u64>() / thread_count as u64;
            result.kernel_ns = (end_ns - start_ns).saturating_sub(link_ns);
        }
        Ok(result)
    }
}
