//! The nodes of the store that a data directory last served with. Formation compares them with the cluster file, so that
//! an edit cannot drop a confirmed write or start a second store. See `StoreQuorum::check_node_change`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use caldera_system::NodeSet;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::config::ClusterConfig;
use crate::configuration::NodeIdentity;
use crate::durable_file::{remove_optional_file, replace_file};
use crate::formation::{PreviousStore, hash_bytes};

const FILE_NAME: &str = "store-nodes";
/// The delay before a save is repeated doubles up to the maximum, since each failure is logged.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreNodes {
    /// See `PreviousStore::witness_count`.
    witness_count: usize,
    /// `None` with several groups, which have no `caldera apply`.
    applied_version: Option<u64>,
    /// In the order of their names.
    nodes: Vec<NodeIdentity>,
}

impl StoreNodes {
    /// `store_config` is a result of `ClusterConfig::select_store`.
    pub fn from_config(store_config: &ClusterConfig) -> Self {
        let mut nodes = Vec::from_iter(store_config.nodes.iter().map(NodeIdentity::from));
        nodes.sort_by(|a, b| a.name.cmp(&b.name));
        let max_absent_count = store_config.create_group_rules().store_quorum.get_max_absent_count();
        Self {
            // An epoch is also a majority.
            witness_count: max_absent_count.min((nodes.len() - 1) / 2) + 1,
            applied_version: store_config.whole_cluster.is_none().then_some(store_config.applied_version),
            nodes,
        }
    }

    /// Returns `None` if `store_config` has the same nodes and quorum, or if `caldera apply` has checked the change.
    pub fn find_change(&self, store_config: &ClusterConfig) -> Option<PreviousStore> {
        let current = Self::from_config(store_config);
        let is_applied = self.applied_version.zip(current.applied_version).is_some_and(|(old, new)| old < new);
        let is_unchanged = (&self.nodes, self.witness_count) == (&current.nodes, current.witness_count);
        (!is_applied && !is_unchanged).then(|| PreviousStore {
            kept_nodes: self.list_kept_nodes(store_config),
            node_count: self.nodes.len(),
            witness_count: self.witness_count,
        })
    }

    /// Returns the ranks in `store_config` of the nodes that it still has.
    pub fn list_kept_nodes(&self, store_config: &ClusterConfig) -> NodeSet {
        self.nodes.iter().filter_map(|node| store_config.find_node(node)).collect()
    }

    /// Blocks. Returns `None` if the file is missing or damaged.
    pub fn load_file(data_directory: &Path) -> Option<Self> {
        let text = std::fs::read_to_string(data_directory.join(FILE_NAME)).ok()?;
        let (checksum, body) = text.split_once('\n')?;
        toml::from_str(body).ok().filter(|_| checksum == format_checksum(body))
    }

    /// Starts a task that saves the file and retries until that succeeds. Waits for its first attempt for up to `wait_timeout`.
    pub async fn start_saving(self, data_directory: PathBuf, wait_timeout: Duration) -> AbortOnDropHandle<()> {
        let (attempt_sender, attempt_receiver) = oneshot::channel::<()>();
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let (mut attempt_sender, mut delay) = (Some(attempt_sender), MIN_RETRY_DELAY);
            loop {
                let (nodes, directory) = (self.clone(), data_directory.clone());
                if matches!(spawn_blocking(move || nodes.save_file(&directory)).await, Ok(true)) {
                    return;
                }
                drop(attempt_sender.take());
                sleep(delay).await;
                delay = MAX_RETRY_DELAY.min(2 * delay);
            }
        }));
        let _ = timeout(wait_timeout, attempt_receiver).await;
        task
    }

    /// Blocks, and returns whether the file is saved. A full disk must not stop the node, so a failure is only logged.
    fn save_file(&self, data_directory: &Path) -> bool {
        let write_file = || {
            let body = toml::to_string(self)?;
            replace_file(&data_directory.join(FILE_NAME), &format!("{}\n{body}", format_checksum(&body)), 0o600)
        };
        write_file().inspect_err(|error| tracing::warn!("{error:#}")).is_ok()
    }

    pub fn remove_file(data_directory: &Path) -> Result<()> {
        remove_optional_file(&data_directory.join(FILE_NAME))
    }
}

fn format_checksum(body: &str) -> String {
    format!("# checksum {:016x}", hash_bytes(body.as_bytes()))
}
