//! What the reports of the groups, and the start and end of their sessions, mean for requests and their writes.

use std::collections::BTreeSet;

use super::{Leader, Pending, RankCall};
use crate::api::{RequestError, RequestId};
use crate::dispatch::{ClosedSession, LOCAL_SESSION_ID};
use crate::group_session::{ClusterMembers, GroupCommand, GroupReport, GroupSessionId};
use crate::message::{Message, Operation, ProtocolError};
use crate::replication::CorrelationId;
use crate::store::StoreCommand;

/// What waits for a group to become ready.
#[derive(Default)]
pub(super) struct GroupWaits {
    /// See `Dispatcher::awaits_any_group` and `Dispatcher::awaits_owner_group`.
    pub submissions: Vec<RankCall>,
    /// Likewise, the admissions that were in flight when the last session ended.
    write_ids: Vec<CorrelationId>,
    /// Cancellations whose lost tokens did not fit. Each group that becomes ready retries them.
    pub cancellation_ids: BTreeSet<RequestId>,
}

impl Leader {
    pub fn take_group_commands(&mut self) -> Vec<(GroupSessionId, GroupCommand)> {
        self.dispatcher.take_commands()
    }

    /// After an error, the caller must close the session.
    pub fn handle_group_report(
        &mut self,
        session_id: GroupSessionId,
        report: GroupReport,
    ) -> Result<(), ProtocolError> {
        match (report, self.has_group_session(session_id)) {
            (GroupReport::Opened { group, limits, cached_ids, mut previous_ids, prefixes }, false) => {
                if let Some(previous_id) = self.dispatcher.find_session(&group.name) {
                    self.close_group_session(previous_id);
                }
                // A request that has moved meanwhile keeps its new group.
                previous_ids.retain(|id| self.entries.get(id).is_none_or(|entry| entry.generation_id.is_none()));
                self.dispatcher.open_session(session_id, *group, limits, cached_ids, previous_ids, prefixes);
                self.check_recovered_caches();
            }
            (GroupReport::Events(events), true) => self.handle_generation_events(events),
            (GroupReport::Synced, true) => {
                let correlation_id = self.dispatcher.take_synced_write(session_id)?;
                self.confirm_group_sync(correlation_id);
            }
            (GroupReport::Draining(is_draining), true) => {
                self.dispatcher.set_draining(session_id, is_draining)?;
                self.handle_group_change();
            }
            (GroupReport::PlannedEnd, true) => self.end_group_session(session_id, true),
            _ => return Err(ProtocolError),
        }
        Ok(())
    }

    pub fn has_group_session(&self, session_id: GroupSessionId) -> bool {
        self.dispatcher.has_session(session_id)
    }

    /// Reassigns the session's requests. An unknown `session_id` is ignored.
    pub fn close_group_session(&mut self, session_id: GroupSessionId) {
        self.end_group_session(session_id, false);
    }

    fn end_group_session(&mut self, session_id: GroupSessionId, is_planned: bool) {
        let Some(ClosedSession { lost_ids, waiting_writes }) = self.dispatcher.close_session(session_id, self.now)
        else {
            return;
        };
        if let Some(ids) = lost_ids {
            ids.iter().for_each(|&id| self.stop_generation(id));
            if self.serving_since.is_some() {
                if is_planned {
                    self.disregard_session_end(&ids);
                }
                self.assess_lost_requests(ids);
            }
        }
        self.handle_group_change();
        self.continue_writes(waiting_writes);
    }

    fn confirm_group_sync(&mut self, correlation_id: CorrelationId) {
        if let Some(pending) = self.replicator.confirm_group_sync(correlation_id) {
            self.finish_write(pending).expect("only a write of requests waits for a group");
        }
    }

    /// Each of `correlation_ids` is a write whose group has not answered its `Sync`.
    fn continue_writes(&mut self, correlation_ids: impl IntoIterator<Item = CorrelationId>) {
        for correlation_id in correlation_ids {
            let group_count = self.repeat_admission(correlation_id);
            self.replicator.wait_for_groups(correlation_id, group_count);
            self.confirm_group_sync(correlation_id);
        }
    }

