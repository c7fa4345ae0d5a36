//! Sentences for the operator: what prevents a group, why it is reduced, and why an epoch ended.

use caldera_system::{NodeId, NodeSet, get_monotonic_ns};

use super::membership::{Membership, State};
use crate::config::ClusterConfig;
use crate::formation::{
    CableFault, ChannelId, ChannelKind, EndCause, EndReason, Obstacle, PreviousStore, START_DELAY_NS,
};
use crate::status::{LinkState, LinkStatus, NodeState, NodeStatus};

const MAX_NAMED_CABLE_COUNT: usize = 4;
const ONLY_ADDED_MACHINES_PROBLEM: &str = "every machine was added later and has an empty store, so the saved requests and API \
    keys are elsewhere; keep one of the earlier machines in the cluster file until these have joined it, or start empty with \
    `caldera failover --accept-stale-stores`";

pub(super) fn describe_slice_problem(nodes: &[NodeStatus]) -> Option<String> {
    nodes.iter().find_map(|node| Some(format!("{}: {}", node.name, node.slices.as_ref()?.problem.as_ref()?)))
}

impl Membership {
    /// Returns what keeps this node from serving, most fundamental cause first.
    pub(super) fn describe_problem(&self, state: &State) -> String {
        if let Some(node) = state.formation.find_stalled_node() {
            return format!("no progress in a write or a step: {}", describe_node(&self.config, node));
        }
        let joining = || "the nodes are joining an epoch".to_owned();
        if state.formation.has_pending_change() && !state.formation.get_excluded_nodes().is_empty() {
            let names = self.config.join_names(state.formation.get_excluded_nodes());
            return format!(
                "the nodes are completing an interrupted `caldera apply`; if that lasts, start or reconnect {names}"
            );
        }
        if state.epoch.is_some() {
            return joining();
        }
        let nodes = self.list_node_statuses(state);
        let cause = self.describe_fault(state, &nodes);
        if state.formation.find_epoch_without_self().is_some() {
            let cause = cause.unwrap_or_else(|| self.describe_readmission(state, self.rank));
            return format!("the other nodes serve without {}: {cause}", self.credentials.name);
        }
        let Some(cause) = cause else {
            return match state.formation.check_group_without_nodes(NodeSet::EMPTY) {
                Err(Obstacle::UnprovenChange(previous)) => self.describe_unproven_change(previous, NodeSet::EMPTY),
                Err(Obstacle::NewMachines(nodes)) => self.describe_new_machines(nodes, NodeSet::EMPTY),
                Err(Obstacle::ReplacedMachines(nodes)) => self.describe_replaced_machines(nodes, NodeSet::EMPTY),
                Err(Obstacle::OnlyAddedMachines) => ONLY_ADDED_MACHINES_PROBLEM.to_owned(),
                _ => joining(),
            };
        };
        match self.describe_failover_obstacle(state, &nodes) {
            Some(obstacle) => format!("{cause}; {obstacle}"),
            None => cause,
        }
    }

    /// Returns why the current epoch lacks nodes, of which `first_node` is one.
    pub(super) fn describe_exclusion(&self, state: &State, first_node: NodeId) -> String {
        let nodes = state.formation.get_excluded_nodes();
        let get_delay = |node| Some((state.formation.get_readmission_delay_ns(node, get_monotonic_ns())?, node));
        let cause = match nodes.iter().filter_map(get_delay).min() {
            Some((delay_ns, node)) => {
                let subject = if nodes.len() == 1 { "it" } else { &self.config.nodes[node].name };
                format!("{subject} has failed repeatedly, and rejoins in {} s", delay_ns.div_ceil(1_000_000_000))
            }
            None => (self.describe_fault(state, &self.list_node_statuses(state)))
                .unwrap_or_else(|| self.describe_readmission(state, first_node)),
        };
        let name = self.config.join_names(nodes);
        match state.formation.may_lack_writes() {
            true => format!(
                "serving without {name}: {cause}; {name} may hold newer requests, so unknown IDs get status 503"
            ),
            false => format!("serving without {name}: {cause}"),
        }
    }

    /// Returns what `excluded_node` waits for, if no node or cable has a fault.
    fn describe_readmission(&self, state: &State, excluded_node: NodeId) -> String {
        if let Err(Obstacle::ReplacedMachines(nodes)) = state.formation.check_node_change() {
            return self.describe_replaced_machines(nodes, NodeSet::EMPTY);
        }
        let problem = state.reports[excluded_node].as_ref().and_then(|report| report.store_copy_problem.clone());
        problem.unwrap_or_else(|| "it copies the saved requests, and then rejoins".to_owned())
    }

