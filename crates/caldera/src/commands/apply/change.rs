//! One change of the configuration, from its description to its commit.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use caldera_cluster::configuration::{
    CertificateFiles, ConfigurationRecord, check_availability, check_online_change, check_stores, keep_local_settings,
    list_differences, list_kept_nodes, list_nodes_by_name,
};
use caldera_cluster::formation::GroupRules;
use caldera_cluster::network::operator::describe_file_mismatch;
use caldera_cluster::network::{Compatibility, ConfigurationSession, ConfigurationState, Credentials, Preparation};
use caldera_cluster::{ClusterConfig, NodeConfig};
use caldera_system::{NodeId, NodeSet};
use futures_util::future::{join_all, try_join_all};

use super::connection::{open_session, read_bundle};

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

pub struct Change<'a> {
    credentials: &'a Credentials,
    old: ClusterConfig,
    new: &'a ClusterConfig,
    pub record: ConfigurationRecord,
    /// Ranks in `old`, as are the keys of `certificates`.
    leader: NodeId,
    members: NodeSet,
    certificates: BTreeMap<NodeId, CertificateFiles>,
    /// `Epoch::may_lack_writes` of the epoch of `members`.
    may_lack_writes: bool,
    /// The operator permits the loss of writes that only a fenced node has.
    pub accepts_stale_stores: bool,
    /// One line for each difference.
    pub description: Vec<String>,
}

impl<'a> Change<'a> {
    /// Compares `new` with what each member runs. `state` is that of any member. No node is changed.
    pub async fn plan(credentials: &'a Credentials, state: ConfigurationState, new: &'a ClusterConfig) -> Result<Self> {
        let (old, (leader, members)) =
            (ClusterConfig::parse(&state.running_text)?, state.group.context("no group serves")?);
        let get_state = async |rank: NodeId| {
            let session = open_session(credentials, &old.nodes[rank]).await;
            session.map(|(_, state)| (rank, state)).with_context(|| format!("{} does not answer", old.nodes[rank].name))
        };
        let (mut lines, mut certificates, mut file_texts) =
            (BTreeMap::<String, NodeSet>::new(), BTreeMap::new(), Vec::new());
        let mut local_differences = Vec::new();
        for (rank, state) in try_join_all(members.iter().map(get_state)).await? {
            let running = ClusterConfig::parse(&state.running_text)?;
            let local_config = keep_local_settings(new.clone(), &running);
            local_differences.push(list_differences(&local_config, new)?);
            let mut differences = list_differences(&running, &local_config)?;
            if let Some(new_rank) = new.find_node(&(&old.nodes[rank]).into()) {
                let [running_digest, installed_digest] = state.certificate_digests;
                let files =
                    read_bundle(new, &new.nodes[new_rank])?.filter(|files| files.compute_digest() != installed_digest);
                if files.as_ref().map_or(installed_digest, CertificateFiles::compute_digest) != running_digest {
                    differences.push("load new certificates".to_owned());
                }
                certificates.extend(files.map(|files| (rank, files)));
            }
            differences.into_iter().for_each(|line| lines.entry(line).or_default().insert(rank));
            file_texts.push(state.file_text);
        }
        if let Some(line) = local_differences.iter().min_by_key(|lines| lines.len()).and_then(|lines| lines.first()) {
            bail!("{line}: a node reads this only from its own cluster file, so edit that file and restart the node");
        }
        let describe_line =
            |(line, nodes)| if nodes == members { line } else { format!("{line} (on {})", old.join_names(nodes)) };
        let description = lines.into_iter().map(describe_line).collect();
        // The change supersedes the files of the new nodes too, which would otherwise take their differences for later edits.
        file_texts.extend(get_new_node_states(credentials, &old, new).await.into_values().map(|state| state.file_text));
        let mut record = state.record.create_successor(&old, new, &file_texts)?;
        if state.may_lack_writes {
            record.skip_versions();
        }
        let (may_lack_writes, accepts_stale_stores) = (state.may_lack_writes, false);
        Ok(Self {
            credentials,
            old,
            new,
            record,
            leader,
            members,
            certificates,
            may_lack_writes,
            accepts_stale_stores,
            description,
        })
    }

