//! Groups whose members may lack confirmed writes, because a machine or a disk was replaced.

use caldera_cluster::formation::{MachineId, Waiver};
use caldera_system::NodeSet;

use crate::histories::History;
use crate::shared::Shared;
use crate::world::{CaughtUpRule, Event, IDENTITY, Process};

#[test]
fn replaced_process_forms_no_reduced_group_until_it_has_caught_up_again() {
    for restarts_witness in [false, true] {
        let mut history = History::start(3, 1, CaughtUpRule::AtSync);
        let replaced_process = history.repair_cuts(false).isolate_node(2).world.processes[2].clone();
        assert_eq!(history.restart_node(2, true).repair_cuts(false).list_serving_nodes(), [0, 1, 2]);
        if restarts_witness {
            assert_eq!(history.restart_node(0, false).list_serving_nodes(), [0, 1, 2]);
        }
        assert_eq!(history.isolate_node(0).list_serving_nodes(), [1, 2]);
        history.world.replace_process(2, replaced_process);
        assert!(history.isolate_node(1).list_serving_nodes().is_empty());
        assert!(history.repair_cuts(false).list_serving_nodes().starts_with(&[0, 1]));
        assert!(history.world.processes[0].formation.get_own_announcement().connected_peers.contains(2));
    }
}

#[test]
fn group_of_restarted_nodes_may_lack_writes_until_the_absent_node_has_merged() {
    let may_lack_writes = |history: &mut History| history.world.get_epoch(1).unwrap().may_lack_writes;
    let mut history = History::start(4, 1, CaughtUpRule::AtSync);
    assert!(!may_lack_writes(history.repair_cuts(false).isolate_node(0)));
    for rank in 1..4 {
        history.world.apply_event(Event::Restart { rank, has_empty_disk: false, identity: IDENTITY });
    }
    assert!(may_lack_writes(history.isolate_node(0).run_failover(0)));
    // This group needs no waiver, because two members are caught up with the previous one.
    assert!(may_lack_writes(history.restart_node(1, false)));
    assert!(!may_lack_writes(history.repair_cuts(false)));
    assert!(!may_lack_writes(history.isolate_node(0)));
}

/// Returns the nodes that serve on each side of a partition: the old nodes 1 and 2, and node 0 with their successors.
/// No message passes between the sides, so each is also a whole history without a replaced machine.
fn list_serving_nodes_by_side(is_new_machine: bool) -> [Vec<usize>; 2] {
    let mut replaced_side = History::start(3, 1, CaughtUpRule::AtSync);
    let mut successor_side = replaced_side.repair_cuts(false).isolate_node(0).clone();
    successor_side.restart_node(1, true).restart_node(2, true);
    for rank in 1..3 {
        successor_side.world.run_handler(rank, |formation, now_ns| {
            formation.handle_machine_history(NodeSet::EMPTY, is_new_machine, now_ns)
        });
    }
    successor_side.repair_cuts(false);
    [replaced_side, successor_side].map(|side| side.list_serving_nodes())
}

#[test]
fn group_of_three_survives_the_loss_of_one_node_and_of_two_disks() {
    assert_eq!(list_serving_nodes_by_side(false), [vec![1, 2], vec![0, 1, 2]]);
}

#[test]
fn two_new_machines_do_not_serve_beside_their_predecessors() {
    assert_eq!(list_serving_nodes_by_side(true), [vec![1, 2], vec![]]);
}

/// A history in which each process has a machine.
#[derive(Clone)]
struct Installation {
    history: History,
    /// The processes of the replaced machines, with their ranks.
    predecessors: Vec<(usize, Shared<Process>)>,
}

fn create_machine_id(number: u64) -> MachineId {
    MachineId { location_hash: number, bundle_id: Some(number) }
}

impl Installation {
    fn start(node_count: usize, max_missing_count: usize) -> Self {
        let history = History::start(node_count, max_missing_count, CaughtUpRule::AtSync);
        let mut installation = Self { history, predecessors: Vec::new() };
        (0..node_count).for_each(|rank| installation.install_machine(rank, create_machine_id(rank as u64)));
        installation.history.repair_cuts(false);
        installation
    }

