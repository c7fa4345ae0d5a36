//! The secondary index, from a `LookupKey` to the requests that have it.
//!
//! Each row lists its keys, so a verification of the whole store can compare the entries with them.

use serde::{Deserialize, Serialize};

use crate::api::RequestId;
use crate::marker::{Condition, Marker};
use crate::object::ObjectKey;
use crate::record::{Body, Phase, State};

/// The first byte is the kind of the key, and the others are a hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct LookupKey(#[serde(with = "serde_bytes")] pub [u8; 16]);

const IDEMPOTENCY_KIND: u8 = 0;
const DELETION_KIND: u8 = 1;
const CALL_KIND: u8 = 2;
const EXPIRED_CHOICE_KIND: u8 = 3;
const OBJECT_KIND: u8 = 4;

impl LookupKey {
    pub fn from_idempotency_key(key_hash: &[u8; 32]) -> Self {
        let mut key = [IDEMPOTENCY_KIND; 16];
        key[1..].copy_from_slice(&key_hash[..15]);
        Self(key)
    }

    /// Returns the key of the later choices whose choice 0 has the idempotency key `key_hash`.
    pub fn from_call_key(key_hash: &[u8; 32]) -> Self {
        let mut key = Self::from_idempotency_key(key_hash);
        key.0[0] = CALL_KIND;
        key
    }

    pub fn from_object_key(object_key: &ObjectKey) -> Self {
        // A caller's key may have any bytes, and no escape protects those of a row from a salvage.
        let mut key = Self::from_idempotency_key(blake3::hash(object_key).as_bytes());
        key.0[0] = OBJECT_KIND;
        key
    }

    /// Returns the key of the deletions whose first condition is `condition`.
    pub fn from_condition(condition: Condition) -> Self {
        let mut key = [DELETION_KIND; 16];
        key[1..9].copy_from_slice(&condition.to_be_bytes());
        Self(key)
    }

    /// Returns the key of the expired later choices of the call `first_choice_id`.
    pub fn from_first_choice(first_choice_id: RequestId) -> Self {
        let mut key = first_choice_id.0;
        key[0] = EXPIRED_CHOICE_KIND;
        Self(key)
    }
}

/// A row has room for about 30 keys.
pub(super) fn list_lookup_keys(body: &Body) -> Vec<LookupKey> {
    let call_keys = body.request.metadata.call_idempotency.iter().map(|key| LookupKey::from_call_key(&key.key_hash));
    body.request.idempotency.iter().map(|key| LookupKey::from_idempotency_key(&key.key_hash)).chain(call_keys).collect()
}

/// Returns the keys of a marker or a tombstone.
pub(super) fn list_state_keys(state: &State) -> Vec<LookupKey> {
    let header = state.header.as_ref().filter(|_| state.is_revivable());
    match &state.phase {
        Phase::Marker(Marker::Deletion { conditions, .. }) => {
            Vec::from_iter(conditions.first().copied().map(LookupKey::from_condition))
        }
        _ => Vec::from_iter(header.and_then(|header| header.first_choice_id).map(LookupKey::from_first_choice)),
    }
}

pub(super) fn hash_lookup_entry(key: LookupKey, id: RequestId) -> u64 {
    u64::from_le_bytes(*blake3::hash([key.0, id.0].as_flattened()).as_bytes().first_chunk().expect("32 bytes hold 8"))
}
