//! The leader's use of the scheduler: starting and stopping requests, and releasing their tokens.

use caldera_engine::{FinishReason, Generation, GenerationEvent, Refusal};

use super::Leader;
use super::entry::{Entry, Isolation};
use super::groups::LOCAL_SESSION_ID;
use crate::api::{RequestError, RequestId, Token};
use crate::group_session::{GroupCommand, GroupSessionId, get_generation_id};
use crate::message::Event;
use crate::record::Phase;

impl Leader {
    /// Returns the failure of an unfinished request that other arithmetic would continue.
    pub(super) fn check_fingerprint(&self, entry: &Entry) -> Option<Phase> {
        let (settings, body) = (&self.settings, &entry.body);
        let error = if entry.state.is_cancelling { RequestError::Cancelled } else { RequestError::ModelChanged };
        (body.fingerprint.engine != settings.fingerprint.engine || !settings.matches_tokenizer(body))
            .then_some(Phase::Failed(error))
    }

    /// Each start gets a new generation ID, so that events that follow a cancellation are ignored.
    fn start_generation(&mut self, id: RequestId, session_id: GroupSessionId) {
        for earlier_id in self.recall_owner_requests(id, session_id) {
            self.start_generation(earlier_id, session_id);
        }
        let generation_id = self.allocate_sequence();
        let mut stop_detector =
            (self.settings.create_stop_detector)(&self.settings.get_output_options_json(&self.entries[&id].body));
        let entry = self.get_entry(id);
        if let Some(stop_detector) = &mut stop_detector {
            for token in entry.tokens.iter().skip(entry.body.request.sampling.forced_token_ids.len()) {
                stop_detector(token.id, false);
            }
        }
        entry.stop_detector = stop_detector;
        entry.generation_id = Some(generation_id);
        self.assign_generation(id, generation_id, session_id);
    }

    /// Admits all of `ids` or none.
    pub(super) fn admit_generations(&mut self, ids: &[RequestId]) -> Result<(), RequestError> {
        let session_id = self.choose_group(ids, true)?;
        self.check_request_memory(ids)?;
        self.groups.require_sync(session_id);
        if self.get_isolated_id().is_none() && !self.resources.is_disk_exhausted {
            ids.iter().for_each(|&id| self.start_generation(id, session_id));
        }
        Ok(())
    }

    /// Has the scheduler cache `token_ids` in spare time, for as long as the request is saved.
    pub(super) fn prefill_tokens(&mut self, id: RequestId, token_ids: &[u32]) {
        if self.trial_id.is_none()
            && let Some(session_id) = self.find_caching_group(id)
        {
            let Generation { owner, cache_scope, .. } = self.entries[&id].create_generation(0);
            let command = GroupCommand::Prefill {
                id: self.allocate_sequence(),
                request_id: id,
                owner,
                cache_scope,
                prompt: token_ids.into(),
            };
            self.send_group_command(session_id, command);
        }
    }

    pub(super) fn stop_generation(&mut self, id: RequestId) {
        if let Some(generation_id) = self.get_entry(id).generation_id.take()
            && let Some(assignment) = self.generations.remove(&generation_id)
        {
            self.groups.remove_assignment(generation_id, &assignment, self.entries[&id].body.request.owner);
            self.send_group_command(assignment.session_id, GroupCommand::Cancel(generation_id));
        }
    }

    /// Makes the groups hold exactly the running requests that isolation allows, in their order of admission.
    pub(super) fn update_generations(&mut self) {
        let isolated_id = self.get_isolated_id();
        let mut changes = Vec::new();
        for entry in self.entries.values().filter(|entry| entry.state.is_running()) {
            let may_run = isolated_id.map_or(entry.isolation != Isolation::AwaitingTrial, |id| id == entry.id)
                && entry.shortage_deadline.is_none()
                && !self.resources.is_disk_exhausted
                && entry.held_phase.is_none();
            if may_run != entry.generation_id.is_some() {
                changes.push((may_run, entry.body.order, entry.id));
            }
        }
        changes.sort();
        let unassigned_ids = Vec::from_iter(changes.iter().filter_map(|&(may_run, _, id)| may_run.then_some(id)));
        let waiting_ids = self.select_waiting_requests(&unassigned_ids);
        for (may_run, _, id) in changes {
            if !may_run {
                self.stop_generation(id);
            } else if !waiting_ids.contains(&id)
                && let Ok(session_id) = self.choose_group(&[id], false)
            {
                self.start_generation(id, session_id);
            }
        }
    }

