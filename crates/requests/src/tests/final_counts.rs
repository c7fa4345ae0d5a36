//! Token counts that must not change when an absent leader returns.

use super::absences::form_without;
use super::engine::create_request;
use super::group::Group;
use super::scenarios::read_stream;
use crate::api::*;
use crate::message::Operation;

fn cancel_request(group: &mut Group, id: RequestId) -> usize {
    group.start_call(0, id, super::engine::OWNER, Operation::Cancel, None).unwrap();
    group.run_steps(300);
    count_cancelled_tokens(group, id)
}

fn count_cancelled_tokens(group: &mut Group, id: RequestId) -> usize {
    let snapshot = group.get_snapshot(id).unwrap();
    assert_eq!(snapshot.status, RequestStatus::Failed(RequestError::Cancelled));
    snapshot.tokens.len()
}

#[test]
fn cancelled_request_gains_no_token_that_the_absent_leader_never_released() {
    let mut group = Group::start(3);
    let (id, _) = group.submit_request(0, create_request(1, 2000)).unwrap();
    for _ in 0..400 {
        group.run_engine_step();
        group.deliver_engine_events();
    }
    group.end_epoch();
    group.deliver_all();
    form_without(&mut group, 0);
    assert_eq!(cancel_request(&mut group, id), 256);
    group.readmit_node();
    group.form_epoch();
    assert_eq!(count_cancelled_tokens(&mut group, id), 256);
}

#[test]
fn cancellation_on_a_restored_disk_hides_no_token_that_a_newer_disk_delivered() {
    let mut group = Group::start(2);
    let (id, call) = group.submit_request(0, create_request(1, 600)).unwrap();
    let old_disk = group.get_disk(0).clone();
    group.run_steps(600);
    assert_eq!(read_stream(&mut group, call).0.len(), 600);
    let new_disk = group.get_disk(0).clone();
    (0..2).for_each(|rank| group.restart_node(rank, Some(old_disk.clone())));
    group.form_epoch();
    assert_eq!(cancel_request(&mut group, id), 256);
    group.restart_node(1, Some(new_disk));
    group.form_epoch();
    assert_eq!(count_cancelled_tokens(&mut group, id), 600);
}
