//! Runs the formation state machine on real connections and one timer.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use caldera_engine::EpochControl;
use caldera_requests::RequestService;
use caldera_system::{NodeId, NodeSet, get_monotonic_ns};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::acceptor::{bind_listener, run_acceptor};
use super::api_keys::{API_KEY_FILE_NAME, PeerApiKeys};
use super::channel::{ChannelHandle, run_dialer};
use super::compatibility::hash_identity;
use super::heartbeat_delta::HeartbeatBaseline;
use super::leader_watch::LeaderHistory;
use super::link_quality::LinkQuality;
use super::links::LinkInbox;
use super::maintenance::Maintenance;
use super::problem::describe_end;
use super::reconfiguration::{Configurator, Reconfiguration};
use super::stall_watch::{StallWatch, TickView};
use super::straggler::StragglerDetector;
use super::tls::Credentials;
use super::upgrade::{UpgradeState, read_oldest_key_ids};
use super::wire::{ChannelMessage, FRAGMENT_BYTE_COUNT, Hello, LinkReport, NodeReport, Purpose, encode_frame};
use crate::config::ClusterConfig;
use crate::formation::{
    Action, Activity, Cable, ChannelId, ChannelKind, EndCause, Epoch, Formation, HEARTBEAT_INTERVAL_NS, Obstacle,
    StoreState, Waiver,
};
use crate::machine_marker::MachineMarker;
use crate::panic_guard::exit_on_panic;
use crate::store_nodes::StoreNodes;

const HEARTBEAT_INTERVAL: Duration = Duration::from_nanos(HEARTBEAT_INTERVAL_NS);
/// How long a follower waits past the interval for the leader's heartbeat, before it ticks by its own timer.
const TICK_ALIGNMENT_SLACK: Duration = Duration::from_millis(15);
const PROBLEM_LOG_TICK_COUNT: u64 = 10;
/// Time for the last announcement to reach the peers before the connections close.
const SHUTDOWN_FLUSH_DELAY: Duration = Duration::from_millis(20);

/// The part of a node that membership observes, once per heartbeat interval.
pub trait LocalNode: Send + Sync {
    /// Fills in the measurements of the rank and its data links. `report` keeps its values between calls.
    fn update_report(&self, report: &mut NodeReport) -> LocalProgress;

