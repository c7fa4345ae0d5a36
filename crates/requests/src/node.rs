//! One node's request logic, as a state machine without I/O: its replica, and the leader on rank 0.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use caldera_engine::{GenerationEvent, SchedulerHandle};

use crate::api::RequestId;
use crate::epoch::{ClusterNodes, GroupResources, RequestEpochEnd, StoreState};
use crate::leader::{EpochIdentity, Leader};
use crate::message::{LEADER_RANK, Message, ProtocolError};
use crate::options::{RevocationProbe, ServiceSettings};
use crate::record::Update;
use crate::retention::compute_expiry_interval;
use crate::store::worker::{ReplyAddress, StoreJob};
use crate::store::{ImageCommand, StoreCommand, StoreError, StoreReply};

/// Of `StoreCommand::ExpireLocally`. No leader uses it.
const LOCAL_EXPIRY_CORRELATION_ID: u64 = 1 << 63;

pub(crate) enum Output {
    /// (destination rank, message), for the current epoch.
    Send(usize, Message),
    /// Jobs must execute in order.
    Store(StoreJob),
    /// For `Clients::handle_message`.
    Deliver(Message),
    /// For `Clients::stop_serving`.
    StopServing,
}

/// The caller sets the time, passes one input, and then calls `take_outputs`.
pub(crate) struct RequestNode {
    settings: Arc<ServiceSettings>,
    now: Duration,
    /// `Some` during an epoch.
    rank: Option<usize>,
    epoch_index: u64,
    leader: Option<Leader>,
    /// Tokens from the leader that are not in the store.
    backups: BTreeMap<RequestId, Update>,
    outputs: Vec<Output>,
    is_caught_up: bool,
    /// `EpochIdentity::may_lack_writes` of the latest epoch.
    epoch_may_lack_writes: bool,
    /// The latest merge that this process completed had `may_lack_writes`.
    may_lack_writes: bool,
    /// When the store next looks for expired requests, if the node is then in no epoch.
    next_local_expiry_at: Duration,
    /// The leader of the latest epoch has started to look for expired requests.
    has_started_group_expiry: bool,
    /// Each leader gets these two.
    revocation_probe: Option<RevocationProbe>,
    storeless_node_names: Vec<String>,
    loss_count: u64,
    /// The `loss_count` on which formation relies for the next epoch.
    announced_loss_count: Option<u64>,
    /// Why this node ended the latest epoch.
    pub failure: Option<RequestEpochEnd>,
}

impl RequestNode {
    pub fn new(settings: ServiceSettings) -> Self {
        Self {
            next_local_expiry_at: compute_expiry_interval(settings.options.retention),
            settings: Arc::new(settings),
            now: Duration::ZERO,
            rank: None,
            epoch_index: 0,
            leader: None,
            backups: BTreeMap::new(),
            outputs: Vec::new(),
            is_caught_up: false,
            epoch_may_lack_writes: false,
            may_lack_writes: false,
            has_started_group_expiry: false,
            revocation_probe: None,
            storeless_node_names: Vec::new(),
            loss_count: 0,
            announced_loss_count: None,
            failure: None,
        }
    }

    pub fn set_options(&mut self, options: crate::RequestOptions) {
        Arc::make_mut(&mut self.settings).options = options;
    }

    /// See `RequestService::set_storeless_nodes`.
    pub fn set_storeless_nodes(&mut self, retentions: BTreeMap<String, Duration>) {
        let own_retention = &mut Arc::make_mut(&mut self.settings).options.retention;
        *own_retention = retentions.values().copied().fold(*own_retention, Duration::max);
        self.storeless_node_names = retentions.into_keys().collect();
    }

