//! Removes the content of tombstones, and the index entries that it implied, in transactions that fit in the disk reserve.

use rusqlite::params;

use super::{DELETE_PARTS, SqliteDatabase};
use crate::api::RequestId;
use crate::record::encode_value;
use crate::store::files::StoreFiles;
use crate::store::frame::{BODY_INDEX, Frame, get_key_bounds};
use crate::store::index::create_entry_error;
use crate::store::index::keys::{IndexKey, KeyKind, parse_id};
use crate::store::stored::decode_row;
use crate::store::{Database, StoreResult};

/// `secure_delete` writes each erased page to the WAL. On a nearly full disk, one transaction erases at most this many
/// parts and index entries, whose pages and their neighbours fit in the disk reserve.
const MAX_ERASED_COUNT: usize = 256;

/// The same on other disks, where the WAL then stays within the space that it has allocated in advance.
const MAX_ERASED_COUNT_WITH_SPACE: usize = 1024;

/// A record that has a tombstone, and may still have parts.
pub(super) struct UnerasedRecord {
    pub id: RequestId,
    pub index_keys: Vec<IndexKey>,
    /// It has an entry of `KeyKind::Unerased`.
    pub is_saved: bool,
}

fn create_unerased_key(id: RequestId) -> IndexKey {
    KeyKind::Unerased.create_key(&[&id.0])
}

impl SqliteDatabase {
    /// Reads the erasures that a crash or an error interrupted, for `finish_erasure`.
    pub fn load_unerased_records(&mut self) -> StoreResult<()> {
        for (key, value) in self.list_index_entries(&KeyKind::Unerased.create_bounds(&[]), usize::MAX)? {
            let (id, index_keys) =
                parse_id(&key).zip(postcard::from_bytes_exact(&value).ok()).ok_or_else(create_entry_error)?;
            self.unerased_records.push(UnerasedRecord { id, index_keys, is_saved: true });
        }
        Ok(())
    }

    /// `load_unerased_records` for a store whose index is empty. It reads the keys of all parts.
    pub(super) fn scan_unerased_records(&mut self) -> StoreResult<()> {
        let statement = "SELECT key, data FROM requests WHERE key IN (SELECT substr(key, 1, 16) FROM chunks)";
        let get_erased_id =
            |frame: Frame| Ok((!decode_row(frame)?.summary.state.has_content()).then(|| frame.get_id()));
        let ids = self.query_frames(statement, [], get_erased_id)?.into_iter().flatten();
        self.unerased_records = ids.map(|id| UnerasedRecord { id, index_keys: Vec::new(), is_saved: false }).collect();
        Ok(())
    }

    /// Removes the index entries of `record`, and returns their number.
    fn remove_index_keys(&mut self, record: &mut UnerasedRecord) -> StoreResult<usize> {
        let keys = std::mem::take(&mut record.index_keys);
        self.has_erased_content = true;
        keys.iter().try_for_each(|key| self.write_index_entry(key, None)).map(|()| keys.len())
    }

    fn forget_record(&mut self, record: &UnerasedRecord) -> StoreResult<()> {
        if record.is_saved { self.write_index_entry(&create_unerased_key(record.id), None) } else { Ok(()) }
    }

    /// Completes any pending erasure of `id` in the open transaction.
    pub(super) fn erase_record_now(&mut self, id: RequestId) -> StoreResult<()> {
        let Some(index) = self.unerased_records.iter().position(|record| record.id == id) else { return Ok(()) };
        let mut record = self.unerased_records.swap_remove(index);
        self.remove_index_keys(&mut record)?;
        self.execute_statement(DELETE_PARTS, get_key_bounds(id, [0, BODY_INDEX]))?;
        self.forget_record(&record)
    }

    /// Also saves the erasures that then remain.
    pub(super) fn erase_next_parts(&mut self) -> StoreResult<()> {
        if self.unerased_records.is_empty() {
            return Ok(());
        }
        let statement =
            "DELETE FROM chunks WHERE rowid IN (SELECT rowid FROM chunks WHERE key BETWEEN ? AND ? LIMIT ?)";
        let mut remaining_count = if self.keeps_wal_space() { MAX_ERASED_COUNT } else { MAX_ERASED_COUNT_WITH_SPACE };
        while remaining_count > 0
            && let Some(mut record) = self.unerased_records.pop()
        {
            remaining_count = remaining_count.saturating_sub(self.remove_index_keys(&mut record)?);
            let [first_key, last_key] = get_key_bounds(record.id, [0, BODY_INDEX]);
            remaining_count -=
                self.execute_statement(statement, params![first_key, last_key, remaining_count as i64])?;
            if remaining_count > 0 { self.forget_record(&record)? } else { self.unerased_records.push(record) }
        }
        let mut records = std::mem::take(&mut self.unerased_records);
        for record in records.iter_mut().filter(|record| !record.is_saved) {
            self.write_index_entry(&create_unerased_key(record.id), Some(&encode_value(&record.index_keys)))?;
            record.is_saved = true;
        }
        self.unerased_records = records;
        Ok(())
    }

    /// Removes the content of every committed tombstone from both files. No deletion may be confirmed before this has
    /// succeeded, even one that changed no row. No transaction may be open.
    pub fn finish_erasure(&mut self) -> StoreResult<()> {
        while !self.unerased_records.is_empty() {
            self.truncate_wal()?;
            self.commit_transaction(self.metadata)?;
        }
        if self.has_wal && self.has_erased_content {
            // SQLite does not sync the truncation.
            self.truncate_wal()?;
            StoreFiles::sync_wal(&self.path)?;
            self.has_erased_content = false;
        }
        Ok(())
    }
}
