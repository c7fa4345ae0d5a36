//! Reads the counters of the rank, its links and the request store for each heartbeat.

use std::net::TcpStream;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};

use caldera_cluster::formation::Activity;
use caldera_cluster::network::{Configurator, LocalNode, LocalProgress, NodeReport, StoreClient};
use caldera_collective::LinkMonitor;
use caldera_engine::{RankOptions, RankStatistics};
use caldera_requests::RequestService;
use caldera_slices::SliceService;
use caldera_system::{MAX_RANK_COUNT, NodeSet};
use tokio::sync::watch;

use crate::plan::NodePlan;
use crate::rank_thread::RankState;
use crate::thread_probe::ThreadProbe;

/// The weight that the step averages keep at each heartbeat with new steps: a time constant of about one second.
const AVERAGE_DECAY: f64 = 0.8;

struct EpochLinks {
    epoch_id: u64,
    monitor: Arc<LinkMonitor>,
    /// (peer rank, duplicate of the data socket).
    sockets: Vec<(usize, TcpStream)>,
    is_rank_joining: bool,
}

/// Decayed sums over recent steps.
#[derive(Default)]
struct StepAverages {
    step_count: f64,
    compute_ns: f64,
    wait_ns: f64,
    /// The first new steps of an epoch are skipped, since the totals then include the step that ended the last one.
    has_baseline: bool,
}

#[derive(Default)]
struct Sources {
    /// With the name of the main weight type.
    plan: Option<(Arc<NodePlan>, &'static str)>,
    rank_state: Option<watch::Receiver<RankState>>,
    requests: Option<RequestService>,
    links: Option<EpochLinks>,
    averages: StepAverages,
    network_poll_count: u64,
}

#[derive(Default)]
pub struct Observer {
    pub epoch_loop_probe: Arc<ThreadProbe>,
    configurator: Option<Arc<Configurator>>,
    slice_service: OnceLock<Arc<SliceService>>,
    pub store_client: OnceLock<Weak<StoreClient>>,
    sources: Mutex<Sources>,
}

/// What the store's own membership observes, in a cluster of several groups.
#[derive(Default)]
pub struct StoreObserver(pub Arc<Observer>);

impl LocalNode for StoreObserver {
    fn get_requests(&self) -> Option<RequestService> {
        self.0.get_requests()
    }

    fn update_report(&self, report: &mut NodeReport) -> LocalProgress {
        report.request_byte_count = self.0.get_request_memory();
        // A store needs no weights of an absent node.
        report.covered_absences = NodeSet::from_count(MAX_RANK_COUNT);
        let mut progress = LocalProgress::default();
        self.get_requests().inspect(|requests| self.0.observe_store(requests, &mut progress));
        progress
    }
}

impl Observer {
    pub fn new(configurator: Arc<Configurator>) -> Self {
        Self { configurator: Some(configurator), ..Self::default() }
    }

    pub fn set_plan(&self, plan: &Arc<NodePlan>) {
        self.lock_sources().plan =
            Some((Arc::clone(plan), plan.checkpoint.get_tensors().find_main_weight_type().get_name()));
    }

    pub fn set_rank(&self, plan: &Arc<NodePlan>, state: watch::Receiver<RankState>) {
        self.set_plan(plan);
        self.lock_sources().rank_state = Some(state);
    }

    pub fn set_slice_service(&self, service: Arc<SliceService>) {
        self.slice_service.get_or_init(|| service);
    }

    /// Returns when the disk has the versions of the models, or has failed.
    pub async fn pin_models(&self) {
        let service = self.slice_service.get().cloned();
        let _ = tokio::task::spawn_blocking(move || service.map(|service| service.pin_models())).await;
    }

    pub fn set_requests(&self, requests: RequestService) {
        self.lock_sources().requests = Some(requests);
    }

    pub fn set_epoch(&self, epoch_id: u64, monitor: Arc<LinkMonitor>, sockets: Vec<(usize, TcpStream)>) {
        self.lock_sources().links = Some(EpochLinks { epoch_id, monitor, sockets, is_rank_joining: true });
    }

    pub fn set_rank_joined(&self) {
        self.lock_sources().links.iter_mut().for_each(|links| links.is_rank_joining = false);
    }

    pub fn clear_epoch(&self) {
        let mut sources = self.lock_sources();
        (sources.links, sources.averages) = (None, StepAverages::default());
    }

    fn observe_store(&self, requests: &RequestService, progress: &mut LocalProgress) {
        progress.epoch_loop = Activity { is_busy: true, progress_count: self.epoch_loop_probe.send_ping() };
        [progress.store, progress.space_check] = [requests.get_store_progress(), requests.get_space_check_progress()]
            .map(|thread| Activity { is_busy: thread.is_busy, progress_count: thread.progress_count });
    }

    fn lock_sources(&self) -> MutexGuard<'_, Sources> {
        self.sources.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl LocalNode for Observer {
    fn get_store_client(&self) -> Option<Arc<StoreClient>> {
        self.store_client.get()?.upgrade()
    }

    fn get_weight_type(&self) -> &'static str {
        self.lock_sources().plan.as_ref().map_or("", |&(_, weight_type)| weight_type)
    }

