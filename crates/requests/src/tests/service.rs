//! Tests of `RequestService` on SQLite files, connected by channels.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use caldera_engine::FinishReason;
use futures_util::StreamExt;
use tempfile::{TempDir, tempdir};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::engine::{LIMITS, OWNER, ScriptedEngine, compute_reference, create_settings};
use super::{create_id, create_record, create_request};
use crate::marker::{Marker, hash_condition};
use crate::record::{Fingerprint, Phase, State, Update};
use crate::store::files::StoreFiles;
use crate::store::worker::StoreWorker;
use crate::store::{StoreCommand, StoreReply};
use crate::*;

const TIMEOUT: Duration = Duration::from_secs(120);

fn open_service(directory: &Path, options: RequestOptions) -> RequestService {
    RequestService::open_with_settings(directory, create_settings(options, Fingerprint::default())).unwrap()
}

pub(super) fn open_services(directories: &[TempDir]) -> Vec<RequestService> {
    directories.iter().map(|directory| open_service(directory.path(), RequestOptions::default())).collect()
}

pub(super) fn create_directories(count: usize) -> Vec<TempDir> {
    (0..count).map(|_| tempdir().unwrap()).collect()
}

pub(super) struct RunningEpoch {
    ended: CancellationToken,
    tasks: JoinSet<RequestEpochEnd>,
    has_lease: Arc<AtomicBool>,
    /// By rank.
    sent_byte_counts: Vec<Arc<AtomicUsize>>,
}

impl RunningEpoch {
    pub async fn start(services: &[RequestService]) -> Self {
        let epoch = Self::spawn_tasks(services, usize::MAX);
        epoch.wait_until_serving_or_ended(services).await;
        assert!(!epoch.ended.is_cancelled(), "the epoch ended before it served");
        epoch
    }

