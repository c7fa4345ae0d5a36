//! Keeps the calls of all clients within the memory that the node has planned for them.
//!
//! What a client can hold for as long as it likes is charged to `BufferBudget`, which refuses. What the server releases at
//! its own pace is charged to `WorkBudget`, which waits. The factors are measured in journal/bugs/calls-exceed-memory-limit.md.

mod buffers;
mod connections;
mod work;

use std::sync::Arc;

use axum::http::{HeaderMap, StatusCode};
use caldera_requests::{CallMemoryLimits, Owner, RequestId, RequestSnapshot, RequestStream};
use serde::Deserialize;
use serde_json::value::RawValue;

pub use self::buffers::{BufferBudget, BufferCharge, MAX_EXEMPT_BYTE_COUNT};
use self::connections::ConnectionShares;
pub use self::connections::share_connections;
pub use self::work::{WorkBudget, WorkPermit};
use crate::access::Caller;
use crate::error::ApiError;
use crate::http::routes::ServerState;
use crate::limits::MAX_SAVED_BYTE_COUNT;

/// The peak of the tokenizer, for text that has one token per byte.
pub const TOKENIZER_BYTE_COUNT_PER_TEXT_BYTE: usize = 48;
const PARSED_VALUE_BYTE_COUNT: usize = 100;
/// The least allocations of an object or an array.
const PARSED_CONTAINER_BYTE_COUNT: usize = 400;
/// A snapshot, its parsed form, the result's JSON values, and their encoding.
const SNAPSHOT_COPY_COUNT: usize = 5;
/// Of a decoded and rendered token, and of each of its alternatives.
pub const RENDERED_TOKEN_BYTE_COUNT: usize = 256;
/// A stream keeps the saved settings, and up to three events that repeat them.
const STREAM_COPY_COUNT: usize = 4;
/// Bounds the snapshots that are loaded before their size is known.
const SNAPSHOT_SLOT_COUNT: usize = 16;
/// Any size that `WorkBudget` does not exempt.
const SNAPSHOT_SLOT_BYTE_COUNT: usize = 4 << 20;
/// The deletions of two owners.
const MIN_DELETION_BYTE_COUNT: usize = 6 << 20;
/// Prose has 4 to 5 bytes per token, so a node with any limit tokenizes a whole context.
const MIN_TEXT_BYTE_COUNT_PER_TOKEN: usize = 8;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct MemoryAccount {
    pub key_name: String,
    pub owner_hash: [u8; 32],
}

impl MemoryAccount {
    pub fn new(caller: &Caller, owner: Owner) -> Self {
        Self { key_name: caller.get_key_name(), owner_hash: owner.0 }
    }

    /// The calls of a gateway that name no user share one account.
    pub fn from_headers(caller: &Caller, headers: &HeaderMap) -> Self {
        Self::new(caller, caller.get_owner(headers).unwrap_or(Owner([0; 32])))
    }
}

pub struct CallMemory {
    pub limits: CallMemoryLimits,
    pub buffers: Arc<BufferBudget>,
    pub work: WorkBudget,
    /// For deletions by label, which can take minutes. In `work`, they would block all calls behind a large one.
    pub deletions: WorkBudget,
    /// For their first pass, over the running requests, which must not wait for the end of another deletion.
    pub running_deletions: WorkBudget,
    connections: ConnectionShares,
    /// One owner gets half of them.
    snapshot_slots: WorkBudget,
    /// The same for the responses to cancellations, which must not wait behind their owner's reads.
    cancellation_slots: WorkBudget,
}

impl CallMemory {
    pub fn new(limits: CallMemoryLimits) -> Self {
        let (buffers, work) = (BufferBudget::new(limits.buffer_byte_count), WorkBudget::new(limits.work_byte_count));
        let deletion_byte_count = (limits.work_byte_count / 8).max(MIN_DELETION_BYTE_COUNT);
        Self {
            limits,
            buffers,
            work,
            deletions: WorkBudget::new(deletion_byte_count),
            running_deletions: WorkBudget::new(deletion_byte_count),
            connections: ConnectionShares::new(limits.connection_count),
            snapshot_slots: WorkBudget::new(SNAPSHOT_SLOT_COUNT * SNAPSHOT_SLOT_BYTE_COUNT),
            cancellation_slots: WorkBudget::new(SNAPSHOT_SLOT_COUNT * SNAPSHOT_SLOT_BYTE_COUNT),
        }
    }

    /// The buffers of open calls count against `limits`. Their work permits do not, since the server soon releases those.
    pub fn create_successor(&self, limits: CallMemoryLimits) -> Self {
        self.buffers.set_limit(limits.buffer_byte_count);
        self.connections.set_limit(limits.connection_count);
        Self { buffers: Arc::clone(&self.buffers), connections: self.connections.clone(), ..Self::new(limits) }
    }

    /// Returns the size of the largest text that the node tokenizes. Such a call has the whole work budget, and as much again.
    pub fn compute_text_limit(&self, context_length: usize) -> usize {
        (2 * self.limits.work_byte_count / TOKENIZER_BYTE_COUNT_PER_TEXT_BYTE)
            .max(MIN_TEXT_BYTE_COUNT_PER_TOKEN * context_length)
    }

