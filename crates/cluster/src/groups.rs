//! Divides a cluster file with several groups into one configuration for each group, and one for the store.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Result, ensure};

use crate::config::{ClusterConfig, NodeConfig, normalize_name};
use crate::settings::Settings;

/// The group of a node whose table names none.
const DEFAULT_GROUP_NAME: &str = "group-0";
/// An even count would tolerate no more absent nodes than the odd one below it.
const STORE_COUNTS: [usize; 4] = [1, 3, 5, 7];

/// Returns the cables of `node_count` nodes in consecutive groups, each of which has `cables`.
pub fn repeat_cables(cables: &[(usize, usize)], group_size: usize, node_count: usize) -> Vec<(usize, usize)> {
    (0..node_count)
        .step_by(group_size)
        .flat_map(|first| cables.iter().map(move |&(a, b)| (first + a, first + b)))
        .collect()
}

/// Takes the group of each node, and returns the ranks for the store, spread over the groups. It prefers each group's last
/// nodes, since its first one leads.
pub(crate) fn choose_store_ranks<T: Ord>(groups: &[T]) -> Vec<usize> {
    choose_enough_store_ranks(groups, 3)
}

fn choose_enough_store_ranks<T: Ord>(groups: &[T], min_count: usize) -> Vec<usize> {
    let mut ranks = Vec::from_iter(0..groups.len());
    ranks.sort_by_cached_key(|&rank| groups[rank + 1..].iter().filter(|&group| *group == groups[rank]).count());
    let max_count = std::collections::BTreeSet::from_iter(groups).len().max(min_count).min(groups.len());
    ranks.truncate(STORE_COUNTS.into_iter().rfind(|&count| count <= max_count).unwrap_or(0));
    ranks
}

impl NodeConfig {
    pub fn get_group_name(&self) -> &str {
        self.group.as_deref().unwrap_or(DEFAULT_GROUP_NAME)
    }

    fn assign_store_address(&mut self) {
        self.store = Some(SocketAddr::new(self.control.ip(), self.control.port().wrapping_add(1)));
    }
}

impl ClusterConfig {
    /// In the order of their first nodes.
    pub fn list_group_names(&self) -> Vec<&str> {
        let mut names = Vec::new();
        for name in self.nodes.iter().map(NodeConfig::get_group_name) {
            if !names.contains(&name) {
                names.push(name);
            }
        }
        names
    }

    pub fn has_several_groups(&self) -> bool {
        self.whole_cluster.is_none() && self.list_group_names().len() > 1
    }

    /// Returns whether this is the result of `select_store` for several groups.
    pub(crate) fn is_store(&self) -> bool {
        self.whole_cluster.is_some() && self.nodes[0].store == Some(self.nodes[0].control)
    }

