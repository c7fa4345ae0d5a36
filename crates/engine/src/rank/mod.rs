//! One rank: its slices of the model, its KV and its compute threads. It outlives epochs.
//!
//! `LeaderLoop` or `follow_leader` passes each plan to the `StepExecutor`, which orders the work of the `KvStore`, the
//! `ModelRunner` and the `RowSampler`. Each of those owns its state and its message buffers.

mod benchmark;
mod epoch;
mod follower_loop;
mod leader_loop;
mod local_erasure;
mod model_runner;
mod outcome;
mod row_sampler;
mod run_delay;
mod standby;
mod step_executor;
mod succession;
mod thread_probe;
mod tile_runner;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use caldera_checkpoint::Checkpoint;
use caldera_collective::{Communicator, LinkModel};
use caldera_kernels::{Kernels, KvCache, StateCache};
use caldera_model::{
    LoadOptions, MirrorPairing, Mirroring, ModelError, Numerics, Partition, RankWeights, StandbyWeights,
};
use caldera_system::{NodeSet, PoolOptions, ThreadPool, get_monotonic_ns, inject_thread_stalls};

pub use self::benchmark::{
    BenchmarkError, LayerBenchmark, LayerBenchmarkOptions, LayerSample, StepBenchmark, StepSeries, StepShape,
};
use self::epoch::{EpochPlanner, Reports, compute_limits};
use self::follower_loop::follow_leader;
use self::leader_loop::LeaderLoop;
use self::model_runner::ModelRunner;
pub use self::standby::StandbyLoader;
use self::standby::is_standby_loaded;
use self::step_executor::StepExecutor;
pub use self::succession::RetiredRank;
use self::tile_runner::TileRunner;
use crate::api::{GenerationEvent, GroupLimits, SchedulerPort};
use crate::context::{EpochGroup, RankContext};
use crate::control::EpochControl;
use crate::draft::{DraftModel, DraftModelOptions};
use crate::error::{EpochError, LoadError};
use crate::integrity::{ErrorHistory, ErrorLocation, REPEAT_WINDOW, RepairError};
use crate::kv_disk::KvDisk;
use crate::kv_store::KvStore;
use crate::monitor::RankMonitor;
use crate::protocol::{
    EpochStart, LeaderMessage, MAX_STEP_ROW_COUNT, RankReport, StepPlan, decode_message, encode_message,
};
use crate::scheduler::{ChoiceHistory, CostModels, GroupShape, SchedulerOptions};
use crate::shard::load_shard;

/// An epoch that starts this soon after the last one keeps its link model. A calibration adds little to a longer outage.
const CALIBRATION_LIFETIME_NS: u64 = 2_000_000_000;

#[derive(Clone, Debug)]
pub struct RankOptions {
    pub rank: usize,
    /// The relative speed of each rank. Equal on all ranks.
    pub work_shares: Vec<usize>,
    /// The rank also stores the query heads and the KV of its replicas, and has a `StandbyLoader`.
    pub has_standby_copies: bool,
    /// See `Partition::with_max_absent_count`.
    pub max_missing_count: usize,
    /// See `Partition::with_mirrors`. Only this rank's entry in its nodes matters.
    pub mirroring: Option<Mirroring>,
    pub kernels: Kernels,
    pub pool: PoolOptions,
    /// See `inject_thread_stalls`. It is 0 except in benchmarks.
    pub thread_stall_share: f64,
    pub numerics: Numerics,
    /// The KV cache never exceeds it.
    pub kv_memory_byte_count: usize,
    /// Where the packed weights are kept between runs.
    pub cache_directory: Option<PathBuf>,
    /// Used while the rank leads.
    pub scheduler: SchedulerOptions,
    pub draft_model: Option<DraftModelOptions>,
}

pub struct Rank {
    executor: StepExecutor,
    leader_loop: LeaderLoop,
    cache_directory: Option<PathBuf>,
    work_shares: Vec<usize>,
    /// The link model of the last epoch, and the time of that epoch's end.
    calibration: Option<(LinkModel, u64)>,
    /// What `join_epoch` hands to `run_epoch` on the leader.
    group_shape: Option<GroupShape>,
    choice_history: ChoiceHistory,
    error_history: ErrorHistory,
    fault: Option<RepairError>,
    /// `Some` from the first notice of a divergence until the next epoch: whether this rank still needs a repair for it.
    is_divergence_unrepaired: Option<bool>,
    has_sum_mismatch: bool,
    /// The end of the `REPEAT_WINDOW` after the group's last checksum mismatch, in which frames have digests.
    digest_deadline_ns: Option<u64>,
}

