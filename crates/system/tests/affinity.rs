//! This file has one test, because it changes the affinity of the whole process.
#![cfg(target_os = "linux")]

use caldera_system::{PoolOptions, ThreadPool, WaitPolicy, restrict_unpinned_threads};
use rustix::thread::{CpuSet, sched_getaffinity};

fn list_allowed_cores() -> Vec<usize> {
    let cpu_set = sched_getaffinity(None).unwrap();
    (0..CpuSet::MAX_CPU).filter(|&core| cpu_set.is_set(core)).collect()
}

#[test]
fn unpinned_threads_are_restricted_and_pinned_workers_are_not() {
    let cores = list_allowed_cores();
    let (compute_core, service_core) = (cores[0], cores[cores.len() - 1]);
    let pool =
        ThreadPool::new(&PoolOptions { thread_count: 2, wait_policy: WaitPolicy::Park, cores: vec![compute_core; 2] });
    restrict_unpinned_threads(std::process::id(), &[service_core]);
    let mut allowed_cores = [Vec::new(), Vec::new()];
    pool.run_with(&mut allowed_cores, |_, cores| *cores = list_allowed_cores());
    assert_eq!(allowed_cores, [[service_core], [compute_core]]);
}
