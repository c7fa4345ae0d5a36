//! Copies KV pages from another holder to the participants that lack them.

use caldera_collective::Communicator;
use caldera_system::NodeSet;

use super::exchange::PageExchange;
use super::memory::KvMemory;
use crate::context::RankContext;
use crate::error::EpochError;
use crate::protocol::{PageId, PageTransfer, StateGroupId, StepPlan};
use crate::state::{StateGroup, StateLayout};

/// The most bytes that one exchange sends to one rank, unless one page part is larger. They follow the group's row limit,
/// since a member that lacks memory for large steps also lacks it for large messages.
pub const EXCHANGE_BYTE_COUNT_PER_STEP_ROW: usize = 4 << 10;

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
    ) -> Result<(), EpochError> {
        let group = &context.group;
        let participants = group.get_participants(plan);
        let exchange_byte_count = EXCHANGE_BYTE_COUNT_PER_STEP_ROW * group.max_step_row_count;
        let part_count = group.state.count_fitting_parts(exchange_byte_count);
        let page_count = group.state.count_fitting_pages(exchange_byte_count, participants);
        // The parts of a page that exceeds one exchange take several.
        let max_copy_count = if page_count == 0 { part_count } else { usize::MAX };
        for batch in plan.transfers.chunks(page_count.max(1)) {
            for copies in list_part_copies(&group.state, batch, participants).chunks(max_copy_count) {
                self.exchange_parts(context, communicator, memory, copies)?;
            }
            if participants.contains(group.rank) {
                batch.iter().for_each(|transfer| memory.record_transfer(transfer.page));
            }
            context.monitor.record_progress();
        }
        Ok(())
    }

    /// Each message is a sequence of page parts.
    fn exchange_parts(
        &mut self,
        context: &RankContext,
        communicator: &mut Communicator,
        memory: &mut KvMemory,
        copies: &[PartCopy],
    ) -> Result<(), EpochError> {
        let own_rank = context.group.rank;
        self.exchange.clear_messages();
        for copy in copies.iter().filter(|copy| copy.source_rank == own_rank) {
            memory.export_part(copy.page, copy.group_id, self.exchange.get_message_mut(copy.target_rank));
        }
        memory.check_integrity()?;
        for (source_rank, message) in self.exchange.exchange_messages(communicator, &context.pool)?.iter().enumerate() {
            let is_received = |copy: &&PartCopy| (copy.source_rank, copy.target_rank) == (source_rank, own_rank);
            let received_copies: Vec<_> = copies.iter().filter(is_received).collect();
            if message.len() != received_copies.iter().map(|copy| copy.byte_count).sum::<usize>() {
                return Err(EpochError::InvalidMessage { rank: source_rank });
            }
            let mut remainder = &message[..];
            for copy in received_copies {
                let bytes = remainder.split_off(..copy.byte_count).expect("the length was checked");
                memory.import_part(copy.page, copy.group_id, bytes);
            }
        }
        memory.check_integrity()
    }
}
