//! Turns a node's membership state into `ClusterStatus`.

use caldera_system::get_monotonic_ns;

use super::compatibility::describe_identity_mismatch;
use super::link_quality::LinkQuality;
use super::membership::{Membership, State};
use super::problem::{
    describe_disabled_links, describe_end, describe_memory_errors, describe_slice_problem, describe_slow_links,
};
use super::wire::{LinkReport, encode_frame};
use crate::config::CableConfig;
use crate::formation::{ChannelId, Obstacle, Stage, Successors};
use crate::status::{
    ClusterStatus, EpochEnd, GroupState, LinkState, LinkStatus, MIN_HEALTHY_GBPS, NodeState, NodeStatus,
};

/// A refused peer retries several times a second, so an older refusal is of a process that has stopped.
const REFUSAL_LIFETIME_NS: u64 = 2_000_000_000;

/// Takes the argument of `Membership::report_identity`.
pub fn compute_system_fingerprint(identity: &[(String, String)]) -> String {
    format!("fp_{}", &blake3::hash(&encode_frame(&identity)).to_hex()[..16])
}

impl Membership {
    pub fn get_status(&self) -> ClusterStatus {
        // With several groups, only the disks of the store's members refuse requests.
        let store_client = self.get_store_client().filter(|_| !self.config.is_store());
        let admission = store_client.map(|client| client.get_admission());
        let (state, now_ns) = (self.lock_state(), get_monotonic_ns());
        let own = state.formation.get_own_announcement();
        let nodes = self.list_node_statuses(&state);
        let (leader_rank, excluded_nodes) = (state.formation.get_leader(), state.formation.get_excluded_nodes());
        let excluded_rank = excluded_nodes.first();
        let full_names = match &admission {
            Some(admission) => Vec::from_iter(admission.full_node.as_deref()),
            None => self.list_full_members(&state).collect(),
        };
        let group_state = match state.formation.is_serving(now_ns) {
            false => GroupState::Forming,
            true if self.find_drain_command(&state).is_draining => GroupState::Draining,
            true if !full_names.is_empty() => GroupState::DiskFull,
            true if excluded_rank.is_some() => GroupState::Reduced,
            true => GroupState::Serving,
        };
        let is_absent = |node: &&NodeStatus| matches!(node.state, NodeState::Missing | NodeState::Refused);
        let leader_statistics = leader_rank.and_then(|rank| state.reports[rank].as_ref()?.statistics.as_ref());
        let links = self.list_link_statuses(&state);
        let scheduler = leader_statistics.and_then(|statistics| statistics.scheduler.clone());
        let can_be_lost = |&rank: &usize| {
            matches!(
                state.formation.check_absence(rank, Successors::AvailableNodes),
                Ok(()) | Err(Obstacle::NotPermitted)
            )
        };
        ClusterStatus {
            state: group_state,
            problem: match group_state {
                GroupState::Forming => Some(self.describe_problem(&state)),
                GroupState::DiskFull => Some(format!(
                    "new requests are refused, because the disk is nearly full on {}",
                    full_names.join(", ")
                )),
                _ => None,
            },
            warning: excluded_rank
                .map(|rank| self.describe_exclusion(&state, rank))
                .or_else(|| {
                    state.reports.iter().zip(&nodes).find_map(|(report, NodeStatus { name, .. })| {
                        let problem = report.as_ref()?.standby_problem.as_ref()?;
                        Some(format!("{name} cannot load its standby copies, which a failover needs: {problem}"))
                    })
                })
                .or_else(|| {
                    let name = &nodes.get(scheduler.as_ref()?.excluded_node?)?.name;
                    Some(format!("{name} stalls, so the steps do without it for now; it still saves requests"))
                })
                .or_else(|| describe_disabled_links(&links))
                .or_else(|| describe_slow_links(&links))
                .or_else(|| describe_slice_problem(&nodes))
                .or_else(|| describe_memory_errors(&nodes))
                .or_else(|| self.describe_cable_partition()),
            reporting_node: self.credentials.name.clone(),
            model: self.local.get_model_name().unwrap_or_else(|| self.model_name.clone()),
            weight_type: self.local.get_weight_type().to_owned(),
            system_fingerprint: (state.reports[self.rank].as_ref().filter(|report| !report.identity.is_empty()))
                .map(|report| compute_system_fingerprint(&report.identity)),
            epoch: own.epoch.as_ref().map(|epoch| epoch.counter),
            ended_epoch_count: state.ended_epoch_count,
            failed_epoch_count: state.failed_epoch_count,
            last_epoch_end: own.last_end.as_ref().map(|reason| EpochEnd {
                epoch: reason.epoch_counter,
                reason: describe_end(&self.config, reason),
                age_s: (now_ns - state.formation.get_last_end_ns()) as f64 / 1e9,
            }),
            last_formation_ms: state.last_formation_ns.map(|formation_ns| formation_ns as f64 / 1e6),
            missing_ranks: nodes.iter().filter(is_absent).map(|node| node.rank).collect(),
            leader_rank,
            excluded_rank,
            excluded_ranks: excluded_nodes.iter().collect(),
            max_missing_nodes: self.config.get_max_missing_count(),
            covered_ranks: (0..nodes.len()).filter(can_be_lost).collect(),
            straggler_rank: (state.straggler_detector.get_straggler_rank())
                .and_then(|index| state.formation.get_members().iter().nth(index)),
            links,
            scheduler,
            nodes,
            groups: Vec::new(),
            store: None,
        }
    }