    fn get_model_name(&self) -> Option<String> {
        self.lock_sources().plan.as_ref().map(|(plan, _)| plan.checkpoint.get_name().to_owned())
    }

    fn get_request_memory(&self) -> Option<usize> {
        self.lock_sources().plan.as_ref().map(|(plan, _)| plan.request_byte_count)
    }

    fn get_context_length(&self) -> Option<usize> {
        self.lock_sources().plan.as_ref().map(|(plan, _)| plan.checkpoint.get_config().context_length)
    }

    fn get_configurator(&self) -> Option<Arc<Configurator>> {
        self.configurator.clone()
    }

    fn get_slice_service(&self) -> Option<Arc<SliceService>> {
        self.slice_service.get().cloned()
    }

    fn get_requests(&self) -> Option<RequestService> {
        self.lock_sources().requests.clone()
    }

    fn update_report(&self, report: &mut NodeReport) -> LocalProgress {
        let Sources { plan, rank_state, requests, links, averages, network_poll_count } = &mut *self.lock_sources();
        report.slices = self.slice_service.get().and_then(|service| service.get_status());
        let Some((plan, _)) = plan else { return LocalProgress::default() };
        let rank_state = rank_state.as_ref().map(|state| state.borrow().clone()).unwrap_or_default();
        let RankOptions { kernels, pool, .. } = &plan.rank_options;
        kernels.get_name().clone_into(&mut report.kernels);
        report.thread_count = pool.thread_count;
        report.request_byte_count = Some(plan.request_byte_count);
        let source_progress = match report.slices.as_ref().filter(|_| !plan.checkpoint.has_files()) {
            Some(slices) => slices.stored_byte_count as f64 / slices.required_byte_count.max(1) as f64,
            None => plan.checkpoint.get_hash_progress(),
        };
        report.load_progress = source_progress.midpoint(rank_state.load_progress);
        report.standby_problem = rank_state.standby_result.and_then(Result::err);
        report.epoch_id = links.as_ref().map(|links| links.epoch_id);
        let mut progress = LocalProgress::default();
        if let Some(links) = links {
            links.update_report(report);
            progress.compute.is_busy = links.is_rank_joining;
        }
        if let Some(monitor) = rank_state.monitor {
            progress.compute.is_busy |= monitor.is_in_step();
            progress.compute.progress_count = monitor.get_progress_count();
            progress.network_poll_count = monitor.get_network_poll_count();
            // Between steps, a follower polls for the next plan, and a leader records progress in its idle loop.
            let has_polled =
                std::mem::replace(network_poll_count, progress.network_poll_count) != progress.network_poll_count;
            progress.compute.is_busy |= links.is_some() && !has_polled;
            let statistics = monitor.get_statistics();
            averages.add_steps(&report.statistics.take().unwrap_or_default(), &statistics);
            let get_ms_per_step =
                |total_ns: f64| (averages.step_count > 0.0).then(|| total_ns / averages.step_count / 1e6);
            (report.compute_ms_per_step, report.wait_ms_per_step) =
                (get_ms_per_step(averages.compute_ns), get_ms_per_step(averages.wait_ns));
            report.covered_absences = statistics.standby.covered_absences;
            report.statistics = Some(statistics);
        }
        requests.as_ref().inspect(|requests| self.observe_store(requests, &mut progress));
        progress
    }
}

impl EpochLinks {
    fn update_report(&self, report: &mut NodeReport) {
        for link in &mut report.links {
            let statistics = self.monitor.get_link(link.peer_rank).unwrap_or_default();
            (link.sent_byte_count, link.received_byte_count) =
                (statistics.sent_byte_count, statistics.received_byte_count);
            // An epoch that keeps the calibration measures no link.
            if statistics.gbps > 0.0 {
                (link.latency_us, link.bandwidth_gbps) = (Some(statistics.latency_us), Some(statistics.gbps));
            }
            let socket = self.sockets.iter().find(|(peer_rank, _)| *peer_rank == link.peer_rank);
            link.retransmission_count = socket.map_or(0, |(_, socket)| caldera_system::count_retransmissions(socket));
            link.has_unread_bytes =
                socket.is_some_and(|(_, socket)| rustix::io::ioctl_fionread(socket).is_ok_and(|count| count > 0));
        }
    }
}

impl StepAverages {
    fn add_steps(&mut self, previous: &RankStatistics, current: &RankStatistics) {
        if current.step_count > previous.step_count && std::mem::replace(&mut self.has_baseline, true) {
            let add_difference = |sum: &mut f64, select: fn(&RankStatistics) -> u64| {
                *sum = *sum * AVERAGE_DECAY + select(current).saturating_sub(select(previous)) as f64;
            };
            add_difference(&mut self.step_count, |statistics| statistics.step_count);
            add_difference(&mut self.compute_ns, |statistics| statistics.times.get_compute_ns());
            add_difference(&mut self.wait_ns, |statistics| statistics.times.wait_ns);
        }
    }
}
