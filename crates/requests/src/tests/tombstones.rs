//! What tombstones keep: usage, listing cursors, and the reach of a later deletion.

use std::collections::BTreeSet;

use caldera_engine::{FinishReason, GenerationEvent, SchedulerCommand};

use super::absences::{create_keyed_request, form_without};
use super::engine::{OWNER, create_request};
use super::final_counts::{create_counted_request, read_usage_counts};
use super::group::Group;
use super::service::{RunningEpoch, create_directories, open_services, write_updates};
use super::{create_id, create_record, create_tombstone};
use crate::api::*;
use crate::listing::{RequestAction, RequestFilter, apply_action};
use crate::message::Operation;
use crate::record::{Phase, State, Summary, Update, Version, encode_value};
use crate::store::{encode_summary, encode_tie_breaker};
use crate::tombstone::Erasure;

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

/// See journal/bugs/interrupted-merge-changes-usage.md.
#[test]
fn usage_is_exact_after_an_interrupted_merge_of_tombstones() {
    // A crash before or after the merge changes nothing.
    assert_eq!([0, 1000].map(count_requests_after_interrupted_merge), [DELETED_REQUEST_COUNT; 2]);
    let request_counts: BTreeSet<_> = (0..80).step_by(4).map(count_requests_after_interrupted_merge).collect();
    assert_eq!(request_counts, [DELETED_REQUEST_COUNT].into(), "an interrupted merge changed the usage");
}

#[test]
fn formation_purges_the_kv_of_a_deleted_request_before_it_starts_another() {
    let mut group = Group::start(2);
    let (id, _) = group.submit_request(0, create_request(1, 2)).unwrap();
    group.run_steps(10);
    group.call_operation(id, Operation::Delete).unwrap();
    group.submit_request(0, create_request(1, 2)).unwrap();
    group.start_epoch();
    let event = GenerationEvent::CacheRecovered { request_tags: vec![id.0] };
    group.update_node(0, |node| node.handle_generation_events(vec![event]));
    group.deliver_all();
    let commands = Vec::from_iter(group.engine.as_ref().unwrap().port.commands.try_iter());
    let [SchedulerCommand::PurgeRequests(tags), SchedulerCommand::Start(_) | SchedulerCommand::StartWithPermit(_)] =
        &commands[..]
    else {
        panic!("expected a purge and then a start");
    };
    assert_eq!(tags[..], [id.0]);
}

/// See journal/bugs/narrowed-promises.md.
#[test]
fn request_expires_while_no_group_serves() {
    let count_bodies = |group: &Group| [0, 1].map(|rank| group.get_disk(rank).bodies.len());
    let mut group = Group::start(2);
    group.submit_request(0, create_request(1, 2)).unwrap();
    group.run_steps(10);
    group.end_epoch();
    assert_eq!(count_bodies(&group), [1, 1]);
    group.advance_clock(2 * group.options.retention);
    group.run_steps(20);
    let outage_body_counts = count_bodies(&group);
    // The next epoch erases the request, so its retention had elapsed.
    group.form_epoch();
    group.run_steps(20);
    assert_eq!(count_bodies(&group), [0, 0]);
    assert_eq!(outage_body_counts, [0, 0], "the request did not expire during the outage");
}

#[test]
fn deletion_of_a_request_or_of_its_retry_on_stale_disks_erases_both() {
    for (deleted_index, missed_epoch_count) in [(0, 0), (1, 0), (0, 3), (1, 3)] {
        let mut group = Group::start(3);
        let stale_disk = group.get_disk(0).clone();
        (0..missed_epoch_count).for_each(|_| group.form_epoch());
        let (first_id, _) = group.submit_request(0, create_keyed_request()).unwrap();
        (1..3).for_each(|rank| group.restart_node(rank, Some(stale_disk.clone())));
        form_without(&mut group, 0);
        let ids = [first_id, group.submit_request(0, create_keyed_request()).unwrap().0];
        group.readmit_node();
        group.form_epoch();
        assert_eq!(group.get_disk(0).bodies.len(), 2);
        group.call_operation(ids[deleted_index], Operation::Delete).unwrap();
        assert_eq!([0, 1, 2].map(|rank| group.get_disk(rank).bodies.len()), [0; 3], "request {deleted_index}");
    }
}