    fn install_machine(&mut self, rank: usize, machine_id: MachineId) {
        self.history.world.apply_event(Event::Restart { rank, has_empty_disk: true, identity: IDENTITY });
        self.history.world.run_handler(rank, |formation, now_ns| {
            formation.handle_machine_history(NodeSet::EMPTY, true, now_ns);
            formation.handle_machines(machine_id, 0, Default::default(), now_ns);
        });
    }

    fn replace_machines(&mut self, ranks: &[usize]) -> &mut Self {
        for &rank in ranks {
            self.predecessors.push((rank, self.history.world.processes[rank].clone()));
            self.install_machine(rank, create_machine_id(100 + self.predecessors.len() as u64));
        }
        self.history.repair_cuts(false);
        self
    }

    /// Starts a new process on the machine of `process`.
    fn restart_machine(&mut self, rank: usize, process: &Shared<Process>, has_empty_disk: bool) {
        let world = &mut self.history.world;
        world.replace_process(rank, process.clone());
        world.apply_event(Event::Restart { rank, has_empty_disk, identity: IDENTITY });
        let announcement = process.formation.get_own_announcement();
        let (machine_id, epoch_counter) = (announcement.machine_id.unwrap(), announcement.machine_epoch_counter);
        let machines = if has_empty_disk { Default::default() } else { process.formation.get_known_machines().clone() };
        world.run_handler(rank, |formation, now_ns| {
            formation.handle_machines(machine_id, epoch_counter, machines, now_ns)
        });
    }

    /// `copy_stores`, after which all nodes connect.
    fn move_stores(&mut self, ranks: &[usize], processes: &[Shared<Process>], change_id: fn(&mut MachineId)) {
        self.copy_stores(ranks, processes, change_id);
        self.history.repair_cuts(false);
    }

    /// Starts the stores of `processes` with the ranks `ranks` without markers, and with IDs that `change_id` has edited.
    fn copy_stores(&mut self, ranks: &[usize], processes: &[Shared<Process>], change_id: fn(&mut MachineId)) {
        self.history.isolate_nodes(&Vec::from_iter(self.history.world.get_all_nodes()));
        for &rank in ranks {
            self.predecessors.push((rank, self.history.world.processes[rank].clone()));
            self.restart_machine(rank, &processes[rank], false);
            self.history.world.run_handler(rank, |formation, now_ns| {
                let announcement = formation.get_own_announcement();
                let (mut machine_id, known_nodes) = (announcement.machine_id.unwrap(), announcement.known_nodes);
                change_id(&mut machine_id);
                formation.handle_machine_history(known_nodes, true, now_ns);
                formation.handle_machines(machine_id, 0, formation.get_known_machines().clone(), now_ns);
            });
        }
    }

    /// Restarts the group `epoch_count` times.
    fn run_epochs(&mut self, epoch_count: usize) -> &mut Self {
        for _ in 0..epoch_count {
            self.history.isolate_nodes(&Vec::from_iter(self.history.world.get_all_nodes())).repair_cuts(false);
        }
        self
    }

    /// Gives each machine the data directory of its entry in `backups`. Its ID and its marker stay.
    fn restore_backups(&mut self, backups: &[Shared<Process>]) -> &mut Self {
        self.history.isolate_nodes(&Vec::from_iter(self.history.world.get_all_nodes()));
        for (rank, backup) in backups.iter().enumerate() {
            let own = self.history.world.processes[rank].formation.get_own_announcement().clone();
            self.restart_machine(rank, backup, false);
            self.history.world.run_handler(rank, |formation, now_ns| {
                let machines = formation.get_known_machines().clone();
                formation.handle_machines(own.machine_id.unwrap(), own.machine_epoch_counter, machines, now_ns)
            });
        }
        self
    }

    /// Returns the members of the group that forms if the predecessors restart, and `cut_ranks` are cut off.
    fn find_group_of_predecessors(&self, cut_ranks: &[usize]) -> Option<NodeSet> {
        let mut side = self.clone();
        side.history.isolate_nodes(&Vec::from_iter(side.history.world.get_all_nodes()));
        self.predecessors.iter().for_each(|(rank, process)| side.restart_machine(*rank, process, false));
        side.history.world.apply_event(Event::EndStartDelay);
        side.history.isolate_nodes(cut_ranks).world.find_serving_members()
    }
}

