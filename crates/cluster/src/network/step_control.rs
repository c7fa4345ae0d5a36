//! Carries the messages of the rank's `EpochControl` on the control channels, ahead of all bulk frames.

use std::sync::Arc;

use caldera_collective::Communicator;
use caldera_engine::EpochControl;
use caldera_system::get_monotonic_ns;
use tokio_util::task::AbortOnDropHandle;

use super::membership::Membership;
use super::wire::{ChannelMessage, encode_frame};
use crate::formation::ChannelId;
use crate::panic_guard::exit_on_panic;

impl Membership {
    /// Returns the control of the epoch `epoch_id`, and on its leader the task that watches the steps.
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
            }
        };
        let is_leader = communicator.get_topology().get_leader() == self.rank;
        (control, is_leader.then(|| AbortOnDropHandle::new(tokio::spawn(exit_on_panic(watch_steps)))))
    }
}
