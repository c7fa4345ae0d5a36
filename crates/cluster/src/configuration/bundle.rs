//! Installs an adopted change in the node's bundle, so that no older cluster file or certificate remains to fall back to.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::certificate_files::CertificateFiles;
use super::differences::{keep_local_settings, keep_own_model, list_differences};
use super::resolution::{format_version_comment, is_equivalent};
use super::saved::SavedConfiguration;
use crate::certificates::CertificateUse;
use crate::config::ClusterConfig;
use crate::durable_file::replace_file;
use crate::installation::{compute_authority_id, list_authority_ids};

/// In the data directory. Has one subdirectory for each `AppliedCertificates::digest`.
const CERTIFICATES_DIRECTORY_NAME: &str = "applied-certificates";

/// Certificates that `caldera apply` has sent to this node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AppliedCertificates {
    digest: String,
    /// Of the installed files that they supersede. Files that the operator installs later take precedence.
    superseded_digests: BTreeMap<CertificateUse, String>,
}

fn compute_installed_digest(config: &ClusterConfig, rank: usize, certificate_use: CertificateUse) -> String {
    let get_directory = |_| config.get_installed_certificate_directory(rank);
    CertificateFiles::read_files(&config.nodes[rank].name, &[certificate_use], get_directory).compute_digest()
}

fn list_certificate_directories(data_directory: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = std::fs::read_dir(data_directory.join(CERTIFICATES_DIRECTORY_NAME)).into_iter().flatten();
    entries.flatten().map(|entry| entry.path())
}

/// Returns the authorities that precede the one in `certificate_directory`.
fn list_earlier_authority_ids(certificate_directory: &Path) -> Result<BTreeSet<String>> {
    let mut ids = list_authority_ids(certificate_directory)?;
    ids.remove(&compute_authority_id(certificate_directory)?);
    Ok(ids)
}

/// Takes two (configuration, rank of this node), and fails if the change would undo a rotation.
pub(crate) fn check_no_earlier_authority(
    (running, running_rank): (&ClusterConfig, usize),
    (new, rank): (&ClusterConfig, usize),
) -> Result<()> {
    let earlier_ids = list_earlier_authority_ids(&running.get_certificate_directory(running_rank))?;
    ensure!(
        !earlier_ids.contains(&compute_authority_id(&new.get_certificate_directory(rank))?),
        "the new certificates are from before a rotation, so a lost machine could join; use the latest --output of \
         `caldera init`, or run `caldera init --rotate` on this one"
    );
    Ok(())
}

