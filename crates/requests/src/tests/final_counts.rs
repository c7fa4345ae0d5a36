//! Token counts that must not change when an absent leader returns.

use super::absences::{form_without, sync_only_on};
use super::engine::{OWNER, create_request};
use super::group::Group;
use super::scenarios::{COMPLETED, read_stream, restart_all_nodes};
use crate::api::*;
use crate::message::Operation;
use crate::store::memory::Disk;
use crate::store::{StoreCommand, StoreReply};
use crate::usage::{UsageCounts, UsageFilter};

/// Removes the fields that store format `format_version` lacks.
pub(super) fn convert_to_format(disk: &mut Disk, format_version: u32) {
    disk.metadata.is_merged &= format_version >= 5;
    for state in disk.rows.values_mut().map(|row| &mut row.summary.state).filter(|_| format_version < 5) {
        (state.run_count, state.is_completion_confirmed) = (1, false);
        state.released_count.take_if(|_| format_version < 4);
    }
}

fn cancel_request(group: &mut Group, id: RequestId) -> usize {
    group.start_call(0, id, OWNER, Operation::Cancel, None).unwrap();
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
    assert_eq!(count_cancelled_tokens_after_merge(2000, 5), 256);
}

#[test]
fn cancelled_request_gains_no_token_of_an_unconfirmed_completion() {
    assert_eq!(
        [100, 256, 300].map(|max_token_count| count_cancelled_tokens_after_merge(max_token_count, 5)),
        [100, 256, 256]
    );
}

/// Format 3 did not save which tokens were released, so hiding them could hide delivered ones.
#[test]
fn cancelled_request_keeps_every_token_of_an_absent_leader_of_format_3() {
    assert_eq!(count_cancelled_tokens_after_merge(2000, 3), 400);
}

fn count_cancelled_tokens_after_merge(max_token_count: u32, format_version: u32) -> usize {
    let mut group = Group::start(3);
    let (id, _) = group.submit_request(0, create_request(1, max_token_count)).unwrap();
    for _ in 0..400 {
        group.run_engine_step();
        group.deliver_engine_events();
    }
    group.end_epoch();
    group.deliver_all();
    let mut disk = group.get_disk(0).clone();
    convert_to_format(&mut disk, format_version);
    group.restart_node(0, Some(disk));
    form_without(&mut group, 0);
    let expected_count = max_token_count.min(256) as usize;
    assert_eq!(cancel_request(&mut group, id), expected_count);
    group.readmit_node();
    group.form_epoch();
    count_cancelled_tokens(&mut group, id)
}

#[test]
fn cancellation_on_a_restored_disk_yields_to_a_completion_beyond_its_release_limit() {
    for has_stalled_disk in [false, true] {
        assert_eq!(merge_completed_with_cancelled_copy(600, has_stalled_disk, 4), COMPLETED);
    }
}

#[test]
fn pending_cancellation_on_a_restored_disk_yields_to_a_completion_beyond_its_release_limit() {
    let mut group = Group::start(2);
    let (id, _call) = group.submit_request(0, create_request(1, 600)).unwrap();
    let old_disk = group.get_disk(0).clone();
    group.run_steps(620);
    assert_eq!(group.get_snapshot(id).unwrap().status, COMPLETED);
    let new_disk = group.get_disk(0).clone();
    (0..2).for_each(|rank| group.restart_node(rank, Some(old_disk.clone())));
    group.form_epoch();
    group.start_call(0, id, OWNER, Operation::Cancel, None).unwrap();
    group.run_steps(3);
    assert_eq!(group.get_snapshot(id).unwrap().status, RequestStatus::Cancelling);
    group.restart_node(1, Some(new_disk));
    for _ in 0..2 {
        group.form_epoch();
        let RequestSnapshot { status, token_count, .. } = group.get_snapshot(id).unwrap();
        assert_eq!((status, token_count), (COMPLETED, 600));
    }
}

#[test]
fn read_on_restored_disks_keeps_a_cancellation_that_has_the_last_token() {
    let mut group = Group::start(2);
    let (id, call) = group.submit_request(0, create_request(1, 200)).unwrap();
    group.run_steps(5);
    group.close_call(call);
    group.run_steps(5);
    let old_disk = group.get_disk(0).clone();
    group.open_stream(0, id, None).unwrap();
    group.run_steps(30);
    restart_all_nodes(&mut group);
    assert_eq!(cancel_request(&mut group, id), 200);
    let new_disk = group.get_disk(0).clone();
    (0..2).for_each(|rank| group.restart_node(rank, Some(old_disk.clone())));
    // The read's write gets a higher epoch counter than the cancellation.
    (0..3).for_each(|_| group.form_epoch());
    group.get_snapshot(id).unwrap();
    group.restart_node(1, Some(new_disk));
    group.form_epoch();
    assert_eq!(count_cancelled_tokens(&mut group, id), 200);
}

/// See journal/bugs/merge-changes-final-output.md.
#[test]
fn model_change_on_restored_disks_keeps_a_completion_within_their_release_limit() {
    let mut group = Group::start(2);
    let (id, _call) = group.submit_request(0, create_request(1, 200)).unwrap();
    let old_disk = group.get_disk(0).clone();
    group.run_steps(220);
    assert_eq!(group.get_snapshot(id).unwrap().status, COMPLETED);
    let new_disk = group.get_disk(0).clone();
    group.fingerprint.engine = [1; 32];
    (0..2).for_each(|rank| group.restart_node(rank, Some(old_disk.clone())));
    group.form_epoch();
    group.restart_node(1, Some(new_disk));
    group.form_epoch();
    let status = group.get_snapshot(id).unwrap().status;
    assert!(status == COMPLETED, "the completion became {status:?}");
}

