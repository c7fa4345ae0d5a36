//! The keys of the saved index, which is one ordered map. Integers in keys are big-endian.
//!
//! | Kind | Rest of the key | Value |
//! |---|---|---|
//! | `Bucket` | The first 2 bytes of a bucket's first ID | The bucket's digest |
//! | `Bucket` | The ID of a row with `Row::is_active` | |
//! | `Account` | A `DiskAccount` | Its saved bytes |
//! | `Usage` | Day, key name, a zero byte, owner | `UsageCounts` |
//! | `Ended` | `min_retention_s`, end time, ID | |
//! | `Deadline` | The end of the record's own retention, ID | |
//! | `ObjectDeadline` | The same for an object | |
//! | `Term` | A `Term`, a `ListingPosition` | |
//! | `Unerased` | The ID of a tombstone | The keys that its erasure must still remove |
//!
//! No client chooses a run of bytes here, so none can spell a frame for a salvage. Any change of a key or a value needs
//! a new `INDEX_VERSION`.

use serde::Serialize;

use crate::api::{ANONYMOUS_OWNER, FIRST_CHOICE_LABEL, Owner, RequestId};
use crate::listing::ListingPosition;
use crate::object::ObjectKind;
use crate::object::state::{ObjectStage, ObjectState};
use crate::record::{Body, encode_value};
use crate::store::accounts::DiskAccount;
use crate::store::{Row, get_bucket_bounds};
use crate::usage::{UnixDay, UsageAccount};

pub(crate) type IndexKey = Vec<u8>;

/// Bounds the pages that one request writes. OpenAI's API allows 16 labels, and the server adds `FIRST_CHOICE_LABEL`.
const MAX_INDEXED_LABEL_COUNT: usize = 17;

/// Exceeds the bytes that follow a kind in any key, except in one with a name, which has no byte 0xff.
const MAX_SUFFIX_BYTE_COUNT: usize = 64;

#[derive(Clone, Copy)]
pub(in crate::store) enum KeyKind {
    Bucket = 0,
    Account = 1,
    Usage = 2,
    Ended = 3,
    Deadline = 4,
    Term = 5,
    Unerased = 6,
    ObjectDeadline = 7,
}

impl KeyKind {
    pub fn create_key(self, fields: &[&[u8]]) -> IndexKey {
        [&[self as u8][..]].iter().chain(fields).flat_map(|field| field.iter().copied()).collect()
    }

    /// Returns inclusive bounds for the keys that start with `fields`.
    pub fn create_bounds(self, fields: &[&[u8]]) -> [IndexKey; 2] {
        let prefix = self.create_key(fields);
        [prefix.clone(), [&prefix[..], &[u8::MAX; MAX_SUFFIX_BYTE_COUNT]].concat()]
    }
}

/// Takes a key that ends with an ID.
pub(in crate::store) fn parse_id(key: &[u8]) -> Option<RequestId> {
    key.last_chunk().copied().map(RequestId)
}

/// It precedes the keys of the bucket's active rows, so a write usually changes one page for both.
pub(super) fn create_digest_key(bucket: usize) -> IndexKey {
    KeyKind::Bucket.create_key(&[&get_bucket_bounds(bucket)[0][..2]])
}

pub(in crate::store) fn create_account_key(account: &DiskAccount) -> IndexKey {
    KeyKind::Account.create_key(&[&encode_value(account)])
}

pub(super) fn create_usage_key(UsageAccount { day, key_name, owner_hash }: &UsageAccount) -> IndexKey {
    KeyKind::Usage.create_key(&[&day.to_be_bytes(), key_name.as_bytes(), &[0], owner_hash])
}

pub(super) fn parse_usage_key(key: &[u8]) -> Option<UsageAccount> {
    let (day, remainder) = key.get(1..)?.split_first_chunk()?;
    let (remainder, owner_hash) = remainder.split_last_chunk()?;
    let key_name = str::from_utf8(remainder.strip_suffix(&[0])?).ok()?.into();
    Some(UsageAccount { day: UnixDay::from_be_bytes(*day), key_name, owner_hash: *owner_hash })
}

/// The results have the order of the times.
pub(in crate::store) fn encode_time(time_ms: i64) -> [u8; 8] {
    (time_ms ^ i64::MIN).to_be_bytes()
}

