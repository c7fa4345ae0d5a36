//! The recurrence of one head of one sequence, for some blocks of columns.
//!
//! Tokens run in tiles. The vectors of a tile and one block of the state fit in the L1 cache together, and one pass over
//! the block completes the update of a token and begins that of the next.

use std::ops::Range;

use caldera_system::{SharedSlice, prefetch_bytes};

use super::super::{Line, PAGE_TOKEN_COUNT, grow_lines};
use super::cache::{BLOCK_COLUMN_COUNT, are_units_intact};
use super::entry::{DECAY, HeadDecoder, KEY, QUERY, VALUE, VECTOR_COUNT, read_update_strength};
use super::execute::Call;
use super::{DeltaSequence, DeltaShape, find_last_boundary};
use crate::checksum::{replace_word, sum_bytes};
use crate::simd::{LANE_COUNT, Simd};

/// Tiles are aligned to absolute positions, so every page boundary ends one.
const TILE_TOKEN_COUNT: usize = 16;
const BLOCK_LINE_COUNT: usize = BLOCK_COLUMN_COUNT / LANE_COUNT;
/// A sum over the rows of the state has one chain for the even rows and one for the odd rows. Part of the specification.
const CHAIN_COUNT: usize = 2;
/// The bytes of the snapshot that are requested with each token.
const PREFETCH_BYTE_COUNT: usize = 1024;

type StateRow = [Line; BLOCK_LINE_COUNT];

pub(super) struct ScanJob {
    pub(super) sequence_index: usize,
    pub(super) head: usize,
    pub(super) blocks: Range<usize>,
}

#[derive(Default)]
pub(super) struct ScanScratch {
    /// Indexed `[block][row]`.
    state: Vec<Line>,
    /// Indexed `[token][vector]`.
    vectors: Vec<Line>,
    update_strengths: [f32; TILE_TOKEN_COUNT],
}

/// Returns the positions that the recurrence of `head` has to run, and the first that gets an output.
pub(super) fn find_scanned_positions(sequence: &DeltaSequence, head: usize) -> (Range<usize>, usize) {
    let (positions, start) = (sequence.get_positions(), sequence.first_position / PAGE_TOKEN_COUNT * PAGE_TOKEN_COUNT);
    match sequence.query_heads.contains(&head) && !sequence.query_rows.is_empty() {
        true => (start..positions.end, positions.end - sequence.query_rows.len()),
        false => (start..find_last_boundary(positions).unwrap_or(start), usize::MAX),
    }
}

/// One pass over `WIDTH` lines of each row of a block.
struct Pass<'a, S: Simd, const WIDTH: usize> {
    simd: S,
    state: &'a mut [StateRow],
    first_line: usize,
    /// The last token's row of updates: its strength times the error of its value.
    updates: [S::F32; WIDTH],
}

impl<S: Simd, const WIDTH: usize> Pass<'_, S, WIDTH> {
    /// With `HAS_UPDATE`, adds the update of a token with `key`, and with `HAS_OUTPUT` multiplies the state by its `query`.
    /// With `HAS_NEXT`, then applies the decays of the next token and multiplies the state by its key. Returns both products.
    #[inline(always)]
    fn sweep_rows<const HAS_UPDATE: bool, const HAS_OUTPUT: bool, const HAS_NEXT: bool>(
        &mut self,
        vectors: [&[f32]; 4],
    ) -> [[S::F32; WIDTH]; 2] {
        let (simd, rows) = (self.simd, self.state.as_chunks_mut::<CHAIN_COUNT>().0);
        let [key, query, decays, next_key] = vectors.map(|vector| vector.as_chunks::<CHAIN_COUNT>().0);
        let [mut outputs, mut dots] = [[[simd.splat_f32(0.0); WIDTH]; CHAIN_COUNT]; 2];
        for ((((rows, key), query), decays), next_key) in rows.iter_mut().zip(key).zip(query).zip(decays).zip(next_key)
        {
            for chain in 0..CHAIN_COUNT {
                // The compiler would load these again after each store.
                let (key, query) = (simd.splat_f32(key[chain]), simd.splat_f32(query[chain]));
                let (decay, next_key) = (simd.splat_f32(decays[chain]), simd.splat_f32(next_key[chain]));
                for (column, line) in rows[chain][self.first_line..][..WIDTH].iter_mut().enumerate() {
                    let mut values = simd.load_f32(&line.0);
                    if HAS_UPDATE {
                        values = simd.fma_f32(key, self.updates[column], values);
                    }
                    if HAS_OUTPUT {
                        outputs[chain][column] = simd.fma_f32(query, values, outputs[chain][column]);
                    }
                    if HAS_NEXT {
                        values = simd.mul_f32(decay, values);
                        dots[chain][column] = simd.fma_f32(next_key, values, dots[chain][column]);
                    }
                    line.0 = simd.to_array_f32(values);
                }
            }
        }
        for column in 0..WIDTH {
            outputs[0][column] = simd.add_f32(outputs[0][column], outputs[1][column]);
            dots[0][column] = simd.add_f32(dots[0][column], dots[1][column]);
        }
        [outputs[0], dots[0]]
    }
}

