//! The copy of the record in a node's data directory, since a node cannot write its cluster file or its bundle.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::certificate_files::CertificateFiles;
use super::record::ConfigurationRecord;
use crate::certificates::CertificateUse;
use crate::config::{ClusterConfig, normalize_name};
use crate::durable_file::replace_file;
use crate::network::Credentials;

const FILE_NAME: &str = "configuration";
/// Has one subdirectory for each `AppliedCertificates::digest`.
const CERTIFICATES_DIRECTORY_NAME: &str = "applied-certificates";

/// Certificates that `caldera apply` has sent to this node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AppliedCertificates {
    digest: String,
    /// Of the installed files that they supersede. Files that the operator installs later take precedence.
    superseded_digests: BTreeMap<CertificateUse, String>,
}

/// The first write of a change. See `formation::reconfiguration`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingChange {
    pub epoch_counter: u64,
    pub record: ConfigurationRecord,
}

/// They outlive a withdrawn first write, because another member may still have that write, and complete the change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StagedCertificates {
    pub record: ConfigurationRecord,
    pub certificates: AppliedCertificates,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedConfiguration {
    pub record: ConfigurationRecord,
    /// This node's cluster file when it adopted `record`.
    pub(crate) file_text: Option<String>,
    pub(crate) certificates: Option<AppliedCertificates>,
    pub(crate) staged_certificates: Option<StagedCertificates>,
    pub(crate) pending_change: Option<PendingChange>,
}

fn format_file(text: &str) -> String {
    format!("# {}\n{text}", blake3::hash(text.as_bytes()))
}

fn compute_installed_digest(config: &ClusterConfig, rank: usize, certificate_use: CertificateUse) -> String {
    let get_directory = |_| config.get_installed_certificate_directory(rank);
    CertificateFiles::read_files(&config.nodes[rank].name, &[certificate_use], get_directory).compute_digest()
}

impl AppliedCertificates {
    /// An installed API certificate from the site's own authority stays in use.
    pub fn save_files(files: &CertificateFiles, config: &ClusterConfig, rank: usize) -> Result<Self> {
        let (name, installed_directory) = (&config.nodes[rank].name, config.get_installed_certificate_directory(rank));
        let is_own = CertificateUse::Api.get_paths(&installed_directory, name).is_issued_by_init().ok() == Some(false);
        let uses = CertificateUse::ALL.into_iter().filter(|&kind| kind == CertificateUse::Cluster || !is_own);
        let superseded_digests = uses.map(|kind| (kind, compute_installed_digest(config, rank, kind))).collect();
        let certificates = Self { digest: files.compute_digest(), superseded_digests };
        files.write_directory(&certificates.get_directory(&config.get_data_directory(rank)), name)?;
        Ok(certificates)
    }

    fn get_directory(&self, data_directory: &Path) -> PathBuf {
        data_directory.join(CERTIFICATES_DIRECTORY_NAME).join(&self.digest)
    }
}

impl SavedConfiguration {
    /// A damaged file counts as missing, so that the node gets the record from its peers.
    pub fn load_file(data_directory: &Path) -> Result<Self> {
        let path = data_directory.join(FILE_NAME);
        let bytes = match std::fs::read(&path) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                return Ok(Self::default());
            }
            Err(error) if caldera_system::is_unreadable_block(&error) => Vec::new(),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let content = String::from_utf8_lossy(&bytes);
        let Some((_, text)) = content.split_once('\n').filter(|(_, text)| format_file(text) == content) else {
            tracing::warn!("{} is damaged, and is ignored", path.display());
            return Ok(Self::default());
        };
        toml::from_str(text).with_context(|| path.display().to_string())
    }

    pub(crate) fn save_file(&self, data_directory: &Path) -> Result<()> {
        replace_file(&data_directory.join(FILE_NAME), &format_file(&toml::to_string(self)?), 0o600)
    }

    /// Makes the node follow its cluster file again.
    pub(crate) fn remove_file(data_directory: &Path) -> Result<()> {
        crate::durable_file::remove_optional_file(&data_directory.join(FILE_NAME))
    }

    /// Returns the certificates that this node uses once it adopts `record`.
    pub(crate) fn find_certificates(&self, record: &ConfigurationRecord) -> Option<AppliedCertificates> {
        let staged = self.staged_certificates.as_ref().filter(|staged| staged.record == *record);
        staged.map(|staged| &staged.certificates).or(self.certificates.as_ref()).cloned()
    }

    /// Removes the keys of superseded and abandoned changes.
    pub(crate) fn remove_unused_certificates(&self, data_directory: &Path) {
        let used_directory = self.certificates.as_ref().map(|certificates| certificates.get_directory(data_directory));
        let entries = std::fs::read_dir(data_directory.join(CERTIFICATES_DIRECTORY_NAME)).into_iter().flatten();
        for path in entries.flatten().map(|entry| entry.path()).filter(|path| Some(path) != used_directory.as_ref()) {
            if let Err(error) = std::fs::remove_dir_all(&path) {
                tracing::warn!("cannot remove {}: {error}", path.display());
            }
        }
    }

    /// Returns the configuration of the node `name`, whose cluster file is `file`. Fails if that node is fenced.
    pub fn resolve_file(&self, file: &ClusterConfig, name: &str) -> Result<ClusterConfig> {
        let (mut config, name) = (self.record.resolve_file(file, self.file_text.as_ref())?, normalize_name(name));
        let rank = config.get_rank(&name).ok();
        if let Some((rank, certificates)) = rank.zip(self.certificates.as_ref()) {
            let directory = certificates.get_directory(&config.get_data_directory(rank));
            for (&certificate_use, digest) in &certificates.superseded_digests {
                if directory.is_dir() && *digest == compute_installed_digest(&config, rank, certificate_use) {
                    config.applied_certificate_directories.insert((rank, certificate_use), directory.clone());
                }
            }
        }
        let has_fenced_name = self.record.fenced_nodes.iter().any(|node| node.name == name);
        let is_predecessor = |rank: usize| {
            Credentials::load(&config.get_certificate_directory(rank), &name)
                .is_ok_and(|credentials| credentials.id != config.nodes[rank].id)
        };
        ensure!(
            !has_fenced_name || !rank.is_none_or(is_predecessor),
            "this machine is fenced: `caldera apply` has removed or replaced {name}. Disable its service, and erase its \
             data directory"
        );
        Ok(config)
    }
}

/// Like `ClusterConfig::load`, but follows the latest record in the data directories on this machine.
pub fn load_applied_config(path: &Path) -> Result<ClusterConfig> {
    let file = ClusterConfig::load(path)?;
    let resolve_node = |rank: usize| {
        // The record in another installation's directory has no effect.
        crate::check_data_directory(&file, rank).ok()?;
        let saved = SavedConfiguration::load_file(&file.get_data_directory(rank)).ok()?;
        Some((saved.record.version, saved.resolve_file(&file, &file.nodes[rank].name).ok()?))
    };
    let local_ranks = (0..file.nodes.len()).rev().filter(|&rank| file.has_node_key(rank));
    let latest = local_ranks.filter_map(resolve_node).max_by_key(|&(version, _)| version);
    Ok(latest.map_or(file, |(_, config)| config))
}
