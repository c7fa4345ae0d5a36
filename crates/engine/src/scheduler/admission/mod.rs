//! Decides which sequences run, and which of them decode. Slots and memory go to the account that has the fewest slots,
//! and are taken from one that has more than its share. See journal/fair-shares.md.
//!
//! A spare prefill is one that no request waits for yet, such as that of a conversation's next turn. One runs at a time,
//! as a batch prompt, and only while no request has a long prompt or lacks memory.

mod memory;
mod slots;

use std::collections::{BTreeMap, BTreeSet};

pub use self::memory::extend_reservations;
use self::memory::{can_bypass, count_needed_pages, free_memory_for, preempt_spare_prefill};
pub use self::slots::Allocation;
use self::slots::{Slot, find_slot, pause_batch_sequence};
use super::prefill_queue::PrefillQueue;
use super::sequence::{Sequence, Start};
use super::workload::Workload;
use crate::api::{Generation, GenerationEvent, SchedulingPolicy, ServiceClass, WaitingSet};
use crate::cost_model::CostModel;

pub struct Admission {
    waiting_set: WaitingSet,
    /// The source of the orders of arrivals and starts.
    last_order: u64,
}

impl Admission {
    pub fn new(waiting_set: WaitingSet) -> Self {
        Self { waiting_set, last_order: 0 }
    }

    fn allocate_order(&mut self) -> u64 {
        self.last_order += 1;
        self.last_order
    }

    /// Returns `None` after a `Failed` event if `generation` cannot run in this group.
    pub fn create_sequence(
        &mut self,
        workload: &mut Workload,
        generation: Generation,
        needs_permit: bool,
    ) -> Option<Sequence> {
        if let Err(cause) = workload.limits.validate_generation(&generation) {
            self.waiting_set.remove_generation(generation.id);
            workload.events.push(GenerationEvent::Failed { id: generation.id, cause });
            return None;
        }
        Some(Sequence::new(generation, self.allocate_order(), needs_permit))
    }

    /// Returns `None` if the prompt of `generation` cannot run in this group.
    pub fn create_spare_prefill(&mut self, workload: &Workload, generation: Generation) -> Option<Sequence> {
        let policy = SchedulingPolicy { class: ServiceClass::Batch, ..SchedulingPolicy::default() };
        // The placeholder lets chunks cover the whole prompt.
        let generation = Generation { policy, generated: vec![0], max_token_count: Some(2), ..generation };
        workload.limits.validate_generation(&generation).ok()?;
        let mut sequence = Sequence::new(generation, self.allocate_order(), false);
        sequence.is_prefill_only = true;
        Some(sequence)
    }

    /// The sequence's request retains its cached pages.
    pub fn remove_sequence(&self, workload: &mut Workload, index: usize) -> Sequence {
        let sequence = workload.take_sequence(index);
        workload.blocks.remove_sequence(sequence.generation.id, &sequence.token_ids);
        self.waiting_set.remove_generation(sequence.generation.id);
        sequence
    }

    /// `queue` orders the long prompts, and `costs` predicts decode steps. It may preempt running sequences.
    pub fn admit_sequences(&mut self, workload: &mut Workload, queue: &PrefillQueue, costs: &CostModel, now_ns: u64) {
        while self.admit_next_sequence(workload, queue, costs, now_ns) {}
        while pause_batch_sequence(workload, costs) {}
        self.start_spare_prefill(workload, now_ns);
    }

    /// Returns whether a sequence has started or got a slot.
    fn admit_next_sequence(
        &mut self,
        workload: &mut Workload,
        queue: &PrefillQueue,
        costs: &CostModel,
        now_ns: u64,
    ) -> bool {
        let allocation = Allocation::new(workload);
        let mut blocked_index = None;
        for index in list_candidates(workload, queue, &allocation) {
            let is_long_prompt = workload.sequences[index].is_long_prompt();
            let slot = if is_long_prompt { None } else { find_slot(workload, costs, index, &allocation) };
            if !is_long_prompt && slot.is_none() {
                continue;
            }
            if !workload.sequences[index].is_running() {
                if blocked_index.is_some_and(|blocked_index| !can_bypass(workload, index, blocked_index)) {
                    continue;
                }
                if !free_memory_for(workload, index, now_ns) {
                    let order = self.allocate_order();
                    workload.sequences[index].blocked_order.get_or_insert(order);
                    blocked_index.get_or_insert(index);
                    continue;
                }
                self.start_sequence(workload, index, now_ns);
            }
            if let Some(Slot::TakenFrom(victim_index)) = slot {
                workload.sequences[victim_index].has_slot = false;
            }
            workload.sequences[index].has_slot = slot.is_some();
            return true;
        }
        false
    }

