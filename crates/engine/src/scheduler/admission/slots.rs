//! Decides which sequences get a slot. See journal/slot-rotation.md.
//!
//! An interactive account gets `peak_session_count` slots whatever the others hold, and keeps a slot until its sequence
//! ends or is preempted. Batch accounts share their slots, and take them from each other.

use std::collections::BTreeMap;

use crate::api::{Account, ServiceClass};
use crate::cost_model::CostModel;
use crate::scheduler::rotation::{SlotUsage, predict_token_interval_ns};
use crate::scheduler::sequence::{Priority, Sequence};
use crate::scheduler::workload::Workload;

/// The predicted step time is reliable only near the measured load. So the slots that depend on it grow by this count
/// at a time, or by the count of those that have a token if that is more.
const MIN_STARTING_LIMIT: usize = 2;

/// What one account holds.
#[derive(Clone, Copy, Default)]
pub struct OwnerUsage {
    running_count: usize,
    pub slots: SlotUsage,
    /// Slots whose sequence has had no token yet.
    starting_count: usize,
    /// Running sequences that only wait for a slot.
    pub paused_count: usize,
}

/// Lower keys are served first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueueKey {
    /// It is a batch sequence beyond the one that competes like an interactive one, which is the class's minimum.
    is_deferred: bool,
    is_new_work: bool,
    pub slot_count: usize,
    priority: Priority,
}

#[derive(Default)]
pub struct Allocation {
    accounts: BTreeMap<Account, OwnerUsage>,
    pub running_batch_count: usize,
}

impl Allocation {
    pub fn new(workload: &Workload) -> Self {
        let mut allocation = Self::default();
        workload.sequences.iter().for_each(|sequence| allocation.add_sequence(sequence));
        allocation
    }

    pub fn add_sequence(&mut self, sequence: &Sequence) {
        if sequence.is_running() && !sequence.is_prefill_only {
            let owner_usage = self.accounts.entry(sequence.generation.get_account()).or_default();
            owner_usage.running_count += 1;
            owner_usage.paused_count += usize::from(sequence.needs_slot());
            if sequence.has_slot {
                owner_usage.slots = owner_usage.slots.add_sequence(sequence);
                owner_usage.starting_count += usize::from(sequence.last_token_ns.is_none());
            }
            self.running_batch_count += usize::from(sequence.is_batch());
        }
    }

    pub fn get_owner_usage(&self, sequence: &Sequence) -> OwnerUsage {
        self.accounts.get(&sequence.generation.get_account()).copied().unwrap_or_default()
    }

    /// Returns the running sequences of the owner of `sequence`, in both classes.
    pub fn get_running_count(&self, sequence: &Sequence) -> usize {
        let owner_usage = ServiceClass::ALL.map(|class| self.accounts.get(&(sequence.generation.owner, class)));
        owner_usage.iter().flatten().map(|owner_usage| owner_usage.running_count).sum()
    }

    /// `is_deferred` is equal for all batch sequences without a slot, so that their accounts take turns.
    pub fn get_queue_key(&self, sequence: &Sequence) -> QueueKey {
        let priority = sequence.get_priority();
        QueueKey {
            is_deferred: sequence.is_batch() && self.running_batch_count > usize::from(sequence.has_slot),
            is_new_work: priority != Priority::Interrupted,
            slot_count: self.get_owner_usage(sequence).slots.count,
            priority,
        }
    }

    fn list_usages(&self, classes: &[ServiceClass]) -> impl Iterator<Item = (&Account, &OwnerUsage)> + Clone {
        self.accounts.iter().filter(|((_, class), _)| classes.contains(class))
    }

    fn count_slots(&self, classes: &[ServiceClass]) -> usize {
        self.list_usages(classes).map(|(_, usage)| usage.slots.count).sum()
    }

    /// Returns whether `min_tokens_per_s` holds with `slots`, which are those of `classes` and one more.
    fn has_step_time(
        &self,
        workload: &Workload,
        costs: &CostModel,
        classes: &[ServiceClass],
        slots: SlotUsage,
    ) -> bool {
        let starting_count: usize = self.list_usages(classes).map(|(_, usage)| usage.starting_count).sum();
        starting_count < MIN_STARTING_LIMIT.max(self.count_slots(classes) - starting_count)
            && predict_token_interval_ns(workload, costs, slots) <= workload.options.get_decode_budget_ns()
    }
}

pub enum Slot {
    Free,
    /// The batch sequence at this index loses its slot, and keeps its pages.
    TakenFrom(usize),
}

pub fn find_slot(workload: &Workload, costs: &CostModel, index: usize, allocation: &Allocation) -> Option<Slot> {
    let sequence = &workload.sequences[index];
    if sequence.is_batch() {
        return find_batch_slot(workload, costs, sequence, allocation);
    }
    let own_count = allocation.get_owner_usage(sequence).slots.count;
    if own_count < workload.options.peak_session_count {
        return Some(Slot::Free);
    }
    // Batch sequences yield to it, and accounts with more slots rotate them, so neither counts in full.
    let classes = [ServiceClass::Interactive];
    let slots: SlotUsage =
        allocation.list_usages(&classes).map(|(_, usage)| usage.slots.limit_count(own_count + 1)).sum();
    (slots.count < workload.options.get_class_row_limit()
        && allocation.has_step_time(workload, costs, &classes, slots.add_sequence(sequence)))
    .then_some(Slot::Free)
}

fn find_batch_slot(
    workload: &Workload,
    costs: &CostModel,
    sequence: &Sequence,
    allocation: &Allocation,
) -> Option<Slot> {
    let (options, peer_count) = (&workload.options, allocation.count_slots(&[ServiceClass::Batch]));
    let slots: SlotUsage = allocation.accounts.values().map(|usage| usage.slots).sum();
    let guaranteed_count = if peer_count < slots.count { 1 } else { options.peak_session_count };
    if peer_count < guaranteed_count
        || peer_count < options.get_class_row_limit()
            && slots.count < options.max_step_row_count
            && allocation.has_step_time(workload, costs, &ServiceClass::ALL, slots.add_sequence(sequence))
    {
        return Some(Slot::Free);
    }
    let count_slots = |sequence| allocation.get_owner_usage(sequence).slots.count;
    let max_count = allocation.list_usages(&[ServiceClass::Batch]).map(|(_, usage)| usage.slots.count).max()?;
    if max_count <= count_slots(sequence) + 1 {
        return None;
    }
    let peers = workload.sequences.iter().enumerate().filter(|(_, peer)| peer.has_slot && peer.is_batch());
    peers.max_by_key(|(_, peer)| (count_slots(peer), peer.get_start_order())).map(|(index, _)| Slot::TakenFrom(index))
}

/// Takes the slot of the newest batch sequence if interactive ones miss their rate or need its row. Returns whether
/// it did.
pub fn pause_batch_sequence(workload: &mut Workload, costs: &CostModel) -> bool {
    let holders = workload.sequences.iter().filter(|sequence| sequence.has_slot);
    let batch_count = holders.clone().filter(|holder| holder.is_batch()).count();
    let slots = holders.fold(SlotUsage::default(), SlotUsage::add_sequence);
    if !(2..slots.count).contains(&batch_count)
        || slots.count <= workload.options.max_step_row_count
            && predict_token_interval_ns(workload, costs, slots) <= workload.options.get_step_budget_ns()
    {
        return false;
    }
    let batch_holders = workload.sequences.iter_mut().filter(|sequence| sequence.has_slot && sequence.is_batch());
    batch_holders.max_by_key(|holder| holder.get_start_order()).expect("a batch has slots").has_slot = false;
    true
}