/// Returns each way to divide `ranks` into consecutive batches.
fn list_batch_sequences(ranks: &[usize]) -> Vec<Vec<&[usize]>> {
    let list_sequences = |length| {
        let (batch, rest) = ranks.split_at(length);
        list_batch_sequences(rest).into_iter().map(move |batches| [vec![batch], batches].concat())
    };
    if ranks.is_empty() { vec![Vec::new()] } else { (1..=ranks.len()).flat_map(list_sequences).collect() }
}

#[test]
fn machines_that_are_replaced_in_several_steps_do_not_serve_beside_their_predecessors() {
    for (node_count, max_missing_count) in [(2, 0), (3, 1), (4, 1), (5, 1), (5, 2), (6, 2)] {
        for kept_count in 0..=max_missing_count {
            let ranks = Vec::from_iter(0..node_count);
            let (kept_ranks, replaced_ranks) = ranks.split_at(kept_count);
            for batches in list_batch_sequences(replaced_ranks) {
                // A quorum of new machines waits for the operator, or equals a first start.
                if batches.iter().any(|batch| batch.len() >= node_count - max_missing_count) {
                    continue;
                }
                let mut installation = Installation::start(node_count, max_missing_count);
                for batch in &batches {
                    assert!(installation.replace_machines(batch).history.world.is_group_serving(), "{batches:?}");
                }
                assert_eq!(installation.find_group_of_predecessors(kept_ranks), None, "{batches:?} of {node_count}");
            }
        }
    }
}

#[test]
fn markers_from_before_a_restored_backup_let_no_predecessors_serve() {
    let mut installation = Installation::start(4, 1);
    installation.history.isolate_nodes(&[0, 1, 2, 3]);
    for rank in 0..4 {
        let process = installation.history.world.processes[rank].clone();
        installation.restart_machine(rank, &process, false);
        installation.history.world.run_handler(rank, |formation, now_ns| {
            let machines = formation.get_known_machines().clone();
            formation.handle_machines(create_machine_id(rank as u64), 1000, machines, now_ns)
        });
    }
    installation.history.repair_cuts(false);
    assert!(installation.replace_machines(&[2, 3]).replace_machines(&[1]).history.world.is_group_serving());
    assert_eq!(installation.find_group_of_predecessors(&[0]), None);
}

/// Replaces three machines of four in two steps, with a restore of all backups before or after the first step. Returns the
/// group of the predecessors.
fn replace_machines_around_restore(is_restore_first: bool, are_predecessors_in_backup: bool) -> Option<NodeSet> {
    let mut installation = Installation::start(4, 1);
    let backups = installation.history.world.processes.clone();
    installation.run_epochs(8);
    if !are_predecessors_in_backup {
        installation.replace_machines(&[2, 3]).run_epochs(1);
    }
    let processes = installation.history.world.processes.clone();
    if is_restore_first {
        installation.restore_backups(&backups).replace_machines(&[2, 3]);
    } else {
        installation.replace_machines(&[2, 3]).restore_backups(&backups).run_epochs(1);
    }
    assert!(installation.replace_machines(&[1]).history.world.is_group_serving());
    installation.predecessors.retain(|&(rank, _)| rank == 1);
    installation.predecessors.extend([2, 3].map(|rank| (rank, processes[rank].clone())));
    installation.find_group_of_predecessors(&[0])
}

#[test]
fn predecessors_from_before_a_restored_backup_do_not_serve() {
    let groups = [(false, true), (true, true), (false, false)]
        .map(|(is_restore_first, are_in_backup)| replace_machines_around_restore(is_restore_first, are_in_backup));
    assert_eq!(groups, [None; 3]);
}

/// See journal/bugs/restore-between-replacements.md.
#[test]
#[should_panic(expected = "the predecessors serve")]
fn known_issue_predecessors_that_are_newer_than_a_backup_and_miss_its_restore_do_not_serve() {
    assert_eq!(replace_machines_around_restore(true, false), None, "the predecessors serve");
}

