//! All ranks of a model as threads of one process, joined by loopback links. It serves accuracy checks.

use caldera_checkpoint::Checkpoint;
use caldera_collective::{Communicator, LinkEmulation, Topology, connect_local_group};
use caldera_kernels::{Kernels, PAGE_TOKEN_COUNT};
use caldera_system::{PoolOptions, ThreadPool, WaitPolicy};

use crate::{
    AttentionSplit, BatchState, Executor, LayerStates, LoadOptions, ModelError, ModelShard, Numerics, Partition,
    RankWeights, Segment, StepTimer,
};

const CHUNK_ROW_COUNT: usize = 256;

pub struct InProcessGroup {
    shards: Vec<ModelShard>,
    threads_per_rank: usize,
}

/// Splits a sequence into steps, each of which has its output rows at its end.
fn split_segments<'a>(token_ids: &'a [u32], pages: &'a [u32], is_output: impl Fn(usize) -> bool) -> Vec<Segment<'a>> {
    let (mut segments, mut first_position) = (Vec::new(), 0);
    while first_position < token_ids.len() {
        let limit = token_ids.len().min(first_position + CHUNK_ROW_COUNT);
        let first_output = (first_position..limit).find(|&position| is_output(position)).unwrap_or(limit);
        let end = (first_output..limit).find(|&position| !is_output(position)).unwrap_or(limit);
        segments.push(Segment {
            image_rows: &[],
            state_pages: None,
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

fn allocate_states(shard: &ModelShard, page_count: usize) -> Result<LayerStates, ModelError> {
    let byte_count = shard.get_kv_shape().get_page_byte_count() * page_count;
    LayerStates::new(shard, page_count).map_err(|cause| ModelError::Allocation { byte_count, cause })
}

impl InProcessGroup {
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
            ModelShard::new(checkpoint, share, weights, kernels, numerics)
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
            let (states, share_size) = (allocate_states(shard, pages.len())?, shard.share.vocabulary.len());
            let output_rows: Vec<_> =
                remaining_rows.iter_mut().flat_map(|row| row.split_off_mut(..share_size)).collect();
            ranks.push((shard, states, output_rows));
        }
        let topology = Topology::mesh(ranks.len()).expect("the partition has a valid rank count");
        let mut communicators = connect_local_group(&topology, LinkEmulation::default(), WaitPolicy::Park);
        std::thread::scope(|scope| {
            for ((shard, states, output_rows), communicator) in ranks.into_iter().zip(&mut communicators) {
                scope.spawn(|| self.run_rank(shard, states, communicator, &segments, output_rows));
            }
        });
        // Each rank has marked only its own vocabulary range.
        for row in logits.chunks_mut(vocabulary_size).filter(|row| row.iter().any(|logit| logit.is_nan())) {
            row.fill(f32::NAN);
        }
        Ok(logits)
    }

    /// Returns the logits of `prediction`, this model's multi-token-prediction layer, for each token but the first. They
    /// predict the token after it. Both groups must have one rank.
    pub fn compute_prediction_logits(&self, prediction: &Self, token_ids: &[u32]) -> Result<Vec<f32>, ModelError> {
        let ([shard], [prediction_shard]) = (&self.shards[..], &prediction.shards[..]) else {
            panic!("a group has more than one rank");
        };
        let pages: Vec<u32> = (0..token_ids.len().div_ceil(PAGE_TOKEN_COUNT) as u32).collect();
        let (mut states, mut prediction_states) =
            (allocate_states(shard, pages.len())?, allocate_states(prediction_shard, pages.len())?);
        let pool = ThreadPool::new(&PoolOptions::with_parked_threads(self.threads_per_rank));
        let (mut timer, [mut batch, mut prediction_batch], mut logits) =
            (StepTimer::default(), <[BatchState; 2]>::default(), Vec::new());
        for segment in split_segments(&token_ids[..token_ids.len().saturating_sub(1)], &pages, |_| true) {
            let mut executor = Executor::with_single_rank(shard, &pool, &mut states, &mut timer);
            executor.run_step(&mut batch, &[segment]).expect("this machine has a memory error");
            let hidden_states: Vec<f32> =
                batch.list_hidden_states().flat_map(|row| shard.normalize_hidden_state(row)).collect();
            let segment =
                Segment { token_ids: &token_ids[segment.first_position + 1..][..segment.token_ids.len()], ..segment };
            let mut executor = Executor::with_single_rank(prediction_shard, &pool, &mut prediction_states, &mut timer);
            executor
                .run_prediction_step(&mut prediction_batch, &[segment], &hidden_states)
                .expect("this machine has a memory error");
            logits.extend(prediction_batch.list_logits().flatten());
        }
        Ok(logits)
    }

    fn run_rank(
        &self,
        shard: &ModelShard,
        mut states: LayerStates,
        communicator: &mut Communicator,
        segments: &[Segment],
        output_rows: Vec<&mut [f32]>,
    ) {
        let pool = ThreadPool::new(&PoolOptions::with_parked_threads(self.threads_per_rank));
        let (mut timer, mut batch, mut output_rows) =
            (StepTimer::default(), BatchState::default(), output_rows.into_iter());
        let mut executor = Executor::with_single_rank(shard, &pool, &mut states, &mut timer);
        executor.communicator = Some(communicator);
        for &segment in segments {
            executor.run_step(&mut batch, &[segment]).expect("a loopback link or a checksum failed");
            let failures = batch.list_row_failures().skip(segment.token_ids.len() - segment.output_row_count);
            for ((logits, has_failed), row) in batch.list_logits().zip(failures).zip(&mut output_rows) {
                if has_failed { row.fill(f32::NAN) } else { row.copy_from_slice(logits) }
            }
        }
    }
}
