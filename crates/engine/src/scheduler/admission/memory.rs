//! Reserves KV pages for sequences, and preempts those that hold more than their share.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use caldera_kernels::PAGE_TOKEN_COUNT;

use crate::api::Account;
use crate::scheduler::sequence::Sequence;
use crate::scheduler::workload::Workload;

/// A sequence reserves this many tokens beyond its current length, or up to its output limit.
const RESERVATION_INCREMENT_TOKEN_COUNT: usize = 256;
/// A sequence keeps its memory against a waiting one for at least this time, so that it makes progress.
const MIN_RUN_NS: u64 = 1_000_000_000;

/// Returns the pages that the sequence should have reserved.
pub fn count_needed_pages(workload: &Workload, index: usize) -> usize {
    let sequence = &workload.sequences[index];
    let length_limit = sequence.generation.get_kv_length_limit(workload.limits.context_length);
    let token_count = length_limit.min(sequence.token_ids.len() + RESERVATION_INCREMENT_TOKEN_COUNT);
    token_count.div_ceil(PAGE_TOKEN_COUNT).min(workload.blocks.get_page_count())
}

/// The running sequences that may be preempted. It is valid until the next start or preemption.
pub struct Victims {
    /// The pages that each account has reserved.
    page_counts: BTreeMap<Account, usize>,
    running_batch_count: usize,
    unreserved_count: usize,
    /// Whether the state pages suffice for one more sequence.
    has_state_pages: bool,
    /// In the order of preemption.
    entries: Vec<Victim>,
}

struct Victim {
    index: usize,
    is_batch: bool,
    /// What its account holds without it.
    kept_page_count: usize,
    start_ns: u64,
}

impl Victims {
    /// The running sequence whose first preemption is the earliest is no victim. Only finitely many sequences were
    /// preempted before any given one, so each eventually keeps its memory until it ends.
    fn new(Workload { sequences, blocks, .. }: &Workload) -> Self {
        let running = sequences.iter().enumerate().filter(|(_, other)| other.is_running() && !other.is_prefill_only);
        let mut page_counts = BTreeMap::new();
        for (_, Sequence { generation, .. }) in running.clone() {
            *page_counts.entry(generation.get_account()).or_default() += blocks.get_reserved_page_count(generation.id);
        }
        let running_batch_count = running.clone().filter(|(_, other)| other.is_batch()).count();
        let preempted = running.clone().filter_map(|(index, other)| Some((other.first_preemption_index?, index)));
        let protected_index = preempted.min().map(|(_, index)| index);
        let mut victims = Vec::from_iter(running.filter(|&(index, _)| Some(index) != protected_index));
        let count_account_pages = |victim: &Sequence| -> usize { page_counts[&victim.generation.get_account()] };
        victims.sort_by_cached_key(|(_, victim)| {
            Reverse((victim.is_batch(), !victim.has_slot, count_account_pages(victim), victim.get_start_order()))
        });
        let describe_victim = |(index, victim): (usize, &Sequence)| Victim {
            index,
            is_batch: victim.is_batch(),
            kept_page_count: count_account_pages(victim) - blocks.get_reserved_page_count(victim.generation.id),
            start_ns: victim.start.expect("the sequence runs").time_ns,
        };
        let entries = victims.into_iter().map(describe_victim).collect();
        let (unreserved_count, has_state_pages) = (blocks.count_unreserved_pages(), blocks.can_reserve_state_pages());
        Self { page_counts, running_batch_count, unreserved_count, has_state_pages, entries }
    }

    /// Returns the first one above its share, if the waiting `sequence` needs `page_count` pages.
    fn find_victim(&self, sequence: &Sequence, page_count: usize, now_ns: u64) -> Option<usize> {
        let own_page_count = self.page_counts.get(&sequence.generation.get_account()).unwrap_or(&0) + page_count;
        let may_preempt = |victim: &&Victim| {
            let is_above_share = match (sequence.is_batch(), victim.is_batch) {
                (false, true) => self.running_batch_count > 1,
                (true, false) => false,
                _ => victim.kept_page_count >= own_page_count,
            };
            is_above_share && now_ns >= victim.start_ns + MIN_RUN_NS
        };
        self.entries.iter().find(may_preempt).map(|victim| victim.index)
    }
}

/// Preempts sequences above their share until the waiting one at `index` fits. Returns whether it does. `victims` is a
/// cache for consecutive calls that return false.
pub fn free_memory_for(workload: &mut Workload, index: usize, victims: &mut Option<Victims>) -> bool {
    let (id, page_count) = (workload.sequences[index].generation.id, count_needed_pages(workload, index));
    while workload.blocks.count_unshared_pages(id, page_count)
        > victims.as_ref().map_or_else(|| workload.blocks.count_unreserved_pages(), |victims| victims.unreserved_count)
        || !victims
            .as_ref()
            .map_or_else(|| workload.blocks.can_reserve_state_pages(), |victims| victims.has_state_pages)
    {
        if preempt_spare_prefill(workload) {
            *victims = None;
            continue;
        }
        let current_victims = victims.get_or_insert_with(|| Victims::new(workload));
        let Some(victim_index) = current_victims.find_victim(&workload.sequences[index], page_count, workload.now_ns)
        else {
            return false;
        };
        preempt_sequence(workload, victim_index);
        *victims = None;
    }
    *victims = None;
    true
}

fn preempt_sequence(workload: &mut Workload, index: usize) {
    release_memory(workload, index);
    workload.sequences[index].first_preemption_index.get_or_insert(workload.statistics.preemption_total);
    workload.statistics.preemption_total += 1;
}

/// Returns the memory of the running spare prefill, if there is one, and whether there was.
pub fn preempt_spare_prefill(workload: &mut Workload) -> bool {
    let index = workload.spare_prefill_indexes.iter().copied().find(|&index| workload.sequences[index].is_running());
    index.inspect(|&index| release_memory(workload, index)).is_some()
}

/// The sequence waits again, with its pages evictable, and later continues with the same text.
fn release_memory(workload: &mut Workload, index: usize) {
    let sequence = &mut workload.sequences[index];
    workload.blocks.release_pages(sequence.generation.id, &sequence.token_ids);
    sequence.record_preemption();
}

/// Gives more pages to each sequence that has filled its reservation, and preempts others if none is left.
pub fn extend_reservations(workload: &mut Workload) {
    let mut index = 0;
    while let Some(sequence) = workload.sequences.get(index) {
        let (id, length) = (sequence.generation.id, sequence.token_ids.len());
        let token_count = (length + sequence.lookahead.get_token_count()).min(workload.limits.kv_token_capacity);
        if !sequence.is_running() || token_count <= workload.blocks.get_reserved_page_count(id) * PAGE_TOKEN_COUNT {
            index += 1;
        } else if let unreserved_count @ 1.. = workload.blocks.count_unreserved_pages() {
            let missing_count = count_needed_pages(workload, index) - workload.blocks.get_reserved_page_count(id);
            workload.blocks.reserve_pages(id, missing_count.min(unreserved_count));
        } else if !preempt_spare_prefill(workload) {
            let victim_index = Victims::new(workload).entries.first().map(|victim| victim.index);
            preempt_sequence(workload, victim_index.expect("a sequence that runs alone has all pages"));
        }
    }
}
