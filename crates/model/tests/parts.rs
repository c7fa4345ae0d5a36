//! A pass through one part of the model, or of the prompt, at a time gives the logits of the whole model, bit for bit.

use std::ops::Range;

use caldera_checkpoint::{Architecture, Checkpoint, GeneratedShape, ModelPart, OpenOptions, generate_model};
use caldera_kernels::Kernels;
use caldera_model::{
    AttentionSplit, BatchLayout, BatchState, Executor, LayerStates, LoadOptions, ModelShard, Numerics, Partition,
    Precision, RankWeights, Segment, SegmentState, StepTimer,
};
use caldera_system::{PoolOptions, ThreadPool, WaitPolicy};

const PAGES: [u32; 3] = [0, 1, 2];

fn compute_logit_bits(
    checkpoint: &Checkpoint,
    numerics: Numerics,
    run_batch: impl FnOnce(&mut Executor, &mut BatchState),
) -> Vec<u32> {
    let share = Partition::new(checkpoint.get_config(), 1).unwrap().get_share(0).clone();
    let options = LoadOptions { cache_directory: None, thread_count: 1, progress: &|_, _| {} };
    let weights = RankWeights::load(checkpoint, &share, options).unwrap();
    let shard = ModelShard::new(checkpoint, share, weights, Kernels::detect(), numerics).unwrap();
    let pool = ThreadPool::new(&PoolOptions { thread_count: 1, wait_policy: WaitPolicy::Spin, cores: Vec::new() });
    let (mut states, mut batch) = (LayerStates::new(&shard, PAGES.len()).unwrap(), BatchState::default());
    run_batch(&mut Executor::with_single_rank(&shard, &pool, &mut states, &mut StepTimer::default()), &mut batch);
    batch.list_logits().flatten().map(|logit| logit.to_bits()).collect()
}

#[test]
fn parts_give_the_logits_of_the_whole_model() {
    let token_ids = Vec::from_iter((0..150).map(|index| index * 13));
    let (pages, attention_split) = (&PAGES, AttentionSplit::Heads);
    let segment = Segment {
        image_rows: &[],
        state_pages: None,
        token_ids: &token_ids,
        first_position: 0,
        pages,
        attention_split,
        output_row_count: 150,
    };
    for architecture in Architecture::ALL {
        let shape =
            GeneratedShape { architecture, layer_count: 5, ..GeneratedShape::from_name("tiny-sparse").unwrap() };
        let file = tempfile::NamedTempFile::new().unwrap();
        generate_model(&file, &shape, 1).unwrap();
        let checkpoint = Checkpoint::open(&file, OpenOptions::default()).unwrap();
        for precision in [Precision::Standard, Precision::High] {
            let numerics = Numerics::resolve(&checkpoint, Some(precision), None).unwrap();
            let expected_bits = compute_logit_bits(&checkpoint, numerics, |executor, batch| {
                executor.run_step(batch, &[segment]).unwrap()
            });
            let (mut state, mut bits) = (SegmentState::default(), Vec::new());
            for part in ModelPart::list_parts(shape.layer_count) {
                bits = compute_logit_bits(&checkpoint.select_part(part), numerics, |executor, batch| {
                    executor.run_part(batch, part, segment, &mut state).unwrap();
                });
            }
            assert_eq!(bits.len(), token_ids.len() * shape.vocabulary_size);
            assert!(bits == expected_bits, "{architecture:?} with {precision} precision");
        }
    }
}

#[test]
fn recurrent_state_gives_equal_logits_wherever_a_prompt_is_split() {
    let checkpoint = Checkpoint::open("generated:tiny-delta", OpenOptions::default()).unwrap();
    let token_ids = Vec::from_iter((0..140).map(|index| index * 13));
    let create_segment = |positions: Range<usize>| Segment {
        image_rows: &[],
        state_pages: None,
        token_ids: &token_ids[positions.clone()],
        first_position: positions.start,
        pages: &PAGES,
        attention_split: AttentionSplit::Heads,
        output_row_count: usize::from(positions.end == token_ids.len()),
    };
    compute_logit_bits(&checkpoint, Numerics::default(), |executor, batch| {
        let whole_prompt = [create_segment(0..token_ids.len())];
        executor.run_step(batch, &whole_prompt).unwrap();
        let expected = batch.list_logits().flatten().copied().collect::<Vec<_>>();
        for position in 1..token_ids.len() {
            for positions in [0..position, position..token_ids.len()] {
                executor.run_step(batch, &[create_segment(positions)]).unwrap();
            }
            assert!(batch.list_logits().flatten().eq(&expected), "two steps, split at {position}");
            let layout = BatchLayout { split_row: Some(position), ..BatchLayout::default() };
            executor.run_step_with_layout(batch, &whole_prompt, layout).unwrap();
            assert!(batch.list_logits().flatten().eq(&expected), "two micro-batches, split at {position}");
        }
    });
}
