//! Decides which sequences run, and which of them decode. Slots and memory go to the account that has the fewest slots,
//! and are taken from one that has more than its share. See journal/fair-shares.md.

use std::collections::{BTreeMap, BTreeSet};

use caldera_kernels::PAGE_TOKEN_COUNT;

use super::Scheduler;
use super::sequence::{Sequence, Start};
use crate::api::{Account, GenerationEvent, ServiceClass};
use crate::cost_model::StepLoad;
use crate::protocol::MAX_STEP_ROW_COUNT;

/// A sequence reserves this many tokens beyond its current length, or up to its output limit.
const RESERVATION_INCREMENT_TOKEN_COUNT: usize = 256;
/// For each class.
const MAX_SLOT_COUNT: usize = MAX_STEP_ROW_COUNT / 4;
/// Beyond the peak session count, decode may fill this share of the step budget. The rest is for prefill and growth.
const DECODE_BUDGET_SHARE: f64 = 0.8;
/// The predicted step time is reliable only near the measured load, so this many sequences join it at a time.
const MAX_STARTING_COUNT: usize = 2;
/// A sequence keeps its memory against a waiting one for at least this time, so that it makes progress.
const MIN_RUN_NS: u64 = 1_000_000_000;

/// What one account holds.
#[derive(Clone, Copy, Default)]
pub(super) struct OwnerUsage {
    running_count: usize,
    slot_count: usize,
    page_count: usize,
    /// Running sequences that only wait for a slot.
    pub paused_count: usize,
}

#[derive(Default)]
pub(super) struct Allocation {
    accounts: BTreeMap<Account, OwnerUsage>,
    /// The indexes of the sequences that have a slot.
    slot_holders: Vec<usize>,
    running_batch_count: usize,
}

impl Allocation {
    pub fn get_owner_usage(&self, sequence: &Sequence) -> OwnerUsage {
        self.accounts.get(&sequence.generation.get_account()).copied().unwrap_or_default()
    }

    /// Returns whether the owner's limit keeps a waiting sequence from starting.
    pub fn is_at_owner_limit(&self, sequence: &Sequence) -> bool {
        let owner_usage = ServiceClass::ALL.map(|class| self.accounts.get(&(sequence.generation.owner, class)));
        let running_count: usize = owner_usage.iter().flatten().map(|owner_usage| owner_usage.running_count).sum();
        let limit = sequence.generation.policy.max_running_count;
        !sequence.is_running() && limit.is_some_and(|limit| running_count >= limit as usize)
    }

    /// Lower keys are served first. One batch sequence competes like an interactive one, which is the class's minimum.
    pub fn get_queue_key(&self, sequence: &Sequence) -> (bool, usize, u64) {
        let is_deferred = sequence.is_batch() && self.running_batch_count > usize::from(sequence.is_running());
        (is_deferred, self.get_owner_usage(sequence).slot_count, sequence.queue_order)
    }
}

enum Slot {
    Free,
    /// The sequence at this index loses its slot, and keeps its pages.
    TakenFrom(usize),
}

