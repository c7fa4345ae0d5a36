//! Decides which sequences run, and which of them decode. Memory goes to the account that has the fewest slots, and is
//! taken from one that has more than its share. See journal/fair-shares.md.
//!
//! A spare prefill is one that no request waits for yet, such as that of a conversation's next turn. One runs at a time,
//! as a batch prompt, and only while no request has a long prompt or lacks memory.

mod blocked_queue;
mod memory;
mod slots;

use std::collections::{BTreeMap, BTreeSet};

use self::blocked_queue::{BlockedQueue, record_overtaking};
pub use self::memory::extend_reservations;
use self::memory::{count_needed_pages, free_memory_for, preempt_spare_prefill};
pub use self::slots::Allocation;
use self::slots::{QueueKey, Slot, find_slot, pause_batch_sequence};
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
    pub fn admit_sequences(&mut self, workload: &mut Workload, queue: &PrefillQueue, costs: &CostModel) {
        while self.admit_next_sequences(workload, queue, costs) {}
        while pause_batch_sequence(workload, costs) {}
        self.start_spare_prefill(workload);
    }

    /// Admits the next sequence, and those of a burst that would follow it anyway, since each call reads all sequences.
    /// Returns whether another call may admit more.
    fn admit_next_sequences(&mut self, workload: &mut Workload, queue: &PrefillQueue, costs: &CostModel) -> bool {
        let (mut allocation, mut blocked_queue) = (Allocation::new(workload), BlockedQueue::new(workload));
        let (mut has_blocked_sequence, preemption_total) = (false, workload.statistics.preemption_total);
        let (mut victims, mut admitted_key) = (None, None);
        for (key, index) in list_candidates(workload, queue, &allocation, &blocked_queue) {
            if admitted_key.is_some_and(|admitted_key| key > admitted_key) {
                break;
            }
            let sequence = &workload.sequences[index];
            let (is_long_prompt, is_blocked) = (sequence.is_long_prompt(), sequence.blocked_order.is_some());
            let slot = if is_long_prompt { None } else { find_slot(workload, costs, index, &allocation) };
            // A blocked sequence starts without a slot, since its memory and its slot may never be free at the same time.
            if !is_long_prompt && !is_blocked && slot.is_none()
                || blocked_queue.is_at_owner_limit(&allocation, sequence)
            {
                continue;
            }
            let was_running = sequence.is_running();
            if !was_running {
                if !blocked_queue.has_spare_pages(workload, index) || !free_memory_for(workload, index, &mut victims) {
                    if !is_blocked {
                        self.block_sequence(&mut workload.sequences[index]);
                        blocked_queue.add_sequence(workload, index);
                        has_blocked_sequence = true;
                    }
                    if workload.statistics.preemption_total > preemption_total {
                        return true;
                    }
                    continue;
                }
                self.start_sequence(workload, index);
            }
            let has_slot = slot.map(|slot| self.assign_slot(workload, index, slot)).is_some();
            if was_running {
                return true;
            }
            let has_preempted = workload.statistics.preemption_total > preemption_total;
            if has_preempted {
                allocation = Allocation::new(workload);
            } else {
                allocation.add_sequence(&workload.sequences[index]);
            }
            let sequence = &workload.sequences[index];
            let (owner, running_count) = (sequence.generation.owner, allocation.get_running_count(sequence));
            let affects_others = has_preempted || !has_slot || sequence.is_batch() || !blocked_queue.is_empty();
            let overtaken_indexes = record_overtaking(&mut workload.sequences, owner, running_count);
            overtaken_indexes.iter().for_each(|&index| self.block_sequence(&mut workload.sequences[index]));
            if affects_others || !overtaken_indexes.is_empty() {
                return true;
            }
            admitted_key = Some(key);
        }
        // A blocked prompt passes its turn on, which needs a further call or step.
        admitted_key.is_some() || has_blocked_sequence && !workload.sequences.iter().any(Sequence::is_running)
    }

    fn block_sequence(&mut self, sequence: &mut Sequence) {
        sequence.blocked_order.get_or_insert_with(|| self.allocate_order());
    }

    fn assign_slot(&mut self, workload: &mut Workload, index: usize, slot: Slot) {
        if let Slot::TakenFrom(victim_index) = slot {
            workload.sequences[victim_index].has_slot = false;
        }
        workload.sequences[index].has_slot = true;
        // Accounts with equally many slots take turns.
        let (account, order) = (workload.sequences[index].generation.get_account(), self.allocate_order());
        for other in workload.sequences.iter_mut().filter(|other| other.generation.get_account() == account) {
            other.queue_order = order;
        }
    }

    fn start_sequence(&mut self, workload: &mut Workload, index: usize) {
        let (page_count, order) = (count_needed_pages(workload, index), self.allocate_order());
        let sequence = &mut workload.sequences[index];
        let (id, priority_order) = (sequence.generation.id, sequence.blocked_order.unwrap_or(order));
        workload.blocks.reserve_pages(id, page_count);
        let matched_count = workload.blocks.match_prefix(id, &sequence.token_ids);
        workload.statistics.cached_token_total += if sequence.is_prefill_only { 0 } else { matched_count as u64 };
        if sequence.record_start(Start { order, priority_order, time_ns: workload.now_ns }, matched_count) {
            self.waiting_set.remove_generation(id);
        }
        if sequence.needs_permit {
            workload.events.push(GenerationEvent::PermitRequest { id });
        }
    }

    /// Starts the oldest spare prefill if the group has time and memory for it, and stops it if not.
    fn start_spare_prefill(&mut self, workload: &mut Workload) {
        let has_priority =
            |other: &Sequence| !other.is_prefill_only && (other.is_long_prompt() || other.blocked_order.is_some());
        if workload.sequences.iter().any(has_priority) {
            preempt_spare_prefill(workload);
        } else if let Some(index) = workload.sequences.iter().position(|sequence| sequence.is_prefill_only) {
            let sequence = &workload.sequences[index];
            if !sequence.is_running()
                && workload.blocks.can_reserve_pages(sequence.generation.id, count_needed_pages(workload, index))
            {
                self.start_sequence(workload, index);
            }
        }
    }
}

