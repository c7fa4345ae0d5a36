//! Decides from the members' reports whether this node's work hangs.

use std::collections::VecDeque;
use std::mem::replace;

use caldera_system::{NodeId, NodeSet};

use super::membership::LocalProgress;
use super::wire::{LinkReport, NodeReport};
use crate::formation::{Activity, EndCause, Formation, SILENCE_TIMEOUT_NS, Stage, StallDetector, Successors};

/// While a group forms nothing is served, and a KV copy or a store merge is one long unit of work.
const JOINING_STALL_TIMEOUT_S: u32 = 20;

/// If no group can form without this node, a new epoch would wait for the same disk, and only stop the streams sooner.
/// After this timeout the stall counts as an outage, so that streams get their grace period and the process can exit.
const REQUIRED_DISK_STALL_TIMEOUT_S: u32 = 20;

/// Well above the work of the largest call. A shorter stall only makes the group refuse new calls.
const EPOCH_LOOP_STALL_TIMEOUT_S: u32 = 5;

/// Two ticks above the base timeout, so that a peer that stalls in the same write has reported it.
const LONE_STALL_TIMEOUT_NS: u64 = 1_800_000_000;
/// A node leaves only for a stall above this multiple of the peers' median `get_recent_store_stall_ns`.
const LONE_STALL_FACTOR: u64 = 3;
/// One minute.
const RECENT_TICK_COUNT: usize = 300;

/// What a node knows at one tick.
pub struct TickView<'a> {
    pub node: NodeId,
    pub formation: &'a Formation,
    pub epoch_id: Option<u64>,
    /// By node.
    pub reports: &'a [Option<NodeReport>],
    pub now_ns: u64,
}

#[derive(Default)]
pub struct StallWatch {
    compute: StallDetector,
    missing_frame: StallDetector,
    store: StallDetector,
    space_check: StallDetector,
    epoch_loop: StallDetector,
    /// `TickView::sum_awaited_progress` at the previous tick.
    awaited_progress_count: u64,
    network_poll_count: u64,
    /// The store's stalled time at each recent tick.
    store_stalls_ns: VecDeque<u64>,
}

impl StallWatch {
    /// Must be called once for each tick.
    pub fn detect_stall(&mut self, view: &TickView, progress: LocalProgress) -> Option<EndCause> {
        // A step that waits for a paused member is no hang, however many pauses follow each other.
        let is_step_watched = view.epoch_id.is_some() && !view.formation.is_member_overdue(view.now_ns);
        let (lost_link, progress_count) = (view.find_lost_link(), view.sum_progress(view.node));
        let awaited_count = view.sum_awaited_progress();
        let is_waiting =
            replace(&mut self.network_poll_count, progress.network_poll_count) != progress.network_poll_count;
        if replace(&mut self.awaited_progress_count, awaited_count) != awaited_count && is_waiting {
            self.compute.record_peer_progress();
        }
        let is_serving = view.formation.get_own_announcement().stage == Stage::Serving;
        let min_timeout_s = if is_serving { 0 } else { JOINING_STALL_TIMEOUT_S };
        let record_step = |detector: &mut StallDetector, is_busy: bool| {
            detector.record_activity(Activity { is_busy: is_step_watched && is_busy, progress_count }, min_timeout_s)
        };
        let record_disk = |detector: &mut StallDetector, activity: Activity| {
            let is_busy = view.epoch_id.is_some() && activity.is_busy;
            let is_required = is_busy && view.formation.check_absence(view.node, Successors::Members).is_err();
            let disk_timeout_s = if is_required { REQUIRED_DISK_STALL_TIMEOUT_S } else { 0 };
            detector.record_activity(Activity { is_busy, ..activity }, min_timeout_s.max(disk_timeout_s))
        };
        record_step(&mut self.missing_frame, lost_link.is_some());
        let lost_link = lost_link.filter(|_| self.missing_frame.get_stalled_ns() >= SILENCE_TIMEOUT_NS);
        let is_epoch_loop_hung = self.epoch_loop.record_activity(
            Activity { is_busy: view.epoch_id.is_some() && progress.epoch_loop.is_busy, ..progress.epoch_loop },
            min_timeout_s.max(EPOCH_LOOP_STALL_TIMEOUT_S),
        );
        let causes = [
            is_epoch_loop_hung.then(|| EndCause::Failed("the thread of its request service made no progress".into())),
            lost_link.map(|link| EndCause::FrameMissing { peer_rank: link.peer_rank }),
            record_disk(&mut self.store, progress.store).then_some(EndCause::StoreStalled),
            record_disk(&mut self.space_check, progress.space_check).then_some(EndCause::SpaceCheckStalled),
            record_step(&mut self.compute, progress.compute.is_busy).then_some(EndCause::ComputeStalled),
        ];
        self.store_stalls_ns.push_front(self.store.get_stalled_ns());
        self.store_stalls_ns.truncate(RECENT_TICK_COUNT);
        let max_stall_ns = LONE_STALL_TIMEOUT_NS.max(LONE_STALL_FACTOR * view.find_median_peer_stall_ns());
        let is_too_slow = is_serving && self.store.get_stalled_ns() >= max_stall_ns && view.can_others_serve();
        causes.into_iter().flatten().next().or(is_too_slow.then_some(EndCause::StoreTooSlow))
    }

