//! A disk returns after the group has deleted other requests.

use std::sync::Arc;
use std::time::Duration;

use super::absences::{create_keyed_request, form_without, sync_only_on};
use super::engine::{OWNER, create_request};
use super::group::Group;
use super::scenarios::{read_stream, restart_all_nodes};
use super::{create_id, create_record};
use crate::api::*;
use crate::listing::RequestFilter;
use crate::marker::Marker;
use crate::message::Operation;
use crate::object::ObjectKind;
use crate::record::{CrashHistory, Phase, Update};
use crate::store::memory::Disk;
use crate::store::{StoreCommand, hash_id};

fn delete_unrelated_request(group: &mut Group) {
    let (id, _) = group.submit_request(0, create_keyed_request()).unwrap();
    group.call_operation(id, Operation::Delete).unwrap();
}

#[test]
fn unconfirmed_resume_on_a_replaced_disk_does_not_erase_its_request() {
    let mut group = Group::start(3);
    let (id, call) = group.submit_request(0, create_request(1, 1000)).unwrap();
    group.close_call(call);
    group.deliver_all();
    group.start_call(0, id, OWNER, Operation::Open, None).unwrap();
    sync_only_on(&mut group, 0);
    let replaced_disk = group.get_disk(0).clone();
    group.restart_node(0, Some(Disk::default()));
    group.form_epoch();
    delete_unrelated_request(&mut group);
    group.restart_node(0, Some(replaced_disk));
    group.form_epoch();
    assert!(group.get_snapshot(id).is_ok());
}

/// The newer disk has only what it had synced at the moment of the acknowledgement.
#[test]
fn restored_group_keeps_an_acknowledged_request_of_a_newer_disk() {
    let mut group = Group::start(3);
    let snapshot = group.get_disk(1).clone();
    let call = group.start_submission(0, create_request(1, 1000)).unwrap();
    let reply = loop {
        group.deliver_all_except(2);
        match group.poll_reply(call) {
            Some(reply) => break reply,
            None => assert!(group.commit_jobs(2, 1)),
        }
    };
    let newer_disk = group.get_disk(2).clone();
    (0..3).for_each(|rank| group.restart_node(rank, Some(snapshot.clone())));
    group.form_epoch();
    delete_unrelated_request(&mut group);
    group.restart_node(2, Some(newer_disk));
    group.form_epoch();
    assert_eq!(group.get_snapshot(reply.unwrap().unwrap().info.id).unwrap().status, RequestStatus::Running);
}

#[test]
fn unacknowledged_duplicate_does_not_return_after_the_expiry_of_its_retry() {
    let mut group = Group::start(3);
    group.start_submission(0, create_keyed_request()).unwrap();
    sync_only_on(&mut group, 0);
    form_without(&mut group, 0);
    group.submit_request(0, create_keyed_request()).unwrap();
    group.run_steps(10);
    group.advance_clock(Duration::from_secs(25 * 3600));
    group.run_steps(1);
    group.readmit_node();
    group.form_epoch();
    assert!((0..3).all(|rank| group.get_disk(rank).bodies.is_empty()));
}

#[test]
fn deletion_in_a_reduced_group_saves_no_hash() {
    let mut group = Group::start(3);
    form_without(&mut group, 0);
    delete_unrelated_request(&mut group);
    assert_no_hash_is_saved(&mut group);
}

#[test]
fn deletion_in_an_upgraded_installation_saves_no_hash() {
    let mut group = Group::start(3);
    save_upgrade_markers(&mut group);
    group.form_epoch();
    delete_unrelated_request(&mut group);
    assert_no_hash_is_saved(&mut group);
}

/// Only the hash of a deleted idempotency key may remain, and only until its expiry.
fn assert_no_hash_is_saved(group: &mut Group) {
    for allows_deleted_key in [true, false] {
        for row in group.get_disk(0).rows.values() {
            let has_no_hash = match &row.summary.state.phase {
                Phase::Object(object) => {
                    object.header.kind == ObjectKind::DeletedKey && (allows_deleted_key || !object.has_body())
                }
                Phase::Marker(Marker::Epoch { .. } | Marker::Retention { .. } | Marker::UpgradeComplete) => true,
                _ => row.summary.state.is_tombstone(),
            };
            assert!(has_no_hash, "the deletion saved a hash");
        }
        expire_deleted_keys(group);
    }
}