    /// Returns the name of the first member that reports a nearly full disk.
    pub fn find_full_node(&self) -> Option<String> {
        self.list_full_members(&self.lock_state()).next().map(str::to_owned)
    }

    fn list_full_members<'a>(&'a self, state: &'a State) -> impl Iterator<Item = &'a str> {
        let is_full = |&rank: &usize| state.reports[rank].as_ref().is_some_and(|report| report.is_disk_nearly_full);
        let members = (0..state.reports.len()).filter(|&rank| !state.formation.get_excluded_nodes().contains(rank));
        members.filter(is_full).map(|rank| self.config.nodes[rank].name.as_str())
    }

    pub(super) fn list_node_statuses(&self, state: &State) -> Vec<NodeStatus> {
        (0..self.config.nodes.len()).map(|rank| self.get_node_status(state, rank)).collect()
    }

    fn get_node_status(&self, state: &State, rank: usize) -> NodeStatus {
        let (node, report, id) = (&self.config.nodes[rank], state.reports[rank].as_ref(), ChannelId::for_control(rank));
        let is_recent = |(_, time_ns): &&(String, u64)| get_monotonic_ns() - time_ns < REFUSAL_LIFETIME_NS;
        let refusal = state.refusals[rank].as_ref().filter(is_recent).map(|(reason, _)| reason.clone());
        let mismatch = report.zip(state.reports[self.rank].as_ref()).and_then(|(report, own_report)| {
            describe_identity_mismatch((&node.name, &report.identity), (&self.credentials.name, &own_report.identity))
        });
        let is_excluded = if rank == self.rank {
            state.formation.find_epoch_without_self().is_some()
        } else {
            state.formation.get_excluded_nodes().contains(rank)
        };
        let node_state = match state.formation.get_announcement(rank).map(|announcement| announcement.stage) {
            None if refusal.is_some() => NodeState::Refused,
            None => NodeState::Missing,
            Some(_) if mismatch.is_some() => NodeState::Refused,
            Some(Stage::Loading) => NodeState::Loading,
            Some(Stage::Waiting) if is_excluded => NodeState::Excluded,
            Some(Stage::Waiting) => NodeState::Waiting,
            Some(Stage::Joining) => NodeState::Joining,
            Some(Stage::Serving) => NodeState::Serving,
            Some(Stage::Stopping) => NodeState::Stopping,
        };
        let mut statistics = report.and_then(|report| report.statistics.clone());
        statistics.iter_mut().for_each(|statistics| statistics.scheduler = None);
        NodeStatus {
            name: node.name.clone(),
            group: node.get_group_name().to_owned(),
            rank,
            pid: report.map(|report| report.pid),
            state: node_state,
            problem: mismatch.or(refusal).or_else(|| state.dial_errors.get(&id).cloned()),
            is_connected_to_store: report.and_then(|report| report.is_connected_to_store),
            control_address: node.control,
            api_address: node.api,
            control_round_trip_us: state.link_qualities.get(&id).and_then(LinkQuality::get_round_trip_us),
            version: report.map(|report| report.version.clone()),
            kernels: report.map(|report| report.kernels.clone()),
            request_retention_s: report.map(|report| report.request_retention_s),
            thread_count: report.map(|report| report.thread_count),
            is_draining: report.is_some_and(|report| report.drain_command.is_draining),
            is_disk_nearly_full: report.is_some_and(|report| report.is_disk_nearly_full),
            load_progress: report.filter(|_| node_state == NodeState::Loading).map(|report| report.load_progress),
            slices: report.and_then(|report| report.slices.clone()),
            compute_ms_per_step: report.and_then(|report| report.compute_ms_per_step),
            wait_ms_per_step: report.and_then(|report| report.wait_ms_per_step),
            statistics,
        }
    }

    pub(super) fn list_link_statuses(&self, state: &State) -> Vec<LinkStatus> {
        let (epoch, faults) =
            (state.formation.get_own_announcement().epoch.as_ref(), state.formation.list_cable_faults());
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
                fault: faults.iter().find(|(ends, _)| *ends == (a.min(b), a.max(b))).map(|&(_, fault)| fault),
                is_disabled: epoch.is_some_and(|epoch| epoch.is_cable_disabled(a, b)),
                round_trip_us: select_lowest(|link| link.round_trip_us),
                latency_us: select_lowest(|link| link.latency_us),
                bandwidth_gbps: select_lowest(|link| link.probed_gbps)
                    .or_else(|| select_lowest(|link| link.bandwidth_gbps.filter(|&gbps| gbps >= MIN_HEALTHY_GBPS))),
            }
        };
        self.config.cables.iter().zip(self.config.list_cable_ranks()).map(get_link_status).collect()
    }
}
