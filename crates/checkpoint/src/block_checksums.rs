//! Ties every read of a model file to its hashes, which may have been computed long before.
//!
//! Damage on a disk changes no attribute of a file. So each block has a checksum, from its first read or from a cached
//! hash, and all later ones must agree with it.

use std::sync::atomic::{AtomicU64, Ordering};

/// Reads are extended to whole blocks. The checksums of a model of 560 GB take 17 MB.
pub(crate) const BLOCK_BYTE_COUNT: usize = 256 << 10;

/// The checksum of a block that has not been read.
const UNKNOWN_CHECKSUM: u64 = 0;

pub(crate) struct BlockChecksums(Box<[AtomicU64]>);

pub(crate) fn compute_checksum(block: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(block).max(UNKNOWN_CHECKSUM + 1)
}

impl BlockChecksums {
    pub fn new(file_byte_count: u64) -> Self {
        Self((0..file_byte_count.div_ceil(BLOCK_BYTE_COUNT as u64)).map(|_| UNKNOWN_CHECKSUM.into()).collect())
    }

    /// Returns false if the block already has another checksum.
    pub fn record_checksum(&self, block_index: usize, checksum: u64) -> bool {
        let result =
            self.0[block_index].compare_exchange(UNKNOWN_CHECKSUM, checksum, Ordering::Relaxed, Ordering::Relaxed);
        result.err().is_none_or(|previous| previous == checksum)
    }

    pub fn list_checksums(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|checksum| checksum.load(Ordering::Relaxed))
    }
}

impl std::fmt::Debug for BlockChecksums {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("BlockChecksums").finish_non_exhaustive()
    }
}