    /// Returns an error if the change is unsafe, and otherwise the ranks in `new` that its first group will lack.
    pub async fn check_safety(&self) -> Result<NodeSet> {
        check_stores(&self.old, self.new, self.members)?;
        self.check_fenced_stores(self.members, self.may_lack_writes)?;
        check_online_change(&self.old, self.new, self.leader)?;
        let absent_nodes = self.check_new_nodes(&get_new_node_states(self.credentials, &self.old, self.new).await)?;
        self.check_channels(absent_nodes).await.map(|()| absent_nodes)
    }

    /// Fails unless the nodes of `new` but `absent_nodes` reach their control addresses, and working cables join them.
    async fn check_channels(&self, absent_nodes: NodeSet) -> Result<()> {
        let ready_nodes = NodeSet::from_count(self.new.nodes.len()) - absent_nodes;
        let open_session = async |rank: NodeId| {
            let node = &self.new.nodes[rank];
            let running_node = self.old.find_node(&node.into()).map_or(node, |old_rank| &self.old.nodes[old_rank]);
            let listen = async {
                let mut session = ConfigurationSession::connect(self.credentials, running_node).await?;
                session.set_probe_listeners(Some(self.new)).await.map(|()| (rank, session))
            };
            listen.await.with_context(|| format!("{} cannot test its connections", node.name))
        };
        let mut sessions = try_join_all(ready_nodes.iter().map(open_session)).await?;
        let result = self.probe_channels(ready_nodes, &mut sessions).await;
        join_all(sessions.iter_mut().map(|(_, session)| session.set_probe_listeners(None))).await;
        result
    }

    /// `sessions` are those of `ready_nodes`, which listen on their new addresses.
    async fn probe_channels(
        &self,
        ready_nodes: NodeSet,
        sessions: &mut [(NodeId, ConfigurationSession)],
    ) -> Result<()> {
        let probes = sessions.iter_mut().map(async |(rank, session)| {
            let (peers, name) = (session.probe_channels(self.new, ready_nodes).await, &self.new.nodes[*rank].name);
            peers.map(|peers| (*rank, peers)).with_context(|| format!("{name} cannot test its connections"))
        });
        let peers = BTreeMap::from_iter(try_join_all(probes).await?);
        let unreached_pairs = peers.iter().flat_map(|(&rank, reached)| {
            (ready_nodes.without(rank) - reached.by_control).iter().map(move |peer_rank| (rank, peer_rank))
        });
        let (channel_pairs, other_pairs): (Vec<_>, Vec<_>) =
            unreached_pairs.partition(|(rank, peer_rank)| peer_rank < rank);
        let describe_pair = |&(rank, peer_rank): &(NodeId, NodeId)| {
            describe_unreachable_node(&self.new.nodes[rank].name, &self.new.nodes[peer_rank])
        };
        if let Some(cause) = channel_pairs.first().map(describe_pair) {
            bail!("the group would stop, because {cause}");
        }
        // Every later command dials each node.
        for node in ready_nodes.iter().map(|rank| &self.new.nodes[rank]) {
            let has_moved =
                self.old.find_node(&node.into()).is_some_and(|rank| self.old.nodes[rank].control != node.control);
            ensure!(
                !has_moved || ConfigurationSession::can_reach_node(node).await,
                describe_unreachable_node("this machine", node)
            );
        }
        if let Some(cause) = other_pairs.first().map(describe_pair) {
            bail!("later changes would fail, because {cause}");
        }
        let cables = self
            .new
            .list_cable_ranks()
            .into_iter()
            .filter(|&(a, b)| ready_nodes.contains(a) && ready_nodes.contains(b));
        let (up_cables, down_cables): (Vec<_>, Vec<_>) =
            cables.partition(|&(a, b)| peers[&a.max(b)].by_cable.contains(a.min(b)));
        let names = Vec::from_iter(
            down_cables.iter().map(|&(a, b)| format!("{} to {}", self.new.nodes[a].name, self.new.nodes[b].name)),
        );
        ensure!(
            GroupRules::new(self.new.nodes.len(), &up_cables, 0).find_reachable_nodes(ready_nodes) == ready_nodes,
            "the group would stop, because these cables are down: {}; plug them in and give them their addresses first",
            names.join(", ")
        );
        Ok(())
    }

