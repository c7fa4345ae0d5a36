//! Tests of `RequestService` on SQLite files, connected by channels.

use std::path::Path;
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
use crate::record::{Fingerprint, Phase};
use crate::store::StoreCommand;
use crate::store::files::StoreFiles;
use crate::store::worker::StoreWorker;
use crate::*;

const TIMEOUT: Duration = Duration::from_secs(120);

fn open_service(directory: &Path, options: RequestOptions) -> RequestService {
    RequestService::open_with_settings(directory, create_settings(options, Fingerprint::default())).unwrap()
}

fn open_services(directories: &[TempDir]) -> Vec<RequestService> {
    directories.iter().map(|directory| open_service(directory.path(), RequestOptions::default())).collect()
}

fn create_directories(count: usize) -> Vec<TempDir> {
    (0..count).map(|_| tempdir().unwrap()).collect()
}

struct RunningEpoch {
    ended: CancellationToken,
    tasks: JoinSet<EpochEnd>,
    has_lease: Arc<AtomicBool>,
    sent_byte_count: Arc<AtomicUsize>,
}

impl RunningEpoch {
    async fn start(services: &[RequestService]) -> Self {
        let counter = services.iter().map(RequestService::get_last_epoch_counter).max().unwrap() + 1;
        let (senders, receivers): (Vec<_>, Vec<_>) = services.iter().map(|_| mpsc::unbounded_channel()).unzip();
        let (ended, mut tasks) = (CancellationToken::new(), JoinSet::new());
        let (has_lease, sent_byte_count) = (Arc::new(AtomicBool::new(true)), Arc::new(AtomicUsize::new(0)));
        let (scheduler, port) = LeaderScheduler::create(LIMITS);
        let (mut scheduler, mut engine, engine_ended) = (Some(scheduler), ScriptedEngine::new(port), ended.clone());
        tasks.spawn_blocking(move || {
            while !engine_ended.is_cancelled() {
                let events = engine.run_step();
                (engine.port.on_events)(events);
                std::thread::sleep(Duration::from_millis(2));
            }
            EpochEnd::Ended
        });
        for (rank, (service, receiver)) in services.iter().cloned().zip(receivers).enumerate() {
            let (senders, has_lease, byte_count) =
                (senders.clone(), Arc::clone(&has_lease), Arc::clone(&sent_byte_count));
            let epoch = Epoch {
                counter,
                rank,
                node_names: (0..services.len()).map(|rank| format!("node-{rank}")).collect(),
                send: Box::new(move |peer, message| {
                    byte_count.fetch_add(message.len(), Ordering::Relaxed);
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
        let started_at = Instant::now();
        while !services.iter().all(RequestService::is_serving) {
            assert!(started_at.elapsed() < TIMEOUT && !ended.is_cancelled(), "the epoch did not form");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        Self { ended, tasks, has_lease, sent_byte_count }
    }

    async fn end_epoch(self) -> Vec<EpochEnd> {
        self.ended.cancel();
        self.tasks.join_all().await
    }
}

/// Reads until the stream ends or has given `max_token_count` tokens. Returns the last event.
async fn read_tokens(stream: &mut RequestStream, tokens: &mut Vec<Token>, max_token_count: usize) -> StreamEvent {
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
    let mut stream = services[2].submit(request.clone()).await.unwrap();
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
    let mut stream = services[0].open_stream(OWNER, id, Some(59)).await.unwrap();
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
    let mut stream = services[0].submit(create_request(1, 1_000_000)).await.unwrap();
    epoch.has_lease.store(false, Ordering::Relaxed);
    assert_eq!(services[0].submit(create_request(2, 1)).await.err(), Some(RequestError::Unavailable));
    epoch.end_epoch().await;
    let (mut tokens, started_at) = (Vec::new(), Instant::now());
    let end = read_tokens(&mut stream, &mut tokens, usize::MAX).await;
    assert!(
        end == StreamEvent::Error { error: RequestError::Unavailable, last_delivered_index: tokens.len() as i64 - 1 }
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
    let (started_at, id) = (Instant::now(), services[1].submit(request).await.unwrap().info.id);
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

fn write_finished_requests(directory: &TempDir, indexes: std::ops::Range<u32>) {
    let files = StoreFiles { directory: directory.path().to_owned(), min_free_byte_count: 0 };
    let create_finished_record = |index| {
        let request = NewRequest { prompt: vec![index; 64], ..create_request(index, 8) };
        create_record(create_id(index), request, Phase::Completed(FinishReason::Length), 8)
    };
    let command = StoreCommand::Write(indexes.map(create_finished_record).collect());
    StoreWorker::open(files, Arc::default()).unwrap().execute_batch(&[command]).unwrap();
}

/// Returns the bytes that the nodes exchanged.
async fn measure_formation(label: &str, services: &[RequestService]) -> usize {
    let started_at = Instant::now();
    let epoch = RunningEpoch::start(services).await;
    let byte_count = epoch.sent_byte_count.load(Ordering::Relaxed);
    println!("{label}: {:?}, {byte_count} bytes", started_at.elapsed());
    epoch.end_epoch().await;
    byte_count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disks_merge_in_batches_and_equal_disks_exchange_only_digests() {
    let directories = create_directories(3);
    write_finished_requests(&directories[1], 0..3000);
    write_finished_requests(&directories[2], 2000..4000);
    let services = open_services(&directories);
    assert!(measure_formation("merge", &services).await > 1 << 20);
    assert!(measure_formation("equal disks", &services).await < 2 * 20 * 1024);
    let epoch = RunningEpoch::start(&services[..1]).await;
    for index in 0..4000 {
        assert_eq!(services[0].get_request(OWNER, create_id(index)).await.unwrap().tokens.len(), 8);
    }
    epoch.end_epoch().await;
}

/// `cargo test --release -p caldera-requests measure_formation -- --ignored --nocapture`
#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
#[ignore = "a benchmark that writes 500 MB"]
async fn measure_formation_with_100_000_requests() {
    let empty_directories = create_directories(8);
    let mut directories = create_directories(8);
    write_finished_requests(&directories[0], 0..100_000);
    let get_path = |directory: &TempDir| directory.path().join("requests.sqlite3");
    println!("store: {} bytes", std::fs::metadata(get_path(&directories[0])).unwrap().len());
    for directory in &directories[1..] {
        std::fs::copy(get_path(&directories[0]), get_path(directory)).unwrap();
        std::fs::File::open(get_path(directory)).unwrap().sync_all().unwrap();
    }
    for run in 0..3 {
        measure_formation("empty stores", &open_services(&empty_directories)).await;
        let started_at = Instant::now();
        let services = open_services(&directories);
        println!("opening one store: {:?}", started_at.elapsed() / 8);
        measure_formation("equal stores", &services).await;
        drop(services);
        write_finished_requests(&directories[3], 100_000 + 16 * run..100_016 + 16 * run);
        measure_formation("16 records differ", &open_services(&directories)).await;
    }
    for (label, ranks) in [("an empty follower", 7..8), ("an empty leader", 0..1), ("seven empty disks", 0..7)] {
        for _ in 0..3 {
            directories[ranks.clone()].fill_with(|| tempdir().unwrap());
            measure_formation(label, &open_services(&directories)).await;
        }
    }
    for _ in 0..3 {
        directories[7] = tempdir().unwrap();
        write_finished_requests(&directories[7], 0..10);
        measure_formation("a disk with 10 records", &open_services(&directories)).await;
    }
}
