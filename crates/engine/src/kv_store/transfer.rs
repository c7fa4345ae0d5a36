//! Copies KV pages from another holder to the participants that lack them.

use caldera_collective::Communicator;
use caldera_system::{NodeSet, get_monotonic_ns};

use super::exchange::PageExchange;
use super::memory::KvMemory;
use crate::context::RankContext;
use crate::error::EpochError;
use crate::protocol::{PageId, PageKind, PageTransfer, StateGroupId, StepPlan, TransferOutcome};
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
    for (group_id, StateGroup { kind, holders, byte_count }) in state.list_groups() {
        let holders = holders & participants;
        for &PageTransfer { page, missing_nodes } in
            transfers.iter().filter(|transfer| PageKind::from_page(transfer.page) == kind)
        {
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
            // The parts of a page that exceeds one exchange take several.
            let has_state_page = batch.iter().any(|transfer| PageKind::from_page(transfer.page) == PageKind::State);
            let max_copy_count = if page_count == 0 || has_state_page { part_count } else { usize::MAX };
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

#[cfg(test)]
mod tests {
    use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, generate_model};
    use caldera_collective::{LinkEmulation, Topology, connect_local_group};
    use caldera_model::{LoadOptions, Partition};
    use caldera_system::{PoolOptions, ThreadPool, WaitPolicy};

    use super::*;
    use crate::context::EpochGroup;
    use crate::protocol::{MAX_STEP_ROW_COUNT, OptionalTransfers};
    use crate::shard::load_shard;

    /// Returns one of two ranks that both hold every state group.
    fn create_replica(checkpoint: &Checkpoint, rank: usize) -> (RankContext, KvMemory) {
        let members = NodeSet::from_count(2);
        let partition = Partition::with_max_absent_count(checkpoint.get_config(), &[1; 2], members, 1).unwrap();
        let options = LoadOptions { cache_directory: None, thread_count: 1, progress: &|_, _| {} };
        let arithmetic = (caldera_kernels::Kernels::detect(), Default::default());
        let shard = load_shard(checkpoint, &partition, rank, arithmetic, options).unwrap();
        let pool = ThreadPool::new(&PoolOptions::with_parked_threads(1));
        let memory = KvMemory::new(&shard, 32 << 20, &pool).unwrap();
        let group = EpochGroup::new(&shard, members, partition, MAX_STEP_ROW_COUNT);
        (RankContext { pool, monitor: Default::default(), group }, memory)
    }

    /// Streams get no token meanwhile. The test counts pages instead of time, since a busy machine only lowers their count.
    #[test]
    fn optional_transfers_on_a_slow_link_end_near_their_time_limit() {
        const PAGE_TRANSFER_NS: u64 = 10_000_000;
        const FITTING_PAGE_COUNT: usize = 12;
        let file = tempfile::NamedTempFile::new().unwrap();
        generate_model(&file, &GeneratedShape::from_name("tiny").unwrap(), 0).unwrap();
        let checkpoint = Checkpoint::open(&file, OpenOptions::default()).unwrap();
        let replicas = [0, 1].map(|rank| create_replica(&checkpoint, rank));
        let page_byte_count: usize = replicas[0].0.group.state.list_groups().map(|(_, group)| group.byte_count).sum();
        let gbps = Some(8.0 * page_byte_count as f64 / PAGE_TRANSFER_NS as f64);
        let emulation = LinkEmulation { latency_us: 0.0, jitter_us: 0.0, gbps };
        let communicators = connect_local_group(&Topology::mesh(2).unwrap(), emulation, WaitPolicy::Park);
        let create_transfer = |page| PageTransfer { page, missing_nodes: NodeSet::from_node(1) };
        let optional_transfers = OptionalTransfers {
            transfers: (0..4 * FITTING_PAGE_COUNT as PageId).map(create_transfer).collect(),
            commit_end_page: None,
            max_duration_ns: FITTING_PAGE_COUNT as u64 * PAGE_TRANSFER_NS,
        };
        let plan = &StepPlan { optional_transfers, ..StepPlan::default() };
        std::thread::scope(|scope| {
            let spawn_rank = |((context, mut memory), mut communicator)| {
                scope.spawn(move || {
                    let outcome = PageCopier::new(2).transfer_pages(&context, &mut communicator, &mut memory, plan);
                    // The links stay open until both ranks have finished.
                    (outcome.unwrap().optional_count, communicator)
                })
            };
            let threads = Vec::from_iter(replicas.into_iter().zip(communicators).map(spawn_rank));
            for (page_count, _) in Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap())) {
                assert!((1..=FITTING_PAGE_COUNT + 3).contains(&page_count), "one step copied {page_count} pages");
            }
        });
    }
}
