//! One indexer chooses the best blocks of consecutive index keys for each row, and later indexers select only within those.

use std::ops::Range;

/// A row with at most `block_count` blocks has all of them as candidates, and no entries here.
#[derive(Default)]
pub struct CandidateBlocks {
    pub(super) shape: BlockShape,
    /// For each row, its ascending block indexes.
    pub(super) blocks: Vec<u32>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct BlockShape {
    block_count: usize,
    block_size: usize,
}

pub enum CandidateUse<'a> {
    None,
    /// A block's score is the greatest of its keys', and the last block is always chosen. Ties go to the earlier block.
    Choose(&'a mut CandidateBlocks),
    /// The blocks were chosen for the same rows, and have at least as many keys as a selection.
    Restrict(&'a CandidateBlocks),
}

impl CandidateBlocks {
    pub fn set_shape(&mut self, block_count: usize, block_size: usize) {
        self.shape = BlockShape { block_count, block_size };
    }

    /// Returns `None` if all `key_count` keys of `row` are candidates.
    #[inline(always)]
    pub(super) fn select_row(&self, row: usize, key_count: usize) -> Option<RowCandidates<'_>> {
        let indexes = self.shape.locate_row(row, key_count)?;
        Some(RowCandidates { blocks: &self.blocks[indexes], block_size: self.shape.block_size })
    }
}

impl BlockShape {
    /// Returns the row's part of `CandidateBlocks::blocks`, if it needs one.
    #[inline(always)]
    pub(super) fn locate_row(self, row: usize, key_count: usize) -> Option<Range<usize>> {
        (key_count > self.block_count * self.block_size).then(|| row * self.block_count..(row + 1) * self.block_count)
    }

    /// Replaces `block_scores` with those of the blocks of `scores`, which have no NaN.
    pub(super) fn score_blocks(self, scores: &[f32], block_scores: &mut Vec<f32>) {
        let keep_greater = |max: f32, &score: &f32| if score > max { score } else { max };
        let complete_blocks = scores[..scores.len() - 1].chunks_exact(self.block_size);
        block_scores.clear();
        block_scores
            .extend(complete_blocks.map(|block| block.iter().fold(f32::NEG_INFINITY, keep_greater).min(f32::MAX)));
        block_scores.push(f32::INFINITY);
    }
}

#[derive(Clone, Copy)]
pub(super) struct RowCandidates<'a> {
    blocks: &'a [u32],
    block_size: usize,
}

impl RowCandidates<'_> {
    #[inline(always)]
    pub(super) fn overlaps_keys(self, keys: Range<usize>) -> bool {
        let index = self.blocks.partition_point(|&block| (block as usize + 1) * self.block_size <= keys.start);
        self.blocks.get(index).is_some_and(|&block| block as usize * self.block_size < keys.end)
    }

    /// Replaces `candidate_scores` with the candidates' elements of `scores`.
    pub(super) fn gather_scores(self, scores: &[f32], candidate_scores: &mut Vec<f32>) {
        candidate_scores.clear();
        for start in self.blocks.iter().map(|&block| block as usize * self.block_size) {
            candidate_scores.extend_from_slice(&scores[start..scores.len().min(start + self.block_size)]);
        }
    }

    /// Maps an index into the result of `gather_scores` to that of its key.
    pub(super) fn get_key_index(self, index: u32) -> u32 {
        let block_size = self.block_size as u32;
        self.blocks[(index / block_size) as usize] * block_size + index % block_size
    }
}
