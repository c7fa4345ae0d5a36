//! The replicated state of an object. It travels in `Phase::Object`, as a marker does in `Phase::Marker`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{ObjectBody, ObjectCounters, ObjectId, ObjectKind, SavedObject};
use crate::api::{Owner, RequestId};
use crate::marker::EpochId;
use crate::record::{Phase, State, Update, Version};

/// A join takes the maximum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ObjectStage {
    /// The first write, which no client sees. See `crate::marker`.
    Provisional,
    /// A later epoch lacked the first write, so the body is erased. A confirmed copy restores it.
    Rejected,
    /// Every member had synced the first write.
    Confirmed,
    /// The body is erased permanently. Nothing extends an object's retention, so this needs only one write.
    Expired,
    /// Likewise, and each store also erases its quarantined files.
    Deleted,
}

/// The same in all copies. It outlasts a deletion, so it has no client text and no hash of any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ObjectHeader {
    pub kind: ObjectKind,
    pub owner_hash: [u8; 32],
    pub order: Version,
    /// The epoch of its creation.
    pub epoch_id: EpochId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ObjectState {
    pub header: ObjectHeader,
    pub stage: ObjectStage,
    pub counters: ObjectCounters,
}

impl ObjectState {
    pub fn has_body(&self) -> bool {
        matches!(self.stage, ObjectStage::Provisional | ObjectStage::Confirmed)
    }

    pub fn join_with(&self, other: &Self) -> Self {
        Self {
            header: self.header.max(other.header),
            stage: self.stage.max(other.stage),
            counters: std::array::from_fn(|index| self.counters[index].max(other.counters[index])),
        }
    }

    pub fn create_saved_object(&self, id: ObjectId, body: ObjectBody) -> SavedObject {
        let ObjectHeader { kind, owner_hash, order, .. } = self.header;
        let order = (order.epoch_counter, order.sequence);
        SavedObject { id, kind, owner: Owner(owner_hash), order, counters: self.counters, body }
    }

    /// Returns the update that raises the object `id` to `stage`.
    pub fn create_update(self, id: RequestId, stage: ObjectStage) -> Update {
        Update::from_state(id, Self { stage, ..self }.into())
    }
}

/// The flags repeat the stage, so that the rules for a request's tombstone also erase and salvage an object.
impl From<ObjectState> for State {
    fn from(object: ObjectState) -> Self {
        Self {
            is_provisional: object.stage <= ObjectStage::Rejected,
            is_expired: matches!(object.stage, ObjectStage::Rejected | ObjectStage::Expired),
            is_deleted: object.stage == ObjectStage::Deleted,
            ..Self::new(Version::default(), Phase::Object(Arc::new(object)))
        }
    }
}

/// The kinds of record, which have different joins. A marker counts as a request.
#[derive(Clone, Copy)]
pub(crate) enum RecordState<'a> {
    Request(&'a State),
    Object(&'a ObjectState),
}

impl RecordState<'_> {
    /// IDs are random, so only a salvage gives one both kinds: it takes the remains of a damaged tombstone for that of a
    /// request, which must stay.
    pub fn join_with(self, other: Self) -> State {
        match (self, other) {
            (Self::Request(own), Self::Request(other)) => own.join_request(other),
            (Self::Object(own), Self::Object(other)) => own.join_with(other).into(),
            (Self::Request(request), Self::Object(_)) | (Self::Object(_), Self::Request(request)) => request.clone(),
        }
    }
}

impl State {
    pub fn get_object(&self) -> Option<&ObjectState> {
        if let Phase::Object(object) = &self.phase { Some(object) } else { None }
    }

    pub fn get_record_state(&self) -> RecordState<'_> {
        self.get_object().map_or(RecordState::Request(self), RecordState::Object)
    }

    /// Returns whether the record has the body of a request or of an object.
    pub fn has_content(&self) -> bool {
        self.get_object().map_or(!self.is_erased(), ObjectState::has_body)
    }
}

impl Update {
    /// Returns `None` unless this is a confirmed object with its body.
    pub fn into_saved_object(self) -> Option<SavedObject> {
        let object = self.state.get_object().filter(|object| object.stage == ObjectStage::Confirmed)?;
        Some(object.create_saved_object(ObjectId(self.id.0), self.object_body?))
    }
}