    /// Returns the number of other groups for which the write `correlation_id` now waits. Without one, its submission is
    /// refused, and the saved request runs later, as one does that was in flight at the end of an epoch.
    fn repeat_admission(&mut self, correlation_id: CorrelationId) -> usize {
        let Some(Pending::Write(ids)) = self.replicator.get_purpose(correlation_id) else { return 0 };
        let ids = Vec::from_iter(ids.iter().copied().filter(|id| self.entries[id].state.is_running()));
        let dispatcher = &mut self.dispatcher;
        if let Some(generation_id) = ids.iter().find_map(|id| self.entries[id].generation_id) {
            dispatcher.require_sync(dispatcher.get_session_id(generation_id));
            return dispatcher.send_syncs(correlation_id);
        }
        let must_wait =
            |id| dispatcher.awaits_any_group(self.now) || dispatcher.awaits_owner_group(&self.entries[id].body.request);
        if ids.iter().any(must_wait) {
            self.group_waits.write_ids.push(correlation_id);
            return 1;
        }
        for id in ids {
            let calls = &mut self.get_entry(id).deferred_calls;
            let submissions =
                Vec::from_iter(calls.extract_if(.., |call| matches!(call.call.operation, Operation::Submit(..))));
            submissions.iter().for_each(|call| self.send_reply(call, Err(RequestError::Unavailable)));
        }
        0
    }

    pub(super) fn continue_held_submissions(&mut self) {
        let write_ids = std::mem::take(&mut self.group_waits.write_ids);
        self.continue_writes(write_ids);
        std::mem::take(&mut self.group_waits.submissions).into_iter().for_each(|call| self.start_submission(call));
    }

    /// Assigns the requests whose previous group has not returned in time.
    pub(super) fn assign_waiting_requests(&mut self) {
        if self.dispatcher.take_waiting_flag() {
            self.update_generations();
            self.dispatcher.retain_previous_groups(|id| self.entries.contains_key(id));
        }
    }

    pub(super) fn announce_groups(&mut self) {
        if let Some(groups) = self.dispatcher.list_remote_groups() {
            let (kv_token_capacity, has_unknown_capacity) = self.dispatcher.get_announced_kv_capacity();
            let members = ClusterMembers {
                epoch_counter: self.epoch.counter,
                store_node_names: self.node_names.clone(),
                groups,
                unreached_node_names: self.list_unreached_nodes(),
                kv_token_capacity,
                has_unknown_capacity,
            };
            self.replicator.broadcast_message(&Message::Groups(members));
        }
    }

    /// Tells every node which groups compute, moves the requests of those that drain, and assigns those without one.
    fn handle_group_change(&mut self) {
        let ids = self.dispatcher.list_drained_requests(|id| self.entries[&id].create_view());
        ids.into_iter().for_each(|id| self.stop_generation(id));
        self.announce_groups();
        if self.serving_since.is_some() {
            self.update_generations();
        }
    }

    /// Looks for cached pages whose request is deleted or was never saved, once the stores are merged. For the local
    /// group, the reply precedes the confirmation of formation's writes, so no restored request can share those pages.
    pub(super) fn check_recovered_caches(&mut self) {
        if !self.replicator.is_merged() {
            return;
        }
        for (session_id, ids) in self.dispatcher.take_recovered_caches() {
            if session_id == LOCAL_SESSION_ID {
                self.replicator.query_store(Pending::ListErased(session_id), StoreCommand::ListErased(ids));
            } else {
                self.replicator.start_write(Pending::SessionBarrier { session_id, ids }, Vec::new());
            }
        }
    }

    pub(super) fn purge_recovered_cache(&mut self, session_id: GroupSessionId, erased_ids: Vec<RequestId>) {
        if let Some(kv_token_capacity) = self.dispatcher.purge_recovered_cache(session_id, erased_ids, self.now) {
            self.end_shortages(kv_token_capacity);
            self.handle_group_change();
            self.continue_held_submissions();
        }
    }

    /// Ends the streams that have waited `RequestOptions::grace_period` for a group.
    pub(super) fn end_streams_without_group(&mut self) {
        let grace_period = self.settings.options.grace_period;
        if self.dispatcher.get_outage_start().is_some_and(|start| self.now >= start.saturating_add(grace_period)) {
            self.end_waiting_streams();
        }
    }
}
