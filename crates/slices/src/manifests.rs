//! The manifests in a node's data directory, one file for each revision of which it may have slices.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use caldera_checkpoint::{Checkpoint, Manifest, OpenOptions};
use serde::{Deserialize, Serialize};

use crate::protocol::{encode_message, read_message};
use crate::revision::{Digest, ModelSettings, Revision, SavedRevision, select_revisions};
use crate::store::write_temporary_file;

/// The number is the version of the format. The start of the digest follows.
const FILE_NAME_PREFIX: &str = "manifest-2-";
/// Release 0.7.0 had one manifest, and a copy of its text files. For a rollback, it has the last revision that has served.
const FORMAT_1_FILE_NAME: &str = "manifest-1";
/// Follows the message in that file once this release has run. Release 0.7.0 ignores it, and removes it at each start.
const FORMAT_1_MARKER: u8 = 2;
const FORMAT_1_TOKENIZER_DIRECTORY_NAME: &str = "tokenizer";
/// The length and the checksum of `encode_message`.
const PREFIX_BYTE_COUNT: u64 = 16;
/// Contains `ModelSettings::name` of the last start with the model's files. A node may have no manifest after such a start.
const SOURCE_NAME_FILE_NAME: &str = "source-name";

#[derive(Clone, Debug)]
pub struct ModelOptions {
    pub settings: ModelSettings,
    /// The setting `model_version`, in lower case.
    pub version: Option<String>,
    /// This node's path of the model. It differs from `settings.name` if `[node.settings]` has one.
    pub local_path: PathBuf,
    /// By node name, the model as it is written in `[settings]`, or without that in the node's `[node.settings]`.
    pub configured_names: BTreeMap<String, PathBuf>,
    pub open_options: OpenOptions,
    pub is_draft: bool,
    pub data_directory: PathBuf,
    pub cache_directory: PathBuf,
}

/// Precedes the manifest in a file of format 2.
#[derive(Serialize, Deserialize)]
struct ManifestHeader {
    digest: Digest,
    settings: ModelSettings,
    /// Only release 0.8.0 uses this and `source_stamp`.
    predecessors: Vec<Digest>,
    is_accepted: bool,
    local_name: Option<PathBuf>,
    source_stamp: Option<[[u8; 16]; 2]>,
    sequence_number: u64,
}

/// Returns `None` if the file is unreadable or damaged.
fn read_manifest_file(path: &Path) -> Option<(SavedRevision, Manifest)> {
    let mut file = File::open(path).ok()?;
    if path.ends_with(FORMAT_1_FILE_NAME) {
        let (_digest, _time_ns, settings, manifest, _change_time_ns): (Digest, u64, ModelSettings, Manifest, u64) =
            read_message(&mut file).ok()?;
        let revision = Revision::new(&manifest, settings);
        return Some((SavedRevision { revision, local_name: None, is_accepted: true, sequence_number: 0 }, manifest));
    }
    let (ManifestHeader { settings, is_accepted, local_name, sequence_number, .. }, manifest) =
        read_message(&mut file).ok()?;
    let revision = Revision::new(&manifest, settings);
    Some((SavedRevision { revision, local_name, is_accepted, sequence_number }, manifest))
}

/// Returns whether `path` is an intact manifest of format 1 without `FORMAT_1_MARKER`.
fn is_written_by_format_1_release(path: &Path) -> bool {
    let is_unmarked = |mut file: File| {
        let mut byte_count = [0; 8];
        file.read_exact(&mut byte_count).ok()?;
        Some(file.metadata().ok()?.len().checked_sub(PREFIX_BYTE_COUNT)? == u64::from_le_bytes(byte_count))
    };
    File::open(path).ok().and_then(is_unmarked) == Some(true) && read_manifest_file(path).is_some()
}

impl ModelOptions {
    /// Returns the directories of the durable and of the cached slices.
    pub(crate) fn list_directories(&self) -> [PathBuf; 2] {
        let name = if self.is_draft { "draft-model" } else { "model" };
        [self.data_directory.join("slices").join(name), self.cache_directory.join("replicated-slices").join(name)]
    }

    fn get_manifest_path(&self, digest: &Digest) -> PathBuf {
        let prefix = u64::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes"));
        self.list_directories()[0].join(format!("{FILE_NAME_PREFIX}{prefix:016x}"))
    }

