//! The form in which a request holds its images.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A hash of a tile's size and pixels.
pub type TileDigest = [u8; 32];

/// The resized pixels of one pass through the encoder: an image, or a part of one.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tile {
    pub width: u32,
    pub height: u32,
    pub digest: TileDigest,
    /// A PNG file with 8 bits per sample.
    pub compressed_pixels: Bytes,
}

/// A tile, and the placeholder tokens of a prompt whose embeddings its rows replace.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    pub first_position: u32,
    pub token_count: u32,
    pub tile: Tile,
}

impl Attachment {
    pub fn get_positions(&self) -> Range<usize> {
        self.first_position as usize..self.first_position as usize + self.token_count as usize
    }

    /// Returns the indexes of those of `attachments` that overlap `positions`. They must be ordered and disjoint.
    pub fn find_overlapping(attachments: &[Self], positions: Range<usize>) -> Range<usize> {
        let start = attachments.partition_point(|attachment| attachment.get_positions().end <= positions.start);
        let end = attachments.partition_point(|attachment| attachment.get_positions().start < positions.end);
        start..end.max(start)
    }

    /// Returns what every hash of a prefix that includes one of these rows must cover.
    pub fn get_identity(&self) -> [u8; 40] {
        let mut identity = [0; 40];
        identity[..32].copy_from_slice(&self.tile.digest);
        identity[32..36].copy_from_slice(&self.first_position.to_le_bytes());
        identity[36..].copy_from_slice(&self.token_count.to_le_bytes());
        identity
    }

    /// Returns about the size of `attachments`, in memory and when saved.
    pub fn count_bytes(attachments: &[Self]) -> usize {
        attachments.iter().map(|attachment| size_of::<Self>() + attachment.tile.compressed_pixels.len()).sum()
    }
}
