//! The link to one replayed peer.

use std::collections::VecDeque;
use std::fmt;
use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use arrayvec::ArrayVec;
use crossbeam_utils::CachePadded;

use super::script::{LinkScript, ScriptedFrame, Trigger};
use crate::communicator::CommunicatorOptions;
use crate::transport::emulation::EmulatedWire;
use crate::transport::frame::{
    ALL_CHANNEL_COUNT, FrameId, FrameWriter, HEADER_BYTE_COUNT, TAG_BYTE_COUNT, parse_header,
};
use crate::transport::{Interest, Link, LinkStream, PollSet};

/// The frames that the rank has sent in this step on all links, by channel.
#[derive(Default)]
pub(super) struct SentFrameCounts(CachePadded<[AtomicUsize; ALL_CHANNEL_COUNT]>);

impl SentFrameCounts {
    pub(super) fn reset_counts(&self) {
        self.0.iter().for_each(|count| count.store(0, Ordering::Relaxed));
    }
}

/// Finds the headers in the rank's byte stream, however it is divided into writes.
#[derive(Default)]
struct HeaderScanner {
    header: ArrayVec<u8, HEADER_BYTE_COUNT>,
    remaining_body_byte_count: usize,
}

impl HeaderScanner {
    /// Consumes `bytes` up to the end of the next header.
    fn find_frame(&mut self, bytes: &mut &[u8]) -> Option<FrameId> {
        self.remaining_body_byte_count -= bytes.split_off(..self.remaining_body_byte_count.min(bytes.len()))?.len();
        self.header.extend(bytes.split_off(..self.header.remaining_capacity().min(bytes.len()))?.iter().copied());
        let (id, payload_byte_count) = self.header.is_full().then(|| parse_header(&self.header.take()))?;
        self.remaining_body_byte_count = payload_byte_count + TAG_BYTE_COUNT;
        Some(id)
    }
}

struct EncryptedFrame {
    /// It holds only this frame.
    writer: FrameWriter,
    nonce: u64,
}

#[derive(Default)]
struct ChannelState {
    /// One for each frame of the script.
    frames: Vec<EncryptedFrame>,
    released_count: usize,
    /// The rank's frames on this link.
    sent_count: usize,
}

#[derive(Default)]
struct PeerState {
    script: Arc<LinkScript>,
    step_id: u64,
    channels: [ChannelState; ALL_CHANNEL_COUNT],
    /// The channel and the index of each released frame that the socket has not yet accepted.
    unwritten_frames: VecDeque<(usize, usize)>,
    /// Those of the step's first frame and of the next one.
    first_nonce: u64,
    next_nonce: u64,
    /// The released bytes that the rank has not read.
    unread_byte_count: usize,
    /// Since then, the rank has polled the link without any progress on it.
    stall_start: Option<Instant>,
    scanner: HeaderScanner,
    wire: Option<EmulatedWire>,
}

pub(super) struct ReplayLink {
    stream: TcpStream,
    peer_link: Link,
    epoch: u64,
    latency_us: f64,
    timeout: Duration,
    sent_frame_counts: Arc<SentFrameCounts>,
    state: CachePadded<Mutex<PeerState>>,
}

impl fmt::Debug for ReplayLink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ReplayLink").field("stream", &self.stream).finish_non_exhaustive()
    }
}

impl ReplayLink {
    /// `stream` and `peer_link` are the two ends of one connection.
    pub(super) fn new(
        stream: TcpStream,
        peer_link: Link,
        &CommunicatorOptions { epoch, emulation, .. }: &CommunicatorOptions,
        sent_frame_counts: Arc<SentFrameCounts>,
        timeout: Duration,
    ) -> Self {
        let state = Mutex::new(PeerState { wire: EmulatedWire::new(emulation), ..PeerState::default() }).into();
        Self { stream, peer_link, epoch, latency_us: emulation.latency_us, timeout, sent_frame_counts, state }
    }

