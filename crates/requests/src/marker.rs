//! Records without content, which let a deletion reach a request that only an absent node has.
//!
//! Such a request was never acknowledged, so no other node knows its ID. A deletion therefore saves the hashes of its
//! conditions and its epoch, and each epoch saves the epochs that precede it. Epoch counters cannot serve for that
//! order: they start again after a loss of all disks, and an old deletion would then erase newer requests.
//!
//! A hash confirms a guessed label, so it is kept only while a node is absent. A full group has merged every node's
//! requests, and saves `Marker::Unconfirmed` instead, for a disk that was taken out and may return.

use serde::{Deserialize, Serialize};

use crate::api::{NewRequest, Owner, RequestId};
use crate::listing::RequestFilter;
use crate::record::{Body, Phase, State, Update, Version, encode_value};
use crate::usage::Usage;

/// Bounds both lists of a marker, which must fit in a row.
pub(crate) const MAX_MARKER_LIST_LENGTH: usize = 64;

/// Identifies an epoch among those of all groups. 0 in a request of store format 1 or 2.
pub(crate) type EpochId = u64;

/// The hash of one thing that a request may have: an owner, an identity, a label or an idempotency key.
pub(crate) type Condition = u64;

/// The condition that every request meets.
pub(crate) const ANY_REQUEST: Condition = 0;

/// A marker is replicated like a tombstone. Only `Usage` ever changes, and only `Deletion` is ever erased.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Marker {
    /// `parent_ids` are the epochs in the merged stores that no other epoch there follows.
    Epoch { id: EpochId, parent_ids: Vec<EpochId> },
    /// Selects the requests of the epochs before `epoch_id` that meet all `conditions`, of which there is at least one,
    /// and whose `Body::get_binding_counter` is below `binding_limit`.
    Deletion { epoch_id: EpochId, conditions: Vec<Condition>, binding_limit: u64 },
    /// The sum over the deleted requests of an account. See `crate::usage`.
    Usage(Usage),
    /// Selects the requests of the epochs before `epoch_id` that this full epoch did not have. Its first write gave all
    /// that it had a version of at least `epoch_counter`.
    Unconfirmed { epoch_id: EpochId, epoch_counter: u64 },
}

impl Marker {
    /// Equal markers get one ID.
    pub fn into_update(self) -> Update {
        let id_source = self.clone();
        self.into_update_with_id(&id_source)
    }

    /// A tombstone keeps the ID, so the `id_source` of a `Deletion` must not depend on its conditions.
    pub fn into_update_with_id(self, id_source: &impl Serialize) -> Update {
        let id = *blake3::hash(&encode_value(id_source)).as_bytes().first_chunk().expect("32 bytes hold 16");
        Update::from_state(RequestId(id), State::new(Version::default(), Phase::Marker(self)))
    }
}

fn hash_condition(kind: &str, value: &impl Serialize) -> Condition {
    u64::from_le_bytes(*blake3::hash(&encode_value(&(kind, value))).as_bytes().first_chunk().expect("32 bytes hold 8"))
}

pub(crate) fn get_key_condition(key_hash: &[u8; 32]) -> Condition {
    hash_condition("key", key_hash)
}

/// Returns every condition that `body` meets. It must agree with `RequestFilter::matches_listing`.
pub(crate) fn list_met_conditions(body: &Body) -> Vec<Condition> {
    let NewRequest { owner, idempotency, metadata, .. } = &*body.request;
    let identities = [*owner, Owner::from_identity(metadata.key_name.as_bytes())];
    ([ANY_REQUEST, hash_condition("owner", owner)].into_iter())
        .chain(identities.iter().map(|identity| hash_condition("identity", identity)))
        .chain(metadata.labels.iter().map(|label| hash_condition("label", &label)))
        .chain(idempotency.iter().map(|key| get_key_condition(&key.key_hash)))
        .collect()
}

/// Returns the conditions of each marker that a deletion by `filter` needs. One by IDs needs none.
pub(crate) fn list_filter_conditions(filter: &RequestFilter) -> Vec<Vec<Condition>> {
    if !filter.ids.is_empty() || filter.labels.len() + 2 > MAX_MARKER_LIST_LENGTH {
        return Vec::new();
    }
    let labels = filter.labels.iter().map(|label| hash_condition("label", &label));
    let common: Vec<_> = labels.chain(filter.owner.iter().map(|owner| hash_condition("owner", owner))).collect();
    let hash_identity = |identity: &String| hash_condition("identity", &Owner::from_identity(identity.as_bytes()));
    let identities =
        filter.identities.iter().map(hash_identity).chain(filter.identities.is_empty().then_some(ANY_REQUEST));
    identities.map(|identity| [&common[..], &[identity]].concat()).collect()
}