#[tokio::test]
async fn order_of_an_erased_request_survives_a_restart_of_all_nodes() {
    let directories = create_directories(2);
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    let id = services[1].submit(create_request(1, 4), Admission::Open).await.unwrap().info.id;
    let order = services[1].list_requests(RequestFilter::default()).await.unwrap()[0].order;
    assert_eq!(services[1].find_order(OWNER, id).await, Ok(Some(order)));
    services[1].delete_request(OWNER, id).await.unwrap();
    epoch.end_epoch().await;
    drop(services);
    let services = open_services(&directories);
    assert_eq!(services[1].find_order(OWNER, id).await, Err(crate::RequestError::Unavailable));
    let epoch = RunningEpoch::start(&services).await;
    for service in &services {
        assert_eq!(service.find_order(OWNER, id).await, Ok(Some(order)));
        assert_eq!(service.find_order(Owner([2; 32]), id).await, Ok(None));
    }
    epoch.end_epoch().await;
}

/// Request 1 is a later choice of request 0, and request 3 has another owner and key.
fn create_labelled_record(index: u32) -> Update {
    let mut request = create_counted_request(2);
    request.metadata.labels.insert("matter".into(), "canary".into());
    request.metadata.labels.extend((index == 1).then(|| (FIRST_CHOICE_LABEL.into(), create_id(0).to_string())));
    (request.presentation, request.output_options_json) = ("canary".into(), "canary".into());
    if index == 3 {
        (request.owner, request.metadata.key_name) = (Owner([2; 32]), "portal".into());
    }
    create_record(create_id(index), request, Phase::Interrupted { last_delivered_index: 0 }, 1)
}

#[test]
fn tombstone_has_no_label_or_text() {
    let has_canary =
        |record: &Update| encode_value(record).windows(6).any(|bytes| bytes == b"canary" || bytes == b"matter");
    let record = create_labelled_record(1);
    assert_eq!([&record, &create_tombstone(&record, Erasure::Expiry)].map(has_canary), [true, false]);
}

/// See journal/bugs/label-deletion-misses-revived-request.md.
#[tokio::test]
#[should_panic(expected = "a request with the deleted label has returned")]
async fn known_issue_deletion_by_label_keeps_an_expired_request_from_reviving() {
    let filter = RequestFilter { labels: [("matter".into(), "canary".into())].into(), ..RequestFilter::default() };
    assert!(list_revived_requests(filter).await.is_empty(), "a request with the deleted label has returned");
}

#[tokio::test]
async fn deletion_keeps_the_expired_requests_that_it_selects_from_reviving() {
    let select_id = |owner| RequestFilter { ids: vec![create_id(0)], owner, ..RequestFilter::default() };
    let cases = [
        (select_id(Some(OWNER)), vec![2, 3]),
        (select_id(None), vec![2, 3]),
        (select_id(Some(Owner([2; 32]))), vec![0, 1, 2, 3]),
        (RequestFilter { owner: Some(OWNER), ..RequestFilter::default() }, vec![3]),
        (RequestFilter { identities: vec!["portal".into()], ..RequestFilter::default() }, vec![0, 1, 2]),
        (
            RequestFilter { labels: [("matter".into(), "other".into())].into(), ..RequestFilter::default() },
            vec![0, 1, 2, 3],
        ),
    ];
    for (filter, expected_indexes) in cases {
        assert_eq!(list_revived_requests(filter).await, expected_indexes.into_iter().map(create_id).collect());
    }
}

