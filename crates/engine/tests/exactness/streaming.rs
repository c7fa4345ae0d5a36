//! The streaming reference gives the output of the whole-model reference, through the first token that a record gets wrong.

use std::cell::Cell;
use std::time::Duration;

use caldera_checkpoint::{Architecture, AttentionKind, GeneratedShape, WeightType, WeightTypeMix};
use caldera_engine::{
    Generation, Numerics, Precision, RecordedGeneration, Reference, Refusal, StreamingProgress, StreamingReference,
};
use caldera_kernels::{Kernels, KvType};
use caldera_sampling::MAX_TENTATIVE_TOKEN_COUNT;

use crate::lookahead::{add_tentative_runs, create_biased_generation};
use crate::model::{MODEL_NAMES, TestModel, VOCABULARY_SIZE, create_generation};

type Output = Result<Vec<u32>, Refusal>;

/// Also returns the number of passes.
fn replay_records(model: &TestModel, numerics: Numerics, records: &[(&Generation, Vec<u32>)]) -> (Vec<Output>, usize) {
    let pass_count = Cell::new(0);
    let reference = StreamingReference {
        checkpoint: &model.checkpoint,
        kernels: Kernels::detect(),
        numerics,
        thread_count: 1,
        report_progress: &|progress: StreamingProgress| pass_count.set(progress.pass_index + 1),
    };
    let records = records.iter().map(|(generation, token_ids)| RecordedGeneration { generation, token_ids });
    (reference.replay_records(&records.collect::<Vec<_>>()).unwrap(), pass_count.get())
}

/// Replays a right, a truncated, an extended and two wrong records of each generation. Returns the number of passes.
fn assert_equal_outputs(model: &TestModel, numerics: Numerics, generations: &[Generation]) -> usize {
    let reference = Reference::load(&model.checkpoint, Kernels::detect(), numerics, 1).unwrap();
    let (mut records, mut expected_outputs) = (Vec::new(), Vec::new());
    for generation in generations {
        let token_ids = reference.generate(generation, 1).unwrap();
        let index = token_ids.len() / 2;
        let replace_token = |token_id| [&token_ids[..index], &[token_id], &token_ids[index + 1..]].concat();
        for (recorded_ids, expected_count) in [
            (token_ids.clone(), token_ids.len()),
            ([&token_ids[..], &[7, 8]].concat(), token_ids.len()),
            (token_ids[..index].to_vec(), index + 1),
            (replace_token(token_ids[index] ^ 1), index + 1),
            (replace_token(VOCABULARY_SIZE as u32), index + 1),
        ] {
            records.push((generation, recorded_ids));
            expected_outputs.push(Ok(token_ids[..expected_count].to_vec()));
        }
    }
    let (outputs, pass_count) = replay_records(model, numerics, &records);
    assert_eq!(outputs, expected_outputs, "{:?}", model.checkpoint.get_config().architecture);
    pass_count
}

#[test]
fn every_architecture_gives_equal_outputs_in_one_pass() {
    for (index, architecture) in Architecture::ALL.into_iter().enumerate() {
        // The fourth layer of SmolLM3 has no RoPE.
        let model = TestModel::from_shape(&GeneratedShape {
            architecture,
            layer_count: 5,
            has_leading_dense_layer: matches!(architecture, Architecture::Glm4Moe | Architecture::Deepseek32),
            has_tied_embeddings: index % 3 == 0,
            weight_types: WeightTypeMix::Cycle(vec![WeightType::Q4_0, WeightType::F32, WeightType::Q8_0]),
            ..GeneratedShape::from_name("tiny-sparse").unwrap()
        });
        let is_grouped = matches!(model.checkpoint.get_config().attention, AttentionKind::Grouped { .. });
        let all8 = is_grouped.then_some((Precision::Standard, Some(KvType::All8)));
        for (precision, kv_type) in [(Precision::Standard, None), (Precision::High, None)].into_iter().chain(all8) {
            let numerics = Numerics::resolve(&model.checkpoint, Some(precision), kv_type).unwrap();
            let generations = [create_generation(0, 1, 6), create_generation(1, 245, 24)];
            assert_eq!(assert_equal_outputs(&model, numerics, &generations), 1);
        }
    }
}

