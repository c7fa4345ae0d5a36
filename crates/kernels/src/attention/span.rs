//! The partial results of a tile of queries over one span: the dot products before and after the softmax.

use caldera_system::prefetch_into_l1;

use super::format::{
    GroupLayout, KEY_QUAD_CHANNEL_COUNT, KvType, QuantizedHead, SCALE_BYTE_COUNT, get_quad_byte_count, unpack_quad,
};
use super::partial::{EXPONENT_LANE, SUM_LANE, get_partial_line_count};
use super::softmax::{GroupWeights, TileScratch, TileStatistics, compute_weights};
use super::{Line, MAX_TILE_SIZE, SPAN_GROUP_COUNT};
use crate::activations::BLOCK_WIDTH;
use crate::simd::{Simd, VECTOR_BYTE_COUNT};

/// The quads of 32 channels of 16 keys, or of 16 values.
const BLOCK_QUAD_COUNT: usize = BLOCK_WIDTH / KEY_QUAD_CHANNEL_COUNT;

/// Queries that share the loads of one span.
pub(super) struct Tile<'a> {
    pub(super) layout: &'a GroupLayout,
    /// The groups that contain the tokens of the last query.
    pub(super) groups: &'a [&'a [u8]],
    /// Groups of a later span. Element `i` is prefetched at the rate at which `groups[i]` is read.
    pub(super) next_groups: &'a [&'a [u8]],
    pub(super) queries: &'a [QuantizedHead],
    /// How many tokens of the span each query attends to: at least 1, in ascending order.
    pub(super) token_counts: &'a [usize; MAX_TILE_SIZE],
}

/// Returns how many of `query_count` queries the next tile takes: a power of two whose sums fit in registers.
#[inline(always)]
pub(super) fn get_tile_size<S: Simd>(query_count: usize) -> usize {
    let max_size = if S::REGISTER_COUNT >= 32 { MAX_TILE_SIZE } else { 2 };
    1 << query_count.min(max_size).ilog2()
}

/// Prefetches and removes the first `byte_count` bytes of `bytes`, if it has that many.
#[inline(always)]
fn prefetch_front(bytes: &mut &[u8], byte_count: usize) {
    if let Some(front) = bytes.split_off(..byte_count) {
        prefetch_into_l1(front);
    }
}

/// The sums of one query: two vectors, each in two parts that small tiles use to shorten their dependency chains.
type QuerySums<S> = [[<S as Simd>::I32; 2]; 2];

/// Returns the part of a sum to which the product with `pair_index` goes.
#[inline(always)]
fn select_part<S: Simd, const SIZE: usize>(pair_index: usize) -> usize {
    if 8 * SIZE <= S::REGISTER_COUNT { pair_index % 2 } else { 0 }
}

