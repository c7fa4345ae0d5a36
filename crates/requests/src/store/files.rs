//! The files of a store: permissions, the disk reserve, quarantined files, and a received image.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use caldera_system::is_unreadable_block;

use super::StoreError;
use super::overwrite::erase_file;
use super::progress::sync_with_progress;
use super::space::{RESERVE_NAME, SpaceState};
use crate::options::RequestOptions;

const FILE_PREFIX: &str = "requests.";
const DATABASE_NAME: &str = "requests.sqlite3";
const CORRUPT_PREFIX: &str = "requests.corrupt-";
/// A store of an older format, or one that an image replaces.
const REPLACED_PREFIX: &str = "requests.replaced-";
/// See `checksum_file`.
const CHECKSUM_NAME: &str = "requests.checksums";
const IMAGE_NAME: &str = "requests.image";
/// Versions 0.5.0 and 0.6.0 had only the first segment.
const TOKEN_LOG_NAMES: [&str; 2] = ["requests.tokens", "requests.tokens-2"];
/// An empty file. It says that the store may lack records of a quarantined file that was erased before a merge.
const LOSS_MARKER_NAME: &str = "requests.incomplete";
/// Only version 0.6.0 wrote this file, at the end of each merge.
pub(super) const OBSOLETE_EPOCH_FILE_NAME: &str = "requests.epoch";
const WAL_SUFFIX: &str = "-wal";
/// Of the file beside a quarantined database that a merge has not replaced.
const PARTIAL_EXTENSION: &str = "partial";
/// Of an empty file beside a quarantined database whose erasure is due. It has no block that could become unreadable.
const ERASURE_MARKER_EXTENSION: &str = "erase";

/// The verification of this size takes about 0.3 s.
const MIN_UNVERIFIED_BYTE_COUNT: u64 = 32 << 20;

/// The unit in which a read fails.
pub(super) const BLOCK_BYTE_COUNT: u64 = 4096;

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        if is_out_of_space(&error) { Self::DiskFull } else { Self::Io(error.to_string()) }
    }
}

pub(super) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge)
}

pub(super) fn convert_read_error(error: io::Error) -> StoreError {
    if is_unreadable_block(&error) {
        StoreError::Corrupt(format!("a block is unreadable: {error}"))
    } else {
        error.into()
    }
}

/// Reads the first `byte_count` bytes of a file, with zeros in place of each unreadable block.
pub(super) struct DamagedFileReader<'a, F> {
    file: &'a F,
    pub offset: u64,
    byte_count: u64,
    pub unreadable_offsets: Vec<u64>,
}

impl<'a, F> DamagedFileReader<'a, F> {
    pub fn new(file: &'a F, byte_count: u64) -> Self {
        Self { file, offset: 0, byte_count, unreadable_offsets: Vec::new() }
    }
}

impl<F: FileExt> Read for DamagedFileReader<'_, F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let block_end = (self.offset + 1).next_multiple_of(BLOCK_BYTE_COUNT).min(self.byte_count);
        let max_byte_count = buffer.len().min((block_end - self.offset) as usize);
        let buffer = &mut buffer[..max_byte_count];
        let byte_count = match self.file.read_at(buffer, self.offset) {
            Err(error) if is_unreadable_block(&error) => {
                tracing::warn!(%error, offset = self.offset, "skipping an unreadable block of the request store");
                self.unreadable_offsets.push(self.offset - self.offset % BLOCK_BYTE_COUNT);
                buffer.fill(0);
                buffer.len()
            }
            result => result?,
        };
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}

#[derive(Clone)]
pub(crate) struct StoreFiles {
    pub directory: PathBuf,
    /// New requests are refused if less is available.
    pub min_free_byte_count: u64,
    /// `RequestOptions::retention`, by which format 3 backdated requests.
    pub retention: Duration,
    pub space_state: Arc<SpaceState>,
    /// A start verifies a smaller database whole, and so it needs no `checksum_file`.
    pub min_unverified_byte_count: u64,
}

pub(super) fn open_private_file(path: &Path) -> io::Result<File> {
    let file = OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    // A file restored from a backup may have wider permissions.
    file.set_permissions(Permissions::from_mode(0o600))?;
    Ok(file)
}

pub(super) fn get_wal_path(database_path: &Path) -> PathBuf {
    let mut path = database_path.as_os_str().to_owned();
    path.push(WAL_SUFFIX);
    path.into()
}

pub(super) fn get_partial_state_path(database_path: &Path) -> PathBuf {
    database_path.with_added_extension(PARTIAL_EXTENSION)
}

pub(super) fn get_erasure_marker_path(database_path: &Path) -> PathBuf {
    database_path.with_added_extension(ERASURE_MARKER_EXTENSION)
}

/// Returns whether the database at `path` was quarantined because it had failed a check.
pub(super) fn is_corrupt_database(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(CORRUPT_PREFIX.as_bytes()))
}

