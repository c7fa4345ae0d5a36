//! Keeps the edits that a node's cluster file got while the node missed a `caldera apply`. They may be the later ones.

use anyhow::Result;

use super::differences::list_differences;
use super::record::ConfigurationRecord;
use super::resolution::{adapt_config, is_equivalent};
use super::saved::SavedConfiguration;
use crate::config::ClusterConfig;

/// Returns whether `file` has a value that none of `known_configs` has.
fn has_unknown_value(file: &ClusterConfig, known_configs: &[ClusterConfig]) -> Result<bool> {
    let list_keys = |known: &ClusterConfig| {
        let differences = list_differences(&adapt_config(known.clone(), file), file)?;
        Ok(Vec::from_iter(differences.iter().filter_map(|line| line.split(": ").next().map(str::to_owned))))
    };
    let key_lists = known_configs.iter().map(list_keys).collect::<Result<Vec<_>>>()?;
    Ok(key_lists.iter().flatten().any(|key| key_lists.iter().all(|keys| keys.contains(key))))
}

impl SavedConfiguration {
    /// Returns the configurations that are no later than this state's record. See `keep_hand_edits`.
    fn list_superseded_configs(&self, previous: &Self, served_text: Option<&str>) -> Vec<ClusterConfig> {
        // If it is known what the node ran, an older file that the operator has put back is an edit.
        let earlier_record = served_text.map_or_else(ConfigurationRecord::default, |_| previous.record.clone());
        let stale_text = previous.file_text.as_deref().filter(|_| !previous.is_file_current);
        let texts = [served_text, stale_text, self.applied_text.as_deref()].into_iter().flatten();
        let configs = texts.map(ClusterConfig::parse).chain([previous.record.parse_config()]).flatten();
        configs.chain(self.record.list_configs_since(&earlier_record)).collect()
    }

    /// For the successor of `previous` on a node that has not prepared for the change: prevents the replacement of the
    /// `installed` file if that has edits. `served_text` is the configuration of the node's last epoch. Returns whether the
    /// node must stop, because `running` has such edits too.
    pub(crate) fn keep_hand_edits(
        &mut self,
        previous: &Self,
        served_text: Option<&str>,
        running: &ClusterConfig,
        installed: &ClusterConfig,
    ) -> Result<bool> {
        if self.has_applied_header(installed) && self.record.check_no_fenced_node(installed).is_ok() {
            if is_equivalent(running.clone(), installed) {
                self.applied_text = Some(running.format_text()?);
            }
            self.is_file_current = true;
            return Ok(false);
        }
        let known_configs = self.list_superseded_configs(previous, served_text);
        if !has_unknown_value(installed, &known_configs)? {
            return Ok(false);
        }
        self.file_text = served_text.map(str::to_owned);
        has_unknown_value(running, &known_configs)
    }
}