    /// Returns the noun for these nodes in the log.
    pub(crate) fn get_subject(&self) -> &'static str {
        if self.is_store() { "store" } else { "group" }
    }

    /// Returns the nodes and cables of one group.
    pub fn select_group(&self, name: &str) -> Result<Self> {
        let (name, names) = (normalize_name(name), self.list_group_names());
        ensure!(
            names.contains(&&*name),
            "the cluster file has no group named \"{name}\"; use one of {}",
            names.join(", ")
        );
        let mut group =
            Self { whole_cluster: self.has_several_groups().then(|| Arc::new(self.clone())), ..self.clone() };
        group.nodes.retain(|node| node.get_group_name() == name);
        group.cables.retain(|cable| group.nodes.iter().any(|node| node.name == cable.a.node));
        Ok(group)
    }

    /// Returns the nodes that hold a store. With several groups, they have no cables, and tolerate an absent minority.
    pub fn select_store(&self) -> Self {
        if !self.has_several_groups() {
            return self.clone();
        }
        let select_node = |node: &NodeConfig| {
            Some(NodeConfig { control: node.store?, control_dial: node.store_dial, ..node.clone() })
        };
        let nodes = Vec::from_iter(self.nodes.iter().filter_map(select_node));
        let settings = Settings { max_missing_nodes: Some(nodes.len().saturating_sub(1) / 2), ..self.settings.clone() };
        Self { nodes, settings, cables: Vec::new(), whole_cluster: Some(Arc::new(self.clone())), ..self.clone() }
    }

    /// Puts the store on the nodes of `choose_store_ranks`, each with the port after that of its control address.
    /// A group that grows must keep `max_missing_nodes` + 1 of its stores, so a setting above 1 adds nodes.
    ///
    /// In the first group, it prefers the oldest machines, since one from `--add` or `--replace`, which has an `id`, may
    /// never have run.
    pub fn assign_store_addresses(&mut self) {
        // A single group ignores the addresses that remain after the removal of the others.
        self.nodes.iter_mut().for_each(|node| (node.store, node.store_dial) = (None, None));
        let is_in_first_group = |rank: &usize| self.nodes[*rank].get_group_name() == self.nodes[0].get_group_name();
        let (mut ranks, other_ranks): (Vec<_>, Vec<_>) = (0..self.nodes.len()).partition(is_in_first_group);
        ranks.sort_by_key(|&rank| Reverse(self.nodes[rank].id.map(|_| rank)));
        ranks.extend(other_ranks);
        let groups = Vec::from_iter(ranks.iter().map(|&rank| self.nodes[rank].get_group_name()));
        for index in choose_enough_store_ranks(&groups, 2 * self.get_max_missing_count().max(1) + 1) {
            self.nodes[ranks[index]].assign_store_address();
        }
    }

    /// With three or more groups, takes the store's majority from a group that has it, so that the cluster outlasts any one.
    /// Each address moves to the last node of the group with the fewest, and a store of one node gains two.
    pub fn spread_store_addresses(&mut self) {
        let names = Vec::from_iter(self.list_group_names().into_iter().map(str::to_owned));
        let list_store_ranks = |config: &Self, name: &str| {
            let has_store = |node: &NodeConfig| node.store.is_some() && node.get_group_name() == name;
            Vec::from_iter((0..config.nodes.len()).filter(|&rank| has_store(&config.nodes[rank])))
        };
        // A change must keep a majority of the previous nodes.
        let max_change_count = match self.select_store().nodes.len() {
            _ if names.len() < 3 => 0,
            1 => 2,
            store_count => store_count / 2,
        };
        for _ in 0..max_change_count {
            let store_count = self.select_store().nodes.len();
            let group_stores = names.iter().map(|name| list_store_ranks(self, name));
            let Some(ranks) = group_stores.into_iter().find(|ranks| 2 * ranks.len() >= store_count) else { return };
            let storeless_ranks = (0..self.nodes.len()).rev().filter(|&rank| self.nodes[rank].store.is_none());
            let count_stores = |rank: usize| list_store_ranks(self, self.nodes[rank].get_group_name()).len();
            let target = storeless_ranks.min_by_key(|&rank| count_stores(rank));
            let is_growing = store_count < 3;
            let Some(target) = target.filter(|&rank| is_growing || count_stores(rank) + 1 < ranks.len()) else {
                return;
            };
            self.nodes[target].assign_store_address();
            if !is_growing {
                // As in `assign_store_addresses`, a machine with an `id` may never have run, and the first one leads.
                let source = ranks.iter().rfind(|&&rank| self.nodes[rank].id.is_some()).unwrap_or(&ranks[0]);
                (self.nodes[*source].store, self.nodes[*source].store_dial) = (None, None);
            }
        }
    }

    /// Checks what is particular to a file with several groups, whose nodes and cables are valid by themselves.
    pub(crate) fn validate_groups(&self) -> Result<()> {
        for (a, b) in self.list_cable_ranks() {
            let (a, b) = (&self.nodes[a], &self.nodes[b]);
            ensure!(
                a.get_group_name() == b.get_group_name(),
                "{} and {} are in different groups; remove their cable",
                a.name,
                b.name
            );
        }
        let store_count = self.select_store().nodes.len();
        ensure!(
            STORE_COUNTS.contains(&store_count),
            "{store_count} nodes have a store; give store = \"IP:PORT\" to 1, 3, 5 or 7 nodes, spread over the groups"
        );
        for (node, address) in self.nodes.iter().filter_map(|node| Some((node, node.store?))) {
            let is_used = |rank: usize| {
                let NodeConfig { name, api, store, .. } = &self.nodes[rank];
                let has_own_api_port = *name == node.name && api.port() == address.port();
                *api == address
                    || has_own_api_port && api.ip().is_unspecified()
                    || *name != node.name && *store == Some(address)
                    || self.list_listen_addresses(rank).contains(&address)
            };
            ensure!(
                !(0..self.nodes.len()).any(is_used),
                "the store address of {} is {address}; give it a port of its own",
                node.name
            );
        }
        for name in self.list_group_names() {
            self.select_group(name)?.validate().map_err(|error| anyhow::anyhow!("in the group {name}, {error}"))?;
        }
        Ok(())
    }
}
