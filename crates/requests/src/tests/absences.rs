//! A node returns with writes that no other node has, after the others have served without it.

use std::time::Duration;

use caldera_engine::FinishReason;

use super::engine::{OWNER, compute_reference, create_request};
use super::group::Group;
use crate::api::*;
use crate::leader::EpochIdentity;
use crate::marker::{ANY_REQUEST, Condition, Marker, hash_condition};
use crate::message::Operation;
use crate::record::Phase;
use crate::store::memory::Disk;
use crate::store::{StoreCommand, StoreError};

const RETENTION: Duration = Duration::from_secs(24 * 3600);

/// Runs until the leader starts a write, which only `rank` saves before all nodes restart.
pub(super) fn sync_only_on(group: &mut Group, rank: usize) {
    while !group.machines[0].node.get_leader().unwrap().has_unconfirmed_write() {
        assert!(group.deliver_next_except(usize::MAX), "the leader started no write");
    }
    while group.deliver_message(0, rank) || group.commit_jobs(rank, usize::MAX) {}
    (0..group.machines.len()).for_each(|rank| group.restart_node(rank, None));
}

pub(super) fn form_without(group: &mut Group, rank: usize) {
    group.readmit_node();
    group.exclude_node(rank);
    group.form_epoch();
}

fn form_full_group(group: &mut Group) {
    group.readmit_node();
    group.form_epoch();
}

pub(super) fn create_keyed_request() -> NewRequest {
    NewRequest { idempotency: Some(Idempotency::new(OWNER, b"key", b"")), ..create_request(1, 5) }
}

fn create_labelled_request(matter: &str) -> NewRequest {
    let labels = [("matter".to_owned(), matter.to_owned())].into();
    NewRequest { metadata: RequestMetadata { labels, ..RequestMetadata::default() }, ..create_request(1, 5) }
}

/// Restarts `rank` with its requests as format 3 saved them.
fn clear_provisional_flags(group: &mut Group, rank: usize) {
    let mut disk = group.get_disk(rank).clone();
    disk.rows.values_mut().for_each(|row| row.summary.state.is_provisional = false);
    group.restart_node(rank, Some(disk));
}

/// Saves the marker that a reduced group of format 3 wrote for a deletion in the epoch `epoch_id`.
fn save_deletion(group: &mut Group, epoch_id: u64, conditions: Vec<Condition>) {
    let marker = Marker::Deletion { epoch_id, conditions, binding_limit: u64::MAX }.into_update();
    for machine in &mut group.machines {
        machine.store.execute_command(&StoreCommand::Write(vec![marker.clone()])).unwrap();
        machine.store.commit_commands().unwrap();
    }
}

fn count_bodies(group: &Group) -> Vec<usize> {
    (0..group.machines.len()).map(|rank| group.get_disk(rank).bodies.len()).collect()
}

fn count_deletion_markers(group: &Group) -> usize {
    let rows = (0..group.machines.len()).flat_map(|rank| group.get_disk(rank).rows.values());
    rows.filter(|row| matches!(row.summary.state.phase, Phase::Marker(Marker::Deletion { .. }))).count()
}

#[test]
fn isolated_leader_answers_no_call() {
    let mut group = Group::start(3);
    let (id, _) = group.submit_request(0, create_request(1, 5)).unwrap();
    group.end_epoch_on(2);
    for (id, operation) in [(RequestId([7; 16]), Operation::Get), (id, Operation::Get), (id, Operation::Open)] {
        let call = group.start_call(0, id, OWNER, operation, None).unwrap();
        group.deliver_all();
        assert!(group.poll_reply(call).is_none());
    }
}

#[test]
fn deletion_of_a_retry_erases_every_choice_of_an_unacknowledged_attempt() {
    let mut group = Group::start(3);
    let (first_id, mut later_choice) = (RequestId([7; 16]), create_request(1, 5));
    later_choice.metadata.labels.insert(FIRST_CHOICE_LABEL.into(), first_id.to_string());
    let operation = Operation::Submit(create_keyed_request().into(), vec![(RequestId([8; 16]), later_choice.into())]);
    group.start_call(0, first_id, OWNER, operation, None).unwrap();
    sync_only_on(&mut group, 0);
    assert_eq!(count_bodies(&group), [2, 0, 0]);
    form_without(&mut group, 0);
    let (id, _) = group.submit_request(0, create_keyed_request()).unwrap();
    group.call_operation(id, Operation::Delete).unwrap();
    form_full_group(&mut group);
    assert_eq!(count_bodies(&group), [0; 3]);
}

