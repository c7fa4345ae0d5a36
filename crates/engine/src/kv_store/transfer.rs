//! Copies KV pages from another holder to the participants that lack them.

use caldera_collective::Communicator;
use caldera_model::Partition;
use caldera_system::NodeSet;

use super::exchange::PageExchange;
use super::memory::KvMemory;
use crate::context::RankContext;
use crate::error::EpochError;
use crate::protocol::{KvHead, PageId, PageTransfer, StepPlan};

/// The most bytes that one exchange sends to one rank, unless one head page is larger. They follow the group's row limit,
/// since a member that lacks memory for large steps also lacks it for large messages.
pub const EXCHANGE_BYTE_COUNT_PER_STEP_ROW: usize = 4 << 10;

struct HeadCopy {
    page: PageId,
    kv_head: KvHead,
    source_rank: usize,
    target_rank: usize,
}

fn list_head_copies(partition: &Partition, transfers: &[PageTransfer], participants: NodeSet) -> Vec<HeadCopy> {
    let kv_head_count = participants.iter().map(|node| partition.get_share(node).kv_heads.end).max().unwrap_or(0);
    let mut copies = Vec::new();
    for kv_head in 0..kv_head_count {
        let holders = partition.get_kv_holders(kv_head) & participants;
        for &PageTransfer { page, missing_nodes } in transfers {
            let (source_ranks, target_ranks) = (holders - missing_nodes, (holders & missing_nodes).iter());
            let source_rank = source_ranks.iter().cycle().nth(page as usize % source_ranks.len().max(1));
            let source_rank = source_rank.expect("a participant has every KV head of every page");
            copies.extend(target_ranks.map(|target_rank| HeadCopy {
                page,
                kv_head: kv_head as KvHead,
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
        let (group, head_page_byte_count) = (&context.group, memory.get_head_page_byte_count());
        let participants = group.get_participants(plan);
        let head_counts = participants.iter().map(|node| group.partition.get_share(node).kv_heads.len());
        let exchange_byte_count = EXCHANGE_BYTE_COUNT_PER_STEP_ROW * group.max_step_row_count;
        let head_page_count = (exchange_byte_count / head_page_byte_count).max(1);
        let page_count = head_page_count / head_counts.max().unwrap_or(1);
        // The heads of a page that exceeds one exchange take several.
        let max_copy_count = if page_count == 0 { head_page_count } else { usize::MAX };
        for batch in plan.transfers.chunks(page_count.max(1)) {
            for copies in list_head_copies(&group.partition, batch, participants).chunks(max_copy_count) {
                self.exchange_head_pages(context, communicator, memory, copies)?;
            }
            if participants.contains(group.rank) {
                batch.iter().for_each(|transfer| memory.record_transfer(transfer.page));
            }
            context.monitor.record_progress();
        }
        Ok(())
    }

    /// Each message is a sequence of head pages.
    fn exchange_head_pages(
        &mut self,
        context: &RankContext,
        communicator: &mut Communicator,
        memory: &mut KvMemory,
        copies: &[HeadCopy],
    ) -> Result<(), EpochError> {
        let (own_rank, head_page_byte_count) = (context.group.rank, memory.get_head_page_byte_count());
        self.exchange.clear_messages();
        for copy in copies.iter().filter(|copy| copy.source_rank == own_rank) {
            memory.export_head_page(copy.page, copy.kv_head, self.exchange.get_message_mut(copy.target_rank));
        }
        memory.check_integrity()?;
        for (source_rank, message) in self.exchange.exchange_messages(communicator, &context.pool)?.iter().enumerate() {
            let is_received = |copy: &&HeadCopy| (copy.source_rank, copy.target_rank) == (source_rank, own_rank);
            let received_copies: Vec<_> = copies.iter().filter(is_received).collect();
            if message.len() != received_copies.len() * head_page_byte_count {
                return Err(EpochError::InvalidMessage { rank: source_rank });
            }
            for (copy, head_page) in received_copies.iter().zip(message.chunks(head_page_byte_count)) {
                memory.import_head_page(copy.page, copy.kv_head, head_page);
            }
        }
        memory.check_integrity()
    }
}
