//! The bytes of a token-major page that a `TokenCopy` needs.

use std::ops::Range;

use super::super::token_copy::CopiedPart;
use super::format::PageLayout;
use crate::simd::LANE_COUNT;

impl PageLayout {
    pub(in super::super) fn list_copied_parts(&self, tokens: Range<usize>) -> Vec<CopiedPart> {
        let describe_head = |head| {
            let [starts, ends] =
                [tokens.start, tokens.end].map(|token| self.locate_token(head, self.count_records(token)));
            CopiedPart { ranges: std::array::from_fn(|index| starts[index]..ends[index]), checked_bytes: None }
        };
        let mut parts: Vec<_> = (0..self.shape.head_count).map(describe_head).collect();
        let index_range = self.get_index_range();
        if !index_range.is_empty() {
            let (key_start, end) = (index_range.start + self.count_index_keys() * size_of::<f32>(), index_range.end);
            // A line has a part of each of `LANE_COUNT` keys.
            let (token_count, byte_count) =
                (LANE_COUNT * self.shape.index_pool_size, LANE_COUNT * self.index_key.get_byte_count());
            let keys = key_start + tokens.start / token_count * byte_count
                ..key_start + tokens.end.div_ceil(token_count) * byte_count;
            parts.push(CopiedPart { ranges: [self.locate_pool_slots(tokens), 0..0, 0..0], checked_bytes: None });
            let ranges = [index_range.start..key_start, keys, end..end];
            parts.push(CopiedPart { ranges, checked_bytes: Some((index_range, end)) });
        }
        parts
    }
}
