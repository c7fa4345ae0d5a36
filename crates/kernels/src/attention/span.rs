//! The partial results of a tile of queries over one span: the dot products before and after the softmax.
//!
//! Both multiply a few rows (queries) by a few columns (vectors of 16 keys, or of 16 channels of the values). Each
//! unpacked vector serves all rows, and each broadcast pair of a row serves all columns.
//!
//! The loop over the keys prefetches the values, and the loop over the values prefetches the keys of the next span.

use super::byte_span::ByteKernel;
use super::format::{KEY_QUAD_CHANNEL_COUNT, KvType, QuantizedHead, SCALE_BYTE_COUNT, unpack_vector};
use super::groups::{Group, SpanGroups};
use super::partial::TileOutput;
use super::softmax::{GroupWeights, TileScratch, TileStatistics, compute_weights};
use super::winograd::{MIN_TILE_COUNT, add_crossed_product, has_headroom, is_winograd_enabled};
use super::{GROUP_TOKEN_COUNT, Line, MAX_HEAD_SIZE, MAX_TILE_SIZE, SPAN_GROUP_COUNT};
use crate::activations::BLOCK_WIDTH;
use crate::checksum::LineSum;
use crate::simd::{Simd, VECTOR_BYTE_COUNT};

/// The key columns of a page.
const MAX_COLUMN_COUNT: usize = 4;
pub(super) const SCALE_LINE_COUNT: usize = SCALE_BYTE_COUNT / VECTOR_BYTE_COUNT;
/// The quads of 32 channels of 16 keys, or of 16 values.
const BLOCK_QUAD_COUNT: usize = BLOCK_WIDTH / KEY_QUAD_CHANNEL_COUNT;
/// The distances between the pairs of two queries.
pub(super) const QUERY_STRIDE: usize = size_of::<QuantizedHead>() / size_of::<i32>();
pub(super) const WEIGHT_STRIDE: usize = size_of::<GroupWeights>() / size_of::<i32>();

/// Repeats `$body` with the constant `$index` set to each value.
macro_rules! unroll {
    ($index:ident in [$($value:literal),*] $body:block) => { $({ const $index: usize = $value; $body })* };
}
pub(super) use unroll;

/// Queries that share the loads of one span.
pub(super) struct Tile<'a> {
    pub(super) groups: &'a SpanGroups<'a>,
    pub(super) next_groups: Option<&'a SpanGroups<'a>>,
    pub(super) queries: &'a [QuantizedHead],
    /// How many tokens of the span each query attends to: at least 1, in ascending order.
    pub(super) token_counts: &'a [usize; MAX_TILE_SIZE],
    /// The index of this tile among those of the span, which divide the prefetch of `next_groups`.
    pub(super) tile_index: usize,
    pub(super) tile_count: usize,
    /// The last tile reads every group of the span, and adds its lines to `TileScratch::line_sum`.
    pub(super) is_last: bool,
    /// Whether the results merge into those in `partials`, instead of replacing them.
    pub(super) is_merged: bool,
}

/// Returns how many of `query_count` queries the next tile takes: a power of two whose sums fit in registers.
#[inline(always)]
pub(super) fn get_tile_size<S: Simd>(query_count: usize) -> usize {
    1 << query_count.min(MAX_TILE_SIZE).min(S::REGISTER_COUNT / 2).ilog2()
}

/// Returns the number of vector sums for each of `tile_size` queries. With 32 registers, they take at most half.
const fn get_sum_count<S: Simd>(tile_size: usize) -> usize {
    match (S::REGISTER_COUNT, tile_size) {
        (..32, _) => 1,
        (_, MAX_TILE_SIZE) => 2,
        _ => MAX_COLUMN_COUNT,
    }
}

type Columns<S> = [<S as Simd>::I32; MAX_COLUMN_COUNT];

