//! Runs the source of the pool and the barrier under `loom`, which explores thread interleavings and the reorderings that
//! the memory model allows. It reports a deadlock, or two accesses to a cell that are not ordered.
#![allow(dead_code, unsafe_code)]

#[path = "../src/barrier.rs"]
mod barrier;
#[path = "../src/pool.rs"]
mod pool;

mod sync {
    pub use loom::cell::UnsafeCell;
    pub use loom::sync::atomic;
    pub use loom::thread;
}

mod affinity {
    pub fn pin_current_thread(_core: Option<usize>) {}
}

/// With `IS_ENABLED`, a thread tries to adopt one task before its own. `loom` runs all threads on that of the test.
mod adoption {
    use std::cell::Cell;

    thread_local!(pub static IS_ENABLED: Cell<bool> = const { Cell::new(false) });

    pub trait AdoptableTasks {
        fn claim_task(&self, index: usize) -> bool;
        fn run_task(&self, index: usize);
    }

    pub fn run_with_adoption(tasks: &dyn AdoptableTasks, first_index: Option<usize>, work: impl FnOnce()) {
        if let Some(index) = first_index.filter(|&index| IS_ENABLED.get() && tasks.claim_task(index)) {
            tasks.run_task(index);
        }
        work();
    }
}

mod wait {
    pub use caldera_system::WaitPolicy;

    /// With `WaitPolicy::Park`, an idle worker parks after its first poll.
    pub struct Backoff(WaitPolicy);

    impl Backoff {
        pub fn new(policy: WaitPolicy) -> Self {
            Self(policy)
        }

        pub fn wait(&mut self) {
            loom::thread::yield_now();
        }

        pub fn get_wait_count(&self) -> u32 {
            if self.0 == WaitPolicy::Park { u32::MAX } else { 0 }
        }
    }
}

use pool::{PoolOptions, ThreadPool};
use wait::WaitPolicy;

/// An element of a `SharedSlice`, whose accesses `loom` checks.
#[derive(Default)]
struct CheckedCell(sync::UnsafeCell<usize>);

// SAFETY: `loom` panics before an access that would be a data race.
unsafe impl Sync for CheckedCell {}

impl CheckedCell {
    fn read_value(&self) -> usize {
        // SAFETY: see the type.
        self.0.with(|value| unsafe { *value })
    }

    fn add_value(&self, addend: usize) {
        // SAFETY: see the type.
        self.0.with_mut(|value| unsafe { *value += addend });
    }
}

fn check_model(thread_count: usize, wait_policy: WaitPolicy, test: fn(&ThreadPool, &[CheckedCell])) {
    let mut builder = loom::model::Builder::new();
    (builder.preemption_bound, builder.max_branches) = (Some(if thread_count == 2 { 4 } else { 1 }), 20_000);
    builder.check(move || {
        let cells: Vec<_> = (0..thread_count).map(|_| CheckedCell::default()).collect();
        test(&ThreadPool::new(&PoolOptions { thread_count, wait_policy, cores: Vec::new() }), &cells);
    });
}

#[test]
fn fork_and_join_order_the_accesses_of_driver_and_workers_and_lose_no_wakeup() {
    for (thread_count, wait_policy) in [(2, WaitPolicy::Spin), (2, WaitPolicy::Park), (3, WaitPolicy::Park)] {
        check_model(thread_count, wait_policy, |pool, cells| {
            cells.iter().for_each(|cell| cell.add_value(1));
            pool.run(|thread_index| cells[thread_index].add_value(10));
            assert!(cells.iter().all(|cell| cell.read_value() == 11));
        });
    }
}

#[test]
fn each_index_runs_once_whichever_thread_claims_it() {
    adoption::IS_ENABLED.set(true);
    check_model(2, WaitPolicy::Spin, |pool, cells| {
        (0..2).for_each(|_| pool.run(|thread_index| cells[thread_index].add_value(1)));
        assert!(cells.iter().all(|cell| cell.read_value() == 2));
    });
    adoption::IS_ENABLED.set(false);
}

#[test]
fn barrier_hands_each_element_to_the_next_thread_and_back() {
    check_model(2, WaitPolicy::Spin, |pool, cells| {
        let barrier = pool.get_barrier();
        pool.run(|thread_index| {
            cells[thread_index].add_value(1);
            barrier.wait();
            cells[(thread_index + 1) % cells.len()].add_value(10);
            barrier.wait();
            assert_eq!(cells[thread_index].read_value(), 11);
        });
    });
}

#[test]
fn an_inactive_worker_runs_no_task_and_returns_with_the_next_full_one() {
    for wait_policy in [WaitPolicy::Spin, WaitPolicy::Park] {
        check_model(2, wait_policy, |pool, cells| {
            pool.limit_threads(1, || pool.run(|thread_index| cells[thread_index].add_value(1)));
            pool.run(|thread_index| cells[thread_index].add_value(10));
            assert_eq!([cells[0].read_value(), cells[1].read_value()], [11, 10]);
        });
    }
}
