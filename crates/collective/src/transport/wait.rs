//! Waiting for the frames of one round.
//!
//! In each round a rank writes all of its frames and reads all frames addressed to it, without blocking on one socket.
//! All ranks run the rounds of a channel in the same order, so the ranks in the earliest round can always progress, whatever the
//! size of the socket buffers.

use std::time::Duration;

use caldera_system::{Backoff, MAX_RANK_COUNT, WaitPolicy, get_monotonic_ns, record_network_poll, switch_tasks};
use crossbeam_utils::CachePadded;

use super::connection::Connection;
use super::monitor::LinkMonitor;
use super::stream::PollSet;
use crate::choices::LinkChoices;
use crate::error::CollectiveError;

/// How long `WaitPolicy::Spin` polls before it blocks. Waking up costs about 50 us, which is small beside this.
const SPIN_DURATION_NS: u64 = 3_000_000;
/// Replaces it with `LinkChoices::has_long_spin`. Only a paused rank causes a longer wait.
const LONG_SPIN_DURATION_NS: u64 = 100_000_000;
/// Linux extends a sleep by up to this timer slack, so a shorter wait yields instead.
const TIMER_SLACK_NS: u64 = 50_000;
const MAX_SLEEP_NS: u64 = 1_000_000;
/// Bounds the delay of an abort that does not wake `poll`.
const MAX_BLOCK_MS: i32 = 100;
/// Bounds the delay with which a thread leaves an abandoned step.
const MAX_STEP_BLOCK_MS: i32 = 2;

/// What all threads of one operation share.
#[derive(Clone, Copy)]
pub(crate) struct WaitContext<'a> {
    pub(crate) monitor: &'a LinkMonitor,
    pub(crate) policy: WaitPolicy,
    /// 0 for an operation that belongs to no step.
    pub(crate) step_id: u64,
    pub(crate) choices: LinkChoices,
}

impl WaitContext<'_> {
    #[inline]
    pub(crate) fn check_running(&self) -> Result<(), CollectiveError> {
        self.monitor.check_running()?;
        if self.monitor.is_abandoned(self.step_id) { Err(CollectiveError::StepAbandoned) } else { Ok(()) }
    }

    fn get_spin_duration_ns(&self) -> u64 {
        let is_long = self.choices.has_long_spin && self.step_id != 0 && self.policy == WaitPolicy::Spin;
        if is_long { LONG_SPIN_DURATION_NS } else { SPIN_DURATION_NS }
    }

    pub(crate) fn get_max_block_ms(&self) -> i32 {
        if self.step_id == 0 { MAX_BLOCK_MS } else { MAX_STEP_BLOCK_MS }
    }
}

/// One thread's wait for its links.
pub(crate) struct LinkWait {
    start_ns: u64,
    backoff: Backoff,
}

impl LinkWait {
    pub(crate) fn new(policy: WaitPolicy) -> Self {
        Self { start_ns: get_monotonic_ns(), backoff: Backoff::new(policy) }
    }
}

/// How one thread spends the time between two polls.
pub(crate) struct Waiter<'a> {
    context: WaitContext<'a>,
    /// Called between polls. It returns true if it did any work.
    idle: Option<&'a dyn Fn() -> bool>,
}

impl<'a> Waiter<'a> {
    pub(crate) fn new(context: WaitContext<'a>, idle: Option<&'a dyn Fn() -> bool>) -> Self {
        // With oversubscribed cores, another rank can use the time, and it would evict the prefetched data.
        Self { context, idle: idle.filter(|_| context.policy == WaitPolicy::Spin) }
    }

    fn run_idle(&self) -> bool {
        self.idle.is_some_and(|idle| idle())
    }

    /// Writes the queued frames of `channel`, and calls `receive(index, connection)` until it has returned true for every
    /// connection.
    pub(crate) fn complete_round(
        &self,
        connections: &mut [CachePadded<Connection>],
        channel: u8,
        mut receive: impl FnMut(usize, &mut Connection) -> Result<bool, CollectiveError>,
    ) -> Result<(), CollectiveError> {
        let mut is_receiving = [true; MAX_RANK_COUNT];
        let mut wait = LinkWait::new(self.context.policy);
        loop {
            let mut is_complete = true;
            for (index, connection) in connections.iter_mut().enumerate() {
                is_complete &= connection.flush_channel(channel)?;
                is_receiving[index] = is_receiving[index] && !receive(index, connection)?;
                is_complete &= !is_receiving[index];
            }
            if is_complete {
                return Ok(());
            }
            self.pause_polling(&mut wait, connections, &is_receiving, self.context.get_max_block_ms())?;
        }
    }

    /// Spends the time until the next poll of `connections`. It blocks for at most `timeout_ms`.
    pub(crate) fn pause_polling(
        &self,
        wait: &mut LinkWait,
        connections: &[CachePadded<Connection>],
        is_receiving: &[bool],
        timeout_ms: i32,
    ) -> Result<(), CollectiveError> {
        self.context.check_running()?;
        record_network_poll();
        if switch_tasks() || self.run_idle() {
            return Ok(());
        }
        let is_spinning = self.context.policy == WaitPolicy::Spin
            && get_monotonic_ns() - wait.start_ns < self.context.get_spin_duration_ns();
        if is_spinning || !block_until_ready(connections, is_receiving, timeout_ms, self.context.policy) {
            wait.backoff.wait();
        }
        Ok(())
    }

    /// Waits until `is_ready` returns true, for a condition that another thread of this rank sets.
    pub(crate) fn wait_until(&self, is_ready: impl Fn() -> bool) -> Result<(), CollectiveError> {
        let mut wait = LinkWait::new(self.context.policy);
        while !is_ready() {
            self.pause_for_threads(&mut wait)?;
        }
        Ok(())
    }

    /// Spends the time until the next check of such a condition.
    pub(crate) fn pause_for_threads(&self, wait: &mut LinkWait) -> Result<(), CollectiveError> {
        self.context.check_running()?;
        if !switch_tasks() && !self.run_idle() {
            match get_monotonic_ns() - wait.start_ns {
                elapsed_ns if elapsed_ns < self.context.get_spin_duration_ns() => wait.backoff.wait(),
                elapsed_ns => std::thread::sleep(Duration::from_nanos((elapsed_ns / 64).min(MAX_SLEEP_NS))),
            }
        }
        Ok(())
    }
}

/// Releases the core until the earliest buffered frame is due or, if there is none, until a socket is ready.
/// Returns false if there is nothing to wait for.
fn block_until_ready(
    connections: &[CachePadded<Connection>],
    is_receiving: &[bool],
    timeout_ms: i32,
    policy: WaitPolicy,
) -> bool {
    let mut poll_set = PollSet::default();
    let links = connections.iter().zip(is_receiving);
    let due_ns =
        links.filter_map(|(connection, &is_receiving)| connection.register_wait(is_receiving, &mut poll_set)).min();
    // A buffered frame may precede further frames on its link. Blocking in `poll` would stop draining that link.
    match due_ns.map(|due_ns| due_ns.saturating_sub(get_monotonic_ns())) {
        Some(0) => {}
        Some(1..=TIMER_SLACK_NS) if policy == WaitPolicy::Sleep => std::hint::spin_loop(),
        Some(1..=TIMER_SLACK_NS) => std::thread::yield_now(),
        Some(delay_ns) => std::thread::sleep(Duration::from_nanos((delay_ns - TIMER_SLACK_NS).min(MAX_SLEEP_NS))),
        None if poll_set.is_empty() => return false,
        None => poll_set.wait_until_ready(timeout_ms),
    }
    true
}
