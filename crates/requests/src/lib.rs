//! The replicated request store, the leader's request coordinator and the token streams.
//!
//! `node`, `clients`, `leader`, `replication`, `dispatch`, `merge` and `store` hold the logic and do no I/O, so the simulation and the model
//! checker run the production code. `service` drives them with tokio, and `store::worker` with one SQLite thread.

mod api;
mod catch_up;
mod clients;
mod dispatch;
mod epoch;
mod group_session;
mod leader;
mod listing;
mod marker;
mod memory_limits;
mod merge;
mod message;
mod node;
mod object;
mod options;
mod record;
mod replication;
mod retention;
mod run_ids;
mod service;
mod store;
#[cfg(test)]
mod tests;
mod tombstone;
mod usage;

pub use api::*;
pub use catch_up::CopySource;
pub use epoch::*;
pub use group_session::{ClusterMembers, GroupDescription};
pub use listing::{
    ActionResult, GenerationLimit, LabelSelection, RequestAction, RequestFilter, RequestListing, apply_action,
    apply_action_to_all_matches, apply_action_to_running_requests, execute_action, hash_label_value, list_request_page,
};
pub use memory_limits::CallMemoryLimits;
pub use object::{
    MAX_CREATED_OBJECT_COUNT, MAX_OBJECT_BYTE_COUNT, MAX_OBJECT_PAGE_SIZE, MemoryObjects, NewObject, ObjectBackend,
    ObjectBody, ObjectCounters, ObjectCursor, ObjectError, ObjectFilter, ObjectId, ObjectKey, ObjectKind, ObjectOrder,
    ObjectPage, SavedObject,
};
pub use options::RequestOptions;
pub use service::{GroupOffer, RelayEnd, RelayLink, RequestService};
pub use store::StoreError;
pub use store::finalization::{
    MERGED_EPOCH_FILE_NAME, OriginIds, flag_legacy_directory, is_unmerged_legacy_store, scan_origin_ids,
};
pub use store::import::{OfflineStore, has_request_store, import_store};
pub use store::sqlite::check_store_format;
pub use store::worker::repair_store;
pub use usage::{UnixDay, Usage, UsageAccount, UsageCounts, UsageFilter, format_day, parse_day};
