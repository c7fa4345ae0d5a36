//! Times the layers of one rank that has the whole machine, against recorded peers. See journal/layer-benchmark.md.

use std::ops::Range;
use std::time::Duration;

use caldera_checkpoint::{Checkpoint, ModelConfig};
use caldera_collective::{Communicator, CommunicatorOptions, LinkError, ReplayScript, ReplayedPeers};
use caldera_model::{BatchLayout, LayerTimes, ModelShard, Partition, StepTimer};
use caldera_system::{CpuTopology, NodeSet, inject_thread_stalls};

use super::BenchmarkError;
use super::recording::{
    LayerBenchmarkOptions, RankMemory, RecordedStep, RecordingGroup, StepOutput, StepRunner, map_in_parallel,
    predict_byte_counts,
};
use super::shape::{COMPUTED_PAGE_COUNT, SESSION_STATE_PAGE_COUNT, SegmentShape, StepShape, plan_step};
use crate::error::LoadError;
use crate::protocol::{MAX_CHUNK_ROW_COUNT, MAX_STEP_ROW_COUNT, StepPlan};
use crate::rank::epoch::compute_min_kv_token_count;
use crate::scheduler::{Assigner, GroupPlacement};

/// Steps use this many copies of the weights and KV in turn. Like a deep model, they then find neither in a CPU cache.
const MEMORY_COPY_COUNT: usize = 4;
/// A frame is released by the rank's own progress, so only an incomplete recording delays one this long.
const FRAME_TIMEOUT: Duration = Duration::from_secs(60);

/// One decode step, or one whole prefill.
#[derive(Clone, Copy, Debug, Default)]
pub struct LayerSample {
    /// Of one layer.
    pub times: LayerTimes,
    /// Of the first step.
    pub layout: BatchLayout,
    /// Of the last step's logits on all ranks of the recording.
    pub logits_hash: [u8; 32],
}

struct ScriptedStep {
    plan: StepPlan,
    script: ReplayScript,
    expected_output: StepOutput,
    group_logits_hash: blake3::Hash,
}

struct RecordedShape {
    shape: StepShape,
    /// The steps of each sample.
    samples: Vec<Vec<ScriptedStep>>,
}

struct Replayer {
    runner: StepRunner,
    peers: ReplayedPeers,
    step_id: u64,
}

impl Replayer {
    fn connect_rank(options: &LayerBenchmarkOptions) -> Result<Self, BenchmarkError> {
        let LayerBenchmarkOptions { rank, topology, emulation, pool, .. } = options.clone();
        let link_options = CommunicatorOptions { rank, topology, epoch: 1, emulation, wait_policy: pool.wait_policy };
        let (peers, links) = ReplayedPeers::connect_links(&link_options, FRAME_TIMEOUT).map_err(LinkError::from)?;
        let runner = StepRunner::new(&pool, Communicator::new(link_options, links)?, options);
        Ok(Self { runner, peers, step_id: 0 })
    }

    fn replay_step(
        &mut self,
        memory: &mut RankMemory,
        step: &ScriptedStep,
    ) -> Result<(StepTimer, BatchLayout), BenchmarkError> {
        self.step_id += 1;
        self.peers.begin_step(self.step_id, &step.script);
        let result = self.runner.run_step(memory, self.step_id, &step.plan)?;
        let StepOutput { checksum, logits_hash } = StepOutput::from_batch(&self.runner.batch);
        if checksum != step.expected_output.checksum {
            return Err(BenchmarkError::ReplayMismatch("checksum"));
        }
        if logits_hash != step.expected_output.logits_hash {
            return Err(BenchmarkError::ReplayMismatch("logits"));
        }
        Ok(result)
    }
}

/// No prefetch precedes the first layer, and the last one drops rows and gathers the residual. So both are left out.
fn select_measured_layers(layer_count: usize) -> Range<usize> {
    if layer_count > 2 { 1..layer_count - 1 } else { 0..1 }
}

/// Returns the assigner of ranks of equal speed. It never sees their loads, so a plan depends on no timing.
fn create_assigner(shard: &ModelShard, partition: &Partition) -> Assigner {
    let members = NodeSet::from_count(partition.get_rank_count());
    Assigner::new(&GroupPlacement {
        choices: Default::default(),
        members,
        removable_nodes: NodeSet::EMPTY,
        work_shares: vec![1; members.len()],
        replica_sets: partition.list_replica_sets(),
        standby_nodes: if shard.share.has_standby_copies { members } else { NodeSet::EMPTY },
        min_kv_token_count: compute_min_kv_token_count(shard, partition),
    })
}

/// Returns the steps of `shape`, which leave the computed pages unchanged.
fn list_steps(shape: &StepShape, config: &ModelConfig, max_prefill_row_count: usize) -> Vec<Vec<SegmentShape>> {
    let row_limit = if config.experts.is_some() { MAX_CHUNK_ROW_COUNT } else { MAX_STEP_ROW_COUNT };
    let mut steps = shape.list_steps(max_prefill_row_count.clamp(1, row_limit));
    for segment in steps.iter_mut().flatten() {
        segment.first_page += COMPUTED_PAGE_COUNT;
        // The only layer is also the last, which completes only the output rows.
        if config.layer_count == 1 {
            segment.sampled_row_count = segment.row_count;
        }
    }
    steps
}

pub struct LayerBenchmark {
    replayer: Replayer,
    memory_copies: Vec<RankMemory>,
    shapes: Vec<RecordedShape>,
}

