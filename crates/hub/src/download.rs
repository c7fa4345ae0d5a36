//! The cache of one repository, and the order in which it is filled.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use indicatif::{HumanBytes, ProgressBar, ProgressStyle};

use crate::client::{HubClient, RemoteFile};
use crate::header::download_header;
use crate::reference::{COMPANION_NAMES, ModelReference};
use crate::{Content, HubError, HubOptions, Result, convert_io_error};

const LOCK_FILE_NAME: &str = "caldera.lock";
/// What the request store needs to accept requests, since a node's cache is in its data directory by default.
const RESERVED_BYTE_COUNT: u64 = 256 << 20;

pub(crate) struct RepositoryCache {
    pub directory: PathBuf,
}

impl RepositoryCache {
    pub fn new(cache_directory: &Path, repository: &str) -> Self {
        Self { directory: cache_directory.join(format!("models--{}", repository.replace('/', "--"))) }
    }

    fn read_commit(&self) -> Option<String> {
        Some(fs::read_to_string(self.directory.join("refs/main")).ok()?.trim().to_owned())
    }

    fn get_snapshot(&self, commit: &str) -> PathBuf {
        self.directory.join("snapshots").join(commit)
    }

    /// It is like a snapshot, but its weight files end after their headers, so other programs must not see it.
    fn get_header_snapshot(&self, commit: &str) -> PathBuf {
        self.directory.join("caldera-headers").join(commit)
    }

    /// An empty file in it records that the repository has no file of that name, as in `huggingface_hub`.
    fn get_absence_directory(&self, commit: &str) -> PathBuf {
        self.directory.join(".no_exist").join(commit)
    }

    /// Returns the path of a cached copy that has every required file, and whether it is known to lack no other file.
    pub fn find_model(&self, reference: &ModelReference, content: Content) -> Option<(PathBuf, bool)> {
        let commit = self.read_commit()?;
        let header_snapshot = (content != Content::Weights).then(|| self.get_header_snapshot(&commit));
        let mut snapshots = [self.get_snapshot(&commit)].into_iter().chain(header_snapshot);
        let (reference, snapshot) =
            snapshots.find_map(|snapshot| Some((reference.find_in_snapshot(&snapshot, content)?, snapshot)))?;
        let has_companion_files = reference.has_companion_files(&snapshot, &self.get_absence_directory(&commit));
        Some((reference.get_model_path(&snapshot), has_companion_files))
    }

    pub fn has_unreferenced_copy(&self, reference: &ModelReference) -> bool {
        let mut snapshots = self.directory.join("snapshots").read_dir().into_iter().flatten().flatten();
        self.read_commit().is_none()
            && snapshots.any(|entry| reference.find_in_snapshot(&entry.path(), Content::Weights).is_some())
    }

    pub fn delete_partial_files(&self) -> Result<()> {
        let lock = File::open(self.directory.join(LOCK_FILE_NAME)).ok().filter(|file| file.try_lock().is_ok());
        let entries = lock.iter().flat_map(|_| self.directory.join("blobs").read_dir()).flatten().flatten();
        let mut paths =
            entries.map(|entry| entry.path()).filter(|path| path.extension() == Some("incomplete".as_ref()));
        paths.try_for_each(|path| fs::remove_file(&path).map_err(convert_io_error(&path)))
    }

    /// Fails before a download that would fill the disk. Small files need no reserve.
    fn check_free_space(&self, byte_count: u64) -> Result<()> {
        let file_system = rustix::fs::statvfs(&self.directory).map_err(io::Error::from);
        let file_system = file_system.map_err(convert_io_error(&self.directory))?;
        let free_byte_count = file_system.f_bavail.saturating_mul(file_system.f_frsize);
        let required_byte_count = byte_count.saturating_add(byte_count.min(RESERVED_BYTE_COUNT));
        if free_byte_count < required_byte_count {
            return Err(HubError::Refused(format!(
                "the disk of {} is too full: the download needs {} with its reserve, and {} are free",
                self.directory.display(),
                HumanBytes(required_byte_count),
                HumanBytes(free_byte_count)
            )));
        }
        Ok(())
    }

