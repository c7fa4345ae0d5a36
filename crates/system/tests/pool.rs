use std::panic::catch_unwind;
use std::sync::atomic::{AtomicUsize, Ordering};

use caldera_system::{PoolOptions, ThreadPool, WaitPolicy};

#[test]
fn run_with_gives_each_thread_its_item_also_after_parking() {
    for wait_policy in [WaitPolicy::Spin, WaitPolicy::Park] {
        let pool = ThreadPool::new(&PoolOptions { thread_count: 5, wait_policy, cores: Vec::new() });
        let mut totals = [0; 4];
        for round in 0..200 {
            if round % 100 == 0 {
                std::thread::sleep(std::time::Duration::from_millis(30));
            }
            pool.run_with(&mut totals, |thread_index, total| *total += thread_index + 1);
        }
        assert_eq!(totals, [200, 400, 600, 800]);
    }
}

#[test]
fn nested_run_panics_before_it_publishes_its_task() {
    thread_local!(static POOL: ThreadPool = ThreadPool::new(&PoolOptions::with_parked_threads(2)));
    let nested_call_count = AtomicUsize::new(0);
    let run_nested = || POOL.with(|pool| pool.run(|_| _ = nested_call_count.fetch_add(1, Ordering::Relaxed)));
    POOL.with(|pool| pool.run(|thread_index| assert!(thread_index > 0 || catch_unwind(run_nested).is_err())));
    assert_eq!(nested_call_count.load(Ordering::Relaxed), 0);
    run_nested();
    assert_eq!(nested_call_count.load(Ordering::Relaxed), 2);
}

#[test]
fn barrier_separates_phases() {
    let pool = ThreadPool::new(&PoolOptions::with_parked_threads(3));
    let (barrier, counter) = (pool.get_barrier(), AtomicUsize::new(0));
    pool.run(|_| {
        for phase in 1..=200 {
            counter.fetch_add(1, Ordering::Relaxed);
            barrier.wait();
            assert_eq!(counter.load(Ordering::Relaxed), 3 * phase);
            barrier.wait();
        }
    });
}

#[test]
fn a_limited_pool_runs_and_synchronizes_only_its_first_threads() {
    for wait_policy in [WaitPolicy::Spin, WaitPolicy::Park] {
        let pool = ThreadPool::new(&PoolOptions { thread_count: 4, wait_policy, cores: Vec::new() });
        for thread_count in [2, 4, 1, 3, 3, 9, 2].repeat(20) {
            let (thread_bits, expected_count) = (AtomicUsize::new(0), thread_count.min(4));
            pool.limit_threads(thread_count, || {
                assert_eq!(pool.get_thread_count(), expected_count);
                let barrier = pool.get_barrier();
                pool.run(|thread_index| {
                    thread_bits.fetch_add(1 << thread_index, Ordering::Relaxed);
                    barrier.wait();
                    assert_eq!(thread_bits.load(Ordering::Relaxed), (1 << expected_count) - 1);
                });
            });
            assert_eq!(pool.get_thread_count(), 4);
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn waiting_threads_adopt_the_indexes_of_stalled_ones_across_barriers_unless_that_is_disabled() {
    use std::time::{Duration, Instant};

    let pool = ThreadPool::new(&PoolOptions { thread_count: 4, wait_policy: WaitPolicy::Spin, cores: Vec::new() });
    caldera_system::inject_thread_stalls(&pool, 0.3).unwrap();
    let count_threads = || {
        let (barrier, counter, mut thread_ids) = (pool.get_barrier(), AtomicUsize::new(0), [None; 4]);
        pool.run_with(&mut thread_ids, |_, thread_id| {
            *thread_id = Some(std::thread::current().id());
            for phase in 1..=2 {
                counter.fetch_add(1, Ordering::Relaxed);
                barrier.wait();
                assert_eq!(counter.load(Ordering::Relaxed), 4 * phase);
                barrier.wait();
            }
        });
        thread_ids.map(Option::unwrap).into_iter().collect::<std::collections::HashSet<_>>().len()
    };
    let (deadline, mut adoption_count) = (Instant::now() + Duration::from_secs(120), 0);
    while adoption_count < 100 {
        assert!(Instant::now() < deadline, "{adoption_count} calls had an adoption");
        adoption_count += usize::from(count_threads() < 4);
    }
    pool.disable_adoption(|| (0..10).for_each(|_| assert_eq!(count_threads(), 4)));
}