/// Returns the keys that depend only on `row`.
pub(super) fn list_row_keys(row: &Row) -> Vec<IndexKey> {
    let id = &row.summary.id.0;
    let mut keys = Vec::from_iter(row.is_active().then(|| KeyKind::Bucket.create_key(&[id])));
    if let Some(times) = row.get_expiry_times() {
        keys.push(KeyKind::Ended.create_key(&[
            &row.min_retention_s.to_be_bytes(),
            &encode_time(times.ended_at_ms),
            id,
        ]));
        if times.deadline_ms != i64::MAX {
            keys.push(KeyKind::Deadline.create_key(&[&encode_time(times.deadline_ms), id]));
        }
    }
    keys.extend(
        row.get_object_deadline().map(|time_ms| KeyKind::ObjectDeadline.create_key(&[&encode_time(time_ms), id])),
    );
    if let Some(ObjectState { header, stage: ObjectStage::Confirmed, .. }) = row.summary.state.get_object() {
        let position =
            ListingPosition::from_object((header.order.epoch_counter, header.order.sequence), row.summary.id);
        let selectors = [&[][..], &header.owner_hash].into_iter().chain(row.lookup_keys.iter().map(|key| &key.0[..]));
        keys.extend(selectors.map(|selector| Term::from_object(header.kind, selector).create_key(position)));
    }
    keys
}

/// A hash of something by which a listing selects requests. The listing also compares the body, so a collision is harmless.
#[derive(Clone, Copy)]
pub(in crate::store) struct Term([u8; 8]);

impl Term {
    /// Every request has it, unless it has the term of an unknown key.
    pub const ANY: Self = Self([0; 8]);
    /// Replaces the terms of the labels beyond `MAX_INDEXED_LABEL_COUNT`.
    pub const MANY_LABELS: Self = Self([1; 8]);

    fn from_fields(fields: &impl Serialize) -> Self {
        Self(*blake3::hash(&encode_value(fields)).as_bytes().first_chunk().expect("32 bytes hold 8"))
    }

    /// A request has it only if its owner is not the key itself. The empty name stands for an unknown key.
    pub fn from_key_name(key_name: &str) -> Self {
        Self::from_fields(&(1u8, key_name))
    }

    pub fn from_label(name: &str, value: &str) -> Self {
        match value.parse::<RequestId>() {
            // An ID has several spellings.
            Ok(id) if name == FIRST_CHOICE_LABEL => Self::from_fields(&(2u8, name, id.to_string())),
            _ => Self::from_fields(&(2u8, name, value)),
        }
    }

    /// `selector` is empty, an owner or a `LookupKey`.
    pub fn from_object(kind: ObjectKind, selector: &[u8]) -> Self {
        Self::from_fields(&(3u8, kind as u8, selector))
    }

    pub fn create_bounds(self, owner: Option<&Owner>) -> [IndexKey; 2] {
        KeyKind::Term.create_bounds(&[&self.0, owner.map_or(&[], ListingPosition::get_owner_prefix)])
    }

    /// Each integer of the order becomes the count of its leading bytes 0xff, and its other bytes. That keeps the order.
    pub fn create_key(self, position: ListingPosition) -> IndexKey {
        let [owner_prefix, epoch_counter, sequence, id @ ..] = position.0.as_chunks::<8>().0 else { unreachable!() };
        let mut key = KeyKind::Term.create_key(&[&self.0, owner_prefix]);
        for integer in [epoch_counter, sequence] {
            let omitted_count = integer.iter().take_while(|&&byte| byte == u8::MAX).count();
            key.push(omitted_count as u8);
            key.extend(&integer[omitted_count..]);
        }
        key.extend(id.as_flattened());
        key
    }

    /// The inverse of `create_key`.
    pub fn parse_position(key: &[u8]) -> Option<ListingPosition> {
        let (owner_prefix, mut remainder) = key.get(1 + size_of::<Self>()..)?.split_at_checked(8)?;
        let mut bytes = owner_prefix.to_vec();
        for _ in 0..2 {
            let omitted_count = usize::from(*remainder.split_off_first()?);
            bytes.extend(std::iter::repeat_n(u8::MAX, omitted_count));
            bytes.extend(remainder.split_off(..8usize.checked_sub(omitted_count)?)?);
        }
        Some(ListingPosition([&bytes, remainder].concat().try_into().ok()?))
    }
}

/// Returns the keys that a request has for as long as it has its body.
pub(super) fn list_body_keys(id: RequestId, body: &Body) -> Vec<IndexKey> {
    let (owner, metadata) = (body.request.owner, &body.request.metadata);
    let identity = if metadata.key_name.is_empty() { ANONYMOUS_OWNER } else { &metadata.key_name };
    let has_key_term = owner != Owner::from_identity(identity.as_bytes()) || metadata.created_unix_s == 0;
    let has_many_labels = metadata.labels.len() > MAX_INDEXED_LABEL_COUNT;
    let labels = metadata.labels.iter().filter(|&(name, _)| !has_many_labels || name == FIRST_CHOICE_LABEL);
    let position = ListingPosition::from_body(id, body);
    ((!has_key_term || !metadata.key_name.is_empty()).then_some(Term::ANY).into_iter())
        .chain(has_key_term.then(|| Term::from_key_name(&metadata.key_name)))
        .chain(has_many_labels.then_some(Term::MANY_LABELS))
        .chain(labels.map(|(name, value)| Term::from_label(name, value)))
        .map(|term| term.create_key(position))
        .collect()
}
