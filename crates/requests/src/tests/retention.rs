//! The time at which a request expires.

use std::time::Duration;

use super::absences::form_without;
use super::engine::{OWNER, create_request};
use super::group::Group;
use super::scenarios::COMPLETED;
use crate::api::*;
use crate::message::Operation;
use crate::record::Phase;

const RETENTION_S: u64 = 24 * 3600;

/// Returns the number of requests that the leader has after `duration_s`.
fn count_requests_after(group: &mut Group, duration_s: u64) -> usize {
    group.advance_clock(Duration::from_secs(duration_s));
    group.run_steps(20);
    group.get_disk(0).bodies.len()
}

fn submit_interrupted_request(group: &mut Group) -> RequestId {
    let (id, call) = group.submit_request(0, create_request(1, 10)).unwrap();
    group.run_steps(3);
    group.close_call(call);
    group.deliver_all();
    id
}

#[test]
fn backlog_of_several_batches_expires_without_waiting_for_the_timer() {
    let mut group = Group::start(2);
    for index in 0..600 {
        group.submit_request(0, create_request(index, 1)).unwrap();
        group.run_steps(1);
    }
    assert_eq!(count_requests_after(&mut group, 0), 600);
    group.advance_clock(Duration::from_secs(RETENTION_S + 60));
    group.deliver_all();
    assert_eq!([0, 1].map(|rank| group.get_disk(rank).bodies.len()), [0, 0]);
}

#[test]
fn key_of_a_deleted_request_is_refused_for_an_hour_and_across_restarts() {
    let mut group = Group::start(2);
    let request = NewRequest { idempotency: Some(Idempotency::new(OWNER, b"key", b"")), ..create_request(1, 2) };
    let (id, _) = group.submit_request(0, request.clone()).unwrap();
    group.call_operation(id, Operation::Delete).unwrap();
    (0..2).for_each(|rank| group.restart_node(rank, None));
    group.form_epoch();
    for (duration_s, expected_error) in [(3500, Some(RequestError::DeletedKey)), (200, None)] {
        assert_eq!(count_requests_after(&mut group, duration_s), 0);
        assert_eq!(group.submit_request(1, request.clone()).err(), expected_error);
    }
    // An expiry frees the key at once.
    group.run_steps(10);
    assert_eq!(count_requests_after(&mut group, RETENTION_S + 60), 0);
    assert!(group.submit_request(1, request).is_ok());
}

#[test]
fn own_retention_does_not_depend_on_a_change_of_the_setting() {
    for retention_s in [3600, 7 * RETENTION_S, u64::MAX] {
        let mut group = Group::start(2);
        group.submit_request(0, NewRequest { max_retention_s: Some(900), ..create_request(1, 2) }).unwrap();
        group.run_steps(10);
        group.options.retention = Duration::from_secs(retention_s);
        (0..2).for_each(|rank| group.restart_node(rank, None));
        group.form_epoch();
        assert_eq!([890, 70].map(|duration_s| count_requests_after(&mut group, duration_s)), [1, 0], "{retention_s}");
    }
}

#[test]
fn longer_own_retention_survives_restarts_and_an_outage_and_then_ends() {
    for has_outage in [false, true] {
        let mut group = Group::start(2);
        let mut request = create_request(1, 2);
        request.metadata.min_retention_s = 3 * RETENTION_S as u32;
        let (id, _) = group.submit_request(0, request).unwrap();
        group.submit_request(0, create_request(2, 2)).unwrap();
        group.run_steps(10);
        (0..2).for_each(|rank| group.restart_node(rank, None));
        if !has_outage {
            group.form_epoch();
        }
        assert_eq!(count_requests_after(&mut group, 2 * RETENTION_S), 1);
        if has_outage {
            group.form_epoch();
        }
        assert!(group.get_disk(1).bodies.contains_key(&id));
        assert_eq!([RETENTION_S - 100, 200].map(|duration_s| count_requests_after(&mut group, duration_s)), [1, 0]);
    }
}

#[test]
fn expiry_in_a_group_that_may_lack_writes_gives_503_and_keeps_the_run_of_the_absent_node() {
    for (is_cancelled, restarted_count) in [(false, 0), (true, 0), (false, 1), (true, 2)] {
        let mut group = Group::start(3);
        let id = submit_interrupted_request(&mut group);
        assert_eq!(count_requests_after(&mut group, RETENTION_S - 100), 1);
        let old_disk = group.get_disk(0).clone();
        group.open_stream(0, id, None).unwrap();
        group.run_steps(20);
        (0..2).for_each(|rank| group.restart_node(rank, Some(old_disk.clone())));
        group.may_lack_writes = true;
        form_without(&mut group, 2);
        is_cancelled.then(|| group.call_operation(id, Operation::Cancel).unwrap());
        assert_eq!(count_requests_after(&mut group, 200), 0);
        (0..restarted_count).for_each(|rank| group.restart_node(rank, None));
        group.form_epoch();
        assert_eq!(group.get_snapshot(id).err(), Some(RequestError::Unavailable));
        group.may_lack_writes = false;
        group.readmit_node();
        group.form_epoch();
        let RequestSnapshot { status, token_count, .. } = group.get_snapshot(id).unwrap();
        assert_eq!((status, token_count), (COMPLETED, 10));
        assert_eq!([RETENTION_S - 100, 200].map(|duration_s| count_requests_after(&mut group, duration_s)), [1, 0]);
    }
}

