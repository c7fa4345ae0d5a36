use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cost::{ScheduleCost, ScheduleTable};
use super::*;
use crate::topology::MAX_RANK_COUNT;

/// How often each rank is counted in a partial sum.
type Counts = [u8; MAX_RANK_COUNT];

fn expand_coverage(coverage: NodeSet) -> Counts {
    std::array::from_fn(|rank| u8::from(coverage.contains(rank)))
}

/// Executes the plans of all ranks symbolically, and checks every sum against its declared coverage.
fn simulate_schedule(schedule: &Schedule, topology: &Topology) {
    let rank_count = topology.get_rank_count();
    let plans: Vec<_> = (0..rank_count).map(|rank| RankPlan::new(schedule, topology, rank)).collect();
    // Keyed by (receiver, round, link, index).
    let mut received: BTreeMap<_, (usize, Counts)> = BTreeMap::new();
    let evaluate_sum = |rank: usize, sum: &Sum, received: &BTreeMap<_, (usize, Counts)>| {
        let mut counts =
            if sum.includes_values { expand_coverage(NodeSet::from_node(rank)) } else { Counts::default() };
        for source in &sum.operands {
            let (bucket, operand) = received[&(rank, source.round, source.link, source.index)];
            assert_eq!(bucket, sum.partial.bucket);
            counts.iter_mut().zip(operand).for_each(|(count, added)| *count += added);
        }
        assert_eq!(counts, expand_coverage(sum.partial.coverage), "{} on {topology:?}", schedule.name);
        counts
    };
    for round in 0..schedule.rounds.len() {
        let mut arrivals = BTreeMap::new();
        for (rank, plan) in plans.iter().map(|plan| &plan.rounds[round]).enumerate() {
            let sums: Vec<_> =
                plan.sums.iter().map(|sum| (sum.partial.bucket, evaluate_sum(rank, sum, &received))).collect();
            for (peer, sum_indexes) in topology.get_link_order(rank).into_iter().zip(&plan.sends) {
                let link = topology.get_link_order(peer).iter().position(|&other| other == rank).unwrap();
                let partials: Vec<_> = sum_indexes.iter().map(|&index| plan.sums[index].partial).collect();
                assert_eq!(partials, plans[peer].rounds[round].receives[link]);
                assert!(partials.len() <= MAX_RANK_COUNT);
                arrivals.extend(
                    sum_indexes.iter().enumerate().map(|(index, &sum)| ((peer, round, link, index), sums[sum])),
                );
            }
        }
        received.append(&mut arrivals);
    }
    for (rank, plan) in plans.iter().enumerate() {
        let mut buckets: Vec<_> = plan.final_sums.iter().map(|sum| sum.partial.bucket).collect();
        buckets.sort_unstable();
        assert!(buckets.into_iter().eq(0..schedule.bucket_count));
        for sum in &plan.final_sums {
            assert_eq!(evaluate_sum(rank, sum, &received), expand_coverage(topology.get_members()));
        }
    }
}

fn check_topology(topology: &Topology) {
    let schedules = generate_schedules(topology);
    assert_eq!(schedules[0].rounds.len(), topology.compute_diameter(), "direct has the fewest possible rounds");
    schedules.iter().for_each(|schedule| simulate_schedule(schedule, topology));
    let costs: Vec<_> = schedules.iter().map(|schedule| ScheduleCost::new(schedule, topology)).collect();
    let index = ScheduleTable::new(&costs, &LinkModel::default()).select_schedule(crate::MAX_VALUE_COUNT);
    assert!(costs[index].supports_value_count(crate::MAX_VALUE_COUNT));
}

#[test]
fn every_schedule_counts_each_rank_once_on_named_topologies() {
    for kind in TopologyKind::ALL {
        (1..=MAX_RANK_COUNT).for_each(|rank_count| check_topology(&kind.build_topology(rank_count).unwrap()));
    }
}

#[test]
fn every_schedule_counts_each_rank_once_on_random_graphs() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..600 {
        let rank_count = rng.random_range(2..=MAX_RANK_COUNT);
        let mut links = Topology::mesh(rank_count).unwrap().get_links();
        links.shuffle(&mut rng);
        let mut link_counts = rng.random_range(1..=links.len().min(3 * rank_count))..;
        check_topology(&link_counts.find_map(|count| Topology::from_links(rank_count, &links[..count]).ok()).unwrap());
    }
}

