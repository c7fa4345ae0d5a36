//! Assigns query heads, MLP slices and vocabulary rows to ranks, in contiguous and possibly uneven runs.

use std::ops::Range;

use caldera_checkpoint::ModelConfig;
use caldera_kernels::{BLOCK_WIDTH, PANEL_WIDTH};
pub use caldera_system::MAX_RANK_COUNT;
use caldera_system::split_evenly;

use crate::error::ModelError;

const MIN_SLICE_COUNT: usize = 48;

/// Returns the number of MLP channels whose contribution to the output is rounded as one value.
///
/// It is the widest multiple of 32 that gives at least 48 slices and loads the busiest of 8 ranks at most 1/32 above
/// the mean, or 32 if there is none. The last slice may be narrower. Changing this function changes the logits.
pub fn get_slice_width(ffn_size: usize) -> usize {
    let is_balanced = |width: &usize| ffn_size.div_ceil(8 * width) * 8 * width <= ffn_size + ffn_size / 32;
    let widths = (BLOCK_WIDTH..ffn_size / MIN_SLICE_COUNT + 1).step_by(BLOCK_WIDTH);
    widths.rev().find(is_balanced).unwrap_or(BLOCK_WIDTH)
}

/// Returns the slice count of each rank that minimizes the greatest ratio of slice count to work share.
fn apportion_slices(slice_count: usize, work_shares: &[usize]) -> Vec<usize> {
    let mut counts = vec![0; work_shares.len()];
    for _ in 0..slice_count {
        let compare_loads = |&left: &usize, &right: &usize| {
            ((counts[left] + 1) * work_shares[right]).cmp(&((counts[right] + 1) * work_shares[left]))
        };
        // Of equal ranks the last wins, because the leader also runs the scheduler.
        let rank = (0..counts.len()).rev().min_by(compare_loads).expect("a group has a rank");
        counts[rank] += 1;
    }
    counts
}

/// What one rank stores and computes. All indexes are global unless noted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RankShare {
    pub rank: usize,
    pub rank_count: usize,
    /// The query heads that this rank computes when attention is split by heads. May be empty.
    pub owned_heads: Range<usize>,
    /// The query heads whose weights this rank stores: the whole query group of its KV head if
    /// [`Partition::get_replica_count`] is `Some`, else `owned_heads`.
    pub stored_heads: Range<usize>,
    /// `stored_heads` in local indexes, cut at the bounds of every replica's `owned_heads`. No group is empty.
    pub head_groups: Vec<Range<usize>>,
    pub kv_heads: Range<usize>,
    /// This rank's index among the replicas of its KV head, or 0 if [`Partition::get_replica_count`] is `None`.
    pub replica_index: usize,
    /// The token IDs whose logits this rank computes. Never empty.
    pub vocabulary: Range<usize>,
    /// The relative speed of each rank.
    work_shares: Vec<usize>,
}

impl RankShare {
    /// Returns the channels that this rank owns of an MLP of width `ffn_size`: a run of whole slices, possibly empty.
    pub fn get_ffn_channels(&self, ffn_size: usize) -> Range<usize> {
        let slice_width = get_slice_width(ffn_size);
        let slice_counts = apportion_slices(ffn_size.div_ceil(slice_width), &self.work_shares);
        let get_start = |rank: usize| ffn_size.min(slice_counts[..rank].iter().sum::<usize>() * slice_width);
        get_start(self.rank)..get_start(self.rank + 1)
    }
}

#[derive(Clone, Debug)]
pub struct Partition {
    shares: Vec<RankShare>,
    replica_count: Option<usize>,
}

impl Partition {
    /// Splits the model evenly.
    pub fn new(config: &ModelConfig, rank_count: usize) -> Result<Self, ModelError> {
        Self::with_work_shares(config, &vec![1; rank_count])
    }

    /// Rank `r` owns MLP slices in proportion to `work_shares[r]`.
    pub fn with_work_shares(config: &ModelConfig, work_shares: &[usize]) -> Result<Self, ModelError> {
        let (rank_count, vocabulary_size) = (work_shares.len(), config.vocabulary_size);
        let max_rank_count = MAX_RANK_COUNT.min(vocabulary_size);
        if !(1..=max_rank_count).contains(&rank_count) {
            let reason = match rank_count {
                1..=MAX_RANK_COUNT => format!("its vocabulary size is {vocabulary_size}"),
                _ => "the rank count is out of range".to_owned(),
            };
            return Err(ModelError::Partition { rank_count, max_rank_count, reason });
        }
        let group_size = config.head_count / config.kv_head_count;
        // Every rank stores the one latent KV head, but the weights of all query heads would be too much to read.
        let is_latent = config.get_latent().is_some();
        let has_replicas =
            !is_latent && rank_count > config.kv_head_count && rank_count.is_multiple_of(config.kv_head_count);
        let replica_count = if has_replicas { rank_count / config.kv_head_count } else { 1 };
        let vocabulary_unit = if vocabulary_size >= PANEL_WIDTH * rank_count { PANEL_WIDTH } else { 1 };
        // Without whole-group replicas, ranks without heads come last, so the ranks of a KV head are consecutive.
        let owner_count = if has_replicas { rank_count } else { rank_count.min(config.head_count) };
        let get_owned_heads =
            |rank| if rank < owner_count { split_evenly(config.head_count, owner_count, rank) } else { 0..0 };
        let build_share = |rank: usize| {
            let replica_index = rank % replica_count;
            let replicas = rank - replica_index..rank - replica_index + replica_count;
            let stored_heads = get_owned_heads(replicas.start).start..get_owned_heads(replicas.end - 1).end;
            let head_groups = replicas
                .map(get_owned_heads)
                .filter(|heads| !heads.is_empty())
                .map(|heads| heads.start - stored_heads.start..heads.end - stored_heads.start)
                .collect();
            let kv_heads =
                if is_latent { 0..1 } else { stored_heads.start / group_size..stored_heads.end.div_ceil(group_size) };
            let units = split_evenly(vocabulary_size.div_ceil(vocabulary_unit), rank_count, rank);
            let vocabulary = units.start * vocabulary_unit..vocabulary_size.min(units.end * vocabulary_unit);
            RankShare {
                rank,
                rank_count,
                owned_heads: get_owned_heads(rank),
                stored_heads,
                head_groups,
                kv_heads,
                replica_index,
                vocabulary,
                work_shares: work_shares.to_vec(),
            }
        };
        Ok(Self {
            shares: (0..rank_count).map(build_share).collect(),
            replica_count: has_replicas.then_some(replica_count),
        })
    }

    pub fn get_rank_count(&self) -> usize {
        self.shares.len()
    }

    pub fn get_share(&self, rank: usize) -> &RankShare {
        &self.shares[rank]
    }

    /// Returns the number of ranks that store each KV head, if each of them stores that head's whole query group. That
    /// is so when the rank count is a proper multiple of the KV head count, except with latent attention.
    pub fn get_replica_count(&self) -> Option<usize> {
        self.replica_count
    }

    /// Returns the ranks that store `kv_head`.
    pub fn get_kv_replicas(&self, kv_head: usize) -> Range<usize> {
        let mut replicas = self.shares.iter().filter(|share| share.kv_heads.contains(&kv_head));
        let first_rank = replicas.next().expect("kv_head is below the KV head count").rank;
        first_rank..first_rank + 1 + replicas.count()
    }
}
