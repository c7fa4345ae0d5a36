//! Carries the nodes' API key lists, which this crate does not interpret, and tells when the members agree on them.
//!
//! Lists only grow, and every node merges every list. So if all members of an epoch have one digest, each has every
//! revocation that any of them had.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use caldera_system::{NodeId, NodeSet, get_monotonic_ns};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::membership::{Membership, State};
use super::wire::{ChannelMessage, FRAGMENT_BYTE_COUNT, NodeReport, encode_frame};
use crate::formation::{ChannelId, ChannelKind, SILENCE_TIMEOUT_NS, Stage};
use crate::machine_marker::MachineMarker;

/// In a node's data directory. It does not exist before the first key.
pub const API_KEY_FILE_NAME: &str = "api-keys.json";

/// The lists differ at formation only if a key has changed since the last heartbeat.
const AGREEMENT_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Default)]
pub struct PeerApiKeys {
    /// The latest list of each peer that has sent one since this node started.
    pub lists: BTreeMap<NodeId, Vec<u8>>,
    /// This node has had the same list as all members of an epoch.
    pub has_agreed: bool,
}

impl PeerApiKeys {
    /// Returns whether a peer may have had keys at this node's start that this node has not received.
    pub fn is_incomplete(&self, peer_count: usize) -> bool {
        !self.has_agreed && self.lists.len() < peer_count
    }
}

/// The digest of a list that all members of a group have in effect and on disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConfirmedDigest {
    pub digest: u64,
    /// The absent node, if it may have keys that the list lacks.
    pub unmerged_node: Option<NodeId>,
    /// A node with an unreadable file, which may have keys that the list lacks.
    pub unreadable_file_node: Option<NodeId>,
    /// The wall clock of the node that answers.
    pub unix_s: u64,
}

impl Membership {
    /// Sends `api_keys`, which are in effect on this node, to every peer now and to each peer that connects later.
    pub fn publish_api_keys(&self, api_keys: Vec<u8>, digest: u64) {
        let fragments = api_keys.chunks(FRAGMENT_BYTE_COUNT).map(Bytes::copy_from_slice);
        let frames: Vec<_> = ((0..fragments.len()).rev().zip(fragments))
            .map(|(remaining_count, bytes)| {
                encode_frame(&ChannelMessage::ApiKeys { bytes, is_last: remaining_count == 0 })
            })
            .collect();
        let mut state = self.lock_state();
        let control_channels = state.channels.iter().filter(|(id, _)| id.kind == ChannelKind::Control);
        control_channels.for_each(|(_, channel)| frames.iter().for_each(|frame| channel.send_bulk(frame.clone())));
        state.api_key_frames = frames;
        self.get_own_report(&mut state).api_key_digest = Some(digest);
    }

    pub fn set_has_api_keys(&self, has_api_keys: bool) {
        self.lock_state().has_api_keys[self.rank] = has_api_keys;
    }

    /// Blocks on the disk.
    pub fn get_api_key_marker(&self) -> MachineMarker {
        MachineMarker::for_api_keys(&self.config, self.rank)
    }

    /// Every heartbeat carries this flag, so it is true before `get_status` has any data from a peer with API keys.
    pub fn has_peer_with_api_keys(&self) -> bool {
        self.lock_state().has_api_keys.iter().enumerate().any(|(node, &has_keys)| has_keys && node != self.rank)
    }

    /// Reports that the list with `digest` is synced to this node's disk.
    pub fn report_saved_api_keys(&self, digest: u64, has_unreadable_file: bool) {
        let mut state = self.lock_state();
        let report = self.get_own_report(&mut state);
        let nodes = report.unreadable_key_file_nodes.without(self.rank);
        report.unreadable_key_file_nodes = if has_unreadable_file { nodes.with(self.rank) } else { nodes };
        report.saved_api_key_digest = Some(digest);
    }

    /// Runs on each report's arrival. A node's own report decides whether it has an unreadable file. Without that
    /// report, its peers keep the last value, and pass it to each other so that it survives their rolling restart.
    pub(super) fn merge_unreadable_key_file_nodes(&self, state: &mut State) {
        let has_unreadable_file = |&node: &NodeId| {
            let lists_node = |report: &NodeReport| report.unreadable_key_file_nodes.contains(node);
            match state.reports[node].as_ref().filter(|report| report.saved_api_key_digest.is_some()) {
                Some(report) => lists_node(report),
                None => state.reports.iter().flatten().any(lists_node),
            }
        };
        let nodes = (0..state.reports.len()).filter(has_unreadable_file).collect();
        self.get_own_report(state).unreadable_key_file_nodes = nodes;
    }

    pub fn subscribe_api_keys(&self) -> watch::Receiver<PeerApiKeys> {
        self.received_api_keys.subscribe()
    }

    /// Returns once all members of the current epoch have the same list in effect. The caller ends it with the epoch.
    pub async fn wait_for_api_key_agreement(&self) {
        while self.lock_state().find_common_digest(|report| report.api_key_digest).is_none() {
            tokio::time::sleep(AGREEMENT_POLL_INTERVAL).await;
        }
        self.received_api_keys.send_if_modified(|keys| !std::mem::replace(&mut keys.has_agreed, true));
    }

