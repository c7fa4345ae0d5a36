//! The unit of storage: a key and a payload with a checksum, small enough for one SQLite page.
//!
//! SQLite stores a row's columns contiguously, so a frame is `key, MARKER, kind, payload length, payload, checksum` in
//! the file. `scan_frames` therefore finds it without any header, page pointer or index, all of which lack checksums.

use std::borrow::Cow;
use std::io::{self, Read};
use std::ops::Range;

use super::{StoreError, StoreResult};
use crate::api::RequestId;

/// No byte occurs in UTF-8. A client's numbers can spell it, so `split_value` escapes each such sequence.
const MARKER: [u8; 3] = [0xfe, 0xf9, 0xc1];

/// A scan ignores bytes that differ from `MARKER` in more bits.
const MAX_MARKER_DISTANCE: u32 = 2;

/// In an escaped value, it follows two bytes that could start a marker, and is itself far from every byte of one.
const ESCAPE_BYTE: u8 = 0;

/// What precedes a tombstone's key in its SQLite cell: the sizes of the record and its header, and two column types.
const TOMBSTONE_CELL_HEADER: [u8; 4] = [27, 3, 44, 28];

/// What precedes the key of a `FrameKind::Deletion` in its row: the field's name and the value's size in MessagePack.
const DELETION_FIELD_HEADER: [u8; 4] = [0xa1, b'd', 0xc4, 24];

/// The same for a `FrameKind::Expiry`.
const EXPIRY_FIELD_HEADER: [u8; 4] = [0xa1, b'd', 0xc4, 32];

/// With its key and header, a frame stays below the 4,061 bytes from which a table with row IDs uses overflow pages.
pub const MAX_PART_BYTE_COUNT: usize = 4000;

/// The same for a table without row IDs, whose limit is 1,002 bytes.
pub const MAX_ROW_BYTE_COUNT: usize = 960;

const MAX_KEY_BYTE_COUNT: usize = size_of::<PartKey>();

/// The most bytes that `scan_frames` reads from a marker on.
const MAX_DATA_BYTE_COUNT: usize = MAX_PART_BYTE_COUNT + 14;

/// Bounds the time of a scan, since one correction can compute 32,000 checksums.
const MAX_CORRECTION_ATTEMPT_COUNT: usize = 32;

/// The request ID, the first token index, a hash of the whole value, and the part's index. Integers are big-endian.
pub type PartKey = [u8; 28];

/// The request ID, the run count, and that count again.
type ExpiryKey = [u8; 24];

/// The request ID and the frame's index, which is big-endian.
pub type RunsKey = [u8; 20];

pub fn create_runs_key(id: RequestId, index: u32) -> RunsKey {
    let mut key = [0; size_of::<RunsKey>()];
    key[..16].copy_from_slice(&id.0);
    key[16..].copy_from_slice(&index.to_be_bytes());
    key
}

pub fn create_expiry_key(id: RequestId, run_count: u32) -> Vec<u8> {
    [&id.0[..], &run_count.to_le_bytes(), &run_count.to_le_bytes()].concat()
}

