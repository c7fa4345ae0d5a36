//! An `ObjectBackend` in one process's memory, for the tests of its clients.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use async_trait::async_trait;
use tokio::time::Instant;

use super::state::{ObjectHeader, ObjectStage, ObjectState};
use super::*;
use crate::record::Version;

struct Record {
    state: ObjectState,
    /// `None` after the deletion.
    body: Option<ObjectBody>,
    created_at: Instant,
}

impl Record {
    fn select_object(&self, id: ObjectId, filter: ObjectFilter) -> Option<SavedObject> {
        let is_retained = |body: &ObjectBody| {
            body.retention_s
                .is_none_or(|retention_s| self.created_at.elapsed() < Duration::from_secs(retention_s.into()))
        };
        let body = self.body.clone().filter(is_retained)?;
        Some(self.state.create_saved_object(id, body)).filter(|object| filter.matches_object(object))
    }
}

/// Objects expire on tokio's clock, which a test can pause.
#[derive(Default)]
pub struct MemoryObjects {
    records: Mutex<BTreeMap<ObjectId, Record>>,
}

impl MemoryObjects {
    fn lock_records(&self) -> MutexGuard<'_, BTreeMap<ObjectId, Record>> {
        self.records.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn update_record<T>(
        &self,
        filter: ObjectFilter,
        id: ObjectId,
        update: impl FnOnce(&mut Record) -> T,
    ) -> Result<T, ObjectError> {
        let mut records = self.lock_records();
        let record = records.get_mut(&id).filter(|record| record.select_object(id, filter).is_some());
        record.map(update).ok_or(ObjectError::NotFound)
    }
}

#[async_trait]
impl ObjectBackend for MemoryObjects {
    async fn create_objects(&self, objects: Vec<NewObject>) -> Result<(), ObjectError> {
        validate_new_objects(&objects)?;
        let mut records = self.lock_records();
        if objects.iter().any(|object| records.contains_key(&object.id)) {
            return Err(ObjectError::DuplicateId);
        }
        for NewObject { id, kind, owner, body } in objects {
            let order = Version { epoch_counter: 1, sequence: records.len() as u64 };
            let header = ObjectHeader { kind, owner_hash: owner.0, order, epoch_id: 1 };
            let state = ObjectState { header, stage: ObjectStage::Confirmed, counters: [0; _] };
            records.insert(id, Record { state, body: Some(body), created_at: Instant::now() });
        }
        Ok(())
    }

    async fn get_object(&self, filter: ObjectFilter, id: ObjectId) -> Result<SavedObject, ObjectError> {
        self.lock_records().get(&id).and_then(|record| record.select_object(id, filter)).ok_or(ObjectError::NotFound)
    }

    async fn list_objects(
        &self,
        filter: ObjectFilter,
        after: Option<ObjectCursor>,
        page_size: usize,
    ) -> Result<ObjectPage, ObjectError> {
        let get_position = |object: &SavedObject| (Reverse(object.order), object.id);
        let mut objects =
            Vec::from_iter(self.lock_records().iter().filter_map(|(&id, record)| record.select_object(id, filter)));
        objects.retain(|object| Some(get_position(object)) > after.map(|(order, id)| (Reverse(order), id)));
        objects.sort_by_key(get_position);
        let (mut page, mut byte_count) = (ObjectPage::default(), 0);
        for object in objects {
            if page.objects.len() == page_size.clamp(1, MAX_OBJECT_PAGE_SIZE) || byte_count >= MAX_OBJECT_BYTE_COUNT {
                page.continues_after = page.objects.last().map(|last| (last.order, last.id));
                break;
            }
            byte_count += object.body.content.len();
            page.objects.push(object);
        }
        Ok(page)
    }

    async fn raise_counters(
        &self,
        filter: ObjectFilter,
        id: ObjectId,
        counters: ObjectCounters,
    ) -> Result<ObjectCounters, ObjectError> {
        self.update_record(filter, id, |Record { state, .. }| {
            *state = state.join_with(&ObjectState { counters, ..*state });
            state.counters
        })
    }

    async fn delete_object(&self, filter: ObjectFilter, id: ObjectId) -> Result<Vec<String>, ObjectError> {
        self.update_record(filter, id, |record| (record.state.stage, record.body) = (ObjectStage::Deleted, None))?;
        Ok(Vec::new())
    }
}