impl Scheduler<'_> {
    pub(super) fn compute_allocation(&self) -> Allocation {
        let mut allocation = Allocation::default();
        let requests = self.sequences.iter().enumerate().filter(|(_, sequence)| !sequence.is_prefill_only);
        for (index, sequence) in requests.filter(|(_, sequence)| sequence.is_running()) {
            let owner_usage = allocation.accounts.entry(sequence.generation.get_account()).or_default();
            owner_usage.running_count += 1;
            owner_usage.slot_count += usize::from(sequence.has_slot);
            owner_usage.paused_count += usize::from(sequence.needs_slot());
            owner_usage.page_count += self.blocks.get_reserved_page_count(sequence.generation.id);
            allocation.slot_holders.extend(sequence.has_slot.then_some(index));
            allocation.running_batch_count += usize::from(sequence.is_batch());
        }
        allocation
    }

    pub(super) fn admit_sequences(&mut self, now_ns: u64) {
        while self.admit_next_sequence(now_ns) {}
        while self.pause_batch_sequence() {}
    }

    /// Returns the next long prompts, and of each account the next sequence that wants a slot, in the order of service.
    fn list_candidates(&self, allocation: &Allocation) -> Vec<usize> {
        let mut indexes_by_account = BTreeMap::new();
        for (index, sequence) in self.sequences.iter().enumerate() {
            if sequence.needs_slot() && !allocation.is_at_owner_limit(sequence) {
                let first_index = indexes_by_account.entry(sequence.generation.get_account()).or_insert(index);
                if sequence.is_running() && !self.sequences[*first_index].is_running() {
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
        for index in self.prefill_queue.list_prompts(&self.sequences, may_run) {
            let sequence = &self.sequences[index];
            if !sequence.is_running() && blocked_accounts.contains(&sequence.generation.get_account()) {
                continue;
            }
            indexes.extend((!sequence.is_running()).then_some(index));
            if sequence.blocked_order.is_none() {
                break;
            }
            blocked_accounts.insert(sequence.generation.get_account());
        }
        indexes.sort_by_key(|&index| (allocation.get_queue_key(&self.sequences[index]), index));
        indexes
    }

    /// Returns whether a sequence has started or got a slot.
    fn admit_next_sequence(&mut self, now_ns: u64) -> bool {
        let allocation = self.compute_allocation();
        let mut blocked_index = None;
        for index in self.list_candidates(&allocation) {
            let is_long_prompt = self.sequences[index].is_long_prompt();
            let slot = if is_long_prompt { None } else { self.find_slot(index, &allocation) };
            if !is_long_prompt && slot.is_none() {
                continue;
            }
            if !self.sequences[index].is_running() {
                if blocked_index.is_some_and(|blocked_index| !self.can_bypass(index, blocked_index)) {
                    continue;
                }
                if !self.free_memory_for(index, now_ns) {
                    let order = self.allocate_order();
                    self.sequences[index].blocked_order.get_or_insert(order);
                    blocked_index.get_or_insert(index);
                    continue;
                }
                self.start_sequence(index, now_ns);
            }
            if let Some(Slot::TakenFrom(victim_index)) = slot {
                self.sequences[victim_index].has_slot = false;
            }
            self.sequences[index].has_slot = slot.is_some();
            return true;
        }
        false
    }

    fn find_slot(&self, index: usize, allocation: &Allocation) -> Option<Slot> {
        let sequence = &self.sequences[index];
        let holders = allocation.slot_holders.iter().map(|&index| (index, &self.sequences[index]));
        let peers = holders.clone().filter(|(_, holder)| holder.is_batch() == sequence.is_batch());
        let peer_count = peers.clone().count();
        let is_beside_interactive = sequence.is_batch() && peer_count < allocation.slot_holders.len();
        let guaranteed_count = if is_beside_interactive { 1 } else { self.options.peak_session_count };
        // Batch sequences yield to an interactive one, so it does not count them.
        let competitors = holders.map(|(_, holder)| holder).filter(|holder| sequence.is_batch() || !holder.is_batch());
        let has_step_time = || {
            competitors.clone().filter(|holder| holder.last_token_ns.is_none()).count() < MAX_STARTING_COUNT
                && self.predict_decode_ns(competitors.clone().chain([sequence]))
                    <= DECODE_BUDGET_SHARE * self.options.get_step_budget_ns()
        };
        // Each slot needs a row of the step. Either class leaves a quarter of the rows to the other, and
        // `pause_batch_sequence` frees the row of an interactive sequence.
        let row_limit = self.options.max_step_row_count;
        let has_row = peer_count < MAX_SLOT_COUNT.min(row_limit / 4 * 3)
            && (!sequence.is_batch() || allocation.slot_holders.len() < row_limit);
        if has_row && (peer_count < guaranteed_count || has_step_time()) {
            return Some(Slot::Free);
        }
        let count_slots = |sequence| allocation.get_owner_usage(sequence).slot_count;
        let (victim_index, victim) = peers.max_by_key(|(_, peer)| (count_slots(peer), peer.get_start_order()))?;
        (count_slots(victim) > count_slots(sequence) + 1).then_some(Slot::TakenFrom(victim_index))
    }

    /// Returns the time between two tokens of a sequence. It spans several steps if one cannot sample all `sequences`.
    fn predict_decode_ns<'b>(&self, sequences: impl Iterator<Item = &'b Sequence>) -> f64 {
        let lengths = sequences.map(|sequence| sequence.token_ids.len());
        let load = lengths.fold(StepLoad::default(), |load, length| load.add_sampled_row(length).add_kv_read(length));
        let step_count = load.sampled_row_count.div_ceil(self.get_sampled_row_limit());
        step_count as f64 * self.cost_models.step.predict_ns(&load)
    }

    /// Takes the slot of the newest batch sequence if interactive ones miss their rate or need its row. Returns whether
    /// it did.
    fn pause_batch_sequence(&mut self) -> bool {
        let holders = self.sequences.iter().filter(|sequence| sequence.has_slot);
        let batch_count = holders.clone().filter(|holder| holder.is_batch()).count();
        let slot_count = holders.clone().count();
        if !(2..slot_count).contains(&batch_count)
            || slot_count <= self.options.max_step_row_count
                && self.predict_decode_ns(holders) <= self.options.get_step_budget_ns()
        {
            return false;
        }
        let batch_holders = self.sequences.iter_mut().filter(|sequence| sequence.has_slot && sequence.is_batch());
        batch_holders.max_by_key(|holder| holder.get_start_order()).expect("a batch has slots").has_slot = false;
        true
    }

    /// Returns the pages that the sequence should have reserved.
    pub(super) fn count_needed_pages(&self, index: usize) -> usize {
        let sequence = &self.sequences[index];
        let length_limit = sequence.generation.get_kv_length_limit(self.limits.context_length);
        let token_count = length_limit.min(sequence.token_ids.len() + RESERVATION_INCREMENT_TOKEN_COUNT);
        token_count.div_ceil(PAGE_TOKEN_COUNT).min(self.blocks.get_page_count())
    }

    /// Returns whether the blocked sequence still fits as soon as all that ran before it was blocked have ended.
    fn can_bypass(&self, index: usize, blocked_index: usize) -> bool {
        let blocked_order = self.sequences[blocked_index].blocked_order;
        let bypassers = self.sequences.iter().filter(|sequence| sequence.get_start_order() > blocked_order);
        let page_count: usize = bypassers.map(|other| self.blocks.get_reserved_page_count(other.generation.id)).sum();
        page_count + self.count_needed_pages(index) + self.count_needed_pages(blocked_index)
            <= self.blocks.get_page_count()
    }

    /// Preempts sequences above their share until the waiting one at `index` fits. Returns whether it does.
    fn free_memory_for(&mut self, index: usize, now_ns: u64) -> bool {
        let (id, page_count) = (self.sequences[index].generation.id, self.count_needed_pages(index));
        while !self.blocks.can_reserve_pages(id, page_count) {
            if self.preempt_spare_prefill() {
                continue;
            }
            let (allocation, sequence) = (self.compute_allocation(), &self.sequences[index]);
            let own_page_count = allocation.get_owner_usage(sequence).page_count + page_count;
            let may_preempt = |victim: &Sequence| {
                let kept_page_count = allocation.get_owner_usage(victim).page_count
                    - self.blocks.get_reserved_page_count(victim.generation.id);
                let is_above_share = match (sequence.is_batch(), victim.is_batch()) {
                    (false, true) => allocation.running_batch_count > 1,
                    (true, false) => false,
                    _ => kept_page_count >= own_page_count,
                };
                is_above_share && victim.start.is_some_and(|start| now_ns >= start.time_ns + MIN_RUN_NS)
            };
            let Some(victim_index) = self.find_memory_victim(&allocation, may_preempt) else { return false };
            self.preempt_sequence(victim_index);
        }
        true
    }

    fn find_memory_victim(&self, allocation: &Allocation, may_preempt: impl Fn(&Sequence) -> bool) -> Option<usize> {
        let victims = self.sequences.iter().enumerate().filter(|(_, other)| other.is_running() && may_preempt(other));
        let get_key = |victim: &Sequence| {
            (
                victim.is_batch(),
                !victim.has_slot,
                allocation.get_owner_usage(victim).page_count,
                victim.get_start_order(),
            )
        };
        victims.max_by_key(|(_, victim)| get_key(victim)).map(|(index, _)| index)
    }

    pub(super) fn start_sequence(&mut self, index: usize, now_ns: u64) {
        let (page_count, order) = (self.count_needed_pages(index), self.allocate_order());
        let sequence = &mut self.sequences[index];
        let (id, account) = (sequence.generation.id, sequence.generation.get_account());
        self.blocks.reserve_pages(id, page_count);
        let matched_count = self.blocks.match_prefix(id, &sequence.token_ids);
        self.statistics.cached_token_total += if sequence.is_prefill_only { 0 } else { matched_count as u64 };
        if sequence.record_start(Start { order, time_ns: now_ns }, matched_count) {
            self.waiting_set.remove_generation(id);
        }
        if sequence.needs_permit {
            self.events.push(GenerationEvent::PermitRequest { id });
        }
        // Accounts with equally many slots take turns.
        for other in self.sequences.iter_mut().filter(|other| !other.is_running() && other.blocked_order.is_none()) {
            if other.generation.get_account() == account {
                other.queue_order = order;
            }
        }
    }

    fn preempt_sequence(&mut self, index: usize) {
        self.release_memory(index);
        self.statistics.preemption_total += 1;
    }

    /// The sequence waits again, with its pages evictable, and later continues with the same text.
    pub(super) fn release_memory(&mut self, index: usize) {
        let sequence = &mut self.sequences[index];
        self.chunk.take_if(|chunk| chunk.id == sequence.generation.id);
        self.blocks.release_pages(sequence.generation.id, &sequence.token_ids);
        sequence.record_preemption();
    }

    /// Gives more pages to each sequence that has filled its reservation, and preempts others if none is left.
    pub(super) fn extend_reservations(&mut self) {
        let mut index = 0;
        while let Some(sequence) = self.sequences.get(index) {
            let (id, length) = (sequence.generation.id, sequence.token_ids.len());
            let token_count = (length + sequence.lookahead.get_token_count()).min(self.limits.kv_token_capacity);
            if let Err(cause) = self.limits.check_kv_capacity(length) {
                self.events.push(GenerationEvent::Failed { id, cause });
                self.remove_sequence(index);
            } else if !sequence.is_running()
                || token_count <= self.blocks.get_reserved_page_count(id) * PAGE_TOKEN_COUNT
            {
                index += 1;
            } else if let unreserved_count @ 1.. = self.blocks.count_unreserved_pages() {
                let missing_count = self.count_needed_pages(index) - self.blocks.get_reserved_page_count(id);
                self.blocks.reserve_pages(id, missing_count.min(unreserved_count));
            } else if !self.preempt_spare_prefill() {
                let victim_index = self.find_memory_victim(&self.compute_allocation(), |_| true);
                self.preempt_sequence(victim_index.expect("a sequence is running"));
            }
        }
    }
}
