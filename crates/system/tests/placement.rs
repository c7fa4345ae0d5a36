use std::path::Path;

use caldera_system::{CpuTopology, Placement, WaitPolicy};

fn create_flat_topology(core_ids: impl IntoIterator<Item = usize>) -> CpuTopology {
    CpuTopology::read_directory(Path::new("/nonexistent"), &Vec::from_iter(core_ids))
}

/// Two NUMA nodes of two caches of four physical cores. As on Linux, cores `i` and `i + 16` are siblings.
fn create_workstation_topology() -> CpuTopology {
    let directory = tempfile::tempdir().unwrap();
    for id in 0..32 {
        let (core_directory, physical_core) = (directory.path().join(format!("cpu{id}")), id % 16);
        for name in ["topology", "cache/index3", &format!("node{}", physical_core / 8)] {
            std::fs::create_dir_all(core_directory.join(name)).unwrap();
        }
        let (siblings, first) = (format!("{physical_core},{}\n", physical_core + 16), physical_core / 4 * 4);
        std::fs::write(core_directory.join("topology/thread_siblings_list"), siblings).unwrap();
        let cache_cores = format!("{first}-{},{}-{}\n", first + 3, first + 16, first + 19);
        std::fs::write(core_directory.join("cache/index3/shared_cpu_list"), cache_cores).unwrap();
    }
    CpuTopology::read_directory(directory.path(), &Vec::from_iter(0..32))
}

#[test]
fn one_rank_uses_every_numa_node_cache_and_physical_core_before_a_sibling() {
    let topology = create_workstation_topology();
    let get_cores = |thread_count| Placement::new(&topology, 1, Some(thread_count)).rank_cores.concat();
    assert_eq!(get_cores(2), [0, 8]);
    assert_eq!(get_cores(8), [0, 1, 4, 5, 8, 9, 12, 13]);
    assert_eq!(get_cores(16), Vec::from_iter(0..16));
    assert_eq!(get_cores(30)[..4], [0, 16, 1, 17]);
    assert_eq!(Placement::new(&topology, 1, Some(30)).service_cores, [23, 31]);
    assert_eq!(topology.list_numa_nodes(&get_cores(8)), [0, 1]);
}

#[test]
fn one_rank_gets_a_thread_for_each_physical_core_and_leaves_the_siblings_to_the_api() {
    let placement = Placement::new(&create_workstation_topology(), 1, None);
    assert_eq!(
        (placement.rank_cores.concat(), placement.service_cores),
        (Vec::from_iter(0..16), Vec::from_iter(16..32))
    );
}

#[test]
fn ranks_share_no_physical_core_and_stay_in_one_numa_node() {
    let topology = create_workstation_topology();
    let rank_cores = Placement::new(&topology, 8, None).rank_cores;
    assert_eq!((&rank_cores[0][..], &rank_cores[7][..]), (&[0, 16, 1, 17][..], &[14, 30, 15][..]));
    assert_eq!([3, 4].map(|rank| topology.list_numa_nodes(&rank_cores[rank])), [[0], [1]]);
}

#[test]
fn ranks_with_enough_cores_spin_on_disjoint_allowed_cores() {
    let placement = Placement::new(&create_flat_topology([4, 5, 6, 7, 12, 13, 14]), 2, None);
    assert_eq!(placement.wait_policy, WaitPolicy::Spin);
    assert_eq!(placement.rank_cores, [[4, 5, 6], [7, 12, 13]]);
}

#[test]
fn cores_are_left_for_the_api_unless_threads_are_requested() {
    let topology = create_flat_topology(0..32);
    let placement = Placement::new(&topology, 8, None);
    assert_eq!(placement.thread_counts, [4, 3, 4, 3, 4, 3, 4, 3]);
    assert_eq!((&placement.rank_cores[3][..], &placement.service_cores[..]), (&[12, 13, 14][..], &[7, 15, 23, 31][..]));
    assert_eq!(Placement::new(&topology, 1, None).thread_counts, [28]);
    assert_eq!(Placement::new(&topology, 7, None).thread_counts, [4; 7]);
    assert_eq!(Placement::new(&topology, 8, Some(4)).thread_counts, [4; 8]);
}

#[test]
fn threads_are_not_pinned_if_they_outnumber_the_cores_or_have_a_quota() {
    let summarize = |placement: Placement| (placement.wait_policy, placement.thread_counts, placement.rank_cores.len());
    assert_eq!(summarize(Placement::new(&create_flat_topology(0..2), 8, None)), (WaitPolicy::Park, vec![1; 8], 0));
    assert_eq!(summarize(Placement::new(&create_flat_topology(0..4), 2, Some(3))), (WaitPolicy::Park, vec![3; 2], 0));
    assert_eq!(summarize(Placement::new(&CpuTopology::from_core_count(4), 2, None)), (WaitPolicy::Spin, vec![2; 2], 0));
}