    pub fn set_revocation_probe(&mut self, probe: RevocationProbe) {
        if let Some(leader) = &mut self.leader {
            leader.revocation_probe = Some(Arc::clone(&probe));
        }
        self.revocation_probe = Some(probe);
    }

    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
        if let Some(leader) = &mut self.leader {
            leader.now = now;
        }
    }

    pub fn set_draining(&mut self, is_draining: bool) {
        if let Some(leader) = &mut self.leader {
            leader.is_draining = is_draining;
        }
    }

    pub fn set_resources(&mut self, resources: GroupResources) {
        if let Some(leader) = &mut self.leader {
            leader.set_resources(resources);
        }
    }

    pub fn get_leader(&self) -> Option<&Leader> {
        self.leader.as_ref()
    }

    pub fn get_leader_mut(&mut self) -> Option<&mut Leader> {
        self.leader.as_mut()
    }

    pub fn get_settings(&self) -> Arc<ServiceSettings> {
        Arc::clone(&self.settings)
    }

    /// `scheduler` is `Some` on a leader whose epoch is also that of a group.
    pub fn start_epoch(
        &mut self,
        epoch: EpochIdentity,
        rank: usize,
        node_names: Vec<String>,
        cluster_nodes: ClusterNodes,
        scheduler: Option<SchedulerHandle>,
    ) {
        self.end_epoch();
        self.epoch_index += 1;
        self.epoch_may_lack_writes = epoch.may_lack_writes;
        (self.rank, self.failure, self.has_started_group_expiry) = (Some(rank), None, false);
        let settings = Arc::clone(&self.settings);
        self.leader = (rank == LEADER_RANK)
            .then(|| Leader::start(settings, epoch, node_names, cluster_nodes, scheduler, self.now));
        if let Some(leader) = &mut self.leader {
            leader.revocation_probe = self.revocation_probe.clone();
            leader.storeless_node_names = self.storeless_node_names.clone();
        }
        if self.announced_loss_count.take().is_some_and(|loss_count| loss_count != self.loss_count) {
            self.fail_epoch(RequestEpochEnd::Store("it was found damaged while the epoch formed".into()));
        }
    }

    /// Returns the state for formation. The next epoch fails if the store is damaged before it starts.
    pub fn announce_store_state(&mut self, epoch_counter: u64) -> StoreState {
        self.announced_loss_count = Some(self.loss_count);
        StoreState { epoch_counter, is_caught_up: self.is_caught_up, loss_count: self.loss_count }
    }

    pub fn handle_store_error(&mut self, error: &StoreError) {
        if matches!(error, StoreError::Corrupt(_)) {
            (self.is_caught_up, self.loss_count) = (false, self.loss_count + 1);
        }
        self.fail_epoch(RequestEpochEnd::Store(error.to_string()));
    }

    /// Saves the tokens that are only in memory, so that the next merge includes them.
    pub fn end_epoch(&mut self) {
        if self.rank.take().is_none() {
            return;
        }
        self.outputs.push(Output::StopServing);
        self.outputs.retain(|output| !matches!(output, Output::Send(..)));
        let mut updates: Vec<_> = std::mem::take(&mut self.backups).into_values().collect();
        if let Some(leader) = self.leader.take() {
            updates = leader.end_epoch();
        }
        if !updates.is_empty() {
            self.outputs.push(Output::Store(StoreJob { command: StoreCommand::Write(updates), address: None }));
        }
        // Failing epochs can follow each other at once.
        self.expire_requests_locally();
    }

    pub fn fail_epoch(&mut self, failure: RequestEpochEnd) {
        self.failure.get_or_insert(failure);
        self.end_epoch();
    }

    pub fn handle_timeout(&mut self) {
        if let Some(leader) = &mut self.leader {
            leader.handle_timeout();
        }
    }

    /// Erases expired requests while this node is in no epoch. The caller repeats it, and most calls have no effect.
    pub fn expire_requests_locally(&mut self) {
        if self.rank.is_none() && self.now >= self.next_local_expiry_at {
            self.postpone_local_expiry();
            let retention_ms = self.settings.options.get_retention_ms();
            self.queue_store_command(LOCAL_EXPIRY_CORRELATION_ID, StoreCommand::ExpireLocally { retention_ms });
        }
    }

    fn postpone_local_expiry(&mut self) {
        self.next_local_expiry_at = self.now + compute_expiry_interval(self.settings.options.retention);
    }

    pub fn handle_generation_events(&mut self, events: Vec<GenerationEvent>) {
        if let Some(leader) = &mut self.leader {
            leader.handle_generation_events(events);
        }
    }

    pub fn handle_store_reply(&mut self, address: ReplyAddress, mut reply: StoreReply) {
        if let StoreReply::Digests { is_current, retention_ms, .. } = &mut reply {
            *is_current = self.is_caught_up && !self.may_lack_writes;
            *retention_ms = self.settings.options.get_retention_ms();
        }
        match reply {
            StoreReply::Records(tombstones) if address.correlation_id == LOCAL_EXPIRY_CORRELATION_ID => {
                // More requests than one batch may have expired.
                if !tombstones.is_empty() {
                    self.next_local_expiry_at = self.now;
                    self.expire_requests_locally();
                }
            }
            _ if address.epoch_index != self.epoch_index => {}
            _ => self.send_message(LEADER_RANK, Message::StoreReply { correlation_id: address.correlation_id, reply }),
        }
    }

    pub fn handle_message(&mut self, source_rank: usize, message: Message) {
        if self.rank.is_some() && self.apply_message(source_rank, message).is_err() {
            self.fail_epoch(RequestEpochEnd::Protocol { rank: source_rank });
        }
    }

    /// Has no effect outside an epoch.
    pub fn send_to_leader(&mut self, message: Message) {
        self.send_message(LEADER_RANK, message);
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        loop {
            let messages = self.leader.as_mut().map(Leader::take_messages).unwrap_or_default();
            if messages.is_empty() {
                return std::mem::take(&mut self.outputs);
            }
            messages.into_iter().for_each(|(rank, message)| self.send_message(rank, message));
        }
    }

    fn send_message(&mut self, destination_rank: usize, message: Message) {
        match self.rank {
            Some(rank) if rank == destination_rank => self.handle_message(rank, message),
            Some(_) => self.outputs.push(Output::Send(destination_rank, message)),
            None => {}
        }
    }

    fn apply_message(&mut self, source_rank: usize, message: Message) -> Result<(), ProtocolError> {
        match message {
            Message::Call(call) => self.leader.as_mut().ok_or(ProtocolError)?.handle_call(source_rank, call)?,
            Message::StoreReply { correlation_id, reply } => {
                self.leader.as_mut().ok_or(ProtocolError)?.handle_store_reply(source_rank, correlation_id, reply)?;
            }
            Message::SessionClosed(index) => {
                self.leader.as_mut().ok_or(ProtocolError)?.remove_session_subscribers(source_rank, index);
            }
            Message::NodeRetention { node_name, retention_ms } => {
                self.leader.as_mut().ok_or(ProtocolError)?.set_node_retention(&node_name, retention_ms);
            }
            Message::BarrierReply => self.leader.as_mut().ok_or(ProtocolError)?.handle_barrier_reply()?,
            Message::Store { correlation_id, command: StoreCommand::Image(command @ ImageCommand::Write { .. }) } => {
                if let Some((next_rank, command)) = command.create_forwarded_write() {
                    self.send_message(next_rank, Message::Store { correlation_id, command });
                }
                self.queue_store_command(correlation_id, StoreCommand::Image(command));
            }
            _ if source_rank != LEADER_RANK => return Err(ProtocolError),
            Message::Store { correlation_id, command } => {
                if let StoreCommand::Write(updates) = &command {
                    // A write includes every token that was sent as a backup.
                    updates.iter().for_each(|update| drop(self.backups.remove(&update.id)));
                }
                // The leader sends this once every store has synced the merge.
                if let StoreCommand::FinishMerge = command {
                    self.is_caught_up = true;
                    self.may_lack_writes = self.epoch_may_lack_writes;
                }
                // The leader starts each search for expired requests with this. A fault can end every epoch during its first.
                if let StoreCommand::SaveClock = command
                    && std::mem::replace(&mut self.has_started_group_expiry, true)
                {
                    self.postpone_local_expiry();
                }
                self.queue_store_command(correlation_id, command);
            }
            Message::Barrier => self.send_message(LEADER_RANK, Message::BarrierReply),
            Message::Backup(updates) => updates.into_iter().try_for_each(|update| self.append_backup(update))?,
            Message::Serve
            | Message::Reply { .. }
            | Message::Usage { .. }
            | Message::Order { .. }
            | Message::Object { .. }
            | Message::AbsentNodes { .. }
            | Message::Listing { .. }
            | Message::Events(_)
            | Message::Groups(_)
            | Message::Deleted(_) => self.outputs.push(Output::Deliver(message)),
        }
        Ok(())
    }

    fn queue_store_command(&mut self, correlation_id: u64, command: StoreCommand) {
        let address = Some(ReplyAddress { epoch_index: self.epoch_index, correlation_id });
        self.outputs.push(Output::Store(StoreJob { command, address }));
    }

    fn append_backup(&mut self, update: Update) -> Result<(), ProtocolError> {
        match self.backups.get_mut(&update.id) {
            Some(backup) if backup.get_end_index() != update.first_index => return Err(ProtocolError),
            Some(backup) => {
                backup.state = update.state;
                backup.tokens.extend(update.tokens);
            }
            None => drop(self.backups.insert(update.id, update)),
        }
        Ok(())
    }
}