pub(super) fn expire_deleted_keys(group: &mut Group) {
    group.advance_clock(Duration::from_secs(3700));
    group.deliver_all();
}

/// The first write of each of three epochs reaches one node, and the last of them rejects the submission.
#[test]
fn unconfirmed_rejection_does_not_erase_a_request_whose_retry_was_acknowledged() {
    let mut group = Group::start(3);
    group.start_submission(0, create_keyed_request()).unwrap();
    sync_only_on(&mut group, 1);
    for (absent_rank, syncing_rank) in [(1, 0), (0, 1), (2, 0)] {
        group.readmit_node();
        group.exclude_node(absent_rank);
        group.start_epoch();
        sync_only_on(&mut group, syncing_rank);
    }
    form_without(&mut group, 0);
    let (id, _) = group.submit_request(0, create_keyed_request()).unwrap();
    group.readmit_node();
    group.form_epoch();
    assert!(group.get_snapshot(id).is_ok());
}

/// The provisional copy has more tokens than the acknowledged one.
#[test]
fn rejection_by_a_restored_group_loses_to_the_acknowledged_copy() {
    let request = NewRequest { max_token_count: Some(100), ..create_keyed_request() };
    let mut group = Group::start(3);
    let snapshot = group.get_disk(1).clone();
    group.start_submission(0, request.clone()).unwrap();
    group.deliver_all_except(2);
    group.commit_jobs(2, 1);
    for _ in 0..6 {
        group.deliver_all_except(2);
        group.run_engine_step();
        group.deliver_engine_events();
    }
    group.end_epoch();
    group.commit_jobs(0, usize::MAX);
    let provisional_disk = group.get_disk(0).clone();
    assert!(!provisional_disk.tokens.is_empty());
    group.restart_node(0, Some(Disk::default()));
    group.form_epoch();
    let (id, _) = group.submit_request(0, request.clone()).unwrap();
    let newest_disk = group.get_disk(1).clone();

    let mut form_with_disks = |disks: [&Disk; 3]| {
        disks.into_iter().enumerate().for_each(|(rank, disk)| group.restart_node(rank, Some(disk.clone())));
        group.form_epoch();
        let token_counts = [0, 1, 2].map(|rank| group.get_disk(rank).tokens.get(&id).map(Vec::len));
        assert_eq!(token_counts, [token_counts[0]; 3]);
        group.get_disk(1).clone()
    };
    let restored_disk = form_with_disks([&snapshot; 3]);
    let rejecting_disk = form_with_disks([&provisional_disk, &restored_disk, &restored_disk]);
    assert!(rejecting_disk.bodies.is_empty());
    form_with_disks([&provisional_disk, &rejecting_disk, &newest_disk]);
    assert_eq!(group.submit_request(0, request.clone()).unwrap().0, id);
    group.run_steps(120);
    assert!(group.get_snapshot(id).unwrap().tokens == super::engine::compute_reference(&request));
}

fn save_upgrade_markers(group: &mut Group) {
    group.machines.iter_mut().for_each(|machine| machine.store.save_upgrade_marker().unwrap());
}

/// Returns an upgraded group that lacks node 0 and has never been full, and that node's
/// disk on which format 3 has saved `request` without an acknowledgement.
fn remove_disk_of_format_3(request: NewRequest) -> (Group, Disk) {
    let mut group = Group::start(3);
    group.start_submission(0, request).unwrap();
    sync_only_on(&mut group, 0);
    let mut removed_disk = group.get_disk(0).clone();
    for state in removed_disk.rows.values_mut().map(|row| &mut row.summary.state) {
        (state.is_provisional, state.released_count) = (false, None);
    }
    (1..3).for_each(|rank| group.restart_node(rank, Some(remove_completion_marker(group.get_disk(rank).clone()))));
    save_upgrade_markers(&mut group);
    form_without(&mut group, 0);
    (group, remove_completion_marker(removed_disk))
}

