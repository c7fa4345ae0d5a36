//! The API keys of a group, as each node stores them in its data directory.
//!
//! A record is never removed and a revocation is never undone, so lists can be merged in any order. A key has 256 random
//! bits, so a fast hash suffices.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use axum::http::HeaderName;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use caldera_cluster::network::API_KEY_FILE_NAME;
use caldera_requests::{GenerationLimit, flag_legacy_directory};
use caldera_system::is_unreadable_block;
use serde::{Deserialize, Serialize};

const UNREADABLE_FILE_PREFIX: &str = "api-keys.unreadable-";
const CORRUPT_FILE_PREFIX: &str = "api-keys.corrupt-";
const DISABLED_FILE_PREFIX: &str = "api-keys.disabled-";
const READ_RETRY_DELAY: std::time::Duration = std::time::Duration::from_secs(2);
const LOCK_FILE_NAME: &str = "api-keys.lock";
const KEY_PREFIX: &str = "sk-caldera-";
const KEY_ID_LENGTH: usize = 12;
const CHECKSUM_LENGTH: usize = 16;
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
}

impl KeyRecord {
    /// Files keep this value, so a new field must leave it unchanged while that field has its default.
    fn compute_checksum(&self, key_hash: &str) -> String {
        let Self { name, identity_header, created_unix_s, is_revoked, limits, generation } = self;
        let KeyLimits { is_batch, max_running_count, max_waiting_count, is_monitoring_only } = limits;
        let limits = (is_batch, max_running_count, max_waiting_count, is_monitoring_only);
        let mut fields = serde_json::json!([key_hash, name, identity_header, created_unix_s, is_revoked, limits]);
        if *generation > 0 {
            fields = serde_json::json!([fields, generation]);
        }
        blake3::hash(fields.to_string().as_bytes()).to_hex()[..CHECKSUM_LENGTH].into()
    }

    /// Commutative, and permits no more than either copy. Version 0.4.0 passed records on without their limits.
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
            },
            generation: self.generation.max(other.generation),
        };
    }
}

#[derive(Serialize, Deserialize)]
struct StoredKeyRecord {
    #[serde(flatten)]
    record: KeyRecord,
    /// Absent in the files of versions before 0.6.0.
    checksum: Option<String>,
}

/// Records by the hexadecimal BLAKE3 hash of their key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "BTreeMap<String, StoredKeyRecord>")]
pub struct KeyList(BTreeMap<String, KeyRecord>);

impl TryFrom<BTreeMap<String, StoredKeyRecord>> for KeyList {
    type Error = &'static str;

    fn try_from(records: BTreeMap<String, StoredKeyRecord>) -> Result<Self, Self::Error> {
        let verify_record = |(hash, StoredKeyRecord { record, checksum }): (String, _)| {
            let is_intact = checksum.is_none_or(|checksum| checksum == record.compute_checksum(&hash));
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
        let created_unix_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs()).max(1);
        let generation = self.compute_new_key_generation(&name);
        let record = KeyRecord { name, identity_header, created_unix_s, is_revoked: false, limits, generation };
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
        let has_active_key = records.clone().any(|record| !record.is_revoked);
        self.find_latest_generation(name)
            .map_or(0, |latest| if has_active_key { latest } else { records.count() as u32 })
    }

    pub(super) fn find_latest_generation(&self, name: &str) -> Option<u32> {
        self.list_records().filter(|(_, record)| record.name == name).map(|(_, record)| record.generation).max()
    }

    /// Revokes the key with this ID, or every key with this name, and returns how many of them were active.
    pub fn revoke_keys(&mut self, name_or_id: &str) -> Result<usize, KeyError> {
        let name_or_id = name_or_id.trim().to_ascii_lowercase();
        let matches =
            self.0.iter_mut().filter(|(hash, record)| record.name == name_or_id || get_key_id(hash) == name_or_id);
        let active_counts = matches.map(|(_, record)| usize::from(!std::mem::replace(&mut record.is_revoked, true)));
        active_counts.reduce(|sum, count| sum + count).ok_or(KeyError::NotFound)
    }