    /// Fails if the first group of `new` lacks `absent_nodes`, and one of `sessions`, whose nodes are `ranks`, cannot cover that.
    async fn check_standby_copies(
        &self,
        ranks: &[NodeId],
        sessions: &mut [ConfigurationSession],
        absent_nodes: NodeSet,
    ) -> Result<()> {
        for (&rank, session) in ranks.iter().zip(sessions).filter(|_| !absent_nodes.is_empty()) {
            let (node, names) = (&self.old.nodes[rank], self.new.join_names(absent_nodes));
            ensure!(
                self.new.find_node(&node.into()).is_none() || session.get_state().await?.has_standby_copies,
                "the group would stop without {names}, because {} has no standby copies; see `caldera status`",
                node.name
            );
        }
        Ok(())
    }

    /// A drained or excluded node may be relaying streams, and would be refused after a rotation. It keeps what it has staged.
    async fn send_certificates_to_excluded_nodes(&self) {
        let send_certificates = async |rank: NodeId| {
            let node = &self.old.nodes[rank];
            let files = read_bundle(self.new, &self.new.nodes[self.new.find_node(&node.into())?]).ok()??;
            let (mut session, _) = open_session(self.credentials, node).await.ok()?;
            if let Err(error) = session.stage_change(self.record.clone(), Some(files)).await {
                println!("warning: {} needs its new bundle: {error:#}", node.name);
            }
            Some(())
        };
        let excluded_nodes = NodeSet::from_count(self.old.nodes.len()) - self.members;
        join_all(excluded_nodes.iter().filter(|_| !self.certificates.is_empty()).map(send_certificates)).await;
    }

    /// Fails if the change fences an absent node that may be the only one with a confirmed write.
    fn check_fenced_stores(&self, members: NodeSet, may_lack_writes: bool) -> Result<()> {
        let is_fenced = |&rank: &NodeId| self.new.find_node(&(&self.old.nodes[rank]).into()).is_none();
        let absent_nodes = NodeSet::from_count(self.old.nodes.len()) - members;
        let names = self.old.join_names(absent_nodes.iter().filter(is_fenced));
        ensure!(
            names.is_empty() || !may_lack_writes || self.accepts_stale_stores,
            "{names} may be the only one with the latest requests, deletions and revocations, because the others have \
             restarted without it; start {names} and let it rejoin first, or if its disk is lost, add --accept-stale-stores"
        );
        Ok(())
    }

    /// Returns the counter of the epoch in which the change can be committed. It may have changed during the preparation.
    /// `sessions` is the result of `prepare_nodes`.
    pub async fn check_epoch(&self, sessions: &mut [ConfigurationSession]) -> Result<u64> {
        let state = sessions[0].get_state().await?;
        let (_, members) = state.group.context("the group is changing its epoch")?;
        ensure!(self.may_lack_writes || !state.may_lack_writes, "the group has restarted; repeat the command");
        self.check_fenced_stores(members, state.may_lack_writes).map(|()| state.epoch_counter)
    }

    /// Returns the ranks in `old` of the members, the leader's first.
    fn list_member_ranks(&self) -> Vec<NodeId> {
        Vec::from_iter([self.leader].into_iter().chain(self.members.without(self.leader)))
    }

