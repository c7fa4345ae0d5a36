//! The dot products of a block's queries with one part of the records of a span.

use super::format::VectorFormat;
use super::heads::Integers;
use super::span::{MAX_QUERY_COUNT, load_block};
use super::tokens::{SPAN_LENGTH, Span, SpanPrefetcher, TILE_SIZE};
use crate::activations::BLOCK_WIDTH;
use crate::simd::{LANE_COUNT, Simd, VECTOR_BYTE_COUNT};

/// The 8 channels of one query in a vector of `interleave_queries`.
const RUN_BYTE_COUNT: usize = VECTOR_BYTE_COUNT / TILE_SIZE;

pub(super) type Dots = [[i32; SPAN_LENGTH]; MAX_QUERY_COUNT];

/// Rearranges the blocks of each 4 queries for 16-bit records: a vector then has 8 channels of each. A run of a record is
/// broadcast to all four, which leaves a fifth of the lane sums that whole blocks need.
#[inline(always)]
pub(super) fn interleave_queries(queries: &[Integers], block_count: usize, targets: &mut Vec<Integers>) {
    targets.clear();
    for tile in queries.chunks_exact(TILE_SIZE * block_count) {
        let runs: &[[u8; RUN_BYTE_COUNT]] = bytemuck::cast_slice(tile);
        let run_count = runs.len() / TILE_SIZE;
        let get_runs = |run: usize| std::array::from_fn::<_, TILE_SIZE, _>(|query| runs[query * run_count + run]);
        targets.extend((0..run_count).map(|run| bytemuck::cast::<_, Integers>(get_runs(run))));
    }
}

pub(super) struct ScoreKernel<'a, S> {
    pub(super) simd: S,
    pub(super) span: &'a Span<'a>,
    pub(super) format: VectorFormat,
    /// Of the part within a record.
    pub(super) byte_offset: usize,
    /// `format.block_count` for each query, and interleaved if `format.is_wide`.
    pub(super) queries: &'a [Integers],
    /// A multiple of `TILE_SIZE`.
    pub(super) query_count: usize,
}

impl<S: Simd> ScoreKernel<'_, S> {
    #[inline(always)]
    pub(super) fn compute_dots(&self, prefetcher: Option<&mut SpanPrefetcher>, dots: &mut Dots) {
        self.simd.vectorize(
            #[inline(always)]
            || self.multiply_tiles(prefetcher, dots),
        );
    }

    #[inline(always)]
    fn multiply_tiles(&self, mut prefetcher: Option<&mut SpanPrefetcher>, dots: &mut Dots) {
        let (tokens, has_many_registers) = (self.span.get_tokens(), const { S::REGISTER_COUNT >= 32 });
        if let Some(prefetcher) = &mut prefetcher {
            prefetcher.set_step_count(tokens.len() / TILE_SIZE);
        }
        for tile_index in tokens.start / TILE_SIZE..tokens.end / TILE_SIZE {
            if let Some(prefetcher) = &mut prefetcher {
                prefetcher.advance();
            }
            let mut parts = self.span.get_records(tile_index);
            for part in &mut parts {
                *part = &part[self.byte_offset..][..self.format.get_byte_count()];
            }
            let (first_token, mut query) = (tile_index * TILE_SIZE, 0);
            while query < self.query_count {
                query += match (self.format.is_wide, has_many_registers, self.query_count - query) {
                    (true, true, 16..) => self.multiply_runs::<4>(parts, [query, first_token], dots),
                    (true, true, 8..) => self.multiply_runs::<2>(parts, [query, first_token], dots),
                    (true, ..) => self.multiply_runs::<1>(parts, [query, first_token], dots),
                    (false, true, _) => self.multiply_blocks::<4>(&parts, [query, first_token], dots),
                    (false, false, _) => {
                        self.multiply_blocks::<2>(&parts[..2], [query, first_token], dots);
                        self.multiply_blocks::<2>(&parts[2..], [query, first_token + 2], dots)
                    }
                };
            }
        }
    }

    /// Multiplies `COUNT` times 4 queries by 16-bit `parts`, and returns the query count.
    #[inline(always)]
    fn multiply_runs<const COUNT: usize>(
        &self,
        parts: [&[u8]; TILE_SIZE],
        [first_query, first_token]: [usize; 2],
        dots: &mut Dots,
    ) -> usize {
        let (simd, run_count) = (self.simd, TILE_SIZE * self.format.block_count);
        let (mut queries, mut runs) = ([&self.queries[..0]; COUNT], [&[[0; RUN_BYTE_COUNT]][..]; TILE_SIZE]);
        for (index, vectors) in queries.iter_mut().enumerate() {
            *vectors = &self.queries[(first_query / TILE_SIZE + index) * run_count..][..run_count];
        }
        for (runs, part) in runs.iter_mut().zip(parts) {
            *runs = &part.as_chunks().0[..run_count];
        }
        let mut sums = [[simd.splat_i32(0); TILE_SIZE]; COUNT];
        for run in 0..run_count {
            let mut vectors = [simd.splat_i32(0); COUNT];
            for index in 0..COUNT {
                vectors[index] = simd.load_bytes(bytemuck::bytes_of(&queries[index][run]));
            }
            for token in 0..TILE_SIZE {
                let channels = simd.broadcast_bytes(&runs[token][run]);
                for index in 0..COUNT {
                    sums[index][token] = simd.dot_i16(sums[index][token], vectors[index], channels);
                }
            }
        }
        for (sums, dots) in
            sums.into_iter().zip(dots[first_query..][..COUNT * TILE_SIZE].as_chunks_mut::<TILE_SIZE>().0)
        {
            let totals = simd.to_array_i32(sum_runs::<S, 1>(simd, sums));
            for (dots, totals) in dots.iter_mut().zip(totals.as_chunks::<TILE_SIZE>().0) {
                dots.as_chunks_mut().0[first_token / TILE_SIZE] = *totals;
            }
        }
        COUNT * TILE_SIZE
    }

    /// Multiplies `SIZE` queries by the first `SIZE` of the 8-bit `parts`, and returns the query count.
    #[inline(always)]
    fn multiply_blocks<const SIZE: usize>(
        &self,
        parts: &[&[u8]],
        [first_query, first_token]: [usize; 2],
        dots: &mut Dots,
    ) -> usize {
        let (simd, block_count) = (self.simd, self.format.block_count);
        let (mut queries, mut blocks) = ([&self.queries[..0]; SIZE], [&[[0; BLOCK_WIDTH]][..]; SIZE]);
        for index in 0..SIZE {
            queries[index] = &self.queries[(first_query + index) * block_count..][..block_count];
            blocks[index] = &parts[index].as_chunks().0[..block_count];
        }
        let mut sums = [[simd.splat_i32(0); SIZE]; SIZE];
        for block_index in 0..block_count {
            let mut vectors = [simd.splat_i32(0); SIZE];
            for token in 0..SIZE {
                vectors[token] = load_block::<S, false>(simd, &blocks[token][block_index]);
            }
            for (sums, query) in sums.iter_mut().zip(queries) {
                let integers = simd.load_bytes(bytemuck::bytes_of(&query[block_index]));
                for token in 0..SIZE {
                    sums[token] = simd.dot_i16(sums[token], vectors[token], integers);
                }
            }
        }
        let totals = sum_lanes(simd, sums);
        for (query, dots) in dots[first_query..][..SIZE].iter_mut().enumerate() {
            dots[first_token..][..SIZE].copy_from_slice(&totals[query * SIZE..][..SIZE]);
        }
        SIZE
    }
}

