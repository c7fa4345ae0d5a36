//! Distinguishes a machine whose data directory was emptied from another machine with its bundle. Only the second may have
//! a predecessor that still runs. See `StoreQuorum::check_node_change`.

use std::path::PathBuf;

use crate::config::ClusterConfig;
use crate::durable_file::{remove_optional_file, replace_file};
use crate::formation::hash_bytes;

/// A file beside the certificates of a node that has been in a group.
pub struct MachineMarker {
    path: PathBuf,
    /// Identifies the machine and the data directory, since the file may be copied with the bundle.
    text: String,
}

impl MachineMarker {
    /// It blocks, as do the other methods.
    pub(crate) fn new(config: &ClusterConfig, rank: usize) -> Self {
        Self::with_extension(config, rank, "machine")
    }

    /// Returns the marker of a node that has had API keys, which an emptied data directory no longer shows.
    pub(crate) fn for_api_keys(config: &ClusterConfig, rank: usize) -> Self {
        Self::with_extension(config, rank, "has-keys")
    }

    fn with_extension(config: &ClusterConfig, rank: usize, extension: &str) -> Self {
        let machine_id = std::fs::read_to_string("/etc/machine-id").unwrap_or_default();
        let data_directory = config.get_data_directory(rank);
        let data_directory = data_directory.canonicalize().unwrap_or(data_directory);
        Self {
            path: config
                .get_installed_certificate_directory(rank)
                .join(format!("{}.{extension}", config.nodes[rank].name)),
            text: blake3::hash(format!("{machine_id}\n{}", data_directory.display()).as_bytes()).to_string(),
        }
    }

    /// Returns `Announcement::machine_id`.
    pub(crate) fn compute_id(&self) -> u64 {
        hash_bytes(self.text.as_bytes())
    }

    pub fn is_saved(&self) -> bool {
        std::fs::read_to_string(&self.path).is_ok_and(|text| text == self.text)
    }

    /// With a read-only bundle, an emptied machine counts as another one.
    pub fn save_file(&self) {
        replace_file(&self.path, &self.text, 0o644).unwrap_or_else(|error| tracing::info!("{error:#}"));
    }

    pub fn remove_file(&self) {
        remove_optional_file(&self.path).unwrap_or_else(|error| tracing::info!("{error:#}"));
    }
}
