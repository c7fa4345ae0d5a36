//! Turns a node's membership state into `ClusterStatus` and into sentences for the operator.

use caldera_system::get_monotonic_ns;

use super::membership::{Membership, State};
use super::wire::{LinkReport, NodeReport};
use crate::config::{CableConfig, ClusterConfig};
use crate::formation::{ChannelId, ChannelKind, EndCause, EndReason, LEADER_RANK, Stage};
use crate::status::{ClusterStatus, EpochEnd, GroupState, LinkState, LinkStatus, NodeState, NodeStatus};

/// A refused peer retries several times a second, so an older refusal is of a process that has stopped.
const REFUSAL_LIFETIME_NS: u64 = 2_000_000_000;

impl Membership {
    pub fn get_status(&self) -> ClusterStatus {
        let (state, now_ns) = (self.lock_state(), get_monotonic_ns());
        let own = state.formation.get_own_announcement();
        let nodes: Vec<_> = (0..self.config.nodes.len()).map(|rank| self.get_node_status(&state, rank)).collect();
        let group_state = match state.formation.is_serving(now_ns) {
            false => GroupState::Forming,
            true if nodes[self.rank].is_draining => GroupState::Draining,
            true => GroupState::Serving,
        };
        let is_absent = |node: &&NodeStatus| matches!(node.state, NodeState::Missing | NodeState::Refused);
        let leader_statistics = state.reports[LEADER_RANK].as_ref().and_then(|report| report.statistics.as_ref());
        ClusterStatus {
            state: group_state,
            problem: (group_state == GroupState::Forming).then(|| self.describe_problem(&state)),
            reporting_node: self.credentials.name.clone(),
            model: self.model_name.clone(),
            epoch: own.epoch.as_ref().map(|epoch| epoch.counter),
            ended_epoch_count: state.ended_epoch_count,
            last_epoch_end: own.last_end.as_ref().map(|reason| EpochEnd {
                epoch: reason.epoch_counter,
                reason: describe_end(&self.config, reason),
                age_s: (now_ns - state.last_end_ns) as f64 / 1e9,
            }),
            last_formation_ms: state.last_formation_ns.map(|formation_ns| formation_ns as f64 / 1e6),
            missing_ranks: nodes.iter().filter(is_absent).map(|node| node.rank).collect(),
            straggler_rank: state.straggler_detector.get_straggler_rank(),
            links: self.list_link_statuses(&state),
            scheduler: leader_statistics.and_then(|statistics| statistics.scheduler.clone()),
            nodes,
        }
    }

    /// Returns what prevents a group, most fundamental cause first.
    pub(super) fn describe_problem(&self, state: &State) -> String {
        if let Some(rank) = state.formation.find_stalled_rank() {
            return format!("no progress in a write or a step: {} (rank {rank})", self.config.nodes[rank].name);
        }
        let nodes: Vec<_> = (0..self.config.nodes.len()).map(|rank| self.get_node_status(state, rank)).collect();
        let describe_nodes = |node_state: NodeState| {
            let matching = nodes.iter().filter(|node| node.state == node_state);
            let names: Vec<_> = matching.map(|node| format!("{} (rank {})", node.name, node.rank)).collect();
            (!names.is_empty()).then(|| format!("{}: {}", node_state.get_name(), names.join(", ")))
        };
        let describe_cables = || {
            let down_links = self.list_link_statuses(state).into_iter().filter(|link| link.state != LinkState::Up);
            let describe_link = |LinkStatus { nodes, addresses, .. }| {
                format!("{} ({}) to {} ({})", nodes[0], addresses[0], nodes[1], addresses[1])
            };
            let names: Vec<_> = down_links.map(describe_link).collect();
            (!names.is_empty()).then(|| format!("cable down: {}", names.join(", ")))
        };
        let describe_waiting_peers = || {
            let is_waiting =
                |rank: &usize| state.formation.get_announcement(*rank).is_some_and(|node| node.stage == Stage::Waiting);
            let names = self.config.join_names((0..nodes.len()).filter(is_waiting));
            (!names.is_empty()).then(|| format!("not connected to every node: {names}"))
        };
        let refusal = nodes.iter().find(|node| node.state == NodeState::Refused).and_then(|node| node.problem.clone());
        refusal
            .or_else(|| {
                [NodeState::Missing, NodeState::Loading, NodeState::Stopping].into_iter().find_map(describe_nodes)
            })
            .or_else(describe_cables)
            .or_else(describe_waiting_peers)
            .unwrap_or_else(|| "the nodes are joining an epoch".to_owned())
    }

