//! The ID of the epoch of the store's latest merge, which identifies the history of an unreadable database.
//!
//! It is synced before the epoch's first write, and keeps its value from a quarantine until the next merge.

use std::io::{self, Write};

use super::files::{StoreFiles, open_private_file};
use crate::marker::EpochId;

const FILE_NAME: &str = "requests.epoch";

/// The complement detects damage.
fn encode_id(id: EpochId) -> Vec<u8> {
    [id, !id].map(u64::to_le_bytes).concat()
}

/// Returns `None` if the file is missing, unreadable or damaged.
pub(super) fn load_epoch_id(files: &StoreFiles) -> Option<EpochId> {
    let bytes = std::fs::read(files.directory.join(FILE_NAME)).ok()?;
    Some(u64::from_le_bytes(*bytes.first_chunk()?)).filter(|&id| bytes == encode_id(id))
}

/// Removes the file if the write fails, since its previous value would make the store look older than it is.
pub(super) fn save_epoch_id(files: &StoreFiles, id: EpochId) -> io::Result<()> {
    let path = files.directory.join(FILE_NAME);
    let write_id = || {
        let mut file = open_private_file(&path)?;
        file.write_all(&encode_id(id))?;
        file.sync_data()
    };
    write_id().or_else(|error| {
        tracing::warn!(%error, file = %path.display(), "cannot save the epoch ID");
        match std::fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| files.sync_directory()),
        }
    })
}