    /// Returns whether a group can serve without this node, and without sending it its keys. A group lacks at most f
    /// nodes and is a majority, so one of any f peers is in a group that lacks this node.
    pub fn may_miss_api_keys(&self) -> bool {
        let (state, peers) = (self.lock_state(), NodeSet::from_count(self.config.nodes.len()).without(self.rank));
        let connected_peers = peers.iter().filter(|&peer| state.formation.get_announcement(peer).is_some());
        peers.len() >= 2 && connected_peers.count() < state.formation.get_store_quorum().get_max_absent_count()
    }

    /// Waits until every change that a group confirmed before this call is in effect on this node. Returns false if
    /// the node has no peer, or after `SILENCE_TIMEOUT_NS`.
    pub async fn wait_for_current_api_keys(&self) -> bool {
        let start_ns = get_monotonic_ns();
        while self.get_peer_count() >= 2 && !self.has_api_keys_confirmed_before(start_ns) {
            if self.may_miss_api_keys() || get_monotonic_ns() - start_ns >= SILENCE_TIMEOUT_NS {
                return false;
            }
            tokio::time::sleep(AGREEMENT_POLL_INTERVAL).await;
        }
        true
    }

    /// Compares timestamps, since a process that wakes from a pause still has its channels and its epoch.
    fn has_api_keys_confirmed_before(&self, time_ns: u64) -> bool {
        let (state, nodes) = (self.lock_state(), NodeSet::from_count(self.config.nodes.len()));
        let get_echoed_ns = |peer| state.formation.get_echoed_ns(ChannelId::for_control(peer));
        let quorum = state.formation.get_store_quorum();
        // A group of the new configuration may be confirming revocations.
        if state.formation.has_pending_change() {
            return false;
        }
        if state.formation.get_own_announcement().stage == Stage::Serving {
            // A later epoch has one of any f peers, and starts after its echo. See `State::get_confirmation_delay`.
            let echoes_ns = state.formation.get_members().without(self.rank).iter().filter_map(get_echoed_ns);
            let recent_count = echoes_ns.filter(|echoed_ns| time_ns < echoed_ns + SILENCE_TIMEOUT_NS).count();
            return recent_count >= quorum.get_max_absent_count();
        }
        let get_digest = |node: NodeId| state.reports[node].as_ref()?.api_key_digest;
        // A peer's digest arrives with its echo.
        let has_same_list = |&node: &NodeId| {
            let is_recent = node == self.rank || get_echoed_ns(node).is_some_and(|echoed_ns| time_ns <= echoed_ns);
            is_recent && get_digest(node).is_some() && get_digest(node) == get_digest(self.rank)
        };
        let agreeing_nodes: NodeSet = nodes.iter().filter(has_same_list).collect();
        // One of any f + 1 nodes has saved each confirmed change, but a restarted one may have an empty or old disk.
        let announcements = agreeing_nodes.iter().filter_map(|node| state.formation.get_announcement(node));
        let witnesses = announcements.filter(|announcement| announcement.is_caught_up);
        agreeing_nodes == nodes || witnesses.count() >= quorum.get_witness_count()
    }

    /// Outside an epoch, as while the model loads, all nodes must have the list.
    pub(super) async fn get_confirmed_api_key_digest(&self) -> Option<ConfirmedDigest> {
        let delay = self.lock_state().get_confirmation_delay();
        tokio::time::sleep(delay).await;
        let get_digest =
            |report: &NodeReport| report.api_key_digest.filter(|&digest| report.saved_api_key_digest == Some(digest));
        let state = self.lock_state();
        if state.formation.has_unproven_change() || state.formation.has_pending_change() {
            return None;
        }
        let unmerged_node = state.formation.get_excluded_nodes().first().filter(|_| state.formation.may_lack_writes());
        let digest = state.find_common_digest(get_digest).filter(|_| state.get_confirmation_delay().is_zero())?;
        let unreadable_file_node = state.reports[self.rank].as_ref()?.unreadable_key_file_nodes.first();
        let unix_s = std::time::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs());
        Some(ConfirmedDigest { digest, unmerged_node, unreadable_file_node, unix_s })
    }
}

impl State {
    /// Returns how much longer the excluded node may use its keys, if it has not noticed the end of its epoch.
    fn get_confirmation_delay(&self) -> Duration {
        let epoch = self.epoch.as_ref().filter(|_| !self.formation.get_excluded_nodes().is_empty());
        let end_ns = epoch.map_or(0, |epoch| epoch.started_ns + SILENCE_TIMEOUT_NS);
        Duration::from_nanos(end_ns.saturating_sub(get_monotonic_ns()))
    }

    fn find_common_digest(&self, get_digest: impl Fn(&NodeReport) -> Option<u64>) -> Option<u64> {
        let members = Some(self.formation.get_members()).filter(|&members| members != NodeSet::EMPTY);
        let members = members.unwrap_or(NodeSet::from_count(self.reports.len()));
        let mut digests = members.iter().map(|node| get_digest(self.reports[node].as_ref()?));
        let first_digest = digests.next()??;
        digests.all(|digest| digest == Some(first_digest)).then_some(first_digest)
    }
}
