//! Assigns query heads, MLP slices and vocabulary rows to ranks, in contiguous and possibly uneven runs.

use std::collections::BTreeSet;
use std::ops::Range;

use caldera_checkpoint::ModelConfig;
use caldera_kernels::{BLOCK_WIDTH, PANEL_WIDTH};
pub use caldera_system::MAX_RANK_COUNT;
use caldera_system::{NodeSet, split_evenly};

use crate::AttentionSplit;
use crate::error::ModelError;
use crate::mixers::describe_replication;
use crate::placement::MAX_ABSENT_COUNT;
use crate::subgroups::{MirrorPairing, Mirroring, find_subgroup_obstacle};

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
    /// Whether the rank can compute for any `max_absent_count` ranks, once it has loaded its `StandbyWeights`.
    pub has_standby_copies: bool,
    /// From 1 to `MAX_ABSENT_COUNT`, and equal on all ranks.
    pub max_absent_count: usize,
    /// Equal on all ranks. It orders them for the split of the heads, even if none has mirror copies.
    pub pairing: MirrorPairing,
    /// Whether the standby copies include the weights of the rank's mirror, so that it can compute in a subgroup.
    pub has_mirror_copies: bool,
    /// The ranks, this one included, that can compute each other's query heads.
    pub replicas: NodeSet,
    /// Whether `stored_heads` are the `owned_heads` of all `replicas`. Otherwise they are this rank's.
    pub is_full_replica: bool,
    /// The query heads that this rank computes when attention is split by heads. May be empty.
    pub owned_heads: Range<usize>,
    /// The query heads whose weights this rank stores.
    pub stored_heads: Range<usize>,
    /// `stored_heads` in local indexes, cut at the bounds of every result of `get_query_heads`. No group is empty.
    pub head_groups: Vec<Range<usize>>,
    pub kv_heads: Range<usize>,
    /// The token IDs whose logits this rank computes. Never empty.
    pub vocabulary: Range<usize>,
    vocabulary_size: usize,
    /// The relative speed of each rank.
    work_shares: Vec<usize>,
}

fn split_vocabulary(vocabulary_size: usize, rank_count: usize, rank: usize) -> Range<usize> {
    let unit_length = if vocabulary_size >= PANEL_WIDTH * rank_count { PANEL_WIDTH } else { 1 };
    let units = split_evenly(vocabulary_size.div_ceil(unit_length), rank_count, rank);
    units.start * unit_length..vocabulary_size.min(units.end * unit_length)
}

impl RankShare {
    /// Returns the channels that this rank owns of an MLP of width `ffn_size`: a run of whole slices, possibly empty.
    pub fn get_ffn_channels(&self, ffn_size: usize) -> Range<usize> {
        self.get_primary_channels(self.rank, ffn_size)
    }

    pub(crate) fn get_primary_channels(&self, primary: usize, ffn_size: usize) -> Range<usize> {
        let slice_width = get_slice_width(ffn_size);
        let slice_counts = apportion_slices(ffn_size.div_ceil(slice_width), &self.work_shares);
        let get_start = |rank: usize| ffn_size.min(slice_counts[..rank].iter().sum::<usize>() * slice_width);
        get_start(primary)..get_start(primary + 1)
    }

    pub(crate) fn get_primary_vocabulary(&self, primary: usize) -> Range<usize> {
        split_vocabulary(self.vocabulary_size, self.rank_count, primary)
    }

    /// Returns the local query heads that this rank computes under `split`.
    ///
    /// Panics if `split` leaves a head to no rank, since no checksum would show that.
    pub fn get_query_heads(&self, split: AttentionSplit) -> Range<usize> {
        let nodes = split.select_nodes(self.replicas);
        if nodes == self.replicas {
            return self.owned_heads.start - self.stored_heads.start..self.owned_heads.end - self.stored_heads.start;
        }
        let is_subgroup = self.has_mirror_copies && 2 * nodes.len() == self.replicas.len();
        let is_valid_count = is_subgroup
            || nodes.len() == 1
            || nodes.len() + self.max_absent_count >= self.replicas.len() && !nodes.is_empty();
        assert!(is_valid_count, "{nodes:?} cannot compute the query heads of {:?}", self.replicas);
        let Some(position) = nodes.find_position(self.rank) else { return 0..0 };
        assert!(self.is_full_replica, "rank {} lacks query heads of {:?}", self.rank, self.replicas);
        split_evenly(self.stored_heads.len(), nodes.len(), position)
    }
}

