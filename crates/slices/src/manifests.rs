//! The manifests in a node's data directory, one file for each revision of which it may have slices.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use caldera_checkpoint::{Checkpoint, Manifest, OpenOptions};

use crate::protocol::{encode_message, read_message};
use crate::revision::{Digest, ModelSettings, Revision, SavedRevision, SourceStamp, select_revisions};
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
    /// This node's path of the model. It differs from `settings.name` if `[node.settings]` has one.
    pub local_path: PathBuf,
    /// By node name, the model as it is written in `[settings]`, or without that in the node's `[node.settings]`.
    pub configured_names: BTreeMap<String, PathBuf>,
    pub open_options: OpenOptions,
    pub is_draft: bool,
    pub data_directory: PathBuf,
    pub cache_directory: PathBuf,
}

/// Returns `None` if the file is unreadable or damaged.
fn read_manifest_file(path: &Path) -> Option<(SavedRevision, Manifest)> {
    let mut file = File::open(path).ok()?;
    if !path.ends_with(FORMAT_1_FILE_NAME) {
        return read_message(&mut file).ok();
    }
    let (digest, _time_ns, settings, manifest, _change_time_ns): (Digest, u64, ModelSettings, Manifest, u64) =
        read_message(&mut file).ok()?;
    let revision = Revision { digest, settings, predecessors: Vec::new(), is_accepted: true };
    Some((SavedRevision { revision, local_name: None, source_stamp: None, sequence_number: 0 }, manifest))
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

    /// Deletes the manifests from before a rollback, if release 0.7.0 has run last. That has kept only its own revision.
    fn complete_upgrade(&self) -> Result<()> {
        let format_1_path = self.get_format_1_path();
        if !is_written_by_format_1_release(&format_1_path) {
            return Ok(());
        }
        let mark_file = || {
            self.list_manifest_paths().iter().filter(|&path| *path != format_1_path).try_for_each(fs::remove_file)?;
            File::open(&self.list_directories()[0])?.sync_all()?;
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
        source_stamp: Option<SourceStamp>,
        manifest: &Manifest,
        saved: &[SavedRevision],
    ) -> Result<()> {
        let is_last = saved.last().is_some_and(|last| last.revision.digest == revision.digest);
        let sequence_number = saved.last().map_or(0, |last| last.sequence_number + u64::from(!is_last)).max(1);
        let local_name = Some(self.settings.name.clone());
        let entry = SavedRevision { revision: revision.clone(), local_name, source_stamp, sequence_number };
        if saved.last() == Some(&entry) {
            return Ok(());
        }
        let write_entry =
            |()| self.write_file(&self.get_manifest_path(&revision.digest), &encode_message(&(&entry, manifest)));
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

    /// Fails if `checkpoint`, which reads the model's own files, lacks a text file of the revision that this node opened
    /// last, or without one of its last start, unless the operator has written other weights since. Also fails if a
    /// change of `quantize` would let other files replace a revision that this node has taken from its peers.
    pub fn verify_files(&self, checkpoint: &Checkpoint) -> Result<()> {
        let saved = self.list_saved_revisions();
        let Some(last) = saved.last().filter(|last| last.has_name(&self.settings)) else {
            return self.verify_source_files(checkpoint);
        };
        let Some(previous) = self.load_manifest(&last.revision.digest) else { return Ok(()) };
        // Without a stamp, the files may be older than that revision, and only a pinned hash shows that they are meant.
        let has_new_hashes = self.settings.sha256.is_some() && self.settings.sha256 != last.revision.settings.sha256;
        let create_manifest = || checkpoint.create_manifest(Some(&self.cache_directory));
        let Some(name) = checkpoint.find_lost_text_file(&previous) else {
            // `select_revisions` compares no revisions with different quantizations.
            if self.settings.quantize != last.revision.settings.quantize
                && !has_new_hashes
                && let Some(received) = self.load_received_manifest(&saved, &last.revision.settings)
            {
                ensure!(
                    create_manifest()?.has_same_files(&received),
                    "the files of {} are another version than the slices (copy that version, or give the model a new name)",
                    self.settings.name.display()
                );
            }
            return Ok(());
        };
        let [weight_stamp, _] = checkpoint.hash_modification_times();
        let may_be_new = last.source_stamp.map_or(has_new_hashes, |[stamp, _]| stamp != weight_stamp);
        let has_new_weights = may_be_new && !create_manifest()?.has_same_weights(&previous);
        ensure!(
            has_new_weights,
            "the files of {} lack {name} (restore that file, or give the model a new name)",
            self.settings.name.display()
        );
        Ok(())
    }

    /// Returns the manifest of the last revision for `settings` that this node has opened without the files. Later entries
    /// of `saved` are files that the group may have refused, because `delete_manifests` keeps only a revision that serves.
    fn load_received_manifest(&self, saved: &[SavedRevision], settings: &ModelSettings) -> Option<Manifest> {
        let received = saved.iter().rfind(|saved| {
            saved.source_stamp.is_none()
                && saved.has_name(&self.settings)
                && saved.revision.find_conflict(settings).is_none()
        })?;
        let (manifest, path) = (self.load_manifest(&received.revision.digest)?, self.get_format_1_path());
        // Release 0.7.0 saved no stamp, but copied the text files whenever it opened a model without its files.
        let was_source = is_written_by_format_1_release(&path)
            && manifest.has_text_files()
            && matches!(path.with_file_name(FORMAT_1_TOKENIZER_DIRECTORY_NAME).try_exists(), Ok(false));
        (!was_source).then_some(manifest)
    }

    /// Returns whether the node had this model's own files in its previous run, and had peers without them.
    pub fn was_source(&self) -> bool {
        let last = self.list_saved_revisions().pop();
        last.is_some_and(|last| last.is_configured(&self.settings) && last.source_stamp.is_some())
    }

    /// Returns the model of the saved manifest without its weights, if the node would start with it.
    pub fn describe_saved_model(&self) -> Option<Checkpoint> {
        let offers = Default::default();
        let candidate = select_revisions(self, &self.list_saved_revisions(), &offers, true).pop()?;
        Checkpoint::open_manifest(&self.load_manifest(&candidate.revision.digest)?, self.open_options).ok()
    }
}
