//! What a node saves of `caldera apply`. One copy is in its data directory and one in its bundle, so that neither an
//! emptied directory nor a damaged file undoes a change.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::bundle::AppliedCertificates;
use super::checked_file::{read_checked_file, write_checked_file};
use super::record::ConfigurationRecord;
use crate::certificates::create_private_directory;
use crate::config::ClusterConfig;
use crate::durable_file::remove_optional_file;
use crate::installation::{check_data_directory, list_authority_ids};

const FILE_NAME: &str = "configuration";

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

/// Version 0.7.0 saved none of the fields that have `serde(default)`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedConfiguration {
    pub record: ConfigurationRecord,
    /// This node's cluster file when it adopted `record`.
    pub(crate) file_text: Option<String>,
    /// The configuration that this node last ran with `record`.
    #[serde(default)]
    pub(crate) applied_text: Option<String>,
    /// The cluster file has had `applied_text`, so any other content is a later edit.
    #[serde(default)]
    pub(crate) is_file_current: bool,
    /// The last `record.version` that release 0.7.0 had saved on this node.
    #[serde(default)]
    pub(crate) upgraded_version: u64,
    /// The installed certificates may be a mix of old files and those of `certificates`.
    #[serde(default)]
    pub(crate) is_installing_certificates: bool,
    /// Every cluster authority that the installation is known to have had.
    #[serde(default)]
    pub(crate) authority_ids: BTreeSet<String>,
    /// Those that a rotation has replaced.
    #[serde(default)]
    pub(crate) superseded_authority_ids: BTreeSet<String>,
    /// Until they are installed.
    pub(crate) certificates: Option<AppliedCertificates>,
    pub(crate) staged_certificates: Option<StagedCertificates>,
    pub(crate) pending_change: Option<PendingChange>,
}

/// The form on disk. Release 0.7.0 reads only `saved` after a rollback, and must neither undo an edit of the cluster file
/// since the last `caldera apply`, nor keep one that the operator has undone. See `adapt_for_rollback`.
#[derive(Serialize, Deserialize)]
struct ConfigurationFile {
    #[serde(flatten)]
    saved: SavedConfiguration,
    unadapted: Option<UnadaptedFields>,
}

#[derive(Serialize, Deserialize)]
struct UnadaptedFields {
    record: ConfigurationRecord,
    file_text: Option<String>,
}

fn get_bundle_path(certificate_directory: &Path, node_name: &str) -> PathBuf {
    certificate_directory.join(format!("{node_name}.{FILE_NAME}"))
}

impl SavedConfiguration {
    pub(super) fn format_text(&self) -> Result<String> {
        let mut saved = self.clone();
        let adapt_record = |text: &String| self.record.adapt_for_rollback(text, self.is_file_current);
        let unadapted = self.applied_text.as_ref().and_then(adapt_record).map(|(record, last_text)| {
            saved.record = record;
            if self.is_file_current {
                saved.file_text = Some(last_text);
            }
            UnadaptedFields { record: self.record.clone(), file_text: self.file_text.clone() }
        });
        Ok(toml::to_string(&ConfigurationFile { saved, unadapted })?)
    }

    pub(super) fn parse_text(text: &str) -> Result<Self> {
        Ok(match toml::from_str(text)? {
            ConfigurationFile { saved, unadapted: Some(UnadaptedFields { record, file_text }) } => {
                Self { record, file_text, ..saved }
            }
            ConfigurationFile { saved, unadapted: None } => saved,
        })
    }

    /// Returns the later copy of the node `rank`. A damaged copy counts as missing, as does another installation's.
    pub fn load_copies(file: &ClusterConfig, rank: usize) -> Result<Self> {
        let certificate_directory = file.get_installed_certificate_directory(rank);
        let bundle_ids = list_authority_ids(&certificate_directory).unwrap_or_default();
        let load_copy = |path: PathBuf| {
            let saved = read_checked_file(&path)?.map(|text| Self::parse_text(&text)).transpose();
            let is_own = |saved: &Self| saved.authority_ids.is_empty() || !saved.authority_ids.is_disjoint(&bundle_ids);
            anyhow::Ok(saved.with_context(|| path.display().to_string())?.filter(is_own))
        };
        let data_copy = match check_data_directory(file, rank) {
            Ok(()) => load_copy(file.get_data_directory(rank).join(FILE_NAME))?,
            Err(_) => None,
        };
        Ok(match (data_copy, load_copy(get_bundle_path(&certificate_directory, &file.nodes[rank].name))?) {
            // Release 0.7.0 has adopted it after a rollback, and has updated neither the bundle's copy nor its file.
            (Some(mut saved), Some(other))
                if saved.applied_text.is_none()
                    && saved.record.version > other.upgraded_version
                    && saved.record != other.record =>
            {
                saved.superseded_authority_ids.extend(other.superseded_authority_ids);
                saved
            }
            (Some(mut saved), Some(other)) if saved.record.version >= other.record.version => {
                // The data directory may be a restored one.
                saved.upgraded_version = saved.upgraded_version.max(other.upgraded_version);
                saved.is_file_current |= other.is_file_current && saved.record == other.record;
                saved.superseded_authority_ids.extend(other.superseded_authority_ids);
                saved
            }
            (data_copy, bundle_copy) => bundle_copy.or(data_copy).unwrap_or_default(),
        })
    }

    /// Only the copy in the data directory must succeed. See `check_bundle_is_writable`.
    pub(crate) fn save_copies(&mut self, file: &ClusterConfig, rank: usize) -> Result<()> {
        let (data_directory, certificate_directory) =
            (file.get_data_directory(rank), file.get_installed_certificate_directory(rank));
        self.authority_ids.extend(list_authority_ids(&certificate_directory).unwrap_or_default());
        let text = self.format_text()?;
        create_private_directory(&data_directory)?;
        write_checked_file(&data_directory.join(FILE_NAME), &text)?;
        if let Err(error) = write_checked_file(&get_bundle_path(&certificate_directory, &file.nodes[rank].name), &text)
        {
            tracing::warn!("{error:#}");
        }
        Ok(())
    }

    /// Makes the node `node_name` forget every `caldera apply`.
    pub(crate) fn remove_copies(data_directory: &Path, certificate_directory: &Path, node_name: &str) -> Result<()> {
        remove_optional_file(&get_bundle_path(certificate_directory, node_name))?;
        remove_optional_file(&data_directory.join(FILE_NAME))
    }

    /// Returns the state of a node that has adopted `record`, runs `config`, and has not yet replaced `file`.
    pub(crate) fn create_successor(
        &self,
        record: ConfigurationRecord,
        config: &ClusterConfig,
        file: &ClusterConfig,
    ) -> Result<Self> {
        let staged = self.staged_certificates.as_ref().filter(|staged| staged.record == record);
        Ok(Self {
            certificates: staged.map(|staged| &staged.certificates).or(self.certificates.as_ref()).cloned(),
            record,
            file_text: Some(file.format_text()?),
            applied_text: Some(config.format_text()?),
            is_file_current: false,
            staged_certificates: None,
            pending_change: None,
            ..self.clone()
        })
    }
}
