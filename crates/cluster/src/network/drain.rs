//! The group's drain state, which is that of the latest command that any member holds.
//!
//! A node holds a drain only if the operator's command reached this process, or the process was a member before that
//! command. So a drain ends once all members have restarted, also one at a time, and until then it covers them all.
//! The members save who holds it, and any cancellation, since an absent node may hold the cancelled drain after all others have restarted.

use std::path::PathBuf;
use std::time::Duration;

use caldera_system::{NodeSet, get_monotonic_ns};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::drain_holders::HolderFile;
use super::membership::{Membership, State};
use crate::config::MIN_FAILOVER_NODE_COUNT;
use crate::durable_file::replace_file;
use crate::formation::Epoch;
use crate::status::ClusterStatus;

const CANCELLATION_FILE_NAME: &str = "drain-cancellation";
const HOLDER_FILE_NAME: &str = "drain-holders";
/// Below the operator's timeout. On a slower disk, the node replies while the write continues.
const CANCELLATION_SAVE_TIMEOUT: Duration = Duration::from_secs(1);

/// One run of `caldera drain` or `caldera drain --cancel`. The greater value supersedes, so the default has no effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DrainCommand {
    pub sequence: u64,
    pub is_draining: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainReply {
    pub status: ClusterStatus,
    /// The command that is in effect on the node.
    pub command: DrainCommand,
    /// The requests that run, scheduled or not. Only a serving leader that has applied a drain reports it.
    pub running_count: Option<usize>,
    /// Likewise `LeaderLoad::attended_count`.
    pub attended_count: Option<usize>,
}

/// The complement detects damage, after which a higher `sequence` would supersede later drains.
fn format_cancellation(sequence: u64) -> String {
    format!("{sequence} {}", !sequence)
}

fn parse_cancellation(text: &str) -> Option<u64> {
    text.split_once(' ')?.0.parse().ok().filter(|&sequence| text == format_cancellation(sequence))
}

/// Returns the latest drain of which one of `nodes` knows a holder that has not restarted, even an absent one.
fn find_held_command(state: &State, nodes: NodeSet) -> Option<DrainCommand> {
    nodes
        .iter()
        .filter_map(|node| state.reports[node].as_ref()?.drain_holders.find_held_command(&state.formation))
        .max()
}

impl Membership {
    pub fn is_draining(&self) -> bool {
        self.find_drain_command(&self.lock_state()).is_draining
    }

    /// A store node of several groups has one data directory for two drains: the store's and its group's.
    fn get_drain_path(&self, file_name: &str) -> PathBuf {
        let prefix = if self.config.whole_cluster.is_some() && !self.config.is_store() { "group-" } else { "" };
        self.config.get_data_directory(self.rank).join(format!("{prefix}{file_name}"))
    }

    fn join_node_names(&self) -> String {
        Vec::from_iter(self.config.nodes.iter().map(|node| node.name.as_str())).join(" ")
    }

    /// Outside an epoch, a node may hold a drain that has ended, so it records nothing.
    fn record_drain_holders(&self, state: &mut State, command: DrainCommand, nodes: NodeSet) {
        let known = &state.reports[self.rank].as_ref().expect("a node has its own report").drain_holders;
        let holders = known.add_holders(command, nodes.iter(), &state.formation);
        if holders != *known && !state.formation.get_members().is_empty() {
            state.drain_holder_file.save_holders(
                &holders,
                self.get_drain_path(HOLDER_FILE_NAME),
                &self.join_node_names(),
            );
            self.get_own_report(state).drain_holders = holders;
        }
    }

    /// Also loads the holders. Must be called before the first `report_prepared`. A missing or damaged file has no effect.
    pub async fn load_drain_cancellation(&self) {
        let (path, node_names) = (self.get_drain_path(HOLDER_FILE_NAME), self.join_node_names());
        if let Ok(holders) = spawn_blocking(move || HolderFile::load_holders(&path, &node_names)).await {
            self.get_own_report(&mut self.lock_state()).drain_holders = holders;
        }
        let path = self.get_drain_path(CANCELLATION_FILE_NAME);
        let read_sequence = move || parse_cancellation(&std::fs::read_to_string(path).ok()?);
        if let Ok(Some(sequence)) = spawn_blocking(read_sequence).await {
            let mut state = self.lock_state();
            let command = &mut self.get_own_report(&mut state).drain_command;
            *command = DrainCommand { sequence, is_draining: false }.max(*command);
        }
    }

    /// Applies the operator's `command`, and saves it if it is a cancellation that no later command has superseded.
    pub(super) async fn handle_drain_command(&self, command: DrainCommand) -> DrainReply {
        let reply = self.apply_drain_command(command);
        if !command.is_draining && command != DrainCommand::default() && command == reply.command {
            let path = self.get_drain_path(CANCELLATION_FILE_NAME);
            let save_sequence = move || {
                if let Err(error) = replace_file(&path, &format_cancellation(command.sequence), 0o600) {
                    tracing::warn!("{error:#}");
                }
            };
            let _ = tokio::time::timeout(CANCELLATION_SAVE_TIMEOUT, spawn_blocking(save_sequence)).await;
        }
        reply
    }