#[test]
fn predecessors_that_restore_the_same_backup_as_their_successors_do_not_serve() {
    let mut installation = Installation::start(4, 1);
    let backups = installation.history.world.processes.clone();
    let mut replaced_side = installation.run_epochs(8).replace_machines(&[2, 3]).run_epochs(1).clone();
    installation.replace_machines(&[2, 3]).restore_backups(&backups).run_epochs(3);
    assert!(installation.replace_machines(&[1]).replace_machines(&[0]).history.world.is_group_serving());
    let processes = &replaced_side.restore_backups(&backups).history.world.processes;
    installation.predecessors.retain(|&(rank, _)| rank < 2);
    installation.predecessors.extend([2, 3].map(|rank| (rank, processes[rank].clone())));
    assert_eq!(installation.find_group_of_predecessors(&[]), None);
}

/// See journal/bugs/restore-between-replacements.md.
#[test]
#[should_panic(expected = "the machines count as replaced after the second restore")]
fn known_issue_machines_with_fresh_bundles_serve_after_a_second_restore() {
    let mut installation = Installation::start(3, 1);
    let [first, second] = [8, 0].map(|epoch_count| {
        let backups = installation.history.world.processes.clone();
        let processes = installation.run_epochs(epoch_count).history.world.processes.clone();
        installation.move_stores(&[0, 1, 2], &processes, |id| id.bundle_id = id.bundle_id.map(|number| number + 50));
        assert!(installation.history.world.is_group_serving());
        installation.restore_backups(&backups).run_epochs(2).history.world.is_group_serving()
    });
    assert!(first);
    assert!(second, "the machines count as replaced after the second restore");
}

/// See journal/bugs/restore-between-replacements.md.
#[test]
#[should_panic(expected = "the newer disk counts its peers as replaced")]
fn known_issue_newer_disk_joins_restored_machines_with_fresh_bundles() {
    let mut installation = Installation::start(4, 1);
    let backups = installation.history.world.processes.clone();
    // The emptied store records its peers in a late epoch.
    installation.run_epochs(4).history.isolate_nodes(&[0, 1, 2, 3]);
    installation.restart_machine(3, &installation.history.world.processes[3].clone(), true);
    let newer_process = installation.run_epochs(1).history.world.processes[3].clone();
    installation.restore_backups(&backups);
    installation.move_stores(&[0, 1, 2], &backups, |id| id.bundle_id = id.bundle_id.map(|number| number + 50));
    assert_eq!(installation.run_epochs(8).history.list_serving_nodes(), [0, 1, 2, 3]);
    installation.history.isolate_nodes(&[0, 1, 2, 3]);
    installation.restart_machine(3, &newer_process, false);
    let world = &installation.history.repair_cuts(false).world;
    let replaced_peers = world.processes[3].formation.get_own_announcement().replaced_peers;
    assert!(replaced_peers.is_empty(), "the newer disk counts its peers as replaced");
    assert!(world.is_group_serving());
}

#[test]
fn predecessors_do_not_serve_beside_successors_with_their_stores_and_locations() {
    let mut installation = Installation::start(3, 1);
    let processes = installation.history.world.processes.clone();
    installation.move_stores(&[1, 2], &processes, |id| id.bundle_id = id.bundle_id.map(|number| number + 50));
    assert_eq!(installation.clone().history.isolate_node(0).list_serving_nodes(), [1, 2]);
    assert_eq!(installation.find_group_of_predecessors(&[]), None);
}

/// They have the inputs of the predecessors in the previous test. See journal/bugs/marker-outlasts-restored-epochs.md.
#[test]
#[should_panic(expected = "the restored machines count as replaced")]
fn known_issue_disk_images_from_before_a_fresh_bundle_form_a_group() {
    let mut installation = Installation::start(3, 1);
    let images = installation.history.world.processes.clone();
    installation.move_stores(&[1, 2], &images, |id| id.bundle_id = id.bundle_id.map(|number| number + 50));
    assert!(installation.history.world.is_group_serving());
    installation.history.isolate_nodes(&[0, 1, 2]);
    (1..3).for_each(|rank| installation.restart_machine(rank, &images[rank], false));
    assert!(
        installation.history.repair_cuts(false).world.is_group_serving(),
        "the restored machines count as replaced"
    );
}

