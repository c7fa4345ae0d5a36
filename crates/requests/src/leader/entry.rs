//! A request in the leader's memory: running, or the subject of a call, a subscription or an unconfirmed write.

use std::sync::Arc;
use std::time::Duration;

use caldera_engine::{GenerationId, Refusal};

use super::RankCall;
use super::runs::RunStage;
use super::subscription::Subscriber;
use crate::api::{RequestError, RequestId, RequestInfo, RequestSnapshot, RequestStatus, Token};
use crate::dispatch::RequestView;
use crate::message::CallId;
use crate::options::{ServiceSettings, StopDetector};
use crate::record::{Body, Phase, State, Update, Version};

/// How a running request is treated in this epoch. See `isolation`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Isolation {
    None,
    /// It made no progress in the previous epoch, so its start is written before its first step.
    AwaitingStart,
    /// That write is not yet confirmed.
    Starting,
    AwaitingTrial,
    /// A quarantined request that started at this time and has made no progress since.
    Started(Duration),
    /// Its prefill has advanced after a stalled epoch. Each advance is written at once, in case all nodes crash later.
    Advancing,
}

pub(super) struct Entry {
    pub id: RequestId,
    pub body: Arc<Body>,
    /// Confirmed once `unconfirmed_write_count` is 0.
    pub state: State,
    /// `state` when `unconfirmed_write_count` was last 0.
    pub confirmed_state: State,
    pub tokens: Vec<Token>,
    /// Tokens that clients may see once they are synced.
    pub released_count: usize,
    /// Tokens that two disks, or the only one, have synced. See `replication::token_sync`.
    pub synced_count: usize,
    /// The latest `State::release_limit` that every store has.
    pub confirmed_limit: u32,
    /// The release limit when the record was read. Tokens before it may have been delivered and then lost.
    pub inherited_limit: u32,
    /// Tokens that were sent to the stores.
    pub saved_count: usize,
    /// Tokens that were sent to the stores or as a backup.
    pub backup_count: usize,
    /// Tokens that the record had, or that were sent to the token logs. A write may stall, so it replaces no log entry.
    pub logged_count: usize,
    /// The state that was last sent to the stores or as a backup.
    pub backup_version: Version,
    pub saved_version: Version,
    /// `State::cached_token_count` was first set in this epoch.
    pub is_first_prefill: bool,
    /// The last `Progress` or `Queued` event, until a token follows. The first one precedes the acknowledgement.
    pub last_progress: Option<crate::message::Event>,
    pub unconfirmed_write_count: usize,
    /// Calls wait while a write is unconfirmed, so that no client sees a state that could still be lost.
    pub deferred_calls: Vec<RankCall>,
    /// (rank, call, deadline) of each cancellation that waits for lost tokens.
    pub cancel_calls: Vec<(usize, CallId, Duration)>,
    pub subscribers: Vec<Subscriber>,
    /// `Some` while the request is in the scheduler.
    pub generation_id: Option<GenerationId>,
    pub stop_detector: Option<StopDetector>,
    pub isolation: Isolation,
    /// `CrashHistory::stalled_epoch_count` includes its start in the current epoch or session.
    pub has_counted_start: bool,
    /// The failed trials that `state` omits. See `Leader::withhold_failed_trials`.
    pub withheld_trial_count: u8,
    /// While the request lacks KV memory: when it becomes interrupted. See `shortage`.
    pub shortage_deadline: Option<Duration>,
    /// What the streams of an interrupted request end with, if it lacks KV memory.
    pub shortage_refusal: Option<Refusal>,
    pub run_stage: RunStage,
    /// The end of a run that is not yet confirmed. It is written afterwards, so that both writes of a run say `Running`.
    pub held_phase: Option<Phase>,
}

impl Entry {
    /// Returns `None` for a tombstone.
    pub fn from_record(mut record: Update) -> Option<Self> {
        record.state.phase = record.get_visible_phase();
        record.tokens.truncate(record.state.limit_token_count(record.get_end_index()) as usize);
        // A merge can add tokens that no leader has released, and a cancellation on an absent node may exclude them.
        let released_count = record.state.released_count.unwrap_or(u32::MAX).min(record.get_end_index()) as usize;
        Some(Self {
            id: record.id,
            body: record.body?,
            backup_version: record.state.version,
            saved_version: record.state.version,
            released_count,
            synced_count: record.tokens.len(),
            confirmed_limit: record.state.release_limit,
            inherited_limit: record.state.release_limit,
            confirmed_state: record.state.clone(),
            state: record.state,
            saved_count: record.tokens.len(),
            backup_count: record.tokens.len(),
            logged_count: record.tokens.len(),
            tokens: record.tokens,
            is_first_prefill: false,
            last_progress: None,
            unconfirmed_write_count: 0,
            deferred_calls: Vec::new(),
            cancel_calls: Vec::new(),
            subscribers: Vec::new(),
            generation_id: None,
            stop_detector: None,
            isolation: Isolation::None,
            has_counted_start: false,
            withheld_trial_count: 0,
            shortage_deadline: None,
            shortage_refusal: None,
            run_stage: RunStage::Confirmed,
            held_phase: None,
        })
    }

