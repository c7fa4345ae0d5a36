//! Link latency costs a step the same for any session count, because all sessions share each all-reduce.

use caldera_engine::Numerics;
use caldera_kernels::{Kernels, KvCache};
use caldera_model::{
    AttentionSplit, ForwardPass, IdleTask, LoadOptions, ModelShard, Partition, RankWeights, Reducer, ReductionPart,
    Segment, SingleRank, StepContext, StepTimer,
};
use caldera_system::{PoolOptions, RowTasks, ThreadPool, WaitPolicy};

use crate::model::{MODEL_NAMES, TestModel};

struct CountingReducer(usize);

impl Reducer for CountingReducer {
    type Error = std::convert::Infallible;

    fn reduce_sums(
        &mut self,
        pool: &ThreadPool,
        part: ReductionPart,
        sums: &mut [i64],
        row_tasks: Option<RowTasks>,
        idle: IdleTask,
    ) -> Result<(), Self::Error> {
        self.0 += usize::from(matches!(part, ReductionPart::Whole | ReductionPart::Start { .. }));
        SingleRank.reduce_sums(pool, part, sums, row_tasks, idle)
    }
}

#[test]
fn a_layer_takes_two_all_reduces_for_one_session_and_for_sixteen() {
    let pool = ThreadPool::new(&PoolOptions { thread_count: 2, wait_policy: WaitPolicy::Park, cores: Vec::new() });
    for model in MODEL_NAMES.map(TestModel::generate) {
        let config = model.checkpoint.get_config().clone();
        let share = Partition::new(&config, 8).unwrap().get_share(0).clone();
        let options = LoadOptions { cache_directory: None, thread_count: 1, progress: &|_, _| {} };
        let weights = RankWeights::load(&model.checkpoint, &share, options).unwrap();
        let shard = ModelShard { config, share, weights, kernels: Kernels::detect(), numerics: Numerics::default() };
        for session_count in [1, 16] {
            let pages: Vec<_> = (0..session_count as u32).collect();
            let create_segment = |pages| Segment {
                token_ids: &[5],
                first_position: 0,
                pages,
                attention_split: AttentionSplit::Heads,
                output_row_count: 1,
            };
            let segments: Vec<_> = pages.chunks(1).map(create_segment).collect();
            let kv_cache = &mut KvCache::new(shard.get_kv_shape(), session_count).unwrap();
            let mut context = StepContext { shard: &shard, pool: &pool, kv_cache, timer: &mut StepTimer::default() };
            let mut reducer = CountingReducer(0);
            ForwardPass::new(&shard, session_count, 2).run_step(&mut context, &mut reducer, &segments, None).unwrap();
            assert_eq!(reducer.0, 2 * shard.config.layer_count, "{session_count} sessions");
        }
    }
}
