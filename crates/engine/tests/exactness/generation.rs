//! The tokens and log-probabilities of a group equal those of the reference.

use caldera_collective::{Topology, TopologyKind};
use caldera_engine::{Generation, Refusal};
use caldera_model::Partition;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::group::{Group, assert_expected_tokens};
use crate::model::{MODEL_NAMES, TestModel, create_generation, create_repetitive_generation, create_token_ids};

/// Greedy and seeded requests with every sampling parameter, and prompts on both sides of a page boundary.
fn create_mixed_generations() -> Vec<Generation> {
    let prompt_lengths = [1, 63, 64, 65, 130, 20];
    let mut generations: Vec<_> =
        (0..).zip(prompt_lengths).map(|(id, length)| create_generation(id, length, 24)).collect();
    (generations[3].sampling.top_k, generations[3].sampling.top_p, generations[3].sampling.min_p) = (40, 0.9, 0.01);
    for Generation { sampling, .. } in &mut generations[4..] {
        // The bias makes tokens repeat, so the penalties decide the output.
        sampling.logit_bias = vec![(600, 30.0), (1200, 30.0), (1800, 30.0)];
        (sampling.presence_penalty, sampling.frequency_penalty) = (1.0, 2.0);
    }
    generations
}

#[test]
fn every_topology_thread_count_and_submission_order_gives_the_reference_output() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for model in MODEL_NAMES.map(TestModel::generate) {
        let generations = create_mixed_generations();
        let mut cases: Vec<_> = model.list_expected_tokens(&generations).into_iter().zip(generations).collect();
        let other_groups = [(TopologyKind::Mesh, 1), (TopologyKind::Ring, 3), (TopologyKind::Cliques, 7)];
        for (kind, rank_count) in TopologyKind::ALL.map(|kind| (kind, 8)).into_iter().chain(other_groups) {
            cases.shuffle(&mut rng);
            let (expected_tokens, generations): (Vec<_>, Vec<_>) = cases.iter().cloned().unzip();
            for thread_count in [1, 2] {
                let mut group = Group::load_edited(&model, kind.build_topology(rank_count).unwrap(), 64, |group| {
                    group.thread_count = thread_count;
                });
                assert_expected_tokens(&group.run_generations(&generations), &expected_tokens);
            }
        }
    }
}

#[test]
fn whole_and_partial_cached_pages_give_the_reference_output() {
    for model in MODEL_NAMES.map(TestModel::generate) {
        let original = create_generation(1, 150, 8);
        let create_branch = |id, common_length| Generation {
            prompt: [&original.prompt[..common_length], &create_token_ids(id, 10)].concat().into(),
            ..create_generation(id, 0, 8)
        };
        let other_owner = Generation { cache_scope: [1; 32], ..original.clone() };
        let branches = [create_branch(2, 128), create_branch(3, 100), create_branch(4, 140)];
        let generations = [&[original.clone(), original.clone(), other_owner][..], &branches].concat();
        let streams: Vec<_> = Group::load_mesh(&model).run_epoch(|client| {
            generations.chunks(1).flat_map(|generation| client.run_generations(generation)).collect()
        });
        assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
        let cached_token_counts: Vec<_> = streams.iter().map(|stream| stream.cached_token_count).collect();
        assert_eq!(cached_token_counts, [0, 149, 0, 128, 100, 140]);
    }
}

#[test]
fn accepted_and_rejected_drafts_give_the_reference_output() {
    for model in MODEL_NAMES.map(TestModel::generate) {
        let generations = [1, 2, 3].map(create_repetitive_generation);
        let mut group = Group::load_mesh(&model);
        assert_expected_tokens(&group.run_generations(&generations), &model.list_expected_tokens(&generations));
        let statistics = group.get_statistics();
        assert!((1..statistics.drafted_token_total).contains(&statistics.accepted_draft_token_total), "{statistics:?}");
    }
}

#[test]
fn a_preempted_request_continues_with_the_reference_output() {
    const TOKEN_COUNT: usize = 400;
    for model in MODEL_NAMES.map(TestModel::generate) {
        let mut generations = [1, 2].map(|id| create_generation(id, 10, TOKEN_COUNT as u32));
        let expected_tokens = model.list_expected_tokens(&generations);
        // Each request reserves 5 of the 10 pages, and then needs more. The first one fails
        // when it has filled all pages.
        generations.iter_mut().for_each(|generation| generation.max_token_count = None);
        let mut group = Group::load(&model, Topology::mesh(2).unwrap(), 10);
        let streams =
            group.run_epoch(|client| client.run_until(&generations, |stream| stream.tokens.len() >= TOKEN_COUNT));
        assert!(group.get_statistics().preemption_total > 0);
        for (stream, tokens) in streams.iter().zip(expected_tokens) {
            assert_eq!(stream.tokens[..TOKEN_COUNT], tokens);
        }
    }
}

/// A chunk of the batch class gets a sixteenth of a decode step, which is less than the latency of one of its stages. Slices
/// then compute it in the waits of decode.
#[test]
fn chunks_that_pause_between_stages_give_the_reference_output() {
    let mut background_ns = 0;
    for model in MODEL_NAMES.map(TestModel::generate) {
        let mut generations =
            [create_generation(1, 10, 200), create_generation(2, 700, 9), create_generation(3, 385, 9)];
        generations[1..]
            .iter_mut()
            .for_each(|generation| generation.policy.class = caldera_engine::ServiceClass::Batch);
        let mut group = Group::load_edited(&model, Topology::mesh(8).unwrap(), 64, |group| {
            (group.scheduler_options.min_tokens_per_s, group.scheduler_options.max_prefill_row_count) = (1e6, 200);
            (group.link_latency_us, group.scheduler_options.should_force_prefill_tasks) = (1000.0, true);
        });
        assert_expected_tokens(&group.run_generations(&generations), &model.list_expected_tokens(&generations));
        assert!(group.get_statistics().chunk_pause_total > 0);
        background_ns += group.get_statistics().background_ns_total;
    }
    assert!(background_ns > 0);
}

