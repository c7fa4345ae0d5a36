//! What the leader knows of the groups that have no session: their KV capacity, and the requests that they last computed.
//!
//! Every epoch of the store or of a group ends sessions, and most groups return at once with their KV. So a request waits
//! briefly for its previous group, and no request is too long while an absent group may have room for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{GroupSession, GroupSessions, has_owner_limits};
use crate::api::{NewRequest, RequestId};
use crate::leader::prefix_index::PrefixIndex;
use crate::leader::runs::RunStage;
use crate::leader::{Leader, RankCall};

/// A healthy group redials within this time.
const MIN_RETURN_TIMEOUT: Duration = Duration::from_millis(400);
/// The timeout grows with the context, because the prefill in another group does.
const RETURN_TIMEOUT_PER_TOKEN: Duration = Duration::from_micros(250);
const MAX_RETURN_TIMEOUT: Duration = Duration::from_secs(3);
/// With the timer's interval, a submission is refused within 1 s if no group returns.
const SUBMISSION_TIMEOUT: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(in crate::leader) struct Absences {
    /// See `GroupDescription::group_count`.
    pub(super) group_count: usize,
    /// By name, of each group that has had a session in this epoch.
    pub(super) kv_token_capacities: BTreeMap<String, usize>,
    /// The name of the group that last computed each request that has no assignment.
    pub(super) previous_groups: BTreeMap<RequestId, String>,
    /// When a session last ended.
    pub(super) started_at: Duration,
    /// Likewise for each group by name, so that one that keeps failing does not prolong the wait for another.
    pub(super) ended_at: BTreeMap<String, Duration>,
    /// By name, the index of each group's last session. The group's own ends with its epoch.
    pub(super) prefixes: BTreeMap<String, PrefixIndex>,
    /// `Leader::select_waiting_requests` has returned a request.
    has_waiting_request: bool,
    /// The owners of those requests whose keys have limits.
    waiting_owners: BTreeSet<[u8; 32]>,
    /// See `Leader::awaits_any_group` and `Leader::awaits_owner_group`.
    pub held_submissions: Vec<RankCall>,
    /// Likewise, the correlation IDs of the admissions that were in flight when the last session ended.
    pub(super) held_write_ids: Vec<u64>,
    /// Cancellations whose lost tokens did not fit. Each group that becomes ready retries them.
    pub blocked_cancellation_ids: BTreeSet<RequestId>,
}

impl Absences {
    /// Returns whether some group has had no session in this epoch.
    pub(super) fn has_unknown_group(&self) -> bool {
        self.kv_token_capacities.len() < self.group_count
    }
}

impl GroupSession {
    pub(super) fn get_name(&self) -> Option<&String> {
        self.remote.as_ref().map(|(group, _)| &group.name)
    }
}

impl GroupSessions {
    fn is_group_ready(&self, name: &String) -> bool {
        self.sessions.values().any(|session| session.is_ready && session.get_name() == Some(name))
    }

    /// Returns the largest KV capacity that a group without a ready session may have, or 0 if there is no such group.
    pub fn get_absent_kv_capacity(&self) -> usize {
        if self.sessions.is_empty() || self.absences.has_unknown_group() {
            return usize::MAX;
        }
        let absent_groups = self.absences.kv_token_capacities.iter().filter(|(name, _)| !self.is_group_ready(name));
        absent_groups.map(|(_, &capacity)| capacity).max().unwrap_or(0)
    }
}

impl Leader {
    /// Takes the end of a session. No wait starts before the epoch serves.
    fn get_wait_start(&self, ended_at: Duration) -> Duration {
        ended_at.max(self.serving_since.unwrap_or(self.now))
    }

    /// Returns whether a submission waits, because the sessions have only just ended, as they do at every handover.
    pub(in crate::leader) fn awaits_any_group(&self) -> bool {
        self.groups.get_stable_since().is_none()
            && self.now < self.get_wait_start(self.groups.absences.started_at) + SUBMISSION_TIMEOUT
    }

    pub(in crate::leader) fn continue_held_submissions(&mut self) {
        let write_ids = std::mem::take(&mut self.groups.absences.held_write_ids);
        self.continue_writes(write_ids);
        std::mem::take(&mut self.groups.absences.held_submissions)
            .into_iter()
            .for_each(|call| self.start_submission(call));
    }

    /// An owner with limits uses one group at a time, so any request that started elsewhere would draw its waiting ones there.
    pub(in crate::leader) fn awaits_owner_group(&self, request: &NewRequest) -> bool {
        has_owner_limits(request) && self.groups.absences.waiting_owners.contains(&request.owner.0)
    }

    /// Takes all requests that may run and have no assignment, and returns those that wait for a group.
    pub(in crate::leader) fn select_waiting_requests(&mut self, ids: &[RequestId]) -> BTreeSet<RequestId> {
        let mut waiting_ids = BTreeSet::from_iter(ids.iter().copied().filter(|&id| self.awaits_previous_group(id)));
        let requests = waiting_ids.iter().map(|id| &self.entries[id].body.request);
        self.groups.absences.waiting_owners =
            requests.filter(|request| has_owner_limits(request)).map(|request| request.owner.0).collect();
        let entries = ids.iter().map(|id| &self.entries[id]).filter(|entry| !entry.is_quarantined());
        waiting_ids.extend(entries.filter(|entry| self.awaits_owner_group(&entry.body.request)).map(|entry| entry.id));
        self.groups.absences.has_waiting_request |= !waiting_ids.is_empty();
        waiting_ids
    }

    /// Returns whether the request `id`, which has no assignment, waits for a group that may have its KV.
    fn awaits_previous_group(&self, id: RequestId) -> bool {
        let (groups, entry) = (&self.groups, &self.entries[&id]);
        let previous_group = groups.absences.previous_groups.get(&id);
        let ended_at = previous_group.and_then(|name| groups.absences.ended_at.get(name)).copied().unwrap_or_default();
        let is_group_absent = match previous_group {
            // It avoids its previous group, which must not be the only choice because it has connected first.
            _ if entry.has_stalled_repeatedly() => {
                groups.absences.has_unknown_group() || groups.sessions.values().any(|session| !session.is_ready)
            }
            Some(name) => !groups.is_group_ready(name),
            None => {
                groups.absences.has_unknown_group()
                    || groups.sessions.values().any(|session| !session.is_ready && session.recovered_ids.contains(&id))
            }
        };
        let token_count = (entry.body.request.prompt.len() + entry.tokens.len()) as u32;
        let timeout = MAX_RETURN_TIMEOUT.min(MIN_RETURN_TIMEOUT + RETURN_TIMEOUT_PER_TOKEN * token_count);
        // A trial's window must not elapse before its request runs, and an admission needs a group to complete.
        let may_wait = !entry.is_quarantined() && entry.run_stage == RunStage::Confirmed;
        is_group_absent && may_wait && self.now < self.get_wait_start(ended_at) + timeout
    }

    /// Assigns the requests whose previous group has not returned in time.
    pub(in crate::leader) fn assign_waiting_requests(&mut self) {
        if std::mem::take(&mut self.groups.absences.has_waiting_request) {
            self.update_generations();
            self.groups.absences.previous_groups.retain(|id, _| self.entries.contains_key(id));
        }
    }
}