fn load_draft_model(options: &RankOptions, vocabulary_size: usize) -> Result<Option<DraftModel>, LoadError> {
    let Some(draft) = &options.draft_model else { return Ok(None) };
    match DraftModel::load(draft, options.kernels, vocabulary_size, options.pool.thread_count) {
        // No setting requires the MTP layer, so the model runs without it.
        Err(error) if draft.is_prediction_layer() => {
            tracing::warn!("the MTP layer is not used: {error}");
            Ok(None)
        }
        result => result.map(Some),
    }
}

impl Rank {
    /// `progress` receives the loaded and the total byte count. The calling thread is pinned as thread 0 of the pool.
    pub fn load(
        checkpoint: &Checkpoint,
        options: RankOptions,
        progress: &(dyn Fn(u64, u64) + Sync),
    ) -> Result<Self, LoadError> {
        let load_thread_count = options.pool.thread_count;
        Self::load_with_threads(checkpoint, options, load_thread_count, progress)
    }

    /// Like `load`, but packs the weights with `load_thread_count` threads.
    pub fn load_with_threads(
        checkpoint: &Checkpoint,
        mut options: RankOptions,
        load_thread_count: usize,
        progress: &(dyn Fn(u64, u64) + Sync),
    ) -> Result<Self, LoadError> {
        // Larger chunks only spread the reads of experts over more rows, so a dense model saves their buffers.
        if checkpoint.get_config().experts.is_none() {
            let row_count = &mut options.scheduler.max_prefill_row_count;
            *row_count = MAX_STEP_ROW_COUNT.min(*row_count);
        }
        caldera_system::CpuTopology::detect().interleave_memory(&options.pool.cores);
        let (thread_count, byte_count) = (options.pool.thread_count, options.kv_memory_byte_count);
        let standby_nodes = options.has_standby_copies.then_some(options.rank).into_iter().collect();
        let partition = Partition::with_mirrors(
            checkpoint.get_config(),
            &options.work_shares,
            standby_nodes,
            options.max_missing_count,
            options.mirroring,
        )?;
        if !options.has_standby_copies {
            options.cache_directory.as_deref().into_iter().for_each(StandbyWeights::remove_cache);
        }
        let load_options =
            LoadOptions { cache_directory: options.cache_directory.clone(), thread_count: load_thread_count, progress };
        let shard =
            load_shard(checkpoint, &partition, options.rank, (options.kernels, options.numerics), load_options)?;
        let draft_model = load_draft_model(&options, shard.config.vocabulary_size)?;
        let tile_runner = TileRunner::load(checkpoint, options.kernels, load_thread_count).map_err(ModelError::from)?;

        let pool = ThreadPool::new(&options.pool);
        let monitor = Arc::new(RankMonitor::new(&pool));
        pool.pin_driver_thread();
        inject_thread_stalls(&pool, options.thread_stall_share).map_err(LoadError::ThreadStalls)?;
        let mut kv_store = KvStore::new(&shard, byte_count, &pool)?;
        {
            let mut statistics = monitor.lock_statistics();
            statistics.weight_byte_count = shard.weights.get_byte_count();
            statistics.kv_page_byte_count = shard.get_kv_shape().get_page_byte_count();
            statistics.kv_page_count = kv_store.get_page_count();
            statistics.standby.byte_count = StandbyWeights::predict_byte_count(checkpoint, &shard.share);
        }
        let rank_count = partition.get_rank_count();
        let cost_models = CostModels::new(&shard.config, &shard.work, rank_count * thread_count);
        let mut runner = ModelRunner::new(shard, draft_model);
        runner.allocate_buffers(&pool, kv_store.begin_segments(&pool, &StepPlan::default()), &options.scheduler);
        let (members, max_step_row_count) = (NodeSet::from_count(rank_count), options.scheduler.max_step_row_count);
        let group = EpochGroup::new(runner.get_shard(), members, partition, max_step_row_count);
        Ok(Self {
            executor: StepExecutor::new(RankContext { pool, monitor, group }, runner, kv_store, tile_runner),
            leader_loop: LeaderLoop::new(options.scheduler, cost_models),
            cache_directory: options.cache_directory,
            work_shares: options.work_shares,
            calibration: None,
            group_shape: None,
            choice_history: ChoiceHistory::default(),
            error_history: ErrorHistory::default(),
            fault: None,
            is_divergence_unrepaired: None,
            has_sum_mismatch: false,
            digest_deadline_ns: None,
        })
    }

    pub fn get_monitor(&self) -> Arc<RankMonitor> {
        Arc::clone(&self.executor.get_context().monitor)
    }

