//! A wrong drafter changes no output, so these tests compare its proposals with a plain forward pass.

use std::sync::Arc;

use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, generate_model};
use caldera_kernels::Kernels;
use caldera_model::{
    AttentionSplit, BatchState, Executor, LayerStates, LoadOptions, Numerics, Partition, Segment, StepTimer,
};
use caldera_sampling::{RowSampling, SamplingParameters};
use caldera_system::{NodeId, PoolOptions, ThreadPool};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::job::DraftJob;
use super::*;
use crate::protocol::{DraftRequest, GenerationId, PlannedSegment};
use crate::shard::load_shard;

const VOCABULARY_SIZE: u32 = 2048;
const WINDOW_TOKEN_COUNT: usize = 64;

fn create_request(node: NodeId, id: GenerationId) -> DraftRequest {
    DraftRequest {
        node,
        id,
        context: None,
        prompt_row_count: 0,
        window_token_count: WINDOW_TOKEN_COUNT,
        max_prefill_ns: u64::MAX / 2,
        max_draft_count: 3,
        min_probability: 0.0,
        acceptance_rates: ModelChain::new(0.0).get_acceptance_rates(&Calibration::default()),
        lookup_token_id: None,
    }
}

fn generate_checkpoint(shape_name: &str) -> Arc<Checkpoint> {
    let file = tempfile::NamedTempFile::new().unwrap();
    generate_model(&file, &GeneratedShape::from_name(shape_name).unwrap(), 1).unwrap();
    let checkpoint = Checkpoint::open(&file, OpenOptions::default()).unwrap();
    Arc::new(checkpoint.get_prediction_model().unwrap_or(checkpoint))
}

/// Returns three greedy tokens after `token_ids`, each from a pass over the whole context.
fn compute_expected_drafts(checkpoint: &Checkpoint, mut token_ids: Vec<u32>, mut states: Vec<f32>) -> Vec<u32> {
    let (partition, pool) =
        (Partition::new(checkpoint.get_config(), 1).unwrap(), ThreadPool::new(&PoolOptions::with_parked_threads(1)));
    let options = LoadOptions { cache_directory: None, thread_count: 1, progress: &|_, _| {} };
    let shard = load_shard(checkpoint, &partition, 0, (Kernels::detect(), Numerics::default()), options).unwrap();
    let (mut layer_states, mut timer) = (LayerStates::new(&shard, 4).unwrap(), StepTimer::default());
    let (mut executor, mut batch) =
        (Executor::with_single_rank(&shard, &pool, &mut layer_states, &mut timer), BatchState::default());
    for _ in 0..3 {
        let pages = &[0, 1, 2, 3][..token_ids.len().div_ceil(64)];
        let segments = [Segment {
            image_rows: &[],
            state_pages: None,
            token_ids: &token_ids,
            first_position: 0,
            pages,
            attention_split: AttentionSplit::Heads,
            output_row_count: 1,
        }];
        match shard.weights.prediction {
            Some(_) => executor.run_prediction_step(&mut batch, &segments, &states).unwrap(),
            None => executor.run_step(&mut batch, &segments).unwrap(),
        }
        let logits = batch.list_logits().next().unwrap();
        token_ids.push(
            (0..VOCABULARY_SIZE)
                .rev()
                .max_by(|&left, &right| logits[left as usize].total_cmp(&logits[right as usize]))
                .unwrap(),
        );
        states.extend(shard.normalize_hidden_state(batch.list_hidden_states().next().unwrap()));
    }
    token_ids.split_off(token_ids.len() - 3)
}

