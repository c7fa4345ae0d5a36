//! The partial results of a tile of queries over one span, with the 8-bit products of `KvType::All8`.
//!
//! Keys and values consist of blocks of 32 tokens by 32 channels. A block has 8 steps of two columns, and a step multiplies
//! each column by four bytes of each query's row. See `journal/attention-8bit.md`.

use super::format::{BLOCK_LINE_COUNT, BLOCK_STEP_COUNT};
use super::groups::SpanGroups;
use super::partial::TileOutput;
use super::softmax::{
    TileScratch, TileStatistics, WEIGHT_SET_GROUP_COUNT, compute_byte_weights, get_weight_word_index,
};
use super::span::{QUERY_STRIDE, SCALE_LINE_COUNT, Tile, WEIGHT_STRIDE, unroll};
use super::{GROUP_TOKEN_COUNT, Line, MAX_HEAD_SIZE, SPAN_GROUP_COUNT};
use crate::activations::BLOCK_WIDTH;
use crate::checksum::compute_terms;
use crate::simd::{LANE_COUNT, Simd, VECTOR_BYTE_COUNT};

const MAX_PREFETCH_TILE_COUNT: usize = 4;
/// Replaces the groups of a set past the last one.
static ZERO_LINES: [Line; BLOCK_LINE_COUNT] = [Line([0.0; LANE_COUNT]); BLOCK_LINE_COUNT];

/// The sums of one query, of which only the first `ByteKernel::COLUMN_COUNT` are used.
type Columns<S> = [<S as Simd>::I32; 2];

/// A tile of `SIZE` queries. If `IS_LAST`, it adds all lines of the span to `TileScratch::line_sum`.
pub(super) struct ByteKernel<'a, S: Simd, const SIZE: usize, const IS_LAST: bool> {
    simd: S,
    tile: &'a Tile<'a>,
    /// The groups that contain the tokens of the last query.
    group_count: usize,
    /// The blocks of a group's keys, and of its values.
    block_count: usize,
    /// For each block, the tile prefetches this many lines of the next span, so the first tiles read it in address order at an
    /// even rate.
    prefetch_line_count: usize,
    /// The group of the next prefetch, and its line among those of the blocks.
    prefetch_position: (usize, usize),
    next_groups: &'a SpanGroups<'a>,
    line_sum: S::I32,
}

impl<'a, S: Simd, const SIZE: usize, const IS_LAST: bool> ByteKernel<'a, S, SIZE, IS_LAST> {
    /// The columns of one pass over a block.
    const COLUMN_COUNT: usize = if S::REGISTER_COUNT >= 32 { 2 } else { 1 };

    #[inline(always)]
    pub(super) fn compute_partials(simd: S, tile: &'a Tile<'a>, scratch: &mut TileScratch, partials: &mut [Line]) {
        let layout = tile.groups.get_layout();
        let block_count = layout.padded_size.min(MAX_HEAD_SIZE) / BLOCK_WIDTH;
        // The unchecked accesses depend on this.
        assert!(layout.byte_count == (SCALE_LINE_COUNT + 2 * block_count * BLOCK_LINE_COUNT) * VECTOR_BYTE_COUNT);
        let (next_groups, share_shift) =
            (tile.next_groups.unwrap_or(tile.groups), tile.tile_count.clamp(1, MAX_PREFETCH_TILE_COUNT).ilog2());
        assert!(next_groups.get_layout().byte_count == layout.byte_count);
        let is_prefetching = tile.next_groups.is_some() && tile.tile_index < 1 << share_shift;
        let prefetch_line_count = if is_prefetching { BLOCK_LINE_COUNT >> share_shift } else { 0 };
        let mut kernel = Self {
            simd,
            tile,
            group_count: tile.token_counts[SIZE - 1].div_ceil(GROUP_TOKEN_COUNT).min(SPAN_GROUP_COUNT),
            block_count,
            prefetch_line_count,
            prefetch_position: (tile.tile_index * (SPAN_GROUP_COUNT >> share_shift), 0),
            next_groups,
            line_sum: simd.splat_i32(0),
        };
        kernel.compute_scores(scratch);
        let token_counts = tile.token_counts.first_chunk().expect("a tile has at most 8 queries");
        let statistics = compute_byte_weights::<S, SIZE>(simd, token_counts, scratch);
        kernel.compute_outputs(scratch, &statistics, partials);
        if IS_LAST {
            scratch.line_sum.add_terms(simd, kernel.line_sum);
        }
    }

