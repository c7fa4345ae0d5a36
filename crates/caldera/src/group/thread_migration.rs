//! Moves the nodes' pinned threads while the group computes, so that each rank stays on cores that share a cache.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use caldera_system::{CoreProbe, SystemThread, restrict_unpinned_threads};

use super::core_assignment::improve_assignment;

/// The host moves idle cores, so the first measurement follows soon after the group starts to compute.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A measurement delays a step, so the interval grows by one `POLL_INTERVAL` after this many that changed nothing.
const STABLE_COUNT_PER_INTERVAL: u32 = 8;
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Threads move only if each has just run for this share of a sample. A busy loop on its core would leave it half.
const MIN_RUN_SHARE: f64 = 0.7;
const RUN_SAMPLE_DURATION: Duration = Duration::from_millis(30);

/// A model with more weights per layer and thread is bound by memory bandwidth, which each L3 cache limits. It is slower
/// if a rank depends on one cache (journal/core-placement.md).
const MAX_LAYER_BYTE_COUNT_PER_THREAD: u64 = 4 << 20;
/// The probe's time and memory grow with the square of the core count.
const MAX_CORE_COUNT: usize = 128;

/// The cores that the nodes take when they start.
#[derive(Clone)]
pub struct InitialCores {
    pub rank_cores: Vec<Vec<usize>>,
    /// The cores of all unpinned threads. Empty if those are not restricted.
    pub service_cores: Vec<usize>,
}

impl InitialCores {
    pub fn should_migrate_threads(&self, layer_byte_count: u64) -> bool {
        let (rank_count, thread_count) = (self.rank_cores.len(), self.rank_cores.concat().len());
        (2..thread_count).contains(&rank_count)
            && thread_count + self.service_cores.len() <= MAX_CORE_COUNT
            && layer_byte_count <= MAX_LAYER_BYTE_COUNT_PER_THREAD * thread_count as u64
    }
}

/// A rank, and the ID of its new process or `None` after its exit.
pub type ProcessEvent = (usize, Option<u32>);

struct ThreadMigrator {
    cores: Vec<usize>,
    /// The rank of each of `cores`, or `None` for a service core.
    initial_ranks: Vec<Option<usize>>,
    core_ranks: Vec<Option<usize>>,
    process_ids: Vec<Option<u32>>,
}

/// Starts a thread that runs until the returned sender is dropped.
pub fn start_thread_migration(initial_cores: &InitialCores) -> Result<Sender<ProcessEvent>> {
    let migrator = ThreadMigrator::new(initial_cores);
    let probe = CoreProbe::new(&migrator.cores).context("cannot start the core latency probe")?;
    let (sender, events) = channel();
    let builder = std::thread::Builder::new().name("migration".to_owned());
    builder.spawn(move || migrator.run_migration_loop(probe, &events)).context("cannot spawn the migration thread")?;
    Ok(sender)
}

fn list_pinned_threads(process_id: u32) -> Vec<(SystemThread, usize)> {
    let get_core = |thread: SystemThread| <[usize; 1]>::try_from(thread.list_allowed_cores()).ok();
    SystemThread::list_threads(process_id).filter_map(|thread| Some((thread, get_core(thread)?[0]))).collect()
}

/// Returns false if one of `threads` shares its core or sleeps, as those of a rank that is excluded from the steps do.
fn are_threads_running(threads: &[SystemThread]) -> bool {
    let read_run_times = || threads.iter().map(|thread| thread.read_run_time()).collect::<Vec<_>>();
    let (start, start_times) = (Instant::now(), read_run_times());
    std::thread::sleep(RUN_SAMPLE_DURATION);
    let min_run_time = start.elapsed().mul_f64(MIN_RUN_SHARE);
    let mut pairs = start_times.into_iter().zip(read_run_times()).filter_map(|(start, end)| start.zip(end));
    pairs.all(|(start_time, end_time)| end_time.saturating_sub(start_time) >= min_run_time)
}

impl ThreadMigrator {
    fn new(InitialCores { rank_cores, service_cores }: &InitialCores) -> Self {
        let owners = rank_cores.iter().zip((0..).map(Some)).chain([(service_cores, None)]);
        let (cores, core_ranks): (_, Vec<_>) =
            owners.flat_map(|(cores, rank)| cores.iter().map(move |&core| (core, rank))).unzip();
        Self { cores, initial_ranks: core_ranks.clone(), core_ranks, process_ids: vec![None; rank_cores.len()] }
    }

