//! Divides this machine's cores among the ranks.

use caldera_cluster::WaitMode;
use caldera_cluster::resources::get_core_count;
use caldera_system::MAX_THREAD_COUNT;

/// Any thread that displaces a spinning one stalls the whole group, so the API and the clients get cores of their own
/// (journal/spinning.md). A rank gives up one core for them if it has at least `MIN_CORES_TO_SPARE_ONE`.
const MIN_SPARE_CORE_COUNT: usize = 2;
const MIN_CORES_TO_SPARE_ONE: usize = 4;

#[derive(Debug, PartialEq)]
pub struct Placement {
    pub thread_count: usize,
    pub wait_mode: WaitMode,
    /// The cores to which each rank may pin its threads. Empty if the threads outnumber the cores.
    pub rank_cores: Vec<Vec<usize>>,
}

/// `cores` are the cores that the group may use, and `requested_thread_count` is per rank.
pub fn choose_placement(cores: &[usize], rank_count: usize, requested_thread_count: Option<usize>) -> Placement {
    let cores_per_rank = cores.len() / rank_count;
    let needs_spare_cores = cores_per_rank >= MIN_CORES_TO_SPARE_ONE && cores.len() % rank_count < MIN_SPARE_CORE_COUNT;
    let default_thread_count = (cores_per_rank - usize::from(needs_spare_cores)).clamp(1, MAX_THREAD_COUNT);
    let thread_count = requested_thread_count.unwrap_or(default_thread_count);
    if cores_per_rank < 2 || thread_count > cores_per_rank {
        return Placement { thread_count, wait_mode: WaitMode::Park, rank_cores: Vec::new() };
    }
    let rank_cores = cores.chunks(cores_per_rank).take(rank_count).map(|run| run[..thread_count].to_vec()).collect();
    Placement { thread_count, wait_mode: WaitMode::Spin, rank_cores }
}

/// Returns the numbers of the cores that this process may use, or `None` if they are unknown or if a CPU quota
/// grants fewer cores than the affinity mask. Threads are then not pinned.
pub fn list_exclusive_cores() -> Option<Vec<usize>> {
    #[cfg(target_os = "linux")]
    let cores: Vec<usize> = {
        let mask = rustix::thread::sched_getaffinity(None).ok()?;
        (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| mask.is_set(core)).collect()
    };
    #[cfg(not(target_os = "linux"))]
    let cores = Vec::new();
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
        assert_eq!(choose_placement(&cores, 8, None).rank_cores[1], [4, 5, 6]);
        assert_eq!(choose_placement(&cores, 7, None).thread_count, 4);
        assert_eq!(choose_placement(&cores, 8, Some(4)).thread_count, 4);
    }

    #[test]
    fn oversubscribed_ranks_park_without_pinning() {
        let parked = |thread_count| Placement { thread_count, wait_mode: WaitMode::Park, rank_cores: Vec::new() };
        assert_eq!(choose_placement(&[0, 1], 8, None), parked(1));
        assert_eq!(choose_placement(&[0, 1, 2, 3], 2, Some(3)), parked(3));
    }
}
