//! Small text files whose first line is the hash of the rest.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};

use crate::durable_file::replace_file;

fn add_hash_line(text: &str) -> String {
    format!("# {}\n{text}", blake3::hash(text.as_bytes()))
}

/// Returns `None` if the file is missing or damaged.
pub(crate) fn read_checked_file(path: &Path) -> Result<Option<String>> {
    let bytes = match std::fs::read(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => return Ok(None),
        Err(error) if caldera_system::is_unreadable_block(&error) => Vec::new(),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let content = String::from_utf8_lossy(&bytes);
    let text = content.split_once('\n').map(|(_, text)| text).filter(|text| add_hash_line(text) == content);
    if text.is_none() {
        tracing::warn!("{} is damaged, and is ignored", path.display());
    }
    Ok(text.map(str::to_owned))
}

pub(crate) fn write_checked_file(path: &Path, text: &str) -> Result<()> {
    replace_file(path, &add_hash_line(text), 0o600)
}