    pub(crate) fn list_manifest_paths(&self) -> Vec<PathBuf> {
        let entries = self.list_directories()[0].read_dir().into_iter().flatten().flatten();
        let is_manifest = |name: &str| name == FORMAT_1_FILE_NAME || name.starts_with(FILE_NAME_PREFIX);
        entries.filter(|entry| entry.file_name().to_str().is_some_and(is_manifest)).map(|entry| entry.path()).collect()
    }

    fn get_format_1_path(&self) -> PathBuf {
        self.list_directories()[0].join(FORMAT_1_FILE_NAME)
    }

    pub(crate) fn has_format_1_release_run_last(&self) -> bool {
        is_written_by_format_1_release(&self.get_format_1_path())
    }

    /// Deletes the pin and the manifests from before a rollback, if release 0.7.0 has run last. That has kept only its own
    /// revision.
    pub(crate) fn complete_upgrade(&self) -> Result<()> {
        if !self.has_format_1_release_run_last() {
            return Ok(());
        }
        let format_1_path = self.get_format_1_path();
        let mark_file = || {
            self.list_manifest_paths().iter().filter(|&path| *path != format_1_path).try_for_each(fs::remove_file)?;
            if self.get_pin_path().exists() {
                fs::remove_file(self.get_pin_path())?;
            }
            let [directory, _] = self.list_directories();
            directory.ancestors().take(2).try_for_each(|directory| File::open(directory)?.sync_all())?;
            let mut file = File::options().append(true).open(&format_1_path)?;
            file.write_all(&[FORMAT_1_MARKER]).and_then(|()| file.sync_all())
        };
        mark_file().with_context(|| format!("cannot write {}", format_1_path.display()))
    }

    /// Returns each digest once, in the order in which this node has last opened them.
    pub(crate) fn list_saved_revisions(&self) -> Vec<SavedRevision> {
        let path = self.get_format_1_path();
        let paths = if is_written_by_format_1_release(&path) { vec![path] } else { self.list_manifest_paths() };
        let mut files = Vec::from_iter(paths.iter().filter_map(|path| Some(read_manifest_file(path)?.0)));
        files.sort_by_key(|saved| (saved.revision.digest, std::cmp::Reverse(saved.sequence_number)));
        files.dedup_by_key(|saved| saved.revision.digest);
        files.sort_by_key(|saved| saved.sequence_number);
        // A path that has moved from `[settings]` to `[node.settings]` names the same model.
        for saved in &mut files {
            if self.local_path != self.settings.name && saved.revision.settings.name == self.local_path {
                saved.local_name = Some(self.settings.name.clone());
            }
        }
        files
    }

    pub(crate) fn load_manifest(&self, digest: &Digest) -> Option<Manifest> {
        let paths = [self.get_manifest_path(digest), self.get_format_1_path()];
        let mut files = paths.iter().filter_map(|path| read_manifest_file(path));
        files.find_map(|(saved, manifest)| (saved.revision.digest == *digest).then_some(manifest))
    }

