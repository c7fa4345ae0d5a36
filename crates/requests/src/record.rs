//! The replicated data: one record per request, and the order that decides between two copies of it.
//!
//! Copies form a join-semilattice (highest state, longest tokens), so a merge gives the same result in any order and
//! never loses what one copy holds. `store::stored` defines how these types are saved.

use std::sync::Arc;

use caldera_engine::FinishReason;
use serde::{Deserialize, Serialize};

use crate::api::{NewRequest, RequestError, RequestId, Token};
use crate::marker::{EpochId, Marker};
use crate::store::encode_tie_breaker;
use crate::usage::Usage;

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("postcard encodes every record and message type")
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Version {
    pub epoch_counter: u64,
    pub sequence: u64,
}

/// What a request's tokens depend on besides the request.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    /// Model, numerics version and KV type.
    pub engine: [u8; 32],
    pub tokenizer: [u8; 32],
}

/// The immutable part of a record.
#[derive(Serialize, Deserialize)]
pub(crate) struct Body {
    pub request: Arc<NewRequest>,
    pub fingerprint: Fingerprint,
    /// The order of admission.
    pub order: Version,
    /// The epoch of admission.
    pub epoch_id: EpochId,
}

impl Body {
    /// Returns the latest epoch counter with which a submission or a retry of this request may have been acknowledged.
    /// Of the requests that have one idempotency key, the key selects the one with the highest.
    pub fn get_binding_counter(&self, state: &State) -> u64 {
        self.order.epoch_counter.max(state.retry_epoch_counter)
    }
}

/// Evidence that a running request crashes the group. It is saved, since the leader may be the node that crashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CrashHistory {
    /// The request's token count when `stalled_epoch_count` was last 0.
    pub token_count: u32,
    /// The furthest that prefill got in any epoch.
    pub prefill_token_count: u32,
    /// Consecutive epochs in which it may have run without exceeding either count.
    pub stalled_epoch_count: u8,
    pub failed_trial_count: u8,
    /// The trial window is the shortest one times 2 to this power.
    pub window_exponent: u8,
    /// The request runs alone, and its trial window has not elapsed.
    pub is_on_trial: bool,
    /// The epochs that have started with this request as a suspect since any suspect last ran.
    pub held_epoch_count: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Phase {
    Running(CrashHistory),
    Interrupted {
        last_delivered_index: i64,
    },
    Completed(FinishReason),
    Failed(RequestError),
    Deleted,
    /// The record is no request.
    Marker(Marker),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct State {
    pub version: Version,
    pub phase: Phase,
    /// The prefix cache hit of the first prefill.
    pub cached_token_count: Option<u32>,
    /// No client has received a token at this index or a later one, unless the record holds it. See `leader::release`.
    pub release_limit: u32,
    /// The request is cancelled, and runs only to generate the tokens before `release_limit` again. A join keeps it.
    pub is_cancelling: bool,
    /// Of the latest retry with the idempotency key, or 0. A join takes the maximum.
    pub retry_epoch_counter: u64,
    /// The request is not yet acknowledged, or with `Phase::Deleted`, a merge has rejected it. Such a state loses to
    /// every other. See `crate::marker`.
    pub is_provisional: bool,
    /// The tokens that a leader has released, or that this write releases. Every member has synced a release limit or
    /// tokens that cover them. A join takes the maximum.
    /// `None` means unknown, as in store format 3 or earlier, and a join keeps that.
    pub released_count: Option<u32>,
    /// Another copy had completed, and has lost a join to this phase. See `get_visible_phase`.
    pub superseded_completion: Option<FinishReason>,
    /// The runs whose first write every member has synced. A request of store format 4 or earlier has had at most one.
    pub run_count: u32,
    /// The content was erased after the run `run_count`. A later run replaces this tombstone.
    pub is_expired: bool,
    /// Every member has synced the completion. A join keeps it.
    pub is_completion_confirmed: bool,
    /// A retry has made this a background request. A join keeps it.
    pub is_background: bool,
}

impl State {
    pub const TOMBSTONE: Self = Self::new(Version { epoch_counter: 0, sequence: 0 }, Phase::Deleted);

    pub const fn new(version: Version, phase: Phase) -> Self {
        Self {
            version,
            phase,
            cached_token_count: None,
            release_limit: 0,
            is_cancelling: false,
            retry_epoch_counter: 0,
            is_provisional: false,
            released_count: None,
            superseded_completion: None,
            run_count: 1,
            is_expired: false,
            is_completion_confirmed: false,
            is_background: false,
        }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Running(_))
    }

    /// Returns whether the record has no content.
    pub fn is_deleted(&self) -> bool {
        matches!(self.phase, Phase::Deleted | Phase::Marker(_))
    }

    /// Returns whether stale disks wrote this state. On current ones, `release_limit` is never below `released_count`.
    pub fn is_from_stale_disks(&self) -> bool {
        self.released_count > Some(self.release_limit)
    }

    /// Returns the phase that clients see. A cancellation or failure on stale disks yields to the completion that those
    /// disks lacked. So does an interruption, since the join has every token. Formation ends a pending cancellation.
    pub fn get_visible_phase(&self) -> Phase {
        let is_stale = match &self.phase {
            Phase::Failed(error) => *error != RequestError::Deleted && self.is_from_stale_disks(),
            Phase::Interrupted { .. } => !self.is_cancelling,
            _ => false,
        };
        self.superseded_completion.filter(|_| is_stale).map_or_else(|| self.phase.clone(), Phase::Completed)
    }

    fn get_completion(&self) -> Option<FinishReason> {
        if let Phase::Completed(reason) = self.phase { Some(reason) } else { self.superseded_completion }
    }

    /// Returns how many of a record's `token_count` tokens are its output. After a cancellation or failure, a merge can
    /// add tokens that an absent leader generated and never released.
    pub fn limit_token_count(&self, token_count: u32) -> u32 {
        match (self.get_visible_phase(), self.released_count) {
            (Phase::Failed(_), Some(released_count)) => token_count.min(released_count.max(self.release_limit)),
            _ => token_count,
        }
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelling || self.phase == Phase::Failed(RequestError::Cancelled)
    }

    /// Returns whether both states come from one write, so that they have one age. A join may have added to either.
    pub fn is_same_write(&self, other: &Self) -> bool {
        self.version == other.version && self.phase == other.phase
    }

    /// Makes this state supersede its earlier value, even if `epoch_counter` has restarted.
    pub fn increment_version(&mut self, epoch_counter: u64) {
        let Version { epoch_counter: previous_counter, sequence } = self.version;
        self.version = Version { epoch_counter: epoch_counter.max(previous_counter), sequence: sequence + 1 };
    }

    /// A tombstone wins, and then the higher version, even over a final state: a node that was absent may hold a final
    /// state that was never confirmed, while the others went on. The encoding breaks ties between unrelated disks.
    fn join_with(&self, other: &Self) -> Self {
        if self == other {
            return self.clone();
        }
        let get_key = |state: &Self| {
            let tie_breaker = encode_tie_breaker(state);
            (!state.is_provisional, state.phase == Phase::Deleted, state.is_deleted(), state.version, tie_breaker)
        };
        let mut joined = if get_key(other) > get_key(self) { other.clone() } else { self.clone() };
        if !joined.is_deleted() {
            joined.retry_epoch_counter = self.retry_epoch_counter.max(other.retry_epoch_counter);
            joined.released_count = self.released_count.zip(other.released_count).map(|(own, other)| own.max(other));
            // Tokens are deterministic, so two completions have the same reason.
            let completion = self.get_completion().or(other.get_completion());
            joined.superseded_completion = completion.filter(|_| !matches!(joined.phase, Phase::Completed(_)));
            joined.is_cancelling |= self.is_cancelling || other.is_cancelling;
            joined.is_cancelling |= !joined.is_cancelled() && (self.is_cancelled() || other.is_cancelled());
        }
        joined
    }
}

