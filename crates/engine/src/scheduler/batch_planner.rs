//! Chooses the rows of a batch, and learns what they cost.

use super::admission::Allocation;
use super::assignment::{Assigner, count_kv_reads};
use super::batch::{Batch, BatchEntry};
use super::drafts::DraftPlanner;
use super::forced_tokens::add_forced_tokens;
use super::prefill::find_greatest_count;
use super::rotation::{Rotation, select_decode_rows};
use super::sequence::Sequence;
use super::time_share::{DecodeLoad, IDLE_STEP_FACTOR, IDLE_STEP_NS, TimeShare};
use super::workload::Workload;
use crate::cost_model::{CostModel, StepLoad};
use crate::protocol::PlannedSegment;

/// The least prefill rows in a step whose decode alone misses the floor. They also show the cost model what rows cost.
const MIN_SLOW_STEP_PREFILL_ROW_COUNT: f64 = 16.0;
/// Predictions hold only near measured loads, so beside decode, prefill starts at this size and at most doubles.
const FIRST_PREFILL_ROW_COUNT: usize = 64;
/// Rows share the reads of experts if each of the greater count costs at most this ratio of each of the smaller one.
const PROBE_ROW_COUNTS: [usize; 2] = [16, 128];
const MAX_SHARED_READ_RATIO: f64 = 0.9;
/// The oldest prompt gets this share of the time and of the rows, so that it never starves.
const OLDEST_PROMPT_SHARE: f64 = 0.2;
/// Short prompts that would need longer than this beside drafts get the drafts' time too. See journal/served-step.md.
const MAX_PROMPT_DELAY_NS: f64 = 600e6;

/// The parts of a batch's measured duration.
#[derive(Clone, Copy)]
pub struct BatchTimes {
    /// Without `draft_ns`. `None` if the step also transferred pages.
    pub duration_ns: Option<f64>,
    pub draft_ns: f64,
    /// Of the prefill tasks in its waits.
    pub background_ns: f64,
}

/// What the short prompts of one step may take.
#[derive(Clone, Copy)]
struct PromptLimits {
    /// The duration of the step without them.
    decode_ns: f64,
    prefill_ns: f64,
    /// The most time that their share and the burst credit allow, whatever the gap.
    credit_ns: f64,
    min_row_count: usize,
    max_row_count: usize,
    /// See `TimeShare::has_deferred_prompts`.
    is_deferred: bool,
}

impl PromptLimits {
    /// Returns the limits of an equally long step without drafts, whose decode takes `decode_ns`.
    fn replace_drafts(self, decode_ns: f64) -> Self {
        Self { decode_ns, prefill_ns: (self.prefill_ns + self.decode_ns - decode_ns).min(self.credit_ns), ..self }
    }

    /// Returns whether prompts that need `prompt_ns` would exceed `MAX_PROMPT_DELAY_NS`, and have credit for most of
    /// the drafts' time.
    fn should_replace_drafts(self, prompt_ns: f64, decode_ns: f64) -> bool {
        let is_late = prompt_ns * (self.decode_ns + self.prefill_ns) > MAX_PROMPT_DELAY_NS * self.prefill_ns;
        is_late && self.replace_drafts(decode_ns).prefill_ns - self.prefill_ns > 0.5 * (self.decode_ns - decode_ns)
    }
}

pub struct BatchPlanner<'a> {
    costs: &'a mut CostModel,
    /// The most rows of short prompts in a measured step, since the last outlier.
    max_prefill_row_count: usize,
}

impl<'a> BatchPlanner<'a> {
    pub fn new(costs: &'a mut CostModel) -> Self {
        Self { costs, max_prefill_row_count: 0 }
    }

    pub fn get_costs(&self) -> &CostModel {
        self.costs
    }

