//! Tentative tokens give the same output in the reference and on a group, from every index and at every limit.

use std::time::Duration;

use caldera_checkpoint::GeneratedShape;
use caldera_collective::Topology;
use caldera_engine::{Generation, Refusal};
use caldera_kernels::{Kernels, PAGE_TOKEN_COUNT};
use caldera_sampling::{
    Constraint, Fallback, LogitsProcessor, MAX_TENTATIVE_TOKEN_COUNT, MaskError, SampledToken, Sampler,
    SamplingContext, TokenConstraint, TokenMask, TokenSet,
};

use crate::constraints::follow_cycle;
use crate::group::{Group, assert_expected_tokens};
use crate::model::{MODEL_NAMES, TestModel, VOCABULARY_SIZE, create_generation};

/// The tokens of `follow_cycle` are below it.
const FIRST_TENTATIVE_ID: u32 = 707;
const BIASED_IDS: std::ops::Range<u32> = 1000..1010;

/// Like `follow_cycle`, but a run of `run_length` tentative tokens may start at every fourth index.
struct RunConstraint {
    run_length: usize,
    mask_delay: Duration,
}

impl TokenConstraint for RunConstraint {
    fn compute_mask(&mut self, generated: &[u32]) -> Result<Option<TokenMask>, MaskError> {
        std::thread::sleep(self.mask_delay);
        // The set varies, since the models tend to repeat a token.
        let is_tentative = |id: &u32| BIASED_IDS.contains(id) || !(id + generated.len() as u32).is_multiple_of(5);
        let tentative = TokenSet::from_iter((FIRST_TENTATIVE_ID..VOCABULARY_SIZE as u32).filter(is_tentative));
        let tentative_count = generated.iter().rev().take_while(|&&id| id >= FIRST_TENTATIVE_ID).count();
        if tentative_count % self.run_length > 0 {
            return Ok(Some(TokenMask { tentative: Some(tentative.clone()), is_unresolved: true, ..tentative.into() }));
        }
        Ok(follow_cycle(generated)?.map(|allowed| TokenMask {
            fallback: (generated.len() % 8 < 4).then(|| Fallback { candidates: None, substitutes: allowed.clone() }),
            tentative: generated.len().is_multiple_of(4).then_some(tentative),
            ..allowed.into()
        }))
    }
}

pub fn add_tentative_runs(generation: Generation, run_length: usize, mask_delay: Duration) -> Generation {
    Generation { constraint: Some(Constraint::start(Box::new(RunConstraint { run_length, mask_delay }))), ..generation }
}

/// The model selects every tentative token, so only a limit discards a run.
pub fn create_biased_generation(id: u64, prompt_length: usize, max_token_count: u32, run_length: usize) -> Generation {
    let mut generation = create_generation(id, prompt_length, max_token_count);
    generation.sampling.logit_bias = BIASED_IDS.map(|token_id| (token_id, 1000.0)).collect();
    add_tentative_runs(generation, run_length, Duration::ZERO)
}

/// Computes the row after `generated` from an empty KV cache.
fn sample_uncached_row(model: &TestModel, generation: &Generation, generated: &[u32]) -> SampledToken {
    let token_ids = [&generation.prompt, generated].concat();
    let logits = model.reference.compute_logits(&token_ids, token_ids.len() - 1, 1).unwrap();
    let row =
        LogitsProcessor::default().plan_row(SamplingContext { generated, ..generation.get_sampling_context() }, &[]);
    Sampler::new(Kernels::detect()).sample_token(&logits, &row, &row.wait_for_token_sets(None).unwrap()).unwrap()
}

#[test]
fn each_token_of_the_reference_is_a_function_of_the_earlier_ones() {
    let mut counts_by_release = [0, 0];
    for (id, name) in MODEL_NAMES.into_iter().enumerate() {
        let model = TestModel::generate(name);
        let mut generation = add_tentative_runs(create_generation(id as u64, 50, 60), 3, Duration::ZERO);
        (generation.sampling.frequency_penalty, generation.sampling.repetition_penalty) = (0.5, 1.2);
        let token_ids = model.reference.generate(&generation, 1).unwrap();
        for (index, &token_id) in token_ids.iter().enumerate() {
            let mut generated = token_ids[..index].to_vec();
            let mut sample = sample_uncached_row(&model, &generation, &generated);
            let (substitute_id, mut is_released) = (sample.token_id, false);
            while let Some((tentative_id, _)) = sample.tentative.filter(|_| !is_released) {
                generated.push(tentative_id);
                sample = sample_uncached_row(&model, &generation, &generated);
                is_released = !sample.is_unresolved;
            }
            counts_by_release[usize::from(is_released)] += usize::from(generated.len() > index);
            assert_eq!(token_id, if is_released { generated[index] } else { substitute_id }, "{name}, index {index}");
        }
    }
    assert!(counts_by_release.iter().all(|&count| count >= 10), "{counts_by_release:?}");
}

