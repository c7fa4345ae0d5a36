//! The keys that a running node accepts: the union of its key file and of its peers' lists. A node without a store
//! has exactly the list of the store.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, SystemTime};

use caldera_cluster::network::{Membership, StoreClient};
use caldera_requests::{GenerationLimit, RequestMetadata};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::keys::{KeyError, KeyFile, KeyList};

/// Since the node's start. A running peer connects and sends its list within this time.
const PEER_LIST_TIMEOUT: Duration = Duration::from_secs(1);

/// Changes whenever the file is replaced or edited. `None` if it does not exist.
type FileVersion = Option<(u64, u64, Option<SystemTime>)>;

pub struct KeyRing {
    file: KeyFile,
    /// The version that was last seen, and whether it could be read.
    file_version: Mutex<(FileVersion, bool)>,
    keys: watch::Sender<Arc<KeyList>>,
    /// The latest list that `is_revoked` has used, and its `compute_generation_limits`.
    generation_limits: Mutex<(Arc<KeyList>, BTreeMap<String, GenerationLimit>)>,
    is_stale: watch::Sender<bool>,
    /// Unset for a server without a node.
    membership: OnceLock<Arc<Membership>>,
    /// Set with several groups. It replaces `membership` on a node without a store.
    store_client: OnceLock<Arc<StoreClient>>,
    peer_list_deadline: OnceLock<Instant>,
    /// Whether an earlier process on this machine had keys, according to a file outside the data directory.
    has_key_marker: OnceLock<bool>,
}

impl KeyRing {
    /// A damaged file counts as `KeyList::create_placeholder`, so that this node and its peers require a key.
    pub fn open(file: KeyFile) -> Result<Self, KeyError> {
        let version = get_file_version(&file);
        let keys = match file.read_with_retry() {
            Err(error @ KeyError::Corrupt { .. }) => {
                tracing::warn!(%error, "starting without API keys");
                None
            }
            result => result?,
        };
        let is_file_damaged = keys.is_none();
        let ring = Self {
            file,
            file_version: Mutex::new((version, keys.is_some())),
            keys: watch::Sender::new(Arc::new(keys.unwrap_or_default())),
            generation_limits: Mutex::default(),
            is_stale: watch::Sender::new(false),
            membership: OnceLock::new(),
            store_client: OnceLock::new(),
            peer_list_deadline: OnceLock::new(),
            has_key_marker: OnceLock::new(),
        };
        if !ring.merge_unreadable_files() || is_file_damaged {
            ring.add_keys(&KeyList::create_placeholder());
        }
        Ok(ring)
    }

    /// Merges and deletes each file of `KeyFile::list_unreadable_paths` that is readable again. Blocks on the disk.
    /// Returns whether none is left.
    pub fn merge_unreadable_files(&self) -> bool {
        let mut paths = self.file.list_unreadable_paths();
        paths.retain(|path| {
            let result = KeyFile::read_path(path.clone()).and_then(|keys| {
                self.add_keys(&keys);
                self.save_keys(&self.get_keys())?;
                std::fs::remove_file(path).map_err(|source| KeyError::Io { path: path.clone(), source })
            });
            if result.is_ok() {
                // This makes the node report to its peers that the file is gone.
                self.keys.send_modify(|_| {});
            }
            result.inspect_err(|error| tracing::warn!(%error, "API keys or revocations may be missing")).is_err()
        });
        paths.is_empty()
    }

    /// Blocks on the disk.
    pub fn has_unreadable_file(&self) -> bool {
        !self.file.list_unreadable_paths().is_empty()
    }

    /// Returns whether a peer may have keys or revocations that this node has not merged since it started.
    pub fn is_stale(&self) -> bool {
        *self.is_stale.borrow()
    }

    pub fn set_stale(&self, is_stale: bool) {
        self.is_stale.send_replace(is_stale);
    }

    /// Returns whether a key has ever been created, according to this node's list. While it may lack a peer's list, that peer
    /// and the key marker count too.
    pub fn has_group_had_keys(&self) -> bool {
        // A merge precedes the end of `is_stale`, so the list must be read last.
        let has_peer_with_keys =
            || self.membership.get().is_some_and(|membership| membership.get_current().has_peer_with_api_keys());
        self.is_stale() && (self.has_key_marker.get() == Some(&true) || has_peer_with_keys())
            || self.get_keys().has_had_keys()
    }

    /// Saves the key marker, or removes it once the peers confirm that no key exists. Blocks on the disk.
    pub fn update_key_marker(&self) {
        let Some(marker) = self.membership.get().map(|membership| membership.get_api_key_marker()) else { return };
        match (self.is_stale(), self.get_keys().has_had_keys(), marker.is_saved()) {
            (_, true, false) => marker.save_file(),
            (false, false, true) => marker.remove_file(),
            _ => {}
        }
    }

    /// Waits while `is_stale` holds, but only within `PEER_LIST_TIMEOUT` of `set_membership`.
    pub async fn wait_for_peer_lists(&self) {
        if let Some(&deadline) = self.peer_list_deadline.get() {
            let _ = timeout_at(deadline, self.is_stale.subscribe().wait_for(|is_stale| !is_stale)).await;
        }
    }

    /// Returns whether a group may have revoked a key without this node learning of it.
    pub fn is_isolated(&self) -> bool {
        self.membership.get().is_some_and(|membership| membership.get_current().may_miss_api_keys())
            || self.get_key_source().is_some_and(|client| client.may_miss_api_keys())
    }

