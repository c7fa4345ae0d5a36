//! Drives a `RequestNode` with tokio and the store thread.

mod backend;
mod groups;
mod objects;
mod open_call;
mod relay;
mod router;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use caldera_grammar::GrammarCompiler;
use caldera_system::panic_guard::PanicGuard;
use caldera_text::{DecodingVersion, OutputDecoder, OutputOptions, TextModel};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

pub use self::groups::GroupOffer;
pub use self::relay::{RelayEnd, RelayLink};
use self::router::{CallRouter, Route, RouteId};
use crate::clients::Clients;
use crate::epoch::{
    GroupResources, LeaderLoad, LeaderScheduler, RequestEpoch, RequestEpochEnd, StoreProgress, StoreState,
};
use crate::group_session::GroupSessionId;
use crate::leader::{EpochIdentity, Leader};
use crate::message::{LEADER_RANK, Message};
use crate::node::{Output, RequestNode};
use crate::options::{RequestOptions, ServiceSettings, WINDOW_TOKEN_COUNT, contain_panics};
use crate::record::{Fingerprint, encode_value};
use crate::store::files::StoreFiles;
use crate::store::import::erase_temporary_store;
use crate::store::token_log::TokenLog;
use crate::store::worker::{ReplyAddress, StoreCounters, StoreJob, StoreWorker};
use crate::store::{StoreCommand, StoreError, StoreReply, StoreResult};

/// The `ReplyAddress::epoch_index` of a store command that belongs to no epoch.
const NO_EPOCH_INDEX: u64 = u64::MAX;

/// tokio yields only after 128 ready inputs, so a backlog of large calls would look like a hung thread.
const YIELD_INTERVAL: Duration = Duration::from_millis(100);

/// How often a node checks whether it is in no epoch, and due to look for expired requests.
const LOCAL_EXPIRY_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// How often a store that cannot grow checks whether its disk has space again.
const SPACE_POLL_INTERVAL: Duration = Duration::from_secs(1);

type DirectReplySender = oneshot::Sender<Result<StoreReply, String>>;

struct Connections {
    counter: u64,
    send: Box<dyn Fn(usize, Vec<u8>) + Send + Sync>,
    route_id: RouteId,
}

struct Locked {
    node: RequestNode,
    connections: Option<Connections>,
    group_senders: BTreeMap<GroupSessionId, tokio::sync::mpsc::UnboundedSender<Vec<u8>>>,
}

/// Each input is handled on the thread that has it, so a token passes no queue between the leader's event channel, the
/// socket and its reader.
struct Shared {
    locked: Mutex<Locked>,
    /// Its lock may be acquired while `locked` is held.
    router: Arc<CallRouter>,
    started_at: Instant,
    store_jobs: mpsc::Sender<Option<StoreJob>>,
    store_counters: Arc<StoreCounters>,
    store_files: StoreFiles,
    /// `CheckSpace` has its own thread, so that a submission does not wait for a slow disk's syncs twice.
    space_checks: mpsc::Sender<(ReplyAddress, u64, u64)>,
    space_check_counters: StoreCounters,
    /// So has `LogTokens`, so that no token waits for those syncs.
    token_log: Arc<TokenLog>,
    token_log_wakeups: mpsc::Sender<()>,
    is_draining: AtomicBool,
    /// No other lock is acquired while this one is held.
    resources: Mutex<GroupResources>,
    /// No other lock is acquired while this one is held.
    leader_load: Mutex<Option<LeaderLoad>>,
    /// By correlation ID, the callers of `execute_store_command`.
    direct_replies: Mutex<BTreeMap<u64, DirectReplySender>>,
    object_permits: tokio::sync::Semaphore,
    last_epoch_counter: AtomicU64,
    /// Tells `run_epoch` that the node has failed, or that its deadline or `is_draining` has changed.
    epoch_changed: Notify,
    /// `Some` while this node leads an epoch.
    led_epoch_counter: watch::Sender<Option<u64>>,
}

impl Shared {
    fn lock_node(&self) -> MutexGuard<'_, Locked> {
        // A panic inside `update_node` ends the process.
        self.locked.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn update_node<T>(&self, update: impl FnOnce(&mut RequestNode) -> T) -> T {
        self.update_locked_node(&mut self.lock_node(), update)
    }

