//! All that a machine needs to open a model without its files: the headers, the tokenizer and the digests.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

use crate::error::{Result, refusal};
use crate::file::{ByteSource, Digest, SourceFile};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub(crate) name: String,
    pub(crate) content_hash: Digest,
    pub(crate) files: Vec<FileExcerpt>,
    /// By name. It is empty for a GGUF model.
    pub(crate) text_files: BTreeMap<String, Vec<u8>>,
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
        Self { name, content_hash, files: Vec::new(), text_files: BTreeMap::new() }
    }

    pub(crate) fn add_file(&mut self, file: &SourceFile, digest: Digest) -> Result<()> {
        let mut extents = Vec::new();
        for &(offset, byte_count) in file.get_header_ranges() {
            let mut bytes = Vec::new();
            file.read_range(offset, byte_count, &mut bytes)?;
            extents.push((offset, bytes));
        }
        self.files.push(FileExcerpt { name: file.get_name(), byte_count: file.declared_byte_count, digest, extents });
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

    /// Returns 16 hexadecimal digits that identify the bytes of all files. Unlike `compute_digest`, they depend on neither the
    /// quantization option nor the release. Cluster files and data directories have this value.
    pub fn compute_version(&self) -> String {
        let mut hasher = blake3::Hasher::new_derive_key("caldera model version v1");
        self.files.iter().for_each(|file| _ = hasher.update(&file.digest));
        self.hash_text_files().iter().for_each(|(name, digest)| _ = hasher.update(name.as_bytes()).update(digest));
        hasher.finalize().to_hex()[..16].to_owned()
    }

    /// By file name.
    pub fn hash_text_files(&self) -> BTreeMap<String, Digest> {
        self.text_files.iter().map(|(name, bytes)| (name.clone(), blake3::hash(bytes).into())).collect()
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