    /// Names two nodes that `max_missing_nodes` permits to be absent together, although the others then have no path of cables.
    pub(super) fn describe_cable_partition(&self) -> Option<String> {
        let rules = (self.config.get_max_missing_count() > 1).then(|| self.config.create_group_rules())?;
        let all_nodes = rules.get_all_nodes();
        let mut lists =
            all_nodes.iter().flat_map(|high| (0..high).map(move |low| all_nodes.without(low).without(high)));
        let members = lists
            .find(|&members| !rules.get_neighbors(0).is_empty() && rules.find_reachable_nodes(members) != members)?;
        Some(format!("no path of cables joins the others without {}", self.config.join_names(all_nodes - members)))
    }

    /// Returns what prevents a full group.
    fn describe_fault(&self, state: &State, nodes: &[NodeStatus]) -> Option<String> {
        let join_names =
            |label: &str, names: Vec<String>| (!names.is_empty()).then(|| format!("{label}: {}", names.join(", ")));
        let describe_nodes = |node_state: NodeState| {
            // Every member stops briefly after an epoch, which is no fault.
            let is_faulty = |node: &&NodeStatus| {
                node.state == node_state
                    && state.formation.get_announcement(node.rank).is_none_or(|node| !node.is_available)
            };
            let names = nodes.iter().filter(is_faulty).map(|node| describe_node(&self.config, node.rank));
            join_names(node_state.get_name(), names.collect())
        };
        let describe_cables = || {
            let down_links = self.list_link_statuses(state).into_iter().filter(|link| link.state != LinkState::Up);
            let describe_link = |LinkStatus { nodes, addresses, .. }| {
                format!("{} ({}) to {} ({})", nodes[0], addresses[0], nodes[1], addresses[1])
            };
            join_names("cable down", down_links.map(describe_link).collect())
        };
        let describe_disconnected_pairs = || {
            let lacks_peer = |node: NodeId, peer: NodeId| {
                state.formation.get_announcement(node).is_some_and(|node| !node.connected_peers.contains(peer))
            };
            let pairs = (0..nodes.len()).flat_map(|high| (0..high).map(move |low| (low, high)));
            let pairs = pairs.filter(|&(low, high)| lacks_peer(low, high) || lacks_peer(high, low));
            let names = pairs.map(|(low, high)| format!("{} to {}", nodes[low].name, nodes[high].name));
            join_names("not connected", names.collect())
        };
        let refusal = nodes.iter().find(|node| node.state == NodeState::Refused).and_then(|node| node.problem.clone());
        refusal
            .or_else(|| describe_faulty_memory(nodes))
            .or_else(|| {
                let is_drained = |node: &&NodeStatus| {
                    state.formation.get_announcement(node.rank).is_some_and(|node| node.is_withdrawn)
                };
                join_names("drained", nodes.iter().filter(is_drained).map(|node| node.name.clone()).collect())
            })
            .or_else(|| describe_nodes(NodeState::Missing))
            .or_else(|| describe_slice_problem(nodes))
            .or_else(|| [NodeState::Loading, NodeState::Stopping].into_iter().find_map(describe_nodes))
            .or_else(describe_cables)
            .or_else(describe_disconnected_pairs)
    }

