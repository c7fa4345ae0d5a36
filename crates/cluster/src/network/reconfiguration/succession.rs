//! A `Membership` has one configuration. At a change, the process stops it and starts its successor.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use caldera_system::{NodeSet, get_monotonic_ns};
use tokio::net::TcpSocket;
use tokio::sync::{Notify, watch};
use tokio::time::sleep;

use super::client::ANSWER_TIMEOUT;
use super::configurator::{Configurator, compute_certificate_digest};
use crate::config::ClusterConfig;
use crate::configuration::{check_availability, list_kept_nodes, list_nodes_by_name};
use crate::formation::{EndCause, Waiver};
use crate::network::membership::Membership;
use crate::network::wire::NodeReport;
use crate::own_certificate::OwnCertificate;

const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The socket of this check never listens, so a copy of it would not block the address.
fn is_listening(address: SocketAddr) -> bool {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() };
    let result = socket.and_then(|socket| socket.set_reuseaddr(true).and_then(|()| socket.bind(address)));
    result.is_err_and(|error| error.kind() == ErrorKind::AddrInUse)
}

pub struct Reconfiguration {
    /// Of the certificates in effect.
    pub(super) certificate_digest: String,
    /// `OwnCertificate::read_expiry` when the configuration took effect.
    pub api_certificate_expiry_unix_s: Option<i64>,
    pub epoch_joined: Notify,
    is_superseded: AtomicBool,
    can_serve_without_new_nodes: AtomicBool,
    successor: watch::Sender<Option<Arc<Membership>>>,
}

impl Reconfiguration {
    pub fn new(config: &ClusterConfig, rank: usize) -> Self {
        Self {
            certificate_digest: compute_certificate_digest(config, rank),
            api_certificate_expiry_unix_s: OwnCertificate::new(config, rank).read_expiry(),
            epoch_joined: Notify::new(),
            is_superseded: AtomicBool::new(false),
            can_serve_without_new_nodes: AtomicBool::new(false),
            successor: watch::Sender::default(),
        }
    }

    pub(super) fn can_serve_without_new_nodes(&self) -> bool {
        self.can_serve_without_new_nodes.load(Ordering::Relaxed)
    }
}

impl Membership {
    pub(super) fn get_configurator(&self) -> Result<Arc<Configurator>> {
        self.local.get_configurator().context("this node cannot change its configuration")
    }

    pub fn get_config(&self) -> &ClusterConfig {
        &self.config
    }

    pub fn get_rank(&self) -> usize {
        self.rank
    }

    /// Returns the names in the configuration, by rank, and then those of fenced nodes.
    pub(in crate::network) fn list_known_names(&self) -> Vec<String> {
        let fenced_nodes =
            self.get_configurator().map(|configurator| configurator.saved.borrow().record.fenced_nodes.clone());
        let names = self.config.nodes.iter().map(|node| node.name.clone());
        names.chain(fenced_nodes.into_iter().flatten().map(|node| node.name)).collect()
    }

    /// Returns the membership of this process's latest configuration.
    pub fn get_current(self: &Arc<Self>) -> Arc<Self> {
        let get_successor = |membership: &Arc<Self>| membership.reconfiguration.successor.borrow().clone();
        std::iter::successors(get_successor(self), get_successor).last().unwrap_or_else(|| Arc::clone(self))
    }

    pub async fn wait_for_successor(self: &Arc<Self>) -> Arc<Self> {
        let _ = self.reconfiguration.successor.subscribe().wait_for(Option::is_some).await;
        self.get_current()
    }

    /// Returns whether `stop_for_successor` has been called.
    pub fn is_superseded(&self) -> bool {
        self.reconfiguration.is_superseded.load(Ordering::SeqCst)
    }

