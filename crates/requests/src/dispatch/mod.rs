//! The leader's end of the group sessions, and the assignment of requests to groups. See journal/several-groups.md.
//!
//! Nothing here is saved or changes a request's state. `GroupReport::Opened` rebuilds it, so an error costs only time.

mod absence;
mod choice;
pub(crate) mod prefix_index;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use caldera_engine::{
    Generation, GenerationEvent, GenerationId, GroupLimits, SchedulerHandle, SchedulerPort, create_scheduler,
};

use self::absence::Absences;
use self::prefix_index::{PrefixIndex, hash_prompt_blocks};
use crate::api::{NewRequest, RequestId, Token};
use crate::group_session::{GroupCommand, GroupDescription, GroupSessionId, get_generation_id};
use crate::message::ProtocolError;
use crate::options::ServiceSettings;
use crate::record::Body;
use crate::replication::CorrelationId;

/// Of the group that shares the store's epoch.
pub(crate) const LOCAL_SESSION_ID: GroupSessionId = 0;

/// One more running request is predicted to delay a reply as much as the prefill of this many tokens does.
const RUNNING_REQUEST_COST: usize = 512;

fn has_owner_limits(request: &NewRequest) -> bool {
    request.policy.max_running_count.is_some() || request.policy.max_waiting_count.is_some()
}

/// What the dispatcher reads of an unfinished request.
pub(crate) struct RequestView<'a> {
    pub id: RequestId,
    pub body: &'a Arc<Body>,
    pub tokens: &'a [Token],
    /// `Some` while it has an assignment.
    pub generation_id: Option<GenerationId>,
    /// During a trial, a number that each failed or elapsed trial increments.
    pub trial_index: Option<usize>,
    /// It has started again after a fault, and has met another without any progress.
    pub has_stalled_repeatedly: bool,
    pub is_quarantined: bool,
    /// Both writes of its run are confirmed.
    pub is_run_confirmed: bool,
}

impl RequestView<'_> {
    fn get_length(&self) -> usize {
        self.body.request.prompt.len() + self.tokens.len()
    }

    fn list_token_ids(&self) -> Vec<u32> {
        self.tokens.iter().map(|token| token.id).collect()
    }

    fn create_generation(&self, id: GenerationId) -> Generation {
        self.body.create_generation(id, self.id, self.list_token_ids())
    }
}

struct Assignment {
    request_id: RequestId,
    body: Arc<Body>,
    session_id: GroupSessionId,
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
    /// The write for each unanswered `GroupCommand::Sync`.
    waiting_writes: VecDeque<CorrelationId>,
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

    fn get_name(&self) -> Option<&String> {
        self.remote.as_ref().map(|(group, _)| &group.name)
    }

    fn is_draining(&self) -> bool {
        self.remote.as_ref().is_some_and(|(group, _)| group.is_draining)
    }

    fn has_kv_capacity(&self, token_count: usize) -> bool {
        self.scheduler.get_limits().check_kv_capacity(token_count).is_ok()
    }

    /// The generation has left the queue.
    fn remove_waiting_generation(&self, id: GenerationId) {
        if let Some((_, port)) = &self.remote {
            port.waiting_set.remove_generation(id);
        }
    }
}

/// What the end of a session leaves to the caller.
pub(crate) struct ClosedSession {
    /// The requests that it was computing, which now have no assignment. `None` if the session never became ready.
    pub lost_ids: Option<Vec<RequestId>>,
    /// The writes whose `GroupCommand::Sync` it has not answered.
    pub waiting_writes: VecDeque<CorrelationId>,
}

pub(crate) struct Dispatcher {
    settings: Arc<ServiceSettings>,
    sessions: BTreeMap<GroupSessionId, GroupSession>,
    assignments: BTreeMap<GenerationId, Assignment>,
    last_generation_id: GenerationId,
    outbox: Vec<(GroupSessionId, GroupCommand)>,
    /// The start of the epoch, or the latest time at which the set of ready sessions changed.
    changed_at: Duration,
    /// `Some` once the nodes serve.
    serving_since: Option<Duration>,
    absences: Absences,
}

