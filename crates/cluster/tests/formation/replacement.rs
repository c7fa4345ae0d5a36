//! Groups whose members may lack confirmed writes, because a machine or a disk was replaced.

use caldera_system::NodeSet;

use crate::histories::History;
use crate::world::{CaughtUpRule, Event, IDENTITY};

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

/// Replaces nodes 1 to 3 of four with new machines in `batches`, and then starts their predecessors, which reach only each
/// other. Returns how many of the two sides serve.
fn count_groups_after_replacements(batches: &[&[usize]]) -> usize {
    let mut history = History::start(4, 1, CaughtUpRule::AtSync);
    let mut predecessors = Vec::new();
    for ranks in batches {
        history.repair_cuts(false);
        for &rank in *ranks {
            predecessors.push((rank, history.world.processes[rank].clone()));
            history.world.apply_event(Event::Restart { rank, has_empty_disk: true, identity: IDENTITY });
            history
                .world
                .run_handler(rank, |formation, now_ns| formation.handle_machine_history(NodeSet::EMPTY, true, now_ns));
        }
    }
    let mut predecessor_side = history.repair_cuts(false).clone();
    predecessor_side.isolate_node(0);
    for (rank, process) in predecessors {
        predecessor_side.world.replace_process(rank, process);
        predecessor_side.world.apply_event(Event::Restart { rank, has_empty_disk: false, identity: IDENTITY });
    }
    predecessor_side.world.apply_event(Event::EndStartDelay);
    predecessor_side.isolate_node(0);
    [history, predecessor_side].iter().filter(|side| side.world.find_serving_members().is_some()).count()
}

/// See journal/bug-emptied-machines-form-second-group.md.
#[test]
#[should_panic(expected = "the predecessors form a second group")]
fn known_issue_machines_that_are_replaced_in_two_steps_do_not_serve_beside_their_predecessors() {
    assert_eq!(count_groups_after_replacements(&[&[1, 2, 3]]), 1);
    assert!(count_groups_after_replacements(&[&[1, 2], &[3]]) < 2, "the predecessors form a second group");
}
