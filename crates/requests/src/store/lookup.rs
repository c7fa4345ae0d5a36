//! The secondary index, from a `LookupKey` to the requests that have it.
//!
//! Index entries have no checksums, and a flipped bit can hide one. So each row lists its keys, the store keeps a digest
//! of the entries that they imply, and a lookup compares that with the entries that it reads.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{BUCKET_BIT_COUNT, Row, StoreError, StoreResult};
use crate::api::RequestId;
use crate::marker::{Condition, Marker};
use crate::record::{Body, Phase, State};

/// The first byte is the kind of the key, and the others are a hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct LookupKey(#[serde(with = "serde_bytes")] pub [u8; 16]);

const IDEMPOTENCY_KIND: u8 = 0;
const DELETION_KIND: u8 = 1;
const CALL_KIND: u8 = 2;
const EXPIRED_CHOICE_KIND: u8 = 3;

/// A lookup reads all keys with the same kind and the same leading bits of the hash.
const PARTITION_SHIFT: u32 = 128 - 8 - BUCKET_BIT_COUNT;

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

    fn get_partition(self) -> u32 {
        (u128::from_be_bytes(self.0) >> PARTITION_SHIFT) as u32
    }

    /// Returns the first and the last key of this key's partition.
    pub fn get_partition_bounds(self) -> [Self; 2] {
        let (key, mask) = (u128::from_be_bytes(self.0), (1 << PARTITION_SHIFT) - 1);
        [key & !mask, key | mask].map(|bound| Self(bound.to_be_bytes()))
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

fn hash_entry(key: LookupKey, id: RequestId) -> u64 {
    u64::from_le_bytes(*blake3::hash([key.0, id.0].as_flattened()).as_bytes().first_chunk().expect("32 bytes hold 8"))
}

/// For each partition that has entries, the XOR of their hashes.
#[derive(Default, PartialEq)]
#[cfg_attr(test, derive(Clone, Serialize))]
pub(super) struct LookupDigests(BTreeMap<u32, u64>);

impl LookupDigests {
    /// Adds the entry, or removes it if it was added before.
    pub fn toggle_entry(&mut self, key: LookupKey, id: RequestId) {
        let digest = self.0.entry(key.get_partition()).or_default();
        *digest ^= hash_entry(key, id);
        if *digest == 0 {
            self.0.remove(&key.get_partition());
        }
    }

    pub fn toggle_row(&mut self, row: &Row) {
        row.lookup_keys.iter().for_each(|&key| self.toggle_entry(key, row.summary.id));
    }

    /// `actual` has the entries that were read from the partition of `key`, or from all partitions for `None`.
    pub fn verify_entries(&self, actual: &Self, key: Option<LookupKey>) -> StoreResult<()> {
        let is_equal = match key.map(LookupKey::get_partition) {
            Some(partition) => actual.0.iter().eq(self.0.get_key_value(&partition)),
            None => actual == self,
        };
        if is_equal { Ok(()) } else { Err(StoreError::Corrupt("the table lookup_keys does not match the rows".into())) }
    }
}
