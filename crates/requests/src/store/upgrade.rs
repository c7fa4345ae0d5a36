//! Upgrades a store of formats 3 to 6 in place. Each step is idempotent, so the next start completes an interrupted upgrade.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use super::files::is_out_of_space;
use super::lookup::list_lookup_keys;
use super::sqlite::{STORE_FORMAT_VERSION, SqliteDatabase};
use super::{BUCKET_COUNT, Database, Row, Store, StoreError, StoreResult};
use crate::api::NewRequest;
use crate::record::Body;

/// Each row may be in another page, so this bounds the write-ahead log.
const COMMIT_ROW_COUNT: usize = 256;

/// What the index takes for a request with a few labels.
const INDEX_BYTE_COUNT_PER_REQUEST: u64 = 400;

/// Version 0.5.0 looked for expired requests at least this often.
const FORMAT_3_EXPIRY_INTERVAL: Duration = Duration::from_secs(60);

impl Row {
    /// Format 3 expressed a request's own retention by an initial age of the setting `retention` minus that value.
    ///
    /// It did not save the setting, which may have been higher. The result is therefore at most the time since the
    /// submission, and 0 if the request would already have expired with this setting.
    pub(super) fn compute_true_age_ms(&self, request: &NewRequest, clock_ms: i64, retention: Duration) -> u64 {
        let saved_age_ms = self.get_age_ms(clock_ms);
        let (None, Some(own_retention_s)) = (self.max_retention_s, request.max_retention_s) else {
            return saved_age_ms;
        };
        let saved_age = Duration::from_millis(saved_age_ms);
        if saved_age > retention.saturating_add(FORMAT_3_EXPIRY_INTERVAL) {
            return 0;
        }
        let initial_age = retention.saturating_sub(Duration::from_secs(own_retention_s.into()));
        let submitted_at = Duration::from_secs(request.metadata.created_unix_s);
        let max_age = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(submitted_at);
        saved_age.saturating_sub(initial_age).min(max_age).as_millis() as u64
    }
}

impl Store<SqliteDatabase> {
    /// Returns `body` with its `call_idempotency`, if it is a later choice that lacks the key of its saved choice 0.
    fn add_call_idempotency(&mut self, body: &Body) -> StoreResult<Option<Body>> {
        let NewRequest { idempotency, metadata, .. } = &*body.request;
        let lacks_key = idempotency.is_some() && metadata.call_idempotency.is_none();
        let Some(first_id) = metadata.get_first_choice_id().filter(|_| lacks_key) else { return Ok(None) };
        if self.read_row(first_id)?.is_none_or(|row| row.summary.state.is_erased()) {
            return Ok(None);
        }
        let (first_request, mut request) =
            (&self.database.read_body(first_id)?.request, NewRequest::clone(&body.request));
        // A client of version 0.5.0 could set the label to any ID.
        request.metadata.call_idempotency =
            first_request.idempotency.clone().filter(|_| first_request.owner == request.owner);
        Ok(request.metadata.call_idempotency.is_some().then(|| Body { request: Arc::new(request), ..*body }))
    }

    /// Verifies the whole store, and upgrades it or builds its index if necessary.
    pub(super) fn open_verified(mut database: SqliteDatabase) -> StoreResult<Self> {
        let from = database.get_format_version()?;
        if from < STORE_FORMAT_VERSION {
            tracing::info!(from, to = STORE_FORMAT_VERSION, "upgrading the format of the request store");
        }
        database.verify_content()?;
        database.start_saving_checksums()?;
        let mut store = Self::verify_rows(database)?;
        store.metadata.needs_wal = true;
        if from < STORE_FORMAT_VERSION {
            store.upgrade_format(from)?;
        } else if store.metadata.has_index() {
            return store.database.load_unerased_records().map(|()| store);
        }
        store.build_index()?;
        // An empty store needs no write to open.
        store.is_dirty = store.metadata.id_checksum != 0;
        store.commit_commands().map(|()| store)
    }

    /// Each field that later formats add has a default, so no row of formats 4 to 6 is rewritten.
    fn upgrade_format(&mut self, saved_version: u32) -> StoreResult<()> {
        // The previous release still opens the store after this error.
        let byte_count = (INDEX_BYTE_COUNT_PER_REQUEST * self.index.ended_count)
            .saturating_sub(self.database.get_reusable_byte_count()?);
        if byte_count > 0
            && self.database.files.probe_allocation(byte_count).is_err_and(|error| is_out_of_space(&error))
        {
            return Err(StoreError::UpgradeNeedsSpace { byte_count });
        }
        self.metadata.index_version = 0;
        if saved_version == 3 {
            self.database.create_backup_tables()?;
            self.upgrade_format_3()?;
            self.commit_commands()?;
        }
        self.database.save_format_version()
    }

    /// Adds the fields of format 4 to each row and body, and escapes each value that contains a marker.
    fn upgrade_format_3(&mut self) -> StoreResult<()> {
        let mut changed_row_count = 0usize;
        for bucket in 0..BUCKET_COUNT {
            for previous in self.list_bucket(bucket)?.into_iter().filter(|row| !row.summary.state.is_erased()) {
                let (id, mut row) = (previous.summary.id, previous.clone());
                let body = self.database.read_body(id)?;
                row.copy_request_fields(&body.request);
                let clock_ms = self.metadata.clock_ms;
                let age_ms = previous.compute_true_age_ms(&body.request, clock_ms, self.database.files.retention);
                row.ended_at_ms = row.ended_at_ms.and(Some(clock_ms.saturating_sub_unsigned(age_ms)));
                let new_body = self.add_call_idempotency(&body)?;
                for key in new_body.iter().flat_map(list_lookup_keys).filter(|key| !previous.lookup_keys.contains(key))
                {
                    row.lookup_keys.push(key);
                }
                let new_part_count = self.database.rewrite_values(id, new_body.as_ref())?;
                row.part_count = new_part_count.unwrap_or(row.part_count);
                if row == previous && new_part_count.is_none() {
                    continue;
                }
                self.save_row(Some(&previous), &row)?;
                changed_row_count += 1;
                if new_part_count.is_some() || changed_row_count.is_multiple_of(COMMIT_ROW_COUNT) {
                    self.commit_commands()?;
                }
            }
        }
        self.save_upgrade_marker()
    }
}