    fn get_node_status(&self, state: &State, rank: usize) -> NodeStatus {
        let (node, report, id) = (&self.config.nodes[rank], state.reports[rank].as_ref(), ChannelId::for_control(rank));
        let is_recent = |(_, time_ns): &&(String, u64)| get_monotonic_ns() - time_ns < REFUSAL_LIFETIME_NS;
        let refusal = state.refusals[rank].as_ref().filter(is_recent).map(|(reason, _)| reason.clone());
        let mismatch = report.zip(state.reports[self.rank].as_ref()).and_then(|(report, own_report)| {
            describe_identity_mismatch((&node.name, report), (&self.credentials.name, own_report))
        });
        let node_state = match state.formation.get_announcement(rank).map(|announcement| announcement.stage) {
            None if refusal.is_some() => NodeState::Refused,
            None => NodeState::Missing,
            Some(_) if mismatch.is_some() => NodeState::Refused,
            Some(Stage::Loading) => NodeState::Loading,
            Some(Stage::Waiting | Stage::Ready) => NodeState::Waiting,
            Some(Stage::Joining) => NodeState::Joining,
            Some(Stage::Serving) => NodeState::Serving,
            Some(Stage::Stopping) => NodeState::Stopping,
        };
        let mut statistics = report.and_then(|report| report.statistics.clone());
        statistics.iter_mut().for_each(|statistics| statistics.scheduler = None);
        NodeStatus {
            name: node.name.clone(),
            rank,
            pid: report.map(|report| report.pid),
            state: node_state,
            problem: mismatch.or(refusal).or_else(|| state.dial_errors.get(&id).cloned()),
            control_address: node.control,
            api_address: node.api,
            control_round_trip_us: state
                .formation
                .get_round_trip_ns(id)
                .map(|round_trip_ns| round_trip_ns as f64 / 1e3),
            version: report.map(|report| report.version.clone()),
            kernels: report.map(|report| report.kernels.clone()),
            thread_count: report.map(|report| report.thread_count),
            is_draining: report.is_some_and(|report| report.is_draining),
            is_disk_nearly_full: report.is_some_and(|report| report.is_disk_nearly_full),
            load_progress: report.filter(|_| node_state == NodeState::Loading).map(|report| report.load_progress),
            compute_ms_per_step: report.and_then(|report| report.compute_ms_per_step),
            wait_ms_per_step: report.and_then(|report| report.wait_ms_per_step),
            statistics,
        }
    }

    fn list_link_statuses(&self, state: &State) -> Vec<LinkStatus> {
        let get_link_status = |(cable, (a, b)): (&CableConfig, (usize, usize))| {
            let find_report = |(rank, peer_rank): (usize, usize)| {
                state.reports[rank].as_ref()?.links.iter().find(|link| link.peer_rank == peer_rank)
            };
            let reports: Vec<&LinkReport> = [(a, b), (b, a)].into_iter().filter_map(find_report).collect();
            let is_up = !reports.is_empty() && reports.iter().all(|link| link.round_trip_us.is_some());
            let select_lowest = |select: fn(&LinkReport) -> Option<f64>| {
                reports.iter().filter_map(|link| select(link)).min_by(f64::total_cmp).filter(|_| is_up)
            };
            LinkStatus {
                ranks: [a, b],
                nodes: [cable.a.node.clone(), cable.b.node.clone()],
                addresses: [cable.a.address, cable.b.address],
                state: match is_up {
                    true => LinkState::Up,
                    false if reports.is_empty() => LinkState::Unknown,
                    false => LinkState::Down,
                },
                round_trip_us: select_lowest(|link| link.round_trip_us),
                latency_us: select_lowest(|link| link.latency_us),
                bandwidth_gbps: select_lowest(|link| link.bandwidth_gbps),
            }
        };
        self.config.cables.iter().zip(self.config.list_cable_ranks()).map(get_link_status).collect()
    }
}

/// Takes two (node name, report), and names each part of their identities that differs.
pub fn describe_identity_mismatch(
    (name, report): (&str, &NodeReport),
    (other_name, other): (&str, &NodeReport),
) -> Option<String> {
    let pairs = report.identity.iter().zip(&other.identity).filter(|(entry, other_entry)| entry != other_entry);
    let describe_pair = |((key, value), (_, other_value)): (&(String, String), &(String, String))| {
        format!("the {key} differs: {name} has {value}, and {other_name} has {other_value}")
    };
    let differences: Vec<_> = pairs.map(describe_pair).collect();
    (!differences.is_empty()).then(|| differences.join("; "))
}

pub fn describe_end(config: &ClusterConfig, reason: &EndReason) -> String {
    let describe_node =
        |rank: usize| format!("{} (rank {rank})", config.nodes.get(rank).map_or("?", |node| &node.name));
    let describe_channel = |id: &ChannelId| match id.kind {
        ChannelKind::Control => format!("the control connection to {}", describe_node(id.peer_rank)),
        ChannelKind::Cable => format!("the cable to {}", describe_node(id.peer_rank)),
    };
    let observation = match &reason.cause {
        EndCause::Closed(id) => format!("lost {}", describe_channel(id)),
        EndCause::Silent(id) => format!("received nothing for 1 s on {}", describe_channel(id)),
        EndCause::NotEchoed(id) => format!("got no echo of its heartbeats on {}", describe_channel(id)),
        EndCause::PeerLeft { peer_rank } => format!("saw {} leave the epoch", describe_node(*peer_rank)),
        EndCause::FrameMissing { peer_rank } => {
            format!("did not receive a frame that {} sent", describe_node(*peer_rank))
        }
        EndCause::ComputeStalled => "saw no progress in a step".to_owned(),
        EndCause::StoreStalled => "saw no progress in a write to its request store".to_owned(),
        EndCause::Paused { duration_ms } => format!("did not run for {duration_ms} ms"),
        EndCause::Shutdown => "shut down".to_owned(),
        EndCause::Failed(message) => format!("failed: {message}"),
    };
    format!("{} {observation}", describe_node(reason.rank))
}
