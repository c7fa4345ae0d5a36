//! Runs steps on a real group, and records the frames and the results of one rank.

use std::sync::Arc;

use caldera_checkpoint::Checkpoint;
use caldera_collective::{
    Communicator, LinkEmulation, LinkError, LinkModel, LinkRecorder, LinkRecording, Topology, connect_recorded_group,
};
use caldera_kernels::{Kernels, PAGE_TOKEN_COUNT, StateCache};
use caldera_model::{
    BatchLayout, BatchState, Executor, LayerStates, LoadOptions, ModelShard, Numerics, Partition, RankWeights,
    StandbyWeights, StepTimer, get_kv_shape, get_state_shape,
};
use caldera_system::{CpuTopology, NodeSet, PoolOptions, ThreadPool};

use super::BenchmarkError;
use super::shape::COMPUTED_PAGE_COUNT;
use crate::error::{EpochError, LoadError};
use crate::kv_store::page_table::PageMemory;
use crate::protocol::{PageId, PageKind, StepPlan};
use crate::shard::load_shard;

#[derive(Clone, Debug)]
pub struct LayerBenchmarkOptions {
    /// The measured rank. It is below the rank count of `topology`.
    pub rank: usize,
    pub topology: Topology,
    pub emulation: LinkEmulation,
    /// It selects the layouts and the schedules.
    pub link_model: LinkModel,
    /// These two override the selected layout.
    pub has_two_micro_batches: Option<bool>,
    pub has_scattered_rows: Option<bool>,
    /// The threads of the measured rank.
    pub pool: PoolOptions,
    /// See `inject_thread_stalls`.
    pub thread_stall_share: f64,
    pub kernels: Kernels,
    pub numerics: Numerics,
    pub has_standby_copies: bool,
    /// The limit for the weights and the KV of all ranks.
    pub available_byte_count: usize,
    pub max_prefill_row_count: usize,
    /// The steps of a decode shape that are recorded, each with other tokens. At least 1.
    pub decode_recording_count: usize,
}

/// What a replay must reproduce.
#[derive(Clone, Copy)]
pub struct StepOutput {
    pub checksum: u64,
    /// Of the rank's share of the logits.
    pub logits_hash: blake3::Hash,
}

impl StepOutput {
    pub fn from_batch(batch: &BatchState) -> Self {
        let mut hasher = blake3::Hasher::new();
        batch.list_logits().for_each(|logits| _ = hasher.update(bytemuck::cast_slice(logits)));
        Self { checksum: batch.get_checksum(), logits_hash: hasher.finalize() }
    }
}

/// The weights and the KV of one rank.
pub struct RankMemory {
    pub shard: ModelShard,
    states: LayerStates,
}

impl RankMemory {
    fn new(shard: ModelShard, [page_count, state_page_count]: [usize; 2]) -> Result<Self, LoadError> {
        let byte_count = page_count * shard.get_kv_shape().get_page_byte_count();
        let states = LayerStates::with_state_pages(&shard, page_count, state_page_count);
        Ok(Self { states: states.map_err(|cause| LoadError::KvAllocation { byte_count, cause })?, shard })
    }

    /// Returns a copy of the weights with an empty KV cache. The few standby weights that a step reads are shared.
    pub fn copy_weights(&self, checkpoint: &Checkpoint, thread_count: usize) -> Result<Self, LoadError> {
        let ModelShard { share, weights, kernels, numerics, .. } = &self.shard;
        let mut copied_weights = weights.copy_arena(checkpoint, share, thread_count)?;
        copied_weights.standby = Arc::clone(&weights.standby);
        let shard = ModelShard::new(checkpoint, share.clone(), copied_weights, *kernels, *numerics)?;
        Self::new(shard, [self.states.get_page_count(), self.count_state_pages()])
    }

    fn count_state_pages(&self) -> usize {
        self.states.get_state_cache().map_or(0, StateCache::get_page_count)
    }