/// The vectors of consecutive tokens.
struct Tile<'a> {
    vectors: &'a [f32],
    update_strengths: &'a [f32],
    head_size: usize,
    first_output_token: usize,
}

impl Tile<'_> {
    #[inline(always)]
    fn get_vector(&self, token: usize, index: usize) -> &[f32] {
        &self.vectors[(token * VECTOR_COUNT + index) * self.head_size..][..self.head_size]
    }

    /// Runs the tokens on `block` of the state. `store_output` gets the token, the line of the head and its output.
    #[inline(always)]
    fn run_block<S: Simd, const WIDTH: usize>(
        &self,
        simd: S,
        (block, state): (usize, &mut [StateRow]),
        prefetched_bytes: &mut &[u8],
        mut store_output: impl FnMut(usize, usize, [f32; LANE_COUNT]),
    ) {
        let token_count = self.update_strengths.len();
        for first_line in (0..BLOCK_LINE_COUNT).step_by(WIDTH) {
            let mut pass = Pass { simd, state: &mut *state, first_line, updates: [simd.splat_f32(0.0); WIDTH] };
            let head_line = block * BLOCK_LINE_COUNT + first_line;
            for next_token in 0..=token_count {
                prefetch_next_bytes(prefetched_bytes);
                let (token, next) = (next_token.saturating_sub(1), next_token.min(token_count - 1));
                let vectors = [
                    self.get_vector(token, KEY),
                    self.get_vector(token, QUERY),
                    self.get_vector(next, DECAY),
                    self.get_vector(next, KEY),
                ];
                let has_output = next_token > self.first_output_token;
                let [outputs, dots] = match (next_token > 0, has_output, next_token < token_count) {
                    (false, ..) => pass.sweep_rows::<false, false, true>(vectors),
                    (true, false, true) => pass.sweep_rows::<true, false, true>(vectors),
                    (true, true, true) => pass.sweep_rows::<true, true, true>(vectors),
                    (true, false, false) => pass.sweep_rows::<true, false, false>(vectors),
                    (true, true, false) => pass.sweep_rows::<true, true, false>(vectors),
                };
                let strength = simd.splat_f32(self.update_strengths[next]);
                for column in 0..WIDTH {
                    let values = simd.load_f32(&self.get_vector(next, VALUE)[(head_line + column) * LANE_COUNT..]);
                    pass.updates[column] = simd.mul_f32(strength, simd.sub_f32(values, dots[column]));
                    if has_output {
                        store_output(token, head_line + column, simd.to_array_f32(outputs[column]));
                    }
                }
            }
        }
    }
}

#[inline(always)]
fn prefetch_next_bytes(bytes: &mut &[u8]) {
    prefetch_bytes(bytes.split_off(..PREFETCH_BYTE_COUNT.min(bytes.len())).unwrap_or_default());
}

pub(super) struct Scan<'a> {
    pub(super) call: &'a Call<'a>,
    pub(super) sequence: &'a DeltaSequence,
    pub(super) job: &'a ScanJob,
    /// Indexed `[row][head]`.
    pub(super) outputs: &'a SharedSlice<'a, Line>,
}