    /// Returns `Some` on a node without a store, which saves no keys and takes no part in their confirmation.
    fn get_key_source(&self) -> Option<&Arc<StoreClient>> {
        self.store_client.get().filter(|client| client.store_membership.is_none())
    }

    pub fn is_on_store_node(&self) -> bool {
        self.get_key_source().is_none()
    }

    /// Returns whether this node can pass calls to the store although the first key was confirmed without it.
    pub fn has_separate_store(&self) -> bool {
        self.store_client.get().is_some()
    }

    /// Returns false if a group may have confirmed a key or a revocation that this node still lacks.
    pub async fn wait_for_current_keys(&self) -> bool {
        if let Some(client) = self.get_key_source() {
            return client.wait_for_current_api_keys().await;
        }
        match self.membership.get() {
            Some(membership) => membership.get_current().wait_for_current_api_keys().await,
            None => true,
        }
    }

    pub fn set_membership(&self, membership: Arc<Membership>) {
        self.has_key_marker.get_or_init(|| membership.get_api_key_marker().is_saved());
        self.membership.get_or_init(|| membership);
        self.peer_list_deadline.get_or_init(|| Instant::now() + PEER_LIST_TIMEOUT);
    }

    pub fn set_store_client(&self, client: Arc<StoreClient>) {
        self.store_client.get_or_init(|| client);
    }

    pub fn get_keys(&self) -> Arc<KeyList> {
        Arc::clone(&self.keys.borrow())
    }

    /// Returns whether `enforce_revocations` would cancel a new request with `metadata`.
    pub fn is_revoked(&self, metadata: &RequestMetadata) -> bool {
        let (keys, (known_keys, limits)) =
            (self.get_keys(), &mut *self.generation_limits.lock().unwrap_or_else(PoisonError::into_inner));
        if !Arc::ptr_eq(&keys, known_keys) {
            (*limits, *known_keys) = (keys.compute_generation_limits(), keys);
        }
        limits.get(&metadata.key_name).is_some_and(|limit| metadata.key_generation < limit.generation)
    }

    pub fn subscribe_keys(&self) -> watch::Receiver<Arc<KeyList>> {
        self.keys.subscribe()
    }

    /// Blocks for one `stat` unless the file has changed. Deleting or damaging the file never removes a record.
    pub fn reload_file(&self) {
        let known_version = &mut *self.file_version.lock().unwrap_or_else(PoisonError::into_inner);
        let version = get_file_version(&self.file);
        if *known_version == (version, true) || !self.is_on_store_node() {
            return;
        }
        let result = self.file.read().map(|list| {
            self.add_keys(&list);
            // This makes the node save its keys again if the file was deleted or replaced with an older one.
            self.keys.send_if_modified(|keys| **keys != list);
        });
        if std::mem::replace(known_version, (version, result.is_ok())) != *known_version
            && let Err(error) = result
        {
            tracing::warn!(%error, "keeping the previous API keys");
            // This makes the node save its keys, which replaces a damaged file.
            self.keys.send_modify(|_| {});
        }
    }

    fn add_keys(&self, list: &KeyList) {
        self.keys.send_if_modified(|keys| {
            let previous_keys = Arc::clone(keys);
            Arc::make_mut(keys).merge(list);
            *keys != previous_keys
        });
    }

    /// Puts a list from `KeyList::to_json` into effect.
    pub fn merge_peer_keys(&self, json: &[u8]) {
        match serde_json::from_slice(json) {
            Ok(peer_keys) => self.add_keys(&peer_keys),
            Err(_) => tracing::warn!("ignoring a malformed API key list from a peer"),
        }
    }

    /// Puts only the store's list into effect, since no revocation could name a key that it lacks, as after a restore.
    /// Returns false if `json` is malformed.
    pub fn replace_keys(&self, json: &[u8]) -> bool {
        let result = serde_json::from_slice(json).map(|keys| self.keys.send_replace(Arc::new(keys)));
        result.inspect_err(|_| tracing::warn!("the store sent a malformed API key list")).is_ok()
    }

    /// Adds `keys` to the file. Blocks on the disk.
    pub fn save_keys(&self, keys: &KeyList) -> Result<(), KeyError> {
        if keys.is_empty() { Ok(()) } else { self.file.merge_keys(keys) }
    }
}

fn get_file_version(file: &KeyFile) -> FileVersion {
    file.get_path().metadata().ok().map(|metadata| (metadata.ino(), metadata.len(), metadata.modified().ok()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn revocation_covers_the_earlier_generations_of_its_owner() {
        let directory = tempfile::tempdir().unwrap();
        let (ring, mut keys) = (KeyRing::open(KeyFile::new(directory.path())).unwrap(), KeyList::default());
        let list_verdicts = |keys: &KeyList| {
            ring.merge_peer_keys(&keys.to_json());
            [("alice", 0), ("alice", 1), ("bob", 0)].map(|(name, key_generation)| {
                ring.is_revoked(&RequestMetadata { key_name: name.into(), key_generation, ..Default::default() })
            })
        };
        keys.create_key("alice", None).unwrap();
        assert_eq!(list_verdicts(&keys), [false; 3]);
        keys.revoke_keys("alice").unwrap();
        assert_eq!(list_verdicts(&keys), [true, true, false]);
        keys.create_key("alice", None).unwrap();
        assert_eq!(list_verdicts(&keys), [true, false, false]);
    }
}
