//! A model is its hash. A node saves the version of the files with which it first serves a name, and refuses others until
//! the operator sets another `model` or `model_version`. See journal/model-versions.md.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;

use anyhow::{Result, bail};
use caldera_checkpoint::{Checkpoint, Manifest};
use serde::{Deserialize, Serialize};

use crate::manifests::ModelOptions;
use crate::protocol::{encode_message, read_message};
use crate::revision::Digest;

/// The model with which a node has last served.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pin {
    /// `ModelSettings::name`.
    name: PathBuf,
    /// `Manifest::compute_version`.
    pub version: String,
    /// By file name. Only a refusal's message uses them.
    text_file_digests: BTreeMap<String, Digest>,
}

impl Pin {
    pub fn new(name: PathBuf, manifest: &Manifest) -> Self {
        Self { name, version: manifest.compute_version(), text_file_digests: manifest.hash_text_files() }
    }

    /// Completes the phrase "the files ...".
    fn describe_change(&self, current: &Self) -> String {
        let (old, new) = (&self.text_file_digests, &current.text_file_digests);
        match old.keys().chain(new.keys()).find(|&name| old.get(name) != new.get(name)) {
            Some(name) if !new.contains_key(name) => format!("lack {name}"),
            Some(name) => format!("have a new {name}"),
            None => "have other weights".to_owned(),
        }
    }
}

impl ModelOptions {
    /// It is outside the directory of the slices, whose temporary file the maintenance thread may be writing.
    pub(crate) fn get_pin_path(&self) -> PathBuf {
        self.list_directories()[0].with_extension("version")
    }

    fn read_pin_file(&self) -> Option<Pin> {
        read_message(&mut File::open(self.get_pin_path()).ok()?).ok()
    }

    /// Returns `None` unless the model with which this node has last served has the configured name.
    pub(crate) fn load_pin(&self) -> Option<Pin> {
        match self.read_pin_file().filter(|_| !self.has_format_1_release_run_last()) {
            // A path that has moved from `[settings]` to `[node.settings]` names the same model.
            Some(pin) => [&self.settings.name, &self.local_path].contains(&&pin.name).then_some(pin),
            None => Some(Pin::new(self.settings.name.clone(), &self.load_manifest_of_earlier_release()?)),
        }
    }

    pub(crate) fn save_pin(&self, pin: &Pin) -> Result<()> {
        self.complete_upgrade()?;
        if self.read_pin_file().as_ref() == Some(pin) {
            return Ok(());
        }
        self.write_file(&self.get_pin_path(), &encode_message(pin))
    }

    /// Fails if `checkpoint`, which reads the model's own files, has another version than this node must serve. It hashes
    /// the files only if there is such a version.
    pub fn verify_files(&self, checkpoint: &Checkpoint) -> Result<()> {
        // A draft model changes no token, so its pin only protects slices, which may be its only copy.
        let is_exempt = checkpoint.is_generated() || self.is_draft && self.list_manifest_paths().is_empty();
        let pin = self.load_pin().filter(|_| !is_exempt);
        let Some(expected) = self.version.as_ref().or(pin.as_ref().map(|pin| &pin.version)) else { return Ok(()) };
        // `caldera doctor` may run as another user, who must not create that directory.
        let cache_directory = Some(self.cache_directory.as_path()).filter(|directory| directory.is_dir());
        let current = Pin::new(self.settings.name.clone(), &checkpoint.create_manifest(cache_directory)?);
        let (name, version) = (self.settings.name.display(), &current.version);
        if version == expected {
            return Ok(());
        }
        let Some(pin) = pin.as_ref().filter(|_| self.version.is_none()) else {
            bail!("the files of {name} have version {version}, and model_version is {expected}; correct one of them");
        };
        let remedy = match self.is_draft {
            true => "give them a new name".to_owned(),
            false => {
                format!("set model_version = \"{version}\" for all nodes (`caldera up --model-version {version}`)")
            }
        };
        bail!(
            "the files of {name} {}, unlike version {expected}, which this node has served; restore that version, or to \
             serve these files, {remedy}",
            pin.describe_change(&current)
        )
    }
}
