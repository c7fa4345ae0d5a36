//! The frame format and its encryption, without I/O.
//!
//! | Bytes | Field |
//! |---|---|
//! | 0..4 | payload length |
//! | 4..6 | round within the operation in the low 6 bits, and the index of a message within that round above them |
//! | 6 | operation |
//! | 7 | protocol version, with bit 7 set if the payload is encrypted, and bit 6 if it ends with an 8-byte XXH3 digest of the rest and of the `FrameId` |
//! | 8..16 | epoch |
//! | 16..24 | step ID |
//! | 24..31 | sequence number of the operation within its step and channel |
//! | 31 | channel |
//! | 32..40 | due time for link emulation; written after encryption and therefore not authenticated |
//! | 40.. | payload, then a 16-byte AEGIS-256X4 tag (zeros without encryption) |
//!
//! Integers are little-endian. The nonce is the number of earlier frames in the same direction, so a dropped, repeated
//! or reordered frame fails authentication.

use std::fmt;
use std::mem;

use aegis::aegis256x4::{Aegis256X4, Key, Nonce};
use caldera_system::{MAX_RANK_COUNT, get_monotonic_ns};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::bytes::{SLACK_BYTE_COUNT, read_array, reserve_bytes};
use crate::error::LinkError;

pub const HEADER_BYTE_COUNT: usize = 40;
pub const TAG_BYTE_COUNT: usize = 16;
pub const MAX_PAYLOAD_BYTE_COUNT: usize = 256 << 20;
const AUTHENTICATED_BYTE_COUNT: usize = 32;
const PROTOCOL_VERSION: u8 = 3;
const ROUND_INDEX_BIT_COUNT: u32 = 6;
const _: () = assert!(
    2 * MAX_RANK_COUNT <= 1 << ROUND_INDEX_BIT_COUNT && MAX_RANK_COUNT.pow(2) <= 1 << (16 - ROUND_INDEX_BIT_COUNT)
);
const ENCRYPTED_FLAG: u8 = 0x80;
const DIGEST_FLAG: u8 = 0x40;
const DIGEST_BYTE_COUNT: usize = size_of::<u64>();
/// The size of a read while the length of the next frame is unknown. Decode-sized frames need one system call.
const SPECULATIVE_READ_BYTE_COUNT: usize = 64 << 10;
/// Buffers above this size are released after use instead of being reused.
const MAX_RETAINED_BYTE_COUNT: usize = 32 << 20;

/// The number of non-blocking operations that can be in flight.
pub const CHANNEL_COUNT: usize = 4;
/// The channel of the operations that complete within one call.
pub(crate) const BLOCKING_CHANNEL: usize = CHANNEL_COUNT;
/// Its frames belong to no step.
pub(crate) const BROADCAST_CHANNEL: usize = CHANNEL_COUNT + 1;
pub(crate) const ALL_CHANNEL_COUNT: usize = CHANNEL_COUNT + 2;

/// The keys of one link. They must be used for one connection only, because nonces start at 0.
#[derive(Clone, PartialEq, Eq)]
pub struct LinkKeys {
    pub send: [u8; 32],
    pub receive: [u8; 32],
}

impl fmt::Debug for LinkKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("LinkKeys").finish_non_exhaustive()
    }
}

/// Identifies a frame within an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FrameId {
    pub step_id: u64,
    pub channel: u8,
    /// Below 2^56.
    pub sequence: u64,
    pub operation: u8,
    pub round: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operation {
    AllReduce = 1,
    Broadcast,
    Exchange,
    Gather,
    Calibration,
    ReduceScatter,
    AllGather,
}

impl FrameId {
    pub(crate) fn with_round(self, round: usize) -> Self {
        Self { round: round as u16, ..self }
    }

    /// Distinguishes the frames of one round on one link. Call it after `with_round`.
    pub(crate) fn with_message_index(self, message_index: usize) -> Self {
        Self { round: self.round | (message_index as u16) << ROUND_INDEX_BIT_COUNT, ..self }
    }

    /// A frame depends only on frames of earlier rounds and operations of its channel.
    pub(crate) fn get_round_index(self) -> u16 {
        self.round % (1 << ROUND_INDEX_BIT_COUNT)
    }
}

