//! Keeps later sequences from starving one that waits for KV memory or for its owner's `max_running_count`.
//!
//! A sequence is blocked when its turn has come and it cannot get memory, or when `MAX_OVERTAKE_COUNT` starts have filled
//! its owner's limit. From then on, a sequence starts only if it leaves memory and a share of that limit to those that were
//! blocked before it. Both resources have this one order, so the first blocked sequence waits only for running ones.
//!
//! A blocked batch sequence claims no memory from interactive ones while another batch sequence runs, since the class then
//! has its minimum. If it still does not fit, no later batch sequence starts, so the running ones end and the claim applies.

use std::collections::{BTreeSet, HashMap};

use super::memory::count_needed_pages;
use super::slots::Allocation;
use crate::api::{Account, ServiceClass};
use crate::protocol::OwnerId;
use crate::scheduler::sequence::Sequence;
use crate::scheduler::workload::Workload;

/// Up to this count, an owner's sequence that has a free slot goes before one that would wait for its slot.
const MAX_OVERTAKE_COUNT: usize = 8;

/// What the blocked sequences leave to later ones.
#[derive(Default)]
pub struct BlockedQueue {
    /// The `priority_order` and the pages of each running sequence, and of each running batch request.
    reservations: Vec<(u64, usize)>,
    batch_reservations: Vec<(u64, usize)>,
    /// For each, its `blocked_order`, a class that its claim applies to, and the pages that later sequences may still reserve.
    spare_page_counts: Vec<(u64, ServiceClass, usize)>,
    /// The `blocked_order` and the `max_running_count` of the owner's first whose claim applies to the account.
    running_limits: HashMap<Account, (u64, usize)>,
}

fn get_running_limit(sequence: &Sequence) -> usize {
    sequence.generation.policy.max_running_count.map_or(usize::MAX, |limit| limit as usize)
}

fn is_blocked_before(blocked_order: u64, sequence: &Sequence) -> bool {
    sequence.blocked_order.is_none_or(|own_order| blocked_order < own_order)
}

fn list_affected_classes(is_interactive_exempt: bool) -> &'static [ServiceClass] {
    if is_interactive_exempt { &[ServiceClass::Batch] } else { &ServiceClass::ALL }
}

impl BlockedQueue {
    pub fn new(workload: &Workload) -> Self {
        let mut queue = Self::default();
        for (index, sequence) in workload.sequences.iter().enumerate() {
            if sequence.blocked_order.is_some() {
                queue.add_sequence(workload, index);
            }
        }
        queue
    }

    pub fn is_empty(&self) -> bool {
        self.spare_page_counts.is_empty()
    }

    /// Adds the blocked sequence at `index`. No sequence may have started or been preempted since the first was added.
    pub fn add_sequence(&mut self, workload: &Workload, index: usize) {
        let Workload { sequences, blocks, .. } = workload;
        if self.is_empty() {
            let get_reservation = |other: &Sequence| {
                Some((other.start?.priority_order, blocks.get_reserved_page_count(other.generation.id)))
            };
            self.reservations = sequences.iter().filter_map(get_reservation).collect();
            let batch_requests = sequences.iter().filter(|other| other.is_batch() && !other.is_prefill_only);
            self.batch_reservations = batch_requests.filter_map(get_reservation).collect();
        }
        let sequence = &sequences[index];
        let order = sequence.blocked_order.expect("the sequence is blocked");
        let later_page_counts = self.reservations.iter().filter(|(other, _)| *other > order).map(|(_, count)| count);
        let available_count = blocks.get_page_count() - count_needed_pages(workload, index);
        let spare_count = available_count.saturating_sub(later_page_counts.sum());
        let classes = list_affected_classes(sequence.is_batch() && !self.batch_reservations.is_empty());
        self.spare_page_counts.extend(classes.iter().map(|&class| (order, class, spare_count)));
        // It cannot use a share of its owner's limit while earlier batch sequences have the pages that it needs.
        let earlier_batch = self.batch_reservations.iter().filter(|(other, _)| *other < order);
        let batch_page_count: usize = earlier_batch.map(|(_, count)| count).sum();
        let entry = (order, get_running_limit(sequence));
        for &class in list_affected_classes(sequence.is_batch() && batch_page_count > available_count) {
            let first_entry = self.running_limits.entry((sequence.generation.owner, class)).or_insert(entry);
            *first_entry = entry.min(*first_entry);
        }
    }

    /// Returns whether, with the waiting sequence at `index`, each earlier blocked one still fits as soon as those that
    /// preceded it have ended.
    pub fn has_spare_pages(&self, workload: &Workload, index: usize) -> bool {
        let (sequence, page_count) = (&workload.sequences[index], count_needed_pages(workload, index));
        let mut earlier = self.spare_page_counts.iter().filter(|(order, class, _)| {
            *class == sequence.generation.policy.class && is_blocked_before(*order, sequence)
        });
        earlier.all(|&(_, _, spare_count)| page_count <= spare_count)
    }

    /// Returns whether `max_running_count`, its own or that of an earlier blocked sequence, keeps `sequence` from starting.
    pub fn is_at_owner_limit(&self, allocation: &Allocation, sequence: &Sequence) -> bool {
        let running_count = allocation.get_running_count(sequence);
        let is_reserved =
            |&(order, limit): &(u64, usize)| is_blocked_before(order, sequence) && running_count + 1 >= limit;
        !sequence.is_running()
            && (running_count >= get_running_limit(sequence)
                || self.running_limits.get(&sequence.generation.get_account()).is_some_and(is_reserved))
    }
}

/// Records a start after which `owner` has `running_count` sequences. Returns the indexes of those that it blocks.
pub fn record_overtaking(sequences: &mut [Sequence], owner: OwnerId, running_count: usize) -> Vec<usize> {
    let (mut accounts, mut indexes) = (BTreeSet::new(), Vec::new());
    for (index, sequence) in sequences.iter_mut().enumerate() {
        let is_waiting = sequence.generation.owner == owner && !sequence.is_running() && !sequence.is_prefill_only;
        if is_waiting && accounts.insert(sequence.generation.get_account()) {
            sequence.overtake_count += usize::from(running_count >= get_running_limit(sequence));
            indexes.extend((sequence.overtake_count >= MAX_OVERTAKE_COUNT).then_some(index));
        }
    }
    indexes
}
