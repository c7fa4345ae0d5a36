//! What the dispatcher knows of the groups that have no session: their KV capacity, and the requests that they last computed.
//!
//! Every epoch of the store or of a group ends sessions, and most groups return at once with their KV. So a request waits
//! briefly for its previous group, and no request is too long while an absent group may have room for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::prefix_index::PrefixIndex;
use super::{Dispatcher, RequestView, has_owner_limits};
use crate::api::{NewRequest, RequestId};

/// A healthy group redials within this time.
const MIN_RETURN_TIMEOUT: Duration = Duration::from_millis(400);
/// The timeout grows with the context, because the prefill in another group does.
const RETURN_TIMEOUT_PER_TOKEN: Duration = Duration::from_micros(250);
const MAX_RETURN_TIMEOUT: Duration = Duration::from_secs(3);
/// With the timer's interval, a submission is refused within 1 s if no group returns.
const SUBMISSION_TIMEOUT: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(super) struct Absences {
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
    /// `Dispatcher::select_waiting_requests` has returned a request.
    has_waiting_request: bool,
    /// The owners of those requests whose keys have limits.
    waiting_owners: BTreeSet<[u8; 32]>,
}

impl Absences {
    /// Returns whether some group has had no session in this epoch.
    fn has_unknown_group(&self) -> bool {
        self.kv_token_capacities.len() < self.group_count
    }
}

impl Dispatcher {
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

    /// Returns the KV capacity of the largest group that has had a session in this epoch, and whether some group has had none.
    pub fn get_announced_kv_capacity(&self) -> (Option<usize>, bool) {
        let capacity = self.absences.kv_token_capacities.values().copied().max();
        (capacity, capacity.is_none() || self.absences.has_unknown_group())
    }

    /// Takes the end of a session. No wait starts before the epoch serves.
    fn get_wait_start(&self, ended_at: Duration, now: Duration) -> Duration {
        ended_at.max(self.serving_since.unwrap_or(now))
    }

    /// Returns whether a submission waits, because the sessions have only just ended, as they do at every handover.
    pub fn awaits_any_group(&self, now: Duration) -> bool {
        self.get_stable_since().is_none()
            && now < self.get_wait_start(self.absences.started_at, now) + SUBMISSION_TIMEOUT
    }

    /// An owner with limits uses one group at a time, so any request that started elsewhere would draw its waiting ones there.
    pub fn awaits_owner_group(&self, request: &NewRequest) -> bool {
        has_owner_limits(request) && self.absences.waiting_owners.contains(&request.owner.0)
    }

    /// Takes all requests that may run and have no assignment, and returns those that wait for a group.
    pub fn select_waiting_requests(&mut self, views: &[RequestView], now: Duration) -> BTreeSet<RequestId> {
        let waiting_views = Vec::from_iter(views.iter().filter(|view| self.awaits_previous_group(view, now)));
        let requests = waiting_views.iter().map(|view| &view.body.request);
        self.absences.waiting_owners =
            requests.filter(|request| has_owner_limits(request)).map(|request| request.owner.0).collect();
        let owner_views =
            views.iter().filter(|view| !view.is_quarantined && self.awaits_owner_group(&view.body.request));
        let waiting_ids = BTreeSet::from_iter(waiting_views.into_iter().chain(owner_views).map(|view| view.id));
        self.absences.has_waiting_request |= !waiting_ids.is_empty();
        waiting_ids
    }

    /// Returns whether a request without an assignment waits for a group that may have its KV.
    fn awaits_previous_group(&self, view: &RequestView, now: Duration) -> bool {
        let (absences, mut sessions) = (&self.absences, self.sessions.values());
        let previous_group = absences.previous_groups.get(&view.id);
        let ended_at = previous_group.and_then(|name| absences.ended_at.get(name)).copied().unwrap_or_default();
        let is_group_absent = match previous_group {
            // It avoids its previous group, which must not be the only choice because it has connected first.
            _ if view.has_stalled_repeatedly => {
                absences.has_unknown_group() || sessions.any(|session| !session.is_ready)
            }
            Some(name) => !self.is_group_ready(name),
            None => {
                absences.has_unknown_group()
                    || sessions.any(|session| !session.is_ready && session.recovered_ids.contains(&view.id))
            }
        };
        let timeout = MAX_RETURN_TIMEOUT.min(MIN_RETURN_TIMEOUT + RETURN_TIMEOUT_PER_TOKEN * view.get_length() as u32);
        // A trial's window must not elapse before its request runs, and an admission needs a group to complete.
        let may_wait = !view.is_quarantined && view.is_run_confirmed;
        is_group_absent && may_wait && now < self.get_wait_start(ended_at, now) + timeout
    }

    /// Returns whether `select_waiting_requests` has returned a request since the last call.
    pub fn take_waiting_flag(&mut self) -> bool {
        std::mem::take(&mut self.absences.has_waiting_request)
    }

    /// Forgets the previous group of each request for which `is_unfinished` returns false.
    pub fn retain_previous_groups(&mut self, is_unfinished: impl Fn(&RequestId) -> bool) {
        self.absences.previous_groups.retain(|id, _| is_unfinished(id));
    }
}
