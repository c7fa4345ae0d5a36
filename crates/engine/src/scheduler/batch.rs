//! Chooses the rows of a step: every decoding sequence, then prefill chunks and drafts while the step time allows.

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_model::AttentionSplit;

use super::cost_model::StepLoad;
use super::replica_assignment::{AttentionWork, assign_replicas, count_kv_reads};
use super::sequence::Sequence;
use super::{MAX_STEP_ROW_COUNT, Scheduler, SchedulerOptions};
use crate::plan::{PlannedSegment, RowSampling};

/// The share of `1 / min_tokens_per_s` that a step may take. The rest absorbs prediction error.
const STEP_BUDGET_SHARE: f64 = 0.9;
/// If decode alone exceeds the budget, prefill still gets this share of the decode time, so that it never starves.
const MIN_PREFILL_TIME_SHARE: f64 = 0.15;
/// The step budget while nothing decodes. It bounds the delay of a new request or a cancellation.
const PREFILL_ONLY_BUDGET_NS: f64 = 400e6;
/// On a slow group, that budget is this multiple of the time of a step without rows.
const PREFILL_ONLY_BUDGET_FACTOR: f64 = 4.0;
/// The least prefill in a step whose decode alone misses `min_tokens_per_s`. It also shows the cost model what rows cost.
const MIN_SLOW_STEP_PREFILL_ROW_COUNT: usize = 16;
/// Predictions hold only near measured loads, so beside decode, prefill starts at this size and at most doubles per step.
const FIRST_PREFILL_ROW_COUNT: usize = 48;
/// The oldest prompt gets this share of the prefill time, and the shortest prompts get the rest.
const OLDEST_PROMPT_TIME_SHARE: f64 = 0.2;
/// Once a prompt with at most this many uncached tokens has waited for the timeout, steps grow by the factor until it is
/// done. On a group that cannot reach `min_tokens_per_s`, this keeps follow-up turns and recovery fast.
const SHORT_PROMPT_TOKEN_COUNT: usize = 320;
const SHORT_PROMPT_TIMEOUT_NS: u64 = 700_000_000;
const OVERDUE_BUDGET_FACTOR: f64 = 1.6;
const MAX_DRAFT_COUNT: usize = 16;
/// A draft is verified if its expected gain exceeds its predicted cost by this factor, and is at least this likely.
const DRAFT_COST_MARGIN: f64 = 1.5;
const MIN_DRAFT_PROBABILITY: f32 = 0.1;

pub(super) struct BatchEntry {
    pub sequence_index: usize,
    /// Known tokens, without the drafts.
    pub row_count: usize,
    pub drafts: Vec<u32>,
}

#[derive(Default)]
pub(super) struct Batch {
    /// Decode entries, then prefill entries.
    pub entries: Vec<BatchEntry>,
    decode_count: usize,
    /// Prefill fills the step up to this row count, whatever the predicted time.
    min_row_count: usize,
    pub load: StepLoad,
    /// Whether the duration of the step is a valid sample for the cost model.
    pub is_timed: bool,
}

impl Batch {
    pub fn count_prefill_rows(&self) -> usize {
        self.entries[self.decode_count..].iter().map(|entry| entry.row_count).sum()
    }
}

fn list_attention_work<'a>(running: &'a [Sequence], entries: &[BatchEntry]) -> Vec<AttentionWork<'a>> {
    let describe_entry = |entry: &BatchEntry| {
        let sequence = &running[entry.sequence_index];
        let row_count = entry.row_count + entry.drafts.len();
        AttentionWork { pages: &sequence.pages, context_length: sequence.computed_count, row_count }
    };
    entries.iter().map(describe_entry).collect()
}

impl SchedulerOptions {
    fn get_step_budget_ns(&self) -> f64 {
        STEP_BUDGET_SHARE * 1e9 / self.min_tokens_per_s
    }

    /// Returns the time limit of a step with prefill, and the prefill rows that it gets regardless of that limit.
    /// `decode_ns` is the duration of the step with only its `decode_count` decoding sequences.
    pub fn get_prefill_budget(&self, decode_count: usize, decode_ns: f64) -> (f64, usize) {
        let budget_ns = match decode_count {
            0 => PREFILL_ONLY_BUDGET_NS.max(PREFILL_ONLY_BUDGET_FACTOR * decode_ns),
            _ => self.get_step_budget_ns().max((1.0 + MIN_PREFILL_TIME_SHARE) * decode_ns),
        };
        let is_floor_lost = decode_ns > 1e9 / self.min_tokens_per_s;
        (budget_ns, if is_floor_lost { MIN_SLOW_STEP_PREFILL_ROW_COUNT } else { 1 })
    }
}

