//! Takes one node out of a serving group, for `caldera drain --node` and for SIGTERM.
//!
//! The node announces its `Departure`, and withdraws once every member has heard of it and the others can continue without
//! it. Of two members that have heard of each other's departure, the one with the lower ID withdraws first, so both never do.

use std::sync::Arc;
use std::time::Duration;

use caldera_system::{NodeId, NodeSet, get_monotonic_ns};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tokio_util::task::TaskTracker;

use super::membership::{Membership, State};
use crate::formation::{ChannelId, Departure, Obstacle, Stage, Successors};

/// A withdrawn node returns if the others have been unable to form a group for this long.
const RETURN_DELAY_NS: u64 = 1_000_000_000;
/// A stopping node expects the restart of a peer for this long after that peer was last connected.
const RESTART_TIMEOUT_NS: u64 = 5_000_000_000;
/// A stopping node keeps its open responses for this long without a group, unless a node is about to return.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(3);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(20);
const STOP_QUERY_INTERVAL: Duration = Duration::from_millis(200);
const STOP_LOG_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Maintenance {
    /// When this node announced its departure.
    announced_ns: u64,
    /// When a group without this node last existed or was able to form.
    dispensable_ns: u64,
    /// By node, the latest tick at which it was connected.
    connected_ns: Vec<Option<u64>>,
    open_responses: TaskTracker,
}

impl Maintenance {
    /// Continues the state of the previous configuration.
    pub fn inherit_state(&mut self, previous: &Self) {
        (self.announced_ns, self.dispensable_ns) = (get_monotonic_ns(), get_monotonic_ns());
        self.open_responses = previous.open_responses.clone();
    }
}

/// The answer to `Command::DrainNode`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeDrainState {
    NotDraining,
    /// The node does not drain, for this reason.
    Refused(String),
    /// The node is still needed, for this reason.
    Waiting(String),
    /// The others serve without the node. It is drained when the count is 0.
    HandedOver {
        open_response_count: usize,
    },
}

/// Why a node cannot withdraw.
enum HandoverObstacle {
    /// It lasts until the operator changes the configuration.
    Permanent(String),
    Temporary(String),
}

impl Membership {
    /// The HTTP server holds a token of the result for each open response.
    pub fn get_open_responses(&self) -> TaskTracker {
        self.lock_state().maintenance.open_responses.clone()
    }

    /// Returns whether this node refuses new calls for maintenance.
    pub fn is_departing(&self) -> bool {
        let state = self.lock_state();
        let own = state.formation.get_own_announcement();
        own.is_withdrawn
            || own.departure.is_some_and(|departure| departure == Departure::Stop || self.drains_with_group())
    }

    /// Returns whether this is one of several groups and needs all its nodes. The drain of one then moves its requests.
    fn drains_with_group(&self) -> bool {
        self.config.whole_cluster.is_some() && !self.config.is_store() && self.config.get_max_missing_count() == 0
    }

    /// Returns whether this group leaves its requests to the other groups.
    pub(super) fn is_group_drained(&self) -> bool {
        let state = self.lock_state();
        let is_draining =
            |node| state.formation.get_announcement(node).is_some_and(|node| node.departure == Some(Departure::Drain));
        self.find_drain_command(&state).is_draining
            || self.drains_with_group() && state.formation.get_members().iter().any(is_draining)
    }

    pub fn has_recent_planned_end(&self) -> bool {
        self.lock_state().formation.has_recent_planned_end(get_monotonic_ns())
    }

    /// `has_recent_planned_end` for the epochs that carry this node's calls, which with several groups are the store's.
    pub fn has_recent_planned_store_end(self: &Arc<Self>) -> bool {
        match self.get_store_client() {
            Some(client) => client.has_recent_planned_end(),
            None => self.get_current().has_recent_planned_end(),
        }
    }

    /// Unlike `has_recent_planned_end`, it is false while the cause is unknown.
    pub fn is_last_end_planned(&self) -> bool {
        self.lock_state().formation.get_own_announcement().last_end.as_ref().is_some_and(|end| end.cause.is_planned())
    }

