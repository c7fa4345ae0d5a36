//! Carries the calls and streams of a node outside the epoch through a member.
//!
//! A relay session lasts for at most one epoch of the member. To the clients of the outside node it is an epoch: their
//! streams reattach at its start, and their calls in flight fail at its end. The leader sees them as calls of the member.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_util::sync::CancellationToken;

use super::RequestService;
use super::router::Route;
use crate::message::Message;
use crate::record::encode_value;

/// One end of a reliable, ordered connection between two nodes with equal fingerprints. No message is empty.
pub struct RelayLink {
    pub sender: UnboundedSender<Vec<u8>>,
    pub receiver: UnboundedReceiver<Vec<u8>>,
}

impl RelayLink {
    pub fn create_pair() -> (Self, Self) {
        let ((sender, peer_receiver), (peer_sender, receiver)) = (unbounded_channel(), unbounded_channel());
        (Self { sender, receiver }, Self { sender: peer_sender, receiver: peer_receiver })
    }
}

/// The member's first message. It is followed by `Message`s in both directions.
#[derive(Serialize, Deserialize)]
struct SessionStart {
    may_lack_writes: bool,
    epoch_counter: u64,
}

/// Why a relay or group session has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RelayEnd {
    #[error("the peer closed the session")]
    Closed,
    #[error("this node has joined or left an epoch")]
    EpochChanged,
    #[error("the peer sent a malformed or unexpected relay message")]
    Protocol,
}

impl RequestService {
    /// Runs the member's end of a session.
    pub async fn serve_relay(&self, RelayLink { sender, mut receiver }: RelayLink) -> RelayEnd {
        let Some(mut session) = self.shared.router.open_session() else { return RelayEnd::EpochChanged };
        let start =
            SessionStart { may_lack_writes: session.may_lack_writes, epoch_counter: self.get_last_epoch_counter() };
        // `receiver` reports a closed link.
        let _ = sender.send(encode_value(&start));
        loop {
            tokio::select! {
                message = session.client_messages.recv() => match message {
                    Some(message) => drop(sender.send(encode_value(&message))),
                    None => return RelayEnd::EpochChanged,
                },
                bytes = receiver.recv() => match bytes.map(|bytes| postcard::from_bytes_exact(&bytes)) {
                    Some(Ok(Message::Call(call))) => session.forward_call(call),
                    Some(_) => return RelayEnd::Protocol,
                    None => return RelayEnd::Closed,
                },
            }
        }
    }

    /// Runs the other end. Meanwhile, this node's streams continue and its calls reach the leader.
    pub async fn relay_calls(&self, RelayLink { sender, mut receiver }: RelayLink) -> RelayEnd {
        let Some(bytes) = receiver.recv().await else { return RelayEnd::Closed };
        let Ok(SessionStart { may_lack_writes, epoch_counter }) = postcard::from_bytes_exact(&bytes) else {
            return RelayEnd::Protocol;
        };
        let router = &self.shared.router;
        // The member checks its lease for each call.
        let route = Route {
            is_relayed: true,
            may_lack_writes,
            lease: Arc::new(|| true),
            ended: CancellationToken::new(),
            merged: None,
        };
        let Some(mut route) = router.open_route(route) else { return RelayEnd::EpochChanged };
        router.record_relayed_epoch(epoch_counter);
        router.deliver_message(route.id, Message::Serve);
        loop {
            tokio::select! {
                message = route.receive_message() => match message {
                    Some(message) => drop(sender.send(encode_value(&message))),
                    None => return RelayEnd::EpochChanged,
                },
                bytes = receiver.recv() => match bytes.map(|bytes| postcard::from_bytes_exact::<Message>(&bytes)) {
                    Some(Ok(message)) if message.is_for_clients() => router.deliver_message(route.id, message),
                    Some(_) => return RelayEnd::Protocol,
                    None => return RelayEnd::Closed,
                },
            }
        }
    }
}
