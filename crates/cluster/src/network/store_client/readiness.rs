//! What a process decides once for its two memberships: its group's and the store's.

use std::convert::Infallible;
use std::sync::atomic::Ordering;

use caldera_requests::RequestService;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{POLL_INTERVAL, StoreClient};
use crate::network::relay::EXCLUSION_CHECK_INTERVAL;

impl StoreClient {
    /// Returns whether this node has rejoined all that it belongs to, so that another one may restart. A node that has
    /// done so still counts while its group is down or has no session, since it relays calls to the other groups.
    pub fn has_rejoined(&self) -> bool {
        let has_joined_store = match &self.store_membership {
            Some(membership) => membership.is_serving(),
            None => !self.may_miss_api_keys(),
        };
        let has_served = self.group.lock_state().formation.get_own_announcement().served_epoch_counter > 0;
        let is_awaiting_session = !self.record_first_session() && self.group.is_serving();
        has_joined_store && has_served && !self.group.is_excluded() && !is_awaiting_session
    }

    /// Updates and returns `has_had_session`.
    fn record_first_session(&self) -> bool {
        let has_session = self.has_had_session.load(Ordering::Relaxed)
            || self.get_members().groups.iter().any(|group| group.node_names.contains(&self.group.credentials.name));
        self.has_had_session.fetch_or(has_session, Ordering::Relaxed) || has_session
    }

    /// Returns whether any group can continue this node's streams.
    pub fn can_continue_streams(&self) -> bool {
        self.is_connected() && !self.get_members().groups.is_empty()
    }

    pub fn has_faulty_memory(&self) -> bool {
        let state = &mut self.group.lock_state();
        self.group.get_own_report(state).statistics.as_ref().is_some_and(|statistics| statistics.memory.fault.is_some())
    }

    /// Runs what this node does for the cluster besides its epochs and its relay.
    pub async fn monitor_node(&self, requests: &RequestService) -> Infallible {
        match self.store_membership.as_ref().filter(|_| self.replaces_paused_leader()) {
            Some(membership) => tokio::select! {
                never = self.monitor_connection(requests) => never,
                never = membership.watch_store_leaders() => never,
            },
            None => self.monitor_connection(requests).await,
        }
    }

    /// Tells the group whether this node reaches the store, ends its streams while only other nodes do, and takes faulty
    /// memory out of the store.
    async fn monitor_connection(&self, requests: &RequestService) -> Infallible {
        let mut was_cut_off = false;
        loop {
            let (is_connected, next_check_at) = (self.is_connected(), Instant::now() + EXCLUSION_CHECK_INTERVAL);
            self.record_first_session();
            let has_connected_peer = {
                let state = &mut self.group.lock_state();
                self.group.get_own_report(state).is_connected_to_store = Some(is_connected);
                state.reports.iter().flatten().any(|report| report.is_connected_to_store == Some(true))
            };
            // `Membership::relay_while_excluded` counts the time of a node that still hears the store's members.
            let is_counted = self.store_membership.as_ref().is_some_and(|membership| membership.is_excluded());
            let has_waiting_stream = !is_connected && !is_counted && requests.get_stream_count() > 0;
            let is_cut_off = has_waiting_stream
                && (has_connected_peer || timeout_at(next_check_at, self.is_other_group_connected()).await == Ok(true));
            if std::mem::replace(&mut was_cut_off, is_cut_off) && is_cut_off {
                requests.record_exclusion(EXCLUSION_CHECK_INTERVAL);
            }
            if let Some(membership) = self.store_membership.as_ref().filter(|_| self.has_faulty_memory()) {
                membership.set_node_draining(true);
            }
            let new_connection = async {
                while !self.is_connected() {
                    sleep(POLL_INTERVAL).await;
                }
            };
            // A stale report would make `caldera doctor` fail a node that has just become healthy.
            tokio::select! {
                () = sleep_until(next_check_at) => {}
                () = new_connection, if !is_connected => {}
            }
        }
    }
}
