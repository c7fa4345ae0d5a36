//! The replicated data: one record per request, and the order that decides between two copies of it.
//!
//! States form a join-semilattice, so a merge gives the same result in any order. Unless that is a tombstone, it keeps
//! the longest tokens. `store::stored` defines how these types are saved. See journal/run-counts.md.

use std::sync::Arc;

use caldera_engine::FinishReason;
use serde::{Deserialize, Serialize};

use crate::api::{NewRequest, RequestError, RequestId, ResumingKey, Token};
use crate::marker::{EpochId, Marker};
use crate::object::ObjectBody;
use crate::object::state::ObjectState;
use crate::retention::PendingExpiry;
use crate::run_ids::{RunRange, add_run_ranges, has_foreign_run};
use crate::store::encode_tie_breaker;
use crate::tombstone::RequestHeader;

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
    /// The tombstone of a marker, or of a request in store format 4 or earlier.
    Deleted,
    /// The record is no request.
    Marker(Marker),
    /// Nor is this. The other fields of its `State` follow from it.
    Object(Arc<ObjectState>),
}

/// How the group got a copy of a request. A join takes the maximum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Provenance {
    /// By `caldera store import`, and no leader has written the state since. See `State::replaces_import`.
    Imported,
    /// By an import, and clients may have seen the state.
    Adopted,
    /// By a submission.
    #[default]
    Admitted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct State {
    pub version: Version,
    pub phase: Phase,
    /// The prefix cache hit of the first prefill.
    pub cached_token_count: Option<u32>,
    /// No client has received a token at this index or a later one, unless the record holds it. See `leader::release`.
    pub release_limit: u32,
    /// The request is cancelled. If it runs, then only to generate the tokens before `release_limit` again. A join keeps it.
    pub is_cancelling: bool,
    /// Of the latest retry with the idempotency key, or 0. A join takes the maximum.
    pub retry_epoch_counter: u64,
    /// The request is not yet acknowledged, or in a tombstone, a merge has rejected it. Such a state loses to every
    /// other. See `crate::marker`.
    pub is_provisional: bool,
    /// The tokens that a leader has released, or that this write releases. Every member has synced a release limit or
    /// tokens that cover them. A join takes the maximum.
    /// `None` means unknown, as in store format 3 or earlier, and a join keeps that.
    pub released_count: Option<u32>,
    /// Another copy had completed, and has lost a join to this phase. See `Update::get_visible_phase`.
    pub superseded_completion: Option<FinishReason>,
    /// The runs whose first write every member has synced. Store format 4 and earlier imply 1. See `get_run_count`.
    pub run_count: u32,
    /// Of all runs after the first. A join takes the union. Two IDs for one count come from restored disks and newer ones.
    /// Store format 5 and earlier saved none.
    pub run_ids: Vec<RunRange>,
    /// The run `run_count` started in a group that may lack writes, so a newer disk may retain an earlier run for longer.
    /// A join keeps it within that run.
    pub is_run_unproven: bool,
    /// The ID that the first write of a run has chosen, or 0. It stays until `count_run`, also if another leader takes over.
    pub next_run_id: u32,
    /// The content was erased after the run `run_count`. A later run replaces this tombstone.
    pub is_expired: bool,
    /// The content was erased by a retention that may be outdated. A copy of the same run restores it, until a group sets
    /// `is_expired` instead. See `crate::retention`.
    pub is_locally_expired: bool,
    /// With `is_locally_expired`: the first write of a group's expiry, which no copy restores. A join takes the maximum.
    pub pending_expiry: Option<PendingExpiry>,
    /// The output that this write had at a local expiry. A copy with fewer tokens is too old to restore the request.
    pub erased_token_count: u32,
    /// Every member has synced the completion. A join keeps it.
    pub is_completion_confirmed: bool,
    /// A retry has made this a background request. A join keeps it.
    pub is_background: bool,
    /// See `RequestBackend::save_resuming_key`. A join takes the maximum.
    pub resuming_key: Option<ResumingKey>,
    /// The content is erased permanently. A join keeps it.
    pub is_deleted: bool,
    /// `Some` with `is_expired`, `is_locally_expired` or `is_deleted`, unless damage has destroyed it.
    pub header: Option<Arc<RequestHeader>>,
    pub provenance: Provenance,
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
            run_ids: Vec::new(),
            is_run_unproven: false,
            next_run_id: 0,
            is_expired: false,
            is_locally_expired: false,
            pending_expiry: None,
            erased_token_count: 0,
            is_completion_confirmed: false,
            is_background: false,
            resuming_key: None,
            is_deleted: false,
            header: None,
            provenance: Provenance::Admitted,
        }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Running(_)) && !self.is_erased()
    }

    pub fn is_tombstone(&self) -> bool {
        self.is_deleted || self.has_expiry() || matches!(self.phase, Phase::Deleted)
    }

    /// Returns whether the record has no body of a request. See also `has_content`.
    pub fn is_erased(&self) -> bool {
        self.is_tombstone() || matches!(self.phase, Phase::Marker(_) | Phase::Object(_))
    }

    /// Returns whether this is a tombstone that a later run would replace.
    pub fn is_revivable(&self) -> bool {
        self.has_expiry() && !self.is_deleted
    }

    /// Store format 4 and earlier had one tombstone for deletions and expiries, which counts as a deletion.
    pub fn is_deletion(&self) -> bool {
        self.is_tombstone() && !self.is_revivable()
    }

    pub fn has_expiry(&self) -> bool {
        self.is_expired || self.is_locally_expired
    }

    /// Returns whether this is a tombstone that a copy of the same run would replace, once it has no `pending_expiry`.
    pub fn is_restorable(&self) -> bool {
        self.is_locally_expired && !self.is_deleted
    }

    pub fn get_run_count(&self) -> u32 {
        if self.is_provisional { 0 } else { self.run_count }
    }

    /// Also clears `is_provisional`.
    pub fn set_run_count(&mut self, run_count: u32) {
        (self.run_count, self.is_provisional) = (run_count, false);
    }

    /// For the first write of a run. Restored disks and newer ones share no epoch, so their runs get different IDs.
    pub fn choose_run_id(&mut self, epoch_id: EpochId) {
        if self.next_run_id == 0 && self.get_run_count() > 0 {
            self.next_run_id = (epoch_id as u32).max(1);
        }
    }

    /// For the second write of a run. `may_lack_writes` is that of the epoch.
    pub fn count_run(&mut self, may_lack_writes: bool) {
        self.set_run_count(self.get_run_count() + 1);
        self.is_run_unproven = may_lack_writes;
        let id = std::mem::take(&mut self.next_run_id);
        add_run_ranges(&mut self.run_ids, (id != 0).then_some([self.run_count, self.run_count, id]).as_slice());
    }

    /// Returns the run count with which `copy` outlasts this expiry, or 0 if it has no claim beyond its own count.
    fn compute_surviving_run_count(&self, copy: &Self) -> u32 {
        if !self.has_expiry() || copy.is_erased() || copy.is_provisional {
            0
        } else if has_foreign_run(&self.run_ids, &copy.run_ids) {
            self.run_count + 1
        } else if self.is_restorable() && self.is_run_unproven {
            // The copy restores the content as one of the same run does, so a group's expiry of that run still erases it.
            self.run_count
        } else {
            0
        }
    }

    /// Raises the run count for each expiry among `others` that may come from another history, as after a restore. It must
    /// precede a join with them.
    fn outrank_foreign_expiries<'a>(mut self, others: impl IntoIterator<Item = &'a Self>) -> Self {
        let run_counts = others.into_iter().map(|other| other.compute_surviving_run_count(&self));
        self.run_count = run_counts.fold(self.run_count, u32::max);
        self
    }

    /// Returns whether this is the group's own request, and `other` an imported copy, of which it then takes nothing: no
    /// state, body or token. Only the group itself deletes an imported copy.
    pub fn replaces_import(&self, other: &Self) -> bool {
        self.provenance == Provenance::Admitted
            && !self.is_provisional
            && other.provenance == Provenance::Imported
            && !other.is_deleted
    }

    /// Returns whether stale disks wrote this state. On current ones, `release_limit` is never below `released_count`.
    fn is_from_stale_disks(&self) -> bool {
        self.released_count > Some(self.release_limit)
    }

    /// Returns whether a completion outranks a cancellation or failure, given that the record has the last token. Store
    /// format 4 confirmed no completion, so for its records, only the token counts can show that.
    pub fn has_final_completion(&self) -> bool {
        self.is_completion_confirmed || self.superseded_completion.is_some() && self.is_from_stale_disks()
    }

    fn get_completion(&self) -> Option<FinishReason> {
        if let Phase::Completed(reason) = self.phase { Some(reason) } else { self.superseded_completion }
    }

    /// Returns how many of a record's `token_count` tokens are its output. After a cancellation or failure, a merge can
    /// add tokens that an absent leader generated and never released.
    pub fn limit_token_count(&self, token_count: u32) -> u32 {
        match (&self.phase, self.released_count) {
            (Phase::Failed(_), Some(released_count)) => token_count.min(released_count.max(self.release_limit)),
            _ => token_count,
        }
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelling || self.phase == Phase::Failed(RequestError::Cancelled)
    }

    /// Returns whether both states come from one write, so that they have one age. A join may have added to either.
    pub fn is_same_write(&self, other: &Self) -> bool {
        // An object's age counts from its creation.
        self.get_object().and(other.get_object()).is_some()
            || (self.get_run_count(), self.version, &self.phase) == (other.get_run_count(), other.version, &other.phase)
    }

    /// Makes this state supersede its earlier value, even if `epoch_counter` has restarted.
    pub fn increment_version(&mut self, epoch_counter: u64) {
        let Version { epoch_counter: previous_counter, sequence } = self.version;
        self.version = Version { epoch_counter: epoch_counter.max(previous_counter), sequence: sequence + 1 };
        self.erased_token_count = 0;
        self.provenance = self.provenance.max(Provenance::Adopted);
    }

    pub fn join_with(&self, other: &Self) -> Self {
        self.get_record_state().join_with(other.get_record_state())
    }

    /// The later run wins, and then the higher version, even over a final state: a node that was absent may hold a final
    /// state that was never confirmed, while the others went on. The encoding breaks ties between unrelated disks.
    ///
    /// A tombstone of store format 4 or earlier absorbs every state, since a `Marker::Usage` already counts its request.
    pub fn join_request(&self, other: &Self) -> Self {
        if self == other {
            return self.clone();
        }
        let get_key = |state: &Self| {
            let (is_accepted, is_old_tombstone) = (!state.is_provisional, state.phase == Phase::Deleted);
            (is_old_tombstone && is_accepted, state.get_run_count(), is_accepted, is_old_tombstone, state.version)
        };
        let order = get_key(self).cmp(&get_key(other));
        let order = order.then_with(|| encode_tie_breaker(self).cmp(&encode_tie_breaker(other)));
        let order = order.then(other.erased_token_count.cmp(&self.erased_token_count));
        let order = order.then(self.next_run_id.cmp(&other.next_run_id));
        let (mut joined, other) = if order.is_lt() { (other.clone(), self) } else { (self.clone(), other) };
        if matches!(joined.phase, Phase::Deleted | Phase::Marker(_)) {
            return joined;
        }
        if other.get_run_count() == joined.get_run_count() {
            joined.is_expired |= other.is_expired;
            joined.is_run_unproven |= other.is_run_unproven;
            joined.pending_expiry = joined.pending_expiry.max(other.pending_expiry).filter(|_| !joined.is_expired);
            joined.is_locally_expired =
                joined.is_locally_expired && other.is_locally_expired || joined.pending_expiry.is_some();
        }
        add_run_ranges(&mut joined.run_ids, &other.run_ids);
        joined.provenance = joined.provenance.max(other.provenance);
        joined.is_deleted |= other.is_deleted;
        joined.is_cancelling = joined.is_cancelled() || other.is_cancelled();
        joined.is_completion_confirmed |= other.is_completion_confirmed;
        joined.is_background |= other.is_background;
        joined.resuming_key = joined.resuming_key.take().max(other.resuming_key.clone());
        joined.retry_epoch_counter = joined.retry_epoch_counter.max(other.retry_epoch_counter);
        joined.released_count = joined.released_count.zip(other.released_count).map(|(own, other)| own.max(other));
        // Tokens are deterministic, so two completions have the same reason.
        let completion = joined.get_completion().or(other.get_completion());
        joined.superseded_completion = completion.filter(|_| !matches!(joined.phase, Phase::Completed(_)));
        joined.header = joined.header.take().max(other.header.clone()).filter(|_| joined.is_tombstone());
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

    /// Returns how many tokens of this copy stay in a join with `other`, or `None` if not even its body does.
    pub fn count_kept_tokens(&self, other: &State) -> Option<u32> {
        (self.state.has_content() && !other.replaces_import(&self.state)).then_some(self.token_count)
    }

    /// Joins the states first, since a pairwise join drops the tokens at a tombstone that a later copy may replace.
    pub fn join_all<'a>(copies: impl Iterator<Item = &'a Self> + Clone) -> Option<Self> {
        let is_replaced = |copy: &Self| copies.clone().any(|other| other.state.replaces_import(&copy.state));
        let copies = copies.clone().filter(|copy| !is_replaced(copy));
        let states = copies.clone().map(|copy| &copy.state);
        let raised_states = states.clone().map(|state| state.clone().outrank_foreign_expiries(states.clone()));
        let state =
            raised_states.reduce(|joined, state| joined.join_with(&state))?.outrank_foreign_expiries(states.clone());
        let longest_copy = copies.max_by_key(|copy| copy.token_count)?;
        Some(Self {
            id: longest_copy.id,
            token_count: if state.is_erased() { 0 } else { longest_copy.token_count },
            state,
        })
    }

    pub fn join_with(self, other: &Self) -> Self {
        Self::join_all([&self, other].into_iter()).expect("there are two copies")
    }
}