    /// The drain lasts until this process exits, or until a call without `is_draining`. With several groups, it covers this
    /// node's store too.
    pub(super) fn set_node_draining(&self, is_draining: bool) -> NodeDrainState {
        use NodeDrainState::{Refused, Waiting};
        let Some(store) = self.get_store_client().and_then(|client| client.store_membership.clone()) else {
            return self.set_member_draining(is_draining);
        };
        if is_draining && store.config.nodes.len() == 1 {
            return Refused(
                "it holds the only store; give three nodes a store address, or drain the whole cluster".into(),
            );
        }
        match self.set_member_draining(is_draining) {
            refusal @ Refused(_) => refusal,
            group_state => match store.set_member_draining(is_draining) {
                Waiting(reason) | Refused(reason) => Waiting(format!("the store needs it: {reason}")),
                _ => group_state,
            },
        }
    }

    fn set_member_draining(&self, is_draining: bool) -> NodeDrainState {
        let mut state = self.lock_state();
        let departure = state.formation.get_own_announcement().departure;
        match self.check_handover(&state) {
            Err(HandoverObstacle::Permanent(reason)) if is_draining && !self.drains_with_group() => {
                return NodeDrainState::Refused(reason);
            }
            _ if departure == Some(Departure::Stop) && !is_draining => {
                return NodeDrainState::Refused("it is stopping".into());
            }
            _ if departure.is_some() != is_draining => {
                tracing::info!(is_draining, "the operator changed the drain state of this node");
                self.announce_departure(&mut state, is_draining.then_some(Departure::Drain));
            }
            _ => {}
        }
        self.update_withdrawal(&mut state);
        self.get_node_drain_state(&state)
    }

    /// Refuses new calls, hands over if that is possible, and returns when the open responses have ended. It returns
    /// earlier if no group can continue them, and at the latest after `stop_timeout`.
    pub async fn prepare_stop(self: &Arc<Self>, stop_timeout: Duration) {
        let (start, mut membership) = (Instant::now(), self.get_current());
        if let Some(store) = self.get_store_membership() {
            let stops = async {
                tokio::join!(self.wait_for_stop(start, stop_timeout), store.wait_for_stop(start, stop_timeout))
            };
            tokio::select! {
                biased;
                _ = stops => {}
                () = self.wait_until_all_groups_stop(), if store.get_peer_count() == 0 => {}
            }
            return;
        }
        loop {
            let wait = membership.wait_for_stop(start, stop_timeout);
            membership.get_stop_token().run_until_cancelled(wait).await;
            if !membership.is_superseded() {
                return;
            }
            membership = membership.wait_for_successor().await;
        }
    }

    /// The only store node finishes its streams for as long as any group can continue them.
    async fn wait_until_all_groups_stop(&self) {
        let client = self.get_store_client().expect("a node with a separate store has a store client");
        while !(self.are_all_nodes_stopping() && client.are_other_groups_stopping().await) {
            sleep(STOP_QUERY_INTERVAL).await;
        }
    }

    pub(super) fn are_all_nodes_stopping(&self) -> bool {
        let formation = &self.lock_state().formation;
        let announcements =
            Vec::from_iter((0..self.config.nodes.len()).filter_map(|node| formation.get_announcement(node)));
        // The peers disconnect while they adopt a change of the configuration, which a withdrawn node learns only later.
        let may_reconnect = formation.is_switching_configuration(get_monotonic_ns())
            || announcements.len() == 1 && formation.get_own_announcement().is_withdrawn;
        !may_reconnect && announcements.iter().all(|node| node.departure == Some(Departure::Stop))
    }

