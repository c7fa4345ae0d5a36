//! Moves a pinned, spinning thread off a core that another program keeps busy, and back when that core is idle again.
//!
//! A descheduled thread delays every fork-join of its rank by a time slice. Each thread checks its own run delay while it
//! spins, so an idle node does no work for this. See journal/contended-cores.md.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::affinity::{SystemThread, list_service_cores};
use crate::topology::CpuTopology;

/// Five of the ticks in which Linux reports the load of a core.
const WINDOW_NS: u64 = 50_000_000;
/// A core is contended if its thread was ready but not running for this share of a window.
const MIN_DELAY_SHARE: f64 = 0.05;
/// A thread returns to a core that was busy for at most `MIN_DELAY_SHARE` of this time.
const RETURN_WINDOW_NS: u64 = 1_000_000_000;

/// A load that was measured across the move of another thread would lead both to the same core.
static LAST_MOVE_NS: AtomicU64 = AtomicU64::new(0);

/// The time for which one thread was ready to run, but the kernel ran something else.
pub struct RunDelayCounter {
    statistics_file: File,
    total_ns: u64,
}

impl RunDelayCounter {
    /// Returns the counter of the calling thread, or `None` if the kernel has none. Only Linux has.
    pub fn open() -> Option<Self> {
        let mut counter = Self { statistics_file: File::open("/proc/thread-self/schedstat").ok()?, total_ns: 0 };
        counter.total_ns = counter.read_total_ns()?;
        Some(counter)
    }

    fn read_total_ns(&self) -> Option<u64> {
        let mut bytes = [0; 64];
        let byte_count = self.statistics_file.read_at(&mut bytes, 0).ok()?;
        str::from_utf8(&bytes[..byte_count]).ok()?.split(' ').nth(1)?.parse().ok()
    }

    /// Returns the delay since the last call. It takes about 2 us.
    pub fn take_delay_ns(&mut self) -> u64 {
        let previous_ns = self.total_ns;
        self.total_ns = self.read_total_ns().unwrap_or(previous_ns);
        self.total_ns.saturating_sub(previous_ns)
    }
}

#[derive(Clone, Copy)]
struct CoreTicks {
    busy_count: u64,
    idle_count: u64,
}

/// The cumulative load of each core.
struct LoadSample {
    time_ns: u64,
    cores: BTreeMap<usize, CoreTicks>,
}

impl LoadSample {
    /// `text` has the format of `/proc/stat`.
    fn parse(text: &str, time_ns: u64) -> Self {
        let parse_line = |line: &str| {
            let (core, counts) = line.strip_prefix("cpu")?.split_once(' ')?;
            let counts: Vec<u64> = counts.split(' ').map_while(|count| count.parse().ok()).collect();
            let &[user, nice, system, idle, io_wait, interrupt, soft_interrupt] = counts.first_chunk()?;
            let busy_count = user + nice + system + interrupt + soft_interrupt;
            Some((core.parse().ok()?, CoreTicks { busy_count, idle_count: idle + io_wait }))
        };
        Self { time_ns, cores: text.lines().filter_map(parse_line).collect() }
    }

