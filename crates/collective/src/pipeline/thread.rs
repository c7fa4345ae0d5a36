//! One thread's share of a pipeline: the frames of its links, and its tasks.

use caldera_system::{MAX_RANK_COUNT, get_monotonic_ns};
use crossbeam_utils::CachePadded;

use super::{Inbox, Inboxes, Payloads, PipelineCall, Task};
use crate::error::{CollectiveError, LinkError};
use crate::prefetch::IdleWork;
use crate::transport::connection::Connection;
use crate::transport::frame::FrameId;
use crate::transport::wait::{LinkWait, WaitContext, Waiter};

/// During a kernel, a thread repeats unsuccessful system calls at this interval.
const KERNEL_POLL_INTERVAL_NS: u64 = 30_000;
/// While a thread waits, it prefetches the outputs of this many tasks.
const PREFETCHED_TASK_COUNT: usize = 12;

/// The position of a frame on its link.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    round: usize,
    range: usize,
}

/// What a thread keeps between the calls of one operation.
#[derive(Default)]
pub(super) struct ThreadState {
    generation: u64,
    pub(super) total: i64,
    pub(super) kernel_end_ns: u64,
    /// The time within the kernel that belongs to the operation.
    pub(super) link_ns: u64,
    next_poll_ns: u64,
    /// The next frame of each of the thread's links.
    sends: Vec<Position>,
    receives: Vec<Position>,
    /// The thread's next task of each stage in which it has one.
    tasks: Vec<Task>,
    /// The index of its first task of the last stage whose output it has not prefetched.
    prefetch_index: usize,
}

/// The outcome of one pass over a thread's links and tasks.
#[derive(Default)]
struct Pass {
    has_progressed: bool,
    is_receiving: [bool; MAX_RANK_COUNT],
    /// The first round that waits for a frame on the thread's links, and the first that waits for another thread.
    network_round: Option<usize>,
    local_round: Option<usize>,
}

fn keep_first_round(first_round: &mut Option<usize>, round: usize) {
    *first_round = Some(first_round.map_or(round, |first_round| first_round.min(round)));
}

pub(crate) struct PipelineThread<'a> {
    pub(super) call: PipelineCall<'a>,
    pub(super) payloads: &'a dyn Payloads,
    pub(super) inboxes: Inboxes<'a>,
    pub(super) context: WaitContext<'a>,
    pub(crate) thread_index: usize,
    pub(super) connections: &'a mut [CachePadded<Connection>],
    pub(super) state: &'a mut ThreadState,
}

impl super::Pipeline {
    /// Returns the frames of `round` on `link` that the last call has not received.
    pub(crate) fn count_missing_frames(&self, call: PipelineCall, round: usize, link: usize) -> usize {
        let mut receives = self.threads.iter().flat_map(|state| &state.receives);
        let next = receives.nth(link).filter(|next| next.round == round && round < call.plan.rounds.len());
        next.map_or(0, |next| call.split.range_count - next.range)
    }
}

