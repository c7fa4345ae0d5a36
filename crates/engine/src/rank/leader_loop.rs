//! The step loop of an epoch's leader: it passes commands to the scheduler, and has its plans executed.

use std::convert::Infallible;
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use caldera_collective::Communicator;
use caldera_system::get_monotonic_ns;

use super::step_executor::StepExecutor;
use crate::api::SchedulerPort;
use crate::error::EpochError;
use crate::integrity::SCRUB_INTERVAL_NS;
use crate::monitor::{RankMonitor, SchedulerStatistics};
use crate::protocol::{DiskPlan, LeaderMessage, StepPlan};
use crate::scheduler::{CostModels, GroupShape, Scheduler, SchedulerOptions};

/// How often an idle leader checks whether the epoch has ended.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Replaces `IDLE_POLL_INTERVAL` once there was no step or command for `LONG_IDLE_NS`.
const LONG_IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const LONG_IDLE_NS: u64 = 1_000_000_000;
/// The leader pings the followers once it has received no frame for the mean time of a layer, or for this time.
const MIN_PING_DELAY_NS: u64 = 2_500_000;

/// It outlives the epochs, whether or not this rank leads them.
pub struct LeaderLoop {
    options: SchedulerOptions,
    cost_models: CostModels,
    /// Of the epochs that this rank has led.
    totals: SchedulerStatistics,
}

impl LeaderLoop {
    pub fn new(options: SchedulerOptions, cost_models: CostModels) -> Self {
        Self { options, cost_models, totals: SchedulerStatistics::default() }
    }

    pub fn get_options(&self) -> &SchedulerOptions {
        &self.options
    }

    /// Keeps the row counts.
    pub fn set_options(&mut self, options: SchedulerOptions) {
        let SchedulerOptions { max_prefill_row_count, max_step_row_count, .. } = self.options;
        self.options = SchedulerOptions { max_prefill_row_count, max_step_row_count, ..options };
    }

    /// Executes steps until the epoch ends, and returns the cause.
    pub fn lead_epoch(
        &mut self,
        executor: &mut StepExecutor,
        communicator: &mut Communicator,
        group: GroupShape,
        port: &mut SchedulerPort,
    ) -> EpochError {
        let Err(error) = self.run_steps(executor, communicator, group, port);
        if let Some(statistics) = &mut executor.get_context().monitor.lock_statistics().scheduler {
            statistics.sessions.clear();
            self.totals = statistics.clone();
        }
        error
    }

    fn run_steps(
        &mut self,
        executor: &mut StepExecutor,
        communicator: &mut Communicator,
        group: GroupShape,
        port: &mut SchedulerPort,
    ) -> Result<Infallible, EpochError> {
        let (monitor, layer_count) = (executor.get_context().monitor.clone(), group.layer_count);
        let (totals, cost_models) = (self.totals.clone(), &mut self.cost_models);
        let (options, waiting_set) = (self.options.clone(), port.waiting_set.clone());
        let mut scheduler = Scheduler::new(options, group, cost_models, waiting_set, totals, get_monotonic_ns());
        let (link_monitor, control) = (communicator.get_monitor(), executor.get_control().cloned());
        let (mut layer_ns, mut last_active_ns) = (0, get_monotonic_ns());
        let mut last_scrub_ns = last_active_ns;
        loop {
            // Planning counts as part of a step, so that a hang in it is detected too.
            monitor.set_in_step(true);
            let now_ns = get_monotonic_ns();
            if now_ns - last_scrub_ns >= SCRUB_INTERVAL_NS {
                let is_idle = last_active_ns <= std::mem::replace(&mut last_scrub_ns, now_ns);
                executor.broadcast_message(communicator, &LeaderMessage::Scrub { is_idle })?;
                executor.scrub_memory(is_idle)?;
            }
            scheduler.handle_commands(port.commands.try_iter());
            let start_ns = get_monotonic_ns();
            if let Some((node, status)) = control.as_ref().and_then(|control| control.get_status()) {
                scheduler.record_excluded_status(node, status, start_ns);
            }
            let Some(plan) = scheduler.plan_step(start_ns) else {
                communicator.flush_links()?;
                publish_state(&monitor, &mut scheduler, port);
                monitor.set_in_step(false);
                let is_long_idle = start_ns - last_active_ns >= LONG_IDLE_NS;
                let poll_interval = if is_long_idle { LONG_IDLE_POLL_INTERVAL } else { IDLE_POLL_INTERVAL };
                match port.commands.recv_timeout(poll_interval) {
                    Ok(command) => {
                        last_active_ns = get_monotonic_ns();
                        scheduler.handle_command(command);
                    }
                    Err(RecvTimeoutError::Timeout) if !link_monitor.is_aborted() => {}
                    Err(_) => return Err(EpochError::Ended),
                }
                continue;
            };
            last_active_ns = start_ns;
            let plan = executor.broadcast_plan(communicator, plan)?;
            // Publishes the previous step's events during the latency of the broadcast.
            publish_state(&monitor, &mut scheduler, port);
            if let Some(control) = &control {
                control.begin_watch(plan.step_id, scheduler.list_abandonment_nodes(), MIN_PING_DELAY_NS.max(layer_ns));
            }
            let outcome = executor.attempt_plan(communicator, &plan)?;
            let (silent_node, end_ns) = (control.as_ref().and_then(|control| control.end_watch()), get_monotonic_ns());
            if let Some(outcome) = outcome {
                if plan.chunk_stages.is_none() && !plan.segments.is_empty() {
                    // A step that has waited for a pause must not delay the detection of the next one.
                    let forward_ns = end_ns - start_ns - outcome.transfers.duration_ns;
                    layer_ns = (2 * layer_ns.max(MIN_PING_DELAY_NS)).min(forward_ns / layer_count as u64);
                }
                scheduler.complete_step(outcome, start_ns, end_ns);
            } else {
                let silent_node = silent_node.expect("the leader abandons only the step that it watches");
                scheduler.abandon_step(silent_node, end_ns);
                communicator.set_excluded_rank(Some(silent_node))?;
                let disk = DiskPlan { operations: plan.disk.operations, ..DiskPlan::default() };
                let (transfers, optional_transfers, segments) = Default::default();
                let operations = StepPlan { disk, transfers, optional_transfers, segments, task_ns: None, ..plan };
                executor.broadcast_message(communicator, &LeaderMessage::Abandoned(Box::new(operations)))?;
            }
        }
    }
}

fn publish_state(monitor: &RankMonitor, scheduler: &mut Scheduler, port: &mut SchedulerPort) {
    monitor.lock_statistics().scheduler = Some(scheduler.get_statistics());
    let events = scheduler.take_events();
    if !events.is_empty() {
        (port.on_events)(events);
    }
}
