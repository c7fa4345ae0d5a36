//! All that a machine needs to open a model without its files: the headers, the tokenizer and the digests.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

use crate::error::{CheckpointError, Result, refusal};
use crate::file::{ByteSource, Digest, SourceFile};

/// The files of a safetensors directory that define its tokenizer, chat template and sampling defaults.
const TEXT_FILE_NAMES: [&str; 10] = [
    "added_tokens.json",
    "additional_chat_templates/default.jinja",
    "additional_chat_templates/tool_use.jinja",
    "chat_template.jinja",
    "config.json",
    "generation_config.json",
    "special_tokens_map.json",
    "tiktoken.model",
    "tokenizer.json",
    "tokenizer_config.json",
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub(crate) name: String,
    pub(crate) content_hash: Digest,
    pub(crate) files: Vec<FileExcerpt>,
    /// By name. It is empty for a GGUF model.
    pub(crate) text_files: BTreeMap<String, Vec<u8>>,
    /// The latest ctime of the files, in nanoseconds since the Unix epoch.
    pub change_time_ns: u64,
}

/// The bytes of a file that opening the model reads.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FileExcerpt {
    pub name: String,
    byte_count: u64,
    digest: Digest,
    /// (offset, bytes).
    extents: Vec<(u64, Vec<u8>)>,
}

impl Manifest {
    pub(crate) fn new(name: String, content_hash: Digest) -> Self {
        Self { name, content_hash, files: Vec::new(), text_files: BTreeMap::new(), change_time_ns: 0 }
    }

    pub(crate) fn add_file(&mut self, file: &SourceFile, digest: Digest) -> Result<()> {
        let mut extents = Vec::new();
        for &(offset, byte_count) in file.get_header_ranges() {
            let mut bytes = Vec::new();
            file.read_range(offset, byte_count, &mut bytes)?;
            extents.push((offset, bytes));
        }
        self.record_change_time(&file.path);
        self.files.push(FileExcerpt { name: file.get_name(), byte_count: file.declared_byte_count, digest, extents });
        Ok(())
    }

    pub(crate) fn add_text_files(&mut self, directory: &Path) -> Result<()> {
        // Every model has `config.json`, so a directory that was deleted meanwhile is an error.
        for name in TEXT_FILE_NAMES.into_iter().filter(|&name| name == "config.json" || directory.join(name).exists()) {
            let path = directory.join(name);
            self.text_files.insert(name.to_owned(), fs::read(&path).map_err(CheckpointError::from_io(&path))?);
            self.record_change_time(&path);
        }
        Ok(())
    }

    fn record_change_time(&mut self, path: &Path) {
        let time_ns = fs::metadata(path).map_or(0, |status| status.ctime() * 1_000_000_000 + status.ctime_nsec());
        self.change_time_ns = self.change_time_ns.max(time_ns.max(0) as u64);
    }

    /// Makes the tokenizer's files in `directory` equal to those of the manifest. Writes nothing if they are.
    pub(crate) fn write_text_files(&self, directory: &Path) -> Result<()> {
        for name in TEXT_FILE_NAMES {
            let (path, expected) = (directory.join(name), self.text_files.get(name));
            let result = match expected {
                _ if fs::read(&path).ok().as_ref() == expected => Ok(()),
                Some(bytes) => fs::create_dir_all(path.with_file_name("")).and_then(|()| fs::write(&path, bytes)),
                None => fs::remove_file(&path),
            };
            result.map_err(CheckpointError::from_io(&path))?;
        }
        Ok(())
    }

    /// Identifies the weights, the tokenizer and the chat template, whatever the names of the files.
    pub fn compute_digest(&self) -> Digest {
        let mut hasher = blake3::Hasher::new_keyed(&self.content_hash);
        for (name, bytes) in &self.text_files {
            hasher.update(name.as_bytes()).update(blake3::hash(bytes).as_bytes());
        }
        hasher.finalize().into()
    }

    pub(crate) fn find_file(&self, path: &Path) -> Result<&FileExcerpt> {
        let file = self.files.iter().find(|file| path.ends_with(&file.name));
        file.ok_or_else(|| refusal!("{}: the model's manifest has no such file", path.display()))
    }
}

impl ByteSource for FileExcerpt {
    fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    fn read_range(&self, offset: u64, byte_count: usize, buffer: &mut Vec<u8>) -> Result<()> {
        let mut extents = self.extents.iter();
        let bytes =
            extents.find_map(|(start, bytes)| bytes.get(offset.checked_sub(*start)? as usize..)?.get(..byte_count));
        let describe_absence =
            || refusal!("{}: the manifest lacks the {byte_count} bytes at offset {offset}", self.name);
        bytes.ok_or_else(describe_absence).map(|bytes| bytes.clone_into(buffer))
    }

    fn get_digest(&self, _: Option<&Path>, hashed_byte_count: &AtomicU64) -> Result<Digest> {
        hashed_byte_count.fetch_add(self.byte_count, Ordering::Relaxed);
        Ok(self.digest)
    }

    fn get_sha256(&self, _: Option<&Path>) -> Result<Digest> {
        Err(refusal!("{}: only a node that has the file can compute its SHA-256", self.name))
    }

    fn is_excerpt(&self) -> bool {
        true
    }

    fn verify_unchanged(&self) -> Result<()> {
        Ok(())
    }
}

impl std::fmt::Debug for FileExcerpt {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("FileExcerpt").field("name", &self.name).finish_non_exhaustive()
    }
}
