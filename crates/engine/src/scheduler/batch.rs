//! The step of the sequences that have a slot: a row for each decoding one, then drafts, then rows of short prompts.

use caldera_sampling::MaskError;

use super::Scheduler;
use super::assignment::{AttentionWork, count_kv_reads};
use super::prefill::find_greatest_count;
use super::sequence::Sequence;
use super::time_share::{DecodeLoad, IDLE_STEP_FACTOR, IDLE_STEP_NS};
use crate::api::{GenerationEvent, Refusal};
use crate::block_manager::BlockManager;
use crate::cost_model::StepLoad;
use crate::draft::DraftPrices;
use crate::protocol::{MAX_STEP_ROW_COUNT, PlannedSegment, SegmentOutcome, StepOutcome};

/// The least prefill rows in a step whose decode alone misses the floor. They also show the cost model what rows cost.
const MIN_SLOW_STEP_PREFILL_ROW_COUNT: f64 = 16.0;
/// Predictions hold only near measured loads, so beside decode, prefill starts at this size and at most doubles.
const FIRST_PREFILL_ROW_COUNT: usize = 64;
/// Rows share the reads of experts if each of the greater count costs at most this ratio of each of the smaller one.
const PROBE_ROW_COUNTS: [usize; 2] = [16, 128];
const MAX_SHARED_READ_RATIO: f64 = 0.9;
/// The oldest prompt gets this share of the time and of the rows, so that it never starves.
const OLDEST_PROMPT_SHARE: f64 = 0.2;

pub(super) struct BatchEntry {
    pub sequence_index: usize,
    /// Known tokens, without the drafts.
    pub row_count: usize,
    /// If they are the tentative tokens of the sequence, only the last row is sampled.
    pub drafts: Vec<u32>,
}

#[derive(Default)]
pub(super) struct Batch {
    /// Decode entries, then prefill entries.
    pub entries: Vec<BatchEntry>,
    decode_count: usize,
    /// Prefill fills the step up to this row count, whatever the predicted time.
    min_row_count: usize,
    /// See `Scheduler::has_deferred_prompts`.
    has_deferred_prompts: bool,
    pub load: StepLoad,
    /// The load without prefill.
    decode_load: StepLoad,
    /// For each decode entry, unless speculation is disabled.
    pub draft_prices: Vec<DraftPrices>,
}

fn list_attention_work<'a>(
    sequences: &[Sequence],
    blocks: &'a BlockManager,
    entries: &[BatchEntry],
) -> Vec<AttentionWork<'a>> {
    let describe_entry = |entry: &BatchEntry| {
        let sequence = &sequences[entry.sequence_index];
        let (pages, row_count) = (blocks.get_pages(sequence.generation.id), entry.row_count + entry.drafts.len());
        AttentionWork {
            pages,
            context_length: sequence.computed_count,
            row_count,
            missing_nodes: blocks.get_missing_nodes(sequence.generation.id),
        }
    };
    entries.iter().map(describe_entry).collect()
}

/// Returns the most rows that a step may sample. One rank may send their logits and token sets in one message.
pub fn get_max_sampled_row_count(vocabulary_size: usize) -> usize {
    // Each set of `TokenSets` has one bit for each token, its padding and its length.
    let row_byte_count = vocabulary_size * size_of::<f32>() + 5 * (vocabulary_size / 8 + 32);
    (caldera_collective::MAX_PAYLOAD_BYTE_COUNT / row_byte_count).min(MAX_STEP_ROW_COUNT)
}

