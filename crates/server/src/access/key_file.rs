//! Reads and replaces the key list in a data directory.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use caldera_cluster::network::API_KEY_FILE_NAME;
use caldera_requests::flag_legacy_directory;
use caldera_system::is_unreadable_block;

use super::keys::{CHECKSUM_LENGTH, KeyError, KeyList, StoredKeyRecord};

const UNREADABLE_FILE_PREFIX: &str = "api-keys.unreadable-";
pub(super) const CORRUPT_FILE_PREFIX: &str = "api-keys.corrupt-";
const DISABLED_FILE_PREFIX: &str = "api-keys.disabled-";
const READ_RETRY_DELAY: std::time::Duration = std::time::Duration::from_secs(2);
const LOCK_FILE_NAME: &str = "api-keys.lock";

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
