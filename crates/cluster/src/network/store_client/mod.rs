//! What a node of one of several groups needs from the store: a relay, API keys and, as its group's leader, requests.

mod erasures;
mod keys;
mod readiness;
mod status;

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use caldera_requests::{
    ClusterMembers, GroupDescription, GroupOffer, LeaderScheduler, RelayEnd, RelayLink, RequestService,
};
use caldera_system::NodeSet;
use futures_util::future::{join_all, select_all};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use tokio::time::error::Elapsed;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

pub(super) use self::erasures::answer_erasure_query;
use self::keys::KeyRounds;
pub(super) use self::keys::answer_key_queries;
pub use self::status::add_other_groups;
use super::handlers::RequestPurpose;
use super::membership::Membership;
use super::relay::run_session;
use super::tls::{ClientStream, ConnectError, DialRoute};
use super::wire::Purpose;
use crate::config::ClusterConfig;
use crate::formation::ChannelId;
use crate::store_nodes::StoreNodes;

const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
/// Between the attempts of `wait_for_epoch_end`, for which no call waits.
const WITNESS_INTERVAL: Duration = Duration::from_millis(500);
/// A refused node retries several times within this time.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(2);
const RELAY_HOLD_DURATION: Duration = Duration::from_secs(1);
/// How long the first session waits for `StoreNodes::start_saving`, so that a stalled disk does not prevent it.
const SAVE_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The reasons for which the store refuses new requests.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StoreAdmission {
    pub is_draining: bool,
    pub full_node: Option<String>,
}

impl StoreAdmission {
    fn from_membership(membership: &Membership) -> Self {
        Self { is_draining: membership.is_draining(), full_node: membership.find_full_node() }
    }
}

pub struct StoreClient {
    cluster: Arc<ClusterConfig>,
    store_config: ClusterConfig,
    group: Arc<Membership>,
    /// `None` if this node holds no store.
    pub store_membership: Option<Arc<Membership>>,
    pub requests: OnceLock<RequestService>,
    key_rounds: KeyRounds,
    /// When the relay of a node without a store last ended, other than by a timeout.
    relay_closed_at: Mutex<Option<Instant>>,
    /// Why a store node last refused this node, and when.
    refusal: Mutex<Option<(String, Instant)>>,
    /// This process has been a member of a group with a session.
    has_had_session: AtomicBool,
}

impl StoreClient {
    pub fn new(cluster: Arc<ClusterConfig>, group: Arc<Membership>, store_membership: Option<Arc<Membership>>) -> Self {
        let (store_config, (requests, key_rounds, relay_closed_at, refusal, has_had_session)) =
            (cluster.select_store(), Default::default());
        Self {
            cluster,
            store_config,
            group,
            store_membership,
            requests,
            key_rounds,
            relay_closed_at,
            refusal,
            has_had_session,
        }
    }

    /// Returns whether this node's calls reach the store's leader.
    pub fn is_connected(&self) -> bool {
        self.requests.get().is_some_and(|requests| requests.is_serving() || requests.is_relaying())
    }

    /// Returns whether calls wait for the store's next epoch. A node without a store does not learn why its relay was
    /// closed, so it takes each close for a planned one.
    pub fn has_recent_planned_end(&self) -> bool {
        match &self.store_membership {
            Some(membership) => membership.has_recent_planned_end(),
            None => {
                let closed_at = *self.relay_closed_at.lock().unwrap_or_else(PoisonError::into_inner);
                closed_at.is_some_and(|time| time.elapsed() < RELAY_HOLD_DURATION)
            }
        }
    }

    pub fn get_admission(&self) -> StoreAdmission {
        let get_latest_answer = || self.key_rounds.admission.borrow().clone();
        self.store_membership.as_deref().map_or_else(get_latest_answer, StoreAdmission::from_membership)
    }

    pub fn get_members(&self) -> ClusterMembers {
        self.requests.get().map(RequestService::get_cluster_members).unwrap_or_default()
    }

    async fn connect_to_store(&self, index: usize, purpose: Purpose) -> Result<ClientStream> {
        let route = DialRoute::for_control(&self.store_config.nodes[index]);
        let result = self.group.credentials.connect(route, &self.group.create_hello(purpose)).await;
        if let Err(ConnectError::Refused(reason)) = &result {
            let reason = format!("the store refuses {}: {reason}", self.group.credentials.name);
            if self.get_recent_refusal().is_none() {
                tracing::error!("{reason}");
            }
            *self.refusal.lock().unwrap_or_else(PoisonError::into_inner) = Some((reason, Instant::now()));
        }
        Ok(result?.0)
    }

    fn get_recent_refusal(&self) -> Option<String> {
        let refusal = self.refusal.lock().unwrap_or_else(PoisonError::into_inner).clone();
        refusal.filter(|(_, time)| time.elapsed() < REFUSAL_LIFETIME).map(|(reason, _)| reason)
    }

    /// Returns the first connection that succeeds, so that a store node that is cut off costs no timeout.
    async fn connect_to_any_store(&self, purpose: Purpose) -> Result<ClientStream> {
        let attempts = (0..self.store_config.nodes.len()).map(|index| Box::pin(self.connect_to_store(index, purpose)));
        Ok(futures_util::future::select_ok(attempts).await?.0)
    }

    /// Dials each store node but `skipped_index` until one accepts, and returns its index. Each has its own retries, since
    /// a paused one neither accepts nor refuses.
    async fn wait_for_store_connection(
        &self,
        purpose: Purpose,
        skipped_index: Option<usize>,
        retry_interval: Duration,
    ) -> (usize, ClientStream) {
        let dial_store = async |index| loop {
            match self.connect_to_store(index, purpose).await {
                Ok(stream) => return (index, stream),
                Err(error) => tracing::debug!("cannot connect to the store: {error:#}"),
            }
            sleep(retry_interval).await;
        };
        let indexes = (0..self.store_config.nodes.len()).filter(|&index| Some(index) != skipped_index);
        select_all(indexes.map(|index| Box::pin(dial_store(index)))).await.0
    }

