//! A database in memory, for the simulation and the model checker.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;

use super::lookup::LookupKey;
use super::{Database, Metadata, Row, StoreResult, get_bucket_bounds};
use crate::api::{RequestId, Token};
use crate::record::Body;

#[derive(Clone, Default, Serialize)]
pub(crate) struct Disk {
    pub metadata: Metadata,
    pub rows: BTreeMap<RequestId, Row>,
    pub bodies: BTreeMap<RequestId, Arc<Body>>,
    pub tokens: BTreeMap<RequestId, Vec<Token>>,
}

#[derive(Clone, Default, Serialize)]
pub(crate) struct MemoryDatabase {
    written: Disk,
    /// What survives a crash.
    pub synced: Disk,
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

    fn erase_content(&mut self, row: &Row) -> StoreResult<()> {
        self.written.bodies.remove(&row.summary.id);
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