    fn lock_state(&self) -> MutexGuard<'_, PeerState> {
        self.state.lock().expect("a panic in a compute thread aborts")
    }

    fn encrypt_frame(
        &self,
        ScriptedFrame { id, payload, .. }: &ScriptedFrame,
        step_id: u64,
        nonce: u64,
    ) -> EncryptedFrame {
        let key = self.peer_link.keys.as_ref().map(|keys| &keys.send);
        let mut writer = FrameWriter::new(key, self.epoch).with_frame_count(nonce);
        writer.push_frame(FrameId { step_id, ..*id }, payload.len(), |buffer| {
            buffer[..payload.len()].copy_from_slice(payload);
            payload.len()
        });
        EncryptedFrame { writer, nonce }
    }

    /// A nonce depends on the order between channels, so this assumes that of the last replay. A frame with another
    /// position is encrypted again at its release, and its first ciphertext is never written.
    pub(super) fn begin_step(&self, step_id: u64, script: &Arc<LinkScript>) {
        let state = &mut *self.lock_state();
        (state.script, state.step_id, state.first_nonce) = (Arc::clone(script), step_id, state.next_nonce);
        state.stall_start = None;
        let encrypt_frame = |frame: &ScriptedFrame| {
            self.encrypt_frame(frame, step_id, state.first_nonce + frame.last_position.load(Ordering::Relaxed))
        };
        state.channels = script.each_ref().map(|frames| ChannelState {
            frames: frames.iter().map(encrypt_frame).collect(),
            ..ChannelState::default()
        });
    }

    /// Sends the frames whose trigger holds. `is_waiting` tells that the rank polls the link and has read all its bytes.
    fn release_frames(&self, state: &mut PeerState, is_waiting: bool) -> io::Result<()> {
        for (channel_index, (channel, script)) in state.channels.iter_mut().zip(&*state.script).enumerate() {
            let is_triggered = |frame: &&ScriptedFrame| match frame.trigger {
                Trigger::LinkFrameCount(count) => channel.sent_count >= count,
                Trigger::RankFrameCount(count) => {
                    is_waiting && self.sent_frame_counts.0[channel_index].load(Ordering::Relaxed) >= count
                }
            };
            let get_round = |frame: &ScriptedFrame| (frame.id.sequence, frame.id.get_round_index());
            let frames = &script[channel.released_count..];
            // One wait shows only that the rank has reached the link's next round.
            let is_reached = |frame: &&ScriptedFrame| !is_waiting || get_round(frame) == get_round(&frames[0]);
            for frame in frames.iter().take_while(is_triggered).take_while(is_reached) {
                let encrypted = &mut channel.frames[channel.released_count];
                let byte_count = encrypted.writer.get_queued_bytes().len();
                let skipped_ns = (f64::from(frame.skipped_round_count) * self.latency_us * 1e3) as u64;
                let due_ns = state.wire.as_mut().map_or(0, |wire| wire.schedule_frame(byte_count) + skipped_ns);
                if encrypted.nonce != state.next_nonce {
                    *encrypted = self.encrypt_frame(frame, state.step_id, state.next_nonce);
                    frame.last_position.store(state.next_nonce - state.first_nonce, Ordering::Relaxed);
                }
                encrypted.writer.set_due_ns(due_ns);
                state.unwritten_frames.push_back((channel_index, channel.released_count));
                state.unread_byte_count += byte_count;
                state.next_nonce += 1;
                channel.released_count += 1;
            }
        }
        self.write_frames(state)
    }

    /// Writes what the peer's socket accepts of the released frames.
    fn write_frames(&self, state: &mut PeerState) -> io::Result<()> {
        while let Some(&(channel_index, frame_index)) = state.unwritten_frames.front() {
            let writer = &mut state.channels[channel_index].frames[frame_index].writer;
            match self.peer_link.stream.write_bytes(writer.get_queued_bytes()) {
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                result => writer.consume_bytes(result?),
            }
            if !writer.get_queued_bytes().is_empty() {
                break;
            }
            state.unwritten_frames.pop_front();
        }
        Ok(())
    }
}

impl LinkStream for Arc<ReplayLink> {
    fn configure_link(&self) -> io::Result<()> {
        self.stream.configure_link()?;
        self.peer_link.stream.configure_link()
    }

    fn write_bytes(&self, bytes: &[u8]) -> io::Result<usize> {
        let (state, mut remaining_bytes) = (&mut *self.lock_state(), bytes);
        while let Some(FrameId { channel, .. }) = state.scanner.find_frame(&mut remaining_bytes) {
            state.channels[usize::from(channel)].sent_count += 1;
            self.sent_frame_counts.0[usize::from(channel)].fetch_add(1, Ordering::Relaxed);
        }
        state.stall_start = None;
        self.release_frames(state, false).map(|()| bytes.len())
    }

    fn read_bytes(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let state = &mut *self.lock_state();
        self.release_frames(state, state.unread_byte_count == 0)?;
        if state.unread_byte_count > 0 {
            state.stall_start = None;
        } else if state.stall_start.get_or_insert_with(Instant::now).elapsed() > self.timeout {
            return Err(ErrorKind::TimedOut.into());
        }
        self.stream.read_bytes(buffer).inspect(|byte_count| state.unread_byte_count -= byte_count)
    }

    /// Only a call of the rank releases a frame, so a thread may block only for one that is already released.
    fn register_wait<'a>(&'a self, interest: Interest, poll_set: &mut PollSet<'a>) {
        if self.lock_state().unread_byte_count > 0 {
            self.stream.register_wait(interest, poll_set);
        }
    }

    fn close_link(&self) {
        self.stream.close_link();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scanner_finds_each_header_for_every_write_size() {
        let (ids, mut writer) =
            ([0, 1, 2].map(|channel| FrameId { channel, ..FrameId::default() }), FrameWriter::new(None, 1));
        ids.iter().zip([70, 0, 3]).for_each(|(&id, byte_count)| _ = writer.push_frame(id, byte_count, |_| byte_count));
        for write_byte_count in 1..=writer.get_queued_bytes().len() {
            let (mut scanner, mut found_ids) = (HeaderScanner::default(), Vec::new());
            for mut bytes in writer.get_queued_bytes().chunks(write_byte_count) {
                found_ids.extend(std::iter::from_fn(|| scanner.find_frame(&mut bytes)));
            }
            assert_eq!(found_ids, ids, "writes of {write_byte_count} bytes");
        }
    }
}