impl Dispatcher {
    pub fn new(settings: Arc<ServiceSettings>, local_scheduler: Option<SchedulerHandle>, now: Duration) -> Self {
        let local_session = local_scheduler.map(|scheduler| (LOCAL_SESSION_ID, GroupSession::new(scheduler, None)));
        Self {
            settings,
            sessions: local_session.into_iter().collect(),
            assignments: BTreeMap::new(),
            last_generation_id: 0,
            outbox: Vec::new(),
            changed_at: now,
            serving_since: None,
            absences: Absences::default(),
        }
    }

    pub fn start_serving(&mut self, now: Duration) {
        self.serving_since = Some(now);
    }

    pub fn take_commands(&mut self) -> Vec<(GroupSessionId, GroupCommand)> {
        std::mem::take(&mut self.outbox)
    }

    fn send_command(&mut self, session_id: GroupSessionId, command: GroupCommand) {
        match self.sessions.get(&session_id) {
            Some(GroupSession { remote: None, scheduler, .. }) => command.apply_to_scheduler(scheduler, &self.settings),
            Some(_) => self.outbox.push((session_id, command)),
            None => {}
        }
    }

    pub fn has_session(&self, session_id: GroupSessionId) -> bool {
        self.sessions.contains_key(&session_id)
    }

    pub fn find_session(&self, group_name: &String) -> Option<GroupSessionId> {
        self.sessions.iter().find(|(_, session)| session.get_name() == Some(group_name)).map(|(&id, _)| id)
    }

    /// Returns `None` while no group can compute.
    pub fn get_stable_since(&self) -> Option<Duration> {
        self.sessions.values().any(|session| session.is_ready).then_some(self.changed_at)
    }

    /// Returns `None` while a group can compute.
    pub fn get_outage_start(&self) -> Option<Duration> {
        self.get_stable_since().is_none().then_some(self.changed_at)
    }

    /// Returns that of the largest group with a session, or 0. See also `get_absent_kv_capacity`.
    pub fn get_kv_token_capacity(&self) -> usize {
        self.sessions.values().map(|session| session.scheduler.get_limits().kv_token_capacity).max().unwrap_or(0)
    }

    /// Returns the groups that have a ready session, or `None` if the store shares the epochs of a single group.
    pub fn list_remote_groups(&self) -> Option<Vec<GroupDescription>> {
        let ready_sessions = self.sessions.values().filter(|session| session.is_ready);
        let groups = ready_sessions.filter_map(|session| Some(session.remote.as_ref()?.0.clone()));
        (!self.has_session(LOCAL_SESSION_ID)).then(|| groups.collect())
    }

    /// Takes the fields of `GroupReport::Opened`. The group must have no other session, and no request of `previous_ids`
    /// an assignment.
    pub fn open_session(
        &mut self,
        session_id: GroupSessionId,
        group: GroupDescription,
        limits: GroupLimits,
        cached_ids: Vec<RequestId>,
        previous_ids: Vec<RequestId>,
        prefixes: Vec<(RequestId, Vec<u64>)>,
    ) {
        let absences = &mut self.absences;
        absences.group_count = group.group_count;
        absences.kv_token_capacities.insert(group.name.clone(), limits.kv_token_capacity);
        for id in previous_ids {
            absences.previous_groups.entry(id).or_insert_with(|| group.name.clone());
        }
        let earlier_prefixes = absences.prefixes.remove(&group.name).unwrap_or_default().list_requests();
        let (scheduler, port) = create_scheduler(limits, drop);
        let mut session = GroupSession::new(scheduler, Some((group, port)));
        session.recovered_ids.extend(&cached_ids);
        for (id, block_hashes) in earlier_prefixes.into_iter().chain(prefixes) {
            if session.recovered_ids.contains(&id) {
                session.prefixes.insert_request(id, block_hashes, limits.kv_token_capacity);
            }
        }
        self.sessions.insert(session_id, GroupSession { cached_ids: Some(cached_ids), ..session });
    }