/// Returns the ID and the payload length in the `HEADER_BYTE_COUNT` bytes of `header`, without validation.
pub(crate) fn parse_header(header: &[u8]) -> (FrameId, usize) {
    let id = FrameId {
        step_id: u64::from_le_bytes(read_array(header, 16)),
        channel: header[31],
        sequence: u64::from_le_bytes(read_array(header, 24)) << 8 >> 8,
        operation: header[6],
        round: u16::from_le_bytes(read_array(header, 4)),
    };
    (id, u32::from_le_bytes(read_array(header, 0)) as usize)
}

/// The state of one direction of a link.
struct Cipher {
    key: Option<Key>,
    epoch: u64,
    frame_count: u64,
}

impl Cipher {
    fn new(key: Option<&[u8; 32]>, epoch: u64) -> Self {
        Self { key: key.copied(), epoch, frame_count: 0 }
    }

    fn get_version(&self) -> u8 {
        if self.key.is_some() { PROTOCOL_VERSION | ENCRYPTED_FLAG } else { PROTOCOL_VERSION }
    }

    /// Returns the cipher of the next frame, or `None` without encryption.
    fn advance_nonce(&mut self) -> Option<Aegis256X4<TAG_BYTE_COUNT>> {
        let mut nonce = Nonce::default();
        nonce[..8].copy_from_slice(&self.frame_count.to_le_bytes());
        self.frame_count += 1;
        self.key.as_ref().map(|key| Aegis256X4::new(key, &nonce))
    }
}

fn compute_digest(id: FrameId, payload: &[u8]) -> [u8; DIGEST_BYTE_COUNT] {
    let fields = [id.step_id, id.channel.into(), id.sequence, id.operation.into(), id.round.into()];
    xxh3_64_with_seed(payload, xxh3_64(fields.map(u64::to_le_bytes).as_flattened())).to_le_bytes()
}

/// The payload is built in other memory, since a stuck bit of `body` would otherwise be in the digest too. Returns its length.
#[cold]
fn write_with_digest(
    id: FrameId,
    body: &mut [u8],
    max_byte_count: usize,
    write_payload: impl FnOnce(&mut [u8]) -> usize,
) -> usize {
    let mut payload = vec![0; max_byte_count + SLACK_BYTE_COUNT];
    let byte_count = write_payload(&mut payload);
    body[..byte_count].copy_from_slice(&payload[..byte_count]);
    body[byte_count..][..DIGEST_BYTE_COUNT].copy_from_slice(&compute_digest(id, &payload[..byte_count]));
    byte_count + DIGEST_BYTE_COUNT
}

/// Verifies the digest of `write_with_digest`, and returns the length of `payload` without it.
#[cold]
fn verify_digest(id: FrameId, payload: &[u8]) -> Result<usize, LinkError> {
    let parts = payload.split_last_chunk().filter(|(bytes, digest)| compute_digest(id, bytes) == **digest);
    Ok(parts.ok_or(LinkError::Authentication)?.0.len())
}

/// Builds frames in place, and queues their bytes until they are written.
pub struct FrameWriter {
    cipher: Cipher,
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    last_frame_start: usize,
    /// Until this monotonic time, payloads end with a digest.
    digest_deadline_ns: Option<u64>,
}

impl FrameWriter {
    pub fn new(key: Option<&[u8; 32]>, epoch: u64) -> Self {
        Self {
            cipher: Cipher::new(key, epoch),
            buffer: Vec::new(),
            start: 0,
            end: 0,
            last_frame_start: 0,
            digest_deadline_ns: None,
        }
    }

    /// See `Communicator::set_digest_deadline`.
    pub fn set_digest_deadline(&mut self, deadline_ns: Option<u64>) {
        self.digest_deadline_ns = deadline_ns;
    }

    /// Continues a stream that already has `frame_count` frames.
    pub(super) fn with_frame_count(mut self, frame_count: u64) -> Self {
        self.cipher.frame_count = frame_count;
        self
    }

