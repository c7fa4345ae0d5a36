//! The request coordinator of one epoch, as a state machine without I/O.
//!
//! It answers every client call, and only it changes a request's `State`. `Replicator` confirms its writes, and
//! `Dispatcher` assigns its requests to groups.
//! Only running requests stay in memory; others are read from the leader's own store for the time of a call.

mod calls;
mod damaged_files;
mod deletion;
mod entry;
mod expiry;
mod generation;
mod groups;
mod interruption;
mod isolation;
mod listing;
mod loading;
mod objects;
mod read_barrier;
mod release;
mod replies;
mod resources;
mod runs;
mod saving;
mod shortage;
mod subscription;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use caldera_engine::SchedulerHandle;

use self::damaged_files::DamagedFiles;
use self::entry::Entry;
use self::expiry::Expiry;
use self::groups::GroupWaits;
use self::loading::LoadQueue;
use self::read_barrier::ReadBarrier;
pub(crate) use self::release::CANCEL_REPLY_TIMEOUT;
use self::replies::Pending;
use self::resources::{AccountSize, DiskSpace};
use self::runs::{Formation, RunStage};
use crate::api::RequestId;
use crate::dispatch::Dispatcher;
use crate::epoch::{ClusterNodes, GroupResources, LeaderLoad};
use crate::marker::EpochId;
use crate::merge::Merge;
use crate::message::{Call, CallId, Message};
use crate::options::{RevocationProbe, ServiceSettings};
use crate::record::{Phase, Update};
use crate::replication::Replicator;
use crate::retention::NodeRetentions;
use crate::store::StoreCommand;
use crate::store::accounts::DiskAccount;
use crate::tombstone::Erasure;

/// Tokens are copied to the memory of the other nodes at this interval, which bounds the loss if the leader dies.
const BACKUP_INTERVAL: Duration = Duration::from_millis(250);

struct RankCall {
    rank: usize,
    call: Call,
}