    /// Returns `None` if the rank has no standby copies, or has loaded them.
    pub fn create_standby_loader(&self) -> Option<StandbyLoader> {
        let shard = self.executor.get_runner().get_shard();
        (shard.share.has_standby_copies && !is_standby_loaded(shard))
            .then(|| StandbyLoader::new(shard, self.get_monitor(), self.cache_directory.clone()))
    }

    /// Call it between epochs.
    pub fn set_kv_disk(&mut self, disk: Option<KvDisk>) {
        self.executor.get_kv_store_mut().set_disk(disk);
    }

    /// Erases this rank's KV on disk, and makes all members of its next epoch discard theirs. If this rank is one of
    /// `diverged_ranks`, `repair_memory` reloads its replicated weights.
    pub fn handle_divergence(&mut self, diverged_ranks: NodeSet) {
        self.executor.get_kv_store_mut().discard_all_pages();
        self.is_divergence_unrepaired.get_or_insert(diverged_ranks.contains(self.executor.get_context().group.rank));
    }

    pub fn get_weights(&self) -> &RankWeights {
        &self.executor.get_runner().get_shard().weights
    }

    pub fn get_kv_cache(&self) -> &KvCache {
        self.executor.get_kv_store().get_states().get_kv_cache()
    }

    pub fn get_state_cache(&self) -> Option<&StateCache> {
        self.executor.get_kv_store().get_states().get_state_cache()
    }

    /// Call it before each `join_epoch`, with the checkpoint of `load`. It does nothing unless there was a memory error.
    /// After a failure, the rank joins no further epoch.
    pub fn repair_memory(&mut self, checkpoint: &Checkpoint) -> Result<(), RepairError> {
        self.fault.clone().map_or(Ok(()), Err)?;
        let has_diverged = self.is_divergence_unrepaired.as_mut().is_some_and(std::mem::take);
        if !has_diverged && self.executor.check_integrity().is_ok() {
            return Ok(());
        }
        let (monitor, start) = (self.get_monitor(), Duration::from_nanos(get_monotonic_ns()));
        let repair = self.executor.repair_memory(checkpoint, self.leader_loop.get_options(), has_diverged);
        let found_locations = repair.as_deref().ok().filter(|locations| !locations.is_empty());
        let locations = found_locations.unwrap_or(&[ErrorLocation::Unknown]).to_vec();
        self.fault =
            repair.map_err(RepairError::from).and_then(|_| self.error_history.record_repair(&locations, start)).err();
        let (location, repair_ms) =
            (locations[0].to_string(), (Duration::from_nanos(get_monotonic_ns()) - start).as_millis());
        match &self.fault {
            None => tracing::warn!(location, location_count = locations.len(), repair_ms, "repaired a memory error"),
            Some(fault) => tracing::error!("this node computes no more until it restarts: {fault}"),
        }
        let statistics = &mut monitor.lock_statistics().memory;
        statistics.record_error(location);
        statistics.fault = self.fault.as_ref().map(RepairError::to_string);
        self.fault.clone().map_or(Ok(()), Err)
    }

    /// Lets the next epoch do without a node that stalls or goes silent. All members call it before `join_epoch`, or none.
    pub fn set_control(&mut self, control: Arc<EpochControl>) {
        self.executor.set_control(control);
    }

