//! The leader's end of the group sessions, and the choice of a group for each request. See journal/several-groups.md.

mod absence;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use caldera_engine::{GenerationId, Refusal, SchedulerHandle, SchedulerPort, create_scheduler};

use self::absence::Absences;
use super::entry::Isolation;
use super::prefix_index::{PrefixIndex, hash_prompt_blocks};
use super::{Leader, Pending};
use crate::api::{NewRequest, Owner, RequestError, RequestId};
use crate::group_session::{ClusterMembers, GroupCommand, GroupDescription, GroupReport, GroupSessionId};
use crate::message::{LEADER_RANK, Message, Operation, ProtocolError};
use crate::store::{StoreCommand, StoreReply};

pub(super) const LOCAL_SESSION_ID: GroupSessionId = 0;

/// One more running request is predicted to delay a reply as much as the prefill of this many tokens does.
const RUNNING_REQUEST_COST: usize = 512;

fn has_owner_limits(request: &NewRequest) -> bool {
    request.policy.max_running_count.is_some() || request.policy.max_waiting_count.is_some()
}

pub(super) struct Assignment {
    pub request_id: RequestId,
    pub session_id: GroupSessionId,
    /// Estimated until the first `GenerationEvent::Progress`.
    remaining_prefill_count: usize,
}

struct GroupSession {
    scheduler: SchedulerHandle,
    /// `None` if the group shares the store's epoch. Otherwise `scheduler` only counts the waiting requests of this port.
    remote: Option<(GroupDescription, SchedulerPort)>,
    /// The requests that have KV from before the session, until the store is asked about them.
    cached_ids: Option<Vec<RequestId>>,
    /// The same requests, for `choose_group`. Unlike `Absences::previous_groups`, they outlast both kinds of epoch.
    recovered_ids: BTreeSet<RequestId>,
    /// The purge of the deleted ones among them precedes any generation.
    is_ready: bool,
    /// It has an admission or a purge for which the next write must wait.
    needs_sync: bool,
    /// The correlation ID of the write for each unanswered `GroupCommand::Sync`.
    waiting_writes: VecDeque<u64>,
    prefixes: PrefixIndex,
    /// The predicted work of its assignments, in tokens.
    load: usize,
    /// The number of its assignments, for each owner that has any.
    owner_counts: BTreeMap<[u8; 32], usize>,
}

impl GroupSession {
    fn new(scheduler: SchedulerHandle, remote: Option<(GroupDescription, SchedulerPort)>) -> Self {
        let (cached_ids, needs_sync, waiting_writes, prefixes, load, owner_counts) = Default::default();
        Self {
            is_ready: remote.is_none(),
            scheduler,
            remote,
            cached_ids,
            recovered_ids: BTreeSet::new(),
            needs_sync,
            waiting_writes,
            prefixes,
            load,
            owner_counts,
        }
    }

    fn is_draining(&self) -> bool {
        self.remote.as_ref().is_some_and(|(group, _)| group.is_draining)
    }
}

pub(super) struct GroupSessions {
    sessions: BTreeMap<GroupSessionId, GroupSession>,
    outbox: Vec<(GroupSessionId, GroupCommand)>,
    /// The start of the epoch, or the latest time at which the set of ready sessions changed.
    changed_at: Duration,
    pub absences: Absences,
}

impl GroupSessions {
    pub fn new(local_scheduler: Option<SchedulerHandle>, now: Duration) -> Self {
        let local_session = local_scheduler.map(|scheduler| (LOCAL_SESSION_ID, GroupSession::new(scheduler, None)));
        Self {
            sessions: local_session.into_iter().collect(),
            outbox: Vec::new(),
            changed_at: now,
            absences: Absences::default(),
        }
    }

    /// Returns `None` while no group can compute.
    pub fn get_stable_since(&self) -> Option<Duration> {
        self.sessions.values().any(|session| session.is_ready).then_some(self.changed_at)
    }

    /// Returns that of the largest group with a session, or 0. See also `get_absent_kv_capacity`.
    pub fn get_kv_token_capacity(&self) -> usize {
        self.sessions.values().map(|session| session.scheduler.get_limits().kv_token_capacity).max().unwrap_or(0)
    }

