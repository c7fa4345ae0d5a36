//! A database in memory, for the simulation and the model checker.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;

use super::index::keys::IndexKey;
use super::lookup::LookupKey;
use super::{Database, EntryVisitor, Metadata, Row, StoreResult, get_bucket_bounds};
use crate::api::{RequestId, Token};
use crate::object::ObjectBody;
use crate::record::Body;

#[derive(Clone, Default, Serialize)]
pub(crate) struct Disk {
    pub metadata: Metadata,
    pub rows: BTreeMap<RequestId, Row>,
    pub bodies: BTreeMap<RequestId, Arc<Body>>,
    pub tokens: BTreeMap<RequestId, Vec<Token>>,
    pub object_bodies: BTreeMap<RequestId, ObjectBody>,
}

#[derive(Clone, Default, Serialize)]
pub(crate) struct MemoryDatabase {
    written: Disk,
    /// What survives a crash.
    pub synced: Disk,
    /// No `Disk` has them, so a store builds them when it is opened.
    #[serde(skip)]
    index_entries: BTreeMap<IndexKey, Vec<u8>>,
    pub is_nearly_full: bool,
    pub scarce_byte_count: Option<u64>,
    /// An injected fault: commits succeed without syncing.
    pub skips_sync: bool,
}

impl MemoryDatabase {
    pub fn from_disk(disk: Disk) -> Self {
        Self { written: disk.clone(), synced: disk, ..Self::default() }
    }
}

impl Database for MemoryDatabase {
    fn read_metadata(&mut self) -> StoreResult<Metadata> {
        // Tests edit the rows of a `Disk`.
        Ok(Metadata { row_checksum: None, ..self.written.metadata })
    }

    fn read_row(&mut self, id: RequestId) -> StoreResult<Option<Row>> {
        Ok(self.written.rows.get(&id).cloned())
    }

    fn list_bucket(&mut self, bucket: usize) -> StoreResult<Vec<Row>> {
        let [first_id, last_id] = get_bucket_bounds(bucket).map(RequestId);
        Ok(self.written.rows.range(first_id..=last_id).map(|(_, row)| row.clone()).collect())
    }

    /// Values in memory have no parts.
    fn verify_part_counts(&mut self, _: usize, _: &[Row]) -> StoreResult<()> {
        Ok(())
    }

    fn visit_lookup_entries(
        &mut self,
        bounds: [LookupKey; 2],
        visit: &mut dyn FnMut(LookupKey, RequestId),
    ) -> StoreResult<()> {
        for (&id, row) in &self.written.rows {
            row.lookup_keys.iter().filter(|key| (bounds[0]..=bounds[1]).contains(key)).for_each(|&key| visit(key, id));
        }
        Ok(())
    }

    fn read_body(&mut self, id: RequestId) -> StoreResult<Arc<Body>> {
        Ok(Arc::clone(&self.written.bodies[&id]))
    }

    fn read_tokens(&mut self, id: RequestId) -> StoreResult<Vec<Token>> {
        Ok(self.written.tokens.get(&id).cloned().unwrap_or_default())
    }

    fn read_object_body(&mut self, id: RequestId) -> StoreResult<ObjectBody> {
        Ok(self.written.object_bodies[&id].clone())
    }

    fn write_object_body(&mut self, id: RequestId, body: &ObjectBody) -> StoreResult<u32> {
        assert!(self.written.object_bodies.insert(id, body.clone()).is_none(), "the body of {id} was written twice");
        Ok(1)
    }

    fn write_row(&mut self, row: &Row, _: &[LookupKey]) -> StoreResult<()> {
        self.written.rows.insert(row.summary.id, row.clone());
        Ok(())
    }

    fn remove_row(&mut self, id: RequestId) -> StoreResult<()> {
        self.written.rows.remove(&id);
        Ok(())
    }

    fn write_body(&mut self, id: RequestId, body: &Arc<Body>) -> StoreResult<u32> {
        assert!(self.written.bodies.insert(id, Arc::clone(body)).is_none(), "the body of {id} was written twice");
        Ok(1)
    }

    fn append_tokens(&mut self, id: RequestId, first_index: u32, tokens: &[Token]) -> StoreResult<u32> {
        let stored_tokens = self.written.tokens.entry(id).or_default();
        assert_eq!(stored_tokens.len(), first_index as usize);
        stored_tokens.extend_from_slice(tokens);
        Ok(1)
    }

    fn find_unerased_records(&mut self) -> StoreResult<()> {
        Ok(())
    }

    fn read_index_entry(&mut self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        Ok(self.index_entries.get(key).cloned())
    }

    fn write_index_entry(&mut self, key: &[u8], value: Option<&[u8]>) -> StoreResult<()> {
        match value {
            Some(value) => self.index_entries.insert(key.to_vec(), value.to_vec()),
            None => self.index_entries.remove(key),
        };
        Ok(())
    }

    fn visit_index_entries(
        &mut self,
        [first_key, last_key]: &[IndexKey; 2],
        max_count: usize,
        visit: EntryVisitor,
    ) -> StoreResult<()> {
        let entries = self.index_entries.range::<IndexKey, _>(first_key..).take_while(|&(key, _)| key <= last_key);
        entries.take(max_count).try_for_each(|(key, value)| visit(key, value))
    }

    fn erase_content(&mut self, row: &Row, index_keys: Vec<IndexKey>) -> StoreResult<()> {
        index_keys.iter().for_each(|key| drop(self.index_entries.remove(key)));
        self.written.bodies.remove(&row.summary.id);
        self.written.object_bodies.remove(&row.summary.id);
        self.written.tokens.remove(&row.summary.id);
        Ok(())
    }

    fn commit_transaction(&mut self, metadata: Metadata) -> StoreResult<()> {
        self.written.metadata = metadata;
        if !self.skips_sync {
            self.synced = self.written.clone();
        }
        Ok(())
    }

    /// There is no file, and this size keeps a merge from asking for it.
    fn get_file_byte_count(&mut self) -> StoreResult<u64> {
        Ok(u64::MAX)
    }

    fn find_scarce_space(&mut self) -> StoreResult<Option<u64>> {
        Ok(self.scarce_byte_count)
    }

    fn is_nearly_full(&mut self) -> StoreResult<bool> {
        Ok(self.is_nearly_full)
    }
}