/// Two copies of a record are equal if their summaries are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub id: RequestId,
    pub state: State,
    pub token_count: u32,
}

impl Summary {
    /// Returns whether a join with `other` would change nothing.
    pub fn includes(&self, other: &Self) -> bool {
        self.clone().join_with(other) == *self
    }

    pub fn join_with(mut self, other: &Self) -> Self {
        self.state = self.state.join_with(&other.state);
        self.token_count = if self.state.is_deleted() { 0 } else { self.token_count.max(other.token_count) };
        self
    }
}

/// A record, or the part of it that a store lacks.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Update {
    pub id: RequestId,
    pub state: State,
    /// Monotonic time since the request stopped running. Stores exchange ages, since each has its own clock.
    pub age_ms: u64,
    /// `Some` if the request has not run since the saved state. Each store then keeps its age, up to this limit, and
    /// ignores `age_ms`.
    pub max_kept_age_ms: Option<u64>,
    pub body: Option<Arc<Body>>,
    /// The index of `tokens[0]`.
    pub first_index: u32,
    pub tokens: Vec<Token>,
    /// With a tombstone from the leader, what the request has used. A merge copies the usage marker instead.
    pub deleted_usage: Option<Box<Usage>>,
}

impl Update {
    pub fn from_state(id: RequestId, state: State) -> Self {
        Self {
            id,
            state,
            age_ms: 0,
            max_kept_age_ms: None,
            body: None,
            first_index: 0,
            tokens: Vec::new(),
            deleted_usage: None,
        }
    }

    pub fn get_end_index(&self) -> u32 {
        self.first_index + self.tokens.len() as u32
    }
}