    /// Makes every page a copy of one of the first `COMPUTED_PAGE_COUNT`, and commits the state pages as zeros.
    pub fn fill_pages(&mut self) {
        self.copy_computed_pages(COMPUTED_PAGE_COUNT as PageId..self.states.get_page_count() as PageId);
        PageKind::State.list_pages(self.count_state_pages()).for_each(|page| self.states.erase_page(page, 0));
    }

    /// Repeats `fill_pages` for the pages that `plan` has written.
    pub fn restore_pages(&mut self, plan: &StepPlan) {
        for segment in &plan.segments {
            self.copy_computed_pages(segment.pages[segment.first_position / PAGE_TOKEN_COUNT..].iter().copied());
            segment.state_pages.iter().for_each(|pages| self.states.erase_page(pages.source.log, 0));
        }
    }

    fn copy_computed_pages(&mut self, pages: impl Iterator<Item = PageId>) {
        pages.for_each(|page| self.states.copy_page(page % COMPUTED_PAGE_COUNT as PageId, page));
    }
}

/// The threads, links and buffers of one rank.
pub struct StepRunner {
    pub pool: ThreadPool,
    pub communicator: Communicator,
    pub batch: BatchState,
    options: LayerBenchmarkOptions,
}

impl StepRunner {
    pub fn new(pool: &PoolOptions, mut communicator: Communicator, options: &LayerBenchmarkOptions) -> Self {
        communicator.set_link_model(options.link_model);
        Self { pool: ThreadPool::new(pool), communicator, batch: BatchState::default(), options: options.clone() }
    }

    pub fn run_step(
        &mut self,
        memory: &mut RankMemory,
        step_id: u64,
        plan: &StepPlan,
    ) -> Result<(StepTimer, BatchLayout), BenchmarkError> {
        let (RankMemory { shard, states }, segments) = (memory, plan.list_segments());
        let mut timer = StepTimer::with_layer_times(shard.config.layer_count);
        self.communicator.begin_step(step_id)?;
        // The workers may have parked since the last step.
        self.pool.run(|_| {});
        timer.start_step();
        let mut executor = Executor::with_single_rank(shard, &self.pool, states, &mut timer);
        (executor.communicator, executor.assignment) = (Some(&mut self.communicator), plan.assignment);
        let BatchLayout { split_row, has_scattered_rows, .. } = executor.choose_layout(&segments);
        let layout = BatchLayout::new(
            &shard.config,
            &Vec::from_iter(segments.iter().map(|segment| segment.token_ids.len())),
            self.options.has_two_micro_batches.unwrap_or(split_row.is_some()),
            self.options.has_scattered_rows.unwrap_or(has_scattered_rows),
        );
        executor.run_step_with_layout(&mut self.batch, &segments, layout)?;
        if shard.weights.has_mismatch() || states.has_mismatch() {
            return Err(EpochError::DamagedMemory.into());
        }
        if self.batch.list_row_failures().any(|has_failed| has_failed) {
            return Err(BenchmarkError::NonFiniteValue);
        }
        Ok((timer, layout))
    }
}

/// Runs `run` on a thread for each of `items`.
pub fn map_in_parallel<T: Send, U: Send>(items: impl IntoIterator<Item = T>, run: impl Fn(T) -> U + Sync) -> Vec<U> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| run(item))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

pub struct RecordedStep {
    pub links: Vec<LinkRecording>,
    pub output: StepOutput,
    /// Of the whole rows of logits, so it is equal for every rank count.
    pub group_logits_hash: blake3::Hash,
}

/// Between ranks of equal speed, parts of experts move only if their widths differ.
fn reads_standby_copies(checkpoint: &Checkpoint, partition: &Partition) -> bool {
    let ffn_size = checkpoint.get_config().experts.as_ref().map_or(0, |experts| experts.ffn_size);
    let count_channels = |rank| partition.get_share(rank).get_ffn_channels(ffn_size).len();
    partition.get_share(0).has_standby_copies
        && (1..partition.get_rank_count()).any(|rank| count_channels(rank) != count_channels(0))
}