    /// The generation has left the queue.
    pub fn remove_waiting_generation(&self, session_id: GroupSessionId, id: GenerationId) {
        if let Some((_, port)) = self.sessions.get(&session_id).and_then(|session| session.remote.as_ref()) {
            port.waiting_set.remove_generation(id);
        }
    }

    pub fn set_remaining_prefill(&mut self, assignment: &mut Assignment, token_count: usize) {
        let previous_count = std::mem::replace(&mut assignment.remaining_prefill_count, token_count);
        self.sessions
            .entry(assignment.session_id)
            .and_modify(|session| session.load = session.load - previous_count + token_count);
    }

    /// `assignment` is that of the generation `id`, whose request belongs to `owner`.
    pub fn remove_assignment(&mut self, id: GenerationId, assignment: &Assignment, owner: Owner) {
        self.remove_waiting_generation(assignment.session_id, id);
        let Some(session) = self.sessions.get_mut(&assignment.session_id) else { return };
        session.load -= RUNNING_REQUEST_COST + assignment.remaining_prefill_count;
        if let Some(count @ 2..) = session.owner_counts.remove(&owner.0) {
            session.owner_counts.insert(owner.0, count - 1);
        }
    }

    pub fn require_sync(&mut self, session_id: GroupSessionId) {
        self.sessions.entry(session_id).and_modify(|session| session.needs_sync = session.remote.is_some());
    }

    /// Returns the number of groups for which the write `correlation_id` must wait.
    pub fn send_syncs(&mut self, correlation_id: u64) -> usize {
        let previous_count = self.outbox.len();
        for (&id, session) in &mut self.sessions {
            if std::mem::take(&mut session.needs_sync) {
                session.waiting_writes.push_back(correlation_id);
                self.outbox.push((id, GroupCommand::Sync));
            }
        }
        self.outbox.len() - previous_count
    }
}

impl Leader {
    pub fn take_group_commands(&mut self) -> Vec<(GroupSessionId, GroupCommand)> {
        std::mem::take(&mut self.groups.outbox)
    }

    /// After an error, the caller must close the session.
    pub fn handle_group_report(
        &mut self,
        session_id: GroupSessionId,
        report: GroupReport,
    ) -> Result<(), ProtocolError> {
        match (report, self.groups.sessions.get_mut(&session_id)) {
            (GroupReport::Opened { group, fingerprint, limits, cached_ids, previous_ids, prefixes }, None)
                if fingerprint == self.settings.fingerprint =>
            {
                let has_same_name = |session: &GroupSession| session.get_name() == Some(&group.name);
                if let Some((&previous_id, _)) = self.groups.sessions.iter().find(|(_, session)| has_same_name(session))
                {
                    self.close_group_session(previous_id);
                }
                let absences = &mut self.groups.absences;
                absences.group_count = group.group_count;
                absences.kv_token_capacities.insert(group.name.clone(), limits.kv_token_capacity);
                // A request that has moved meanwhile keeps its new group.
                for id in previous_ids
                    .into_iter()
                    .filter(|id| self.entries.get(id).is_none_or(|entry| entry.generation_id.is_none()))
                {
                    absences.previous_groups.entry(id).or_insert_with(|| group.name.clone());
                }
                let earlier_prefixes = absences.prefixes.remove(&group.name).unwrap_or_default().list_requests();
                let (scheduler, port) = create_scheduler(limits, drop);
                let mut session = GroupSession::new(scheduler, Some((*group, port)));
                session.recovered_ids.extend(&cached_ids);
                for (id, block_hashes) in earlier_prefixes.into_iter().chain(prefixes) {
                    if session.recovered_ids.contains(&id) {
                        session.prefixes.insert_request(id, block_hashes, limits.kv_token_capacity);
                    }
                }
                self.groups.sessions.insert(session_id, session);
                self.set_recovered_cache(session_id, cached_ids);
            }
            (GroupReport::Events(events), Some(_)) => self.handle_generation_events(events),
            (GroupReport::Synced, Some(session)) => {
                let correlation_id = session.waiting_writes.pop_front().ok_or(ProtocolError)?;
                self.handle_store_reply(LEADER_RANK, correlation_id, StoreReply::Done)?;
            }
            (GroupReport::Draining(is_draining), Some(GroupSession { remote: Some((group, _)), .. })) => {
                group.is_draining = is_draining;
                self.handle_group_change();
            }
            _ => return Err(ProtocolError),
        }
        Ok(())
    }

