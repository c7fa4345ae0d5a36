//! Records without content. Those of epochs let a merge reject a submission that only an absent node had.
//!
//! No deletion or expiry can reach such a submission, since no other node knows its ID. So a request is provisional in
//! its first write. A second write clears that once every member has the first, and precedes the acknowledgement. Each
//! epoch saves the epochs that precede it, once every member has cleared the flag of every request. A request
//! that is still provisional after a later epoch was therefore never acknowledged, and that epoch lacked it.
//! Restored disks can defeat that argument, so the tombstone of a rejection loses to an acknowledged copy.
//!
//! Epoch counters cannot serve for that order, since they start again after a loss of all disks.

use serde::{Deserialize, Serialize};

use crate::api::{NewRequest, Owner, RequestId};
use crate::record::{Body, Phase, State, Update, Version, encode_value};
use crate::usage::Usage;

/// Bounds the list of a marker, which must fit in a row.
pub(crate) const MAX_MARKER_LIST_LENGTH: usize = 64;

/// Identifies an epoch among those of all groups. 0 in a request of store format 1 or 2.
pub(crate) type EpochId = u64;

/// The hash of one thing that a request may have: an owner, an identity, a label or an idempotency key.
pub(crate) type Condition = u64;

/// The condition that every request meets.
pub(crate) const ANY_REQUEST: Condition = 0;

/// A marker is replicated like a tombstone. Only `Retention` and `DeletedRetry` ever change, and only `Deletion` and
/// `DeletedRetry` are ever erased.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Marker {
    /// `parent_ids` are the epochs in the merged stores that no other epoch there follows.
    Epoch { id: EpochId, parent_ids: Vec<EpochId> },
    /// Selects the requests of the epochs before `epoch_id` that meet all `conditions`, of which there is at least one,
    /// and whose `Body::get_binding_counter` is below `binding_limit`. Only format 3 wrote it. Its hashes can confirm a
    /// guessed label, so the first full epoch erases it.
    Deletion { epoch_id: EpochId, conditions: Vec<Condition>, binding_limit: u64 },
    /// The sum over the requests of an account that format 4 or earlier has erased. See `crate::usage`.
    Usage(Usage),
    /// Only format 3 wrote it. It has no effect, since it cannot tell whether a request was acknowledged.
    Unconfirmed { epoch_id: EpochId, epoch_counter: u64 },
    /// Selects the requests of format 3 or earlier, from the epochs before `epoch_id`, for which `compute_retry_marker_id`
    /// gives the ID of this record. Those formats did not save whether a request was acknowledged.
    DeletedRetry { epoch_id: EpochId },
    /// A full epoch has merged every store in format 5 or later. See `store::finalization`.
    UpgradeComplete,
    /// A node's latest `RequestOptions::retention`, or `None` if it was removed. See `crate::retention`.
    Retention { node_name: String, retention_ms: Option<u64> },
    /// An imported store had the deletion of this request. It selects an imported copy, and never the group's own.
    ImportedDeletion { request_id: [u8; 16] },
}

/// Has a tombstone if a store of this installation was upgraded, so that a disk of format 3 or earlier may exist.
pub(crate) const UPGRADE_MARKER_ID: RequestId = RequestId(*b"format 4 upgrade");

/// `call_identity` is the ID of a call's choice 0, or its `Idempotency::body_hash`. The result confirms neither a guessed
/// key nor a guessed label, only the key together with the whole body.
pub(crate) fn compute_retry_marker_id(call_identity: &[u8]) -> RequestId {
    let hash = blake3::derive_key("caldera deleted retry", call_identity);
    RequestId(*hash.first_chunk().expect("32 bytes hold 16"))
}

impl Marker {
    /// Equal markers get one ID.
    pub fn into_update(self) -> Update {
        let id = *blake3::hash(&encode_value(&self)).as_bytes().first_chunk().expect("32 bytes hold 16");
        Update::from_state(RequestId(id), State::new(Version::default(), Phase::Marker(self)))
    }
}

pub(crate) fn hash_condition(kind: &str, value: &impl Serialize) -> Condition {
    u64::from_le_bytes(*blake3::hash(&encode_value(&(kind, value))).as_bytes().first_chunk().expect("32 bytes hold 8"))
}

/// Returns every condition that `body` meets.
pub(crate) fn list_met_conditions(body: &Body) -> Vec<Condition> {
    let NewRequest { owner, idempotency, metadata, .. } = &*body.request;
    let identities = [*owner, Owner::from_identity(metadata.key_name.as_bytes())];
    ([ANY_REQUEST, hash_condition("owner", owner)].into_iter())
        .chain(identities.iter().map(|identity| hash_condition("identity", identity)))
        .chain(metadata.labels.iter().map(|label| hash_condition("label", &label)))
        .chain(idempotency.iter().map(|key| hash_condition("key", &key.key_hash)))
        .collect()
}