/// Returns the next long prompts and the next sequences that need a slot, in the order of service. Of the latter, each
/// account has its first running one, its first waiting one and its blocked ones.
fn list_candidates(
    workload: &Workload,
    queue: &PrefillQueue,
    allocation: &Allocation,
    blocked_queue: &BlockedQueue,
) -> Vec<(QueueKey, usize)> {
    let (mut indexes, mut first_entries) = (Vec::new(), BTreeMap::new());
    for (index, sequence) in workload.sequences.iter().enumerate() {
        if sequence.needs_slot() && !blocked_queue.is_at_owner_limit(allocation, sequence) {
            let (kind, entry) =
                ((sequence.generation.get_account(), sequence.is_running()), (sequence.get_slot_key(), index));
            first_entries.entry(kind).and_modify(|first_entry| *first_entry = entry.min(*first_entry)).or_insert(entry);
            indexes.extend(sequence.blocked_order.map(|_| index));
        }
    }
    let first_indexes = first_entries.into_values().map(|(_, index)| index);
    indexes.extend(first_indexes.filter(|&index| workload.sequences[index].blocked_order.is_none()));
    // A long prompt needs no slot, and takes memory only when its turn has come. An account that already waits for a
    // slot would only fill the memory with further prompts.
    let may_run = |sequence: &Sequence| {
        let may_start = !blocked_queue.is_at_owner_limit(allocation, sequence)
            && (sequence.blocked_order.is_some() || allocation.get_owner_usage(sequence).paused_count == 0);
        !sequence.is_prefill_only && (sequence.is_running() || may_start)
    };
    // A prompt that is blocked by memory passes its turn to the other accounts, which may be below their share.
    let mut blocked_accounts = BTreeSet::new();
    let (mut prompts, mut row_count) = (queue.list_prompts(&workload.sequences, may_run).into_iter(), 0);
    for index in prompts.by_ref() {
        let sequence = &workload.sequences[index];
        let has_turn = sequence.is_running() || sequence.blocked_order.is_some();
        if !has_turn && blocked_accounts.contains(&sequence.generation.get_account()) {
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
    let get_key = |index: usize| allocation.get_queue_key(&workload.sequences[index]);
    let mut candidates = Vec::from_iter(indexes.into_iter().map(|index| (get_key(index), index)));
    candidates.sort_by_key(|&(key, index)| {
        let sequence = &workload.sequences[index];
        (key, sequence.queue_order, sequence.get_slot_key(), index)
    });
    candidates
}