    pub fn has_group_session(&self, session_id: GroupSessionId) -> bool {
        self.groups.sessions.contains_key(&session_id)
    }

    /// Reassigns the session's requests. An unknown `session_id` is ignored.
    pub fn close_group_session(&mut self, session_id: GroupSessionId) {
        let Some(mut session) = self.groups.sessions.remove(&session_id) else { return };
        if let Some(name) = session.get_name().cloned() {
            self.groups.absences.ended_at.extend(session.is_ready.then(|| (name.clone(), self.now)));
            self.groups.absences.prefixes.insert(name, std::mem::take(&mut session.prefixes));
        }
        if session.is_ready {
            (self.groups.changed_at, self.groups.absences.started_at) = (self.now, self.now);
            let assignments = self.generations.values().filter(|assignment| assignment.session_id == session_id);
            let ids = Vec::from_iter(assignments.map(|assignment| assignment.request_id));
            ids.iter().for_each(|&id| self.stop_generation(id));
            self.groups
                .absences
                .previous_groups
                .extend(ids.iter().filter_map(|&id| Some((id, session.get_name()?.clone()))));
            if self.serving_since.is_some() {
                self.assess_lost_requests(ids);
            }
        }
        self.handle_group_change();
        self.continue_writes(session.waiting_writes);
    }

    /// Each of `correlation_ids` is a write whose group has not answered its `Sync`.
    fn continue_writes(&mut self, correlation_ids: impl IntoIterator<Item = u64>) {
        for correlation_id in correlation_ids {
            if !self.repeat_admission(correlation_id) {
                let result = self.handle_store_reply(LEADER_RANK, correlation_id, StoreReply::Done);
                result.expect("a write stays pending until every group has answered");
            }
        }
    }

    /// Returns whether the write `correlation_id` now waits for another group. Without one, its submission is refused,
    /// and the saved request runs later, as one does that was in flight at the end of an epoch.
    fn repeat_admission(&mut self, correlation_id: u64) -> bool {
        let Some(Pending::Write { ids, .. }) = self.pending.get(&correlation_id) else { return false };
        let ids = Vec::from_iter(ids.iter().copied().filter(|id| self.entries[id].state.is_running()));
        if let Some(generation_id) = ids.iter().find_map(|id| self.entries[id].generation_id) {
            self.groups.require_sync(self.generations[&generation_id].session_id);
            return self.groups.send_syncs(correlation_id) > 0;
        }
        if ids.iter().any(|id| self.awaits_any_group() || self.awaits_owner_group(&self.entries[id].body.request)) {
            self.groups.absences.held_write_ids.push(correlation_id);
            return true;
        }
        for id in ids {
            let calls = &mut self.get_entry(id).deferred_calls;
            let submissions =
                Vec::from_iter(calls.extract_if(.., |call| matches!(call.call.operation, Operation::Submit(..))));
            submissions.iter().for_each(|call| self.send_reply(call, Err(RequestError::Unavailable)));
        }
        false
    }

    /// Returns the groups that have a ready session, or `None` if the store shares the epochs of a single group.
    pub(super) fn list_remote_groups(&self) -> Option<Vec<GroupDescription>> {
        let ready_sessions = self.groups.sessions.values().filter(|session| session.is_ready);
        let groups = ready_sessions.filter_map(|session| Some(session.remote.as_ref()?.0.clone()));
        (!self.has_group_session(LOCAL_SESSION_ID)).then(|| groups.collect())
    }

