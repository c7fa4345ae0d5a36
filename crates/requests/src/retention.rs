//! One retention for the group: the longest of its nodes' settings. See journal/group-retention.md.
//!
//! Each epoch saves every member's setting in a marker of that node. So an absent node counts with its last setting,
//! until a full epoch shows that it was removed.
//!
//! Every copy between stores takes these markers first. A store whose copy is interrupted could otherwise expire the
//! copied requests by an earlier, shorter retention.
//!
//! A node outside a group, or a group that may lack writes, can have missed a raise. Its **local expiry** erases only its
//! own content: the tombstone keeps its age, and loses to a copy of the same run. Only a group that lacks no write confirms
//! an expiry. Before its merge, it confirms those that are due by the longest retention that any member knows. After the
//! merge it confirms those that no member could restore, so that a request that it does not serve never returns.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::api::RequestId;
use crate::marker::Marker;
use crate::record::{Phase, State, Update, Version};

const MIN_EXPIRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_EXPIRY_INTERVAL: Duration = Duration::from_secs(60);

/// Returns the time between two checks for expired requests.
pub(crate) fn compute_expiry_interval(retention: Duration) -> Duration {
    (retention / 4).clamp(MIN_EXPIRY_INTERVAL, MAX_EXPIRY_INTERVAL)
}

/// The leading 64 bits are 0, so that a catch-up, which copies in the order of IDs, starts with these markers.
fn compute_marker_id(node_name: &str) -> RequestId {
    let hash = blake3::derive_key("caldera node retention", node_name.as_bytes());
    RequestId(u128::from(u64::from_be_bytes(*hash.first_chunk().expect("32 bytes hold 8"))).to_be_bytes())
}

/// By node name, the version and the `retention_ms` of its `Marker::Retention`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct NodeRetentions(BTreeMap<String, (Version, Option<u64>)>);

impl NodeRetentions {
    pub fn add_marker(&mut self, node_name: &str, version: Version, retention_ms: Option<u64>) {
        self.0.insert(node_name.to_owned(), (version, retention_ms));
    }

    /// Returns 0 if no node has a marker.
    pub fn get_longest_ms(&self) -> u64 {
        self.0.values().filter_map(|&(_, retention_ms)| retention_ms).max().unwrap_or(0)
    }

    /// Applies the settings of an epoch's members, and returns the markers to write. An unchanged setting gets a new
    /// version too, which supersedes an unconfirmed marker on an absent node.
    pub fn update_markers(
        &mut self,
        member_settings_ms: &BTreeMap<String, u64>,
        counter: u64,
        is_full: bool,
    ) -> Vec<Update> {
        member_settings_ms.keys().for_each(|node_name| _ = self.0.entry(node_name.clone()).or_default());
        let markers = self.0.iter_mut().filter(|(node_name, _)| is_full || member_settings_ms.contains_key(*node_name));
        Vec::from_iter(markers.map(|(node_name, (version, retention_ms))| {
            *retention_ms = member_settings_ms.get(node_name).copied();
            let marker = Marker::Retention { node_name: node_name.clone(), retention_ms: *retention_ms };
            let mut state = State::new(*version, Phase::Marker(marker));
            state.increment_version(counter);
            *version = state.version;
            Update::from_state(compute_marker_id(node_name), state)
        }))
    }
}