/// Returns the sum of the lanes of `vectors[i][j]` at index `i * SIZE + j`. `SIZE` is 2 or 4.
#[inline(always)]
fn sum_lanes<S: Simd, const SIZE: usize>(simd: S, vectors: [[S::I32; SIZE]; SIZE]) -> [i32; LANE_COUNT] {
    let mut parts = [simd.splat_i32(0); TILE_SIZE];
    for (part, vectors) in parts.iter_mut().zip(vectors.as_flattened().as_chunks().0) {
        *part = sum_runs::<S, 1>(simd, *vectors);
    }
    simd.to_array_i32(sum_runs::<S, TILE_SIZE>(simd, parts))
}

/// Takes each vector as runs of 4 elements of `WIDTH` lanes. Element `i` of a run of the result is the sum of that run of
/// `vectors[i]`. The compiler turns the constant permutations into the cheapest shuffles.
#[inline(always)]
fn sum_runs<S: Simd, const WIDTH: usize>(simd: S, [first, second, third, fourth]: [S::I32; 4]) -> S::I32 {
    add_element_pairs::<S, WIDTH>(
        simd,
        [add_element_pairs::<S, WIDTH>(simd, [first, second]), add_element_pairs::<S, WIDTH>(simd, [third, fourth])],
    )
}

/// In each run, returns the sums of elements 0 and 1 and of elements 2 and 3 of the first vector, then of the second.
#[inline(always)]
fn add_element_pairs<S: Simd, const WIDTH: usize>(simd: S, vectors: [S::I32; 2]) -> S::I32 {
    let sources = [simd.to_array_i32(vectors[0]), simd.to_array_i32(vectors[1])];
    let (mut even, mut odd) = (sources[0], sources[0]);
    for lane in 0..LANE_COUNT {
        let (run_start, element) = (lane / (4 * WIDTH) * 4 * WIDTH, lane / WIDTH % 4);
        let source_lane = run_start + element % 2 * 2 * WIDTH + lane % WIDTH;
        (even[lane], odd[lane]) = (sources[element / 2][source_lane], sources[element / 2][source_lane + WIDTH]);
    }
    simd.add_i32(simd.load_bytes(bytemuck::cast_slice(&even)), simd.load_bytes(bytemuck::cast_slice(&odd)))
}