    /// Returns the name of the type that most weights have.
    fn get_weight_type(&self) -> &'static str {
        ""
    }

    /// Replaces the `model_name` of `Membership::start`, which a node without the model's files does not know yet.
    fn get_model_name(&self) -> Option<String> {
        None
    }

    /// `NodeReport::request_byte_count` of the current configuration, which a report has only after the next heartbeat.
    fn get_request_memory(&self) -> Option<usize> {
        None
    }

    fn get_context_length(&self) -> Option<usize> {
        None
    }

    fn get_slice_service(&self) -> Option<Arc<caldera_slices::SliceService>> {
        None
    }

    /// Returns `None` if the node always follows its cluster file.
    fn get_configurator(&self) -> Option<Arc<Configurator>> {
        None
    }

    /// Returns `None` in a single group.
    fn get_store_client(&self) -> Option<Arc<super::StoreClient>> {
        None
    }

    /// Returns `None` until the request store is open.
    fn get_requests(&self) -> Option<RequestService> {
        None
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LocalProgress {
    pub compute: Activity,
    /// Increases while the rank waits for another one.
    pub network_poll_count: u64,
    pub store: Activity,
    pub space_check: Activity,
    /// The thread of the request service.
    pub epoch_loop: Activity,
}

/// One epoch, for the node that works in it. The node calls `Membership::report_prepared` when that work has returned.
pub struct EpochSession {
    pub id: u64,
    pub counter: u64,
    pub members: NodeSet,
    pub leader: NodeId,
    pub disabled_cables: Vec<Cable>,
    /// See `Epoch::may_lack_writes`.
    pub may_lack_writes: bool,
    /// See `Epoch::has_pending_change`.
    pub has_pending_change: bool,
    /// (index of the source in `list_store_nodes`, message), from the first message of the epoch.
    pub receiver: mpsc::UnboundedReceiver<(usize, Vec<u8>)>,
    pub ended: CancellationToken,
}

impl EpochSession {
    /// Returns the members in the order in which the request service numbers them.
    pub fn list_store_nodes(&self) -> Vec<NodeId> {
        iterate_store_nodes(self.members, self.leader).collect()
    }
}

fn iterate_store_nodes(members: NodeSet, leader: NodeId) -> impl Iterator<Item = NodeId> {
    std::iter::once(leader).chain(members.without(leader))
}

pub(super) struct CurrentEpoch {
    pub id: u64,
    /// Set once the data links are connected.
    pub step_control: Option<Arc<EpochControl>>,
    pub started_ns: u64,
    inbox: mpsc::UnboundedSender<(usize, Vec<u8>)>,
    ended: CancellationToken,
}

pub(super) struct State {
    pub formation: Formation,
    pub channels: BTreeMap<ChannelId, ChannelHandle>,
    pub link_qualities: BTreeMap<ChannelId, LinkQuality>,
    pub epoch: Option<CurrentEpoch>,
    /// By rank, including this node's. A peer's report is removed when its control channel closes.
    pub reports: Vec<Option<NodeReport>>,
    /// By rank: why the latest connection with that peer was refused, and when.
    pub refusals: Vec<Option<(String, u64)>>,
    pub dial_errors: BTreeMap<ChannelId, String>,
    /// Of the heartbeats that this node has sent on the latest connection of each control channel.
    pub heartbeat_baselines: BTreeMap<ChannelId, HeartbeatBaseline>,
    pub ended_epoch_count: u64,
    pub failed_epoch_count: u64,
    /// Of the last notice of a divergence.
    pub diverged_ranks: NodeSet,
    /// The latest epoch in which this node was a member, or of which it knew when its drain command arrived.
    pub drain_epoch_counter: u64,
    /// This node has been in no epoch since its drain command arrived.
    pub is_drain_pending: bool,
    pub drain_holder_file: Arc<super::drain_holders::HolderFile>,
    /// The first epoch of this process.
    pub first_epoch_counter: Option<u64>,
    pub last_formation_ns: Option<u64>,
    /// The latest published keys, encoded.
    pub api_key_frames: Vec<Vec<u8>>,
    /// By rank: whether that node has ever had an API key. A peer's value stays when its channels close.
    pub has_api_keys: Vec<bool>,
    pub straggler_detector: StragglerDetector,
    pub maintenance: Maintenance,
    pub leader_history: LeaderHistory,
    is_shutting_down: bool,
    /// The ticks until the end of the last epoch is logged. Its reason can become more specific meanwhile.
    end_log_tick_count: Option<u32>,
    ticks_without_epoch: u64,
    logged_problem: String,
    stall_watch: StallWatch,
}

/// A node's connections to its peers, and its part in forming epochs.
pub struct Membership {
    pub(super) config: ClusterConfig,
    pub(super) rank: usize,
    pub(super) model_name: String,
    pub(super) credentials: Credentials,
    pub(super) incarnation: u64,
    pub(super) membership_entries: Vec<String>,
    /// Read at the start.
    pub(super) oldest_key_ids: Vec<u64>,
    /// See `UpgradeState::from_data_directory`.
    pub(super) origin_ids: caldera_requests::OriginIds,
    pub(super) reconfiguration: Reconfiguration,
    /// What the data directory has. The lock is held during a write.
    pub(super) saved_machines: Mutex<crate::formation::KnownMachines>,
    pub(super) link_inbox: LinkInbox,
    pub(super) leader_tick: Notify,
    pub(super) divergence_notice: Notify,
    /// The counter of the epoch in which the group serves without this node.
    pub(super) excluding_epoch_counter: watch::Sender<Option<u64>>,
    pub(super) received_api_keys: watch::Sender<PeerApiKeys>,
    pub(super) local: Arc<dyn LocalNode>,
    sessions: mpsc::UnboundedSender<EpochSession>,
    state: Mutex<State>,
    tasks: TaskTracker,
    stopped: CancellationToken,
}

impl Membership {
    /// Listens on this node's addresses and starts dialing. Returns the receiver of its epochs.
    /// The node is shown as loading until `report_identity` and `report_prepared`.
    pub async fn start(
        config: ClusterConfig,
        rank: usize,
        credentials: Credentials,
        model_name: String,
        local: Arc<dyn LocalNode>,
    ) -> Result<(Arc<Self>, mpsc::UnboundedReceiver<EpochSession>)> {
        Self::start_after(None, config, rank, credentials, model_name, local).await
    }

    /// Like `start`, after `stop_for_successor`.
    pub async fn start_successor(
        &self,
        config: ClusterConfig,
        rank: usize,
        credentials: Credentials,
    ) -> Result<(Arc<Self>, mpsc::UnboundedReceiver<EpochSession>)> {
        self.wait_for_released_addresses().await;
        Self::start_after(Some(self), config, rank, credentials, self.model_name.clone(), Arc::clone(&self.local)).await
    }

    async fn start_after(
        predecessor: Option<&Self>,
        config: ClusterConfig,
        rank: usize,
        credentials: Credentials,
        model_name: String,
        local: Arc<dyn LocalNode>,
    ) -> Result<(Arc<Self>, mpsc::UnboundedReceiver<EpochSession>)> {
        let mut listeners = Vec::new();
        for address in config.list_listen_addresses(rank) {
            listeners.push((address, bind_listener(&config.nodes[rank], address).await?));
        }
        let (rank_count, neighbors, incarnation) = (config.nodes.len(), config.list_neighbors(rank), rand::random());
        let (upgrade_state, origin_ids) = UpgradeState::from_data_directory(&config, rank);
        let mut reports = vec![None; rank_count];
        reports[rank] = Some(NodeReport {
            request_retention_s: config.get_settings(rank).get_request_retention().as_secs(),
            pid: std::process::id(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            links: neighbors.iter().map(|&peer_rank| LinkReport { peer_rank, ..LinkReport::default() }).collect(),
            upgrade_state,
            ..NodeReport::default()
        });
        let formation = Formation::new(rank, config.create_group_rules(), incarnation);
        let dialed_ids: Vec<_> = formation.list_channels().filter(|id| id.peer_rank < rank).collect();
        // The first heartbeats precede `set_has_api_keys`.
        let has_key_file = config.get_data_directory(rank).join(API_KEY_FILE_NAME).exists();
        let state = State {
            formation,
            channels: BTreeMap::new(),
            link_qualities: BTreeMap::new(),
            epoch: None,
            reports,
            refusals: vec![None; rank_count],
            dial_errors: BTreeMap::new(),
            heartbeat_baselines: BTreeMap::new(),
            ended_epoch_count: 0,
            failed_epoch_count: 0,
            diverged_ranks: NodeSet::EMPTY,
            drain_epoch_counter: 0,
            is_drain_pending: false,
            drain_holder_file: Arc::default(),
            first_epoch_counter: None,
            last_formation_ns: None,
            api_key_frames: Vec::new(),
            has_api_keys: (0..rank_count).map(|node| node == rank && has_key_file).collect(),
            straggler_detector: StragglerDetector::default(),
            maintenance: Maintenance::default(),
            leader_history: LeaderHistory::default(),
            is_shutting_down: false,
            end_log_tick_count: None,
            ticks_without_epoch: 0,
            logged_problem: String::new(),
            stall_watch: StallWatch::default(),
        };
        let (sessions, session_receiver) = mpsc::unbounded_channel();
        let membership = Arc::new(Self {
            membership_entries: config.list_membership_entries(),
            oldest_key_ids: read_oldest_key_ids(&config.get_data_directory(rank)),
            origin_ids,
            reconfiguration: Reconfiguration::new(&config, rank),
            saved_machines: Mutex::default(),
            link_inbox: LinkInbox::new(rank_count),
            leader_tick: Notify::new(),
            divergence_notice: Notify::new(),
            excluding_epoch_counter: watch::Sender::default(),
            received_api_keys: watch::Sender::default(),
            state: Mutex::new(state),
            tasks: TaskTracker::new(),
            stopped: CancellationToken::new(),
            config,
            rank,
            model_name,
            credentials,
            incarnation,
            local,
            sessions,
        });
        predecessor.inspect(|predecessor| membership.succeed_membership(predecessor));
        membership.start_reconfiguration_tasks();
        membership.handle_tick();
        membership.spawn_task(Arc::clone(&membership).run_timer());
        membership.spawn_task(Arc::clone(&membership).run_cable_examinations());
        for (address, listener) in listeners {
            membership.spawn_task(run_acceptor(Arc::clone(&membership), address, listener));
        }
        for id in dialed_ids {
            membership.spawn_task(run_dialer(Arc::clone(&membership), id));
        }
        Ok((membership, session_receiver))
    }

    /// Sets the (name, value) pairs that must be equal on all nodes.
    pub fn report_identity(&self, identity: Vec<(String, String)>) {
        let hash = hash_identity(&identity);
        let mut state = self.lock_state();
        self.get_own_report(&mut state).identity = identity;
        self.apply_event(&mut state, |formation, now_ns| formation.handle_identity(hash, now_ns));
    }

    /// Announces what the disk has saved about the latest merge, before the first `report_prepared`.
    pub fn report_merged_epoch(&self, counter: u64, store_nodes: Option<&StoreNodes>) {
        let previous_store = store_nodes.and_then(|nodes| nodes.find_change(&self.config));
        let known_nodes = store_nodes.map_or(NodeSet::EMPTY, |nodes| nodes.list_kept_nodes(&self.config));
        let is_new_machine = !MachineMarker::new(&self.config, self.rank).is_saved();
        let mut state = self.lock_state();
        self.apply_event(&mut state, |formation, now_ns| {
            formation.handle_machine_history(known_nodes, is_new_machine, now_ns);
            formation.handle_previous_store(previous_store, now_ns)
        });
        if self.config.nodes[self.rank].id.is_some() {
            self.apply_event(&mut state, Formation::handle_added_machine);
        }
        state.drain_epoch_counter = state.drain_epoch_counter.max(counter);
        self.apply_event(&mut state, |formation, now_ns| formation.handle_merged_epoch(counter, now_ns));
    }

    /// Returns whether the request store has completed a merge, and has lost no data since.
    pub fn has_merged_store(&self) -> bool {
        self.lock_state().formation.get_own_announcement().merged_epoch_counter > 0
    }

    /// Reports that the rank has loaded, or that the work of the last epoch has returned.
    pub fn report_prepared(&self, store: StoreState) {
        let mut state = self.lock_state();
        self.update_upgrade_state(&mut state);
        // The latest tick may have observed the rank of the previous configuration.
        let report = self.get_own_report(&mut state);
        self.local.update_report(report);
        let covered_absences = report.covered_absences;
        if !state.is_shutting_down {
            self.apply_event(&mut state, |formation, now_ns| formation.handle_coverage(covered_absences, now_ns));
            self.apply_event(&mut state, |formation, now_ns| formation.handle_prepared(store, now_ns));
        }
    }

    /// Reports that the request service serves in the epoch `epoch_id`.
    pub fn report_joined(&self, epoch_id: u64) {
        let mut state = self.lock_state();
        let Some(epoch) = state.epoch.as_ref().filter(|epoch| epoch.id == epoch_id) else { return };
        let formation_ns = get_monotonic_ns() - epoch.started_ns;
        let epoch_counter = state.formation.get_own_announcement().last_epoch_counter;
        let subject = self.config.get_subject();
        let formation_ms = formation_ns / 1_000_000;
        match self.config.join_names(state.formation.get_excluded_nodes()).as_str() {
            "" => tracing::info!(epoch = epoch_counter, formation_ms, "the {subject} is serving"),
            names => tracing::warn!(epoch = epoch_counter, formation_ms, "the {subject} is serving without {names}"),
        }
        state.last_formation_ns = Some(formation_ns);
        self.update_drain_state(&mut state);
        self.local.update_report(self.get_own_report(&mut state));
        if state.formation.get_own_announcement().has_outdated_marker(epoch_counter) {
            let (config, rank) = (self.config.clone(), self.rank);
            tokio::task::spawn_blocking(move || MachineMarker::new(&config, rank).save_epoch_counter(epoch_counter));
        }
        self.apply_event(&mut state, Formation::handle_joined);
        self.reconfiguration.epoch_joined.notify_one();
    }

    /// Ends the epoch `epoch_id` on every node, unless it has already ended.
    pub fn end_epoch(&self, epoch_id: u64, cause: EndCause) {
        let mut state = self.lock_state();
        if state.is_in_epoch(epoch_id) {
            self.apply_event(&mut state, |formation, now_ns| formation.handle_failure(cause, now_ns));
        }
    }

    /// Returns why `waiver` permits no group.
    pub(super) fn grant_waiver(&self, waiver: Waiver) -> Result<(), String> {
        let name = &self.credentials.name;
        if !waiver.absent_nodes.is_subset(NodeSet::from_count(self.config.nodes.len())) {
            return Err(format!("{name} has another cluster file"));
        }
        tracing::warn!("the operator permits a group without {}", self.config.join_names(waiver.absent_nodes));
        let mut state = self.lock_state();
        if !self.apply_event(&mut state, |formation, now_ns| formation.handle_waiver(waiver, now_ns)) {
            return Err(format!("{name} is in a full group"));
        }
        match state.formation.check_group_without_nodes(waiver.absent_nodes) {
            Err(Obstacle::StaleStores) if !waiver.accepts_stale_stores => {
                Err(self.describe_stale_stores(&state, waiver.absent_nodes))
            }
            Err(Obstacle::UnprovenChange(previous)) if !waiver.accepts_stale_stores => {
                Err(self.describe_unproven_change(previous, waiver.absent_nodes))
            }
            Err(Obstacle::ReplacedMachines(nodes)) if !waiver.accepts_stale_stores => {
                Err(self.describe_replaced_machines(nodes, waiver.absent_nodes))
            }
            _ => Ok(()),
        }
    }

    pub fn has_lease(&self, epoch_id: u64) -> bool {
        let state = self.lock_state();
        state.is_in_epoch(epoch_id) && state.formation.has_lease(get_monotonic_ns())
    }

    /// Returns whether this node has joined an epoch and holds its lease.
    pub fn is_serving(&self) -> bool {
        self.lock_state().formation.is_serving(get_monotonic_ns())
    }

    /// Returns whether the other nodes serve without this one.
    pub fn is_excluded(&self) -> bool {
        self.lock_state().formation.find_epoch_without_self().is_some()
    }

    /// Queues a message for `EpochSession::receiver` on `peer_rank`. It is discarded if the epoch has ended.
    pub fn send_message(&self, epoch_id: u64, peer_rank: usize, message: Vec<u8>) {
        let message = Bytes::from(message);
        let fragment_count = message.len().div_ceil(FRAGMENT_BYTE_COUNT).max(1);
        let encode_fragment = |index: usize| {
            let bytes =
                message.slice(index * FRAGMENT_BYTE_COUNT..message.len().min((index + 1) * FRAGMENT_BYTE_COUNT));
            encode_frame(&ChannelMessage::Fragment { epoch_id, bytes, is_last: index + 1 == fragment_count })
        };
        let frames: Vec<_> = (0..fragment_count).map(encode_fragment).collect();
        let state = self.lock_state();
        if let Some(channel) =
            state.channels.get(&ChannelId::for_control(peer_rank)).filter(|_| state.is_in_epoch(epoch_id))
        {
            frames.into_iter().for_each(|frame| channel.send_bulk(frame));
        }
    }

    pub fn set_disk_nearly_full(&self, is_nearly_full: bool) {
        self.get_own_report(&mut self.lock_state()).is_disk_nearly_full = is_nearly_full;
    }

    pub fn get_store_client(&self) -> Option<Arc<super::StoreClient>> {
        self.local.get_store_client()
    }

    /// Returns the separate membership of this node's store, in a cluster of several groups.
    pub fn get_store_membership(&self) -> Option<Arc<Self>> {
        self.get_store_client()?.store_membership.clone()
    }

    pub fn get_peer_count(&self) -> usize {
        self.config.nodes.len() - 1
    }

    /// Ends the current epoch, closes every connection and returns when the listen addresses are free.
    pub async fn shutdown(&self) {
        self.stop_tasks(EndCause::Shutdown).await;
    }

    pub(super) async fn stop_tasks(&self, cause: EndCause) {
        {
            let mut state = self.lock_state();
            state.is_shutting_down = true;
            self.apply_event(&mut state, |formation, now_ns| formation.handle_failure(cause.clone(), now_ns));
            self.log_epoch_end(&mut state);
        }
        sleep(SHUTDOWN_FLUSH_DELAY).await;
        self.stopped.cancel();
        self.tasks.close();
        self.tasks.wait().await;
        // A node that was waiting may have joined an epoch meanwhile, which nothing else would end.
        self.apply_event(&mut self.lock_state(), |formation, now_ns| formation.handle_failure(cause, now_ns));
    }

    /// Returns a token that `shutdown` cancels.
    pub fn get_stop_token(&self) -> CancellationToken {
        self.stopped.child_token()
    }

    pub(super) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(self.stopped.clone().run_until_cancelled_owned(exit_on_panic(task)));
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn create_hello(&self, purpose: Purpose) -> Hello {
        let (name, membership_entries) = (self.credentials.name.clone(), self.membership_entries.clone());
        let NodeReport { upgrade_state, identity, request_retention_s, .. } =
            self.get_own_report(&mut self.lock_state()).clone();
        let has_origin_ids = matches!(purpose, Purpose::Channel(_)) && upgrade_state != UpgradeState::Complete;
        Hello {
            name,
            incarnation: self.incarnation,
            membership_entries,
            applied_version: self.config.applied_version,
            purpose,
            upgrade_state,
            oldest_key_ids: self.oldest_key_ids.clone(),
            origin_ids: if has_origin_ids { self.origin_ids.clone() } else { Default::default() },
            identity,
            request_retention_s,
        }
    }

    pub(super) fn record_refusal(&self, peer_rank: usize, reason: String) {
        let mut state = self.lock_state();
        if state.formation.is_switching_configuration(get_monotonic_ns()) {
            return;
        }
        let refusal = &mut state.refusals[peer_rank];
        if refusal.as_ref().is_none_or(|(previous, _)| *previous != reason) {
            tracing::error!(peer = self.config.nodes[peer_rank].name, "refused: {reason}");
        }
        *refusal = Some((reason, get_monotonic_ns()));
    }

    /// Passes one event to the state machine, and does what it asks for.
    pub(super) fn apply_event<T>(&self, state: &mut State, event: impl FnOnce(&mut Formation, u64) -> T) -> T {
        let result = event(&mut state.formation, get_monotonic_ns());
        self.run_actions(state, false);
        result
    }

    fn run_actions(&self, state: &mut State, is_tick: bool) {
        for action in state.formation.take_actions() {
            match action {
                Action::Send(id, mut heartbeat) => {
                    let mut report =
                        (id.kind == ChannelKind::Control).then(|| Box::new(self.get_own_report(state).clone()));
                    if let Some(report) = &mut report {
                        let baseline = state.heartbeat_baselines.entry(id).or_default();
                        baseline.remove_known_parts(&mut heartbeat, report, id.peer_rank);
                    }
                    let has_api_keys = state.has_api_keys[self.rank];
                    let message = ChannelMessage::Heartbeat { heartbeat, report, is_tick, has_api_keys };
                    state.channels[&id].send_urgent(encode_frame(&message));
                }
                Action::Close(id) => {
                    state.channels.remove(&id);
                    state.link_qualities.remove(&id);
                    if id.kind == ChannelKind::Control {
                        state.reports[id.peer_rank] = None;
                    }
                }
                Action::StartEpoch(epoch) => self.start_epoch(state, &epoch),
                Action::EndEpoch => {
                    state.epoch.take().inspect(|epoch| epoch.ended.cancel());
                    state.ended_epoch_count += 1;
                    state.end_log_tick_count = Some(1);
                }
            }
        }
        let counter = state.formation.find_epoch_without_self().map(|epoch| epoch.counter);
        self.excluding_epoch_counter.send_if_modified(|current| std::mem::replace(current, counter) != counter);
    }

    fn log_epoch_end(&self, state: &mut State) {
        if let (Some(_), Some(reason)) =
            (state.end_log_tick_count.take(), &state.formation.get_own_announcement().last_end)
        {
            state.failed_epoch_count += u64::from(!reason.cause.is_maintenance());
            tracing::warn!(
                epoch = reason.epoch_counter,
                "the {}epoch ended: {}",
                if self.config.is_store() { "store's " } else { "" },
                describe_end(&self.config, reason)
            );
        }
    }

    fn start_epoch(&self, state: &mut State, epoch: &Epoch) {
        self.log_epoch_end(state);
        self.review_drain_at_epoch_start(state, epoch);
        let (id, ended, (inbox, receiver)) = (epoch.compute_id(), CancellationToken::new(), mpsc::unbounded_channel());
        state.epoch =
            Some(CurrentEpoch { id, step_control: None, started_ns: get_monotonic_ns(), inbox, ended: ended.clone() });
        let Epoch { counter, members, leader, disabled_cables, may_lack_writes, has_pending_change, .. } =
            epoch.clone();
        // The receiver is closed only during shutdown.
        let _ = self.sessions.send(EpochSession {
            id,
            counter,
            members,
            leader,
            disabled_cables,
            may_lack_writes,
            has_pending_change,
            receiver,
            ended,
        });
    }

    pub(super) fn get_own_report<'a>(&self, state: &'a mut State) -> &'a mut NodeReport {
        state.reports[self.rank].get_or_insert_default()
    }

    /// Followers tick when the leader's heartbeat arrives. Each wake-up can preempt a compute thread, and a step waits
    /// for its slowest rank, so wake-ups that coincide on all nodes cost one delay and not one for each node.
    async fn run_timer(self: Arc<Self>) {
        let get_interval = || match self.lock_state().find_tick_source(self.rank) == self.rank {
            true => HEARTBEAT_INTERVAL,
            false => HEARTBEAT_INTERVAL + TICK_ALIGNMENT_SLACK,
        };
        let mut last_tick = Instant::now();
        let mut deadline = last_tick + get_interval();
        loop {
            let _ = timeout_at(deadline, self.leader_tick.notified()).await;
            let now = Instant::now();
            deadline = now + get_interval();
            if now - last_tick >= HEARTBEAT_INTERVAL / 2 {
                last_tick = now;
                self.handle_tick();
            }
        }
    }

    fn handle_tick(self: &Arc<Self>) {
        let mut state = self.lock_state();
        self.update_upgrade_state(&mut state);
        let report = self.get_own_report(&mut state);
        let progress = self.local.update_report(report);
        let received_byte_count: u64 = report.links.iter().map(|link| link.received_byte_count).sum();
        report.progress_count = progress.compute.progress_count + received_byte_count;
        let covered_absences = report.covered_absences;
        self.update_link_qualities(&mut state);
        state.formation.handle_tick(get_monotonic_ns());
        self.run_actions(&mut state, true);
        self.update_cable_health(&mut state);
        self.replenish_spare_links(&mut state);
        self.apply_event(&mut state, |formation, now_ns| formation.handle_coverage(covered_absences, now_ns));
        let State { formation, epoch, reports, stall_watch, .. } = &mut *state;
        let epoch_id = epoch.as_ref().map(|epoch| epoch.id);
        let view = TickView { node: self.rank, formation, epoch_id, reports, now_ns: get_monotonic_ns() };
        if let Some(cause) = stall_watch.detect_stall(&view, progress) {
            self.apply_event(&mut state, |formation, now_ns| formation.handle_failure(cause, now_ns));
        }
        self.get_own_report(&mut state).recent_store_stall_ns = state.stall_watch.get_recent_store_stall_ns();
        let is_stalled = state.stall_watch.is_stalled();
        self.apply_event(&mut state, |formation, now_ns| formation.handle_stall_state(is_stalled, now_ns));
        state.update_straggler();
        self.update_withdrawal(&mut state);
        self.update_group_resources(&mut state);
        self.update_drain_state(&mut state);
        match &mut state.end_log_tick_count {
            Some(tick_count @ 1..) => *tick_count -= 1,
            _ => self.log_epoch_end(&mut state),
        }
        self.log_new_problem(&mut state);
    }

    /// Logs what prevents a group, once it has lasted for a few ticks and whenever it changes.
    fn log_new_problem(&self, state: &mut State) {
        state.ticks_without_epoch = if state.epoch.is_some() { 0 } else { state.ticks_without_epoch + 1 };
        if state.ticks_without_epoch % PROBLEM_LOG_TICK_COUNT != PROBLEM_LOG_TICK_COUNT - 1 {
            return;
        }
        let problem = self.describe_problem(state);
        if state.logged_problem != problem {
            tracing::warn!("this node is in no {}: {problem}", self.config.get_subject());
            state.logged_problem = problem;
        }
    }
}

