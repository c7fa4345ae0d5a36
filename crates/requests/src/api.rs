//! The interface that the HTTP server calls. It works the same on every node.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::ControlFlow;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use caldera_engine::{
    Attachment, FinishReason, QueuePosition, Refusal, SamplingParameters, SchedulingPolicy, TokenLogprobs,
};
use futures_util::stream::BoxStream;
use serde::{Deserialize, Serialize};

use crate::listing::{RequestFilter, RequestListing};
use crate::usage::{Usage, UsageFilter};

/// 128 random bits, displayed as `req-` and 32 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub [u8; 16]);

impl fmt::Display for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "req-{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for RequestId {
    type Err = RequestError;

    /// Returns `NotFound` for a malformed ID, since no request has it. Letter case and surrounding spaces are ignored.
    fn from_str(text: &str) -> Result<Self, RequestError> {
        let text = text.trim().to_ascii_lowercase();
        let digits = text.strip_prefix("req-").filter(|digits| digits.len() == 32).ok_or(RequestError::NotFound)?;
        u128::from_str_radix(digits, 16).map(|value| Self(value.to_be_bytes())).map_err(|_| RequestError::NotFound)
    }
}

/// The identity of every request while no API key is required. No key name contains a colon.
pub const ANONYMOUS_OWNER: &str = ":anonymous";

/// Labels each later choice of a call with the ID of choice 0, which is the ID of the call.
pub const FIRST_CHOICE_LABEL: &str = "caldera.first_choice";

/// A hash of a client's identity. Requests and idempotency keys never cross owners, and cached KV only in a cache scope.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner(pub [u8; 32]);

impl Owner {
    pub fn from_identity(identity: &[u8]) -> Self {
        Self(blake3::derive_key("caldera request owner", identity))
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Idempotency {
    pub(crate) key_hash: [u8; 32],
    pub(crate) body_hash: [u8; 32],
}

impl Idempotency {
    /// `client_body` is what a retry repeats: the path and the body as sent, without a generated seed or date.
    pub fn new(owner: Owner, key: &[u8], client_body: &[u8]) -> Self {
        let key_hash = *blake3::keyed_hash(&owner.0, key).as_bytes();
        Self { key_hash, body_hash: *blake3::keyed_hash(&key_hash, client_body).as_bytes() }
    }
}

/// What describes a request and its call. It has no effect on the output.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestMetadata {
    /// The name of the API key. Empty if the request had no key.
    pub key_name: String,
    pub created_unix_s: u64,
    pub labels: BTreeMap<String, String>,
    /// The number of choices of a call that has several. 0 otherwise, and in store format 3 or earlier.
    pub choice_count: u32,
    /// In a later choice, the idempotency key of choice 0, which stays taken until every choice is erased.
    pub call_idempotency: Option<Idempotency>,
    /// An earlier choice has the same prompt, so the usage counts it only there.
    pub repeats_prompt: bool,
    /// The forced tokens repeat the prompt instead of continuing it, as when a prompt of one token is scored.
    pub has_forced_prompt_copy: bool,
    /// Rises when `key_name` gets a key while all its earlier ones are revoked. 0 in store format 3 or earlier.
    pub key_generation: u32,
    /// `NewRequest::cache_partition` identifies a cache scope, which other owners may share.
    pub has_shared_cache: bool,
    /// Lengthens `RequestOptions::retention` for this request, up to any `NewRequest::max_retention_s`.
    pub min_retention_s: u32,
}

impl RequestMetadata {
    /// Returns the ID of choice 0 if this request is a later choice of its call.
    pub(crate) fn get_first_choice_id(&self) -> Option<RequestId> {
        self.labels.get(FIRST_CHOICE_LABEL)?.parse().ok()
    }
}

/// Immutable once it is saved. The output tokens are a function of it.
#[derive(Clone, Serialize, Deserialize)]
pub struct NewRequest {
    pub owner: Owner,
    pub idempotency: Option<Idempotency>,
    pub prompt: Vec<u32>,
    /// The images of the prompt. Every hash of a prefix must cover them.
    pub attachments: Vec<Attachment>,
    /// The server chooses the seed of an unseeded request.
    pub sampling: SamplingParameters,
    pub max_token_count: Option<u32>,
    /// Empty for `ignore_eos`.
    pub stop_token_ids: Vec<u32>,
    /// `caldera_text::OutputOptions` as JSON. The leader evaluates its stop strings before it releases a token.
    pub output_options_json: String,
    /// Continue when the client closes its connection.
    pub is_background: bool,
    /// Saved for the server and returned in `RequestInfo`: creation time, endpoint, stream options.
    #[serde(with = "serde_bytes")]
    pub presentation: Vec<u8>,
    pub metadata: RequestMetadata,
    /// From `caldera_grammar::GrammarCompiler::define_constraint`.
    pub constraint_json: Option<String>,
    /// Shortens `RequestOptions::retention` for this request.
    pub max_retention_s: Option<u32>,
    /// A hash of `cache_salt` and `user`. Requests share cached KV only if this is equal, and so is their owner unless
    /// both have `RequestMetadata::has_shared_cache`.
    pub cache_partition: Option<[u8; 32]>,
    pub policy: SchedulingPolicy,
}

impl NewRequest {
    /// Includes the forced tokens, which are the rest of a scored prompt.
    pub(crate) fn count_prompt_tokens(&self) -> u32 {
        let forced_count = if self.metadata.has_forced_prompt_copy { 0 } else { self.sampling.forced_token_ids.len() };
        (self.prompt.len() + forced_count) as u32
    }