/// Returns `disk` as a format before 5 would have left it.
fn remove_completion_marker(mut disk: Disk) -> Disk {
    let id = Marker::UpgradeComplete.into_update().id;
    disk.rows.remove(&id).unwrap();
    disk.metadata.id_checksum = disk.metadata.id_checksum.wrapping_sub(hash_id(id));
    disk
}

/// Submits and deletes `request`, and returns the number of saved requests after `removed_disk` has returned.
fn count_requests_after_deletion(mut group: Group, request: NewRequest, removed_disk: Disk) -> usize {
    let (id, _) = group.submit_request(0, request).unwrap();
    group.call_operation(id, Operation::Delete).unwrap();
    group.readmit_node();
    group.restart_node(0, Some(removed_disk));
    group.form_epoch();
    group.get_disk(0).bodies.len()
}

#[test]
fn deletion_of_a_retry_reaches_only_its_own_submission_on_a_disk_of_format_3() {
    for (key, body, expected_count) in [("key", "", 0), ("other key", "", 1), ("key", "other body", 1)] {
        let (group, removed_disk) = remove_disk_of_format_3(create_keyed_request());
        let idempotency = Some(Idempotency::new(OWNER, key.as_bytes(), body.as_bytes()));
        let request = NewRequest { idempotency, ..create_keyed_request() };
        assert_eq!(count_requests_after_deletion(group, request, removed_disk), expected_count, "{key}, {body}");
    }
}

#[test]
fn deletion_of_choice_0_reaches_a_later_choice_on_a_disk_of_format_3() {
    for (deleted_index, expected_count) in [(100, 0), (101, 1)] {
        let mut later_choice = create_request(1, 5);
        later_choice.metadata.labels.insert(FIRST_CHOICE_LABEL.into(), create_id(100).to_string());
        let (mut group, removed_disk) = remove_disk_of_format_3(later_choice);
        let record =
            create_record(create_id(deleted_index), create_request(1, 5), Phase::Failed(RequestError::Cancelled), 0);
        group.machines[1].store.execute_command(&StoreCommand::Write(vec![record])).unwrap();
        group.form_epoch();
        group.call_operation(create_id(deleted_index), Operation::Delete).unwrap();
        group.readmit_node();
        group.restart_node(0, Some(removed_disk));
        group.form_epoch();
        assert_eq!(group.get_disk(0).bodies.len(), expected_count);
    }
}

#[test]
fn first_full_epoch_removes_the_retry_hashes_and_no_old_disk_brings_them_back() {
    let (mut group, _) = remove_disk_of_format_3(create_request(1, 5));
    delete_unrelated_request(&mut group);
    let disk_with_hash = group.get_disk(1).clone();
    let mut phases = disk_with_hash.rows.values().map(|row| &row.summary.state.phase);
    assert!(phases.any(|phase| matches!(phase, Phase::Marker(Marker::DeletedRetry { .. }))));
    group.readmit_node();
    group.restart_node(0, Some(Disk::default()));
    group.form_epoch();
    assert_no_hash_is_saved(&mut group);
    group.restart_node(0, Some(disk_with_hash));
    form_without(&mut group, 2);
    assert_no_hash_is_saved(&mut group);
    // A store verifies its checksum of all IDs when it opens.
    group.restart_node(0, None);
}

/// Returns an upgraded group that has `records` from epoch 1, and the ID of a later request with the same key.
fn start_group_with_duplicate(records: Vec<Update>) -> (Group, RequestId) {
    let mut group = Group::start(1);
    save_upgrade_markers(&mut group);
    group.form_epoch();
    let (id, _) = group.submit_request(0, create_keyed_request()).unwrap();
    group.machines[0].store.execute_command(&StoreCommand::Write(records)).unwrap();
    group.machines[0].store.commit_commands().unwrap();
    (group, id)
}

