//! Decides when a member is left out of the steps, and when it returns. See journal/excluded-nodes.md.
//!
//! A node whose threads are often descheduled delays every collective, however little work it has.

use caldera_system::{MAX_RANK_COUNT, NodeId, NodeSet};

use crate::protocol::NodeLoad;

/// A node is excluded once it has delayed this many of the last 8 steps. A delay that exceeds the median busy time
/// counts twice, because such steps soon take many times as long.
const MIN_DELAYED_STEP_COUNT: u32 = 3;
/// Or once its whole excess of busy time has delayed this many of the last 16, in which less work has not cured it.
const MIN_SLOW_STEP_COUNT: u32 = 12;
/// A step without a node is assumed to take at least this share longer, for its cold caches and the pages that it misses.
const MIN_EXCLUSION_COST: f64 = 0.2;
/// The share of a node's excess of busy time that counts as a delay. A node that is only slow gains from less work instead.
const BUSY_EXCESS_WEIGHT: f64 = 0.5;
/// The readmission delay doubles up to this, for a node that stalls again within `STABLE_NS` of its return.
const MAX_READMISSION_DELAY_NS: u64 = 30_000_000_000;
const STABLE_NS: u64 = 10_000_000_000;
/// A node that goes silent again within this time of its return keeps stalling. Each retry costs more than a short pause.
const REPEATED_SILENCE_NS: u64 = 1_000_000_000;

#[derive(Clone, Copy, Debug)]
pub struct StallLimits {
    /// A node has delayed a step if the step would be shorter without it, by this multiple of the work that the others
    /// would gain, and by at least `min_delay_ns`.
    pub cost_ratio: f64,
    pub min_delay_ns: u64,
    /// The time for which the node's threads must run undisturbed before its first return.
    pub readmission_delay_ns: u64,
}

impl Default for StallLimits {
    fn default() -> Self {
        Self { cost_ratio: 1.25, min_delay_ns: 3_000_000, readmission_delay_ns: 250_000_000 }
    }
}

#[derive(Clone, Copy, Default)]
struct NodeHistory {
    /// A bit for each of the last steps, set if the node delayed it.
    delayed_steps: u8,
    slow_steps: u16,
    readmission_delay_ns: u64,
    readmission_ns: Option<u64>,
}

#[derive(Default)]
pub struct StallTracker {
    /// `None` excludes no node for stalling.
    limits: Option<StallLimits>,
    nodes: [NodeHistory; MAX_RANK_COUNT],
}

impl StallTracker {
    pub fn new(limits: Option<StallLimits>) -> Self {
        Self { limits, ..Self::default() }
    }

    /// Records a step of all nodes. `count_replicas` returns the number of nodes that share a node's attention.
    pub fn record_step(&mut self, loads: &[NodeLoad], duration_ns: u64, count_replicas: impl Fn(NodeId) -> usize) {
        let Some(limits) = self.limits.filter(|_| loads.len() > 1) else { return };
        let sort_nodes = |get_ns: fn(&NodeLoad) -> u64| {
            let mut nodes: Vec<_> = (0..).zip(loads).map(|(node, load)| (get_ns(load), node)).collect();
            nodes.sort_unstable_by(|left, right| right.cmp(left));
            nodes
        };
        // Busy time misses the stalls during a wait, and the run delay misses those that a hypervisor causes.
        let (busy_nodes, delayed_nodes) = (sort_nodes(|load| load.busy_ns), sort_nodes(|load| load.run_delay_ns));
        let NodeLoad { busy_ns, attention_ns, expert_ns, .. } = loads[busy_nodes[loads.len() / 2].1];
        let select_costly_node = |(delay_ns, node): (u64, NodeId)| {
            let added_ns = expert_ns / (loads.len() as u64 - 1) + attention_ns / (count_replicas(node) as u64 - 1);
            let cost_ns = (added_ns as f64).max(MIN_EXCLUSION_COST * duration_ns.saturating_sub(delay_ns) as f64);
            (delay_ns >= limits.min_delay_ns && delay_ns as f64 >= limits.cost_ratio * cost_ns).then_some(node)
        };
        let [busy_excess, run_delay] = [busy_nodes, delayed_nodes].map(|nodes| (nodes[0].0 - nodes[1].0, nodes[0].1));
        let weighted_excess = ((BUSY_EXCESS_WEIGHT * busy_excess.0 as f64) as u64, busy_excess.1);
        let delay = weighted_excess.max(run_delay);
        let [delayed_node, slow_node] = [delay, busy_excess].map(select_costly_node);
        let delay_bits = if delay.0 > busy_ns { 0b11 } else { 0b1 };
        for (node, history) in self.nodes.iter_mut().enumerate() {
            history.delayed_steps = match delayed_node == Some(node) {
                true => history.delayed_steps << u8::count_ones(delay_bits) | delay_bits,
                false => history.delayed_steps << 1,
            };
            history.slow_steps = history.slow_steps << 1 | u16::from(slow_node == Some(node));
        }
    }

