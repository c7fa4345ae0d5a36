//! The commands that a store executes, and its replies.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::accounts::DiskAccount;
use super::token_log::TokenRun;
use crate::api::{Owner, RequestId};
use crate::listing::{ListingPage, ListingPosition, RequestFilter};
use crate::marker::EpochId;
use crate::object::{ObjectCursor, ObjectFilter, ObjectPage};
use crate::record::{Summary, Update, Version};
use crate::retention::NodeRetentions;
use crate::usage::{Usage, UsageFilter};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadRange {
    pub id: RequestId,
    pub includes_body: bool,
    pub first_index: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum StoreCommand {
    /// Saves the counter and returns `Digests`.
    BeginEpoch {
        counter: u64,
    },
    /// Returns `Digests`.
    GetDigests,
    /// Returns `Summaries`.
    ListBuckets(Vec<usize>),
    /// Returns `Records` for a non-empty prefix of the ranges, leaving out unknown IDs.
    Read(Vec<ReadRange>),
    /// Returns `Records` with the requests that run, and the records of `Row::is_unfinished`.
    ReadRunning,
    /// Fails while a quarantined file has a block that has been unreadable for less than 60 s.
    RequireReadableFiles,
    /// Returns `QuarantinedFiles`.
    EraseQuarantinedFiles,
    /// The worker's own periodic command while it has a quarantined file.
    MaintainQuarantine,
    /// The worker's own periodic command, which verifies the next pages of the database file.
    ScrubPages,
    /// Erases the quarantined files whose records are all in the store, and an image that was not installed.
    FinishMerge,
    /// Saves `Marker::UpgradeComplete`. Every node must have executed `FinishMerge`.
    CompleteUpgrade,
    /// Returns `Space`, for a submission of about `byte_count` bytes.
    CheckSpace {
        byte_count: u64,
        /// Of the earlier submissions that the disks may not have yet.
        unsaved_byte_count: u64,
    },
    Write(Vec<Update>),
    /// Keeps tokens until a `Write` has them or the next epoch begins. Returns `TokensSynced`, unless a later one does.
    LogTokens(Vec<TokenRun>),
    /// Returns `Key` with the request that this idempotency key hash selects, or else a later choice of its call.
    /// Without either, it returns `DeletedKey` if an object of that kind has the hash.
    FindKey([u8; 32]),
    /// Returns `Origin`. Unlike a `Read`, it keeps no body in memory until the end of its batch.
    FindOrigin(RequestId),
    /// Returns `Duplicates` for a deletion of the request `id` by `owner`.
    FindDuplicates {
        id: RequestId,
        owner: Owner,
    },
    /// Returns `Markers`.
    InspectMarkers,
    /// Returns `Ids` with one batch of the records that hold a `Marker::Deletion`.
    ListDeletionMarkers,
    /// Returns `Records` with only their states and ages: one batch of requests, and one of objects.
    ListExpired {
        retention_ms: u64,
    },
    /// Only between epochs. Erases one batch of expired requests, and returns `Records` with their tombstones. It also erases
    /// an image that was not installed, and expired quarantined files. `retention_ms` is the node's own setting.
    ExpireLocally {
        retention_ms: u64,
    },
    /// Applies `step` to one batch of the rows with `Row::has_unconfirmed_expiry`. Returns `ExpiryBatch`.
    ConfirmExpiries {
        step: ExpiryStep,
        first_id: RequestId,
    },
    /// Applies each local expiry to a copy that has an earlier run or lacks a part of the output, and if its age is due by
    /// `retention_ms`, to every copy of its run that no client has resumed. The repairs would otherwise restore the request.
    ExpireStaleCopies {
        tombstones: Vec<Update>,
        retention_ms: u64,
    },
    /// Returns `Tombstones` for the expired requests that `filter` selects in some buckets from `first_bucket` on.
    PrepareTombstoneDeletion {
        filter: Arc<RequestFilter>,
        first_bucket: usize,
    },
    /// Sets `Metadata::is_merged`.
    SetMerged,
    /// Returns `Ids` with those that are deleted or unknown.
    ListErased(Vec<RequestId>),
    /// Returns `Usage`.
    ListUsage(UsageFilter),
    /// Returns `Listing`, with all labels. With `RequestFilter::is_running_only`, the page is empty.
    ListRequests {
        filter: Arc<RequestFilter>,
        after: Option<ListingPosition>,
    },
    /// Returns `Objects`.
    ListObjects {
        filter: ObjectFilter,
        after: Option<ObjectCursor>,
        page_size: usize,
    },
    /// Returns `AccountBytes`.
    CountAccountBytes(Vec<DiskAccount>),
    SaveClock,
    Image(ImageCommand),
    #[cfg(test)]
    Panic,
}

/// See `crate::retention`. Every member completes a step before the next one starts.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum ExpiryStep {
    /// Before the repairs. Proposes the expiries that are pending since `served_epoch_counter` or later, and those that are
    /// due by `retention_ms`. Withdraws the other pending ones. With `may_lack_writes`, a due one stays a local expiry.
    Review {
        epoch_counter: u64,
        served_epoch_counter: u64,
        retention_ms: u64,
        /// The longest in any member's markers, without the settings that no epoch has saved yet.
        saved_retention_ms: u64,
        may_lack_writes: bool,
    },
    /// After the repairs. Erases the copies that lack a part of their output. With `epoch_counter`, it proposes every expiry.
    Erase {
        epoch_counter: Option<u64>,
    },
    Confirm,
}