    /// Replaces `path`, a file in the data directory, atomically and durably.
    pub(crate) fn write_file(&self, path: &Path, bytes: &[u8]) -> Result<()> {
        let directory = path.parent().expect("path is in a directory");
        let write_file = || {
            fs::create_dir_all(directory)?;
            fs::rename(write_temporary_file(directory, &[bytes])?, path)?;
            let mut directories = directory.ancestors().take_while(|path| path.starts_with(&self.data_directory));
            directories.try_for_each(|directory| File::open(directory)?.sync_all())
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }

    fn read_source_name(&self) -> Option<PathBuf> {
        fs::read_to_string(self.list_directories()[0].join(SOURCE_NAME_FILE_NAME)).ok().map(PathBuf::from)
    }

    /// Records that this node has the files of the model `settings.name`.
    pub(crate) fn save_source_name(&self) -> Result<()> {
        if self.read_source_name().as_ref() == Some(&self.settings.name) {
            return Ok(());
        }
        self.write_file(
            &self.list_directories()[0].join(SOURCE_NAME_FILE_NAME),
            self.settings.name.as_os_str().as_encoded_bytes(),
        )
    }

    /// Returns whether `settings.name` differs from that of this node's last start with the model's files.
    pub(crate) fn has_changed_name(&self) -> bool {
        self.read_source_name().is_some_and(|name| name != self.settings.name)
    }

    /// Records that this node opens `revision`. `saved` is the result of `list_saved_revisions`.
    pub(crate) fn save_manifest(
        &self,
        revision: &Revision,
        manifest: &Manifest,
        saved: &[SavedRevision],
    ) -> Result<()> {
        let is_last = saved.last().is_some_and(|last| last.revision.digest == revision.digest);
        let sequence_number = saved.last().map_or(0, |last| last.sequence_number + u64::from(!is_last)).max(1);
        let local_name = Some(self.settings.name.clone());
        let is_accepted = saved.iter().any(|saved| saved.revision.digest == revision.digest && saved.is_accepted);
        let entry = SavedRevision { revision: revision.clone(), local_name, is_accepted, sequence_number };
        if saved.last() == Some(&entry) {
            return Ok(());
        }
        let header = ManifestHeader {
            digest: revision.digest,
            settings: entry.revision.settings,
            predecessors: Vec::new(),
            is_accepted,
            local_name: entry.local_name,
            source_stamp: None,
            sequence_number,
        };
        let write_entry =
            |()| self.write_file(&self.get_manifest_path(&revision.digest), &encode_message(&(&header, manifest)));
        match self.complete_upgrade().and_then(write_entry) {
            // A full disk must not prevent a restart with the same revision.
            Err(error) if is_last => {
                tracing::warn!("{error:#}");
                Ok(())
            }
            result => result,
        }
    }

    /// Writes the saved revision `digest` in format 1, unless that file has it.
    fn save_format_1_manifest(&self, digest: &Digest) -> Result<()> {
        let (saved, manifest) =
            read_manifest_file(&self.get_manifest_path(digest)).context("its manifest is unreadable")?;
        let (path, settings) = (self.get_format_1_path(), &saved.revision.settings);
        if read_manifest_file(&path).is_some_and(|(other, _)| other.revision.settings == *settings) {
            return Ok(());
        }
        let (time_ns, change_time_ns) = (0_u64, 0_u64);
        let mut bytes = encode_message(&(digest, time_ns, settings, manifest, change_time_ns));
        bytes.push(FORMAT_1_MARKER);
        self.write_file(&path, &bytes)
    }

    /// Deletes all manifests but that of `retained_digest`, which remains in both formats.
    pub(crate) fn delete_manifests(&self, retained_digest: Option<&Digest>) -> Result<()> {
        for path in self.list_manifest_paths() {
            if read_manifest_file(&path).is_some_and(|(saved, _)| Some(&saved.revision.digest) == retained_digest) {
                continue;
            }
            let delete_file = || {
                let tokenizer_directory = path.with_file_name(FORMAT_1_TOKENIZER_DIRECTORY_NAME);
                if path.ends_with(FORMAT_1_FILE_NAME) && tokenizer_directory.exists() {
                    fs::remove_dir_all(tokenizer_directory)?;
                }
                fs::remove_file(&path)
            };
            delete_file().with_context(|| format!("cannot delete {}", path.display()))?;
        }
        if let Some(Err(error)) = retained_digest.map(|digest| self.save_format_1_manifest(digest)) {
            tracing::warn!("release 0.7.0 would need the model's files after a rollback: {error:#}");
        }
        Ok(())
    }

    /// Returns the model that release 0.7.0 or 0.8.0 has last served on this node, if it has the configured name. Those
    /// saved no pin, but format 1 has a revision that all nodes have served, and only a peer's offer led to a later one.
    pub(crate) fn load_manifest_of_earlier_release(&self) -> Option<Manifest> {
        let saved = self.list_saved_revisions();
        let served_digest = read_manifest_file(&self.get_format_1_path()).map(|(served, _)| served.revision.digest);
        let last = saved.iter().rfind(|saved| saved.is_accepted || Some(saved.revision.digest) == served_digest)?;
        last.has_name(&self.settings).then(|| self.load_manifest(&last.revision.digest))?
    }

    /// Returns the model of the saved manifest without its weights, if the node would start with it.
    pub fn describe_saved_model(&self) -> Option<Checkpoint> {
        let (offers, pinned_version) = (Default::default(), self.load_pin().map(|pin| pin.version));
        let candidate =
            select_revisions(self, pinned_version.as_deref(), &self.list_saved_revisions(), &offers).pop()?;
        Checkpoint::open_manifest(&self.load_manifest(&candidate.revision.digest)?, self.open_options).ok()
    }
}
