//! What the records imply: saved with each commit, so that no start and no call reads all rows.
//!
//! Every entry is derived, and local to its store. Neither a merge nor a salvage reads one, and `build` can create all
//! of them again. See journal/store-format-7.md.

mod build;
pub(super) mod keys;

use std::collections::BTreeSet;

use serde::Serialize;
use serde::de::DeserializeOwned;

use self::keys::{
    IndexKey, KeyKind, create_account_key, create_digest_key, create_usage_key, list_body_keys, list_row_keys,
    parse_id, parse_usage_key,
};
use super::accounts::{DiskAccount, count_content_bytes, count_token_bytes};
use super::markers::MarkerIndex;
use super::row::Row;
use super::{BUCKET_COUNT, Database, Store, StoreError, StoreResult, get_bucket, hash_id, hash_summary};
use crate::api::{RequestId, Token};
use crate::object::state::ObjectStage;
use crate::record::{Body, Phase, encode_value};
use crate::usage::{Usage, UsageCounts, UsageFilter};

/// A store whose `Metadata::index_version` differs builds its index when it is opened.
const INDEX_VERSION: u32 = 2;

/// The part of the index that is also in memory.
#[cfg_attr(test, derive(Clone, Serialize))]
pub(super) struct RowIndex {
    /// By bucket, the XOR of the hashes of its summaries.
    pub(super) digests: Vec<u128>,
    /// The buckets whose digests the next commit saves.
    changed_buckets: BTreeSet<usize>,
    pub(super) running_ids: BTreeSet<RequestId>,
    /// See `Row::is_unfinished`.
    pub(super) unfinished_ids: BTreeSet<RequestId>,
    /// See `Row::has_unconfirmed_expiry`.
    pub(super) unconfirmed_expiry_ids: BTreeSet<RequestId>,
    pub(super) provisional_object_ids: BTreeSet<RequestId>,
    /// The XOR of `hash_id` of all rows with `State::is_deletion`.
    pub(super) deletion_checksum: u64,
    /// Of the rows that can expire.
    pub(super) ended_count: u64,
    pub(super) markers: MarkerIndex,
}

impl Row {
    /// Returns whether a start reads this row, for the sets of `RowIndex`.
    fn is_active(&self) -> bool {
        let state = &self.summary.state;
        state.is_running()
            || self.is_unfinished()
            || self.has_unconfirmed_expiry()
            || self.is_provisional_object()
            || matches!(state.phase, Phase::Marker(_))
    }

    fn is_provisional_object(&self) -> bool {
        self.summary.state.get_object().is_some_and(|object| object.stage == ObjectStage::Provisional)
    }

    fn can_expire(&self) -> bool {
        self.get_expiry_times().is_some() || self.get_object_deadline().is_some()
    }

    /// A request without a creation time is not counted.
    fn get_counted_usage(&self) -> Option<Usage> {
        self.get_usage().filter(|usage| usage.account.day != 0)
    }
}

impl RowIndex {
    fn new() -> Self {
        Self {
            digests: vec![0; BUCKET_COUNT],
            changed_buckets: BTreeSet::new(),
            running_ids: BTreeSet::new(),
            unfinished_ids: BTreeSet::new(),
            unconfirmed_expiry_ids: BTreeSet::new(),
            provisional_object_ids: BTreeSet::new(),
            deletion_checksum: 0,
            ended_count: 0,
            markers: MarkerIndex::default(),
        }
    }

    fn toggle_checksums(&mut self, row: &Row) {
        let bucket = get_bucket(row.summary.id);
        self.digests[bucket] ^= hash_summary(&row.summary);
        self.changed_buckets.insert(bucket);
        if row.summary.state.is_deletion() {
            self.deletion_checksum ^= hash_id(row.summary.id);
        }
    }

    fn add_row(&mut self, row: &Row) {
        self.toggle_checksums(row);
        self.ended_count += u64::from(row.can_expire());
        self.add_to_sets(row);
    }

    fn add_to_sets(&mut self, row: &Row) {
        let id = row.summary.id;
        self.running_ids.extend(row.summary.state.is_running().then_some(id));
        self.unfinished_ids.extend(row.is_unfinished().then_some(id));
        self.unconfirmed_expiry_ids.extend(row.has_unconfirmed_expiry().then_some(id));
        self.provisional_object_ids.extend(row.is_provisional_object().then_some(id));
        if let Phase::Marker(marker) = &row.summary.state.phase {
            self.markers.add_marker(id, row.summary.state.version, marker);
        }
    }

