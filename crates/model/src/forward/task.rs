//! What the future of a micro-batch can wait for: its turn, and collectives.
//!
//! The micro-batches of a batch take turns by whole stages, in row order. So each finds the KV of the earlier rows of its
//! prompt, and all ranks work in the same order. Between the kernels of one, the other advances its collectives.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::task::Poll;

use caldera_collective::{CollectiveError, Communicator, Wait};
use caldera_kernels::KvCache;

use crate::layers::{JointExperts, LayerContext};

/// Called by a waiting thread with its index, until it returns false.
pub type Prefetch<'a> = &'a (dyn Fn(&KvCache, usize) -> bool + Sync);

/// What the futures of one `Executor::run_batches` call share. No borrow of a `RefCell` lasts across an `await`.
pub struct SharedState<'a> {
    pub layer_context: LayerContext<'a>,
    pub kv_cache: RefCell<&'a mut KvCache>,
    pub communicator: Option<RefCell<&'a mut Communicator>>,
    pub on_progress: &'a dyn Fn(),
    /// Whether only one future is left, which may then block in its collectives.
    pub is_alone: Cell<bool>,
    /// Set by a future that has run a kernel, after which it or another may continue without a new frame.
    pub has_progressed: Cell<bool>,
}

impl SharedState<'_> {
    pub fn poll_links(&self, wait: Wait) -> Result<(), CollectiveError> {
        if let Some(communicator) = &self.communicator {
            communicator.borrow_mut().poll_links(self.layer_context.pool, wait)?;
            self.layer_context.record_part(|times| &mut times.wait_ns);
        }
        Ok(())
    }
}

/// The view of one micro-batch's future.
#[derive(Clone, Copy)]
pub struct TaskContext<'a, 'b> {
    pub shared: &'a SharedState<'b>,
    pub channel: usize,
    pub micro_batch_index: usize,
    /// For each micro-batch of the batch, the stages that it has completed in this call.
    pub stage_counts: &'a [Cell<usize>],
    pub joint_experts: Option<&'a RefCell<JointExperts>>,
}

impl<'a, 'b> TaskContext<'a, 'b> {
    pub fn get_layer_context(self) -> &'a LayerContext<'b> {
        &self.shared.layer_context
    }

    /// Returns the experts that the micro-batches share, and this one's index in them.
    pub fn get_joint_experts(self) -> Option<(&'a RefCell<JointExperts>, usize)> {
        self.joint_experts.map(|experts| (experts, self.micro_batch_index))
    }

    pub fn with_kv_cache<T>(self, run: impl FnOnce(&mut KvCache) -> T) -> T {
        run(&mut self.shared.kv_cache.borrow_mut())
    }

    /// Waits until the earlier micro-batches have completed this stage, and the later ones the previous stage.
    pub async fn begin_stage(self) {
        let own_count = self.stage_counts[self.micro_batch_index].get();
        let has_had_turn = |(index, count): (usize, &Cell<usize>)| {
            count.get() >= own_count + usize::from(index < self.micro_batch_index)
        };
        poll_fn(
            |_| if self.stage_counts.iter().enumerate().all(has_had_turn) { Poll::Ready(()) } else { Poll::Pending },
        )
        .await;
    }

    pub fn end_stage(self) {
        self.stage_counts[self.micro_batch_index].update(|count| count + 1);
        self.shared.has_progressed.set(true);
    }

    /// Passes all further turns to the other micro-batches.
    pub fn finish_stages(self) {
        self.stage_counts[self.micro_batch_index].set(usize::MAX);
    }

    /// Lets the executor serve the links, and the other futures use what has arrived.
    pub async fn yield_to_links(self) {
        self.shared.has_progressed.set(true);
        let mut should_yield = !self.shared.is_alone.get();
        poll_fn(|_| if std::mem::take(&mut should_yield) { Poll::Pending } else { Poll::Ready(()) }).await;
    }

    /// Replaces `sums` by their sum over all ranks.
    pub async fn all_reduce(self, sums: &mut [i64], prefetch: Prefetch<'_>) -> Result<(), CollectiveError> {
        let pool = self.get_layer_context().pool;
        self.run_collective(prefetch, |communicator, wait| communicator.poll_all_reduce(pool, self.channel, sums, wait))
            .await
    }

    /// See `Communicator::poll_reduce_scatter`.
    pub async fn reduce_scatter(
        self,
        sums: &mut [i64],
        bounds: &[usize],
        prefetch: Prefetch<'_>,
    ) -> Result<(), CollectiveError> {
        let pool = self.get_layer_context().pool;
        let poll = |communicator: &mut Communicator, wait: Wait| {
            communicator.poll_reduce_scatter(pool, self.channel, sums, bounds, wait)
        };
        self.run_collective(prefetch, poll).await
    }

    /// Sends `message` to all participants. `receive` gets the rank and the message of each, which is `None` for this rank.
    pub async fn all_gather(
        self,
        message: &[u8],
        receive: impl FnOnce(&[(usize, Option<&[u8]>)]) -> Result<(), CollectiveError>,
    ) -> Result<(), CollectiveError> {
        let pool = self.get_layer_context().pool;
        let poll = |communicator: &mut Communicator, wait: Wait| {
            communicator.poll_all_gather(pool, self.channel, message, wait)
        };
        self.run_collective(&|_, _| false, poll).await?;
        let communicator = self.shared.communicator.as_ref().expect("row owners need several ranks").borrow();
        let members = self.get_layer_context().get_participants().iter();
        receive(&members.map(|rank| (rank, communicator.get_gathered_message(self.channel, rank))).collect::<Vec<_>>())
    }

    async fn run_collective(
        self,
        prefetch: Prefetch<'_>,
        mut poll: impl FnMut(&mut Communicator, Wait) -> Poll<Result<(), CollectiveError>>,
    ) -> Result<(), CollectiveError> {
        (self.shared.on_progress)();
        let Some(communicator) = &self.shared.communicator else { return Ok(()) };
        poll_fn(|_| {
            let kv_cache: &KvCache = &self.shared.kv_cache.borrow();
            let idle = |thread_index| prefetch(kv_cache, thread_index);
            let wait = if self.shared.is_alone.get() { Wait::Blocking(&idle) } else { Wait::None };
            let result = poll(&mut communicator.borrow_mut(), wait);
            self.get_layer_context().record_part(|times| &mut times.wait_ns);
            result
        })
        .await
    }
}
