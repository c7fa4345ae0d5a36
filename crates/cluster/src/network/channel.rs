//! Dials, reads and writes the connections that outlive epochs: control channels and cable heartbeats.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use caldera_system::get_monotonic_ns;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::bulk_window::BulkWindow;
use super::cable_health::CableHealth;
use super::heartbeat_delta::HeartbeatBaseline;
use super::links::SpareLinks;
use super::membership::Membership;
use super::tls::{ConnectError, DialRoute};
use super::wire::{ChannelMessage, FRAGMENT_BYTE_COUNT, Purpose, encode_frame, read_message};
use crate::formation::{ChannelId, ChannelKind};

/// The retry interval is a twentieth of the outage, within these bounds: a restarted peer is found at once, and a long
/// outage costs no CPU.
const MIN_REDIAL_INTERVAL: Duration = Duration::from_millis(15);
const MAX_REDIAL_INTERVAL: Duration = Duration::from_millis(400);

/// The sending end of a channel. Dropping it closes the connection.
pub struct ChannelHandle {
    urgent_frames: mpsc::UnboundedSender<Vec<u8>>,
    bulk_frames: mpsc::UnboundedSender<Vec<u8>>,
    /// One for each unanswered `measure_echo`, in order.
    echo_senders: VecDeque<oneshot::Sender<()>>,
    /// These two are used only on a cable.
    pub health: CableHealth,
    pub spare_links: SpareLinks,
    pub closed: CancellationToken,
    _close_guard: DropGuard,
}

impl ChannelHandle {
    /// Queues a frame ahead of all bulk frames. A failed connection is reported by its task, not here.
    pub fn send_urgent(&self, frame: Vec<u8>) {
        let _ = self.urgent_frames.send(frame);
    }

    pub fn send_bulk(&self, frame: Vec<u8>) {
        let _ = self.bulk_frames.send(frame);
    }

    /// An echo passes the requests on a control channel, and lets heartbeats pass on a cable.
    fn send_echo(&self, id: ChannelId, message: &ChannelMessage) {
        match id.kind {
            ChannelKind::Control => self.send_urgent(encode_frame(message)),
            ChannelKind::Cable => self.send_bulk(encode_frame(message)),
        }
    }
}

impl Membership {
    /// Returns the time in which the peer sends `byte_count` bytes back, or `None` if the channel closes.
    pub(super) async fn measure_echo(&self, id: ChannelId, byte_count: usize) -> Option<Duration> {
        let ((sender, receiver), start) = (oneshot::channel(), Instant::now());
        {
            let mut state = self.lock_state();
            let channel = state.channels.get_mut(&id)?;
            channel.echo_senders.push_back(sender);
            for offset in (0..byte_count.max(1)).step_by(FRAGMENT_BYTE_COUNT) {
                let padding =
                    Bytes::from_static(&[0; FRAGMENT_BYTE_COUNT][..FRAGMENT_BYTE_COUNT.min(byte_count - offset)]);
                let is_last = offset + padding.len() == byte_count;
                channel.send_echo(id, &ChannelMessage::EchoRequest { padding, is_last });
            }
        }
        receiver.await.ok().map(|()| start.elapsed())
    }

    pub(super) fn get_route(&self, id: ChannelId) -> DialRoute<'_> {
        let peer = &self.config.nodes[id.peer_rank];
        match self.config.find_cable(self.rank, id.peer_rank).filter(|_| id.kind == ChannelKind::Cable) {
            Some((own_end, peer_end)) => DialRoute {
                peer,
                address: peer_end.dial.unwrap_or(peer_end.address),
                source_ip: Some(own_end.address.ip()),
            },
            None => DialRoute::for_control(peer),
        }
    }

    pub(super) fn describe_second_process(&self, peer_rank: usize) -> String {
        let (peer_name, name) = (&self.config.nodes[peer_rank].name, &self.credentials.name);
        format!("{name} is connected to another process named {peer_name}; stop one of the two")
    }
}

