//! The record that all nodes share, and what a node runs when it adopts it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

use super::differences::{keep_local_settings, keep_own_model, keep_shared_edits};
use crate::config::{ClusterConfig, NodeConfig};

/// Keeps a record well below the size limit of a message. The files that nodes use are kept beyond it.
const MAX_HISTORY_BYTE_COUNT: usize = 512 << 10;
/// Far above the number of changes between a backup and its restoration.
const VERSION_SKIP_ALIGNMENT: u64 = 10_000;

/// One machine. Its replacement has the same name and another ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeIdentity {
    pub name: String,
    pub id: Option<u32>,
}

impl From<&NodeConfig> for NodeIdentity {
    fn from(node: &NodeConfig) -> Self {
        Self { name: node.name.clone(), id: node.id }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigurationRecord {
    /// Rises with each applied change, normally by 1. With 0, each node follows its cluster file.
    pub version: u64,
    /// The versions between the previous record and this one. See `skip_versions`.
    #[serde(default)]
    skipped_version_count: u64,
    /// Cluster files in the form of `ClusterConfig::format_text`, oldest first. The last supersedes all others.
    texts: Vec<String>,
    /// They never rejoin.
    pub fenced_nodes: Vec<NodeIdentity>,
}

impl ConfigurationRecord {
    /// Returns the record that replaces `running` by `new`. `file_texts` are the cluster files that the nodes have.
    pub fn create_successor(
        &self,
        running: &ClusterConfig,
        new: &ClusterConfig,
        file_texts: &[String],
    ) -> Result<Self> {
        self.check_no_fenced_node(new)?;
        let (mut texts, new_text) = (self.texts.clone(), new.format_text()?);
        for text in file_texts {
            if !texts.contains(text) {
                texts.push(text.clone());
            }
        }
        texts.retain(|text| *text != new_text);
        while texts.iter().map(String::len).sum::<usize>() > MAX_HISTORY_BYTE_COUNT
            && let Some(index) = texts.iter().position(|text| !file_texts.contains(text))
        {
            texts.remove(index);
        }
        texts.push(new_text);
        let removed_nodes = running.nodes.iter().map(NodeIdentity::from).filter(|node| new.find_node(node).is_none());
        let fenced_nodes = self.fenced_nodes.iter().cloned().chain(removed_nodes).collect();
        Ok(Self { version: self.version + 1, skipped_version_count: 0, texts, fenced_nodes })
    }

    /// For a group that may have been restored from a backup. An absent node may then hold successors of the same record,
    /// which are older than this one, and must not replace it.
    pub fn skip_versions(&mut self) {
        let version = self.version.next_multiple_of(VERSION_SKIP_ALIGNMENT);
        self.skipped_version_count += version - std::mem::replace(&mut self.version, version);
    }

    /// Returns whether this record directly follows the one with `version`.
    pub(crate) fn is_successor_of(&self, version: u64) -> bool {
        self.version == version + self.skipped_version_count + 1
    }

    /// Returns the record with which release 0.7.0 runs `running_text`, and its last text. That release runs the last text if
    /// its file is any listed one. It runs another file unchanged if `SavedConfiguration::file_text` is the last text.
    pub(super) fn adapt_for_rollback(&self, running_text: &str, is_file_current: bool) -> Option<(Self, String)> {
        let last_text = if is_file_current { self.texts.last()? } else { running_text };
        let mut texts =
            Vec::from_iter(self.texts.iter().filter(|&text| text != running_text && text != last_text).cloned());
        texts.push(last_text.to_owned());
        Some((Self { texts, ..self.clone() }, last_text.to_owned()))
    }

    /// Returns the cluster files that the record has superseded, and the applied one.
    pub(super) fn list_configs(&self) -> impl Iterator<Item = ClusterConfig> {
        self.texts.iter().filter_map(|text| ClusterConfig::parse(text).ok())
    }

    /// Like `list_configs`, without those that `earlier` has too.
    pub(super) fn list_configs_since(&self, earlier: &Self) -> impl Iterator<Item = ClusterConfig> {
        let texts = self.texts.iter().filter(|text| !earlier.texts.contains(text));
        texts.filter_map(|text| ClusterConfig::parse(text).ok())
    }

    /// Returns one entry of the machine `identity` for each control address that it has had.
    pub(crate) fn list_node_addresses(&self, identity: &NodeIdentity) -> Vec<NodeConfig> {
        let find_node = |config: ClusterConfig| Some(config.nodes[config.find_node(identity)?].clone());
        let nodes = BTreeMap::from_iter(self.list_configs().filter_map(find_node).map(|node| (node.control, node)));
        nodes.into_values().collect()
    }

    /// Returns the applied cluster file.
    pub fn parse_config(&self) -> Result<ClusterConfig> {
        ClusterConfig::parse(self.texts.last().context("no configuration has been applied")?)
    }

    /// Returns what the node `name` runs once it has adopted this record from a peer that runs `peer`. Until then, it runs
    /// `running`. A machine that the record does not list yet keeps that.
    pub(crate) fn derive_config(
        &self,
        running: &ClusterConfig,
        name: &str,
        peer: &ClusterConfig,
    ) -> Result<ClusterConfig> {
        let applied = self.parse_config()?;
        let merged = keep_shared_edits(&applied, running, peer).ok().filter(|config| config.validate().is_ok());
        let (config, identity) = (merged.unwrap_or(applied), (&running.nodes[running.get_rank(name)?]).into());
        Ok(if config.find_node(&identity).is_some() {
            keep_own_model(keep_local_settings(config, running), running, name)
        } else {
            running.clone()
        })
    }

    pub(super) fn check_no_fenced_node(&self, config: &ClusterConfig) -> Result<()> {
        if let Some(NodeIdentity { name, .. }) = self.fenced_nodes.iter().find(|node| config.find_node(node).is_some())
        {
            bail!(
                "the file lists a machine named {name} that was removed or replaced, and can never rejoin; start from the \
                 output of `caldera apply --show`, or give it a new identity with `caldera init --replace {name}`"
            );
        }
        Ok(())
    }
}
