//! Saves `Announcement::served_epoch_counter`, which proves that the pending change of an earlier epoch has no effect, and
//! the configuration of that epoch, which shows what the operator has edited since.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};

use anyhow::Result;

use crate::configuration::{read_checked_file, write_checked_file};

/// Has the counter in its first line, and then the configuration.
const FILE_NAME: &str = "served-epoch";

pub(super) struct ServedEpochFile {
    path: PathBuf,
    saved_counter: AtomicU64,
    /// Held during each write.
    config_text: Mutex<Option<String>>,
}

impl ServedEpochFile {
    /// An unreadable file counts as 0, since every other member of that epoch has the counter too.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let text = read_checked_file(&path).ok().flatten().unwrap_or_default();
        let (counter, config_text) = text.split_once('\n').unzip();
        let counter = counter.and_then(|counter| counter.parse().ok()).unwrap_or(0);
        Self { path, saved_counter: AtomicU64::new(counter), config_text: Mutex::new(config_text.map(str::to_owned)) }
    }

    pub fn get_counter(&self) -> u64 {
        self.saved_counter.load(Ordering::SeqCst)
    }

    /// It blocks.
    pub fn get_config_text(&self) -> Option<String> {
        self.config_text.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Has no effect unless `counter` exceeds the saved one. It blocks.
    pub fn save_epoch(&self, counter: u64, config_text: String) -> Result<()> {
        let mut saved_text = self.config_text.lock().unwrap_or_else(PoisonError::into_inner);
        if counter > self.get_counter() {
            write_checked_file(&self.path, &format!("{counter}\n{}", saved_text.insert(config_text)))?;
            self.saved_counter.store(counter, Ordering::SeqCst);
        }
        Ok(())
    }
}