impl State {
    pub fn is_in_epoch(&self, epoch_id: u64) -> bool {
        self.epoch.as_ref().is_some_and(|epoch| epoch.id == epoch_id)
    }

    /// Returns the node with whose heartbeats the ticks of `own_node` coincide.
    pub fn find_tick_source(&self, own_node: NodeId) -> NodeId {
        self.formation.get_leader().unwrap_or(own_node)
    }

    pub fn deliver_message(&self, epoch_id: u64, peer_rank: usize, message: Vec<u8>) {
        if let Some(epoch) = self.epoch.as_ref().filter(|epoch| epoch.id == epoch_id)
            && let Some(leader) = self.formation.get_leader()
            && let Some(member_index) =
                iterate_store_nodes(self.formation.get_members(), leader).position(|node| node == peer_rank)
        {
            // The receiver is closed only if the epoch is about to end.
            let _ = epoch.inbox.send((member_index, message));
        }
    }

    fn update_straggler(&mut self) {
        let get_totals = |report: &Option<NodeReport>| {
            let report = report.as_ref().filter(|report| report.epoch_id.is_some_and(|id| self.is_in_epoch(id)))?;
            report.statistics.as_ref().map(Into::into)
        };
        let members = self.formation.get_members();
        let totals = members.iter().map(|node| get_totals(&self.reports[node])).collect::<Option<Vec<_>>>();
        let totals = totals.filter(|totals| !totals.is_empty());
        self.straggler_detector.record_totals(totals, get_monotonic_ns());
    }
}