    fn update_locked_node<T>(&self, locked: &mut Locked, update: impl FnOnce(&mut RequestNode) -> T) -> T {
        let Locked { node, connections, group_senders } = locked;
        // Dropped before the lock, so that no other thread sees a partial update.
        let _guard = PanicGuard::new();
        let get_deadline = |node: &RequestNode| node.get_leader().and_then(Leader::get_deadline);
        let previous_deadline = get_deadline(node);
        node.set_time(self.started_at.elapsed());
        node.set_draining(self.is_draining.load(Ordering::Relaxed));
        let resources = *self.resources.lock().unwrap_or_else(PoisonError::into_inner);
        node.set_resources(resources);
        let result = update(node);
        for output in node.take_outputs() {
            match (output, &*connections) {
                (Output::Send(rank, message), Some(Connections { counter, send, .. })) => {
                    send(rank, encode_value(&(counter, message)));
                }
                (Output::Deliver(message), Some(Connections { route_id, .. })) => {
                    self.router.deliver_message(*route_id, message);
                }
                (Output::StopServing, Some(Connections { route_id, .. })) => self.router.close_route(*route_id),
                (Output::Send(..) | Output::Deliver(_) | Output::StopServing, None) => {}
                (Output::Store(job), _) => {
                    let is_queued = match (&job.command, job.address) {
                        (&StoreCommand::CheckSpace { byte_count, unsaved_byte_count }, Some(address)) => {
                            self.space_checks.send((address, byte_count, unsaved_byte_count)).is_ok()
                        }
                        (StoreCommand::LogTokens(runs), address) => {
                            self.token_log.queue_runs(runs, address);
                            self.token_log_wakeups.send(()).is_ok()
                        }
                        _ => self.store_jobs.send(Some(job)).is_ok(),
                    };
                    if !is_queued {
                        node.fail_epoch(RequestEpochEnd::Store("the request store's I/O thread has exited".into()));
                    }
                }
            }
        }
        for (session_id, command) in node.get_leader_mut().map(Leader::take_group_commands).unwrap_or_default() {
            group_senders.get(&session_id).inspect(|sender| groups::send_session_message(sender, &command));
        }
        // It scans all requests, and only a drain needs it.
        let load = node.get_leader().filter(|leader| leader.is_draining).and_then(Leader::get_load);
        *self.leader_load.lock().unwrap_or_else(PoisonError::into_inner) = load;
        if node.failure.is_some() || get_deadline(node) != previous_deadline {
            self.epoch_changed.notify_one();
        }
        result
    }

    fn handle_store_result(&self, result: StoreResult<Vec<(ReplyAddress, StoreReply)>>) {
        let mut senders = self.direct_replies.lock().unwrap_or_else(PoisonError::into_inner);
        let result = result.inspect_err(|error| {
            std::mem::take(&mut *senders).into_values().for_each(|sender| drop(sender.send(Err(error.to_string()))));
        });
        let result = result.map(|mut replies| {
            for (address, reply) in replies.extract_if(.., |(address, _)| address.epoch_index == NO_EPOCH_INDEX) {
                let _ = senders.remove(&address.correlation_id).map(|sender| sender.send(Ok(reply)));
            }
            replies
        });
        drop(senders);
        self.update_node(|node| match result {
            Ok(replies) => replies.into_iter().for_each(|(address, reply)| node.handle_store_reply(address, reply)),
            Err(error) => node.handle_store_error(&error),
        });
    }
}

fn read_progress(counters: &StoreCounters) -> StoreProgress {
    StoreProgress {
        progress_count: counters.progress_count.load(Ordering::Relaxed),
        is_busy: counters.is_busy.load(Ordering::Relaxed),
    }
}

/// Waits for the queued writes when the last `RequestService` is dropped.
struct StoreThread {
    jobs: mpsc::Sender<Option<StoreJob>>,
    thread: Option<JoinHandle<()>>,
}

impl Drop for StoreThread {
    fn drop(&mut self) {
        if let (Ok(()), Some(thread)) = (self.jobs.send(None), self.thread.take()) {
            // A panic of that thread ends the process.
            let _ = thread.join();
        }
    }
}

/// Ends the epoch when `run_epoch` returns or is cancelled.
struct EpochGuard<'a>(&'a Shared);