    /// Returns the name and the capacity in tokens of the node of `new` that will have the least KV memory. The capacity
    /// is `None` for a new node that has loaded with other limits, since only members prepare for a change. For an
    /// absent or unloaded node, it is a member's prediction.
    pub async fn find_min_kv_capacity(&self, sessions: &mut [ConfigurationSession]) -> Result<(&str, Option<usize>)> {
        let member_states = try_join_all(sessions.iter_mut().map(ConfigurationSession::get_state)).await?;
        let mut predictions = member_states.iter().map(|state| &state.reduced_kv_token_capacities);
        let predictions = predictions.find(|capacities| !capacities.is_empty()).cloned().unwrap_or_default();
        let kept_states = (self.list_member_ranks().into_iter().zip(member_states))
            .filter_map(|(rank, state)| Some((self.new.find_node(&(&self.old.nodes[rank]).into())?, state)));
        let new_states = get_new_node_states(self.credentials, &self.old, self.new).await;
        let get_limits = |config: &ClusterConfig, rank: NodeId| {
            let settings = config.get_settings(config.find_node(&(&self.new.nodes[rank]).into())?);
            Some((settings.kv_memory, settings.memory_limit))
        };
        let new_capacities = new_states.into_iter().filter(|(_, state)| state.is_loaded).map(|(rank, state)| {
            let limits = ClusterConfig::parse(&state.running_text).ok().and_then(|running| get_limits(&running, rank));
            (rank, (limits == get_limits(self.new, rank)).then_some(state.kv_token_capacity))
        });
        let mut capacities =
            BTreeMap::from_iter(predictions.into_iter().map(|(rank, capacity)| (rank, Some(capacity))));
        capacities.extend(kept_states.map(|(rank, state)| (rank, Some(state.kv_token_capacity))).chain(new_capacities));
        let capacities = capacities.into_iter().map(|(rank, capacity)| (self.new.nodes[rank].name.as_str(), capacity));
        capacities.min_by_key(|&(_, capacity)| capacity).context("no member of the group remains")
    }

    fn check_new_nodes(&self, states: &BTreeMap<NodeId, ConfigurationState>) -> Result<NodeSet> {
        let current_nodes = list_kept_nodes(&self.old, self.new, self.members);
        let waiting_nodes = list_nodes_without_model(states);
        let running_nodes = current_nodes | states.keys().copied().collect();
        // With this setting, only a failover lets the group serve without a node.
        let absent_nodes = NodeSet::from_count(self.old.nodes.len()) - self.members;
        let waived_nodes = match self.old.get_max_missing_count() {
            0 => list_nodes_by_name(&self.old, self.new, absent_nodes),
            _ => NodeSet::EMPTY,
        };
        check_availability(self.new, running_nodes, current_nodes, waived_nodes)?;
        let ready_nodes = running_nodes - waiting_nodes;
        ensure!(
            check_availability(self.new, ready_nodes, current_nodes, waived_nodes).is_ok(),
            "the group would stop until {} has its slices, which a new node gets only after the change; copy the model \
             there, or raise max_missing_nodes",
            self.new.join_names(waiting_nodes)
        );
        Ok(NodeSet::from_count(self.new.nodes.len()) - ready_nodes)
    }

