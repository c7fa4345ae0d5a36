//! Chooses the sequences that decode in a step, among those with a slot. See journal/slot-rotation.md.
//!
//! A row costs less in a larger step, so a sequence is left out only if another account gains by that, or if the step has
//! no row for it. Every interactive account gets the same quota of rows, in which its sequences rotate.

use std::iter::Sum;

use super::prefill::find_greatest_count;
use super::sequence::Sequence;
use super::workload::Workload;
use crate::cost_model::{CostModel, StepLoad};

/// A sequence decodes at least once in this many steps, if they have enough rows.
const MAX_ROTATION_STEP_COUNT: usize = 8;
/// During a burst, a sequence with fewer tokens than this gets at most one in each `BURST_TOKEN_INTERVAL_NS`.
const ESTABLISHED_TOKEN_COUNT: usize = 4;
const BURST_TOKEN_INTERVAL_NS: u64 = 2_000_000_000;
/// Those sequences get one in this many rows of a step, or on a slow group they would take all the time of the prompts.
const BURST_ROW_DIVISOR: usize = 32;

/// Some sequences with a slot.
#[derive(Clone, Copy, Default)]
pub struct SlotUsage {
    pub count: usize,
    /// The sum of their lengths.
    token_count: usize,
}

impl SlotUsage {
    pub fn add_sequence(self, sequence: &Sequence) -> Self {
        Self { count: self.count + 1, token_count: self.token_count + sequence.token_ids.len() }
    }

    /// Returns at most `max_count` sequences of the mean length.
    pub fn limit_count(self, max_count: usize) -> Self {
        let count = self.count.min(max_count);
        Self { count, token_count: (self.token_count * count).checked_div(self.count).unwrap_or(0) }
    }
}

impl Sum for SlotUsage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        usages.fold(Self::default(), |total, usage| Self {
            count: total.count + usage.count,
            token_count: total.token_count + usage.token_count,
        })
    }
}

/// Returns the time between two tokens of a sequence. It spans several steps if one cannot sample all `slots`.
pub fn predict_token_interval_ns(workload: &Workload, costs: &CostModel, slots: SlotUsage) -> f64 {
    let load = StepLoad {
        row_count: slots.count,
        sampled_row_count: slots.count,
        kv_token_count: slots.token_count,
        score_count: slots.token_count + slots.count,
        has_prefill: false,
    };
    slots.count.div_ceil(workload.get_sampled_row_limit()) as f64 * costs.predict_ns(&load)
}

/// The decoding sequences of a step.
pub struct Rotation {
    /// In the order of service.
    pub indexes: Vec<usize>,
    /// They all belong to a burst whose prompts are still being computed, so prefill need not leave them time.
    pub is_only_burst: bool,
}

/// `indexes` are the sequences that could decode, and `prompt_indexes` the short prompts.
pub fn select_decode_rows(
    workload: &Workload,
    costs: &CostModel,
    mut indexes: Vec<usize>,
    prompt_indexes: &[usize],
) -> Rotation {
    let (sequences, is_burst) = (&workload.sequences, is_burst(workload, prompt_indexes));
    let is_in_burst = |index: usize| is_burst && sequences[index].generation.generated.len() < ESTABLISHED_TOKEN_COUNT;
    let is_due = |index: usize| {
        sequences[index].last_token_ns.is_none_or(|time_ns| workload.now_ns >= time_ns + BURST_TOKEN_INTERVAL_NS)
    };
    let mut due_indexes =
        Vec::from_iter(indexes.extract_if(.., |index| is_in_burst(*index)).filter(|&index| is_due(index)));
    due_indexes.sort_by_key(|&index| sequences[index].last_turn);
    indexes.extend(due_indexes.into_iter().take(workload.options.max_step_row_count.div_ceil(BURST_ROW_DIVISOR)));
    let (mut batch_indexes, interactive_indexes): (Vec<_>, Vec<_>) =
        indexes.into_iter().partition(|&index| sequences[index].is_batch());
    let mut indexes = select_interactive_rows(workload, costs, interactive_indexes);
    // One batch sequence is the minimum of its class.
    batch_indexes.sort_by_key(|&index| sequences[index].last_turn);
    let mut batch_indexes = batch_indexes.into_iter();
    if let Some(batch_index) = batch_indexes.next() {
        let has_waited_less = |&index: &usize| sequences[index].last_turn > sequences[batch_index].last_turn;
        indexes.insert(indexes.iter().position(has_waited_less).unwrap_or(indexes.len()), batch_index);
    }
    indexes.extend(batch_indexes);
    limit_row_count(workload, &mut indexes, prompt_indexes.len());
    Rotation { is_only_burst: indexes.iter().all(|&index| is_in_burst(index)), indexes }
}

