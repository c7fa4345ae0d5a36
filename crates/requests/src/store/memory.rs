//! A database in memory, for the simulation and the model checker.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;

use super::{Database, Metadata, Row, StoreResult, get_bucket};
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
    /// A planted fault: commits succeed without syncing.
    pub skips_sync: bool,
}

impl MemoryDatabase {
    pub fn from_disk(disk: Disk) -> Self {
        Self { written: disk.clone(), synced: disk, ..Self::default() }
    }

    fn filter_rows(&self, is_match: impl Fn(&Row) -> bool) -> StoreResult<Vec<Row>> {
        Ok(self.written.rows.values().filter(|row| is_match(row)).cloned().collect())
    }
}

impl Database for MemoryDatabase {
    fn read_metadata(&mut self) -> StoreResult<Metadata> {
        Ok(self.written.metadata)
    }

    fn read_row(&mut self, id: RequestId) -> StoreResult<Option<Row>> {
        Ok(self.written.rows.get(&id).cloned())
    }

    fn list_bucket(&mut self, bucket: usize) -> StoreResult<Vec<Row>> {
        self.filter_rows(|row| get_bucket(row.summary.id) == bucket)
    }

    fn list_running(&mut self) -> StoreResult<Vec<Row>> {
        self.filter_rows(|row| row.summary.state.is_running())
    }

    fn list_ended(&mut self, latest_ms: i64, limit: usize) -> StoreResult<Vec<Row>> {
        let rows = self.filter_rows(|row| row.ended_at_ms.is_some_and(|ended_at_ms| ended_at_ms <= latest_ms))?;
        Ok(rows.into_iter().take(limit).collect())
    }

    fn list_key(&mut self, key_hash: &[u8; 32]) -> StoreResult<Vec<RequestId>> {
        let has_key = |body: &Body| body.request.idempotency.as_ref().is_some_and(|key| key.key_hash == *key_hash);
        Ok(self.written.bodies.iter().filter(|(_, body)| has_key(body)).map(|(id, _)| *id).collect())
    }

    fn read_body(&mut self, id: RequestId) -> StoreResult<Arc<Body>> {
        Ok(Arc::clone(&self.written.bodies[&id]))
    }

    fn read_tokens(&mut self, id: RequestId) -> StoreResult<Vec<Token>> {
        Ok(self.written.tokens.get(&id).cloned().unwrap_or_default())
    }

    fn write_row(&mut self, row: &Row) -> StoreResult<()> {
        self.written.rows.insert(row.summary.id, row.clone());
        Ok(())
    }

    fn write_body(&mut self, id: RequestId, body: &Arc<Body>) -> StoreResult<()> {
        assert!(self.written.bodies.insert(id, Arc::clone(body)).is_none(), "the body of {id} was written twice");
        Ok(())
    }

    fn append_tokens(&mut self, id: RequestId, first_index: u32, tokens: &[Token]) -> StoreResult<()> {
        let stored_tokens = self.written.tokens.entry(id).or_default();
        assert_eq!(stored_tokens.len(), first_index as usize);
        stored_tokens.extend_from_slice(tokens);
        Ok(())
    }

    fn erase_content(&mut self, id: RequestId) -> StoreResult<()> {
        self.written.bodies.remove(&id);
        self.written.tokens.remove(&id);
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

    fn is_nearly_full(&mut self) -> StoreResult<bool> {
        Ok(self.is_nearly_full)
    }

    fn remove_unused_files(&mut self) -> StoreResult<()> {
        Ok(())
    }
}
