//! The saved form of every type: MessagePack with the names below. Other types may change without changing it.
//!
//! Each `remote` definition must list every field or variant of its type, so the compiler reports a new one here.
//! Give a new field `#[serde(default, skip_serializing_if = "is_default")]`: older records then get the default.
//! Also raise `STORE_FORMAT_VERSION` if a release has that format, so that it refuses the store at its start.
//! Keep a renamed field's saved name with `#[serde(rename = "...")]`.
//!
//! Digests and ties between copies use this form too, so programs agree on both for each record that lacks the fields of
//! the newer one. Never reorder the fields of a state or of its parts.
//!
//! Fields that nearly every record has are saved under short names, since the full ones would make a store of small
//! requests 40% larger, and its image as much slower. `legacy` produces the aliases.
//!
//! Unknown names are refused, since a program that ignored a newer one's field would generate other tokens.

use std::borrow::Cow;
use std::sync::Arc;

use caldera_engine::{FinishReason, Refusal, TokenLogprobs};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::body::{decode_body, encode_body};
pub use self::object::{decode_object_body, encode_object_body};
use super::frame::{
    Frame, FrameKind, MAX_ROW_BYTE_COUNT, RunsKey, create_expiry_key, create_runs_key, parse_expiry_run_count,
};
use super::lookup::LookupKey;
use super::packed::{PackedToken, SavedList, pack_list};
use super::{Metadata, Row, StoreError, StoreResult};
use crate::api::{RequestError, RequestId, ResumingKey, Token};
use crate::marker::{Condition, EpochId, Marker};
use crate::object::state::ObjectState;
use crate::record::{CrashHistory, Phase, Provenance, State, Summary, Version};
use crate::retention::PendingExpiry;
use crate::run_ids::RunRange;
use crate::tombstone::RequestHeader;
use crate::usage::{UnixDay, Usage, UsageAccount, UsageCounts};

/// A row holds the latest of `State::run_ids`, since it must fit in `MAX_ROW_BYTE_COUNT`. `encode_earlier_runs` has the rest.
pub const MAX_ROW_RUN_RANGE_COUNT: usize = 10;

/// A range takes up to 16 bytes.
const MAX_FRAME_RUN_RANGE_COUNT: usize = MAX_ROW_BYTE_COUNT / 16 - 1;

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Defines `$module`, for `#[serde(with)]` on an `Option` of a type that has a `remote` definition.
macro_rules! define_optional {
    ($module:ident, $type:ty, $definition:literal) => {
        mod $module {
            use super::*;

            #[derive(Serialize, Deserialize)]
            #[serde(transparent)]
            struct Wrapper(#[serde(with = $definition)] $type);

            #[allow(dead_code, reason = "log-probabilities are only read in this form")]
            pub fn serialize<S: Serializer>(value: &Option<$type>, serializer: S) -> Result<S::Ok, S::Error> {
                value.as_ref().map(|value| Wrapper(value.to_owned())).serialize(serializer)
            }

            pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Option<$type>, D::Error> {
                Ok(Option::<Wrapper>::deserialize(deserializer)?.map(|wrapper| wrapper.0))
            }
        }
    };
}

mod body;
mod object;

define_optional!(optional_finish_reason, FinishReason, "StoredFinishReason");
define_optional!(optional_resuming_key, ResumingKey, "StoredResumingKey");
define_optional!(optional_pending_expiry, PendingExpiry, "StoredPendingExpiry");
define_optional!(optional_account, UsageAccount, "StoredUsageAccount");
define_optional!(optional_logprobs, TokenLogprobs, "StoredLogprobs");

/// `packed` saves these fields by position.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Version", deny_unknown_fields)]
pub(super) struct StoredVersion {
    #[serde(rename = "e", alias = "epoch_counter")]
    epoch_counter: u64,
    #[serde(rename = "s", alias = "sequence")]
    sequence: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "TokenLogprobs", deny_unknown_fields)]
struct StoredLogprobs {
    #[serde(rename = "p", alias = "logprob")]
    logprob: f32,
    #[serde(rename = "t", alias = "top_logprobs")]
    top_logprobs: Vec<(u32, f32)>,
}

