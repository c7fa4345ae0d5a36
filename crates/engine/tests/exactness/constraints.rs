//! Masks, penalties and forced tokens on a group, with and without drafts.

use std::sync::mpsc;

use caldera_engine::{Generation, Refusal};
use caldera_sampling::{Constraint, MaskError, TokenConstraint, TokenMask, TokenSet};

use crate::group::{Group, assert_expected_tokens};
use crate::model::{MODEL_NAMES, TestModel, create_generation, create_token_ids};

struct FunctionConstraint<F>(F);

impl<F: FnMut(&[u32]) -> Result<Option<TokenSet>, MaskError> + Send> TokenConstraint for FunctionConstraint<F> {
    fn compute_mask(&mut self, generated: &[u32]) -> Result<Option<TokenMask>, MaskError> {
        Ok(self.0(generated)?.map(TokenMask::from))
    }
}

pub fn add_constraint(
    generation: Generation,
    compute_mask: impl FnMut(&[u32]) -> Result<Option<TokenSet>, MaskError> + Send + 'static,
) -> Generation {
    Generation { constraint: Some(Constraint::start(Box::new(FunctionConstraint(compute_mask)))), ..generation }
}

/// Allows the next token of a short cycle, and at every 24th index only others, so that most drafts are right.
pub fn follow_cycle(generated: &[u32]) -> Result<Option<TokenSet>, MaskError> {
    let next_id = 700 + (generated.last().copied().unwrap_or(0) + 1) % 5;
    Ok(Some(if generated.len() % 24 == 3 {
        (700..707).filter(|&id| id != next_id).collect()
    } else {
        TokenSet::from_iter([next_id])
    }))
}

#[test]
fn masks_and_penalties_give_the_reference_output_with_drafts() {
    const MAX_ROUND_COUNT: u64 = 20;
    let model = TestModel::generate(MODEL_NAMES[0]);
    let mut group = Group::load_mesh(&model);
    // Measured step times decide which drafts are verified, so one round may have no accepted or no rejected draft.
    let has_both_outcomes = (0..MAX_ROUND_COUNT).any(|round_index| {
        let mut generations =
            [1, 2, 3].map(|id| add_constraint(create_generation(3 * round_index + id, 20, 90), follow_cycle));
        generations[0].sampling.frequency_penalty = 0.1;
        generations[1].sampling.repetition_penalty = 1.5;
        let streams = group.run_generations(&generations);
        assert_expected_tokens(&streams, &model.list_expected_tokens(&generations));
        assert!(streams.iter().flat_map(|stream| &stream.tokens).all(|(token_id, _)| (700..707).contains(token_id)));
        let statistics = group.get_statistics();
        (1..statistics.drafted_token_total).contains(&statistics.accepted_draft_token_total)
    });
    assert!(has_both_outcomes, "{:?}", group.get_statistics());
}

#[test]
fn a_late_or_failed_mask_affects_only_its_own_request() {
    let model = TestModel::generate(MODEL_NAMES[0]);
    let (unblock_sender, unblock_receiver) = mpsc::channel::<()>();
    let late = add_constraint(create_generation(1, 70, 20), move |generated| {
        let _ = unblock_receiver.recv();
        follow_cycle(generated)
    });
    let failing = add_constraint(create_generation(2, 10, 20), |generated| match generated.len() {
        ..5 => follow_cycle(generated),
        _ => Err(MaskError::Failed),
    });
    // The first mask of `late` is computed only after this request has 20 tokens.
    let mut unblock_sender = Some(unblock_sender);
    let healthy = add_constraint(create_generation(3, 10, 30), move |generated| {
        unblock_sender.take_if(|_| generated.len() >= 20);
        Ok(None)
    });
    let generations = [late, healthy, failing];
    let streams = Group::load_mesh(&model).run_generations(&generations);
    assert_expected_tokens(&streams[..2], &model.list_expected_tokens(&generations[..2]));
    assert_eq!((&streams[2].failure, streams[2].tokens.len()), (&Some(Refusal::ConstraintFailed), 5));
    assert_eq!(model.reference.generate(&generations[2], 1), Err(Refusal::ConstraintFailed));
}

#[test]
fn forced_tokens_get_the_logprobs_of_a_prompt_and_do_not_change_its_continuation() {
    let model = TestModel::generate(MODEL_NAMES[0]);
    let (plain, prompt) = (create_generation(1, 400, 10), create_token_ids(1, 400));
    let mut forcing = Generation { id: 2, prompt: prompt[..1].into(), max_token_count: Some(409), ..plain.clone() };
    (forcing.sampling.forced_token_ids, forcing.stop_token_ids) = (prompt[1..].to_vec(), vec![prompt[7]]);
    let streams = Group::load_mesh(&model).run_generations(std::slice::from_ref(&forcing));
    assert_expected_tokens(&streams, &model.list_expected_tokens(&[forcing]));
    let (forced_tokens, sampled_tokens) = streams[0].tokens.split_at(399);
    assert!(forced_tokens.iter().map(|(token_id, _)| token_id).eq(&prompt[1..]));
    assert_eq!(sampled_tokens, model.compute_expected_tokens(&plain));
}
