//! An imported store adds requests, and changes none that the group has admitted.

use super::engine::{OWNER, compute_reference, create_request};
use super::group::Group;
use super::history::CANCELLED;
use super::scenarios::COMPLETED;
use crate::api::{Idempotency, NewRequest, RequestId};
use crate::message::Operation;
use crate::record::encode_value;
use crate::store::import::convert_to_import;
use crate::store::memory::{Disk, MemoryDatabase};
use crate::store::{ReadRange, Store, StoreCommand, StoreReply};

/// Returns the result of `caldera store import` for a directory with `disk`.
fn import_disk(disk: &Disk) -> Disk {
    let open_store = |disk| Store::open(MemoryDatabase::from_disk(disk)).unwrap();
    let ranges = disk.bodies.keys().map(|&id| ReadRange { id, includes_body: true, first_index: 0 }).collect();
    let reply = open_store(disk.clone()).execute_command(&StoreCommand::Read(ranges)).unwrap();
    let StoreReply::Records(records) = reply else { panic!("expected records") };
    let mut store = open_store(Disk::default());
    store.execute_command(&StoreCommand::Write(records.into_iter().map(convert_to_import).collect())).unwrap();
    store.commit_commands().unwrap();
    store.database.synced
}

fn join_disk(group: &mut Group, rank: usize, disk: Disk) {
    group.end_epoch();
    group.deliver_all();
    group.restart_node(rank, Some(disk));
    group.form_epoch();
}

/// Returns a group of two nodes with an interrupted request.
fn start_group_with_request() -> (Group, RequestId) {
    let mut group = Group::start(2);
    let (id, call) = group.submit_request(0, create_request(1, 30)).unwrap();
    group.run_steps(3);
    group.close_call(call);
    group.deliver_all();
    (group, id)
}

/// Returns the imported disk of another installation, which has imported `disk` and executed `operation`.
fn change_in_other_installation(disk: &Disk, id: RequestId, operation: Operation, step_count: u32) -> Disk {
    let mut group = Group::start(1);
    join_disk(&mut group, 0, import_disk(disk));
    group.start_call(0, id, OWNER, operation, None).unwrap();
    group.run_steps(step_count);
    import_disk(group.get_disk(0))
}

#[test]
fn imported_copy_changes_nothing_of_a_request_of_the_group() {
    for (operation, step_count) in [(Operation::Cancel, 1), (Operation::Open, 15), (Operation::Open, 50)] {
        for rank in 0..2 {
            let (mut group, id) = start_group_with_request();
            let encode_record =
                |disk: &Disk| encode_value(&(&disk.rows[&id].summary, &disk.bodies[&id], &disk.tokens[&id]));
            let expected_bytes = encode_record(group.get_disk(0));
            let disk = change_in_other_installation(group.get_disk(0), id, operation.clone(), step_count);
            join_disk(&mut group, rank, disk);
            assert!((0..2).all(|rank| encode_record(group.get_disk(rank)) == expected_bytes), "{step_count} steps");
            group.open_stream(1, id, None).unwrap();
            group.run_steps(50);
            let snapshot = group.get_snapshot(id).unwrap();
            assert!(snapshot.status == COMPLETED && snapshot.tokens == compute_reference(&create_request(1, 30)));
        }
    }
}

#[test]
fn imported_cancellation_applies_to_another_imported_copy_in_any_order() {
    let (source, id) = start_group_with_request();
    let mut disks =
        [import_disk(source.get_disk(0)), change_in_other_installation(source.get_disk(0), id, Operation::Cancel, 1)];
    for _ in 0..2 {
        let mut group = Group::start(2);
        let mut statuses = Vec::new();
        for (rank, disk) in disks.iter().enumerate() {
            join_disk(&mut group, rank, disk.clone());
            group.run_steps(5);
            statuses.push(group.get_snapshot(id).unwrap().status);
        }
        assert_eq!(statuses[1], CANCELLED);
        disks.reverse();
    }
}

#[test]
fn cancellation_of_an_imported_copy_by_the_group_applies_to_its_own_copy_on_a_returning_disk() {
    let (source, id) = start_group_with_request();
    let mut group = Group::start(2);
    join_disk(&mut group, 0, import_disk(source.get_disk(0)));
    group.call_operation(id, Operation::Cancel).unwrap();
    join_disk(&mut group, 1, source.get_disk(0).clone());
    group.run_steps(5);
    assert_eq!(group.get_snapshot(id).map(|snapshot| snapshot.status), Ok(CANCELLED));
}

#[test]
fn deletion_of_an_imported_request_keeps_an_own_one_with_the_same_key_and_body() {
    let request = NewRequest { idempotency: Some(Idempotency::new(OWNER, b"key", b"body")), ..create_request(1, 2) };
    for deletes_own in [false, true] {
        let mut groups = [Group::start(2), Group::start(1)];
        groups[1].submission_count = 10;
        let ids = groups.each_mut().map(|group| {
            let (id, _) = group.submit_request(0, request.clone()).unwrap();
            group.run_steps(10);
            id
        });
        let [mut group, other_group] = groups;
        join_disk(&mut group, 0, import_disk(other_group.get_disk(0)));
        group.get_snapshot(ids[1]).unwrap();
        group.call_operation(ids[usize::from(!deletes_own)], Operation::Delete).unwrap();
        // After the deletion of the own request, a retry must not get the same text from the imported one.
        assert_eq!(ids.map(|id| group.get_snapshot(id).is_ok()), [!deletes_own, false]);
    }
}
