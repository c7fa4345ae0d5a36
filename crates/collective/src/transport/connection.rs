//! Non-blocking frame I/O on one link, with link emulation.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::mem;
use std::sync::Arc;

use caldera_system::get_monotonic_ns;
use crossbeam_utils::CachePadded;

use super::Link;
use super::emulation::{EmulatedWire, LinkEmulation, is_frame_due};
use super::frame::{ALL_CHANNEL_COUNT, BROADCAST_CHANNEL, CHANNEL_COUNT, Frame, FrameId, FrameReader, FrameWriter};
use super::monitor::{LinkCounters, MonitoredLink};
use super::stream::{Interest, LinkStream, PollSet};
use crate::error::{CollectiveError, LinkError};

/// A peer runs ahead by at most one step, and by one operation in each channel, which is far fewer frames than this.
/// Broadcasts do not count, since the leader does not wait for an excluded rank.
const MAX_EARLY_FRAME_COUNT: usize = 1024;

/// What one call of the communicator did on one link.
#[derive(Clone, Copy, Default)]
pub(crate) struct CallTiming {
    /// The time that the link's thread spent on sending, on all of its links.
    pub(crate) send_ns: u64,
    /// When the last frame was complete and due.
    pub(crate) arrival_ns: u64,
    pub(crate) received_byte_count: usize,
}

pub(crate) struct Connection {
    pub(crate) peer_rank: usize,
    /// Whether the peer has fewer threads than another rank. It then needs longer for its own sends, so it is sent to first.
    pub(crate) is_peer_slow: bool,
    pub(crate) counters: Arc<CachePadded<LinkCounters>>,
    pub(crate) timing: CallTiming,
    /// Frames of earlier steps are discarded, except for broadcasts.
    step_id: u64,
    stream: Arc<dyn LinkStream>,
    writer: FrameWriter,
    reader: FrameReader,
    emulated_wire: Option<EmulatedWire>,
    written_byte_count: u64,
    /// The stream offset of the end of each channel's last frame.
    channel_end_offsets: [u64; ALL_CHANNEL_COUNT],
    /// Authenticated frames that no operation has taken yet, in the order of their arrival.
    early_frames: VecDeque<Frame>,
    spare_frames: Vec<Frame>,
}

/// The frames of one step and channel arrive in the order of their use.
fn is_same_stream(left: FrameId, right: FrameId) -> bool {
    (left.step_id, left.channel) == (right.step_id, right.channel)
}

fn is_broadcast(id: FrameId) -> bool {
    usize::from(id.channel) == BROADCAST_CHANNEL
}

fn is_stale(id: FrameId, step_id: u64) -> bool {
    id.step_id < step_id && !is_broadcast(id)
}

impl Connection {
    pub(super) fn new(
        link: Link<impl LinkStream>,
        epoch: u64,
        emulation: LinkEmulation,
    ) -> Result<Self, CollectiveError> {
        let Link { peer_rank, stream, keys } = link;
        stream.configure_link().map_err(|error| CollectiveError::Link { peer_rank, error: error.into() })?;
        Ok(Self {
            peer_rank,
            is_peer_slow: false,
            counters: Arc::default(),
            timing: CallTiming::default(),
            step_id: 0,
            stream: Arc::new(stream),
            writer: FrameWriter::new(keys.as_ref().map(|keys| &keys.send), epoch),
            reader: FrameReader::new(keys.as_ref().map(|keys| &keys.receive), epoch),
            emulated_wire: EmulatedWire::new(emulation),
            written_byte_count: 0,
            channel_end_offsets: [0; _],
            // Whether polling for a broadcast reads the step's first frame depends on timing, so its storage is preallocated.
            early_frames: VecDeque::with_capacity(1),
            spare_frames: vec![Frame::default().reserve_buffer()],
        })
    }

    pub(crate) fn create_monitored_link(&self) -> MonitoredLink {
        let (stream, counters) = (Arc::downgrade(&self.stream), Arc::clone(&self.counters));
        MonitoredLink { peer_rank: self.peer_rank, stream, counters }
    }

