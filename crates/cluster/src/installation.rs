//! Keeps a node from starting on the wrong data directory: a new one beside its old one, or another installation's.
//!
//! An installation is identified by its cluster authorities, or in a bundle of 0.5.0 by the name of its API
//! authority. A file beside a node's certificates lists the IDs and the data directories that the installation has had.
//! A node saves all IDs in its data directory, and accepts a directory that has any of them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use caldera_requests::has_request_store;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

use crate::certificates::{CertificateUse, read_api_authority_name};
use crate::config::{ClusterConfig, NodeConfig};
use crate::durable_file::{remove_optional_file, replace_file};

pub(crate) const HISTORY_FILE_NAME: &str = "history.toml";
const AUTHORITY_ID_FILE_NAME: &str = "authority-id";
const STORE_FILE_NAME: &str = "requests.sqlite3";
const ID_DIGIT_COUNT: usize = 64;
/// A saved ID that differs from a known one in at most this many digits is damaged, and not another ID.
const MAX_DAMAGED_DIGIT_COUNT: usize = 16;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct InstallationHistory {
    authority_ids: BTreeSet<String>,
    /// By node name. A relative path starts at the bundle.
    data_directories: BTreeMap<String, BTreeSet<PathBuf>>,
    /// By node name, the addresses at which others have dialed it.
    control_addresses: BTreeMap<String, BTreeSet<SocketAddr>>,
}

pub(crate) fn compute_authority_id(certificate_directory: &Path) -> Result<String> {
    let path = CertificateUse::Cluster.get_authority_path(certificate_directory);
    let certificate =
        CertificateDer::from_pem_file(&path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(blake3::hash(&certificate).to_string())
}

/// Returns the authority in `certificate_directory`, and every earlier one of its installation.
pub(crate) fn list_authority_ids(certificate_directory: &Path) -> Result<BTreeSet<String>> {
    let mut ids = InstallationHistory::load_file(certificate_directory)?.authority_ids;
    ids.insert(compute_authority_id(certificate_directory)?);
    Ok(ids)
}

fn compute_api_authority_id(certificate_directory: &Path) -> Option<String> {
    read_api_authority_name(certificate_directory).map(|name| blake3::hash(name.as_bytes()).to_string())
}

/// Returns whether `saved_id` is `id`, or a damaged copy of it.
fn is_same_id(id: &str, saved_id: &[u8]) -> bool {
    id.bytes().zip(saved_id).filter(|(digit, saved)| digit == *saved).count() + MAX_DAMAGED_DIGIT_COUNT
        >= ID_DIGIT_COUNT
}

/// Returns no bytes for a missing file.
fn read_optional_file(path: &Path) -> Result<Vec<u8>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(Vec::new()),
        result => result.with_context(|| format!("cannot read {}", path.display())),
    }
}

/// An unreadable block must not prevent a start, so such a file counts as missing, and is replaced.
fn read_saved_ids(path: &Path) -> Result<Vec<u8>> {
    match read_optional_file(path) {
        Err(error) if error.downcast_ref().is_some_and(caldera_system::is_unreadable_block) => Ok(Vec::new()),
        result => result,
    }
}

impl InstallationHistory {
    fn load_file(directory: &Path) -> Result<Self> {
        let path = directory.join(HISTORY_FILE_NAME);
        toml::from_slice(&read_optional_file(&path)?).with_context(|| path.display().to_string())
    }

    /// Returns the history in the bundle of the node `rank`, including the current authorities.
    fn load_bundle(config: &ClusterConfig, rank: usize) -> Result<Self> {
        let directory = config.get_certificate_directory(rank);
        let mut history = Self::load_file(&directory)?;
        // Only an `init` before 0.6.0 leaves out the current authority. Two installations may share an API authority.
        if history.authority_ids.insert(compute_authority_id(&directory)?) {
            history.authority_ids.extend(compute_api_authority_id(&directory));
        }
        Ok(history)
    }

    /// Returns the nodes of `config` with each address in the history beside it, where they may still listen.
    pub fn list_earlier_nodes(config: &ClusterConfig) -> Result<Vec<NodeConfig>> {
        let history = Self::load_file(&config.directory)?;
        let list_variants = |node: &NodeConfig| {
            let addresses = history.control_addresses.get(&node.name).into_iter().flatten();
            let earlier_addresses = addresses.filter(|&&address| address != node.control_dial.unwrap_or(node.control));
            Vec::from_iter(earlier_addresses.map(|&control| NodeConfig { control, control_dial: None, ..node.clone() }))
        };
        Ok(config.nodes.iter().flat_map(list_variants).collect())
    }

    pub fn save_file(&self, directory: &Path) -> Result<()> {
        replace_file(&directory.join(HISTORY_FILE_NAME), &toml::to_string(self)?, 0o644)
    }

    /// Adds the present authority and bundles to the history beside `config`.
    pub fn record_bundles(
        config: &ClusterConfig,
        authority_directory: &Path,
        bundles_directory: &Path,
    ) -> Result<Self> {
        let mut history = Self::load_file(&config.directory)?;
        // Either is missing before the first bundle is written.
        history.authority_ids.extend(compute_authority_id(authority_directory));
        for node in &config.nodes {
            let bundle = bundles_directory.join(&node.name);
            history.authority_ids.extend(compute_authority_id(&bundle.join("certificates")));
            if let Ok(previous) = ClusterConfig::load(&bundle)
                && let Ok(rank) = previous.get_rank(&node.name)
            {
                let NodeConfig { control, control_dial, .. } = previous.nodes[rank];
                history.control_addresses.entry(node.name.clone()).or_default().insert(control_dial.unwrap_or(control));
                let directory = ClusterConfig { directory: PathBuf::new(), ..previous }.get_data_directory(rank);
                history.data_directories.entry(node.name.clone()).or_default().insert(directory);
            }
        }
        history.save_file(&config.directory).map(|()| history)
    }
}