/// Ranks that can compute each other's query heads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaSet {
    pub nodes: NodeSet,
    /// Those of them that store the weights and the KV of all.
    pub full_nodes: NodeSet,
    /// See `RankShare::max_absent_count`.
    pub max_absent_count: usize,
}

impl ReplicaSet {
    /// Returns the most nodes of `available_nodes` among which the set's query heads can be split. The result is empty
    /// if they cannot compute them.
    pub fn select_widest_split(&self, available_nodes: NodeSet) -> NodeSet {
        let full_nodes = self.full_nodes & available_nodes;
        if self.nodes.is_subset(available_nodes) {
            self.nodes
        } else if full_nodes.len() + self.max_absent_count >= self.nodes.len() {
            full_nodes
        } else {
            full_nodes.first().into_iter().collect()
        }
    }
}

/// How a layer kind replicates its heads among ranks.
pub(crate) struct HeadReplication {
    /// The rank count of a `ReplicaSet`. The last set also takes the remaining ranks.
    pub set_size: usize,
    /// Whether each rank stores the query heads of its whole set, even without standby copies.
    pub has_full_replicas: bool,
    /// Whether each rank stores all KV heads, instead of those that its query heads read.
    pub has_all_kv_heads: bool,
}

#[derive(Clone, Debug)]
pub struct Partition {
    shares: Vec<RankShare>,
    replica_count: Option<usize>,
}

impl Partition {
    /// Splits the model evenly, without standby copies.
    pub fn new(config: &ModelConfig, rank_count: usize) -> Result<Self, ModelError> {
        Self::with_work_shares(config, &vec![1; rank_count], NodeSet::EMPTY)
    }

    /// Rank `r` owns MLP slices in proportion to `work_shares[r]`. The ranks in `standby_nodes` also hold standby copies,
    /// which changes no other rank's share.
    pub fn with_work_shares(
        config: &ModelConfig,
        work_shares: &[usize],
        standby_nodes: NodeSet,
    ) -> Result<Self, ModelError> {
        Self::with_max_absent_count(config, work_shares, standby_nodes, 1)
    }

    /// Like `with_work_shares`, with standby copies for any `max_missing_count` ranks, and for at least one.
    /// More than one must be a minority of the ranks.
    pub fn with_max_absent_count(
        config: &ModelConfig,
        work_shares: &[usize],
        standby_nodes: NodeSet,
        max_missing_count: usize,
    ) -> Result<Self, ModelError> {
        Self::with_mirrors(config, work_shares, standby_nodes, max_missing_count, None)
    }

