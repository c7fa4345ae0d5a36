//! Tests of the logic in a simulated group, a model check of it, and tests of the service on SQLite.

mod absences;
mod bit_flips;
mod chat_templates;
mod counterexamples;
mod directory;
mod engine;
mod fault_sequences;
mod final_counts;
mod group;
mod history;
mod imports;
mod load;
mod model;
mod objects;
mod old_disks;
mod raised_retention;
mod random_schedules;
mod relay;
mod release;
mod resources;
mod resubmission;
mod retention;
mod scenarios;
mod service;
mod several_groups;
mod stalls;
mod token_sync;
mod tombstones;
mod waiting;

use std::sync::Arc;

pub(crate) use self::engine::{compute_token, create_request};
use crate::api::{NewRequest, RequestId};
use crate::record::{Body, Fingerprint, Phase, State, Update, Version};
use crate::tombstone::Erasure;

/// Returns a whole record with the first `token_count` tokens of `request`.
pub(crate) fn create_record(id: RequestId, request: NewRequest, phase: Phase, token_count: u32) -> Update {
    let version = Version { epoch_counter: 1, sequence: 1 };
    let tokens = (0..token_count).map(|index| compute_token(&request.prompt, index)).collect();
    let body = Body { request: Arc::new(request), fingerprint: Fingerprint::default(), order: version, epoch_id: 0 };
    let state = State::new(version, phase);
    Update { body: Some(Arc::new(body)), tokens, ..Update::from_state(id, state) }
}

/// `record` is whole.
pub(crate) fn create_tombstone(record: &Update, erasure: Erasure) -> Update {
    let mut state = record.state.clone();
    state.convert_to_tombstone(erasure, record.body.as_ref().unwrap(), record.get_end_index());
    Update::from_erasure(record.id, state)
}

/// Returns IDs that spread over the buckets.
pub(crate) fn create_id(index: u32) -> RequestId {
    RequestId(*blake3::hash(&index.to_le_bytes()).as_bytes().first_chunk().unwrap())
}
