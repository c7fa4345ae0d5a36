//! Finds the requests whose retention has ended, confirms local expiries, and finds the expired ones that a deletion selects.

use std::collections::BTreeMap;

use super::index::create_entry_error;
use super::index::keys::{KeyKind, encode_time};
use super::lookup::LookupKey;
use super::{BUCKET_COUNT, Database, EXPIRY_BATCH_SIZE, ExpiryStep, Row, Store, StoreReply, StoreResult};
use crate::api::RequestId;
use crate::listing::RequestFilter;
use crate::record::{Phase, Provenance, State, Summary, Update};
use crate::run_ids::has_foreign_run;
use crate::tombstone::Erasure;

/// A scan for tombstones stops after the bucket in which it reaches this many rows, so that no write waits long.
const SCANNED_ROW_LIMIT: usize = 2048;

/// Each row may be in another page, so this bounds the write-ahead log.
const CONFIRMATION_BATCH_SIZE: usize = 2048;

impl<D: Database> Store<D> {
    /// Returns up to `EXPIRY_BATCH_SIZE` requests whose age has reached `retention_ms` or their own retention.
    pub(super) fn list_expired(&mut self, retention_ms: u64) -> StoreResult<Vec<Row>> {
        let clock_ms = self.metadata.clock_ms;
        let [_, last_key] = KeyKind::Deadline.create_bounds(&[&encode_time(clock_ms)]);
        let mut entries =
            self.database.list_index_entries(&[KeyKind::Deadline.create_key(&[]), last_key], EXPIRY_BATCH_SIZE)?;
        // The requests with one `min_retention_s` expire in the order of their ends.
        let mut bounds = KeyKind::Ended.create_bounds(&[]);
        while entries.len() < EXPIRY_BATCH_SIZE
            && let Some((first_key, _)) = self.database.list_index_entries(&bounds, 1)?.pop()
        {
            let min_retention: [u8; 4] = *first_key[1..].first_chunk().ok_or_else(create_entry_error)?;
            let age_ms = retention_ms.max(1000 * u64::from(u32::from_be_bytes(min_retention)));
            if let Some(ended_at_ms) = clock_ms.checked_sub_unsigned(age_ms) {
                let [_, last_key] = KeyKind::Ended.create_bounds(&[&min_retention, &encode_time(ended_at_ms)]);
                entries.extend(
                    self.database.list_index_entries(&[first_key, last_key], EXPIRY_BATCH_SIZE - entries.len())?,
                );
            }
            [_, bounds[0]] = KeyKind::Ended.create_bounds(&[&min_retention]);
        }
        let mut rows = BTreeMap::new();
        for (key, _) in entries {
            let row = self.read_indexed_row(&key)?;
            rows.extend((!row.is_retained(clock_ms, retention_ms)).then_some((row.summary.id, row)));
        }
        Ok(rows.into_values().collect())
    }

    /// Returns `None` before the store's first merge. Store format 4 counted no runs, so its tombstone could erase a later run.
    pub(super) fn get_local_retention_ms(&self, own_retention_ms: u64) -> Option<u64> {
        self.metadata.is_merged.then(|| own_retention_ms.max(self.index.markers.retentions.get_longest_ms()))
    }

    /// Returns the tombstones that it has written.
    pub(super) fn expire_requests_locally(&mut self, own_retention_ms: u64) -> StoreResult<Vec<Update>> {
        let Some(retention_ms) = self.get_local_retention_ms(own_retention_ms) else { return Ok(Vec::new()) };
        let mut tombstones = Vec::new();
        for row in self.list_expired(retention_ms)? {
            let tombstone = self.create_tombstone(row.summary, Erasure::LocalExpiry)?;
            self.apply_update(&tombstone)?;
            tombstones.push(tombstone);
        }
        Ok(tombstones)
    }

    pub(super) fn create_tombstone(&mut self, summary: Summary, erasure: Erasure) -> StoreResult<Update> {
        let Summary { id, mut state, token_count } = summary;
        state.convert_to_tombstone(erasure, &*self.database.read_body(id)?, token_count);
        Ok(Update::from_erasure(id, state))
    }