/// Adds the products of `vectors` and `pairs[i * STRIDE + PAIR]` to `sums[i][first_sum..]`, for each query `i`.
#[inline(always)]
fn add_products<S: Simd, const STRIDE: usize, const PAIR: usize>(
    simd: S,
    vectors: &[S::I32],
    pairs: &[i32],
    sums: &mut [Columns<S>],
    first_sum: usize,
) {
    unroll!(QUERY in [0, 1, 2, 3, 4, 5, 6, 7] {
        if let Some(sums) = sums.get_mut(QUERY) {
            // A memory operand saves the broadcast instruction, but loads once per column. Using it for every fourth
            // query balances the vector dispatch slots against the load ports.
            let is_operand = QUERY % 4 == 1 && vectors.len() <= 2;
            let pair = simd.splat_i32(pairs[QUERY * STRIDE + PAIR]);
            for (sum, &vector) in sums[first_sum..].iter_mut().zip(vectors) {
                *sum = match is_operand {
                    true => simd.dot_i16_operand::<STRIDE, QUERY, PAIR>(*sum, vector, pairs),
                    false => simd.dot_i16(*sum, vector, pair),
                };
            }
        }
    });
}

/// Like two calls of `add_products` for the pairs from `first_pair` on and two columns, of which the first takes
/// Winograd's form without the self products. `vectors` is indexed `[pair][column]`.
#[inline(always)]
fn add_winograd_products<S: Simd, const STRIDE: usize>(
    simd: S,
    vectors: [Columns<S>; 2],
    pairs: &[i32],
    first_pair: usize,
    sums: &mut [Columns<S>],
) {
    unroll!(QUERY in [0, 1, 2, 3, 4, 5, 6, 7] {
        if let Some([first_sum, second_sum, ..]) = sums.get_mut(QUERY) {
            let index = QUERY * STRIDE + first_pair;
            let row = [simd.splat_i32(pairs[index]), simd.splat_i32(pairs[index + 1])];
            *second_sum = simd.dot_i16(*second_sum, vectors[0][1], row[0]);
            *first_sum = add_crossed_product(simd, *first_sum, row, [vectors[0][0], vectors[1][0]]);
            *second_sum = simd.dot_i16(*second_sum, vectors[1][1], row[1]);
        }
    });
}

impl Tile<'_> {
    /// Writes one partial result per query to `partials`.
    #[inline(always)]
    pub(super) fn compute_partials<S: Simd>(&self, simd: S, scratch: &mut TileScratch, partials: &mut [Line]) {
        let kv_type = self.groups.get_layout().kv_type;
        macro_rules! call_kernel {
            ($size:literal, $key_bits:literal, $value_bits:literal, $is_winograd:literal) => {
                simd.vectorize(
                    #[inline(always)]
                    || {
                        TileKernel::<S, $size, { $key_bits / 4 }, { $value_bits / 4 }, $is_winograd>::new(simd, self)
                            .compute_partials::<$value_bits>(scratch, partials)
                    },
                )
            };
            ($size:literal, $is_last:literal) => {
                simd.vectorize(
                    #[inline(always)]
                    || ByteKernel::<S, $size, $is_last>::compute_partials(simd, self, scratch, partials),
                )
            };
            ($size:literal) => {
                match kv_type {
                    KvType::K8V8 => call_kernel!($size, 8, 8, false),
                    KvType::K12V8 => call_kernel!($size, 12, 8, false),
                    KvType::K16V16 => call_kernel!($size, 16, 16, false),
                    KvType::All8 if self.is_last => call_kernel!($size, true),
                    KvType::All8 => call_kernel!($size, false),
                }
            };
        }
        if self.tile_index == 0 {
            scratch.product_group_count = 0;
        }
        if const { S::REGISTER_COUNT >= 32 }
            && is_winograd_enabled(simd, self.groups.get_layout().padded_size)
            && self.queries.len() == MAX_TILE_SIZE
            && self.tile_count >= MIN_TILE_COUNT
            && self.queries.iter().all(|query| has_headroom(query, kv_type.get_key_bits()))
        {
            match kv_type {
                KvType::K8V8 => return call_kernel!(8, 8, 8, true),
                KvType::K12V8 => return call_kernel!(8, 12, 8, true),
                KvType::K16V16 | KvType::All8 => {}
            }
        }
        match self.queries.len() {
            8 if const { S::REGISTER_COUNT >= 16 } => call_kernel!(8),
            4 if const { S::REGISTER_COUNT >= 8 } => call_kernel!(4),
            2 => call_kernel!(2),
            1 => call_kernel!(1),
            size => unreachable!("tile size {size} is not a result of get_tile_size"),
        }
    }
}

