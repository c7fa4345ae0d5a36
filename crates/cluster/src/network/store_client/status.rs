//! Extends the status of one group to the whole cluster.

use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use tokio::time::timeout;

use super::{StoreAdmission, StoreClient};
use crate::config::CableConfig;
use crate::network::operator::OperatorClient;
use crate::status::{ClusterStatus, GroupStatus, LinkState, LinkStatus, NodeState, NodeStatus, StoreStatus};

/// Bounds a query that only adds a detail to the status.
const PEER_QUERY_TIMEOUT: Duration = Duration::from_millis(300);

impl StoreClient {
    /// Returns the status of this node's group, with what the store's leader has reported about all groups.
    pub fn get_status(&self) -> ClusterStatus {
        let members = if self.is_connected() { self.get_members() } else { Default::default() };
        let describe_group = |name: &str| {
            let session = members.groups.iter().find(|group| group.name == name);
            let is_draining = session.is_some_and(|group| group.is_draining);
            GroupStatus {
                name: name.to_owned(),
                is_computing: session.is_some(),
                is_draining,
                ..GroupStatus::default()
            }
        };
        let nodes = Vec::from_iter(self.store_config.nodes.iter().map(|node| node.name.clone()));
        let absent_nodes = nodes.iter().filter(|name| !members.store_node_names.contains(name)).cloned().collect();
        let leader = members.store_node_names.first().cloned();
        let unreached_nodes = match leader {
            Some(_) => members.unreached_node_names.clone(),
            None => self.cluster.nodes.iter().map(|node| node.name.clone()).collect(),
        };
        let StoreAdmission { is_draining, full_node } = self.get_admission();
        ClusterStatus {
            groups: self.cluster.list_group_names().into_iter().map(describe_group).collect(),
            store: Some(StoreStatus {
                epoch: leader.is_some().then_some(members.epoch_counter),
                leader,
                nodes,
                absent_nodes,
                unreached_nodes,
                is_draining,
                full_node,
                kv_token_capacity: self.get_members().kv_token_capacity,
                problem: self.get_recent_refusal().filter(|_| !self.is_connected()),
            }),
            ..self.group.get_status()
        }
    }

    /// `get_status`, followed by `add_other_groups`.
    pub async fn gather_status(&self) -> ClusterStatus {
        add_other_groups(&self.create_operator_client(), self.get_status()).await
    }

    /// Returns whether a node of another group reaches the store's leader.
    pub(super) async fn is_other_group_connected(&self) -> bool {
        let (client, group_name) = (self.create_operator_client(), self.group.config.nodes[0].get_group_name());
        let check_node =
            async |rank| client.get_status(rank).await.ok().and_then(|status| status.store?.leader).ok_or(());
        let nodes = self.cluster.nodes.iter().enumerate().filter(|(_, node)| node.get_group_name() != group_name);
        select_ok(nodes.map(|(rank, _)| Box::pin(check_node(rank)))).await.is_ok()
    }

    /// Returns whether each member of each other group that computes confirms that its group is stopping.
    pub(in crate::network) async fn are_other_groups_stopping(&self) -> bool {
        let (client, group_name) = (self.create_operator_client(), self.group.config.nodes[0].get_group_name());
        let groups = self.get_members().groups.into_iter().filter(|group| group.name != group_name);
        let ranks =
            Vec::from_iter(groups.flat_map(|group| group.node_names).flat_map(|name| self.cluster.get_rank(&name)));
        let answers = join_all(ranks.into_iter().map(|rank| client.is_group_stopping(rank))).await;
        answers.into_iter().all(|answer| answer.unwrap_or(false))
    }

    fn create_operator_client(&self) -> OperatorClient {
        OperatorClient::with_credentials((*self.cluster).clone(), self.group.credentials.clone())
    }
}

