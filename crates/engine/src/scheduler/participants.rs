//! Leaves one member out of the steps, because it keeps stalling or has gone silent, and takes it back.

use caldera_system::{NodeId, NodeSet};

use super::assignment::{Assigner, ExclusionGain, GroupPlacement, StallLimits, StallTracker};
use super::prefill::PrefillPlanner;
use super::workload::Workload;
use crate::protocol::{ExcludedStatus, GenerationId, NodeLoad};

/// An idle group makes a step at this interval while a node is excluded, since the node reports only after a plan.
const POLL_INTERVAL_NS: u64 = 50_000_000;
/// A node returns only if it has applied all plans but this many.
const MAX_PENDING_PLAN_COUNT: u64 = 2;

struct Exclusion {
    node: NodeId,
    first_step_id: u64,
    readmission_delay_ns: u64,
    /// It has gone silent. The steps that this abandons are not measured, so it must run undisturbed to return.
    is_silent: bool,
    next_poll_ns: u64,
}

/// Returns the members without which the others can compute every request.
fn list_excludable_nodes(workload: &Workload, assigner: &Assigner) -> NodeSet {
    assigner.list_replaceable_nodes().iter().filter(|&node| workload.blocks.can_exclude_node(node)).collect()
}

/// Decides which members compute, and divides the work among them.
pub struct Participants {
    assigner: Assigner,
    stall_tracker: StallTracker,
    gain: ExclusionGain,
    exclusion: Option<Exclusion>,
    /// The sequence and the first position of the last prefill chunk that an exclusion has discarded.
    discarded_chunk: Option<(GenerationId, usize)>,
    last_step_id: u64,
}

impl Participants {
    pub fn new(placement: &GroupPlacement, stall_limits: Option<StallLimits>) -> Self {
        let (assigner, stall_tracker) = (Assigner::new(placement), StallTracker::new(stall_limits));
        Self {
            assigner,
            stall_tracker,
            gain: ExclusionGain::default(),
            exclusion: None,
            discarded_chunk: None,
            last_step_id: 0,
        }
    }

    pub fn get_assigner_mut(&mut self) -> &mut Assigner {
        &mut self.assigner
    }

    /// Returns the ID of the next plan, which every member applies.
    pub fn allocate_step_id(&mut self) -> u64 {
        self.last_step_id += 1;
        self.last_step_id
    }

    /// `loads` has an entry for each node, from a step that took `duration_ns`.
    pub fn record_loads(&mut self, loads: &[NodeLoad], duration_ns: u64, is_chunk: bool) {
        self.assigner.record_loads(loads, is_chunk);
        let is_full = self.assigner.get_participants().len() == loads.len();
        self.gain.record_step(loads, duration_ns, is_full, is_chunk);
        if is_full {
            self.stall_tracker.record_step(loads, duration_ns, |node| self.assigner.count_replicas(node));
        }
    }

    /// Returns the nodes whose silence is a reason to abandon the planned step. Without streams, waiting costs less.
    /// A chunk that an exclusion has restarted is not restarted again, so that prefill always advances.
    pub fn list_abandonment_nodes(&self, workload: &Workload, prefill: &PrefillPlanner) -> NodeSet {
        let has_streams =
            workload.sequences.iter().any(|sequence| sequence.has_slot && sequence.last_token_ns.is_some());
        let is_chunk_protected = self.discarded_chunk.is_some() && prefill.get_chunk_start() == self.discarded_chunk;
        if has_streams && !is_chunk_protected && workload.options.is_step_retry_enabled {
            list_excludable_nodes(workload, &self.assigner)
        } else {
            NodeSet::EMPTY
        }
    }

    /// `silent_node` must be one of `list_abandonment_nodes`.
    pub fn exclude_silent_node(
        &mut self,
        workload: &mut Workload,
        prefill: &mut PrefillPlanner,
        silent_node: NodeId,
        now_ns: u64,
    ) {
        let readmission_delay_ns = self.stall_tracker.record_silence(silent_node, now_ns);
        self.gain.begin_exclusion(silent_node, now_ns);
        self.exclude_node(workload, prefill, silent_node, readmission_delay_ns, true);
    }

    /// Takes the excluded node back if it runs undisturbed, or if the steps are no faster without it. A prefill chunk keeps the participants that began it.
    pub fn record_excluded_status(
        &mut self,
        workload: &mut Workload,
        prefill: &mut PrefillPlanner,
        node: NodeId,
        status: ExcludedStatus,
        now_ns: u64,
    ) {
        let is_ready = |exclusion: &mut Exclusion| {
            let min_step_id = exclusion.first_step_id.max(self.last_step_id.saturating_sub(MAX_PENDING_PLAN_COUNT));
            let is_useless = !exclusion.is_silent && self.gain.is_exclusion_useless(node, now_ns);
            exclusion.node == node
                && status.step_id >= min_step_id
                && (status.undisturbed_ns >= exclusion.readmission_delay_ns || is_useless)
        };
        if prefill.get_chunk_start().is_none() && self.exclusion.take_if(is_ready).is_some() {
            tracing::info!(rank = node, "a rank takes part in steps again");
            self.stall_tracker.record_readmission(node, now_ns);
            self.set_excluded_node(workload, prefill, None);
        }
    }

    pub fn exclude_stalling_node(&mut self, workload: &mut Workload, prefill: &mut PrefillPlanner, now_ns: u64) {
        let list_candidates = || {
            let nodes = list_excludable_nodes(workload, &self.assigner).iter();
            nodes.filter(|&node| !self.gain.is_exclusion_useless(node, now_ns)).collect()
        };
        if let Some((node, readmission_delay_ns)) = self.stall_tracker.take_stalling_node(list_candidates, now_ns) {
            self.gain.begin_exclusion(node, now_ns);
            self.exclude_node(workload, prefill, node, readmission_delay_ns, false);
        }
    }

    fn exclude_node(
        &mut self,
        workload: &mut Workload,
        prefill: &mut PrefillPlanner,
        node: NodeId,
        readmission_delay_ns: u64,
        is_silent: bool,
    ) {
        let cause = if readmission_delay_ns == 0 { "is silent" } else { "keeps stalling" };
        tracing::warn!(rank = node, "a rank {cause}, so the steps do without it");
        self.exclusion = Some(Exclusion {
            node,
            first_step_id: self.last_step_id + 1,
            readmission_delay_ns,
            is_silent,
            next_poll_ns: 0,
        });
        workload.statistics.exclusion_total += 1;
        self.set_excluded_node(workload, prefill, Some(node));
    }

    fn set_excluded_node(&mut self, workload: &mut Workload, prefill: &mut PrefillPlanner, node: Option<NodeId>) {
        self.discarded_chunk = prefill.get_chunk_start().or(self.discarded_chunk);
        prefill.discard_chunk(workload);
        workload.statistics.excluded_node = node;
        self.assigner.set_excluded_node(node);
        workload.blocks.set_participants(self.assigner.get_participants());
    }

    /// Returns whether the excluded node needs a plan, even an empty one.
    pub fn take_exclusion_poll(&mut self, now_ns: u64) -> bool {
        let exclusion = self.exclusion.as_mut().filter(|exclusion| now_ns >= exclusion.next_poll_ns);
        exclusion.map(|exclusion| exclusion.next_poll_ns = now_ns + POLL_INTERVAL_NS).is_some()
    }
}