    /// Returns once this node is outside the epoch that commits a change. Its leader ends that after the last adoption.
    pub async fn wait_for_end_of_commit(&self) {
        let deadline = Instant::now() + 2 * ANSWER_TIMEOUT;
        while self.lock_state().formation.is_committing_change() && Instant::now() < deadline {
            sleep(RELEASE_POLL_INTERVAL).await;
        }
    }

    /// Like `shutdown`, but the epoch ends as planned.
    pub async fn stop_for_successor(&self) {
        self.reconfiguration.is_superseded.store(true, Ordering::SeqCst);
        self.stop_tasks(EndCause::Reconfigured).await;
    }

    /// A child process, such as a grammar's compiler, has a copy of each listener between its creation and its `exec`.
    pub(in crate::network) async fn wait_for_released_addresses(&self) {
        let deadline = Instant::now() + RELEASE_TIMEOUT;
        for address in self.config.list_listen_addresses(self.rank) {
            while is_listening(address) && Instant::now() < deadline {
                sleep(RELEASE_POLL_INTERVAL).await;
            }
        }
    }

    /// Copies what belongs to the process and not to its configuration. It must precede the first connection.
    pub(in crate::network) fn succeed_membership(self: &Arc<Self>, previous: &Self) {
        let (mut state, mut previous_state) = (self.lock_state(), previous.lock_state());
        let renumber_nodes = |nodes: NodeSet| list_kept_nodes(&previous.config, &self.config, nodes);
        let previous_report = previous.get_own_report(&mut previous_state).clone();
        let report = self.get_own_report(&mut state);
        *report = NodeReport {
            api_key_digest: previous_report.api_key_digest,
            saved_api_key_digest: previous_report.saved_api_key_digest,
            unreadable_key_file_nodes: renumber_nodes(previous_report.unreadable_key_file_nodes),
            upgrade_state: previous_report.upgrade_state,
            drain_command: previous_report.drain_command,
            drain_start_counter: previous_report.drain_start_counter,
            is_disk_nearly_full: previous_report.is_disk_nearly_full,
            ..std::mem::take(report)
        };
        state.formation.inherit_state(&previous_state.formation, renumber_nodes, get_monotonic_ns());
        // A failover lasts until its node, or the replacement of that, has joined.
        let waiver = previous_state.formation.get_own_announcement().waiver.and_then(|waiver| {
            let absent_nodes = list_nodes_by_name(&previous.config, &self.config, waiver.absent_nodes);
            (!absent_nodes.is_empty()).then_some(Waiver { absent_nodes, accepts_stale_stores: false, ..waiver })
        });
        waiver.inspect(|&waiver| {
            _ = self.apply_event(&mut state, |formation, now_ns| formation.handle_waiver(waiver, now_ns))
        });
        let waived_nodes = waiver.map_or(NodeSet::EMPTY, |waiver| waiver.absent_nodes);
        state.maintenance.inherit_state(&previous_state.maintenance);
        state.api_key_frames = std::mem::take(&mut previous_state.api_key_frames);
        state.has_api_keys[self.rank] = previous_state.has_api_keys[previous.rank];
        state.ended_epoch_count = previous_state.ended_epoch_count;
        state.failed_epoch_count = previous_state.failed_epoch_count;
        state.drain_epoch_counter = previous_state.drain_epoch_counter;
        state.is_drain_pending = previous_state.is_drain_pending;
        state.first_epoch_counter = previous_state.first_epoch_counter;
        let has_agreed = previous.received_api_keys.borrow().has_agreed;
        self.received_api_keys.send_modify(|keys| keys.has_agreed = has_agreed);
        let kept_nodes = renumber_nodes(NodeSet::from_count(previous.config.nodes.len()));
        let can_serve = kept_nodes.len() < self.config.nodes.len()
            && check_availability(&self.config, kept_nodes, kept_nodes, waived_nodes).is_ok();
        self.reconfiguration.can_serve_without_new_nodes.store(can_serve, Ordering::Relaxed);
        previous.reconfiguration.successor.send_replace(Some(Arc::clone(self)));
    }
}
