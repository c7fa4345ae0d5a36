//! Adds a store's records to the image that is about to replace it.

use std::collections::HashMap;

use super::sqlite::SqliteDatabase;
use super::{BUCKET_COUNT, Database, Store, StoreCommand, StoreResult, read_record};

impl Store<SqliteDatabase> {
    /// Opens `database`, and adds everything that `source` has and it lacks. After an error it must be discarded.
    pub(super) fn open_joined(database: SqliteDatabase, source: &mut Self) -> StoreResult<Self> {
        let source_clock_ms = source.metadata.clock_ms;
        // Of the records whose row is copied, and whose content is not yet.
        let (mut part_counts, mut request_ids) = (HashMap::new(), Vec::new());
        let mut store = Self::open(database)?;
        for bucket in 0..BUCKET_COUNT {
            if [0, store.index.digests[bucket]].contains(&source.index.digests[bucket]) {
                continue;
            }
            let own_rows = store.list_bucket(bucket)?;
            for mut row in source.list_bucket(bucket)? {
                match own_rows.binary_search_by_key(&row.summary.id, |own_row| own_row.summary.id) {
                    Ok(index) if own_rows[index].summary.includes(&row.summary) => {}
                    Ok(_) => store.apply_update(&read_record(&mut source.database, row, true, source_clock_ms)?)?,
                    Err(_) => {
                        part_counts.extend(row.summary.state.has_content().then_some((row.summary.id, row.part_count)));
                        request_ids.extend((!row.summary.state.is_erased()).then_some(row.summary.id));
                        let (age_ms, clock_ms) = (row.get_age_ms(source_clock_ms), store.metadata.clock_ms);
                        row.ended_at_ms = row.can_have_age().then(|| clock_ms.saturating_sub_unsigned(age_ms));
                        store.save_row(None, &row)?;
                    }
                }
            }
        }
        store.database.copy_content(&source.database, part_counts)?;
        for id in request_ids {
            let (body, tokens) = (store.database.read_body(id)?, store.database.read_tokens(id)?);
            store.index_content(id, &body, &tokens)?;
        }
        (store.metadata.is_merged, store.metadata.needs_wal) = (source.metadata.is_merged, false);
        store.execute_command(&StoreCommand::BeginEpoch { counter: source.get_epoch_counter() })?;
        Ok(store)
    }
}