    /// Returns why no reduced group forms, if the settings or the operator permit one without the nodes that are down.
    fn describe_failover_obstacle(&self, state: &State, nodes: &[NodeStatus]) -> Option<String> {
        let is_down =
            |node: &&NodeStatus| matches!(node.state, NodeState::Missing | NodeState::Refused | NodeState::Loading);
        let absent_nodes: NodeSet = nodes.iter().filter(is_down).map(|node| node.rank).collect();
        let quorum = state.formation.get_store_quorum();
        if !(1..=quorum.get_max_absent_count()).contains(&absent_nodes.len()) {
            return None;
        }
        if self.config.get_max_missing_count() == 0 && state.formation.get_own_announcement().waiver.is_none() {
            return None;
        }
        let (name, get_name) = (self.config.join_names(absent_nodes), |node: NodeId| &nodes[node].name);
        let command = format!("run `{}`", self.describe_failover_command(absent_nodes));
        let cause = match state.formation.check_group_without_nodes(absent_nodes).err()? {
            Obstacle::Unavailable(node) => format!("{} is not ready", get_name(node)),
            Obstacle::Disconnected(node, peer) => format!("{} is not connected to {}", get_name(node), get_name(peer)),
            Obstacle::NoMajority => "the other nodes are no majority".to_owned(),
            Obstacle::TooManyAbsent => "they exceed max_missing_nodes".to_owned(),
            Obstacle::NoCablePath => "no path of cables joins the other nodes".to_owned(),
            Obstacle::NotCovering(node) => {
                format!("{} has not loaded its standby copies, or has too little memory for them", get_name(node))
            }
            Obstacle::NotPermitted => format!("a node has restarted since the failover; {command} again"),
            Obstacle::NotCaughtUp => format!(
                "fewer than {} nodes have run since the last group, and fewer than {} have merged stores, so {name} may \
                 hold newer requests; {command}",
                quorum.get_witness_count(),
                quorum.get_witness_count() + 1
            ),
            Obstacle::StartDelay => {
                format!("restarted nodes wait {} s for a full group first", START_DELAY_NS / 1_000_000_000)
            }
            Obstacle::StaleStores => self.describe_stale_stores(state, absent_nodes),
            Obstacle::UnprovenChange(previous) => self.describe_unproven_change(previous, absent_nodes),
            Obstacle::NewMachines(nodes) => self.describe_new_machines(nodes, absent_nodes),
            Obstacle::ReplacedMachines(nodes) => self.describe_replaced_machines(nodes, absent_nodes),
            Obstacle::OnlyAddedMachines => ONLY_ADDED_MACHINES_PROBLEM.to_owned(),
        };
        Some(format!("no group forms without {name}, because {cause}"))
    }

    fn describe_failover_command(&self, absent_nodes: NodeSet) -> String {
        let options = absent_nodes.iter().map(|node| format!(" --without {}", self.config.nodes[node].name));
        let is_group = !self.config.create_group_rules().holds_stores;
        let group_option = is_group.then(|| format!(" --group {}", self.config.nodes[0].get_group_name()));
        format!("caldera failover{}", group_option.into_iter().chain(options).collect::<String>())
    }

    fn describe_new_machines(&self, nodes: NodeSet, absent_nodes: NodeSet) -> String {
        let predicate = match nodes.len() {
            1 => "is a new machine with the bundle of an earlier one",
            _ => "are new machines with the bundles of earlier ones",
        };
        format!(
            "{} {predicate}, which may still serve in a group; power off or erase each earlier machine, and run \
             `{} --accept-stale-stores`",
            self.config.join_names(nodes),
            self.describe_failover_command(absent_nodes)
        )
    }

    pub(super) fn describe_replaced_machines(&self, nodes: NodeSet, absent_nodes: NodeSet) -> String {
        format!(
            "other machines have replaced {}, and may serve as a group with later requests; power off the replaced \
             machines, or power off or erase their successors and run `{} --accept-stale-stores`",
            self.config.join_names(nodes),
            self.describe_failover_command(absent_nodes)
        )
    }

    pub(super) fn describe_unproven_change(&self, previous: PreviousStore, absent_nodes: NodeSet) -> String {
        format!(
            "the store last served on other nodes, and fewer than {} of those {} are present with intact data, so \
             acknowledged requests may be missing and deleted ones may return; start with the previous cluster file and \
             follow \"Changing the store's nodes\" in docs/groups.md, or stop the other previous nodes permanently and run \
             `{} --accept-stale-stores`",
            previous.witness_count,
            previous.node_count,
            self.describe_failover_command(absent_nodes)
        )
    }

    pub(super) fn describe_stale_stores(&self, state: &State, absent_nodes: NodeSet) -> String {
        let describe_store = |node: NodeId| {
            let (name, announcement) = (&self.config.nodes[node].name, state.formation.get_announcement(node)?);
            Some(match announcement.merged_epoch_counter {
                0 => format!("{name}: empty or damaged"),
                counter => format!("{name}: epoch {counter}"),
            })
        };
        let members = (0..self.config.nodes.len()).filter(|&node| !absent_nodes.contains(node));
        let (stores, name) =
            (members.filter_map(describe_store).collect::<Vec<_>>().join(", "), self.config.join_names(absent_nodes));
        format!(
            "too few request stores are current ({stores}), so acknowledged requests may be missing and deleted ones may \
             return; start {name}, or run `{} --accept-stale-stores`",
            self.describe_failover_command(absent_nodes)
        )
    }
}

fn describe_faulty_memory(nodes: &[NodeStatus]) -> Option<String> {
    nodes.iter().find_map(|NodeStatus { name, statistics, .. }| {
        Some(format!("faulty memory on {name}: {}", statistics.as_ref()?.memory.fault.as_ref()?))
    })
}