fn describe_import(data_directory: &Path, config_path: &Path) -> String {
    let [directory, config] = [data_directory, config_path].map(Path::to_string_lossy);
    // This fails only for a NUL byte, which no existing path has.
    let arguments = shlex::try_join([&directory, "--config", &config]).unwrap_or_default();
    format!("run `caldera store import {arguments}` to review its requests and add them without its API keys")
}

/// Returns why a group whose upgrade is complete refuses `data_directory` of the node `name`.
pub(crate) fn describe_legacy_directory(name: &str, data_directory: &Path, config_path: &Path) -> String {
    format!(
        "the data directory of {name} is from before version 0.6.0, and the group has completed its upgrade without it, so \
         it may hold deleted requests or another installation's API keys; stop {name}, and then empty that directory, or {}",
        describe_import(data_directory, config_path)
    )
}

/// Makes any cluster accept `data_directory`, whatever its authority and the nodes of its store.
pub fn remove_authority_ids(data_directory: &Path) -> Result<()> {
    crate::StoreNodes::remove_file(data_directory)?;
    crate::network::remove_known_machines(data_directory)?;
    remove_optional_file(&data_directory.join(AUTHORITY_ID_FILE_NAME))
}

pub(crate) fn has_saved_data(data_directory: &Path) -> bool {
    has_request_store(data_directory) || data_directory.join(crate::network::API_KEY_FILE_NAME).exists()
}

/// Removes the store and the API keys. The database is last, so that `has_saved_data` holds after an interruption.
pub(crate) fn remove_saved_data(data_directory: &Path) -> Result<()> {
    for entry in std::fs::read_dir(data_directory)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(|name| name.starts_with("requests.") && name != STORE_FILE_NAME) {
            remove_optional_file(&entry.path())?;
        }
    }
    let names = [caldera_requests::MERGED_EPOCH_FILE_NAME, crate::network::API_KEY_FILE_NAME, STORE_FILE_NAME];
    names.iter().try_for_each(|name| remove_optional_file(&data_directory.join(name)))
}

/// Returns an error if the node `rank` must not start on its data directory.
pub fn check_data_directory(config: &ClusterConfig, rank: usize) -> Result<()> {
    let (history, directory) = (InstallationHistory::load_bundle(config, rank)?, config.get_data_directory(rank));
    let lacks_store = config.whole_cluster.is_some() && config.nodes[rank].store.is_none();
    ensure!(
        !lacks_store || !has_saved_data(&directory),
        "{} has saved requests or API keys, which no deletion or revocation would reach, since {} has no store address. Once \
         `caldera requests list` and `caldera keys list` show them on a node with a store, delete requests.*, api-keys.* \
         and merged-epoch in that directory",
        directory.display(),
        config.nodes[rank].name
    );
    let previous_paths = history.data_directories.get(&config.nodes[rank].name).into_iter().flatten();
    // `mv` puts the previous directory inside the new one if that exists.
    let list_locations =
        |path: &PathBuf| [config.directory.join(path), directory.join(path.file_name().unwrap_or_default())];
    for previous_directory in previous_paths.flat_map(list_locations) {
        ensure!(
            has_request_store(&directory) || !has_request_store(&previous_directory),
            "this node's saved requests and keys are in its previous data directory {}; move its files to {}",
            previous_directory.display(),
            directory.display()
        );
    }
    let path = directory.join(AUTHORITY_ID_FILE_NAME);
    let saved_ids = read_saved_ids(&path)?;
    let is_known = |saved_id| history.authority_ids.iter().any(|id| is_same_id(id, saved_id));
    ensure!(
        saved_ids.is_empty() || saved_ids.chunks(ID_DIGIT_COUNT + 1).any(is_known),
        "the data directory {} was used with another cluster authority, which the bundle's {HISTORY_FILE_NAME} does not \
         list. If it has this group's requests and API keys, delete {}. If it is from another installation, move it away, \
         or {}",
        directory.display(),
        path.display(),
        describe_import(&directory, &config.get_path())
    );
    Ok(())
}

/// Saves the IDs of the authorities in the data directory of the node `rank`. `check_data_directory` must have passed.
pub fn claim_data_directory(config: &ClusterConfig, rank: usize) -> Result<()> {
    let path = config.get_data_directory(rank).join(AUTHORITY_ID_FILE_NAME);
    let (mut ids, saved_ids) = (InstallationHistory::load_bundle(config, rank)?.authority_ids, read_saved_ids(&path)?);
    ids.extend(compute_api_authority_id(&config.get_certificate_directory(rank)));
    // A later bundle may have only IDs that this one lacks.
    for saved_id in saved_ids.chunks(ID_DIGIT_COUNT + 1) {
        if !ids.iter().any(|id| is_same_id(id, saved_id)) {
            ids.extend(blake3::Hash::from_hex(saved_id.trim_ascii()).map(|id| id.to_string()));
        }
    }
    let text = Vec::from_iter(ids).join("\n");
    // A full disk must not prevent a start.
    if saved_ids != text.as_bytes()
        && let Err(error) = replace_file(&path, &text, 0o600)
    {
        tracing::warn!("cannot save the ID of the cluster authority: {error:#}");
    }
    Ok(())
}
