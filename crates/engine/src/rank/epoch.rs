//! The leader's part of the start of an epoch: it merges what the members hold, and decides which pages survive.

use caldera_collective::Communicator;
use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_model::{ModelShard, Partition, RankShare};
use caldera_system::{NodeId, NodeSet};

use crate::api::GroupLimits;
use crate::block_manager::{GroupMemory, merge_reports, merge_tails, predict_transfer_ns};
use crate::error::EpochError;
use crate::protocol::{DiskInventory, EpochStart, RankReport, decode_message};
use crate::scheduler::{ChoiceHistory, ChoicePolicy, ChoiceSpace, GroupPlacement, GroupShape};
use crate::state::StateLayout;

/// The KV that one step copies for sequences that wait for it. It bounds the gap of the other streams.
const STEP_TRANSFER_BYTE_COUNT: usize = 96 << 20;
/// The ratio of KV bytes saved to weight bytes added from which one replica computes a sequence's whole attention.
const MIN_REPLICA_SAVING_RATIO: usize = 2;

/// The report of each member.
pub struct Reports(Vec<(NodeId, RankReport)>);

impl Reports {
    /// Returns an error unless the members together compute every slice once. No checksum would show that.
    /// `messages` has the report of each rank, and `expected` and `share` are the leader's.
    pub fn decode_messages(
        messages: &[Vec<u8>],
        members: NodeSet,
        expected: &[usize],
        &RankShare { max_absent_count, pairing, .. }: &RankShare,
    ) -> Result<Self, EpochError> {
        let reports = members.iter().map(|node| Ok((node, decode_message(&messages[node], node)?)));
        let reports = Self(reports.collect::<Result<_, EpochError>>()?);
        if let Some((rank, report)) = reports.0.iter().find(|(_, report)| report.work_shares != *expected) {
            let (actual, expected) = (report.work_shares.clone(), expected.to_vec());
            return Err(EpochError::WorkShareMismatch { rank: *rank, actual, expected });
        }
        if let Some(rank) = reports.select_nodes(|report| report.max_absent_count != max_absent_count).first() {
            return Err(EpochError::AbsentCountMismatch { rank, expected: max_absent_count });
        }
        if let Some(rank) = reports.select_nodes(|report| report.pairing != pairing).first() {
            return Err(EpochError::PairingMismatch { rank });
        }
        let absent_nodes = NodeSet::from_count(expected.len()) - members;
        let unprepared_nodes =
            reports.select_nodes(|report| !report.is_standby_loaded || absent_nodes.len() > max_absent_count);
        match unprepared_nodes.first().filter(|_| !absent_nodes.is_empty()) {
            Some(rank) => Err(EpochError::StandbyCopiesMissing { rank, absent_nodes }),
            None => Ok(reports),
        }
    }

    fn list_reports(&self) -> impl Iterator<Item = &RankReport> {
        self.0.iter().map(|(_, report)| report)
    }

    fn select_nodes(&self, is_selected: impl Fn(&RankReport) -> bool) -> NodeSet {
        self.0.iter().filter(|(_, report)| is_selected(report)).map(|&(node, _)| node).collect()
    }

    /// Returns the members that have standby copies, loaded or not.
    pub fn list_standby_nodes(&self) -> NodeSet {
        self.select_nodes(|report| report.has_standby_copies)
    }
}

pub fn compute_limits(shard: &ModelShard, page_count: usize, queue_limit: usize) -> GroupLimits {
    GroupLimits {
        context_length: shard.config.context_length,
        vocabulary_size: shard.config.vocabulary_size,
        kv_token_capacity: page_count * PAGE_TOKEN_COUNT,
        queue_limit,
    }
}

/// Returns `GroupPlacement::min_kv_token_count`.
pub fn compute_min_kv_token_count(shard @ ModelShard { config, .. }: &ModelShard, partition: &Partition) -> usize {
    let head_page_byte_count = shard.get_kv_shape().get_head_page_byte_count();
    // Q and the attention output of one query group, at about half a byte per weight.
    let group_weight_byte_count =
        config.layer_count * config.hidden_size * config.head_size * config.head_count / config.kv_head_count;
    match partition.get_replica_count() {
        Some(_) => MIN_REPLICA_SAVING_RATIO * group_weight_byte_count * PAGE_TOKEN_COUNT / head_page_byte_count,
        // The replicas are standby copies, which a step reads only if it must.
        None => usize::MAX,
    }
}

/// What the leader knows of a new epoch, besides the reports.
pub struct EpochPlanner<'a> {
    pub shard: &'a ModelShard,
    pub partition: &'a Partition,
    pub communicator: &'a Communicator,
    pub queue_limit: usize,
    pub choice_policy: ChoicePolicy,
    pub choice_history: &'a ChoiceHistory,
    /// Whether the members have an `EpochControl`.
    pub has_control: bool,
}

