//! Expected failures, each of which asserts the right behaviour for a known issue of the README.

use std::collections::BTreeSet;

use super::absences::form_without;
use super::engine::{OWNER, create_request};
use super::final_counts::{create_counted_request, read_usage_counts};
use super::group::Group;
use crate::api::RequestError;
use crate::message::Operation;
use crate::node::RequestNode;

#[test]
fn usage_adds_the_erased_requests_of_restored_disks_and_a_newer_one() {
    let mut group = Group::start(2);
    let mut other_disk = group.get_disk(1).clone();
    for restored_ranks in [0..2, 1..2] {
        let (id, _) = group.submit_request(0, create_counted_request(1)).unwrap();
        group.call_operation(id, Operation::Delete).unwrap();
        let disk = std::mem::replace(&mut other_disk, group.get_disk(1).clone());
        restored_ranks.for_each(|rank| group.restart_node(rank, Some(disk.clone())));
        group.form_epoch();
    }
    assert_eq!(read_usage_counts(&mut group).request_count, 2, "the usage lacks a request");
}

/// Their IDs occupy more buckets than one round of a merge repairs.
const DELETED_REQUEST_COUNT: usize = 64;

/// Deletes all requests, and stops the leader twice: when only it has the tombstones, and after `merge_step_count`
/// steps of the next merge. Returns the request count of the usage after the leader has rejoined.
fn count_requests_after_interrupted_merge(merge_step_count: usize) -> usize {
    let mut group = Group::start(3);
    let ids = [(); DELETED_REQUEST_COUNT].map(|()| {
        let (id, _) = group.submit_request(0, create_counted_request(1)).unwrap();
        group.run_steps(3);
        id
    });
    for id in ids {
        group.start_call(0, id, OWNER, Operation::Delete, None).unwrap();
    }
    // The others pass the read barrier, and sync nothing.
    while (1..3).any(|rank| group.deliver_message(0, rank) || group.deliver_message(rank, 0))
        || group.commit_jobs(0, usize::MAX)
        || group.deliver_store_reply(0)
    {}
    let body_counts = [0, 1, 2].map(|rank| group.get_disk(rank).bodies.len());
    assert_eq!(body_counts, [0, DELETED_REQUEST_COUNT, DELETED_REQUEST_COUNT]);
    group.restart_node(0, None);
    group.start_epoch();
    (0..merge_step_count).for_each(|_| _ = group.deliver_next_except(usize::MAX));
    group.restart_node(0, None);
    form_without(&mut group, 0);
    for id in ids {
        assert!(matches!(group.call_operation(id, Operation::Delete), Ok(None) | Err(RequestError::NotFound)));
    }
    group.readmit_node();
    group.form_epoch();
    read_usage_counts(&mut group).request_count as usize
}

/// See journal/bug-interrupted-merge-changes-usage.md.
#[test]
fn usage_is_exact_after_an_interrupted_merge_of_tombstones() {
    // A crash before or after the merge changes nothing.
    assert_eq!([0, 1000].map(count_requests_after_interrupted_merge), [DELETED_REQUEST_COUNT; 2]);
    let request_counts: BTreeSet<_> = (0..80).step_by(4).map(count_requests_after_interrupted_merge).collect();
    assert_eq!(request_counts, [DELETED_REQUEST_COUNT].into(), "an interrupted merge changed the usage");
}

/// See journal/bug-narrowed-promises.md.
#[test]
fn request_expires_while_no_group_serves() {
    let count_bodies = |group: &Group| [0, 1].map(|rank| group.get_disk(rank).bodies.len());
    let mut group = Group::start(2);
    group.submit_request(0, create_request(1, 2)).unwrap();
    group.run_steps(10);
    group.end_epoch();
    assert_eq!(count_bodies(&group), [1, 1]);
    group.advance_clock(2 * group.options.retention);
    (0..2).for_each(|rank| group.update_node(rank, RequestNode::handle_timeout));
    group.run_steps(20);
    let outage_body_counts = count_bodies(&group);
    // The next epoch erases the request, so its retention had elapsed.
    group.form_epoch();
    group.run_steps(20);
    assert_eq!(count_bodies(&group), [0, 0]);
    assert_eq!(outage_body_counts, [0, 0], "the request did not expire during the outage");
}