#[test]
fn deletion_that_is_repeated_after_a_crash_at_any_point_erases_every_choice_of_a_duplicate() {
    let (first_id, mut later_choice) = (create_id(100), create_request(1, 5));
    later_choice.metadata.labels.insert(FIRST_CHOICE_LABEL.into(), first_id.to_string());
    later_choice.idempotency = Some(Idempotency::new(OWNER, b"choice 1", b""));
    for phase in [Phase::Failed(RequestError::Cancelled), Phase::Running(CrashHistory::default())] {
        for step_count in 0.. {
            let (mut group, id) = start_group_with_duplicate(vec![
                create_record(first_id, create_keyed_request(), phase.clone(), 0),
                create_record(create_id(101), later_choice.clone(), phase.clone(), 0),
            ]);
            group.form_epoch();
            assert_eq!(group.get_disk(0).bodies.len(), 3);
            group.start_call(0, id, OWNER, Operation::Delete, None).unwrap();
            if !(0..step_count).all(|_| group.deliver_next_except(usize::MAX)) {
                assert!(group.get_disk(0).bodies.is_empty());
                break;
            }
            restart_all_nodes(&mut group);
            let reply = group.call_operation(id, Operation::Delete);
            assert!(matches!(reply, Ok(None) | Err(RequestError::NotFound)));
            assert!(group.get_disk(0).bodies.is_empty(), "a crash after {step_count} steps left a duplicate");
        }
    }
}

#[test]
fn deletion_erases_neither_the_request_that_superseded_it_nor_a_later_one_with_its_key() {
    let duplicate = create_record(create_id(100), create_keyed_request(), Phase::Failed(RequestError::Cancelled), 0);
    let (mut group, mut id) = start_group_with_duplicate(vec![duplicate]);
    for deleted_id in [create_id(100), id] {
        group.call_operation(deleted_id, Operation::Delete).unwrap();
        if deleted_id == id {
            expire_deleted_keys(&mut group);
        }
        (id, _) = group.submit_request(0, create_keyed_request()).unwrap();
        let mut disk = group.get_disk(0).clone();
        disk.rows.get_mut(&id).unwrap().summary.state.released_count = None;
        group.restart_node(0, Some(disk));
        group.form_epoch();
        assert_eq!(group.get_snapshot(id).unwrap().status, RequestStatus::Running);
    }
}

#[test]
fn only_stores_that_stayed_open_count_as_current_for_a_salvaged_one() {
    let cases = [(3, 1, false), (3, 1, true), (3, 2, false), (3, 3, false), (2, 1, false)];
    for case @ (node_count, restarted_count, may_lack_writes) in cases {
        let mut group = Group::start(node_count);
        group.may_lack_writes = may_lack_writes;
        group.form_epoch();
        group.may_lack_writes = false;
        (0..restarted_count).for_each(|rank| group.restart_node(rank, None));
        group.start_epoch();
        group.commit_jobs(0, usize::MAX);
        group.report_salvage(0);
        group.deliver_all_except(0);
        let is_waiting =
            group.list_queued_commands(0).any(|command| matches!(command, StoreCommand::RequireReadableFiles));
        assert_eq!(is_waiting, case != (3, 1, false), "{case:?}");
    }
}

#[test]
fn cancellation_on_a_restored_disk_hides_no_token_of_a_newer_interruption() {
    let mut group = Group::start(2);
    let (id, call) = group.submit_request(0, create_request(1, 5000)).unwrap();
    let old_disk = group.get_disk(0).clone();
    group.run_steps(600);
    let delivered_tokens = read_stream(&mut group, call).0;
    group.close_call(call);
    group.deliver_all();
    let new_disk = group.get_disk(0).clone();
    (0..2).for_each(|rank| group.restart_node(rank, Some(old_disk.clone())));
    group.form_epoch();
    group.start_call(0, id, OWNER, Operation::Cancel, None).unwrap();
    group.run_steps(300);
    assert!(group.get_snapshot(id).unwrap().tokens.len() < delivered_tokens.len());
    group.restart_node(1, Some(new_disk));
    group.form_epoch();
    let RequestSnapshot { status, tokens, .. } = group.get_snapshot(id).unwrap();
    assert_eq!(status, RequestStatus::Failed(RequestError::Cancelled));
    assert!(tokens.starts_with(&delivered_tokens), "the output has {} tokens", tokens.len());
}

