//! Writes the files that nothing can rebuild.

use std::fs::{File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result};

/// After a crash or a full disk, `path` has either its old content or `text`.
pub fn replace_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write_text = || {
        let directory = path.with_file_name(".");
        let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(&directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    };
    write_text().with_context(|| format!("cannot write {}", path.display()))
}

/// A missing file is no error.
pub fn remove_optional_file(path: &Path) -> Result<()> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}