/// Returns whether more interactive prompts wait than the group has sessions at its peak, and than fit into a step.
fn is_burst(workload: &Workload, prompt_indexes: &[usize]) -> bool {
    let prompts = prompt_indexes.iter().map(|&index| &workload.sequences[index]).filter(|prompt| !prompt.is_batch());
    prompts.clone().count() > workload.options.peak_session_count
        && prompts.map(Sequence::get_pending_count).sum::<usize>() > workload.options.max_step_row_count
}

/// Returns those of `indexes` that are within their account's quota, in the order of service: one of each account, then a
/// second one of each, and so on.
fn select_interactive_rows(workload: &Workload, costs: &CostModel, mut indexes: Vec<usize>) -> Vec<usize> {
    let sequences = &workload.sequences;
    indexes.sort_by_key(|&index| (&sequences[index].generation.owner, sequences[index].last_turn));
    let accounts = Vec::from_iter(
        indexes.chunk_by(|&left, &right| sequences[left].generation.owner == sequences[right].generation.owner),
    );
    let get_usage = |account: &&[usize]| {
        account.iter().map(|&index| &sequences[index]).fold(SlotUsage::default(), SlotUsage::add_sequence)
    };
    let quota = choose_quota(workload, costs, &Vec::from_iter(accounts.iter().map(get_usage)));
    let mut keys = Vec::new();
    for account in accounts {
        let row_count = quota.max(account.len().div_ceil(MAX_ROTATION_STEP_COUNT));
        let account_turn = sequences[account[account.len() - 1]].last_turn;
        keys.extend(account.iter().take(row_count).enumerate().map(|(rank, &index)| (rank, account_turn, index)));
    }
    keys.sort_unstable();
    keys.truncate(workload.options.get_class_row_limit().max(workload.options.peak_session_count));
    keys.into_iter().map(|(.., index)| index).collect()
}

/// Returns the most rows of one account. It covers the account with the fewest slots and `peak_session_count` rows in
/// all, and is greater while `min_tokens_per_s` holds.
fn choose_quota(workload: &Workload, costs: &CostModel, usages: &[SlotUsage]) -> usize {
    let counts = usages.iter().map(|usage| usage.count);
    let get_slots = |quota| usages.iter().map(|usage| usage.limit_count(quota)).sum::<SlotUsage>();
    find_greatest_count(counts.clone().min().unwrap_or(0), counts.max().unwrap_or(0), |quota| {
        get_slots(quota - 1).count < workload.options.peak_session_count
            || predict_token_interval_ns(workload, costs, get_slots(quota)) <= workload.options.get_decode_budget_ns()
    })
}

/// Tentative tokens can exceed the rows of a step, and the slots its sampled rows. The first of `indexes` then stay.
fn limit_row_count(workload: &Workload, indexes: &mut Vec<usize>, prompt_count: usize) {
    let (step_row_count, sampled_row_limit) = (workload.options.max_step_row_count, workload.get_sampled_row_limit());
    let prompt_row_count = prompt_count.min(1) * step_row_count / 4;
    indexes
        .truncate((sampled_row_limit - prompt_count.min(sampled_row_limit / 4)).min(step_row_count - prompt_row_count));
    let count_rows = |&index: &usize| 1 + workload.sequences[index].lookahead.get_token_count();
    let mut row_count: usize = indexes.iter().map(count_rows).sum();
    while let Some(index) = indexes.pop_if(|_| row_count > step_row_count - prompt_count.min(1)) {
        row_count -= count_rows(&index);
    }
}