#[test]
fn leader_that_dies_at_any_point_of_a_merge_leaves_all_choices_of_a_call_or_none() {
    const CHOICE_COUNT: u32 = 64;
    let mut final_counts = std::collections::BTreeSet::new();
    for step_count in 0..60 {
        let (mut group, first_id, mut request) = (Group::start(3), RequestId([7; 16]), create_request(1, 5));
        request.metadata.choice_count = CHOICE_COUNT;
        let first_choice = request.clone().into();
        request.metadata.labels.insert(FIRST_CHOICE_LABEL.into(), first_id.to_string());
        let later_choices = (1..CHOICE_COUNT).map(|index| (super::create_id(index), request.clone().into())).collect();
        group.start_call(0, first_id, OWNER, Operation::Submit(first_choice, later_choices), None).unwrap();
        sync_only_on(&mut group, 0);
        group.start_epoch();
        (0..step_count).for_each(|_| _ = group.deliver_next_except(usize::MAX));
        form_without(&mut group, 0);
        let saved_count = count_bodies(&group)[0];
        form_full_group(&mut group);
        assert_eq!(count_bodies(&group), [saved_count; 3]);
        final_counts.insert(saved_count as u32);
    }
    assert_eq!(final_counts, [0, CHOICE_COUNT].into());
}

#[test]
fn unconfirmed_cancellation_cuts_no_delivered_token() {
    let mut group = Group::start(3);
    let (id, _) = group.submit_request(0, create_request(1, 2000)).unwrap();
    group.run_steps(3);
    group.start_call(0, id, OWNER, Operation::Cancel, None).unwrap();
    sync_only_on(&mut group, 0);
    form_without(&mut group, 0);
    group.run_steps(50);
    let delivered_count = group.get_snapshot(id).unwrap().tokens.len();
    assert!(delivered_count > 40);
    (0..2).for_each(|rank| group.restart_node(rank, None));
    form_full_group(&mut group);
    group.run_steps(400);
    let snapshot = group.get_snapshot(id).unwrap();
    assert_eq!(snapshot.status, RequestStatus::Failed(RequestError::Cancelled));
    assert!(snapshot.tokens.len() >= delivered_count);
}

#[test]
fn final_state_that_a_client_saw_survives_a_later_unconfirmed_state() {
    let mut group = Group::start(3);
    let (id, _) = group.submit_request(0, create_request(1, 1000)).unwrap();
    group.run_steps(3);
    group.start_call(0, id, OWNER, Operation::Cancel, None).unwrap();
    sync_only_on(&mut group, 0);
    // Nodes 1 and 2 both save the next epoch's counter, and only node 2 its running state.
    group.exclude_node(0);
    group.start_epoch();
    group.commit_jobs(0, 1);
    sync_only_on(&mut group, 1);
    form_without(&mut group, 2);
    let cancelled = RequestStatus::Failed(RequestError::Cancelled);
    assert_eq!(group.get_snapshot(id).unwrap().status, cancelled);
    form_full_group(&mut group);
    assert_eq!(group.get_snapshot(id).unwrap().status, cancelled);
}

#[test]
fn request_that_gets_its_last_token_in_a_merge_completes() {
    let mut group = Group::start(3);
    let (id, _) = group.submit_request(0, create_request(1, 5)).unwrap();
    for _ in 0..5 {
        group.run_engine_step();
        group.deliver_engine_events();
    }
    sync_only_on(&mut group, 0);
    form_without(&mut group, 0);
    form_full_group(&mut group);
    let snapshot = group.get_snapshot(id).unwrap();
    assert_eq!(snapshot.status, RequestStatus::Completed(FinishReason::Length));
    assert!(snapshot.tokens == compute_reference(&create_request(1, 5)));
}