impl Drop for EpochGuard<'_> {
    fn drop(&mut self) {
        self.0.update_node(RequestNode::end_epoch);
        self.0.lock_node().connections = None;
        self.0.led_epoch_counter.send_replace(None);
    }
}

/// The requests of one node. Clones share the store.
#[derive(Clone)]
pub struct RequestService {
    shared: Arc<Shared>,
    grammars: Arc<GrammarCompiler>,
    _store_thread: Arc<StoreThread>,
}

impl RequestService {
    /// Opens or creates the store in `data_directory`, and quarantines a corrupt one. It blocks.
    /// `engine_fingerprint` covers the model, the numerics version and the KV type.
    pub fn open(
        data_directory: &Path,
        text: Arc<TextModel>,
        engine_fingerprint: [u8; 32],
        options: RequestOptions,
    ) -> Result<Self, StoreError> {
        let fingerprint = Fingerprint { engine: engine_fingerprint, tokenizer: text.get_fingerprint() };
        let v1_tokenizer_fingerprint = text.get_v1_fingerprint();
        let template_variants =
            [DecodingVersion::default(), DecodingVersion::V1].map(|version| text.list_template_variants(version));
        let grammars = GrammarCompiler::new(Arc::clone(&text));
        let create_stop_detector = Arc::new(move |options_json: &str| {
            let options: OutputOptions = serde_json::from_str(options_json).ok()?;
            options.needs_stop_detector().then(|| {
                let mut decoder = OutputDecoder::new(&text, &options);
                contain_panics(move |token_id, is_last| decoder.push(token_id, is_last).is_stopped)
            })
        });
        Self::open_with_settings(
            data_directory,
            ServiceSettings {
                options,
                fingerprint,
                v1_tokenizer_fingerprint,
                template_variants,
                create_stop_detector,
                grammars,
                window_token_count: WINDOW_TOKEN_COUNT,
            },
        )
    }

    /// Changes `retention` and `grace_period`. Call it between epochs.
    pub fn set_options(&self, options: RequestOptions) {
        self.shared.update_node(|node| node.set_options(options));
        self.shared.router.update_clients(|clients, _| clients.set_grace_period(options.grace_period));
    }

    /// Returns the compiler with which this node, as the leader, computes masks.
    pub fn get_grammars(&self) -> Arc<GrammarCompiler> {
        Arc::clone(&self.grammars)
    }