    /// Returns when every node has loaded what `new` needs, with the sessions that keep the members prepared. The leader's
    /// is the first. It adds to `absent_nodes` each new node that has only now reported that it lacks the model.
    pub async fn prepare_nodes(&self, absent_nodes: &mut NodeSet) -> Result<Vec<ConfigurationSession>> {
        let ranks = self.list_member_ranks();
        let stage_change = async |&rank: &NodeId| {
            let stage = async {
                let mut session = ConfigurationSession::connect(self.credentials, &self.old.nodes[rank]).await?;
                session.stage_change(self.record.clone(), self.certificates.get(&rank).cloned()).await.map(|()| session)
            };
            stage.await.context(self.old.nodes[rank].name.clone())
        };
        let (mut sessions, mut printed_at) = (try_join_all(ranks.iter().map(stage_change)).await?, Instant::now());
        loop {
            let states = get_new_node_states(self.credentials, &self.old, self.new).await;
            let waiting_nodes = list_nodes_without_model(&states);
            *absent_nodes = *absent_nodes | waiting_nodes;
            let lost_nodes = self.check_new_nodes(&states)? - *absent_nodes;
            ensure!(lost_nodes.is_empty(), "{} has stopped", self.new.join_names(lost_nodes));
            let mut preparations = Vec::new();
            for (&rank, result) in
                ranks.iter().zip(join_all(sessions.iter_mut().map(ConfigurationSession::get_preparation)).await)
            {
                let name = &self.old.nodes[rank].name;
                preparations.push((name, result.context(name.clone())?));
            }
            let ready_states = states.into_iter().filter(|&(rank, _)| !waiting_nodes.contains(rank));
            preparations.extend(ready_states.map(|(rank, state)| {
                (
                    &self.new.nodes[rank].name,
                    if state.is_loaded { Preparation::Ready(state.compatibility) } else { Preparation::Loading },
                )
            }));
            check_compatibility(&preparations)?;
            let loading_nodes = preparations.iter().filter(|(_, preparation)| *preparation == Preparation::Loading);
            let loading_names = Vec::from_iter(loading_nodes.map(|(name, _)| name.as_str()));
            if loading_names.is_empty() {
                self.check_standby_copies(&ranks, &mut sessions, *absent_nodes).await?;
                self.check_channels(*absent_nodes).await?;
                self.send_certificates_to_excluded_nodes().await;
                return Ok(sessions);
            }
            if printed_at.elapsed() >= PROGRESS_INTERVAL {
                println!("The group serves, and the new shares are loading on {}.", loading_names.join(", "));
                printed_at = Instant::now();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns the state of each added or replacing node that runs, by its rank in `new`.
async fn get_new_node_states(
    credentials: &Credentials,
    old: &ClusterConfig,
    new: &ClusterConfig,
) -> BTreeMap<NodeId, ConfigurationState> {
    let kept_nodes = list_kept_nodes(old, new, NodeSet::from_count(old.nodes.len()));
    let get_state = async |rank: NodeId| Some((rank, open_session(credentials, &new.nodes[rank]).await.ok()?.1));
    let states = join_all((NodeSet::from_count(new.nodes.len()) - kept_nodes).iter().map(get_state)).await;
    states.into_iter().flatten().collect()
}

/// Their peers refuse to send them slices until the change is committed.
fn describe_unreachable_node(dialer_name: &str, node: &NodeConfig) -> String {
    let NodeConfig { name, control, .. } = node;
    format!("{dialer_name} cannot reach the control address {control} of {name}; check the routes and the firewalls")
}

fn list_nodes_without_model(states: &BTreeMap<NodeId, ConfigurationState>) -> NodeSet {
    states.iter().filter(|(_, state)| state.needs_slices && !state.is_loaded).map(|(&rank, _)| rank).collect()
}

/// Takes (node name, preparation), and fails if two of the nodes would refuse each other.
fn check_compatibility(preparations: &[(&String, Preparation)]) -> Result<()> {
    let mut nodes = preparations.iter().filter_map(|(name, preparation)| match preparation {
        Preparation::Ready(compatibility) => Some((name, compatibility)),
        Preparation::Loading | Preparation::Leaving => None,
    });
    let Some((first_name, first)) = nodes.next() else { return Ok(()) };
    for (name, Compatibility { membership_entries, authority_hash, identity }) in nodes {
        if let Some(mismatch) =
            describe_file_mismatch((name, membership_entries), (first_name, &first.membership_entries))
        {
            bail!("{mismatch}");
        }
        ensure!(
            *authority_hash == first.authority_hash,
            "{name} and {first_name} would have different cluster authorities; install the latest bundle on both"
        );
        if let Some(((key, value), (_, first_value))) = identity.iter().zip(&first.identity).find(|(a, b)| a != b) {
            bail!("the {key} would differ: {name} has {value}, and {first_name} has {first_value}");
        }
    }
    Ok(())
}