/// Applies a deletion with `filter` to expired requests, and then merges a later run of requests 0 to 3.
async fn list_revived_requests(filter: RequestFilter) -> BTreeSet<RequestId> {
    let records = [0, 1, 2, 3].map(create_labelled_record);
    let directories = create_directories(2);
    // The further tombstones make the scan take several commands.
    let all_records = records.iter().cloned().chain((4..5000).map(create_labelled_record));
    write_updates(&directories[0], all_records.map(|record| create_tombstone(&record, Erasure::Expiry)).collect());
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    assert!(apply_action(&services[1], RequestAction::Delete, filter).await.unwrap().is_empty());
    epoch.end_epoch().await;
    drop(services);
    let later_runs = records.clone().map(|record| Update { state: State { run_count: 2, ..record.state }, ..record });
    write_updates(&directories[1], later_runs.into());
    let services = open_services(&directories[1..]);
    let epoch = RunningEpoch::start(&services).await;
    let listings = services[0].list_requests(RequestFilter::default()).await.unwrap();
    epoch.end_epoch().await;
    listings.iter().map(|listing| listing.id).collect()
}

#[test]
fn join_of_states_is_commutative_and_associative() {
    let record = create_labelled_record(0);
    let phases = [
        Phase::Running(Default::default()),
        Phase::Completed(FinishReason::Stop),
        Phase::Failed(RequestError::Cancelled),
    ];
    let create_state = |seed: u32| {
        let bytes = create_id(seed).0;
        let (get_value, has_flag) = (|index: usize| u32::from(bytes[index] % 3), |index: usize| bytes[index] < 64);
        let state = State {
            run_count: get_value(0),
            released_count: Some(get_value(1)),
            release_limit: get_value(2),
            is_cancelling: has_flag(3),
            is_completion_confirmed: has_flag(4),
            is_background: has_flag(5),
            run_ids: Vec::from_iter(has_flag(12).then(|| [2, 2, get_value(13)])),
            is_run_unproven: has_flag(2),
            next_run_id: get_value(14),
            resuming_key: has_flag(10).then(|| crate::ResumingKey { name: "portal".into(), generation: get_value(11) }),
            is_provisional: has_flag(6) && get_value(0) == 1,
            ..State::new(
                Version { epoch_counter: get_value(7).into(), sequence: 0 },
                phases[get_value(8) as usize].clone(),
            )
        };
        match bytes[9] % 10 {
            0 => State::TOMBSTONE,
            1 => create_tombstone(&Update { state, ..record.clone() }, Erasure::Deletion).state,
            2 | 3 => create_tombstone(&Update { state, ..record.clone() }, Erasure::Expiry).state,
            4 | 5 => {
                let state = create_tombstone(&Update { state, ..record.clone() }, Erasure::LocalExpiry).state;
                let mut state = State { erased_token_count: get_value(12), is_deleted: has_flag(13), ..state };
                has_flag(15).then(|| state.propose_expiry(get_value(11).into()));
                state
            }
            _ => state,
        }
    };
    for seed in (0..300_000).step_by(3) {
        let [first, second, third] = [seed, seed + 1, seed + 2].map(create_state);
        let joined = first.join_with(&second);
        assert_eq!([&second.join_with(&first), &joined.join_with(&first)], [&joined; 2], "seed {seed}");
        assert_eq!(joined.join_with(&third), first.join_with(&second.join_with(&third)), "seed {seed}");
    }
}

/// Nodes of adjacent versions compare these bytes. A new field with a default must leave them unchanged.
#[test]
fn encodings_of_digests_and_ties_are_fixed() {
    let mut record = create_labelled_record(1);
    record.state = State {
        phase: Phase::Running(Default::default()),
        cached_token_count: Some(1),
        release_limit: 2,
        is_cancelling: true,
        retry_epoch_counter: 3,
        is_provisional: true,
        released_count: Some(4),
        superseded_completion: Some(FinishReason::Stop),
        run_count: 5,
        is_expired: true,
        is_completion_confirmed: true,
        is_background: true,
        ..record.state
    };
    let summary = Summary { id: record.id, state: create_tombstone(&record, Erasure::Deletion).state, token_count: 6 };
    let hashes = [encode_summary(&summary), encode_tie_breaker(&summary.state)]
        .map(|bytes| blake3::hash(&bytes).to_hex()[..16].to_owned());
    assert_eq!(hashes, ["d926f294c6145b73", "4c4457576bee6df1"]);
}