    fn remove_row(&mut self, row: &Row) {
        self.toggle_checksums(row);
        self.ended_count -= u64::from(row.can_expire());
        self.running_ids.remove(&row.summary.id);
        self.unfinished_ids.remove(&row.summary.id);
        self.unconfirmed_expiry_ids.remove(&row.summary.id);
        self.provisional_object_ids.remove(&row.summary.id);
        self.markers.deletion_ids.remove(&row.summary.id);
    }
}

pub(super) fn create_entry_error() -> StoreError {
    StoreError::Corrupt("an entry of the table indexes is malformed, or names a missing row".into())
}

fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> StoreResult<T> {
    postcard::from_bytes_exact(bytes).map_err(|_| create_entry_error())
}

/// An absent entry stands for the default.
fn encode_total<T: Default + PartialEq + Serialize>(total: &T) -> Option<Vec<u8>> {
    (*total != T::default()).then(|| encode_value(total))
}

impl super::Metadata {
    /// Without `row_checksum`, nothing ties the index to the rows.
    pub(super) fn has_index(&self) -> bool {
        self.index_version == INDEX_VERSION && self.row_checksum.is_some()
    }
}

impl<D: Database> Store<D> {
    /// Opens a store with `Metadata::has_index` without reading its other rows. The database must verify each page.
    pub(super) fn open_indexed(mut database: D) -> StoreResult<Self> {
        let metadata = database.read_metadata()?;
        let index = RowIndex {
            deletion_checksum: metadata.deletion_checksum,
            ended_count: metadata.ended_count,
            ..RowIndex::new()
        };
        let mut store = Self { database, metadata, index, is_dirty: false };
        for (key, value) in store.database.list_index_entries(&KeyKind::Bucket.create_bounds(&[]), usize::MAX)? {
            if let [_, first_byte, second_byte] = key[..] {
                let first_id = u128::from(u16::from_be_bytes([first_byte, second_byte])) << 112;
                store.index.digests[get_bucket(RequestId(first_id.to_be_bytes()))] = decode_value(&value)?;
            } else {
                let row = store.read_indexed_row(&key)?;
                store.index.add_to_sets(&row);
            }
        }
        if metadata.row_checksum != Some(store.compute_digest() as u64) {
            return Err(StoreError::Corrupt("the digests in the table indexes do not match their checksum".into()));
        }
        Ok(store)
    }

    /// `key` ends with the row's ID.
    pub(super) fn read_indexed_row(&mut self, key: &[u8]) -> StoreResult<Row> {
        self.database.read_row(parse_id(key).ok_or_else(create_entry_error)?)?.ok_or_else(create_entry_error)
    }

    /// Before `build_index`, only the upgrade of an earlier format writes rows.
    fn maintains_index(&self) -> bool {
        self.metadata.index_version == INDEX_VERSION
    }

    /// Call it whenever a record's row changes from `previous` to `row`.
    pub(super) fn index_row(&mut self, previous: Option<&Row>, row: Option<&Row>) -> StoreResult<()> {
        previous.into_iter().for_each(|previous| self.index.remove_row(previous));
        row.into_iter().for_each(|row| self.index.add_row(row));
        if !self.maintains_index() {
            return Ok(());
        }
        let [previous_keys, keys] = [previous, row].map(|row| row.map(list_row_keys).unwrap_or_default());
        for key in previous_keys.iter().filter(|key| !keys.contains(key)) {
            self.database.write_index_entry(key, None)?;
        }
        for key in keys.iter().filter(|key| !previous_keys.contains(key)) {
            self.database.write_index_entry(key, Some(&[]))?;
        }
        let [previous_usage, usage] = [previous, row].map(|row| row?.get_counted_usage());
        if previous_usage != usage {
            previous_usage.into_iter().try_for_each(|usage| self.update_usage(usage, u64::wrapping_sub))?;
            usage.into_iter().try_for_each(|usage| self.update_usage(usage, u64::wrapping_add))?;
        }
        Ok(())
    }