    /// Returns the one of `candidates` that keeps stalling, and the time for which it must then run undisturbed.
    pub fn take_stalling_node(&mut self, candidates: impl Fn() -> NodeSet, now_ns: u64) -> Option<(NodeId, u64)> {
        let node = self.nodes.iter().position(|history| {
            history.delayed_steps.count_ones() >= MIN_DELAYED_STEP_COUNT
                || history.slow_steps.count_ones() >= MIN_SLOW_STEP_COUNT
        })?;
        // A node that must stay is often slow only because it computes for another one.
        self.nodes.iter_mut().for_each(|history| (history.delayed_steps, history.slow_steps) = (0, 0));
        candidates().contains(node).then(|| (node, self.extend_readmission_delay(node, now_ns)))
    }

    /// Returns the time for which `node`, which has gone silent, must run undisturbed.
    pub fn record_silence(&mut self, node: NodeId, now_ns: u64) -> u64 {
        let is_repeated = self.nodes[node].readmission_ns.is_some_and(|time_ns| now_ns - time_ns < REPEATED_SILENCE_NS);
        if is_repeated { self.extend_readmission_delay(node, now_ns) } else { 0 }
    }

    fn extend_readmission_delay(&mut self, node: NodeId, now_ns: u64) -> u64 {
        let (Some(limits), history) = (self.limits, &mut self.nodes[node]) else { return 0 };
        let is_stable = history.readmission_ns.is_none_or(|time_ns| now_ns - time_ns >= STABLE_NS);
        let doubled_ns = if is_stable { 0 } else { MAX_READMISSION_DELAY_NS.min(2 * history.readmission_delay_ns) };
        history.readmission_delay_ns = doubled_ns.max(limits.readmission_delay_ns);
        history.readmission_delay_ns
    }

    pub fn record_readmission(&mut self, node: NodeId, now_ns: u64) {
        self.nodes[node].readmission_ns = Some(now_ns);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs steps of 70 ms in which node 5 waits `delays_ms` for its cores, and is busy for half of that.
    fn find_stalling_node(tracker: &mut StallTracker, delays_ms: &[u64], now_ns: u64) -> Option<(NodeId, u64)> {
        delays_ms.iter().find_map(|delay_ms| {
            let load = NodeLoad {
                busy_ns: 50_000_000,
                attention_ns: 12_000_000,
                expert_ns: 28_000_000,
                ..NodeLoad::default()
            };
            let mut loads = [load; 8];
            (loads[5].run_delay_ns, loads[5].busy_ns) = (delay_ms * 1_000_000, load.busy_ns + delay_ms * 500_000);
            tracker.record_step(&loads, (70 + delay_ms) * 1_000_000, |_| 2);
            tracker.take_stalling_node(|| NodeSet::from_count(8), now_ns)
        })
    }

    #[test]
    fn only_repeated_delays_above_the_cost_of_an_exclusion_count() {
        let tracker = &mut StallTracker::new(Some(StallLimits::default()));
        assert_eq!(find_stalling_node(tracker, &[19; 20], 0), None);
        assert_eq!(find_stalling_node(tracker, &[200, 0, 0, 0, 0, 0, 0, 0].repeat(5), 0), None);
        assert_eq!(find_stalling_node(tracker, &[21, 0, 21, 0, 0, 0, 0, 0, 0, 0], 0), None);
        assert_eq!(find_stalling_node(tracker, &[60, 21], 0), Some((5, 250_000_000)));
        assert_eq!(find_stalling_node(tracker, &[21, 0, 21, 21], 0), Some((5, 250_000_000)));
        assert_eq!(find_stalling_node(&mut StallTracker::new(None), &[200; 20], 0), None);
    }

    #[test]
    fn a_node_that_has_its_cores_is_excluded_only_if_it_is_much_slower_or_stays_slow() {
        let is_excluded = |(excess_ms, step_count): (u64, usize)| {
            let (mut tracker, mut loads) = (
                StallTracker::new(Some(StallLimits::default())),
                [NodeLoad { busy_ns: 50_000_000, ..NodeLoad::default() }; 8],
            );
            loads[5].busy_ns += excess_ms * 1_000_000;
            (0..step_count).for_each(|_| tracker.record_step(&loads, (70 + excess_ms) * 1_000_000, |_| 2));
            tracker.take_stalling_node(|| NodeSet::from_count(8), 0).is_some()
        };
        assert_eq!([(35, 8), (70, 8), (35, 12), (15, 40)].map(is_excluded), [false, true, true, false]);
    }

    #[test]
    fn a_node_that_stalls_again_at_once_waits_twice_as_long() {
        let tracker = &mut StallTracker::new(Some(StallLimits::default()));
        let delays_ms = [0, 1, 2, 60].map(|now_s| {
            let (node, delay_ns) = find_stalling_node(tracker, &[100; 3], now_s * 1_000_000_000).unwrap();
            tracker.record_readmission(node, now_s * 1_000_000_000);
            delay_ns / 1_000_000
        });
        assert_eq!(delays_ms, [250, 500, 1000, 250]);
    }

    #[test]
    fn a_silent_node_returns_at_once_unless_its_pauses_follow_each_other() {
        let tracker = &mut StallTracker::new(Some(StallLimits::default()));
        let delays_ms = [0, 3000, 3200, 3900, 9000].map(|now_ms| {
            let delay_ns = tracker.record_silence(5, now_ms * 1_000_000);
            tracker.record_readmission(5, now_ms * 1_000_000);
            delay_ns / 1_000_000
        });
        assert_eq!(delays_ms, [0, 0, 250, 500, 0]);
    }
}