#[test]
fn predecessors_of_three_machines_of_four_serve_only_while_their_successors_wait() {
    let mut installation = Installation::start(4, 1);
    assert_eq!(installation.replace_machines(&[1, 2, 3]).history.world.find_serving_members(), None);
    assert_eq!(installation.find_group_of_predecessors(&[0]), Some(NodeSet::from_iter(1..4)));
}

#[test]
fn restarted_node_forms_no_reduced_group_with_running_predecessors() {
    let mut installation = Installation::start(4, 1);
    installation.history.isolate_nodes(&[0, 1, 2, 3]);
    let process = installation.replace_machines(&[1, 2]).history.world.processes[0].clone();
    installation.history.isolate_nodes(&[0, 1, 2, 3]);
    installation.restart_machine(0, &process, false);
    for (rank, process) in installation.predecessors {
        installation.history.world.replace_process(rank, process);
    }
    assert_eq!(installation.history.isolate_node(3).world.find_serving_members(), None);
}

#[test]
fn replaced_machine_that_is_put_back_joins_a_full_group_and_then_counts_again() {
    let mut installation = Installation::start(3, 1);
    let (rank, process) = installation.replace_machines(&[1]).predecessors[0].clone();
    installation.restart_machine(rank, &process, false);
    // The others restart too, since no readmission delay ends in this world.
    for rank in [0, 2] {
        installation.restart_machine(rank, &installation.history.world.processes[rank].clone(), false);
    }
    assert_eq!(installation.history.repair_cuts(false).list_serving_nodes(), [0, 1, 2]);
    assert_eq!(installation.history.isolate_node(0).list_serving_nodes(), [1, 2]);
}

#[test]
fn node_that_has_missed_a_replacement_forms_a_reduced_group_with_the_successor() {
    let mut installation = Installation::start(4, 1);
    installation.history.isolate_node(3);
    installation.install_machine(1, create_machine_id(100));
    assert_eq!(installation.history.isolate_node(3).list_serving_nodes(), [0, 1, 2]);
    assert_eq!(installation.history.isolate_node(0).list_serving_nodes(), [1, 2, 3]);
}

#[test]
fn any_one_disk_restores_a_group_whose_machines_were_replaced() {
    for survivor in 0..4 {
        let mut installation = Installation::start(4, 1);
        installation.replace_machines(&[1, 2]).replace_machines(&[3]);
        for (rank, process) in installation.history.world.processes.clone().iter().enumerate() {
            installation.restart_machine(rank, process, rank != survivor);
        }
        assert_eq!(installation.history.repair_cuts(false).list_serving_nodes(), [0, 1, 2, 3]);
    }
}

#[test]
fn backup_from_before_replacements_restores_a_group_of_emptied_successors() {
    for (node_count, max_missing_count) in [(2, 0), (3, 1)] {
        let mut installation = Installation::start(node_count, max_missing_count);
        let backup = installation.history.world.processes[0].clone();
        (1..node_count).for_each(|rank| _ = installation.replace_machines(&[rank]));
        for (rank, process) in installation.history.world.processes.clone().iter().enumerate() {
            installation.restart_machine(rank, if rank == 0 { &backup } else { process }, rank != 0);
        }
        assert_eq!(installation.history.repair_cuts(false).list_serving_nodes().len(), node_count);
    }
}

#[test]
fn emptied_predecessor_still_counts_as_replaced() {
    let mut installation = Installation::start(2, 0);
    for (rank, process) in installation.replace_machines(&[0]).replace_machines(&[1]).predecessors.clone() {
        installation.restart_machine(rank, &process, rank == 0);
    }
    assert_eq!(installation.history.repair_cuts(false).world.find_serving_members(), None);
}

const PARTIAL_ID_CHANGES: [fn(&mut MachineId); 2] = [|id| id.location_hash += 100, |id| id.bundle_id = Some(100)];