impl Tile<'_> {
    /// Writes one partial result per query to `partials`.
    #[inline(always)]
    pub(super) fn compute_partials<S: Simd>(&self, simd: S, scratch: &mut TileScratch, partials: &mut [Line]) {
        macro_rules! call_kernel {
            ($size:literal, $key_bits:literal, $value_bits:literal) => {
                simd.vectorize(
                    #[inline(always)]
                    || {
                        let token_counts = self.token_counts.first_chunk().expect("a tile has at most 8 queries");
                        self.compute_scores::<S, $size, $key_bits>(simd, scratch);
                        let statistics = compute_weights::<S, $size, $value_bits>(simd, token_counts, scratch);
                        self.compute_outputs::<S, $size, $value_bits>(simd, scratch, &statistics, partials);
                    },
                )
            };
            ($size:literal) => {
                match self.layout.kv_type {
                    KvType::K8V8 => call_kernel!($size, 8, 8),
                    KvType::K12V8 => call_kernel!($size, 12, 8),
                    KvType::K16V16 => call_kernel!($size, 16, 16),
                }
            };
        }
        match self.queries.len() {
            8 if const { S::REGISTER_COUNT >= 32 } => call_kernel!(8),
            4 if const { S::REGISTER_COUNT >= 32 } => call_kernel!(4),
            2 => call_kernel!(2),
            1 => call_kernel!(1),
            size => unreachable!("tile size {size} is not a result of get_tile_size"),
        }
        self.next_groups.iter().skip(self.groups.len()).for_each(|group| prefetch_into_l1(group));
    }

    #[inline(always)]
    fn compute_scores<S: Simd, const SIZE: usize, const BITS: usize>(&self, simd: S, scratch: &mut TileScratch) {
        let (queries, layout) = (&self.queries[..SIZE], *self.layout);
        let quad_byte_count = get_quad_byte_count(BITS);
        for (group_index, group) in self.groups.iter().take(SPAN_GROUP_COUNT).enumerate() {
            let mut next_bytes = self.next_groups.get(group_index).copied().unwrap_or_default();
            prefetch_front(&mut next_bytes, SCALE_BYTE_COUNT);
            let mut sums: [QuerySums<S>; SIZE] = [[[simd.splat_i32(0); 2]; 2]; SIZE];
            for (sums, query) in sums.iter_mut().zip(queries) {
                sums[0] = [simd.splat_i32(query.bias_correction); 2];
            }
            let (scales, keys) = group.split_at(SCALE_BYTE_COUNT);
            let (first_quads, second_quads) = keys[..2 * layout.key_stride].split_at(layout.key_stride);
            let quad_pairs = first_quads.chunks_exact(quad_byte_count).zip(second_quads.chunks_exact(quad_byte_count));
            for (quad_index, (first, second)) in quad_pairs.enumerate() {
                prefetch_front(&mut next_bytes, 2 * quad_byte_count);
                let keys = [unpack_quad::<S, BITS>(simd, first), unpack_quad::<S, BITS>(simd, second)];
                for pair_index in 0..4 {
                    for (sums, query) in sums.iter_mut().zip(queries) {
                        let pairs = query.integers.as_chunks::<2>().0;
                        let pair = simd.splat_i32(bytemuck::cast(pairs[4 * quad_index + pair_index]));
                        for (sum, keys) in sums[select_part::<S, SIZE>(pair_index)].iter_mut().zip(&keys) {
                            *sum = simd.dot_i16(*sum, keys[pair_index], pair);
                        }
                    }
                }
            }
            for half in 0..2 {
                let scales = simd.load_bytes(&scales[half * VECTOR_BYTE_COUNT..]);
                let key_scales = simd.cast_bits_to_f32(simd.and_i32(scales, simd.splat_i32(!0xffff)));
                let value_scales = simd.cast_bits_to_f32(simd.shift_left_i32(scales, 16));
                scratch.value_scales[group_index][half].0 = simd.to_array_f32(value_scales);
                for ((scores, sums), query) in scratch.scores.iter_mut().zip(&sums).zip(queries) {
                    let products =
                        simd.mul_f32(simd.convert_to_f32(simd.add_i32(sums[0][half], sums[1][half])), key_scales);
                    scores[group_index][half].0 =
                        simd.to_array_f32(simd.mul_f32(products, simd.splat_f32(query.scale)));
                }
            }
        }
    }

    #[inline(always)]
    fn compute_outputs<S: Simd, const SIZE: usize, const BITS: usize>(
        &self,
        simd: S,
        scratch: &TileScratch,
        statistics: &TileStatistics<SIZE>,
        partials: &mut [Line],
    ) {
        let layout = *self.layout;
        let (line_count, quad_byte_count) = (get_partial_line_count(&layout), get_quad_byte_count(BITS));
        let first_offset = layout.get_value_offset(0);
        for block_index in 0..layout.padded_size / BLOCK_WIDTH {
            let mut sums: [QuerySums<S>; SIZE] = [[[simd.splat_i32(0); 2]; 2]; SIZE];
            for (group_index, (group, weights)) in self.groups.iter().zip(scratch.weights.as_chunks().0).enumerate() {
                let next_offset = first_offset + block_index * 2 * BLOCK_QUAD_COUNT * quad_byte_count;
                let mut next_bytes =
                    self.next_groups.get(group_index).and_then(|next| next.get(next_offset..)).unwrap_or_default();
                let mut offset = first_offset + block_index * quad_byte_count;
                for half in 0..2 {
                    prefetch_front(&mut next_bytes, BLOCK_QUAD_COUNT * quad_byte_count);
                    for quad_index in 0..BLOCK_QUAD_COUNT {
                        let values = unpack_quad::<S, BITS>(simd, &group[offset..offset + quad_byte_count]);
                        add_values::<S, SIZE>(simd, values, weights, [quad_index, half], &mut sums);
                        offset += layout.value_stride;
                    }
                }
            }
            for (index, sums) in sums.iter().enumerate() {
                let correction = simd.to_bits(simd.splat_f32(statistics.bias_corrections.get_value(index)));
                let scale = simd.splat_f32(statistics.weight_scales.get_value(index));
                for (half, line) in partials[index * line_count + 2 * block_index..][..2].iter_mut().enumerate() {
                    let sum = simd.add_i32(simd.add_i32(sums[0][half], sums[1][half]), correction);
                    line.0 = simd.to_array_f32(simd.mul_f32(simd.convert_to_f32(sum), scale));
                }
            }
        }
        for index in 0..SIZE {
            let Line(lanes) = &mut partials[(index + 1) * line_count - 1];
            lanes[EXPONENT_LANE] = statistics.exponents.get_value(index);
            lanes[SUM_LANE] = statistics.probability_sums.get_value(index);
        }
    }
}

/// Adds the products of `values`, tokens `16 * half + 4 * quad_index..` of a group, and their weights to `sums`.
#[inline(always)]
fn add_values<S: Simd, const SIZE: usize>(
    simd: S,
    values: [S::I32; 4],
    weights: &[GroupWeights; SIZE],
    [quad_index, half]: [usize; 2],
    sums: &mut [QuerySums<S>; SIZE],
) {
    for pair_index in 0..2 {
        for (sums, weights) in sums.iter_mut().zip(weights) {
            let pair = simd.splat_i32(weights.0[quad_index][half][pair_index]);
            for (line_index, sum) in sums[select_part::<S, SIZE>(pair_index)].iter_mut().enumerate() {
                *sum = simd.dot_i16(*sum, values[2 * line_index + pair_index], pair);
            }
        }
    }
}