impl LayerBenchmark {
    /// Loads all ranks, records `shapes`, and keeps only the measured rank. The calling thread is pinned as its thread 0.
    pub fn record_shapes(
        checkpoint: &Checkpoint,
        options: &LayerBenchmarkOptions,
        shapes: &[StepShape],
    ) -> Result<Self, BenchmarkError> {
        Self::with_recorder(checkpoint, options, shapes, RecordingGroup::record_step)
    }

    pub(super) fn with_recorder(
        checkpoint: &Checkpoint,
        options: &LayerBenchmarkOptions,
        shapes: &[StepShape],
        record_step: impl Fn(&mut RecordingGroup, &StepPlan) -> Result<RecordedStep, BenchmarkError>,
    ) -> Result<Self, BenchmarkError> {
        let (config, members) = (checkpoint.get_config(), options.topology.get_members());
        let standby_nodes = if options.has_standby_copies { members } else { NodeSet::EMPTY };
        let partition =
            Partition::with_work_shares(config, &vec![1; members.len()], standby_nodes).map_err(LoadError::from)?;
        let mut page_count = COMPUTED_PAGE_COUNT;
        for shape in shapes {
            page_count = page_count.max(COMPUTED_PAGE_COUNT + shape.count_pages(config.context_length, usize::MAX)?);
        }
        let session_count = shapes.iter().map(StepShape::count_sessions).fold(COMPUTED_PAGE_COUNT, usize::max);
        let page_counts = [page_count, SESSION_STATE_PAGE_COUNT * session_count];
        let byte_counts = predict_byte_counts(checkpoint, &partition, options, page_counts);
        let peak_byte_count = byte_counts.iter().sum::<usize>().max(MEMORY_COPY_COUNT * byte_counts[options.rank]);
        if peak_byte_count > options.available_byte_count {
            let (actual, limit) = (peak_byte_count.div_ceil(1 << 20), options.available_byte_count >> 20);
            return Err(BenchmarkError::LimitExceeded { resource: "MiB of memory", actual, limit });
        }
        CpuTopology::detect().interleave_memory(&options.pool.cores);
        let mut replayer = Replayer::connect_rank(options)?;
        let mut group = RecordingGroup::load_ranks(checkpoint, &partition, options, page_counts)?;

        let record_segments = |group: &mut RecordingGroup, segments: &[SegmentShape], seed| {
            let mut assigner = create_assigner(&group.memories[0].shard, &partition);
            let plan = plan_step(&mut assigner, (config.vocabulary_size, config.get_delta().is_some()), segments, seed);
            record_step(group, &plan).map(|RecordedStep { links, output, group_logits_hash }| ScriptedStep {
                plan,
                script: ReplayScript::new(links),
                expected_output: output,
                group_logits_hash,
            })
        };
        let segments: [_; COMPUTED_PAGE_COUNT] =
            std::array::from_fn(|page| SegmentShape::fill_page(page, config.context_length));
        let page_step = record_segments(&mut group, &segments, u64::MAX)?;
        map_in_parallel(&mut group.memories, RankMemory::fill_pages);
        let mut recorded_shapes = Vec::new();
        for shape in shapes {
            let (steps, mut samples) = (list_steps(shape, config, options.max_prefill_row_count), Vec::new());
            let is_decode = matches!(shape, StepShape::Decode { .. });
            for seed in 0..if is_decode { options.decode_recording_count as u64 } else { 1 } {
                let steps = steps.iter().map(|segments| record_segments(&mut group, segments, seed));
                let steps = steps.collect::<Result<Vec<_>, _>>()?;
                for memory in &mut group.memories {
                    steps.iter().for_each(|step| memory.restore_pages(&step.plan));
                }
                samples.push(steps);
            }
            recorded_shapes.push(RecordedShape { shape: shape.clone(), samples });
        }

        let mut memory_copies = vec![group.memories.swap_remove(options.rank)];
        drop(group);
        for _ in 1..MEMORY_COPY_COUNT {
            memory_copies.push(memory_copies[0].copy_weights(checkpoint, CpuTopology::detect().get_core_count())?);
        }
        memory_copies.iter_mut().try_for_each(|memory| replayer.replay_step(memory, &page_step).map(drop))?;
        map_in_parallel(&mut memory_copies, RankMemory::fill_pages);
        replayer.runner.pool.pin_driver_thread();
        inject_thread_stalls(&replayer.runner.pool, options.thread_stall_share).map_err(LoadError::ThreadStalls)?;
        Ok(Self { replayer, memory_copies, shapes: recorded_shapes })
    }

    /// Replays `sample_count` decode steps or whole prefills, and verifies each. Panics unless `shape` was recorded.
    pub fn replay_shape(&mut self, shape: &StepShape, sample_count: usize) -> Result<Vec<LayerSample>, BenchmarkError> {
        let recorded = self.shapes.iter().find(|recorded| recorded.shape == *shape).expect("the shape was recorded");
        let replay_sample = |steps: &Vec<ScriptedStep>| {
            self.memory_copies.rotate_left(1);
            let (memory, mut sample) = (&mut self.memory_copies[0], LayerSample::default());
            for (index, step) in steps.iter().enumerate() {
                let (timer, layout) = self.replayer.replay_step(memory, step)?;
                timer.add_layer_times(select_measured_layers(memory.shard.config.layer_count), &mut sample.times);
                sample.logits_hash = step.group_logits_hash.into();
                if index == 0 {
                    sample.layout = layout;
                }
            }
            steps.iter().for_each(|step| memory.restore_pages(&step.plan));
            Ok(sample)
        };
        recorded.samples.iter().cycle().take(sample_count).map(replay_sample).collect()
    }
}
