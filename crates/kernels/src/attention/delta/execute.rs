//! The three phases of a call: encode the rows as log entries, run the recurrence, and write the outputs and the logs.

use std::ops::Range;

use caldera_system::{SharedSlice, ThreadPool};

use super::super::token_major::{run_jobs, sum_squares};
use super::super::{Line, PAGE_TOKEN_COUNT, grow_lines};
use super::entry::encode_entry;
use super::scan::{Scan, ScanJob, ScanScratch, find_scanned_positions};
use super::{DeltaInput, DeltaParameters, DeltaSequence, StateCache, StateShape, find_last_boundary};
use crate::activations::{ActivationWriter, Activations};
use crate::checksum::{MismatchFlag, replace_word, sum_bytes};
use crate::kernel_set::{Kernels, dispatch};
use crate::simd::{LANE_COUNT, Simd, VECTOR_BYTE_COUNT};
use crate::vector_math::compute_sigmoid;

/// A job of the first or the last phase has about this many pairs of a row and a head.
const JOB_ENTRY_COUNT: usize = 16;
/// The time to decode a token's key and decays, which each job of a head repeats, relative to its whole recurrence.
const DECODING_COST: f64 = 0.25;

/// The sequences of a step, and the buffers that its calls reuse.
#[derive(Default)]
pub struct DeltaBatch {
    sequences: Vec<DeltaSequence>,
    /// Indexed `[head][row]`, and followed by an entry of zeros.
    entries: Vec<Line>,
    outputs: Vec<Line>,
    scratches: Vec<ScanScratch>,
}

impl DeltaBatch {
    /// Panics unless the rows of `sequences` ascend, or if one of them writes a page that has another use. The absence of
    /// data races in the calls depends on these conditions.
    pub fn set_sequences(&mut self, sequences: Vec<DeltaSequence>) {
        let (mut end_row, mut written_pages, mut shared_pages) = (0, Vec::new(), Vec::new());
        for sequence @ DeltaSequence { pages, rows, query_rows, .. } in &sequences {
            assert!(
                [end_row, rows.start, query_rows.start, query_rows.end].is_sorted() && query_rows.end == rows.end,
                "rows {rows:?} overlap those of another sequence, or do not end with query_rows {query_rows:?}"
            );
            end_row = rows.end;
            let has_target = find_last_boundary(sequence.get_positions()).is_some();
            let is_in_place = has_target && pages.source == pages.target;
            written_pages.extend([pages.target.snapshot, pages.target.log].into_iter().filter(|_| has_target));
            written_pages.extend((!is_in_place).then_some(pages.source.log));
            let has_snapshot = sequence.first_position >= PAGE_TOKEN_COUNT;
            shared_pages.extend((has_snapshot && !is_in_place).then_some(pages.source.snapshot));
        }
        written_pages.sort_unstable();
        assert!(
            written_pages.is_sorted_by(|left, right| left < right)
                && shared_pages.iter().all(|page| written_pages.binary_search(page).is_err()),
            "a written state page has two uses"
        );
        self.sequences = sequences;
    }

    /// Divides each head into as many jobs as give the shortest time on `thread_count` threads. The longest come first.
    fn list_scan_jobs(&self, shape: StateShape, thread_count: usize) -> Vec<ScanJob> {
        let count_tokens = |index: usize, head| find_scanned_positions(&self.sequences[index], head).0.len();
        let heads = (0..self.sequences.len()).flat_map(|index| (0..shape.head_count).map(move |head| (index, head)));
        let mut heads: Vec<_> = heads.map(|(index, head)| (count_tokens(index, head), index, head)).collect();
        heads.retain(|&(token_count, ..)| token_count > 0);
        heads.sort_by_key(|&(token_count, ..)| std::cmp::Reverse(token_count));
        let (total_count, block_count) =
            (heads.iter().map(|head| head.0).sum::<usize>(), shape.layer.get_block_count());
        let list_jobs = |&(token_count, sequence_index, head): &(usize, usize, usize)| {
            let predict_time = |part_count: &usize| {
                let round_count = (part_count * total_count).div_ceil(token_count * thread_count);
                round_count as f64 * (DECODING_COST + 1.0 / *part_count as f64)
            };
            let part_counts = (1..=block_count).filter(|&count| block_count.is_multiple_of(count));
            let part_count = part_counts.min_by(|left, right| predict_time(left).total_cmp(&predict_time(right)));
            let length = block_count / part_count.expect("a head has a block");
            (0..block_count).step_by(length).map(move |start| ScanJob {
                sequence_index,
                head,
                blocks: start..start + length,
            })
        };
        heads.iter().flat_map(list_jobs).collect()
    }
}