/// Returns the run count of an `ExpiryKey`, or `None` if its two copies differ.
pub fn parse_expiry_run_count(key: &[u8]) -> Option<u32> {
    let (prefix, copy) = key.split_last_chunk()?;
    Some(u32::from_le_bytes(*prefix.last_chunk()?)).filter(|run_count| *run_count == u32::from_le_bytes(*copy))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FrameKind {
    Metadata = 1,
    Row = 2,
    /// `State::TOMBSTONE`. It has no length field and half a checksum.
    Tombstone = 3,
    Part = 4,
    LastPart = 5,
    /// `LastPart` of a value from `escape_markers`.
    LastEscapedPart = 6,
    /// Has the layout of `Tombstone`, and lies inside the row of a deleted request. A scan finds it if that row is damaged.
    Deletion = 7,
    /// Like `Deletion`, for an expired request. It has an `ExpiryKey`, since it must not erase a later run.
    Expiry = 8,
    /// Some of the `State::run_ids` that a row has no room for.
    Runs = 9,
}

impl FrameKind {
    fn from_byte(byte: u8) -> Option<Self> {
        [
            Self::Metadata,
            Self::Row,
            Self::Tombstone,
            Self::Part,
            Self::LastPart,
            Self::LastEscapedPart,
            Self::Deletion,
            Self::Expiry,
            Self::Runs,
        ]
        .into_iter()
        .find(|&kind| kind as u8 == byte)
    }

    pub fn is_part(self) -> bool {
        matches!(self, Self::Part | Self::LastPart | Self::LastEscapedPart)
    }

    fn has_payload(self) -> bool {
        !matches!(self, Self::Tombstone | Self::Deletion | Self::Expiry)
    }

    fn get_key_byte_count(self) -> usize {
        match self {
            Self::Expiry => size_of::<ExpiryKey>(),
            Self::Runs => size_of::<RunsKey>(),
            _ if self.is_part() => size_of::<PartKey>(),
            _ => size_of::<RequestId>(),
        }
    }

    /// Returns the byte counts before and after the payload.
    pub fn get_overhead(self) -> (usize, usize) {
        if self.has_payload() { (MARKER.len() + 3, 8) } else { (MARKER.len() + 1, 4) }
    }
}

#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub kind: FrameKind,
    pub key: &'a [u8],
    pub payload: &'a [u8],
}

fn compute_checksum(key: &[u8], bytes: &[u8]) -> blake3::Hash {
    blake3::Hasher::new().update(key).update(bytes).finalize()
}

/// Compares as many bytes as the shorter argument has.
pub fn count_differing_bits(left: &[u8], right: &[u8]) -> u32 {
    left.iter().zip(right).map(|(left, right)| (left ^ right).count_ones()).sum()
}

/// Returns the offset of the first sequence that a scan would examine as a marker.
pub fn find_marker(bytes: &[u8]) -> Option<usize> {
    let to_integer = |[first, second, third]: [u8; 3]| u32::from_le_bytes([first, second, third, 0]);
    bytes
        .array_windows()
        .position(|&window| (to_integer(window) ^ to_integer(MARKER)).count_ones() <= MAX_MARKER_DISTANCE)
}

fn ends_with_marker_prefix(bytes: &[u8]) -> bool {
    bytes.last_chunk::<2>().is_some_and(|prefix| count_differing_bits(&MARKER, prefix) <= MAX_MARKER_DISTANCE)
}

/// The result is at most 1.5 times as long.
fn escape_markers(value: &[u8]) -> Vec<u8> {
    let mut escaped = Vec::with_capacity(value.len());
    for &byte in value {
        let could_end_marker = (byte ^ MARKER[2]).count_ones() <= MAX_MARKER_DISTANCE;
        if (could_end_marker || byte == ESCAPE_BYTE) && ends_with_marker_prefix(&escaped) {
            escaped.push(ESCAPE_BYTE);
        }
        escaped.push(byte);
    }
    escaped
}

fn unescape_markers(escaped: &[u8]) -> Vec<u8> {
    let is_escape = |index: usize| escaped[index] == ESCAPE_BYTE && ends_with_marker_prefix(&escaped[..index]);
    (0..escaped.len()).filter(|&index| !is_escape(index)).map(|index| escaped[index]).collect()
}

/// Returns the kind and the byte count of the `data` value that `bytes` starts with.
fn parse_header(bytes: &[u8]) -> Option<(FrameKind, usize)> {
    let (&kind, remainder) = bytes.strip_prefix(&MARKER)?.split_first()?;
    let kind = FrameKind::from_byte(kind)?;
    let payload_byte_count = if kind.has_payload() { u16::from_le_bytes(*remainder.first_chunk()?).into() } else { 0 };
    let (header_byte_count, checksum_byte_count) = kind.get_overhead();
    (payload_byte_count <= MAX_PART_BYTE_COUNT)
        .then_some((kind, header_byte_count + payload_byte_count + checksum_byte_count))
}