/// Names each node that has had a memory error since it started, and counts the mismatches of reduced sums.
pub fn describe_memory_errors(nodes: &[NodeStatus]) -> Option<String> {
    let describe_errors = |NodeStatus { name, statistics, .. }: &NodeStatus| {
        let memory = &statistics.as_ref()?.memory;
        Some(format!("{} on {name}, the last in {}", memory.error_total, memory.last_error_location.as_ref()?))
    };
    let mismatch_totals = nodes.iter().filter_map(|node| Some(node.statistics.as_ref()?.memory.sum_mismatch_total));
    let mismatches =
        mismatch_totals.max().filter(|&total| total > 0).map(|total| format!("{total} in the group's sums"));
    let descriptions: Vec<_> = nodes.iter().filter_map(describe_errors).chain(mismatches).collect();
    (!descriptions.is_empty()).then(|| format!("memory errors: {}", descriptions.join("; ")))
}

pub fn describe_disabled_links(links: &[LinkStatus]) -> Option<String> {
    let describe_link = |link: &LinkStatus| {
        format!("{} ({})", link.nodes.join(" to "), link.fault.unwrap_or(CableFault::Recovering).get_name())
    };
    let names: Vec<_> = links.iter().filter(|link| link.is_disabled).map(describe_link).collect();
    (!names.is_empty()).then(|| format!("disabled cable: {}", names.join(", ")))
}

/// Names the node instead of its cables if it is at one end of several slow cables, and of all of them.
pub fn describe_slow_links(links: &[LinkStatus]) -> Option<String> {
    let slow_links: Vec<_> = links.iter().filter(|link| link.is_slow()).collect();
    let is_common = |name: &&String| slow_links.len() > 1 && slow_links.iter().all(|link| link.nodes.contains(name));
    if let Some(name) = slow_links.first()?.nodes.iter().find(is_common) {
        return Some(format!("slow network: {name}, on {} cables", slow_links.len()));
    }
    let names: Vec<_> = slow_links.iter().map(|link| link.nodes.join(" to ")).collect();
    Some(match names.len() > MAX_NAMED_CABLE_COUNT {
        true => format!("slow network: {} of {} cables", names.len(), links.len()),
        false => format!("slow cable: {}", names.join(", ")),
    })
}

/// `rank` is an index into `config`. The result has that into the whole cluster file, as the status does.
fn describe_node(config: &ClusterConfig, rank: usize) -> String {
    let name = config.nodes.get(rank).map_or("?", |node| &node.name);
    let cluster_rank = config.whole_cluster.as_ref().and_then(|cluster| cluster.get_rank(name).ok());
    format!("{name} (rank {})", cluster_rank.unwrap_or(rank))
}

pub fn describe_end(config: &ClusterConfig, reason: &EndReason) -> String {
    let describe_node = |rank: usize| describe_node(config, rank);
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
        EndCause::DataConnectionFailed { peer_rank, message } => {
            format!("got no data connection to {}: {message}", describe_node(*peer_rank))
        }
        EndCause::FrameDamaged { peer_rank } => format!("received a damaged frame from {}", describe_node(*peer_rank)),
        EndCause::Rerouting { disabled_cables } if disabled_cables.is_empty() => "enabled all cables".to_owned(),
        EndCause::Rerouting { disabled_cables } => {
            let cables = disabled_cables.iter().map(|&(a, b)| format!("{} to {}", describe_node(a), describe_node(b)));
            format!("set the disabled cables: {}", cables.collect::<Vec<_>>().join(", "))
        }
        EndCause::LeaderSilent { leader } => format!("got no answer from the leader {}", describe_node(*leader)),
        EndCause::LeaderStalling { leader } => format!("saw the leader {} pause repeatedly", describe_node(*leader)),
        EndCause::SpaceCheckStalled => "saw no progress in a check of its free disk space".to_owned(),
        EndCause::ComputeStalled => "saw no progress in a step".to_owned(),
        EndCause::StoreStalled => "saw no progress in a write to its request store".to_owned(),
        EndCause::StoreTooSlow => "left, because only its request store keeps stalling".to_owned(),
        EndCause::Paused { duration_ms } => format!("did not run for {duration_ms} ms"),
        EndCause::Handover => "handed over its work".to_owned(),
        EndCause::Reconfigured => "switched to a new configuration".to_owned(),
        EndCause::ChangeWithdrawn => "withdrew a change of the configuration".to_owned(),
        EndCause::Shutdown => "shut down".to_owned(),
        EndCause::Readmitting { peer_rank } => format!("readmitted {}", describe_node(*peer_rank)),
        EndCause::LinkFailed(message) | EndCause::Failed(message) => format!("failed: {message}"),
    };
    format!("{} {observation}", describe_node(reason.rank))
}