fn restart_with_retention(group: &mut Group, rank: usize, retention_s: u64) {
    group.options.retention = Duration::from_secs(retention_s);
    group.restart_node(rank, None);
}

/// Node 0 has the default retention, and the others 100 s. The group has one completed request.
fn start_group_with_one_long_retention() -> Group {
    let mut group = Group::start(3);
    (1..3).for_each(|rank| restart_with_retention(&mut group, rank, 100));
    group.form_epoch();
    group.submit_request(0, create_request(1, 2)).unwrap();
    group.run_steps(10);
    group
}

#[test]
fn longest_retention_holds_while_its_node_is_absent_and_while_no_group_serves() {
    for is_serving in [true, false] {
        let mut group = start_group_with_one_long_retention();
        (1..3).for_each(|rank| restart_with_retention(&mut group, rank, 100));
        group.exclude_node(0);
        is_serving.then(|| group.form_epoch());
        assert_eq!([RETENTION_S - 100, 200].map(|duration_s| count_requests_after(&mut group, duration_s)), [1, 0]);
    }
}

#[test]
fn retention_becomes_shorter_once_every_node_has_the_shorter_setting_or_is_removed() {
    for is_removed in [false, true] {
        let mut group = Group::start(3);
        (0..2).for_each(|rank| restart_with_retention(&mut group, rank, 100));
        group.form_epoch();
        submit_interrupted_request(&mut group);
        assert_eq!(count_requests_after(&mut group, 200), 1);
        if is_removed {
            group.machines.pop();
        } else {
            restart_with_retention(&mut group, 2, 100);
        }
        group.form_epoch();
        assert_eq!(count_requests_after(&mut group, 0), 0);
    }
}

#[test]
fn node_with_a_raised_setting_expires_nothing_by_the_saved_one() {
    let mut group = start_group_with_one_long_retention();
    group.end_epoch();
    restart_with_retention(&mut group, 0, 2 * RETENTION_S);
    assert_eq!([RETENTION_S + 100, RETENTION_S].map(|duration_s| count_requests_after(&mut group, duration_s)), [1, 0]);
}

#[test]
fn call_on_restored_disks_does_not_shorten_the_retention_of_a_completion_that_they_lack() {
    for is_cancelled in [false, true] {
        let mut group = Group::start(3);
        let id = submit_interrupted_request(&mut group);
        assert_eq!(count_requests_after(&mut group, RETENTION_S - 100), 1);
        let old_disk = group.get_disk(0).clone();
        group.open_stream(0, id, None).unwrap();
        group.run_steps(20);
        (0..2).for_each(|rank| group.restart_node(rank, Some(old_disk.clone())));
        group.may_lack_writes = true;
        form_without(&mut group, 2);
        group.call_operation(id, if is_cancelled { Operation::Cancel } else { Operation::Get }).unwrap();
        group.may_lack_writes = false;
        group.readmit_node();
        group.form_epoch();
        let phase = &group.get_disk(0).rows[&id].summary.state.phase;
        assert!(matches!(phase, Phase::Completed(_)), "{phase:?}");
        assert_eq!([RETENTION_S - 100, 200].map(|duration_s| count_requests_after(&mut group, duration_s)), [1, 0]);
    }
}

#[test]
fn full_group_on_restored_disks_expires_no_resumed_request_early() {
    let mut group = Group::start(2);
    let id = submit_interrupted_request(&mut group);
    assert_eq!(count_requests_after(&mut group, RETENTION_S - 100), 1);
    let old_disk = group.get_disk(0).clone();
    group.open_stream(0, id, None).unwrap();
    group.run_steps(20);
    let new_disk = group.get_disk(1).clone();
    (0..2).for_each(|rank| group.restart_node(rank, Some(old_disk.clone())));
    group.form_epoch();
    count_requests_after(&mut group, 200);
    group.restart_node(1, Some(new_disk));
    group.form_epoch();
    assert!(group.get_snapshot(id).is_ok(), "the completed request expired early");
}

