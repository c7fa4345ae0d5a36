//! The API keys of a group, as each node stores them in its data directory.
//!
//! A record is never removed and a revocation is never undone, so lists can be merged in any order. A key has 256 random
//! bits, so a fast hash suffices.
//!
//! A key's expiry depends on a wall clock, which may be wrong, so it only refuses calls. Everything that is saved or
//! permanent, such as a generation or a cancellation, depends only on `KeyRecord::is_revoked`.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::time::SystemTime;

use axum::http::HeaderName;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use caldera_requests::GenerationLimit;
use serde::{Deserialize, Serialize};

use super::key_file::CORRUPT_FILE_PREFIX;
pub use super::key_file::KeyFile;
use super::scopes::{MAX_SCOPE_BYTE_COUNT, ScopeGrants, ScopeName};

const KEY_PREFIX: &str = "sk-caldera-";
const KEY_ID_LENGTH: usize = 12;
pub(super) const CHECKSUM_LENGTH: usize = 16;
const MAX_NAME_LENGTH: usize = 64;
/// The hash and the name of the record of `KeyList::create_placeholder`. No key has either.
const PLACEHOLDER_NAME: &str = "(damaged list)";

#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("cannot access {}: {source}", path.display())]
    Io { path: PathBuf, source: io::Error },
    #[error("{} is not an intact key list{}; a running node keeps a copy as {CORRUPT_FILE_PREFIX}* and replaces it with its peers' list; if no peer has one, create the keys again", path.display(), if *line > 0 { format!(" (line {line})") } else { String::new() })]
    Corrupt { path: PathBuf, line: usize },
    #[error("a key name must have 1 to {MAX_NAME_LENGTH} ASCII letters, digits or characters of `._@-`")]
    InvalidName,
    #[error("the identity header is not a valid HTTP header name")]
    InvalidHeader,
    #[error(
        "an active key of this name was created {} --identity-header, so the two keys would reach different owners' \
         requests; create this key in the same way, or use another name",
        if *is_gateway { "with" } else { "without" }
    )]
    GatewayMismatch { is_gateway: bool },
    #[error("no key has this name or ID; `caldera keys list` shows them")]
    NotFound,
    #[error("a cache scope must be NAME, LABEL=VALUE or LABEL=*, with at most {MAX_SCOPE_BYTE_COUNT} bytes")]
    InvalidScope,
    #[error("the key has the cache scope `{0}` for all its requests; withdraw that first, or use LABEL=VALUE")]
    SecondDefaultScope(String),
    #[error("nothing was withdrawn, because `{0}` would keep the key in this scope; withdraw that first")]
    WildcardScope(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecord {
    /// Keys with one name share their requests and their prefix cache, which allows rotation.
    pub name: String,
    /// For the key of a trusted gateway: the header in which the gateway names its user.
    pub identity_header: Option<String>,
    /// 0 after `KeyList::withdraw_keys`. A merge takes the minimum.
    pub created_unix_s: u64,
    pub is_revoked: bool,
    #[serde(default)]
    pub limits: KeyLimits,
    /// The number of the owner's earlier records if all were revoked at this key's creation, and otherwise their latest
    /// generation. A merge takes the maximum.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub generation: u32,
    #[serde(default, skip_serializing_if = "ScopeGrants::is_empty")]
    pub cache_scopes: ScopeGrants,
}

fn is_zero(value: &u32) -> bool {
    *value == 0
}

/// For the key of a gateway, the counts apply to each of its users.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct KeyLimits {
    /// Every request is in the batch class.
    pub is_batch: bool,
    /// Further requests of the owner wait.
    pub max_running_count: Option<u32>,
    /// Further requests of the owner get 429.
    pub max_waiting_count: Option<u32>,
    /// The key may only read the status and the metrics.
    pub is_monitoring_only: bool,
    /// From this time on, the key starts no call, and its open calls end.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_unix_s: Option<u64>,
    /// A request may ask to be kept this long, even beyond the group's retention, so that its prompt stays cached.
    #[serde(skip_serializing_if = "is_zero")]
    pub max_cache_retention_s: u32,
}

