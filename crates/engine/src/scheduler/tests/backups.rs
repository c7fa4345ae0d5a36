//! A node drops the backups that reach a full write queue, so the leader plans them only after a report of room.

use caldera_kernels::PAGE_TOKEN_COUNT;
use caldera_system::NodeSet;

use super::disks::Disks;
use super::simulation::*;
use crate::block_manager::BlockManager;
use crate::protocol::{DiskOperation, DiskReport, FileChange, PageLocator};

/// Begins an epoch in which node 0 has the only copy of one KV head of one page.
fn begin_epoch_with_pending_backup() -> Simulation {
    let mut simulation = Simulation::new(40, disable_speculation());
    simulation.run_request(0, 0, &create_prompt(0, PAGE_TOKEN_COUNT + 1));
    (simulation.disks, simulation.members) = (Some(Disks::new(0)), NodeSet::from_iter([0, 2, 3]));
    simulation.restart_epoch(&[], 40);
    simulation
}

/// Returns the backup count of the plan at `time_s`, and whether an idle group executes that plan.
fn plan_backups(blocks: &mut BlockManager, time_s: u64) -> (usize, bool) {
    blocks.set_time(time_s * SECOND_NS);
    let plan = blocks.take_disk_plan(&[]);
    (plan.backups.len(), plan.is_active)
}

fn report_congestion(blocks: &mut BlockManager, is_congested: bool) {
    blocks.apply_disk_reports(&[(2, DiskReport { is_congested, is_writing: is_congested, ..DiskReport::default() })]);
}

#[test]
fn backups_of_a_new_epoch_wait_for_a_report_of_room() {
    let blocks = &mut begin_epoch_with_pending_backup().scheduler.workload.blocks;
    assert_eq!(plan_backups(blocks, 10), (0, true));
    report_congestion(blocks, true);
    assert_eq!(plan_backups(blocks, 11), (0, true));
    report_congestion(blocks, false);
    assert_eq!(plan_backups(blocks, 12), (1, true));
    report_congestion(blocks, false);
    assert_eq!(plan_backups(blocks, 13), (0, false));
}

/// A congested source drops its own write, so the backup may be the only file of that head.
#[test]
fn backups_do_not_wait_for_a_congested_node_that_is_not_their_target() {
    for node in [0, 3] {
        let blocks = &mut begin_epoch_with_pending_backup().scheduler.workload.blocks;
        blocks.apply_disk_reports(&[(
            node,
            DiskReport { is_congested: true, is_writing: true, ..DiskReport::default() },
        )]);
        assert_eq!(plan_backups(blocks, 10), (1, true), "node {node}");
    }
}

#[test]
fn backups_of_an_abandoned_step_are_planned_again() {
    let blocks = &mut begin_epoch_with_pending_backup().scheduler.workload.blocks;
    report_congestion(blocks, false);
    assert_eq!(plan_backups(blocks, 10), (1, true));
    blocks.set_participants(NodeSet::from_iter([0, 2]));
    assert_eq!(plan_backups(blocks, 11), (0, true));
    report_congestion(blocks, false);
    assert_eq!(plan_backups(blocks, 12), (1, true));
}

/// Returns the ID of the file backups that the plan at `time_s` starts.
fn plan_file_backups(blocks: &mut BlockManager, time_s: u64) -> Option<u64> {
    blocks.set_time(time_s * SECOND_NS);
    let plan = blocks.take_disk_plan(&[]);
    plan.operations.iter().find_map(|operation| {
        let DiskOperation::StartBackups { id, backups } = operation else { return None };
        assert!(plan.is_active && plan.has_exchange);
        assert!(backups.iter().map(|backup| (backup.group_id, backup.source, backup.target)).eq([(0, 0, 2)]));
        Some(*id)
    })
}

fn evict_page_beside_a_slow_disk(blocks: &mut BlockManager) {
    let locator = PageLocator::from_hash(&blocks.list_sealed_pages()[0].1);
    for (node, group_id) in [(0, 0), (2, 1), (3, 1)] {
        let changes = vec![FileChange { locator, group_id, is_stored: true }];
        blocks.apply_disk_reports(&[(node, DiskReport { changes, ..DiskReport::default() })]);
    }
    report_congestion(blocks, true);
    let prompt = create_prompt(1, 40 * PAGE_TOKEN_COUNT);
    blocks.add_sequence(&create_generation(1, 0, &prompt, 1), &prompt);
    blocks.reserve_pages(1, 40);
    blocks.allocate_slots(1, prompt.len());
    blocks.remove_sequence(1, &prompt);
    assert!(blocks.list_sealed_pages().is_empty());
    assert_eq!(plan_backups(blocks, 9), (0, true));
    report_congestion(blocks, false);
    // This plan finds that the page has left memory.
    assert_eq!(plan_backups(blocks, 10), (0, false));
}

#[test]
fn page_that_leaves_memory_beside_a_slow_disk_gets_its_backup() {
    let blocks = &mut begin_epoch_with_pending_backup().scheduler.workload.blocks;
    evict_page_beside_a_slow_disk(blocks);
    let sent_backup_id = plan_file_backups(blocks, 11);
    assert!(sent_backup_id.is_some(), "the backup was dropped, although node 0 has the page on its disk");
    blocks.apply_disk_reports(&[(0, DiskReport { sent_backup_id, ..DiskReport::default() })]);
    assert_eq!(plan_file_backups(blocks, 12), None);
    assert_eq!(plan_backups(blocks, 13), (0, false));
}

#[test]
fn replica_that_a_slow_disk_has_missed_is_copied_from_the_other_holder() {
    let blocks = &mut begin_epoch_with_pending_backup().scheduler.workload.blocks;
    let locator = PageLocator::from_hash(&blocks.list_sealed_pages()[0].1);
    evict_page_beside_a_slow_disk(blocks);
    let changes = [(0, true), (1, false)].map(|(group_id, is_stored)| FileChange { locator, group_id, is_stored });
    blocks.apply_disk_reports(&[(2, DiskReport { changes: changes.into(), ..DiskReport::default() })]);
    let [DiskOperation::StartBackups { backups, .. }] = &blocks.take_disk_plan(&[]).operations[..] else {
        panic!("no backup was planned")
    };
    assert!(backups.iter().map(|backup| (backup.group_id, backup.source, backup.target)).eq([(1, 3, 2)]));
}

#[test]
fn file_backups_are_repeated_after_congestion_an_abandoned_step_or_a_timeout() {
    let blocks = &mut begin_epoch_with_pending_backup().scheduler.workload.blocks;
    evict_page_beside_a_slow_disk(blocks);
    assert_eq!(plan_file_backups(blocks, 11), Some(1));
    report_congestion(blocks, true);
    assert_eq!(plan_file_backups(blocks, 12), None);
    report_congestion(blocks, false);
    assert_eq!(plan_file_backups(blocks, 13), Some(2));
    blocks.set_participants(NodeSet::from_iter([0, 2]));
    report_congestion(blocks, false);
    assert_eq!(plan_file_backups(blocks, 14), Some(3));
    assert_eq!(plan_file_backups(blocks, 17), None);
    report_congestion(blocks, false);
    assert_eq!(plan_file_backups(blocks, 18), None);
    assert_eq!(plan_backups(blocks, 19), (0, false));
    assert_eq!(plan_file_backups(blocks, 77), Some(4));
}
