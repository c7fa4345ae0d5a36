//! Calls that a planned change of the epoch repeats.
//!
//! A submission gets `NotFound`, which permits its repetition, only if it was never saved and no longer can be.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::time::{advance, pause, resume, sleep, timeout};

use super::engine::OWNER;
use super::service::{RunningEpoch, create_directories, open_services, read_tokens};
use super::{create_id, create_request};
use crate::*;

async fn submit_request(service: &RequestService) -> Result<RequestStream, RequestError> {
    service.set_planned_change_probe(|| true);
    service.submit_call(create_id(1), Arc::new(create_request(1, 1)), Vec::new(), Admission::Open).await
}

#[tokio::test]
async fn submission_that_an_ended_epoch_did_not_save_is_repeatable() {
    let directories = create_directories(1);
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    let blocker = services[0].block_store_thread().await;
    let mut call = submit_request(&services[0]).boxed();
    assert!((&mut call).now_or_never().is_none());
    epoch.end_epoch().await;
    drop(blocker);
    let epoch = RunningEpoch::start(&services).await;
    let (error, listings) = (call.await.err(), services[0].list_requests(RequestFilter::default()).await);
    epoch.end_epoch().await;
    assert_eq!((error, listings.unwrap().len()), (Some(RequestError::NotFound), 0));
}

#[tokio::test]
async fn submission_that_times_out_within_its_epoch_is_not_repeatable() {
    let directories = create_directories(2);
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    // The submission waits for this store, but its lookup does not.
    let blocker = services[1].block_store_thread().await;
    let mut call = submit_request(&services[0]).boxed();
    assert!((&mut call).now_or_never().is_none());
    sleep(Duration::from_millis(100)).await;
    pause();
    advance(Duration::from_secs(31)).await;
    resume();
    let error = call.await.err();
    drop(blocker);
    let listings = services[0].list_requests(RequestFilter::default()).await;
    epoch.end_epoch().await;
    assert_eq!((error, listings.unwrap().len()), (Some(RequestError::Unavailable), 1));
}

#[tokio::test]
async fn repeated_cancellation_does_not_restart_its_reply_timeout() {
    let directories = create_directories(3);
    let mut services = open_services(&directories[..2]);
    services[1].set_planned_change_probe(|| true);
    let epoch = RunningEpoch::start(&services).await;
    let mut stream = services[1].submit(create_request(1, 1_000_000), Admission::Open).await.unwrap();
    read_tokens(&mut stream, &mut Vec::new(), 1).await;
    epoch.end_epoch().await;
    // The new leader must first generate the tokens up to the release limit.
    services[0] = open_services(&directories[2..]).remove(0);
    let (mut call, mut result) = (services[1].cancel_request(OWNER, stream.info.id), None);
    // No epoch lasts for `CANCEL_REPLY_TIMEOUT`.
    for _ in 0..=MAX_REPETITION_COUNT {
        if result.is_none() {
            let epoch = RunningEpoch::start_without_steps(&services).await;
            result = timeout(Duration::from_millis(1800), &mut call).await.ok();
            epoch.end_epoch().await;
        }
    }
    assert_eq!(result.expect("the cancellation has no reply").unwrap().status, RequestStatus::Cancelling);
}
