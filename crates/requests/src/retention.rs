//! One retention for the group: the longest of its nodes' settings. See journal/group-retention.md.
//!
//! Each epoch saves every member's setting in a marker of that node. So an absent node counts with its last setting,
//! until a full epoch shows that it was removed. A node without a store reports its setting through its relay.
//!
//! Every copy between stores takes these markers first. A store whose copy is interrupted could otherwise expire the
//! copied requests by an earlier, shorter retention.
//!
//! A node outside a group, or a group that may lack writes, can have missed a raise. Its **local expiry** erases only its
//! own content: the tombstone keeps its age, and loses to a copy of the same run.
//!
//! Only a group that lacks no write confirms an expiry, in two writes. The first is a `PendingExpiry`, and the second sets
//! `is_expired` once every member has the first. A merge completes a pending expiry, since an absent node may have its second
//! write. But if a later epoch has served without it, no node has, and the merge withdraws it. A merge also expires the local
//! expiries that are due by the longest retention that any member knows, and afterwards those that no member could restore.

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PendingExpiry {
    /// Of the latest epoch that has proposed it.
    pub epoch_counter: u64,
    /// `State::erased_token_count`, which a join may take from a copy with content.
    pub token_count: u32,
}

impl State {
    /// Turns a local expiry into the first write of the group's expiry.
    pub fn propose_expiry(&mut self, epoch_counter: u64) {
        let token_count = self.erased_token_count.max(self.pending_expiry.map_or(0, |pending| pending.token_count));
        self.pending_expiry = self.pending_expiry.max(Some(PendingExpiry { epoch_counter, token_count }));
    }

    /// The inverse of `propose_expiry`. No join has this effect.
    pub fn withdraw_expiry(&mut self) {
        self.erased_token_count =
            self.erased_token_count.max(self.pending_expiry.take().map_or(0, |pending| pending.token_count));
    }

    /// Every member must have synced `pending_expiry`.
    pub fn confirm_expiry(&mut self) {
        (self.is_expired, self.is_locally_expired, self.pending_expiry, self.erased_token_count) =
            (true, false, None, 0);
    }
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

    /// Returns the counter of the latest epoch that has written markers, which follows its merge and precedes its serving.
    pub fn get_served_epoch_counter(&self) -> u64 {
        self.0.values().map(|(version, _)| version.epoch_counter).max().unwrap_or(0)
    }

    pub fn has_setting(&self, node_name: &str, retention_ms: u64) -> bool {
        self.0.get(node_name).is_some_and(|&(_, saved_ms)| saved_ms == Some(retention_ms))
    }

    /// Applies the settings of an epoch's members, and returns the markers to write. An unchanged setting gets a new
    /// version too, which supersedes an unconfirmed marker on an absent node. `is_removed` takes each other name.
    pub fn update_markers(
        &mut self,
        member_settings_ms: &BTreeMap<String, u64>,
        counter: u64,
        is_removed: impl Fn(&String) -> bool,
    ) -> Vec<Update> {
        member_settings_ms.keys().for_each(|node_name| _ = self.0.entry(node_name.clone()).or_default());
        let markers = self
            .0
            .iter_mut()
            .filter(|(node_name, _)| member_settings_ms.contains_key(*node_name) || is_removed(node_name));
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
