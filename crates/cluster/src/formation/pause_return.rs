//! A node that lost its epoch only because it was paused keeps accepting calls. They wait for the next epoch, or are
//! relayed through a member while `Readmission` delays the node's return.

use caldera_requests::MAX_HOLD_DURATION;

use super::{ChannelId, EndCause, Formation, MIN_BLAMED_PAUSE_NS};

impl Formation {
    /// Returns whether, within `MAX_HOLD_DURATION`, this node has woken from a long pause or been able to relay calls.
    pub(super) fn is_returning_from_pause(&self, now_ns: u64) -> bool {
        let pause = self.find_new_pause(now_ns).unwrap_or(self.pause.clone());
        let wake_ns = (pause.end - pause.start >= MIN_BLAMED_PAUSE_NS).then_some(pause.end);
        let age_ns = wake_ns.max(self.relay_contact_ns).map(|time_ns| now_ns.saturating_sub(time_ns));
        age_ns.is_some_and(|age_ns| u128::from(age_ns) < MAX_HOLD_DURATION.as_nanos())
    }

    /// Uses the oldest heartbeat among the members, so that a cut connection still gives a refusal within 2 s.
    pub(super) fn update_relay_contact(&mut self) {
        let was_paused = self.own.last_end.as_ref().is_some_and(|end| match end.cause {
            EndCause::LeaderSilent { leader } => leader == self.node,
            EndCause::Paused { .. } => end.rank == self.node,
            _ => false,
        });
        let members = self.find_epoch_without_self().map(|epoch| epoch.members);
        if let Some(members) = members.filter(|members| was_paused && members.is_subset(self.own.connected_peers)) {
            let channels = members.iter().filter_map(|member| self.get_channel(ChannelId::for_control(member)));
            self.relay_contact_ns = channels.map(|channel| channel.received_ns).min();
        }
    }
}
