//! What the leader and the nodes tell each other about their disks, as part of every plan and report.

use caldera_system::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use super::{GenerationId, PageHash, PageId, RequestTag};

/// A one-way hash of a page hash. A page's encryption key needs the page hash itself, which no file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageLocator([u8; 16]);

impl PageLocator {
    pub const MIN: Self = Self([0; 16]);

    pub fn from_hash(hash: &PageHash) -> Self {
        let locator = blake3::keyed_hash(b"caldera locator of a KV page, v1", hash);
        Self(*locator.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes"))
    }
}

/// Names a part of every page. It is the same in every partition.
pub type StateGroupId = u16;

/// Unique within an epoch.
pub type LoadId = u64;

/// Executed after the page operations of its plan.
#[derive(Default, Serialize, Deserialize)]
pub struct DiskPlan {
    pub operations: Vec<DiskOperation>,
    pub backups: Vec<PageBackup>,
    /// The nodes exchange the backups, and the pages that they have read for each other.
    pub has_exchange: bool,
    pub has_load: bool,
    /// A load or a write is in progress, which advances only in steps.
    pub is_active: bool,
}

#[derive(Serialize, Deserialize)]
pub enum DiskOperation {
    /// Keeps a page and its ancestors until the request is released, or until they are evicted.
    Retain {
        request_tag: RequestTag,
        locator: PageLocator,
    },
    /// Asks for an entry of `DiskReport::shared_page_counts`. `locator` is the last of the sequence's first `page_count`
    /// pages, which `request_tag` retains.
    CountSharedPages {
        id: GenerationId,
        request_tag: RequestTag,
        locator: PageLocator,
        page_count: usize,
    },
    /// Erases the pages that no other request retains.
    Release {
        request_tag: RequestTag,
    },
    StartLoad {
        id: LoadId,
        pages: Vec<PageLoad>,
    },
    /// A load whose reads go to other nodes' disks, and to no memory. `ReadId::page_index` indexes `backups`.
    StartBackups {
        id: LoadId,
        backups: Vec<FileBackup>,
    },
    /// No page of the load is written to memory after it.
    EndLoad {
        id: LoadId,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PageLoad {
    pub page: PageId,
    pub hash: PageHash,
    pub reads: Vec<PartRead>,
}

/// `source` reads a file, and `targets` get it into their memory.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PartRead {
    pub group_id: StateGroupId,
    pub source: NodeId,
    pub targets: NodeSet,
}

/// Gives a state group that only `source` has in memory a copy on the disk of `target`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PageBackup {
    pub page: PageId,
    pub hash: PageHash,
    pub group_id: StateGroupId,
    pub source: NodeId,
    pub target: NodeId,
}

/// Copies the only file of a state group from the disk of `source` to that of `target`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FileBackup {
    pub hash: PageHash,
    pub group_id: StateGroupId,
    pub source: NodeId,
    pub target: NodeId,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileChange {
    pub locator: PageLocator,
    pub group_id: StateGroupId,
    pub is_stored: bool,
}

/// Names one read of a load.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReadId {
    pub load_id: LoadId,
    pub page_index: usize,
    pub group_id: StateGroupId,
}

#[derive(Default, Serialize, Deserialize)]
pub struct DiskReport {
    /// Since the last report.
    pub changes: Vec<FileChange>,
    /// For each load in progress, the leading pages that this node has in memory or does not need.
    pub loaded_counts: Vec<(LoadId, usize)>,
    /// The `DiskOperation::StartBackups` in progress, if this node has sent all its files of it.
    pub sent_backup_id: Option<LoadId>,
    /// Since the last report.
    pub failed_reads: Vec<ReadId>,
    /// Since the last report, the leading pages of a sequence that another request retains on this disk.
    pub shared_page_counts: Vec<(GenerationId, usize)>,
    /// The step took as many finished reads as it may.
    pub has_load_backlog: bool,
    /// Sealed pages remain to be written.
    pub is_writing: bool,
    /// The write queue has no room for backups.
    pub is_congested: bool,
}

/// What a node has on its disk at the start of an epoch.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DiskInventory {
    pub files: Vec<(PageLocator, StateGroupId)>,
    pub request_tags: Vec<RequestTag>,
}

/// In an exchange, each is followed by a page part.
#[derive(Serialize, Deserialize)]
pub enum PageHeader {
    Loaded(ReadId),
    Backup { hash: PageHash, group_id: StateGroupId },
}