    pub fn build_batch(&self, workload: &Workload, time_share: &TimeShare, draft_planner: &DraftPlanner) -> Batch {
        let indexes = (0..workload.sequences.len()).filter(|&index| workload.is_in_batch(&workload.sequences[index]));
        let (decode_indexes, prefill_indexes): (Vec<_>, Vec<_>) =
            indexes.partition(|&index| workload.sequences[index].get_pending_count() == 1);
        let Rotation { indexes, is_only_burst } =
            select_decode_rows(workload, self.costs, decode_indexes, &prefill_indexes);
        let (decode_count, prompt_count) = (indexes.len(), prefill_indexes.len());
        let mut batch = Batch { decode_count, prompt_count, is_only_burst, ..Batch::default() };
        let mut ranked_indexes = Vec::from_iter(indexes.into_iter().zip(0..));
        ranked_indexes.sort_unstable();
        for (sequence_index, rank) in ranked_indexes {
            let Sequence { computed_count, ref lookahead, .. } = workload.sequences[sequence_index];
            let drafts = lookahead.list_token_ids();
            batch.load = (0..=drafts.len()).fold(batch.load, |load, _| load.add_sampled_row(computed_count));
            batch.load.sampled_row_count -= drafts.len();
            batch.entries.push(BatchEntry { sequence_index, rank, row_count: 1, drafts });
        }
        let kv_read_count = count_kv_reads(&batch.list_attention_work(workload));
        batch.load = batch.load.add_kv_read(kv_read_count);
        add_forced_tokens(workload, self.costs, time_share, &mut batch);
        batch.decode_load = batch.load;
        let undrafted_batch = (!prefill_indexes.is_empty()).then(|| batch.clone());
        if workload.options.is_speculation_enabled {
            draft_planner.add_drafts(workload, self.costs, &mut batch);
        }
        batch.decode_load = batch.load;
        if let Some(undrafted_batch) = undrafted_batch {
            let mut limits = self.compute_prompt_limits(workload, time_share, &batch, &prefill_indexes);
            let decode_ns = self.predict_decode_ns(&undrafted_batch);
            let prompt_ns = self.predict_prompt_ns(workload, &batch, &prefill_indexes);
            if limits.should_replace_drafts(prompt_ns, decode_ns) {
                limits = limits.replace_drafts(decode_ns);
                batch = Batch { draft_prices: batch.draft_prices, ..undrafted_batch };
            }
            self.add_short_prompts(workload, &limits, &mut batch, prefill_indexes);
        }
        batch
    }

    /// Returns the part of a step with prompts that the rows of `batch` take.
    fn predict_decode_ns(&self, batch: &Batch) -> f64 {
        self.costs.predict_ns(&StepLoad { has_prefill: true, ..batch.load })
    }

    /// Returns the time that all pending rows of the prompts at `indexes` would add to `batch`.
    fn predict_prompt_ns(&self, workload: &Workload, batch: &Batch, indexes: &[usize]) -> f64 {
        let prompts = indexes.iter().map(|&index| &workload.sequences[index]);
        let load = prompts
            .fold(batch.load, |load, prompt| load.add_prefill(prompt.computed_count, prompt.get_pending_count()));
        self.costs.predict_ns(&load) - self.predict_decode_ns(batch)
    }