#[test]
fn cancellation_of_an_interrupted_request_keeps_its_age() {
    let mut group = Group::start(2);
    let id = submit_interrupted_request(&mut group);
    assert_eq!(count_requests_after(&mut group, RETENTION_S - 10), 1);
    group.call_operation(id, Operation::Cancel).unwrap();
    assert_eq!(count_requests_after(&mut group, 70), 0);
}

#[test]
fn old_disk_of_the_leader_does_not_delay_the_expiry() {
    let mut group = Group::start(3);
    let id = submit_interrupted_request(&mut group);
    let old_disk = group.get_disk(0).clone();
    assert_eq!(count_requests_after(&mut group, RETENTION_S - 10), 1);
    (0..2).for_each(|rank| group.restart_node(rank, Some(old_disk.clone())));
    group.form_epoch();
    group.get_snapshot(id).unwrap();
    assert_eq!(count_requests_after(&mut group, 70), 0);
}

#[test]
fn merge_with_an_unconfirmed_cancellation_keeps_the_age() {
    let mut group = Group::start(3);
    let id = submit_interrupted_request(&mut group);
    group.start_call(0, id, OWNER, Operation::Cancel, None).unwrap();
    super::absences::sync_only_on(&mut group, 0);
    super::absences::form_without(&mut group, 0);
    group.open_stream(0, id, None).unwrap();
    group.run_steps(20);
    assert_eq!(count_requests_after(&mut group, RETENTION_S - 10), 1);
    group.readmit_node();
    group.form_epoch();
    assert_eq!(count_requests_after(&mut group, 70), 0);
}

/// Node 0 has the requests, only node 1 has the latest markers, and node 2 has neither.
#[test]
fn interrupted_merge_lets_no_node_expire_requests_by_the_retention_before_a_raise() {
    const REQUEST_COUNT: usize = 80;
    for step_count in 0.. {
        let mut group = Group::start(3);
        (0..2).for_each(|rank| restart_with_retention(&mut group, rank, 10 * RETENTION_S));
        form_without(&mut group, 2);
        for _ in 0..REQUEST_COUNT {
            group.submit_request(0, create_request(1, 1)).unwrap();
            group.run_steps(3);
        }
        assert_eq!(count_requests_after(&mut group, 2 * RETENTION_S), REQUEST_COUNT);
        let old_disk = group.get_disk(0).clone();
        group.form_epoch();
        group.restart_node(0, Some(old_disk));
        group.readmit_node();
        group.start_epoch();
        let is_interrupted = (0..step_count).all(|_| group.deliver_next_except(usize::MAX));
        group.end_epoch();
        count_requests_after(&mut group, 100);
        group.form_epoch();
        assert_eq!(count_requests_after(&mut group, 0), REQUEST_COUNT, "step_count {step_count}");
        if !is_interrupted {
            break;
        }
    }
}

#[test]
fn raised_retention_keeps_a_request_that_a_cut_off_node_expires() {
    let mut group = Group::start(3);
    group.submit_request(0, create_request(1, 1)).unwrap();
    group.run_steps(3);
    (0..2).for_each(|rank| restart_with_retention(&mut group, rank, 10 * RETENTION_S));
    form_without(&mut group, 2);
    // Node 2 runs from here on, but has been in no epoch since the raise.
    group.readmit_node();
    assert_eq!(count_requests_after(&mut group, 2 * RETENTION_S), 1);
    group.form_epoch();
    assert_eq!(count_requests_after(&mut group, 0), 1, "the raised retention did not keep the request");
}

#[test]
fn healthy_node_expires_its_requests_while_every_epoch_fails() {
    for reaches_serving in [false, true] {
        let mut group = Group::start(2);
        group.submit_request(0, create_request(1, 2)).unwrap();
        group.run_steps(10);
        group.advance_clock(Duration::from_secs(RETENTION_S - 100));
        group.deliver_all();
        let mut counts = Vec::new();
        for _ in 0..161 {
            group.start_epoch();
            group.deliver_all_except(if reaches_serving { usize::MAX } else { 1 });
            counts.push(group.get_disk(0).bodies.len());
            // The epoch ends before the leader's search for expired requests has its reply.
            group.advance_clock(Duration::from_secs(1));
        }
        assert_eq!([counts[98], counts[160]], [1, 0], "reaches_serving = {reaches_serving}");
    }
}

