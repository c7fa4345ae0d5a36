//! Every drafter gives the reference output, also across the crash of a rank that drafts.

use caldera_collective::Topology;
use caldera_engine::{Generation, SchedulerStatistics};

use crate::group::{Group, assert_expected_tokens};
use crate::model::{TestModel, create_generation, create_repetitive_generation};

const RESUMED_TOKEN_COUNT: usize = 20;

/// Returns the leader's totals. Replaces the rank that drafts for the first request: the last one with `drafter`,
/// and the leader with prompt lookup alone.
fn run_across_crash(
    model: &TestModel,
    drafter: Option<&TestModel>,
    mut generations: Vec<Generation>,
    resumed_count: usize,
) -> SchedulerStatistics {
    let mut expected_tokens = model.list_expected_tokens(&generations);
    let mut group = Group::load_edited(model, Topology::mesh(4).unwrap(), 64, |group| {
        group.draft_model = drafter.map(|drafter| drafter.create_draft_model(2));
    });
    let streams =
        group.run_epoch(|client| client.run_until(&generations, |stream| stream.tokens.len() >= resumed_count));
    for ((generation, stream), tokens) in generations.iter_mut().zip(streams).zip(&mut expected_tokens) {
        assert_eq!(stream.tokens[..resumed_count], tokens[..resumed_count]);
        generation.generated = tokens.drain(..resumed_count).map(|(token_id, _)| token_id).collect();
    }
    group.replace_rank(model, if drafter.is_some() { 3 } else { 0 });
    assert_expected_tokens(&group.run_generations(&generations), &expected_tokens);
    group.get_statistics()
}

#[test]
fn prompt_lookup_changes_no_greedy_or_seeded_output_across_a_crash_of_the_leader() {
    let generations = [1, 2, 3].map(create_repetitive_generation);
    let statistics = run_across_crash(&TestModel::generate("tiny"), None, generations.into(), RESUMED_TOKEN_COUNT);
    assert!((1..statistics.drafted_token_total).contains(&statistics.accepted_draft_token_total), "{statistics:?}");
}

#[test]
fn a_model_that_drafts_for_itself_has_its_greedy_drafts_accepted() {
    let model = TestModel::generate("tiny-moe");
    // At both starts these contexts fit one pass, so the drafter sees what the model sees even beside a prompt.
    let generations = [2, 4, 6].map(|id| create_generation(id, 10, 50));
    let statistics = run_across_crash(&model, Some(&model), generations.into(), 4);
    assert!(statistics.accepted_draft_token_total > 0, "{statistics:?}");
    assert_eq!(statistics.accepted_draft_token_total, statistics.drafted_token_total);
    assert_eq!(statistics.accepted_totals_by_depth.iter().sum::<u64>(), statistics.accepted_draft_token_total);
}

#[test]
fn wrong_drafts_of_a_model_and_of_an_mtp_layer_change_no_greedy_seeded_or_penalized_output() {
    let [model, with_prediction_layer] = ["tiny", "tiny-mtp"].map(TestModel::generate);
    // More requests than draft contexts.
    let mut generations: Vec<_> = (0..10).map(|id| create_generation(id, 1 + 30 * id as usize, 60)).collect();
    generations[..2].iter_mut().for_each(|generation| generation.sampling.frequency_penalty = 2.0);
    for drafter in [&model, &with_prediction_layer] {
        let statistics =
            run_across_crash(&with_prediction_layer, Some(drafter), generations.clone(), RESUMED_TOKEN_COUNT);
        assert!(
            statistics.draft_ns_total > 0 && statistics.drafted_token_total > statistics.accepted_draft_token_total
        );
    }
}

#[test]
fn mtp_layers_with_sparse_and_windowed_attention_change_no_output() {
    for model in ["tiny-sparse", "tiny-windowed"].map(TestModel::generate_with_prediction_layer) {
        let generations = (0..4).map(|id| create_generation(id, 1 + 60 * id as usize, 90)).collect();
        let statistics = run_across_crash(&model, Some(&model), generations, RESUMED_TOKEN_COUNT);
        assert!(statistics.draft_ns_total > 0 && statistics.drafted_token_total > 0, "{statistics:?}");
    }
}
