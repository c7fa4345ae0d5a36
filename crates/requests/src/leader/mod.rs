//! The request coordinator of one epoch, as a state machine without I/O.
//!
//! It is the only writer of the stores, and answers every client call. A write is confirmed when every node has synced
//! it. Only running requests stay in memory; others are read from the leader's own store for the time of a call.

mod calls;
mod damaged_files;
mod deletion;
mod directory;
mod entry;
mod generation;
mod groups;
mod interruption;
mod isolation;
mod loading;
pub(crate) mod prefix_index;
mod read_barrier;
mod release;
mod resources;
mod runs;
mod saving;
mod shortage;
mod subscription;
mod token_sync;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use caldera_engine::{GenerationId, SchedulerHandle};

use self::damaged_files::{DamagedFiles, ERASURE_CORRELATION_ID};
use self::deletion::TombstoneDeletion;
use self::directory::Directory;
use self::entry::Entry;
use self::groups::{Assignment, GroupSessions};
use self::loading::LoadQueue;
use self::read_barrier::ReadBarrier;
pub(crate) use self::release::CANCEL_REPLY_TIMEOUT;
use self::resources::DiskSpace;
use self::runs::{Formation, RunStage};
use self::token_sync::TokenSync;
use crate::api::RequestId;
use crate::epoch::{ClusterNodes, GroupResources, LeaderLoad};
use crate::group_session::GroupSessionId;
use crate::listing::ListingPage;
use crate::marker::EpochId;
use crate::merge::{Merge, MergeAction};
use crate::message::{Call, CallId, Event, LEADER_RANK, Message, Operation, ProtocolError};
use crate::options::{RevocationProbe, ServiceSettings};
use crate::record::{Phase, Update};
use crate::retention::{NodeRetentions, compute_expiry_interval};
use crate::store::{StoreCommand, StoreReply};
use crate::tombstone::Erasure;

/// Tokens are copied to the memory of the other nodes at this interval, which bounds the loss if the leader dies.
const BACKUP_INTERVAL: Duration = Duration::from_millis(250);

const MERGE_CORRELATION_ID: u64 = 0;

/// The reply to a command with this correlation ID is ignored.
const BACKGROUND_CORRELATION_ID: u64 = 1;

struct RankCall {
    rank: usize,
    call: Call,
}

impl RankCall {
    fn get_key(&self) -> (usize, CallId) {
        (self.rank, self.call.call_id)
    }
}

/// What a store command was sent for.
enum Pending {
    CheckSpace { submission: RankCall, awaited_count: usize, space: DiskSpace },
    Write { ids: Vec<RequestId>, awaited_count: usize },
    Load(Vec<RequestId>),
    FindKey([u8; 32]),
    FindDuplicates(RankCall),
    SaveTokens { started_at: Duration, awaited_count: usize },
    ListUsage(RankCall),
    FindOrder(RankCall),
    InspectMarkers,
    ListDeletionMarkers,
    ListExpired,
    SessionBarrier { session_id: GroupSessionId, ids: Vec<RequestId>, awaited_count: usize },
    ListErased(GroupSessionId),
    FindTombstones(TombstoneDeletion),
    DeleteTombstones { deletion: TombstoneDeletion, ids: Vec<RequestId>, awaited_count: usize },
    Directory,
    ReadLabels { call: RankCall, page: ListingPage },
}

#[derive(Clone, Copy)]
pub(crate) struct EpochIdentity {
    pub counter: u64,
    pub id: EpochId,
    /// No node is absent.
    pub is_full: bool,
    pub may_lack_writes: bool,
}

impl EpochIdentity {
    pub fn get_expiry_kind(&self) -> Erasure {
        if self.may_lack_writes { Erasure::LocalExpiry } else { Erasure::Expiry }
    }
}