#[test]
fn cancellation_on_a_restored_disk_hides_no_token_of_a_newer_disk_of_format_3() {
    assert_eq!(merge_completed_with_cancelled_copy(600, false, 3), RequestStatus::Failed(RequestError::Cancelled));
}

#[test]
fn short_request_stays_completed_after_a_cancellation_on_a_restored_disk() {
    assert_eq!(merge_completed_with_cancelled_copy(100, false, 5), COMPLETED, "the final state changed");
}

/// An unconfirmed completion on an absent leader of format 4 has the same bytes, and must not revise a cancellation.
#[test]
fn cancellation_on_a_restored_disk_hides_no_token_of_a_short_request_of_format_4() {
    assert_eq!(merge_completed_with_cancelled_copy(100, false, 4), RequestStatus::Failed(RequestError::Cancelled));
}

/// Asserts that the merged request has all its tokens, and one status in listings, reads and a later epoch.
fn merge_completed_with_cancelled_copy(token_count: u32, has_stalled_disk: bool, format_version: u32) -> RequestStatus {
    let mut group = Group::start(2);
    let (id, call) = group.submit_request(0, create_request(1, token_count)).unwrap();
    let old_disk = group.get_disk(0).clone();
    for _ in 0..token_count {
        group.run_engine_step();
        group.deliver_engine_events();
        group.deliver_all_except(if has_stalled_disk { 1 } else { usize::MAX });
    }
    group.deliver_all();
    let (delivered_tokens, end) = read_stream(&mut group, call);
    assert!(delivered_tokens.len() == token_count as usize && matches!(end, Some(Ok(_))));
    let mut new_disk = group.get_disk(0).clone();
    convert_to_format(&mut new_disk, format_version);
    (0..2).for_each(|rank| group.restart_node(rank, Some(old_disk.clone())));
    group.form_epoch();
    assert_eq!(cancel_request(&mut group, id), delivered_tokens.len().min(256));
    group.restart_node(1, Some(new_disk));
    let [status, later_status] = [(); 2].map(|()| {
        group.form_epoch();
        let operation = Operation::List { filter: Default::default(), after: None };
        let call = group.start_call(0, id, OWNER, operation, None).unwrap();
        group.wait_for_reply(call).unwrap();
        let listing = group.machines[0].clients.take_page(call.call_id).unwrap().listings.remove(0);
        let RequestSnapshot { status, tokens, .. } = group.get_snapshot(id).unwrap();
        assert!(tokens == delivered_tokens && (&listing.status, listing.token_count) == (&status, token_count));
        status
    });
    assert_eq!(status, later_status);
    status
}

#[test]
fn request_reports_lost_tokens_only_if_a_crash_precedes_a_model_change() {
    for (has_crash, has_model_change) in [(true, true), (true, false), (false, true)] {
        let mut group = Group::start(2);
        let (id, call) = group.submit_request(0, create_request(1, 100)).unwrap();
        group.run_steps(15);
        let delivered_count = read_stream(&mut group, call).0.len();
        if !has_crash {
            group.end_epoch();
            group.deliver_all();
        }
        group.fingerprint.engine = [has_model_change.into(); 32];
        // The second epoch reads the final state from the stores.
        for _ in 0..2 {
            restart_all_nodes(&mut group);
            group.start_call(0, id, OWNER, Operation::Cancel, None).unwrap();
            group.run_steps(100);
            let snapshot = group.get_snapshot(id).unwrap();
            let is_loss_expected = has_crash && has_model_change;
            assert_eq!([snapshot.tokens.len() < delivered_count, snapshot.may_have_lost_tokens], [is_loss_expected; 2]);
            let call = group.open_stream(1, id, None).unwrap();
            read_stream(&mut group, call);
            let Some(StreamEvent::Error { may_have_lost_tokens, .. }) = group.poll_event(call) else {
                panic!("the stream has no error")
            };
            assert_eq!(may_have_lost_tokens, is_loss_expected);
        }
    }
}

/// Returns a request that the usage counts on day 1.
pub(super) fn create_counted_request(token_count: u32) -> NewRequest {
    let metadata = RequestMetadata { created_unix_s: 86_400, ..RequestMetadata::default() };
    NewRequest { metadata, ..create_request(1, token_count) }
}

pub(super) fn read_usage_counts(group: &mut Group) -> UsageCounts {
    let command = StoreCommand::ListUsage(UsageFilter { owner: None, days: 1..=1 });
    let Ok(StoreReply::Usage(totals)) = group.machines[0].store.execute_command(&command) else { panic!("no totals") };
    totals[0].counts
}

#[test]
fn usage_is_exact_after_a_deletion_that_only_the_absent_leader_saved() {
    for is_repeated in [false, true] {
        let mut group = Group::start(3);
        let ids = [10, 20].map(|token_count| group.submit_request(0, create_counted_request(token_count)).unwrap().0);
        group.run_steps(30);
        group.start_call(0, ids[0], OWNER, Operation::Delete, None).unwrap();
        sync_only_on(&mut group, 0);
        assert_eq!([0, 1].map(|rank| group.get_disk(rank).bodies.len()), [1, 2]);
        form_without(&mut group, 0);
        for &id in &ids[usize::from(!is_repeated)..] {
            assert!(matches!(group.call_operation(id, Operation::Delete), Ok(None) | Err(RequestError::NotFound)));
        }
        group.run_steps(30);
        group.readmit_node();
        group.form_epoch();
        let counts = read_usage_counts(&mut group);
        assert_eq!((counts.request_count, counts.output_token_count), (2, 30));
    }
}