impl RankCall {
    fn get_key(&self) -> (usize, CallId) {
        (self.rank, self.call.call_id)
    }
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
    replicator: Replicator<Pending>,
    dispatcher: Dispatcher,
    group_waits: GroupWaits,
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
    /// `Some` once the nodes serve.
    serving_since: Option<Duration>,
    formation: Formation,
    retentions: NodeRetentions,
    entries: BTreeMap<RequestId, Entry>,
    barrier: ReadBarrier,
    damaged_files: DamagedFiles,
    /// Calls that wait for a record from the store.
    loading_calls: BTreeMap<RequestId, Vec<RankCall>>,
    loads: LoadQueue,
    /// Submissions that wait for the lookup of their idempotency key.
    key_calls: BTreeMap<[u8; 32], Vec<RankCall>>,
    /// By `RankCall::get_key` of each deletion that is erasing a duplicate, the duplicates that remain.
    duplicate_ids: BTreeMap<(usize, CallId), Vec<RequestId>>,
    /// Of the latest `Body::order`.
    last_sequence: u64,
    /// The quarantined request that runs alone, or will once its write is confirmed.
    trial_id: Option<RequestId>,
    /// From the latest check.
    disk_space: DiskSpace,
    /// Empty unless the disk space is scarce.
    account_sizes: BTreeMap<DiskAccount, AccountSize>,
    next_backup_at: Duration,
    next_save_at: Duration,
    expiry: Expiry,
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
        let merge = Merge::start(node_names.len(), cluster_nodes.witness_count, epoch.counter, epoch.get_expiry_kind());
        Self {
            replicator: Replicator::start(node_names.len(), merge),
            dispatcher: Dispatcher::new(Arc::clone(&settings), scheduler, now),
            group_waits: GroupWaits::default(),
            settings,
            epoch,
            barrier: ReadBarrier::default(),
            damaged_files: DamagedFiles::default(),
            formation: Formation::default(),
            retentions: NodeRetentions::default(),
            node_names,
            cluster_nodes,
            now,
            is_draining: false,
            revocation_probe: None,
            max_request_length: usize::MAX,
            storeless_node_names: Vec::new(),
            resources: GroupResources::default(),
            delayed_interruptions: BTreeMap::new(),
            delayed_cancellations: BTreeSet::new(),
            serving_since: None,
            entries: BTreeMap::new(),
            loading_calls: BTreeMap::new(),
            loads: LoadQueue::default(),
            key_calls: BTreeMap::new(),
            duplicate_ids: BTreeMap::new(),
            last_sequence: 0,
            trial_id: None,
            disk_space: DiskSpace::default(),
            account_sizes: BTreeMap::new(),
            next_backup_at: now,
            next_save_at: now,
            expiry: Expiry::default(),
        }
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
            + self.dispatcher.get_assignment_count()
            + self.loading_calls.len()
            + self.key_calls.len()
            + self.duplicate_ids.len()
    }

    #[cfg(test)]
    pub fn has_unconfirmed_write(&self) -> bool {
        self.replicator.list_purposes().any(|pending| matches!(pending, Pending::Write(_)))
    }

    pub fn take_messages(&mut self) -> Vec<(usize, Message)> {
        self.replicator.take_messages()
    }

    /// Returns when `handle_timeout` is due.
    pub fn get_deadline(&self) -> Option<Duration> {
        let is_idle =
            self.entries.is_empty() && self.delayed_cancellations.is_empty() && self.group_waits.submissions.is_empty();
        let deadline = if is_idle { self.expiry.due_at } else { self.next_backup_at };
        self.serving_since.map(|_| deadline.min(self.replicator.get_deadline().unwrap_or(deadline)))
    }

    pub fn handle_timeout(&mut self) {
        if self.serving_since.is_none() || self.deliver_synced_steps() && self.now < self.next_backup_at {
            return;
        }
        self.next_backup_at = self.now + BACKUP_INTERVAL;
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
        self.replicator.send_backups(&backups);
        self.start_expiry_if_due();
    }

    /// Saves the setting of a node without a store. Each of its relay sessions repeats it.
    pub fn set_node_retention(&mut self, node_name: &str, retention_ms: u64) {
        if self.serving_since.is_some() && !self.retentions.has_setting(node_name, retention_ms) {
            let settings_ms = BTreeMap::from([(node_name.to_owned(), retention_ms)]);
            let markers = self.retentions.update_markers(&settings_ms, self.epoch.counter, |_| false);
            self.start_write(Vec::new(), markers);
        }
    }

    fn start_serving(&mut self) {
        self.serving_since = Some(self.now);
        self.dispatcher.start_serving(self.now);
        self.complete_upgrade();
        self.update_generations();
        self.replicator.broadcast_command(StoreCommand::SetMerged);
        self.announce_groups();
        self.replicator.broadcast_message(&Message::Serve);
        self.finish_stopped_requests();
    }

    fn get_entry(&mut self, id: RequestId) -> &mut Entry {
        self.entries.get_mut(&id).expect("an entry stays in memory while it runs or has a call or a write")
    }

    fn take_unsaved_updates(&mut self) -> Vec<Update> {
        let entries = self.entries.values_mut().filter(|entry| !entry.is_saved());
        entries.map(Entry::take_unsaved_update).collect()
    }

    fn start_write(&mut self, mut updates: Vec<Update>, markers: Vec<Update>) {
        let ids: Vec<_> = updates.iter().map(|update| update.id).collect();
        updates.extend(markers);
        for &id in &ids {
            self.get_entry(id).unconfirmed_write_count += 1;
        }
        let correlation_id = self.replicator.start_write(Pending::Write(ids), updates);
        self.replicator.wait_for_groups(correlation_id, self.dispatcher.send_syncs(correlation_id));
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
        let (epoch, kv_token_capacity) = (self.epoch, self.dispatcher.get_kv_token_capacity());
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
