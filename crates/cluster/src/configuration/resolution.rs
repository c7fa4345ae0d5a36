//! What a node runs. That is its cluster file, unless `caldera apply` has superseded the file and could not replace it.

use std::path::Path;

use anyhow::{Result, ensure};

use super::differences::{keep_local_settings, keep_model_settings, list_differences, list_reverted_settings};
use super::record::NodeIdentity;
use super::saved::SavedConfiguration;
use crate::config::ClusterConfig;
use crate::installation::has_saved_data;

/// Precedes the version in `format_version_comment`.
const VERSION_COMMENT_PREFIX: &str = "# This file has had the applied configuration ";

/// The cluster file may be an edit, or a copy from before the node's record.
#[derive(Debug, thiserror::Error)]
#[error("the cluster file has been edited, but has never had the configuration of the last `caldera apply`. {0}")]
pub struct AmbiguousFileError(String);

/// Returns the first line of `caldera apply --show`. A cluster file that has it replaces the configuration `version`.
pub fn format_applied_header(version: u64) -> String {
    format!("# Applied configuration {version}")
}

/// Returns the line that `caldera apply` leaves in each file with the configuration `version`. Its later edits and their
/// bundles keep it, and older copies lack it.
pub fn format_version_comment(version: u64) -> String {
    format!("{VERSION_COMMENT_PREFIX}{version}")
}

/// Returns the greatest version of `format_version_comment` in `file`, or 0.
fn read_file_version(file: &ClusterConfig) -> u64 {
    let text = std::fs::read_to_string(file.find_file_path()).unwrap_or_default();
    let parse_line = |line: &str| line.split_once(VERSION_COMMENT_PREFIX)?.1.trim().parse().ok();
    text.lines().filter_map(parse_line).max().unwrap_or(0)
}

/// Returns `config` with everything that only `file` determines.
pub fn adapt_config(config: ClusterConfig, file: &ClusterConfig) -> ClusterConfig {
    keep_model_settings(keep_local_settings(config, file), file)
}

/// Returns whether `file` differs from `config` only in what `caldera apply` cannot change.
pub(crate) fn is_equivalent(config: ClusterConfig, file: &ClusterConfig) -> bool {
    list_differences(&adapt_config(config, file), file).is_ok_and(|differences| differences.is_empty())
}

impl SavedConfiguration {
    /// Returns the configuration that the node last ran.
    pub(crate) fn parse_applied_config(&self) -> Result<ClusterConfig> {
        self.applied_text.as_ref().map_or_else(|| self.record.parse_config(), |text| ClusterConfig::parse(text))
    }

    pub(super) fn has_applied_header(&self, file: &ClusterConfig) -> bool {
        let (header, text) =
            (format_applied_header(self.record.version), std::fs::read_to_string(file.find_file_path()));
        text.is_ok_and(|text| text.lines().any(|line| line.trim_start_matches('\u{feff}').trim() == header))
    }

    /// Returns whether `file` is known to be no older than the record. Several groups exchange no records.
    pub(crate) fn is_file_in_effect(&self, file: &ClusterConfig) -> bool {
        self.record.version == 0
            || self.is_file_current
            || file.has_several_groups()
            || self.has_applied_header(file)
            || [self.parse_applied_config(), self.record.parse_config()]
                .into_iter()
                .flatten()
                .any(|config| is_equivalent(config, file))
    }

    /// Returns the configuration that belongs to `file`, without the applied certificates.
    pub(crate) fn select_config(&self, file: &ClusterConfig) -> Result<ClusterConfig> {
        match self.is_file_in_effect(file) {
            true => Ok(file.clone()),
            false => Ok(adapt_config(self.parse_applied_config()?, file)),
        }
    }

