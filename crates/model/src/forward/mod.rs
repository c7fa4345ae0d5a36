//! The forward pass of one rank. The same code serves any rank count and every supported architecture.
//!
//! A layer has two stages, attention and MLP. Each reads the normalized residual and produces this rank's integer
//! partial sums, which an all-reduce completes.

mod attention;
mod lane;
mod mlp;
mod prefetch;
mod routing;

use caldera_checkpoint::ModelConfig;
use caldera_kernels::{ActivationForms, Kernels, KvCache, KvShape};
use caldera_system::{ThreadPool, get_monotonic_ns};
use serde::{Deserialize, Serialize};

use self::lane::Lane;
use self::prefetch::Prefetcher;
use crate::{Numerics, RankShare, RankWeights};

/// Which ranks compute the attention of a segment. The choice never changes the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttentionSplit {
    /// Each rank computes the query heads that it owns.
    Heads,
    /// For each KV head, the replica with this index computes the whole query group.
    /// Requires `Partition::get_replica_count`.
    Replica(usize),
}

/// Consecutive positions of one sequence.
#[derive(Clone, Copy)]
pub struct Segment<'a> {
    pub token_ids: &'a [u32],
    pub first_position: usize,
    /// Covers every position up to the end of the segment.
    pub pages: &'a [u32],
    pub attention_split: AttentionSplit,
    /// Logits are computed for this many rows at the end of the segment.
    pub output_row_count: usize,
}

impl Segment<'_> {
    fn split_at(self, row_count: usize) -> (Self, Self) {
        let (head, tail) = self.token_ids.split_at(row_count);
        let tail_output_count = self.output_row_count.min(tail.len());
        let first_position = self.first_position + row_count;
        (
            Self { token_ids: head, output_row_count: self.output_row_count - tail_output_count, ..self },
            Self { token_ids: tail, first_position, output_row_count: tail_output_count, ..self },
        )
    }
}

/// Called by a waiting thread with its index. It works for about a microsecond, and returns false if nothing is left.
pub type IdleTask<'a> = &'a (dyn Fn(usize) -> bool + Sync);

/// Sums integer vectors over all ranks.
pub trait Reducer {
    type Error;

    fn reduce_sums(&mut self, pool: &ThreadPool, sums: &mut [i64], idle: IdleTask) -> Result<(), Self::Error>;

    /// The first half of `reduce_sums` for one of two concurrent lanes.
    fn start_reduction(&mut self, pool: &ThreadPool, lane: usize, sums: &mut [i64]) -> Result<(), Self::Error>;

    fn finish_reduction(
        &mut self,
        pool: &ThreadPool,
        lane: usize,
        sums: &mut [i64],
        idle: IdleTask,
    ) -> Result<(), Self::Error>;
}

/// The reducer of a group with one rank, whose partial sums are already complete.
pub struct SingleRank;

impl Reducer for SingleRank {
    type Error = std::convert::Infallible;

    fn reduce_sums(&mut self, _: &ThreadPool, _: &mut [i64], _: IdleTask) -> Result<(), Self::Error> {
        Ok(())
    }

    fn start_reduction(&mut self, _: &ThreadPool, _: usize, _: &mut [i64]) -> Result<(), Self::Error> {
        Ok(())
    }

    fn finish_reduction(&mut self, _: &ThreadPool, _: usize, _: &mut [i64], _: IdleTask) -> Result<(), Self::Error> {
        Ok(())
    }
}

/// Cumulative time of a rank by part of the step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StepTimes {
    /// Residual updates and norms.
    pub norm_ns: u64,
    /// The Q, K, V and attention output matrices.
    pub projection_ns: u64,
    pub attention_ns: u64,
    /// The MLP, or the router and the experts.
    pub mlp_ns: u64,
    /// The output head and the sampler.
    pub sampling_ns: u64,
    /// Collectives, including the wait for slower ranks.
    pub wait_ns: u64,
}

impl StepTimes {
    pub fn get_compute_ns(&self) -> u64 {
        self.norm_ns + self.projection_ns + self.attention_ns + self.mlp_ns + self.sampling_ns
    }
}

/// Attributes consecutive intervals to the parts of a step.
#[derive(Default)]
pub struct StepTimer {
    pub times: StepTimes,
    last_ns: u64,
}

impl StepTimer {
    pub fn start_step(&mut self) {
        self.last_ns = get_monotonic_ns();
    }

    /// Adds the time since the previous call to the field that `select_part` returns.
    pub fn record_part(&mut self, select_part: impl FnOnce(&mut StepTimes) -> &mut u64) {
        let now_ns = get_monotonic_ns();
        *select_part(&mut self.times) += now_ns - std::mem::replace(&mut self.last_ns, now_ns);
    }
}

