//! The calls and streams of a node that reaches the leader through a member.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;

use super::engine::{OWNER, compute_reference, create_request};
use super::service::{RunningEpoch, create_directories, open_services, read_tokens};
use crate::*;

/// Dropping the result cuts the link.
async fn start_relay(outside: &RequestService, member: &RequestService) -> JoinSet<RelayEnd> {
    let ((outside_link, member_link), mut tasks) = (RelayLink::create_pair(), JoinSet::new());
    let (outside_clone, member) = (outside.clone(), member.clone());
    tasks.spawn(async move { outside_clone.relay_calls(outside_link).await });
    tasks.spawn(async move { member.serve_relay(member_link).await });
    while !outside.is_relaying() {
        assert!(tasks.try_join_next().is_none(), "the session has ended");
        sleep(Duration::from_millis(1)).await;
    }
    tasks
}

#[tokio::test]
async fn stream_is_gapless_across_epochs_and_relays_through_each_member() {
    let (directories, request, mut tokens) = (create_directories(3), create_request(1, 1200), Vec::new());
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    let mut stream = services[2].submit(request.clone(), Admission::Open).await.unwrap();
    // This call has the same ID as the relayed one.
    let member_request = create_request(2, 900);
    let mut member_stream = services[1].submit(member_request.clone(), Admission::Open).await.unwrap();
    read_tokens(&mut stream, &mut tokens, 20).await;
    epoch.end_epoch().await;

    let epoch = RunningEpoch::start(&services[..2]).await;
    for (member_rank, token_count) in [(1, 400), (0, 800)] {
        let mut relay = start_relay(&services[2], &services[member_rank]).await;
        assert!(!services[2].is_serving());
        read_tokens(&mut stream, &mut tokens, token_count).await;
        assert_eq!(tokens.len(), token_count);
        relay.shutdown().await;
    }
    let relay = start_relay(&services[2], &services[1]).await;
    epoch.end_epoch().await;
    assert_eq!(relay.join_all().await, [RelayEnd::EpochChanged, RelayEnd::Closed]);

    let epoch = RunningEpoch::start(&services).await;
    assert!(matches!(read_tokens(&mut stream, &mut tokens, usize::MAX).await, StreamEvent::Finished { .. }));
    let mut member_tokens = Vec::new();
    read_tokens(&mut member_stream, &mut member_tokens, usize::MAX).await;
    epoch.end_epoch().await;
    assert!(tokens == compute_reference(&request) && member_tokens == compute_reference(&member_request));
}

#[tokio::test]
async fn node_that_was_in_no_epoch_makes_every_kind_of_call_through_a_member() {
    let directories = create_directories(3);
    let services = open_services(&directories);
    let (epoch, outside) = (RunningEpoch::start(&services[..2]).await, &services[2]);
    assert_eq!(outside.submit(create_request(1, 1), Admission::Open).await.err(), Some(RequestError::Unavailable));
    let mut relay = start_relay(outside, &services[1]).await;
    let mut request = create_request(1, 50_000);
    // Usage omits a request without a creation time.
    request.metadata.created_unix_s = 86_400;
    let mut stream = outside.submit(request, Admission::Open).await.unwrap();
    let (id, mut tokens) = (stream.info.id, Vec::new());
    let get_status = async || services[0].get_request(OWNER, id).await.unwrap().status;
    read_tokens(&mut stream, &mut tokens, 300).await;
    assert!(outside.get_request(OWNER, id).await.unwrap().tokens.starts_with(&tokens));
    let listing = outside.list_requests(RequestFilter::default()).await.unwrap().remove(0);
    assert_eq!((listing.id, Some(listing.order)), (id, outside.find_order(OWNER, id).await.unwrap()));
    assert_eq!(outside.list_usage(UsageFilter { owner: None, days: 0..=UnixDay::MAX }).await.unwrap().len(), 1);

    // A cut link interrupts nothing, and leaves no subscriber that would prevent a later interruption.
    relay.shutdown().await;
    drop(stream);
    assert_eq!(get_status().await, RequestStatus::Running);
    let _relay = start_relay(outside, &services[1]).await;
    drop(outside.open_stream(OWNER, id, Some(7), Admission::Open).await.unwrap());
    assert_eq!(
        outside.get_request(OWNER, id).await.unwrap().status,
        RequestStatus::Interrupted { last_delivered_index: 7 }
    );

    let mut stream = outside.open_stream(OWNER, id, None, Admission::Open).await.unwrap();
    outside.cancel_request(OWNER, id).await.unwrap();
    assert_eq!(get_status().await, RequestStatus::Failed(RequestError::Cancelled));
    outside.delete_request(OWNER, id).await.unwrap();
    let event = read_tokens(&mut stream, &mut Vec::new(), 1).await;
    assert!(matches!(event, StreamEvent::Error { error: RequestError::Deleted, .. }));
    assert_eq!(outside.get_request(OWNER, id).await.err(), Some(RequestError::NotFound));
    epoch.end_epoch().await;
}

