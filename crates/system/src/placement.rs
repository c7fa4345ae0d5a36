//! Divides a machine's cores among the compute threads of its ranks.

use crate::topology::{CpuTopology, LogicalCore};
use crate::{MAX_THREAD_COUNT, WaitPolicy, split_evenly};

/// Any thread that displaces a spinning one stalls the whole group, so the API and the clients get cores of their own
/// (journal/spinning.md). A rank gives up one core for them if it has at least `MIN_CORES_TO_SPARE_ONE`.
const CORES_PER_SPARE_CORE: usize = 8;
const MIN_CORES_TO_SPARE_ONE: usize = 4;

#[derive(Debug, PartialEq)]
pub struct Placement {
    /// For each rank.
    pub thread_counts: Vec<usize>,
    pub wait_policy: WaitPolicy,
    /// The core of each thread of each rank. Empty if the threads cannot be pinned.
    pub rank_cores: Vec<Vec<usize>>,
    /// The cores for all other threads. Empty if those are not restricted, because fewer than two cores are left.
    pub service_cores: Vec<usize>,
}

impl Placement {
    /// Gives each rank adjacent cores of `topology`. `requested_thread_count` is for each rank.
    pub fn new(topology: &CpuTopology, rank_count: usize, requested_thread_count: Option<usize>) -> Self {
        let core_count = topology.get_core_count();
        let cores_per_rank = core_count / rank_count;
        let missing_spare_count = match cores_per_rank {
            MIN_CORES_TO_SPARE_ONE.. => {
                (core_count / CORES_PER_SPARE_CORE).max(1).saturating_sub(core_count % rank_count)
            }
            _ => 0,
        };
        // SMT siblings share the L2 cache that a thread's prefetched weights fill.
        let max_thread_count = if rank_count == 1 { topology.count_physical_cores() } else { cores_per_rank };
        let max_thread_count = max_thread_count.clamp(1, MAX_THREAD_COUNT);
        // The smaller ranks are spread out, so that they belong to different I/O threads of their peers.
        let get_thread_count = |rank: usize| {
            let spared_count = split_evenly(missing_spare_count, rank_count, rank).len();
            requested_thread_count.unwrap_or((cores_per_rank - spared_count).clamp(1, max_thread_count))
        };
        let thread_counts: Vec<usize> = (0..rank_count).map(get_thread_count).collect();
        let can_spin = cores_per_rank >= 2 && thread_counts.iter().all(|&thread_count| thread_count <= cores_per_rank);
        let wait_policy = if can_spin { WaitPolicy::Spin } else { WaitPolicy::Park };
        if !(can_spin && topology.allows_pinning) {
            return Self { thread_counts, wait_policy, rank_cores: Vec::new(), service_cores: Vec::new() };
        }
        let runs = topology.cores.chunks(cores_per_rank).zip(&thread_counts);
        let rank_cores: Vec<_> = runs.map(|(cores, &thread_count)| select_cores(cores, thread_count)).collect();
        let is_spare = |id: &usize| rank_cores.iter().all(|cores| !cores.contains(id));
        let spare_cores: Vec<_> = topology.cores.iter().map(|core| core.id).filter(is_spare).collect();
        let service_cores = if spare_cores.len() > 1 { spare_cores } else { Vec::new() };
        Self { thread_counts, wait_policy, rank_cores, service_cores }
    }

    /// Returns, for example, "4" or "3-4".
    pub fn describe_thread_counts(&self) -> String {
        match (self.thread_counts.iter().min(), self.thread_counts.iter().max()) {
            (Some(min_count), Some(max_count)) if min_count < max_count => format!("{min_count}-{max_count}"),
            (_, max_count) => max_count.unwrap_or(&0).to_string(),
        }
    }
}

/// Returns `count` of the sorted `cores`. Every physical core gets a thread before any gets a second, and the caches take
/// turns, because each has its own path to memory. Threads with adjacent indexes, which steal from each other first,
/// share a cache.
fn select_cores(cores: &[LogicalCore], count: usize) -> Vec<usize> {
    let mut candidates = Vec::new();
    for cache in cores.chunk_by(|left, right| (left.numa_node, left.cache) == (right.numa_node, right.cache)) {
        let offset_in_node =
            cores.iter().filter(|core| core.numa_node == cache[0].numa_node && *core < &cache[0]).count();
        for (core_index, siblings) in
            cache.chunk_by(|left, right| left.physical_core == right.physical_core).enumerate()
        {
            candidates.extend(
                (0..).zip(siblings).map(|(sibling_index, core)| ((sibling_index, core_index, offset_in_node), core)),
            );
        }
    }
    candidates.sort_unstable();
    let mut selected: Vec<_> = candidates[..count].iter().map(|&(_, core)| core).collect();
    selected.sort_unstable();
    selected.into_iter().map(|core| core.id).collect()
}
