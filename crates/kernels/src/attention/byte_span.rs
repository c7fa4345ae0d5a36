//! The partial results of a tile of queries over one span, with the 8-bit products of `KvType::All8`.
//!
//! Keys and values consist of blocks of 32 tokens by 32 channels. A block has 8 steps of two columns, and a step multiplies
//! each column by four bytes of each query's row. See `journal/attention-8bit.md`.

use caldera_system::prefetch_line;

use super::format::{BLOCK_LINE_COUNT, BLOCK_STEP_COUNT, SCALE_BYTE_COUNT};
use super::partial::get_partial_line_count;
use super::softmax::{TileScratch, TileStatistics, WEIGHT_SET_GROUP_COUNT, compute_byte_weights};
use super::span::{QUERY_STRIDE, SCALE_LINE_COUNT, Tile, WEIGHT_STRIDE, unroll};
use super::{GROUP_TOKEN_COUNT, Line, MAX_HEAD_SIZE, SPAN_GROUP_COUNT};
use crate::activations::BLOCK_WIDTH;
use crate::simd::{Simd, VECTOR_BYTE_COUNT};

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
    /// Each step prefetches this many bytes of the next span, so all tiles together read it at an even rate.
    prefetch_stride: usize,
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
        let mut kernel = Self {
            simd,
            tile,
            group_count: tile.token_counts[SIZE - 1].div_ceil(GROUP_TOKEN_COUNT).min(SPAN_GROUP_COUNT),
            block_count,
            prefetch_stride: match tile.next_groups.is_some() && tile.tile_index < tile.tile_count.max(1) {
                true => (Self::COLUMN_COUNT * VECTOR_BYTE_COUNT).div_ceil(tile.tile_count.max(1)),
                false => 0,
            },
            line_sum: simd.splat_i32(0),
        };
        kernel.compute_scores(scratch);
        let token_counts = tile.token_counts.first_chunk().expect("a tile has at most 8 queries");
        let statistics = compute_byte_weights::<S, SIZE>(simd, token_counts, scratch);
        kernel.compute_outputs(scratch, &statistics, partials);
        if IS_LAST {
            scratch.line_sum.add_lines(simd, &[bytemuck::cast(simd.to_array_i32(kernel.line_sum))]);
        }
    }

    /// Returns what the pass over the columns from `first_column` on reads. The blocks of the values follow those of the keys.
    #[inline(always)]
    fn select_pass(&self, group_index: usize, block_index: usize, first_column: usize) -> BlockPass<'a> {
        let Tile { groups, next_groups, tile_index, .. } = *self.tile;
        assert!(block_index < 2 * self.block_count);
        let pass_index = (2 * (2 * tile_index * self.block_count + block_index) + first_column) / Self::COLUMN_COUNT;
        let prefetch_offset = SCALE_BYTE_COUNT + pass_index * BLOCK_STEP_COUNT * self.prefetch_stride;
        let mut prefetch_address = next_groups.unwrap_or(groups).get_group(group_index).get_address(prefetch_offset);
        if Self::COLUMN_COUNT == 2 && self.prefetch_stride > VECTOR_BYTE_COUNT {
            // A step prefetches at most one line. A branch there would make the compiler spill all its operands.
            for _ in 0..BLOCK_STEP_COUNT {
                prefetch_line::<false>(prefetch_address);
                prefetch_address = prefetch_address.wrapping_add(VECTOR_BYTE_COUNT);
            }
        }
        BlockPass {
            // SAFETY: a group has `2 * block_count` blocks after its scales.
            lines: unsafe {
                groups.get_group(group_index).get_lines(SCALE_LINE_COUNT + block_index * BLOCK_LINE_COUNT)
            },
            first_column,
            prefetch_address,
            is_summed: IS_LAST && (S::HAS_BYTE_DOT || group_index < self.group_count),
        }
    }

    #[inline(always)]
    fn load_columns(&mut self, pass: &BlockPass, step_index: usize) -> Columns<S> {
        let address = pass.prefetch_address.wrapping_add(step_index * self.prefetch_stride.min(VECTOR_BYTE_COUNT));
        prefetch_line::<false>(address);
        let mut columns = [self.simd.splat_i32(0); 2];
        for (index, column) in columns[..Self::COLUMN_COUNT].iter_mut().enumerate() {
            *column = self.simd.load_operand(&pass.lines[2 * step_index + pass.first_column + index]);
            if pass.is_summed {
                self.line_sum = self.simd.add_i32(self.line_sum, *column);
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
            if let (0, Some(next_groups)) = (self.tile.tile_index, self.tile.next_groups) {
                for column in first_column..first_column + Self::COLUMN_COUNT {
                    prefetch_line::<false>(next_groups.get_group(group_index).get_address(column * VECTOR_BYTE_COUNT));
                }
            }
            let mut sums = [[simd.splat_i32(0); 2]; SIZE];
            for (sums, query) in sums.iter_mut().zip(queries) {
                *sums = [simd.splat_i32(query.bias_correction); 2];
            }
            for block_index in 0..self.block_count {
                let pass = self.select_pass(group_index, block_index, first_column);
                let words = &bytemuck::cast_slice(queries)[block_index * BLOCK_STEP_COUNT..];
                unroll!(STEP in [0, 1, 2, 3, 4, 5, 6, 7] {
                    let keys = self.load_columns(&pass, STEP);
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
                    self.line_sum = simd.add_i32(self.line_sum, simd.load_operand(scales));
                }
                scratch.store_scores(simd, 2 * group_index + first_column + index, scales, queries, (&sums, index));
            }
        }
    }

    #[inline(always)]
    fn compute_outputs(&mut self, scratch: &TileScratch, statistics: &TileStatistics<SIZE>, partials: &mut [Line]) {
        let (simd, line_count) = (self.simd, get_partial_line_count(self.tile.groups.get_layout()));
        let partials = &mut partials[..SIZE * line_count];
        for pass_index in 0..2 * self.block_count / Self::COLUMN_COUNT {
            let first_line = pass_index * Self::COLUMN_COUNT;
            let (block_index, first_column) = (self.block_count + first_line / 2, first_line % 2);
            let sums = match S::HAS_BYTE_DOT {
                true => self.multiply_values(scratch, block_index, first_column),
                false => self.multiply_value_sets(scratch, block_index, first_column),
            };
            unroll!(QUERY in [0, 1, 2, 3, 4, 5, 6, 7] {
                if let Some(sums) = sums.get(QUERY) {
                    let scale = simd.splat_f32(statistics.weight_scales.get_value(QUERY));
                    let lines = &mut partials[QUERY * line_count + first_line..][..Self::COLUMN_COUNT];
                    for (line, &sum) in lines.iter_mut().zip(sums) {
                        line.0 = simd.to_array_f32(simd.mul_f32(simd.convert_to_f32(sum), scale));
                    }
                }
            });
        }
        statistics.write_lines(line_count, partials);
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
            let pass = self.select_pass(group_index, block_index, first_column);
            unroll!(STEP in [0, 1, 2, 3, 4, 5, 6, 7] {
                let values = self.load_columns(&pass, STEP);
                self.add_products::<WEIGHT_STRIDE>(
                    &mut sums,
                    values,
                    scratch.get_byte_weights::<SIZE>(group_index, STEP),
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
            let mut passes = [self.select_pass(first_group, block_index, first_column); WEIGHT_SET_GROUP_COUNT];
            unroll!(GROUP in [1, 2, 3] {
                passes[GROUP] = self.select_pass(first_group + GROUP, block_index, first_column);
            });
            for step_index in 0..BLOCK_STEP_COUNT {
                let mut pair_sums = [[zero; 2]; SIZE];
                unroll!(GROUP in [0, 1, 2, 3] {
                    let values = self.load_columns(&passes[GROUP], step_index);
                    self.add_products::<WEIGHT_STRIDE>(
                        &mut pair_sums,
                        values,
                        scratch.get_byte_weights::<SIZE>(first_group + GROUP, step_index),
                        #[inline(always)]
                        |sum, weights, values| simd.dot_u7_i8_pairs(sum, weights, values),
                    );
                });
                for (sums, pair_sums) in sums.iter_mut().zip(pair_sums) {
                    for index in 0..Self::COLUMN_COUNT {
                        sums[index] = simd.add_pairs(sums[index], pair_sums[index]);
                    }
                }
            }
        }
        sums
    }
}

#[derive(Clone, Copy)]
struct BlockPass<'a> {
    lines: &'a [Line; BLOCK_LINE_COUNT],
    first_column: usize,
    prefetch_address: *const u8,
    /// False for a group past the span's last one, which repeats the first with zero weights.
    is_summed: bool,
}
