//! Overwrites a file that has client text before it is unlinked, also if some of its blocks cannot be written.

use std::fs;
use std::io;
use std::ops::Range;
use std::path::Path;

use caldera_system::{is_unreadable_block, overwrite_blocks};

use super::files::{BLOCK_BYTE_COUNT, StoreFiles, open_private_file};
use super::salvage::SourceFile;

const CHUNK_BYTE_COUNT: u64 = 64 << 10;
const SYNC_BYTE_COUNT: u64 = 16 << 20;

/// More of these in one file mean that the whole device fails, which may be transient.
const MAX_UNWRITABLE_BLOCK_COUNT: usize = 32;

fn write_zeros(file: &SourceFile, range: &Range<u64>) -> io::Result<()> {
    for offset in range.clone().step_by(CHUNK_BYTE_COUNT as usize) {
        overwrite_blocks(file, vec![0; CHUNK_BYTE_COUNT.min(range.end - offset) as usize], offset)?;
    }
    file.sync_data()
}

/// The caller must sync the directory.
pub(super) fn erase_file(path: &Path, record_progress: &dyn Fn()) -> io::Result<()> {
    let file = SourceFile::from(open_private_file(path)?);
    let (byte_count, mut failed_ranges) = (file.metadata()?.len(), Vec::new());
    let offsets = (0..byte_count).step_by(SYNC_BYTE_COUNT as usize);
    let mut ranges = Vec::from_iter(offsets.map(|offset| offset..byte_count.min(offset + SYNC_BYTE_COUNT)));
    while let Some(range) = ranges.pop() {
        let block_count = (range.end - range.start).div_ceil(BLOCK_BYTE_COUNT);
        match write_zeros(&file, &range) {
            // With a page cache only the sync fails, and it does not name the block.
            Err(error) if is_unreadable_block(&error) && block_count > 1 => {
                let middle = range.start + block_count / 2 * BLOCK_BYTE_COUNT;
                ranges.extend([range.start..middle, middle..range.end]);
            }
            Err(error) if is_unreadable_block(&error) && failed_ranges.len() < MAX_UNWRITABLE_BLOCK_COUNT => {
                failed_ranges.push(range);
            }
            result => result?,
        }
        record_progress();
    }
    let mut unwritable_count = 0;
    for range in failed_ranges {
        // A block counts as unwritable only if it fails again after the device has written another file.
        match StoreFiles::new(path.parent().expect("a file has a directory")).sync_probe(BLOCK_BYTE_COUNT) {
            Err(error) if is_unreadable_block(&error) => return Err(error),
            // A full disk has no block for that file.
            _ => unwritable_count += usize::from(write_zeros(&file, &range).is_err()),
        }
        record_progress();
    }
    if unwritable_count > 0 {
        let file = path.display();
        tracing::error!(%file, unwritable_count, "cannot overwrite some blocks of a file; replace and wipe this disk");
    }
    fs::remove_file(path)
}
