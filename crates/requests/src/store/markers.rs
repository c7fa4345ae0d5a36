//! Finds the requests that a merge rejects. See `crate::marker`.

use std::collections::{BTreeMap, BTreeSet};

use super::index::create_entry_error;
use super::lookup::LookupKey;
use super::{Database, Store, StoreReply, StoreResult};
use crate::api::RequestId;
use crate::marker::{
    EpochId, MAX_MARKER_LIST_LENGTH, Marker, UPGRADE_MARKER_ID, compute_retry_marker_id, list_met_conditions,
};
use crate::object::state::ObjectStage;
use crate::record::{Phase, Provenance, State, Update, Version};
use crate::retention::NodeRetentions;
use crate::tombstone::Erasure;

#[derive(Default)]
#[cfg_attr(test, derive(Clone, serde::Serialize))]
pub(super) struct MarkerIndex {
    /// By epoch.
    parent_ids: BTreeMap<EpochId, Vec<EpochId>>,
    /// The records that hold a `Marker::Deletion`.
    pub deletion_ids: BTreeSet<RequestId>,
    /// The records that hold a `Marker::DeletedRetry`.
    pub retry_ids: BTreeSet<RequestId>,
    /// The `request_id` of each `Marker::ImportedDeletion`.
    imported_deletion_ids: BTreeSet<RequestId>,
    pub is_upgrade_complete: bool,
    pub retentions: NodeRetentions,
}

/// Bounds a node's report.
const MAX_ROOT_EPOCH_COUNT: usize = 16;

/// Takes the parents by epoch, and returns the epochs without one. Two stores that have ever merged have one in common.
pub(super) fn list_root_epochs(parent_ids: &BTreeMap<EpochId, Vec<EpochId>>) -> Vec<EpochId> {
    parent_ids.iter().filter(|(_, ids)| ids.is_empty()).map(|(&id, _)| id).take(MAX_ROOT_EPOCH_COUNT).collect()
}

impl MarkerIndex {
    pub fn has_epoch(&self, id: EpochId) -> bool {
        self.parent_ids.contains_key(&id)
    }

    pub fn list_root_epochs(&self) -> Vec<EpochId> {
        list_root_epochs(&self.parent_ids)
    }

    pub fn add_marker(&mut self, record_id: RequestId, version: Version, marker: &Marker) {
        match marker {
            Marker::Epoch { id, parent_ids } => drop(self.parent_ids.insert(*id, parent_ids.clone())),
            Marker::Deletion { .. } => self.deletion_ids.extend([record_id]),
            Marker::DeletedRetry { .. } => self.retry_ids.extend([record_id]),
            Marker::ImportedDeletion { request_id } => self.imported_deletion_ids.extend([RequestId(*request_id)]),
            Marker::UpgradeComplete => self.is_upgrade_complete = true,
            Marker::Usage(_) | Marker::Unconfirmed { .. } => {}
            Marker::Retention { node_name, retention_ms } => {
                self.retentions.add_marker(node_name, version, *retention_ms)
            }
        }
    }

    /// Any further ones are left to the next epoch.
    fn list_latest_epochs(&self) -> Vec<EpochId> {
        let parent_ids: BTreeSet<_> = self.parent_ids.values().flatten().collect();
        self.parent_ids.keys().filter(|id| !parent_ids.contains(id)).take(MAX_MARKER_LIST_LENGTH).copied().collect()
    }

    /// Returns the epochs that follow `first_id`.
    fn find_later_epochs(&self, first_id: EpochId) -> BTreeSet<EpochId> {
        let children: BTreeSet<_> = self
            .parent_ids
            .iter()
            .flat_map(|(&id, parent_ids)| parent_ids.iter().map(move |&parent_id| (parent_id, id)))
            .collect();
        let (mut later_ids, mut unvisited_ids) = (BTreeSet::new(), vec![first_id]);
        while let Some(parent_id) = unvisited_ids.pop() {
            let child_ids = children.range((parent_id, 0)..=(parent_id, EpochId::MAX)).map(|&(_, id)| id);
            unvisited_ids.extend(child_ids.filter(|&id| later_ids.insert(id)));
        }
        later_ids
    }
}

