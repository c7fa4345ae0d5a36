//! The choice of a group for each request.

use caldera_engine::Refusal;

use super::prefix_index::hash_prompt_blocks;
use super::{Assignment, Dispatcher, GroupSession, RequestView, has_owner_limits};
use crate::api::{NewRequest, RequestError, RequestId};
use crate::group_session::GroupSessionId;

impl Dispatcher {
    /// Returns the group that is predicted to finish the `choices` of one call first. Without `needs_admission`, a
    /// full queue is no obstacle, and a group that will fail the request is returned if there is no other.
    pub fn choose_group(&self, choices: &[RequestView], needs_admission: bool) -> Result<GroupSessionId, RequestError> {
        let mut candidates = Vec::from_iter(self.sessions.iter().filter(|(_, session)| session.is_ready));
        if candidates.len() > 1 {
            let view = &choices[0];
            let (length, block_hashes) = (view.get_length(), hash_prompt_blocks(&view.body.request));
            // The groups take turns, so a request is failed only if it crashes more than a faulty one. Drained ones come last.
            if let Some(trial_index) = view.trial_index {
                let mut large_groups =
                    Vec::from_iter(candidates.iter().filter(|(_, session)| session.has_kv_capacity(length)));
                large_groups.sort_by_key(|(_, session)| (session.is_draining(), session.get_name()));
                if let Some(&&(&session_id, _)) = large_groups.iter().cycle().nth(trial_index) {
                    return Ok(session_id);
                }
            }
            let previous_group = self.absences.previous_groups.get(&view.id);
            candidates.sort_by_cached_key(|(_, session)| {
                let cost = session.load + length - session.prefixes.count_cached_tokens(&block_hashes);
                let is_elsewhere = [session.get_name() != previous_group, !session.recovered_ids.contains(&view.id)];
                // A request returns to its KV, unless that group may be what keeps it from advancing.
                let is_avoided = is_elsewhere.map(|is_other| is_other != view.has_stalled_repeatedly);
                (!session.has_kv_capacity(length), session.is_draining(), is_avoided, cost)
            });
            let allows_draining = candidates[0].1.is_draining();
            candidates.retain(|(_, session)| allows_draining || !session.is_draining());
            let limiting_ids = self.list_limiting_groups(choices);
            if let Some(&candidate) =
                candidates.iter().find(|(id, session)| limiting_ids.contains(id) && session.has_kv_capacity(length))
            {
                candidates = vec![candidate];
            }
        }
        let generations =
            Vec::from_iter(choices.iter().filter(|_| needs_admission).map(|view| view.create_generation(0)));
        let mut first_refusal = None::<Refusal>;
        for (&id, session) in candidates {
            match session.scheduler.check_admission(&generations) {
                Ok(()) => return Ok(id),
                Err(refusal) => first_refusal = first_refusal.or(Some(refusal)),
            }
        }
        first_refusal.take_if(|refusal| {
            matches!(*refusal, Refusal::KvCapacityExceeded { token_count, .. } if token_count <= self.get_absent_kv_capacity())
        });
        Err(first_refusal.map_or(RequestError::Unavailable, RequestError::Refused))
    }

    /// Returns whether the request has outgrown the announced KV capacity of its group, and fits in that of another.
    pub fn needs_larger_group(&self, view: &RequestView) -> bool {
        let length = view.get_length();
        view.generation_id.is_some_and(|id| !self.sessions[&self.get_session_id(id)].has_kv_capacity(length))
            && self.sessions.values().any(|session| session.is_ready && session.has_kv_capacity(length))
    }

    /// Returns the requests in a draining group for which `choose_group` has another.
    pub fn list_drained_requests<'a>(&self, get_view: impl Fn(RequestId) -> RequestView<'a>) -> Vec<RequestId> {
        let must_move = |assignment: &&Assignment| {
            self.sessions[&assignment.session_id].is_draining()
                && (self.choose_group(&[get_view(assignment.request_id)], false))
                    .is_ok_and(|id| !self.sessions[&id].is_draining())
        };
        self.assignments.values().filter(must_move).map(|assignment| assignment.request_id).collect()
    }

    /// Each scheduler enforces a key's limits on its own requests, so an owner with limits uses one group at a time.
    /// Returns the groups that have other requests of the owner of `choices`, if its key has limits.
    fn list_limiting_groups(&self, choices: &[RequestView]) -> Vec<GroupSessionId> {
        let request @ NewRequest { owner, .. } = &*choices[0].body.request;
        if !has_owner_limits(request) {
            return Vec::new();
        }
        let own_assignments = choices.iter().filter_map(|view| self.assignments.get(&view.generation_id?));
        let has_other_requests = |&(&session_id, session): &(&GroupSessionId, &GroupSession)| {
            let own_count = own_assignments.clone().filter(|assignment| assignment.session_id == session_id).count();
            session.owner_counts.get(&owner.0).is_some_and(|&count| count > own_count)
        };
        self.sessions.iter().filter(has_other_requests).map(|(&session_id, _)| session_id).collect()
    }

    /// If the owner of `view` has limits, returns its requests in the groups that are too small for `view`, in their order
    /// of admission. They must follow it to `session_id`, whose scheduler then counts them all.
    pub fn list_recalled_requests(&self, view: RequestView, session_id: GroupSessionId) -> Vec<RequestId> {
        let (length, owner) = (view.get_length(), view.body.request.owner);
        let mut small_ids = self.list_limiting_groups(&[view]);
        small_ids.retain(|id| !self.sessions[id].has_kv_capacity(length));
        if small_ids.is_empty() || !self.sessions[&session_id].has_kv_capacity(length) {
            return Vec::new();
        }
        let is_recalled = |assignment: &&Assignment| {
            small_ids.contains(&assignment.session_id) && assignment.body.request.owner == owner
        };
        let mut assignments = Vec::from_iter(self.assignments.values().filter(is_recalled));
        assignments.sort_by_key(|assignment| assignment.body.order);
        assignments.iter().map(|assignment| assignment.request_id).collect()
    }

    /// Returns the group that has cached most of the prompt of `request`.
    pub(super) fn find_caching_group(&self, request: &NewRequest) -> Option<GroupSessionId> {
        let block_hashes = hash_prompt_blocks(request);
        let sessions = self.sessions.iter().rev().filter(|(_, session)| session.is_ready && !session.is_draining());
        sessions.max_by_key(|(_, session)| session.prefixes.count_cached_tokens(&block_hashes)).map(|(&id, _)| id)
    }
}