impl<'a> Frame<'a> {
    /// Returns the `data` column.
    pub fn encode_data(&self) -> Vec<u8> {
        let mut data = [&MARKER[..], &[self.kind as u8]].concat();
        if self.kind.has_payload() {
            data.extend((self.payload.len() as u16).to_le_bytes());
            data.extend(self.payload);
        }
        let checksum = compute_checksum(self.key, &data);
        data.extend(&checksum.as_bytes()[..self.kind.get_overhead().1]);
        data
    }

    pub fn from_columns(key: &'a [u8], data: &'a [u8]) -> StoreResult<Self> {
        Self::parse_columns(key, data).ok_or_else(|| {
            let name = key.first_chunk().map_or("a malformed key".into(), |id| RequestId(*id).to_string());
            StoreError::Corrupt(format!("a value of {} bytes under {name} does not match its checksum", data.len()))
        })
    }

    fn parse_columns(key: &'a [u8], data: &'a [u8]) -> Option<Self> {
        let (kind, byte_count) = parse_header(data)?;
        if (key.len(), data.len()) != (kind.get_key_byte_count(), byte_count) {
            return None;
        }
        let (header_byte_count, checksum_byte_count) = kind.get_overhead();
        let (bytes, checksum) = data.split_at(byte_count - checksum_byte_count);
        let is_valid = compute_checksum(key, bytes).as_bytes().starts_with(checksum)
            && (kind != FrameKind::Expiry || parse_expiry_run_count(key).is_some());
        is_valid.then(|| Self { kind, key, payload: &bytes[header_byte_count..] })
    }

    /// Returns the frame whose marker is at `offset`, and the offset of its end.
    fn parse_at(bytes: &'a [u8], offset: usize) -> Option<(Self, usize)> {
        let (kind, byte_count) = parse_header(&bytes[offset..])?;
        let key = &bytes[offset.checked_sub(kind.get_key_byte_count())?..offset];
        Some((Self::parse_columns(key, bytes.get(offset..offset + byte_count)?)?, offset + byte_count))
    }

    /// Returns the frame in `bytes`, the range of a `FrameLocation`, after it has corrected up to one flipped bit there.
    pub fn parse_and_correct(bytes: &'a mut [u8], kind: FrameKind) -> Option<Self> {
        let offset = kind.get_key_byte_count();
        let is_valid = Frame::parse_at(bytes, offset).is_some() || correct_bit(bytes, offset);
        is_valid.then(|| Self::parse_at(bytes, offset))?.map(|(frame, _)| frame)
    }

    pub fn get_id(&self) -> RequestId {
        RequestId(*self.key.first_chunk().expect("every key starts with a request ID"))
    }
}

/// Inverts the bit, if there is one, that makes the frame at `offset` valid. Returns whether it did.
fn correct_bit(bytes: &mut [u8], offset: usize) -> bool {
    let header_end = offset + FrameKind::Part.get_overhead().0;
    let end = parse_header(&bytes[offset..]).map_or(header_end, |(_, byte_count)| offset + byte_count);
    for bit_index in offset.saturating_sub(MAX_KEY_BYTE_COUNT) * 8..end.min(bytes.len()) * 8 {
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        if Frame::parse_at(bytes, offset).is_some() {
            return true;
        }
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
    }
    false
}

/// Makes `key` match `checksum` if at most `bit_count` bits of the two have flipped, from `first_bit_index` on. Returns
/// whether it matches.
fn correct_tombstone_key(
    kind: FrameKind,
    key: &mut [u8],
    checksum: &[u8],
    first_bit_index: usize,
    bit_count: u32,
) -> bool {
    let data = Frame { kind, key, payload: &[] }.encode_data();
    if count_differing_bits(&data[data.len() - checksum.len()..], checksum) <= bit_count {
        return true;
    }
    let Some(remaining_bit_count) = bit_count.checked_sub(1) else { return false };
    for bit_index in first_bit_index..key.len() * 8 {
        key[bit_index / 8] ^= 1 << (bit_index % 8);
        if correct_tombstone_key(kind, key, checksum, bit_index + 1, remaining_bit_count) {
            return true;
        }
        key[bit_index / 8] ^= 1 << (bit_index % 8);
    }
    false
}