    /// Executes `StoreCommand::ConfirmExpiries`.
    pub(super) fn confirm_expiries(&mut self, step: ExpiryStep, first_id: RequestId) -> StoreResult<StoreReply> {
        let mut ids = self.index.unconfirmed_expiry_ids.range(first_id..).copied();
        let (batch_ids, next_id) = (Vec::from_iter(ids.by_ref().take(CONFIRMATION_BATCH_SIZE)), ids.next());
        let mut tombstones = Vec::new();
        for id in batch_ids {
            let row = self.read_indexed_row(&id.0)?;
            match step {
                ExpiryStep::Review {
                    epoch_counter,
                    served_epoch_counter,
                    retention_ms,
                    saved_retention_ms,
                    may_lack_writes,
                } => {
                    let pending_counter = row.summary.state.pending_expiry.map(|pending| pending.epoch_counter);
                    let is_due = !row.is_retained(self.metadata.clock_ms, retention_ms);
                    if is_due && !may_lack_writes || pending_counter >= Some(served_epoch_counter) {
                        self.erase_locally(row.summary, Some(epoch_counter))?;
                        continue;
                    }
                    let mut new_row = row.clone();
                    if pending_counter.is_some() {
                        new_row.summary.state.withdraw_expiry();
                        self.save_row(Some(&row), &new_row)?;
                    }
                    let state = &row.summary.state;
                    let is_due_by_markers = !row.is_retained(self.metadata.clock_ms, saved_retention_ms);
                    if (is_due || state.is_run_unproven && is_due_by_markers)
                        && state.provenance != Provenance::Imported
                    {
                        let age_ms = row.get_age_ms(self.metadata.clock_ms);
                        tombstones.push(Update { age_ms, ..self.create_local_expiry(new_row.summary)? });
                    }
                }
                ExpiryStep::Erase { .. } if row.summary.state.is_run_unproven && !row.summary.state.is_erased() => {
                    self.interrupt_restored_request(row.summary)?
                }
                ExpiryStep::Erase { epoch_counter } => self.erase_locally(row.summary, epoch_counter)?,
                ExpiryStep::Confirm => {
                    let mut state = row.summary.state;
                    state.confirm_expiry();
                    self.apply_update(&Update::from_state(id, state))?;
                }
            }
        }
        Ok(StoreReply::ExpiryBatch { next_id, tombstones })
    }

    /// Executes `StoreCommand::ExpireStaleCopies`.
    pub(super) fn expire_stale_copies(&mut self, tombstones: &[Update], retention_ms: u64) -> StoreResult<()> {
        let clock_ms = self.metadata.clock_ms;
        for tombstone in tombstones {
            let Some(mut row) = self.database.read_row(tombstone.id)?.filter(|row| !row.summary.state.is_erased())
            else {
                continue;
            };
            row.ended_at_ms = Some(clock_ms.saturating_sub_unsigned(tombstone.age_ms));
            let Summary { state, token_count, .. } = &row.summary;
            let is_due = state.run_count == tombstone.state.run_count
                && !has_foreign_run(&tombstone.state.run_ids, &state.run_ids)
                && !row.is_retained(clock_ms, retention_ms);
            let is_stale =
                state.run_count < tombstone.state.run_count || *token_count < tombstone.state.erased_token_count;
            if is_due && state.version > tombstone.state.version && !state.is_running() {
                // A run stops once, so its later writes have the same age.
                let own_tombstone = self.create_tombstone(row.summary, Erasure::LocalExpiry)?;
                self.apply_update(&Update { age_ms: tombstone.age_ms, ..own_tombstone })?;
            } else if is_stale || is_due && state.version <= tombstone.state.version {
                self.apply_update(tombstone)?;
            }
        }
        Ok(())
    }

    /// Takes a record that lacks a part of its expired output. Its content may be all that a newer disk has acknowledged,
    /// so it stays, and a resume generates the rest again.
    fn interrupt_restored_request(&mut self, Summary { id, mut state, token_count }: Summary) -> StoreResult<()> {
        state.phase = Phase::Interrupted { last_delivered_index: i64::from(token_count) - 1 };
        state.increment_version(0);
        self.apply_update(&Update { keeps_age: true, ..Update::from_state(id, state) })
    }

    fn create_local_expiry(&mut self, summary: Summary) -> StoreResult<Update> {
        match summary.state.is_erased() {
            true => Ok(Update::from_erasure(summary.id, summary.state)),
            false => self.create_tombstone(summary, Erasure::LocalExpiry),
        }
    }

    /// Makes the record a local expiry, and proposes that if there is an `epoch_counter`.
    fn erase_locally(&mut self, summary: Summary, epoch_counter: Option<u64>) -> StoreResult<()> {
        let mut update = self.create_local_expiry(summary)?;
        epoch_counter.into_iter().for_each(|counter| update.state.propose_expiry(counter));
        self.apply_update(&update)
    }

    pub(super) fn prepare_tombstone_deletion(
        &mut self,
        filter: &RequestFilter,
        first_bucket: usize,
    ) -> StoreResult<StoreReply> {
        let (mut rows, mut next_bucket) = (Vec::new(), if filter.ids.is_empty() { first_bucket } else { BUCKET_COUNT });
        for &id in &filter.ids {
            for choice_id in self.find_requests(LookupKey::from_first_choice(id))?.into_iter().chain([id]) {
                rows.extend(self.read_row(choice_id)?);
            }
        }
        let create_deletion = |Row { summary: Summary { id, state, .. }, .. }| {
            let listing = state.is_revivable().then(|| state.create_tombstone_listing(id))??;
            filter.matches_tombstone(&listing).then(|| Update::from_state(id, State { is_deleted: true, ..state }))
        };
        let (mut updates, mut row_count) = (Vec::from_iter(rows.into_iter().filter_map(create_deletion)), 0);
        while next_bucket < BUCKET_COUNT && row_count < SCANNED_ROW_LIMIT {
            let rows = self.list_bucket(next_bucket)?;
            (next_bucket, row_count) = (next_bucket + 1, row_count + rows.len());
            updates.extend(rows.into_iter().filter_map(create_deletion));
        }
        Ok(StoreReply::Tombstones { updates, next_bucket })
    }
}