    /// Call it when a request gets its body, with the tokens that it already has.
    pub(super) fn index_content(&mut self, id: RequestId, body: &Body, tokens: &[Token]) -> StoreResult<()> {
        list_body_keys(id, body).iter().try_for_each(|key| self.database.write_index_entry(key, Some(&[])))?;
        let byte_count = count_content_bytes(&body.request, tokens);
        self.update_accounts(DiskAccount::list_accounts(&body.request), |total| total + byte_count)
    }

    /// Call it when the request of `row` gets further `tokens`.
    pub(super) fn index_tokens(&mut self, row: &Row, tokens: &[Token]) -> StoreResult<()> {
        let Some((account, _)) = &row.usage_account else { return Ok(()) };
        let accounts = [DiskAccount::Owner(account.owner_hash), DiskAccount::Key(account.key_name.clone())];
        self.update_accounts(accounts, |total| total + count_token_bytes(tokens))
    }

    /// Erases the body and the tokens of `row`, and the entries that they imply.
    pub(super) fn erase_content(&mut self, row: &Row) -> StoreResult<()> {
        let id = row.summary.id;
        // The row of a marker or an object implies all of its entries.
        if row.summary.state.is_erased() {
            return self.database.erase_content(row, Vec::new());
        }
        let (body, tokens) = (self.database.read_body(id)?, self.database.read_tokens(id)?);
        let byte_count = count_content_bytes(&body.request, &tokens);
        self.update_accounts(DiskAccount::list_accounts(&body.request), |total| total.saturating_sub(byte_count))?;
        self.database.erase_content(row, list_body_keys(id, &body))
    }

    /// Call it before each commit.
    pub(super) fn save_index_totals(&mut self) -> StoreResult<()> {
        self.metadata.row_checksum = Some(self.compute_digest() as u64);
        if self.maintains_index() {
            (self.metadata.deletion_checksum, self.metadata.ended_count) =
                (self.index.deletion_checksum, self.index.ended_count);
            while let Some(bucket) = self.index.changed_buckets.pop_first() {
                let value = encode_total(&self.index.digests[bucket]);
                self.database.write_index_entry(&create_digest_key(bucket), value.as_deref())?;
            }
        }
        Ok(())
    }

    fn read_total<T: Default + DeserializeOwned>(&mut self, key: &IndexKey) -> StoreResult<T> {
        self.database.read_index_entry(key)?.map_or(Ok(T::default()), |value| decode_value(&value))
    }

    /// `operator` adds or subtracts.
    fn update_usage(&mut self, Usage { account, counts }: Usage, operator: fn(u64, u64) -> u64) -> StoreResult<()> {
        let key = create_usage_key(&account);
        let total = self.read_total::<UsageCounts>(&key)?.combine_with(counts, operator);
        self.database.write_index_entry(&key, encode_total(&total).as_deref())
    }

    fn update_accounts(&mut self, accounts: [DiskAccount; 2], update: impl Fn(u64) -> u64) -> StoreResult<()> {
        accounts.iter().map(create_account_key).try_for_each(|key| {
            let total = update(self.read_total(&key)?);
            self.database.write_index_entry(&key, encode_total(&total).as_deref())
        })
    }

    pub(super) fn count_account_bytes(&mut self, account: &DiskAccount) -> StoreResult<u64> {
        self.read_total(&create_account_key(account))
    }

    /// Returns the totals by day, and then by key name.
    pub(super) fn list_usage(&mut self, UsageFilter { owner, days }: &UsageFilter) -> StoreResult<Vec<Usage>> {
        let [[first_key, _], [_, last_key]] =
            [days.start(), days.end()].map(|day| KeyKind::Usage.create_bounds(&[&day.to_be_bytes()]));
        let mut totals = Vec::new();
        self.database.visit_index_entries(&[first_key, last_key], usize::MAX, &mut |key, value| {
            if owner.is_none_or(|owner| key.ends_with(&owner.0)) {
                let account = parse_usage_key(key).ok_or_else(create_entry_error)?;
                totals.push(Usage { account, counts: decode_value(value)? });
            }
            Ok(())
        })?;
        totals.retain(|usage| usage.counts.request_count > 0);
        Ok(totals)
    }
}