    pub async fn wait_until_serving_or_ended(&self, services: &[RequestService]) {
        let started_at = Instant::now();
        while !services.iter().all(RequestService::is_serving) && !self.ended.is_cancelled() {
            assert!(started_at.elapsed() < TIMEOUT, "the epoch did not form");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    /// The epoch ends when a rank has sent more than `max_byte_count`.
    pub fn spawn_tasks(services: &[RequestService], max_byte_count: usize) -> Self {
        Self::spawn_members(services, max_byte_count, true)
    }

    pub fn spawn_members(services: &[RequestService], max_byte_count: usize, is_full: bool) -> Self {
        Self::spawn_with_engine(services, max_byte_count, is_full, true)
    }

    pub async fn start_without_steps(services: &[RequestService]) -> Self {
        let epoch = Self::spawn_with_engine(services, usize::MAX, true, false);
        epoch.wait_until_serving_or_ended(services).await;
        epoch
    }

    fn spawn_with_engine(services: &[RequestService], max_byte_count: usize, is_full: bool, has_steps: bool) -> Self {
        let counter = services.iter().map(RequestService::get_last_epoch_counter).max().unwrap() + 1;
        let (senders, receivers): (Vec<_>, Vec<_>) = services.iter().map(|_| mpsc::unbounded_channel()).unzip();
        let (ended, mut tasks) = (CancellationToken::new(), JoinSet::new());
        let has_lease = Arc::new(AtomicBool::new(true));
        let sent_byte_counts: Vec<Arc<AtomicUsize>> = services.iter().map(|_| Arc::default()).collect();
        let (scheduler, port) = LeaderScheduler::create(LIMITS);
        let (mut scheduler, mut engine, engine_ended) = (Some(scheduler), ScriptedEngine::new(port), ended.clone());
        tasks.spawn_blocking(move || {
            while !engine_ended.is_cancelled() {
                let events = if has_steps { engine.run_step() } else { Vec::new() };
                (engine.port.on_events)(events);
                std::thread::sleep(Duration::from_millis(2));
            }
            RequestEpochEnd::Ended
        });
        for (rank, (service, receiver)) in services.iter().cloned().zip(receivers).enumerate() {
            let (senders, has_lease, byte_count) =
                (senders.clone(), Arc::clone(&has_lease), Arc::clone(&sent_byte_counts[rank]));
            let sender_ended = ended.clone();
            let epoch = RequestEpoch {
                counter,
                rank,
                node_names: (0..services.len()).map(|rank| format!("node-{rank}")).collect(),
                cluster_nodes: crate::ClusterNodes::from_names(
                    (0..services.len() + usize::from(!is_full)).map(|rank| format!("node-{rank}")).collect(),
                ),
                may_lack_writes: false,
                is_full,
                send: Box::new(move |peer, message| {
                    if byte_count.fetch_add(message.len(), Ordering::Relaxed) + message.len() > max_byte_count {
                        sender_ended.cancel();
                    }
                    drop(senders[peer].send((rank, message)));
                }),
                receiver,
                lease: Box::new(move || has_lease.load(Ordering::Relaxed)),
                ended: ended.clone(),
            };
            let (scheduler, end_guard) = (scheduler.take(), ended.clone().drop_guard());
            tasks.spawn(async move {
                let _end_guard = end_guard;
                service.run_epoch(epoch, scheduler).await
            });
        }
        Self { ended, tasks, has_lease, sent_byte_counts }
    }

    pub async fn end_epoch(self) -> Vec<RequestEpochEnd> {
        self.ended.cancel();
        self.tasks.join_all().await
    }
}

/// Reads until the stream ends or has given `max_token_count` tokens. Returns the last event.
pub(super) async fn read_tokens(
    stream: &mut RequestStream,
    tokens: &mut Vec<Token>,
    max_token_count: usize,
) -> StreamEvent {
    loop {
        let event = tokio::time::timeout(TIMEOUT, stream.events.next()).await.unwrap().unwrap();
        if let StreamEvent::Token { token, .. } = &event {
            tokens.push(token.clone());
        }
        if tokens.len() == max_token_count || matches!(event, StreamEvent::Finished { .. } | StreamEvent::Error { .. })
        {
            return event;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_survives_a_replaced_leader_and_resumes_from_one_disk() {
    let mut directories = create_directories(3);
    let mut services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    let (request, mut tokens) = (create_request(1, 400), Vec::new());
    let mut stream = services[2].submit(request.clone(), Admission::Open).await.unwrap();
    let id = stream.info.id;
    read_tokens(&mut stream, &mut tokens, 20).await;
    epoch.end_epoch().await;
    assert_eq!(services[1].get_request(OWNER, create_id(0)).await.err(), Some(RequestError::Unavailable));

    let leader_directory = tempdir().unwrap();
    services[0] = open_service(leader_directory.path(), RequestOptions::default());
    let epoch = RunningEpoch::start(&services).await;
    read_tokens(&mut stream, &mut tokens, 60).await;
    epoch.end_epoch().await;
    drop((stream, services));

    directories = vec![tempdir().unwrap(), leader_directory];
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services).await;
    let mut stream = services[0].open_stream(OWNER, id, Some(59), Admission::Open).await.unwrap();
    let end = read_tokens(&mut stream, &mut tokens, usize::MAX).await;
    assert!(matches!(end, StreamEvent::Finished { reason: FinishReason::Length, token_count: 400, .. }));
    assert!(tokens == compute_reference(&request) && stream.events.next().await.is_none());
    assert!(services[1].get_request(OWNER, id).await.unwrap().tokens == tokens);
    epoch.end_epoch().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_lease_refuses_calls_and_grace_period_wakes_the_reader() {
    let directory = tempdir().unwrap();
    let options = RequestOptions { grace_period: Duration::from_millis(200), ..RequestOptions::default() };
    let services = [open_service(directory.path(), options)];
    let epoch = RunningEpoch::start(&services).await;
    let mut stream = services[0].submit(create_request(1, 1_000_000), Admission::Open).await.unwrap();
    epoch.has_lease.store(false, Ordering::Relaxed);
    assert_eq!(services[0].submit(create_request(2, 1), Admission::Open).await.err(), Some(RequestError::Unavailable));
    epoch.end_epoch().await;
    let (mut tokens, started_at) = (Vec::new(), Instant::now());
    let end = read_tokens(&mut stream, &mut tokens, usize::MAX).await;
    assert!(
        end == StreamEvent::Error {
            error: RequestError::Unavailable,
            last_delivered_index: tokens.len() as i64 - 1,
            may_have_lost_tokens: false
        }
    );
    assert!(started_at.elapsed() < TIMEOUT);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finished_request_expires_on_every_node() {
    let directories = create_directories(2);
    let options = RequestOptions { retention: Duration::from_millis(300), ..RequestOptions::default() };
    let services: Vec<_> = directories.iter().map(|directory| open_service(directory.path(), options)).collect();
    let epoch = RunningEpoch::start(&services).await;
    let request = NewRequest { presentation: b"canary".repeat(2), is_background: true, ..create_request(1, 2) };
    let (started_at, id) = (Instant::now(), services[1].submit(request, Admission::Open).await.unwrap().info.id);
    while services[1].get_request(OWNER, id).await.is_ok() {
        assert!(started_at.elapsed() < TIMEOUT, "the request did not expire");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert!(started_at.elapsed() >= options.retention - Duration::from_millis(2));
    for entry in directories.iter().flat_map(|directory| std::fs::read_dir(directory).unwrap()) {
        assert!(!std::fs::read(entry.unwrap().path()).unwrap().windows(6).any(|window| window == b"canary"));
    }
    epoch.end_epoch().await;
}

pub(super) fn write_updates(directory: &TempDir, updates: Vec<Update>) {
    let files = StoreFiles::new(directory.path());
    StoreWorker::open(files, Arc::default()).unwrap().execute_batch(&[StoreCommand::Write(updates)]).unwrap();
}

fn write_finished_requests(directory: &TempDir, indexes: std::ops::Range<u32>) {
    let create_finished_record = |index| {
        let request = NewRequest { prompt: vec![index; 64], ..create_request(index, 8) };
        create_record(create_id(index), request, Phase::Completed(FinishReason::Length), 8)
    };
    write_updates(directory, indexes.map(create_finished_record).collect());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn listing_covers_a_store_of_several_pages() {
    let directory = tempdir().unwrap();
    write_finished_requests(&directory, 0..2500);
    write_updates(&directory, vec![Update::from_state(create_id(7), State::TOMBSTONE)]);
    let services = [open_service(directory.path(), RequestOptions::default())];
    let epoch = RunningEpoch::start(&services).await;
    let listings = services[0].list_requests(RequestFilter::default()).await.unwrap();
    let mut ids: Vec<_> = listings.iter().map(|listing| listing.id).collect();
    let mut expected_ids: Vec<_> = (0..2500).filter(|&index| index != 7).map(create_id).collect();
    ids.sort();
    expected_ids.sort();
    assert_eq!(ids, expected_ids);
    assert!(listings.iter().all(|listing| (listing.prompt_token_count, listing.token_count) == (64, 8)));
    epoch.end_epoch().await;
}

/// The test runs itself in a child process for each origin of the panic, so that only one guard can end the process.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn panic_in_the_coordinator_or_the_store_thread_ends_the_process() {
    const DIRECTORY_VARIABLE: &str = "CALDERA_TEST_PANIC_DIRECTORY";
    const ORIGIN_VARIABLE: &str = "CALDERA_TEST_PANIC_ORIGIN";
    if let (Some(directory), Ok(origin)) = (std::env::var_os(DIRECTORY_VARIABLE), std::env::var(ORIGIN_VARIABLE)) {
        let service = open_service(directory.as_ref(), RequestOptions::default());
        // A task that panics does not end its process.
        let task = tokio::spawn(async move {
            if origin == "coordinator" {
                service.inject_coordinator_panic();
            }
            service.execute_store_command(StoreCommand::Panic).await
        });
        let _ = tokio::time::timeout(Duration::from_secs(20), task).await;
        std::process::exit(0);
    }
    for origin in ["coordinator", "store"] {
        let (directory, mut command) =
            (tempdir().unwrap(), std::process::Command::new(std::env::current_exe().unwrap()));
        command.args(["--nocapture", "panic_in_the_coordinator"]);
        let output = command.env(DIRECTORY_VARIABLE, directory.path()).env(ORIGIN_VARIABLE, origin).output().unwrap();
        assert_eq!(output.status.code(), Some(101), "{origin}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(&format!("injected in the {origin}")));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_hold_the_hash_of_a_deletion_of_format_3_only_while_a_node_is_absent() {
    let directories = create_directories(2);
    let filter = RequestFilter { labels: [("matter".into(), "1234".into())].into(), ..RequestFilter::default() };
    let hash = hash_condition("label", &("matter", "1234")).to_be_bytes();
    let marker = Marker::Deletion { epoch_id: 1, conditions: vec![u64::from_be_bytes(hash)], binding_limit: u64::MAX };
    let services = open_services(&directories);
    let has_hash = || {
        let entries = directories.iter().flat_map(|directory| std::fs::read_dir(directory).unwrap());
        let mut files = entries.filter_map(|entry| std::fs::read(entry.unwrap().path()).ok());
        files.any(|bytes| bytes.windows(hash.len()).any(|window| window == hash))
    };
    let epoch = RunningEpoch::spawn_members(&services[..1], usize::MAX, false);
    epoch.wait_until_serving_or_ended(&services[..1]).await;
    apply_action(&services[0], RequestAction::Delete, filter).await.unwrap();
    assert!(!has_hash());
    services[0].execute_store_command(StoreCommand::Write(vec![marker.into_update()])).await.unwrap();
    epoch.end_epoch().await;
    assert!(has_hash());
    let (epoch, started_at) = (RunningEpoch::start(&services).await, Instant::now());
    while has_hash() {
        assert!(started_at.elapsed() < TIMEOUT, "the full group did not erase the hash");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    epoch.end_epoch().await;
    assert!(!has_hash());
}

fn get_store_path(directory: &TempDir) -> PathBuf {
    directory.path().join("requests.sqlite3")
}

/// Forms a group, and returns the bytes that each node sent and whether each node's store file was replaced.
async fn merge_stores(directories: &[TempDir]) -> (Vec<usize>, Vec<bool>) {
    merge_services(open_services(directories), directories).await
}

async fn merge_services(services: Vec<RequestService>, directories: &[TempDir]) -> (Vec<usize>, Vec<bool>) {
    // An open file keeps its inode number from being reused.
    let files: Vec<_> = directories.iter().map(|directory| File::open(get_store_path(directory)).unwrap()).collect();
    let epoch = RunningEpoch::start(&services).await;
    let byte_counts = epoch.sent_byte_counts.iter().map(|count| count.load(Ordering::Relaxed)).collect();
    epoch.end_epoch().await;
    (byte_counts, files.iter().map(|file| file.metadata().unwrap().nlink() == 0).collect())
}

/// Checks each store alone for the requests of `write_finished_requests`.
async fn assert_stored_requests(directories: &[TempDir], end_index: u32, deleted_indexes: &[u32]) {
    for service in open_services(directories) {
        let epoch = RunningEpoch::start(std::slice::from_ref(&service)).await;
        for index in 0..end_index {
            let token_count = service.get_request(OWNER, create_id(index)).await.map(|request| request.tokens.len());
            let expected = if deleted_indexes.contains(&index) { Err(RequestError::NotFound) } else { Ok(8) };
            assert_eq!(token_count, expected, "request {index}");
        }
        epoch.end_epoch().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stale_disks_get_an_image_and_keep_the_records_and_tombstones_that_only_they_have() {
    let directories = create_directories(4);
    write_finished_requests(&directories[0], 0..1000);
    write_finished_requests(&directories[0], 4000..4010);
    write_updates(&directories[0], vec![Update::from_state(create_id(2000), State::TOMBSTONE)]);
    write_finished_requests(&directories[2], 0..4000);
    write_updates(&directories[2], vec![Update::from_state(create_id(7), State::TOMBSTONE)]);
    write_finished_requests(&directories[3], 0..3900);
    assert_eq!(merge_stores(&directories).await.1, [true, true, false, false]);
    let byte_count: usize = merge_stores(&directories).await.0.iter().sum();
    assert!(byte_count < 3 * 20 * 1024, "equal stores exchange only their digests");
    assert_stored_requests(&directories, 4010, &[7, 2000]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disks_that_both_lack_much_exchange_two_images() {
    let directories = create_directories(2);
    write_finished_requests(&directories[0], 0..3000);
    write_finished_requests(&directories[1], 2000..4500);
    let (byte_counts, are_replaced) = merge_stores(&directories).await;
    assert_eq!(are_replaced, [true, true]);
    assert!(byte_counts[1] < byte_counts[0], "rank 1 must send its 2,500 records, and not the join: {byte_counts:?}");
    assert_stored_requests(&directories, 4500, &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_node_sends_an_image_twice() {
    let directories = create_directories(5);
    write_finished_requests(&directories[2], 0..3000);
    let (byte_counts, are_replaced) = merge_stores(&directories).await;
    assert_eq!(are_replaced, [true, true, false, true, true]);
    assert!(byte_counts.iter().all(|&count| count < byte_counts[2] * 3 / 2), "{byte_counts:?}");
    assert_stored_requests(&directories, 3000, &[]).await;
}

/// Returns 4 directories: an empty one, and three with 1,500 requests each, of which 1 is deleted in another.
fn create_unrelated_stores() -> Vec<TempDir> {
    let directories = create_directories(4);
    for (first_index, directory) in (0..).step_by(1500).zip(&directories[1..]) {
        write_finished_requests(directory, first_index..first_index + 1500);
        write_updates(directory, vec![Update::from_state(create_id((first_index + 1500) % 4500), State::TOMBSTONE)]);
    }
    directories
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unrelated_stores_are_joined_after_epochs_that_ended_during_their_copies() {
    let directories = create_unrelated_stores();
    let services = open_services(&directories);
    for max_byte_count in [30_000, 60_000, 90_000, 120_000] {
        let tasks = RunningEpoch::spawn_tasks(&services, max_byte_count).tasks;
        let ends = tokio::time::timeout(TIMEOUT, tasks.join_all()).await.unwrap();
        assert!(ends.iter().all(|end| *end == RequestEpochEnd::Ended), "{ends:?}");
    }
    RunningEpoch::start(&services).await.end_epoch().await;
    drop(services);
    assert_stored_requests(&directories, 4500, &[0, 1500, 3000]).await;
}

/// Returns 2 directories that hold request 0. The first also has requests 1 to 2,999.
fn create_stores_with_shared_request() -> Vec<TempDir> {
    let directories = create_directories(2);
    let request = NewRequest { presentation: b"canary".to_vec(), ..create_request(0, 8) };
    let record = create_record(create_id(0), request, Phase::Completed(FinishReason::Length), 8);
    directories.iter().for_each(|directory| write_updates(directory, vec![record.clone()]));
    write_finished_requests(&directories[0], 1..3000);
    directories
}

/// Damages the first copy of request 0 after the check that opening a store makes. The first merge ends when it reads
/// that page, and the second completes.
async fn merge_with_damaged_copy(directories: &[TempDir]) {
    let services = open_services(directories);
    let mut bytes = std::fs::read(get_store_path(&directories[0])).unwrap();
    let offset = bytes.windows(6).position(|window| window == b"canary").unwrap();
    bytes[offset] ^= 1;
    std::fs::write(get_store_path(&directories[0]), bytes).unwrap();
    let (intact_file, epoch) =
        (File::open(get_store_path(&directories[1])).unwrap(), RunningEpoch::spawn_tasks(&services, usize::MAX));
    epoch.wait_until_serving_or_ended(&services).await;
    epoch.end_epoch().await;
    assert_eq!(intact_file.metadata().unwrap().nlink(), 1, "the damaged image was installed");
    RunningEpoch::start(&services).await.end_epoch().await;
    assert_eq!(intact_file.metadata().unwrap().nlink(), 0, "the repaired image was not installed");
    assert_eq!(Vec::from_iter(services.iter().map(|service| service.announce_store_state().loss_count)), [1, 0]);
    drop(services);
    for bytes in directories.iter().map(|directory| std::fs::read(get_store_path(directory)).unwrap()) {
        assert!(bytes.windows(6).any(|window| window == b"canary"), "a store has only the damaged copy");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_source_of_a_concurrent_copy_is_repaired() {
    let directories = create_stores_with_shared_request();
    write_finished_requests(&directories[1], 3000..5000);
    merge_with_damaged_copy(&directories).await;
    assert_stored_requests(&directories, 5000, &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_store_does_not_replace_the_only_good_copy_of_a_record() {
    let directories = create_stores_with_shared_request();
    merge_with_damaged_copy(&directories).await;
    assert_stored_requests(&directories, 3000, &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn kept_file_counts_as_a_loss_at_each_start_until_its_first_merge() {
    let directories = create_directories(1);
    std::fs::write(get_store_path(&directories[0]), [1; 8192]).unwrap();
    let get_loss_count = || open_services(&directories)[0].announce_store_state().loss_count;
    assert_eq!([get_loss_count(), get_loss_count()], [1, 1]);
    RunningEpoch::start(&open_services(&directories)).await.end_epoch().await;
    assert_eq!(get_loss_count(), 0);
    std::fs::write(get_store_path(&directories[0]), [1; 8192]).unwrap();
    assert_eq!(get_loss_count(), 1);
}

#[tokio::test]
async fn destroyed_store_is_kept_until_a_deletion_even_one_that_matches_nothing() {
    for (damaged_rank, has_intact_store) in [(0, true), (1, true), (0, false)] {
        let directories = create_directories(2);
        if has_intact_store {
            RunningEpoch::start(&open_services(&directories)).await.end_epoch().await;
        }
        std::fs::write(get_store_path(&directories[damaged_rank]), [1; 8192]).unwrap();
        assert_eq!(open_services(&directories)[damaged_rank].announce_store_state().loss_count, 1);
        for _ in 0..2 {
            RunningEpoch::start(&open_services(&directories)).await.end_epoch().await;
        }
        let files = StoreFiles::new(directories[damaged_rank].path());
        let services = open_services(&directories);
        let epoch = RunningEpoch::start(&services).await;
        for (action, expected_file_count) in
            [(RequestAction::List, 1), (RequestAction::Cancel, 1), (RequestAction::Delete, 0)]
        {
            assert!(apply_action(&services[1], action, RequestFilter::default()).await.unwrap().is_empty());
            assert_eq!(files.list_quarantined_databases().unwrap().len(), expected_file_count, "{action:?}");
        }
        epoch.end_epoch().await;
    }
}

impl CopySource for RequestService {
    async fn exchange_message(&mut self, message: Vec<u8>) -> Result<Vec<u8>, String> {
        self.answer_copy_query(&message).await.map_err(|error| error.to_string())
    }
}

/// Answers `exchange_count` messages, and then fails.
struct FailingSource {
    service: RequestService,
    exchange_count: usize,
}

impl CopySource for FailingSource {
    async fn exchange_message(&mut self, message: Vec<u8>) -> Result<Vec<u8>, String> {
        self.exchange_count = self.exchange_count.checked_sub(1).ok_or("injected failure")?;
        self.service.exchange_message(message).await
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_write_of_a_catch_up_has_the_retention() {
    let directories = create_directories(2);
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services[..1]).await;
    let tombstones = (0..2000).map(|index| Update::from_state(create_id(index), State::TOMBSTONE));
    services[0].execute_store_command(StoreCommand::Write(tombstones.collect())).await.unwrap();
    // The digests, the summaries of the first buckets, and their records.
    let mut source = FailingSource { service: services[0].clone(), exchange_count: 3 };
    assert!(services[1].copy_records(1, &mut source).await.is_err());
    let reply = services[1].execute_store_command(StoreCommand::InspectMarkers).await.unwrap();
    let StoreReply::Markers { retentions, .. } = reply else { panic!("expected StoreReply::Markers") };
    assert_eq!(retentions.get_longest_ms(), RequestOptions::default().get_retention_ms());
    epoch.end_epoch().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_outside_the_group_copies_requests_and_deletions_while_the_group_serves() {
    let directories = create_directories(3);
    let services = open_services(&directories);
    let epoch = RunningEpoch::start(&services[..2]).await;
    let mut ids = Vec::new();
    for tag in 0..20 {
        // Several of these do not fit in one reply.
        let request = NewRequest { presentation: vec![1; 600 << 10], ..create_request(tag, 3) };
        let mut stream = services[0].submit(request, Admission::Open).await.unwrap();
        read_tokens(&mut stream, &mut Vec::new(), usize::MAX).await;
        ids.push(stream.info.id);
    }
    let copy_records = async || services[2].copy_records(1, &mut services[1].clone()).await.unwrap();
    assert_eq!(copy_records().await, 24, "the requests, and the markers of the epoch, the upgrade and two retentions");
    services[0].delete_request(OWNER, ids[0]).await.unwrap();
    assert_eq!([copy_records().await, copy_records().await], [1, 0]);
    assert!(!services[2].announce_store_state().is_caught_up);
    epoch.end_epoch().await;

    let epoch = RunningEpoch::start(&services[2..]).await;
    assert_eq!(services[2].get_request(OWNER, ids[0]).await.err(), Some(RequestError::NotFound));
    assert!(services[2].get_request(OWNER, ids[19]).await.unwrap().tokens == compute_reference(&create_request(19, 3)));
    epoch.end_epoch().await;
}

/// A later start on a full disk needs it.
#[tokio::test]
async fn start_allocates_the_reserve_without_a_submission() {
    let directories = create_directories(1);
    let _services = open_services(&directories);
    assert_eq!(directories[0].path().join("requests.reserve").metadata().unwrap().len(), 8 << 20);
}