#[test]
fn prompts_that_share_a_chunk_give_the_reference_output() {
    for model in MODEL_NAMES.map(TestModel::generate) {
        let lengths = [10, 330, 341, 352, 363, 374];
        let create_request = |(id, length)| create_generation(id, length, if id == 1 { 150 } else { 4 });
        let generations: Vec<_> = (1..).zip(lengths).map(create_request).collect();
        let mut group = Group::load_edited(&model, Topology::mesh(4).unwrap(), 64, |group| {
            (group.link_latency_us, group.scheduler_options.should_force_prefill_tasks) = (500.0, true);
            group.scheduler_options.min_tokens_per_s = 1e6;
        });
        assert_expected_tokens(&group.run_generations(&generations), &model.list_expected_tokens(&generations));
    }
}

#[test]
fn a_tie_across_vocabulary_shards_goes_to_the_lowest_token_id() {
    let tied_token_ids = [700, 1300, 2000];
    let model = TestModel::generate_edited("tiny", "output.weight", |rows| {
        let row = rows[1000].to_vec();
        tied_token_ids.iter().for_each(|&token_id| rows[token_id].copy_from_slice(&row));
    });
    let partition = Partition::new(model.checkpoint.get_config(), 8).unwrap();
    let find_rank = |token_id| (0..8).position(|rank| partition.get_share(rank).vocabulary.contains(&token_id));
    assert_eq!(tied_token_ids.map(find_rank), [Some(2), Some(5), Some(7)]);
    let mut generations = [1, 2].map(|id| create_generation(id, 5, 10));
    for Generation { sampling, .. } in &mut generations {
        sampling.logit_bias = tied_token_ids.iter().rev().map(|&token_id| (token_id as u32, 100.0)).collect();
        sampling.top_k = 1;
    }
    let streams = Group::load_mesh(&model).run_generations(&generations);
    assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
    assert!(streams.iter().flat_map(|stream| &stream.tokens).all(|&(token_id, _)| token_id == 700));
}

#[test]
fn a_nan_fails_only_its_own_request() {
    for name in MODEL_NAMES {
        let model = TestModel::generate_overflowing_embedding(name);
        let mut failing = [10, 11].map(|id| create_generation(id, 90, 5));
        failing[0].prompt = [&failing[0].prompt[..70], &[0], &failing[0].prompt[70..]].concat().into();
        failing[1].sampling.logit_bias = vec![(0, 1000.0)];
        let mut healthy = vec![create_generation(1, 30, 40), create_generation(2, 70, 40)];
        // These reuse the pages and the prefixes of the failed requests.
        healthy.push(Generation { prompt: failing[0].prompt[..70].into(), ..create_generation(3, 0, 30) });
        healthy.push(Generation { prompt: failing[1].prompt.clone(), ..create_generation(4, 0, 30) });
        let streams = Group::load_mesh(&model).run_epoch(|client| {
            [client.run_generations(&[&failing, &healthy[..2]].concat()), client.run_generations(&healthy[2..])]
                .concat()
        });
        for ((stream, generation), token_count) in streams.iter().zip(&failing).zip([0, 1]) {
            assert_eq!((&stream.failure, stream.tokens.len()), (&Some(Refusal::NonFiniteValue), token_count));
            assert_eq!(model.reference.generate(generation, 1), Err(Refusal::NonFiniteValue));
        }
        assert_expected_tokens(&streams[2..], &model.list_expected_tokens(&healthy));
    }
}

#[test]
fn a_nan_that_only_the_last_rank_sees_fails_the_request() {
    // The last 32 weights of a row are the last slice.
    let model = TestModel::generate_overflowing("tiny", "blk.0.ffn_down.weight");
    let streams = Group::load_mesh(&model).run_generations(&[create_generation(1, 20, 5)]);
    assert_eq!((&streams[0].failure, streams[0].tokens.len()), (&Some(Refusal::NonFiniteValue), 0));
}

#[test]
fn ranks_with_different_work_shares_form_no_epoch() {
    let model = TestModel::generate("tiny");
    let mut group = Group::load(&model, Topology::mesh(3).unwrap(), 4);
    group.work_shares = vec![1, 1, 1];
    group.replace_rank(&model, 2);
    assert_eq!(group.join_epoch().unwrap_err().to_string(), "rank 2 has the work shares [1, 1, 1], expected [4, 3, 4]");
}

#[test]
fn erased_pages_are_not_cached_and_can_be_reused() {
    for model in MODEL_NAMES.map(TestModel::generate) {
        // Each request needs all three pages, which a purge fills with NaN.
        let generations = [create_generation(1, 150, 20), create_generation(1, 150, 20), create_generation(2, 131, 9)];
        let mut group = Group::load(&model, Topology::mesh(8).unwrap(), 3);
        let streams = group.run_epoch(|client| {
            generations.each_ref().map(|generation| {
                let stream = client.run_generations(std::slice::from_ref(generation)).remove(0);
                client.scheduler.purge_requests(vec![generation.request_tag]);
                stream
            })
        });
        assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
        assert_eq!(streams[1].cached_token_count, 0);
    }
}
