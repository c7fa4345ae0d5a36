//! The forward pass of one rank. The same code serves any rank count and every supported architecture.
//!
//! A layer has two stages, attention and MLP. Each reads the normalized residual and produces this rank's integer
//! partial sums, which an all-reduce completes.

mod attention;
mod lane;
mod mlp;
mod prefetch;
mod reducer;
mod routing;
mod row_balance;
mod row_group;

use caldera_checkpoint::ModelConfig;
use caldera_kernels::{ActivationForms, Kernels, KvCache, KvShape, Matrix};
use caldera_system::{ThreadPool, get_monotonic_ns};
use serde::{Deserialize, Serialize};

use self::lane::Lane;
use self::prefetch::Prefetcher;
pub use self::reducer::{IdleTask, Reducer, ReductionPart, SingleRank};
use crate::{LayerWeights, Numerics, RankShare, RankWeights};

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
    pub fn get_attention_stage_ns(&self) -> u64 {
        self.projection_ns + self.attention_ns
    }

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
    fn get_norm_weight(&self, stage_index: usize) -> &[f32] {
        match self.weights.layers.get(stage_index / 2) {
            None => &self.weights.output_norm,
            Some(layer) if stage_index.is_multiple_of(2) => &layer.attention_norm,
            Some(layer) => &layer.ffn_norm,
        }
    }

    /// Returns the size of this rank's matrices in its largest attention or MLP stage.
    fn get_max_stage_byte_count(&self) -> usize {
        let get_byte_count = |matrix: &Matrix| matrix.get_layout().get_byte_count();
        let get_layer_maximum = |layer: &LayerWeights| {
            let head_matrices = layer.head_groups.iter().flat_map(|group| [&group.query, &group.output]);
            let attention_matrices = head_matrices.chain(layer.key_value.iter().flatten());
            let mlp_matrices = layer.dense.iter().chain(&layer.experts).flat_map(|mlp| [&mlp.gate, &mlp.up, &mlp.down]);
            attention_matrices.map(get_byte_count).sum::<usize>().max(mlp_matrices.map(get_byte_count).sum())
        };
        self.weights.layers.iter().map(get_layer_maximum).max().unwrap_or(0)
    }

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
        let lanes = std::array::from_fn(|_| Lane::new(shard, row_capacity, thread_count));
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
        let (stage_count, hidden_size) = (2 * context.shard.config.layer_count, context.shard.config.hidden_size);
        for stage_index in 0..=stage_count {
            let mut advance_lane = |lanes: &mut [Lane], reducer: &mut R, lane: usize, part, stage_index| {
                lanes[lane].advance_stage(
                    context,
                    (reducer, &mut self.prefetcher),
                    &lane_segments[lane],
                    part,
                    stage_index,
                )
            };
            if lanes.len() == 1 {
                advance_lane(lanes, reducer, 0, ReductionPart::Whole, stage_index)?;
                continue;
            }
            // The lanes take turns in every round, so that both are on the wire at once.
            let sum_counts = lanes.iter().map(|lane| lane.get_row_count() * hidden_size).filter(|_| stage_index > 0);
            for _ in 1..sum_counts.map(|sum_count| reducer.get_round_count(sum_count)).max().unwrap_or(0) {
                for lane in 0..lanes.len() {
                    advance_lane(lanes, reducer, lane, ReductionPart::Advance { lane }, stage_index)?;
                }
            }
            // Lane 0 stores a layer's KV before lane 1 reads it, so one prompt may span both lanes.
            for lane in 0..lanes.len() {
                advance_lane(lanes, reducer, lane, ReductionPart::Finish { lane }, stage_index)?;
                if stage_index < stage_count {
                    advance_lane(lanes, reducer, lane, ReductionPart::Start { lane }, stage_index + 1)?;
                }
            }
        }
        Ok(())
    }

    /// Returns this rank's share of the logits for each output row of the last step.
    pub fn list_logits(&self) -> impl Iterator<Item = &[f32]> {
        self.lanes[..self.lane_count].iter().flat_map(Lane::list_logits)
    }

    /// Returns, for each row of the last step, whether this rank saw a non-finite or out-of-range value in it. A row
    /// has failed if any rank saw one.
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