/// The immutable part of one rank's model.
pub struct ModelShard {
    pub config: ModelConfig,
    pub share: RankShare,
    pub weights: RankWeights,
    pub kernels: Kernels,
    pub numerics: Numerics,
}

impl ModelShard {
    pub fn get_activation_forms(&self) -> ActivationForms {
        self.numerics.precision.extend_forms(self.weights.get_activation_forms())
    }

    pub fn get_kv_shape(&self) -> KvShape {
        KvShape {
            kv_type: self.numerics.kv_type,
            layer_count: self.config.layer_count,
            kv_head_count: self.share.kv_heads.len(),
            head_size: self.config.head_size,
        }
    }
}

/// What one step works with.
pub struct StepContext<'a> {
    pub shard: &'a ModelShard,
    pub pool: &'a ThreadPool,
    pub kv_cache: &'a mut KvCache,
    pub timer: &'a mut StepTimer,
}

/// The buffers of the forward pass, and the results of the last step.
pub struct ForwardPass {
    lanes: [Lane; 2],
    lane_count: usize,
    prefetcher: Prefetcher,
}

impl ForwardPass {
    /// A step may have up to `row_capacity` rows.
    pub fn new(shard: &ModelShard, row_capacity: usize, thread_count: usize) -> Self {
        let lanes = std::array::from_fn(|_| Lane::new(shard, row_capacity));
        Self { lanes, lane_count: 0, prefetcher: Prefetcher::new(thread_count) }
    }

    /// Runs `segments`, stores their KV and computes this rank's share of the logits. The rows from `second_lane_row`
    /// on form a second lane, which computes while the first waits for its reduction. All ranks pass equal arguments.
    pub fn run_step<R: Reducer>(
        &mut self,
        context: &mut StepContext,
        reducer: &mut R,
        segments: &[Segment],
        second_lane_row: Option<usize>,
    ) -> Result<(), R::Error> {
        let lane_segments = split_lanes(segments, second_lane_row.unwrap_or(usize::MAX));
        self.lane_count = lane_segments.len();
        let lanes = &mut self.lanes[..self.lane_count];
        for (lane, segments) in lanes.iter_mut().zip(&lane_segments) {
            lane.begin_step(context, segments);
        }
        let stage_count = 2 * context.shard.config.layer_count;
        for stage_index in 0..=stage_count {
            // Lane 0 stores a layer's KV before lane 1 reads it, so one prompt may span both lanes.
            for (lane_index, (lane, segments)) in lanes.iter_mut().zip(&lane_segments).enumerate() {
                if stage_index > 0 && lane.get_row_count() > 0 {
                    let (sums, upcoming_reads) = lane.prepare_reduction(context.shard, context.kv_cache, stage_index);
                    let idle = self.prefetcher.create_idle_task(upcoming_reads);
                    if self.lane_count == 1 {
                        reducer.reduce_sums(context.pool, sums, &idle)?;
                    } else {
                        reducer.finish_reduction(context.pool, lane_index, sums, &idle)?;
                    }
                    context.timer.record_part(|times| &mut times.wait_ns);
                }
                lane.run_stage(context, segments, stage_index);
                if self.lane_count > 1 && stage_index < stage_count && lane.get_row_count() > 0 {
                    reducer.start_reduction(context.pool, lane_index, lane.get_sums())?;
                    context.timer.record_part(|times| &mut times.wait_ns);
                }
            }
        }
        Ok(())
    }

    /// Returns this rank's share of the logits for each output row of the last step.
    pub fn list_logits(&self) -> impl Iterator<Item = &[f32]> {
        self.lanes[..self.lane_count].iter().flat_map(Lane::list_logits)
    }

    /// Returns, for each row of the last step, whether it had a non-finite or out-of-range value.
    pub fn list_row_failures(&self) -> impl Iterator<Item = bool> {
        self.lanes[..self.lane_count].iter().flat_map(|lane| lane.get_row_failures().iter().copied())
    }

    /// Returns a checksum of the hidden states of the last step, which is equal on all ranks.
    pub fn get_checksum(&self) -> u64 {
        self.lanes[..self.lane_count].iter().fold(0, |checksum, lane| checksum.rotate_left(1) ^ lane.get_checksum())
    }
}

/// Returns the non-empty lanes.
fn split_lanes<'a>(segments: &[Segment<'a>], second_lane_row: usize) -> Vec<Vec<Segment<'a>>> {
    let (mut lanes, mut first_row) = (vec![Vec::new(), Vec::new()], 0);
    for segment in segments {
        let row_count = segment.token_ids.len();
        let (head, tail) = segment.split_at(second_lane_row.saturating_sub(first_row).min(row_count));
        for (lane, part) in lanes.iter_mut().zip([head, tail]) {
            lane.extend((!part.token_ids.is_empty()).then_some(part));
        }
        first_row += row_count;
    }
    lanes.retain(|lane| !lane.is_empty());
    lanes
}