/// What the last two phases share.
pub(super) struct Call<'a> {
    pub(super) shape: StateShape,
    layer_index: usize,
    cache: SharedSlice<'a, u8>,
    pub(super) mismatch_flag: &'a MismatchFlag,
    pub(super) parameters: DeltaParameters<'a>,
    row_count: usize,
    entries: &'a [u8],
    /// Stands for the positions before a sequence's start.
    pub(super) zero_entry: &'a [u8],
}

impl Kernels {
    /// Adds the rows of `batch` to the state of their sequences in layer `layer_index` of `cache`. Writes the normalized
    /// and gated output of each query row and head to the columns of that head in `output`. A non-finite input makes the
    /// outputs that depend on it NaN.
    pub fn run_delta_rule(
        self,
        pool: &ThreadPool,
        batch: &mut DeltaBatch,
        (cache, layer_index): (&mut StateCache, usize),
        (input, parameters): (DeltaInput, DeltaParameters),
        output: &mut Activations,
    ) {
        let shape @ StateShape { head_count, layer, .. } = cache.get_shape();
        let scan_jobs = batch.list_scan_jobs(shape, pool.get_thread_count());
        let DeltaBatch { sequences, entries, outputs, scratches } = batch;
        let (row_count, entry_byte_count) =
            (sequences.last().map_or(0, |sequence| sequence.rows.end), layer.get_layout().unit_byte_count);
        grow_lines(entries, (head_count * row_count + 1) * entry_byte_count / VECTOR_BYTE_COUNT);
        grow_lines(outputs, row_count * head_count * layer.head_size / LANE_COUNT);
        let (entries, zero_entry) =
            bytemuck::cast_slice_mut::<_, u8>(entries).split_at_mut(head_count * row_count * entry_byte_count);
        zero_entry[..entry_byte_count].fill(0);
        let job_row_count = JOB_ENTRY_COUNT.div_ceil(head_count.max(1));
        let list_row_jobs = |get_rows: fn(&DeltaSequence) -> &Range<usize>| -> Vec<_> {
            let jobs = sequences.iter().flat_map(|sequence| {
                let (rows, end) = (get_rows(sequence).clone(), sequence.rows.end);
                rows.step_by(job_row_count).map(move |start| (sequence, start..end.min(start + job_row_count)))
            });
            jobs.collect()
        };

        let (jobs, shared_entries) = (list_row_jobs(|sequence| &sequence.rows), SharedSlice::new(entries));
        run_jobs(pool, scratches, jobs.len(), |_, job_index| {
            dispatch!(self, |simd| {
                for row in jobs[job_index].1.clone() {
                    for head in 0..head_count {
                        let start = (head * row_count + row) * entry_byte_count;
                        // SAFETY: the jobs have distinct rows.
                        let entry = unsafe { shared_entries.get_mut(start..start + entry_byte_count) };
                        encode_entry(simd, &input, [row, head], layer.head_size, entry);
                    }
                }
            });
        });

        let call = Call {
            shape,
            layer_index,
            cache: SharedSlice::new(&mut cache.buffer),
            mismatch_flag: &cache.mismatch_flag,
            parameters,
            row_count,
            entries,
            zero_entry: &zero_entry[..entry_byte_count],
        };
        let shared_outputs = SharedSlice::new(outputs);
        run_jobs(pool, scratches, scan_jobs.len(), |scratch, job_index| {
            let job = &scan_jobs[job_index];
            let scan = Scan { call: &call, sequence: &sequences[job.sequence_index], job, outputs: &shared_outputs };
            // SAFETY: the jobs are distinct, and this phase writes only blocks.
            dispatch!(self, |simd| unsafe { scan.run_job(simd, scratch) });
        });

        let (jobs, writer) = (list_row_jobs(|sequence| &sequence.query_rows), output.get_writer());
        // A job logs all heads of a decode row, or one head of many rows.
        let log_jobs = sequences.iter().flat_map(|sequence| {
            let length = JOB_ENTRY_COUNT.div_ceil(sequence.rows.len().max(1));
            (0..head_count).step_by(length).map(move |start| (sequence, start..head_count.min(start + length)))
        });
        let log_jobs: Vec<_> = log_jobs.collect();
        run_jobs(pool, scratches, log_jobs.len() + jobs.len(), |_, job_index| {
            dispatch!(self, |simd| {
                if let Some((sequence, heads)) = log_jobs.get(job_index) {
                    for head in heads.clone() {
                        // SAFETY: each head of a sequence has one job, and `set_sequences` checked the pages.
                        unsafe { call.store_entries(simd, sequence, head) };
                    }
                    return;
                }
                let (sequence, rows) = &jobs[job_index - log_jobs.len()];
                for row in rows.clone() {
                    for head in sequence.query_heads.clone() {
                        // SAFETY: the jobs have distinct rows.
                        unsafe { call.write_output(simd, (&input, outputs), [row, head], &writer) };
                    }
                }
            });
        });
    }
}