pub(crate) struct Leader {
    settings: Arc<ServiceSettings>,
    epoch: EpochIdentity,
    node_names: Vec<String>,
    cluster_nodes: ClusterNodes,
    groups: GroupSessions,
    /// The time of the input that is being handled.
    pub now: Duration,
    /// Applies to the calls of every node, in addition to their own `Admission`.
    pub is_draining: bool,
    pub revocation_probe: Option<RevocationProbe>,
    /// See `RequestService::limit_request_length`.
    max_request_length: usize,
    /// Their retention counts, although they are in no epoch of the store.
    pub storeless_node_names: Vec<String>,
    resources: GroupResources,
    /// (deadline, last delivered index) of each request whose last stream closed during a drain.
    delayed_interruptions: BTreeMap<RequestId, (Duration, i64)>,
    /// Interrupted requests whose cancellation generates their lost tokens after the drain.
    delayed_cancellations: BTreeSet<RequestId>,
    /// (destination rank, message).
    outbox: Vec<(usize, Message)>,
    /// By rank, stream events that leave as one message.
    rank_events: Vec<Vec<(CallId, Event)>>,
    /// `Some` until every store has synced the merge.
    merge: Option<Merge>,
    /// `Some` once the nodes serve.
    serving_since: Option<Duration>,
    formation: Formation,
    retentions: NodeRetentions,
    entries: BTreeMap<RequestId, Entry>,
    generations: BTreeMap<GenerationId, Assignment>,
    barrier: ReadBarrier,
    damaged_files: DamagedFiles,
    token_sync: TokenSync,
    /// Calls that wait for a record from the store.
    loading_calls: BTreeMap<RequestId, Vec<RankCall>>,
    loads: LoadQueue,
    /// Submissions that wait for the lookup of their idempotency key.
    key_calls: BTreeMap<[u8; 32], Vec<RankCall>>,
    /// By `RankCall::get_key` of each deletion that is erasing a duplicate, the duplicates that remain.
    duplicate_ids: BTreeMap<(usize, CallId), Vec<RequestId>>,
    pending: BTreeMap<u64, Pending>,
    /// `Some` from the first listing.
    directory: Option<Directory>,
    /// The source of correlation IDs, generation IDs and admission order.
    last_sequence: u64,
    /// The quarantined request that runs alone, or will once its write is confirmed.
    trial_id: Option<RequestId>,
    /// From the latest check.
    disk_space: DiskSpace,
    next_backup_at: Duration,
    next_save_at: Duration,
    next_expiry_at: Duration,
}

impl Leader {
    pub fn start(
        settings: Arc<ServiceSettings>,
        epoch: EpochIdentity,
        node_names: Vec<String>,
        cluster_nodes: ClusterNodes,
        scheduler: Option<SchedulerHandle>,
        now: Duration,
    ) -> Self {
        let (merge, action) =
            Merge::start(node_names.len(), cluster_nodes.witness_count, epoch.counter, epoch.get_expiry_kind());
        let mut leader = Self {
            settings,
            epoch,
            barrier: ReadBarrier::default(),
            damaged_files: DamagedFiles::default(),
            token_sync: TokenSync::default(),
            rank_events: vec![Vec::new(); node_names.len()],
            formation: Formation::default(),
            retentions: NodeRetentions::default(),
            node_names,
            cluster_nodes,
            groups: GroupSessions::new(scheduler, now),
            now,
            is_draining: false,
            revocation_probe: None,
            max_request_length: usize::MAX,
            storeless_node_names: Vec::new(),
            resources: GroupResources::default(),
            delayed_interruptions: BTreeMap::new(),
            delayed_cancellations: BTreeSet::new(),
            outbox: Vec::new(),
            merge: Some(merge),
            serving_since: None,
            entries: BTreeMap::new(),
            generations: BTreeMap::new(),
            loading_calls: BTreeMap::new(),
            loads: LoadQueue::default(),
            key_calls: BTreeMap::new(),
            duplicate_ids: BTreeMap::new(),
            pending: BTreeMap::new(),
            directory: None,
            last_sequence: BACKGROUND_CORRELATION_ID,
            trial_id: None,
            disk_space: DiskSpace::default(),
            next_backup_at: now,
            next_save_at: now,
            next_expiry_at: now,
        };
        leader.apply_merge_action(action);
        leader
    }