impl KeyLimits {
    pub fn has_expired(&self) -> bool {
        self.has_expired_at(get_unix_s())
    }

    pub fn has_expired_at(&self, unix_s: u64) -> bool {
        self.expires_unix_s.is_some_and(|expires_unix_s| expires_unix_s <= unix_s)
    }
}

fn get_unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs())
}

impl KeyRecord {
    /// Reads this machine's wall clock, so it may only decide a refusal.
    fn is_active(&self) -> bool {
        !self.is_revoked && !self.limits.has_expired()
    }

    /// Files keep this value, so a new field must leave it unchanged while that field has its default.
    fn compute_checksum(&self, key_hash: &str) -> String {
        let Self { name, identity_header, created_unix_s, is_revoked, limits, generation, cache_scopes } = self;
        let KeyLimits {
            is_batch,
            max_running_count,
            max_waiting_count,
            is_monitoring_only,
            expires_unix_s,
            max_cache_retention_s,
        } = limits;
        let limits = (is_batch, max_running_count, max_waiting_count, is_monitoring_only);
        let mut fields = serde_json::json!([key_hash, name, identity_header, created_unix_s, is_revoked, limits]);
        if *generation > 0 {
            fields = serde_json::json!([fields, generation]);
        }
        if expires_unix_s.is_some() || *max_cache_retention_s > 0 || !cache_scopes.is_empty() {
            fields = serde_json::json!([fields, expires_unix_s, max_cache_retention_s, cache_scopes]);
        }
        blake3::hash(fields.to_string().as_bytes()).to_hex()[..CHECKSUM_LENGTH].into()
    }

    /// Commutative, and permits no more than either copy, apart from a later grant of a cache scope. Version 0.4.0 passed
    /// records on without their limits.
    fn merge_copy(&mut self, other: &Self) {
        // One copy was damaged before it had a checksum, and would reach another owner's requests.
        let has_two_owners = (&self.name, &self.identity_header) != (&other.name, &other.identity_header);
        let [own_limits, other_limits] = [self.limits, other.limits];
        let get_minimum = |own: Option<u32>, other| own.into_iter().chain(other).min();
        *self = Self {
            name: (&self.name).min(&other.name).clone(),
            identity_header: (&self.identity_header).min(&other.identity_header).clone(),
            created_unix_s: self.created_unix_s.min(other.created_unix_s),
            is_revoked: self.is_revoked || other.is_revoked || has_two_owners,
            limits: KeyLimits {
                is_batch: own_limits.is_batch || other_limits.is_batch,
                max_running_count: get_minimum(own_limits.max_running_count, other_limits.max_running_count),
                max_waiting_count: get_minimum(own_limits.max_waiting_count, other_limits.max_waiting_count),
                is_monitoring_only: own_limits.is_monitoring_only || other_limits.is_monitoring_only,
                expires_unix_s: own_limits.expires_unix_s.into_iter().chain(other_limits.expires_unix_s).min(),
                max_cache_retention_s: own_limits.max_cache_retention_s.min(other_limits.max_cache_retention_s),
            },
            generation: self.generation.max(other.generation),
            cache_scopes: std::mem::take(&mut self.cache_scopes),
        };
        self.merge_scopes(&other.cache_scopes);
    }

    /// A revoked key has no scopes, since no command could withdraw them, and their names would stay in the file.
    fn merge_scopes(&mut self, other: &ScopeGrants) {
        match self.is_revoked {
            true => self.cache_scopes = ScopeGrants::default(),
            false => self.cache_scopes.merge_grants(other),
        }
    }