    /// Undoes the creation of every key in this list. Other nodes may have the records, so they stay, but no longer count.
    pub fn withdraw_keys(&mut self) {
        self.0.values_mut().for_each(|record| (record.is_revoked, record.created_unix_s) = (true, 0));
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
        self.get_active_record(&hash_key(key))
    }

    /// Also finds a revoked key.
    pub(super) fn find_key_name(&self, key: &str) -> Option<&str> {
        self.0.get(&hash_key(key)).map(|record| record.name.as_str())
    }

    pub(super) fn get_active_record(&self, key_hash: &str) -> Option<&KeyRecord> {
        self.0.get(key_hash).filter(|record| !record.is_revoked)
    }

    /// Returns, by name, the latest generation that began while all earlier keys were revoked. It is `u32::MAX` for a name
    /// without an active key. Names with the limit 0 are omitted.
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
            let mut records = self.0.values().filter(|record| !record.is_revoked && record.name == new_record.name);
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
    let Some(active_index) = records.iter().position(|record| !record.is_revoked) else {
        return GenerationLimit { generation: u32::MAX, started_unix_s: u64::MAX };
    };
    // With more earlier records, the generation began on a stale list, which may have lacked an active key.
    let has_counted_all_records =
        |&generation: &u32| records.partition_point(|record| record.generation < generation) == generation as usize;
    let generation =
        records[..=active_index].iter().map(|record| record.generation).rfind(has_counted_all_records).unwrap_or(0);
    let later_records = records.iter().filter(|record| record.generation >= generation && record.created_unix_s > 0);
    GenerationLimit { generation, started_unix_s: later_records.map(|record| record.created_unix_s).min().unwrap_or(0) }
}

pub(super) fn hash_key(key: &str) -> String {
    blake3::hash(key.as_bytes()).to_hex().to_string()
}

fn get_key_id(hash: &str) -> &str {
    hash.get(..KEY_ID_LENGTH).unwrap_or(hash)
}

/// The key list of one data directory. The node and `caldera keys` may use it at the same time.
#[derive(Clone, Debug)]
pub struct KeyFile {
    directory: PathBuf,
}

impl KeyFile {
    pub fn new(data_directory: &Path) -> Self {
        Self { directory: data_directory.into() }
    }

    pub fn get_path(&self) -> PathBuf {
        self.directory.join(API_KEY_FILE_NAME)
    }

    /// A missing file is an empty list.
    pub fn read(&self) -> Result<KeyList, KeyError> {
        Self::read_path(self.get_path())
    }

    pub fn read_path(path: PathBuf) -> Result<KeyList, KeyError> {
        match std::fs::read(&path) {
            Ok(json) => serde_json::from_slice(&json).map_err(|error| KeyError::Corrupt { path, line: error.line() }),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(KeyList::default()),
            Err(source) => Err(KeyError::Io { path, source }),
        }
    }

    /// Like `read`, but returns `None` if a block is still unreadable after `READ_RETRY_DELAY`.
    pub(super) fn read_with_retry(&self) -> Result<Option<KeyList>, KeyError> {
        for delay in [std::time::Duration::ZERO, READ_RETRY_DELAY] {
            std::thread::sleep(delay);
            match self.read() {
                Err(KeyError::Io { source, .. }) if is_unreadable_block(&source) => {}
                result => return result.map(Some),
            }
        }
        tracing::warn!(path = %self.get_path().display(), "cannot read the API keys");
        Ok(None)
    }

