//! Runs the tasks of several micro-batches on the driver thread. It alone waits for collectives and polls the links. Kernels
//! block and use all threads, so only computation and transmission overlap.

use std::task::Poll;

use caldera_collective::{CollectiveError, Communicator, Wait};

use super::BackgroundWork;
use super::micro_batch::MicroBatch;
use super::prefetch::UpcomingReads;
use super::task::{Collective, ForwardPass, Task, TaskResources};
use crate::LayerStates;
use crate::layers::{JointExperts, LayerContext};

/// The passes of the micro-batches of one batch, in row order.
pub struct BatchPasses<'a> {
    pub passes: Vec<ForwardPass<'a>>,
    pub joint_experts: Option<&'a mut JointExperts>,
}

impl BatchPasses<'_> {
    /// Returns whether the passes before `pass_index` have completed its stage, and the later ones the previous stage.
    fn has_turn(&self, pass_index: usize) -> bool {
        let turn_count = self.passes[pass_index].count_turns();
        let mut passes = self.passes.iter().enumerate();
        passes.all(|(index, pass)| pass.count_turns() >= turn_count.saturating_add(usize::from(index < pass_index)))
    }
}

/// An unfinished pass.
struct ActivePass {
    batch_index: usize,
    pass_index: usize,
    channel: usize,
    has_started_collective: bool,
}

/// Why `Dispatcher::advance_pass` returned.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PassStatus {
    /// It has run kernels of a stage, after which it or another pass may continue without a new frame.
    Progressed,
    Blocked,
    Finished,
}

pub struct Dispatcher<'a> {
    pub context: LayerContext<'a>,
    pub states: &'a mut LayerStates,
    pub communicator: Option<&'a mut Communicator>,
    pub on_progress: &'a dyn Fn(),
}