    fn revoke_key(&mut self) {
        (self.is_revoked, self.cache_scopes) = (true, ScopeGrants::default());
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredKeyRecord {
    #[serde(flatten)]
    record: KeyRecord,
    /// Absent in the files of versions before 0.6.0.
    pub checksum: Option<String>,
}

/// Records by the hexadecimal BLAKE3 hash of their key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "BTreeMap<String, StoredKeyRecord>")]
pub struct KeyList(BTreeMap<String, KeyRecord>);

impl TryFrom<BTreeMap<String, StoredKeyRecord>> for KeyList {
    type Error = &'static str;

    fn try_from(records: BTreeMap<String, StoredKeyRecord>) -> Result<Self, Self::Error> {
        let verify_record = |(hash, StoredKeyRecord { mut record, checksum }): (String, _)| {
            let is_intact = checksum.is_none_or(|checksum| checksum == record.compute_checksum(&hash));
            record.merge_scopes(&ScopeGrants::default());
            is_intact.then_some((hash, record)).ok_or("a record does not match its checksum")
        };
        records.into_iter().map(verify_record).collect::<Result<_, _>>().map(Self)
    }
}

impl KeyList {
    /// Returns the list that stands for a damaged file. Its one revoked record says that a key has been created.
    pub(super) fn create_placeholder() -> Self {
        let record = KeyRecord {
            name: PLACEHOLDER_NAME.into(),
            identity_header: None,
            created_unix_s: 0,
            is_revoked: true,
            limits: KeyLimits::default(),
            generation: 0,
            cache_scopes: ScopeGrants::default(),
        };
        Self([(PLACEHOLDER_NAME.into(), record)].into())
    }

    /// Returns whether a key has ever been created.
    pub fn has_had_keys(&self) -> bool {
        self.0.contains_key(PLACEHOLDER_NAME) || self.list_records().next().is_some()
    }

    pub fn create_key(&mut self, name: &str, identity_header: Option<&str>) -> Result<String, KeyError> {
        self.create_limited_key(name, identity_header, KeyLimits::default())
    }

    /// Adds a record and returns its key, which is stored nowhere.
    pub fn create_limited_key(
        &mut self,
        name: &str,
        identity_header: Option<&str>,
        limits: KeyLimits,
    ) -> Result<String, KeyError> {
        let name = name.trim().to_ascii_lowercase();
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._@-".contains(&byte);
        if !(1..=MAX_NAME_LENGTH).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(KeyError::InvalidName);
        }
        let parse_header = |header: &str| header.trim().parse::<HeaderName>().map(|header| header.to_string());
        let identity_header = identity_header.map(parse_header).transpose().map_err(|_| KeyError::InvalidHeader)?;
        let key = format!("{KEY_PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>()));
        let created_unix_s = get_unix_s().max(1);
        let generation = self.compute_new_key_generation(&name);
        let record = KeyRecord {
            name,
            identity_header,
            created_unix_s,
            is_revoked: false,
            limits,
            generation,
            cache_scopes: ScopeGrants::default(),
        };
        self.0.insert(hash_key(&key), record);
        Ok(key)
    }

    /// Gives every key in this list the generation that it would get if it were created in `earlier_keys`.
    pub fn assign_generations(&mut self, earlier_keys: &Self) {
        self.0
            .values_mut()
            .for_each(|record| record.generation = earlier_keys.compute_new_key_generation(&record.name));
    }

    fn compute_new_key_generation(&self, name: &str) -> u32 {
        let records = self.0.values().filter(|record| record.name == name);
        let has_unrevoked_key = records.clone().any(|record| !record.is_revoked);
        self.find_latest_generation(name)
            .map_or(0, |latest| if has_unrevoked_key { latest } else { records.count() as u32 })
    }

    pub(super) fn find_latest_generation(&self, name: &str) -> Option<u32> {
        self.list_records().filter(|(_, record)| record.name == name).map(|(_, record)| record.generation).max()
    }

    /// Revokes the key with this ID, or every key with this name, and returns how many of them were not yet revoked.
    pub fn revoke_keys(&mut self, name_or_id: &str) -> Result<usize, KeyError> {
        let records = self.select_records(name_or_id);
        let revoked_counts = records.map(|record| {
            let was_revoked = record.is_revoked;
            record.revoke_key();
            usize::from(!was_revoked)
        });
        revoked_counts.reduce(|sum, count| sum + count).ok_or(KeyError::NotFound)
    }

    /// Grants or withdraws `scope` for the unrevoked key with this ID, or for each with this name. Returns how many changed.
    pub fn set_cache_scope(
        &mut self,
        name_or_id: &str,
        scope: &ScopeName,
        is_granted: bool,
    ) -> Result<usize, KeyError> {
        let records = self.select_records(name_or_id).filter(|record| !record.is_revoked);
        let changed_counts = records.map(|record| record.cache_scopes.set_scope(scope, is_granted).map(usize::from));
        changed_counts.reduce(|sum, count| Ok(sum? + count?)).ok_or(KeyError::NotFound)?
    }

    /// Applies `ScopeGrants::confirm_state` to the unrevoked key with this ID, or to each with this name.
    pub fn confirm_cache_scope(&mut self, name_or_id: &str, scope: &ScopeName) {
        let records = self.select_records(name_or_id).filter(|record| !record.is_revoked);
        records.for_each(|record| record.cache_scopes.confirm_state(scope));
    }

    /// Like `merge`, but changes only the cache scopes, and adds no record.
    pub fn merge_cache_scopes(&mut self, other: &Self) {
        for (hash, record) in &mut self.0 {
            other.0.get(hash).inspect(|other_record| record.merge_scopes(&other_record.cache_scopes));
        }
    }

    /// Withdraws `scope` from those selected keys that lack it in `earlier_keys`. Returns how many changed.
    pub fn undo_grant(&mut self, name_or_id: &str, scope: &ScopeName, earlier_keys: &Self) -> usize {
        let had_scope = |id| earlier_keys.find_records(id).any(|(_, record)| record.cache_scopes.is_granted(scope));
        let ids =
            Vec::from_iter(self.find_records(name_or_id).filter(|(id, _)| !had_scope(id)).map(|(id, _)| id.to_owned()));
        let records = self.0.iter_mut().filter(|(hash, _)| ids.iter().any(|id| id == get_key_id(hash)));
        records.map(|(_, record)| usize::from(record.cache_scopes.toggle_scope(scope, false))).sum()
    }

    /// Returns the ID and the record of the key with this ID, or of each with this name.
    pub fn find_records(&self, name_or_id: &str) -> impl Iterator<Item = (&str, &KeyRecord)> {
        let name_or_id = name_or_id.trim().to_ascii_lowercase();
        self.list_records().filter(move |(id, record)| record.name == name_or_id || *id == name_or_id)
    }

    fn select_records(&mut self, name_or_id: &str) -> impl Iterator<Item = &mut KeyRecord> {
        let name_or_id = name_or_id.trim().to_ascii_lowercase();
        let is_selected =
            move |hash: &str, record: &KeyRecord| record.name == name_or_id || get_key_id(hash) == name_or_id;
        self.0.iter_mut().filter_map(move |(hash, record)| is_selected(hash, record).then_some(record))
    }

    /// Undoes the creation of every key in this list. Other nodes may have the records, so they stay, but no longer count.
    pub fn withdraw_keys(&mut self) {
        for record in self.0.values_mut() {
            record.revoke_key();
            record.created_unix_s = 0;
        }
    }

    /// Returns a hash of all records, which is equal for two lists that have merged each other.
    pub fn compute_digest(&self) -> u64 {
        let mut hasher = blake3::Hasher::new();
        self.0.iter().for_each(|(hash, record)| _ = hasher.update(record.compute_checksum(hash).as_bytes()));
        u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("32 bytes hold 8"))
    }

    /// Returns (ID, record) for each key, including revoked ones, but no withdrawn one and no placeholder.
    pub fn list_records(&self) -> impl Iterator<Item = (&str, &KeyRecord)> {
        let records = self.0.iter().filter(|(_, record)| !record.is_revoked || record.created_unix_s > 0);
        records.map(|(hash, record)| (get_key_id(hash), record))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The lookup compares hashes, so its timing reveals nothing about a key.
    pub fn find_active_record(&self, key: &str) -> Option<&KeyRecord> {
        self.get_unrevoked_record(&hash_key(key)).filter(|record| record.is_active())
    }

    /// Also finds a revoked key.
    pub(super) fn find_key_name(&self, key: &str) -> Option<&str> {
        self.0.get(&hash_key(key)).map(|record| record.name.as_str())
    }

    pub(super) fn get_unrevoked_record(&self, key_hash: &str) -> Option<&KeyRecord> {
        self.0.get(key_hash).filter(|record| !record.is_revoked)
    }

    /// Returns, by name, the latest generation that began when all earlier keys were revoked. It is `u32::MAX` for a name
    /// whose keys are all revoked. Names with the limit 0 are omitted.
    pub(super) fn compute_generation_limits(&self) -> BTreeMap<String, GenerationLimit> {
        let mut owner_records = BTreeMap::from_iter(self.list_records().map(|(_, record)| (&record.name, Vec::new())));
        for record in self.0.values() {
            owner_records.entry(&record.name).and_modify(|records| records.push(record));
        }
        let limits = owner_records.into_iter().map(|(name, records)| (name, compute_generation_limit(records)));
        limits.filter(|&(_, limit)| limit.generation > 0).map(|(name, limit)| (name.clone(), limit)).collect()
    }

    /// Like `merge`, but refuses a new record that is a gateway's while an active key of its name is not, or the reverse.
    pub fn add_new_keys(&mut self, new_keys: &Self) -> Result<(), KeyError> {
        for (_, new_record) in new_keys.0.iter().filter(|(hash, _)| !self.0.contains_key(*hash)) {
            let is_gateway = new_record.identity_header.is_none();
            let mut records = self.0.values().filter(|record| record.is_active() && record.name == new_record.name);
            if records.any(|record| record.identity_header.is_some() == is_gateway) {
                return Err(KeyError::GatewayMismatch { is_gateway });
            }
        }
        self.merge(new_keys);
        Ok(())
    }

    pub fn merge(&mut self, other: &Self) {
        for (hash, record) in &other.0 {
            self.0.entry(hash.clone()).or_insert_with(|| record.clone()).merge_copy(record);
        }
    }

    pub fn to_json(&self) -> Vec<u8> {
        let records = self.0.iter().map(|(hash, record)| {
            (hash, StoredKeyRecord { record: record.clone(), checksum: Some(record.compute_checksum(hash)) })
        });
        serde_json::to_vec_pretty(&BTreeMap::from_iter(records)).expect("a map with string keys is valid JSON")
    }
}

/// `records` are those of one name, including withdrawn ones.
fn compute_generation_limit(mut records: Vec<&KeyRecord>) -> GenerationLimit {
    records.sort_by_key(|record| record.generation);
    let Some(unrevoked_index) = records.iter().position(|record| !record.is_revoked) else {
        return GenerationLimit { generation: u32::MAX, started_unix_s: u64::MAX };
    };
    // With more earlier records, the generation began on a stale list, which may have lacked an unrevoked key.
    let has_counted_all_records =
        |&generation: &u32| records.partition_point(|record| record.generation < generation) == generation as usize;
    let generation =
        records[..=unrevoked_index].iter().map(|record| record.generation).rfind(has_counted_all_records).unwrap_or(0);
    let later_records = records.iter().filter(|record| record.generation >= generation && record.created_unix_s > 0);
    GenerationLimit { generation, started_unix_s: later_records.map(|record| record.created_unix_s).min().unwrap_or(0) }
}

pub(super) fn hash_key(key: &str) -> String {
    blake3::hash(key.as_bytes()).to_hex().to_string()
}

fn get_key_id(hash: &str) -> &str {
    hash.get(..KEY_ID_LENGTH).unwrap_or(hash)
}
