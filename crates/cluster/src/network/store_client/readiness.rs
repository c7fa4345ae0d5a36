//! What a process decides once for its two memberships: its group's and the store's.

use std::convert::Infallible;

use caldera_requests::RequestService;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::StoreClient;
use crate::network::relay::EXCLUSION_CHECK_INTERVAL;

impl StoreClient {
    /// Returns whether this node has rejoined all that it belongs to, so that another one may restart. A node that has
    /// done so still counts while its group is down, since it relays calls to the other groups.
    pub fn has_rejoined(&self) -> bool {
        let has_joined_store = match &self.store_membership {
            Some(membership) => membership.is_serving(),
            None => !self.may_miss_api_keys(),
        };
        let has_served = self.group.lock_state().formation.get_own_announcement().served_epoch_counter > 0;
        let is_in_session =
            || self.get_members().groups.iter().any(|group| group.node_names.contains(&self.group.credentials.name));
        has_joined_store && has_served && !self.group.is_excluded() && (!self.group.is_serving() || is_in_session())
    }

    /// Returns whether any group can continue this node's streams.
    pub fn can_continue_streams(&self) -> bool {
        self.is_connected() && !self.get_members().groups.is_empty()
    }

    pub fn has_faulty_memory(&self) -> bool {
        let state = &mut self.group.lock_state();
        self.group.get_own_report(state).statistics.as_ref().is_some_and(|statistics| statistics.memory.fault.is_some())
    }

    /// Tells the group whether this node reaches the store, ends its streams while only other nodes do, and takes faulty
    /// memory out of the store.
    pub async fn monitor_node(&self, requests: &RequestService) -> Infallible {
        let mut was_cut_off = false;
        loop {
            let (is_connected, next_check_at) = (self.is_connected(), Instant::now() + EXCLUSION_CHECK_INTERVAL);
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
            sleep_until(next_check_at).await;
        }
    }
}
