//! The saved form of an object.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{StoredVersion, decode_named, encode_named, is_default};
use crate::api::RequestId;
use crate::marker::EpochId;
use crate::object::state::{ObjectHeader, ObjectStage, ObjectState};
use crate::object::{ObjectBody, ObjectCounters, ObjectKey, ObjectKind};
use crate::record::Version;
use crate::store::StoreResult;

#[derive(Serialize, Deserialize)]
#[serde(remote = "ObjectKind")]
enum StoredKind {
    File,
    FilePart,
    Batch,
    Hold,
    AuditEvent,
    LabelName,
    DeletedKey,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ObjectStage")]
enum StoredStage {
    Provisional,
    Rejected,
    Confirmed,
    Expired,
    Deleted,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ObjectHeader", deny_unknown_fields)]
struct StoredHeader {
    #[serde(rename = "k", with = "StoredKind")]
    kind: ObjectKind,
    #[serde(rename = "o", with = "serde_bytes")]
    owner_hash: [u8; 32],
    #[serde(rename = "v", with = "StoredVersion")]
    order: Version,
    #[serde(rename = "e")]
    epoch_id: EpochId,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ObjectState", deny_unknown_fields)]
struct StoredObjectState {
    #[serde(rename = "h", with = "StoredHeader")]
    header: ObjectHeader,
    #[serde(rename = "s", with = "StoredStage")]
    stage: ObjectStage,
    #[serde(rename = "c", default, skip_serializing_if = "is_default")]
    counters: ObjectCounters,
}

/// With `deserialize`, for `#[serde(with)]`.
pub fn serialize<S: Serializer>(state: &Arc<ObjectState>, serializer: S) -> Result<S::Ok, S::Error> {
    StoredObjectState::serialize(state, serializer)
}

pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Arc<ObjectState>, D::Error> {
    StoredObjectState::deserialize(deserializer).map(Arc::new)
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ObjectBody", deny_unknown_fields)]
struct StoredObjectBody {
    #[serde(with = "serde_bytes", default, skip_serializing_if = "is_default")]
    key: Option<ObjectKey>,
    #[serde(default, skip_serializing_if = "is_default")]
    retention_s: Option<u32>,
    content: bytes::Bytes,
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct BodyWrapper(#[serde(with = "StoredObjectBody")] ObjectBody);

pub fn encode_object_body(body: &ObjectBody) -> Vec<u8> {
    encode_named(&BodyWrapper(body.clone()))
}

pub fn decode_object_body(id: RequestId, bytes: &[u8]) -> StoreResult<ObjectBody> {
    decode_named(bytes, || format!("the body of the object {id}")).map(|BodyWrapper(body)| body)
}