    /// Returns `None` for an unknown `session_id`.
    pub fn close_session(&mut self, session_id: GroupSessionId, now: Duration) -> Option<ClosedSession> {
        let mut session = self.sessions.remove(&session_id)?;
        let assignments = self.assignments.extract_if(.., |_, assignment| assignment.session_id == session_id);
        let ids = Vec::from_iter(assignments.map(|(_, assignment)| assignment.request_id));
        if let Some(name) = session.get_name().cloned() {
            self.absences.ended_at.extend(session.is_ready.then(|| (name.clone(), now)));
            self.absences.previous_groups.extend(ids.iter().map(|&id| (id, name.clone())));
            self.absences.prefixes.insert(name, std::mem::take(&mut session.prefixes));
        }
        if session.is_ready {
            (self.changed_at, self.absences.started_at) = (now, now);
        }
        Some(ClosedSession { lost_ids: session.is_ready.then_some(ids), waiting_writes: session.waiting_writes })
    }

    pub fn set_draining(&mut self, session_id: GroupSessionId, is_draining: bool) -> Result<(), ProtocolError> {
        let remote = self.sessions.get_mut(&session_id).and_then(|session| session.remote.as_mut());
        remote.map(|(group, _)| group.is_draining = is_draining).ok_or(ProtocolError)
    }

    /// `ids` have KV from before the session.
    pub fn set_recovered_cache(&mut self, session_id: GroupSessionId, ids: Vec<RequestId>) {
        self.sessions.entry(session_id).and_modify(|session| session.cached_ids = Some(ids));
    }

    /// Each result needs a call of `purge_recovered_cache`.
    pub fn take_recovered_caches(&mut self) -> Vec<(GroupSessionId, Vec<RequestId>)> {
        self.sessions.iter_mut().filter_map(|(&id, session)| Some((id, session.cached_ids.take()?))).collect()
    }

    /// Returns the KV capacity of the session if that has become ready by this call.
    pub fn purge_recovered_cache(
        &mut self,
        session_id: GroupSessionId,
        erased_ids: Vec<RequestId>,
        now: Duration,
    ) -> Option<usize> {
        let session = self.sessions.get_mut(&session_id)?;
        erased_ids.iter().for_each(|&id| session.prefixes.remove_request(id));
        let was_ready = std::mem::replace(&mut session.is_ready, true);
        let kv_token_capacity = session.scheduler.get_limits().kv_token_capacity;
        self.send_command(session_id, GroupCommand::Purge(erased_ids));
        if was_ready {
            return None;
        }
        self.changed_at = now;
        Some(kv_token_capacity)
    }

    /// The next write waits until each session has answered or ended.
    pub fn purge_request(&mut self, id: RequestId) {
        let indexes = self.sessions.values_mut().map(|session| &mut session.prefixes);
        indexes.chain(self.absences.prefixes.values_mut()).for_each(|index| index.remove_request(id));
        for session_id in Vec::from_iter(self.sessions.keys().copied()) {
            self.send_command(session_id, GroupCommand::Purge(vec![id]));
            // No client waits for an erasure of the formation.
            if self.serving_since.is_some() {
                self.require_sync(session_id);
            }
        }
    }

    /// Makes the next write wait for the session.
    pub fn require_sync(&mut self, session_id: GroupSessionId) {
        self.sessions.entry(session_id).and_modify(|session| session.needs_sync = session.remote.is_some());
    }

    /// Returns the number of groups for which the write `correlation_id` must wait.
    pub fn send_syncs(&mut self, correlation_id: CorrelationId) -> usize {
        let previous_count = self.outbox.len();
        for (&id, session) in &mut self.sessions {
            if std::mem::take(&mut session.needs_sync) {
                session.waiting_writes.push_back(correlation_id);
                self.outbox.push((id, GroupCommand::Sync));
            }
        }
        self.outbox.len() - previous_count
    }

    /// Returns the write that a `GroupReport::Synced` answers.
    pub fn take_synced_write(&mut self, session_id: GroupSessionId) -> Result<CorrelationId, ProtocolError> {
        self.sessions.get_mut(&session_id).and_then(|session| session.waiting_writes.pop_front()).ok_or(ProtocolError)
    }

