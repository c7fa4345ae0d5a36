//! Detects a damaged write-ahead log. SQLite takes the first invalid frame for the end of the log, and so would silently
//! drop every later commit. The format is in section 4 of <https://www.sqlite.org/fileformat2.html>.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;

use super::files::{convert_read_error, get_wal_path};
use super::frame::count_differing_bits;
use super::sqlite::PAGE_BYTE_COUNT;
use super::{StoreError, StoreResult};

pub const HEADER_BYTE_COUNT: usize = 32;
pub const FRAME_HEADER_BYTE_COUNT: usize = 24;
pub const FRAME_BYTE_COUNT: usize = FRAME_HEADER_BYTE_COUNT + PAGE_BYTE_COUNT;

/// The lowest bit may also be set, for checksums over big-endian words.
const MAGIC_NUMBER: u32 = 0x377f_0682;
const FORMAT_VERSION: u32 = 3_007_000;

fn read_integer(bytes: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(*bytes[offset..].first_chunk().expect("the header has this field"))
}

fn extend_checksum(mut sums: [u32; 2], bytes: &[u8], is_big_endian: bool) -> [u32; 2] {
    let decode_word = if is_big_endian { u32::from_be_bytes } else { u32::from_le_bytes };
    for &[first, second] in bytes.as_chunks::<4>().0.as_chunks::<2>().0 {
        sums[0] = sums[0].wrapping_add(decode_word(first)).wrapping_add(sums[1]);
        sums[1] = sums[1].wrapping_add(decode_word(second)).wrapping_add(sums[0]);
    }
    sums
}

/// Returns a header with a new salt, which no frame matches.
pub fn create_header() -> Vec<u8> {
    let fields = [MAGIC_NUMBER, FORMAT_VERSION, PAGE_BYTE_COUNT as u32, 0, rand::random(), rand::random()];
    let mut header = fields.map(u32::to_be_bytes).concat();
    header.extend(extend_checksum([0; 2], &header, false).map(u32::to_be_bytes).as_flattened());
    header
}

/// Returns `false` if the file ends first.
fn fill_buffer(reader: &mut impl Read, buffer: &mut [u8]) -> StoreResult<bool> {
    match reader.read_exact(buffer) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true).map_err(convert_read_error),
    }
}

/// Returns whether `frame` belongs to the log that has `header`, and holds the page with the zero-based `page_index`.
pub fn is_frame_of_page(frame: &[u8], header: &[u8; HEADER_BYTE_COUNT], page_index: usize) -> bool {
    frame.len() == FRAME_BYTE_COUNT
        && frame[8..16] == header[16..24]
        && read_integer(frame, 0) as usize == page_index + 1
}

/// An invalid frame that may belong to a confirmed commit. A crash during a commit can look the same.
pub struct WalDamage {
    pub first_invalid_index: usize,
    /// The frames of the commits that SQLite accepts.
    pub valid_frame_count: usize,
    /// The first frame of the last of those commits.
    pub last_valid_commit_index: usize,
}

/// Returns `Corrupt` if SQLite would ignore a frame that may belong to a confirmed commit. Call it before SQLite opens
/// the database.
pub fn verify_wal(database_path: &Path) -> StoreResult<()> {
    find_wal_damage(database_path)?.map_or(Ok(()), |WalDamage { first_invalid_index: index, .. }| {
        Err(StoreError::Corrupt(format!("frame {index} of its write-ahead log does not match its checksum")))
    })
}

/// Returns `Corrupt` for an unreadable block, a damaged header, or a log without its database.
pub fn find_wal_damage(database_path: &Path) -> StoreResult<Option<WalDamage>> {
    read_wal(database_path, &mut |_| {})
}

/// Calls `visit` with the zero-based index and the bytes of each page of the commits that SQLite accepts.
pub fn visit_committed_pages(database_path: &Path, visit: &mut dyn FnMut(usize, &[u8])) -> StoreResult<()> {
    let mut uncommitted_frames = Vec::new();
    let mut add_frame = |frame: &[u8; FRAME_BYTE_COUNT]| {
        uncommitted_frames.push(*frame);
        if is_commit_frame(frame) {
            for frame in uncommitted_frames.drain(..) {
                visit((read_integer(&frame, 0) as usize).wrapping_sub(1), &frame[FRAME_HEADER_BYTE_COUNT..]);
            }
        }
    };
    read_wal(database_path, &mut add_frame).map(drop)
}

fn is_commit_frame(frame: &[u8]) -> bool {
    read_integer(frame, 4) != 0
}

type FrameVisitor<'a> = &'a mut dyn FnMut(&[u8; FRAME_BYTE_COUNT]);

/// `visit` gets each frame before the first invalid one.
fn read_wal(database_path: &Path, visit: FrameVisitor) -> StoreResult<Option<WalDamage>> {
    let mut reader = match File::open(get_wal_path(database_path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => BufReader::new(result?),
    };
    let mut header = [0; HEADER_BYTE_COUNT];
    if !fill_buffer(&mut reader, &mut header)? {
        return Ok(None);
    }
    // SQLite deletes the log of an empty database.
    if database_path.metadata()?.len() < PAGE_BYTE_COUNT as u64 {
        return Err(StoreError::Corrupt("it has a write-ahead log, but its database file has no page".into()));
    }
    scan_wal(header, reader, visit)
}

/// `reader` starts after `header`.
fn scan_wal(
    header: [u8; HEADER_BYTE_COUNT],
    mut reader: impl Read,
    visit: FrameVisitor,
) -> StoreResult<Option<WalDamage>> {
    let mut frame = [0; FRAME_BYTE_COUNT];
    let is_big_endian = header[3] & 1 == 1;
    let mut sums = extend_checksum([0; 2], &header[..24], is_big_endian);
    // Zeros match their checksum.
    if read_integer(&header, 0) & !1 != MAGIC_NUMBER || sums != [24, 28].map(|offset| read_integer(&header, offset)) {
        return Err(StoreError::Corrupt("the header of its write-ahead log does not match its checksum".into()));
    }
    let (mut first_invalid_index, mut last_index, mut has_later_commit) = (None, 0, false);
    let (mut valid_frame_count, mut last_valid_commit_index) = (0, 0);
    for frame_index in 0.. {
        if !fill_buffer(&mut reader, &mut frame)? {
            break;
        }
        sums = extend_checksum(extend_checksum(sums, &frame[..8], is_big_endian), &frame[24..], is_big_endian);
        let has_valid_checksum = sums == [16, 20].map(|offset| read_integer(&frame, offset));
        // A frame from before the log restarted has another salt, whose second half is random. No checksum covers the salt.
        let salt_distance = count_differing_bits(&frame[8..16], &header[16..24]);
        if salt_distance > 1 && !has_valid_checksum {
            continue;
        }
        if salt_distance > 0 || !has_valid_checksum {
            first_invalid_index.get_or_insert(frame_index);
        }
        if first_invalid_index.is_none() {
            visit(&frame);
        }
        let is_commit = is_commit_frame(&frame);
        if is_commit && first_invalid_index.is_none() {
            last_valid_commit_index = std::mem::replace(&mut valid_frame_count, frame_index + 1);
        }
        has_later_commit |= is_commit && first_invalid_index.is_some();
        last_index = frame_index;
    }
    // The damage in a last frame may be in the field that marks it as a commit.
    let index = first_invalid_index.filter(|&index| has_later_commit || index == last_index);
    Ok(index.map(|first_invalid_index| WalDamage { first_invalid_index, valid_frame_count, last_valid_commit_index }))
}
