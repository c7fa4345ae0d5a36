//! Copies KV pages from another holder to the participants that lack them.

use caldera_collective::Communicator;
use caldera_system::{NodeSet, get_monotonic_ns};

use super::exchange::PageExchange;
use super::memory::KvMemory;
use crate::context::RankContext;
use crate::error::EpochError;
use crate::protocol::{PageId, PageTransfer, StateGroupId, StepPlan, TransferOutcome};
use crate::state::{StateGroup, StateLayout};

/// The most bytes that one exchange sends to one rank, unless one page part is larger. They follow the group's row limit,
/// since a member that lacks memory for large steps also lacks it for large messages.
pub const EXCHANGE_BYTE_COUNT_PER_STEP_ROW: usize = 4 << 10;
/// The optional transfers of a plan take several times their time limit, which is checked only between batches. On a slow
/// link, a batch of a whole exchange would exceed it.
const MIN_OPTIONAL_BATCH_COUNT: usize = 32;

struct PartCopy {
    page: PageId,
    group_id: StateGroupId,
    byte_count: usize,
    source_rank: usize,
    target_rank: usize,
}

fn list_part_copies(state: &StateLayout, transfers: &[PageTransfer], participants: NodeSet) -> Vec<PartCopy> {
    let mut copies = Vec::new();
    for (group_id, StateGroup { holders, byte_count }) in state.list_groups() {
        let holders = holders & participants;
        for &PageTransfer { page, missing_nodes } in transfers {
            let (source_ranks, target_ranks) = (holders - missing_nodes, (holders & missing_nodes).iter());
            let source_rank = source_ranks.iter().cycle().nth(page as usize % source_ranks.len().max(1));
            let source_rank = source_rank.expect("a participant has every state group of every page");
            copies.extend(target_ranks.map(|target_rank| PartCopy {
                page,
                group_id,
                byte_count,
                source_rank,
                target_rank,
            }));
        }
    }
    copies
}

pub struct PageCopier {
    exchange: PageExchange,
}

impl PageCopier {
    pub fn new(rank_count: usize) -> Self {
        Self { exchange: PageExchange::new(rank_count) }
    }

    pub fn transfer_pages(
        &mut self,
        context: &RankContext,
        communicator: &mut Communicator,
        memory: &mut KvMemory,
        plan: &StepPlan,
    ) -> Result<TransferOutcome, EpochError> {
        let (group, optional) = (&context.group, &plan.optional_transfers);
        if plan.transfers.is_empty() && optional.is_empty() {
            return Ok(TransferOutcome::default());
        }
        let (participants, start_ns) = (group.get_participants(plan), get_monotonic_ns());
        let exchange_byte_count = EXCHANGE_BYTE_COUNT_PER_STEP_ROW * group.max_step_row_count;
        let part_count = group.state.count_fitting_parts(exchange_byte_count);
        let page_count = group.state.count_fitting_pages(exchange_byte_count, participants);
        // The parts of a page that exceeds one exchange take several.
        let max_copy_count = if page_count == 0 { part_count } else { usize::MAX };
        let required_batches = plan.transfers.chunks(page_count.max(1)).map(|batch| (batch, false));
        let optional_page_count = page_count.min(optional.transfers.len() / MIN_OPTIONAL_BATCH_COUNT);
        let optional_batches = optional.transfers.chunks(optional_page_count.max(1)).map(|batch| (batch, true));
        let (deadline_ns, mut is_time_over, mut optional_count) = (start_ns + optional.max_duration_ns, false, 0);
        let (mut batch_ns, mut batch_start_ns) = (0, start_ns);
        for (batch, is_optional) in required_batches.chain(optional_batches) {
            if is_optional && is_time_over {
                break;
            }
            // The leader may be a batch ahead of the receiver, so two batches end after its decision.
            let decision_ns = deadline_ns.saturating_sub(2 * batch_ns);
            for copies in list_part_copies(&group.state, batch, participants).chunks(max_copy_count) {
                is_time_over = self.exchange_parts(context, communicator, memory, copies, decision_ns)?;
            }
            let now_ns = get_monotonic_ns();
            (batch_ns, batch_start_ns) = (now_ns - batch_start_ns, now_ns);
            if participants.contains(group.rank) {
                batch.iter().for_each(|transfer| memory.record_transfer(transfer.page));
            }
            optional_count += if is_optional { batch.len() } else { 0 };
            context.monitor.record_progress();
        }
        let mut has_uncommitted_pages = false;
        if let Some(end_page) = optional.commit_end_page {
            let is_committed =
                !participants.contains(group.rank) || memory.commit_pages(&context.pool, end_page, deadline_ns);
            self.exchange.clear_messages();
            if !is_committed {
                self.exchange.get_message_mut(group.leader).push(1);
            }
            let messages = self.exchange.exchange_messages(communicator, &context.pool)?;
            has_uncommitted_pages = messages.iter().any(|message| !message.is_empty());
        }
        Ok(TransferOutcome { optional_count, has_uncommitted_pages, duration_ns: get_monotonic_ns() - start_ns })
    }

    /// Each message is a sequence of page parts. Those of the leader end with a byte that says whether its clock has
    /// passed `deadline_ns`, which is the result on all ranks.
    fn exchange_parts(
        &mut self,
        context: &RankContext,
        communicator: &mut Communicator,
        memory: &mut KvMemory,
        copies: &[PartCopy],
        deadline_ns: u64,
    ) -> Result<bool, EpochError> {
        let group = &context.group;
        self.exchange.clear_messages();
        for copy in copies.iter().filter(|copy| copy.source_rank == group.rank) {
            memory.export_part(copy.page, copy.group_id, self.exchange.get_message_mut(copy.target_rank));
        }
        memory.check_integrity()?;
        if group.is_leader() {
            let flag = u8::from(get_monotonic_ns() >= deadline_ns);
            group.members.iter().for_each(|rank| self.exchange.get_message_mut(rank).push(flag));
        }
        let messages = self.exchange.exchange_messages(communicator, &context.pool)?;
        for (source_rank, message) in messages.iter().enumerate() {
            let is_received = |copy: &&PartCopy| (copy.source_rank, copy.target_rank) == (source_rank, group.rank);
            let received_copies: Vec<_> = copies.iter().filter(is_received).collect();
            let part_byte_count: usize = received_copies.iter().map(|copy| copy.byte_count).sum();
            if message.len() != part_byte_count + usize::from(source_rank == group.leader) {
                return Err(EpochError::InvalidMessage { rank: source_rank });
            }
            let mut remainder = &message[..];
            for copy in received_copies {
                let bytes = remainder.split_off(..copy.byte_count).expect("the length was checked");
                memory.import_part(copy.page, copy.group_id, bytes);
            }
        }
        memory.check_integrity().map(|()| messages[group.leader].last() == Some(&1))
    }
}