    pub(crate) fn open_with_settings(data_directory: &Path, settings: ServiceSettings) -> Result<Self, StoreError> {
        let RequestOptions { min_free_byte_count, retention, .. } = settings.options;
        let grammars = Arc::clone(&settings.grammars);
        let clients = Clients::new(settings.options.grace_period, settings.window_token_count);
        let store_counters = Arc::new(StoreCounters::default());
        let files = StoreFiles { min_free_byte_count, retention, ..StoreFiles::new(data_directory) };
        erase_temporary_store(data_directory)?;
        let worker = StoreWorker::open(files.clone(), Arc::clone(&store_counters))?;
        let ((jobs, job_receiver), (space_checks, space_check_receiver)) = (mpsc::channel(), mpsc::channel());
        worker.token_log.reserve_segments();
        // This allocates the reserve, which a later start on a full disk needs even if no submission has preceded it.
        files.is_nearly_full(store_counters.reusable_byte_count.load(Ordering::Relaxed))?;
        let (token_log_wakeups, wakeup_receiver) = mpsc::channel();
        let mut node = RequestNode::new(settings);
        if worker.has_unmerged_loss() {
            node.handle_store_error(&StoreError::Corrupt("a salvage may have lost records".into()));
        }
        let shared = Arc::new(Shared {
            locked: Mutex::new(Locked { node, connections: None, group_senders: BTreeMap::new() }),
            router: Arc::new(CallRouter::new(clients)),
            started_at: Instant::now(),
            store_jobs: jobs.clone(),
            store_counters,
            store_files: files.clone(),
            space_checks,
            token_log: Arc::clone(&worker.token_log),
            token_log_wakeups,
            space_check_counters: StoreCounters::default(),
            is_draining: AtomicBool::new(false),
            resources: Mutex::default(),
            leader_load: Mutex::default(),
            direct_replies: Mutex::default(),
            object_permits: tokio::sync::Semaphore::new(objects::MAX_CONCURRENT_CALL_COUNT),
            last_epoch_counter: AtomicU64::new(worker.get_epoch_counter()),
            epoch_changed: Notify::new(),
            led_epoch_counter: watch::Sender::default(),
        });
        // These two threads end when `shared` is dropped.
        let (token_log, weak_shared) = (Arc::clone(&worker.token_log), Arc::downgrade(&shared));
        std::thread::Builder::new().name("token-log".into()).spawn(move || {
            let _guard = PanicGuard::new();
            while wakeup_receiver.recv().is_ok() {
                wakeup_receiver.try_iter().for_each(drop);
                token_log.sync_queued_runs();
                if let Some(((address, reply), shared)) = token_log.take_confirmation().zip(weak_shared.upgrade()) {
                    shared.update_node(|node| node.handle_store_reply(address, reply));
                }
            }
        })?;
        let weak_shared = Arc::downgrade(&shared);
        std::thread::Builder::new().name("disk-space".into()).spawn(move || {
            let _guard = PanicGuard::new();
            loop {
                let (address, byte_count, unsaved_byte_count) = match space_check_receiver
                    .recv_timeout(SPACE_POLL_INTERVAL)
                {
                    Ok((address, byte_count, unsaved_byte_count)) => (Some(address), byte_count, unsaved_byte_count),
                    Err(mpsc::RecvTimeoutError::Timeout) if files.space_state.is_growth_blocked() => (None, 0, 0),
                    Err(mpsc::RecvTimeoutError::Timeout) => continue,
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                };
                let Some(shared) = weak_shared.upgrade() else { return };
                shared.space_check_counters.is_busy.store(true, Ordering::Relaxed);
                let reusable_byte_count = shared.store_counters.reusable_byte_count.load(Ordering::Relaxed);
                let result = files.is_nearly_full(reusable_byte_count).and_then(|is_nearly_full| {
                    let is_nearly_full =
                        is_nearly_full || files.exceeds_quota(byte_count, unsaved_byte_count, reusable_byte_count);
                    let scarce_byte_count = files.find_scarce_space(reusable_byte_count)?;
                    Ok(StoreReply::Space { is_nearly_full, scarce_byte_count })
                });
                shared.space_check_counters.progress_count.fetch_add(1, Ordering::Relaxed);
                shared.space_check_counters.is_busy.store(false, Ordering::Relaxed);
                if let Some(address) = address {
                    shared.handle_store_result(result.map(|reply| vec![(address, reply)]).map_err(StoreError::from));
                }
            }
        })?;
        let weak_shared = Arc::downgrade(&shared);
        std::thread::Builder::new().name("local-expiry".into()).spawn(move || {
            let _guard = PanicGuard::new();
            while weak_shared.upgrade().map(|shared| shared.update_node(RequestNode::expire_requests_locally)).is_some()
            {
                std::thread::sleep(LOCAL_EXPIRY_POLL_INTERVAL);
            }
        })?;
        let thread_shared = Arc::clone(&shared);
        let thread = std::thread::Builder::new().name("request-store".into()).spawn(move || {
            let _guard = PanicGuard::new();
            worker.run_jobs(&job_receiver, |result| thread_shared.handle_store_result(result));
        })?;
        Ok(Self { shared, grammars, _store_thread: Arc::new(StoreThread { jobs, thread: Some(thread) }) })
    }

    /// Returns a function that takes the free bytes of the disk, and tells whether the store refuses new requests.
    pub fn watch_disk_space(&self) -> impl Fn(u64) -> bool + use<> {
        let (counters, files) = (Arc::clone(&self.shared.store_counters), self.shared.store_files.clone());
        move |free_byte_count| {
            files.refuses_requests(free_byte_count, counters.reusable_byte_count.load(Ordering::Relaxed))
        }
    }

    /// Returns whether this node must refuse a peer for which `is_unmerged_legacy_store` holds.
    pub fn is_upgrade_complete(&self) -> bool {
        self.shared.store_counters.is_upgrade_complete.load(Ordering::Relaxed)
    }

    /// Returns the IDs of the store's first epochs, which show its installation. Only valid until `is_upgrade_complete`.
    pub fn list_root_epochs(&self) -> Vec<u64> {
        self.shared.store_counters.root_epoch_ids.lock().unwrap_or_else(std::sync::PoisonError::into_inner).clone()
    }