impl EpochPlanner<'_> {
    /// Returns the message for all members, and what the scheduler needs.
    pub fn plan_epoch(&self, reports: &Reports) -> (EpochStart, GroupShape) {
        let Self { shard, partition, communicator, queue_limit, .. } = *self;
        let has_diverged = reports.list_reports().any(|report| report.kv.has_diverged);
        let memory = self.merge_memory(reports, has_diverged);
        let mut draft_context_counts = vec![0; partition.get_rank_count()];
        reports.0.iter().for_each(|(node, report)| draft_context_counts[*node] = report.draft_context_count);
        let max_step_row_count =
            reports.list_reports().map(|report| report.max_step_row_count).fold(usize::MAX, usize::min);
        let start = EpochStart {
            page_count: memory.page_count,
            max_step_row_count,
            queue_limit,
            standby_nodes: reports.list_standby_nodes(),
            recovered_pages: memory.recovered_pages.clone(),
            has_diverged,
            has_sum_mismatch: reports.list_reports().any(|report| report.has_sum_mismatch),
        };
        let shape = GroupShape {
            draft_context_counts,
            has_prediction_layer: reports.list_reports().any(|report| report.has_prediction_layer),
            limits: compute_limits(shard, memory.page_count, queue_limit),
            layer_count: shard.config.layer_count,
            max_step_row_count,
            link_latency_ns: if reports.0.len() > 1 { 1e3 * communicator.get_link_model().latency_us } else { 0.0 },
            has_attention_tasks: caldera_model::has_attention_tasks(&shard.config),
            memory,
            placement: self.describe_placement(reports),
        };
        (start, shape)
    }

    fn merge_memory(&self, reports: &Reports, has_diverged: bool) -> GroupMemory {
        let Self { shard: ModelShard { config, .. }, partition, communicator, .. } = self;
        let members = communicator.get_topology().get_members();
        let page_count = reports.list_reports().map(|report| report.kv.page_count).min().expect("a group has a rank");
        let state_page_count =
            reports.list_reports().map(|report| report.kv.state_page_count).fold(usize::MAX, usize::min);
        let state = StateLayout::new(config, self.shard.numerics.kv_type, partition, members);
        let sealed_pages = reports.0.iter().map(|(node, report)| (*node, &report.kv.sealed_pages[..]));
        let recovered_pages =
            if has_diverged { Vec::new() } else { merge_reports(sealed_pages, &state, [page_count, state_page_count]) };
        let tails = reports.0.iter().map(|(node, report)| (*node, &report.kv.tails[..]));
        let recovered_tails = merge_tails(tails, &recovered_pages, &state, page_count);

        let count_pages = |byte_count| state.count_fitting_pages(byte_count, members).max(1);
        let page_byte_count = members.iter().map(|node| state.get_page_byte_count(node)).fold(1, usize::max);
        let get_inventory = |(node, report): &(NodeId, RankReport)| {
            report
                .kv
                .disk
                .as_ref()
                .map(|disk| (*node, if has_diverged { DiskInventory::default() } else { disk.clone() }))
        };
        let inventories = reports.0.iter().filter_map(get_inventory).collect();
        GroupMemory {
            page_count,
            state_page_count,
            unused_start: reports.list_reports().map(|report| report.kv.unused_start).max().unwrap_or(0),
            max_transfer_count: count_pages(STEP_TRANSFER_BYTE_COUNT),
            page_transfer_ns: predict_transfer_ns(page_byte_count as f64, communicator.get_link_model().gbps),
            recovered_pages,
            recovered_tails,
            inventories,
            members,
            state,
        }
    }

    fn describe_placement(&self, reports: &Reports) -> GroupPlacement {
        let Self { shard, partition, communicator, .. } = self;
        let members = communicator.get_topology().get_members();
        // An excluded node could not report that it is ready without an `EpochControl`.
        let is_removable =
            |&node: &NodeId| self.has_control && communicator.get_topology().remove_member(node).is_some();
        let has_all_mirrors =
            reports.select_nodes(|report| report.has_mirror_copies).len() == partition.get_rank_count();
        let choices = ChoiceSpace {
            policy: self.choice_policy,
            history: self.choice_history.clone(),
            subgroups: Some(shard.share.pairing)
                .filter(|pairing| has_all_mirrors && pairing.count_hops(communicator.get_topology()).is_some()),
            has_prediction_layer: reports.list_reports().any(|report| report.has_prediction_layer),
            has_several_threads: communicator.get_link_model().thread_count > 1,
        };
        GroupPlacement {
            choices,
            members,
            removable_nodes: members.iter().filter(is_removable).collect(),
            work_shares: reports.0[0].1.work_shares.clone(),
            replica_sets: partition.list_replica_sets(),
            standby_nodes: reports.select_nodes(|report| report.is_standby_loaded),
            min_kv_token_count: compute_min_kv_token_count(shard, partition),
        }
    }
}
