//! What listings contain, and the size of the leader's replies.

use std::sync::Arc;

use futures_util::FutureExt;

use super::engine::{OWNER, create_request};
use super::group::{CallHandle, Group};
use super::service::{RunningEpoch, create_directories, open_services, write_updates};
use super::{create_id, create_record};
use crate::api::*;
use crate::listing::{ListingPage, ListingPosition, RequestAction, RequestFilter, apply_action};
use crate::message::Operation;
use crate::record::{Phase, encode_value};

fn start_listing(group: &mut Group, filter: RequestFilter, after: Option<ListingPosition>) -> CallHandle {
    group.start_call(0, create_id(0), OWNER, Operation::List { filter: Arc::new(filter), after }, None).unwrap()
}

fn take_page(group: &mut Group, call: CallHandle) -> Option<ListingPage> {
    group.machines[0].clients.take_page(call.call_id)
}

/// Runs the pending store jobs of both nodes and delivers the replies, but not the jobs that these cause.
fn run_store_round(group: &mut Group) {
    while group.deliver_message(0, 1) {}
    for rank in 0..2 {
        group.commit_jobs(rank, usize::MAX);
        while group.deliver_store_reply(rank) {}
    }
    while group.deliver_message(1, 0) {}
}

#[test]
fn first_listing_has_a_request_whose_tombstone_is_not_confirmed() {
    let mut group = Group::start(2);
    let (id, _) = group.submit_request(0, create_request(1, 2)).unwrap();
    group.run_steps(5);
    // The listing passes its check of the disks, and the deletion then overtakes its scan.
    let call = start_listing(&mut group, RequestFilter::default(), None);
    run_store_round(&mut group);
    group.start_call(0, id, OWNER, Operation::Delete, None).unwrap();
    group.deliver_all_except(1);
    assert_eq!([0, 1].map(|rank| group.get_disk(rank).bodies.len()), [0, 1]);
    assert_eq!(take_page(&mut group, call).unwrap().listings.len(), 1);
}

#[test]
fn page_of_many_labels_is_bounded_by_bytes() {
    let (mut group, mut request) = (Group::start(1), create_request(1, 1));
    request.metadata.labels = (0..32).map(|index| (index.to_string(), "v".repeat(500))).collect();
    for _ in 0..200 {
        group.submit_request(0, request.clone()).unwrap();
        group.run_steps(1);
    }
    let (mut after, mut listing_count) = (None, 0);
    while listing_count == 0 || after.is_some() {
        let call = start_listing(&mut group, RequestFilter::default(), after);
        group.deliver_all();
        let page = take_page(&mut group, call).unwrap();
        assert!(encode_value(&page).len() < 1100 << 10);
        (after, listing_count) = (page.continues_after, listing_count + page.listings.len());
    }
    assert_eq!(listing_count, 200);
}

#[test]
fn large_presentation_is_sent_to_few_streams_at_once_and_to_no_reattached_one() {
    let mut group = Group::start(2);
    let request = NewRequest { presentation: vec![b' '; 3 << 20], ..create_request(1, 1000) };
    let (id, _) = group.submit_request(1, request).unwrap();
    let mut calls: Vec<_> = (0..20).map(|_| group.start_call(0, id, OWNER, Operation::Open, None).unwrap()).collect();
    for _ in 0..20 {
        run_store_round(&mut group);
        assert!(calls.extract_if(.., |call| group.poll_reply(*call).is_some()).count() <= 2);
    }
    assert!(calls.is_empty());
    group.max_message_byte_count = 0;
    group.form_epoch();
    assert!((1..1000).contains(&group.max_message_byte_count));
}

#[test]
fn listing_takes_one_store_command_and_can_select_the_running_requests() {
    let mut group = Group::start(2);
    let ids = [1, 1000].map(|token_count| group.submit_request(0, create_request(1, token_count)).unwrap().0);
    group.run_steps(5);
    let calls = [false, true].map(|is_running_only| {
        start_listing(&mut group, RequestFilter { is_running_only, ..RequestFilter::default() }, None)
    });
    // The first round checks the disks.
    (0..2).for_each(|_| run_store_round(&mut group));
    let listed_ids = calls
        .map(|call| Vec::from_iter(take_page(&mut group, call).unwrap().listings.iter().map(|listing| listing.id)));
    assert_eq!(listed_ids, [vec![ids[1], ids[0]], vec![ids[1]]]);
}

/// The action advances only when it is polled. Its result therefore has the later request only if the full listing starts
/// after the first request has stopped.
#[tokio::test]
async fn cancellation_stops_a_running_request_before_the_full_listing_starts() {
    let directories = create_directories(1);
    let services = open_services(&directories);
    let (epoch, service) = (RunningEpoch::start(&services).await, &services[0]);
    let first_stream = service.submit(create_request(1, 1_000_000), Admission::Open).await.unwrap();
    let mut action = Box::pin(apply_action(service, RequestAction::Cancel, RequestFilter::default()));
    while service.get_request(OWNER, first_stream.info.id).await.unwrap().status == RequestStatus::Running {
        assert!(action.as_mut().now_or_never().is_none());
    }
    let later_stream = service.submit(create_request(2, 1_000_000), Admission::Open).await.unwrap();
    let cancelled_ids = Vec::from_iter(action.await.unwrap().iter().map(|listing| listing.id));
    epoch.end_epoch().await;
    assert_eq!(cancelled_ids, [later_stream.info.id, first_stream.info.id]);
}

#[tokio::test]
async fn expired_request_is_deleted_but_not_listed() {
    // Expiry erases 256 requests at a time, so most are still saved when the calls arrive.
    const REQUEST_COUNT: u32 = 2000;
    let directories = create_directories(1);
    let create_expired_record =
        |index| create_record(create_id(index), create_request(1, 1), Phase::Failed(RequestError::Deleted), 1);
    write_updates(&directories[0], (0..REQUEST_COUNT).map(create_expired_record).collect());
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    let listings = apply_action(&services[0], RequestAction::List, RequestFilter::default()).await.unwrap();
    apply_action(&services[0], RequestAction::Delete, RequestFilter::default()).await.unwrap();
    let remaining_count = services[0].list_requests(RequestFilter::default()).await.unwrap().len();
    epoch.end_epoch().await;
    assert_eq!((listings.len(), remaining_count), (0, 0));
}

#[test]
fn first_listing_shows_no_unconfirmed_cancellation_or_deletion() {
    for operation in [Operation::Cancel, Operation::Delete] {
        let mut group = Group::start(2);
        let (id, _) = group.submit_request(0, create_request(1, 100)).unwrap();
        group.start_call(0, id, OWNER, operation, None).unwrap();
        let call = start_listing(&mut group, RequestFilter::default(), None);
        run_store_round(&mut group);
        group.deliver_all_except(1);
        assert_eq!([0, 1].map(|rank| group.get_disk(rank).rows[&id].summary.state.is_running()), [false, true]);
        assert_eq!(take_page(&mut group, call).unwrap().listings[0].status, RequestStatus::Running);
    }
}
