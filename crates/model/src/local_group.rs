//! All ranks of a model as threads of one process, which sum through shared memory. It serves accuracy checks.

use std::convert::Infallible;
use std::sync::{Barrier, Mutex};

use caldera_checkpoint::Checkpoint;
use caldera_kernels::{Kernels, KvCache, PAGE_TOKEN_COUNT};
use caldera_system::{PoolOptions, RowTasks, ThreadPool, WaitPolicy};

use crate::{
    AttentionSplit, ForwardPass, IdleTask, LoadOptions, ModelError, ModelShard, Numerics, Partition, RankWeights,
    Reducer, ReductionPart, Segment, StepContext, StepTimer,
};

const CHUNK_ROW_COUNT: usize = 256;

pub struct LocalGroup {
    shards: Vec<ModelShard>,
    threads_per_rank: usize,
}

struct SharedSums {
    totals: Mutex<Vec<i64>>,
    barrier: Barrier,
}

impl Reducer for &SharedSums {
    type Error = Infallible;

    /// A local group has one lane, so every reduction is whole.
    fn reduce_sums(
        &mut self,
        pool: &ThreadPool,
        _: ReductionPart,
        sums: &mut [i64],
        row_tasks: Option<RowTasks>,
        _: IdleTask,
    ) -> Result<(), Infallible> {
        row_tasks.inspect(|&tasks| RowTasks { consume: None, ..tasks }.run_tasks(pool, sums));
        let lock_totals = || self.totals.lock().expect("another rank panicked");
        if self.barrier.wait().is_leader() {
            *lock_totals() = vec![0; sums.len()];
        }
        self.barrier.wait();
        lock_totals().iter_mut().zip(&*sums).for_each(|(total, &sum)| *total = total.wrapping_add(sum));
        self.barrier.wait();
        sums.copy_from_slice(&lock_totals());
        row_tasks.inspect(|&tasks| RowTasks { produce: None, ..tasks }.run_tasks(pool, sums));
        Ok(())
    }
}

/// Splits a sequence into steps, each of which has its output rows at its end.
fn split_segments<'a>(token_ids: &'a [u32], pages: &'a [u32], is_output: impl Fn(usize) -> bool) -> Vec<Segment<'a>> {
    let (mut segments, mut first_position) = (Vec::new(), 0);
    while first_position < token_ids.len() {
        let limit = token_ids.len().min(first_position + CHUNK_ROW_COUNT);
        let first_output = (first_position..limit).find(|&position| is_output(position)).unwrap_or(limit);
        let end = (first_output..limit).find(|&position| !is_output(position)).unwrap_or(limit);
        segments.push(Segment {
            token_ids: &token_ids[first_position..end],
            first_position,
            pages: &pages[..end.div_ceil(PAGE_TOKEN_COUNT)],
            attention_split: AttentionSplit::Heads,
            output_row_count: end - first_output,
        });
        first_position = end;
    }
    segments
}

impl LocalGroup {
    pub fn load(
        checkpoint: &Checkpoint,
        rank_count: usize,
        threads_per_rank: usize,
        kernels: Kernels,
        numerics: Numerics,
    ) -> Result<Self, ModelError> {
        let partition = Partition::new(checkpoint.get_config(), rank_count)?;
        let load_shard = |rank| {
            let share = partition.get_share(rank).clone();
            let options = LoadOptions {
                cache_directory: None,
                thread_count: threads_per_rank * rank_count,
                progress: &|_, _| {},
            };
            let weights = RankWeights::load(checkpoint, &share, options)?;
            Ok(ModelShard { config: checkpoint.get_config().clone(), share, weights, kernels, numerics })
        };
        Ok(Self { shards: (0..rank_count).map(load_shard).collect::<Result<_, ModelError>>()?, threads_per_rank })
    }

    /// Returns one row of logits for each position that `is_output` selects. A row with a non-finite intermediate
    /// value is NaN.
    ///
    /// Panics if a token ID is outside the vocabulary.
    pub fn compute_logits(&self, token_ids: &[u32], is_output: impl Fn(usize) -> bool) -> Result<Vec<f32>, ModelError> {
        let pages: Vec<u32> = (0..token_ids.len().div_ceil(PAGE_TOKEN_COUNT) as u32).collect();
        let vocabulary_size = self.shards[0].config.vocabulary_size;
        assert!(
            token_ids.iter().all(|&token_id| (token_id as usize) < vocabulary_size),
            "a token ID is outside the vocabulary"
        );
        let segments = split_segments(token_ids, &pages, is_output);
        let mut logits = vec![0.0; segments.iter().map(|segment| segment.output_row_count * vocabulary_size).sum()];
        let mut remaining_rows: Vec<_> = logits.chunks_mut(vocabulary_size).collect();
        let mut ranks = Vec::new();
        for shard in &self.shards {
            let (shape, share_size) = (shard.get_kv_shape(), shard.share.vocabulary.len());
            let kv_cache = KvCache::new(shape, pages.len()).map_err(|cause| ModelError::Allocation {
                byte_count: shape.get_page_byte_count() * pages.len(),
                cause,
            })?;
            let output_rows: Vec<_> =
                remaining_rows.iter_mut().flat_map(|row| row.split_off_mut(..share_size)).collect();
            ranks.push((shard, kv_cache, output_rows));
        }
        let sums = SharedSums { totals: Mutex::default(), barrier: Barrier::new(ranks.len()) };
        std::thread::scope(|scope| {
            for (shard, kv_cache, output_rows) in ranks {
                scope.spawn(|| self.run_rank(shard, kv_cache, &sums, &segments, output_rows));
            }
        });
        // Each rank has marked only its own vocabulary range.
        for row in logits.chunks_mut(vocabulary_size).filter(|row| row.iter().any(|logit| logit.is_nan())) {
            row.fill(f32::NAN);
        }
        Ok(logits)
    }

    fn run_rank(
        &self,
        shard: &ModelShard,
        mut kv_cache: KvCache,
        mut reducer: &SharedSums,
        segments: &[Segment],
        output_rows: Vec<&mut [f32]>,
    ) {
        let thread_count = self.threads_per_rank;
        let pool = ThreadPool::new(&PoolOptions { thread_count, wait_policy: WaitPolicy::Park, cores: Vec::new() });
        let mut context = StepContext { shard, pool: &pool, kv_cache: &mut kv_cache, timer: &mut StepTimer::default() };
        let (mut forward_pass, mut output_rows) =
            (ForwardPass::new(shard, CHUNK_ROW_COUNT, thread_count), output_rows.into_iter());
        for &segment in segments {
            let Ok(()) = forward_pass.run_step(&mut context, &mut reducer, &[segment], None);
            let failures = forward_pass.list_row_failures().skip(segment.token_ids.len() - segment.output_row_count);
            for ((logits, has_failed), row) in forward_pass.list_logits().zip(failures).zip(&mut output_rows) {
                if has_failed { row.fill(f32::NAN) } else { row.copy_from_slice(logits) }
            }
        }
    }
}