    async fn wait_for_stop(&self, start: Instant, stop_timeout: Duration) {
        self.announce_departure(&mut self.lock_state(), Some(Departure::Stop));
        let (mut served_at, mut logged_at) = (Instant::now(), Instant::now());
        let store_client = self.get_store_client();
        loop {
            // With several groups, the streams of a group that stops continue in the others, unless the store stops.
            let is_group_stopping = self.are_all_nodes_stopping();
            let is_store_stopping = store_client.as_ref().is_none_or(|client| {
                // The only store node stops with `wait_until_all_groups_stop`.
                let store = client.store_membership.as_deref();
                store.is_some_and(|store| store.get_peer_count() > 0 && store.are_all_nodes_stopping())
            });
            if is_group_stopping && is_store_stopping {
                return;
            }
            let can_continue_streams = store_client.as_ref().map(|client| client.can_continue_streams());
            {
                let mut state = self.lock_state();
                let (formation, now_ns) = (&state.formation, get_monotonic_ns());
                let is_excluded = formation.find_epoch_without_self().is_some();
                let is_member = !is_excluded && (state.epoch.is_some() || formation.has_recent_planned_end(now_ns));
                let expects_all_nodes = self.expects_all_nodes(&state);
                if can_continue_streams.unwrap_or(is_excluded || is_member || expects_all_nodes) {
                    served_at = Instant::now();
                }
                let is_handover_possible = !matches!(self.check_handover(&state), Err(HandoverObstacle::Permanent(_)));
                let awaits_handover = is_member
                    && !is_group_stopping
                    && (expects_all_nodes || formation.check_absence(self.rank, Successors::AvailableNodes).is_ok())
                    && is_handover_possible
                    && !self.find_drain_command(&state).is_draining;
                let open_response_count = state.maintenance.open_responses.len();
                if !awaits_handover && (open_response_count == 0 || served_at.elapsed() >= OUTAGE_TIMEOUT) {
                    return;
                }
                self.update_withdrawal(&mut state);
                let reason = match self.get_node_drain_state(&state) {
                    NodeDrainState::Waiting(reason) if awaits_handover => reason,
                    _ => format!("{open_response_count} responses are open"),
                };
                if start.elapsed() >= stop_timeout {
                    return tracing::warn!("this node stops after {stop_timeout:?}, although {reason}");
                }
                if logged_at.elapsed() >= STOP_LOG_INTERVAL {
                    logged_at = Instant::now();
                    tracing::info!("this node does not stop yet, because {reason}; SIGINT stops it at once");
                }
            }
            sleep(STOP_POLL_INTERVAL).await;
        }
    }

    /// Must be called at each tick.
    pub(super) fn update_withdrawal(&self, state: &mut State) {
        let now_ns = get_monotonic_ns();
        state.maintenance.connected_ns.resize(state.reports.len(), None);
        for (report, connected_ns) in state.reports.iter().zip(&mut state.maintenance.connected_ns) {
            *connected_ns = report.as_ref().map(|_| now_ns).or(*connected_ns);
        }
        let own = state.formation.get_own_announcement();
        let is_withdrawn = own.departure.is_some() && {
            let is_dispensable = match own.is_withdrawn {
                true => {
                    state.formation.find_epoch_without_self().is_some()
                        || state.formation.check_absence(self.rank, Successors::AvailableNodes).is_ok()
                }
                false => self.check_handover(state).is_ok(),
            };
            if is_dispensable {
                state.maintenance.dispensable_ns = now_ns;
            }
            is_dispensable || own.is_withdrawn && now_ns - state.maintenance.dispensable_ns < RETURN_DELAY_NS
        };
        if is_withdrawn != own.is_withdrawn {
            if is_withdrawn {
                tracing::info!("this node hands its work over to the others");
            } else if own.departure.is_some() {
                tracing::warn!("this node resumes its work, because the others can no longer serve without it");
            }
            self.apply_event(state, |formation, now_ns| formation.handle_withdrawal(is_withdrawn, now_ns));
        }
    }

    fn announce_departure(&self, state: &mut State, departure: Option<Departure>) {
        state.maintenance.announced_ns = get_monotonic_ns();
        self.apply_event(state, |formation, now_ns| formation.handle_departure(departure, now_ns));
    }

