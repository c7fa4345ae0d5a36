//! Reads every row of a store: to verify it, and to build its index.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::keys::{IndexKey, create_account_key, create_usage_key, list_body_keys, list_row_keys};
use super::{INDEX_VERSION, RowIndex, encode_total};
use crate::store::accounts::{DiskAccount, count_content_bytes};
use crate::store::lookup::{LookupKey, hash_lookup_entry};
use crate::store::{BUCKET_COUNT, Database, Store, StoreError, StoreResult, hash_id};
use crate::usage::UsageCounts;

/// This many keys are sorted in about 80 MB, so that each page of the index is written once for all of them.
const SORTED_KEY_COUNT: usize = 1 << 20;

/// Each entry may be in another page, so this bounds the write-ahead log.
const COMMIT_ENTRY_COUNT: usize = 1024;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// Logs how far a build has come.
struct BuildProgress {
    logged_at: Instant,
    bucket_count: usize,
    entry_count: usize,
}

impl BuildProgress {
    fn log_if_due(&mut self) {
        if self.logged_at.elapsed() >= PROGRESS_INTERVAL {
            self.logged_at = Instant::now();
            let (read_percent, written_entry_count) = (100 * self.bucket_count / BUCKET_COUNT, self.entry_count);
            tracing::info!(read_percent, written_entry_count, "building the index of the request store");
        }
    }
}

impl<D: Database> Store<D> {
    /// Verifies every row, and builds the index if the store has none. The next commit completes that.
    pub fn open(database: D) -> StoreResult<Self> {
        let mut store = Self::verify_rows(database)?;
        if !store.metadata.has_index() {
            store.build_index()?;
        }
        Ok(store)
    }

    /// `open` without the build.
    pub(in crate::store) fn verify_rows(mut database: D) -> StoreResult<Self> {
        let (metadata, mut index) = (database.read_metadata()?, RowIndex::new());
        let (mut id_checksum, mut lookup_checksum) = (0u64, 0);
        for bucket in 0..BUCKET_COUNT {
            let rows = database.list_bucket(bucket)?;
            database.verify_part_counts(bucket, &rows)?;
            for row in &rows {
                index.add_row(row);
                id_checksum = id_checksum.wrapping_add(hash_id(row.summary.id));
                row.lookup_keys.iter().for_each(|&key| lookup_checksum ^= hash_lookup_entry(key, row.summary.id));
            }
        }
        index.changed_buckets.clear();
        let mut store = Self { database, metadata, index, is_dirty: false };
        if id_checksum != metadata.id_checksum {
            return Err(StoreError::Corrupt("the IDs in the table requests do not match their checksum".into()));
        }
        if metadata.row_checksum.is_some_and(|checksum| checksum != store.compute_digest() as u64) {
            return Err(StoreError::Corrupt("the states in the table requests do not match their checksum".into()));
        }
        let bounds = [LookupKey([0; 16]), LookupKey([u8::MAX; 16])];
        store.database.visit_lookup_entries(bounds, &mut |key, id| lookup_checksum ^= hash_lookup_entry(key, id))?;
        if lookup_checksum != 0 {
            return Err(StoreError::Corrupt("the table lookup_keys does not match the rows".into()));
        }
        Ok(store)
    }

    /// Replaces every entry. It changes no record, and the next start repeats it unless a commit has followed its end.
    pub(in crate::store) fn build_index(&mut self) -> StoreResult<()> {
        self.metadata.index_version = 0;
        let mut progress = BuildProgress { logged_at: Instant::now(), bucket_count: 0, entry_count: 0 };
        while let entries = self.database.list_index_entries(&[vec![], vec![u8::MAX]], COMMIT_ENTRY_COUNT)?
            && !entries.is_empty()
        {
            self.write_entries(entries.into_iter().map(|(key, _)| (key, None)), &mut progress)?;
        }
        self.database.find_unerased_records()?;
        let (mut keys, mut usage_totals, mut account_totals) =
            (Vec::new(), BTreeMap::<_, UsageCounts>::new(), BTreeMap::<_, u64>::new());
        for bucket in 0..BUCKET_COUNT {
            if self.index.digests[bucket] != 0 {
                self.index.changed_buckets.insert(bucket);
                for row in self.list_bucket(bucket)? {
                    keys.extend(list_row_keys(&row));
                    if let Some(usage) = row.get_counted_usage() {
                        let total = usage_totals.entry(create_usage_key(&usage.account)).or_default();
                        *total = total.combine_with(usage.counts, u64::wrapping_add);
                    }
                    if !row.summary.state.is_erased() {
                        let id = row.summary.id;
                        let (body, tokens) = (self.database.read_body(id)?, self.database.read_tokens(id)?);
                        keys.extend(list_body_keys(id, &body));
                        for account in DiskAccount::list_accounts(&body.request) {
                            *account_totals.entry(create_account_key(&account)).or_default() +=
                                count_content_bytes(&body.request, &tokens);
                        }
                    }
                }
                progress.bucket_count = bucket + 1;
                progress.log_if_due();
            }
            if keys.len() >= SORTED_KEY_COUNT || bucket + 1 == BUCKET_COUNT {
                keys.sort_unstable();
                self.write_entries(keys.drain(..).map(|key| (key, Some(Vec::new()))), &mut progress)?;
            }
        }
        self.write_entries(usage_totals.into_iter().map(|(key, total)| (key, encode_total(&total))), &mut progress)?;
        self.write_entries(account_totals.into_iter().map(|(key, total)| (key, encode_total(&total))), &mut progress)?;
        self.metadata.index_version = INDEX_VERSION;
        self.save_index_totals()
    }

    fn write_entries(
        &mut self,
        entries: impl Iterator<Item = (IndexKey, Option<Vec<u8>>)>,
        progress: &mut BuildProgress,
    ) -> StoreResult<()> {
        for (key, value) in entries {
            self.database.write_index_entry(&key, value.as_deref())?;
            progress.entry_count += 1;
            if progress.entry_count.is_multiple_of(COMMIT_ENTRY_COUNT) {
                self.is_dirty = true;
                self.commit_commands()?;
                progress.log_if_due();
            }
        }
        Ok(())
    }
}