impl Dispatcher<'_> {
    /// Advances the passes in turn until all have finished. It serves the links between two compute tasks, and waits for
    /// them when no pass can continue, after a task of `background`.
    pub fn run_passes(
        &mut self,
        batches: &mut [BatchPasses],
        mut background: Option<&mut BackgroundWork>,
    ) -> Result<(), CollectiveError> {
        let mut active_passes = Vec::new();
        for (batch_index, batch) in batches.iter().enumerate() {
            for pass_index in 0..batch.passes.len() {
                let channel = active_passes.len();
                active_passes.push(ActivePass { batch_index, pass_index, channel, has_started_collective: false });
            }
        }
        let (mut index, mut blocked_count) = (0, 0);
        while !active_passes.is_empty() {
            background.take_if(|background| !background.batch.has_prefill_tasks(self.context.shard));
            let is_interleaved = active_passes.len() > 1 || background.is_some();
            index %= active_passes.len();
            let active = &mut active_passes[index];
            let status = self
                .advance_pass(&mut batches[active.batch_index], active, is_interleaved)
                .map_err(|error| self.fail_links(error))?;
            if status == PassStatus::Finished {
                active_passes.remove(index);
            } else {
                index += 1;
            }
            blocked_count += 1;
            if status != PassStatus::Blocked {
                self.poll_links(Wait::None)?;
                blocked_count = 0;
            } else if blocked_count >= active_passes.len() {
                if let Some(background) = &mut background {
                    background.run_task(&self.context, self.states);
                }
                self.poll_links(Wait::BLOCKING)?;
                blocked_count = 0;
            }
        }
        Ok(())
    }

    /// Passes an error of this rank on to the others, which would otherwise wait for it. Returns the first error.
    fn fail_links(&self, error: CollectiveError) -> CollectiveError {
        match &self.communicator {
            Some(communicator) => communicator.get_monitor().record_error(error),
            None => error,
        }
    }

    fn poll_links(&mut self, wait: Wait) -> Result<(), CollectiveError> {
        if let Some(communicator) = &mut self.communicator {
            communicator.poll_links(self.context.pool, wait)?;
            self.context.record_part(|times| &mut times.wait_ns);
        }
        Ok(())
    }

    /// Runs tasks of one pass. If `is_interleaved`, it returns between two compute tasks and instead of waiting for frames.
    fn advance_pass(
        &mut self,
        batch: &mut BatchPasses,
        active: &mut ActivePass,
        is_interleaved: bool,
    ) -> Result<PassStatus, CollectiveError> {
        let mut status = PassStatus::Blocked;
        loop {
            let (has_turn, pass) = (batch.has_turn(active.pass_index), &mut batch.passes[active.pass_index]);
            match pass.next_task {
                Task::Finished => return Ok(PassStatus::Finished),
                Task::AwaitTurn(task) if has_turn => pass.next_task = Task::Compute(task),
                Task::AwaitTurn(_) => return Ok(status),
                Task::Compute(task) => {
                    let joint_experts = batch.joint_experts.as_deref_mut().map(|experts| (experts, active.pass_index));
                    let links = self.communicator.as_deref_mut().map(|communicator| (communicator, active.channel));
                    let resources = TaskResources {
                        context: &self.context,
                        states: self.states,
                        joint_experts,
                        links,
                        is_interleaved,
                    };
                    let turn_count = pass.count_turns();
                    pass.next_task = pass.run_task(task, resources)?;
                    if is_interleaved && matches!(pass.next_task, Task::Compute(_)) {
                        return Ok(PassStatus::Progressed);
                    }
                    if pass.count_turns() > turn_count {
                        status = PassStatus::Progressed;
                    }
                }
                Task::Collective(collective) => {
                    if let Collective::ReduceSums = collective {
                        let joint_experts = batch.joint_experts.as_deref().map(|experts| (experts, active.pass_index));
                        pass.verify_rows(&self.context, joint_experts)?;
                    }
                    if !std::mem::replace(&mut active.has_started_collective, true) {
                        (self.on_progress)();
                    }
                    if self.poll_collective(pass, collective, active.channel, is_interleaved)?.is_pending() {
                        return Ok(status);
                    }
                    (pass.next_task, active.has_started_collective) = (collective.get_successor(), false);
                }
            }
        }
    }

    fn poll_collective(
        &mut self,
        pass: &mut ForwardPass,
        collective: Collective,
        channel: usize,
        is_interleaved: bool,
    ) -> Poll<Result<(), CollectiveError>> {
        let Some(communicator) = self.communicator.as_deref_mut() else { return Poll::Ready(Ok(())) };
        let (context @ LayerContext { shard, pool, .. }, stage) = (&self.context, pass.get_target_stage());
        let MicroBatch { residual, input, mixers, mlp, prefetcher, scattered_rows, .. } = &mut *pass.batch;
        let exchanged_sums = match collective {
            Collective::ExchangeSums(layer_index) => Some(mixers.get_exchange_sums(layer_index)),
            Collective::ExchangeNgrams => Some(&mut residual.get_ngram_rows().sums[..]),
            Collective::ReduceSums | Collective::GatherRows => None,
        };
        if let Some(sums) = exchanged_sums {
            let wait = if is_interleaved { Wait::None } else { Wait::BLOCKING };
            let poll = communicator.poll_all_reduce(pool, channel, sums, wait);
            context.record_part(|times| &mut times.wait_ns);
            return poll;
        }
        let router_rows = &input.rows[scattered_rows.as_ref().map_or(0..input.rows.len(), |rows| rows.get_own_rows())];
        let reads = UpcomingReads { shard, states: self.states, mixers, rows: &input.rows, router_rows, stage };
        let prefetch = |thread_index| prefetcher.prefetch_next_bytes(&reads, thread_index);
        let wait = if is_interleaved { Wait::None } else { Wait::Blocking(&prefetch) };
        let poll = match scattered_rows {
            Some(rows) if matches!(collective, Collective::GatherRows) => {
                let buffers = (residual, &mut input.activations, &mut mlp.routes[..]);
                rows.poll_gather(context, stage, buffers, (communicator, channel), wait)
            }
            _ => residual.poll_reduction(context, (communicator, channel), scattered_rows.as_ref(), wait),
        };
        context.record_part(|times| &mut times.wait_ns);
        poll
    }
}
