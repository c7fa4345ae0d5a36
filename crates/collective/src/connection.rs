//! Non-blocking frame I/O on one link, with link emulation.

use std::io::{ErrorKind, Read, Write};
use std::mem;
use std::net::TcpStream;
use std::sync::Arc;

use caldera_system::get_monotonic_ns;
use crossbeam_utils::CachePadded;
use serde::{Deserialize, Serialize};

use crate::communicator::{CommunicatorOptions, LANE_COUNT, Link};
use crate::error::{CollectiveError, LinkError};
use crate::frame::{Frame, FrameId, FrameReader, FrameWriter};
use crate::monitor::{LinkCounters, MonitoredLink};
use crate::socket::{PollSet, configure_socket};

/// The lane of every operation that completes within one call.
pub(crate) const BLOCKING_LANE: usize = LANE_COUNT;
/// The sequence number of the split all-reduce that is in flight on each lane.
pub(crate) type LaneSequences = [Option<u64>; LANE_COUNT];
/// A later due time means that the peer has another clock, or that the frame is corrupt.
const MAX_EMULATED_DELAY_NS: u64 = 600_000_000_000;

/// Latency and a bandwidth limit added to each direction of each link. All ranks must run on one machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkEmulation {
    /// One-way latency from the start of the send call.
    pub latency_us: f64,
    pub gbps: Option<f64>,
}

impl LinkEmulation {
    pub fn is_enabled(&self) -> bool {
        self.latency_us > 0.0 || self.gbps.is_some()
    }

    pub fn validate(&self) -> Result<(), CollectiveError> {
        if (0.0..=1e7).contains(&self.latency_us) && self.gbps.is_none_or(|gbps| gbps > 0.0) {
            return Ok(());
        }
        Err(CollectiveError::InvalidArgument(format!(
            "{self:?} needs a latency from 0 to 10 s and a positive bandwidth"
        )))
    }
}

pub(crate) struct Connection {
    pub(crate) peer_rank: usize,
    /// Whether the peer has fewer threads than another rank. It then needs longer for its own sends, so it is sent to first.
    pub(crate) is_peer_slow: bool,
    pub(crate) counters: Arc<CachePadded<LinkCounters>>,
    stream: Arc<TcpStream>,
    writer: FrameWriter,
    reader: FrameReader,
    emulation: LinkEmulation,
    /// When the emulated wire has transmitted all queued frames.
    wire_idle_ns: u64,
    written_byte_count: u64,
    /// The stream offset of the end of each lane's last frame.
    lane_end_offsets: [u64; LANE_COUNT + 1],
    /// A frame of a split all-reduce that preceded the frame which another operation needed.
    early_frames: [(bool, Frame); LANE_COUNT],
}

impl Connection {
    pub(crate) fn new(link: Link, options: &CommunicatorOptions) -> Result<Self, CollectiveError> {
        let Link { peer_rank, stream, keys } = link;
        configure_socket(&stream).map_err(|error| CollectiveError::Link { peer_rank, error: error.into() })?;
        Ok(Self {
            peer_rank,
            is_peer_slow: false,
            counters: Arc::default(),
            stream: Arc::new(stream),
            writer: FrameWriter::new(keys.as_ref().map(|keys| &keys.send), options.epoch),
            reader: FrameReader::new(keys.as_ref().map(|keys| &keys.receive), options.epoch),
            emulation: options.emulation,
            wire_idle_ns: 0,
            written_byte_count: 0,
            lane_end_offsets: [0; _],
            early_frames: Default::default(),
        })
    }

    pub(crate) fn create_monitored_link(&self) -> MonitoredLink {
        let (stream, counters) = (Arc::downgrade(&self.stream), Arc::clone(&self.counters));
        MonitoredLink { peer_rank: self.peer_rank, stream, counters }
    }

    pub(crate) fn attribute_error(&self, error: LinkError) -> CollectiveError {
        CollectiveError::Link { peer_rank: self.peer_rank, error }
    }

    /// Encrypts and queues a frame (see `FrameWriter::push_frame`). The caller must call `flush_lane` next, because the
    /// emulated latency starts here.
    pub(crate) fn queue_frame(
        &mut self,
        lane: usize,
        id: FrameId,
        max_byte_count: usize,
        write_payload: impl FnOnce(&mut [u8]) -> usize,
    ) {
        let byte_count = self.writer.push_frame(id, max_byte_count, write_payload);
        self.lane_end_offsets[lane] = self.written_byte_count + self.writer.get_queued_bytes().len() as u64;
        self.counters.sent_frame_count.add(1);
        if self.emulation.is_enabled() {
            let transmission_ns = self.emulation.gbps.map_or(0.0, |gbps| byte_count as f64 * 8.0 / gbps);
            self.wire_idle_ns = self.wire_idle_ns.max(get_monotonic_ns()).saturating_add(transmission_ns.ceil() as u64);
            self.writer.set_due_ns(self.wire_idle_ns.saturating_add((self.emulation.latency_us * 1e3).ceil() as u64));
        }
    }