/// Takes a result of `StoreClient::get_status`, and asks the other groups for their nodes, cables and sessions. All ranks of
/// the result are indexes into the whole cluster file, which `client` must have.
pub async fn add_other_groups(client: &OperatorClient, own: ClusterStatus) -> ClusterStatus {
    let config = client.get_config();
    let query_group = |name: &str| {
        let ranks = Vec::from_iter((0..config.nodes.len()).filter(|&rank| config.nodes[rank].get_group_name() == name));
        let own = (own.nodes[0].group == name).then(|| own.clone());
        async move {
            let mut status = match own {
                Some(own) => own,
                // The reporting node may have another cluster file.
                None if ranks.is_empty() => return None,
                None => select_ok(ranks.iter().map(|&rank| Box::pin(client.get_status(rank)))).await.ok()?.0,
            };
            if status.nodes.len() != ranks.len() {
                return None;
            }
            // A node that has restarted does not know why the previous epoch has ended.
            let is_peer = |node: &&NodeStatus| node.state == NodeState::Serving && node.name != status.reporting_node;
            if status.last_epoch_end.is_none()
                && status.epoch > Some(1)
                && let Some(peer) = status.nodes.iter().find(is_peer)
                && let Ok(Ok(view)) = timeout(PEER_QUERY_TIMEOUT, client.get_status(ranks[peer.rank])).await
            {
                status.last_epoch_end = view.last_epoch_end;
            }
            Some(map_ranks(status, &ranks))
        }
    };
    let views = join_all(Vec::from_iter(own.groups.iter().map(|group| query_group(&group.name)))).await;
    let mut status =
        views.iter().flatten().find(|view| view.reporting_node == own.reporting_node).cloned().unwrap_or(own);
    if let Some(store) = status.store.as_mut().filter(|store| store.leader.is_none()) {
        let store_problem = client.select_store().get_any_status().await.ok().and_then(|view| view.problem);
        store.problem = store.problem.take().or(store_problem);
    }
    status.nodes =
        config.nodes.iter().enumerate().map(|(rank, node)| NodeStatus::for_missing_node(node, rank)).collect();
    (status.links, status.missing_ranks, status.covered_ranks) =
        (Vec::new(), (0..config.nodes.len()).collect(), Vec::new());
    for (group, view) in status.groups.iter_mut().zip(views) {
        let Some(view) = view else {
            group.problem = Some("none of its nodes answers".to_owned());
            let cables = config.cables.iter().zip(config.list_cable_ranks());
            let cables = cables.filter(|(_, (rank, _))| config.nodes[*rank].get_group_name() == group.name);
            status.links.extend(cables.map(create_unknown_link));
            continue;
        };
        (group.epoch, group.leader_rank, group.straggler_rank) = (view.epoch, view.leader_rank, view.straggler_rank);
        group.last_epoch_end = view.last_epoch_end;
        let refusal = view.store.and_then(|store| store.problem);
        (group.problem, group.scheduler) = (view.problem.or(refusal).or(view.warning), view.scheduler);
        status.links.extend(view.links);
        status.covered_ranks.extend(view.covered_ranks);
        for node in view.nodes {
            let rank = node.rank;
            status.missing_ranks.retain(|&other| other != rank || view.missing_ranks.contains(&rank));
            status.nodes[rank] = node;
        }
    }
    status
}

fn create_unknown_link(
    (CableConfig { a, b }, (first_rank, second_rank)): (&CableConfig, (usize, usize)),
) -> LinkStatus {
    LinkStatus {
        ranks: [first_rank, second_rank],
        nodes: [a.node.clone(), b.node.clone()],
        addresses: [a.address, b.address],
        state: LinkState::Unknown,
        fault: None,
        is_disabled: false,
        round_trip_us: None,
        latency_us: None,
        bandwidth_gbps: None,
    }
}

fn map_ranks(mut status: ClusterStatus, cluster_ranks: &[usize]) -> ClusterStatus {
    let ranks = (status.nodes.iter_mut().map(|node| &mut node.rank))
        .chain(status.links.iter_mut().flat_map(|link| &mut link.ranks))
        .chain(status.missing_ranks.iter_mut().chain(&mut status.covered_ranks).chain(&mut status.excluded_ranks))
        .chain(status.scheduler.iter_mut().flat_map(|scheduler| &mut scheduler.excluded_node))
        .chain([&mut status.leader_rank, &mut status.excluded_rank, &mut status.straggler_rank].into_iter().flatten());
    ranks.for_each(|rank| *rank = cluster_ranks[*rank]);
    status
}