#[test]
fn proposals_equal_a_pass_over_the_context_after_uneven_steps_and_pauses() {
    let (pool, mut rng) = (ThreadPool::new(&PoolOptions::with_parked_threads(1)), ChaCha8Rng::seed_from_u64(1));
    for checkpoint in ["tiny", "tiny-mtp"].map(generate_checkpoint) {
        let options = DraftModelOptions { checkpoint: Arc::clone(&checkpoint), context_count: 2 };
        let mut model = DraftModel::load(&options, Kernels::detect(), VOCABULARY_SIZE as usize, 1).unwrap();
        let (state_size, prompt) = (model.get_state_size(), vec![5; 40]);
        let initial_context = (if state_size == 0 { prompt.clone() } else { Vec::new() }, Vec::new());
        let mut contexts = [initial_context.clone(), initial_context];
        for step_index in 0..12 {
            let is_paused = (4..9).contains(&step_index);
            let context = (step_index == 0).then(|| prompt.clone());
            let requests = [0, 1].map(|id| DraftRequest { context: context.clone(), ..create_request(0, id) });
            let jobs = requests.each_ref().map(|request| {
                let token_ids: Vec<_> =
                    (0..rng.random_range(1..9)).map(|_| rng.random_range(0..VOCABULARY_SIZE)).collect();
                let hidden_states = (0..token_ids.len() * state_size).map(|_| rng.random_range(-1.0..1.0)).collect();
                DraftJob { request, token_ids, hidden_states, is_lookup_continued: is_paused }
            });
            let (proposals, _) = model.propose_drafts(&pool, &jobs, &|| {});
            for ((job, proposal), (token_ids, states)) in jobs.iter().zip(proposals).zip(&mut contexts) {
                token_ids.extend(&job.token_ids);
                states.extend(&job.hidden_states);
                let drafts: Vec<_> = proposal.unwrap().drafts.iter().map(|&(token_id, _)| token_id).collect();
                let expected = compute_expected_drafts(&checkpoint, token_ids.clone(), states.clone());
                assert_eq!(drafts, if is_paused { Vec::new() } else { expected }, "step {step_index}");
            }
        }
    }
}

#[test]
fn a_full_context_starts_again_and_a_released_one_is_reused() {
    let (pool, checkpoint) = (ThreadPool::new(&PoolOptions::with_parked_threads(1)), generate_checkpoint("tiny"));
    let options = DraftModelOptions { checkpoint: Arc::clone(&checkpoint), context_count: 1 };
    let mut model = DraftModel::load(&options, Kernels::detect(), VOCABULARY_SIZE as usize, 1).unwrap();
    let propose = |model: &mut DraftModel, id, context, token_ids| {
        let request = &DraftRequest { context, ..create_request(0, id) };
        let job = DraftJob { request, token_ids, hidden_states: Vec::new(), is_lookup_continued: false };
        let drafts = model.propose_drafts(&pool, &[job], &|| {}).0.remove(0)?.drafts;
        Some(drafts.into_iter().map(|(token_id, _)| token_id).collect::<Vec<_>>())
    };
    // The last step is the first after which the drafts would not fit.
    let (token_ids, mut drafts): (Vec<u32>, _) = ((0..2048).collect(), None);
    for (index, chunk) in token_ids.chunks(16).enumerate() {
        drafts = propose(&mut model, 1, (index == 0).then(Vec::new), chunk.to_vec());
    }
    assert_eq!(
        drafts,
        Some(compute_expected_drafts(&checkpoint, token_ids[2048 - WINDOW_TOKEN_COUNT..].to_vec(), Vec::new()))
    );
    assert_eq!(propose(&mut model, 2, Some(vec![3]), vec![4]), None);
    model.release_context(1);
    assert_eq!(propose(&mut model, 1, None, vec![4]), None);
    // The second token is padding that only the model's vocabulary has.
    let expected = compute_expected_drafts(&checkpoint, vec![3, 0], Vec::new());
    assert_eq!(propose(&mut model, 2, Some(vec![3]), vec![VOCABULARY_SIZE]), Some(expected));
}

