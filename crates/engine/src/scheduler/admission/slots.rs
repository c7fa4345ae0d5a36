//! Divides the decode slots among the accounts.

use std::collections::BTreeMap;

use crate::api::{Account, ServiceClass};
use crate::cost_model::{CostModel, StepLoad};
use crate::protocol::MAX_STEP_ROW_COUNT;
use crate::scheduler::sequence::Sequence;
use crate::scheduler::workload::Workload;

/// For each class, beyond the peak session count.
const MAX_SLOT_COUNT: usize = MAX_STEP_ROW_COUNT / 4;
/// Beyond the peak session count, decode may fill this share of the step budget. The rest is for prefill and growth.
const DECODE_BUDGET_SHARE: f64 = 0.8;
/// The predicted step time is reliable only near the measured load, so this many sequences join it at a time.
const MAX_STARTING_COUNT: usize = 2;

/// What one account holds.
#[derive(Clone, Copy, Default)]
pub struct OwnerUsage {
    running_count: usize,
    slot_count: usize,
    pub page_count: usize,
    /// Running sequences that only wait for a slot.
    pub paused_count: usize,
}

#[derive(Default)]
pub struct Allocation {
    accounts: BTreeMap<Account, OwnerUsage>,
    /// The indexes of the sequences that have a slot.
    slot_holders: Vec<usize>,
    pub running_batch_count: usize,
}

impl Allocation {
    pub fn new(workload: &Workload) -> Self {
        let mut allocation = Self::default();
        let requests = workload.sequences.iter().enumerate().filter(|(_, sequence)| !sequence.is_prefill_only);
        for (index, sequence) in requests.filter(|(_, sequence)| sequence.is_running()) {
            let owner_usage = allocation.accounts.entry(sequence.generation.get_account()).or_default();
            owner_usage.running_count += 1;
            owner_usage.slot_count += usize::from(sequence.has_slot);
            owner_usage.paused_count += usize::from(sequence.needs_slot());
            owner_usage.page_count += workload.blocks.get_reserved_page_count(sequence.generation.id);
            allocation.slot_holders.extend(sequence.has_slot.then_some(index));
            allocation.running_batch_count += usize::from(sequence.is_batch());
        }
        allocation
    }

    pub fn get_owner_usage(&self, sequence: &Sequence) -> OwnerUsage {
        self.accounts.get(&sequence.generation.get_account()).copied().unwrap_or_default()
    }

    /// Returns the running sequences of the owner of `sequence`, in both classes.
    pub fn get_running_count(&self, sequence: &Sequence) -> usize {
        let owner_usage = ServiceClass::ALL.map(|class| self.accounts.get(&(sequence.generation.owner, class)));
        owner_usage.iter().flatten().map(|owner_usage| owner_usage.running_count).sum()
    }

    /// Lower keys are served first. One batch sequence competes like an interactive one, which is the class's minimum.
    /// The first field is equal for all batch sequences without a slot, so that their accounts take turns.
    pub fn get_queue_key(&self, sequence: &Sequence) -> (bool, usize, u64) {
        let is_deferred = sequence.is_batch() && self.running_batch_count > usize::from(sequence.has_slot);
        (is_deferred, self.get_owner_usage(sequence).slot_count, sequence.queue_order)
    }
}

pub enum Slot {
    Free,
    /// The sequence at this index loses its slot, and keeps its pages.
    TakenFrom(usize),
}

pub fn find_slot(workload: &Workload, costs: &CostModel, index: usize, allocation: &Allocation) -> Option<Slot> {
    let sequence = &workload.sequences[index];
    let holders = allocation.slot_holders.iter().map(|&index| (index, &workload.sequences[index]));
    let peers = holders.clone().filter(|(_, holder)| holder.is_batch() == sequence.is_batch());
    let peer_count = peers.clone().count();
    let is_beside_interactive = sequence.is_batch() && peer_count < allocation.slot_holders.len();
    let guaranteed_count = if is_beside_interactive { 1 } else { workload.options.peak_session_count };
    // Batch sequences yield to an interactive one, so it does not count them.
    let competitors = holders.map(|(_, holder)| holder).filter(|holder| sequence.is_batch() || !holder.is_batch());
    let has_step_time = || {
        competitors.clone().filter(|holder| holder.last_token_ns.is_none()).count() < MAX_STARTING_COUNT
            && predict_decode_ns(workload, costs, competitors.clone().chain([sequence]))
                <= DECODE_BUDGET_SHARE * workload.options.get_step_budget_ns()
    };
    // Guaranteed slots share the rows in rotation. Each further one needs a row of the step. Either class then leaves a
    // quarter of the rows to the other, and `pause_batch_sequence` frees the row of an interactive sequence.
    let row_limit = workload.options.max_step_row_count;
    let has_row = peer_count < MAX_SLOT_COUNT.min(row_limit / 4 * 3)
        && (!sequence.is_batch() || allocation.slot_holders.len() < row_limit);
    if peer_count < guaranteed_count || has_row && has_step_time() {
        return Some(Slot::Free);
    }
    let count_slots = |sequence| allocation.get_owner_usage(sequence).slot_count;
    let (victim_index, victim) = peers.max_by_key(|(_, peer)| (count_slots(peer), peer.get_start_order()))?;
    (count_slots(victim) > count_slots(sequence) + 1).then_some(Slot::TakenFrom(victim_index))
}

/// Returns the time between two tokens of a sequence. It spans several steps if one cannot sample all `sequences`.
fn predict_decode_ns<'b>(workload: &Workload, costs: &CostModel, sequences: impl Iterator<Item = &'b Sequence>) -> f64 {
    let lengths = sequences.map(|sequence| sequence.token_ids.len());
    let load = lengths.fold(StepLoad::default(), |load, length| load.add_sampled_row(length).add_kv_read(length));
    let step_count = load.sampled_row_count.div_ceil(workload.get_sampled_row_limit());
    step_count as f64 * costs.predict_ns(&load)
}

/// Takes the slot of the newest batch sequence if interactive ones miss their rate or need its row. Returns whether
/// it did.
pub fn pause_batch_sequence(workload: &mut Workload, costs: &CostModel) -> bool {
    let holders = workload.sequences.iter().filter(|sequence| sequence.has_slot);
    let batch_count = holders.clone().filter(|holder| holder.is_batch()).count();
    let slot_count = holders.clone().count();
    if !(2..slot_count).contains(&batch_count)
        || slot_count <= workload.options.max_step_row_count
            && predict_decode_ns(workload, costs, holders) <= workload.options.get_step_budget_ns()
    {
        return false;
    }
    let batch_holders = workload.sequences.iter_mut().filter(|sequence| sequence.has_slot && sequence.is_batch());
    batch_holders.max_by_key(|holder| holder.get_start_order()).expect("a batch has slots").has_slot = false;
    true
}