    /// Like a group, the store does without a paused leader only with `max_missing_nodes`.
    fn replaces_paused_leader(&self) -> bool {
        self.group.config.get_max_missing_count() > 0 && self.store_config.nodes.len() > 1
    }

    /// Returns when a member other than `relay_index` has left its epoch. A paused leader cannot close its own sessions.
    async fn wait_for_epoch_end(&self, relay_index: usize) {
        loop {
            let connection = self.wait_for_store_connection(
                Purpose::Requests(RequestPurpose::StoreRelay),
                Some(relay_index),
                WITNESS_INTERVAL,
            );
            let has_started = AtomicBool::new(false);
            let discard_messages = async |mut link: RelayLink| {
                while link.receiver.recv().await.is_some() {
                    has_started.store(true, Ordering::Relaxed);
                }
                RelayEnd::Closed
            };
            let Err(error) = run_session(connection.await.1, discard_messages).await;
            if has_started.load(Ordering::Relaxed) && !error.is::<Elapsed>() {
                return;
            }
            sleep(WITNESS_INTERVAL).await;
        }
    }

    /// Carries the calls of a node without a store through a member of the store's epoch. It does so only while the node
    /// learns of revocations, which must end its open calls.
    pub async fn relay_calls(&self, requests: &RequestService) -> Infallible {
        let mut save_task = None;
        loop {
            self.wait_for_key_answer().await;
            let (index, stream) = tokio::select! {
                biased;
                _ = self.wait_for_key_expiry() => continue,
                connection = self.wait_for_store_connection(Purpose::Requests(RequestPurpose::StoreRelay), None, RECONNECT_INTERVAL) => connection,
            };
            tracing::info!("this node relays its calls through {}", self.store_config.nodes[index].name);
            // If a later cluster file gives this node a store, that store must not pass for a first one.
            if save_task.is_none() {
                let directory = self.group.config.get_data_directory(self.group.rank);
                save_task =
                    Some(StoreNodes::from_config(&self.store_config).start_saving(directory, SAVE_TIMEOUT).await);
            }
            let error = tokio::select! {
                biased;
                elapsed = self.wait_for_key_expiry() => elapsed.into(),
                Err(error) = run_session(stream, |link| requests.relay_calls(link)) => error,
                () = self.wait_for_epoch_end(index), if self.replaces_paused_leader() => RelayEnd::EpochChanged.into(),
            };
            let closed_at = (!error.is::<Elapsed>()).then(Instant::now);
            if closed_at.is_none() {
                tracing::warn!("the relay through {} timed out", self.store_config.nodes[index].name);
            }
            *self.relay_closed_at.lock().unwrap_or_else(PoisonError::into_inner) = closed_at;
            tracing::debug!("a relay session ended: {error:#}");
            sleep(RECONNECT_INTERVAL).await;
        }
    }

    /// Offers the scheduler of this group's epoch to whichever node leads the store. It returns when that epoch has `ended`.
    pub async fn offer_scheduler(
        &self,
        requests: &RequestService,
        scheduler: LeaderScheduler,
        members: NodeSet,
        ended: &CancellationToken,
    ) {
        let nodes = &self.group.config.nodes;
        let description = GroupDescription {
            name: nodes[0].get_group_name().to_owned(),
            node_names: members.iter().map(|node| nodes[node].name.clone()).collect(),
            is_draining: self.group.is_group_drained(),
            group_count: self.cluster.list_group_names().len(),
        };
        let ((link_sender, links), (drain_sender, drain_states)) =
            (mpsc::unbounded_channel(), watch::channel(description.is_draining));
        let pass_link = |link: RelayLink| {
            // `run_session` ends when the link is dropped.
            let _ = link_sender.send(link);
            std::future::pending::<RelayEnd>()
        };
        let maintain_link = |index: usize| async move {
            loop {
                if let Ok(stream) = self.connect_to_store(index, Purpose::Requests(RequestPurpose::GroupSession)).await
                {
                    let Err(error) = run_session(stream, pass_link).await;
                    tracing::debug!(
                        store = self.store_config.nodes[index].name,
                        "a link to the store ended: {error:#}"
                    );
                }
                sleep(RECONNECT_INTERVAL).await;
            }
        };
        let follow_drain = async {
            loop {
                sleep(POLL_INTERVAL).await;
                let is_draining = self.group.is_group_drained();
                drain_sender.send_if_modified(|state| std::mem::replace(state, is_draining) != is_draining);
            }
        };
        let confirm_members = || async move {
            let peers = members.without(self.group.rank).iter();
            let echoes = join_all(peers.map(|peer| self.group.measure_echo(ChannelId::for_control(peer), 0))).await;
            if echoes.contains(&None) {
                // The closed channel ends the epoch, and with it the session.
                std::future::pending::<()>().await;
            }
        };
        let list_erased_ids = |ids: Vec<_>| async move { self.list_erased_ids(&ids).await.ok() };
        let epoch_end = async {
            ended.cancelled().await;
            self.group.is_last_end_planned()
        };
        let offer = GroupOffer { scheduler, description, drain_states };
        let computation = requests.compute_for_store(offer, links, confirm_members, list_erased_ids, epoch_end);
        tokio::select! {
            () = computation => {}
            _ = join_all((0..self.store_config.nodes.len()).map(maintain_link)) => {}
            never = follow_drain => never,
        }
    }
}
