//! Measures whether other programs still disturb the compute threads of an excluded rank.

use caldera_system::{ThreadPool, get_monotonic_ns};

const PROBE_INTERVAL_NS: u64 = 50_000_000;
/// Applies after a disturbed probe. Linux wakes a leader later if its probes have used up its share of the core.
const DISTURBED_PROBE_INTERVAL_NS: u64 = 250_000_000;
/// Linux lets a thread that has slept run for a few milliseconds, before it shares the core again.
const PROBE_DURATION_NS: u64 = 10_000_000;
/// A fork-join that takes this long had a descheduled thread.
const MIN_STALL_NS: u64 = 1_000_000;

pub struct ThreadProbe {
    next_probe_ns: u64,
    /// The start of the first probe after the last disturbed one.
    undisturbed_start_ns: Option<u64>,
}

impl ThreadProbe {
    pub fn new() -> Self {
        // The first probe waits too, so that a node that was only paused reports at once.
        Self { next_probe_ns: get_monotonic_ns() + PROBE_INTERVAL_NS, undisturbed_start_ns: None }
    }

    /// Probes `pool` if a probe is due, and returns for how long the probes have found it undisturbed.
    pub fn measure_undisturbed_ns(&mut self, pool: &ThreadPool) -> u64 {
        let start_ns = get_monotonic_ns();
        if start_ns >= self.next_probe_ns {
            let join_threads = || pool.disable_adoption(|| pool.run(|_| {}));
            // Waking the workers is no stall.
            join_threads();
            let (mut end_ns, mut is_disturbed) = (get_monotonic_ns(), false);
            while !is_disturbed && end_ns - start_ns < PROBE_DURATION_NS {
                join_threads();
                let previous_ns = std::mem::replace(&mut end_ns, get_monotonic_ns());
                is_disturbed = end_ns - previous_ns >= MIN_STALL_NS;
            }
            let is_undisturbed = !is_disturbed && end_ns - start_ns < PROBE_DURATION_NS + MIN_STALL_NS;
            self.undisturbed_start_ns = is_undisturbed.then(|| self.undisturbed_start_ns.unwrap_or(start_ns));
            self.next_probe_ns = end_ns + if is_undisturbed { PROBE_INTERVAL_NS } else { DISTURBED_PROBE_INTERVAL_NS };
        }
        self.undisturbed_start_ns.map_or(0, |undisturbed_start_ns| start_ns - undisturbed_start_ns)
    }
}