#[test]
fn unconfirmed_expiry_does_not_end_a_resumed_request() {
    let mut group = Group::start(3);
    let (id, call) = group.submit_request(0, create_request(1, 100)).unwrap();
    group.run_steps(3);
    group.close_call(call);
    group.deliver_all();
    group.advance_clock(RETENTION);
    // Only the leader commits from here on, so no write is confirmed.
    while group.commit_jobs(0, usize::MAX) || group.deliver_store_reply(0) {}
    (0..3).for_each(|rank| group.restart_node(rank, None));
    form_without(&mut group, 0);
    group.open_stream(1, id, None).unwrap();
    form_full_group(&mut group);
    group.run_steps(200);
    assert_eq!(group.get_snapshot(id).unwrap().status, RequestStatus::Completed(FinishReason::Length));
}

#[test]
fn read_in_a_later_epoch_does_not_delay_the_expiry() {
    let mut group = Group::start(3);
    let (id, _) = group.submit_request(0, create_request(1, 2)).unwrap();
    group.run_steps(5);
    for is_expired in [false, true] {
        group.advance_clock(RETENTION * 2 / 3);
        group.run_steps(1);
        group.form_epoch();
        assert_eq!(group.get_snapshot(id).is_err(), is_expired);
    }
    assert_eq!(count_bodies(&group), [0; 3]);
}

/// Only format 3 leaves such duplicates, since its submissions are not provisional.
#[test]
fn idempotency_key_keeps_the_request_that_was_acknowledged_and_deletion_erases_both() {
    let mut group = Group::start(3);
    for absent_rank in 0..2 {
        group.start_submission(0, create_keyed_request()).unwrap();
        sync_only_on(&mut group, 0);
        clear_provisional_flags(&mut group, 0);
        form_without(&mut group, absent_rank);
    }
    let (id, _) = group.submit_request(0, create_keyed_request()).unwrap();
    form_without(&mut group, 2);
    assert_eq!(count_bodies(&group), [2; 2]);
    assert_eq!(group.submit_request(0, create_keyed_request()).unwrap().0, id);
    group.run_steps(10);
    assert!(group.call_operation(id, Operation::Delete).is_ok());
    assert_eq!(count_bodies(&group), [0; 2]);
}

#[test]
fn deletion_by_id_erases_the_unacknowledged_submission_on_the_absent_node() {
    let mut group = Group::start(3);
    group.start_submission(0, create_keyed_request()).unwrap();
    sync_only_on(&mut group, 0);
    form_without(&mut group, 0);
    let (id, _) = group.submit_request(0, create_keyed_request()).unwrap();
    group.call_operation(id, Operation::Delete).unwrap();
    form_full_group(&mut group);
    assert_eq!(count_bodies(&group), [0; 3]);
}

#[test]
fn submissions_that_a_later_epoch_lacked_are_erased_even_if_they_reached_their_end() {
    let mut group = Group::start(3);
    for matter in ["a", "b"] {
        group.start_submission(0, create_labelled_request(matter)).unwrap();
    }
    // Both requests end before the other nodes have saved them.
    group.deliver_all_except(2);
    group.commit_jobs(2, 2);
    for _ in 0..6 {
        group.deliver_all_except(2);
        group.run_engine_step();
        group.deliver_engine_events();
    }
    group.deliver_all_except(2);
    let disk = group.get_disk(2).clone();
    (0..3).for_each(|rank| group.restart_node(rank, (rank > 0).then(|| disk.clone())));
    assert_eq!(count_bodies(&group), [2, 0, 0]);
    form_without(&mut group, 0);
    form_without(&mut group, 0);
    let (later_id, _) = group.submit_request(0, create_labelled_request("a")).unwrap();
    form_full_group(&mut group);
    assert_eq!(count_bodies(&group), [1; 3]);
    assert!(group.get_snapshot(later_id).is_ok());
}

#[test]
fn unacknowledged_request_of_a_replaced_disk_is_erased_beside_a_running_one() {
    for has_reduced_epoch in [false, true] {
        let mut group = Group::start(3);
        let (acknowledged_id, _) = group.submit_request(0, create_request(1, 100_000)).unwrap();
        group.start_submission(0, create_labelled_request("a")).unwrap();
        sync_only_on(&mut group, 0);
        let removed_disk = group.get_disk(0).clone();
        assert_eq!(count_bodies(&group), [2, 1, 1]);
        group.restart_node(0, Some(Disk::default()));
        if has_reduced_epoch {
            form_without(&mut group, 0)
        } else {
            form_full_group(&mut group)
        }
        group.run_steps(20);
        let intermediate_disk = group.get_disk(1).clone();
        form_full_group(&mut group);
        group.run_steps(20);

        group.restart_node(0, Some(removed_disk));
        group.restart_node(2, Some(intermediate_disk));
        form_full_group(&mut group);
        assert_eq!(count_bodies(&group), [1; 3]);
        assert_eq!(group.get_snapshot(acknowledged_id).unwrap().status, RequestStatus::Running);
    }
}

