//! Records which text files a node's own copy of the model has. If every node has the files, no manifest shows a loss.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use caldera_checkpoint::Checkpoint;
use serde::{Deserialize, Serialize};

use crate::manifests::ModelOptions;
use crate::protocol::{encode_message, read_message};

const FILE_NAME: &str = "source-files";

/// The model's own files at the node's last start with them.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct SourceFiles {
    /// `ModelSettings::name`.
    name: PathBuf,
    /// `Checkpoint::hash_weight_files`.
    weight_hash: [u8; 32],
    text_file_names: Vec<String>,
}

impl ModelOptions {
    /// It is outside the directory of the slices, whose temporary file the maintenance thread may be writing.
    fn get_source_files_path(&self) -> PathBuf {
        self.list_directories()[0].with_file_name(FILE_NAME)
    }

    /// Returns `None` if the file is absent, unreadable or damaged.
    fn read_source_files(&self) -> Option<SourceFiles> {
        read_message(&mut File::open(self.get_source_files_path()).ok()?).ok()
    }

    /// `checkpoint` reads the model's own files, and its tokenizer has loaded. A draft model is skipped, as it changes no token.
    pub(crate) fn save_source_files(&self, checkpoint: &Checkpoint) -> Result<()> {
        if self.is_draft {
            return Ok(());
        }
        let files = SourceFiles {
            name: self.settings.name.clone(),
            weight_hash: checkpoint.hash_weight_files(Some(&self.cache_directory))?,
            text_file_names: checkpoint.list_text_file_names(),
        };
        if self.read_source_files().as_ref() == Some(&files) {
            return Ok(());
        }
        self.write_file(&self.get_source_files_path(), &encode_message(&files))
    }

    /// Fails if `checkpoint` has the name and the weights of the last `save_source_files`, and lacks one of its text files.
    pub(crate) fn verify_source_files(&self, checkpoint: &Checkpoint) -> Result<()> {
        let Some(last) = self.read_source_files().filter(|last| last.name == self.settings.name) else { return Ok(()) };
        let names = checkpoint.list_text_file_names();
        let Some(name) = last.text_file_names.iter().find(|name| !names.contains(name)) else { return Ok(()) };
        ensure!(
            checkpoint.hash_weight_files(Some(&self.cache_directory))? != last.weight_hash,
            "the files of {} lack {name}, which they had at the previous start (restore that file, or delete {} to serve \
             without it)",
            self.settings.name.display(),
            self.get_source_files_path().display()
        );
        Ok(())
    }
}