    /// `id` must have an assignment.
    pub fn get_session_id(&self, id: GenerationId) -> GroupSessionId {
        self.assignments[&id].session_id
    }

    #[cfg(test)]
    pub fn get_assignment_count(&self) -> usize {
        self.assignments.len()
    }

    /// Each start gets a new generation ID, so that events that follow a cancellation are ignored.
    /// With `needs_permit`, the request takes no step before `permit_start`.
    pub fn start_generation(
        &mut self,
        view: &RequestView,
        session_id: GroupSessionId,
        needs_permit: bool,
    ) -> GenerationId {
        self.last_generation_id += 1;
        let (id, request_id, body) = (self.last_generation_id, view.id, Arc::clone(view.body));
        self.absences.previous_groups.remove(&request_id);
        let session = self.sessions.get_mut(&session_id).expect("choose_group returns an open session");
        let mut remaining_prefill_count = body.request.prompt.len();
        if let Some((_, port)) = &session.remote {
            let block_hashes = hash_prompt_blocks(&body.request);
            remaining_prefill_count -= session.prefixes.count_cached_tokens(&block_hashes);
            session.prefixes.insert_request(request_id, block_hashes, session.scheduler.get_limits().kv_token_capacity);
            port.waiting_set.insert_generation(&view.create_generation(id));
        }
        session.load += RUNNING_REQUEST_COST + remaining_prefill_count;
        *session.owner_counts.entry(body.request.owner.0).or_default() += 1;
        self.assignments
            .insert(id, Assignment { request_id, body: Arc::clone(&body), session_id, remaining_prefill_count });
        let generated = view.list_token_ids();
        self.send_command(session_id, GroupCommand::Start { id, request_id, body, generated, needs_permit });
        id
    }

    pub fn permit_start(&mut self, id: GenerationId) {
        self.send_command(self.get_session_id(id), GroupCommand::PermitStart(id));
    }

    /// Has no effect if `id` has no assignment.
    pub fn stop_generation(&mut self, id: GenerationId) {
        let Some(Assignment { body, session_id, remaining_prefill_count, .. }) = self.assignments.remove(&id) else {
            return;
        };
        let session = self.sessions.get_mut(&session_id).expect("close_session removes the session's assignments");
        session.remove_waiting_generation(id);
        session.load -= RUNNING_REQUEST_COST + remaining_prefill_count;
        if let Some(count @ 2..) = session.owner_counts.remove(&body.request.owner.0) {
            session.owner_counts.insert(body.request.owner.0, count - 1);
        }
        self.send_command(session_id, GroupCommand::Cancel(id));
    }

    /// Has the group with most of the request's prompt cache `prompt` in spare time, for as long as the request is saved.
    pub fn prefill_prompt(&mut self, request_id: RequestId, request: &NewRequest, prompt: Vec<u32>) {
        if let Some(session_id) = self.find_caching_group(request) {
            self.last_generation_id += 1;
            let (id, owner, cache_scope) = (self.last_generation_id, request.owner.0, request.get_cache_scope());
            self.send_command(session_id, GroupCommand::Prefill { id, request_id, owner, cache_scope, prompt });
        }
    }

    /// Updates the load of the event's group. Returns the event's request, or `None` if that has no such assignment.
    pub fn record_event(&mut self, event: &mut GenerationEvent) -> Option<RequestId> {
        let id = *get_generation_id(event)?;
        let assignment = self.assignments.get_mut(&id)?;
        let session = self.sessions.get_mut(&assignment.session_id)?;
        if !matches!(event, GenerationEvent::Queued { .. }) {
            session.remove_waiting_generation(id);
        }
        let previous_count = assignment.remaining_prefill_count;
        assignment.remaining_prefill_count = match *event {
            GenerationEvent::Progress { processed_token_count, .. } => {
                assignment.body.request.prompt.len().saturating_sub(processed_token_count as usize)
            }
            GenerationEvent::Token { .. } => 0,
            _ => previous_count,
        };
        session.load = session.load - previous_count + assignment.remaining_prefill_count;
        Some(assignment.request_id)
    }
}
