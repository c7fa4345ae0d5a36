//! This file has one test, because it needs two cores that no other thread of its process uses.
#![cfg(target_os = "linux")]

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use caldera_system::{Backoff, SystemThread, WaitPolicy};

/// Longer than two of the windows in which a thread decides to return.
const MOVE_TIMEOUT: Duration = Duration::from_secs(3);

fn read_idle_time(core: usize) -> Duration {
    let statistics = std::fs::read_to_string("/proc/stat").unwrap();
    let counts = statistics.lines().find_map(|line| line.strip_prefix(&format!("cpu{core} "))).unwrap();
    Duration::from_millis(10 * counts.split(' ').nth(3).unwrap().parse::<u64>().unwrap())
}

/// Spins until this thread is pinned to one of `cores`. Returns false if other programs have used all of them meanwhile.
fn wait_for_move(cores: &[usize]) -> bool {
    let idle_times: Vec<_> = cores.iter().map(|&core| read_idle_time(core)).collect();
    let (start, mut backoff) = (Instant::now(), Backoff::new(WaitPolicy::Spin));
    while start.elapsed() < MOVE_TIMEOUT {
        (0..1000).for_each(|_| backoff.wait());
        if matches!(SystemThread::CURRENT.list_allowed_cores()[..], [core] if cores.contains(&core)) {
            return true;
        }
    }
    for (&core, start_time) in cores.iter().zip(idle_times) {
        let idle_time = read_idle_time(core) - start_time;
        assert!(idle_time < start.elapsed().mul_f64(0.98), "the thread did not move to idle core {core}");
    }
    false
}

#[test]
fn spinning_thread_leaves_a_busy_core_and_returns_when_it_is_idle() {
    let (cores, is_busy) = (SystemThread::CURRENT.list_allowed_cores(), AtomicBool::new(true));
    let (shared_core, other_cores) = cores.split_at(1);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            SystemThread::CURRENT.set_allowed_cores(shared_core);
            let start = Instant::now();
            while is_busy.load(Ordering::Relaxed) && start.elapsed() < MOVE_TIMEOUT {
                std::hint::spin_loop();
            }
        });
        scope.spawn(|| {
            SystemThread::CURRENT.set_allowed_cores(shared_core);
            let has_moved = wait_for_move(other_cores);
            is_busy.store(false, Ordering::Relaxed);
            println!("has_moved: {has_moved}, has_returned: {}", has_moved && wait_for_move(shared_core));
        });
    });
}
