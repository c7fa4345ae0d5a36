//! Buffers the changes of the index in memory. A commit appends them to the table `index_log`, and only a later one moves
//! many to the table `indexes`. Each submission would otherwise write several more pages. See journal/store-format-7.md.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::params;

use super::{INDEX_FORMAT_VERSION, SqliteDatabase};
use crate::record::encode_value;
use crate::store::index::create_entry_error;
use crate::store::index::keys::{IndexKey, KeyKind};
use crate::store::verification::{get_blob, hash_index_entry, hash_log_row, visit_rows};
use crate::store::{EntryVisitor, StoreResult};

/// Each term may be in another page, so this bounds the write-ahead log. Keys of the other kinds share few pages.
const MAX_TERM_COUNT: usize = 1024;

/// A start reads the whole log.
const MAX_LOG_BYTE_COUNT: usize = 512 << 10;

/// A transaction with this many changes gains nothing from the log.
const MAX_UNLOGGED_COUNT: usize = 1024;

/// `None` removes the entry.
type Change = (IndexKey, Option<Vec<u8>>);

#[derive(Default)]
pub(super) struct IndexLog {
    /// What the table `indexes` lacks.
    changes: BTreeMap<IndexKey, Option<Vec<u8>>>,
    /// Those of `changes` that the open transaction has made.
    unlogged_keys: BTreeSet<IndexKey>,
    /// Of `changes`.
    term_count: usize,
    /// Of the table `index_log`.
    byte_count: usize,
    /// Its part of `Metadata::index_checksum`.
    checksum: u64,
}

impl IndexLog {
    fn add_change(&mut self, (key, value): Change) {
        let is_term = key.first() == Some(&(KeyKind::Term as u8));
        self.term_count += usize::from(self.changes.insert(key, value).is_none() && is_term);
    }

    /// Returns the hash of the row.
    fn count_row(&mut self, data: &[u8]) -> u64 {
        let hash = hash_log_row(self.byte_count, data);
        (self.byte_count, self.checksum) = (self.byte_count + data.len(), self.checksum ^ hash);
        hash
    }
}

impl SqliteDatabase {
    pub(super) fn load_index_log(&mut self) -> StoreResult<()> {
        if self.get_format_version()? < INDEX_FORMAT_VERSION {
            return Ok(());
        }
        visit_rows(&self.connection, "SELECT data FROM index_log ORDER BY rowid", [], &self.progress_count, |row| {
            let data = get_blob(row, 0)?;
            let changes: Vec<Change> = postcard::from_bytes_exact(data).map_err(|_| create_entry_error())?;
            changes.into_iter().for_each(|change| self.index_log.add_change(change));
            self.index_log.count_row(data);
            Ok(())
        })
    }

    fn read_table_entry(&self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        let mut value = None;
        visit_rows(&self.connection, "SELECT value FROM indexes WHERE key = ?", [key], &self.progress_count, |row| {
            get_blob(row, 0).map(|bytes| value = Some(bytes.to_vec()))
        })?;
        Ok(value)
    }

    pub(super) fn read_buffered_entry(&self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.index_log.changes.get(key).map_or_else(|| self.read_table_entry(key), |value| Ok(value.clone()))
    }

    pub(super) fn write_buffered_entry(&mut self, key: &[u8], value: Option<&[u8]>) -> StoreResult<()> {
        self.index_log.add_change((key.to_vec(), value.map(<[u8]>::to_vec)));
        self.index_log.unlogged_keys.insert(key.to_vec());
        if self.index_log.unlogged_keys.len() >= MAX_UNLOGGED_COUNT { self.apply_index_changes() } else { Ok(()) }
    }

    pub(super) fn visit_buffered_entries(
        &self,
        [first_key, last_key]: &[IndexKey; 2],
        max_count: usize,
        visit: EntryVisitor,
    ) -> StoreResult<()> {
        let changes = self.index_log.changes.range::<IndexKey, _>(first_key..).take_while(|&(key, _)| key <= last_key);
        // The result ends at the latest with this many buffered entries, and each removal before them may hide a row.
        let (mut added_count, mut removed_count) = (0, 0);
        for (_, value) in changes.clone() {
            *if value.is_some() { &mut added_count } else { &mut removed_count } += 1;
            if added_count >= max_count {
                break;
            }
        }
        let (mut changes, mut remaining_count) = (changes.peekable(), max_count);
        let mut emit_entry = |key: &[u8], value: Option<&[u8]>| match value {
            Some(value) if remaining_count > 0 => {
                remaining_count -= 1;
                visit(key, value)
            }
            _ => Ok(()),
        };
        // The unary plus keeps SQLite from preparing the statement again for each limit.
        let statement = "SELECT key, value FROM indexes WHERE key BETWEEN ? AND ? ORDER BY key LIMIT +?";
        let limit = i64::try_from(max_count.saturating_add(removed_count)).unwrap_or(i64::MAX);
        visit_rows(&self.connection, statement, params![first_key, last_key, limit], &self.progress_count, |row| {
            let (key, mut is_replaced) = (get_blob(row, 0)?, false);
            while let Some((changed_key, value)) = changes.next_if(|(changed_key, _)| changed_key[..] <= *key) {
                is_replaced = changed_key == key;
                emit_entry(changed_key, value.as_deref())?;
            }
            if is_replaced { Ok(()) } else { emit_entry(key, Some(get_blob(row, 1)?)) }
        })?;
        let added_entries = changes.filter_map(|(key, value)| Some((key, value.as_deref()?)));
        added_entries.take(max_count).try_for_each(|(key, value)| emit_entry(key, Some(value)))
    }

    /// Call it before each commit.
    pub(super) fn save_index_changes(&mut self) -> StoreResult<()> {
        let log = &mut self.index_log;
        // The log may have the terms of an erased record.
        if self.has_erased_content || log.term_count >= MAX_TERM_COUNT || log.byte_count >= MAX_LOG_BYTE_COUNT {
            return self.apply_index_changes();
        }
        let keys = std::mem::take(&mut log.unlogged_keys);
        if keys.is_empty() {
            return Ok(());
        }
        let data = encode_value(&Vec::from_iter(keys.iter().map(|key| (key, &log.changes[key]))));
        self.metadata.index_checksum ^= log.count_row(&data);
        self.execute_statement("INSERT INTO index_log VALUES (?)", [data]).map(drop)
    }

    /// Moves all changes to the table `indexes`, and empties the log.
    fn apply_index_changes(&mut self) -> StoreResult<()> {
        let IndexLog { changes, byte_count, checksum, .. } = std::mem::take(&mut self.index_log);
        if byte_count > 0 {
            self.execute_statement("DELETE FROM index_log", [])?;
            self.metadata.index_checksum ^= checksum;
        }
        for (key, value) in changes {
            let previous_value = self.read_table_entry(&key)?;
            match &value {
                _ if value == previous_value => continue,
                Some(value) => self.execute_statement("INSERT OR REPLACE INTO indexes VALUES (?, ?)", [&key, value])?,
                None => self.execute_statement("DELETE FROM indexes WHERE key = ?", [&key])?,
            };
            for value in previous_value.iter().chain(&value) {
                self.metadata.index_checksum ^= hash_index_entry(&key, value);
            }
        }
        Ok(())
    }
}