    fn get_node_drain_state(&self, state: &State) -> NodeDrainState {
        let own = state.formation.get_own_announcement();
        let handed_over = NodeDrainState::HandedOver { open_response_count: state.maintenance.open_responses.len() };
        match self.check_handover(state) {
            _ if own.departure.is_none() => NodeDrainState::NotDraining,
            _ if own.departure == Some(Departure::Drain) && self.drains_with_group() => handed_over,
            Err(HandoverObstacle::Permanent(reason) | HandoverObstacle::Temporary(reason)) if !own.is_withdrawn => {
                NodeDrainState::Waiting(reason)
            }
            Ok(()) if own.is_withdrawn => handed_over,
            _ => NodeDrainState::Waiting("the others are forming a group".into()),
        }
    }

    /// Returns whether each node is compatible and connected, or has just exited and may be restarting.
    fn expects_all_nodes(&self, state: &State) -> bool {
        let (own_identity, now_ns) = (state.formation.get_own_announcement().identity, get_monotonic_ns());
        state.maintenance.connected_ns.iter().enumerate().all(|(node, connected_ns)| {
            match state.formation.get_announcement(node) {
                Some(node) => node.identity.is_none() || node.identity == own_identity,
                None => connected_ns.is_some_and(|time_ns| now_ns - time_ns < RESTART_TIMEOUT_NS),
            }
        })
    }

    fn check_handover(&self, state: &State) -> Result<(), HandoverObstacle> {
        use HandoverObstacle::{Permanent, Temporary};
        let (formation, get_name) = (&state.formation, |node: NodeId| &self.config.nodes[node].name);
        if formation.find_epoch_without_self().is_some() {
            return Ok(());
        }
        if self.config.get_max_missing_count() == 0 {
            return Err(Permanent(
                "max_missing_nodes is 0, so the group needs every node; set it to 1, or drain the whole group".into(),
            ));
        }
        if !formation.is_serving(get_monotonic_ns()) {
            return Err(Temporary(format!("no group serves: {}", self.describe_problem(state))));
        }
        let members = formation.get_members();
        if let Err(obstacle) = formation.check_absence(self.rank, Successors::AvailableNodes) {
            let lacks_copies = |node: NodeId| {
                let statistics = state.reports[node].as_ref().and_then(|report| report.statistics.as_ref());
                statistics.is_some_and(|statistics| statistics.standby.byte_count == 0)
            };
            return Err(match (obstacle, (NodeSet::from_count(state.reports.len()) - members).first()) {
                (_, Some(absent_node)) => Temporary(format!("{} has not rejoined", get_name(absent_node))),
                (Obstacle::NoMajority, _) => Permanent("the other nodes are no majority".into()),
                (Obstacle::NoCablePath, _) => Permanent("no path of cables joins the other nodes".into()),
                (Obstacle::NotCovering(node), _) if lacks_copies(node) => {
                    Permanent(format!("{} has no standby copies", get_name(node)))
                }
                (Obstacle::NotCovering(node), _) => {
                    Temporary(format!("{} is loading its standby copies", get_name(node)))
                }
                _ => Temporary("the other nodes are not ready to form a group".into()),
            });
        }
        for peer in members.without(self.rank) {
            let has_heard =
                formation.get_echoed_ns(ChannelId::for_control(peer)) >= Some(state.maintenance.announced_ns);
            let announcement =
                formation.get_announcement(peer).filter(|peer| has_heard && peer.stage == Stage::Serving);
            let announcement =
                announcement.ok_or_else(|| Temporary("not all members have confirmed the handover".into()))?;
            if announcement.departure.is_some()
                && peer < self.rank
                && formation.check_absence(peer, Successors::AvailableNodes).is_ok()
            {
                return Err(Temporary(format!("{} hands over first", get_name(peer))));
            }
        }
        if state.may_have_only_kv_copy(self.rank) {
            return Err(Temporary("a member still lacks KV pages".into()));
        }
        Ok(())
    }
}