    pub(super) fn announce_groups(&mut self) {
        if let Some(groups) = self.list_remote_groups() {
            let absences = &self.groups.absences;
            self.broadcast_message(&Message::Groups(ClusterMembers {
                epoch_counter: self.epoch.counter,
                store_node_names: self.node_names.clone(),
                groups,
                unreached_node_names: self.list_unreached_nodes(),
                kv_token_capacity: absences.kv_token_capacities.values().copied().max(),
                has_unknown_capacity: absences.kv_token_capacities.is_empty() || absences.has_unknown_group(),
            }));
        }
    }

    /// Tells every node which groups compute, moves the requests of those that drain, and assigns those without one.
    fn handle_group_change(&mut self) {
        let sessions = &self.groups.sessions;
        let must_move = |assignment: &&Assignment| {
            sessions[&assignment.session_id].is_draining()
                && self.choose_group(&[assignment.request_id], false).is_ok_and(|id| !sessions[&id].is_draining())
        };
        let ids = Vec::from_iter(self.generations.values().filter(must_move).map(|assignment| assignment.request_id));
        ids.into_iter().for_each(|id| self.stop_generation(id));
        self.announce_groups();
        if self.serving_since.is_some() {
            self.update_generations();
        }
    }

    pub(super) fn send_group_command(&mut self, session_id: GroupSessionId, command: GroupCommand) {
        match self.groups.sessions.get(&session_id) {
            Some(GroupSession { remote: None, scheduler, .. }) => command.apply_to_scheduler(scheduler, &self.settings),
            Some(_) => self.groups.outbox.push((session_id, command)),
            None => {}
        }
    }

    /// The next write waits until each session has answered or ended.
    pub(super) fn purge_request(&mut self, id: RequestId) {
        let indexes = self.groups.sessions.values_mut().map(|session| &mut session.prefixes);
        indexes.chain(self.groups.absences.prefixes.values_mut()).for_each(|index| index.remove_request(id));
        for session_id in Vec::from_iter(self.groups.sessions.keys().copied()) {
            self.send_group_command(session_id, GroupCommand::Purge(vec![id]));
            // No client waits for an erasure of the formation.
            if self.serving_since.is_some() {
                self.groups.require_sync(session_id);
            }
        }
    }

    pub(super) fn set_recovered_cache(&mut self, session_id: GroupSessionId, ids: Vec<RequestId>) {
        self.groups.sessions.entry(session_id).and_modify(|session| session.cached_ids = Some(ids));
        self.check_recovered_caches();
    }

    /// Looks for cached pages whose request is deleted or was never saved, once the stores are merged. For the local
    /// group, the reply precedes the confirmation of formation's writes, so no restored request can share those pages.
    pub(super) fn check_recovered_caches(&mut self) {
        let sessions = self.groups.sessions.iter_mut().filter(|_| self.merge.is_none());
        for (session_id, ids) in
            Vec::from_iter(sessions.filter_map(|(&id, session)| Some((id, session.cached_ids.take()?))))
        {
            if session_id == LOCAL_SESSION_ID {
                self.query_store(Pending::ListErased(session_id), StoreCommand::ListErased(ids));
            } else {
                let (correlation_id, awaited_count) = (self.allocate_sequence(), self.node_names.len());
                self.pending.insert(correlation_id, Pending::SessionBarrier { session_id, ids, awaited_count });
                self.broadcast_command(correlation_id, StoreCommand::Write(Vec::new()));
            }
        }
    }

    pub(super) fn purge_recovered_cache(&mut self, session_id: GroupSessionId, erased_ids: Vec<RequestId>) {
        if let Some(session) = self.groups.sessions.get_mut(&session_id) {
            erased_ids.iter().for_each(|&id| session.prefixes.remove_request(id));
        }
        self.send_group_command(session_id, GroupCommand::Purge(erased_ids));
        if let Some(session) = self.groups.sessions.get_mut(&session_id).filter(|session| !session.is_ready) {
            (session.is_ready, self.groups.changed_at) = (true, self.now);
            let kv_token_capacity = session.scheduler.get_limits().kv_token_capacity;
            self.end_shortages(kv_token_capacity);
            self.handle_group_change();
            self.continue_held_submissions();
        }
    }