    fn apply_drain_command(&self, command: DrainCommand) -> DrainReply {
        let mut state = self.lock_state();
        let own_command = &mut self.get_own_report(&mut state).drain_command;
        if command > *own_command {
            tracing::info!(is_draining = command.is_draining, "the operator changed the drain state");
            *own_command = command;
            state.is_drain_pending = state.formation.get_own_announcement().epoch.is_none();
            state.drain_epoch_counter = state.drain_epoch_counter.max(self.find_latest_epoch_counter(&state));
            self.get_own_report(&mut state).drain_start_counter = state.drain_epoch_counter;
            let members = state.formation.get_members();
            self.record_drain_holders(&mut state, command, members);
        }
        let command = self.update_drain_state(&mut state);
        let load = self.local.get_requests().and_then(|requests| requests.get_leader_load());
        let load = load.filter(|load| load.is_draining && state.formation.is_serving(get_monotonic_ns()));
        drop(state);
        DrainReply {
            status: self.get_status(),
            command,
            running_count: load.map(|load| load.running_count),
            attended_count: load.map(|load| load.attended_count),
        }
    }

    /// Returns the counter of the latest epoch of which this node or a connected peer knows.
    fn find_latest_epoch_counter(&self, state: &State) -> u64 {
        let announcements = (0..self.config.nodes.len()).filter_map(|node| state.formation.get_announcement(node));
        announcements.map(|node| node.last_epoch_counter).max().unwrap_or(0)
    }

    pub(super) fn find_drain_command(&self, state: &State) -> DrainCommand {
        let nodes = state.formation.get_members().with(self.rank);
        let commands = nodes.iter().filter_map(|node| Some(state.reports[node].as_ref()?.drain_command));
        commands.chain(find_held_command(state, state.formation.get_members())).max().unwrap_or_default()
    }

    /// A drain has ended if a group has served without this node, and no peer still holds it. If the command arrived
    /// outside an epoch, that group may have stopped before it, so it counts only if one of its processes still runs.
    pub(super) fn review_drain_at_epoch_start(&self, state: &mut State, epoch: &Epoch) {
        let previous_counter = std::mem::replace(&mut state.drain_epoch_counter, epoch.counter);
        let was_pending = std::mem::take(&mut state.is_drain_pending);
        let mut peers =
            epoch.members.without(self.rank).iter().filter_map(|node| state.formation.get_announcement(node));
        let was_absent = self.config.nodes.len() >= MIN_FAILOVER_NODE_COUNT
            && peers.any(|peer| peer.merged_epoch_counter > previous_counter && (peer.is_caught_up || !was_pending));
        let mut peer_reports = epoch.members.without(self.rank).iter().filter_map(|node| state.reports[node].as_ref());
        if was_absent
            && !peer_reports.any(|report| report.drain_command.is_draining)
            && find_held_command(state, epoch.members.without(self.rank)).is_none()
        {
            self.get_own_report(state).drain_command.is_draining = false;
            self.record_drain_holders(state, DrainCommand::default(), NodeSet::EMPTY);
        }
        state.first_epoch_counter.get_or_insert(epoch.counter);
        self.update_drain_state(state);
    }

    /// Passes the group's state to the request service, and returns its command.
    pub(super) fn update_drain_state(&self, state: &mut State) -> DrainCommand {
        let command = self.find_drain_command(state);
        // A cancelled drain must not return when the holders of the cancellation have restarted.
        if !command.is_draining {
            self.get_own_report(state).drain_command = command;
        }
        self.take_over_drain(state);
        self.local.get_requests().inspect(|requests| requests.set_draining(command.is_draining));
        command
    }

    /// Makes this node a holder of the group's command, if it was a member before that command. Runs on each report's
    /// arrival, since the epoch may end before the next tick.
    pub(super) fn take_over_drain(&self, state: &mut State) {
        let command = self.find_drain_command(state);
        let get_epoch = |node| state.formation.get_announcement(node)?.epoch.as_ref();
        // A report from before this epoch may have a drain that `review_drain_at_epoch_start` has since ended. Each
        // report arrives with an announcement.
        let joined_nodes = state.formation.get_members().iter().filter(|&node| get_epoch(node) == get_epoch(self.rank));
        let holds_command =
            |&node: &usize| state.reports[node].as_ref().is_some_and(|report| report.drain_command == command);
        let holder_nodes: NodeSet = joined_nodes.filter(holds_command).collect();
        self.record_drain_holders(state, command, holder_nodes);
        let holders = holder_nodes.iter().filter_map(|node| state.reports[node].as_ref());
        if let Some(start_counter) = holders.map(|report| report.drain_start_counter).min()
            && state.first_epoch_counter.is_some_and(|counter| counter <= start_counter)
        {
            let report = self.get_own_report(state);
            (report.drain_command, report.drain_start_counter) = (command, start_counter);
        }
    }
}
