//! The record that all nodes share, and how it combines with a node's cluster file.

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

use super::differences::{keep_local_settings, list_differences, merge_edits};
use crate::config::{ClusterConfig, NodeConfig};

/// Keeps a record well below the size limit of a message. The files that nodes use are kept beyond it.
const MAX_HISTORY_BYTE_COUNT: usize = 512 << 10;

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
    /// The number of applied changes. With 0, each node follows its cluster file.
    pub version: u64,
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
        Ok(Self { version: self.version + 1, texts, fenced_nodes })
    }

    pub(crate) fn has_text(&self, text: &String) -> bool {
        self.texts.contains(text)
    }

    /// Returns the applied cluster file.
    pub fn parse_config(&self) -> Result<ClusterConfig> {
        ClusterConfig::parse(self.texts.last().context("no configuration has been applied")?)
    }

    /// Returns the applied configuration, with the edits that distinguish `file` from the most similar known file.
    /// `previous_text` is an earlier content of `file`, so no older file is its origin.
    pub fn resolve_file(&self, file: &ClusterConfig, previous_text: Option<&String>) -> Result<ClusterConfig> {
        if self.version == 0 {
            return Ok(file.clone());
        }
        // Several groups exchange no records, so a new group could not follow this one.
        if file.has_several_groups() {
            return self.check_no_fenced_node(file).map(|()| file.clone());
        }
        let mut config = self.parse_config()?;
        if !self.texts.contains(&file.format_text()?) {
            let first_index = self.texts.iter().position(|text| Some(text) == previous_text).unwrap_or(0);
            let compare_text = |text: &String| {
                let base = ClusterConfig::parse(text).ok()?;
                Some((list_differences(&base, file).ok()?.len(), base))
            };
            let candidates = self.texts[first_index..].iter().rev().filter_map(compare_text);
            let (_, base) = candidates.min_by_key(|&(count, _)| count).context("no applied file is readable")?;
            config = merge_edits(&base, file, &config)?;
            config.validate().and_then(|()| self.check_no_fenced_node(&config)).with_context(|| {
                format!(
                    "the edits of the cluster file conflict with the applied configuration {}; edit the output of \
                     `caldera apply --show` instead",
                    self.version
                )
            })?;
        }
        let ClusterConfig { settings, api, nodes, cables, .. } = keep_local_settings(config, file);
        Ok(ClusterConfig { settings, api, nodes, cables, applied_version: self.version, ..file.clone() })
    }

    fn check_no_fenced_node(&self, config: &ClusterConfig) -> Result<()> {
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