    pub(crate) fn queue_bytes(&mut self, id: FrameId, payload: &[u8]) {
        self.queue_frame(BLOCKING_LANE, id, payload.len(), |buffer| {
            buffer[..payload.len()].copy_from_slice(payload);
            payload.len()
        });
    }

    /// Writes as many queued bytes as the socket accepts. Returns true if all frames of `lane` are written.
    #[inline]
    pub(crate) fn flush_lane(&mut self, lane: usize) -> Result<bool, CollectiveError> {
        if !self.writer.get_queued_bytes().is_empty() {
            match (&*self.stream).write(self.writer.get_queued_bytes()) {
                Ok(byte_count) => {
                    self.writer.consume_bytes(byte_count);
                    self.written_byte_count += byte_count as u64;
                    self.counters.sent_byte_count.add(byte_count as u64);
                }
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                Err(error) => return Err(self.attribute_error(error.into())),
            }
        }
        Ok(self.written_byte_count >= self.lane_end_offsets[lane])
    }

    /// Moves the frame `expected` to `frame` and returns true, if it has arrived and is due.
    #[inline]
    pub(crate) fn try_receive(
        &mut self,
        expected: FrameId,
        lane_sequences: &LaneSequences,
        frame: &mut Frame,
    ) -> Result<bool, CollectiveError> {
        self.find_frame(expected, lane_sequences, frame).map_err(|error| self.attribute_error(error))
    }

    fn find_frame(
        &mut self,
        expected: FrameId,
        lane_sequences: &LaneSequences,
        frame: &mut Frame,
    ) -> Result<bool, LinkError> {
        let find_lane = |id: FrameId| lane_sequences.iter().position(|&sequence| sequence == Some(id.sequence));
        if let Some((is_stored @ true, early_frame)) = find_lane(expected).map(|lane| &mut self.early_frames[lane]) {
            mem::swap(early_frame, frame);
            *is_stored = false;
        } else {
            loop {
                if !self.read_frame(frame)? {
                    return Ok(false);
                }
                match find_lane(frame.get_id()).map(|lane| &mut self.early_frames[lane]) {
                    Some((is_stored @ false, early_frame)) if frame.get_id().sequence != expected.sequence => {
                        mem::swap(early_frame, frame);
                        *is_stored = true;
                    }
                    _ => break,
                }
            }
        }
        let actual = frame.get_id();
        LinkError::check_field("sequence number", actual.sequence, expected.sequence)?;
        LinkError::check_field("operation", actual.operation.into(), expected.operation.into())?;
        LinkError::check_field("step", actual.step.into(), expected.step.into())?;
        Ok(true)
    }

    fn read_frame(&mut self, frame: &mut Frame) -> Result<bool, LinkError> {
        let due_ns = loop {
            if let Some(due_ns) = self.reader.peek_due_ns()? {
                break due_ns;
            }
            match (&*self.stream).read(self.reader.get_read_buffer()?) {
                Ok(0) => return Err(LinkError::Closed { buffered_byte_count: self.reader.get_buffered_byte_count() }),
                Ok(byte_count) => {
                    self.reader.commit_bytes(byte_count);
                    self.counters.received_byte_count.add(byte_count as u64);
                }
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                    return Ok(false);
                }
                Err(error) => return Err(error.into()),
            }
        };
        if self.emulation.is_enabled() {
            match due_ns.saturating_sub(get_monotonic_ns()) {
                0 => {}
                1..MAX_EMULATED_DELAY_NS => return Ok(false),
                _ => return Err(LinkError::Malformed("the due time is more than 600 s ahead of this machine's clock")),
            }
        }
        self.reader.open_frame(frame)?;
        self.counters.received_frame_count.add(1);
        Ok(true)
    }

    /// Adds the socket to `poll_set` if progress depends on it. Returns the due time of a frame that is complete.
    pub(crate) fn register_wait(&self, is_receiving: bool, poll_set: &mut PollSet) -> Option<u64> {
        let due_ns = self.reader.peek_due_ns().ok().flatten().filter(|_| is_receiving);
        poll_set.add_socket(&self.stream, is_receiving && due_ns.is_none(), !self.writer.get_queued_bytes().is_empty());
        due_ns
    }
}
