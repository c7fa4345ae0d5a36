//! The thread that loads the rank and then drives its compute threads, one epoch at a time.

use std::sync::{Arc, mpsc};
use std::time::Instant;

use anyhow::{Context, Result};
use caldera_collective::Communicator;
use caldera_engine::{EpochControl, EpochError, KvDisk, LoadError, Rank, RepairError, StandbyLoader};
use caldera_requests::LeaderScheduler;
use caldera_system::NodeSet;
use caldera_system::panic_guard::PanicGuard;
use tokio::sync::oneshot;

use crate::observer::Observer;
use crate::plan::NodePlan;

/// Standby copies load with one thread for this many compute threads.
const THREADS_PER_STANDBY_THREAD: usize = 16;

enum Job {
    RunEpoch(Box<EpochJob>),
    HandleDivergence(NodeSet),
    RepairMemory(oneshot::Sender<Result<(), RepairError>>),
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
    loaded: oneshot::Receiver<Result<(), LoadError>>,
}

impl RankThread {
    /// The rank runs no epoch before `kv_disk` has its value, which depends on the model's hash.
    pub fn spawn(
        plan: Arc<NodePlan>,
        observer: Arc<Observer>,
        kv_disk: oneshot::Receiver<std::io::Result<Option<KvDisk>>>,
    ) -> Result<Self> {
        let ((jobs, job_receiver), (loaded_sender, loaded)) = (mpsc::channel(), oneshot::channel());
        let standby_sender = spawn_standby_thread(Arc::clone(&plan), Arc::clone(&observer))?;
        let run = move || {
            let _guard = PanicGuard::new();
            let record_progress = |loaded_count, total_count| observer.set_load_progress(loaded_count, total_count);
            let add_kv_disk = |mut rank: Rank| {
                rank.set_kv_disk(kv_disk.blocking_recv().unwrap_or(Ok(None)).map_err(LoadError::KvDisk)?);
                Ok(rank)
            };
            match Rank::load(&plan.checkpoint, plan.rank_options.clone(), &record_progress).and_then(add_kv_disk) {
                Ok(mut rank) => {
                    // Loading reuses large blocks, which the default thresholds keep mapped.
                    caldera_system::fix_allocator_thresholds();
                    caldera_system::release_free_memory();
                    if let Some(cores) = &plan.settings.service_cores {
                        caldera_system::restrict_unpinned_threads(std::process::id(), cores);
                    }
                    observer.set_rank_monitor(rank.get_monitor());
                    let _ = loaded_sender.send(Ok(()));
                    let _ = standby_sender.send(rank.create_standby_loader());
                    job_receiver.into_iter().for_each(|job| {
                        match job {
                            Job::RunEpoch(job) => run_job(&mut rank, *job),
                            Job::HandleDivergence(ranks) => rank.handle_divergence(ranks),
                            Job::RepairMemory(result) => drop(result.send(rank.repair_memory(&plan.checkpoint))),
                        }
                        // Each epoch's link buffers take other addresses, so the heap's resident size would creep upwards.
                        caldera_system::release_free_memory();
                    });
                }
                Err(error) => drop(loaded_sender.send(Err(error))),
            }
        };
        std::thread::Builder::new().name("rank".to_owned()).spawn(run).context("cannot spawn the rank thread")?;
        Ok(Self { jobs, loaded })
    }

    pub async fn wait_until_loaded(&mut self) -> Result<()> {
        Ok((&mut self.loaded).await??)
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
fn spawn_standby_thread(plan: Arc<NodePlan>, observer: Arc<Observer>) -> Result<mpsc::Sender<Option<StandbyLoader>>> {
    let (sender, receiver) = mpsc::channel::<Option<StandbyLoader>>();
    let run = move || {
        let Ok(Some(loader)) = receiver.recv() else { return };
        caldera_system::lower_thread_priority();
        let (thread_count, start) =
            (plan.rank_options.pool.thread_count.div_ceil(THREADS_PER_STANDBY_THREAD), Instant::now());
        match loader.load_copies(&plan.checkpoint, thread_count) {
            Ok(()) => tracing::info!(load_ms = start.elapsed().as_millis(), "the standby copies are loaded"),
            Err(error) => {
                tracing::error!("this node does without standby copies: {error}");
                observer.set_standby_problem(error.to_string());
            }
        }
    };
    std::thread::Builder::new().name("standby".to_owned()).spawn(run).context("cannot spawn the standby thread")?;
    Ok(sender)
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
