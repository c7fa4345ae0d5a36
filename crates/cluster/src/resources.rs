//! The cores, memory and disk of this machine, and the defaults that follow from them.

use std::fs::{File, OpenOptions, TryLockError};
use std::path::Path;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use sysinfo::System;

use crate::certificates::create_private_directory;

/// The share of the memory left by the weights that the KV cache gets by default.
const KV_MEMORY_PERCENT: u64 = 75;
const LOCK_FILE_NAME: &str = "lock";

/// Returns the cores that the process had at the first call, before it restricted any of its threads.
pub fn get_core_count() -> usize {
    caldera_system::CpuTopology::detect().get_core_count()
}

/// Returns the compute threads of each of `rank_count` ranks that share `core_count` cores. Some cores stay free,
/// because a spinning thread that is preempted by the API or by a client stalls the whole group.
pub fn get_default_thread_count(core_count: usize, rank_count: usize) -> usize {
    let reserved_core_count = if core_count >= 16 { 2 } else { 1 };
    (core_count.saturating_sub(reserved_core_count) / rank_count).clamp(1, caldera_system::MAX_THREAD_COUNT)
}

/// Returns the memory that this process can allocate without swapping, within the limit of its control group.
pub fn get_available_memory() -> u64 {
    let mut system = System::new();
    system.refresh_memory();
    // The free memory of a control group excludes its page cache, which is reclaimable.
    let group_memory = system.cgroup_limits().map(|limits| limits.total_memory.saturating_sub(limits.rss));
    let membership = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let nested_memory = get_nested_group_memory(Path::new("/sys/fs/cgroup"), &membership);
    group_memory.into_iter().chain(nested_memory).fold(system.available_memory(), u64::min)
}

/// Returns the least unused memory of the cgroup v2 in `membership` and its ancestors, such as under systemd's
/// `MemoryMax` or `MemoryHigh`, above which the kernel throttles the process. `sysinfo` reads only the root of the hierarchy, which has a limit only in a container.
fn get_nested_group_memory(root: &Path, membership: &str) -> Option<u64> {
    let read_unused_memory = |group: &Path| {
        let read_file = |name: &str| std::fs::read_to_string(root.join(group).join(name)).ok();
        let read_limit = |name: &str| read_file(name)?.trim().parse::<u64>().ok();
        let limit = ["memory.max", "memory.high"].into_iter().filter_map(read_limit).min()?;
        let used = read_file("memory.stat")?.lines().find_map(|line| line.strip_prefix("anon ")?.parse().ok())?;
        Some(limit.saturating_sub(used))
    };
    let group = membership.lines().find_map(|line| line.strip_prefix("0::/"))?;
    Path::new(group).ancestors().filter_map(read_unused_memory).min()
}

pub fn get_available_disk(directory: &Path) -> Result<u64> {
    read_file_system(directory).map(|statistics| statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// Returns a quarter of the size of the file system of `directory`.
pub fn get_default_kv_disk(directory: &Path) -> Result<u64> {
    read_file_system(directory).map(|statistics| statistics.f_blocks.saturating_mul(statistics.f_frsize) / 4)
}

fn read_file_system(directory: &Path) -> Result<rustix::fs::StatVfs> {
    let existing_directory = directory.ancestors().find(|path| path.exists()).unwrap_or(directory);
    rustix::fs::statvfs(existing_directory)
        .with_context(|| format!("cannot read the free space of {}", directory.display()))
}

/// Returns the KV memory of a rank, or an error if `weights`, which includes buffers, and `configured` exceed `available`.
pub fn plan_kv_memory(weights: ByteSize, configured: Option<ByteSize>, available: ByteSize) -> Result<ByteSize> {
    let needed = weights + configured.unwrap_or_default();
    if needed >= available {
        let kv_part = configured.map(|kv_memory| format!(" and {kv_memory} of KV memory")).unwrap_or_default();
        bail!(
            "this rank needs {} bytes ({weights} of weights and buffers{kv_part}), and {} bytes ({available}) are available; \
             add ranks, free memory, or change kv_memory or memory_limit",
            needed.0,
            available.0
        );
    }
    Ok(configured.unwrap_or(ByteSize((available.0 - weights.0) / 100 * KV_MEMORY_PERCENT)))
}

/// Creates `directory` and locks it until the returned file is closed or the process ends.
pub fn lock_directory(directory: &Path) -> Result<File> {
    create_private_directory(directory)?;
    let path = directory.join(LOCK_FILE_NAME);
    let file = OpenOptions::new().write(true).create(true).truncate(false).open(&path);
    let file = file.with_context(|| format!("cannot open {}", path.display()))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => bail!(
            "another process uses the data directory {}; stop it, or choose another directory",
            directory.display()
        ),
        Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("cannot lock {}", path.display())),
    }
}

/// Returns an error if another process holds the lock of `directory`. Creates nothing.
pub fn check_directory_unlocked(directory: &Path) -> Result<()> {
    if directory.join(LOCK_FILE_NAME).exists() {
        lock_directory(directory)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_limit_among_the_cgroup_ancestors_applies() {
        let root = tempfile::tempdir().unwrap();
        for (group, limit, used) in [("a", "1000", 700), ("a/b", "max", 10), ("a/b/c", "500", 10), ("d", "max", 0)] {
            let directory = root.path().join(group);
            std::fs::create_dir(&directory).unwrap();
            std::fs::write(directory.join("memory.max"), format!("{limit}\n")).unwrap();
            std::fs::write(directory.join("memory.stat"), format!("anon {used}\nfile 200\nanon_thp 0\n")).unwrap();
        }
        assert_eq!(get_nested_group_memory(root.path(), "1:cpu:/d\n0::/a/b/c\n"), Some(300));
        assert_eq!(get_nested_group_memory(root.path(), "0::/d\n"), None);
        assert_eq!(get_nested_group_memory(root.path(), ""), None);
        std::fs::write(root.path().join("a/b/memory.high"), "200\n").unwrap();
        assert_eq!(get_nested_group_memory(root.path(), "0::/a/b/c\n"), Some(190));
    }
}