    pub(crate) fn count_usage_prompt_tokens(&self) -> u32 {
        if self.metadata.repeats_prompt { 0 } else { self.count_prompt_tokens() }
    }

    pub(crate) fn get_cache_scope(&self) -> [u8; 32] {
        self.cache_partition.map_or(self.owner.0, |partition| match self.metadata.has_shared_cache {
            true => blake3::derive_key("caldera shared cache scope", &partition),
            false => blake3::derive_key("caldera cache scope", [self.owner.0, partition].as_flattened()),
        })
    }
}

/// What the server needs to format the output of a saved request.
#[derive(Clone, Serialize, Deserialize)]
pub struct RequestInfo {
    pub id: RequestId,
    pub prompt_token_count: u32,
    pub output_options_json: String,
    #[serde(with = "serde_bytes")]
    pub presentation: Vec<u8>,
}

/// The API key that has resumed a request of store format 1 or 2, which saved no key name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ResumingKey {
    pub name: String,
    /// See `RequestMetadata::key_generation`.
    pub generation: u32,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Token {
    pub id: u32,
    pub logprobs: Option<TokenLogprobs>,
    /// Set on the last token, for `OutputDecoder::push`. A stop string gives `Stop`.
    /// Report success to the client only at `StreamEvent::Finished`.
    pub finish: Option<FinishReason>,
}

/// Every stream yields the tokens from index 0 in order, each once, and ends with `Finished` or `Error`.
#[derive(Clone, PartialEq)]
pub enum StreamEvent {
    /// A token whose index is at most `starting_after`: push it to the decoder, and do not send it.
    Prefix {
        index: u32,
        token: Token,
    },
    Token {
        index: u32,
        token: Token,
    },
    /// Prefill progress. Only the latest value is kept for a slow reader.
    Progress {
        cached_token_count: u32,
        processed_token_count: u32,
    },
    /// The request waits for others. It replaces an unread `Progress`.
    Queued(QueuePosition),
    /// The final state is synced on every node.
    Finished {
        reason: FinishReason,
        token_count: u32,
        cached_token_count: u32,
    },
    /// `last_delivered_index` is that of the last `Token`, else `starting_after`, else -1.
    Error {
        error: RequestError,
        last_delivered_index: i64,
        /// As in `RequestSnapshot`.
        may_have_lost_tokens: bool,
    },
}

/// Continues across epochs. Dropping `events` before its end means that the client closed its connection.
pub struct RequestStream {
    pub info: RequestInfo,
    /// This call created the request, so no token of the stream is a replay.
    pub is_new: bool,
    pub events: BoxStream<'static, StreamEvent>,
    /// Reports that `events` is still read, but for no client, so that a drain need not wait for the request.
    pub detach_client: Box<dyn FnOnce() + Send + Sync>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestStatus {
    /// Queued or generating.
    Running,
    /// The client closed its connection, or the KV memory was too small. `open_stream` continues the request.
    Interrupted {
        last_delivered_index: i64,
    },
    Completed(FinishReason),
    /// `RequestError::Cancelled` for a cancellation.
    Failed(RequestError),
    /// Cancelled, but tokens that a crash lost are still generated again, or wait for more KV memory.
    Cancelling,
}

impl RequestStatus {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Running => "running",
            Self::Cancelling => "cancelling",
            Self::Interrupted { .. } => "interrupted",
            Self::Completed(_) => "completed",
            Self::Failed(RequestError::Cancelled) => "cancelled",
            Self::Failed(_) => "failed",
        }
    }

