//! What the prefix cache compares. The key of a text token is its ID. All images have the same placeholder token, so the key
//! of an image row derives from its attachment instead.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use caldera_vision::Attachment;

use super::block_table::compute_page_hash;
use crate::protocol::PageHash;

/// Set in the key of an image row, and in no token ID.
const IMAGE_KEY_FLAG: u32 = 1 << 31;
/// The keys of this many rows have 248 bits of an attachment's hash. Fewer do not identify it.
const MIN_IDENTIFYING_ROW_COUNT: usize = 8;

/// The attachments of one sequence.
#[derive(Default)]
pub struct PageKeys(pub Arc<[Attachment]>);

impl PageKeys {
    fn list_attachments(&self, positions: Range<usize>) -> &[Attachment] {
        &self.0[Attachment::find_overlapping(&self.0, positions)]
    }

    /// Returns the keys of `positions` of the sequence `token_ids`.
    pub fn list_keys<'a>(&self, token_ids: &'a [u32], positions: Range<usize>) -> Cow<'a, [u32]> {
        let mut keys = Cow::Borrowed(&token_ids[positions.clone()]);
        for attachment in self.list_attachments(positions.clone()) {
            let rows = attachment.get_positions();
            let (start, end) = (rows.start.max(positions.start), rows.end.min(positions.end));
            let image_keys = &mut keys.to_mut()[start - positions.start..end - positions.start];
            let mut reader = blake3::Hasher::new().update(&attachment.get_identity()).finalize_xof();
            reader.set_position(((start - rows.start) * size_of::<u32>()) as u64);
            reader.fill(bytemuck::cast_slice_mut(image_keys));
            image_keys.iter_mut().for_each(|key| *key |= IMAGE_KEY_FLAG);
        }
        keys
    }

    /// Returns the hash of the page at `positions`. It covers the whole identity of every attachment in the page.
    pub fn hash_page(&self, prefix_hash: &PageHash, token_ids: &[u32], positions: Range<usize>) -> PageHash {
        let mut keys = self.list_keys(token_ids, positions.clone());
        for attachment in self.list_attachments(positions) {
            keys.to_mut().extend(attachment.get_identity().as_chunks().0.iter().copied().map(u32::from_le_bytes));
        }
        compute_page_hash(prefix_hash, &keys)
    }

    /// `positions` start a page, and have the keys of a cached page with the same prefix hash. Returns the number of them
    /// that certainly have the same content.
    pub fn count_identified_positions(&self, positions: Range<usize>) -> usize {
        // The prefix hash covers an attachment that starts in an earlier page.
        let is_unidentified = |rows: &Range<usize>| {
            rows.start >= positions.start && rows.end.min(positions.end) - rows.start < MIN_IDENTIFYING_ROW_COUNT
        };
        let mut spans = self.list_attachments(positions.clone()).iter().map(Attachment::get_positions);
        spans.find(is_unidentified).map_or(positions.end, |rows| rows.start) - positions.start
    }
}

#[cfg(test)]
mod tests {
    use caldera_vision::Tile;

    use super::*;

    fn create_keys(first_position: u32, digest_byte: u8) -> PageKeys {
        let tile = Tile { digest: [digest_byte; 32], ..Tile::default() };
        PageKeys([Attachment { first_position, token_count: 70, tile }].into())
    }

    #[test]
    fn only_pages_with_image_rows_depend_on_the_image() {
        let hash_pages =
            |keys: PageKeys| [0, 64, 128, 192].map(|start| keys.hash_page(&[0; 16], &[7; 256], start..start + 64));
        let [text, first, second] = [PageKeys::default(), create_keys(127, 1), create_keys(127, 2)].map(hash_pages);
        assert_eq!([text[0], first[0], second[0]], [compute_page_hash(&[0; 16], &[7; 64]); 3]);
        for index in 1..4 {
            assert!(text[index] != first[index] && first[index] != second[index], "page {index}");
        }
    }

    #[test]
    fn key_of_a_row_does_not_depend_on_the_range() {
        let (keys, token_ids) = (create_keys(20, 1), [7; 100]);
        let all_keys = keys.list_keys(&token_ids, 0..100);
        assert_eq!(all_keys.iter().filter(|&&key| key >= IMAGE_KEY_FLAG).count(), 70);
        for start in 0..100 {
            assert_eq!(keys.list_keys(&token_ids, start..100), &all_keys[start..]);
        }
    }

    #[test]
    fn partial_match_never_ends_in_the_first_rows_of_an_image() {
        let keys = create_keys(70, 1);
        let counts = [64..70, 64..71, 64..77, 64..78, 128..129].map(|range| keys.count_identified_positions(range));
        assert_eq!(counts, [6, 6, 6, 14, 1]);
    }
}