    /// Returns 1 for a core that either sample lacks.
    fn compute_busy_share(&self, earlier: &Self, core: usize) -> f64 {
        let Some((start, end)) = earlier.cores.get(&core).zip(self.cores.get(&core)) else { return 1.0 };
        match (end.busy_count.saturating_sub(start.busy_count), end.idle_count.saturating_sub(start.idle_count)) {
            (_, 0) => 1.0,
            (busy_count, idle_count) => busy_count as f64 / (busy_count + idle_count) as f64,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct CoreMove {
    original_core: usize,
    target_core: usize,
}

/// Returns the core to which a thread should move from `position.target_core`, where it had `delay_share`.
fn choose_core(
    position: CoreMove,
    delay_share: f64,
    service_cores: &[usize],
    topology: &CpuTopology,
    get_busy_share: impl Fn(usize) -> f64,
) -> Option<usize> {
    let spare_cores = if delay_share >= MIN_DELAY_SHARE { service_cores } else { &[] };
    let max_busy_share = MIN_DELAY_SHARE.max(delay_share / 2.0);
    let cores = spare_cores.iter().copied().chain([position.original_core]);
    cores
        .filter(|&core| core != position.target_core && get_busy_share(core) <= max_busy_share)
        .min_by_key(|&core| topology.get_move_cost(position.original_core, core))
}

/// Returns the service cores. If none are reserved, so that they include `original_core`, it leaves out those of the process's
/// pinned threads, which look idle while those wait for the calling thread.
fn list_spare_cores(original_core: usize) -> Vec<usize> {
    let mut cores = list_service_cores();
    if cores.contains(&original_core) {
        for thread in SystemThread::list_threads(std::process::id()) {
            if let [pinned_core] = thread.list_allowed_cores()[..] {
                cores.retain(|&core| core != pinned_core);
            }
        }
    }
    cores
}

struct ContentionMonitor {
    counter: Option<RunDelayCounter>,
    window_start_ns: u64,
    /// Kept while the core is contended or the thread has moved, with whether it was taken for the first reason.
    last_sample: Option<(LoadSample, bool)>,
    last_move: Option<CoreMove>,
}

impl ContentionMonitor {
    #[cold]
    fn finish_window(&mut self, now_ns: u64) {
        let duration_ns = now_ns - std::mem::replace(&mut self.window_start_ns, now_ns);
        let delay_share = self.counter.as_mut().map_or(0, RunDelayCounter::take_delay_ns) as f64 / duration_ns as f64;
        let is_contended = delay_share >= MIN_DELAY_SHARE;
        if !is_contended {
            self.last_sample.take_if(|_| self.last_move.is_none());
            let Some((sample, was_contended)) = &mut self.last_sample else { return };
            *was_contended = false;
            if now_ns - sample.time_ns < RETURN_WINDOW_NS {
                return;
            }
        }
        let [current_core] = SystemThread::CURRENT.list_allowed_cores()[..] else { return };
        // The supervisor of a local group, or an operator, may have pinned the thread elsewhere.
        self.last_move.take_if(|last_move| last_move.target_core != current_core);
        let position = self.last_move.unwrap_or(CoreMove { original_core: current_core, target_core: current_core });
        let sample = LoadSample::parse(&std::fs::read_to_string("/proc/stat").unwrap_or_default(), now_ns);
        // One contended window moves no thread.
        if let Some((earlier, _)) = self.last_sample.take().filter(|&(_, was_contended)| was_contended == is_contended)
        {
            let get_busy_share = |core| sample.compute_busy_share(&earlier, core);
            let spare_cores = list_spare_cores(position.original_core);
            let core = choose_core(position, delay_share, &spare_cores, CpuTopology::detect(), get_busy_share);
            let claim_move = |last_ns| (last_ns <= earlier.time_ns).then_some(now_ns);
            if let Some(core) = core
                && LAST_MOVE_NS.fetch_update(Ordering::Relaxed, Ordering::Relaxed, claim_move).is_ok()
            {
                SystemThread::CURRENT.set_allowed_cores(&[core]);
                self.last_move = (core != position.original_core).then_some(CoreMove { target_core: core, ..position });
            }
        }
        self.last_sample = Some((sample, is_contended));
    }
}

/// A spinning thread calls this in its waits, with the monotonic time.
#[inline]
pub(crate) fn avoid_contended_core(now_ns: u64) {
    thread_local!(static MONITOR: RefCell<Option<ContentionMonitor>> = const { RefCell::new(None) });
    MONITOR.with_borrow_mut(|monitor| {
        let monitor = monitor.get_or_insert_with(|| ContentionMonitor {
            counter: RunDelayCounter::open(),
            window_start_ns: now_ns,
            last_sample: None,
            last_move: None,
        });
        if now_ns - monitor.window_start_ns >= WINDOW_NS {
            monitor.finish_window(now_ns);
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_share_comes_from_two_samples_of_the_kernel_statistics() {
        let earlier =
            LoadSample::parse("cpu  9 9 9 9 9 9 9 0\ncpu0 10 0 5 100 0 0 0 0\ncpu1 7 0 0 50 0 0 0\nintr 1", 0);
        let later = LoadSample::parse("cpu  9 9 9 9 9 9 9 0\ncpu0 10 1 5 102 1 0 0 9\ncpu1 12 0 0 50 0 0 0\ncpu2 1", 1);
        assert_eq!([0, 1, 2].map(|core| later.compute_busy_share(&earlier, core)), [0.25, 1.0, 1.0]);
    }

    #[test]
    fn thread_leaves_only_for_a_less_busy_core_and_returns_when_its_own_is_idle() {
        let choose = |target_core, delay_share, busy_shares: [f64; 4]| {
            let (position, topology) = (CoreMove { original_core: 0, target_core }, CpuTopology::from_core_count(4));
            choose_core(position, delay_share, &[2, 3], &topology, |core| busy_shares[core])
        };
        assert_eq!(choose(0, 0.5, [1.0, 0.0, 0.8, 0.2]), Some(3));
        assert_eq!(choose(0, 0.1, [1.0, 0.0, 0.8, 0.2]), None);
        assert_eq!(choose(0, 0.0, [1.0, 0.0, 0.0, 0.0]), None);
        assert_eq!(choose(3, 0.0, [1.0, 0.0, 0.0, 1.0]), None);
        assert_eq!(choose(3, 0.0, [0.0, 0.0, 0.0, 1.0]), Some(0));
        assert_eq!(choose(3, 0.5, [0.2, 0.0, 0.0, 1.0]), Some(0));
        assert_eq!(choose(3, 0.5, [1.0, 0.0, 0.0, 1.0]), Some(2));
    }
}