    /// Returns the lines from the first to the last that a pass over the columns from `first_column` on reads. The blocks of the
    /// values follow those of the keys.
    #[inline(always)]
    fn begin_pass(&mut self, group_index: usize, block_index: usize, first_column: usize) -> &'a [Line] {
        assert!(block_index < 2 * self.block_count);
        let (group, (next_index, line)) = (self.tile.groups.get_group(group_index), self.prefetch_position);
        let next_group = self.next_groups.get_group(next_index % SPAN_GROUP_COUNT);
        let pair_count = self.prefetch_line_count * Self::COLUMN_COUNT / 4;
        for index in 0..pair_count {
            // SAFETY: `line` is within the blocks, and is a multiple of `2 * pair_count`, which divides their line count.
            unsafe { next_group.prefetch_lines(SCALE_LINE_COUNT + line + 2 * index, 2) };
        }
        let end_line = line + 2 * pair_count;
        self.prefetch_position = if end_line < 2 * self.block_count * BLOCK_LINE_COUNT {
            (next_index, end_line)
        } else {
            (next_index + 1, 0)
        };
        // SAFETY: a group has `2 * block_count` blocks after its scales.
        let block = unsafe { group.get_lines::<BLOCK_LINE_COUNT>(SCALE_LINE_COUNT + block_index * BLOCK_LINE_COUNT) };
        &block[first_column..][..BLOCK_LINE_COUNT - 2 + Self::COLUMN_COUNT]
    }

    #[inline(always)]
    fn load_columns(&mut self, lines: &[Line], step_index: usize) -> Columns<S> {
        let mut columns = [self.simd.splat_i32(0); 2];
        for (index, column) in columns[..Self::COLUMN_COUNT].iter_mut().enumerate() {
            *column = self.simd.load_operand(&lines[2 * step_index + index]);
            if IS_LAST {
                self.line_sum = self.simd.add_i32(self.line_sum, compute_terms(self.simd, *column));
            }
        }
        columns
    }

    /// Adds the products of `columns` and `words[i * STRIDE]` to `sums[i]`, for each query `i`.
    #[inline(always)]
    fn add_products<const STRIDE: usize>(
        &self,
        sums: &mut [Columns<S>; SIZE],
        columns: Columns<S>,
        words: &[i32],
        multiply_add: impl Fn(S::I32, S::I32, S::I32) -> S::I32,
    ) {
        unroll!(QUERY in [0, 1, 2, 3, 4, 5, 6, 7] {
            if let Some(sums) = sums.get_mut(QUERY) {
                let row = self.simd.splat_i32(words[QUERY * STRIDE]);
                for index in 0..Self::COLUMN_COUNT {
                    sums[index] = multiply_add(sums[index], row, columns[index]);
                }
            }
        });
    }

    #[inline(always)]
    fn compute_scores(&mut self, scratch: &mut TileScratch) {
        let (simd, queries) = (self.simd, &self.tile.queries[..SIZE]);
        for pass_index in 0..2 * self.group_count / Self::COLUMN_COUNT {
            let (group_index, first_column) =
                (pass_index * Self::COLUMN_COUNT / 2, pass_index * Self::COLUMN_COUNT % 2);
            if self.tile.tile_index == 0 {
                // SAFETY: a group starts with its scales.
                unsafe { self.next_groups.get_group(group_index).prefetch_lines(0, SCALE_LINE_COUNT) };
            }
            let mut sums = [[simd.splat_i32(0); 2]; SIZE];
            for (sums, query) in sums.iter_mut().zip(queries) {
                *sums = [simd.splat_i32(query.bias_correction); 2];
            }
            for block_index in 0..self.block_count {
                let lines = self.begin_pass(group_index, block_index, first_column);
                let words = &bytemuck::cast_slice(queries)[block_index * BLOCK_STEP_COUNT..]
                    [..(SIZE - 1) * QUERY_STRIDE + BLOCK_STEP_COUNT];
                unroll!(STEP in [0, 1, 2, 3, 4, 5, 6, 7] {
                    let keys = self.load_columns(lines, STEP);
                    self.add_products::<QUERY_STRIDE>(
                        &mut sums,
                        keys,
                        &words[STEP..],
                        #[inline(always)]
                        |sum, query, keys| simd.dot_u8_i8(sum, keys, query),
                    );
                });
            }
            let group = self.tile.groups.get_group(group_index);
            for index in 0..Self::COLUMN_COUNT {
                // SAFETY: a group starts with its scales.
                let scales = unsafe { &group.get_lines::<SCALE_LINE_COUNT>(0)[first_column + index] };
                if IS_LAST {
                    self.line_sum = simd.add_i32(self.line_sum, compute_terms(simd, simd.load_operand(scales)));
                }
                scratch.store_scores(simd, 2 * group_index + first_column + index, scales, queries, (&sums, index));
            }
        }
    }

    #[inline(always)]
    fn compute_outputs(&mut self, scratch: &TileScratch, statistics: &TileStatistics<SIZE>, partials: &mut [Line]) {
        let mut output =
            TileOutput::new(self.simd, self.tile.groups.get_layout(), statistics, partials, self.tile.is_merged);
        for pass_index in 0..2 * self.block_count / Self::COLUMN_COUNT {
            let first_line = pass_index * Self::COLUMN_COUNT;
            let (block_index, first_column) = (self.block_count + first_line / 2, first_line % 2);
            let sums = match S::HAS_BYTE_DOT {
                true => self.multiply_values(scratch, block_index, first_column),
                false => self.multiply_value_sets(scratch, block_index, first_column),
            };
            output.write_sums(self.simd, &sums, first_line, Self::COLUMN_COUNT);
        }
    }

    #[inline(always)]
    fn multiply_values(
        &mut self,
        scratch: &TileScratch,
        block_index: usize,
        first_column: usize,
    ) -> [Columns<S>; SIZE] {
        let (simd, zero) = (self.simd, self.simd.splat_i32(0));
        // `offsets` are the sums of zero weights.
        let (mut sums, mut offsets) = ([[zero; 2]; SIZE], [zero; 2]);
        for group_index in 0..self.group_count {
            let lines = self.begin_pass(group_index, block_index, first_column);
            let words = scratch.get_byte_weights::<SIZE>(group_index, 1);
            unroll!(STEP in [0, 1, 2, 3, 4, 5, 6, 7] {
                let values = self.load_columns(lines, STEP);
                self.add_products::<WEIGHT_STRIDE>(
                    &mut sums,
                    values,
                    &words[get_weight_word_index::<SIZE>(0, STEP)..],
                    #[inline(always)]
                    |sum, weights, values| simd.dot_u8_i8(sum, weights, values),
                );
                if S::UNSIGNED_DOT_BIAS != 0 {
                    for index in 0..Self::COLUMN_COUNT {
                        offsets[index] = simd.dot_u8_i8(offsets[index], zero, values[index]);
                    }
                }
            });
        }
        for sums in &mut sums {
            *sums = [simd.sub_i32(sums[0], offsets[0]), simd.sub_i32(sums[1], offsets[1])];
        }
        sums
    }

    /// Equals `multiply_values`, but widens its 16-bit sums only once for each set of weights, whose total is limited.
    #[inline(always)]
    fn multiply_value_sets(
        &mut self,
        scratch: &TileScratch,
        block_index: usize,
        first_column: usize,
    ) -> [Columns<S>; SIZE] {
        let (simd, zero) = (self.simd, self.simd.splat_i32(0));
        let mut sums = [[zero; 2]; SIZE];
        for set_index in 0..self.group_count.div_ceil(WEIGHT_SET_GROUP_COUNT) {
            let first_group = set_index * WEIGHT_SET_GROUP_COUNT % SPAN_GROUP_COUNT;
            let mut passes = [self.begin_pass(first_group, block_index, first_column); WEIGHT_SET_GROUP_COUNT];
            unroll!(GROUP in [1, 2, 3] {
                passes[GROUP] = self.begin_pass(first_group + GROUP, block_index, first_column);
                if first_group + GROUP >= self.group_count {
                    passes[GROUP] = &ZERO_LINES[..passes[0].len()];
                }
            });
            let words = scratch.get_byte_weights::<SIZE>(first_group, WEIGHT_SET_GROUP_COUNT);
            unroll!(STEP in [0, 1, 2, 3, 4, 5, 6, 7] {
                let mut pair_sums = [[zero; 2]; SIZE];
                unroll!(GROUP in [0, 1, 2, 3] {
                    let values = self.load_columns(passes[GROUP], STEP);
                    self.add_products::<WEIGHT_STRIDE>(
                        &mut pair_sums,
                        values,
                        &words[get_weight_word_index::<SIZE>(GROUP, STEP)..],
                        #[inline(always)]
                        |sum, weights, values| simd.dot_u7_i8_pairs(sum, weights, values),
                    );
                });
                for (sums, pair_sums) in sums.iter_mut().zip(pair_sums) {
                    for index in 0..Self::COLUMN_COUNT {
                        sums[index] = simd.add_pairs(sums[index], pair_sums[index]);
                    }
                }
                // Without this, the compiler delays the additions, and spills their terms.
                std::hint::black_box(&mut sums);
            });
        }
        sums
    }
}