impl<D: Database> Store<D> {
    /// An empty store stays empty, since a merge would otherwise take it for an intact one.
    pub(crate) fn save_upgrade_marker(&mut self) -> StoreResult<()> {
        if self.metadata.id_checksum == 0 {
            return Ok(());
        }
        self.apply_update(&Update::from_state(UPGRADE_MARKER_ID, State::TOMBSTONE))
    }

    /// A request that was never confirmed is running, so no other needs to be checked.
    pub(super) fn inspect_markers(&mut self) -> StoreResult<StoreReply> {
        let (mut deleted_ids, mut later_epochs) = (Vec::new(), BTreeMap::new());
        for id in self.index.running_ids.clone() {
            if self.is_selected_by_deletion(id, &mut later_epochs)? {
                deleted_ids.push(id);
            }
        }
        let mut objects = Vec::new();
        for id in self.index.provisional_object_ids.clone() {
            let object = *self.read_state(id)?.get_object().ok_or_else(create_entry_error)?;
            let epoch_id = object.header.epoch_id;
            let later_ids =
                later_epochs.entry(epoch_id).or_insert_with(|| self.index.markers.find_later_epochs(epoch_id));
            objects.push(
                object.create_update(
                    id,
                    if later_ids.is_empty() { ObjectStage::Confirmed } else { ObjectStage::Rejected },
                ),
            );
        }
        Ok(StoreReply::Markers {
            objects,
            deleted_ids,
            tombstones: self.prepare_imported_deletions()?,
            latest_epoch_ids: self.index.markers.list_latest_epochs(),
            retentions: self.index.markers.retentions.clone(),
        })
    }

    fn prepare_imported_deletions(&mut self) -> StoreResult<Vec<Update>> {
        let mut tombstones = Vec::new();
        for id in self.index.markers.imported_deletion_ids.clone() {
            if let Some(row) = self.database.read_row(id)?.filter(|row| !row.summary.state.is_erased())
                && row.summary.state.provenance != Provenance::Admitted
            {
                tombstones.push(self.create_tombstone(row.summary, Erasure::Deletion)?);
            }
        }
        Ok(tombstones)
    }

    /// `later_epochs` caches `find_later_epochs`.
    fn is_selected_by_deletion(
        &mut self,
        id: RequestId,
        later_epochs: &mut BTreeMap<EpochId, BTreeSet<EpochId>>,
    ) -> StoreResult<bool> {
        let body = self.database.read_body(id)?;
        let later_ids =
            later_epochs.entry(body.epoch_id).or_insert_with(|| self.index.markers.find_later_epochs(body.epoch_id));
        let state = self.read_state(id)?;
        let retry_marker_id = body.request.idempotency.as_ref().map(|key| compute_retry_marker_id(&key.body_hash));
        let call_marker_id = body.request.metadata.get_first_choice_id().map(|id| compute_retry_marker_id(&id.0));
        for marker_id in retry_marker_id.into_iter().chain(call_marker_id).filter(|_| state.released_count.is_none()) {
            if let Some(row) = self.read_row(marker_id)?
                && let Phase::Marker(Marker::DeletedRetry { epoch_id }) = row.summary.state.phase
                && (body.epoch_id == 0 || later_ids.contains(&epoch_id))
            {
                return Ok(true);
            }
        }
        if later_ids.is_empty() {
            return Ok(false);
        }
        if state.is_provisional {
            return Ok(true);
        }
        let (met_conditions, binding_counter) = (list_met_conditions(&body), body.get_binding_counter(&state));
        for &condition in &met_conditions {
            for marker_id in self.find_requests(LookupKey::from_condition(condition))? {
                if let Some(row) = self.read_row(marker_id)?
                    && let Phase::Marker(Marker::Deletion { epoch_id, conditions, binding_limit }) =
                        row.summary.state.phase
                    && later_ids.contains(&epoch_id)
                    && binding_counter < binding_limit
                    && conditions.iter().all(|condition| met_conditions.contains(condition))
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