/// Repairs the tombstone at `offset` if it has two flipped bits, or if both of its headers and any run count are intact.
/// An erased request could return without it, whereas a tombstone with a damaged random ID selects nothing.
fn correct_tombstone(kind: FrameKind, bytes: &mut [u8], offset: usize) -> Option<()> {
    let (preceding_bytes, data) = bytes.split_at_mut(offset);
    let (preceding_bytes, key) = preceding_bytes.split_at_mut(offset.checked_sub(kind.get_key_byte_count())?);
    let data = data.first_chunk_mut::<8>()?;
    let distance = count_differing_bits(&[&MARKER[..], &[kind as u8]].concat(), data);
    let has_intact_prefix = match kind {
        FrameKind::Expiry => preceding_bytes.ends_with(&EXPIRY_FIELD_HEADER) && parse_expiry_run_count(key).is_some(),
        FrameKind::Deletion => preceding_bytes.ends_with(&DELETION_FIELD_HEADER),
        _ => preceding_bytes.ends_with(&TOMBSTONE_CELL_HEADER),
    };
    let is_repairable = correct_tombstone_key(kind, key, &data[4..], 0, 2u32.checked_sub(distance)?)
        || distance == 0 && has_intact_prefix;
    is_repairable.then(|| data.copy_from_slice(&Frame { kind, key, payload: &[] }.encode_data()))
}

/// Where a scan found a frame in its file.
pub struct FrameLocation {
    /// From the key to the checksum.
    pub range: Range<u64>,
    /// `None` if the frame was corrected, so that the file has other bytes.
    pub payload_offset: Option<u64>,
}

/// Calls `visit` with each frame in `file` that is valid or can be corrected.
pub fn scan_frames(
    mut file: impl Read,
    record_progress: &dyn Fn(),
    mut visit: impl FnMut(Frame, FrameLocation),
) -> io::Result<()> {
    const BLOCK_BYTE_COUNT: usize = 1 << 20;
    let (mut bytes, mut file_offset, mut offset, mut attempt_count) = (Vec::new(), 0, 0, 0);
    loop {
        let is_last_block = file.by_ref().take(BLOCK_BYTE_COUNT as u64).read_to_end(&mut bytes)? < BLOCK_BYTE_COUNT;
        let end = bytes.len().saturating_sub(if is_last_block { MARKER.len() } else { MAX_DATA_BYTE_COUNT });
        while offset < end {
            let distance = count_differing_bits(&MARKER, &bytes[offset..]);
            if distance > MAX_MARKER_DISTANCE {
                offset += 1;
                continue;
            }
            // A marker occurs by chance in hashes, but then rarely before a valid header.
            let mut header = bytes[offset..bytes.len().min(offset + 6)].to_vec();
            header[..MARKER.len()].copy_from_slice(&MARKER);
            let is_checksum_search = distance == 0 && parse_header(&header).is_some();
            let mut is_corrected = false;
            if Frame::parse_at(&bytes, offset).is_none()
                && (!is_checksum_search || attempt_count < MAX_CORRECTION_ATTEMPT_COUNT)
            {
                attempt_count += usize::from(is_checksum_search);
                is_corrected = correct_bit(&mut bytes, offset);
                record_progress();
            }
            for kind in [FrameKind::Tombstone, FrameKind::Deletion, FrameKind::Expiry] {
                is_corrected |=
                    Frame::parse_at(&bytes, offset).is_none() && correct_tombstone(kind, &mut bytes, offset).is_some();
            }
            let Some((frame, frame_end)) = Frame::parse_at(&bytes, offset) else {
                offset += 1;
                continue;
            };
            let range = file_offset + (offset - frame.key.len()) as u64..file_offset + frame_end as u64;
            let payload_offset = (!is_corrected).then_some(file_offset + (offset + frame.kind.get_overhead().0) as u64);
            visit(frame, FrameLocation { range, payload_offset });
            offset = frame_end;
        }
        if is_last_block {
            return Ok(());
        }
        let consumed_byte_count = offset - MAX_KEY_BYTE_COUNT;
        bytes.drain(..consumed_byte_count);
        (file_offset, offset) = (file_offset + consumed_byte_count as u64, MAX_KEY_BYTE_COUNT);
        record_progress();
    }
}

