//! Distinguishes a machine whose data directory was emptied from another machine with its bundle. Only the second may have
//! a predecessor that still runs. See `StoreQuorum::check_node_change`.

use std::path::PathBuf;

use crate::config::ClusterConfig;
use crate::durable_file::{remove_optional_file, replace_file};
use crate::formation::{MachineId, hash_bytes};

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

    /// Returns `Announcement::machine_id`. The first call saves a random `MachineId::bundle_id` beside the marker.
    pub(crate) fn load_or_create_id(&self) -> MachineId {
        let path = self.path.with_extension("bundle-id");
        let saved_id = std::fs::read_to_string(&path).ok().and_then(|text| text.parse().ok());
        let bundle_id = saved_id.or_else(|| {
            let id: u64 = rand::random();
            let result = replace_file(&path, &id.to_string(), 0o644);
            result.inspect_err(|error| tracing::info!("{error:#}")).ok().map(|()| id)
        });
        MachineId { location_hash: hash_bytes(self.text.as_bytes()), bundle_id }
    }

    pub fn is_saved(&self) -> bool {
        self.read_suffix().is_some()
    }

    /// Returns the argument of `save_epoch_counter`, or 0 if the marker is not saved.
    pub(crate) fn load_epoch_counter(&self) -> u64 {
        self.read_suffix().and_then(|suffix| suffix.trim().parse().ok()).unwrap_or(0)
    }

    fn read_suffix(&self) -> Option<String> {
        std::fs::read_to_string(&self.path).ok()?.strip_prefix(&self.text).map(str::to_owned)
    }

    pub fn save_file(&self) {
        self.write_text(&self.text);
    }

    /// Saves the marker with `Announcement::machine_epoch_counter`.
    pub(crate) fn save_epoch_counter(&self, counter: u64) {
        self.write_text(&format!("{} {counter}", self.text));
    }

    /// With a read-only bundle, an emptied machine counts as another one.
    fn write_text(&self, text: &str) {
        replace_file(&self.path, text, 0o644).unwrap_or_else(|error| tracing::info!("{error:#}"));
    }

    pub fn remove_file(&self) {
        remove_optional_file(&self.path).unwrap_or_else(|error| tracing::info!("{error:#}"));
    }
}
