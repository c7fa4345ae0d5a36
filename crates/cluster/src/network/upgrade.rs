//! Keeps a data directory from before version 0.6.0 out of a group whose upgrade is complete.
//!
//! Such a node sends no API keys until it is in an epoch of which no member refuses it. The merge of the stores waits for
//! those keys. The refusal of connections only lets the others serve without that node, and tells the operator why.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use caldera_requests::{OriginIds, is_unmerged_legacy_store, scan_origin_ids};
use caldera_system::NodeId;
use serde::{Deserialize, Serialize};

use super::API_KEY_FILE_NAME;
use super::membership::{Membership, State};
use super::wire::Hello;
use crate::config::ClusterConfig;
use crate::installation::describe_legacy_directory;

const ADMISSION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds a `Hello`. No record is ever removed, so two lists of one installation share their oldest keys.
const COMPARED_KEY_COUNT: usize = 16;

/// Returns the first 64 bits of the hashes of the oldest API keys in `data_directory`, or none if its list is unreadable.
pub(super) fn read_oldest_key_ids(data_directory: &Path) -> Vec<u64> {
    #[derive(Deserialize)]
    struct KeyRecord {
        /// 0 for a key whose creation was undone.
        created_unix_s: u64,
    }
    let json = std::fs::read(data_directory.join(API_KEY_FILE_NAME)).unwrap_or_default();
    let records: BTreeMap<String, KeyRecord> = serde_json::from_slice(&json).unwrap_or_default();
    let parse_record = |(hash, record): (String, KeyRecord)| {
        Some((record.created_unix_s, u64::from_str_radix(hash.get(..16)?, 16).ok()?)).filter(|&(unix_s, _)| unix_s > 0)
    };
    let mut keys = Vec::from_iter(records.into_iter().filter_map(parse_record));
    keys.sort_unstable();
    keys.into_iter().take(COMPARED_KEY_COUNT).map(|(_, id)| id).collect()
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpgradeState {
    /// The request store is not open yet.
    #[default]
    Unknown,
    /// See `is_unmerged_legacy_store`. `refusal` has the paths of that node's machine.
    Legacy {
        refusal: String,
        root_epoch_ids: Vec<u64>,
    },
    /// See `RequestService::list_root_epochs`.
    Incomplete {
        root_epoch_ids: Vec<u64>,
    },
    Complete,
}

impl UpgradeState {
    /// The IDs are empty unless the state is `Legacy`.
    pub(super) fn from_data_directory(config: &ClusterConfig, rank: NodeId) -> (Self, OriginIds) {
        let (name, directory) = (&config.nodes[rank].name, config.get_data_directory(rank));
        let config_path = config.get_path();
        match is_unmerged_legacy_store(&directory) {
            true => {
                let origin_ids = scan_origin_ids(&directory);
                let refusal = describe_legacy_directory(name, &directory, &config_path);
                (Self::Legacy { refusal, root_epoch_ids: origin_ids.root_epoch_ids.clone() }, origin_ids)
            }
            false => Default::default(),
        }
    }

    fn is_legacy(&self) -> bool {
        matches!(self, Self::Legacy { .. })
    }

    fn get_root_epoch_ids(&self) -> &[u64] {
        match self {
            Self::Legacy { root_epoch_ids, .. } | Self::Incomplete { root_epoch_ids } => root_epoch_ids,
            Self::Unknown | Self::Complete => &[],
        }
    }
}

impl Membership {
    /// Returns when this node may exchange API keys with its peers, which is at once unless its state is `Legacy`.
    pub async fn wait_for_admission(&self) {
        while !self.try_admission() {
            tokio::time::sleep(ADMISSION_POLL_INTERVAL).await;
        }
    }

    /// Every member receives the new state with this node's key digest, and so before its own state can be `Complete`.
    fn try_admission(&self) -> bool {
        let mut state = self.lock_state();
        let get_upgrade_state = |node: NodeId| state.reports[node].as_ref().map(|report| &report.upgrade_state);
        let Some(UpgradeState::Legacy { root_epoch_ids, .. }) = get_upgrade_state(self.rank).cloned() else {
            return true;
        };
        let accepts_legacy_store = |node| {
            matches!(get_upgrade_state(node), Some(UpgradeState::Legacy { .. } | UpgradeState::Incomplete { .. }))
        };
        let is_admitted = state.epoch.is_some() && state.formation.get_members().iter().all(accepts_legacy_store);
        if is_admitted {
            self.get_own_report(&mut state).upgrade_state = UpgradeState::Incomplete { root_epoch_ids };
        }
        is_admitted
    }

    pub(super) fn update_upgrade_state(&self, state: &mut State) {
        let upgrade_state = &mut self.get_own_report(state).upgrade_state;
        if matches!(upgrade_state, UpgradeState::Unknown | UpgradeState::Incomplete { .. })
            && let Some(requests) = self.local.get_requests()
        {
            *upgrade_state = match requests.is_upgrade_complete() {
                true => UpgradeState::Complete,
                false => UpgradeState::Incomplete { root_epoch_ids: requests.list_root_epochs() },
            };
        }
    }

    /// Returns the reason to refuse the sender of `hello`, if it or this node has a legacy directory, and their API keys or requests differ.
    /// Such a directory has no ID, so before the upgrade is complete, only its keys, epochs and records show its installation.
    pub(super) fn check_key_origin(&self, hello: &Hello) -> Result<(), String> {
        let own_state = self.get_own_report(&mut self.lock_state()).upgrade_state.clone();
        let (own_ids, peer_ids, peer_state) = (&self.oldest_key_ids, &hello.oldest_key_ids, &hello.upgrade_state);
        let are_unrelated = match have_common_id(own_ids, peer_ids) {
            Some(has_common_key) => !has_common_key,
            // A store from before version 0.5.0 has no epochs to compare.
            None => {
                have_common_id(own_state.get_root_epoch_ids(), peer_state.get_root_epoch_ids()).is_none()
                    && self.origin_ids.record_hashes.are_unrelated(&hello.origin_ids.record_hashes)
            }
        };
        let evidence = if own_ids.is_empty() || peer_ids.is_empty() { "request" } else { "API key" };
        if are_unrelated && (own_state.is_legacy() || peer_state.is_legacy()) {
            return Err(self.describe_unrelated_peer(&hello.name, evidence));
        }
        Ok(())
    }

    fn describe_unrelated_peer(&self, peer_name: &str, evidence: &str) -> String {
        format!(
            "{} and {peer_name} have no {evidence} in common, so one of them may have another installation's data directory from \
             before version 0.6.0; stop that node, and then empty its directory, or run `caldera store import` on it",
            self.config.nodes[self.rank].name
        )
    }

    /// Returns the reason to refuse a peer with `peer_state`.
    pub(super) fn check_upgrade_state(&self, state: &mut State, peer_state: &UpgradeState) -> Result<(), String> {
        match (&self.get_own_report(state).upgrade_state, peer_state) {
            (UpgradeState::Legacy { refusal, .. }, UpgradeState::Complete)
            | (UpgradeState::Complete, UpgradeState::Legacy { refusal, .. }) => Err(refusal.clone()),
            (own_state, _)
                if (own_state.is_legacy() || peer_state.is_legacy())
                    && have_common_id(own_state.get_root_epoch_ids(), peer_state.get_root_epoch_ids())
                        == Some(false) =>
            {
                Err(self.describe_unrelated_peer("a peer", "epoch"))
            }
            _ => Ok(()),
        }
    }
}

/// Returns `None` if either list is empty.
fn have_common_id(own_ids: &[u64], peer_ids: &[u64]) -> Option<bool> {
    (!own_ids.is_empty() && !peer_ids.is_empty()).then(|| own_ids.iter().any(|id| peer_ids.contains(id)))
}
