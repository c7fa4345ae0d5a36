//! Which logical cores share a physical core, a last-level cache and a NUMA node.

use std::path::Path;
use std::sync::LazyLock;

use crate::affinity::SystemThread;

/// The fields are in the order that puts cores next to those with which they share the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogicalCore {
    pub numa_node: usize,
    /// The lowest ID of the logical cores that share the L3 cache.
    pub cache: usize,
    /// The lowest ID of the SMT siblings.
    pub physical_core: usize,
    pub id: usize,
}

/// The logical cores that a process may use.
#[derive(Clone, Debug)]
pub struct CpuTopology {
    /// Sorted.
    pub(crate) cores: Vec<LogicalCore>,
    /// False if the IDs are unknown, or if a CPU quota grants fewer cores than the affinity mask.
    pub(crate) allows_pinning: bool,
}

impl CpuTopology {
    /// Returns the cores that the process had at the first call, before it restricted any of its threads.
    pub fn detect() -> &'static Self {
        static TOPOLOGY: LazyLock<CpuTopology> = LazyLock::new(|| {
            let core_count = std::thread::available_parallelism().map_or(1, usize::from);
            let core_ids = SystemThread::CURRENT.list_allowed_cores();
            match core_ids.len() == core_count {
                true => CpuTopology::read_directory(Path::new("/sys/devices/system/cpu"), &core_ids),
                false => CpuTopology::from_core_count(core_count),
            }
        });
        &TOPOLOGY
    }

    /// Returns `core_count` physical cores with one cache, whose IDs are unknown.
    pub fn from_core_count(core_count: usize) -> Self {
        let cores = (0..core_count).map(|id| LogicalCore { numa_node: 0, cache: 0, physical_core: id, id }).collect();
        Self { cores, allows_pinning: false }
    }

    /// Reads the description of `core_ids` from Linux's `cpu` directory. A virtual machine may omit any part of it.
    pub fn read_directory(directory: &Path, core_ids: &[usize]) -> Self {
        let read_core = |&id: &usize| {
            let directory = directory.join(format!("cpu{id}"));
            let read_first_id = |name: &str| {
                std::fs::read_to_string(directory.join(name)).ok()?.split([',', '-', '\n']).next()?.parse().ok()
            };
            let mut entries = std::fs::read_dir(&directory).into_iter().flatten().flatten();
            let numa_node = entries.find_map(|entry| entry.file_name().to_str()?.strip_prefix("node")?.parse().ok());
            LogicalCore {
                numa_node: numa_node.unwrap_or(0),
                cache: read_first_id("cache/index3/shared_cpu_list").unwrap_or(0),
                physical_core: read_first_id("topology/thread_siblings_list").unwrap_or(id),
                id,
            }
        };
        let mut cores: Vec<_> = core_ids.iter().map(read_core).collect();
        cores.sort_unstable();
        Self { cores, allows_pinning: true }
    }

    pub fn get_core_count(&self) -> usize {
        self.cores.len()
    }

    pub fn count_physical_cores(&self) -> usize {
        self.cores.chunk_by(|left, right| left.physical_core == right.physical_core).count()
    }

    /// Orders the cores to which a thread of `original_id` may move: that core, then those of its cache, then those of its
    /// NUMA node.
    pub(crate) fn get_move_cost(&self, original_id: usize, target_id: usize) -> [bool; 3] {
        let find_core = |id: usize| self.cores.iter().find(|core| core.id == id);
        find_core(original_id).zip(find_core(target_id)).map_or([true; 3], |(original, target)| {
            [original.numa_node != target.numa_node, original.cache != target.cache, original.id != target.id]
        })
    }

    /// Returns the NUMA nodes of `core_ids`, or of all cores if it is empty.
    pub fn list_numa_nodes(&self, core_ids: &[usize]) -> Vec<usize> {
        let cores = self.cores.iter().filter(|core| core_ids.is_empty() || core_ids.contains(&core.id));
        let mut numa_nodes: Vec<_> = cores.map(|core| core.numa_node).collect();
        numa_nodes.dedup();
        numa_nodes
    }

    /// Spreads the memory that the calling thread and its future threads touch first over the NUMA nodes of `core_ids`.
    /// Any thread may compute any part of a matrix, so this uses all of their memory controllers equally. Otherwise the
    /// weights would lie wherever the loading threads happened to run.
    pub fn interleave_memory(&self, core_ids: &[usize]) {
        if self.list_numa_nodes(&[]).len() > 1 {
            crate::memory::set_interleave_policy(&self.list_numa_nodes(core_ids));
        }
    }
}