    /// Returns the tokens that this node's store lacks.
    pub fn end_epoch(mut self) -> Vec<Update> {
        // Lower `release_limit` to the generated token count, so that a later cancellation regenerates no extra tokens.
        for entry in self.entries.values_mut().filter(|entry| entry.state.is_running()) {
            entry.state.release_limit = entry.get_final_limit();
            entry.state.increment_version(self.epoch.counter);
        }
        self.take_unsaved_updates()
    }

    pub fn get_running_count(&self) -> usize {
        self.entries.values().filter(|entry| entry.state.is_running()).count()
    }

    pub fn get_load(&self) -> Option<LeaderLoad> {
        let entries =
            self.entries.values().filter(|entry| entry.state.is_running() || entry.unconfirmed_write_count > 0);
        let attended_count = entries.clone().filter(|entry| self.is_attended(entry)).count();
        let running_count = entries.count();
        self.serving_since.map(|_| LeaderLoad { running_count, attended_count, is_draining: self.is_draining })
    }

    /// Returns the number of records, calls and commands in memory.
    #[cfg(test)]
    pub fn get_item_count(&self) -> usize {
        self.barrier.get_call_count()
            + self.entries.len()
            + self.generations.len()
            + self.loading_calls.len()
            + self.key_calls.len()
            + self.duplicate_ids.len()
    }

    #[cfg(test)]
    pub fn has_unconfirmed_write(&self) -> bool {
        self.pending.values().any(|pending| matches!(pending, Pending::Write { .. }))
    }

    pub fn take_messages(&mut self) -> Vec<(usize, Message)> {
        let batches = self.rank_events.iter_mut().enumerate().filter(|(_, events)| !events.is_empty());
        self.outbox.extend(batches.map(|(rank, events)| (rank, Message::Events(std::mem::take(events)))));
        std::mem::take(&mut self.outbox)
    }

    /// Returns when `handle_timeout` is due.
    pub fn get_deadline(&self) -> Option<Duration> {
        let is_idle = self.entries.is_empty()
            && self.delayed_cancellations.is_empty()
            && self.groups.absences.held_submissions.is_empty();
        let deadline = if is_idle { self.next_expiry_at } else { self.next_backup_at };
        self.serving_since.map(|_| deadline.min(self.token_sync.get_deadline().unwrap_or(deadline)))
    }

    pub fn handle_timeout(&mut self) {
        if self.serving_since.is_none() || self.deliver_synced_steps() && self.now < self.next_backup_at {
            return;
        }
        let now = self.now;
        self.next_backup_at = now + BACKUP_INTERVAL;
        self.apply_delayed_interruptions();
        self.continue_delayed_cancellations();
        self.advance_trials();
        self.interrupt_overdue_requests();
        self.assign_waiting_requests();
        self.continue_held_submissions();
        self.end_streams_without_group();
        self.answer_cancel_calls();
        self.save_tokens_if_due();
        let entries = self.entries.values_mut().filter(|entry| !entry.is_backed_up());
        let backups: Vec<_> = entries.map(Entry::take_backup_update).collect();
        if !backups.is_empty() {
            self.outbox.extend((1..self.node_names.len()).map(|rank| (rank, Message::Backup(backups.clone()))));
        }
        if now >= self.next_expiry_at {
            self.next_expiry_at = now + compute_expiry_interval(self.settings.options.retention);
            self.broadcast_command(BACKGROUND_CORRELATION_ID, StoreCommand::SaveClock);
            self.query_expired_requests(LEADER_RANK);
            if self.epoch.is_full {
                self.query_store(Pending::ListDeletionMarkers, StoreCommand::ListDeletionMarkers);
            }
        }
    }

    /// Saves the setting of a node without a store. Each of its relay sessions repeats it.
    pub fn set_node_retention(&mut self, node_name: &str, retention_ms: u64) {
        if self.serving_since.is_some() && !self.retentions.has_setting(node_name, retention_ms) {
            let settings_ms = BTreeMap::from([(node_name.to_owned(), retention_ms)]);
            let markers = self.retentions.update_markers(&settings_ms, self.epoch.counter, |_| false);
            self.start_write(Vec::new(), markers);
        }
    }