#[test]
fn quorum_of_new_machines_with_copied_stores_waits_for_the_operator() {
    for ranks in [&[1, 2, 3][..], &[0, 1, 2, 3]] {
        let mut installation = Installation::start(4, 1);
        let processes = installation.history.world.processes.clone();
        installation.move_stores(ranks, &processes, |id| *id = create_machine_id(100 + id.location_hash));
        assert_eq!(installation.history.world.find_serving_members(), None, "{ranks:?}");
    }
}

#[test]
fn new_machine_with_the_only_store_counts_as_new() {
    // (node count, max_missing_count, new and empty machines, whether the old machines exclude a second quorum)
    let cases: [(_, _, &[usize], _); 5] =
        [(2, 0, &[1], false), (4, 1, &[1, 2], false), (2, 0, &[], true), (4, 1, &[1], true), (1, 0, &[], true)];
    for (node_count, max_missing_count, new_ranks, expects_group) in cases {
        let mut installation = Installation::start(node_count, max_missing_count);
        let processes = installation.history.world.processes.clone();
        installation.copy_stores(&[0], &processes, |id| *id = create_machine_id(100));
        for (rank, process) in processes.iter().enumerate().skip(1) {
            match new_ranks.contains(&rank) {
                true => installation.install_machine(rank, create_machine_id(100 + rank as u64)),
                false => installation.restart_machine(rank, process, true),
            }
        }
        let members = installation.history.repair_cuts(false).world.find_serving_members();
        assert_eq!(members.is_some(), expects_group, "{new_ranks:?} of {node_count}");
    }
}

#[test]
fn copied_stores_form_no_reduced_group_beside_their_originals_and_the_absent_nodes() {
    // (node count, max_missing_count, copied ranks, absent ranks, whether the other machines exclude a second quorum)
    let cases: [(_, _, &[usize], &[usize], _); 6] = [
        (4, 1, &[1, 2, 3], &[], false),
        (4, 1, &[1, 2], &[3], false),
        (5, 2, &[2, 3], &[4], false),
        (4, 1, &[2], &[3], true),
        (5, 1, &[2, 3], &[4], true),
        (5, 2, &[3], &[4], true),
    ];
    for (node_count, max_missing_count, ranks, absent_ranks, expects_group) in cases {
        let mut installation = Installation::start(node_count, max_missing_count);
        let processes = installation.history.world.processes.clone();
        installation.copy_stores(ranks, &processes, |id| *id = create_machine_id(100 + id.location_hash));
        installation.history.world.apply_event(Event::EndStartDelay);
        let members = installation.history.isolate_nodes(absent_ranks).world.find_serving_members();
        assert_eq!(members.is_some(), expects_group, "{ranks:?} of {node_count} without {absent_ranks:?}");
    }
}

#[test]
fn failover_forms_no_group_with_part_of_a_quorum_of_new_machines() {
    let mut installation = Installation::start(4, 1);
    let processes = installation.history.world.processes.clone();
    installation.move_stores(&[1, 2, 3], &processes, |id| *id = create_machine_id(100 + id.location_hash));
    let waiver = Waiver { absent_nodes: NodeSet::from_node(3), id: 1, accepts_stale_stores: false };
    for rank in 0..3 {
        installation.history.world.run_handler(rank, |formation, now_ns| _ = formation.handle_waiver(waiver, now_ns));
    }
    assert_eq!(installation.history.repair_cuts(false).world.find_serving_members(), None);
}

#[test]
fn quorum_with_partly_changed_ids_serves_on_current_stores_and_waits_on_backups() {
    for change_id in PARTIAL_ID_CHANGES {
        let mut installation = Installation::start(4, 1);
        let backups = installation.history.world.processes.clone();
        installation.run_epochs(2);
        let mut restored = installation.clone();
        restored.move_stores(&[1, 2, 3], &backups, change_id);
        assert_eq!(restored.history.world.find_serving_members(), None);
        installation.move_stores(&[1, 2, 3], &installation.history.world.processes.clone(), change_id);
        assert!(installation.history.world.is_group_serving());
    }
}

