//! Orders the models that nodes offer, and saves the manifest of the chosen one.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, Result};
use caldera_checkpoint::{Checkpoint, Manifest, OpenOptions};
use serde::{Deserialize, Serialize};

use crate::protocol::{encode_message, read_message};
use crate::store::write_temporary_file;

/// The number is the version of its format.
const MANIFEST_FILE_NAME: &str = "manifest-1";
const TOKENIZER_DIRECTORY_NAME: &str = "tokenizer";

/// The settings that select a model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelSettings {
    /// The model as the cluster file names it for all nodes.
    pub name: String,
    pub quantize: Option<String>,
    /// A source verifies these hashes before it offers the model.
    pub sha256: Option<BTreeMap<String, String>>,
}

#[derive(Clone, Debug)]
pub struct ModelOptions {
    pub settings: ModelSettings,
    pub open_options: OpenOptions,
    pub is_draft: bool,
    pub data_directory: PathBuf,
    pub cache_directory: PathBuf,
}

/// One content of the model's files, as a source offered it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// `Manifest::compute_digest`.
    pub digest: [u8; 32],
    /// When the files changed, but later than any other revision that their source has had.
    pub time_ns: u64,
    /// Those of the source.
    pub settings: ModelSettings,
}

impl Revision {
    pub fn new(manifest: &Manifest, settings: ModelSettings, previous: Option<&Self>) -> Self {
        let digest = manifest.compute_digest();
        let min_time_ns = previous.map_or(0, |previous| previous.time_ns + u64::from(previous.digest != digest));
        Self { digest, time_ns: manifest.change_time_ns.max(min_time_ns), settings }
    }

    /// Returns the name of the setting that forbids a node with `settings` to use this revision.
    pub fn find_conflict(&self, settings: &ModelSettings) -> Option<&'static str> {
        let has_other_hashes = settings.sha256.is_some() && settings.sha256 != self.settings.sha256;
        (settings.quantize != self.settings.quantize)
            .then_some("quantize")
            .or(has_other_hashes.then_some("model_sha256"))
    }

    /// A node with `settings` uses the revision with the greatest result.
    pub fn get_priority(&self, settings: &ModelSettings) -> (bool, u64, [u8; 32]) {
        (self.settings.name == settings.name, self.time_ns, self.digest)
    }
}

impl ModelOptions {
    /// Returns the directories of the durable and of the cached slices.
    pub(crate) fn list_directories(&self) -> [PathBuf; 2] {
        let name = if self.is_draft { "draft-model" } else { "model" };
        [self.data_directory.join("slices").join(name), self.cache_directory.join("replicated-slices").join(name)]
    }

    pub(crate) fn get_manifest_path(&self) -> PathBuf {
        self.list_directories()[0].join(MANIFEST_FILE_NAME)
    }

    /// Returns `None` if the manifest is missing or damaged.
    pub(crate) fn load_manifest(&self) -> Option<(Revision, Manifest)> {
        read_message(&mut File::open(self.get_manifest_path()).ok()?).ok()
    }

    pub(crate) fn save_manifest(&self, revision: &Revision, manifest: &Manifest) -> Result<()> {
        let ([directory, _], path) = (self.list_directories(), self.get_manifest_path());
        let bytes = encode_message(&(revision, manifest));
        let write_file = || {
            if fs::read(&path).is_ok_and(|saved_bytes| saved_bytes == bytes) {
                return Ok(());
            }
            fs::create_dir_all(&directory)?;
            fs::rename(write_temporary_file(&directory, &[&bytes])?, &path)?;
            let mut directories = directory.ancestors().take_while(|path| path.starts_with(&self.data_directory));
            directories.try_for_each(|directory| File::open(directory)?.sync_all())
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }

    pub(crate) fn delete_manifest(&self) -> std::io::Result<()> {
        let directory = self.list_directories()[0].join(TOKENIZER_DIRECTORY_NAME);
        let results = [fs::remove_dir_all(directory), fs::remove_file(self.get_manifest_path())];
        results
            .into_iter()
            .filter_map(Result::err)
            .find(|error| error.kind() != std::io::ErrorKind::NotFound)
            .map_or(Ok(()), Err)
    }

    pub(crate) fn open_manifest(&self, manifest: &Manifest) -> Result<Checkpoint> {
        let directory = self.list_directories()[0].join(TOKENIZER_DIRECTORY_NAME);
        Ok(Checkpoint::open_manifest(manifest, &directory, self.open_options)?)
    }

    /// Returns the model of the saved manifest without its weights, if the node would start with it. The files of its
    /// tokenizer are written to `tokenizer_directory`.
    pub fn describe_saved_model(&self, tokenizer_directory: &std::path::Path) -> Option<Checkpoint> {
        let (_, manifest) = self.load_manifest().filter(|(revision, _)| self.is_configured(revision))?;
        Checkpoint::open_manifest(&manifest, tokenizer_directory, self.open_options).ok()
    }

    pub(crate) fn is_configured(&self, revision: &Revision) -> bool {
        revision.settings.name == self.settings.name && revision.find_conflict(&self.settings).is_none()
    }
}
