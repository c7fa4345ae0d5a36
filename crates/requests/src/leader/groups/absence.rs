//! What the leader knows of the groups that have no session: their KV capacity, and the requests that they last computed.
//!
//! Every epoch of the store or of a group ends sessions, and most groups return at once with their KV. So a request waits
//! briefly for its previous group, and no request is too long while an absent group may have room for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{GroupSession, GroupSessions};
use crate::api::RequestId;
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
    /// `update_generations` has skipped a request for `Leader::awaits_previous_group`.
    pub has_waiting_request: bool,
    /// See `Leader::awaits_any_group`.
    pub held_submissions: Vec<RankCall>,
    /// Likewise, the correlation IDs of the admissions that were in flight when the last session ended.
    pub(super) held_write_ids: Vec<u64>,
    /// Cancellations whose lost tokens did not fit. Each group that becomes ready retries them.
    pub blocked_cancellation_ids: BTreeSet<RequestId>,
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
        let Absences { group_count, kv_token_capacities, .. } = &self.absences;
        if self.sessions.is_empty() || kv_token_capacities.len() < *group_count {
            return usize::MAX;
        }
        let absent_groups = kv_token_capacities.iter().filter(|(name, _)| !self.is_group_ready(name));
        absent_groups.map(|(_, &capacity)| capacity).max().unwrap_or(0)
    }
}

impl Leader {
    fn get_absence_start(&self) -> Duration {
        self.groups.absences.started_at.max(self.serving_since.unwrap_or(self.now))
    }

    /// Returns whether a submission waits, because the sessions have only just ended, as they do at every handover.
    pub(in crate::leader) fn awaits_any_group(&self) -> bool {
        self.groups.get_stable_since().is_none() && self.now < self.get_absence_start() + SUBMISSION_TIMEOUT
    }

    pub(in crate::leader) fn continue_held_submissions(&mut self) {
        let write_ids = std::mem::take(&mut self.groups.absences.held_write_ids);
        self.continue_writes(write_ids);
        std::mem::take(&mut self.groups.absences.held_submissions)
            .into_iter()
            .for_each(|call| self.start_submission(call));
    }

    /// Returns whether the request `id`, which has no assignment, waits for a group that may have its KV.
    pub(in crate::leader) fn awaits_previous_group(&self, id: RequestId) -> bool {
        let (groups, entry) = (&self.groups, &self.entries[&id]);
        let is_group_absent = match groups.absences.previous_groups.get(&id) {
            Some(name) => !groups.is_group_ready(name),
            None => groups.absences.kv_token_capacities.len() < groups.absences.group_count,
        };
        let token_count = (entry.body.request.prompt.len() + entry.tokens.len()) as u32;
        let timeout = MAX_RETURN_TIMEOUT.min(MIN_RETURN_TIMEOUT + RETURN_TIMEOUT_PER_TOKEN * token_count);
        // A trial's window must not elapse before its request runs, and an admission needs a group to complete.
        let may_wait = !entry.is_quarantined() && entry.run_stage == RunStage::Confirmed;
        is_group_absent && may_wait && self.now < self.get_absence_start() + timeout
    }

    /// Assigns the requests whose previous group has not returned in time.
    pub(in crate::leader) fn assign_waiting_requests(&mut self) {
        if std::mem::take(&mut self.groups.absences.has_waiting_request) {
            self.update_generations();
            self.groups.absences.previous_groups.retain(|id, _| self.entries.contains_key(id));
        }
    }
}
