//! Groups that form after all processes have restarted, with up to f nodes absent.

use caldera_system::NodeSet;

use crate::histories::{History, Step};
use crate::world::{CaughtUpRule, Event, IDENTITY};

fn start_group(node_count: usize, max_missing_count: usize) -> History {
    History::start(node_count, max_missing_count, CaughtUpRule::AtSync).repair_cuts(false).clone()
}

impl History {
    /// Restarts every process, applies `disk_faults`, and lets the start delay pass without `absent_nodes`.
    fn restart_all_nodes(&mut self, disk_faults: &[Event], absent_nodes: &[usize]) -> &mut Self {
        for rank in self.world.get_all_nodes() {
            self.world.apply_event(Event::Restart { rank, has_empty_disk: false, identity: IDENTITY });
        }
        disk_faults.iter().for_each(|&event| self.world.apply_event(event));
        self.isolate_nodes(absent_nodes).apply_step(Step::Inject(Event::EndStartDelay))
    }

    fn may_lack_writes(&self) -> bool {
        self.world.get_epoch(self.list_serving_nodes()[0]).unwrap().may_lack_writes
    }
}

fn empty_disk(rank: usize) -> Event {
    Event::Restart { rank, has_empty_disk: true, identity: IDENTITY }
}

fn list_subsets(node_count: usize, max_size: usize) -> impl Iterator<Item = Vec<usize>> {
    let create_subset = move |bits: u32| Vec::from_iter((0..node_count).filter(|node| bits >> node & 1 == 1));
    (0..1 << node_count).map(create_subset).filter(move |nodes| nodes.len() <= max_size)
}

#[test]
fn group_starts_by_itself_with_at_most_f_absent_nodes_and_f_plus_2_merged_stores() {
    for (node_count, max_missing_count) in [(4, 0), (3, 1), (4, 1), (5, 2), (6, 2), (8, 3)] {
        for absent_count in 1..=max_missing_count + 1 {
            let mut history = start_group(node_count, max_missing_count);
            let nodes = history.restart_all_nodes(&[], &Vec::from_iter(0..absent_count)).list_serving_nodes();
            let is_expected = absent_count <= max_missing_count && node_count - absent_count >= max_missing_count + 2;
            let expected_nodes = Vec::from_iter((absent_count..node_count).filter(|_| is_expected));
            assert_eq!(nodes, expected_nodes, "{node_count} nodes, f = {max_missing_count}");
            assert!(!is_expected || history.may_lack_writes());
        }
    }
}

/// `list_serving_nodes` fails if a group has served without the latest write.
#[test]
fn no_group_lacks_a_write_after_any_empty_disks_and_one_restored_disk() {
    for (node_count, max_missing_count) in [(4, 1), (5, 2), (6, 2)] {
        // The other nodes confirm a write.
        let previous =
            start_group(node_count, max_missing_count).isolate_nodes(&Vec::from_iter(0..max_missing_count)).clone();
        assert_eq!(previous.list_serving_nodes(), Vec::from_iter(max_missing_count..node_count));
        let mut served_count = 0;
        for absent_count in 1..=max_missing_count {
            let member_count = node_count - absent_count;
            for empty_nodes in list_subsets(member_count, member_count) {
                for rank in NodeSet::from_count(member_count) {
                    let mut disk_faults = vec![Event::RestoreDisk { rank }];
                    disk_faults.extend(empty_nodes.iter().copied().map(empty_disk));
                    let mut history = previous.clone();
                    history.restart_all_nodes(&disk_faults, &Vec::from_iter(member_count..node_count));
                    served_count += usize::from(!history.list_serving_nodes().is_empty());
                }
            }
        }
        assert!(served_count > 0, "{node_count} nodes, f = {max_missing_count}");
    }
}

#[test]
fn f_stores_of_running_processes_are_too_few() {
    let mut history = start_group(5, 2);
    assert_eq!(history.isolate_nodes(&[3, 4]).list_serving_nodes(), [0, 1, 2]);
    history.world.apply_event(empty_disk(0));
    assert!(
        history.isolate_nodes(&[1, 2]).apply_step(Step::Inject(Event::EndStartDelay)).list_serving_nodes().is_empty()
    );
    assert_eq!(history.isolate_nodes(&[1]).list_serving_nodes(), [0, 2, 3, 4]);
}

#[test]
fn second_epoch_of_restarted_nodes_may_still_lack_writes() {
    let mut history = start_group(6, 2);
    assert!(history.restart_all_nodes(&[], &[0, 1]).may_lack_writes());
    assert!(history.apply_step(Step::Inject(Event::Fail { rank: 2 })).may_lack_writes());
    assert!(!history.repair_cuts(false).may_lack_writes());
    assert!(!history.isolate_nodes(&[0, 1]).may_lack_writes());
}
