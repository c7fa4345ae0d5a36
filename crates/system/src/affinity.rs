//! Which cores a thread may run on. It only affects speed, so a refusal leaves the thread as it was.

use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

#[cfg(target_os = "linux")]
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

/// A thread of any process, by its Linux thread ID. On other systems, no thread is listed or restricted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SystemThread(i32);

impl SystemThread {
    pub const CURRENT: Self = Self(0);

    pub fn list_threads(process_id: u32) -> impl Iterator<Item = Self> {
        let entries = std::fs::read_dir(format!("/proc/{process_id}/task")).into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok().map(Self))
    }

    /// Returns whether a listed thread is running or waiting for a core.
    pub fn is_runnable(self) -> bool {
        let status = std::fs::read_to_string(format!("/proc/{0}/task/{0}/stat", self.0)).unwrap_or_default();
        status.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with('R'))
    }

    /// Returns the total time for which a listed thread has run, or `None` if the kernel does not report it.
    pub fn read_run_time(self) -> Option<Duration> {
        let statistics = std::fs::read_to_string(format!("/proc/{0}/task/{0}/schedstat", self.0)).ok()?;
        statistics.split(' ').next()?.parse().ok().filter(|&run_ns| run_ns > 0).map(Duration::from_nanos)
    }

    /// Returns no core if the thread has ended.
    pub fn list_allowed_cores(self) -> Vec<usize> {
        #[cfg(target_os = "linux")]
        if let Ok(cpu_set) = sched_getaffinity(Pid::from_raw(self.0)) {
            return (0..CpuSet::MAX_CPU).filter(|&core| cpu_set.is_set(core)).collect();
        }
        Vec::new()
    }

    #[cfg(target_os = "linux")]
    pub fn set_allowed_cores(self, cores: &[usize]) {
        let mut cpu_set = CpuSet::new();
        cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| cpu_set.set(core));
        let _ = sched_setaffinity(Pid::from_raw(self.0), &cpu_set);
    }

    #[cfg(not(target_os = "linux"))]
    pub fn set_allowed_cores(self, _cores: &[usize]) {}
}

/// The cores that the main thread had before it pinned itself, which it does only as the driver of a benchmark.
static UNPINNED_MAIN_THREAD_CORES: OnceLock<Vec<usize>> = OnceLock::new();

/// The running threads of this process that have called `pin_current_thread`.
fn lock_pinned_threads() -> MutexGuard<'static, Vec<SystemThread>> {
    static PINNED_THREADS: Mutex<Vec<SystemThread>> = Mutex::new(Vec::new());
    PINNED_THREADS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Keeps a thread in `lock_pinned_threads` until it ends, since the kernel reuses its ID.
#[cfg(target_os = "linux")]
struct PinnedThreadEntry(SystemThread);

#[cfg(target_os = "linux")]
impl PinnedThreadEntry {
    fn add_current_thread() -> Self {
        let thread = SystemThread(rustix::thread::gettid().as_raw_pid());
        lock_pinned_threads().push(thread);
        Self(thread)
    }
}

#[cfg(target_os = "linux")]
impl Drop for PinnedThreadEntry {
    fn drop(&mut self) {
        lock_pinned_threads().retain(|&thread| thread != self.0);
    }
}

pub(crate) fn pin_current_thread(core: Option<usize>) {
    let Some(core) = core else { return };
    #[cfg(target_os = "linux")]
    {
        thread_local!(static ENTRY: PinnedThreadEntry = PinnedThreadEntry::add_current_thread());
        ENTRY.with(|_| {});
    }
    if std::thread::current().name() == Some("main") {
        UNPINNED_MAIN_THREAD_CORES.get_or_init(|| SystemThread::CURRENT.list_allowed_cores());
    }
    SystemThread::CURRENT.set_allowed_cores(&[core]);
}

/// Returns the cores of this process's unpinned threads, which `restrict_unpinned_threads` may change at any time.
pub(crate) fn list_service_cores() -> Vec<usize> {
    let main_thread = SystemThread(std::process::id().cast_signed());
    UNPINNED_MAIN_THREAD_CORES.get().cloned().unwrap_or_else(|| main_thread.list_allowed_cores())
}

/// Restricts every thread of a process that is not pinned to one core, and the threads that those spawn, to `cores`.
pub fn restrict_unpinned_threads(process_id: u32, cores: &[usize]) {
    let unpinned_threads =
        SystemThread::list_threads(process_id).filter(|thread| thread.list_allowed_cores().len() > 1);
    unpinned_threads.for_each(|thread| thread.set_allowed_cores(cores));
}

/// Like `restrict_unpinned_threads` for this process, but also moves the threads that have a single service core.
pub fn restrict_service_threads(cores: &[usize]) {
    let (previous_cores, pinned_threads) = (list_service_cores(), lock_pinned_threads().clone());
    let has_service_cores = |thread: &SystemThread| {
        let allowed_cores = thread.list_allowed_cores();
        allowed_cores.len() > 1 || allowed_cores == previous_cores && !pinned_threads.contains(thread)
    };
    let threads = SystemThread::list_threads(std::process::id());
    threads.filter(has_service_cores).for_each(|thread| thread.set_allowed_cores(cores));
}

/// Gives the calling thread, and the threads that it spawns, the lowest priority. Only Linux has one for each thread.
pub fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::setpriority_process(None, 19);
}
