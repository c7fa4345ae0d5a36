//! Text files that users write.

use std::path::Path;

use anyhow::{Context, Result};

/// Reads a UTF-8 file without its byte order mark.
pub fn read_text_file(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{FEFF}').to_owned())
}
