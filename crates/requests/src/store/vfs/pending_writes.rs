//! Merges adjacent writes. SQLite makes two for each frame of a commit, and one for each page of a checkpoint. It relies on
//! none of them before the next sync.

use std::collections::BTreeMap;

use crate::store::sqlite::PAGE_BYTE_COUNT;
use crate::store::wal::FRAME_HEADER_BYTE_COUNT;

/// The default VFS takes less than 128 KiB in one write.
const MAX_PENDING_BYTE_COUNT: usize = (128 << 10) - PAGE_BYTE_COUNT;

#[derive(Default)]
pub struct PendingWrites {
    /// By offset. They do not overlap.
    writes: BTreeMap<usize, Vec<u8>>,
    byte_count: usize,
}

impl PendingWrites {
    pub fn can_add_write(&self, offset: usize, byte_count: usize) -> bool {
        let previous_write = self.writes.range(..offset + byte_count).next_back();
        self.byte_count + byte_count <= MAX_PENDING_BYTE_COUNT
            && previous_write.is_none_or(|(start, bytes)| start + bytes.len() <= offset)
    }

    pub fn add_write(&mut self, offset: usize, bytes: &[u8]) {
        self.byte_count += bytes.len();
        self.writes.insert(offset, bytes.to_vec());
    }

    pub fn list_writes(&self) -> impl Iterator<Item = (usize, &[u8])> {
        self.writes.iter().map(|(&offset, bytes)| (offset, &bytes[..]))
    }

    /// Returns the (offset, bytes) of each system call, in order.
    ///
    /// A kill or a full disk can end a call early. `verify_wal` would take a frame header before an incomplete page for
    /// damage, so all pages are first written with zeros in place of the frame headers.
    pub fn merge_writes(&self) -> Vec<(usize, Vec<u8>)> {
        let is_header = |bytes: &[u8]| bytes.len() == FRAME_HEADER_BYTE_COUNT;
        let zero_header =
            |(offset, bytes)| (offset, if is_header(bytes) { &[0; FRAME_HEADER_BYTE_COUNT][..] } else { bytes });
        let header_count = self.writes.values().filter(|bytes| is_header(bytes)).count();
        let has_both_kinds = (1..self.writes.len()).contains(&header_count);
        let mut calls =
            if has_both_kinds { merge_adjacent_writes(self.list_writes().map(zero_header)) } else { Vec::new() };
        calls.extend(merge_adjacent_writes(self.list_writes()));
        calls
    }
}

fn merge_adjacent_writes<'a>(writes: impl Iterator<Item = (usize, &'a [u8])>) -> Vec<(usize, Vec<u8>)> {
    let mut runs: Vec<(usize, Vec<u8>)> = Vec::new();
    for (offset, bytes) in writes {
        match runs.last_mut() {
            Some((start, run)) if *start + run.len() == offset => run.extend_from_slice(bytes),
            _ => runs.push((offset, bytes.to_vec())),
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::wal::FRAME_BYTE_COUNT;

    #[test]
    fn no_prefix_of_the_calls_writes_a_header_before_its_page() {
        let (mut pending, mut file) = (PendingWrites::default(), vec![0; 3 * FRAME_BYTE_COUNT]);
        for offset in (0..file.len()).step_by(FRAME_BYTE_COUNT) {
            pending.add_write(offset + FRAME_HEADER_BYTE_COUNT, &[1; PAGE_BYTE_COUNT]);
            pending.add_write(offset, &[1; FRAME_HEADER_BYTE_COUNT]);
        }
        for (index, byte) in pending.merge_writes().into_iter().flat_map(|(offset, bytes)| (offset..).zip(bytes)) {
            file[index] = byte;
            assert!(file.chunks(FRAME_BYTE_COUNT).all(|frame| frame.first() <= frame.last()), "after byte {index}");
        }
        assert!(file.iter().all(|&byte| byte == 1));
    }

    #[test]
    fn overlapping_write_needs_a_flush() {
        let mut pending = PendingWrites::default();
        pending.add_write(10, &[0; 10]);
        assert_eq!(
            [5, 6, 10, 19, 20].map(|offset| pending.can_add_write(offset, 5)),
            [true, false, false, false, true]
        );
    }
}