    /// Returns whether `id` has outgrown the announced KV capacity of its group, and fits in that of another.
    pub(super) fn needs_larger_group(&self, id: RequestId) -> bool {
        let entry = &self.entries[&id];
        let length = entry.body.request.prompt.len() + entry.tokens.len();
        let has_room = |session: &GroupSession| session.scheduler.get_limits().check_kv_capacity(length).is_ok();
        let sessions = &self.groups.sessions;
        entry.generation_id.is_some_and(|id| !has_room(&sessions[&self.generations[&id].session_id]))
            && sessions.values().any(|session| session.is_ready && has_room(session))
    }

    /// Returns the group that is predicted to finish the choices `ids` of one call first. Without `needs_admission`, a
    /// full queue is no obstacle, and a group that will fail the request is returned if there is no other.
    pub(super) fn choose_group(
        &self,
        ids: &[RequestId],
        needs_admission: bool,
    ) -> Result<GroupSessionId, RequestError> {
        let mut candidates = Vec::from_iter(self.groups.sessions.iter().filter(|(_, session)| session.is_ready));
        if candidates.len() > 1 {
            let entry = &self.entries[&ids[0]];
            let (length, block_hashes) =
                (entry.body.request.prompt.len() + entry.tokens.len(), hash_prompt_blocks(&entry.body.request));
            let has_room = |session: &GroupSession| session.scheduler.get_limits().check_kv_capacity(length).is_ok();
            // The groups take turns, so a request is failed only if it crashes more than a faulty one. Drained ones come last.
            if let Some(trial_index) = entry.get_trial_index() {
                let mut large_groups = Vec::from_iter(candidates.iter().filter(|(_, session)| has_room(session)));
                large_groups.sort_by_key(|(_, session)| (session.is_draining(), session.get_name()));
                if let Some(&&(&session_id, _)) = large_groups.iter().cycle().nth(trial_index) {
                    return Ok(session_id);
                }
            }
            let previous_group = self.groups.absences.previous_groups.get(&entry.id);
            candidates.sort_by_cached_key(|(_, session)| {
                let cost = session.load + length - session.prefixes.count_cached_tokens(&block_hashes);
                let is_elsewhere = [session.get_name() != previous_group, !session.recovered_ids.contains(&entry.id)];
                // A request returns to its KV, unless that group may be what keeps it from advancing.
                let is_avoided = is_elsewhere.map(|is_other| is_other != entry.has_stalled_repeatedly());
                (!has_room(session), session.is_draining(), is_avoided, cost)
            });
            let allows_draining = candidates[0].1.is_draining();
            candidates.retain(|(_, session)| allows_draining || !session.is_draining());
            let limiting_ids = self.list_limiting_groups(ids);
            if let Some(&candidate) =
                candidates.iter().find(|(id, session)| limiting_ids.contains(id) && has_room(session))
            {
                candidates = vec![candidate];
            }
        }
        let checked_ids = ids.iter().filter(|_| needs_admission);
        let generations = Vec::from_iter(checked_ids.map(|id| self.entries[id].create_generation(0)));
        let mut first_refusal = None::<Refusal>;
        for (&id, session) in candidates {
            match session.scheduler.check_admission(&generations) {
                Ok(()) => return Ok(id),
                Err(refusal) => first_refusal = first_refusal.or(Some(refusal)),
            }
        }
        let may_fit_absent_group = |refusal: &mut Refusal| matches!(*refusal, Refusal::KvCapacityExceeded { token_count, .. } if token_count <= self.groups.get_absent_kv_capacity());
        first_refusal.take_if(may_fit_absent_group);
        Err(first_refusal.map_or(RequestError::Unavailable, RequestError::Refused))
    }