    /// Queues a frame and returns its size. `write_payload` gets at least `max_byte_count + SLACK_BYTE_COUNT` bytes, and
    /// returns the payload length.
    pub fn push_frame(
        &mut self,
        id: FrameId,
        max_byte_count: usize,
        write_payload: impl FnOnce(&mut [u8]) -> usize,
    ) -> usize {
        let required_count = HEADER_BYTE_COUNT + max_byte_count + DIGEST_BYTE_COUNT + SLACK_BYTE_COUNT;
        if self.end + required_count > self.buffer.len() {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
            reserve_bytes(&mut self.buffer, self.end + required_count, self.end);
        }
        let (header, body) = self.buffer[self.end..].split_at_mut(HEADER_BYTE_COUNT);
        let has_digest = self.digest_deadline_ns.is_some_and(|deadline_ns| get_monotonic_ns() < deadline_ns);
        let payload_count = match has_digest {
            true => write_with_digest(id, body, max_byte_count, write_payload),
            false => write_payload(body),
        };
        header[..4].copy_from_slice(&(payload_count as u32).to_le_bytes());
        header[4..6].copy_from_slice(&id.round.to_le_bytes());
        header[6..8]
            .copy_from_slice(&[id.operation, self.cipher.get_version() | if has_digest { DIGEST_FLAG } else { 0 }]);
        header[8..16].copy_from_slice(&self.cipher.epoch.to_le_bytes());
        header[16..24].copy_from_slice(&id.step_id.to_le_bytes());
        header[24..31].copy_from_slice(&id.sequence.to_le_bytes()[..7]);
        header[31] = id.channel;
        header[AUTHENTICATED_BYTE_COUNT..].fill(0);
        let (payload, tag) = body[..payload_count + TAG_BYTE_COUNT].split_at_mut(payload_count);
        match self.cipher.advance_nonce() {
            Some(cipher) => tag.copy_from_slice(&cipher.encrypt_in_place(payload, &header[..AUTHENTICATED_BYTE_COUNT])),
            None => tag.fill(0),
        }
        self.last_frame_start = self.end;
        self.end += HEADER_BYTE_COUNT + payload_count + TAG_BYTE_COUNT;
        self.end - self.last_frame_start
    }

    /// Sets the due time of the frame from the last `push_frame`. No byte of that frame may have been consumed.
    pub fn set_due_ns(&mut self, due_ns: u64) {
        self.buffer[self.last_frame_start..][AUTHENTICATED_BYTE_COUNT..HEADER_BYTE_COUNT]
            .copy_from_slice(&due_ns.to_le_bytes());
    }

    pub fn get_queued_bytes(&self) -> &[u8] {
        &self.buffer[self.start..self.end]
    }

    pub fn consume_bytes(&mut self, byte_count: usize) {
        self.start += byte_count;
        if self.start == self.end {
            (self.start, self.end) = (0, 0);
            if self.buffer.len() > MAX_RETAINED_BYTE_COUNT {
                self.buffer = Vec::new();
            }
        }
    }
}

/// An authenticated frame. Its buffer is exchanged with the reader's, so a payload is never copied.
#[derive(Default)]
pub struct Frame {
    buffer: Vec<u8>,
    payload_byte_count: usize,
    id: FrameId,
}

impl Frame {
    /// Discards the payload, and grows the buffer so that a `FrameReader` can read into it without allocating.
    pub(crate) fn reserve_buffer(mut self) -> Self {
        reserve_bytes(&mut self.buffer, SPECULATIVE_READ_BYTE_COUNT + SLACK_BYTE_COUNT, 0);
        self
    }

    pub fn get_id(&self) -> FrameId {
        self.id
    }

    pub fn get_payload(&self) -> &[u8] {
        &self.buffer[HEADER_BYTE_COUNT..][..self.payload_byte_count]
    }

    /// Returns the payload and `SLACK_BYTE_COUNT` arbitrary bytes after it.
    pub fn get_padded_payload(&self) -> &[u8] {
        &self.buffer[HEADER_BYTE_COUNT..][..self.payload_byte_count + SLACK_BYTE_COUNT]
    }

    pub(crate) fn release_large_buffer(&mut self) {
        if self.buffer.len() > MAX_RETAINED_BYTE_COUNT {
            *self = Self::default();
        }
    }
}

/// Splits a byte stream into frames. Any input yields frames or an error, never a panic.
pub struct FrameReader {
    cipher: Cipher,
    buffer: Vec<u8>,
    buffered_count: usize,
}