/// Keeps the channel `id` connected.
pub async fn run_dialer(membership: Arc<Membership>, id: ChannelId) {
    let mut outage_start = Instant::now();
    loop {
        let hello = membership.create_hello(Purpose::Channel(id.kind));
        match membership.credentials.connect(membership.get_route(id), &hello).await {
            Ok((stream, incarnation)) => {
                if run_channel(&membership, id, incarnation, stream).await {
                    outage_start = Instant::now();
                }
            }
            Err(ConnectError::Refused(reason)) => membership.record_refusal(id.peer_rank, reason),
            Err(error) => drop(membership.lock_state().dial_errors.insert(id, format!("{error:#}"))),
        }
        sleep((outage_start.elapsed() / 20).clamp(MIN_REDIAL_INTERVAL, MAX_REDIAL_INTERVAL)).await;
    }
}

/// Runs the channel until it closes. Returns false if the state machine refused it.
pub async fn run_channel(
    membership: &Membership,
    id: ChannelId,
    peer_incarnation: u64,
    stream: impl AsyncRead + AsyncWrite,
) -> bool {
    let (urgent_frames, urgent_receiver) = mpsc::unbounded_channel();
    let (bulk_frames, bulk_receiver) = mpsc::unbounded_channel();
    let closed = CancellationToken::new();
    let handle = ChannelHandle {
        urgent_frames,
        bulk_frames,
        echo_senders: VecDeque::new(),
        health: CableHealth::default(),
        spare_links: SpareLinks::default(),
        closed: closed.clone(),
        _close_guard: closed.clone().drop_guard(),
    };
    if !register_channel(membership, id, peer_incarnation, handle) {
        membership.record_refusal(id.peer_rank, membership.describe_second_process(id.peer_rank));
        return false;
    }
    let (reader, writer) = tokio::io::split(stream);
    let (acknowledgement_sender, acknowledgements) = watch::channel(0);
    let result = tokio::select! {
        () = closed.cancelled() => Ok(()),
        result = read_frames(membership, id, reader, &acknowledgement_sender, &closed) => result,
        result = write_frames(writer, urgent_receiver, bulk_receiver, acknowledgements) => result,
    };
    let mut state = membership.lock_state();
    // `closed` changes only under the lock. If it is set, `id` may already name a newer connection.
    if !closed.is_cancelled() {
        tracing::debug!(?id, ?result, "a channel closed");
        membership.apply_event(&mut state, |formation, now_ns| formation.handle_closed(id, now_ns));
    }
    true
}

fn register_channel(membership: &Membership, id: ChannelId, peer_incarnation: u64, handle: ChannelHandle) -> bool {
    let mut state = membership.lock_state();
    if !state.formation.is_acceptable(id, peer_incarnation) {
        return false;
    }
    for frame in state.api_key_frames.iter().filter(|_| id.kind == ChannelKind::Control) {
        handle.send_bulk(frame.clone());
    }
    state.channels.insert(id, handle);
    state.heartbeat_baselines.remove(&id);
    state.dial_errors.remove(&id);
    state.refusals[id.peer_rank] = None;
    membership.apply_event(&mut state, |formation, now_ns| formation.handle_connected(id, peer_incarnation, now_ns))
}

async fn write_frames(
    mut writer: impl AsyncWrite + Unpin,
    mut urgent_frames: mpsc::UnboundedReceiver<Vec<u8>>,
    mut bulk_frames: mpsc::UnboundedReceiver<Vec<u8>>,
    mut acknowledgements: watch::Receiver<u64>,
) -> Result<()> {
    let mut window = BulkWindow::default();
    loop {
        let has_capacity = window.check_capacity(*acknowledgements.borrow_and_update(), get_monotonic_ns());
        let frame = tokio::select! {
            biased;
            Some(frame) = urgent_frames.recv() => frame,
            Some(mut frame) = bulk_frames.recv(), if has_capacity => {
                if let Some(byte_count) = window.record_frame(frame.len()) {
                    frame.extend(encode_frame(&ChannelMessage::AcknowledgementRequest(byte_count)));
                }
                frame
            }
            Ok(()) = acknowledgements.changed() => continue,
            else => return Ok(()),
        };
        writer.write_all(&frame).await?;
        writer.flush().await?;
    }
}