/// Ranks 0 and 1 expire the request by the clock of `fast_rank`. Only the other one then forms a group with the absent node.
#[test]
fn expiry_by_the_clock_of_one_member_holds_in_a_group_without_that_member() {
    for (fast_rank, may_lack_writes, own_retention_s) in
        [(0, true, None), (1, true, None), (0, false, None), (1, true, Some(900))]
    {
        let mut group = Group::start(3);
        let request = NewRequest { max_retention_s: own_retention_s, ..create_request(1, 2) };
        let (id, _) = group.submit_request(0, request).unwrap();
        group.run_steps(10);
        let mut disks = [0, 1, 2].map(|rank| group.get_disk(rank).clone());
        disks[fast_rank].metadata.clock_ms += 1000 * own_retention_s.map_or(RETENTION_S as i64, i64::from);
        group.exclude_node(2);
        (0..2).for_each(|rank| group.restart_node(rank, Some(disks[rank].clone())));
        group.may_lack_writes = true;
        group.form_epoch();
        assert_eq!(count_requests_after(&mut group, 1), 0);

        group.readmit_node();
        (0..3).for_each(|rank| group.restart_node(rank, None));
        group.exclude_node(fast_rank);
        group.may_lack_writes = may_lack_writes;
        group.form_epoch();
        let expected = if may_lack_writes { RequestError::Unavailable } else { RequestError::NotFound };
        assert_eq!(group.get_snapshot(id).err(), Some(expected), "fast_rank {fast_rank}");
        assert!((0..2).all(|rank| group.get_disk(rank).bodies.is_empty()));
    }
}

/// Rank 0 expires the request outside a group. Rank 2 takes that tombstone, and then forms a group with rank 1.
fn read_request_after_forwarded_expiry(has_saved_request: bool) -> Result<RequestStatus, RequestError> {
    let mut group = Group::start(3);
    let earlier_disk = group.get_disk(2).clone();
    let (id, _) = group.submit_request(0, NewRequest { max_retention_s: Some(900), ..create_request(1, 2) }).unwrap();
    group.run_steps(10);
    let mut disks = [0, 1, 2].map(|rank| group.get_disk(rank).clone());
    disks[0].metadata.clock_ms += 900_000;
    if !has_saved_request {
        disks[2] = earlier_disk;
    }
    (0..3).for_each(|rank| group.restart_node(rank, Some(disks[rank].clone())));
    assert_eq!(count_requests_after(&mut group, 70), 0);
    group.exclude_node(1);
    group.may_lack_writes = true;
    group.form_epoch();
    assert_eq!(group.get_snapshot(id).err(), Some(RequestError::Unavailable));

    group.readmit_node();
    (0..3).for_each(|rank| group.restart_node(rank, None));
    group.exclude_node(0);
    group.may_lack_writes = true;
    group.form_epoch();
    group.get_snapshot(id).map(|snapshot| snapshot.status)
}

/// See journal/bugs/tombstone-lacks-own-retention.md.
#[test]
#[should_panic(expected = "the expired request gets Ok(Completed(Length))")]
fn known_issue_expiry_by_own_retention_holds_through_a_node_that_never_had_the_request() {
    assert!(read_request_after_forwarded_expiry(true) == Err(RequestError::Unavailable), "the control case fails");
    let answer = read_request_after_forwarded_expiry(false);
    assert!(answer == Err(RequestError::Unavailable), "the expired request gets {answer:?}");
}

/// Returns whether a request is readable half a retention after its resume on restored disks. The newer disk has completed it
/// three quarters of a retention before that resume. Before it, the restored disks serve `added_epoch_count` further epochs.
fn is_readable_after_resume_on_restored_disks(added_epoch_count: usize) -> bool {
    let run_request = |group: &mut Group, id, step_count| {
        let call = group.start_call(0, id, OWNER, Operation::Open, None).unwrap();
        group.deliver_all();
        group.run_steps(step_count);
        group.close_call(call);
        group.deliver_all();
    };
    let mut group = Group::start(3);
    let (id, call) = group.submit_request(0, create_request(1, 20)).unwrap();
    group.close_call(call);
    group.deliver_all();
    let backup = group.get_disk(1).clone();
    group.form_epoch();
    run_request(&mut group, id, 30);
    assert_eq!(group.get_snapshot(id).unwrap().status, COMPLETED);
    let mut newer_disk = group.get_disk(2).clone();
    newer_disk.metadata.clock_ms += RETENTION_S as i64 * 750;
    (0..3).for_each(|rank| group.restart_node(rank, Some(backup.clone())));
    group.may_lack_writes = true;
    form_without(&mut group, 2);
    (0..added_epoch_count).for_each(|_| group.form_epoch());
    run_request(&mut group, id, 2);
    group.may_lack_writes = false;
    group.readmit_node();
    group.restart_node(2, Some(newer_disk));
    group.form_epoch();
    count_requests_after(&mut group, RETENTION_S / 2) == 1
}

/// See journal/bugs/old-completion-shortens-retention.md.
#[test]
#[should_panic(expected = "the request expires early")]
fn known_issue_resume_on_restored_disks_restarts_the_retention_beside_an_old_completion() {
    assert!(is_readable_after_resume_on_restored_disks(2), "the control case fails");
    assert!(is_readable_after_resume_on_restored_disks(0), "the request expires early");
}
