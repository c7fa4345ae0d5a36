//! What a member does while the steps do without it: it applies every plan's page operations, and probes its own threads.

use caldera_system::get_monotonic_ns;

use super::Rank;
use crate::scheduler::ExcludedStatus;

const PROBE_INTERVAL_NS: u64 = 50_000_000;
/// Applies after a disturbed probe. Linux wakes a leader later if its probes have used up its share of the core.
const DISTURBED_PROBE_INTERVAL_NS: u64 = 250_000_000;
/// Linux lets a thread that has slept run for a few milliseconds, before it shares the core again.
const PROBE_DURATION_NS: u64 = 10_000_000;
/// A fork-join that takes this long had a descheduled thread.
const MIN_STALL_NS: u64 = 1_000_000;

#[derive(Default)]
pub(super) struct ThreadProbe {
    next_probe_ns: u64,
    /// The start of the first probe after the last disturbed one.
    undisturbed_start_ns: Option<u64>,
}

impl Rank {
    /// Tells the leader that this rank has applied the plan `step_id`.
    pub(super) fn report_excluded_status(&mut self, step_id: u64) {
        let start_ns = get_monotonic_ns();
        // The first probe waits too, so that a node that was only paused reports at once.
        let probe = self
            .thread_probe
            .get_or_insert(ThreadProbe { next_probe_ns: start_ns + PROBE_INTERVAL_NS, ..ThreadProbe::default() });
        if start_ns >= probe.next_probe_ns {
            // Waking the workers is no stall.
            self.pool.run(|_| {});
            let (mut end_ns, mut is_disturbed) = (get_monotonic_ns(), false);
            while !is_disturbed && end_ns - start_ns < PROBE_DURATION_NS {
                self.pool.run(|_| {});
                let previous_ns = std::mem::replace(&mut end_ns, get_monotonic_ns());
                is_disturbed = end_ns - previous_ns >= MIN_STALL_NS;
            }
            let is_undisturbed = !is_disturbed && end_ns - start_ns < PROBE_DURATION_NS + MIN_STALL_NS;
            probe.undisturbed_start_ns = is_undisturbed.then(|| probe.undisturbed_start_ns.unwrap_or(start_ns));
            probe.next_probe_ns = end_ns + if is_undisturbed { PROBE_INTERVAL_NS } else { DISTURBED_PROBE_INTERVAL_NS };
        }
        // The delays of the probes must not count against the first step after the return.
        self.run_delay_meter.take_delay_ns(&self.pool);
        let undisturbed_ns =
            probe.undisturbed_start_ns.map_or(0, |undisturbed_start_ns| start_ns - undisturbed_start_ns);
        self.control.iter().for_each(|control| control.report_status(ExcludedStatus { step_id, undisturbed_ns }));
    }
}