    /// Each scheduler enforces a key's limits on its own requests, so an owner with limits uses one group at a time.
    /// Returns the groups that have other requests of the owner of `ids`, if its key has limits.
    fn list_limiting_groups(&self, ids: &[RequestId]) -> Vec<GroupSessionId> {
        let request @ NewRequest { owner, .. } = &*self.entries[&ids[0]].body.request;
        if !has_owner_limits(request) {
            return Vec::new();
        }
        let own_assignments = ids.iter().filter_map(|id| self.generations.get(&self.entries[id].generation_id?));
        let has_other_requests = |&(&session_id, session): &(&GroupSessionId, &GroupSession)| {
            let own_count = own_assignments.clone().filter(|assignment| assignment.session_id == session_id).count();
            session.owner_counts.get(&owner.0).is_some_and(|&count| count > own_count)
        };
        self.groups.sessions.iter().filter(has_other_requests).map(|(&session_id, _)| session_id).collect()
    }

    /// If the owner of `id` has limits, stops its requests in the groups that are too small for `id`, and returns them in
    /// their order of admission. They must follow `id` to `session_id`, whose scheduler then counts them all.
    pub(super) fn recall_owner_requests(&mut self, id: RequestId, session_id: GroupSessionId) -> Vec<RequestId> {
        let (entry, sessions) = (&self.entries[&id], &self.groups.sessions);
        let length = entry.body.request.prompt.len() + entry.tokens.len();
        let has_room = |id: &GroupSessionId| sessions[id].scheduler.get_limits().check_kv_capacity(length).is_ok();
        let mut small_ids = self.list_limiting_groups(&[id]);
        small_ids.retain(|id| !has_room(id));
        if small_ids.is_empty() || !has_room(&session_id) {
            return Vec::new();
        }
        let assignments = self.generations.values().filter(|assignment| small_ids.contains(&assignment.session_id));
        let mut ids = Vec::from_iter(assignments.map(|assignment| assignment.request_id));
        ids.retain(|id| self.entries[id].body.request.owner == entry.body.request.owner);
        ids.sort_by_key(|id| self.entries[id].body.order);
        ids.iter().for_each(|&id| self.stop_generation(id));
        ids
    }

    /// Returns the group that has cached most of the prompt of `id`.
    pub(super) fn find_caching_group(&self, id: RequestId) -> Option<GroupSessionId> {
        let block_hashes = hash_prompt_blocks(&self.entries[&id].body.request);
        let sessions =
            self.groups.sessions.iter().rev().filter(|(_, session)| session.is_ready && !session.is_draining());
        sessions.max_by_key(|(_, session)| session.prefixes.count_cached_tokens(&block_hashes)).map(|(&id, _)| id)
    }

    pub(super) fn assign_generation(&mut self, request_id: RequestId, id: GenerationId, session_id: GroupSessionId) {
        let entry = &self.entries[&request_id];
        self.groups.absences.previous_groups.remove(&request_id);
        let session = self.groups.sessions.get_mut(&session_id).expect("choose_group returns an open session");
        let mut remaining_prefill_count = entry.body.request.prompt.len();
        if let Some((_, port)) = &session.remote {
            let block_hashes = hash_prompt_blocks(&entry.body.request);
            remaining_prefill_count -= session.prefixes.count_cached_tokens(&block_hashes);
            session.prefixes.insert_request(request_id, block_hashes, session.scheduler.get_limits().kv_token_capacity);
            port.waiting_set.insert_generation(&entry.create_generation(id));
        }
        session.load += RUNNING_REQUEST_COST + remaining_prefill_count;
        *session.owner_counts.entry(entry.body.request.owner.0).or_default() += 1;
        self.generations.insert(id, Assignment { request_id, session_id, remaining_prefill_count });
        let (body, generated) = (Arc::clone(&entry.body), entry.list_token_ids());
        let needs_permit = entry.isolation == Isolation::AwaitingStart;
        self.send_group_command(session_id, GroupCommand::Start { id, request_id, body, generated, needs_permit });
    }

    /// Ends the streams that have waited `RequestOptions::grace_period` for a group.
    pub(super) fn end_streams_without_group(&mut self) {
        let deadline = self.groups.changed_at.saturating_add(self.settings.options.grace_period);
        if self.now >= deadline && self.groups.get_stable_since().is_none() {
            self.end_waiting_streams();
        }
    }
}