/// `packed` saves a variant by its index, so add new ones at the end.
#[derive(Serialize, Deserialize)]
#[serde(remote = "FinishReason")]
pub(super) enum StoredFinishReason {
    Stop,
    Length,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Token", deny_unknown_fields)]
struct StoredToken {
    #[serde(rename = "i", alias = "id")]
    id: u32,
    #[serde(rename = "l", alias = "logprobs")]
    #[serde(with = "optional_logprobs", default, skip_serializing_if = "is_default")]
    logprobs: Option<TokenLogprobs>,
    #[serde(rename = "f", alias = "finish")]
    #[serde(with = "optional_finish_reason", default, skip_serializing_if = "is_default")]
    finish: Option<FinishReason>,
}

#[derive(Deserialize)]
#[serde(transparent)]
struct TokenReader(#[serde(with = "StoredToken")] Token);

#[derive(Serialize, Deserialize)]
#[serde(remote = "CrashHistory", deny_unknown_fields)]
struct StoredCrashHistory {
    token_count: u32,
    prefill_token_count: u32,
    stalled_epoch_count: u8,
    failed_trial_count: u8,
    window_exponent: u8,
    is_on_trial: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    held_epoch_count: u8,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Refusal", deny_unknown_fields)]
enum StoredGenerationError {
    QueueFull { queue_limit: usize },
    ContextLengthExceeded { prompt_token_count: usize, context_length: usize },
    KvCapacityExceeded { token_count: usize, kv_token_capacity: usize },
    EmptyPrompt,
    InvalidTokenId { vocabulary_size: usize },
    AlreadyFinished,
    NonFiniteValue,
    ConstraintFailed,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "RequestError", deny_unknown_fields)]
enum StoredError {
    Unavailable,
    NotFound,
    Refused(#[serde(with = "StoredGenerationError")] Refusal),
    DiskFull { node_name: String },
    IdempotencyConflict,
    Cancelled,
    Deleted,
    ModelChanged,
    CrashedGroup { trial_count: u8 },
    Diverged { index: u32 },
    Draining,
    MemoryFull,
    DiskShareExceeded,
    DeletedKey,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Phase", deny_unknown_fields)]
enum StoredPhase {
    Running(#[serde(with = "StoredCrashHistory")] CrashHistory),
    Interrupted { last_delivered_index: i64 },
    Completed(#[serde(with = "StoredFinishReason")] FinishReason),
    Failed(#[serde(with = "StoredError")] RequestError),
    Deleted,
    Marker(#[serde(with = "StoredMarker")] Marker),
    Object(#[serde(with = "object")] Arc<ObjectState>),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Marker", deny_unknown_fields)]
enum StoredMarker {
    Epoch { id: EpochId, parent_ids: Vec<EpochId> },
    Deletion { epoch_id: EpochId, conditions: Vec<Condition>, binding_limit: u64 },
    Usage(#[serde(with = "StoredUsage")] Usage),
    Unconfirmed { epoch_id: EpochId, epoch_counter: u64 },
    DeletedRetry { epoch_id: EpochId },
    UpgradeComplete,
    Retention { node_name: String, retention_ms: Option<u64> },
    ImportedDeletion { request_id: [u8; 16] },
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Usage", deny_unknown_fields)]
struct StoredUsage {
    #[serde(with = "StoredUsageAccount")]
    account: UsageAccount,
    #[serde(with = "StoredUsageCounts")]
    counts: UsageCounts,
}

/// `packed` saves these fields by position.
#[derive(Serialize, Deserialize)]
#[serde(remote = "UsageAccount", deny_unknown_fields)]
pub(super) struct StoredUsageAccount {
    #[serde(rename = "d", alias = "day")]
    day: UnixDay,
    #[serde(rename = "k", alias = "key_name")]
    key_name: String,
    #[serde(rename = "o", alias = "owner_hash")]
    #[serde(with = "serde_bytes")]
    owner_hash: [u8; 32],
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "UsageCounts", deny_unknown_fields)]
struct StoredUsageCounts {
    request_count: u64,
    prompt_token_count: u64,
    cached_token_count: u64,
    output_token_count: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "State", deny_unknown_fields)]
struct StoredState {
    #[serde(rename = "v", alias = "version")]
    #[serde(with = "StoredVersion")]
    version: Version,
    #[serde(rename = "p", alias = "phase")]
    #[serde(with = "StoredPhase")]
    phase: Phase,
    #[serde(rename = "c", alias = "cached_token_count")]
    #[serde(default, skip_serializing_if = "is_default")]
    cached_token_count: Option<u32>,
    #[serde(rename = "r", alias = "release_limit")]
    #[serde(default, skip_serializing_if = "is_default")]
    release_limit: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    is_cancelling: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    retry_epoch_counter: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    is_provisional: bool,
    #[serde(rename = "n", default, skip_serializing_if = "is_default")]
    released_count: Option<u32>,
    #[serde(with = "optional_finish_reason", default, skip_serializing_if = "is_default")]
    superseded_completion: Option<FinishReason>,
    #[serde(rename = "u", default = "get_default_run_count", skip_serializing_if = "is_default_run_count")]
    run_count: u32,
    #[serde(rename = "i", default, skip_serializing_if = "is_default")]
    run_ids: Vec<RunRange>,
    #[serde(rename = "w", default, skip_serializing_if = "is_default")]
    is_run_unproven: bool,
    #[serde(rename = "j", default, skip_serializing_if = "is_default")]
    next_run_id: u32,
    #[serde(rename = "x", default, skip_serializing_if = "is_default")]
    is_expired: bool,
    #[serde(rename = "l", default, skip_serializing_if = "is_default")]
    is_locally_expired: bool,
    #[serde(rename = "y", with = "optional_pending_expiry", default, skip_serializing_if = "is_default")]
    pending_expiry: Option<PendingExpiry>,
    #[serde(rename = "e", default, skip_serializing_if = "is_default")]
    erased_token_count: u32,
    #[serde(rename = "f", default, skip_serializing_if = "is_default")]
    is_completion_confirmed: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    is_background: bool,
    #[serde(with = "optional_resuming_key", default, skip_serializing_if = "is_default")]
    resuming_key: Option<ResumingKey>,
    #[serde(rename = "d", default, skip_serializing_if = "is_default")]
    is_deleted: bool,
    #[serde(rename = "h", with = "super::packed::header", default, skip_serializing_if = "is_default")]
    header: Option<Arc<RequestHeader>>,
    #[serde(with = "StoredProvenance", default, skip_serializing_if = "is_default")]
    provenance: Provenance,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Provenance")]
enum StoredProvenance {
    Imported,
    Adopted,
    Admitted,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "PendingExpiry", deny_unknown_fields)]
struct StoredPendingExpiry {
    #[serde(rename = "e")]
    epoch_counter: u64,
    #[serde(rename = "t")]
    token_count: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ResumingKey", deny_unknown_fields)]
struct StoredResumingKey {
    name: String,
    generation: u32,
}

fn get_default_run_count() -> u32 {
    1
}

fn is_default_run_count(run_count: &u32) -> bool {
    *run_count == get_default_run_count()
}

/// Returns the input of a record's hash in the digests that nodes compare.
pub fn encode_summary(Summary { id, state, token_count }: &Summary) -> Vec<u8> {
    #[derive(Serialize)]
    struct Fields<'a>(#[serde(with = "serde_bytes")] [u8; 16], #[serde(with = "StoredState")] &'a State, u32);
    encode_named(&Fields(id.0, state, *token_count))
}

/// Returns the bytes that order two states of equal version: every other field that a join takes from one copy.
pub fn encode_tie_breaker(state: &State) -> Vec<u8> {
    #[derive(Serialize)]
    struct Fields<'a>(#[serde(with = "StoredPhase")] &'a Phase, Option<u32>, u32);
    encode_named(&Fields(&state.phase, state.cached_token_count, state.release_limit))
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredRow<'a> {
    #[serde(rename = "s", alias = "state")]
    #[serde(with = "StoredState")]
    state: State,
    #[serde(rename = "t", alias = "token_count")]
    token_count: u32,
    #[serde(rename = "e", alias = "ended_at_ms")]
    #[serde(default, skip_serializing_if = "is_default")]
    ended_at_ms: Option<i64>,
    #[serde(rename = "n", alias = "part_count")]
    #[serde(default, skip_serializing_if = "is_default")]
    part_count: u32,
    #[serde(rename = "k", alias = "lookup_keys")]
    #[serde(default, skip_serializing_if = "is_default")]
    lookup_keys: Cow<'a, [LookupKey]>,
    #[serde(rename = "a", alias = "account")]
    #[serde(with = "optional_account", default, skip_serializing_if = "is_default")]
    account: Option<UsageAccount>,
    #[serde(rename = "p", alias = "prompt_token_count")]
    #[serde(default, skip_serializing_if = "is_default")]
    prompt_token_count: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    forced_token_count: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    max_retention_s: Option<u32>,
    #[serde(rename = "m", default, skip_serializing_if = "is_default")]
    min_retention_s: u32,
    /// The key and the frame of a `FrameKind::Deletion` or a `FrameKind::Expiry`.
    #[serde(rename = "d", with = "serde_bytes", default, skip_serializing_if = "is_default")]
    erasure_frame: Option<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Metadata", deny_unknown_fields)]
struct StoredMetadata {
    epoch_counter: u64,
    clock_ms: i64,
    #[serde(default)]
    id_checksum: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    is_merged: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    row_checksum: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default")]
    needs_wal: bool,
    #[serde(rename = "iv", default, skip_serializing_if = "is_default")]
    index_version: u32,
    #[serde(rename = "ic", default, skip_serializing_if = "is_default")]
    index_checksum: u64,
    #[serde(rename = "dc", default, skip_serializing_if = "is_default")]
    deletion_checksum: u64,
    #[serde(rename = "ec", default, skip_serializing_if = "is_default")]
    ended_count: u64,
    #[serde(rename = "c", default, skip_serializing_if = "is_default")]
    commit_id: u64,
    #[serde(rename = "p", default, skip_serializing_if = "is_default")]
    previous_commit_id: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct MetadataWrapper(#[serde(with = "StoredMetadata")] Metadata);

pub fn encode_named(value: &impl Serialize) -> Vec<u8> {
    rmp_serde::to_vec_named(value).expect("MessagePack encodes every stored type")
}

/// `bytes` has a valid checksum, so a failure is no corruption. The decoder's message could quote client text.
fn decode_named<T: DeserializeOwned>(bytes: &[u8], describe_value: impl FnOnce() -> String) -> StoreResult<T> {
    rmp_serde::from_slice(bytes).map_err(|_| StoreError::UnsupportedValue(describe_value()))
}

pub fn encode_tokens(tokens: &[Token]) -> Vec<u8> {
    encode_named(&pack_list(&Vec::from_iter(tokens.iter().map(PackedToken::from))))
}

pub fn decode_tokens(id: RequestId, bytes: &[u8]) -> StoreResult<Vec<Token>> {
    Ok(match decode_named::<SavedList<PackedToken, TokenReader>>(bytes, || format!("the tokens of {id}"))? {
        SavedList::Packed(tokens) => tokens.into_iter().map(Token::from).collect(),
        SavedList::Array(tokens) => tokens.into_iter().map(|token| token.0).collect(),
    })
}

fn encode_erasure_frame(id: RequestId, state: &State) -> Option<Vec<u8>> {
    let (kind, key) = match state {
        State { is_deleted: true, .. } => (FrameKind::Deletion, id.0.to_vec()),
        State { is_expired: true, is_provisional: false, .. } => {
            (FrameKind::Expiry, create_expiry_key(id, state.run_count))
        }
        _ => return None,
    };
    Some([&key[..], &Frame { kind, key: &key, payload: &[] }.encode_data()].concat())
}

/// Returns the ranges that the row omits, and those that it holds.
fn split_run_ids(state: &State) -> (&[RunRange], &[RunRange]) {
    state.run_ids.split_at(state.run_ids.len().saturating_sub(MAX_ROW_RUN_RANGE_COUNT))
}

/// Returns the key and the `data` column of each `FrameKind::Runs` of a record.
pub fn encode_earlier_runs(Summary { id, state, .. }: &Summary) -> impl Iterator<Item = (RunsKey, Vec<u8>)> {
    (0..).zip(split_run_ids(state).0.chunks(MAX_FRAME_RUN_RANGE_COUNT)).map(|(index, ranges)| {
        let key = create_runs_key(*id, index);
        (key, Frame { kind: FrameKind::Runs, key: &key, payload: &encode_named(&ranges) }.encode_data())
    })
}

/// Takes a `FrameKind::Runs`.
pub fn decode_earlier_runs(frame: Frame) -> StoreResult<Vec<RunRange>> {
    decode_named(frame.payload, || format!("the runs of {}", frame.get_id()))
}

/// Returns the `data` column.
pub fn encode_row(
    Row {
        summary: Summary { id, state, token_count },
        ended_at_ms,
        part_count,
        lookup_keys,
        usage_account,
        forced_token_count,
        max_retention_s,
        min_retention_s,
    }: &Row,
) -> Vec<u8> {
    if state.phase == Phase::Deleted && !state.is_provisional {
        return Frame { kind: FrameKind::Tombstone, key: &id.0, payload: &[] }.encode_data();
    }
    let (account, prompt_token_count) = usage_account.clone().unzip();
    let payload = encode_named(&StoredRow {
        state: State { run_ids: split_run_ids(state).1.to_vec(), ..state.clone() },
        token_count: *token_count,
        ended_at_ms: *ended_at_ms,
        part_count: *part_count,
        lookup_keys: lookup_keys.into(),
        account,
        prompt_token_count: prompt_token_count.unwrap_or(0),
        forced_token_count: *forced_token_count,
        max_retention_s: *max_retention_s,
        min_retention_s: *min_retention_s,
        erasure_frame: encode_erasure_frame(*id, state),
    });
    debug_assert!(payload.len() <= MAX_ROW_BYTE_COUNT, "a scan cannot find a row of {} bytes", payload.len());
    Frame { kind: FrameKind::Row, key: &id.0, payload: &payload }.encode_data()
}

pub fn decode_row(frame: Frame) -> StoreResult<Row> {
    let id = frame.get_id();
    match frame.kind {
        FrameKind::Tombstone => Ok(Row::from_summary(Summary { id, state: State::TOMBSTONE, token_count: 0 })),
        FrameKind::Deletion | FrameKind::Expiry => {
            // A join takes every other field from an intact copy.
            let state = State::new(Version::default(), Phase::Failed(RequestError::Deleted));
            let is_expired = frame.kind == FrameKind::Expiry;
            let run_count = parse_expiry_run_count(frame.key).filter(|_| is_expired).unwrap_or(0);
            let state = State { is_deleted: !is_expired, is_expired, run_count, released_count: Some(0), ..state };
            Ok(Row::from_summary(Summary { id, state, token_count: 0 }))
        }
        FrameKind::Row => {
            let StoredRow {
                state,
                token_count,
                ended_at_ms,
                part_count,
                lookup_keys,
                account,
                prompt_token_count,
                forced_token_count,
                max_retention_s,
                min_retention_s,
                erasure_frame: _,
            } = decode_named(frame.payload, || format!("the state of {id}"))?;
            let summary = Summary { id, state, token_count };
            Ok(Row {
                summary,
                ended_at_ms,
                part_count,
                lookup_keys: lookup_keys.into_owned(),
                usage_account: account.zip(Some(prompt_token_count)),
                forced_token_count,
                max_retention_s,
                min_retention_s,
            })
        }
        _ => Err(StoreError::Corrupt(format!("the row of {id} holds a value of another table"))),
    }
}

pub fn encode_metadata(metadata: Metadata) -> Vec<u8> {
    encode_named(&MetadataWrapper(metadata))
}

pub fn decode_metadata(bytes: &[u8]) -> StoreResult<Metadata> {
    decode_named(bytes, || "its metadata".into()).map(|MetadataWrapper(metadata)| metadata)
}