    /// Each store's clock lacks the time in which that store was not open. So every age is a lower bound, and a request
    /// has expired as soon as one node says so.
    fn query_expired_requests(&mut self, rank: usize) {
        let retention_ms = self.retentions.get_longest_ms();
        self.query_rank(rank, Pending::ListExpired, StoreCommand::ListExpired { retention_ms });
    }

    pub fn handle_store_reply(
        &mut self,
        rank: usize,
        correlation_id: u64,
        reply: StoreReply,
    ) -> Result<(), ProtocolError> {
        if correlation_id == BACKGROUND_CORRELATION_ID {
            return Ok(());
        }
        if let StoreReply::TokensSynced = reply {
            return self.confirm_logged_steps(rank, correlation_id);
        }
        if correlation_id == ERASURE_CORRELATION_ID {
            return self.handle_erasure_reply(reply);
        }
        if correlation_id == MERGE_CORRELATION_ID {
            if let StoreReply::Digests { retention_ms, has_quarantined_file, .. } = reply {
                self.formation.member_retentions_ms.insert(self.node_names[rank].clone(), retention_ms);
                self.damaged_files.may_exist |= has_quarantined_file;
            }
            let action = self.merge.as_mut().ok_or(ProtocolError)?.handle_reply(rank, reply)?;
            self.apply_merge_action(action);
            return Ok(());
        }
        match (self.pending.remove(&correlation_id).ok_or(ProtocolError)?, reply) {
            (
                Pending::CheckSpace { submission, awaited_count, space },
                StoreReply::Space { is_nearly_full, scarce_byte_count },
            ) => {
                let space = DiskSpace {
                    full_rank: space.full_rank.or(is_nearly_full.then_some(rank)),
                    scarce_byte_count: space.scarce_byte_count.into_iter().chain(scarce_byte_count).min(),
                };
                if awaited_count > 1 {
                    let awaited_count = awaited_count - 1;
                    self.pending.insert(correlation_id, Pending::CheckSpace { submission, awaited_count, space });
                } else {
                    self.disk_space = space;
                    self.start_call(submission);
                }
            }
            (Pending::Write { ids, awaited_count }, StoreReply::Done) => {
                if awaited_count > 1 {
                    self.pending.insert(correlation_id, Pending::Write { ids, awaited_count: awaited_count - 1 });
                } else {
                    let has_second_write = self.start_second_write(&ids);
                    ids.into_iter().for_each(|id| self.confirm_write(id));
                    if self.serving_since.is_none() && !has_second_write {
                        self.start_serving();
                    }
                    self.log_tokens();
                    self.raise_release_limits();
                    self.start_loads();
                }
            }
            (Pending::Load(ids), StoreReply::Records(records)) => self.finish_loads(ids, records),
            (Pending::FindKey(key_hash), StoreReply::Key(id)) => self.finish_key_lookup(key_hash, id),
            (Pending::FindDuplicates(call), StoreReply::Duplicates { ids, marker_ids }) => {
                self.delete_duplicates(call, ids, marker_ids);
            }
            (Pending::SaveTokens { started_at, awaited_count: 1 }, StoreReply::Done) => {
                self.schedule_next_save(started_at)
            }
            (Pending::SaveTokens { started_at, awaited_count }, StoreReply::Done) => {
                self.pending
                    .insert(correlation_id, Pending::SaveTokens { started_at, awaited_count: awaited_count - 1 });
            }
            (Pending::ListUsage(RankCall { rank, call }), StoreReply::Usage(totals)) => {
                self.outbox.push((rank, Message::Usage { call_id: call.call_id, totals }));
            }
            (Pending::FindOrder(call), StoreReply::Origin(origin)) => self.send_order(call, origin),
            (Pending::ReadLabels { call, page }, StoreReply::Records(records)) => self.add_labels(call, page, &records),
            (
                Pending::InspectMarkers,
                StoreReply::Markers { deleted_ids, tombstones, latest_epoch_ids, retentions },
            ) => {
                self.retentions = retentions;
                self.start_first_write(&deleted_ids, tombstones, latest_epoch_ids);
            }
            (Pending::FindTombstones(deletion), StoreReply::Tombstones { updates, next_bucket }) => {
                self.delete_tombstones(TombstoneDeletion { next_bucket, ..deletion }, updates);
            }
            (Pending::DeleteTombstones { deletion, awaited_count: 1, .. }, StoreReply::Done) => {
                self.continue_tombstone_deletion(deletion);
            }
            (Pending::DeleteTombstones { deletion, ids, awaited_count }, StoreReply::Done) => {
                self.pending.insert(
                    correlation_id,
                    Pending::DeleteTombstones { deletion, ids, awaited_count: awaited_count - 1 },
                );
            }
            (Pending::ListDeletionMarkers, StoreReply::Ids(ids)) => self.replace_deletion_markers(ids),
            (Pending::ListExpired, StoreReply::Records(records)) => {
                if !records.is_empty() {
                    // More requests than one batch may have expired.
                    self.next_expiry_at = self.now + BACKUP_INTERVAL;
                } else if rank + 1 < self.node_names.len() {
                    self.query_expired_requests(rank + 1);
                }
                for Update { id, state, age_ms, .. } in records {
                    self.route_own_call(id, Operation::Expire { version: state.version, age_ms });
                }
            }
            (Pending::SessionBarrier { session_id, ids, awaited_count: 1 }, StoreReply::Done) => {
                self.query_store(Pending::ListErased(session_id), StoreCommand::ListErased(ids));
            }
            (Pending::SessionBarrier { session_id, ids, awaited_count }, StoreReply::Done) => {
                let awaited_count = awaited_count - 1;
                self.pending.insert(correlation_id, Pending::SessionBarrier { session_id, ids, awaited_count });
            }
            (Pending::ListErased(session_id), StoreReply::Ids(ids)) => self.purge_recovered_cache(session_id, ids),
            (Pending::Directory, reply) => self.continue_directory(reply)?,
            _ => return Err(ProtocolError),
        }
        Ok(())
    }

