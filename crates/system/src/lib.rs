//! Thin system wrappers: the compute thread pool and its placement, huge-page memory, the monotonic clock and cache prefetch.

#[allow(unsafe_code)]
mod adoption;
mod affinity;
mod aligned_buffer;
mod bad_blocks;
mod barrier;
mod clock;
mod contention;
mod core_probe;
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
mod interface;
#[allow(unsafe_code)]
mod memory;
mod node_set;
pub mod panic_guard;
mod placement;
#[allow(unsafe_code)]
mod pool;
mod prefetch_queue;
mod progress;
#[allow(unsafe_code)]
mod shared_slice;
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
mod stall;
mod sync;
#[allow(unsafe_code)]
mod tcp;
mod topology;
mod wait;
#[allow(unsafe_code)]
mod write_prefetch;

use std::ops::Range;

pub use adoption::switch_tasks;
pub use affinity::{SystemThread, lower_thread_priority, restrict_service_threads, restrict_unpinned_threads};
pub use aligned_buffer::AlignedBuffer;
pub use bad_blocks::{is_unreadable_block, overwrite_blocks};
pub use barrier::Barrier;
pub use clock::{get_monotonic_ns, measure_cpu_ns};
pub use contention::RunDelayCounter;
pub use core_probe::CoreProbe;
#[cfg(target_os = "linux")]
pub use interface::{Interface, find_direct_interface, list_shared_subnet_interfaces};
pub use memory::{
    CACHE_LINE_BYTE_COUNT, HugeBuffer, fix_allocator_thresholds, load_into_cache, prefetch_bytes, prefetch_into_l1,
    prefetch_line, prefetch_value, release_free_memory,
};
pub use node_set::{NodeId, NodeSet, NodeSetIterator};
pub use placement::Placement;
pub use pool::{MAX_THREAD_COUNT, PoolOptions, ThreadPool};
pub use prefetch_queue::PrefetchQueue;
pub use progress::{WorkCounters, record_network_poll, record_work_unit};
pub use shared_slice::SharedSlice;
#[cfg(target_os = "linux")]
pub use stall::inject_thread_stalls;
pub use tcp::{count_retransmissions, shorten_retransmission_timeout};
pub use topology::CpuTopology;
pub use wait::{Backoff, WaitPolicy};

/// The largest group.
pub const MAX_RANK_COUNT: usize = 32;

/// Returns part `part_index` of `0..count`, split into `part_count` contiguous parts whose lengths differ by at most 1.
#[inline]
pub fn split_evenly(count: usize, part_count: usize, part_index: usize) -> Range<usize> {
    count * part_index / part_count..count * (part_index + 1) / part_count
}

/// Fails unless `share` is 0, since only Linux has timers that signal one thread.
#[cfg(not(target_os = "linux"))]
pub fn inject_thread_stalls(_pool: &ThreadPool, share: f64) -> std::io::Result<()> {
    if share == 0.0 { Ok(()) } else { Err(std::io::ErrorKind::Unsupported.into()) }
}