    /// Downloads those of `files` that are missing, and links all into `snapshot`.
    fn add_files(&self, client: &HubClient, commit: &str, files: &[RemoteFile], snapshot: &Path) -> Result<()> {
        let get_blob_path =
            |file: &RemoteFile| file.get_blob_name().map(|name| self.directory.join("blobs").join(name));
        let files: Vec<_> = files.iter().filter(|file| !snapshot.join(&file.path).exists()).collect();
        let is_missing = |file: &&&RemoteFile| !get_blob_path(file).is_ok_and(|path| path.exists());
        let byte_count = files.iter().filter(is_missing).map(|file| file.size).sum();
        let count_remaining_bytes = |file: &&RemoteFile| {
            let partial_file =
                get_blob_path(file).ok().and_then(|path| path.with_extension("incomplete").metadata().ok());
            file.size.saturating_sub(partial_file.map_or(0, |status| status.len()))
        };
        self.check_free_space(files.iter().filter(is_missing).map(count_remaining_bytes).sum())?;
        if byte_count > 0 {
            eprintln!("Downloading {} to {}", HumanBytes(byte_count), self.directory.display());
        }
        let style = ProgressStyle::with_template("{msg} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}");
        let progress = ProgressBar::new(byte_count).with_style(style.expect("the template is valid"));
        for file in files {
            let (blob_path, link_path) = (get_blob_path(file)?, snapshot.join(&file.path));
            if !blob_path.exists() {
                progress.set_message(file.path.clone());
                client.download_file(commit, file, &blob_path, &progress)?;
            }
            let target = "../".repeat(1 + file.path.split('/').count()) + "blobs/" + file.get_blob_name()?;
            create_link(&target, &link_path).map_err(convert_io_error(&link_path))?;
        }
        progress.finish_and_clear();
        Ok(())
    }
}

/// `partial_copy` has every required file, and may lack companion files.
pub(crate) fn download_model(
    reference: &ModelReference,
    content: Content,
    cache: &RepositoryCache,
    options: &HubOptions,
    partial_copy: Option<PathBuf>,
) -> Result<PathBuf> {
    let client = HubClient::new(&reference.repository, options)?;
    let commit = cache.read_commit().map_or_else(|| client.get_commit(), Ok)?;
    let files = match (client.list_files(&commit), &partial_copy) {
        (Err(error), Some(path)) => {
            eprintln!("Using {}, which may lack a chat template or sampling defaults: {error}", path.display());
            return Ok(path.clone());
        }
        (files, _) => files?,
    };
    let reference = &reference.resolve_type(files.iter().map(|file| file.path.as_str()))?;
    let small_files = reference.select_small_files(&files)?;
    let is_complete = |path: &PathBuf| small_files.iter().all(|file| path.join(&file.path).exists());
    // A complete copy only gets the records of absent files, so it may be read-only.
    let complete_copy = partial_copy.filter(is_complete);
    download_files(reference, content, cache, &client, &commit, &files).or_else(|error| complete_copy.ok_or(error))
}

fn download_files(
    reference: &ModelReference,
    content: Content,
    cache: &RepositoryCache,
    client: &HubClient,
    commit: &str,
    files: &[RemoteFile],
) -> Result<PathBuf> {
    let small_files = reference.select_small_files(files)?;

    let (directory, absence_directory) = (&cache.directory, cache.get_absence_directory(commit));
    for path in [&directory.join("blobs"), &directory.join("refs"), &absence_directory] {
        fs::create_dir_all(path).map_err(convert_io_error(path))?;
    }
    // Serializes the nodes that share a cache. Each later one finds the blobs present.
    let lock_path = directory.join(LOCK_FILE_NAME);
    let _lock =
        File::create(&lock_path).and_then(|file| file.lock().map(|()| file)).map_err(convert_io_error(&lock_path))?;

    let mut snapshot = cache.get_snapshot(commit);
    cache.add_files(client, commit, &small_files, &snapshot)?;
    for name in COMPANION_NAMES.into_iter().filter(|&name| files.iter().all(|file| file.path != name)) {
        write_file(&absence_directory.join(name), &[])?;
    }
    if content == Content::Weights {
        cache.add_files(client, commit, &reference.select_weight_files(files, &snapshot)?, &snapshot)?;
    } else if !reference.has_required_files(&snapshot, content) {
        let weight_files = reference.select_weight_files(files, &snapshot)?;
        snapshot = cache.get_header_snapshot(commit);
        cache.add_files(client, commit, &small_files, &snapshot)?;
        for file in weight_files.iter().filter(|file| !snapshot.join(&file.path).exists()) {
            write_file(&snapshot.join(&file.path), &download_header(client, commit, file)?)?;
        }
    }
    write_file(&directory.join("refs/main"), commit.as_bytes())?;
    Ok(reference.get_model_path(&snapshot))
}

/// `path` never holds a part of `bytes`, even after a loss of power.
fn write_file(path: &Path, bytes: &[u8]) -> Result<()> {
    let partial_path = path.with_added_extension("incomplete");
    let file = path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| File::create(&partial_path));
    let outcome = file.and_then(|mut file| file.write_all(bytes).and_then(|()| file.sync_all()));
    outcome.and_then(|()| fs::rename(&partial_path, path)).map_err(convert_io_error(path))
}

fn create_link(target: &str, link_path: &Path) -> io::Result<()> {
    link_path.parent().map_or(Ok(()), fs::create_dir_all)?;
    if link_path.is_symlink() {
        fs::remove_file(link_path)?;
    }
    std::os::unix::fs::symlink(target, link_path)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn file_is_not_renamed_if_its_sync_fails() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("main");
        // This device accepts writes, and `fsync` returns EINVAL.
        create_link("/dev/null", &path.with_added_extension("incomplete")).unwrap();
        assert!(write_file(&path, b"revision").is_err() && !path.exists());
    }
}