/// A tile of `SIZE` queries, whose quads of keys and values have `KEY_QUAD` and `VALUE_QUAD` lines.
struct TileKernel<'a, S, const SIZE: usize, const KEY_QUAD: usize, const VALUE_QUAD: usize, const IS_WINOGRAD: bool> {
    simd: S,
    tile: &'a Tile<'a>,
    /// The groups that contain the tokens of the last query.
    group_count: usize,
    /// The blocks of 32 channels of a head.
    block_count: usize,
    /// The line of a group at which its values start.
    first_value_line: usize,
}

impl<'a, S: Simd, const SIZE: usize, const KEY_QUAD: usize, const VALUE_QUAD: usize, const IS_WINOGRAD: bool>
    TileKernel<'a, S, SIZE, KEY_QUAD, VALUE_QUAD, IS_WINOGRAD>
{
    /// Whether the loops add the lines that they read. Without registers to spare, a separate pass is faster.
    const IS_SUM_FUSED: bool = S::REGISTER_COUNT >= 32 && !IS_WINOGRAD;

    #[inline(always)]
    fn new(simd: S, tile: &'a Tile<'a>) -> Self {
        let block_count = tile.groups.get_layout().padded_size.min(MAX_HEAD_SIZE) / BLOCK_WIDTH;
        let quad_count = 2 * block_count * BLOCK_QUAD_COUNT;
        let first_value_line = SCALE_LINE_COUNT + quad_count * KEY_QUAD;
        // The unchecked accesses depend on this: a group has `quad_count` quads of keys, and as many of values.
        let byte_count = (first_value_line + quad_count * VALUE_QUAD) * VECTOR_BYTE_COUNT;
        assert!(tile.groups.get_layout().byte_count == byte_count);
        assert!(tile.next_groups.is_none_or(|groups| groups.get_layout().byte_count == byte_count));
        let group_count = tile.token_counts[SIZE - 1].div_ceil(GROUP_TOKEN_COUNT).min(SPAN_GROUP_COUNT);
        Self { simd, tile, group_count, block_count, first_value_line }
    }

    #[inline(always)]
    fn compute_partials<const VALUE_BITS: usize>(&self, scratch: &mut TileScratch, partials: &mut [Line]) {
        let token_counts = self.tile.token_counts.first_chunk().expect("a tile has at most 8 queries");
        self.compute_scores(scratch);
        let statistics = compute_weights::<S, SIZE, VALUE_BITS, IS_WINOGRAD>(self.simd, token_counts, scratch);
        self.compute_outputs(scratch, &statistics, partials);
        if !Self::IS_SUM_FUSED && self.tile.is_last {
            self.tile.groups.add_all_lines(self.simd, &mut scratch.line_sum);
        }
        if IS_WINOGRAD {
            scratch.product_group_count = self.group_count;
        }
    }

    /// Returns whether this tile must compute the self products of the span, which later tiles reuse.
    #[inline(always)]
    fn needs_self_products(&self, scratch: &TileScratch) -> bool {
        IS_WINOGRAD && scratch.product_group_count != self.group_count
    }

    #[inline(always)]
    fn compute_scores(&self, scratch: &mut TileScratch) {
        let (simd, column_count) = (self.simd, const { get_sum_count::<S>(SIZE) });
        let queries = &self.tile.queries[..SIZE];
        for step_index in 0..(2 * self.group_count).div_ceil(column_count) {
            let first_column = step_index * column_count % (2 * SPAN_GROUP_COUNT);
            // The group of each column, and which half of its tokens the column has.
            let mut columns = [(Group::default(), 0); MAX_COLUMN_COUNT];
            for (index, column) in columns[..column_count].iter_mut().enumerate() {
                *column = (self.tile.groups.get_group((first_column + index) / 2), (first_column + index) % 2);
            }
            let needs_products = self.needs_self_products(scratch);
            let products = &mut scratch.key_products[first_column / 2];
            // Columns past the last group repeat the first group.
            let summed_count =
                if Self::IS_SUM_FUSED && self.tile.is_last { 2 * self.group_count - first_column } else { 0 };
            let line_sum = (&mut scratch.line_sum, summed_count);
            let sums = match needs_products {
                true => self.multiply_keys::<true>(queries, &columns[..column_count], products, line_sum),
                false => self.multiply_keys::<false>(queries, &columns[..column_count], products, line_sum),
            };
            for (index, &(group, half)) in columns[..column_count].iter().enumerate() {
                // SAFETY: a group starts with its scales.
                let scales = unsafe { &group.get_lines::<SCALE_LINE_COUNT>(0)[half] };
                if index < summed_count {
                    scratch.line_sum.add_lines(simd, &[bytemuck::cast(*scales)]);
                }
                scratch.store_scores(simd, first_column + index, scales, queries, (&sums, index));
            }
        }
    }

    /// Returns the dot products of `queries` and the keys of `columns`. Adds the keys of the first `summed_count`
    /// columns to `line_sum`.
    #[inline(always)]
    fn multiply_keys<const NEEDS_PRODUCTS: bool>(
        &self,
        queries: &[QuantizedHead],
        columns: &[(Group, usize)],
        self_products: &mut Line,
        (line_sum, summed_count): (&mut LineSum, usize),
    ) -> [Columns<S>; SIZE] {
        let (simd, quad_count, is_first_tile) =
            (self.simd, self.block_count * BLOCK_QUAD_COUNT, self.tile.tile_index == 0);
        let mut sums = [[simd.splat_i32(0); MAX_COLUMN_COUNT]; SIZE];
        for (sums, query) in sums.iter_mut().zip(queries) {
            *sums = [simd.splat_i32(query.bias_correction); MAX_COLUMN_COUNT];
            if IS_WINOGRAD {
                sums[0] = simd.splat_i32(query.bias_correction.wrapping_add(query.self_product));
            }
        }
        let mut products = simd.splat_i32(0);
        let mut sum = *line_sum;
        for quad_index in 0..quad_count {
            if is_first_tile {
                for &(group, half) in columns {
                    // SAFETY: the group has `2 * quad_count` quads of values.
                    unsafe {
                        group.prefetch_lines(self.first_value_line + (2 * quad_index + half) * VALUE_QUAD, VALUE_QUAD)
                    };
                }
            }
            if summed_count > 0 {
                for (index, &(group, half)) in columns.iter().enumerate() {
                    // `summed_count` is even if there are several columns.
                    if index / 2 * 2 < summed_count {
                        let first_line = SCALE_LINE_COUNT + (half * quad_count + quad_index) * KEY_QUAD;
                        // SAFETY: the group has `2 * quad_count` quads of keys.
                        unsafe { group.add_lines::<S, KEY_QUAD>(simd, first_line, &mut sum) };
                    }
                }
            }
            let pairs = &bytemuck::cast_slice(queries)[4 * quad_index..];
            let mut keys = [[simd.splat_i32(0); MAX_COLUMN_COUNT]; 2];
            unroll!(PAIR in [0, 1, 2, 3] {
                for (index, &(group, half)) in columns.iter().enumerate() {
                    let first_line = SCALE_LINE_COUNT + (half * quad_count + quad_index) * KEY_QUAD;
                    // SAFETY: the group has `2 * quad_count` quads of keys.
                    keys[PAIR % 2][index] = unpack_vector(simd, unsafe { group.get_lines::<KEY_QUAD>(first_line) }, PAIR);
                }
                if !IS_WINOGRAD {
                    add_products::<S, QUERY_STRIDE, PAIR>(simd, &keys[PAIR % 2][..columns.len()], pairs, &mut sums, 0);
                } else if PAIR % 2 == 1 {
                    add_winograd_products::<S, QUERY_STRIDE>(simd, keys, pairs, PAIR / 2 * 2, &mut sums);
                    if NEEDS_PRODUCTS {
                        products = simd.dot_i16(products, keys[0][0], keys[1][0]);
                    }
                }
            });
        }
        *line_sum = sum;
        self.finish_sums::<NEEDS_PRODUCTS>(sums, products, self_products)
    }

    /// Adds the self products of the first column to `sums`. If `NEEDS_PRODUCTS`, they are `products`, and are saved.
    #[inline(always)]
    fn finish_sums<const NEEDS_PRODUCTS: bool>(
        &self,
        mut sums: [Columns<S>; SIZE],
        products: S::I32,
        saved_products: &mut Line,
    ) -> [Columns<S>; SIZE] {
        let simd = self.simd;
        if NEEDS_PRODUCTS {
            saved_products.0 = simd.to_array_f32(simd.cast_bits_to_f32(products));
        }
        if IS_WINOGRAD {
            for sums in &mut sums {
                sums[0] = simd.add_i32(sums[0], simd.to_bits(simd.load_f32(&saved_products.0)));
            }
        }
        sums
    }

    #[inline(always)]
    fn compute_outputs(&self, scratch: &mut TileScratch, statistics: &TileStatistics<SIZE>, partials: &mut [Line]) {
        let simd = self.simd;
        let (sum_count, column_count) = (const { get_sum_count::<S>(SIZE) }, const { get_sum_count::<S>(SIZE) }.min(2));
        let mut output =
            TileOutput::new(simd, self.tile.groups.get_layout(), statistics, partials, self.tile.is_merged);
        for block_index in 0..self.block_count {
            unroll!(COLUMN in [0, 1] {
                if COLUMN.is_multiple_of(column_count) {
                    let mut sums = match self.needs_self_products(scratch) {
                        true => self.multiply_values::<true>(scratch, block_index, COLUMN),
                        false => self.multiply_values::<false>(scratch, block_index, COLUMN),
                    };
                    for (index, sums) in sums.iter_mut().enumerate() {
                        let correction = simd.to_bits(simd.splat_f32(statistics.bias_corrections.get_value(index)));
                        for column in 0..column_count {
                            let mut sum = correction;
                            if IS_WINOGRAD && column == 0 {
                                let self_product = simd.splat_f32(statistics.self_products.get_value(index));
                                sum = simd.add_i32(sum, simd.to_bits(self_product));
                            }
                            for part_index in 0..sum_count / column_count {
                                sum = simd.add_i32(sum, sums[part_index * column_count + column]);
                            }
                            sums[column] = sum;
                        }
                    }
                    output.write_sums(simd, &sums, 2 * block_index + COLUMN, column_count);
                }
            });
        }
    }

    /// Returns the weighted sums of the values for the columns of `block_index` from `first_column` on. A block has two
    /// columns. With four sums per query, each column has two partial sums, which shortens the dependency chains.
    #[inline(always)]
    fn multiply_values<const NEEDS_PRODUCTS: bool>(
        &self,
        scratch: &mut TileScratch,
        block_index: usize,
        first_column: usize,
    ) -> [Columns<S>; SIZE] {
        let (simd, &Tile { groups, tile_index, tile_count, .. }) = (self.simd, self.tile);
        let (sum_count, column_count) = (const { get_sum_count::<S>(SIZE) }, const { get_sum_count::<S>(SIZE) }.min(2));
        // The first 1, 2 or 4 tiles prefetch equal shares of each group's keys, in `step_count` steps of each pass.
        let share_shift = tile_count.clamp(1, BLOCK_QUAD_COUNT).ilog2();
        let (next_groups, step_count) = match self.tile.next_groups {
            Some(next_groups) if tile_index < 1 << share_shift => (next_groups, BLOCK_QUAD_COUNT >> share_shift),
            _ => (groups, 0),
        };
        let next_quad = (2 * (tile_index * self.block_count + block_index) + first_column) * step_count;
        let is_summed = Self::IS_SUM_FUSED && self.tile.is_last && first_column + column_count == 2;

        let mut sums = [[simd.splat_i32(0); MAX_COLUMN_COUNT]; SIZE];
        let mut products = simd.splat_i32(0);
        let mut sum = scratch.line_sum;
        for (group_index, weights) in scratch.weights.as_chunks::<SIZE>().0[..self.group_count].iter().enumerate() {
            let (group, next_group) = (groups.get_group(group_index), next_groups.get_group(group_index));
            if step_count > 0 && next_quad == 0 {
                // SAFETY: a group starts with its scales.
                unsafe { next_group.prefetch_lines(0, SCALE_LINE_COUNT) };
            }
            for step_index in 0..BLOCK_QUAD_COUNT {
                if step_index < step_count {
                    let first_line = SCALE_LINE_COUNT + (next_quad + step_index * column_count) * KEY_QUAD;
                    // SAFETY: `(tile_index + 1) * step_count <= BLOCK_QUAD_COUNT`, so these are quads of the keys.
                    unsafe { next_group.prefetch_lines(first_line, column_count * KEY_QUAD) };
                }
                // The four pairs belong to two quads: those of the tokens `4 * step_index..` of each half of the group.
                let get_first_line = |half: usize| {
                    let quad_index = (half * BLOCK_QUAD_COUNT + step_index) * self.block_count + block_index;
                    self.first_value_line + quad_index * VALUE_QUAD
                };
                if is_summed {
                    for half in 0..2 {
                        // SAFETY: as below.
                        unsafe { group.add_lines::<S, VALUE_QUAD>(simd, get_first_line(half), &mut sum) };
                    }
                }
                let pairs = &bytemuck::cast_slice(weights)[4 * step_index..];
                let mut values = [[simd.splat_i32(0); MAX_COLUMN_COUNT]; 2];
                unroll!(PAIR in [0, 1, 2, 3] {
                    // SAFETY: the group has `2 * BLOCK_QUAD_COUNT * block_count` quads of values.
                    let quad = unsafe { group.get_lines::<VALUE_QUAD>(get_first_line(PAIR / 2)) };
                    for (column, value) in values[PAIR % 2][..column_count].iter_mut().enumerate() {
                        *value = unpack_vector(simd, quad, 2 * (first_column + column) + PAIR % 2);
                    }
                    if !IS_WINOGRAD {
                        let (values, first_sum) = (&values[PAIR % 2][..column_count], PAIR * column_count % sum_count);
                        add_products::<S, WEIGHT_STRIDE, PAIR>(simd, values, pairs, &mut sums, first_sum);
                    } else if PAIR % 2 == 1 {
                        add_winograd_products::<S, WEIGHT_STRIDE>(simd, values, pairs, PAIR / 2 * 2, &mut sums);
                        if NEEDS_PRODUCTS {
                            products = simd.dot_i16(products, values[0][0], values[1][0]);
                        }
                    }
                });
            }
        }
        scratch.line_sum = sum;
        self.finish_sums::<NEEDS_PRODUCTS>(sums, products, &mut scratch.value_products[block_index])
    }
}
