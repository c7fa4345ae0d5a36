//! The leader's use of the scheduler: starting and stopping requests, and releasing their tokens.

use caldera_engine::{FinishReason, GenerationEvent, Refusal};

use super::Leader;
use super::entry::{Entry, Isolation};
use crate::api::{RequestError, RequestId, Token};
use crate::dispatch::LOCAL_SESSION_ID;
use crate::group_session::GroupSessionId;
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

    fn start_generation(&mut self, id: RequestId, session_id: GroupSessionId) {
        let recalled_ids = self.dispatcher.list_recalled_requests(self.entries[&id].create_view(), session_id);
        recalled_ids.iter().for_each(|&id| self.stop_generation(id));
        recalled_ids.into_iter().for_each(|id| self.start_generation(id, session_id));
        let mut stop_detector =
            (self.settings.create_stop_detector)(&self.settings.get_output_options_json(&self.entries[&id].body));
        let entry = self.entries.get_mut(&id).expect("a request that starts has an entry");
        if let Some(stop_detector) = &mut stop_detector {
            for token in entry.tokens.iter().skip(entry.body.request.sampling.forced_token_ids.len()) {
                stop_detector(token.id, false);
            }
        }
        entry.stop_detector = stop_detector;
        let needs_permit = entry.isolation == Isolation::AwaitingStart;
        entry.generation_id = Some(self.dispatcher.start_generation(&entry.create_view(), session_id, needs_permit));
    }

    /// Admits all of `ids` or none.
    pub(super) fn admit_generations(&mut self, ids: &[RequestId]) -> Result<(), RequestError> {
        let views = Vec::from_iter(ids.iter().map(|id| self.entries[id].create_view()));
        let session_id = self.dispatcher.choose_group(&views, true)?;
        self.check_request_memory(ids)?;
        self.dispatcher.require_sync(session_id);
        if self.get_isolated_id().is_none() && !self.resources.is_disk_exhausted {
            ids.iter().for_each(|&id| self.start_generation(id, session_id));
        }
        Ok(())
    }

    /// Has the scheduler cache `token_ids` in spare time, for as long as the request is saved.
    pub(super) fn prefill_tokens(&mut self, id: RequestId, token_ids: &[u32]) {
        if self.trial_id.is_none() {
            self.dispatcher.prefill_prompt(id, &self.entries[&id].body.request, token_ids.into());
        }
    }

    pub(super) fn stop_generation(&mut self, id: RequestId) {
        if let Some(generation_id) = self.get_entry(id).generation_id.take() {
            self.dispatcher.stop_generation(generation_id);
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
        let unassigned_ids = changes.iter().filter_map(|&(may_run, _, id)| may_run.then_some(id));
        let views = Vec::from_iter(unassigned_ids.map(|id| self.entries[&id].create_view()));
        let waiting_ids = self.dispatcher.select_waiting_requests(&views, self.now);
        for (may_run, _, id) in changes {
            if !may_run {
                self.stop_generation(id);
            } else if !waiting_ids.contains(&id)
                && let Ok(session_id) = self.dispatcher.choose_group(&[self.entries[&id].create_view()], false)
            {
                self.start_generation(id, session_id);
            }
        }
    }

    /// Handles the events of one step.
    pub fn handle_generation_events(&mut self, events: Vec<GenerationEvent>) {
        for mut event in events {
            if let GenerationEvent::CacheRecovered { request_tags } = &event {
                let ids = request_tags.iter().copied().map(RequestId).collect();
                self.dispatcher.set_recovered_cache(LOCAL_SESSION_ID, ids);
                self.check_recovered_caches();
            }
            let Some(id) = self.dispatcher.record_event(&mut event) else { continue };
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