/// Copies a whole database file to another node. The worker executes these, since they replace the store.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ImageCommand {
    /// Returns `ImagePart`, or `DamagedImage` instead of the last part. No command may write to the store between the
    /// parts of one image.
    Read { offset: u64 },
    /// `bytes` is from `ImagePart`. The node also forwards the command to the first of `next_ranks`, so that no node
    /// sends a part twice.
    Write { offset: u64, bytes: Bytes, next_ranks: Vec<usize> },
    /// Erases the parts that were written.
    Discard,
    /// Replaces the store with its join with the image, if that is whole and can be read. Otherwise it has no effect.
    Install,
}

impl ImageCommand {
    /// Returns the first of `target_ranks`, and the `Write` that reaches all of them through it.
    pub fn create_write(offset: u64, bytes: Bytes, target_ranks: &[usize]) -> Option<(usize, StoreCommand)> {
        let (&rank, next_ranks) = target_ranks.split_first()?;
        Some((rank, StoreCommand::Image(Self::Write { offset, bytes, next_ranks: next_ranks.to_vec() })))
    }

    pub fn create_forwarded_write(&self) -> Option<(usize, StoreCommand)> {
        let Self::Write { offset, bytes, next_ranks } = self else { return None };
        Self::create_write(*offset, bytes.clone(), next_ranks)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum StoreReply {
    Done,
    /// It also covers each earlier `LogTokens`.
    TokensSynced,
    Origin(Option<RequestOrigin>),
    Space {
        is_nearly_full: bool,
        /// From `StoreFiles::find_scarce_space`.
        scarce_byte_count: Option<u64>,
    },
    Digests {
        digests: Vec<u128>,
        file_byte_count: u64,
        /// The worker sets this, not the store.
        has_quarantined_file: bool,
        /// The node is caught up with an epoch that lacked no writes. The node sets this, not the store.
        is_current: bool,
        /// `RequestOptions::retention`. The node sets this too.
        retention_ms: u64,
        /// The longest retention in the store's markers.
        saved_retention_ms: u64,
        /// See `NodeRetentions::get_served_epoch_counter`.
        served_epoch_counter: u64,
        has_unconfirmed_expiry: bool,
    },
    /// If `is_erased` is false, `RequireReadableFiles` would fail, and the command had no effect.
    QuarantinedFiles {
        is_erased: bool,
    },
    Summaries(Vec<Summary>),
    Records(Vec<Update>),
    Key(Option<RequestId>),
    DeletedKey,
    Duplicates {
        /// The requests that the deleted one superseded under its idempotency key, followed by their later choices.
        ids: Vec<RequestId>,
        /// Of each `Marker::DeletedRetry` to save.
        marker_ids: Vec<RequestId>,
    },
    Ids(Vec<RequestId>),
    ExpiryBatch {
        /// The start of the next batch, or `None` after the last one.
        next_id: Option<RequestId>,
        /// For `StoreCommand::ExpireStaleCopies`: the local expiries that are due by `retention_ms` and not proposed, and those
        /// with `State::is_run_unproven` that are due by `saved_retention_ms`. Their group has missed no raise that a member knows.
        tombstones: Vec<Update>,
    },
    Usage(Vec<Usage>),
    Listing(ListingPage),
    Objects(ObjectPage),
    /// The sum of `count_content_bytes` for each account.
    AccountBytes(Vec<u64>),
    Markers {
        /// The running requests that were never acknowledged, and that a later epoch lacked.
        deleted_ids: Vec<RequestId>,
        /// For each request that a `Marker::ImportedDeletion` selects.
        tombstones: Vec<Update>,
        /// For each provisional object: its rejection by the rule of `deleted_ids`, or else its confirmation.
        objects: Vec<Update>,
        /// The epochs that no other follows.
        latest_epoch_ids: Vec<EpochId>,
        retentions: NodeRetentions,
    },
    Tombstones {
        updates: Vec<Update>,
        /// `BUCKET_COUNT` at the end of the scan.
        next_bucket: usize,
    },
    /// `bytes` is an LZ4 block. Small records shrink by almost half, and the control network limits a copy.
    ImagePart {
        bytes: Bytes,
        is_last: bool,
    },
    DamagedImage,
}

/// What a request and its tombstone both say about its submission.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RequestOrigin {
    pub owner: Owner,
    pub order: Version,
    pub has_body: bool,
}