    /// Measures the links and tells the leader which KV pages survive. All members of the communicator's topology call
    /// it at the start of an epoch. They lack at most `RankShare::max_absent_count` ranks.
    pub fn join_epoch(&mut self, communicator: &mut Communicator) -> Result<GroupLimits, EpochError> {
        self.fault.clone().map_or(Ok(()), Err)?;
        let (members, leader) = (communicator.get_topology().get_members(), communicator.get_topology().get_leader());
        let calibration = self.calibration.filter(|(_, end_ns)| get_monotonic_ns() - end_ns < CALIBRATION_LIFETIME_NS);
        communicator.recalibrate(&self.executor.get_context().pool, calibration.map(|(link_model, _)| link_model))?;

        // The members learn of a mismatch only from these messages.
        communicator.set_digest_deadline(Some(u64::MAX));
        let report = encode_message(&self.take_report());
        let (context, shard) = (self.executor.get_context(), self.executor.get_runner().get_shard());
        let (rank, mut reports) = (context.group.rank, vec![Vec::new(); self.work_shares.len()]);
        communicator.gather(&context.pool, &report, &mut reports)?;
        let mut message = Vec::new();
        if rank == leader {
            let reports = Reports::decode_messages(&reports, members, &self.work_shares, &shard.share)?;
            let planner = EpochPlanner {
                shard,
                partition: &self.create_partition(reports.list_standby_nodes()),
                communicator,
                queue_limit: self.leader_loop.get_options().queue_limit,
                choice_policy: self.leader_loop.get_options().choice_policy,
                choice_history: &self.choice_history,
                has_control: self.executor.get_control().is_some(),
            };
            let (start, group_shape) = planner.plan_epoch(&reports);
            (message, self.group_shape) = (encode_message(&start), Some(group_shape));
        }
        communicator.broadcast(&context.pool, &mut message)?;

        let start: EpochStart = decode_message(&message, leader)?;
        let limits = compute_limits(shard, start.page_count, start.queue_limit);
        let partition = self.create_partition(start.standby_nodes);
        self.executor
            .begin_epoch(EpochGroup { leader, ..EpochGroup::new(shard, members, partition, start.max_step_row_count) });
        self.executor.get_kv_store_mut().begin_epoch(&start);
        if start.has_sum_mismatch {
            self.executor.record_sum_mismatch();
            self.digest_deadline_ns = Some(get_monotonic_ns() + REPEAT_WINDOW.as_nanos() as u64);
        }
        communicator.set_digest_deadline(self.digest_deadline_ns);
        (self.is_divergence_unrepaired, self.has_sum_mismatch) = (None, false);
        Ok(limits)
    }

    fn take_report(&mut self) -> RankReport {
        let kv = self.executor.get_kv_store_mut().take_inventory();
        let runner = self.executor.get_runner();
        RankReport {
            work_shares: self.work_shares.clone(),
            max_absent_count: runner.get_shard().share.max_absent_count,
            has_standby_copies: runner.get_shard().share.has_standby_copies,
            pairing: runner.get_shard().share.pairing,
            has_mirror_copies: runner.get_shard().share.has_mirror_copies,
            is_standby_loaded: is_standby_loaded(runner.get_shard()),
            max_step_row_count: self.leader_loop.get_options().max_step_row_count,
            draft_context_count: runner.get_draft_context_count(),
            has_prediction_layer: runner.has_prediction_layer(),
            has_sum_mismatch: self.has_sum_mismatch,
            kv,
        }
    }

    fn create_partition(&self, standby_nodes: NodeSet) -> Partition {
        let shard = self.executor.get_runner().get_shard();
        let pairing = shard.share.pairing;
        let partition = Partition::with_mirrors(
            &shard.config,
            &self.work_shares,
            standby_nodes,
            shard.share.max_absent_count,
            // The default pairing is also that of ranks that cannot form subgroups.
            (pairing != MirrorPairing::default()).then_some(Mirroring { pairing, nodes: NodeSet::EMPTY }),
        );
        partition.expect("the rank was loaded with these work shares")
    }

    /// Sends `GenerationEvent::CacheRecovered`. The leader calls it after `join_epoch`, and before the coordinator gets
    /// its `SchedulerHandle`. A later event could let a new request share the pages of a deleted one before their purge.
    pub fn report_recovered_cache(&self, port: &mut SchedulerPort) {
        let group = self.group_shape.as_ref().expect("join_epoch precedes report_recovered_cache");
        (port.on_events)(vec![GenerationEvent::CacheRecovered { request_tags: group.memory.list_request_tags() }]);
    }

    /// Executes steps until the epoch ends, and returns the cause. `port` is `Some` on the leader only.
    pub fn run_epoch(&mut self, communicator: &mut Communicator, mut port: Option<SchedulerPort>) -> EpochError {
        // Dropping `port` lets the caller close the links, so it outlives the notice of a divergence below.
        let Err(error) = match &mut port {
            Some(port) => {
                let group = self.group_shape.take().expect("join_epoch precedes run_epoch");
                Err(self.leader_loop.lead_epoch(&mut self.executor, communicator, group, port))
            }
            None => follow_leader(&mut self.executor, communicator),
        };
        self.executor.end_epoch();
        self.calibration = Some((communicator.get_link_model(), get_monotonic_ns()));
        self.has_sum_mismatch = error.is_unlocated_damage();
        if matches!(error, EpochError::DamagedMemory) {
            self.error_history.record_failed_step(self.get_monitor().lock_statistics().step_count);
        }
        if let EpochError::Diverged { ranks } = error {
            self.handle_divergence(ranks);
            if port.is_some() {
                // If this fails, the leader's own report discards the KV at the next formation.
                let _ = self.executor.broadcast_message(communicator, &LeaderMessage::Diverged { ranks });
            }
        }
        error
    }
}
