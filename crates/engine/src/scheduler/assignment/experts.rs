//! Measures how fast each node computes experts. Every rank then moves parts of experts by these costs, in each layer.

use caldera_system::{MAX_RANK_COUNT, NodeSet};

use crate::protocol::NodeLoad;

/// The weight of the last step in the costs.
const SMOOTHING: f64 = 0.25;
/// A step of a chunk is a longer measurement, and a prompt has few.
const CHUNK_SMOOTHING: f64 = 0.6;
/// One step counts as at most this many times a node's cost, so that a pause moves few experts.
const MAX_SAMPLE_RATIO: f64 = 2.0;
/// The costs stay within this ratio of their mean, so that every node keeps work from which it can be measured.
const MAX_COST_RATIO: f64 = 8.0;
/// The mean cost in an `Assignment`.
const COST_SCALE: f64 = 1024.0;

#[derive(Clone)]
pub struct ExpertBalancer {
    /// By node, the time for one byte of weights, relative to the mean.
    costs: Vec<f64>,
}

impl ExpertBalancer {
    /// `work_shares` has the initial relative speed of every node.
    pub fn new(work_shares: &[usize]) -> Self {
        let mean_share = work_shares.iter().sum::<usize>() as f64 / work_shares.len() as f64;
        Self { costs: work_shares.iter().map(|&share| limit_cost(mean_share / share as f64)).collect() }
    }

    pub fn get_costs(&self) -> [u16; MAX_RANK_COUNT] {
        std::array::from_fn(|node| self.costs.get(node).map_or(0, |cost| (COST_SCALE * cost) as u16))
    }

    /// `loads` has an entry for each node. A node without experts in the step keeps its cost.
    ///
    /// The micro-batches of a chunk let a node run one stage ahead. So with `is_chunk`, the costs also move experts away
    /// from a node that needs longer for its other work.
    pub fn record_loads(&mut self, loads: &[NodeLoad], is_chunk: bool) {
        let nodes: NodeSet = (0..loads.len()).filter(|&node| loads[node].expert_byte_count > 0).collect();
        let get_rate = |node: usize| loads[node].expert_byte_count as f64 / loads[node].expert_ns.max(1) as f64;
        let get_other_ns =
            |node: usize| if is_chunk { loads[node].busy_ns.saturating_sub(loads[node].expert_ns) as f64 } else { 0.0 };
        // The time at which all nodes could end, and the inverse of the bytes that each would then compute.
        let get_work = |node: usize| loads[node].expert_byte_count as f64 + get_rate(node) * get_other_ns(node);
        let end_ns = nodes.iter().map(get_work).sum::<f64>() / nodes.iter().map(get_rate).sum::<f64>();
        let get_sample = |node: usize| 1.0 / (get_rate(node) * (end_ns - get_other_ns(node)).max(1.0));
        let smoothing = if is_chunk { CHUNK_SMOOTHING } else { SMOOTHING };
        // The median is the unit of this step's samples, so an outlier does not change the other nodes' costs.
        let mut ratios: Vec<_> = nodes.iter().map(|node| get_sample(node) / self.costs[node]).collect();
        ratios.sort_unstable_by(f64::total_cmp);
        let Some(&unit) = ratios.get(ratios.len().saturating_sub(1) / 2) else { return };
        for node in nodes {
            let ratio = (get_sample(node) / unit / self.costs[node]).clamp(1.0 / MAX_SAMPLE_RATIO, MAX_SAMPLE_RATIO);
            self.costs[node] *= 1.0 + smoothing * (ratio - 1.0);
        }
        let mean_cost = self.costs.iter().sum::<f64>() / self.costs.len() as f64;
        self.costs.iter_mut().for_each(|cost| *cost = limit_cost(*cost / mean_cost));
    }
}

fn limit_cost(cost: f64) -> f64 {
    cost.clamp(1.0 / MAX_COST_RATIO, MAX_COST_RATIO)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the cost of node 2 relative to that of node 0, after steps in which it needs `expert_ns`.
    fn run_steps(balancer: &mut ExpertBalancer, expert_ns: u64, step_count: usize) -> f64 {
        let mut loads = [NodeLoad { expert_ns: 1000, expert_byte_count: 500, ..NodeLoad::default() }; 4];
        loads[2].expert_ns = expert_ns;
        (0..step_count).for_each(|_| balancer.record_loads(&loads, false));
        let costs = balancer.get_costs();
        assert_eq!((costs[0], costs[0]), (costs[1], costs[3]));
        f64::from(costs[2]) / f64::from(costs[0])
    }

    #[test]
    fn experts_of_a_chunk_make_up_for_slower_attention() {
        let (mut balancer, mut loads) = (ExpertBalancer::new(&[1; 4]), [NodeLoad::default(); 4]);
        for _ in 0..4 {
            let speeds = balancer.get_costs().map(|cost| 1.0 / f64::from(cost));
            for ((load, speed), other_ns) in loads.iter_mut().zip(speeds).zip([9000, 12_000, 9000, 12_000]) {
                let expert_ns = (40_000.0 * speed / speeds[..4].iter().sum::<f64>()) as u64;
                *load = NodeLoad { expert_ns, expert_byte_count: expert_ns, busy_ns: expert_ns + other_ns, ..*load };
            }
            balancer.record_loads(&loads, true);
        }
        assert!(loads[0].busy_ns.abs_diff(loads[1].busy_ns) < 300);
    }

    #[test]
    fn costs_follow_a_lasting_slowdown_and_barely_a_pause() {
        let mut balancer = ExpertBalancer::new(&[1; 4]);
        assert!(run_steps(&mut balancer, 200_000, 1) < 1.3);
        assert!((1.45..1.55).contains(&run_steps(&mut balancer, 1500, 8)));
        assert!((0.98..1.06).contains(&run_steps(&mut balancer, 1000, 8)));
    }
}
