//! Reserves KV pages for sequences, and preempts those that hold more than their share.

use caldera_kernels::PAGE_TOKEN_COUNT;

use super::slots::Allocation;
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

/// Preempts sequences above their share until the waiting one at `index` fits. Returns whether it does.
pub fn free_memory_for(workload: &mut Workload, index: usize, now_ns: u64) -> bool {
    let (id, page_count) = (workload.sequences[index].generation.id, count_needed_pages(workload, index));
    while !workload.blocks.can_reserve_pages(id, page_count) {
        if preempt_spare_prefill(workload) {
            continue;
        }
        let (allocation, sequence) = (Allocation::new(workload), &workload.sequences[index]);
        let own_page_count = allocation.get_owner_usage(sequence).page_count + page_count;
        let may_preempt = |victim: &Sequence| {
            let kept_page_count = allocation.get_owner_usage(victim).page_count
                - workload.blocks.get_reserved_page_count(victim.generation.id);
            let is_above_share = match (sequence.is_batch(), victim.is_batch()) {
                (false, true) => allocation.running_batch_count > 1,
                (true, false) => false,
                _ => kept_page_count >= own_page_count,
            };
            is_above_share && victim.start.is_some_and(|start| now_ns >= start.time_ns + MIN_RUN_NS)
        };
        let Some(victim_index) = find_memory_victim(workload, &allocation, may_preempt) else { return false };
        preempt_sequence(workload, victim_index);
    }
    true
}

/// The running sequence whose first preemption is the earliest is no victim. Only finitely many sequences were preempted
/// before any given one, so each eventually keeps its memory until it ends.
fn find_memory_victim(
    workload: &Workload,
    allocation: &Allocation,
    may_preempt: impl Fn(&Sequence) -> bool,
) -> Option<usize> {
    let running = workload.sequences.iter().enumerate().filter(|(_, other)| other.is_running());
    let preempted = running.clone().filter_map(|(index, other)| Some((other.first_preemption_index?, index)));
    let protected_index = preempted.min().map(|(_, index)| index);
    let victims = running.filter(|&(index, other)| Some(index) != protected_index && may_preempt(other));
    let get_key = |victim: &Sequence| {
        (victim.is_batch(), !victim.has_slot, allocation.get_owner_usage(victim).page_count, victim.get_start_order())
    };
    victims.max_by_key(|(_, victim)| get_key(victim)).map(|(index, _)| index)
}

fn preempt_sequence(workload: &mut Workload, index: usize) {
    release_memory(workload, index);
    workload.sequences[index].first_preemption_index.get_or_insert(workload.statistics.preemption_total);
    workload.statistics.preemption_total += 1;
}

/// Returns the memory of the running spare prefill, if there is one, and whether there was.
pub fn preempt_spare_prefill(workload: &mut Workload) -> bool {
    let index = workload.sequences.iter().position(|sequence| sequence.is_prefill_only && sequence.is_running());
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
            let victim_index = find_memory_victim(workload, &Allocation::new(workload), |_| true);
            preempt_sequence(workload, victim_index.expect("a sequence that runs alone has all pages"));
        }
    }
}