impl Scheduler<'_> {
    pub(super) fn is_in_batch(&self, sequence: &Sequence) -> bool {
        sequence.has_slot && self.blocks.is_ready(sequence.generation.id)
    }

    /// Returns the most rows of `batch` with its drafts and forced tokens. Each prompt with a slot may sample one more.
    pub(super) fn get_max_decode_row_count(&self, batch: &Batch) -> usize {
        let prompt_count = self.sequences.iter().filter(|sequence| sequence.has_slot).count() - batch.decode_count;
        self.get_sampled_row_limit().saturating_sub(prompt_count)
    }

    pub(super) fn get_sampled_row_limit(&self) -> usize {
        get_max_sampled_row_count(self.limits.vocabulary_size).min(self.options.max_step_row_count)
    }

    /// Returns the most drafts or forced tokens that `sequence` can get in a step. They need reserved pages, and the token
    /// that is sampled after them must not exceed the length at which the sequence would end without them.
    pub(super) fn get_max_draft_count(&self, sequence: &Sequence) -> usize {
        if sequence.has_tentative_tokens() {
            return 0;
        }
        let generation = &sequence.generation;
        let reserved_count = self.blocks.get_reserved_page_count(generation.id) * caldera_kernels::PAGE_TOKEN_COUNT;
        let final_length = generation.get_length_limit(self.limits.context_length).min(self.limits.kv_token_capacity);
        reserved_count.min(final_length - 1).saturating_sub(sequence.token_ids.len())
    }

    /// Tentative tokens can exceed the rows of a step, and the slots its sampled rows. The sequences that have waited
    /// longest for a token then stay. Only one batch sequence competes with the interactive ones.
    fn limit_decode_rows(&self, indexes: &mut Vec<usize>, prompt_count: usize) {
        let max_row_count = self.options.max_step_row_count - prompt_count.min(1);
        let sampled_row_limit = self.get_sampled_row_limit();
        let max_sequence_count = sampled_row_limit - prompt_count.min(sampled_row_limit / 4);
        let count_rows = |&index: &usize| 1 + self.sequences[index].lookahead.get_token_count();
        if indexes.len() <= max_sequence_count && indexes.iter().map(count_rows).sum::<usize>() <= max_row_count {
            return;
        }
        indexes.sort_by_key(|&index| self.sequences[index].last_token_ns);
        let first_batch_index = indexes.iter().copied().find(|&index| self.sequences[index].is_batch());
        indexes.sort_by_key(|&index| self.sequences[index].is_batch() && Some(index) != first_batch_index);
        indexes.truncate(max_sequence_count);
        let mut row_count: usize = indexes.iter().map(count_rows).sum();
        while let Some(index) = indexes.pop_if(|_| row_count > max_row_count) {
            row_count -= count_rows(&index);
        }
    }

    pub(super) fn build_batch(&self) -> Batch {
        let indexes = (0..self.sequences.len()).filter(|&index| self.is_in_batch(&self.sequences[index]));
        let (mut decode_indexes, prefill_indexes): (Vec<_>, Vec<_>) =
            indexes.partition(|&index| self.sequences[index].get_pending_count() == 1);
        self.limit_decode_rows(&mut decode_indexes, prefill_indexes.len());
        let mut batch = Batch { decode_count: decode_indexes.len(), ..Batch::default() };
        for sequence_index in decode_indexes {
            let Sequence { computed_count, ref lookahead, .. } = self.sequences[sequence_index];
            let drafts = lookahead.list_token_ids();
            batch.load = (0..=drafts.len()).fold(batch.load, |load, _| load.add_sampled_row(computed_count));
            batch.load.sampled_row_count -= drafts.len();
            batch.entries.push(BatchEntry { sequence_index, row_count: 1, drafts });
        }
        let kv_read_count = count_kv_reads(&list_attention_work(&self.sequences, &self.blocks, &batch.entries));
        batch.load = batch.load.add_kv_read(kv_read_count);
        self.add_forced_tokens(&mut batch);
        if self.options.is_speculation_enabled {
            self.add_drafts(&mut batch);
        }
        batch.decode_load = batch.load;
        self.add_short_prompts(&mut batch, prefill_indexes);
        batch
    }

    /// Returns the decoding sequences of `batch` as the division of time sees them, or `None` if there are none.
    pub(super) fn describe_decode(&self, batch: &Batch, step_ns: f64) -> Option<DecodeLoad> {
        let sequences = batch.entries[..batch.decode_count].iter().map(|entry| &self.sequences[entry.sequence_index]);
        let tokens_per_step = sequences.map(|sequence| sequence.mean_tokens_per_step).reduce(f64::min)?;
        Some(DecodeLoad { sequence_count: batch.decode_count, step_ns, tokens_per_step })
    }

    pub(super) fn get_granted_prefill_ns(&self, decode: &DecodeLoad) -> f64 {
        let is_prompt = |sequence: &&Sequence| {
            if sequence.is_running() {
                sequence.get_pending_count() > 1
            } else {
                sequence.is_long_prompt() && !sequence.is_prefill_only
            }
        };
        let accounts = self.sequences.iter().filter(is_prompt).map(|sequence| sequence.generation.get_account());
        let weights = std::collections::BTreeSet::from_iter(accounts).into_iter().map(|(_, class)| class.get_weight());
        self.options.get_prefill_time_ns(decode, weights.sum())
    }

    /// Returns the prefill time that the next decode step may have, after any step of a chunk before it.
    pub(super) fn get_remaining_pause_ns(&self, decode: &DecodeLoad) -> f64 {
        decode.get_planned_pause_ns() - self.chunk_step_ns.unwrap_or(0.0)
    }

    fn add_short_prompts(&self, batch: &mut Batch, mut indexes: Vec<usize>) {
        let oldest_index = indexes.iter().copied().min_by_key(|&index| self.sequences[index].get_start_order());
        let Some(oldest_index) = oldest_index else { return };
        let decode_ns = self.cost_models.step.predict_ns(&StepLoad { has_prefill: true, ..batch.load });
        let [small_row_ns, large_row_ns] = PROBE_ROW_COUNTS.map(|row_count| {
            (self.cost_models.step.predict_ns(&batch.load.add_prefill(0, row_count)) - decode_ns) / row_count as f64
        });
        let has_shared_reads = large_row_ns <= MAX_SHARED_READ_RATIO * small_row_ns;
        let has_resuming_prompt = indexes.iter().any(|&index| self.sequences[index].is_resuming);
        let protected_decode = self.describe_decode(batch, decode_ns).filter(|_| !has_resuming_prompt);
        let (prefill_ns, min_row_count, max_row_count) = match protected_decode {
            Some(decode) => (
                self.time_credit.get_short_prompt_time_ns(
                    &decode,
                    self.get_granted_prefill_ns(&decode),
                    has_shared_reads,
                ),
                MIN_SLOW_STEP_PREFILL_ROW_COUNT * self.options.get_floor_ratio(&decode).min(1.0),
                FIRST_PREFILL_ROW_COUNT.max(2 * self.max_prefill_row_count),
            ),
            None => {
                let step_ns = IDLE_STEP_NS.max(IDLE_STEP_FACTOR * decode_ns);
                (step_ns - decode_ns, MIN_SLOW_STEP_PREFILL_ROW_COUNT, usize::MAX)
            }
        };
        let pause_ns = protected_decode.map_or(f64::INFINITY, |decode| self.get_remaining_pause_ns(&decode));
        let follows_chunk = self.chunk_step_ns.is_some();
        let min_row_count =
            find_greatest_count(usize::from(!follows_chunk), (min_row_count as usize).max(1), |count| {
                self.cost_models.step.predict_ns(&batch.load.add_prefill(0, count)) <= decode_ns + pause_ns
            });
        batch.has_deferred_prompts = follows_chunk && (pause_ns < prefill_ns || min_row_count == 0);
        let prefill_ns = prefill_ns.min(pause_ns);
        let decode_row_count = batch.load.row_count;
        // Half of a step bounds the buffers that a rank usually needs beside those of a chunk. Prompts still get the
        // quarter that the slots of one class leave.
        let step_row_count = self.options.max_step_row_count;
        let row_limit = (decode_row_count + step_row_count / 4).clamp(step_row_count / 2, step_row_count);
        let free_row_count = row_limit.saturating_sub(decode_row_count).max(1);
        let max_row_count = max_row_count.min(self.options.max_prefill_row_count).min(free_row_count);
        let get_limits = |share: f64| {
            (decode_ns + share * prefill_ns, decode_row_count + (share * max_row_count as f64).ceil() as usize)
        };
        batch.min_row_count = decode_row_count + min_row_count.min(1);
        self.add_prompt_rows(batch, oldest_index, get_limits(OLDEST_PROMPT_SHARE));

        batch.min_row_count = decode_row_count + min_row_count;
        let allocation = self.compute_allocation();
        indexes.sort_by_key(|&index| {
            let sequence = &self.sequences[index];
            let (is_deferred, slot_count, _) = allocation.get_queue_key(sequence);
            (is_deferred, slot_count, sequence.get_pending_count())
        });
        for index in indexes {
            if !self.add_prompt_rows(batch, index, get_limits(1.0)) {
                break;
            }
        }
    }

    /// Adds rows of one prompt while the step stays within the time and the row count. Returns false if they are reached.
    fn add_prompt_rows(&self, batch: &mut Batch, sequence_index: usize, (max_ns, row_limit): (f64, usize)) -> bool {
        if batch.load.sampled_row_count >= self.get_sampled_row_limit() {
            return false;
        }
        let get_next_hash = |index: usize| self.blocks.get_next_page_hash(self.sequences[index].generation.id);
        let sequence = &self.sequences[sequence_index];
        let prefill_entries = &batch.entries[batch.decode_count..];
        let own_entry = prefill_entries.iter().position(|entry| entry.sequence_index == sequence_index);
        // A sequence with the same next page as one in this step shares that page instead of computing it too.
        let is_duplicate = get_next_hash(sequence_index)
            .is_some_and(|hash| prefill_entries.iter().any(|entry| get_next_hash(entry.sequence_index) == Some(hash)));
        if own_entry.is_none() && is_duplicate {
            return true;
        }
        let planned_count = own_entry.map_or(0, |index| prefill_entries[index].row_count);
        let context_length = sequence.computed_count + planned_count;
        let get_load = |row_count| match own_entry {
            Some(_) => batch.load.add_rows(context_length, row_count),
            None => batch.load.add_prefill(context_length, row_count),
        };
        let pending_count = sequence.get_pending_count() - planned_count;
        let high = pending_count.min(row_limit - batch.load.row_count);
        let low = batch.min_row_count.saturating_sub(batch.load.row_count).min(high);
        let row_count = find_greatest_count(low, high, |row_count| {
            self.cost_models.step.predict_ns(&get_load(row_count)) <= max_ns
        });
        if row_count > 0 {
            batch.load = get_load(row_count);
            batch.load.sampled_row_count += usize::from(row_count == pending_count);
            match own_entry {
                Some(index) => batch.entries[batch.decode_count + index].row_count += row_count,
                None => batch.entries.push(BatchEntry { sequence_index, row_count, drafts: Vec::new() }),
            }
        }
        row_count == pending_count
    }

    /// Allocates the pages of `batch`, and returns its segments.
    pub(super) fn plan_segments(&mut self, batch: &Batch) -> Vec<PlannedSegment> {
        let work = list_attention_work(&self.sequences, &self.blocks, &batch.entries);
        let splits = self.assigner.assign_attention(&work);
        let plan_segment = |(entry, attention_split): (&BatchEntry, _)| {
            let sequence = &mut self.sequences[entry.sequence_index];
            let (generation, first_position) = (&sequence.generation, sequence.computed_count);
            let token_ids = [&sequence.token_ids[first_position..][..entry.row_count], &entry.drafts].concat();
            let pages = self.blocks.allocate_slots_with_lookahead(generation.id, first_position + token_ids.len());
            let is_sampled = entry.row_count == sequence.get_pending_count();
            let context = generation.get_sampling_context();
            let sampling = if sequence.has_tentative_tokens() {
                vec![sequence.logits_processor.plan_lookahead_row(context, &entry.drafts)]
            } else {
                let plan_row = |draft_count| sequence.logits_processor.plan_row(context, &entry.drafts[..draft_count]);
                (0..if is_sampled { 1 + entry.drafts.len() } else { 0 }).map(plan_row).collect()
            };
            let tail = self.blocks.describe_tail(generation.id, &sequence.token_ids);
            PlannedSegment { token_ids, first_position, pages, attention_split, tail, sampling, draft_request: None }
        };
        batch.entries.iter().zip(splits).map(plan_segment).collect()
    }

    /// `duration_ns` is `None` if the step also transferred pages.
    pub(super) fn complete_batch(
        &mut self,
        batch: &Batch,
        outcome: StepOutcome,
        duration_ns: Option<f64>,
        now_ns: u64,
    ) {
        self.has_deferred_prompts = batch.has_deferred_prompts;
        let draft_ns = self.draft_nodes.record_times(&outcome.draft_times);
        self.statistics.draft_ns_total += draft_ns as u64;
        let duration_ns = duration_ns.map(|duration_ns| (duration_ns - draft_ns).max(1.0));
        let sliced_ns = self.record_slices(&outcome.loads);
        self.grant_prefill_time(batch, duration_ns, draft_ns, sliced_ns);
        if let Some(duration_ns) = duration_ns.filter(|_| sliced_ns == 0.0) {
            let is_outlier = self.cost_models.step.is_outlier(&batch.load, duration_ns);
            let prefill_row_count = batch.load.row_count - batch.decode_load.row_count;
            self.max_prefill_row_count = if is_outlier { 0 } else { self.max_prefill_row_count.max(prefill_row_count) };
            self.cost_models.step.record_step(&batch.load, duration_ns);
        }
        let mut ended_indexes = Vec::new();
        for (entry, outcome) in batch.entries.iter().zip(outcome.segments) {
            if self.apply_outcome(entry, outcome, now_ns) {
                ended_indexes.push(entry.sequence_index);
            }
        }
        ended_indexes.sort_unstable();
        ended_indexes.into_iter().rev().for_each(|index| self.remove_sequence(index));
    }

    fn grant_prefill_time(&mut self, batch: &Batch, duration_ns: Option<f64>, draft_ns: f64, sliced_ns: f64) {
        let predict_ns = |load| self.cost_models.step.predict_ns(load);
        let predicted_ns = predict_ns(&batch.load);
        // A step with a paused rank must not earn prefill a long pause of its own.
        let duration_ns =
            duration_ns.map_or(predicted_ns, |duration_ns| duration_ns.min(2.0 * predicted_ns + sliced_ns));
        let decode_ns = if batch.load.has_prefill || sliced_ns > 0.0 {
            predict_ns(&batch.decode_load).min(duration_ns)
        } else {
            duration_ns
        };
        self.last_decode = self.describe_decode(batch, decode_ns + draft_ns);
        match self.last_decode {
            Some(decode) => {
                let granted_ns = self.get_granted_prefill_ns(&decode);
                let chunk_ns = if sliced_ns > 0.0 { duration_ns - decode_ns } else { 0.0 };
                self.time_credit.record_step(&decode, granted_ns, duration_ns - decode_ns - chunk_ns);
                self.time_credit.record_chunk_step(chunk_ns);
            }
            None => self.time_credit.record_step(&DecodeLoad::default(), duration_ns, duration_ns),
        }
    }

    /// Returns whether the sequence has ended.
    fn apply_outcome(&mut self, entry: &BatchEntry, outcome: SegmentOutcome, now_ns: u64) -> bool {
        let sequence = &mut self.sequences[entry.sequence_index];
        let id = sequence.generation.id;
        let failure = GenerationEvent::Failed { id, cause: Refusal::NonFiniteValue };
        if outcome.has_failed {
            self.events.push(failure);
            return true;
        }
        let previous_length = sequence.token_ids.len();
        let is_speculative =
            sequence.generation.list_pending_forced_tokens().is_empty() && !sequence.has_tentative_tokens();
        let mut has_ended = false;
        sequence.computed_count += entry.row_count - usize::from(!outcome.tokens.is_empty());
        for (draft_index, token) in outcome.tokens.into_iter().enumerate() {
            match outcome.mask_error.filter(|&(row_index, _)| row_index == draft_index) {
                Some((0, MaskError::Failed)) => {
                    self.events.push(GenerationEvent::Failed { id, cause: Refusal::ConstraintFailed });
                    return true;
                }
                // The next step computes this row again, as its first.
                Some(_) => break,
                None => {}
            }
            let Some(token) = token else {
                self.events.push(failure);
                return true;
            };
            let (is_tentative, context_length) = (token.tentative.is_some(), self.limits.context_length);
            let free_position_count = sequence.generation.count_free_positions(context_length);
            // The rest of an accepted run is in the lookahead pages. A group with more KV memory generates it again.
            let max_released_count = self.limits.kv_token_capacity - sequence.token_ids.len();
            let released_tokens = sequence.lookahead.push_sample(token, free_position_count);
            for (token_id, logprobs) in released_tokens.into_iter().take(max_released_count) {
                let index = sequence.generation.generated.len() as u32;
                sequence.computed_count += 1;
                sequence.push_token(token_id);
                let finish = sequence.generation.get_finish_reason(context_length);
                self.events.push(GenerationEvent::Token { id, index, token_id, logprobs, finish });
                if self.options.is_speculation_enabled {
                    sequence.drafts.observe_token(&sequence.token_ids);
                }
                has_ended = finish.is_some();
                if has_ended {
                    self.wait_estimator.record_output(sequence.generation.generated.len());
                    break;
                }
            }
            // The next row is valid only if its input, the draft, is the token that was just released.
            if has_ended || is_tentative || entry.drafts.get(draft_index) != sequence.token_ids.last() {
                break;
            }
        }
        self.blocks.commit_tokens(id, &sequence.token_ids, sequence.computed_count);

        self.draft_nodes.record_proposal(id, &mut sequence.drafts, outcome.draft_proposal);

        let token_count = sequence.token_ids.len() - previous_length;
        if sequence.last_token_ns.is_none() {
            self.statistics.prefill_token_total += entry.row_count as u64;
        }
        if token_count > 0 {
            sequence.record_token_time(token_count, now_ns);
        }
        self.statistics.generated_token_total += token_count as u64;
        if is_speculative && token_count > 0 {
            self.statistics.record_drafts(entry.drafts.len(), token_count - 1);
        }
        has_ended
    }
}