impl FrameReader {
    pub fn new(key: Option<&[u8; 32]>, epoch: u64) -> Self {
        Self { cipher: Cipher::new(key, epoch), buffer: Vec::new(), buffered_count: 0 }
    }

    pub fn get_buffered_byte_count(&self) -> usize {
        self.buffered_count
    }

    /// Returns the size of the next frame, once its header is buffered.
    fn parse_frame_byte_count(&self) -> Result<Option<usize>, LinkError> {
        if self.buffered_count < HEADER_BYTE_COUNT {
            return Ok(None);
        }
        let (version, has_digest) = (self.buffer[7] & !DIGEST_FLAG, self.buffer[7] & DIGEST_FLAG != 0);
        let fields = [
            ("protocol version", version.into(), self.cipher.get_version().into()),
            ("epoch", u64::from_le_bytes(read_array(&self.buffer, 8)), self.cipher.epoch),
        ];
        if let Some((field, actual, expected)) = fields.into_iter().find(|(_, actual, expected)| actual != expected) {
            return Err(LinkError::InvalidHeader { field, actual, expected });
        }
        let byte_count = u32::from_le_bytes(read_array(&self.buffer, 0)) as usize;
        if byte_count > MAX_PAYLOAD_BYTE_COUNT + usize::from(has_digest) * DIGEST_BYTE_COUNT {
            return Err(LinkError::Oversize { byte_count, limit: MAX_PAYLOAD_BYTE_COUNT });
        }
        Ok(Some(HEADER_BYTE_COUNT + byte_count + TAG_BYTE_COUNT))
    }

    /// Returns the space for the next read. It is empty if a complete frame is buffered.
    pub fn get_read_buffer(&mut self) -> Result<&mut [u8], LinkError> {
        let end = self.parse_frame_byte_count()?.unwrap_or(SPECULATIVE_READ_BYTE_COUNT).max(self.buffered_count);
        reserve_bytes(&mut self.buffer, end + SLACK_BYTE_COUNT, self.buffered_count);
        Ok(&mut self.buffer[self.buffered_count..end])
    }

    /// Records that the first `byte_count` bytes of the read buffer were filled.
    pub fn commit_bytes(&mut self, byte_count: usize) {
        self.buffered_count += byte_count;
    }

    /// Returns the due time of the next frame if that frame is complete.
    pub fn peek_due_ns(&self) -> Result<Option<u64>, LinkError> {
        let is_complete = self.parse_frame_byte_count()?.is_some_and(|byte_count| byte_count <= self.buffered_count);
        Ok(is_complete.then(|| u64::from_le_bytes(read_array(&self.buffer, AUTHENTICATED_BYTE_COUNT))))
    }

    /// Authenticates and decrypts the next frame, and moves it to `frame`. Panics unless `peek_due_ns` returned a time.
    pub fn open_frame(&mut self, frame: &mut Frame) -> Result<(), LinkError> {
        let byte_count = self.parse_frame_byte_count()?.filter(|&byte_count| byte_count <= self.buffered_count);
        let byte_count = byte_count.expect("a complete frame is buffered");
        let (header, body) = self.buffer[..byte_count].split_at_mut(HEADER_BYTE_COUNT);
        if let Some(cipher) = self.cipher.advance_nonce() {
            let (payload, tag) = body.split_last_chunk_mut().expect("a frame ends with a tag");
            let result = cipher.decrypt_in_place(payload, tag, &header[..AUTHENTICATED_BYTE_COUNT]);
            result.map_err(|_| LinkError::Authentication)?;
        }
        let (id, mut payload_byte_count) = parse_header(header);
        if header[7] & DIGEST_FLAG != 0 {
            payload_byte_count = verify_digest(id, &body[..payload_byte_count])?;
        }
        (frame.id, frame.payload_byte_count) = (id, payload_byte_count);
        mem::swap(&mut self.buffer, &mut frame.buffer);
        self.buffered_count -= byte_count;
        reserve_bytes(&mut self.buffer, SPECULATIVE_READ_BYTE_COUNT + SLACK_BYTE_COUNT, 0);
        self.buffer[..self.buffered_count].copy_from_slice(&frame.buffer[byte_count..][..self.buffered_count]);
        Ok(())
    }
}