impl Scan<'_> {
    /// # Safety
    /// No other thread may run a job with the same sequence, head and block, or write any log or history.
    #[inline(always)]
    pub(super) unsafe fn run_job<S: Simd>(&self, simd: S, scratch: &mut ScanScratch) {
        let (&Self { call, sequence, job: &ScanJob { head, ref blocks, .. }, .. }, shape) =
            (self, self.call.shape.layer);
        let ((positions, first_output_position), head_size) = (find_scanned_positions(sequence, head), shape.head_size);
        let (source, has_snapshot) = (sequence.pages.source, positions.start > 0);
        let (line_count, boundary) = (head_size / LANE_COUNT, find_last_boundary(sequence.get_positions()));
        grow_lines(&mut scratch.state, blocks.len() * head_size * BLOCK_LINE_COUNT);
        grow_lines(&mut scratch.vectors, TILE_TOKEN_COUNT * VECTOR_COUNT * line_count);
        let snapshot_units = if has_snapshot { shape.locate_blocks(blocks.clone()) } else { 0..0 };
        // SAFETY: only this job writes these blocks, and it drops the slice first.
        let mut prefetched_bytes = unsafe { call.read_units(source.snapshot, head, snapshot_units) }.0;
        for start in positions.clone().step_by(TILE_TOKEN_COUNT) {
            let tile_positions = start..positions.end.min(start + TILE_TOKEN_COUNT);
            let first_output_token = first_output_position.saturating_sub(start);
            // SAFETY: the caller's guarantee.
            unsafe {
                self.decode_tile(simd, tile_positions.clone(), first_output_token, &mut prefetched_bytes, scratch)
            };
            let tile = Tile {
                vectors: bytemuck::cast_slice(&scratch.vectors),
                update_strengths: &scratch.update_strengths[..tile_positions.len()],
                head_size,
                first_output_token,
            };
            for (block, state) in blocks.clone().zip(scratch.state.as_chunks_mut().0.chunks_exact_mut(head_size)) {
                if start == positions.start && has_snapshot {
                    // SAFETY: only this job writes the block.
                    let (units, checksums) =
                        unsafe { call.read_units(source.snapshot, head, shape.locate_blocks(block..block + 1)) };
                    let bytes: &mut [u8] = bytemuck::cast_slice_mut(state);
                    bytes.copy_from_slice(&units[..bytes.len()]);
                    call.mismatch_flag.record_check(are_units_intact(simd, units, checksums));
                } else if start == positions.start {
                    state.fill(StateRow::default());
                }
                let store_output = |token: usize, line: usize, values| {
                    let index = (sequence.get_row(start + token) * call.shape.head_count + head) * line_count + line;
                    // SAFETY: the sequences have distinct rows, and the line is in this job's blocks.
                    unsafe { self.outputs.get_mut(index..index + 1)[0] = Line(values) };
                };
                simd.vectorize(
                    #[inline(always)]
                    || match const { S::REGISTER_COUNT >= 32 } {
                        true => tile.run_block::<S, 2>(simd, (block, state), &mut prefetched_bytes, store_output),
                        false => tile.run_block::<S, 1>(simd, (block, state), &mut prefetched_bytes, store_output),
                    },
                );
                if boundary == Some(tile_positions.end) {
                    prefetched_bytes = &[];
                    // SAFETY: the caller's guarantee.
                    unsafe { self.store_block(simd, block, bytemuck::cast_slice(state)) };
                }
            }
        }
        if blocks.start == 0 {
            let history = (source.snapshot, if has_snapshot { shape.get_history_length() } else { 0 });
            for (page, unit_count) in [history, (source.log, sequence.first_position - positions.start)] {
                // SAFETY: the caller's guarantee.
                let (units, checksums) = unsafe { call.read_units(page, head, 0..unit_count) };
                call.mismatch_flag.record_check(are_units_intact(simd, units, checksums));
            }
        }
    }

    /// # Safety
    /// As for `run_job`.
    #[inline(always)]
    unsafe fn decode_tile<S: Simd>(
        &self,
        simd: S,
        positions: Range<usize>,
        first_output_token: usize,
        prefetched_bytes: &mut &[u8],
        scratch: &mut ScanScratch,
    ) {
        let (&ScanJob { head, ref blocks, .. }, shape) = (self.job, self.call.shape.layer);
        let decoder = HeadDecoder { simd, shape, parameters: &self.call.parameters, head };
        let (line_count, history_length) = (shape.head_size / LANE_COUNT, shape.get_history_length());
        let mut entries = [self.call.zero_entry; TILE_TOKEN_COUNT + DeltaShape::MAX_TAP_COUNT];
        for (index, entry) in entries.iter_mut().enumerate().take(history_length + positions.len()) {
            if let Some(position) = (positions.start + index).checked_sub(history_length) {
                // SAFETY: the caller's guarantee.
                *entry = unsafe { self.call.get_entry(self.sequence, head, position) };
            }
        }
        let (query_length, value_lines) =
            (1.0 / (shape.head_size as f32).sqrt(), blocks.start * BLOCK_LINE_COUNT..blocks.end * BLOCK_LINE_COUNT);
        let tokens = scratch.vectors.chunks_exact_mut(VECTOR_COUNT * line_count).take(positions.len());
        for (token, vectors) in tokens.enumerate() {
            prefetch_bytes(entries[token + shape.tap_count]);
            prefetch_next_bytes(prefetched_bytes);
            let window = &entries[token..token + shape.tap_count];
            for (index, lines) in vectors.chunks_exact_mut(line_count).enumerate() {
                match index {
                    QUERY if token < first_output_token => {}
                    QUERY | KEY => {
                        decoder.convolve_vector(window, index, 0, lines);
                        decoder.normalize_vector(if index == QUERY { query_length } else { 1.0 }, lines);
                    }
                    VALUE => decoder.convolve_vector(window, index, value_lines.start, &mut lines[value_lines.clone()]),
                    _ => decoder.compute_decays(window[history_length], lines),
                }
            }
            scratch.update_strengths[token] = read_update_strength(window[history_length]);
        }
    }

    /// # Safety
    /// As for `run_job`.
    #[inline(always)]
    unsafe fn store_block<S: Simd>(&self, simd: S, block: usize, state: &[u8]) {
        let (shape, page) = (self.call.shape.layer, self.sequence.pages.target.snapshot);
        // SAFETY: no other sequence uses the target, and the block is this job's.
        let (units, checksums) =
            unsafe { self.call.write_units(page, self.job.head, shape.locate_blocks(block..block + 1)) };
        let (values, padding) = units.split_at_mut(state.len());
        values.copy_from_slice(state);
        padding.fill(0);
        for (unit, checksum) in
            units.chunks_exact(shape.get_layout().unit_byte_count).zip(checksums.chunks_exact_mut(4))
        {
            replace_word(checksum, sum_bytes(simd, unit));
        }
    }
}