    /// Refuses an image whose decoding takes `byte_count`, if that exceeds what the largest text may take.
    pub fn check_image_bytes(&self, byte_count: usize) -> Result<(), ApiError> {
        let max_byte_count = 2 * self.limits.work_byte_count;
        let message = format!(
            "decoding an image takes {byte_count} bytes, and the memory_limit of this node allows {max_byte_count}; reduce its \
             resolution"
        );
        (byte_count <= max_byte_count).then_some(()).ok_or(ApiError::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            "call_too_large",
            message,
        ))
    }

    /// For `streams` of saved requests, which the caller drops after an error.
    pub fn charge_streams(
        &self,
        account: &MemoryAccount,
        streams: &[RequestStream],
    ) -> Result<Arc<BufferCharge>, ApiError> {
        let charge = self.buffers.charge_bytes(account, sum_stream_bytes(streams));
        charge.map(Arc::new).map_err(|error| error.into_result_error())
    }
}

impl ServerState {
    /// Returns a saved request once the work budget has `estimate_bytes` of it.
    pub async fn load_snapshot(
        &self,
        owner: Owner,
        id: RequestId,
        estimate_bytes: impl FnOnce(&RequestSnapshot) -> usize,
    ) -> Result<(RequestSnapshot, WorkPermit), ApiError> {
        let snapshot = self.read_within_slot(&self.get_memory().snapshot_slots, owner, id).await?;
        self.admit_snapshot(owner, snapshot, estimate_bytes).await
    }

    /// Returns the content that the confirmation of a cancellation has omitted.
    pub async fn read_cancelled_request(&self, owner: Owner, id: RequestId) -> Result<RequestSnapshot, ApiError> {
        self.read_within_slot(&self.get_memory().cancellation_slots, owner, id).await
    }

    async fn read_within_slot(
        &self,
        slots: &WorkBudget,
        owner: Owner,
        id: RequestId,
    ) -> Result<RequestSnapshot, ApiError> {
        let _slot = slots.acquire_bytes(owner, SNAPSHOT_SLOT_BYTE_COUNT).await;
        Ok(self.get_services()?.backend.get_request(owner, id).await?)
    }

    /// `load_snapshot` for a request that the caller has. After a wait, it returns a newer snapshot.
    pub async fn admit_snapshot(
        &self,
        owner: Owner,
        snapshot: RequestSnapshot,
        estimate_bytes: impl FnOnce(&RequestSnapshot) -> usize,
    ) -> Result<(RequestSnapshot, WorkPermit), ApiError> {
        let id = snapshot.info.id;
        let reload = async { Ok(self.get_services()?.backend.get_request(owner, id).await?) };
        self.get_memory().work.admit_value(owner, snapshot, estimate_bytes, reload).await
    }
}

/// Returns an upper bound on what the values of `json` take when it is parsed, apart from their text.
pub fn estimate_value_bytes(json: &[u8]) -> usize {
    PARSED_VALUE_BYTE_COUNT * memchr::memchr_iter(b',', json).count()
        + PARSED_CONTAINER_BYTE_COUNT * memchr::memchr2_iter(b'{', b'[', json).count()
}

/// `image_byte_count` is for decoding one image at a time, or 0. The result includes the tiles of all, and their copy in transit.
pub fn add_tile_bytes(image_byte_count: usize) -> usize {
    if image_byte_count == 0 { 0 } else { image_byte_count + 2 * MAX_SAVED_BYTE_COUNT }
}

/// Returns `Presentation::image_byte_count`, without allocating the stored conversation.
pub fn read_image_byte_count(presentation: &[u8]) -> usize {
    #[derive(Deserialize)]
    struct StoredImages {
        image_byte_count: usize,
    }
    serde_json::from_slice(presentation).map_or(0, |stored: StoredImages| stored.image_byte_count)
}

/// Returns the memory that rendering `snapshot` takes.
pub fn estimate_rendering_bytes(RequestSnapshot { info, tokens, .. }: &RequestSnapshot) -> usize {
    let alternative_count: usize =
        tokens.iter().flat_map(|token| &token.logprobs).map(|value| value.top_logprobs.len()).sum();
    let text_byte_count = info.presentation.len() + info.output_options_json.len();
    SNAPSHOT_COPY_COUNT * (text_byte_count + estimate_value_bytes(&info.presentation))
        + RENDERED_TOKEN_BYTE_COUNT * (tokens.len() + alternative_count)
}

/// Returns the sum of `estimate_stream_bytes` over `streams`.
pub fn sum_stream_bytes(streams: &[RequestStream]) -> usize {
    streams
        .iter()
        .map(|RequestStream { info, .. }| estimate_stream_bytes(&info.presentation, &info.output_options_json))
        .sum()
}

/// Returns the memory that an open stream of one request keeps, which excludes its stored conversation.
pub fn estimate_stream_bytes(presentation: &[u8], output_options_json: &str) -> usize {
    #[derive(Deserialize)]
    struct StoredConversation<'a> {
        #[serde(borrow)]
        history: Option<&'a RawValue>,
    }
    let history = serde_json::from_slice(presentation).ok().and_then(|stored: StoredConversation| stored.history);
    let estimate_json = |json: &[u8]| STREAM_COPY_COUNT * json.len() + estimate_value_bytes(json);
    estimate_json(presentation) + estimate_json(output_options_json.as_bytes())
        - history.map_or(0, |json| estimate_json(json.get().as_bytes()))
}