#[tokio::test]
async fn relayed_deletion_is_confirmed_although_a_planned_change_loses_its_reply() {
    let directories = create_directories(3);
    let services = open_services(&directories);
    let (epoch, outside) = (RunningEpoch::start(&services[..2]).await, services[2].clone());
    outside.set_planned_change_probe(|| true);
    let mut stream = services[0].submit(create_request(1, 1), Admission::Open).await.unwrap();
    read_tokens(&mut stream, &mut Vec::new(), usize::MAX).await;
    let (id, mut relay) = (stream.info.id, start_relay(&outside, &services[1]).await);
    // The reply waits for this store.
    let blocker = services[1].block_store_thread().await;
    let deletion = tokio::spawn(async move { outside.delete_request(OWNER, id).await });
    sleep(Duration::from_millis(300)).await;
    relay.shutdown().await;
    drop(blocker);
    // A later write is confirmed after the deletion, which the repetition would otherwise join.
    services[0].submit(create_request(2, 1), Admission::Open).await.unwrap();
    let _relay = start_relay(&services[2], &services[1]).await;
    let (result, snapshot) = (deletion.await.unwrap(), services[0].get_request(OWNER, id).await);
    epoch.end_epoch().await;
    assert_eq!((result.err(), snapshot.err()), (None, Some(RequestError::NotFound)));
}

/// The relaying node has never been in an epoch, so only the leader's reply can name the absent node.
#[tokio::test]
async fn each_kind_of_deletion_names_the_node_that_its_epoch_lacks() {
    let directories = create_directories(3);
    let services = open_services(&directories);
    for member_count in [2, 3] {
        let members = &services[..member_count];
        let epoch = RunningEpoch::spawn_members(members, usize::MAX, member_count == services.len());
        epoch.wait_until_serving_or_ended(members).await;
        let _relay = if member_count == 2 { Some(start_relay(&services[2], &services[1]).await) } else { None };
        let expected_names = Vec::from_iter((member_count == 2).then_some("node-2"));
        for service in &services {
            let id = service.submit(create_request(1, 2), Admission::Open).await.unwrap().info.id;
            assert_eq!(service.delete_request(OWNER, id).await.unwrap(), expected_names);
            let label_filter = RequestFilter { labels: [("matter".into(), "1".into())].into(), ..Default::default() };
            for filter in [RequestFilter::default(), label_filter] {
                let result = execute_action(service, RequestAction::Delete, filter).await.unwrap();
                assert_eq!(result.absent_node_names, expected_names);
            }
        }
        epoch.end_epoch().await;
    }
}

#[tokio::test]
async fn member_relays_a_stream_after_more_than_65535_closed_sessions_in_one_epoch() {
    let (directories, request, mut tokens) = (create_directories(2), create_request(1, 5), Vec::new());
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services[..1]).await;
    for _ in 0..=u16::MAX {
        let (closed_link, _) = RelayLink::create_pair();
        assert_eq!(services[0].serve_relay(closed_link).await, RelayEnd::Closed);
    }
    let _relay = start_relay(&services[1], &services[0]).await;
    let mut stream = services[1].submit(request.clone(), Admission::Open).await.unwrap();
    read_tokens(&mut stream, &mut tokens, 5).await;
    assert!(tokens == compute_reference(&request));
    epoch.end_epoch().await;
}