/// Returns the size of each `RankMemory` of `RecordingGroup::load_ranks`.
pub fn predict_byte_counts(
    checkpoint: &Checkpoint,
    partition: &Partition,
    options: &LayerBenchmarkOptions,
    [page_count, state_page_count]: [usize; 2],
) -> Vec<usize> {
    let standby_count = usize::from(reads_standby_copies(checkpoint, partition));
    let predict_byte_count = |rank| {
        let share = partition.get_share(rank);
        let kv_shape = get_kv_shape(checkpoint.get_config(), options.numerics.kv_type, share.kv_heads.len());
        RankWeights::predict_byte_count(checkpoint, share)
            + standby_count * StandbyWeights::predict_byte_count(checkpoint, share)
            + page_count * kv_shape.get_page_byte_count()
            + get_state_shape(checkpoint.get_config(), share.stored_heads.len())
                .map_or(0, |shape| state_page_count * shape.get_page_byte_count())
    };
    (0..partition.get_rank_count()).map(predict_byte_count).collect()
}

/// All ranks, as threads of this process.
pub struct RecordingGroup {
    pub memories: Vec<RankMemory>,
    runners: Vec<StepRunner>,
    recorder: LinkRecorder,
    recorded_rank: usize,
    step_id: u64,
}

impl RecordingGroup {
    pub fn load_ranks(
        checkpoint: &Checkpoint,
        partition: &Partition,
        options: &LayerBenchmarkOptions,
        page_counts: [usize; 2],
    ) -> Result<Self, BenchmarkError> {
        let rank_count = partition.get_rank_count();
        let thread_count = CpuTopology::detect().get_core_count().div_ceil(rank_count);
        let reads_standby = reads_standby_copies(checkpoint, partition);
        let load_rank = |rank| {
            let load_options = LoadOptions { cache_directory: None, thread_count, progress: &|_, _| {} };
            let shard = load_shard(checkpoint, partition, rank, (options.kernels, options.numerics), load_options)?;
            if reads_standby {
                let standby = StandbyWeights::load(checkpoint, &shard.share, thread_count, &|_| {})?;
                shard.weights.standby.get_or_init(|| standby);
            }
            RankMemory::new(shard, page_counts)
        };
        let memories = map_in_parallel(0..rank_count, load_rank).into_iter().collect::<Result<_, _>>()?;
        let (recorder, communicators) =
            connect_recorded_group(&options.topology, options.rank).map_err(LinkError::from)?;
        let pool = PoolOptions::with_parked_threads(thread_count.min(caldera_system::MAX_THREAD_COUNT));
        let runners = communicators.into_iter().map(|links| StepRunner::new(&pool, links, options));
        Ok(Self { memories, runners: runners.collect(), recorder, recorded_rank: options.rank, step_id: 0 })
    }

    pub fn record_step(&mut self, plan: &StepPlan) -> Result<RecordedStep, BenchmarkError> {
        self.step_id += 1;
        let results = map_in_parallel(self.runners.iter_mut().zip(&mut self.memories), |(runner, memory)| {
            runner.run_step(memory, self.step_id, plan).map(drop)
        });
        results.into_iter().collect::<Result<(), _>>()?;
        let output = StepOutput::from_batch(&self.runners[self.recorded_rank].batch);
        let has_diverged = |&rank: &usize| self.runners[rank].batch.get_checksum() != output.checksum;
        let ranks: NodeSet = (0..self.runners.len()).filter(has_diverged).collect();
        if !ranks.is_empty() {
            return Err(EpochError::Diverged { ranks }.into());
        }
        let shares: Vec<Vec<_>> = self.runners.iter().map(|runner| runner.batch.list_logits().collect()).collect();
        let mut hasher = blake3::Hasher::new();
        for row in 0..shares[0].len() {
            shares.iter().for_each(|rows| _ = hasher.update(bytemuck::cast_slice(rows[row])));
        }
        Ok(RecordedStep { links: self.recorder.take_recordings()?, output, group_logits_hash: hasher.finalize() })
    }
}