#[test]
fn deletion_marker_of_format_3_erases_only_the_earlier_requests_that_match() {
    let (label, idempotency) = (hash_condition("label", &("matter", "a")), create_keyed_request().idempotency);
    let hash_identity = |identity: &[u8]| hash_condition("identity", &Owner::from_identity(identity));
    let cases = [
        (vec![label, hash_condition("owner", &OWNER), ANY_REQUEST], 1),
        (vec![label, hash_condition("owner", &Owner([2; 32])), ANY_REQUEST], 2),
        (vec![hash_condition("key", &idempotency.as_ref().unwrap().key_hash)], 1),
        (vec![hash_identity(b"other")], 2),
        (vec![hash_identity(b"")], 0),
        (vec![ANY_REQUEST], 0),
    ];
    for (conditions, expected_count) in cases {
        let mut group = Group::start(3);
        group.start_submission(0, create_labelled_request("a")).unwrap();
        group
            .start_submission(0, NewRequest { idempotency: idempotency.clone(), ..create_labelled_request("b") })
            .unwrap();
        group.deliver_all_except(2);
        group.commit_jobs(2, 2);
        group.deliver_all_except(2);
        let disk = group.get_disk(2).clone();
        (1..3).for_each(|rank| group.restart_node(rank, Some(disk.clone())));
        clear_provisional_flags(&mut group, 0);
        assert_eq!(count_bodies(&group), [2, 0, 0]);
        form_without(&mut group, 0);
        form_without(&mut group, 0);
        save_deletion(&mut group, 3, conditions);
        let (later_id, _) = group.submit_request(0, create_labelled_request("a")).unwrap();
        let disk_with_marker = group.get_disk(1).clone();
        for replacement_disk in [Some(disk_with_marker), None] {
            form_full_group(&mut group);
            group.run_steps(20);
            assert_eq!((count_bodies(&group), count_deletion_markers(&group)), (vec![1 + expected_count; 3], 0));
            assert!(group.get_snapshot(later_id).is_ok());
            group.restart_node(2, replacement_disk);
        }
    }
}

#[test]
fn old_deletion_erases_no_request_of_a_group_whose_counters_started_again() {
    let mut group = Group::start(3);
    (0..5).for_each(|_| group.form_epoch());
    save_deletion(&mut group, 6, vec![ANY_REQUEST]);
    let old_disk = group.get_disk(0).clone();
    (0..3).for_each(|rank| group.restart_node(rank, Some(Disk::default())));
    group.form_epoch();
    let (id, _) = group.submit_request(0, create_request(1, 100)).unwrap();
    group.restart_node(0, Some(old_disk));
    (0..2).for_each(|_| group.form_epoch());
    assert_eq!(group.get_snapshot(id).unwrap().status, RequestStatus::Running);
}

#[test]
fn node_is_caught_up_from_the_end_of_the_merge_until_it_restarts_or_loses_its_store() {
    let is_caught_up = |group: &mut Group, rank: usize| group.machines[rank].node.announce_store_state(0).is_caught_up;
    let mut group = Group::create(3, Default::default());
    group.start_epoch();
    group.deliver_all_except(2);
    assert!(!is_caught_up(&mut group, 1));
    group.commit_jobs(2, 1);
    group.deliver_all_except(2);
    assert!(is_caught_up(&mut group, 1) && !group.machines[1].clients.is_serving());
    group.end_epoch();
    group.restart_node(2, None);
    assert_eq!([0, 1, 2].map(|rank| is_caught_up(&mut group, rank)), [true, true, false]);

    // Formation has already counted this node.
    let node = &mut group.machines[1].node;
    node.handle_store_error(&StoreError::Corrupt(String::new()));
    node.start_epoch(
        EpochIdentity { counter: 2, id: 2, may_lack_writes: false, is_full: true },
        1,
        vec![String::new(); 3],
        crate::ClusterNodes::from_names(vec![String::new(); 3]),
        None,
    );
    assert!(node.failure.is_some() && !is_caught_up(&mut group, 1));
}
