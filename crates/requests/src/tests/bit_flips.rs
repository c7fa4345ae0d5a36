//! Flipped bits in one of three SQLite stores, as clients see them.

use std::fs;

use caldera_engine::FinishReason;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::engine::OWNER;
use super::service::{RunningEpoch, create_directories, open_services, write_updates};
use super::{create_id, create_record, create_request};
use crate::record::{Phase, State, Update};
use crate::store::tests::damage::{flip_random_bit, get_flip_count};
use crate::*;

/// The store is larger than SQLite's page cache, so a running node reads most pages from its file.
const RECORD_COUNT: u32 = 300;

fn create_keyed_request(index: u32) -> NewRequest {
    let idempotency = Some(Idempotency::new(OWNER, &index.to_le_bytes(), b""));
    NewRequest { idempotency, prompt: vec![1000 + index; 100 + index as usize * 4], ..create_request(index, 4) }
}

fn create_finished_record(index: u32) -> Update {
    create_record(create_id(index), create_keyed_request(index), Phase::Completed(FinishReason::Length), 4)
}

fn is_deleted(index: u32) -> bool {
    index.is_multiple_of(5)
}

/// Returns `Unavailable` if the epoch ends first.
async fn check_answers(service: &RequestService, index: u32, case: &str) -> Result<(), RequestError> {
    let tokens = match service.get_request(OWNER, create_id(index)).await {
        Err(RequestError::NotFound) => None,
        result => Some(result?.tokens),
    };
    assert!(tokens == (!is_deleted(index)).then(|| create_finished_record(index).tokens), "{case}: request {index}");
    if !is_deleted(index) {
        assert_eq!(
            service.submit(create_keyed_request(index), Admission::Open).await?.info.id,
            create_id(index),
            "{case}"
        );
    }
    Ok(())
}

/// The third disk is older, and has the deleted requests. Half of the flips hit a node that is running.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_bit_flip_in_one_of_three_stores_changes_no_answer() {
    let templates = create_directories(2);
    templates
        .iter()
        .for_each(|template| write_updates(template, (0..RECORD_COUNT).map(create_finished_record).collect()));
    let deleted_ids = (0..RECORD_COUNT).filter(|&index| is_deleted(index)).map(create_id);
    write_updates(&templates[0], deleted_ids.map(|id| Update::from_state(id, State::TOMBSTONE)).collect());
    let mut ended_epoch_count = 0;
    for seed in 0..get_flip_count(16) {
        let (mut random, directories) = (ChaCha8Rng::seed_from_u64(seed), create_directories(3));
        for (directory, template_index) in directories.iter().zip([0, 0, 1]) {
            let [source, target] =
                [&templates[template_index], directory].map(|parent| parent.path().join("requests.sqlite3"));
            fs::copy(source, target).unwrap();
        }
        // Only the leader's store answers calls.
        let damaged_directory = directories[[0, 0, 1, 2][random.random_range(0..4)]].path();
        let stopped_case = seed.is_multiple_of(2).then(|| flip_random_bit(damaged_directory, &mut random));
        let services = open_services(&directories);
        let mut epoch = RunningEpoch::start(&services).await;
        // This waits for the writes of the formation, one of which could truncate the file that is being damaged.
        services[0].submit(create_request(0, 1), Admission::Open).await.unwrap();
        let case =
            format!("seed {seed}, {}", stopped_case.unwrap_or_else(|| flip_random_bit(damaged_directory, &mut random)));
        let mut retry_count = 0;
        for index in 0..RECORD_COUNT {
            while let Err(error) = check_answers(&services[index as usize % 3], index, &case).await {
                retry_count += 1;
                assert!(error == RequestError::Unavailable && retry_count <= 3, "{case}: {error}");
                epoch.end_epoch().await;
                epoch = RunningEpoch::spawn_tasks(&services, usize::MAX);
                epoch.wait_until_serving_or_ended(&services).await;
            }
        }
        ended_epoch_count += retry_count;
        epoch.end_epoch().await;
    }
    println!("damage ended {ended_epoch_count} epochs");
}
