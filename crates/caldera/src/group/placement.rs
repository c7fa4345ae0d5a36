//! Divides this machine's cores among the ranks.

use caldera_cluster::WaitMode;
use caldera_cluster::resources::get_core_count;
use caldera_system::{MAX_THREAD_COUNT, SystemThread, split_evenly};

/// Any thread that displaces a spinning one stalls the whole group, so the API and the clients get cores of their own
/// (journal/spinning.md). A rank gives up one core for them if it has at least `MIN_CORES_TO_SPARE_ONE`.
const CORES_PER_SPARE_CORE: usize = 8;
const MIN_CORES_TO_SPARE_ONE: usize = 4;

#[derive(Debug, PartialEq)]
pub struct Placement {
    /// For each rank.
    pub thread_counts: Vec<usize>,
    pub wait_mode: WaitMode,
    /// The cores to which each rank may pin its threads. Empty if the threads outnumber the cores.
    pub rank_cores: Vec<Vec<usize>>,
}

impl Placement {
    /// Returns, for example, "4" or "3-4".
    pub fn describe_thread_counts(&self) -> String {
        match (self.thread_counts.iter().min(), self.thread_counts.iter().max()) {
            (Some(min_count), Some(max_count)) if min_count < max_count => format!("{min_count}-{max_count}"),
            (_, max_count) => max_count.unwrap_or(&0).to_string(),
        }
    }
}

/// `cores` are the cores that the group may use, and `requested_thread_count` is per rank.
pub fn choose_placement(cores: &[usize], rank_count: usize, requested_thread_count: Option<usize>) -> Placement {
    let cores_per_rank = cores.len() / rank_count;
    let missing_spare_count = match cores_per_rank {
        MIN_CORES_TO_SPARE_ONE.. => {
            (cores.len() / CORES_PER_SPARE_CORE).max(1).saturating_sub(cores.len() % rank_count)
        }
        _ => 0,
    };
    // The smaller ranks are spread out, so that they belong to different I/O threads of their peers.
    let get_thread_count = |rank: usize| {
        let spared_count = split_evenly(missing_spare_count, rank_count, rank).len();
        requested_thread_count.unwrap_or((cores_per_rank - spared_count).clamp(1, MAX_THREAD_COUNT))
    };
    let thread_counts: Vec<usize> = (0..rank_count).map(get_thread_count).collect();
    if cores_per_rank < 2 || thread_counts.iter().any(|&thread_count| thread_count > cores_per_rank) {
        return Placement { thread_counts, wait_mode: WaitMode::Park, rank_cores: Vec::new() };
    }
    let rank_cores = cores.chunks(cores_per_rank).zip(&thread_counts).map(|(run, &count)| run[..count].to_vec());
    Placement { rank_cores: rank_cores.collect(), thread_counts, wait_mode: WaitMode::Spin }
}

/// Returns the numbers of the cores that this process may use, or `None` if they are unknown or if a CPU quota
/// grants fewer cores than the affinity mask. Threads are then not pinned.
pub fn list_exclusive_cores() -> Option<Vec<usize>> {
    let cores = SystemThread::CURRENT.list_allowed_cores();
    (cores.len() == get_core_count()).then_some(cores)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_with_enough_cores_spin_on_disjoint_allowed_cores() {
        let placement = choose_placement(&[4, 5, 6, 7, 12, 13, 14], 2, None);
        assert_eq!(placement.wait_mode, WaitMode::Spin);
        assert_eq!(placement.rank_cores, [[4, 5, 6], [7, 12, 13]]);
    }

    #[test]
    fn cores_are_left_for_the_api_unless_threads_are_requested() {
        let cores: Vec<usize> = (0..32).collect();
        assert_eq!(choose_placement(&cores, 8, None).thread_counts, [4, 3, 4, 3, 4, 3, 4, 3]);
        assert_eq!(choose_placement(&cores, 8, None).rank_cores[3], [12, 13, 14]);
        assert_eq!(choose_placement(&cores, 1, None).thread_counts, [28]);
        assert_eq!(choose_placement(&cores, 7, None).thread_counts, [4; 7]);
        assert_eq!(choose_placement(&cores, 8, Some(4)).thread_counts, [4; 8]);
    }

    #[test]
    fn oversubscribed_ranks_park_without_pinning() {
        let parked = |thread_counts| Placement { thread_counts, wait_mode: WaitMode::Park, rank_cores: Vec::new() };
        assert_eq!(choose_placement(&[0, 1], 8, None), parked(vec![1; 8]));
        assert_eq!(choose_placement(&[0, 1, 2, 3], 2, Some(3)), parked(vec![3; 2]));
    }
}
