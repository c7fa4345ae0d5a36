//! Messages between the ranks of an epoch that bypass the data links and the compute threads. With them the leader finds
//! a paused node, makes the others abandon a step, and learns when an excluded node is ready.
//!
//! Nothing is sent while steps advance. See journal/excluded-nodes.md.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Poll, Waker};
use std::time::Duration;

use caldera_collective::{Communicator, LinkMonitor};
use caldera_system::{NodeId, NodeSet};

use crate::protocol::{ControlMessage, ExcludedStatus};

const TICK_INTERVAL: Duration = Duration::from_millis(3);
/// The ticks stop once no step was watched for this time.
const IDLE_NS: u64 = 1_000_000_000;
/// A node is silent if all others have answered, and it has not for this time or for twice the slowest recent answer.
const MIN_SILENCE_TIMEOUT_NS: u64 = 10_000_000;
/// A later answer ends a pause that was worth a retry, so it does not raise the timeout.
const MAX_ANSWER_NS: u64 = 100_000_000;
/// The slowest answer counts half after this time.
const ANSWER_HALF_LIFE_NS: u64 = 5_000_000_000;
/// The pings are repeated at this interval while the step waits, since the node may pause after it has answered.
const PING_INTERVAL_NS: u64 = 10_000_000;

/// The leader's step in progress.
struct WatchedStep {
    step_id: u64,
    /// The nodes whose silence abandons the step.
    candidates: NodeSet,
    /// The time without a frame after which the leader pings.
    ping_delay_ns: u64,
    /// The leader's count of received frames, and the tick at which it last changed.
    progress: Option<(u64, u64)>,
    /// When the last pings were sent, and the nodes that have not answered.
    ping: Option<(u64, NodeSet)>,
    silent_node: Option<NodeId>,
}

#[derive(Default)]
struct ControlState {
    step: Option<WatchedStep>,
    last_tick_ns: u64,
    /// The duration of the slowest recent answer, and when it arrived.
    slowest_answer: (u64, u64),
    last_watch_ns: u64,
    /// No tick is due until the next `begin_watch`.
    is_idle: bool,
    idle_waker: Option<Waker>,
    status: Option<(NodeId, ExcludedStatus)>,
}

pub struct EpochControl {
    node: NodeId,
    members: NodeSet,
    leader: NodeId,
    links: Arc<LinkMonitor>,
    send_message: Box<dyn Fn(NodeId, ControlMessage) + Send + Sync>,
    state: Mutex<ControlState>,
}

impl EpochControl {
    /// `send_message` must not block. It delivers to `handle_message` on another member, in order, or else ends the epoch.
    pub fn new(
        communicator: &Communicator,
        send_message: impl Fn(NodeId, ControlMessage) + Send + Sync + 'static,
    ) -> Self {
        Self {
            node: communicator.get_rank(),
            members: communicator.get_topology().get_members(),
            leader: communicator.get_topology().get_leader(),
            links: communicator.get_monitor(),
            send_message: Box::new(send_message),
            state: Mutex::default(),
        }
    }

    pub fn handle_message(&self, source: NodeId, message: ControlMessage) {
        match message {
            ControlMessage::Ping { ping_ns } => (self.send_message)(source, ControlMessage::Pong { ping_ns }),
            ControlMessage::Pong { ping_ns } => self.lock_state().record_answer(source, ping_ns),
            ControlMessage::Abandon { step_id } => self.links.abandon_step(step_id),
            ControlMessage::Status(status) => self.lock_state().status = Some((source, status)),
        }
    }

    /// Must be called on the leader, and again after the returned time and `wait_while_idle`.
    pub fn handle_tick(&self, now_ns: u64) -> Duration {
        let followers = self.members.without(self.node);
        let message = {
            let mut state = self.lock_state();
            let message = state.check_step(followers, self.links.count_received_frames(), now_ns);
            state.is_idle = now_ns.saturating_sub(state.last_watch_ns) > IDLE_NS;
            message
        };
        if let Some(message) = message {
            if let ControlMessage::Abandon { step_id } = message {
                self.links.abandon_step(step_id);
            }
            followers.iter().for_each(|node| (self.send_message)(node, message));
        }
        TICK_INTERVAL
    }

