//! Saves the counter of the latest epoch whose merge this node's store has completed. The store's own counter is no
//! evidence of its content, because it rises before a merge begins.

use std::path::{Path, PathBuf};

use caldera_cluster::replace_file;
use caldera_requests::MERGED_EPOCH_FILE_NAME;
use tokio::task::{JoinHandle, spawn_blocking};

/// 0 stands for a store that is empty or has lost data. After a failed write, the store only looks older than it is.
#[derive(Clone)]
pub struct MergedEpochFile(PathBuf);

impl MergedEpochFile {
    pub fn new(data_directory: &Path) -> Self {
        Self(data_directory.join(MERGED_EPOCH_FILE_NAME))
    }

    /// Must be called before this process changes the store, whose own counter is `store_counter`.
    pub async fn load_counter(&self, store_counter: u64) -> u64 {
        let file = self.clone();
        let load = move || {
            let saved_counter = std::fs::read_to_string(&file.0).ok().and_then(|text| text.trim().parse::<u64>().ok());
            // Releases before 0.6.0 wrote no such file, and the store may have been replaced without it.
            let counter = saved_counter.unwrap_or(store_counter).min(store_counter);
            if saved_counter != Some(counter) {
                file.write_counter(counter);
            }
            counter
        };
        spawn_blocking(load).await.unwrap_or(0)
    }

    pub fn save_counter(&self, counter: u64) -> JoinHandle<()> {
        let file = self.clone();
        spawn_blocking(move || file.write_counter(counter))
    }

    fn write_counter(&self, counter: u64) {
        if let Err(error) = replace_file(&self.0, &counter.to_string(), 0o600) {
            tracing::warn!("{error:#}");
        }
    }
}