    pub fn get_last_epoch_counter(&self) -> u64 {
        self.shared.last_epoch_counter.load(Ordering::Relaxed)
    }

    /// Returns what formation announces before the next epoch, which fails if the store is damaged meanwhile.
    pub fn announce_store_state(&self) -> StoreState {
        self.shared.lock_node().node.announce_store_state(self.get_last_epoch_counter())
    }

    /// Returns whether every node has synced the merge of this epoch, and this node holds its lease.
    pub fn is_serving(&self) -> bool {
        self.shared.router.get_usable_route().is_some_and(|route| !route.is_relayed)
    }

    /// Returns whether this node's calls and streams reach the leader through a member.
    pub fn is_relaying(&self) -> bool {
        self.shared.router.get_usable_route().is_some_and(|route| route.is_relayed)
    }

    /// `probe` returns whether an epoch has ended as planned within `MAX_HOLD_DURATION`. Calls then wait for the next one.
    /// Only the first `probe` is kept.
    pub fn set_planned_change_probe(&self, probe: impl Fn() -> bool + Send + Sync + 'static) {
        self.shared.router.planned_change_probe.get_or_init(|| Box::new(probe));
    }

    pub fn get_store_progress(&self) -> StoreProgress {
        read_progress(&self.shared.store_counters)
    }

    /// Returns the progress of the thread that checks the free disk space before each submission.
    pub fn get_space_check_progress(&self) -> StoreProgress {
        read_progress(&self.shared.space_check_counters)
    }