/// A record, or the part of it that a store lacks.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Update {
    pub id: RequestId,
    pub state: State,
    /// Monotonic time since the request stopped running. Stores exchange ages, since each has its own clock.
    pub age_ms: u64,
    /// The request has not run since the saved state, so each store keeps its age, and ignores `age_ms`.
    pub keeps_age: bool,
    /// This is a new local expiry, which erases the content of its version. A join alone would keep that.
    pub is_local_expiry: bool,
    pub body: Option<Arc<Body>>,
    /// `body` for an object.
    pub object_body: Option<ObjectBody>,
    /// The index of `tokens[0]`.
    pub first_index: u32,
    pub tokens: Vec<Token>,
}

impl Update {
    pub fn from_state(id: RequestId, state: State) -> Self {
        Self {
            id,
            state,
            age_ms: 0,
            keeps_age: false,
            is_local_expiry: false,
            body: None,
            object_body: None,
            first_index: 0,
            tokens: Vec::new(),
        }
    }

    /// Takes the result of `State::convert_to_tombstone`.
    pub fn from_erasure(id: RequestId, state: State) -> Self {
        Self { is_local_expiry: state.is_locally_expired, ..Self::from_state(id, state) }
    }

    /// Returns the summary of a store that had `previous`, after this update.
    pub fn apply_to_summary(&self, previous: Option<&Summary>) -> Summary {
        let offered = Summary { id: self.id, state: self.state.clone(), token_count: self.get_end_index() };
        let mut summary = previous.unwrap_or(&offered).clone().join_with(&offered);
        let get_key = |state: &State| (state.get_run_count(), state.version);
        if self.is_local_expiry && !summary.state.is_erased() && get_key(&summary.state) == get_key(&self.state) {
            let State { erased_token_count, header, .. } = offered.state;
            summary.state = State { is_locally_expired: true, erased_token_count, header, ..summary.state };
            summary.token_count = 0;
        }
        summary
    }

    pub fn get_end_index(&self) -> u32 {
        self.first_index + self.tokens.len() as u32
    }

    /// Returns the phase that clients see. `tokens` must include the record's last one.
    ///
    /// A stop on restored disks yields to the completion that those lacked, unless an expiry has erased its tokens.
    /// Formation ends a request that runs or has a pending cancellation.
    pub fn get_visible_phase(&self) -> Phase {
        let state = &self.state;
        let is_superseded = match &state.phase {
            Phase::Failed(error) => *error != RequestError::Deleted && state.has_final_completion(),
            Phase::Interrupted { .. } => state.superseded_completion.is_some() && !state.is_cancelling,
            _ => false,
        };
        let reason = self.tokens.last().and_then(|token| token.finish).filter(|_| is_superseded);
        reason.map_or_else(|| state.phase.clone(), Phase::Completed)
    }
}
