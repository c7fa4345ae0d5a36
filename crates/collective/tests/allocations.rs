//! The steady state allocates nothing. This file has one test, because the counter is global.
#![allow(unsafe_code)]

mod common;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering};

use caldera_collective::Topology;
use common::run_group;

static ALLOCATION_COUNT: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: both methods forward their arguments to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.fetch_add(1, Ordering::Relaxed);
        // SAFETY: the caller upholds the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `pointer` came from `System.alloc` with `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[test]
fn steady_state_does_not_allocate() {
    let barrier = Barrier::new(6);
    let counts = run_group(&Topology::cliques(6).unwrap(), |communicator, pool| {
        // A thread allocates its progress counters at its first wait for a frame, which may come after any warm-up.
        pool.run(|_| caldera_system::record_network_poll());
        let (mut values, mut message) = ([vec![0; 9_000], vec![0; 500]], vec![0; 100]);
        let (outgoing, mut incoming) = (vec![vec![0; 3_000]; 6], vec![Vec::new(); 6]);
        let mut run_steps = || {
            for _ in 0..30 {
                values.iter_mut().for_each(|values| values.fill(1_000));
                communicator.broadcast(pool, &mut message).unwrap();
                communicator.all_reduce(pool, &mut values[0]).unwrap();
                communicator.all_reduce(pool, &mut values[1]).unwrap();
                communicator.exchange(pool, &outgoing, &mut incoming).unwrap();
                communicator.gather(pool, &message, &mut incoming).unwrap();
            }
            barrier.wait();
            let count = ALLOCATION_COUNT.load(Ordering::Relaxed);
            barrier.wait();
            count
        };
        [run_steps(), run_steps()]
    });
    assert!(counts.iter().all(|[warm, last]| warm == last && *warm > 0), "{counts:?}");
}
