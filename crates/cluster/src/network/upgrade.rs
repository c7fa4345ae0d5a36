//! Keeps a data directory from before version 0.6.0 out of a group whose upgrade is complete.
//!
//! Such a node sends no API keys until it is in an epoch of which no member refuses it. The merge of the stores waits for
//! those keys. The refusal of connections only lets the others serve without that node, and tells the operator why.

use std::time::Duration;

use caldera_requests::is_unmerged_legacy_store;
use caldera_system::NodeId;
use serde::{Deserialize, Serialize};

use super::membership::{Membership, State};
use crate::config::ClusterConfig;
use crate::installation::describe_legacy_directory;

const ADMISSION_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpgradeState {
    /// The request store is not open yet.
    #[default]
    Unknown,
    /// See `is_unmerged_legacy_store`. `refusal` has the paths of that node's machine.
    Legacy {
        refusal: String,
    },
    Incomplete,
    Complete,
}

impl UpgradeState {
    pub(super) fn from_data_directory(config: &ClusterConfig, rank: NodeId) -> Self {
        let (name, directory) = (&config.nodes[rank].name, config.get_data_directory(rank));
        let config_path = config.get_path();
        match is_unmerged_legacy_store(&directory) {
            true => Self::Legacy { refusal: describe_legacy_directory(name, &directory, &config_path) },
            false => Self::Unknown,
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
        if !matches!(get_upgrade_state(self.rank), Some(UpgradeState::Legacy { .. })) {
            return true;
        }
        let accepts_legacy_store =
            |node| matches!(get_upgrade_state(node), Some(UpgradeState::Legacy { .. } | UpgradeState::Incomplete));
        let is_admitted = state.epoch.is_some() && state.formation.get_members().iter().all(accepts_legacy_store);
        if is_admitted {
            self.get_own_report(&mut state).upgrade_state = UpgradeState::Incomplete;
        }
        is_admitted
    }

    pub(super) fn update_upgrade_state(&self, state: &mut State) {
        let upgrade_state = &mut self.get_own_report(state).upgrade_state;
        if matches!(upgrade_state, UpgradeState::Unknown | UpgradeState::Incomplete)
            && let Some(requests) = self.local.get_requests()
        {
            *upgrade_state =
                if requests.is_upgrade_complete() { UpgradeState::Complete } else { UpgradeState::Incomplete };
        }
    }

    /// Returns the reason to refuse a peer with `peer_state`.
    pub(super) fn check_upgrade_state(&self, state: &mut State, peer_state: &UpgradeState) -> Result<(), String> {
        match (&self.get_own_report(state).upgrade_state, peer_state) {
            (UpgradeState::Legacy { refusal }, UpgradeState::Complete)
            | (UpgradeState::Complete, UpgradeState::Legacy { refusal }) => Err(refusal.clone()),
            _ => Ok(()),
        }
    }
}