    /// Returns `config` with the directory of `file`, the version, and the applied certificates of the node `rank` of `file`.
    pub(crate) fn complete_config(
        &self,
        config: ClusterConfig,
        file: &ClusterConfig,
        rank: usize,
    ) -> Result<ClusterConfig> {
        let identity = NodeIdentity::from(&file.nodes[rank]);
        let name = &identity.name;
        ensure!(
            !self.record.fenced_nodes.contains(&identity),
            "this machine is fenced: `caldera apply` has removed or replaced {name}. Disable its service, and erase its \
             data directory"
        );
        let applied_version = if file.has_several_groups() { 0 } else { self.record.version };
        let ClusterConfig { settings, api, nodes, cables, .. } = config;
        let mut config = ClusterConfig { settings, api, nodes, cables, applied_version, ..file.clone() };
        let own_rank = config.get_rank(name)?;
        for (certificate_use, directory) in self.list_applied_certificates(file, rank)? {
            config.applied_certificate_directories.insert((own_rank, certificate_use), directory);
        }
        Ok(config)
    }

    /// Fails unless `select_config` is certain to be what the operator last said for the node `rank` of `file`.
    pub(crate) fn check_file(&self, file: &ClusterConfig, rank: usize) -> Result<()> {
        if self.record.version == 0 {
            return Ok(());
        }
        let (applied, header) = (self.parse_applied_config()?, format_applied_header(self.record.version));
        let differences = list_differences(&adapt_config(applied.clone(), file), file)?.join("; ");
        let advice = format!(
            "install the latest bundle. If this is that, or if these changes are intended, add the line `{header}` to the file"
        );
        if !self.is_file_in_effect(file) {
            let mut older_files = Vec::from_iter(self.file_text.iter().flat_map(|text| ClusterConfig::parse(text)));
            // Version 0.7.0 followed the record with any file that it listed.
            older_files.extend(self.record.list_configs().filter(|_| self.applied_text.is_none()));
            if older_files.into_iter().any(|older| is_equivalent(older, file)) {
                return Ok(());
            }
            return Err(AmbiguousFileError(format!("It would change {differences}; {advice}")).into());
        }
        self.record.check_no_fenced_node(file)?;
        if !file.has_several_groups() && !self.has_applied_header(file) && read_file_version(file) < self.record.version
        {
            let current = [adapt_config(applied.clone(), file), adapt_config(self.record.parse_config()?, file)];
            let reverted =
                list_reverted_settings(file, current.each_ref(), &Vec::from_iter(self.record.list_configs()))?;
            ensure!(
                reverted.is_empty(),
                AmbiguousFileError(format!(
                    "It has the earlier {}, and would change {differences}; {advice}",
                    reverted.join(" and ")
                ))
            );
        }
        // Such nodes would serve an empty store beside the others.
        let kept_count = applied.nodes.iter().filter(|&node| file.find_node(&node.into()).is_some()).count();
        let is_minority = 2 * kept_count <= applied.nodes.len() && !applied.has_several_groups();
        ensure!(
            !is_minority
                || applied.find_node(&(&file.nodes[rank]).into()).is_none()
                || has_saved_data(&file.get_data_directory(rank))
                || self.has_applied_header(file),
            "the data directory is empty, and the cluster file lacks the nodes that may have the saved requests. It would \
             change {differences}; {advice}"
        );
        Ok(())
    }
}

/// Like `ClusterConfig::load`, but returns what the nodes on this machine run. Fails if none of them can run, as on a
/// fenced machine, whose file no longer describes the group.
pub fn load_applied_config(path: &Path) -> Result<ClusterConfig> {
    let file = ClusterConfig::load(path)?;
    let resolve_node = |rank: usize| {
        let saved = SavedConfiguration::load_copies(&file, rank).ok()?;
        let config = saved.select_config(&file).and_then(|config| saved.complete_config(config, &file, rank));
        Some((saved.record.version, config))
    };
    let local_ranks = (0..file.nodes.len()).rev().filter(|&rank| file.has_node_key(rank));
    let latest = local_ranks.filter_map(resolve_node).max_by_key(|(version, config)| (config.is_ok(), *version));
    latest.map_or(Ok(file), |(_, config)| config)
}