    /// Returns the final phase of an unfinished record that has its last token. A merge can give it that token together
    /// with a later state of other nodes.
    pub fn find_reached_end(&self) -> Option<Phase> {
        let is_unfinished = matches!(self.state.phase, Phase::Running(_) | Phase::Interrupted { .. });
        let reason = self.tokens.last()?.finish.filter(|_| is_unfinished)?;
        let is_cancelled = self.state.is_cancelling && !self.state.has_final_completion();
        Some(if is_cancelled { Phase::Failed(RequestError::Cancelled) } else { Phase::Completed(reason) })
    }

    pub fn get_phase_to_rewrite(&self) -> Phase {
        self.find_reached_end().unwrap_or_else(|| self.state.phase.clone())
    }

    /// Returns the phase with which a running or interrupted request continues.
    pub fn get_running_phase(&self) -> Phase {
        if self.state.is_running() { self.state.phase.clone() } else { self.create_phase_without_crashes(0) }
    }

    pub fn is_background(&self) -> bool {
        self.body.request.is_background || self.state.is_background
    }

    /// Returns the ID of choice 0 of this request's call.
    pub fn get_call_id(&self) -> RequestId {
        self.body.request.metadata.get_first_choice_id().unwrap_or(self.id)
    }

    /// If the request has stopped with tokens that `State::released_count` does not cover, raises that and returns true.
    /// Every member must have synced those tokens.
    pub fn raise_released_count(&mut self) -> bool {
        let (token_count, has_stopped) = (self.tokens.len() as u32, !self.state.is_running());
        let low_count = self.state.released_count.as_mut().filter(|count| has_stopped && **count < token_count);
        low_count.map(|count| *count = token_count).is_some()
    }

    pub fn is_saved(&self) -> bool {
        (self.saved_count, self.saved_version) == (self.tokens.len(), self.state.version)
    }

    pub fn is_backed_up(&self) -> bool {
        (self.backup_count, self.backup_version) == (self.tokens.len(), self.state.version)
    }

    /// Returns the state and the tokens that the stores do not have.
    pub fn take_unsaved_update(&mut self) -> Update {
        self.saved_version = self.state.version;
        self.backup_count = std::mem::replace(&mut self.saved_count, self.tokens.len());
        self.take_backup_update()
    }

    /// Returns the state and the tokens that the other nodes do not have.
    pub fn take_backup_update(&mut self) -> Update {
        self.backup_version = self.state.version;
        self.state.released_count = self.state.released_count.map(|count| count.max(self.released_count as u32));
        let first_index = std::mem::replace(&mut self.backup_count, self.tokens.len());
        let tokens = self.tokens[first_index..].to_vec();
        Update { first_index: first_index as u32, tokens, ..Update::from_state(self.id, self.state.clone()) }
    }

    pub fn get_status(&self) -> RequestStatus {
        self.state.get_status()
    }

    /// A stream that `is_reattached` already has the options and the presentation, so they are left empty.
    pub fn create_snapshot(&self, settings: &ServiceSettings, omits_text: bool) -> RequestSnapshot {
        let request = &self.body.request;
        let (output_options_json, presentation) = match omits_text {
            true => Default::default(),
            false => (settings.get_output_options_json(&self.body).into_owned(), request.presentation.clone()),
        };
        let prompt_token_count = request.prompt.len() as u32;
        RequestSnapshot {
            info: RequestInfo { id: self.id, prompt_token_count, output_options_json, presentation },
            status: self.get_status(),
            token_count: self.get_visible_count() as u32,
            tokens: Vec::new(),
            cached_token_count: self.state.cached_token_count.unwrap_or(0),
            may_have_lost_tokens: self.may_have_lost_tokens(),
            may_have_later_choices: self.state.released_count.is_none()
                || request.metadata.choice_count > 1 && request.metadata.get_first_choice_id().is_none(),
        }
    }

    /// Returns the size of the texts in a snapshot's `RequestInfo`.
    pub fn count_text_bytes(&self) -> usize {
        self.body.request.presentation.len() + self.body.request.output_options_json.len()
    }

    /// Returns the memory of a snapshot's tokens.
    pub fn count_token_bytes(&self) -> usize {
        let alternative_count = usize::from(self.body.request.sampling.top_logprob_count.unwrap_or(0));
        (size_of::<Token>() + size_of::<(u32, f32)>() * alternative_count) * self.tokens.len()
    }

    /// Returns the number of tokens that clients may see.
    pub fn get_visible_count(&self) -> usize {
        self.released_count.min(self.synced_count)
    }

    pub fn create_view(&self) -> RequestView<'_> {
        RequestView {
            id: self.id,
            body: &self.body,
            tokens: &self.tokens,
            generation_id: self.generation_id,
            trial_index: self.get_trial_index(),
            has_stalled_repeatedly: self.has_stalled_repeatedly(),
            is_quarantined: self.is_quarantined(),
            is_run_confirmed: self.run_stage == RunStage::Confirmed,
        }
    }
}