    /// Returns the files that `merge_keys` has renamed because it could not read them.
    pub fn list_unreadable_paths(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(&self.directory).into_iter().flatten().map_while(Result::ok);
        let entries = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(UNREADABLE_FILE_PREFIX));
        entries.map(|entry| entry.path()).collect()
    }

    /// Calls `flag_legacy_directory` if the list is from before version 0.6.0. Must precede `update`, which adds checksums.
    pub fn flag_legacy_list(&self) -> Result<(), KeyError> {
        let json = std::fs::read(self.get_path()).unwrap_or_default();
        let records: BTreeMap<String, StoredKeyRecord> = serde_json::from_slice(&json).unwrap_or_default();
        if records.values().all(|record| record.checksum.is_some()) {
            return Ok(());
        }
        flag_legacy_directory(&self.directory).map_err(|source| KeyError::Io { path: self.directory.clone(), source })
    }

    /// Renames the list and each unreadable one, so that no node reads them again.
    pub fn disable_files(&self) -> Result<(), KeyError> {
        let mut paths = self.list_unreadable_paths().into_iter().chain([self.get_path()]).filter(|path| path.exists());
        paths.try_for_each(|path| self.rename_file(path, DISABLED_FILE_PREFIX))
    }

    fn rename_file(&self, path: PathBuf, prefix: &str) -> Result<(), KeyError> {
        let result = std::fs::rename(&path, self.directory.join(format!("{prefix}{:016x}", rand::random::<u64>())));
        result.and_then(|()| File::open(&self.directory)?.sync_all()).map_err(|source| KeyError::Io { path, source })
    }

    /// Applies `change` under a file lock, and replaces the file atomically and durably if the list changed.
    pub fn update<T>(&self, change: impl FnOnce(&mut KeyList) -> Result<T, KeyError>) -> Result<T, KeyError> {
        self.update_list(|| self.read(), change)
    }

    fn update_list<T>(
        &self,
        read_list: impl FnOnce() -> Result<KeyList, KeyError>,
        change: impl FnOnce(&mut KeyList) -> Result<T, KeyError>,
    ) -> Result<T, KeyError> {
        let create_error = |source| KeyError::Io { path: self.get_path(), source };
        let _lock = self.lock().map_err(create_error)?;
        let mut list = read_list()?;
        let (result, json) = (change(&mut list)?, list.to_json());
        // Comparing the bytes also adds the checksums to the file of an earlier version.
        if !list.is_empty() && !std::fs::read(self.get_path()).is_ok_and(|saved_json| saved_json == json) {
            self.write_file(API_KEY_FILE_NAME, &json).map_err(create_error)?;
        }
        Ok(result)
    }

    /// Adds `keys` to the file. A damaged file is replaced, but never by an empty list, with which a node on loopback
    /// would require no key after its next start. An unreadable file is renamed first, since the error may be temporary
    /// and the file may have the only copy of a change. A corrupt one is copied first, so that an operator can repair it.
    pub fn merge_keys(&self, keys: &KeyList) -> Result<(), KeyError> {
        let read_list = || match self.read_with_retry() {
            Err(KeyError::Corrupt { path, .. }) => {
                self.copy_corrupt_file().map(|()| KeyList::default()).map_err(|source| KeyError::Io { path, source })
            }
            Ok(None) => self.rename_file(self.get_path(), UNREADABLE_FILE_PREFIX).map(|()| KeyList::default()),
            result => result.map(Option::unwrap_or_default),
        };
        self.update_list(read_list, |list| {
            list.merge(keys);
            Ok(())
        })
    }

    /// After a rename instead, a crash would leave no list, and a node on loopback would require no key.
    fn copy_corrupt_file(&self) -> io::Result<()> {
        let json = std::fs::read(self.get_path())?;
        self.write_file(&format!("{CORRUPT_FILE_PREFIX}{}", &blake3::hash(&json).to_hex()[..CHECKSUM_LENGTH]), &json)
    }

    fn lock(&self) -> io::Result<File> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.directory)?;
        let file = self.create_temporary_file()?;
        // The first process to get here provides the lock file.
        let _ = file.persist_noclobber(self.directory.join(LOCK_FILE_NAME));
        let file = File::open(self.directory.join(LOCK_FILE_NAME))?;
        file.lock()?;
        Ok(file)
    }

    fn write_file(&self, name: &str, json: &[u8]) -> io::Result<()> {
        let mut file = self.create_temporary_file()?;
        file.write_all(json)?;
        file.as_file().sync_all()?;
        file.persist(self.directory.join(name))?;
        File::open(&self.directory)?.sync_all()
    }

    /// The file has mode 0600 and the owner of the directory, so that the node can read what root wrote.
    fn create_temporary_file(&self) -> io::Result<tempfile::NamedTempFile> {
        let file = tempfile::NamedTempFile::new_in(&self.directory)?;
        let owner_id = std::os::unix::fs::MetadataExt::uid(&self.directory.metadata()?);
        std::os::unix::fs::fchown(file.as_file(), Some(owner_id), None)?;
        Ok(file)
    }
}
