//! A store's index in memory.

use std::collections::{BTreeMap, BTreeSet};

#[cfg(test)]
use serde::Serialize;

use super::lookup::LookupDigests;
use super::markers::MarkerIndex;
use super::row::{ExpiryTimes, Row};
use super::{get_bucket, hash_id, hash_summary};
use crate::api::RequestId;
use crate::record::Phase;
use crate::usage::UsageTotals;

/// What the rows imply, kept in memory. A database's keys and indexes have no checksums, so a query is believed to be
/// complete only if its result matches these digests.
#[cfg_attr(test, derive(Clone, Serialize))]
pub(super) struct RowIndex {
    /// By bucket, the XOR of the hashes of its summaries.
    pub(super) digests: Vec<u128>,
    pub(super) lookup_digests: LookupDigests,
    pub(super) running_ids: BTreeSet<RequestId>,
    /// See `Row::is_unfinished`.
    pub(super) unfinished_ids: BTreeSet<RequestId>,
    /// See `Row::has_unconfirmed_expiry`.
    pub(super) unconfirmed_expiry_ids: BTreeSet<RequestId>,
    /// The XOR of `hash_id` of all rows with `State::is_deletion`.
    pub(super) deletion_checksum: u64,
    pub(super) markers: MarkerIndex,
    pub(super) usage_totals: UsageTotals,
    /// By bucket.
    pub(super) earliest_times: BTreeMap<usize, ExpiryTimes>,
}

impl RowIndex {
    fn toggle_deletion(&mut self, row: &Row) {
        if row.summary.state.is_deletion() {
            self.deletion_checksum ^= hash_id(row.summary.id);
        }
    }

    pub(super) fn add_row(&mut self, row: &Row) {
        let (id, bucket) = (row.summary.id, get_bucket(row.summary.id));
        self.digests[bucket] ^= hash_summary(&row.summary);
        self.lookup_digests.toggle_row(row);
        self.toggle_deletion(row);
        row.get_usage().into_iter().for_each(|usage| self.usage_totals.update_total(usage, u64::wrapping_add));
        if row.summary.state.is_running() {
            self.running_ids.insert(id);
        }
        if row.is_unfinished() {
            self.unfinished_ids.insert(id);
        }
        if row.has_unconfirmed_expiry() {
            self.unconfirmed_expiry_ids.insert(id);
        }
        if let Phase::Marker(marker) = &row.summary.state.phase {
            self.markers.add_marker(id, row.summary.state.version, marker);
        }
        if let Some(times) = row.get_expiry_times() {
            let earliest = self.earliest_times.entry(bucket).or_insert(times);
            *earliest = times.compute_minimum(*earliest);
        }
    }

    pub(super) fn remove_row(&mut self, row: &Row) {
        self.digests[get_bucket(row.summary.id)] ^= hash_summary(&row.summary);
        self.lookup_digests.toggle_row(row);
        self.toggle_deletion(row);
        self.running_ids.remove(&row.summary.id);
        self.unfinished_ids.remove(&row.summary.id);
        self.unconfirmed_expiry_ids.remove(&row.summary.id);
        self.markers.deletion_ids.remove(&row.summary.id);
        row.get_usage().into_iter().for_each(|usage| self.usage_totals.update_total(usage, u64::wrapping_sub));
    }
}