    fn start_sequence(&mut self, workload: &mut Workload, index: usize, now_ns: u64) {
        let (page_count, order) = (count_needed_pages(workload, index), self.allocate_order());
        let sequence = &mut workload.sequences[index];
        let (id, account) = (sequence.generation.id, sequence.generation.get_account());
        workload.blocks.reserve_pages(id, page_count);
        let matched_count = workload.blocks.match_prefix(id, &sequence.token_ids);
        workload.statistics.cached_token_total += if sequence.is_prefill_only { 0 } else { matched_count as u64 };
        if sequence.record_start(Start { order, time_ns: now_ns }, matched_count) {
            self.waiting_set.remove_generation(id);
        }
        if sequence.needs_permit {
            workload.events.push(GenerationEvent::PermitRequest { id });
        }
        // Accounts with equally many slots take turns.
        for other in workload.sequences.iter_mut().filter(|other| !other.is_running() && other.blocked_order.is_none())
        {
            if other.generation.get_account() == account {
                other.queue_order = order;
            }
        }
    }

    /// Starts the oldest spare prefill if the group has time and memory for it, and stops it if not.
    fn start_spare_prefill(&mut self, workload: &mut Workload, now_ns: u64) {
        let has_priority =
            |other: &Sequence| !other.is_prefill_only && (other.is_long_prompt() || other.blocked_order.is_some());
        if workload.sequences.iter().any(has_priority) {
            preempt_spare_prefill(workload);
        } else if let Some(index) = workload.sequences.iter().position(|sequence| sequence.is_prefill_only) {
            let sequence = &workload.sequences[index];
            if !sequence.is_running()
                && workload.blocks.can_reserve_pages(sequence.generation.id, count_needed_pages(workload, index))
            {
                self.start_sequence(workload, index, now_ns);
            }
        }
    }
}

/// Returns the next long prompts, and of each account the next sequence that wants a slot, in the order of service.
fn list_candidates(workload: &Workload, queue: &PrefillQueue, allocation: &Allocation) -> Vec<usize> {
    let mut indexes_by_account = BTreeMap::new();
    for (index, sequence) in workload.sequences.iter().enumerate() {
        if sequence.needs_slot() && !allocation.is_at_owner_limit(sequence) {
            let first_index = indexes_by_account.entry(sequence.generation.get_account()).or_insert(index);
            if sequence.is_running() && !workload.sequences[*first_index].is_running() {
                *first_index = index;
            }
        }
    }
    // A long prompt needs no slot, and takes memory only when its turn has come. An account that already waits for a
    // slot would only fill the memory with further prompts.
    let may_run = |sequence: &Sequence| {
        let may_start =
            !allocation.is_at_owner_limit(sequence) && allocation.get_owner_usage(sequence).paused_count == 0;
        !sequence.is_prefill_only && (sequence.is_running() || may_start)
    };
    let mut indexes: Vec<_> = indexes_by_account.into_values().collect();
    // A prompt that is blocked by memory passes its turn to the other accounts, which may be below their share.
    let mut blocked_accounts = BTreeSet::new();
    let (mut prompts, mut row_count) = (queue.list_prompts(&workload.sequences, may_run).into_iter(), 0);
    for index in prompts.by_ref() {
        let sequence = &workload.sequences[index];
        if !sequence.is_running() && blocked_accounts.contains(&sequence.generation.get_account()) {
            continue;
        }
        indexes.extend((!sequence.is_running()).then_some(index));
        if sequence.blocked_order.is_none() {
            row_count = sequence.count_chunk_rows();
            break;
        }
        blocked_accounts.insert(sequence.generation.get_account());
    }
    // The next prompts start too if they fit into its chunk and into the unreserved memory.
    for index in prompts.take_while(|_| blocked_accounts.is_empty()) {
        let sequence = &workload.sequences[index];
        row_count += sequence.count_chunk_rows();
        if row_count > workload.options.max_prefill_row_count {
            break;
        }
        let has_memory =
            || workload.blocks.can_reserve_pages(sequence.generation.id, count_needed_pages(workload, index));
        indexes.extend((!sequence.is_running() && has_memory()).then_some(index));
    }
    indexes.sort_by_key(|&index| (allocation.get_queue_key(&workload.sequences[index]), index));
    indexes
}