#[test]
fn a_group_with_drafts_resumes_and_ends_at_every_index() {
    let model = TestModel::generate(MODEL_NAMES[0]);
    let mut group = Group::load_edited(&model, Topology::mesh(3).unwrap(), 256, |group| {
        group.draft_model = Some(model.create_draft_model(2));
    });
    for seed in [0, 1] {
        let mut generation = add_tentative_runs(create_generation(seed, 50, 40), 3, Duration::ZERO);
        generation.sampling.frequency_penalty = 0.5;
        let tokens = model.compute_expected_tokens(&generation);
        assert_expected_tokens(&group.run_generations(&[generation.clone()]), std::slice::from_ref(&tokens));
        let (mut generations, mut expected_tokens) = (Vec::new(), Vec::new());
        for index in 1..tokens.len() {
            let (id, generated) = (2 * index as u64, tokens[..index].iter().map(|&(token_id, _)| token_id).collect());
            generations.push(Generation { id, max_token_count: Some(index as u32), ..generation.clone() });
            generations.push(Generation { id: id + 1, generated, ..generation.clone() });
            expected_tokens.extend([tokens[..index].to_vec(), tokens[index..].to_vec()]);
        }
        assert_expected_tokens(&group.run_generations(&generations), &expected_tokens);
    }
    assert!(group.get_statistics().accepted_draft_token_total > 0);
}

#[test]
fn runs_of_the_maximum_length_share_a_small_step() {
    let model = TestModel::generate(MODEL_NAMES[0]);
    let create = |id| create_biased_generation(id, 50, 26, MAX_TENTATIVE_TOKEN_COUNT + usize::from(id == 0));
    let generations = Vec::from_iter((0..6).map(create));
    let mut group = Group::load_edited(&model, Topology::mesh(2).unwrap(), 64, |group| {
        group.scheduler_options.max_step_row_count = 32;
    });
    let streams = group.run_generations(&generations);
    assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
    for (id, stream) in streams.iter().enumerate() {
        assert_eq!(stream.tokens[0].0 >= FIRST_TENTATIVE_ID, id > 0);
    }
}

#[test]
fn a_run_is_discarded_at_the_context_length() {
    let shape = GeneratedShape { context_length: PAGE_TOKEN_COUNT, ..GeneratedShape::from_name("tiny").unwrap() };
    let model = TestModel::from_shape(&shape);
    let generations =
        [1, 2, 3, 4, 5].map(|count| create_biased_generation(count as u64, PAGE_TOKEN_COUNT - count, 9, 3));
    let streams = Group::load(&model, Topology::mesh(2).unwrap(), 1).run_generations(&generations);
    assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
    assert!(
        streams.iter().map(|stream| stream.tokens[0].0 >= FIRST_TENTATIVE_ID).eq([false, false, false, true, true])
    );
}

/// Allows only `CALL_END_ID` at index 1, and makes it tentative. Unless `is_valid`, the mask after it fails.
struct CallEndConstraint {
    is_valid: bool,
    is_substitute: bool,
}

const CALL_END_ID: u32 = 5;

impl TokenConstraint for CallEndConstraint {
    fn compute_mask(&mut self, generated: &[u32]) -> Result<Option<TokenMask>, MaskError> {
        let allowed = TokenSet::from_iter([CALL_END_ID]);
        let fallback = self.is_substitute.then(|| Fallback { candidates: None, substitutes: allowed.clone() });
        match generated.len() {
            1 => Ok(Some(TokenMask { fallback, tentative: Some(allowed.clone()), ..allowed.into() })),
            2 if !self.is_valid => Err(MaskError::Failed),
            _ => Ok(None),
        }
    }
}

