//! Distinguishes a machine whose data directory was emptied from another machine with its bundle. Only the second may have
//! a predecessor that still runs. See `StoreQuorum::check_node_change`.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use crate::config::ClusterConfig;
use crate::durable_file::{remove_optional_file, replace_file};
use crate::formation::{MachineId, hash_bytes};

const LOCATION_EXTENSION: &str = "location";

/// A file beside the certificates of a node that has been in a group.
pub struct MachineMarker {
    path: PathBuf,
    /// Identifies the machine and its first data directory, since the file may be copied with the bundle.
    text: String,
    /// Of `/etc/machine-id`.
    machine_hash: u64,
    /// Of the marker's directory, so it changes in a copy.
    inode_hash: u64,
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
        let path =
            config.get_installed_certificate_directory(rank).join(format!("{}.{extension}", config.nodes[rank].name));
        let text = blake3::hash(format!("{machine_id}\n{}", data_directory.display()).as_bytes()).to_string();
        Self::load_location(path, text, hash_bytes(machine_id.as_bytes()))
    }

    /// An installed bundle keeps the `text` of its first start, so a move of the data directory does not change the machine.
    fn load_location(path: PathBuf, text: String, machine_hash: u64) -> Self {
        let inode_hash = std::fs::metadata(path.with_file_name(".")).map_or(0, |metadata| {
            let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
            hash_bytes(format!("{} {}", metadata.ino(), birth_time.unwrap_or_default().as_nanos()).as_bytes())
        });
        let location = std::fs::read_to_string(path.with_extension(LOCATION_EXTENSION)).unwrap_or_default();
        let text = location.strip_prefix(&format!("{machine_hash} {inode_hash} ")).map_or(text, str::to_owned);
        Self { path, text, machine_hash, inode_hash }
    }

    fn save_location(&self) {
        let path = self.path.with_extension(LOCATION_EXTENSION);
        let location = format!("{} {} {}", self.machine_hash, self.inode_hash, self.text);
        if std::fs::read_to_string(&path).ok().as_ref() != Some(&location) {
            replace_file(&path, &location, 0o644).unwrap_or_else(|error| tracing::info!("{error:#}"));
        }
    }

    /// Returns `Announcement::machine_id`. The first call saves a random `MachineId::bundle_id` beside the marker, and so
    /// does the first call in a copy of that directory on another machine.
    pub(crate) fn load_or_create_id(&self) -> MachineId {
        self.save_location();
        let (path, inode_hash) = (self.path.with_extension("bundle-id"), self.inode_hash);
        let saved_text = std::fs::read_to_string(&path).unwrap_or_default();
        let saved_id = match saved_text.split(' ').map(str::parse).collect::<Result<Vec<u64>, _>>().as_deref() {
            Ok(&[id, machine, inode]) if machine == self.machine_hash || inode == inode_hash => Some(id),
            _ => None,
        };
        let id = saved_id.unwrap_or_else(rand::random);
        let text = format!("{id} {} {inode_hash}", self.machine_hash);
        let is_saved = text == saved_text
            || replace_file(&path, &text, 0o644).inspect_err(|error| tracing::info!("{error:#}")).is_ok();
        MachineId { location_hash: hash_bytes(self.text.as_bytes()), bundle_id: saved_id.or(is_saved.then_some(id)) }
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

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    fn load_bundle_id(directory: &Path, machine_hash: u64) -> u64 {
        let marker = MachineMarker::load_location(directory.join("ws0.machine"), String::new(), machine_hash);
        marker.load_or_create_id().bundle_id.unwrap()
    }

    #[test]
    fn move_of_the_data_directory_keeps_the_machine_and_a_copy_of_the_bundle_does_not() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [original, copy] = directories.each_ref().map(|directory| directory.path());
        let load_marker = |directory: &Path, text: &str, machine_hash| {
            let marker = MachineMarker::load_location(directory.join("ws0.machine"), text.to_owned(), machine_hash);
            (marker.load_or_create_id(), marker)
        };
        let (id, marker) = load_marker(original, "first", 1);
        marker.save_epoch_counter(7);
        let (moved_id, marker) = load_marker(original, "second", 1);
        assert_eq!((moved_id, marker.load_epoch_counter()), (id, 7));
        for entry in original.read_dir().unwrap().map(Result::unwrap) {
            std::fs::copy(entry.path(), copy.join(entry.file_name())).unwrap();
        }
        for (directory, machine_hash) in [(copy, 1), (original, 2)] {
            let (other_id, marker) = load_marker(directory, "third", machine_hash);
            assert!(other_id != id && !marker.is_saved());
        }
    }

    #[test]
    fn bundle_id_changes_only_in_a_copy_on_another_machine() {
        let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let [original, restored, cloned] = directories.each_ref().map(|directory| directory.path());
        let copy_id = |from: &Path, to: &Path| std::fs::copy(from.join("ws0.bundle-id"), to.join("ws0.bundle-id"));
        let id = load_bundle_id(original, 1);
        assert_eq!(load_bundle_id(original, 2), id, "another /etc/machine-id");
        copy_id(original, restored).unwrap();
        assert_eq!(load_bundle_id(restored, 2), id, "a copy on the same machine");
        assert_eq!(load_bundle_id(restored, 3), id, "another /etc/machine-id after that copy");
        copy_id(restored, cloned).unwrap();
        let clone_id = load_bundle_id(cloned, 4);
        assert_ne!(clone_id, id);
        assert_eq!(load_bundle_id(cloned, 4), clone_id);
    }
}
