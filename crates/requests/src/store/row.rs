//! What a store keeps about a record besides its content.

use serde::{Deserialize, Serialize};

use super::lookup::LookupKey;
use crate::api::{NewRequest, RequestError};
use crate::marker::Marker;
use crate::object::state::ObjectStage;
use crate::record::{Phase, Summary};
use crate::usage::{Usage, UsageAccount, UsageCounts};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Row {
    pub summary: Summary,
    /// On this store's clock. `None` for a running request, and for a tombstone without `State::is_restorable`.
    /// For an object, it is the time of the creation.
    pub ended_at_ms: Option<i64>,
    /// The number of frames that hold the body and the tokens in this store.
    pub(super) part_count: u32,
    pub(super) lookup_keys: Vec<LookupKey>,
    /// With the prompt's token count, so that the totals need no body.
    pub(super) usage_account: Option<(UsageAccount, u32)>,
    pub(super) forced_token_count: u32,
    pub(super) max_retention_s: Option<u32>,
    pub(super) min_retention_s: u32,
}

impl Row {
    pub(super) fn from_summary(summary: Summary) -> Self {
        Self {
            summary,
            ended_at_ms: None,
            part_count: 0,
            lookup_keys: Vec::new(),
            usage_account: None,
            forced_token_count: 0,
            max_retention_s: None,
            min_retention_s: 0,
        }
    }

    pub(super) fn copy_request_fields(&mut self, request: &NewRequest) {
        self.usage_account = Some((UsageAccount::from_request(request), request.count_usage_prompt_tokens()));
        self.forced_token_count = request.sampling.forced_token_ids.len() as u32;
        self.max_retention_s = request.max_retention_s;
        self.min_retention_s = request.metadata.min_retention_s;
    }

    /// Returns `None` unless the row has content that can expire.
    pub(super) fn get_expiry_times(&self) -> Option<ExpiryTimes> {
        self.compute_times().filter(|_| !self.summary.state.is_erased())
    }

    /// Returns `None` unless the row is an object that can expire.
    pub(super) fn get_object_deadline(&self) -> Option<i64> {
        self.summary.state.get_object().filter(|object| object.stage == ObjectStage::Confirmed)?;
        self.compute_times().map(|times| times.deadline_ms).filter(|&deadline_ms| deadline_ms != i64::MAX)
    }

    pub(super) fn is_retained(&self, clock_ms: i64, retention_ms: u64) -> bool {
        self.compute_times().is_some_and(|times| !times.is_due(clock_ms, retention_ms))
    }

    /// Returns whether this is a local expiry, or its join with a copy that lacks a part of the output.
    pub(super) fn has_unconfirmed_expiry(&self) -> bool {
        let Summary { state, token_count, .. } = &self.summary;
        state.is_restorable() || !state.is_erased() && *token_count < state.erased_token_count
    }

    fn compute_times(&self) -> Option<ExpiryTimes> {
        let ended_at_ms = self.ended_at_ms?;
        let deadline_ms = match self.summary.state.phase {
            // Store format 4 erased a request in two writes, and this is the first.
            Phase::Failed(RequestError::Deleted) => i64::MIN,
            _ => self.max_retention_s.map_or(i64::MAX, |retention_s| ended_at_ms + 1000 * i64::from(retention_s)),
        };
        Some(ExpiryTimes {
            ended_at_ms,
            kept_until_ms: ended_at_ms + 1000 * i64::from(self.min_retention_s),
            deadline_ms,
        })
    }

    pub(super) fn get_usage(&self) -> Option<Usage> {
        if let Phase::Marker(Marker::Usage(usage)) = &self.summary.state.phase {
            return Some(usage.clone());
        }
        let state = Some(&self.summary.state).filter(|state| state.get_run_count() > 0)?;
        let ((account, prompt_count), forced_count, token_count) = match &state.header {
            Some(header) => (
                (header.account.clone(), header.prompt_token_count),
                header.forced_token_count,
                header.output_token_count,
            ),
            None => (self.usage_account.clone()?, self.forced_token_count, self.summary.token_count),
        };
        let released_count = state.released_count.unwrap_or(token_count);
        Some(Usage { account, counts: UsageCounts::from_request(prompt_count, forced_count, state, released_count) })
    }

    /// Returns whether the next formation must write this record, although it does not run.
    pub(super) fn is_unfinished(&self) -> bool {
        let Summary { state, token_count, .. } = &self.summary;
        match state.phase {
            Phase::Running(_) => state.is_revivable(),
            _ if state.is_erased() => false,
            Phase::Interrupted { .. } if state.is_cancelling => true,
            _ => state.released_count.is_some_and(|count| count < state.limit_token_count(*token_count)),
        }
    }

    /// See `ended_at_ms`.
    pub(super) fn can_have_age(&self) -> bool {
        let state = &self.summary.state;
        !state.is_running() && (state.has_content() || state.is_restorable())
    }

    pub(super) fn get_age_ms(&self, clock_ms: i64) -> u64 {
        self.ended_at_ms.map_or(0, |ended_at_ms| clock_ms.saturating_sub(ended_at_ms).max(0) as u64)
    }
}

/// On a store's clock.
#[derive(Clone, Copy)]
pub(super) struct ExpiryTimes {
    pub(super) ended_at_ms: i64,
    /// The group's retention ends no earlier.
    kept_until_ms: i64,
    /// The end of the request's own retention.
    pub(super) deadline_ms: i64,
}

impl ExpiryTimes {
    pub(super) fn is_due(&self, clock_ms: i64, retention_ms: u64) -> bool {
        self.ended_at_ms.saturating_add_unsigned(retention_ms).max(self.kept_until_ms).min(self.deadline_ms) <= clock_ms
    }
}