    /// Returns the longest time without progress of the store, in the last `RECENT_TICK_COUNT` ticks.
    pub fn get_recent_store_stall_ns(&self) -> u64 {
        self.store_stalls_ns.iter().copied().max().unwrap_or(0)
    }

    /// Returns whether some work has made no progress for the base timeout.
    pub fn is_stalled(&self) -> bool {
        [&self.compute, &self.store, &self.space_check, &self.epoch_loop].into_iter().any(StallDetector::is_slow)
    }
}

impl TickView<'_> {
    /// Returns whether the other members could form a group without a stall.
    fn can_others_serve(&self) -> bool {
        let formation = self.formation;
        let is_stalled = |peer| formation.get_announcement(peer).is_some_and(|peer| peer.is_stalled);
        formation.check_absence(self.node, Successors::Members).is_ok()
            && !formation.get_members().without(self.node).iter().any(is_stalled)
    }

    fn find_median_peer_stall_ns(&self) -> u64 {
        let peers = self.formation.get_members().without(self.node);
        let mut stalls_ns =
            Vec::from_iter(peers.iter().filter_map(|peer| Some(self.reports[peer].as_ref()?.recent_store_stall_ns)));
        stalls_ns.sort_unstable();
        stalls_ns.get(stalls_ns.len() / 2).copied().unwrap_or(0)
    }

    fn get_report(&self, node: NodeId) -> Option<&NodeReport> {
        self.reports[node].as_ref().filter(|report| report.epoch_id == self.epoch_id)
    }

    fn list_links(&self, node: NodeId) -> impl Iterator<Item = &LinkReport> {
        self.get_report(node).into_iter().flat_map(|report| &report.links)
    }

    /// Returns a link on which the peer has sent bytes that have not arrived.
    fn find_lost_link(&self) -> Option<&LinkReport> {
        self.list_links(self.node).find(|link| {
            let mut peer_links = self.list_links(link.peer_rank).filter(|peer_link| peer_link.peer_rank == self.node);
            !link.has_unread_bytes && peer_links.any(|peer_link| peer_link.sent_byte_count > link.received_byte_count)
        })
    }

    fn sum_progress(&self, node: NodeId) -> u64 {
        self.get_report(node).map_or(0, |report| report.progress_count)
    }

    /// Sums over the peers for which this rank can wait. Nothing connects the steps with a follower that they exclude.
    fn sum_awaited_progress(&self) -> u64 {
        let mut nodes = self.formation.get_members();
        let leader = self.formation.get_leader();
        let scheduler = leader.and_then(|leader| self.get_report(leader)?.statistics.as_ref()?.scheduler.as_ref());
        if let Some(node) = scheduler.and_then(|scheduler| scheduler.excluded_node).filter(|&node| Some(node) != leader)
        {
            nodes = if node == self.node { NodeSet::EMPTY } else { nodes.without(node) };
        }
        nodes.without(self.node).iter().map(|node| self.sum_progress(node)).sum()
    }
}