impl Call<'_> {
    #[inline(always)]
    fn locate_units(&self, page: u32, head: usize, units: Range<usize>) -> [Range<usize>; 2] {
        let (layout, start) =
            (self.shape.layer.get_layout(), self.shape.locate_head(page, self.layer_index, head).start);
        let (bytes, checksums) = (layout.locate_units(units.clone()), layout.locate_checksums(units));
        [start + bytes.start..start + bytes.end, start + checksums.start..start + checksums.end]
    }

    /// Returns `units` of a page and their checksums.
    ///
    /// # Safety
    /// No thread may write them while the result is live.
    #[inline(always)]
    pub(super) unsafe fn read_units(&self, page: u32, head: usize, units: Range<usize>) -> (&[u8], &[u8]) {
        if units.is_empty() {
            return (&[], &[]);
        }
        let [bytes, checksums] = self.locate_units(page, head, units);
        // SAFETY: the caller's guarantee.
        unsafe { (self.cache.get(bytes), self.cache.get(checksums)) }
    }

    /// Like `read_units`.
    ///
    /// # Safety
    /// Nothing else may access them while the result is live.
    #[inline(always)]
    #[expect(clippy::mut_from_ref, reason = "the caller guarantees exclusive access")]
    pub(super) unsafe fn write_units(&self, page: u32, head: usize, units: Range<usize>) -> (&mut [u8], &mut [u8]) {
        let [bytes, checksums] = self.locate_units(page, head, units);
        // SAFETY: the caller's guarantee.
        unsafe { (self.cache.get_mut(bytes), self.cache.get_mut(checksums)) }
    }

    /// Returns the entry at `position`: a new row, or one of the source's log or of its snapshot's history.
    ///
    /// # Safety
    /// No thread may write it while the result is live.
    #[inline(always)]
    pub(super) unsafe fn get_entry(&self, sequence: &DeltaSequence, head: usize, position: usize) -> &[u8] {
        if position >= sequence.first_position {
            let index = head * self.row_count + sequence.get_row(position);
            return &self.entries[index * self.zero_entry.len()..][..self.zero_entry.len()];
        }
        let (page_start, source) =
            (sequence.first_position / PAGE_TOKEN_COUNT * PAGE_TOKEN_COUNT, sequence.pages.source);
        let (page, unit) = match position.checked_sub(page_start) {
            Some(slot) => (source.log, slot),
            None => (source.snapshot, position + self.shape.layer.get_history_length() - page_start),
        };
        // SAFETY: the caller's guarantee.
        unsafe { self.read_units(page, head, unit..unit + 1) }.0
    }

    /// Writes the history of the target's snapshot, and the rows that belong in the source's or the target's log.
    ///
    /// # Safety
    /// No other thread may access `head` of the pages that `sequence` writes.
    #[inline(always)]
    unsafe fn store_entries<S: Simd>(&self, simd: S, sequence: &DeltaSequence, head: usize) {
        let (positions, pages, layer) = (sequence.get_positions(), sequence.pages, self.shape.layer);
        let first_slot = positions.start % PAGE_TOKEN_COUNT;
        // Each has a page, a first unit and positions. The history comes first, since it may read a log that is overwritten.
        let runs = match find_last_boundary(positions.clone()) {
            None => [(pages.source.log, first_slot, positions), Default::default(), Default::default()],
            Some(boundary) => {
                let unused_units = layer.locate_blocks(0..layer.get_block_count()).end..layer.get_layout().unit_count;
                // SAFETY: the caller's guarantee.
                let (units, checksums) = unsafe { self.write_units(pages.target.snapshot, head, unused_units) };
                // They may hold another request's log.
                units.fill(0);
                checksums.fill(0);
                let source_count = if pages.source == pages.target { 0 } else { PAGE_TOKEN_COUNT - first_slot };
                [
                    (pages.target.snapshot, 0, boundary - layer.get_history_length()..boundary),
                    (pages.source.log, first_slot, positions.start..positions.start + source_count),
                    (pages.target.log, 0, boundary..positions.end),
                ]
            }
        };
        for (page, first_unit, positions) in runs {
            for (unit, position) in (first_unit..).zip(positions) {
                // SAFETY: the caller's guarantee. Only the history copies from the cache, and it reads a log.
                let (entry, (target, checksum)) =
                    unsafe { (self.get_entry(sequence, head, position), self.write_units(page, head, unit..unit + 1)) };
                target.copy_from_slice(entry);
                replace_word(checksum, sum_bytes(simd, entry));
            }
        }
    }

    /// # Safety
    /// No other thread may write the same row and head.
    #[inline(always)]
    unsafe fn write_output<S: Simd>(
        &self,
        simd: S,
        (input, outputs): (&DeltaInput, &[Line]),
        [row, head]: [usize; 2],
        writer: &ActivationWriter,
    ) {
        let (head_size, DeltaParameters { norm_weights, norm_epsilon, .. }) =
            (self.shape.layer.head_size, self.parameters);
        let lines = &outputs[(row * self.shape.head_count + head) * head_size / LANE_COUNT..][..head_size / LANE_COUNT];
        let factor = simd.splat_f32(1.0 / (sum_squares(simd, lines) / head_size as f32 + norm_epsilon).sqrt());
        let gate_logits = &input.gate_logits[row * input.row_stride + head * head_size..][..head_size];
        for (block_index, block) in lines.as_chunks::<2>().0.iter().enumerate() {
            let mut vectors = [factor; 2];
            for (index, (vector, line)) in (2 * block_index..).zip(vectors.iter_mut().zip(block)) {
                let weights = simd.load_f32(&norm_weights[index * LANE_COUNT..]);
                let gates = compute_sigmoid(simd, simd.load_f32(&gate_logits[index * LANE_COUNT..]));
                *vector = simd.mul_f32(simd.mul_f32(simd.mul_f32(simd.load_f32(&line.0), factor), weights), gates);
            }
            // SAFETY: the caller's guarantee.
            unsafe { writer.write_block(simd, row, head * lines.len() / 2 + block_index, vectors) };
        }
    }
}
