//! Divides whole segments between two micro-batches, such that the stages of each cover the collectives of the other on
//! every rank. Like the layout, the result is equal on all ranks. See journal/decode-wait.md.

use caldera_checkpoint::ModelConfig;
use caldera_collective::AllReduceEstimator;
use caldera_system::{MAX_RANK_COUNT, NodeSet};

use super::Segment;
use super::layout::LayerModel;
use crate::cost::ModelWork;

/// Each pass tries to move every segment to the other micro-batch.
const MAX_PASS_COUNT: usize = 4;
/// The experts that the first micro-batch runs before the second is routed are read again if the second selects them.
/// This is the cost of that if it selects all, beside a cost of 4 for two collectives that nothing covers.
const REPEATED_READ_COST: f64 = 2.0;

#[derive(Debug, PartialEq, Eq)]
pub struct SegmentDivision {
    /// The segment indexes of the first micro-batch, and then those of the second.
    pub order: Vec<usize>,
    pub split_row: usize,
}

/// The work of some segments.
#[derive(Clone, Copy, Default)]
struct Load {
    row_count: usize,
    /// By node, without the projections.
    attention_us: [f64; MAX_RANK_COUNT],
}

impl Load {
    fn add_load(mut self, other: &Self) -> Self {
        self.row_count += other.row_count;
        self.attention_us.iter_mut().zip(other.attention_us).for_each(|(total_us, time_us)| *total_us += time_us);
        self
    }

    fn subtract_load(mut self, other: &Self) -> Self {
        self.row_count -= other.row_count;
        self.attention_us.iter_mut().zip(other.attention_us).for_each(|(total_us, time_us)| *total_us -= time_us);
        self
    }
}

impl SegmentDivision {
    /// Returns `None` if no division leaves rows in both micro-batches.
    ///
    /// A layer is longer than its computation by the larger of two sums, one for each micro-batch: the parts of the other
    /// one's two collectives that its own two stages do not cover.
    pub fn choose_fastest(
        config: &ModelConfig,
        work: &ModelWork,
        estimator: &AllReduceEstimator,
        participants: NodeSet,
        segments: &[Segment],
        has_scattered_rows: bool,
    ) -> Option<Self> {
        let model = LayerModel::new(config, work, estimator);
        let describe_segment = |segment: &Segment| {
            let (nodes, row_count) = (segment.attention_split.select_nodes(participants), segment.token_ids.len());
            let time_us = model.estimate_attention_us(segment.first_position + row_count, row_count, nodes.len());
            Load {
                row_count,
                attention_us: std::array::from_fn(|node| if nodes.contains(node) { time_us } else { 0.0 }),
            }
        };
        let loads: Vec<_> = segments.iter().map(describe_segment).collect();
        let total = loads.iter().fold(Load::default(), Load::add_load);
        let collective_us = model.estimate_collectives(total.row_count.div_ceil(2), has_scattered_rows).duration_us;
        // Unlike a difference that stops at zero, this also rewards a margin for errors of the estimates.
        let get_exposed_fraction = |stage_us: f64| collective_us / (collective_us + stage_us);
        let compute_cost = |first: &Load| {
            let (second, first_expert_us) = (total.subtract_load(first), model.estimate_expert_us(first.row_count));
            let second_expert_us = model.estimate_expert_us(total.row_count) - first_expert_us;
            let compute_part_cost = |load: &Load, expert_us: f64| -> f64 {
                let input_us = model.estimate_input_us(load.row_count, has_scattered_rows);
                let mlp_fraction = get_exposed_fraction(input_us + model.estimate_dense_us(load.row_count) + expert_us);
                let projection_us = model.estimate_projection_us(load.row_count);
                let get_fraction = |node| mlp_fraction + get_exposed_fraction(projection_us + load.attention_us[node]);
                let squares = participants.iter().map(get_fraction).map(|fraction| fraction * fraction);
                squares.sum::<f64>() / participants.len() as f64
            };
            let repeated_read_cost = REPEATED_READ_COST * model.estimate_selected_fraction(second.row_count);
            compute_part_cost(first, first_expert_us)
                + compute_part_cost(&second, second_expert_us)
                + repeated_read_cost
        };

        let mut order: Vec<_> = (0..segments.len()).collect();
        order.sort_by_key(|&index| std::cmp::Reverse(segments[index].first_position * loads[index].row_count));
        let (mut is_first, mut first, mut cost) = (vec![true; segments.len()], total, f64::INFINITY);
        for _ in 0..MAX_PASS_COUNT {
            let previous_cost = cost;
            for &index in &order {
                let load = &loads[index];
                let candidate = if is_first[index] { first.subtract_load(load) } else { first.add_load(load) };
                let candidate_cost = compute_cost(&candidate);
                if candidate_cost < cost && (1..total.row_count).contains(&candidate.row_count) {
                    (is_first[index], first, cost) = (!is_first[index], candidate, candidate_cost);
                }
            }
            if cost == previous_cost {
                break;
            }
        }
        order.sort_unstable_by_key(|&index| (!is_first[index], index));
        (first.row_count < total.row_count).then_some(Self { order, split_row: first.row_count })
    }
}

#[cfg(test)]
mod tests {
    use caldera_checkpoint::{Checkpoint, GeneratedShape};
    use caldera_collective::{LinkModel, Topology};

    use super::*;
    use crate::AttentionSplit;

    /// Each session is its context length and the replica that attends to it. Returns those of the second micro-batch.
    fn list_second_sessions(sessions: &[(usize, usize)], row_count: usize) -> Option<Vec<(usize, usize)>> {
        let checkpoint = Checkpoint::from_shape(&GeneratedShape::from_name("full-width").unwrap()).unwrap();
        let links = LinkModel { latency_us: 1200.0, gbps: 3.333, thread_count: 3, ..LinkModel::default() };
        let (estimator, token_ids) = (AllReduceEstimator::new(&Topology::mesh(8).unwrap(), links), vec![0; row_count]);
        let create_segment = |&(first_position, replica): &(usize, usize)| Segment {
            image_rows: &[],
            state_pages: None,
            token_ids: &token_ids,
            first_position,
            pages: &[],
            attention_split: AttentionSplit::Nodes((replica..8).step_by(2).collect()),
            output_row_count: row_count,
        };
        let segments: Vec<_> = sessions.iter().map(create_segment).collect();
        let SegmentDivision { order, split_row } = SegmentDivision::choose_fastest(
            checkpoint.get_config(),
            &ModelWork::new(&checkpoint, Default::default()),
            &estimator,
            NodeSet::from_count(8),
            &segments,
            false,
        )?;
        Some(order[split_row / row_count..].iter().map(|&index| sessions[index]).collect())
    }

    /// A split at the middle row would give each micro-batch the long contexts of one replica.
    #[test]
    fn replicas_have_equal_attention_in_each_micro_batch() {
        let sessions: Vec<_> = (0..16).map(|index| (if index % 8 < 2 { 40_000 } else { 500 }, index / 8)).collect();
        let second_sessions = list_second_sessions(&sessions, 2).unwrap();
        let count_long = |replica| second_sessions.iter().filter(|&&session| session == (40_000, replica)).count();
        assert!(count_long(0) == count_long(1) && count_long(0) > 0, "{second_sessions:?}");
    }

    #[test]
    fn no_micro_batch_is_empty() {
        assert_eq!(list_second_sessions(&[(100, 0)], 4), None);
        assert_eq!(list_second_sessions(&[(100, 0), (60_000, 1)], 1).unwrap().len(), 1);
    }
}