    fn compute_prompt_limits(
        &self,
        workload: &Workload,
        time_share: &TimeShare,
        batch: &Batch,
        indexes: &[usize],
    ) -> PromptLimits {
        let decode_ns = self.predict_decode_ns(batch);
        let [small_row_ns, large_row_ns] = PROBE_ROW_COUNTS.map(|row_count| {
            (self.costs.predict_ns(&batch.load.add_prefill(0, row_count)) - decode_ns) / row_count as f64
        });
        let has_shared_reads = large_row_ns <= MAX_SHARED_READ_RATIO * small_row_ns;
        let has_resuming_prompt = indexes.iter().any(|&index| workload.sequences[index].is_resuming);
        let protected_decode =
            batch.describe_decode(workload, decode_ns).filter(|_| !has_resuming_prompt && !batch.is_only_burst);
        let (prefill_ns, credit_ns, min_row_count, max_row_count) = match protected_decode {
            Some(decode) => {
                let granted_ns = workload.get_granted_prefill_ns(&decode);
                (
                    time_share.get_short_prompt_time_ns(&decode, granted_ns, has_shared_reads),
                    granted_ns + time_share.get_burst_credit_ns(),
                    MIN_SLOW_STEP_PREFILL_ROW_COUNT * workload.options.get_floor_ratio(&decode).min(1.0),
                    FIRST_PREFILL_ROW_COUNT.max(2 * self.max_prefill_row_count),
                )
            }
            None => {
                let prefill_ns = IDLE_STEP_NS.max(IDLE_STEP_FACTOR * decode_ns) - decode_ns;
                (prefill_ns, prefill_ns, MIN_SLOW_STEP_PREFILL_ROW_COUNT, usize::MAX)
            }
        };
        let pause_ns = protected_decode.map_or(f64::INFINITY, |decode| time_share.get_remaining_pause_ns(&decode));
        let follows_chunk = time_share.is_after_chunk_step();
        let min_row_count =
            find_greatest_count(usize::from(!follows_chunk), (min_row_count as usize).max(1), |count| {
                self.costs.predict_ns(&batch.load.add_prefill(0, count)) <= decode_ns + pause_ns
            });
        PromptLimits {
            decode_ns,
            prefill_ns: prefill_ns.min(pause_ns),
            credit_ns,
            min_row_count,
            max_row_count,
            is_deferred: follows_chunk && (pause_ns < prefill_ns || min_row_count == 0),
        }
    }

    fn add_short_prompts(
        &self,
        workload: &Workload,
        limits: &PromptLimits,
        batch: &mut Batch,
        mut indexes: Vec<usize>,
    ) {
        let oldest_index = indexes.iter().copied().min_by_key(|&index| workload.sequences[index].get_start_order());
        let Some(oldest_index) = oldest_index else { return };
        let PromptLimits { decode_ns, prefill_ns, min_row_count, max_row_count, .. } = *limits;
        batch.has_deferred_prompts = limits.is_deferred;
        let decode_row_count = batch.load.row_count;
        // Half of a step bounds the buffers that a rank usually needs beside those of a chunk. Prompts still get the
        // quarter that the slots of one class leave.
        let step_row_count = workload.options.max_step_row_count;
        let row_limit = (decode_row_count + step_row_count / 4).clamp(step_row_count / 2, step_row_count);
        let free_row_count = row_limit.saturating_sub(decode_row_count).max(1);
        let max_row_count = max_row_count.min(workload.options.max_prefill_row_count).min(free_row_count);
        let get_limits = |share: f64| {
            (decode_ns + share * prefill_ns, decode_row_count + (share * max_row_count as f64).ceil() as usize)
        };
        batch.min_row_count = decode_row_count + min_row_count.min(1);
        self.add_prompt_rows(workload, batch, oldest_index, get_limits(OLDEST_PROMPT_SHARE));

        batch.min_row_count = decode_row_count + min_row_count;
        let allocation = Allocation::new(workload);
        indexes.sort_by_cached_key(|&index| {
            let sequence = &workload.sequences[index];
            (allocation.get_queue_key(sequence), sequence.get_pending_count())
        });
        for index in indexes {
            if !self.add_prompt_rows(workload, batch, index, get_limits(1.0)) {
                break;
            }
        }
    }

    /// Adds rows of one prompt while the step stays within the time and the row count. Returns false if they are reached.
    fn add_prompt_rows(
        &self,
        workload: &Workload,
        batch: &mut Batch,
        sequence_index: usize,
        (max_ns, row_limit): (f64, usize),
    ) -> bool {
        if batch.load.sampled_row_count >= workload.get_sampled_row_limit() {
            return false;
        }
        let get_next_hash = |index: usize| workload.blocks.get_next_page_hash(workload.sequences[index].generation.id);
        let sequence = &workload.sequences[sequence_index];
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
        let max_count =
            workload.blocks.limit_prompt_rows(sequence.generation.id, sequence.get_pending_count()) - planned_count;
        let high = max_count.min(row_limit - batch.load.row_count);
        let low = batch.min_row_count.saturating_sub(batch.load.row_count).min(high);
        let row_count =
            find_greatest_count(low, high, |row_count| self.costs.predict_ns(&get_load(row_count)) <= max_ns);
        if row_count > 0 {
            batch.load = get_load(row_count);
            batch.load.sampled_row_count += usize::from(row_count == pending_count);
            match own_entry {
                Some(index) => batch.entries[batch.decode_count + index].row_count += row_count,
                None => {
                    let rank = batch.entries.len();
                    batch.entries.push(BatchEntry { sequence_index, rank, row_count, drafts: Vec::new() });
                }
            }
        }
        row_count == max_count
    }

