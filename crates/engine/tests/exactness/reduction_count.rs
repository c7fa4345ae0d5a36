//! Link latency costs a step the same for any session count, because all sessions share each all-reduce.

use std::cell::Cell;

use caldera_engine::Numerics;
use caldera_kernels::Kernels;
use caldera_model::{
    AttentionSplit, BatchState, Executor, LayerStates, LoadOptions, ModelShard, Partition, RankWeights, Segment,
    StepTimer,
};
use caldera_system::{PoolOptions, ThreadPool, WaitPolicy};

use crate::model::{MODEL_NAMES, TestModel};

#[test]
fn a_layer_takes_two_all_reduces_for_one_session_and_for_sixteen() {
    let pool = ThreadPool::new(&PoolOptions { thread_count: 2, wait_policy: WaitPolicy::Park, cores: Vec::new() });
    for model in MODEL_NAMES.map(TestModel::generate) {
        let config = model.checkpoint.get_config().clone();
        // The rows of n-gram tables fail their checksums without the columns of the other ranks.
        let rank_count = if config.get_ngrams().is_some() { 1 } else { 8 };
        let share = Partition::new(&config, rank_count).unwrap().get_share(0).clone();
        let options = LoadOptions { cache_directory: None, thread_count: 1, progress: &|_, _| {} };
        let weights = RankWeights::load(&model.checkpoint, &share, options).unwrap();
        let shard = ModelShard::new(&model.checkpoint, share, weights, Kernels::detect(), Numerics::default()).unwrap();
        for session_count in [1, 16] {
            let pages: Vec<_> = (0..session_count as u32).collect();
            let create_segment = |pages| Segment {
                image_rows: &[],
                state_pages: None,
                token_ids: &[5],
                first_position: 0,
                pages,
                attention_split: AttentionSplit::Heads,
                output_row_count: 1,
            };
            let segments: Vec<_> = pages.chunks(1).map(create_segment).collect();
            let states = &mut LayerStates::new(&shard, session_count).unwrap();
            let (timer, collective_count) = (&mut StepTimer::default(), Cell::new(0));
            let on_progress = &|| collective_count.update(|count| count + 1);
            let mut executor = Executor { on_progress, ..Executor::with_single_rank(&shard, &pool, states, timer) };
            executor.run_step(&mut BatchState::default(), &segments).unwrap();
            // One more distributes the rows of all n-gram tables.
            let expected_count = 2 * config.layer_count + usize::from(config.get_ngrams().is_some());
            assert_eq!(collective_count.get(), expected_count, "{session_count} sessions");
        }
    }
}