/// The clones have the stores and either images of the bundles' disks or `/etc/machine-id`. See journal/bugs/copied-stores-form-second-group.md.
#[test]
#[should_panic(expected = "two groups serve")]
fn known_issue_clones_of_a_quorum_do_not_serve_beside_their_originals() {
    let mut installation = Installation::start(4, 1);
    installation.move_stores(&[1, 2, 3], &installation.history.world.processes.clone(), PARTIAL_ID_CHANGES[0]);
    let clones = installation.history.world.find_serving_members();
    let originals = installation.find_group_of_predecessors(&[0]);
    assert!(clones.is_none() || originals.is_none(), "two groups serve: {clones:?} and {originals:?}");
}

/// Release 0.7.0 saved no machine IDs. See journal/bugs/only-copied-store-forms-second-group.md.
#[test]
#[should_panic(expected = "two groups serve")]
fn known_issue_machines_that_are_replaced_in_the_upgrade_do_not_serve_beside_their_predecessors() {
    let history = History::start(4, 1, CaughtUpRule::AtSync).repair_cuts(false).isolate_nodes(&[0, 1, 2, 3]).clone();
    let upgrade_machines = |first_id: u64, cut_ranks: &[usize]| {
        let mut history = history.clone();
        for rank in 0..4 {
            history.world.apply_event(Event::Restart { rank, has_empty_disk: false, identity: IDENTITY });
            let id = create_machine_id(if rank == 0 { 0 } else { first_id + rank as u64 });
            history.world.run_handler(rank, |formation, now_ns| {
                formation.handle_machine_history(NodeSet::from_count(4), true, now_ns);
                formation.handle_machines(id, 0, Default::default(), now_ns);
            });
        }
        history.world.apply_event(Event::EndStartDelay);
        history.isolate_nodes(cut_ranks).world.find_serving_members()
    };
    let (successors, predecessors) = (upgrade_machines(100, &[]), upgrade_machines(0, &[0]));
    assert!(successors.is_none() || predecessors.is_none(), "two groups serve: {successors:?} and {predecessors:?}");
}

/// See journal/bugs/emptied-machines-form-second-group.md.
#[test]
#[should_panic(expected = "two groups serve")]
fn known_issue_successors_of_all_machines_do_not_serve_beside_their_predecessors() {
    let mut installation = Installation::start(3, 1);
    let successors = installation.replace_machines(&[0, 1, 2]).history.world.find_serving_members();
    let predecessors = installation.find_group_of_predecessors(&[]);
    assert!(successors.is_none() || predecessors.is_none(), "two groups serve: {successors:?} and {predecessors:?}");
}

/// See journal/bugs/emptied-machines-form-second-group.md.
#[test]
#[should_panic(expected = "two groups serve")]
fn known_issue_successors_of_a_quorum_beside_an_emptied_node_do_not_serve_beside_their_predecessors() {
    let mut installation = Installation::start(4, 1);
    installation.history.isolate_nodes(&[0, 1, 2, 3]);
    installation.restart_machine(0, &installation.history.world.processes[0].clone(), true);
    let successors = installation.replace_machines(&[1, 2, 3]).history.world.find_serving_members();
    let predecessors = installation.find_group_of_predecessors(&[0]);
    assert!(successors.is_none() || predecessors.is_none(), "two groups serve: {successors:?} and {predecessors:?}");
}

/// Node 0 stays connected only to the old node 2. See journal/bugs/replaced-machine-forms-second-group.md.
#[test]
#[should_panic(expected = "two groups serve")]
fn known_issue_failover_for_a_node_that_still_serves_forms_no_second_group() {
    let mut replaced_side = Installation::start(3, 1);
    replaced_side.history.isolate_nodes(&[0, 1, 2]);
    let mut successor_side = replaced_side.clone();
    let replaced_members = replaced_side.history.isolate_node(1).world.find_serving_members();
    successor_side.install_machine(2, create_machine_id(100));
    assert!(successor_side.history.isolate_node(0).list_serving_nodes().is_empty());
    successor_side.history.world.apply_event(Event::Failover { absent_node: 0 });
    let successor_members = successor_side.history.isolate_node(0).world.find_serving_members();
    assert!(
        replaced_members.is_none() || successor_members.is_none(),
        "two groups serve: {replaced_members:?} and {successor_members:?}"
    );
}