    pub fn record_batch(&mut self, workload: &Workload, time_share: &mut TimeShare, batch: &Batch, times: BatchTimes) {
        self.grant_prefill_time(workload, time_share, batch, times);
        if let Some(duration_ns) = times.duration_ns.filter(|_| times.background_ns == 0.0) {
            let is_outlier = self.costs.is_outlier(&batch.load, duration_ns);
            let prefill_row_count = batch.load.row_count - batch.decode_load.row_count;
            self.max_prefill_row_count = if is_outlier { 0 } else { self.max_prefill_row_count.max(prefill_row_count) };
            self.costs.record_step(&batch.load, duration_ns);
        }
    }

    fn grant_prefill_time(&self, workload: &Workload, time_share: &mut TimeShare, batch: &Batch, times: BatchTimes) {
        let BatchTimes { duration_ns, draft_ns, background_ns } = times;
        let predict_ns = |load| self.costs.predict_ns(load);
        let predicted_ns = predict_ns(&batch.load);
        // A step with a paused rank must not earn prefill a long pause of its own.
        let duration_ns =
            duration_ns.map_or(predicted_ns, |duration_ns| duration_ns.min(2.0 * predicted_ns + background_ns));
        let decode_ns = if batch.load.has_prefill || background_ns > 0.0 {
            predict_ns(&batch.decode_load).min(duration_ns)
        } else {
            duration_ns
        };
        time_share.record_batch(batch.describe_decode(workload, decode_ns + draft_ns), batch.has_deferred_prompts);
        match time_share.get_last_decode() {
            Some(decode) => {
                let granted_ns = workload.get_granted_prefill_ns(&decode);
                let chunk_ns = if background_ns > 0.0 { duration_ns - decode_ns } else { 0.0 };
                time_share.grant_credit(&decode, granted_ns, duration_ns - decode_ns - chunk_ns);
                time_share.spend_chunk_credit(chunk_ns);
            }
            None => time_share.grant_credit(&DecodeLoad::default(), duration_ns, duration_ns),
        }
    }
}

/// Allocates the pages of `batch`, and returns its segments.
pub fn plan_segments(workload: &mut Workload, assigner: &mut Assigner, batch: &Batch) -> Vec<PlannedSegment> {
    let work = batch.list_attention_work(workload);
    let splits = assigner.assign_attention(&work);
    let plan_segment = |(entry, attention_split): (&BatchEntry, _)| {
        let sequence = &mut workload.sequences[entry.sequence_index];
        let (generation, first_position) = (&sequence.generation, sequence.computed_count);
        let token_ids = [&sequence.token_ids[first_position..][..entry.row_count], &entry.drafts].concat();
        let pages = workload.blocks.allocate_slots_with_lookahead(generation.id, first_position + token_ids.len());
        let state_pages = workload.blocks.allocate_state_pages(generation.id, first_position + token_ids.len());
        let is_sampled = entry.row_count == sequence.get_pending_count();
        let context = generation.get_sampling_context();
        let sampling = if sequence.has_tentative_tokens() {
            vec![sequence.logits_processor.plan_lookahead_row(context, &entry.drafts)]
        } else {
            let plan_row = |draft_count| sequence.logits_processor.plan_row(context, &entry.drafts[..draft_count]);
            (0..if is_sampled { 1 + entry.drafts.len() } else { 0 }).map(plan_row).collect()
        };
        let tail = workload.blocks.describe_tail(generation.id, &sequence.token_ids);
        PlannedSegment {
            token_ids,
            first_position,
            pages,
            state_pages,
            attention_split,
            tail,
            sampling,
            ..PlannedSegment::default()
        }
    };
    batch.entries.iter().zip(splits).map(plan_segment).collect()
}
