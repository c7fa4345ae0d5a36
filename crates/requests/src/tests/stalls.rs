//! Calls, streams and tokens of a node whose store thread is blocked, or that has no epoch.

use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tokio::time::{advance, pause, sleep};

use super::engine::{compute_reference, create_request, create_settings};
use super::group::Group;
use super::scenarios::read_stream;
use super::service::{RunningEpoch, create_directories, open_services, read_tokens};
use crate::record::Fingerprint;
use crate::*;

#[tokio::test]
async fn delivered_tokens_survive_a_blocked_store_thread_a_kill_and_a_model_change() {
    let (directories, request) = (create_directories(1), create_request(1, 50_000));
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    let mut stream = services[0].submit(request.clone(), Admission::Open).await.unwrap();
    let blocker = services[0].block_store_thread().await;
    // These include the step that raises the release limit.
    let mut tokens = Vec::new();
    read_tokens(&mut stream, &mut tokens, 250).await;
    assert!(compute_reference(&request).starts_with(&tokens));
    // A copy of the files is what a killed process leaves.
    let count_surviving_tokens = async || {
        let copies = create_directories(1);
        for name in ["requests.tokens", "requests.tokens-2", "requests.sqlite3-wal", "requests.sqlite3"] {
            std::fs::copy(directories[0].path().join(name), copies[0].path().join(name)).ok()?;
        }
        let settings =
            create_settings(RequestOptions::default(), Fingerprint { engine: [1; 32], ..Fingerprint::default() });
        let services = [RequestService::open_with_settings(copies[0].path(), settings).ok()?];
        let epoch = RunningEpoch::start(&services).await;
        let snapshot = services[0].get_request(request.owner, stream.info.id).await;
        epoch.end_epoch().await;
        Some(snapshot.ok()?.tokens.len())
    };
    let deadline = Instant::now() + Duration::from_secs(20);
    while count_surviving_tokens().await < Some(tokens.len()) && Instant::now() < deadline {
        sleep(Duration::from_millis(100)).await;
    }
    let surviving_count = count_surviving_tokens().await;
    drop(blocker);
    epoch.end_epoch().await;
    assert!(surviving_count >= Some(tokens.len()), "{surviving_count:?} of {} tokens survive", tokens.len());
}

#[tokio::test]
async fn call_that_waits_for_a_disk_has_a_deadline() {
    assert_eq!(poll_blocked_submission(&[0, 29, 2]).await, [None, None, Some(RequestError::Unavailable)]);
}

#[tokio::test]
#[should_panic(expected = "no reply within 5 s")]
async fn known_issue_slow_disk_delays_no_call_for_over_5_s() {
    assert!(poll_blocked_submission(&[0, 5]).await[1].is_some(), "no reply within 5 s");
}

#[tokio::test]
async fn submission_is_confirmed_only_when_a_slow_disk_has_synced_it() {
    let directories = create_directories(1);
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    let blocker = services[0].block_store_thread().await;
    let mut call = services[0].submit(create_request(1, 1), Admission::Open);
    assert!((&mut call).now_or_never().is_none());
    sleep(Duration::from_millis(200)).await;
    pause();
    advance(Duration::from_secs(10)).await;
    tokio::time::resume();
    assert!((&mut call).now_or_never().is_none());
    drop(blocker);
    assert!(call.await.is_ok());
    epoch.end_epoch().await;
}

/// Returns the error of a submission after each of `intervals_s`, while the store thread is blocked.
async fn poll_blocked_submission(intervals_s: &[u64]) -> Vec<Option<RequestError>> {
    let directories = create_directories(1);
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    let blocker = services[0].block_store_thread().await;
    let mut call = services[0].submit(create_request(1, 1), Admission::Open);
    pause();
    let mut errors = Vec::new();
    for &elapsed_s in intervals_s {
        advance(Duration::from_secs(elapsed_s)).await;
        errors.push((&mut call).now_or_never().and_then(Result::err));
    }
    drop(blocker);
    epoch.end_epoch().await;
    errors
}

#[tokio::test]
async fn exclusion_ends_a_stream_only_outside_an_epoch() {
    let directories = create_directories(1);
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    let mut stream = services[0].submit(create_request(1, 50_000), Admission::Open).await.unwrap();
    services[0].record_exclusion(Duration::from_secs(10));
    let mut tokens = Vec::new();
    read_tokens(&mut stream, &mut tokens, 300).await;
    epoch.end_epoch().await;
    assert_eq!(tokens.len(), 300);
    services[0].record_exclusion(Duration::from_secs(10));
    let event = read_tokens(&mut stream, &mut tokens, usize::MAX).await;
    assert!(
        event
            == StreamEvent::Error {
                error: RequestError::Unavailable,
                last_delivered_index: tokens.len() as i64 - 1,
                may_have_lost_tokens: false
            }
    );
}

#[test]
fn only_a_new_token_restarts_the_exclusion_timeout_of_a_stream() {
    for (step_count, expected_error) in [(0, Some(RequestError::Unavailable)), (50, None)] {
        let mut group = Group::start(2);
        let (_, call) = group.submit_request(1, create_request(1, 5000)).unwrap();
        let errors = [4, 4, 4].map(|duration_s| {
            group.form_epoch();
            group.run_steps(step_count);
            group.end_epoch();
            group.update_clients(1, |clients| clients.record_exclusion(Duration::from_secs(duration_s)));
            read_stream(&mut group, call).1.map(|end| end.unwrap_err().0)
        });
        assert_eq!(errors, [None, None, expected_error], "{step_count} steps in each epoch");
    }
}