#[test]
fn mesh_without_two_links_still_scatters_in_two_rounds() {
    let mut links = Topology::mesh(8).unwrap().get_links();
    links.retain(|link| ![(2, 5), (3, 6)].contains(link));
    let schedules = generate_schedules(&Topology::from_links(8, &links).unwrap());
    assert!(schedules.iter().any(|schedule| (schedule.bucket_count, schedule.rounds.len()) == (4, 2)));
}

#[test]
fn schedules_of_eight_ranks_match_the_known_algorithms() {
    use TopologyKind::*;
    // The last column sums the largest frame of each round, in eighths of the message.
    let algorithms = [
        (Mesh, "direct", 1, 8),
        (Mesh, "scatter-8", 2, 2),
        (Cliques, "direct", 2, 16),
        (Cliques, "scatter-4", 3, 6),
        (Cube, "direct", 3, 24),
        (Cube, "scatter-8", 6, 14),
        (Ring, "direct", 4, 32),
    ];
    for (kind, name, round_count, expected_size) in algorithms {
        let schedules = generate_schedules(&kind.build_topology(8).unwrap());
        let schedule = schedules.iter().find(|schedule| schedule.name == name).unwrap();
        let get_largest_frame = |transfers: &Vec<Transfer>| {
            let frames =
                transfers.chunk_by(|left, right| (left.sender, left.receiver) == (right.sender, right.receiver));
            frames.map(<[Transfer]>::len).max().unwrap() * 8 / schedule.bucket_count
        };
        let size: usize = schedule.rounds.iter().map(get_largest_frame).sum();
        assert_eq!((schedule.rounds.len(), size), (round_count, expected_size), "{name} on {kind}");
    }
}

#[test]
fn cliques_without_any_one_rank_still_scatter_in_three_rounds() {
    for rank in 0..8 {
        let schedules = generate_schedules(&Topology::cliques(8).unwrap().remove_member(rank).unwrap());
        assert!(
            schedules.iter().any(|schedule| (schedule.bucket_count, schedule.rounds.len()) == (3, 3)),
            "rank {rank}"
        );
    }
}

#[test]
fn cost_model_trades_rounds_against_bytes_and_frames() {
    let select = |kind: TopologyKind, model: LinkModel, value_count| {
        let topology = kind.build_topology(8).unwrap();
        let schedules = generate_schedules(&topology);
        let costs: Vec<_> = schedules.iter().map(|schedule| ScheduleCost::new(schedule, &topology)).collect();
        schedules[ScheduleTable::new(&costs, &model).select_schedule(value_count)].name.clone()
    };
    let model = LinkModel::default();
    assert_eq!(select(TopologyKind::Mesh, model, 8_192), "direct");
    assert_eq!(select(TopologyKind::Mesh, model, 114_688), "scatter-8");
    assert_eq!(select(TopologyKind::Mesh, LinkModel { latency_us: 1_000.0, ..model }, 114_688), "direct");
    assert_eq!(select(TopologyKind::Cliques, model, 8_192), "direct");
    assert_eq!(select(TopologyKind::Cliques, model, 114_688), "scatter-4");
    assert_eq!(
        select(TopologyKind::Mesh, LinkModel { thread_count: 1, shared_core_count: Some(2), ..model }, 512),
        "tree"
    );
}

#[test]
fn the_links_of_a_round_are_spread_over_the_threads() {
    for (topology, name) in [(Topology::mesh(8), "direct-cliques"), (Topology::cliques(8), "direct")] {
        let topology = topology.unwrap();
        let schedule = generate_schedules(&topology).into_iter().find(|schedule| schedule.name == name).unwrap();
        for (rank, thread_count) in (0..8).flat_map(|rank| [(rank, 3), (rank, 4), (rank, 9)]) {
            let mut plan = RankPlan::new(&schedule, &topology, rank);
            plan.assign_links(thread_count, thread_count);
            assert!(plan.thread_links.iter().cloned().flatten().eq(0..topology.get_neighbors(rank).len()));
            for (round, links) in
                plan.rounds.iter().flat_map(|round| plan.thread_links.iter().map(move |links| (round, links)))
            {
                assert!(
                    round.sends[links.clone()].iter().filter(|sums| !sums.is_empty()).count() <= 1,
                    "{name}, rank {rank}"
                );
            }
        }
    }
}
