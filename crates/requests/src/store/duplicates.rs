//! Finds the requests that share an idempotency key.
//!
//! A version before 0.6.0 could leave an unacknowledged submission beside its retry, and so can a failover on stale disks.

use super::lookup::LookupKey;
use super::{BUCKET_COUNT, Database, Row, Store, StoreReply, StoreResult};
use crate::api::{Owner, RequestId};
use crate::marker::{UPGRADE_MARKER_ID, compute_retry_marker_id};
use crate::object::{MAX_OBJECT_PAGE_SIZE, ObjectFilter, ObjectKind};
use crate::record::{Provenance, Version};

impl<D: Database> Store<D> {
    /// Returns (binding counter, order of admission, ID) of each request with `key_hash`. The key selects the maximum.
    fn list_key_bindings(&mut self, key_hash: &[u8; 32]) -> StoreResult<Vec<(u64, Version, RequestId)>> {
        let mut bindings = Vec::new();
        for id in self.find_requests(LookupKey::from_idempotency_key(key_hash))? {
            let body = self.database.read_body(id)?;
            bindings.push((body.get_binding_counter(&self.read_state(id)?), body.order, id));
        }
        Ok(bindings)
    }

    pub(super) fn find_key(&mut self, key_hash: &[u8; 32]) -> StoreResult<StoreReply> {
        let id = match self.list_key_bindings(key_hash)?.into_iter().max() {
            Some((.., id)) => Some(id),
            None => self.find_requests(LookupKey::from_call_key(key_hash))?.pop(),
        };
        let filter = ObjectFilter { kind: ObjectKind::DeletedKey, owner: None, key: Some(*key_hash) };
        let is_deleted = id.is_none() && !self.list_objects(filter, None, MAX_OBJECT_PAGE_SIZE)?.objects.is_empty();
        Ok(if is_deleted { StoreReply::DeletedKey } else { StoreReply::Key(id) })
    }

    pub(super) fn find_duplicates(&mut self, id: RequestId, owner: Owner) -> StoreResult<StoreReply> {
        let (mut ids, mut marker_ids) = (Vec::new(), Vec::new());
        if let Some(state) = self.read_row(id)?.map(|row| row.summary.state).filter(|state| !state.is_erased())
            && let body = self.database.read_body(id)?
            && body.request.owner == owner
            && body.request.metadata.get_first_choice_id().is_none()
        {
            // Format 3 saved each later choice in a write of its own.
            marker_ids.extend(state.released_count.is_none().then(|| compute_retry_marker_id(&id.0)));
            if let Some(key) = &body.request.idempotency {
                let binding_limit = (body.get_binding_counter(&state), body.order);
                let bindings = self.list_key_bindings(&key.key_hash)?;
                for &(binding_counter, order, other_id) in bindings.iter().filter(|binding| binding.2 != id) {
                    let is_superseded = (binding_counter, order) < binding_limit;
                    let other_state = self.read_state(other_id)?;
                    let is_duplicate =
                        if state.provenance != Provenance::Admitted && other_state.provenance == Provenance::Admitted {
                            // The key selects the group's own request, which no import may change.
                            false
                        } else if self.database.read_body(other_id)?.request.idempotency.as_ref() == Some(key) {
                            // Epoch counters on stale disks do not order a request and its retry. But a request of format 3
                            // or earlier may be unacknowledged, and must not take its acknowledged retry with it.
                            is_superseded || state.released_count.is_some()
                        } else {
                            // Another body is another call, which a later format saves only to acknowledge it.
                            is_superseded && other_state.released_count.is_none()
                        };
                    ids.extend(is_duplicate.then_some(other_id));
                }
                // The marker must not select another request that the group has.
                marker_ids.extend((bindings.len() == 1).then(|| compute_retry_marker_id(&key.body_hash)));
            }
        }
        if self.index.markers.is_upgrade_complete
            || !marker_ids.is_empty() && self.read_row(UPGRADE_MARKER_ID)?.is_none()
        {
            marker_ids.clear();
        }
        if !ids.is_empty() {
            ids.extend(self.list_later_choices(&ids, owner)?);
        }
        Ok(StoreReply::Duplicates { ids, marker_ids })
    }

    /// Only a label identifies a later choice of format 3, so this reads every keyed request of `owner`.
    fn list_later_choices(&mut self, first_ids: &[RequestId], owner: Owner) -> StoreResult<Vec<RequestId>> {
        let is_candidate = |row: &Row| {
            has_idempotency_key(row) && row.usage_account.iter().all(|(account, _)| account.owner_hash == owner.0)
        };
        let mut ids = Vec::new();
        for bucket in 0..BUCKET_COUNT {
            for row in self.list_bucket(bucket)?.into_iter().filter(is_candidate) {
                let first_id = self.database.read_body(row.summary.id)?.request.metadata.get_first_choice_id();
                ids.extend(first_id.is_some_and(|first_id| first_ids.contains(&first_id)).then_some(row.summary.id));
            }
        }
        Ok(ids)
    }
}

fn has_idempotency_key(row: &Row) -> bool {
    !row.summary.state.is_erased() && !row.lookup_keys.is_empty()
}