    fn apply_merge_action(&mut self, action: MergeAction) {
        match action {
            MergeAction::Send(commands) => self.outbox.extend(
                commands
                    .into_iter()
                    .map(|(rank, command)| (rank, Message::Store { correlation_id: MERGE_CORRELATION_ID, command })),
            ),
            MergeAction::Finish(running_records) => {
                self.merge = None;
                self.load_merged_records(running_records);
                self.broadcast_command(BACKGROUND_CORRELATION_ID, StoreCommand::FinishMerge);
                self.check_recovered_caches();
                self.query_store(Pending::InspectMarkers, StoreCommand::InspectMarkers);
            }
        }
    }

    fn start_serving(&mut self) {
        self.serving_since = Some(self.now);
        self.complete_upgrade();
        self.update_generations();
        self.broadcast_command(BACKGROUND_CORRELATION_ID, StoreCommand::SetMerged);
        self.announce_groups();
        self.broadcast_message(&Message::Serve);
        self.finish_stopped_requests();
    }

    fn allocate_sequence(&mut self) -> u64 {
        self.last_sequence += 1;
        self.last_sequence
    }

    fn get_entry(&mut self, id: RequestId) -> &mut Entry {
        self.entries.get_mut(&id).expect("an entry stays in memory while it runs or has a call or a write")
    }

    fn take_unsaved_updates(&mut self) -> Vec<Update> {
        let entries = self.entries.values_mut().filter(|entry| !entry.is_saved());
        entries.map(Entry::take_unsaved_update).collect()
    }

    pub fn broadcast_message(&mut self, message: &Message) {
        self.outbox.extend((0..self.node_names.len()).map(|rank| (rank, message.clone())));
    }

    fn broadcast_command(&mut self, correlation_id: u64, command: StoreCommand) {
        self.broadcast_message(&Message::Store { correlation_id, command });
    }

    /// Reads from the leader's own store, which executes commands in order and so reflects every earlier write.
    fn query_store(&mut self, pending: Pending, command: StoreCommand) {
        self.query_rank(LEADER_RANK, pending, command);
    }

    fn query_rank(&mut self, rank: usize, pending: Pending, command: StoreCommand) {
        let correlation_id = self.allocate_sequence();
        self.pending.insert(correlation_id, pending);
        self.outbox.push((rank, Message::Store { correlation_id, command }));
    }