    fn run_migration_loop(mut self, mut probe: CoreProbe, events: &Receiver<ProcessEvent>) {
        let (mut interval, mut stable_count) = (IDLE_POLL_INTERVAL, 0);
        loop {
            match events.recv_timeout(interval) {
                Ok(event) => self.record_process(event),
                Err(RecvTimeoutError::Timeout) if self.is_group_computing() => {
                    let mut core_ranks = self.core_ranks.clone();
                    improve_assignment(&mut core_ranks, &probe.measure_latencies());
                    stable_count = if core_ranks == self.core_ranks { stable_count + 1 } else { 0 };
                    interval = (POLL_INTERVAL * (1 + stable_count / STABLE_COUNT_PER_INTERVAL)).min(MAX_POLL_INTERVAL);
                    // A swap would give a second rank a shared core, and the steps can do without only one rank.
                    if stable_count == 0 && are_threads_running(&self.list_threads()) {
                        self.move_threads(core_ranks);
                    }
                }
                Err(RecvTimeoutError::Timeout) => interval = IDLE_POLL_INTERVAL,
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    /// A new process takes its initial cores, so the other nodes must leave them.
    fn record_process(&mut self, (rank, process_id): ProcessEvent) {
        self.process_ids[rank] = process_id;
        self.move_threads(self.initial_ranks.clone());
    }

    fn list_cores(&self, core_ranks: &[Option<usize>], rank: Option<usize>) -> Vec<usize> {
        self.cores.iter().zip(core_ranks).filter(|(_, owner)| **owner == rank).map(|(&core, _)| core).collect()
    }

    fn list_threads(&self) -> Vec<SystemThread> {
        let pinned_threads = self.process_ids.iter().flatten().flat_map(|&process_id| list_pinned_threads(process_id));
        pinned_threads.map(|(thread, _)| thread).collect()
    }

    /// A node that is still loading has not pinned all of its threads. A thread on a service core has left a contended one.
    fn is_group_computing(&self) -> bool {
        self.process_ids.iter().enumerate().all(|(rank, process_id)| {
            let threads = process_id.map(list_pinned_threads).unwrap_or_default();
            let cores = self.list_cores(&self.core_ranks, Some(rank));
            threads.len() == cores.len()
                && threads.iter().all(|(_, core)| cores.contains(core))
                && threads[0].0.is_runnable()
        })
    }

    fn move_threads(&mut self, core_ranks: Vec<Option<usize>>) {
        let previous_ranks = std::mem::replace(&mut self.core_ranks, core_ranks);
        let get_changed_cores = |rank| {
            Some(self.list_cores(&self.core_ranks, rank))
                .filter(|cores| *cores != self.list_cores(&previous_ranks, rank))
        };
        // Two threads share a core until the last move, so all moves are listed first.
        let mut moves = Vec::new();
        for (rank, process_id) in self.process_ids.iter().enumerate() {
            let Some((process_id, cores)) = process_id.zip(get_changed_cores(Some(rank))) else { continue };
            let threads = list_pinned_threads(process_id);
            let free_cores = cores.iter().copied().filter(|&core| threads.iter().all(|thread| thread.1 != core));
            moves.extend(
                threads.iter().filter(|thread| !cores.contains(&thread.1)).map(|thread| thread.0).zip(free_cores),
            );
        }
        moves.into_iter().for_each(|(thread, core)| thread.set_allowed_cores(&[core]));
        if let Some(service_cores) = get_changed_cores(None) {
            self.process_ids
                .iter()
                .flatten()
                .for_each(|&process_id| restrict_unpinned_threads(process_id, &service_cores));
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn threads_that_share_a_core_do_not_count_as_running() {
        let core = SystemThread::CURRENT.list_allowed_cores()[0];
        let mut children = [(); 2].map(|()| Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap());
        let threads: Vec<_> = children.iter().flat_map(|child| SystemThread::list_threads(child.id())).collect();
        threads.iter().for_each(|thread| thread.set_allowed_cores(&[core]));
        let deadline = Instant::now() + Duration::from_secs(10);
        while Instant::now() < deadline && threads.iter().any(|thread| thread.read_run_time().is_none()) {
            std::thread::yield_now();
        }
        let are_running = are_threads_running(&threads);
        for child in &mut children {
            child.kill().unwrap();
            child.wait().unwrap();
        }
        assert!(!are_running);
    }

    #[test]
    fn threads_follow_the_assignment_and_return_when_a_node_exits() {
        let allowed_cores = SystemThread::CURRENT.list_allowed_cores();
        let cores = [allowed_cores[0], allowed_cores[allowed_cores.len() - 1]];
        let rank_cores = cores.map(|core| vec![core]).to_vec();
        let mut migrator = ThreadMigrator::new(&InitialCores { rank_cores, service_cores: Vec::new() });
        let mut children = [0, 1].map(|rank| {
            let child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
            SystemThread::list_threads(child.id()).for_each(|thread| thread.set_allowed_cores(&[cores[rank]]));
            migrator.record_process((rank, Some(child.id())));
            child
        });
        let get_core = |rank: usize| list_pinned_threads(children[rank].id())[0].1;
        migrator.move_threads(vec![Some(1), Some(0)]);
        assert_eq!([get_core(0), get_core(1)], [cores[1], cores[0]]);
        migrator.record_process((1, None));
        assert_eq!(get_core(0), cores[0]);
        assert!(!migrator.is_group_computing());
        children.iter_mut().for_each(|child| assert!(child.wait().unwrap().success()));
    }
}