/// Fails if the change from `running` to `new` needs a bundle that the node `rank` of `running` cannot write. After the loss
/// of its data directory, the node would otherwise form a group with former nodes, or accept a former certificate.
pub(crate) fn check_bundle_is_writable(running: &ClusterConfig, rank: usize, new: &ClusterConfig) -> Result<()> {
    let has_same_nodes = |config: &ClusterConfig| {
        config.nodes.len() == new.nodes.len() && config.nodes.iter().all(|node| new.find_node(&node.into()).is_some())
    };
    let directory = running.get_installed_certificate_directory(rank);
    let has_same_authority = new.applied_certificate_directories.iter().all(|(&(_, certificate_use), applied)| {
        let is_same = |id: String| compute_authority_id(&directory).is_ok_and(|installed_id| installed_id == id);
        certificate_use != CertificateUse::Cluster || compute_authority_id(applied).is_ok_and(is_same)
    });
    let has_nodes =
        has_same_nodes(running) || ClusterConfig::load(&running.get_path()).is_ok_and(|file| has_same_nodes(&file));
    if has_nodes && has_same_authority {
        return Ok(());
    }
    tempfile::tempfile_in(&directory).map(drop).with_context(|| {
        format!(
            "cannot save this change in {}; install the current caldera@.service and restart the node, or else first copy \
             its new bundle there, or stop it if it leaves",
            directory.display()
        )
    })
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
    /// Returns the directory of each use whose installed certificates are superseded. Fails if that directory is lost.
    pub(super) fn list_applied_certificates(
        &self,
        file: &ClusterConfig,
        rank: usize,
    ) -> Result<Vec<(CertificateUse, PathBuf)>> {
        let Some(certificates) = &self.certificates else { return Ok(Vec::new()) };
        let directory = certificates.get_directory(&file.get_data_directory(rank));
        let is_superseded = |&(&certificate_use, digest): &(&CertificateUse, &String)| {
            self.is_installing_certificates && directory.is_dir()
                || *digest == compute_installed_digest(file, rank, certificate_use)
        };
        let uses = Vec::from_iter(certificates.superseded_digests.iter().filter(is_superseded));
        ensure!(
            uses.is_empty() || directory.is_dir(),
            "`caldera apply` has replaced the installed certificates, and {} is lost; install this node's latest bundle",
            directory.display()
        );
        Ok(uses.into_iter().map(|(&certificate_use, _)| (certificate_use, directory.clone())).collect())
    }

    /// Fails if the node `rank` of `config` would use a cluster authority from before a rotation.
    pub(crate) fn check_authority(&self, config: &ClusterConfig, rank: usize) -> Result<()> {
        let directory = config.get_certificate_directory(rank);
        // Loading the certificates names an unreadable file.
        let Ok(id) = compute_authority_id(&directory) else { return Ok(()) };
        // Without a readable record, nothing shows whether the certificates in the data directory were adopted.
        let has_later_certificates = *self == Self::default()
            && list_certificate_directories(&config.get_data_directory(rank))
                .any(|applied| list_earlier_authority_ids(&applied).is_ok_and(|ids| ids.contains(&id)));
        ensure!(
            !self.superseded_authority_ids.contains(&id) && !has_later_certificates,
            "the certificates in {} are from before a rotation, so a lost machine could join; install this node's latest \
             bundle",
            directory.display()
        );
        Ok(())
    }

    /// Saves this state, and then moves it into the bundle of the node `rank` of `file`. Only the first step can fail: while
    /// the bundle is read-only, this state supersedes it.
    pub(crate) fn save_and_install(&mut self, file: &ClusterConfig, rank: usize) -> Result<()> {
        let applied_certificates = self.list_applied_certificates(file, rank).unwrap_or_default();
        for (_, directory) in applied_certificates.iter().filter(|(kind, _)| *kind == CertificateUse::Cluster) {
            self.superseded_authority_ids.extend(list_earlier_authority_ids(directory).unwrap_or_default());
            self.authority_ids.extend(list_authority_ids(directory).unwrap_or_default());
        }
        // A fenced machine keeps its file, which names it. Any other file is that of a new node.
        let is_fenced = self.record.fenced_nodes.contains(&(&file.nodes[rank]).into());
        self.is_file_current |= is_fenced;
        self.save_copies(file, rank)?;
        if is_fenced {
            return Ok(());
        }
        let previous = self.clone();
        for result in [self.install_certificates(file, rank), self.install_cluster_file(file, rank)] {
            result.unwrap_or_else(|error| {
                tracing::warn!("the bundle keeps files from before `caldera apply`: {error:#}")
            });
        }
        match (*self != previous).then(|| self.save_copies(file, rank)) {
            Some(Err(error)) => tracing::warn!("{error:#}"),
            _ => self.remove_unused_certificates(&file.get_data_directory(rank)),
        }
        Ok(())
    }

    fn install_certificates(&mut self, file: &ClusterConfig, rank: usize) -> Result<()> {
        let (name, target) = (&file.nodes[rank].name, file.get_installed_certificate_directory(rank));
        let applied_certificates = self.list_applied_certificates(file, rank)?;
        if !applied_certificates.is_empty() {
            tempfile::tempfile_in(&target).with_context(|| format!("cannot write {}", target.display()))?;
            // After a crash, the flag makes the next start repeat every use in `superseded_digests`.
            let is_applied = |kind: &CertificateUse| applied_certificates.iter().any(|(other, _)| other == kind);
            self.certificates
                .iter_mut()
                .for_each(|applied| applied.superseded_digests.retain(|kind, _| is_applied(kind)));
            self.is_installing_certificates = true;
            self.save_copies(file, rank)?;
        }
        for (certificate_use, directory) in applied_certificates {
            let files = CertificateFiles::read_files(name, &[certificate_use], |_| directory.clone());
            let paths = certificate_use.get_paths(&directory, name);
            // `read_files` omits a file that it cannot read.
            [paths.authority, paths.certificate, paths.key]
                .iter()
                .try_for_each(|path| crate::certificates::read_file(path).map(drop))?;
            files.replace_files(&target, name, certificate_use)?;
        }
        (self.certificates, self.is_installing_certificates) = (None, false);
        Ok(())
    }

    /// A file that already has the configuration keeps its comments.
    fn install_cluster_file(&mut self, file: &ClusterConfig, rank: usize) -> Result<()> {
        if self.is_file_current {
            return Ok(());
        }
        let path = file.find_file_path().canonicalize()?;
        let installed = ClusterConfig::load(&path)?;
        let config = keep_local_settings(self.parse_applied_config()?, &installed);
        // The operator may have changed the model for the next start.
        let config = keep_own_model(config, &installed, &file.nodes[rank].name);
        let differences = list_differences(&installed, &config)?;
        if !differences.is_empty() {
            let superseded = self.file_text.as_deref().map(ClusterConfig::parse).transpose()?;
            ensure!(
                superseded.is_some_and(|superseded| is_equivalent(superseded, &installed)),
                "{} has later edits, so the next start will refuse it; `caldera apply` would change {}",
                path.display(),
                differences.join("; ")
            );
            // After a rollback, the header of `caldera apply --show` could match a later record with the same version.
            let text = format!("{}\n{}", format_version_comment(self.record.version), config.format_text()?);
            replace_file(&path, &text, path.metadata()?.permissions().mode() & 0o777)?;
            tracing::info!("`caldera apply` has changed {}: {}", path.display(), differences.join("; "));
        }
        self.is_file_current = true;
        Ok(())
    }

    /// Removes the keys of installed, superseded and abandoned changes.
    fn remove_unused_certificates(&self, data_directory: &Path) {
        let staged = self.staged_certificates.as_ref().map(|staged| &staged.certificates);
        let used_directories =
            Vec::from_iter(self.certificates.iter().chain(staged).map(|used| used.get_directory(data_directory)));
        for path in list_certificate_directories(data_directory).filter(|path| !used_directories.contains(path)) {
            if let Err(error) = std::fs::remove_dir_all(&path) {
                tracing::warn!("cannot remove {}: {error}", path.display());
            }
        }
    }
}