#[test]
fn a_context_drafts_from_its_last_tokens_until_a_step_has_time_for_its_prefill() {
    let (pool, checkpoint) = (ThreadPool::new(&PoolOptions::with_parked_threads(1)), generate_checkpoint("tiny"));
    let options = DraftModelOptions { checkpoint: Arc::clone(&checkpoint), context_count: 1 };
    let mut model = DraftModel::load(&options, Kernels::detect(), VOCABULARY_SIZE as usize, 1).unwrap();
    // Each step is (its tokens, the time for prefill, the first token that the model sees).
    let steps = [(60..61, 0, 44), (61..62, 0, 44), (62..63, u64::MAX / 2, 0), (63..64, 0, 0), (64..90, 0, 73)];
    for (token_ids, max_prefill_ns, first_token_id) in steps.into_iter().chain([(90..91, u64::MAX / 2, 27)]) {
        let token_id = token_ids.end - 1;
        let context = (token_id == 60).then(|| (0..60).collect());
        let request = &DraftRequest { context, max_prefill_ns, ..create_request(0, 0) };
        let job =
            DraftJob { request, token_ids: token_ids.collect(), hidden_states: Vec::new(), is_lookup_continued: false };
        let drafts = model.propose_drafts(&pool, &[job], &|| {}).0.remove(0).unwrap().drafts;
        let expected = compute_expected_drafts(&checkpoint, (first_token_id..=token_id).collect(), Vec::new());
        assert_eq!(drafts.iter().map(|&(token_id, _)| token_id).collect::<Vec<_>>(), expected, "token {token_id}");
    }
}

#[test]
fn a_job_has_the_accepted_tokens_and_the_states_that_they_were_sampled_from() {
    let create_segment = |token_ids: &[u32], node: Option<NodeId>| PlannedSegment {
        token_ids: token_ids.to_vec(),
        sampling: vec![RowSampling::new(0, SamplingParameters::default()); token_ids.len()],
        draft_request: node.map(|node| DraftRequest { lookup_token_id: Some(9), ..create_request(node, 0) }),
        ..PlannedSegment::default()
    };
    let segments = [
        create_segment(&[1], None),
        create_segment(&[1, 2, 3, 4], Some(3)),
        create_segment(&[1, 2], Some(2)),
        create_segment(&[1, 2], Some(3)),
    ];
    let token_ids = [Some(8), Some(2), Some(7), Some(4), Some(9), None, None, Some(2), Some(9)];
    let jobs = list_draft_jobs(&segments, 3, &token_ids, |row| [row as f32]);
    let jobs: Vec<_> =
        jobs.into_iter().map(|job| (job.token_ids, job.hidden_states, job.is_lookup_continued)).collect();
    assert_eq!(jobs, [(vec![2, 7], vec![1.0, 2.0], false), (vec![2, 9], vec![7.0, 8.0], true)]);
}

#[test]
fn an_mtp_layer_attends_to_the_states_of_the_last_prompt_rows() {
    let (pool, checkpoint) = (ThreadPool::new(&PoolOptions::with_parked_threads(1)), generate_checkpoint("tiny-mtp"));
    let options = DraftModelOptions { checkpoint: Arc::clone(&checkpoint), context_count: 1 };
    let mut model = DraftModel::load(&options, Kernels::detect(), VOCABULARY_SIZE as usize, 1).unwrap();
    let request = DraftRequest { context: Some(vec![10, 11, 12]), prompt_row_count: 2, ..create_request(0, 0) };
    let segments = [PlannedSegment {
        token_ids: vec![10, 11, 12, 13, 14],
        sampling: vec![RowSampling::new(0, SamplingParameters::default()); 3],
        draft_request: Some(request),
        ..PlannedSegment::default()
    }];
    let (mut rng, state_size) = (ChaCha8Rng::seed_from_u64(1), model.get_state_size());
    let states: Vec<f32> = (0..3 * state_size).map(|_| rng.random_range(-1.0..1.0)).collect();
    let get_state = |row: usize| states[row * state_size..][..state_size].to_vec();
    let jobs = list_draft_jobs(&segments, 0, &[Some(1), Some(2), Some(15)], get_state);
    let proposal = model.propose_drafts(&pool, &jobs, &|| {}).0.remove(0).unwrap();
    let drafts: Vec<_> = proposal.drafts.iter().map(|&(token_id, _)| token_id).collect();
    assert_eq!((proposal.appended_count, drafts), (1, compute_expected_drafts(&checkpoint, vec![13, 14, 15], states)));
}
