//! Which cores a thread may run on. It only affects speed, so a refusal leaves the thread as it was.

#[cfg(target_os = "linux")]
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

#[cfg(target_os = "linux")]
fn set_affinity(thread: Option<Pid>, cores: &[usize]) {
    let mut cpu_set = CpuSet::new();
    cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| cpu_set.set(core));
    let _ = sched_setaffinity(thread, &cpu_set);
}

#[cfg(target_os = "linux")]
pub(crate) fn pin_current_thread(core: Option<usize>) {
    core.inspect(|&core| set_affinity(None, &[core]));
}

/// Restricts every thread of this process that is not pinned to one core, and the threads that those spawn, to `cores`.
#[cfg(target_os = "linux")]
pub fn restrict_unpinned_threads(cores: &[usize]) {
    let entries = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    for thread in entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)) {
        if sched_getaffinity(Some(thread)).is_ok_and(|cpu_set| cpu_set.count() > 1) {
            set_affinity(Some(thread), cores);
        }
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn pin_current_thread(_core: Option<usize>) {}

#[cfg(not(target_os = "linux"))]
pub fn restrict_unpinned_threads(_cores: &[usize]) {}
