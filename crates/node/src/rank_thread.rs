//! The thread that loads the rank and then drives its compute threads, one epoch at a time.

use std::sync::{Arc, mpsc};
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use caldera_collective::Communicator;
use caldera_engine::{
    EpochControl, EpochError, KvDisk, LoadError, Rank, RankMonitor, RepairError, RetiredRank, StandbyLoader,
};
use caldera_requests::LeaderScheduler;
use caldera_system::panic_guard::PanicGuard;
use caldera_system::{NodeSet, restrict_service_threads};
use tokio::sync::{oneshot, watch};

use crate::plan::NodePlan;

/// Weights that load while the node serves do so with one thread for this many compute threads.
const THREADS_PER_STANDBY_THREAD: usize = 16;

enum Job {
    RunEpoch(Box<EpochJob>),
    HandleDivergence(NodeSet),
    RepairMemory(oneshot::Sender<Result<(), RepairError>>),
    Call(Box<dyn FnOnce(&mut Rank) + Send>),
    Retire(mpsc::Sender<RetiredRank>),
}

/// How far a rank has loaded.
#[derive(Clone, Default)]
pub struct RankState {
    pub load_progress: f64,
    pub monitor: Option<Arc<RankMonitor>>,
    load_error: Option<String>,
    /// Also `Ok` for a rank without standby copies.
    pub standby_result: Option<Result<(), String>>,
}

struct EpochJob {
    communicator: Communicator,
    control: Arc<EpochControl>,
    is_leader: bool,
    joined: oneshot::Sender<Option<LeaderScheduler>>,
    ended: oneshot::Sender<EpochError>,
}

/// The thread ends when this is dropped and its epoch has ended.
pub struct RankThread {
    jobs: mpsc::Sender<Job>,
    state: watch::Receiver<RankState>,
}

impl RankThread {
    /// The rank runs no epoch before `kv_disk` has its value, which depends on the model's hash.
    pub fn spawn(plan: Arc<NodePlan>, kv_disk: oneshot::Receiver<std::io::Result<Option<KvDisk>>>) -> Result<Self> {
        let service_cores = plan.settings.service_cores.clone();
        Self::spawn_with_threads(plan.rank_options.pool.thread_count, plan, kv_disk, service_cores)
    }

    /// Returns an argument for `replace_rank`. It moves no service thread, because its change may be abandoned.
    pub fn spawn_successor(plan: Arc<NodePlan>, is_in_background: bool) -> Result<Self> {
        let divisor = if is_in_background { THREADS_PER_STANDBY_THREAD } else { 1 };
        let (_, kv_disk) = oneshot::channel();
        Self::spawn_with_threads(plan.rank_options.pool.thread_count.div_ceil(divisor), plan, kv_disk, None)
    }

    fn spawn_with_threads(
        load_thread_count: usize,
        plan: Arc<NodePlan>,
        kv_disk: oneshot::Receiver<std::io::Result<Option<KvDisk>>>,
        service_cores: Option<Vec<usize>>,
    ) -> Result<Self> {
        let ((jobs, job_receiver), (state_sender, state)) = (mpsc::channel(), watch::channel(RankState::default()));
        let standby_sender = spawn_standby_thread(Arc::clone(&plan), state_sender.clone())?;
        let run = move || {
            let _guard = PanicGuard::new();
            let record_progress = |loaded_count: u64, total_count: u64| {
                state_sender.send_modify(|state| state.load_progress = loaded_count as f64 / total_count.max(1) as f64);
            };
            let add_kv_disk = |mut rank: Rank| {
                rank.set_kv_disk(kv_disk.blocking_recv().unwrap_or(Ok(None)).map_err(LoadError::KvDisk)?);
                Ok(rank)
            };
            let result = Rank::load_with_threads(
                &plan.checkpoint,
                plan.rank_options.clone(),
                load_thread_count,
                &record_progress,
            );
            match result.and_then(add_kv_disk) {
                // The change that needed this rank has been abandoned.
                Ok(_) if state_sender.is_closed() => {}
                Ok(rank) => {
                    // Loading reuses large blocks, which the default thresholds keep mapped.
                    caldera_system::fix_allocator_thresholds();
                    caldera_system::release_free_memory();
                    service_cores.into_iter().for_each(|cores| restrict_service_threads(&cores));
                    state_sender.send_modify(|state| state.monitor = Some(rank.get_monitor()));
                    let _ = standby_sender.send(rank.create_standby_loader());
                    run_jobs(rank, &plan, job_receiver);
                }
                Err(error) => {
                    state_sender.send_modify(|state| state.load_error = Some(format!("{:#}", anyhow!(error))))
                }
            }
            caldera_system::release_free_memory();
        };
        std::thread::Builder::new().name("rank".to_owned()).spawn(run).context("cannot spawn the rank thread")?;
        Ok(Self { jobs, state })
    }

    pub fn get_state(&self) -> watch::Receiver<RankState> {
        self.state.clone()
    }

    pub async fn wait_until_loaded(&mut self) -> Result<()> {
        let state = self.state.wait_for(|state| state.monitor.is_some() || state.load_error.is_some()).await?;
        state.load_error.clone().map_or(Ok(()), |message| Err(anyhow!(message)))
    }