#[test]
fn a_call_end_waits_for_the_next_mask_as_a_substitute_and_at_each_limit() {
    let shape = GeneratedShape { context_length: PAGE_TOKEN_COUNT, ..GeneratedShape::from_name("tiny").unwrap() };
    let model = TestModel::from_shape(&shape);
    let mut group = Group::load(&model, Topology::mesh(2).unwrap(), 1);
    for (free_position_count, max_token_count) in [(2, 9), (9, 2), (9, 9)] {
        for is_substitute in [false, true] {
            let [valid, invalid] = [true, false].map(|is_valid| {
                let constraint = Some(Constraint::start(Box::new(CallEndConstraint { is_valid, is_substitute })));
                [Generation {
                    constraint,
                    ..create_generation(1, PAGE_TOKEN_COUNT - free_position_count, max_token_count)
                }]
            });
            let expected_tokens = model.list_expected_tokens(&valid);
            assert_eq!(expected_tokens[0][1].0, CALL_END_ID);
            assert_expected_tokens(&group.run_generations(&valid), &expected_tokens);
            let stream = group.run_generations(&invalid).remove(0);
            assert_eq!((stream.failure, stream.tokens.len()), (Some(Refusal::ConstraintFailed), 1));
        }
    }
}

/// The KV capacity differs between groups, so it must not select the substitute.
#[test]
fn tentative_tokens_need_no_kv_capacity() {
    let model = TestModel::generate(MODEL_NAMES[0]);
    // The first run length is accepted, and the second one is discarded.
    for (page_count, run_length) in
        [1, 3].into_iter().flat_map(|count| [(count, 12), (count, MAX_TENTATIVE_TOKEN_COUNT + 1)])
    {
        let generations = [2, 3, 4, 24]
            .map(|count| create_biased_generation(count as u64, page_count * PAGE_TOKEN_COUNT - count, 2, run_length));
        let streams = Group::load(&model, Topology::mesh(2).unwrap(), page_count).run_generations(&generations);
        streams.iter().for_each(|stream| assert_eq!(stream.failure, None));
        assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
    }
}

/// The lookahead page of the group holds a sealed page of the document on the ranks with more KV memory.
#[test]
fn the_lookahead_page_keeps_output_exact_with_unequal_kv_memory_and_deletions() {
    let model = TestModel::generate(MODEL_NAMES[0]);
    let mut group = Group::load(&model, Topology::mesh(8).unwrap(), 5);
    let document = [create_generation(1, 4 * PAGE_TOKEN_COUNT, 5)];
    for small_rank in [0, 3] {
        assert_expected_tokens(&group.run_generations(&document), &model.list_expected_tokens(&document));
        group.page_count = 2;
        group.restart_rank(&model, small_rank);
        group.run_epoch(|client| {
            for (id, run_length) in [(2, 12), (3, MAX_TENTATIVE_TOKEN_COUNT + 1), (4, 12)] {
                let prompt = document[0].prompt[..2 * PAGE_TOKEN_COUNT - 3].into();
                let generations = [Generation { prompt, ..create_biased_generation(id, 1, 3, run_length) }];
                assert_expected_tokens(
                    &client.run_generations(&generations),
                    &model.list_expected_tokens(&generations),
                );
                client.scheduler.purge_requests(vec![generations[0].request_tag]);
            }
        });
        group.page_count = 5;
        group.restart_rank(&model, small_rank);
    }
    assert_expected_tokens(&group.run_generations(&document), &model.list_expected_tokens(&document));
}

#[test]
fn an_accepted_run_is_released_up_to_the_kv_capacity() {
    let model = TestModel::generate(MODEL_NAMES[0]);
    let generations = [create_biased_generation(1, PAGE_TOKEN_COUNT - 3, 20, 12)];
    let streams = Group::load(&model, Topology::mesh(2).unwrap(), 1).run_generations(&generations);
    let refusal =
        Refusal::KvCapacityExceeded { token_count: PAGE_TOKEN_COUNT + 1, kv_token_capacity: PAGE_TOKEN_COUNT };
    assert_eq!(streams[0].failure, Some(refusal));
    assert_eq!(streams[0].tokens, model.list_expected_tokens(&generations)[0][..3]);
}

#[test]
fn a_run_beyond_the_reservation_preempts_a_sequence() {
    let model = TestModel::generate(MODEL_NAMES[0]);
    let generations = [1, 2].map(|id| create_biased_generation(id, PAGE_TOKEN_COUNT - 1, 280, 12));
    let mut group = Group::load(&model, Topology::mesh(2).unwrap(), 2 + 2 * 256 / PAGE_TOKEN_COUNT);
    assert_expected_tokens(&group.run_generations(&generations), &model.list_expected_tokens(&generations));
    assert!(group.get_statistics().preemption_total > 0);
}

#[test]
fn a_run_advances_although_every_mask_is_late() {
    let model = TestModel::generate(MODEL_NAMES[0]);
    let generations = [add_tentative_runs(create_biased_generation(1, 10, 4, 3), 3, Duration::from_millis(50))];
    let streams = Group::load(&model, Topology::mesh(1).unwrap(), 4).run_generations(&generations);
    assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
}