    /// If the last tick found no recent step, waits for the next watched one. Only one task may wait.
    pub async fn wait_while_idle(&self) {
        std::future::poll_fn(|context| {
            let mut state = self.lock_state();
            state.idle_waker = state.is_idle.then(|| context.waker().clone());
            if state.is_idle { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
    }

    /// Until `end_watch`, the step is abandoned if one of `candidates` goes silent.
    pub(crate) fn begin_watch(&self, step_id: u64, candidates: NodeSet, ping_delay_ns: u64) {
        let step = WatchedStep { step_id, candidates, ping_delay_ns, progress: None, ping: None, silent_node: None };
        let mut state = self.lock_state();
        state.step = Some(step).filter(|_| !candidates.is_empty());
        if state.step.is_some() {
            state.is_idle = false;
            state.idle_waker.take().into_iter().for_each(Waker::wake);
        }
    }

    /// Returns the node because of which the step was abandoned.
    pub(crate) fn end_watch(&self) -> Option<NodeId> {
        self.lock_state().step.take()?.silent_node
    }

    pub(crate) fn report_status(&self, status: ExcludedStatus) {
        let message = ControlMessage::Status(status);
        match self.leader == self.node {
            false => (self.send_message)(self.leader, message),
            true => self.handle_message(self.node, message),
        }
    }

    /// Returns the last status that an excluded node has reported.
    pub(crate) fn get_status(&self) -> Option<(NodeId, ExcludedStatus)> {
        self.lock_state().status
    }

    fn lock_state(&self) -> MutexGuard<'_, ControlState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ControlState {
    fn get_slowest_answer_ns(&self) -> u64 {
        let (duration_ns, arrival_ns) = self.slowest_answer;
        duration_ns >> (self.last_tick_ns.saturating_sub(arrival_ns) / ANSWER_HALF_LIFE_NS).min(63)
    }

    fn record_answer(&mut self, node: NodeId, ping_ns: u64) {
        let duration_ns = self.last_tick_ns.saturating_sub(ping_ns);
        if (self.get_slowest_answer_ns()..MAX_ANSWER_NS).contains(&duration_ns) {
            self.slowest_answer = (duration_ns, self.last_tick_ns);
        }
        let ping = self.step.as_mut().and_then(|step| step.ping.as_mut());
        ping.into_iter().filter(|(sent_ns, _)| *sent_ns == ping_ns).for_each(|(_, nodes)| nodes.remove(node));
    }

    /// Returns the message for all `followers`, if there is one.
    fn check_step(&mut self, followers: NodeSet, frame_count: u64, now_ns: u64) -> Option<ControlMessage> {
        self.last_tick_ns = now_ns;
        let timeout_ns = MIN_SILENCE_TIMEOUT_NS.max(2 * self.get_slowest_answer_ns());
        let step = self.step.as_mut().filter(|step| step.silent_node.is_none())?;
        self.last_watch_ns = now_ns;
        let Some((_, progress_ns)) = step.progress.filter(|&(count, _)| count == frame_count) else {
            step.progress = Some((frame_count, now_ns));
            // The other nodes' last frames may arrive after the pings, which still show whether one node is silent.
            step.ping.take_if(|(_, nodes)| nodes.is_empty());
            return None;
        };
        match step.ping {
            Some((ping_ns, nodes)) if !nodes.is_empty() => {
                let is_silent = nodes.len() == 1 && now_ns.saturating_sub(ping_ns) >= timeout_ns;
                step.silent_node = (nodes & step.candidates).first().filter(|_| is_silent);
                step.silent_node.map(|_| ControlMessage::Abandon { step_id: step.step_id })
            }
            Some((ping_ns, _)) if now_ns.saturating_sub(ping_ns) < PING_INTERVAL_NS => None,
            _ if now_ns.saturating_sub(progress_ns) < step.ping_delay_ns => None,
            _ => {
                step.ping = Some((now_ns, followers));
                Some(ControlMessage::Ping { ping_ns: now_ns })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEVER_MS: u64 = 1000;

    /// Nodes 1 to 3 answer after `answers_ms`. Returns the tick at which the step is abandoned, and the number of pings.
    fn run_ticks(answers_ms: [u64; 3], count_frames: impl Fn(u64) -> u64) -> (Option<u64>, usize) {
        let (followers, candidates) = (NodeSet::from_count(4).without(0), NodeSet::from_iter([1, 2]));
        let step = WatchedStep {
            step_id: 9,
            candidates,
            ping_delay_ns: 4_000_000,
            progress: None,
            ping: None,
            silent_node: None,
        };
        let (mut state, mut pings_ms) = (ControlState { step: Some(step), ..ControlState::default() }, Vec::new());
        let tick_ms = (0..100).find(|&now_ms| {
            let message = state.check_step(followers, count_frames(now_ms), now_ms * 1_000_000);
            pings_ms.extend(matches!(message, Some(ControlMessage::Ping { .. })).then_some(now_ms));
            for (node, answer_ms) in (1..).zip(answers_ms) {
                let answered_pings_ms = pings_ms.iter().filter(|&ping_ms| ping_ms + answer_ms == now_ms);
                answered_pings_ms.for_each(|ping_ms| state.record_answer(node, ping_ms * 1_000_000));
            }
            message == Some(ControlMessage::Abandon { step_id: 9 })
        });
        (tick_ms, pings_ms.len())
    }

    #[test]
    fn a_step_is_abandoned_only_if_it_waits_and_exactly_one_candidate_is_silent() {
        assert_eq!(run_ticks([0, NEVER_MS, 0], |now_ms| now_ms.min(20)), (Some(34), 1));
        assert_eq!(run_ticks([0, NEVER_MS, 0], |now_ms| now_ms / 3), (None, 0));
        assert_eq!(run_ticks([0; 3], |_| 0), (None, 10));
        assert_eq!(run_ticks([0, 0, NEVER_MS], |_| 0), (None, 1));
        assert_eq!(run_ticks([NEVER_MS, NEVER_MS, 0], |_| 0), (None, 1));
    }

    #[test]
    fn slow_answers_of_a_congested_network_raise_the_timeout() {
        assert_eq!(run_ticks([20, 35, 12], |_| 0).0, None);
        assert_eq!(run_ticks([20, NEVER_MS, 12], |_| 0).0, Some(44));
    }
}
