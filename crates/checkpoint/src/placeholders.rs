//! Recognizes what an incomplete download leaves in place of a model's file.

use std::path::Path;

use crate::error::{Result, refusal};

/// (the start of the content in lower case, the cause and its remedy).
const PLACEHOLDERS: [(&str, &str); 4] = [
    ("version https://git-lfs.", "a Git LFS pointer; install Git LFS and run `git lfs pull`"),
    ("/annex/objects/", "a git-annex pointer; run `git annex get`"),
    ("<!doctype html", WEB_PAGE),
    ("<html", WEB_PAGE),
];
const WEB_PAGE: &str =
    "a web page; download the file itself, from a URL with `/resolve/` instead of `/blob/` on Hugging Face";
pub(crate) const PREFIX_BYTE_COUNT: usize = 32;

/// `content` has at least the first `PREFIX_BYTE_COUNT` bytes of the file, if it is that long.
pub(crate) fn refuse_placeholder(path: &Path, content: &[u8]) -> Result<()> {
    let prefix = content[..content.len().min(PREFIX_BYTE_COUNT)].to_ascii_lowercase();
    match PLACEHOLDERS.iter().find(|(start, _)| prefix.starts_with(start.as_bytes())) {
        Some((_, cause)) => Err(refusal!("{}: the file is {cause}", path.display())),
        None => Ok(()),
    }
}
