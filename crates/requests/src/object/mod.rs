//! Replicated state that is no request: files, batches, holds and audit events. See journal/store-format-7.md.
//!
//! An object has a kind, an owner and content, which never change, and counters, which only rise. So its join is trivial,
//! and a feature needs no state in the leader.

mod memory;
pub(crate) mod state;
#[cfg(test)]
pub(crate) mod tests;

use std::fmt;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::memory::MemoryObjects;
use crate::api::Owner;

/// A larger file takes several objects.
pub const MAX_OBJECT_BYTE_COUNT: usize = 1 << 20;

/// Of the objects that one call creates, which all members save in one transaction.
pub const MAX_CREATED_OBJECT_COUNT: usize = 16;

pub const MAX_OBJECT_PAGE_SIZE: usize = 1000;

/// 128 random bits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId(pub [u8; 16]);

impl fmt::Debug for ObjectId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// The store's indexes save the discriminants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ObjectKind {
    File = 0,
    FilePart = 1,
    Batch = 2,
    Hold = 3,
    AuditEvent = 4,
    /// Maps the random ID by which audit events name a label to that label.
    LabelName = 5,
    /// The idempotency key of a deleted call, for as long as a gateway may repeat that call.
    DeletedKey = 6,
}

/// Each kind defines their meaning, such as a batch's stage and its submitted lines. A join takes the maximum of each.
pub type ObjectCounters = [u64; 4];

/// A hash by which `ObjectFilter` finds an object, such as that of a part's file or of a held label.
pub type ObjectKey = [u8; 32];

/// What a deletion erases.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ObjectBody {
    pub key: Option<ObjectKey>,
    /// The object expires this long after its creation, as late as a request does. `None` keeps it until its deletion.
    pub retention_s: Option<u32>,
    /// At most `MAX_OBJECT_BYTE_COUNT`. It may be client text.
    pub content: Bytes,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct NewObject {
    /// It must be new and random, also in the repetition of a call that has failed.
    pub id: ObjectId,
    pub kind: ObjectKind,
    pub owner: Owner,
    pub body: ObjectBody,
}

/// Increases with the time of creation.
pub type ObjectOrder = (u64, u64);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SavedObject {
    pub id: ObjectId,
    pub kind: ObjectKind,
    pub owner: Owner,
    pub order: ObjectOrder,
    pub counters: ObjectCounters,
    pub body: ObjectBody,
}

/// Selects the objects of one kind that meet every condition.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ObjectFilter {
    pub kind: ObjectKind,
    pub owner: Option<Owner>,
    pub key: Option<ObjectKey>,
}

impl ObjectFilter {
    pub(crate) fn matches_object(&self, object: &SavedObject) -> bool {
        self.kind == object.kind
            && self.owner.is_none_or(|owner| owner == object.owner)
            && self.key.is_none_or(|key| Some(key) == object.body.key)
    }
}

/// The `order` and the `id` of the object after which a page starts.
pub type ObjectCursor = (ObjectOrder, ObjectId);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ObjectPage {
    /// The newest first, and by ID if their orders are equal.
    pub objects: Vec<SavedObject>,
    /// The `after` of the next page, or `None` after the last one.
    pub continues_after: Option<ObjectCursor>,
}

/// The messages hold no client data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ObjectError {
    /// A write that returns it may still have taken effect.
    #[error("this node is not in a serving group, or only an absent node may have the object; retry")]
    Unavailable,
    /// Unknown, deleted, expired, or of another kind or owner.
    #[error("no object has this ID")]
    NotFound,
    #[error("the ID of a new object is in use")]
    DuplicateId,
    #[error("an object has {byte_count} bytes, and the limit is {MAX_OBJECT_BYTE_COUNT}")]
    TooLarge { byte_count: usize },
    #[error("a call creates {object_count} objects, and the limit is {MAX_CREATED_OBJECT_COUNT}")]
    TooMany { object_count: usize },
    #[error("the disk of node {node_name} is nearly full, so new objects cannot be saved")]
    DiskFull { node_name: String },
}

/// A call to the leader.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ObjectCall {
    Create(Vec<NewObject>),
    /// Also raises the counters to `min_counters`.
    Get {
        filter: ObjectFilter,
        id: ObjectId,
        min_counters: ObjectCounters,
    },
    List {
        filter: ObjectFilter,
        after: Option<ObjectCursor>,
        page_size: usize,
    },
    Delete {
        filter: ObjectFilter,
        id: ObjectId,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ObjectReply {
    Done,
    Object(SavedObject),
    Page(ObjectPage),
    AbsentNodes(Vec<String>),
}

/// Checks what needs no saved state.
pub(crate) fn validate_new_objects(objects: &[NewObject]) -> Result<(), ObjectError> {
    if objects.len() > MAX_CREATED_OBJECT_COUNT {
        return Err(ObjectError::TooMany { object_count: objects.len() });
    }
    for (index, NewObject { id, body, .. }) in objects.iter().enumerate() {
        if body.content.len() > MAX_OBJECT_BYTE_COUNT {
            return Err(ObjectError::TooLarge { byte_count: body.content.len() });
        }
        if objects[..index].iter().any(|other| other.id == *id) {
            return Err(ObjectError::DuplicateId);
        }
    }
    Ok(())
}

/// `Ok` from a write means that every member has synced it, and a read shows only such writes.
/// An object that `filter` does not select counts as unknown.
#[async_trait]
pub trait ObjectBackend: Send + Sync {
    /// Saves `objects` in this order, with counters of 0. After `Unavailable` any of them may exist, and after another
    /// error none does.
    async fn create_objects(&self, objects: Vec<NewObject>) -> Result<(), ObjectError>;

    async fn get_object(&self, filter: ObjectFilter, id: ObjectId) -> Result<SavedObject, ObjectError>;

    /// A page has up to `page_size` objects, which is limited to `MAX_OBJECT_PAGE_SIZE`. It also ends once their content
    /// has `MAX_OBJECT_BYTE_COUNT`. It may be shorter than that, even empty, although `continues_after` is `Some`.
    async fn list_objects(
        &self,
        filter: ObjectFilter,
        after: Option<ObjectCursor>,
        page_size: usize,
    ) -> Result<ObjectPage, ObjectError>;

    /// Raises each counter to at least its value in `counters`, and returns the results.
    async fn raise_counters(
        &self,
        filter: ObjectFilter,
        id: ObjectId,
        counters: ObjectCounters,
    ) -> Result<ObjectCounters, ObjectError>;

    /// Returns when no file on any member holds the object's body, with the names of the other nodes. Those erase their
    /// copies before they serve again.
    async fn delete_object(&self, filter: ObjectFilter, id: ObjectId) -> Result<Vec<String>, ObjectError>;
}
