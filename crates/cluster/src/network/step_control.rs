//! Carries the messages of the rank's `EpochControl`, and the notice of a divergence, on
//! the control channels, ahead of all bulk frames.

use std::sync::Arc;

use caldera_collective::Communicator;
use caldera_engine::EpochControl;
use caldera_system::{NodeSet, get_monotonic_ns};
use tokio_util::task::AbortOnDropHandle;

use super::membership::Membership;
use super::wire::{ChannelMessage, encode_frame};
use crate::formation::ChannelId;
use crate::panic_guard::exit_on_panic;

impl Membership {
    /// Tells `members` to discard their cached KV. Unlike the notice on the cables, this one outlasts the epoch's end.
    pub fn send_divergence_notice(&self, members: NodeSet, diverged_ranks: NodeSet) {
        let state = self.lock_state();
        for channel in members.iter().filter_map(|node| state.channels.get(&ChannelId::for_control(node))) {
            channel.send_urgent(encode_frame(&ChannelMessage::Diverged(diverged_ranks)));
        }
    }

    /// Returns the diverged ranks, also of a notice that arrived before this call.
    pub async fn wait_for_divergence_notice(&self) -> NodeSet {
        self.divergence_notice.notified().await;
        self.lock_state().diverged_ranks
    }

    /// Returns the control of the epoch `epoch_id`, and the task that watches the steps or, on the first follower, the leader.
    pub fn start_step_control(
        self: &Arc<Self>,
        epoch_id: u64,
        communicator: &Communicator,
    ) -> (Arc<EpochControl>, Option<AbortOnDropHandle<()>>) {
        let membership = Arc::downgrade(self);
        let control = Arc::new(EpochControl::new(communicator, move |peer_rank, message| {
            let Some(membership) = membership.upgrade() else { return };
            let frame = encode_frame(&ChannelMessage::StepControl { epoch_id, message });
            membership
                .lock_state()
                .channels
                .get(&ChannelId::for_control(peer_rank))
                .inspect(|channel| channel.send_urgent(frame));
        }));
        if let Some(epoch) = self.lock_state().epoch.as_mut().filter(|epoch| epoch.id == epoch_id) {
            epoch.step_control = Some(Arc::clone(&control));
        }
        let watched_control = Arc::clone(&control);
        let watch_steps = async move {
            loop {
                tokio::time::sleep(watched_control.handle_tick(get_monotonic_ns())).await;
                watched_control.wait_while_idle().await;
            }
        };
        let (topology, links) = (communicator.get_topology(), communicator.get_monitor());
        let (leader, followers) = (topology.get_leader(), topology.get_members().without(topology.get_leader()));
        let watch_leader = Arc::clone(self).watch_leader(epoch_id, leader, followers.without(self.rank), Some(links));
        let task = match self.rank {
            rank if rank == leader => Some(tokio::spawn(exit_on_panic(watch_steps))),
            rank if followers.first() == Some(rank) => Some(tokio::spawn(exit_on_panic(watch_leader))),
            _ => None,
        };
        (control, task.map(AbortOnDropHandle::new))
    }
}
