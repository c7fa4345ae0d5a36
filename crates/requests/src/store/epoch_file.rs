//! A copy of the store's epoch counter at its latest merge, which dates a database whose own counter is unreadable.
//!
//! It is synced before the epoch's first write, and keeps its value from a quarantine until the next merge.

use std::io::{self, Write};

use super::files::{StoreFiles, open_private_file};

const FILE_NAME: &str = "requests.epoch";

/// The complement detects damage.
fn encode_counter(counter: u64) -> Vec<u8> {
    [counter, !counter].map(u64::to_le_bytes).concat()
}

/// Returns `None` if the file is missing, unreadable or damaged.
pub(super) fn load_epoch_counter(files: &StoreFiles) -> Option<u64> {
    let bytes = std::fs::read(files.directory.join(FILE_NAME)).ok()?;
    Some(u64::from_le_bytes(*bytes.first_chunk()?)).filter(|&counter| bytes == encode_counter(counter))
}

/// Removes the file if the write fails, since its previous value would make the store look older than it is.
pub(super) fn save_epoch_counter(files: &StoreFiles, counter: u64) -> io::Result<()> {
    let path = files.directory.join(FILE_NAME);
    let write_counter = || {
        let mut file = open_private_file(&path)?;
        file.write_all(&encode_counter(counter))?;
        file.sync_data()
    };
    write_counter().or_else(|error| {
        tracing::warn!(%error, file = %path.display(), "cannot save the epoch counter");
        match std::fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| files.sync_directory()),
        }
    })
}