    /// Like `with_max_absent_count`. With `mirroring`, it fails unless the ranks can form subgroups.
    pub fn with_mirrors(
        config: &ModelConfig,
        work_shares: &[usize],
        standby_nodes: NodeSet,
        max_missing_count: usize,
        mirroring: Option<Mirroring>,
    ) -> Result<Self, ModelError> {
        let max_absent_count = max_missing_count.max(1);
        let is_supported =
            max_absent_count == 1 || max_absent_count <= MAX_ABSENT_COUNT && 2 * max_absent_count < work_shares.len();
        assert!(is_supported, "{} ranks cannot do without {max_absent_count}", work_shares.len());
        let (rank_count, vocabulary_size) = (work_shares.len(), config.vocabulary_size);
        let max_rank_count = MAX_RANK_COUNT.min(vocabulary_size);
        if !(1..=max_rank_count).contains(&rank_count) {
            let reason = match rank_count {
                1..=MAX_RANK_COUNT => format!("its vocabulary size is {vocabulary_size}"),
                _ => "the rank count is out of range".to_owned(),
            };
            return Err(ModelError::Partition { rank_count, max_rank_count, reason });
        }
        let (head_count, group_size) = (config.head_count, config.head_count / config.kv_head_count);
        let HeadReplication { set_size, has_full_replicas, has_all_kv_heads } =
            describe_replication(config, rank_count);
        // Each set must keep a rank. Joining two pairs keeps the ranks of a KV head together, and half of the set's speed.
        let set_size = match set_size > max_absent_count || rank_count == 1 {
            true => set_size,
            false if has_full_replicas || rank_count >= 4 * set_size => 2 * set_size,
            false => max_absent_count + 1,
        };
        if let Some(reason) = mirroring.and_then(|_| find_subgroup_obstacle(config, rank_count, set_size)) {
            return Err(ModelError::Subgroups { rank_count, reason });
        }
        let Mirroring { pairing, nodes: mirror_nodes } = mirroring.unwrap_or_default();
        let replica_count = has_full_replicas.then_some(set_size);
        // Without whole-group replicas, ranks without heads come last, so the ranks of a KV head are consecutive.
        let primary_count = if has_full_replicas { rank_count } else { rank_count.min(head_count) };
        let get_first_head = |position| {
            if position < primary_count { split_evenly(head_count, primary_count, position).start } else { head_count }
        };
        let build_share = |rank: usize| {
            let position = pairing.get_position(rank, rank_count);
            // The last set also takes a rank that is left over.
            let first_replica = (position / set_size).min(rank_count / set_size - 1) * set_size;
            let is_last_set = first_replica + 2 * set_size > rank_count;
            let replicas = first_replica..if is_last_set { rank_count } else { first_replica + set_size };
            let has_standby_copies = rank_count > 1 && standby_nodes.contains(rank);
            let has_mirror_copies = has_standby_copies && mirror_nodes.contains(rank);
            let owned_heads = get_first_head(position)..get_first_head(position + 1);
            let set_heads = get_first_head(replicas.start)..get_first_head(replicas.end);
            let stored_heads =
                if has_full_replicas || has_standby_copies { set_heads.clone() } else { owned_heads.clone() };
            let mut bounds = BTreeSet::from([0, stored_heads.len()]);
            if stored_heads == set_heads {
                bounds.extend(replicas.clone().map(|replica| get_first_head(replica) - set_heads.start));
                let peer_counts = replicas.len().saturating_sub(max_absent_count)..replicas.len();
                for peer_count in peer_counts.chain(has_mirror_copies.then_some(replicas.len() / 2)) {
                    bounds.extend((0..peer_count).map(|index| split_evenly(set_heads.len(), peer_count, index).start));
                }
            }
            let kv_heads = if has_all_kv_heads {
                0..config.kv_head_count
            } else {
                stored_heads.start / group_size..stored_heads.end.div_ceil(group_size)
            };
            RankShare {
                rank,
                rank_count,
                has_standby_copies,
                max_absent_count,
                pairing,
                has_mirror_copies,
                replicas: replicas.map(|position| pairing.get_rank(position, rank_count)).collect(),
                is_full_replica: stored_heads == set_heads,
                owned_heads,
                stored_heads,
                head_groups: bounds.iter().zip(bounds.iter().skip(1)).map(|(&start, &end)| start..end).collect(),
                kv_heads,
                vocabulary: split_vocabulary(vocabulary_size, rank_count, rank),
                vocabulary_size,
                work_shares: work_shares.to_vec(),
            }
        };
        Ok(Self { shares: (0..rank_count).map(build_share).collect(), replica_count })
    }

    /// Fails with the reason if `rank_count` ranks cannot form subgroups.
    pub fn check_subgroups(
        config: &ModelConfig,
        rank_count: usize,
        max_missing_count: usize,
    ) -> Result<(), ModelError> {
        let mirroring = Some(Mirroring::default());
        Self::with_mirrors(config, &vec![1; rank_count], NodeSet::EMPTY, max_missing_count, mirroring).map(drop)
    }

    pub fn get_rank_count(&self) -> usize {
        self.shares.len()
    }

    pub fn get_share(&self, rank: usize) -> &RankShare {
        &self.shares[rank]
    }

    /// Returns the number of ranks that store each KV head, if each of them stores that head's whole query group even
    /// without standby copies.
    pub fn get_replica_count(&self) -> Option<usize> {
        self.replica_count
    }

    /// Returns the ranks that store `kv_head`.
    pub fn get_kv_holders(&self, kv_head: usize) -> NodeSet {
        self.shares.iter().filter(|share| share.kv_heads.contains(&kv_head)).map(|share| share.rank).collect()
    }

    /// Every rank is in one set.
    pub fn list_replica_sets(&self) -> Vec<ReplicaSet> {
        let first_shares = self.shares.iter().filter(|share| share.replicas.first() == Some(share.rank));
        let describe_set = |&RankShare { replicas: nodes, max_absent_count, .. }: &RankShare| ReplicaSet {
            nodes,
            max_absent_count,
            full_nodes: nodes.iter().filter(|&node| self.shares[node].is_full_replica).collect(),
        };
        first_shares.map(describe_set).collect()
    }
}