    /// Handles the events of one step.
    pub fn handle_generation_events(&mut self, events: Vec<GenerationEvent>) {
        for mut event in events {
            if let GenerationEvent::CacheRecovered { request_tags } = &event {
                self.set_recovered_cache(LOCAL_SESSION_ID, request_tags.iter().copied().map(RequestId).collect());
            }
            let Some(&mut generation_id) = get_generation_id(&mut event) else { continue };
            let Some(assignment) = self.generations.get_mut(&generation_id) else { continue };
            let id = assignment.request_id;
            if !matches!(event, GenerationEvent::Queued { .. }) {
                self.groups.remove_waiting_generation(assignment.session_id, generation_id);
            }
            if let GenerationEvent::Progress { processed_token_count, .. } = event {
                let prompt_length = self.entries[&id].body.request.prompt.len();
                self.groups
                    .set_remaining_prefill(assignment, prompt_length.saturating_sub(processed_token_count as usize));
            } else if let GenerationEvent::Token { .. } = event {
                self.groups.set_remaining_prefill(assignment, 0);
            }
            match event {
                GenerationEvent::Progress { cached_token_count, processed_token_count, .. } => {
                    let counter = self.epoch.counter;
                    let Entry { state, tokens, is_first_prefill, .. } = self.get_entry(id);
                    *is_first_prefill |= state.cached_token_count.is_none();
                    // Pages from disk, or from a concurrent request, raise the count after the first event.
                    let is_higher = state.cached_token_count < Some(cached_token_count);
                    if is_higher && *is_first_prefill && (tokens.is_empty() || state.cached_token_count.is_none()) {
                        // It reaches the stores with the next backup or save.
                        state.cached_token_count = Some(cached_token_count);
                        state.increment_version(counter);
                    }
                    self.record_prefill(id, processed_token_count);
                    self.publish_progress(id, &Event::Progress { cached_token_count, processed_token_count });
                }
                GenerationEvent::Queued { position, .. } => self.publish_progress(id, &Event::Queued(position)),
                GenerationEvent::Token { index, token_id, logprobs, finish, .. } => {
                    self.get_entry(id).last_progress = None;
                    self.append_token(id, index, Token { id: token_id, logprobs, finish });
                }
                GenerationEvent::PermitRequest { .. } => self.record_start(id),
                GenerationEvent::CacheRecovered { .. } => {}
                GenerationEvent::Failed { cause: cause @ Refusal::KvCapacityExceeded { .. }, .. } => {
                    self.handle_shortage(id, cause)
                }
                GenerationEvent::Failed { cause, .. } => {
                    self.write_phase(id, Phase::Failed(RequestError::Refused(cause)))
                }
            }
        }
        self.log_tokens();
        self.raise_release_limits();
    }

    /// A token itself needs no write before it leaves, since it can be recomputed from the confirmed body. Streams subscribe
    /// only to a confirmed request.
    fn append_token(&mut self, id: RequestId, index: u32, mut token: Token) {
        let entry = self.get_entry(id);
        if index as usize != entry.tokens.len() {
            let index = entry.tokens.len() as u32;
            return self.write_phase(id, Phase::Failed(RequestError::Diverged { index }));
        }
        let is_sampled = index as usize >= entry.body.request.sampling.forced_token_ids.len();
        if is_sampled
            && entry.stop_detector.as_mut().is_some_and(|is_stopped| is_stopped(token.id, token.finish.is_some()))
        {
            token.finish = Some(FinishReason::Stop);
        }
        let is_quarantined = entry.is_quarantined();
        entry.tokens.push(token);
        let (final_phase, is_cancelled) = (entry.find_reached_end(), entry.is_ready_to_cancel());
        self.release_tokens(id);
        if final_phase.is_some() {
            // The final write needs every disk, and the last token only one.
            self.log_tokens();
        }
        let Entry { subscribers, tokens, .. } = self.get_entry(id);
        if final_phase.is_some() && subscribers.is_empty() {
            // The node of a reader logs every other end.
            tracing::info!(request_id = %id, output_tokens = tokens.len(), "a request ended without a reader");
        }
        match final_phase {
            Some(phase) => self.write_phase(id, phase),
            None if is_cancelled => self.write_phase(id, Phase::Failed(RequestError::Cancelled)),
            None if is_quarantined => self.reset_crash_history(id),
            None => {}
        }
    }
}