/// The `first_index` of the value that holds a record's body.
pub const BODY_INDEX: u32 = u32::MAX;

/// The same for the body of an object, so that a salvage can decode it without its row.
pub const OBJECT_BODY_INDEX: u32 = BODY_INDEX - 1;

/// The bytes of a `PartKey` that all parts of one value share.
const VALUE_KEY_BYTE_COUNT: usize = 24;

/// Returns the inclusive range of the keys of all parts whose `first_index` is in `first_indexes`.
pub fn get_key_bounds(id: RequestId, first_indexes: [u32; 2]) -> [PartKey; 2] {
    [(first_indexes[0], u32::MIN), (first_indexes[1], u32::MAX)]
        .map(|(first_index, bound)| create_part_key(id, first_index, bound, bound))
}

fn create_part_key(id: RequestId, first_index: u32, value_hash: u32, part_index: u32) -> PartKey {
    let mut key = [0; size_of::<PartKey>()];
    key[..16].copy_from_slice(&id.0);
    key[16..].copy_from_slice([first_index, value_hash, part_index].map(u32::to_be_bytes).as_flattened());
    key
}

/// Returns the key and the `data` column of each part of `value`. The hash in the key keeps a scan from combining them
/// with the parts of a write that was rolled back. No payload contains a marker.
pub fn split_value(
    id: RequestId,
    first_index: u32,
    value: &[u8],
    part_byte_count: usize,
) -> impl Iterator<Item = (PartKey, Vec<u8>)> {
    let value_hash = u32::from_le_bytes(*blake3::hash(value).as_bytes().first_chunk().expect("32 bytes hold 4"));
    let (value, last_kind) = match find_marker(value) {
        Some(_) => (Cow::from(escape_markers(value)), FrameKind::LastEscapedPart),
        None => (Cow::from(value), FrameKind::LastPart),
    };
    let part_count = value.len().div_ceil(part_byte_count);
    (0..part_count).map(move |part_index| {
        let payload = &value[part_index * part_byte_count..value.len().min((part_index + 1) * part_byte_count)];
        let key = create_part_key(id, first_index, value_hash, part_index as u32);
        let kind = if part_index + 1 == part_count { last_kind } else { FrameKind::Part };
        (key, Frame { kind, key: &key, payload }.encode_data())
    })
}

/// Joins parts, in the order of their keys, into values. It drops a value that lacks a part.
#[derive(Default)]
pub struct ValueAssembler {
    /// Of the part that continues `value`.
    next_key: Option<PartKey>,
    value: Vec<u8>,
}

impl ValueAssembler {
    /// Returns (first index, value) at a value's last part.
    pub fn add_part(&mut self, frame: Frame) -> Option<(u32, &[u8])> {
        let mut key = PartKey::try_from(frame.key).ok()?;
        let read_integer = |offset| u32::from_be_bytes(*key[offset..].first_chunk().expect("the key has this field"));
        let (first_index, part_index) = (read_integer(16), read_integer(VALUE_KEY_BYTE_COUNT));
        if part_index == 0 {
            self.value.clear();
        } else if self.next_key != Some(key) {
            return None;
        }
        self.value.extend(frame.payload);
        key[VALUE_KEY_BYTE_COUNT..].copy_from_slice(&(part_index + 1).to_be_bytes());
        self.next_key = Some(key);
        if frame.kind == FrameKind::LastEscapedPart {
            self.value = unescape_markers(&self.value);
        }
        (frame.kind != FrameKind::Part).then_some((first_index, &self.value))
    }
}