    pub(crate) fn set_digest_deadline(&mut self, deadline_ns: Option<u64>) {
        self.writer.set_digest_deadline(deadline_ns);
    }

    pub(crate) fn attribute_error(&self, error: LinkError) -> CollectiveError {
        CollectiveError::Link { peer_rank: self.peer_rank, error }
    }

    /// Discards the frames of earlier steps. Their queued bytes are still written, because the peer's nonce counts them,
    /// but no operation waits for that.
    pub(crate) fn begin_step(&mut self, step_id: u64) {
        self.step_id = step_id;
        self.channel_end_offsets[..BROADCAST_CHANNEL].fill(0);
        self.timing = CallTiming::default();
        self.early_frames.retain(|frame| !is_stale(frame.get_id(), step_id));
    }

    /// Encrypts and queues a frame (see `FrameWriter::push_frame`). The caller must call `flush_channel` next, because the
    /// emulated latency starts here.
    pub(crate) fn queue_frame(
        &mut self,
        id: FrameId,
        max_byte_count: usize,
        write_payload: impl FnOnce(&mut [u8]) -> usize,
    ) {
        let byte_count = self.writer.push_frame(id, max_byte_count, write_payload);
        self.channel_end_offsets[usize::from(id.channel)] =
            self.written_byte_count + self.writer.get_queued_bytes().len() as u64;
        self.counters.sent_frame_count.add(1);
        if let Some(wire) = &mut self.emulated_wire {
            self.writer.set_due_ns(wire.schedule_frame(byte_count));
        }
    }

    pub(crate) fn queue_bytes(&mut self, id: FrameId, payload: &[u8]) {
        self.queue_frame(id, payload.len(), |buffer| {
            buffer[..payload.len()].copy_from_slice(payload);
            payload.len()
        });
    }

    /// Writes as many queued bytes as the stream accepts. Returns true if all frames of `channel` are written.
    #[inline]
    pub(crate) fn flush_channel(&mut self, channel: u8) -> Result<bool, CollectiveError> {
        if !self.writer.get_queued_bytes().is_empty() {
            match self.stream.write_bytes(self.writer.get_queued_bytes()) {
                Ok(byte_count) => {
                    self.writer.consume_bytes(byte_count);
                    self.written_byte_count += byte_count as u64;
                    self.counters.sent_byte_count.add(byte_count as u64);
                }
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                Err(error) => return Err(self.attribute_error(error.into())),
            }
        }
        Ok(self.is_written(channel))
    }

    pub(crate) fn count_queued_bytes(&self) -> usize {
        self.writer.get_queued_bytes().len()
    }

    fn is_written(&self, channel: u8) -> bool {
        self.written_byte_count >= self.channel_end_offsets[usize::from(channel)]
    }

    /// Moves the frame `expected` to `frame` and returns true, if it has arrived and is due.
    #[inline]
    pub(crate) fn try_receive(&mut self, expected: FrameId, frame: &mut Frame) -> Result<bool, CollectiveError> {
        self.find_frame(expected, frame).map_err(|error| self.attribute_error(error))
    }

    /// Moves the next broadcast to `frame` and returns true, if one has arrived and is due.
    pub(crate) fn try_receive_broadcast(&mut self, frame: &mut Frame) -> Result<bool, CollectiveError> {
        let id = FrameId { channel: BROADCAST_CHANNEL as u8, ..FrameId::default() };
        self.take_next_frame(id, frame).map_err(|error| self.attribute_error(error))
    }

    /// Moves the next frame with the step and the channel of `expected` to `frame`.
    #[inline]
    fn take_next_frame(&mut self, expected: FrameId, frame: &mut Frame) -> Result<bool, LinkError> {
        let early_index = self.early_frames.iter().position(|frame| is_same_stream(frame.get_id(), expected));
        if let Some(early_frame) = early_index.and_then(|index| self.early_frames.remove(index)) {
            self.spare_frames.push(mem::replace(frame, early_frame).reserve_buffer());
        } else {
            loop {
                if !self.read_frame(frame)? {
                    return Ok(false);
                }
                if is_same_stream(frame.get_id(), expected) {
                    break;
                }
                let early_frame = mem::replace(frame, self.spare_frames.pop().unwrap_or_default());
                self.keep_early_frame(early_frame)?;
            }
        }
        Ok(true)
    }

