//! Messages between the leader and each node, the leader's own node included.

use std::sync::Arc;

use caldera_engine::QueuePosition;
use serde::{Deserialize, Serialize};

use crate::api::{
    Admission, Idempotency, NewRequest, Owner, RequestError, RequestId, RequestSnapshot, RequestStatus, ResumingKey,
    Token,
};
use crate::group_session::ClusterMembers;
use crate::listing::{ListingPage, ListingPosition, RequestFilter};
use crate::object::{ObjectCall, ObjectError, ObjectReply};
use crate::record::{Update, Version};
use crate::store::{StoreCommand, StoreReply};
use crate::usage::{Usage, UsageFilter};

pub(crate) const LEADER_RANK: usize = 0;

/// Unique within one node process. A stream keeps the ID of the call that opened it, across epochs.
pub(crate) type CallId = u128;

/// Numbers the relay sessions of one member in one epoch, from 1. The member's own calls have index 0. No index is
/// reused, since a late reply to a closed session would reach its successor.
pub(crate) type SessionIndex = u64;

const SESSION_INDEX_SHIFT: u32 = CallId::BITS - SessionIndex::BITS;

/// Returns the ID under which a member forwards a relayed call.
pub(crate) fn add_session_index(index: SessionIndex, call_id: CallId) -> CallId {
    CallId::from(index) << SESSION_INDEX_SHIFT | call_id
}

/// The inverse of `add_session_index`.
pub(crate) fn split_call_id(call_id: CallId) -> (SessionIndex, CallId) {
    ((call_id >> SESSION_INDEX_SHIFT) as SessionIndex, call_id % (1 << SESSION_INDEX_SHIFT))
}

/// The token indexes that the leader may send to one reader.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TokenWindow {
    pub first_index: u32,
    pub end_index: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Operation {
    /// Choice 0 of a call, whose stream it opens, and the later choices.
    Submit(Arc<NewRequest>, Vec<(RequestId, Arc<NewRequest>)>),
    /// `Submit` for a known idempotency key. It ignores the call's request ID.
    Join(Idempotency),
    Open,
    /// `Open` for a stream of an earlier epoch, which a full queue must not refuse.
    Reattach(TokenWindow),
    /// Raises `TokenWindow::end_index` of an earlier call with the same ID. There is no reply.
    ExtendWindow {
        end_index: u32,
    },
    /// Only the node still reads the stream of an earlier call with the same ID. There is no reply.
    DetachClient,
    /// Answered with `Message::Usage`. It ignores the call's request ID and owner.
    ListUsage(UsageFilter),
    /// Answered with `Message::Listing`. It ignores the call's request ID and owner.
    List {
        filter: Arc<RequestFilter>,
        after: Option<ListingPosition>,
    },
    /// Answered with `Message::Order`.
    FindOrder,
    /// Caches these tokens in spare time, as part of the request.
    Prefill(Vec<u32>),
    Get,
    /// Answered with a snapshot without text and tokens, for its `may_have_later_choices`.
    CheckLaterChoices,
    Cancel,
    /// See `RequestBackend::interrupt_request`.
    Interrupt,
    Delete,
    /// The client closed the stream. There is no reply.
    Close {
        last_delivered_index: i64,
    },
    /// The leader's own call. It erases the request, if the record still has this version. There is no reply.
    /// `age_ms` is that on the store by whose clock the request is due.
    Expire {
        version: Version,
        age_ms: u64,
    },
    /// The leader's own call. It resumes an interrupted request whose cancellation is pending. There is no reply.
    ContinueCancellation,
    /// Deletes the expired requests that the filter selects. It ignores the call's request ID and owner.
    DeleteTombstones(Arc<RequestFilter>),
    /// `Get`, after which a running request continues without a stream.
    RunInBackground,
    /// See `RequestBackend::save_resuming_key`.
    SaveResumingKey(ResumingKey),
    /// Answered with `Message::Object`. It ignores the call's request ID and owner.
    Object(ObjectCall),
}

impl Operation {
    pub fn get_idempotency(&self) -> Option<&Idempotency> {
        match self {
            Self::Submit(request, _) => request.idempotency.as_ref(),
            Self::Join(idempotency) => Some(idempotency),
            _ => None,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Call {
    pub call_id: CallId,
    pub request_id: RequestId,
    pub owner: Owner,
    pub operation: Operation,
    pub admission: Admission,
}

/// `Prefill` returns `None`, and so does a deletion, with `Message::AbsentNodes`. The tokens of a snapshot follow as `Event`s, and for a stream so does
/// the final state.
pub(crate) type Reply = Result<Option<RequestSnapshot>, RequestError>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Event {
    Token { index: u32, token: Token },
    Progress { cached_token_count: u32, processed_token_count: u32 },
    Queued(QueuePosition),
    Ended { status: RequestStatus, cached_token_count: u32, may_have_lost_tokens: bool },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Message {
    /// To the leader.
    Call(Call),
    /// To the leader, after the command's effect is synced.
    StoreReply {
        correlation_id: u64,
        reply: StoreReply,
    },
    /// From the leader, or an `ImageCommand::Write` that another node forwards.
    Store {
        correlation_id: u64,
        command: StoreCommand,
    },
    /// From the leader. A node that is still in the epoch answers at once.
    Barrier,
    BarrierReply,
    /// Every node has synced the merge.
    Serve,
    Reply {
        call_id: CallId,
        reply: Reply,
    },
    Listing {
        call_id: CallId,
        page: ListingPage,
    },
    Usage {
        call_id: CallId,
        totals: Vec<Usage>,
    },
    Order {
        call_id: CallId,
        order: Option<Version>,
    },
    Object {
        call_id: CallId,
        result: Result<ObjectReply, ObjectError>,
    },
    /// Confirms a `Delete` or `DeleteTombstones`, and names the nodes that it has not reached.
    AbsentNodes {
        call_id: CallId,
        names: Vec<String>,
    },
    /// The events of one step for the streams of the destination node.
    Events(Vec<(CallId, Event)>),
    /// Tokens to keep in memory, and to write only if the epoch ends before the leader saves them.
    Backup(Vec<Update>),
    /// A deletion is confirmed.
    Deleted(RequestId),
    /// To the leader. It removes the subscribers of a relay session.
    SessionClosed(SessionIndex),
    Groups(ClusterMembers),
    /// To the leader. The setting of a node without a store.
    NodeRetention {
        node_name: String,
        retention_ms: u64,
    },
}

impl Message {
    /// Returns whether `Clients::handle_message` takes it.
    pub fn is_for_clients(&self) -> bool {
        use Message::*;
        matches!(
            self,
            Serve
                | Reply { .. }
                | Listing { .. }
                | Usage { .. }
                | Order { .. }
                | Object { .. }
                | AbsentNodes { .. }
                | Events(_)
                | Deleted(_)
                | Groups(_)
        )
    }
}

/// A message that the protocol does not allow.
#[derive(Debug)]
pub(crate) struct ProtocolError;