#[test]
fn penalties_stop_tokens_and_chunk_boundaries_give_equal_outputs() {
    let shape = GeneratedShape { context_length: 520, ..GeneratedShape::from_name("tiny").unwrap() };
    let model = TestModel::from_shape(&shape);
    let mut generations = Vec::from([255, 256, 257, 513, 519].map(|length| create_generation(1, length, 30)));
    for Generation { sampling, .. } in &mut generations {
        (sampling.presence_penalty, sampling.frequency_penalty, sampling.repetition_penalty) = (-1.0, -2.0, 1.5);
    }
    let stop_token_ids = vec![model.reference.generate(&generations[0], 1).unwrap()[4]];
    for min_token_count in [0, 9] {
        let mut generation = Generation { stop_token_ids: stop_token_ids.clone(), ..generations[0].clone() };
        generation.sampling.min_token_count = min_token_count;
        generations.push(generation);
    }
    assert_equal_outputs(&model, Numerics::default(), &generations);
}

#[test]
fn discarded_tentative_tokens_take_further_passes() {
    for (id, name) in MODEL_NAMES.into_iter().chain(["tiny-delta"]).enumerate() {
        let mut generation = add_tentative_runs(create_generation(id as u64, 230, 60), 3, Duration::ZERO);
        (generation.sampling.frequency_penalty, generation.sampling.repetition_penalty) = (0.5, 1.2);
        assert!(assert_equal_outputs(&TestModel::generate(name), Numerics::default(), &[generation]) > 1, "{name}");
    }
}

#[test]
fn tentative_runs_end_at_their_limits() {
    let shape = GeneratedShape { context_length: 128, ..GeneratedShape::from_name("tiny").unwrap() };
    let mut generations = Vec::from([1, 2, 3, 4, 5].map(|count| create_biased_generation(1, 128 - count, 9, 3)));
    for run_length in [MAX_TENTATIVE_TOKEN_COUNT, MAX_TENTATIVE_TOKEN_COUNT + 1] {
        generations.extend([2, 50].map(|token_count| create_biased_generation(2, 50, token_count, run_length)));
    }
    let pass_count = assert_equal_outputs(&TestModel::from_shape(&shape), Numerics::default(), &generations);
    assert!(pass_count > MAX_TENTATIVE_TOKEN_COUNT, "{pass_count}");
}

#[test]
fn a_refusal_affects_only_its_record_and_no_earlier_token() {
    for name in MODEL_NAMES {
        let model = TestModel::generate_overflowing_embedding(name);
        let [mut prompt_failure, mut output_failure, healthy] = [1, 2, 3].map(|id| create_generation(id, 300, 6));
        prompt_failure.prompt = [&[5, 0], &prompt_failure.prompt[..]].concat().into();
        output_failure.sampling.logit_bias = vec![(0, 1000.0)];
        let (empty, token_ids) = (create_generation(4, 0, 6), model.reference.generate(&healthy, 1).unwrap());
        let records = [
            (&prompt_failure, vec![1, 2]),
            (&output_failure, vec![0, 0]),
            (&empty, vec![1]),
            (&healthy, [&token_ids[..2], &[0, 1]].concat()),
            (&healthy, token_ids.clone()),
        ];
        let refusals = [Refusal::NonFiniteValue, Refusal::NonFiniteValue, Refusal::EmptyPrompt].map(Err);
        let expected_outputs = [&refusals[..], &[Ok(token_ids[..3].to_vec()), Ok(token_ids)]].concat();
        assert_eq!(replay_records(&model, Numerics::default(), &records).0, expected_outputs, "{name}");
    }
}
