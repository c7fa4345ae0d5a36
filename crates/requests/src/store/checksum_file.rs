//! Saves the checksum of each page of a large database, so that a start need not read the pages to learn them.
//!
//! The file is only a cache. If it is missing, torn, or from another state of the database, the start verifies the whole
//! store instead. Its first block has a commit's ID and a hash of that and of the other blocks. Those have the checksums
//! after the checkpoint of that commit, and are overwritten in place, so no checksum of an erased page stays.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::files::{BLOCK_BYTE_COUNT, open_private_file};
use super::progress::record_thread_progress;

pub(super) const BLOCK_PAGE_COUNT: usize = BLOCK_BYTE_COUNT as usize / size_of::<u32>();

type Block = [u8; BLOCK_BYTE_COUNT as usize];

fn hash_block(index: usize, block: &[u8]) -> u64 {
    let hash = blake3::Hasher::new().update(&(index as u64).to_le_bytes()).update(block).finalize();
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes hold 8"))
}

pub(super) struct ChecksumFile {
    path: PathBuf,
    /// Of the blocks after the first. Empty if the file is not known to have any.
    block_hashes: Vec<u64>,
}

impl ChecksumFile {
    /// The first `save_checksums` replaces any file at `path`.
    pub fn new(path: PathBuf) -> Self {
        Self { path, block_hashes: Vec::new() }
    }

    /// Also returns the commit's ID, and the checksums by page index. Returns `None` unless the file is intact.
    pub fn load_file(path: &Path) -> Option<(Self, u64, Vec<u32>)> {
        let bytes = fs::read(path).ok()?;
        let (header, blocks): (&Block, &[Block]) = bytes.as_chunks().0.split_first()?;
        let block_hashes = blocks.iter().enumerate().map(|(index, block)| hash_block(index, block)).collect();
        let (file, commit_id) =
            (Self { path: path.to_owned(), block_hashes }, u64::from_le_bytes(*header.first_chunk()?));
        let checksums = blocks.as_flattened().as_chunks().0.iter().map(|&bytes| u32::from_le_bytes(bytes));
        header.starts_with(&file.encode_header(commit_id)).then(|| (file, commit_id, checksums.collect()))
    }

    fn encode_header(&self, commit_id: u64) -> Vec<u8> {
        let hash =
            self.block_hashes.iter().fold(hash_block(usize::MAX, &commit_id.to_le_bytes()), |sum, hash| sum ^ hash);
        [commit_id, hash].map(u64::to_le_bytes).concat()
    }

    pub fn is_saved(&self) -> bool {
        !self.block_hashes.is_empty()
    }

    /// Writes and syncs the blocks that are new or in `changed_blocks`. After an error, the file is removed.
    pub fn save_checksums(
        &mut self,
        commit_id: u64,
        checksums: &[u32],
        changed_blocks: &BTreeSet<usize>,
    ) -> io::Result<()> {
        self.write_blocks(commit_id, checksums, changed_blocks).inspect_err(|_| {
            self.block_hashes.clear();
            let _ = fs::remove_file(&self.path);
        })
    }

    fn write_blocks(&mut self, commit_id: u64, checksums: &[u32], changed_blocks: &BTreeSet<usize>) -> io::Result<()> {
        let file = open_private_file(&self.path)?;
        // Another program may have removed or shortened the file.
        if file.metadata()?.len() != (1 + self.block_hashes.len() as u64) * BLOCK_BYTE_COUNT {
            self.block_hashes.clear();
            file.set_len(0)?;
        }
        let (saved_count, block_count) = (self.block_hashes.len(), checksums.len().div_ceil(BLOCK_PAGE_COUNT));
        self.block_hashes.resize(saved_count.max(block_count), 0);
        for index in changed_blocks.range(..saved_count).copied().chain(saved_count..block_count) {
            let mut block: Block = [0; _];
            let block_checksums = checksums.iter().skip(index * BLOCK_PAGE_COUNT);
            block.as_chunks_mut().0.iter_mut().zip(block_checksums).for_each(|(bytes, sum)| *bytes = sum.to_le_bytes());
            self.block_hashes[index] = hash_block(index, &block);
            file.write_all_at(&block, (1 + index as u64) * BLOCK_BYTE_COUNT)?;
        }
        file.write_all_at(&self.encode_header(commit_id), 0)?;
        file.sync_data().inspect(|()| record_thread_progress())
    }
}