    /// Returns whether tokens can still follow.
    pub fn is_generating(&self) -> bool {
        matches!(self, Self::Running | Self::Cancelling)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RequestSnapshot {
    pub info: RequestInfo,
    pub status: RequestStatus,
    pub token_count: u32,
    /// Empty in the leader's reply, which they follow as events.
    pub tokens: Vec<Token>,
    pub cached_token_count: u32,
    /// The request has ended without generating again the tokens that a crash may have lost after their delivery.
    pub may_have_lost_tokens: bool,
    /// The request is choice 0 of a call with several, or is from store format 3 or earlier, which did not save that.
    pub may_have_later_choices: bool,
}

/// The messages hold no client data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    /// 503. In a stream: the grace period elapsed or the node is shutting down, and the request is still saved.
    #[error(
        "this node is not in a serving group, or only an absent node may have the request; retry, or resume a saved request on any node"
    )]
    Unavailable,
    /// 404: unknown, deleted, expired or another owner's.
    #[error("no request has this ID")]
    NotFound,
    /// 429 for `QueueFull`, otherwise 400.
    #[error(transparent)]
    Refused(Refusal),
    /// 503.
    #[error("the disk of node {node_name} is nearly full, so new requests cannot be saved")]
    DiskFull { node_name: String },
    /// 409.
    #[error("the Idempotency-Key was already used with a different request body")]
    IdempotencyConflict,
    #[error("the request was cancelled")]
    Cancelled,
    #[error("the request was deleted")]
    Deleted,
    /// 409 if it is the result of a call, which happens when the tokenizer changed.
    #[error("the model, tokenizer, KV type or numerics version changed after the request was saved")]
    ModelChanged,
    #[error("the group failed in each of {trial_count} consecutive runs of this request alone")]
    CrashedGroup { trial_count: u8 },
    #[error("the token regenerated at index {index} differs from the one that was already sent")]
    Diverged { index: u32 },
    /// 503.
    #[error("the group is draining, and neither accepts a new request nor continues an interrupted one")]
    Draining,
    /// 429.
    #[error("the queue is full: the unfinished requests fill the memory that memory_limit leaves for them")]
    MemoryFull,
    /// 429.
    #[error(
        "the saved requests of this owner fill its share of the disk space; delete some, or wait until they expire"
    )]
    DiskShareExceeded,
    /// 410.
    #[error("the call with this Idempotency-Key was deleted within the last hour; use a new key for a new call")]
    DeletedKey,
}