    /// Returns `None` unless this node leads a serving epoch that drains. The caller may hold any lock.
    pub fn get_leader_load(&self) -> Option<LeaderLoad> {
        *self.shared.leader_load.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// While `is_draining` is set, this node as the leader treats the calls of every node as `Admission::Draining`.
    /// The caller may hold any lock. `get_leader_load` shows when the value is applied.
    pub fn set_draining(&self, is_draining: bool) {
        if self.shared.is_draining.swap(is_draining, Ordering::Relaxed) != is_draining {
            self.shared.epoch_changed.notify_one();
        }
    }

    /// Takes effect while this node leads. The caller may hold any lock.
    pub fn set_resources(&self, resources: GroupResources) {
        let mut current = self.shared.resources.lock().unwrap_or_else(PoisonError::into_inner);
        if std::mem::replace(&mut *current, resources) != resources {
            self.shared.epoch_changed.notify_one();
        }
    }

    /// See `GroupResources::is_disk_exhausted`.
    pub fn is_disk_exhausted(&self) -> bool {
        self.shared.store_files.space_state.is_exhausted()
    }

    /// Records that a group has served without this node for a further `duration`, in which no relay worked. A stream whose
    /// total since its last new token reaches `EXCLUDED_STREAM_TIMEOUT` ends with `RequestError::Unavailable`, so that its
    /// client resumes on another node.
    pub fn record_exclusion(&self, duration: Duration) {
        self.shared.router.update_clients(|clients, _| clients.record_exclusion(duration));
    }

    /// Stops serving if `RequestEpoch::ended` is cancelled, even while the thread of `run_epoch` hangs.
    pub fn leave_ended_epoch(&self) {
        self.shared.router.close_ended_route();
    }

    /// Ends this node's calls and streams with `RequestError::Unavailable`, and refuses later ones. No request is
    /// interrupted. Call it before the HTTP server closes its connections.
    pub fn shutdown(&self) {
        self.shared.router.update_clients(|clients, _| clients.shut_down());
    }

    /// Merges the stores, then serves. The epoch must end when this returns. `scheduler` is `Some` on rank 0 of a single group.
    /// Dropping the future also stops serving. Calls must not overlap.
    pub async fn run_epoch(&self, epoch: RequestEpoch, scheduler: Option<LeaderScheduler>) -> RequestEpochEnd {
        self.run_member(epoch, scheduler, None).await
    }

    /// Like `run_epoch`, but accepts no call and delivers no event. It cancels `merged` once every node has synced the merge.
    pub async fn run_merge_epoch(
        &self,
        epoch: RequestEpoch,
        scheduler: Option<LeaderScheduler>,
        merged: CancellationToken,
    ) -> RequestEpochEnd {
        self.run_member(epoch, scheduler, Some(merged)).await
    }

    async fn run_member(
        &self,
        epoch: RequestEpoch,
        scheduler: Option<LeaderScheduler>,
        merged: Option<CancellationToken>,
    ) -> RequestEpochEnd {
        let RequestEpoch {
            counter,
            rank,
            node_names,
            cluster_nodes,
            is_full,
            may_lack_writes,
            send,
            mut receiver,
            lease,
            ended,
        } = epoch;
        let (handle, mut events) = scheduler.map(|scheduler| (scheduler.handle, scheduler.events)).unzip();
        let (shared, rank_count) = (&*self.shared, node_names.len());
        shared.last_epoch_counter.fetch_max(counter, Ordering::Relaxed);
        let route = Route { is_relayed: false, may_lack_writes, lease: lease.into(), ended: ended.clone(), merged };
        let mut route = shared.router.open_route(route).expect("a local route replaces any other");
        let _guard = EpochGuard(shared);
        shared.lock_node().connections = Some(Connections { counter, send, route_id: route.id });
        let identity = EpochIdentity { counter, id: rand::random(), is_full, may_lack_writes };
        shared.update_node(|node| node.start_epoch(identity, rank, node_names, cluster_nodes, handle));
        shared.led_epoch_counter.send_replace((rank == LEADER_RANK).then_some(counter));
        let mut yielded_at = Instant::now();
        loop {
            if yielded_at.elapsed() >= YIELD_INTERVAL {
                tokio::task::yield_now().await;
                yielded_at = Instant::now();
            }
            let deadline = {
                let node = &shared.lock_node().node;
                if let Some(failure) = &node.failure {
                    return failure.clone();
                }
                node.get_leader().and_then(Leader::get_deadline).map(|deadline| shared.started_at + deadline)
            };
            tokio::select! {
                () = ended.cancelled() => return RequestEpochEnd::Ended,
                () = shared.epoch_changed.notified() => shared.update_node(|_| {}),
                () = sleep_until(deadline.unwrap_or(shared.started_at)), if deadline.is_some() => {
                    shared.update_node(RequestNode::handle_timeout);
                }
                Some(step_events) = async { events.as_mut()?.recv().await } => {
                    shared.update_node(|node| node.handle_generation_events(step_events));
                }
                Some(message) = route.receive_message() => shared.update_node(|node| node.send_to_leader(message)),
                Some((source_rank, bytes)) = receiver.recv() => {
                    match postcard::from_bytes_exact::<(u64, Message)>(&bytes) {
                        Ok((message_counter, message)) if message_counter == counter && source_rank < rank_count => {
                            shared.update_node(|node| node.handle_message(source_rank, message));
                        }
                        _ => return RequestEpochEnd::Protocol { rank: source_rank },
                    }
                }
            }
        }
    }

    /// Runs a command on this node's store, whether or not the node is in an epoch.
    pub(crate) async fn execute_store_command(&self, command: StoreCommand) -> StoreResult<StoreReply> {
        if let StoreCommand::BeginEpoch { counter } = command {
            self.shared.last_epoch_counter.fetch_max(counter, Ordering::Relaxed);
        }
        let ((sender, receiver), correlation_id) = (oneshot::channel(), rand::random());
        self.shared.direct_replies.lock().unwrap_or_else(PoisonError::into_inner).insert(correlation_id, sender);
        let address = Some(ReplyAddress { epoch_index: NO_EPOCH_INDEX, correlation_id });
        // The store thread outlives `self`.
        let _ = self.shared.store_jobs.send(Some(StoreJob { command, address }));
        receiver.await.map_err(|error| error.to_string()).flatten().map_err(StoreError::Io)
    }

    #[cfg(test)]
    pub(crate) fn inject_coordinator_panic(&self) {
        self.shared.update_node(|_| panic!("injected in the coordinator"))
    }

    /// Blocks the store thread after its next batch, until the result is dropped.
    #[cfg(test)]
    pub(crate) async fn block_store_thread(&self) -> mpsc::Sender<()> {
        let (shared, (release, released), (block, blocked)) =
            (Arc::clone(&self.shared), mpsc::channel(), oneshot::channel());
        std::thread::spawn(move || drop((shared.direct_replies.lock(), block.send(()), released.recv())));
        blocked.await.map(|()| release).unwrap()
    }
}
