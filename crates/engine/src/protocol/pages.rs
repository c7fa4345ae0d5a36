//! KV pages, and the operations with which the leader changes them on every rank.

use caldera_system::NodeSet;
use serde::{Deserialize, Serialize};

use super::{OwnerId, PageId, RequestTag};

/// Identifies the content of a KV page: its cache scope, and every token and image up to its end.
pub type PageHash = [u8; 16];

/// What a sealed page holds.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageIdentity {
    pub hash: PageHash,
    /// Of the page that holds the preceding tokens.
    pub parent_hash: Option<PageHash>,
    pub owner: OwnerId,
}

/// `parent` is the page that holds the preceding tokens. It is `None` for a snapshot.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum PageOperation {
    /// A completed step filled `page`.
    Seal {
        page: PageId,
        identity: PageIdentity,
        /// These members did not compute all of its rows.
        missing_nodes: NodeSet,
    },
    /// The sealed `page` leaves the cache, and its requests retain `parent` instead.
    Evict {
        page: PageId,
        parent: Option<PageId>,
    },
    /// The saved request contains the sealed `page`.
    Retain {
        request_tag: RequestTag,
        page: PageId,
        parent: Option<PageId>,
    },
    /// Like `Retain`, for a snapshot that is not durable, and so does not go to disk.
    RetainInMemory {
        request_tag: RequestTag,
        page: PageId,
    },
    /// The request is deleted, and retains nothing.
    Release {
        request_tag: RequestTag,
    },
    Copy {
        source: PageId,
        target: PageId,
    },
    /// Overwrites the token slots from `first_token` on, on `nodes`.
    Erase {
        page: PageId,
        first_token: usize,
        nodes: NodeSet,
    },
}

/// Restores a page on the participants that lack it, from the other holders of their state groups.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PageTransfer {
    pub page: PageId,
    pub missing_nodes: NodeSet,
}

/// Transfers of sealed pages on which nothing else in the plan depends. The leader ends them when their time is over.
#[derive(Default, Serialize, Deserialize)]
pub struct OptionalTransfers {
    pub transfers: Vec<PageTransfer>,
    /// If `Some`, there are no `transfers`, and each rank commits its memory below this page in their time.
    pub commit_end_page: Option<PageId>,
    /// The limit for all transfers of the step together.
    pub max_duration_ns: u64,
}

impl OptionalTransfers {
    pub fn is_empty(&self) -> bool {
        self.transfers.is_empty() && self.commit_end_page.is_none()
    }
}

#[derive(Clone, Copy, Default)]
pub struct TransferOutcome {
    /// The number of leading `OptionalTransfers` that were executed.
    pub optional_count: usize,
    /// A rank has not reached `OptionalTransfers::commit_end_page`.
    pub has_uncommitted_pages: bool,
    /// Of all transfers of the step.
    pub duration_ns: u64,
}

/// The leading token slots of an unsealed page, which are valid before the step that names them.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct PageTail {
    pub page: PageId,
    /// Of the sealed page that holds the preceding tokens.
    pub parent_hash: PageHash,
    pub request_tag: RequestTag,
    pub owner: OwnerId,
    /// An image row has a key that derives from its attachment.
    pub token_ids: Vec<u32>,
    pub missing_nodes: NodeSet,
}