    fn start_write(&mut self, mut updates: Vec<Update>, markers: Vec<Update>) {
        let ids: Vec<_> = updates.iter().map(|update| update.id).collect();
        updates.extend(markers);
        for &id in &ids {
            self.get_entry(id).unconfirmed_write_count += 1;
        }
        let correlation_id = self.allocate_sequence();
        let awaited_count = self.node_names.len() + self.groups.send_syncs(correlation_id);
        self.pending.insert(correlation_id, Pending::Write { ids, awaited_count });
        self.broadcast_command(correlation_id, StoreCommand::Write(updates));
    }

    /// Holds any phase but `Running` until the run is confirmed. A held phase then precedes the one that a call asks for.
    fn write_phase(&mut self, id: RequestId, phase: Phase) {
        let entry = self.get_entry(id);
        if entry.run_stage == RunStage::Confirmed {
            let phase = entry.held_phase.take().unwrap_or(phase);
            self.write_phases(vec![(id, phase)]);
        } else if matches!(phase, Phase::Running(_)) {
            self.write_phases(vec![(id, phase)]);
        } else {
            entry.held_phase.get_or_insert(phase);
            self.stop_generation(id);
        }
    }

    fn write_phases(&mut self, phases: Vec<(RequestId, Phase)>) {
        let updates = phases.into_iter().map(|(id, phase)| self.apply_phase(id, phase)).collect();
        self.start_write(updates, Vec::new());
    }

    /// Returns the update with the new phase and all unsaved tokens, and stops a request that no longer runs.
    fn apply_phase(&mut self, id: RequestId, phase: Phase) -> Update {
        let (epoch, kv_token_capacity) = (self.epoch, self.groups.get_kv_token_capacity());
        let entry = self.get_entry(id);
        let was_stopped = !entry.state.is_running();
        entry.state.phase = phase;
        entry.state.is_cancelling = entry.state.is_cancelled();
        entry.state.release_limit = entry.compute_release_limit(kv_token_capacity);
        entry.state.increment_version(epoch.counter);
        if entry.state.is_running() && (was_stopped || entry.run_stage == RunStage::FirstWrite) {
            entry.state.choose_run_id(epoch.id);
        }
        let update = Update { keeps_age: was_stopped, ..entry.take_unsaved_update() };
        if !entry.state.is_running() {
            self.stop_generation(id);
            self.end_quarantine(id);
        } else if was_stopped {
            entry.run_stage = RunStage::FirstWrite;
        }
        update
    }

    fn confirm_write(&mut self, id: RequestId) {
        let entry = self.get_entry(id);
        entry.unconfirmed_write_count -= 1;
        if entry.unconfirmed_write_count > 0 {
            return;
        }
        (entry.confirmed_state, entry.run_stage) = (entry.state.clone(), RunStage::Confirmed);
        if self.trial_id == Some(id) {
            self.start_trial(id);
        }
        self.confirm_start(id);
        let entry = self.get_entry(id);
        entry.confirmed_limit = entry.state.release_limit;
        let has_cancel_calls = !entry.cancel_calls.is_empty();
        self.release_tokens(id);
        if has_cancel_calls {
            self.answer_cancel_calls();
        }
        if let Some(directory) = &mut self.directory {
            let entry = &self.entries[&id];
            directory.update_listing(id, &entry.body, &entry.state, entry.released_count as u32);
        }
        if self.entries[&id].state.is_erased() {
            return self.finish_erasure(id);
        }
        let calls = std::mem::take(&mut self.get_entry(id).deferred_calls);
        self.execute_calls(id, calls);
        if let Some(phase) = self.entries.get_mut(&id).and_then(|entry| entry.held_phase.take()) {
            self.write_phase(id, phase);
        }
    }

    fn drop_unused_entry(&mut self, id: RequestId) {
        let entry = self.get_entry(id);
        if !entry.state.is_running() && entry.unconfirmed_write_count == 0 && entry.subscribers.is_empty() {
            self.entries.remove(&id);
        }
    }
}
