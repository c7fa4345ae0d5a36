//! Steps give the reference output in subgroups, and when the leader's choices change at random in every step.

use caldera_collective::{Topology, TopologyKind};
use caldera_engine::{ChoicePolicy, Generation};
use caldera_model::{MirrorPairing, Mirroring};
use caldera_system::NodeSet;

use crate::group::{Group, assert_expected_tokens};
use crate::model::{MODEL_NAMES, TestModel, create_generation, create_repetitive_generation, create_token_ids};

/// Gives every rank of `group` its standby and mirror copies, and draws the choices of each step at random.
pub fn enable_subgroups(group: &mut Group, topology: &Topology) {
    let (nodes, pairing) = (topology.get_members(), MirrorPairing::select_for_topology(topology).unwrap());
    (group.standby_nodes, group.mirroring) = (nodes, Some(Mirroring { pairing, nodes }));
    group.scheduler_options.choice_policy = "random".parse().unwrap();
}

fn load_group(model: &TestModel, topology: Topology, edit: impl FnOnce(&mut Group)) -> Group {
    Group::load_edited(model, topology.clone(), 64, |group| {
        enable_subgroups(group, &topology);
        edit(group);
    })
}

fn force_subgroups(group: &mut Group) {
    group.scheduler_options.choice_policy = group.scheduler_options.choice_policy.force_subgroups();
}

/// The prompts end on both sides of the bounds of pages and of their groups of tokens, and two requests have drafts.
fn create_generations() -> Vec<Generation> {
    let generations = (0..).zip([1, 15, 31, 63, 130]).map(|(id, length)| create_generation(id, length, 40));
    generations.chain([5, 6].map(create_repetitive_generation)).collect()
}

#[test]
fn choices_that_change_in_every_step_give_the_reference_output() {
    use TopologyKind::{Cliques, Mesh, Ring};
    let groups = [
        [(Mesh, 8), (Ring, 4)],
        [(Cliques, 8), (Mesh, 4)],
        [(Cliques, 8), (Mesh, 6)],
        [(Mesh, 8), (Cliques, 4)],
        [(Cliques, 8), (Mesh, 6)],
    ];
    for (model, groups) in MODEL_NAMES.map(TestModel::generate).iter().zip(groups) {
        let generations = create_generations();
        let expected_tokens = model.list_expected_tokens(&generations);
        for ((kind, rank_count), thread_count) in groups.into_iter().zip([2, 3]) {
            let topology = kind.build_topology(rank_count).unwrap();
            let mut group = load_group(model, topology, |group| group.thread_count = thread_count);
            assert_expected_tokens(&group.run_generations(&generations), &expected_tokens);
            group.assert_no_memory_error();
            assert!(group.get_statistics().subgroup_step_total > 5, "{kind}, {rank_count} ranks");
        }
    }
}

/// The requests of the second epoch read the KV of the first, on the subgroup and with the ranks that the leader then has.
#[test]
fn the_kv_of_a_subgroup_survives_the_loss_of_any_of_its_ranks() {
    for (model, absent_rank) in MODEL_NAMES.map(TestModel::generate).iter().zip([0, 3, 5, 6, 1]) {
        let mut group = load_group(model, Topology::cliques(8).unwrap(), |group| {
            force_subgroups(group);
            group.scheduler_options.is_speculation_enabled = false;
        });
        // A step needs two requests for subgroups. The first outlasts the others, however late the scheduler receives them.
        let generations = [create_generation(0, 1, 1000), create_generation(1, 60, 70), create_generation(2, 60, 70)];
        let streams = group.run_epoch(|client| client.run_until(&generations, |stream| stream.tokens.len() >= 70));
        assert!(group.get_statistics().subgroup_step_total >= 60, "{:?}", group.get_statistics());
        let create_follow_up = |index: usize| {
            let reply = streams[index].tokens.iter().map(|&(token_id, _)| token_id);
            let prompt = generations[index].prompt.iter().copied().chain(reply).chain(create_token_ids(9, 3));
            Generation { prompt: prompt.collect(), ..create_generation(10 + index as u64, 0, 8) }
        };
        let follow_ups = [1, 2].map(create_follow_up);
        group.absent_ranks = NodeSet::from_node(absent_rank);
        let streams = group.run_generations(&follow_ups);
        assert_expected_tokens(&streams, &model.list_expected_tokens(&follow_ups));
        assert!(streams.iter().all(|stream| stream.cached_token_count >= 128));
        group.assert_no_memory_error();
    }
}

#[test]
fn draft_models_and_mtp_layers_draft_for_either_subgroup() {
    for (model, has_only_right_drafts) in [("tiny-moe", true), ("tiny-mtp", false)] {
        let model = TestModel::generate(model);
        let mut group = load_group(&model, Topology::mesh(4).unwrap(), |group| {
            force_subgroups(group);
            group.draft_model = Some(model.create_draft_model(2));
        });
        let generations = [2, 4, 6, 8].map(|id| create_generation(id, 10, 50));
        assert_expected_tokens(&group.run_generations(&generations), &model.list_expected_tokens(&generations));
        let statistics = group.get_statistics();
        assert!(statistics.subgroup_step_total > 0 && statistics.drafted_token_total > 0, "{statistics:?}");
        assert_eq!(statistics.accepted_draft_token_total == statistics.drafted_token_total, has_only_right_drafts);
    }
}

#[test]
fn a_non_finite_row_fails_only_its_own_request() {
    let model = TestModel::generate_overflowing("tiny", "token_embd.weight");
    let mut group = load_group(&model, Topology::mesh(4).unwrap(), force_subgroups);
    for failing_index in 0..4 {
        let mut generations = Vec::from_iter((0..4).map(|index| create_generation(4 * failing_index + index, 9, 30)));
        generations[failing_index as usize].sampling.forced_token_ids = [vec![7; 20], vec![0, 7]].concat();
        let mut streams = group.run_generations(&generations);
        generations.remove(failing_index as usize);
        assert_eq!(streams.remove(failing_index as usize).failure, Some(caldera_engine::Refusal::NonFiniteValue));
        assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
    }
}

#[test]
fn a_group_in_which_one_rank_lacks_mirror_copies_serves_without_subgroups() {
    let model = TestModel::generate("tiny-moe");
    let mut group = load_group(&model, Topology::cliques(8).unwrap(), |group| {
        group.scheduler_options.choice_policy = ChoicePolicy::default().force_subgroups();
        group.mirroring.as_mut().unwrap().nodes = NodeSet::from_count(7);
    });
    let generations = [1, 2].map(|id| create_generation(id, 10, 10));
    assert_expected_tokens(&group.run_generations(&generations), &model.list_expected_tokens(&generations));
    assert_eq!(group.get_statistics().subgroup_step_total, 0);

    group.mirroring = None;
    group.replace_rank(&model, 5);
    assert!(matches!(group.join_epoch(), Err(caldera_engine::EpochError::PairingMismatch { rank: 5 })));
}
