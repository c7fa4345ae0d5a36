//! A rank's life in one epoch: the exchange of page reports, then the step loop of the leader or of a follower.

use std::convert::Infallible;
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use caldera_collective::Communicator;
use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::get_monotonic_ns;
use serde::{Deserialize, Serialize};

use super::{EpochError, Rank, decode_message, encode_message};
use crate::api::{GroupLimits, SchedulerPort};
use crate::block_manager::{GroupDisks, GroupMemory, RecoveredPage, ReportedPage, merge_reports};
use crate::draft::DraftModel;
use crate::kv_disk::DiskInventory;
use crate::plan::LeaderMessage;
use crate::scheduler::{CostModels, GroupShape, ReplicaBalancer, Scheduler};

/// How often an idle leader checks whether the epoch has ended.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The KV that one step copies to a replaced rank. It bounds the gap of the streams that have already resumed.
const STEP_TRANSFER_BYTE_COUNT: usize = 96 << 20;
/// The ratio of KV bytes saved to weight bytes added from which one replica computes a sequence's whole attention.
const MIN_REPLICA_SAVING_RATIO: usize = 2;

#[derive(Serialize, Deserialize)]
struct RankReport {
    work_shares: Vec<usize>,
    page_count: usize,
    unused_start: usize,
    draft_context_count: usize,
    sealed_pages: Vec<ReportedPage>,
    disk: Option<DiskInventory>,
    has_diverged: bool,
}

#[derive(Serialize, Deserialize)]
struct EpochStart {
    limits: GroupLimits,
    recovered_pages: Vec<RecoveredPage>,
    has_diverged: bool,
}

impl Rank {
    /// Measures the links and tells the leader which KV pages survive. All ranks call it at the start of an epoch.
    pub fn join_epoch(&mut self, communicator: &mut Communicator) -> Result<GroupLimits, EpochError> {
        communicator.calibrate(&self.pool)?;
        let report = RankReport {
            work_shares: self.options.work_shares.clone(),
            page_count: self.page_table.get_page_count(),
            unused_start: self.page_table.find_unused_start(),
            draft_context_count: self.draft_model.as_ref().map_or(0, DraftModel::get_context_count),
            sealed_pages: self.page_table.list_sealed_pages(get_monotonic_ns()),
            disk: self.take_disk_inventory(),
            has_diverged: self.has_diverged,
        };
        communicator.gather(&self.pool, &encode_message(&report), &mut self.incoming)?;
        let mut message = if self.options.rank == 0 { encode_message(&self.plan_epoch()?) } else { Vec::new() };
        communicator.broadcast(&self.pool, &mut message)?;
        let start: EpochStart = decode_message(&message, 0)?;
        self.page_table.restore_pages(&start.recovered_pages, get_monotonic_ns());
        if start.has_diverged {
            self.clear_disk();
        }
        self.restore_disk_pages(&start.recovered_pages);
        self.has_diverged = false;
        Ok(start.limits)
    }

    fn plan_epoch(&mut self) -> Result<EpochStart, EpochError> {
        let reports = self.incoming.iter().enumerate().map(|(rank, message)| decode_message(message, rank));
        let reports = reports.collect::<Result<Vec<RankReport>, _>>()?;
        // With other work shares, a slice would be missing or counted twice, and no checksum would show it.
        let (config, expected) = (&self.shard.config, &self.options.work_shares);
        if let Some(rank) = reports.iter().position(|report| report.work_shares != *expected) {
            let (actual, expected) = (reports[rank].work_shares.clone(), expected.clone());
            return Err(EpochError::WorkShareMismatch { rank, actual, expected });
        }
        let page_count = reports.iter().map(|report| report.page_count).min().expect("a group has a rank");
        let has_diverged = reports.iter().any(|report| report.has_diverged);
        let limits = GroupLimits {
            context_length: config.context_length,
            vocabulary_size: config.vocabulary_size,
            kv_token_capacity: page_count * PAGE_TOKEN_COUNT,
            queue_limit: self.options.scheduler.queue_limit,
        };
        let kv_replicas: Vec<_> = (0..config.kv_head_count).map(|head| self.partition.get_kv_replicas(head)).collect();
        let kv_holders: Vec<_> = kv_replicas.iter().map(|ranks| ranks.clone().collect()).collect();
        let sealed_pages = reports.iter().map(|report| &report.sealed_pages[..]).enumerate();
        let recovered_pages =
            if has_diverged { Vec::new() } else { merge_reports(sealed_pages, &kv_holders, page_count) };

        let head_page_byte_count = self.shard.get_kv_shape().get_head_page_byte_count();
        // Q and the attention output of one query group, at about half a byte per weight.
        let group_weight_byte_count =
            config.layer_count * config.hidden_size * config.head_size * config.head_count / config.kv_head_count;
        let min_kv_token_count =
            MIN_REPLICA_SAVING_RATIO * group_weight_byte_count * PAGE_TOKEN_COUNT / head_page_byte_count;
        let replica_ranks = kv_replicas.into_iter().filter(|_| self.partition.get_replica_count().is_some());
        let replica_balancers =
            replica_ranks.map(|ranks| ReplicaBalancer::new(ranks, expected, min_kv_token_count)).collect();
        let max_transfer_count = (STEP_TRANSFER_BYTE_COUNT / head_page_byte_count).max(1);
        let unused_start = reports.iter().map(|report| report.unused_start).max().unwrap_or(0);
        let get_inventory = |(node, report): (_, &RankReport)| {
            report.disk.as_ref().map(|disk| (node, if has_diverged { DiskInventory::default() } else { disk.clone() }))
        };
        let inventories = reports.iter().enumerate().filter_map(get_inventory).collect();
        let disks = GroupDisks { inventories, kv_holders, head_page_byte_count };
        let memory = GroupMemory {
            page_count,
            unused_start,
            max_transfer_count,
            recovered_pages: recovered_pages.clone(),
            disks,
        };
        let draft_context_counts = reports.iter().map(|report| report.draft_context_count).collect();
        self.group_shape = Some(GroupShape {
            draft_context_counts,
            limits,
            layer_count: config.layer_count,
            memory,
            replica_balancers,
        });
        Ok(EpochStart { limits, recovered_pages, has_diverged })
    }

    /// Executes steps until the epoch ends, and returns the cause. `port` is `Some` on rank 0 only.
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
        }
        if matches!(error, EpochError::Diverged { .. }) {
            self.has_diverged = true;
            self.clear_disk();
            if self.options.rank == 0 {
                // If this fails, the leader's own report discards the KV at the next formation.
                let _ = communicator.broadcast(&self.pool, &mut encode_message(&LeaderMessage::Diverged));
            }
        }
        error
    }

    fn run_follower(&mut self, communicator: &mut Communicator) -> Result<Infallible, EpochError> {
        let mut message = Vec::new();
        loop {
            communicator.broadcast(&self.pool, &mut message)?;
            match decode_message(&message, 0)? {
                LeaderMessage::Step(plan) => self.execute_plan(communicator, &plan)?,
                LeaderMessage::Diverged => return Err(EpochError::Diverged { rank: 0 }),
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
        let totals = self.monitor.get_statistics().scheduler.unwrap_or_default();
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
            let message = LeaderMessage::Step(plan);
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
