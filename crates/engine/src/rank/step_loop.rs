//! The step loop of an epoch's leader, and that of a follower.

use std::convert::Infallible;
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use caldera_collective::Communicator;
use caldera_system::get_monotonic_ns;

use super::{EpochError, Rank, decode_message, encode_message};
use crate::api::SchedulerPort;
use crate::draft::DraftModel;
use crate::plan::LeaderMessage;
use crate::scheduler::{CostModels, Scheduler};

/// How often an idle leader checks whether the epoch has ended.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Rank {
    /// Executes steps until the epoch ends, and returns the cause. `port` is `Some` on the leader only.
    pub fn run_epoch(&mut self, communicator: &mut Communicator, mut port: Option<SchedulerPort>) -> EpochError {
        // Dropping `port` lets the caller close the links, so it outlives the notice of a divergence below.
        let Err(error) = match &mut port {
            Some(port) => {
                let core_count = self.partition.get_rank_count() * self.pool.get_thread_count();
                let mut cost_models =
                    self.cost_models.take().unwrap_or_else(|| CostModels::new(&self.shard.config, core_count));
                let result = self.run_leader(communicator, port, &mut cost_models);
                self.cost_models = Some(cost_models);
                result
            }
            None => self.run_follower(communicator),
        };
        self.monitor.set_in_step(false);
        self.draft_model.iter_mut().for_each(DraftModel::release_all_contexts);
        if let Some(statistics) = &mut self.monitor.lock_statistics().scheduler {
            statistics.sessions.clear();
            self.scheduler_totals = statistics.clone();
        }
        if matches!(error, EpochError::Diverged { .. }) {
            self.has_diverged = true;
            self.clear_disk();
            if self.is_leader() {
                // If this fails, the leader's own report discards the KV at the next formation.
                let _ = communicator.broadcast(&self.pool, &mut encode_message(&LeaderMessage::Diverged));
            }
        }
        error
    }

    fn run_follower(&mut self, communicator: &mut Communicator) -> Result<Infallible, EpochError> {
        self.monitor.lock_statistics().scheduler = None;
        let mut message = Vec::new();
        loop {
            communicator.broadcast(&self.pool, &mut message)?;
            match decode_message(&message, self.get_leader())? {
                LeaderMessage::Step(plan) => self.execute_plan(communicator, &plan)?,
                LeaderMessage::Diverged => return Err(EpochError::Diverged { rank: self.get_leader() }),
            };
        }
    }

    fn run_leader(
        &mut self,
        communicator: &mut Communicator,
        port: &mut SchedulerPort,
        cost_models: &mut CostModels,
    ) -> Result<Infallible, EpochError> {
        let group = self.group_shape.take().expect("join_epoch precedes run_epoch");
        let totals = self.scheduler_totals.clone();
        let (options, waiting_set) = (self.options.scheduler.clone(), port.waiting_set.clone());
        let mut scheduler = Scheduler::new(options, group, cost_models, waiting_set, totals, get_monotonic_ns());
        let link_monitor = communicator.get_monitor();
        loop {
            // Planning counts as part of a step, so that a hang in it is detected too.
            self.monitor.set_in_step(true);
            port.commands.try_iter().for_each(|command| scheduler.handle_command(command));
            let start_ns = get_monotonic_ns();
            let Some(plan) = scheduler.plan_step(start_ns) else {
                self.publish_state(&mut scheduler, port);
                self.monitor.set_in_step(false);
                match port.commands.recv_timeout(IDLE_POLL_INTERVAL) {
                    Ok(command) => scheduler.handle_command(command),
                    Err(RecvTimeoutError::Timeout) if !link_monitor.is_aborted() => {}
                    Err(_) => return Err(EpochError::Ended),
                }
                continue;
            };
            let message = LeaderMessage::Step(Box::new(plan));
            communicator.broadcast(&self.pool, &mut encode_message(&message))?;
            // Publishes the previous step's events during the latency of the broadcast.
            self.publish_state(&mut scheduler, port);
            let LeaderMessage::Step(plan) = message else { unreachable!("the message was built from a plan") };
            let outcome = self.execute_plan(communicator, &plan)?;
            scheduler.complete_step(outcome, start_ns, get_monotonic_ns());
        }
    }

    fn publish_state(&self, scheduler: &mut Scheduler, port: &mut SchedulerPort) {
        self.monitor.lock_statistics().scheduler = Some(scheduler.get_statistics());
        let events = scheduler.take_events();
        if !events.is_empty() {
            (port.on_events)(events);
        }
    }
}
