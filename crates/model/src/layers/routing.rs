//! Expert selection. Every rank computes the same routes from the same router logits.

use bytemuck::{Pod, Zeroable};
use caldera_checkpoint::{ExpertConfig, Scoring};
use caldera_kernels::Kernels;

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Route {
    pub expert_index: u32,
    pub weight: f32,
}

/// Fills `routes` with the highest-scoring experts of one row, best first. Ties go to the lowest expert index.
/// `logits` is overwritten with the unnormalized scores.
pub fn select_experts(
    kernels: Kernels,
    config: &ExpertConfig,
    selection_bias: Option<&[f32]>,
    logits: &mut [f32],
    routes: &mut [Route],
) {
    let score_total = match config.scoring {
        Scoring::Softmax => {
            let max_logit = kernels.find_max(logits);
            logits.iter_mut().for_each(|logit| *logit -= max_logit);
            kernels.exp_in_place(logits);
            kernels.sum(logits)
        }
        Scoring::Sigmoid => {
            logits.iter_mut().for_each(|logit| *logit = -*logit);
            kernels.exp_in_place(logits);
            logits.iter_mut().for_each(|exponential| *exponential = 1.0 / (1.0 + *exponential));
            1.0
        }
        Scoring::SqrtSoftplus => {
            kernels.softplus_in_place(logits);
            logits.iter_mut().for_each(|softplus| *softplus = softplus.sqrt());
            1.0
        }
    };
    // An insertion sort that holds the selection key in `weight`. A row of NaN keeps these initial experts.
    for (expert_index, route) in (0..).zip(routes.iter_mut()) {
        *route = Route { expert_index, weight: f32::NEG_INFINITY };
    }
    let has_finite_scores = logits.iter().fold(true, |is_finite, score| is_finite & score.is_finite());
    let get_key = |expert_index: usize| logits[expert_index] + selection_bias.map_or(0.0, |bias| bias[expert_index]);
    let mut visit_expert = |expert_index: usize| {
        let key = get_key(expert_index);
        if key > routes[routes.len() - 1].weight {
            let position = routes.partition_point(|route| route.weight >= key);
            routes.copy_within(position..routes.len() - 1, position + 1);
            routes[position] = Route { expert_index: expert_index as u32, weight: key };
        }
    };
    match (has_finite_scores, config.group_count) {
        (false, _) => {}
        (true, 1) => (0..config.expert_count).for_each(visit_expert),
        (true, _) => select_groups(config, get_key).into_iter().flatten().for_each(&mut visit_expert),
    }
    routes.iter_mut().for_each(|route| route.weight = logits[route.expert_index as usize]);
    let divisor = match (has_finite_scores, config.normalize_weights) {
        (false, _) => f32::NAN,
        (true, true) => routes.iter().map(|route| route.weight).sum::<f32>().max(f32::MIN_POSITIVE),
        (true, false) => score_total,
    };
    routes.iter_mut().for_each(|route| route.weight = route.weight / divisor * config.weight_scale);
}

/// Returns the experts of the groups whose two greatest keys have the greatest sum, in ascending order. Ties go to the
/// lowest group index.
fn select_groups(config: &ExpertConfig, get_key: impl Fn(usize) -> f32) -> Vec<std::ops::Range<usize>> {
    let group_size = config.expert_count / config.group_count;
    let score_group = |start: usize| {
        let keep_two = |[first, second]: [f32; 2], key: f32| [first.max(key), second.max(first.min(key))];
        let [first, second] = (start..start + group_size).map(&get_key).fold([f32::NEG_INFINITY; 2], keep_two);
        (first + second, start)
    };
    let mut groups: Vec<_> = (0..config.expert_count).step_by(group_size).map(score_group).collect();
    groups.sort_by(|left, right| right.0.total_cmp(&left.0));
    groups.truncate(config.active_group_count);
    groups.sort_by_key(|&(_, start)| start);
    groups.into_iter().map(|(_, start)| start..start + group_size).collect()
}