impl RequestError {
    /// Returns the stable `error.code` of the HTTP API.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Unavailable => "group_unavailable",
            Self::Draining => "group_draining",
            Self::NotFound => "request_not_found",
            Self::Refused(Refusal::QueueFull { .. }) | Self::MemoryFull => "queue_full",
            Self::Refused(Refusal::ContextLengthExceeded { .. }) => "context_length_exceeded",
            Self::Refused(Refusal::KvCapacityExceeded { .. }) => "kv_capacity_exceeded",
            Self::Refused(Refusal::NonFiniteValue) => "non_finite_value",
            Self::Refused(Refusal::ConstraintFailed) => "constraint_failed",
            Self::Refused(_) => "invalid_request",
            Self::DiskFull { .. } => "disk_full",
            Self::DiskShareExceeded => "disk_share_exceeded",
            Self::IdempotencyConflict => "idempotency_conflict",
            Self::Cancelled => "request_cancelled",
            Self::Deleted | Self::DeletedKey => "request_deleted",
            Self::ModelChanged => "model_changed",
            Self::CrashedGroup { .. } => "request_crashed_group",
            Self::Diverged { .. } => "output_diverged",
        }
    }
}

/// Whether a call may start a computation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    Open,
    /// A new request gets `RequestError::Draining`. So does an interrupted one, once the drain has nothing to wait for.
    Draining,
    /// `Open` for a request that the same call has just saved, which a full queue must not refuse.
    Granted,
}

/// A call waits this long for a disk that is slow, but makes enough progress to stay in the epoch.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_secs(30);

/// A call can meet both the epoch in which a paused leader hands over, and the one in which it returns.
pub(crate) const MAX_REPETITION_COUNT: usize = 2;

pub type SharedChoices = Vec<(RequestId, Arc<NewRequest>)>;

/// Outside an epoch, or if the leader does not reply in time, every method returns `Unavailable`.
/// A write that returns it may still have taken effect.
#[async_trait]
pub trait RequestBackend: Send + Sync {
    /// `Ok` is the acknowledgement: every node has synced the request. A known idempotency key opens the stream of
    /// the earlier request from index 0.
    async fn submit(&self, request: NewRequest, admission: Admission) -> Result<RequestStream, RequestError> {
        let assign_new_id = |mut choices: SharedChoices| vec![(RequestId(rand::random()), choices.remove(0).1)];
        Ok(self.submit_with_retries(vec![(RequestId(rand::random()), request)], admission, assign_new_id).await?.0)
    }

    /// Repeats `submit_call` while it returns `NotFound`. Returns the stream of choice 0, and the IDs of the later choices.
    /// Each attempt has new IDs, since an absent node may hold provisional records with the previous ones.
    async fn submit_with_retries(
        &self,
        choices: Vec<(RequestId, NewRequest)>,
        admission: Admission,
        assign_new_ids: fn(SharedChoices) -> SharedChoices,
    ) -> Result<(RequestStream, Vec<RequestId>), RequestError> {
        let mut choices = Vec::from_iter(choices.into_iter().map(|(id, request)| (id, Arc::new(request))));
        for _ in 0..=MAX_REPETITION_COUNT {
            let ((first_id, first_request), later_choices) = (choices[0].clone(), &choices[1..]);
            match self.submit_call(first_id, first_request, later_choices.to_vec(), admission).await {
                Err(RequestError::NotFound) => choices = assign_new_ids(choices),
                result => return Ok((result?, later_choices.iter().map(|&(id, _)| id).collect())),
            }
        }
        Err(RequestError::Unavailable)
    }

    /// `submit` for choice 0 of a call. The `later_choices` are admitted and saved together with it, or all are refused.
    /// If the idempotency key of `request` is known, nothing is saved. Every ID must be new and random.
    /// It returns `Deleted` if the key is known, but only later choices of its call are still saved.
    /// It returns `DeletedKey` for an hour after the deletion of the whole call.
    /// It returns `NotFound` if an epoch has ended as planned without saving the call.
    async fn submit_call(
        &self,
        id: RequestId,
        request: Arc<NewRequest>,
        later_choices: SharedChoices,
        admission: Admission,
    ) -> Result<RequestStream, RequestError>;

    /// `submit` for a retry that must not create a request: an unknown idempotency key gives `NotFound`.
    async fn join_request(
        &self,
        owner: Owner,
        idempotency: Idempotency,
        admission: Admission,
    ) -> Result<RequestStream, RequestError>;