impl PipelineThread<'_> {
    pub(super) fn run_call(
        &mut self,
        run_kernel: Option<&(dyn Fn(&mut PipelineThread) + Sync)>,
    ) -> Result<(), CollectiveError> {
        if self.state.generation != self.call.generation {
            self.begin_operation();
        }
        if let Some(run_kernel) = run_kernel {
            run_kernel(self);
            self.state.kernel_end_ns = get_monotonic_ns();
        }
        let idle_work = IdleWork::new(self.call.idle, self.thread_index);
        let idle = || idle_work.run_step();
        let (waiter, mut wait, start_ns) = (Waiter::new(self.context, Some(&idle)), None, get_monotonic_ns());
        let round_count = self.call.plan.rounds.len();
        let (end_round, end_stage) = match self.call.end_phase {
            Some(phase) => (phase / 2, round_count.min(phase / 2 + 1)),
            None => (round_count, round_count + 1),
        };
        loop {
            let pass = &mut Pass::default();
            let is_written = self.flush_links(pass)?;
            self.send_frames(pass, end_round)?;
            // With one range, a task of the last stage would delay a frame that is about to be ready.
            let is_sending = pass.local_round.is_some() && self.call.split.range_count == 1;
            let end_stage = if is_sending { end_stage.min(round_count) } else { end_stage };
            self.receive_frames(pass, Some(start_ns), |_, next| next.round < end_round)?;
            // Other threads and ranks wait for the frames, so those precede the tasks.
            if !pass.has_progressed {
                self.prefetch_output(1);
                self.run_tasks(pass, end_stage)?;
            }
            if pass.has_progressed || self.prefetch_output(PREFETCHED_TASK_COUNT) {
                wait = None;
                continue;
            }
            let wait = wait.get_or_insert_with(|| LinkWait::new(self.context.policy));
            match (pass.network_round, pass.local_round) {
                (None, None) if is_written || self.call.end_phase.is_some() => return Ok(()),
                (network_round, Some(local_round)) if network_round.is_none_or(|round| round >= local_round) => {
                    waiter.pause_for_threads(wait)?
                }
                _ => {
                    waiter.pause_polling(wait, self.connections, &pass.is_receiving, self.context.get_max_block_ms())?
                }
            }
        }
    }

    /// Runs `work` within the kernel, and counts its time as that of the operation.
    pub(crate) fn measure_link_work(&mut self, work: impl FnOnce()) {
        let start_ns = get_monotonic_ns();
        work();
        self.state.link_ns += get_monotonic_ns() - start_ns;
    }

    /// Advances the operation from within the kernel, without waiting. The call reports any error after the kernel.
    #[inline]
    pub(crate) fn serve_links(&mut self) {
        let round_count = self.call.plan.rounds.len();
        let has_tasks = self.state.tasks.first().is_some_and(|task| task.stage < round_count);
        if self.call.split.range_count > 1
            && (has_tasks || !self.connections.is_empty())
            && let Err(error) = self.try_serve_links()
        {
            self.context.monitor.record_error(error);
        }
    }

    fn try_serve_links(&mut self) -> Result<(), CollectiveError> {
        if self.context.check_running().is_err() {
            return Ok(());
        }
        let (PipelineCall { plan, split, .. }, pass, start_ns) = (self.call, &mut Pass::default(), get_monotonic_ns());
        self.send_frames(pass, plan.rounds.len())?;
        let is_polling = start_ns >= self.state.next_poll_ns;
        if is_polling {
            self.state.next_poll_ns = start_ns + KERNEL_POLL_INTERVAL_NS;
            self.flush_links(pass)?;
            // Only this rank's own frame tells that the peer has probably reached the range.
            self.receive_frames(pass, None, |link, Position { round, range }| {
                !plan.rounds[round].sends[link].is_empty()
                    && (round + 1 < plan.rounds.len() || range < split.early_range_count)
            })?;
        }
        self.run_tasks(pass, plan.rounds.len())?;
        if is_polling || pass.has_progressed {
            self.state.link_ns += get_monotonic_ns() - start_ns;
        }
        Ok(())
    }

    fn begin_operation(&mut self) {
        let (PipelineCall { plan, generation, .. }, state) = (self.call, &mut *self.state);
        (state.generation, state.total, state.link_ns) = (generation, 0, 0);
        state.sends.clear();
        state.receives.clear();
        state.tasks.clear();
        for link in plan.thread_links[self.thread_index].clone() {
            state.sends.push(Position { round: plan.find_send_round(link, 0), range: 0 });
            state.receives.push(Position { round: plan.find_receive_round(link, 0), range: 0 });
        }
        if let Ok(task_index) = plan.task_threads.binary_search(&self.thread_index) {
            let has_tasks = |&stage: &usize| {
                task_index < self.payloads.get_task_count(stage)
                    && plan.rounds.get(stage).is_none_or(|round| round.sums.iter().any(|sum| sum.is_computed()))
            };
            state.tasks.extend((0..=plan.rounds.len()).filter(has_tasks).map(|stage| Task {
                stage,
                index: task_index,
                seen_inputs: 0,
            }));
            state.prefetch_index = task_index;
        }
    }

    fn get_frame_id(&self, Position { round, range }: Position) -> FrameId {
        self.call.id.with_round(round).with_message_index(range)
    }

    /// Returns the position after `position`. `find_round` skips the rounds without a frame.
    fn get_successor(&self, position: Position, find_round: impl FnOnce(usize) -> usize) -> Position {
        match position.range + 1 {
            range if range < self.call.split.range_count => Position { range, ..position },
            _ => Position { round: find_round(position.round + 1), range: 0 },
        }
    }

    /// Returns whether all frames of the operation that are queued so far are written.
    fn flush_links(&mut self, pass: &mut Pass) -> Result<bool, CollectiveError> {
        let mut is_written = true;
        for connection in self.connections.iter_mut() {
            let byte_count = connection.count_queued_bytes();
            is_written &= connection.flush_channel(self.call.id.channel)?;
            pass.has_progressed |= connection.count_queued_bytes() < byte_count;
        }
        Ok(is_written)
    }

    /// Sends the next frame of each link, if it is ready and its round is at most `last_round`.
    fn send_frames(&mut self, pass: &mut Pass, last_round: usize) -> Result<(), CollectiveError> {
        let (plan, payloads, inboxes) = (self.call.plan, self.payloads, self.inboxes);
        let (links, mut start_ns) = (plan.thread_links[self.thread_index].clone(), None);
        for is_peer_slow in [true, false] {
            for (index, link) in links.clone().enumerate() {
                let position @ Position { round, range } = self.state.sends[index];
                let is_selected = self.connections[index].is_peer_slow == is_peer_slow && round <= last_round;
                let Some(round_plan) = plan.rounds.get(round).filter(|_| is_selected) else { continue };
                let sums = round_plan.sends[link].iter().map(|&sum_index| (sum_index, &round_plan.sums[sum_index]));
                let is_ready = sums.clone().all(|(sum_index, sum)| match sum.get_forwarded_sum() {
                    Some(operand) => inboxes.find_part(range, operand).is_some(),
                    None => payloads.is_part_ready(round, range, sum_index),
                });
                if !is_ready {
                    keep_first_round(&mut pass.local_round, round);
                    continue;
                }
                start_ns.get_or_insert_with(get_monotonic_ns);
                let max_byte_count = sums.clone().map(|(_, sum)| payloads.get_max_byte_count(range, sum.partial)).sum();
                let id = self.get_frame_id(position);
                self.connections[index].queue_frame(id, max_byte_count, |payload| {
                    sums.fold(0, |offset, (sum_index, sum)| {
                        let forwarded = sum.get_forwarded_sum().and_then(|operand| inboxes.find_part(range, operand));
                        let Some((bytes, byte_count)) = forwarded else {
                            return offset + payloads.write_part(round, range, sum_index, &mut payload[offset..]);
                        };
                        payload[offset..][..byte_count].copy_from_slice(&bytes[..byte_count]);
                        offset + byte_count
                    })
                });
                self.connections[index].flush_channel(id.channel)?;
                self.state.sends[index] = self.get_successor(position, |round| plan.find_send_round(link, round));
            }
        }
        if let Some(send_ns) = start_ns.map(|start_ns| get_monotonic_ns() - start_ns) {
            self.connections.iter_mut().for_each(|connection| connection.timing.send_ns += send_ns);
            pass.has_progressed = true;
        }
        Ok(())
    }

    /// Tries to receive the next frame of each link for which `is_selected(link, position)` holds. The links' statistics
    /// get the wait since `start_ns`.
    fn receive_frames(
        &mut self,
        pass: &mut Pass,
        start_ns: Option<u64>,
        is_selected: impl Fn(usize, Position) -> bool,
    ) -> Result<(), CollectiveError> {
        let (PipelineCall { plan, generation, .. }, payloads, inboxes) = (self.call, self.payloads, self.inboxes);
        for (index, link) in plan.thread_links[self.thread_index].clone().enumerate() {
            let position @ Position { round, range } = self.state.receives[index];
            if round == plan.rounds.len() || !is_selected(link, position) {
                continue;
            }
            if !self.has_reached(position, index, link) {
                keep_first_round(&mut pass.local_round, round);
                continue;
            }
            let (id, connection) = (self.get_frame_id(position), &mut *self.connections[index]);
            let receive_frame = |Inbox { frame, part_ends }: &mut Inbox| {
                if !connection.try_receive(id, frame)? {
                    return Ok(false);
                }
                let (payload, mut parts) = (frame.get_payload(), plan.rounds[round].receives[link].iter().enumerate());
                let byte_count = parts.try_fold(0, |offset, (part_index, &partial)| {
                    let end = offset + payloads.validate_part(range, partial, &payload[offset..])?;
                    part_ends.0[part_index] = end as u32;
                    Ok(end)
                });
                byte_count
                    .and_then(|count| LinkError::check_field("payload length", payload.len() as u64, count as u64))
                    .map_or_else(|error| Err(connection.attribute_error(error)), |()| Ok(true))
            };
            // SAFETY: this thread owns the link, and leaves the position once its frame is published.
            if !unsafe { inboxes.get_inbox(round, range, link).try_publish(generation, receive_frame) }? {
                pass.is_receiving[index] = true;
                keep_first_round(&mut pass.network_round, round);
                continue;
            }
            pass.has_progressed = true;
            self.state.receives[index] = self.get_successor(position, |round| plan.find_receive_round(link, round));
            if let Some(start_ns) = start_ns.filter(|_| self.state.receives[index].round == plan.rounds.len()) {
                self.connections[index].counters.wait_ns.add(get_monotonic_ns() - start_ns);
            }
        }
        Ok(())
    }

    /// Prefetches the output of one of the thread's next `task_count` tasks that deliver the result, if one is left.
    fn prefetch_output(&mut self, task_count: usize) -> bool {
        let Some(task) = self.state.tasks.last().filter(|_| self.call.end_phase.is_none()) else { return false };
        let (index, stride) = (self.state.prefetch_index, self.call.plan.task_threads.len());
        let is_needed =
            index < self.payloads.get_task_count(self.call.plan.rounds.len()).min(task.index + task_count * stride);
        if is_needed {
            self.payloads.prefetch_output(index);
            self.state.prefetch_index += stride;
        }
        is_needed
    }

    /// Runs the thread's next task of the first stage before `end_stage` that has a ready one.
    fn run_tasks(&mut self, pass: &mut Pass, end_stage: usize) -> Result<(), CollectiveError> {
        for index in 0..self.state.tasks.partition_point(|task| task.stage < end_stage) {
            let task = &mut self.state.tasks[index];
            // SAFETY: the threads' tasks are disjoint, and this one advances past a task that has run.
            let Some(term) = unsafe { self.payloads.try_run_task(self.inboxes, task) }? else {
                keep_first_round(&mut pass.local_round, task.stage);
                continue;
            };
            (self.state.total, pass.has_progressed) = (self.state.total.wrapping_add(term), true);
            task.seen_inputs = 0;
            task.index += self.call.plan.task_threads.len();
            if task.index >= self.payloads.get_task_count(task.stage) {
                self.state.tasks.remove(index);
            }
            break;
        }
        Ok(())
    }

    /// Returns whether this rank has come as far as a peer that sends the frame at `position` on `link`, which is the
    /// thread's link `index`. An earlier read would usually find nothing.
    fn has_reached(&self, position: Position, index: usize, link: usize) -> bool {
        let rounds = &self.call.plan.rounds;
        if !rounds[position.round].sends[link].is_empty() {
            return self.state.sends[index] > position;
        }
        rounds[..position.round].iter().enumerate().all(|(round, plan)| {
            let mut links = (0..plan.receives.len()).filter(|&link| !plan.receives[link].is_empty());
            links.all(|link| {
                self.inboxes.get_inbox(round, position.range, link).get_value(self.call.generation).is_some()
            })
        })
    }
}
