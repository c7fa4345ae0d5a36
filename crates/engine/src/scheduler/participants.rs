//! Leaves one member out of the steps, because it keeps stalling or has gone silent, and takes it back.

use caldera_system::{NodeId, NodeSet};

use super::Scheduler;
use crate::protocol::{ExcludedStatus, GenerationId};

/// An idle group makes a step at this interval while a node is excluded, since the node reports only after a plan.
const POLL_INTERVAL_NS: u64 = 50_000_000;
/// A node returns only if it has applied all plans but this many.
const MAX_PENDING_PLAN_COUNT: u64 = 2;

pub(super) struct Exclusion {
    node: NodeId,
    first_step_id: u64,
    readmission_delay_ns: u64,
    next_poll_ns: u64,
}

impl Scheduler<'_> {
    /// Returns the members without which the others can compute every request.
    fn list_excludable_nodes(&self) -> NodeSet {
        self.assigner.list_replaceable_nodes().iter().filter(|&node| self.blocks.can_exclude_node(node)).collect()
    }

    /// Returns the sequence and the first position of the chunk in progress.
    fn get_chunk_start(&self) -> Option<(GenerationId, usize)> {
        let id = self.chunk.as_ref()?.id;
        Some((id, self.sequences[self.find_sequence(id)?].computed_count))
    }

    /// Returns the nodes whose silence is a reason to abandon the planned step. Without streams, waiting costs less.
    /// A chunk that an exclusion has restarted is not restarted again, so that prefill always advances.
    pub fn list_abandonment_nodes(&self) -> NodeSet {
        let has_streams = self.sequences.iter().any(|sequence| sequence.has_slot && sequence.last_token_ns.is_some());
        let is_chunk_protected = self.chunk.is_some() && self.get_chunk_start() == self.stall_tracker.discarded_chunk;
        if has_streams && !is_chunk_protected && self.options.is_step_retry_enabled {
            self.list_excludable_nodes()
        } else {
            NodeSet::EMPTY
        }
    }

    /// Takes the place of `complete_step`. The plan's page operations hold, and nothing else of it does. The following
    /// steps do without `silent_node`, which must be one of `list_abandonment_nodes`.
    pub fn abandon_step(&mut self, silent_node: NodeId, now_ns: u64) {
        self.step = None;
        self.blocks.abandon_transfers();
        self.statistics.abandoned_step_total += 1;
        let readmission_delay_ns = self.stall_tracker.record_silence(silent_node, now_ns);
        self.exclude_node(silent_node, readmission_delay_ns);
    }

    /// Takes the excluded node back if it is ready. A prefill chunk keeps the participants that began it.
    pub fn record_excluded_status(&mut self, node: NodeId, status: ExcludedStatus, now_ns: u64) {
        let is_ready = |exclusion: &mut Exclusion| {
            let min_step_id = exclusion.first_step_id.max(self.last_step_id.saturating_sub(MAX_PENDING_PLAN_COUNT));
            exclusion.node == node
                && status.step_id >= min_step_id
                && status.undisturbed_ns >= exclusion.readmission_delay_ns
        };
        if self.chunk.is_none() && self.exclusion.take_if(is_ready).is_some() {
            tracing::info!(rank = node, "a rank takes part in steps again");
            self.stall_tracker.record_readmission(node, now_ns);
            self.set_excluded_node(None);
        }
    }

    pub(super) fn exclude_stalling_node(&mut self, now_ns: u64) {
        let mut tracker = std::mem::take(&mut self.stall_tracker);
        let stalling_node = tracker.take_stalling_node(|| self.list_excludable_nodes(), now_ns);
        self.stall_tracker = tracker;
        if let Some((node, readmission_delay_ns)) = stalling_node {
            self.exclude_node(node, readmission_delay_ns);
        }
    }

    fn exclude_node(&mut self, node: NodeId, readmission_delay_ns: u64) {
        let cause = if readmission_delay_ns == 0 { "is silent" } else { "keeps stalling" };
        tracing::warn!(rank = node, "a rank {cause}, so the steps do without it");
        self.exclusion =
            Some(Exclusion { node, first_step_id: self.last_step_id + 1, readmission_delay_ns, next_poll_ns: 0 });
        self.statistics.exclusion_total += 1;
        self.set_excluded_node(Some(node));
    }

    fn set_excluded_node(&mut self, node: Option<NodeId>) {
        self.stall_tracker.discarded_chunk = self.get_chunk_start().or(self.stall_tracker.discarded_chunk);
        (self.chunk, self.statistics.excluded_node) = (None, node);
        self.assigner.set_excluded_node(node);
        self.blocks.set_participants(self.assigner.get_participants());
    }

    /// Returns whether the excluded node needs a plan, even an empty one.
    pub(super) fn take_exclusion_poll(&mut self, now_ns: u64) -> bool {
        let exclusion = self.exclusion.as_mut().filter(|exclusion| now_ns >= exclusion.next_poll_ns);
        exclusion.map(|exclusion| exclusion.next_poll_ns = now_ns + POLL_INTERVAL_NS).is_some()
    }
}