/// Returns the device and inode numbers of a database and of its WAL, or `None` for a file that does not exist.
pub(super) fn get_file_ids(database_path: &Path) -> io::Result<[Option<(u64, u64)>; 2]> {
    let get_file_id = |path: &Path| match path.metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(|metadata| Some((metadata.dev(), metadata.ino()))),
    };
    Ok([get_file_id(database_path)?, get_file_id(&get_wal_path(database_path))?])
}

impl StoreFiles {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.to_owned(),
            min_free_byte_count: 0,
            retention: RequestOptions::default().retention,
            space_state: Arc::default(),
            min_unverified_byte_count: MIN_UNVERIFIED_BYTE_COUNT,
        }
    }

    pub fn get_database_path(&self) -> PathBuf {
        self.directory.join(DATABASE_NAME)
    }

    pub fn get_checksum_path(&self) -> PathBuf {
        self.directory.join(CHECKSUM_NAME)
    }

    pub fn remove_checksum_file(&self) -> io::Result<()> {
        self.erase_files(CHECKSUM_NAME, &|| {})
    }

    pub fn get_token_log_paths(&self) -> [PathBuf; 2] {
        TOKEN_LOG_NAMES.map(|name| self.directory.join(name))
    }

    /// Creates the database file for its owner only. SQLite gives a new WAL the same permissions.
    pub fn create_database_file(&self) -> io::Result<PathBuf> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.directory)?;
        self.complete_quarantine()?;
        self.remove_obsolete_epoch_file();
        let path = self.get_database_path();
        open_private_file(&path)?;
        if get_wal_path(&path).try_exists()? {
            open_private_file(&get_wal_path(&path))?;
        }
        self.sync_directory()?;
        // The data directory may be new too. A parent that cannot be read was not written by this user.
        if let Ok(parent) = File::open(self.directory.join("..")) {
            let _ = sync_with_progress(&parent);
        }
        Ok(path)
    }

    /// SQLite holds no POSIX lock on the WAL, so closing this descriptor releases none.
    pub fn sync_wal(database_path: &Path) -> io::Result<()> {
        sync_with_progress(&File::open(get_wal_path(database_path))?)
    }

    pub fn create_quarantine_path(&self, is_corrupt: bool) -> PathBuf {
        let prefix = if is_corrupt { CORRUPT_PREFIX } else { REPLACED_PREFIX };
        self.directory.join(format!("{prefix}{:016x}", rand::random::<u64>()))
    }

    /// Renames the database and its WAL, and returns the new path. No connection may be open.
    ///
    /// SQLite deletes a WAL beside an empty database, so the WAL moves first. After a crash between the renames,
    /// `complete_quarantine` does the second.
    pub fn quarantine_database(&self, is_corrupt: bool) -> io::Result<PathBuf> {
        let (source, target) = (self.get_database_path(), self.create_quarantine_path(is_corrupt));
        if get_wal_path(&source).try_exists()? {
            fs::rename(get_wal_path(&source), get_wal_path(&target))?;
            self.sync_directory()?;
        }
        fs::rename(source, &target)?;
        self.sync_directory().map(|()| target)
    }

    fn complete_quarantine(&self) -> io::Result<()> {
        let source = self.get_database_path();
        for path in self.list_files(&[CORRUPT_PREFIX, REPLACED_PREFIX])? {
            let target = path.to_str().and_then(|path| path.strip_suffix(WAL_SUFFIX)).map(Path::new);
            match target {
                Some(target) if target.try_exists()? => {}
                Some(target) if source.try_exists()? && !get_wal_path(&source).try_exists()? => {
                    fs::rename(&source, target)?
                }
                // An operator has removed only the database. The WAL is salvaged and erased beside an empty one.
                Some(target) => drop(open_private_file(target)?),
                None => {}
            }
        }
        Ok(())
    }

    /// Returns the largest first, since the file of a torn commit only extends the records of another.
    pub fn list_quarantined_databases(&self) -> io::Result<Vec<PathBuf>> {
        let mut paths = self.list_files(&[CORRUPT_PREFIX, REPLACED_PREFIX])?;
        paths.retain(|path| {
            ![WAL_SUFFIX, PARTIAL_EXTENSION, ERASURE_MARKER_EXTENSION]
                .iter()
                .any(|suffix| path.to_string_lossy().ends_with(suffix))
        });
        paths.sort_by_cached_key(|path| std::cmp::Reverse(path.metadata().map_or(0, |metadata| metadata.len())));
        Ok(paths)
    }

    pub fn has_loss_marker(&self) -> bool {
        self.directory.join(LOSS_MARKER_NAME).try_exists().unwrap_or(true)
    }

    pub fn create_loss_marker(&self) -> io::Result<()> {
        open_private_file(&self.directory.join(LOSS_MARKER_NAME)).and_then(|_| self.sync_directory())
    }

    pub fn remove_loss_marker(&self) -> io::Result<()> {
        match fs::remove_file(self.directory.join(LOSS_MARKER_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| self.sync_directory()),
        }
    }

    pub fn get_image_path(&self) -> PathBuf {
        self.directory.join(IMAGE_NAME)
    }

    /// Offset 0 starts a new image.
    pub fn write_image(&self, offset: u64, bytes: &[u8], record_progress: &dyn Fn()) -> io::Result<()> {
        const SYNC_BYTE_COUNT: u64 = 256 << 20;
        if offset == 0 {
            self.remove_image(record_progress)?;
        }
        let file = open_private_file(&self.get_image_path())?;
        file.write_all_at(bytes, offset)?;
        // This keeps the last sync of a large image shorter than the stall timeout.
        if (offset + bytes.len() as u64) / SYNC_BYTE_COUNT > offset / SYNC_BYTE_COUNT {
            file.sync_data()
        } else {
            Ok(())
        }
    }

    /// Replaces the database with the image, and erases it. No connection may be open, so that neither has a WAL.
    /// After a crash in between, the next process salvages the records of the quarantined file.
    pub fn install_image(&self, record_progress: &dyn Fn()) -> io::Result<()> {
        let replaced_path = self.quarantine_database(false)?;
        fs::rename(self.get_image_path(), self.get_database_path())?;
        self.sync_directory()?;
        self.erase_database(&replaced_path, record_progress)
    }

    pub fn remove_image(&self, record_progress: &dyn Fn()) -> io::Result<()> {
        self.erase_database(&self.get_image_path(), record_progress)
    }

    /// Overwrites a database and its WAL before it unlinks them, since they hold client text. A crash in between must
    /// leave no file that is salvaged in part, so they first get the name of an image, which is never read at a start.
    pub fn erase_database(&self, path: &Path, record_progress: &dyn Fn()) -> io::Result<()> {
        let target = self.directory.join(format!("{IMAGE_NAME}-{:016x}", rand::random::<u64>()));
        let list_paths = |path: &Path| {
            [get_wal_path(path), path.to_owned(), get_partial_state_path(path), get_erasure_marker_path(path)]
        };
        for (source, target) in list_paths(path).into_iter().zip(list_paths(&target)) {
            if source.try_exists()? {
                fs::rename(source, target)?;
                self.sync_directory()?;
            }
        }
        self.finish_erasures(record_progress)
    }

    /// Copies every file of the store except the reserve into `target_directory`, with zeros for each unreadable block.
    pub fn copy_files(&self, target_directory: &Path) -> io::Result<()> {
        for path in self.list_files(&[FILE_PREFIX])? {
            if let Some(name) = path.file_name().filter(|&name| name != RESERVE_NAME && path.is_file()) {
                let (source, mut target) = (File::open(&path)?, open_private_file(&target_directory.join(name))?);
                io::copy(&mut DamagedFileReader::new(&source, source.metadata()?.len()), &mut target)?;
            }
        }
        Ok(())
    }

    /// Replaces the database and every quarantined one with the database of `source`. No connection may be open.
    pub fn replace_databases(&self, source: &Self) -> io::Result<()> {
        if get_wal_path(&source.get_database_path()).metadata().is_ok_and(|metadata| metadata.len() > 0) {
            return Err(io::Error::other(
                "the write-ahead log of the new store is not empty; check the free disk space",
            ));
        }
        self.remove_image(&|| {})?;
        fs::rename(source.get_database_path(), self.get_image_path())?;
        self.install_image(&|| {})?;
        self.list_quarantined_databases()?.iter().try_for_each(|path| self.erase_database(path, &|| {}))
    }

    /// Overwrites and unlinks every file of the store, and removes its directory, which has no other file.
    pub fn erase_directory(&self) -> io::Result<()> {
        self.release_reserve();
        self.erase_files(FILE_PREFIX, &|| {})?;
        fs::remove_dir_all(&self.directory)
    }

    /// Overwrites and unlinks the files that `erase_database` has renamed, also in an earlier process.
    fn finish_erasures(&self, record_progress: &dyn Fn()) -> io::Result<()> {
        self.erase_files(&format!("{IMAGE_NAME}-"), record_progress)
    }

    fn erase_files(&self, prefix: &str, record_progress: &dyn Fn()) -> io::Result<()> {
        for path in self.list_files(&[prefix])? {
            erase_file(&path, record_progress)?;
            self.sync_directory()?;
        }
        Ok(())
    }

    fn list_files(&self, prefixes: &[&str]) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            if prefixes.iter().any(|prefix| entry.file_name().to_string_lossy().starts_with(prefix)) {
                paths.push(entry.path());
            }
        }
        Ok(paths)
    }

    pub(super) fn sync_directory(&self) -> io::Result<()> {
        sync_with_progress(&File::open(&self.directory)?)
    }
}