    pub async fn wait_for_standby_copies(&mut self) -> Result<()> {
        self.wait_until_loaded().await?;
        let state = self.state.wait_for(|state| state.standby_result.is_some()).await?;
        state
            .standby_result
            .clone()
            .unwrap_or(Ok(()))
            .map_err(|message| anyhow!("cannot load the standby copies: {message}"))
    }

    /// Ends this thread, and passes its KV to `successor` once that has loaded. See `Rank::inherit_kv`.
    pub fn replace_rank(&mut self, successor: Self, may_keep_page_count: bool) {
        let (sender, receiver) = mpsc::channel();
        let _ = std::mem::replace(self, successor).jobs.send(Job::Retire(sender));
        drop(self.call_rank(move |rank| {
            let has_kept_memory = receiver.recv().is_ok_and(|previous| rank.inherit_kv(previous, may_keep_page_count));
            tracing::info!(has_kept_memory, "the new rank has taken over the KV");
        }));
    }

    /// Runs `function` after the earlier jobs, and returns the receiver of its result.
    pub fn call_rank<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Rank) -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.jobs.send(Job::Call(Box::new(|rank| drop(sender.send(function(rank))))));
        receiver
    }

    /// Returns two receivers: of the leader's scheduler (`None` on followers) once the ranks have joined, and of the
    /// error that ends the epoch.
    pub fn start_epoch(
        &self,
        communicator: Communicator,
        control: Arc<EpochControl>,
        is_leader: bool,
    ) -> (oneshot::Receiver<Option<LeaderScheduler>>, oneshot::Receiver<EpochError>) {
        let ((joined, joined_receiver), (ended, ended_receiver)) = (oneshot::channel(), oneshot::channel());
        // The thread outlives `self.jobs`.
        let _ = self.jobs.send(Job::RunEpoch(Box::new(EpochJob { communicator, control, is_leader, joined, ended })));
        (joined_receiver, ended_receiver)
    }

    /// Takes effect before any epoch that starts later.
    pub fn handle_divergence(&self, diverged_ranks: NodeSet) {
        let _ = self.jobs.send(Job::HandleDivergence(diverged_ranks));
        // If the repair fails, the rank refuses the next epoch, and the repair after that one fails too.
        drop(self.repair_memory());
    }

    /// Returns the receiver of the result of `Rank::repair_memory`.
    pub fn repair_memory(&self) -> oneshot::Receiver<Result<(), RepairError>> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.jobs.send(Job::RepairMemory(sender));
        receiver
    }
}

/// Returns the sender of the rank's loader. The rank's own thread cannot spawn this one, which would inherit its core.
fn spawn_standby_thread(
    plan: Arc<NodePlan>,
    state: watch::Sender<RankState>,
) -> Result<mpsc::Sender<Option<StandbyLoader>>> {
    let (sender, receiver) = mpsc::channel::<Option<StandbyLoader>>();
    let run = move || {
        let set_result = |result| state.send_modify(|state| state.standby_result = Some(result));
        let Ok(Some(loader)) = receiver.recv() else { return set_result(Ok(())) };
        caldera_system::lower_thread_priority();
        caldera_system::CpuTopology::detect().interleave_memory(&plan.rank_options.pool.cores);
        let (thread_count, start) =
            (plan.rank_options.pool.thread_count.div_ceil(THREADS_PER_STANDBY_THREAD), Instant::now());
        let result = loader.load_copies(&plan.checkpoint, thread_count).map_err(|error| error.to_string());
        match &result {
            Ok(()) => tracing::info!(load_ms = start.elapsed().as_millis(), "the standby copies are loaded"),
            Err(error) => tracing::error!("this node does without standby copies: {error}"),
        }
        set_result(result);
    };
    std::thread::Builder::new().name("standby".to_owned()).spawn(run).context("cannot spawn the standby thread")?;
    Ok(sender)
}

fn run_jobs(mut rank: Rank, plan: &NodePlan, jobs: mpsc::Receiver<Job>) {
    for job in jobs {
        match job {
            Job::RunEpoch(job) => run_job(&mut rank, *job),
            Job::HandleDivergence(ranks) => rank.handle_divergence(ranks),
            Job::RepairMemory(result) => drop(result.send(rank.repair_memory(&plan.checkpoint))),
            Job::Call(function) => function(&mut rank),
            Job::Retire(successor) => return rank.retire_rank(|retired| drop(successor.send(retired))),
        }
        // Each epoch's link buffers take other addresses, so the heap's resident size would creep upwards.
        caldera_system::release_free_memory();
    }
}

/// The receivers are closed only during shutdown, which also aborts `communicator`.
fn run_job(rank: &mut Rank, EpochJob { mut communicator, control, is_leader, joined, ended }: EpochJob) {
    rank.set_control(control);
    let error = match rank.join_epoch(&mut communicator) {
        Ok(limits) => {
            let (scheduler, mut port) = is_leader.then(|| LeaderScheduler::create(limits)).unzip();
            port.iter_mut().for_each(|port| rank.report_recovered_cache(port));
            let _ = joined.send(scheduler);
            rank.run_epoch(&mut communicator, port)
        }
        Err(error) => error,
    };
    let _ = ended.send(error);
}