/// The join has the version of the completed copy and the cancellation of the other, so it equals neither.
#[test]
fn merge_with_a_cancelled_copy_on_an_old_disk_keeps_the_age_of_a_completion() {
    let mut group = Group::start(2);
    let (id, call) = group.submit_request(0, create_request(1, 10)).unwrap();
    group.close_call(call);
    group.deliver_all();
    let interrupted_disk = group.get_disk(0).clone();
    group.call_operation(id, Operation::Cancel).unwrap();
    let cancelled_disk = group.get_disk(0).clone();
    (0..2).for_each(|rank| group.restart_node(rank, Some(interrupted_disk.clone())));
    group.form_epoch();
    group.open_stream(0, id, None).unwrap();
    group.run_steps(20);
    group.advance_clock(group.options.retention - Duration::from_secs(10));
    group.restart_node(1, Some(cancelled_disk));
    group.form_epoch();
    // Only the age that the merge has copied remains.
    group.restart_node(0, Some(group.get_disk(1).clone()));
    group.form_epoch();
    assert!(group.get_disk(0).bodies.contains_key(&id));
    group.advance_clock(Duration::from_secs(70));
    group.run_steps(20);
    assert!(!group.get_disk(0).bodies.contains_key(&id), "the request outlived its retention");
}

#[test]
fn merged_store_beside_a_kept_file_counts_as_current() {
    let mut group = Group::start(3);
    group.restart_node(0, None);
    group.start_epoch();
    group.deliver_message(0, 1);
    for rank in 0..2 {
        assert!(group.commit_jobs(rank, usize::MAX));
        group.report_salvage(rank);
    }
    group.deliver_all_except(0);
    assert!(matches!(group.list_queued_commands(0).next(), Some(StoreCommand::ReadRunning)));
}

#[test]
fn deletion_gets_503_until_every_member_has_erased_its_damaged_files() {
    let mut group = Group::start(3);
    let (id, _) = group.submit_request(0, create_request(1, 5)).unwrap();
    group.start_epoch();
    group.commit_jobs(0, usize::MAX);
    group.report_salvage(0);
    group.deliver_all();
    let filter = Arc::new(RequestFilter { is_for_deletion: true, ..RequestFilter::default() });
    group.machines[1].is_within_read_timeout = true;
    for operation in [Operation::Delete, Operation::List { filter, after: None }] {
        assert_eq!(group.call_operation(id, operation).err(), Some(RequestError::Unavailable));
        assert_eq!(group.get_snapshot(id).unwrap().status, RequestStatus::Running);
    }
    group.machines[1].is_within_read_timeout = false;
    group.call_operation(id, Operation::Delete).unwrap();
    assert_eq!(group.get_snapshot(id).err(), Some(RequestError::NotFound));
}

/// Takes a backup of every disk, runs `change`, and restarts the group on that backup.
fn restore_backup_after<T>(group: &mut Group, change: impl FnOnce(&mut Group) -> T) -> T {
    let disks = Vec::from_iter((0..group.machines.len()).map(|rank| group.get_disk(rank).clone()));
    let result = change(group);
    disks.into_iter().enumerate().for_each(|(rank, disk)| group.restart_node(rank, Some(disk)));
    group.form_epoch();
    result
}

/// See journal/bugs/failover-on-stale-stores.md.
#[test]
#[should_panic(expected = "the retry has created a second request")]
fn known_issue_retry_on_disks_from_one_backup_joins_the_first_request() {
    let submit_request = |group: &mut Group| group.submit_request(0, create_keyed_request()).unwrap().0;
    let mut group = Group::start(3);
    let first_id = restore_backup_after(&mut group, submit_request);
    assert_eq!(submit_request(&mut group), first_id, "the retry has created a second request");
}

/// See journal/bugs/merge-changes-final-output.md.
#[test]
#[should_panic(expected = "the deleted request has returned")]
fn known_issue_disks_from_one_backup_serve_no_deleted_request() {
    let mut group = Group::start(3);
    let (id, _) = group.submit_request(0, create_keyed_request()).unwrap();
    restore_backup_after(&mut group, |group| group.call_operation(id, Operation::Delete).unwrap());
    assert!(group.get_snapshot(id).is_err(), "the deleted request has returned");
}