    fn find_frame(&mut self, expected: FrameId, frame: &mut Frame) -> Result<bool, LinkError> {
        if !self.take_next_frame(expected, frame)? {
            return Ok(false);
        }
        let actual = frame.get_id();
        LinkError::check_field("sequence number", actual.sequence, expected.sequence)?;
        LinkError::check_field("operation", actual.operation.into(), expected.operation.into())?;
        LinkError::check_field("round", actual.round.into(), expected.round.into())?;
        self.timing.received_byte_count += frame.get_payload().len();
        Ok(true)
    }

    fn keep_early_frame(&mut self, frame: Frame) -> Result<(), LinkError> {
        if is_stale(frame.get_id(), self.step_id) {
            self.spare_frames.push(frame);
        } else if self.early_frames.len() < MAX_EARLY_FRAME_COUNT
            || self.early_frames.iter().filter(|frame| !is_broadcast(frame.get_id())).count() < MAX_EARLY_FRAME_COUNT
        {
            self.early_frames.push_back(frame);
        } else {
            return Err(LinkError::Malformed("too many frames precede the expected one"));
        }
        Ok(())
    }

    /// Writes queued bytes, and reads until each channel has `frame_counts` early frames. Returns a bit for each channel
    /// that still has bytes to write, and one for each channel that still lacks frames.
    pub(crate) fn poll_channels(&mut self, frame_counts: [u8; CHANNEL_COUNT]) -> Result<[u32; 2], CollectiveError> {
        self.flush_channel(0)?;
        let collect_channels = |is_selected: &dyn Fn(u8) -> bool| {
            (0..CHANNEL_COUNT as u8).fold(0, |channels, channel| channels | u32::from(is_selected(channel)) << channel)
        };
        loop {
            let receiving_channels = collect_channels(&|channel| {
                let id = FrameId { step_id: self.step_id, channel, ..FrameId::default() };
                let frames = self.early_frames.iter().filter(|frame| is_same_stream(frame.get_id(), id));
                frames.count() < usize::from(frame_counts[usize::from(channel)])
            });
            if receiving_channels == 0 || !self.read_early_frame().map_err(|error| self.attribute_error(error))? {
                return Ok([collect_channels(&|channel| !self.is_written(channel)), receiving_channels]);
            }
        }
    }

    fn read_early_frame(&mut self) -> Result<bool, LinkError> {
        let mut frame = self.spare_frames.pop().unwrap_or_default();
        if !self.read_frame(&mut frame)? {
            self.spare_frames.push(frame);
            return Ok(false);
        }
        self.keep_early_frame(frame).map(|()| true)
    }

    fn read_frame(&mut self, frame: &mut Frame) -> Result<bool, LinkError> {
        let due_ns = loop {
            if let Some(due_ns) = self.reader.peek_due_ns()? {
                break due_ns;
            }
            match self.stream.read_bytes(self.reader.get_read_buffer()?) {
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
        let now_ns = get_monotonic_ns();
        if self.emulated_wire.is_some() && !is_frame_due(due_ns, now_ns)? {
            return Ok(false);
        }
        self.timing.arrival_ns = now_ns;
        self.reader.open_frame(frame)?;
        self.counters.received_frame_count.add(1);
        Ok(true)
    }

    /// Adds the stream to `poll_set` if progress depends on it. Returns the due time of a frame that is complete.
    pub(crate) fn register_wait<'a>(&'a self, is_receiving: bool, poll_set: &mut PollSet<'a>) -> Option<u64> {
        let due_ns = self.reader.peek_due_ns().ok().flatten().filter(|_| is_receiving);
        let (is_reading, is_writing) = (is_receiving && due_ns.is_none(), self.count_queued_bytes() > 0);
        self.stream.register_wait(Interest { is_reading, is_writing }, poll_set);
        due_ns
    }
}