async fn read_frames(
    membership: &Membership,
    id: ChannelId,
    mut reader: impl AsyncRead + Unpin,
    acknowledgements: &watch::Sender<u64>,
    closed: &CancellationToken,
) -> Result<()> {
    let (mut partial_message, mut partial_api_keys) = (Vec::new(), Vec::new());
    let mut baseline = HeartbeatBaseline::default();
    loop {
        let message = read_message(&mut reader).await?;
        let mut state = membership.lock_state();
        if closed.is_cancelled() {
            return Ok(());
        }
        match message {
            ChannelMessage::Heartbeat { mut heartbeat, report, is_tick, has_api_keys } => {
                state.has_api_keys[id.peer_rank] = has_api_keys;
                if let Some(mut report) = report {
                    baseline.restore_known_parts(&mut heartbeat, &mut report);
                    // The request store may have opened since the `Hello`.
                    if let Err(reason) = membership.check_upgrade_state(&mut state, &report.upgrade_state) {
                        drop(state);
                        membership.record_refusal(id.peer_rank, reason);
                        return Ok(());
                    }
                    state.reports[id.peer_rank] = Some(*report);
                    membership.merge_unreadable_key_file_nodes(&mut state);
                }
                membership
                    .apply_event(&mut state, |formation, now_ns| formation.handle_heartbeat(id, *heartbeat, now_ns));
                membership.take_over_drain(&mut state);
                if is_tick && id == ChannelId::for_control(state.find_tick_source(membership.rank)) {
                    membership.leader_tick.notify_one();
                }
            }
            ChannelMessage::Fragment { epoch_id, bytes, is_last } => {
                partial_message.extend_from_slice(&bytes);
                if is_last {
                    state.leader_history.last_message_ns = get_monotonic_ns();
                    state.deliver_message(epoch_id, id.peer_rank, std::mem::take(&mut partial_message));
                }
            }
            ChannelMessage::AcknowledgementRequest(byte_count) => {
                state.channels[&id].send_urgent(encode_frame(&ChannelMessage::Acknowledgement(byte_count)));
            }
            ChannelMessage::Acknowledgement(byte_count) => _ = acknowledgements.send_replace(byte_count),
            ChannelMessage::EchoRequest { padding, is_last } => {
                state.channels[&id].send_echo(id, &ChannelMessage::EchoReply { padding, is_last });
            }
            ChannelMessage::EchoReply { is_last, .. } => {
                let channel = state.channels.get_mut(&id).filter(|_| is_last);
                // The measurement may have been cancelled.
                let _ = channel.and_then(|channel| channel.echo_senders.pop_front()).map(|sender| sender.send(()));
            }
            ChannelMessage::Diverged(ranks) => {
                state.diverged_ranks = ranks;
                membership.divergence_notice.notify_one();
            }
            ChannelMessage::StepControl { epoch_id, message } => {
                let epoch = state.epoch.as_ref().filter(|epoch| epoch.id == epoch_id);
                let control = epoch.and_then(|epoch| epoch.step_control.clone());
                // An answer takes the lock.
                drop(state);
                control.inspect(|control| control.handle_message(id.peer_rank, message));
            }
            ChannelMessage::ApiKeys { bytes, is_last } => {
                partial_api_keys.extend_from_slice(&bytes);
                if is_last {
                    let api_keys = std::mem::take(&mut partial_api_keys);
                    membership.received_api_keys.send_modify(|keys| drop(keys.lists.insert(id.peer_rank, api_keys)));
                }
            }
        }
    }
}