impl Scheduler<'_> {
    pub(super) fn get_step_budget_ns(&self) -> f64 {
        self.options.get_step_budget_ns()
    }

    pub(super) fn build_batch(&self, now_ns: u64) -> Batch {
        let ready_indexes = (0..self.running.len()).filter(|&index| !self.running[index].needs_transfer);
        let (decode_indexes, prefill_indexes): (Vec<_>, Vec<_>) =
            ready_indexes.partition(|&index| self.running[index].get_pending_count() == 1);
        let mut batch = Batch { decode_count: decode_indexes.len(), ..Batch::default() };
        for sequence_index in decode_indexes {
            batch.load = batch.load.add_sampled_row(self.running[sequence_index].computed_count);
            batch.entries.push(BatchEntry { sequence_index, row_count: 1, drafts: Vec::new() });
        }
        batch.load = batch.load.add_kv_read(count_kv_reads(&list_attention_work(&self.running, &batch.entries)));
        self.add_prefill(&mut batch, &prefill_indexes, now_ns);
        if self.options.is_speculation_enabled {
            self.add_drafts(&mut batch);
        }
        batch
    }

    /// `indexes` are the sequences that need prefill, oldest first.
    fn add_prefill(&self, batch: &mut Batch, indexes: &[usize], now_ns: u64) {
        let Some(&oldest_index) = indexes.first() else { return };
        let decode_ns = self.cost_model.predict_ns(&StepLoad { has_prefill: true, ..batch.load });
        let (mut budget_ns, min_row_count) = self.options.get_prefill_budget(batch.decode_count, decode_ns);
        batch.min_row_count = batch.load.row_count + min_row_count;
        let is_overdue = |&index: &usize| {
            let sequence = &self.running[index];
            sequence.timing.initial_pending_count <= SHORT_PROMPT_TOKEN_COUNT
                && now_ns - sequence.timing.start_ns > SHORT_PROMPT_TIMEOUT_NS
        };
        if batch.decode_count > 0 && indexes.iter().any(is_overdue) {
            budget_ns *= OVERDUE_BUDGET_FACTOR;
        }
        let growth_limit = match batch.decode_count {
            0 => MAX_STEP_ROW_COUNT,
            _ => FIRST_PREFILL_ROW_COUNT.max(2 * self.last_prefill_row_count),
        };
        let prefill_row_limit = self.options.max_prefill_row_count.min(growth_limit);
        let row_limit = MAX_STEP_ROW_COUNT.min(batch.load.row_count + prefill_row_limit);

        let mut shortest_first = indexes.to_vec();
        shortest_first.sort_by_key(|&index| self.running[index].get_pending_count());
        let oldest_budget_ns = decode_ns + OLDEST_PROMPT_TIME_SHARE * (budget_ns - decode_ns);
        let oldest_row_limit = row_limit - (row_limit - batch.load.row_count) * 3 / 4;
        self.add_chunk(batch, oldest_index, oldest_budget_ns, oldest_row_limit);
        for index in shortest_first {
            if !self.add_chunk(batch, index, budget_ns, row_limit) {
                break;
            }
        }
    }

    /// Adds or extends the chunk of one sequence as far as the limits allow. Returns false if they are exhausted.
    fn add_chunk(&self, batch: &mut Batch, sequence_index: usize, budget_ns: f64, row_limit: usize) -> bool {
        let sequence = &self.running[sequence_index];
        let prefill_entries = &batch.entries[batch.decode_count..];
        let own_entry = prefill_entries.iter().position(|entry| entry.sequence_index == sequence_index);
        // A sequence with the same next page as one in this step adopts that page instead of computing it too.
        let is_duplicate = sequence.get_next_page_hash().is_some_and(|hash| {
            prefill_entries.iter().any(|entry| self.running[entry.sequence_index].get_next_page_hash() == Some(hash))
        });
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
        let mut high = pending_count.min(row_limit - batch.load.row_count);
        let mut low = batch.min_row_count.saturating_sub(batch.load.row_count).min(high);
        while low < high {
            let middle = (low + high).div_ceil(2);
            if self.cost_model.predict_ns(&get_load(middle)) <= budget_ns { low = middle } else { high = middle - 1 }
        }
        if low > 0 {
            batch.load = get_load(low);
            batch.load.sampled_row_count += usize::from(low == pending_count);
            match own_entry {
                Some(index) => batch.entries[batch.decode_count + index].row_count += low,
                None => batch.entries.push(BatchEntry { sequence_index, row_count: low, drafts: Vec::new() }),
            }
        }
        low == pending_count
    }

    /// Adds the most probable drafts while each raises the expected tokens per second of the whole step.
    fn add_drafts(&self, batch: &mut Batch) {
        let mut candidates = Vec::new();
        for (entry_index, entry) in batch.entries[..batch.decode_count].iter().enumerate() {
            let sequence = &self.running[entry.sequence_index];
            // Penalties depend on the accepted tokens, which are unknown when the step is planned.
            if sequence.generation.sampling.has_penalties() {
                continue;
            }
            let length_limit = sequence.generation.get_length_limit(self.group.limits.context_length) - 1;
            let draft_limit =
                length_limit.min(sequence.reserved_page_count * PAGE_TOKEN_COUNT) - sequence.token_ids.len();
            let drafts =
                sequence.draft_predictor.list_drafts(&sequence.token_ids).take(draft_limit.min(MAX_DRAFT_COUNT));
            let likely_drafts = drafts.take_while(|&(_, probability)| probability >= MIN_DRAFT_PROBABILITY);
            candidates
                .extend(likely_drafts.map(|(token_id, probability)| (f64::from(probability), entry_index, token_id)));
        }
        // The sort is stable and probabilities never increase along a draft, so each draft keeps its order.
        candidates.sort_by(|left, right| right.0.total_cmp(&left.0));
        // The budget protects the other sequences. A sequence that runs alone only gains from its drafts.
        let budget_ns = if batch.entries.len() == 1 { f64::INFINITY } else { self.get_step_budget_ns() };
        let (mut step_ns, mut expected_token_count) =
            (self.cost_model.predict_ns(&batch.load), batch.decode_count as f64);
        for (probability, entry_index, token_id) in candidates {
            let entry = &mut batch.entries[entry_index];
            let load = batch.load.add_sampled_row(self.running[entry.sequence_index].computed_count);
            let extended_ns = self.cost_model.predict_ns(&load);
            let is_profitable = probability / expected_token_count > DRAFT_COST_MARGIN * (extended_ns / step_ns - 1.0);
            if !is_profitable || extended_ns > budget_ns || load.row_count > MAX_STEP_ROW_COUNT {
                break;
            }
            entry.drafts.push(token_id);
            (batch.load, step_ns) = (load, extended_ns);
            expected_token_count += probability;
        }
    }

    /// Allocates the pages of the batch, and returns its segments and the first row of its second lane.
    pub(super) fn plan_segments(&mut self) -> (Vec<PlannedSegment>, Option<usize>) {
        let splits = assign_replicas(
            &list_attention_work(&self.running, &self.batch.entries),
            &mut self.group.replica_balancers,
        );
        let plan_segment = |(entry, attention_splits): (&BatchEntry, Vec<AttentionSplit>)| {
            let sequence = &mut self.running[entry.sequence_index];
            sequence.allocate_pages(&mut self.pool, entry.row_count + entry.drafts.len());
            let generation = &sequence.generation;
            let sampled_count =
                if entry.row_count == sequence.get_pending_count() { 1 + entry.drafts.len() } else { 0 };
            let plan_row = |offset| RowSampling {
                token_index: (generation.generated.len() + offset) as u32,
                parameters: sequence.token_counts.resolve_penalties(&generation.sampling, &generation.generated),
            };
            let sampling = (0..sampled_count).map(plan_row).collect();
            PlannedSegment {
                request_tag: generation.request_tag,
                token_ids: [&sequence.token_ids[sequence.computed_count..][..entry.row_count], &entry.drafts].concat(),
                first_position: sequence.computed_count,
                pages: sequence.pages.clone(),
                attention_splits,
                sampling,
            }
        };
        let segments = self.batch.entries.iter().zip(splits).map(plan_segment).collect();
        (segments, self.choose_second_lane_row())
    }

    fn choose_second_lane_row(&self) -> Option<usize> {
        let row_count = self.batch.load.row_count;
        (self.options.lane_count == Some(2) && self.group.rank_count > 1 && row_count > 1).then_some(row_count / 2)
    }
}
