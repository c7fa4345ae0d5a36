//! The two writes with which a run starts or completes, and with which an epoch forms. See journal/run-counts.md.
//!
//! A write may reach any subset of the disks. A second write follows only once every member has the first, so a disk
//! that has the second proves that every later group has the first. Only second writes set the fields that outrank an
//! expiry or a later version.

use std::collections::{BTreeMap, BTreeSet};

use super::Leader;
use super::entry::Entry;
use crate::api::{RequestError, RequestId};
use crate::marker::{EpochId, Marker};
use crate::record::{Phase, Update};
use crate::tombstone::Erasure;

/// The unconfirmed write of a submission, of a return to `Phase::Running`, or of a running request at formation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RunStage {
    FirstWrite,
    /// It raises `State::run_count`.
    SecondWrite,
    Confirmed,
}

/// What an epoch keeps between its merge and the start of serving.
#[derive(Default)]
pub(super) struct Formation {
    /// By node name.
    pub member_retentions_ms: BTreeMap<String, u64>,
    /// Expiry tombstones whose phase is `Running`. An absent node may have the second write of that run.
    expired_runs: Vec<Update>,
    /// Requests that have stopped, and whose `State::released_count` does not cover their output.
    stopped_entries: Vec<Entry>,
    /// For the second write.
    markers: Vec<Update>,
}

impl Entry {
    /// Called when every member has synced a write. Changes the state, and returns true, if a second one must follow.
    fn prepare_second_write(&mut self, may_lack_writes: bool) -> bool {
        if self.state.is_erased() {
            return false;
        }
        if self.run_stage == RunStage::FirstWrite {
            self.run_stage = RunStage::SecondWrite;
            self.state.count_run(may_lack_writes);
            return true;
        }
        if self.unconfirmed_write_count > 1 {
            return false;
        }
        let is_completed = matches!(self.state.phase, Phase::Completed(_));
        let is_new_completion = is_completed && !std::mem::replace(&mut self.state.is_completion_confirmed, true);
        // If the first write released these tokens and reached only the leader's disk, its return would add them to a
        // request that the others have cancelled.
        self.raise_released_count() || is_new_completion
    }
}

impl Leader {
    pub(super) fn load_merged_records(&mut self, records: Vec<Update>) {
        let (expired_runs, records): (_, Vec<_>) = records.into_iter().partition(|record| record.state.is_erased());
        self.formation.expired_runs = expired_runs;
        for entry in records.into_iter().filter_map(Entry::from_record) {
            if !entry.get_status().is_generating() {
                self.formation.stopped_entries.push(entry);
            } else if self.is_draining && self.is_cancellation_pending(&entry) {
                self.delayed_cancellations.insert(entry.id);
            } else if !self.is_cancellation_blocked(&entry) {
                self.entries.insert(entry.id, entry);
            }
        }
    }

    /// Returns the requests of `selected_ids` with their later choices, and those of each call that an interrupted merge
    /// has copied only in part.
    fn list_rejected_requests(&self, selected_ids: &[RequestId]) -> Vec<RequestId> {
        let mut provisional_counts = BTreeMap::<RequestId, u32>::new();
        for entry in self.entries.values().filter(|entry| entry.state.is_provisional) {
            *provisional_counts.entry(entry.get_call_id()).or_default() += 1;
        }
        for entry in self.entries.values().filter(|entry| !entry.state.is_provisional) {
            provisional_counts.remove(&entry.get_call_id());
        }
        let is_rejected = |entry: &&Entry| {
            let (call_id, choice_count) = (entry.get_call_id(), entry.body.request.metadata.choice_count);
            let is_partial = provisional_counts.get(&call_id).is_some_and(|&count| count < choice_count);
            is_partial || selected_ids.contains(&entry.id) || selected_ids.contains(&call_id)
        };
        self.entries.values().filter(is_rejected).map(|entry| entry.id).collect()
    }

    /// The first write of the epoch. It confirms the stalled epoch counts before a request can crash the group again.
    pub(super) fn start_first_write(
        &mut self,
        selected_ids: &[RequestId],
        tombstones: Vec<Update>,
        objects: Vec<Update>,
        parent_ids: Vec<EpochId>,
    ) {
        debug_assert!(
            self.entries.values().all(|entry| entry.unconfirmed_write_count == 0),
            "a write precedes formation"
        );
        let erased_ids = BTreeSet::from_iter(tombstones.iter().map(|tombstone| tombstone.id));
        self.entries.retain(|id, _| !erased_ids.contains(id));
        self.formation.stopped_entries.retain(|entry| !erased_ids.contains(&entry.id));
        erased_ids.into_iter().for_each(|id| self.dispatcher.purge_request(id));
        let (epoch, rejected_ids, mut updates) = (self.epoch, self.list_rejected_requests(selected_ids), Vec::new());
        for (id, mut phase) in self.assess_running_requests() {
            let entry = self.get_entry(id);
            if rejected_ids.contains(&id) {
                // Only a marker of a deletion selects a request that is not provisional.
                let erasure = if entry.state.is_provisional { Erasure::Expiry } else { Erasure::Deletion };
                entry.state.phase = Phase::Failed(RequestError::Deleted);
                entry.state.increment_version(epoch.counter);
                updates.push(self.apply_erasure(id, erasure));
                continue;
            }
            if !matches!(phase, Phase::Running(_)) {
                entry.held_phase = Some(std::mem::replace(&mut phase, entry.get_running_phase()));
            }
            entry.run_stage = RunStage::FirstWrite;
            entry.state.set_run_count(entry.state.get_run_count());
            updates.push(self.apply_phase(id, phase));
        }
        let mut expired_runs = std::mem::take(&mut self.formation.expired_runs);
        for Update { state, .. } in &mut expired_runs {
            state.phase = Phase::Failed(RequestError::Deleted);
            state.count_run(epoch.may_lack_writes);
            state.increment_version(epoch.counter);
        }
        let is_removed = |name: &String| epoch.is_full && !self.storeless_node_names.contains(name);
        self.formation.markers =
            self.retentions.update_markers(&self.formation.member_retentions_ms, epoch.counter, is_removed);
        self.formation.markers.push(Marker::Epoch { id: epoch.id, parent_ids }.into_update());
        self.start_write(updates, [expired_runs, tombstones, objects].concat());
    }

    /// Called when every member has synced a write of `ids`. Returns whether it has started another.
    pub(super) fn start_second_write(&mut self, ids: &[RequestId]) -> bool {
        let (mut updates, markers) = (Vec::new(), std::mem::take(&mut self.formation.markers));
        let may_lack_writes = self.epoch.may_lack_writes;
        for &id in ids {
            let entry = self.get_entry(id);
            if entry.state.pending_expiry.is_some() {
                entry.state.confirm_expiry();
                updates.push(Update::from_state(id, entry.state.clone()));
            } else if entry.prepare_second_write(may_lack_writes) {
                updates.push(self.apply_phase(id, self.entries[&id].state.phase.clone()));
            }
        }
        (!updates.is_empty() || !markers.is_empty()).then(|| self.start_write(updates, markers)).is_some()
    }

    /// Does what the first read of each would do, so that the usage counts their whole output.
    pub(super) fn finish_stopped_requests(&mut self) {
        let entries = std::mem::take(&mut self.formation.stopped_entries);
        let phases = Vec::from_iter(entries.iter().map(|entry| (entry.id, entry.get_phase_to_rewrite())));
        self.entries.extend(entries.into_iter().map(|entry| (entry.id, entry)));
        if !phases.is_empty() {
            self.write_phases(phases);
        }
    }
}
