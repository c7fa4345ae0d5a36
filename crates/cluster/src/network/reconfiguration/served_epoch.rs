//! Saves `Announcement::served_epoch_counter`, which proves that the pending change of an earlier epoch has no effect.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};

use anyhow::Result;

use crate::configuration::{read_checked_file, write_checked_file};

const FILE_NAME: &str = "served-epoch";

pub(super) struct ServedEpochFile {
    path: PathBuf,
    saved_counter: AtomicU64,
    write_lock: Mutex<()>,
}

impl ServedEpochFile {
    /// An unreadable file counts as 0, since every other member of that epoch has the counter too.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let counter = read_checked_file(&path).ok().flatten().and_then(|text| text.parse().ok());
        Self { path, saved_counter: AtomicU64::new(counter.unwrap_or(0)), write_lock: Mutex::default() }
    }

    pub fn get_counter(&self) -> u64 {
        self.saved_counter.load(Ordering::SeqCst)
    }

    /// Has no effect unless `counter` exceeds the saved one. It blocks.
    pub fn save_counter(&self, counter: u64) -> Result<()> {
        let _lock = self.write_lock.lock().unwrap_or_else(PoisonError::into_inner);
        if counter > self.get_counter() {
            write_checked_file(&self.path, &counter.to_string())?;
            self.saved_counter.store(counter, Ordering::SeqCst);
        }
        Ok(())
    }
}