    /// Continues the request if it is interrupted. `starting_after` is `None` to receive every token.
    async fn open_stream(
        &self,
        owner: Owner,
        id: RequestId,
        starting_after: Option<u32>,
        admission: Admission,
    ) -> Result<RequestStream, RequestError>;

    async fn get_request(&self, owner: Owner, id: RequestId) -> Result<RequestSnapshot, RequestError>;

    /// Returns that field of `RequestSnapshot`. It transfers no text or token, so it does not wait for other reads.
    async fn may_have_later_choices(&self, owner: Owner, id: RequestId) -> Result<bool, RequestError>;

    /// Returns the state after the cancellation. A request that has already ended keeps its state.
    /// The state is `Cancelling` if tokens that a crash lost are still missing after 2 s.
    /// Beside other large replies, its tokens and the texts of its `RequestInfo` are empty if they exceed 16 KiB.
    async fn cancel_request(&self, owner: Owner, id: RequestId) -> Result<RequestSnapshot, RequestError>;

    /// Interrupts a running request that has no open stream, even a background one. A resume continues it.
    async fn interrupt_request(&self, owner: Owner, id: RequestId) -> Result<(), RequestError>;

    /// Returns for how long this node has been outside a serving group, since it started.
    fn get_outage_duration(&self) -> Duration;

    /// Returns this node's `RequestOptions::retention`. That of its group is no shorter.
    fn get_retention(&self) -> Duration;

    /// Returns `RequestEpoch::may_lack_writes` of the latest epoch.
    fn may_lack_writes(&self) -> bool;

    /// Returns the totals by day. Those of a running request can lag by its unsaved tokens.
    async fn list_usage(&self, filter: UsageFilter) -> Result<Vec<Usage>, RequestError>;

    /// Returns the matching requests, the newest first.
    async fn list_requests(&self, filter: RequestFilter) -> Result<Vec<RequestListing>, RequestError>;

    /// Passes the matching requests to `visit` until that breaks: owner by owner, the newest first, from the one that
    /// follows the (owner, order, ID) `after`. It omits `RequestFilter::attribute_gateway_requests`.
    async fn visit_listings(
        &self,
        filter: Arc<RequestFilter>,
        after: Option<(Owner, (u64, u64), RequestId)>,
        visit: &mut (dyn FnMut(RequestListing) -> ControlFlow<()> + Send),
    ) -> Result<(), RequestError>;

    /// Returns once every member has answered the leader, and its store has executed the earlier commands.
    async fn wait_for_store(&self) -> Result<(), RequestError>;

    /// Returns `RequestListing::order`, also of an erased request.
    async fn find_order(&self, owner: Owner, id: RequestId) -> Result<Option<(u64, u64)>, RequestError>;

    /// `get_request`, which first saves that a running request is not interrupted when its streams close.
    async fn run_in_background(&self, owner: Owner, id: RequestId) -> Result<RequestSnapshot, RequestError>;

    /// Saves `key` as that of a running request for which `ListedMetadata::is_key_unknown` held. Changes no other request.
    async fn save_resuming_key(&self, owner: Owner, id: RequestId, key: ResumingKey) -> Result<(), RequestError>;

    /// Keeps restored disks from reviving the expired requests that match `filter`. Those have no labels.
    /// Returns the nodes that this and earlier deletions have not reached.
    async fn delete_expired_requests(&self, filter: RequestFilter) -> Result<Vec<String>, RequestError>;

    /// Has the group cache `token_ids` in spare time, in the scope of the request and until that is deleted.
    async fn prefill_tokens(&self, owner: Owner, id: RequestId, token_ids: Vec<u32>) -> Result<(), RequestError>;

    /// Returns when no file on any member holds the request's content, with the names of the other nodes. Those erase their
    /// copies before they serve again. `apply_action` also covers the later choices.
    async fn delete_request(&self, owner: Owner, id: RequestId) -> Result<Vec<String>, RequestError>;
}
