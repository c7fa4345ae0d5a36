//! Finds out when the owners of saved requests must keep to their shares of the disk.

use std::io;

use super::files::StoreFiles;

/// Exceeds what one call saves.
const MAX_CALL_BYTE_COUNT: u64 = 64 << 20;

impl StoreFiles {
    /// Returns the space that new requests may still use, unless that exceeds the store and one further call together.
    /// No owner can then have exceeded its share.
    pub fn find_scarce_space(&self, reusable_byte_count: u64) -> io::Result<Option<u64>> {
        let free_byte_count = self.get_free_byte_count()?.saturating_add(reusable_byte_count);
        let usable_byte_count = free_byte_count.saturating_sub(self.min_free_byte_count);
        // A damaged database is absent while it is replaced.
        let store_byte_count = std::fs::metadata(self.get_database_path()).map_or(0, |metadata| metadata.len());
        Ok((usable_byte_count < store_byte_count + MAX_CALL_BYTE_COUNT).then_some(usable_byte_count))
    }
}
