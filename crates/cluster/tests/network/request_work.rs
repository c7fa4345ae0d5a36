//! Whole nodes, whose request service is busy for longer than the silence timeout.

use std::cell::Cell;
use std::sync::{Arc, Once, mpsc};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use caldera_checkpoint::{GeneratedShape, generate_model};
use caldera_cluster::ByteSize;
use caldera_cluster::formation::{HEARTBEAT_INTERVAL_NS, SILENCE_TIMEOUT_NS};
use caldera_cluster::network::Membership;
use caldera_node::{Node, NodeOptions};
use caldera_requests::{
    Admission, NewRequest, Owner, RequestBackend, RequestError, RequestId, RequestService, RequestStream, StreamEvent,
};
use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt};
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::group::*;

/// Above the flow control window, so a stream stays open until it is read.
const STREAM_TOKEN_COUNT: u32 = 300;

/// The request service wakes a caller under its lock, so this stands for the encoding of a large call.
struct BlockingWaker(Once, Duration);

impl Wake for BlockingWaker {
    fn wake(self: Arc<Self>) {
        self.0.call_once(|| std::thread::sleep(self.1));
    }
}

/// Blocks the request service until `opened` is completed.
struct GateWaker {
    entered: Once,
    opened: Once,
}

impl Wake for GateWaker {
    fn wake(self: Arc<Self>) {
        self.entered.call_once(|| {});
        self.opened.wait();
    }
}

/// Wakes the gate in a new task of the waking thread's runtime, so that thread blocks without the request service's lock.
struct DeferredWaker(Arc<GateWaker>);

impl Wake for DeferredWaker {
    fn wake(self: Arc<Self>) {
        tokio::spawn(async move { self.0.wake_by_ref() });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn long_work_of_the_request_service_ends_no_epoch() {
    let outcome = run_blocking_calls(1, HALT_TIMEOUT).await;
    assert_eq!(outcome.ended_epoch_count, 0);
    assert_eq!(outcome.errors, vec![Some(RequestError::NotFound); 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backlog_of_the_request_service_ends_no_epoch() {
    let outcome = run_blocking_calls(40, Duration::from_millis(200)).await;
    assert_eq!((outcome.ended_epoch_count, outcome.has_peer_seen_stall), (0, false));
    assert_eq!(outcome.errors, vec![Some(RequestError::NotFound); 41]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn hung_request_service_ends_the_epoch() {
    let outcome = run_blocking_calls(1, Duration::from_secs(8)).await;
    assert!(outcome.ended_epoch_count > 0);
    assert!(outcome.has_peer_seen_stall, "the peer accepted calls until the epoch ended");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_refuses_a_call_while_its_hung_request_service_holds_the_lock() {
    let (nodes, _directory) = start_serving_nodes().await;
    let requests = nodes[1].1.get_requests();
    let (gate, _gate_call) = block_request_service(&requests).await;
    let ((sender, receiver), runtime, caller) = (mpsc::channel(), Handle::current(), requests.clone());
    let call = spawn_blocking(move || sender.send(runtime.block_on(get_unknown_request(&caller))));
    let reply = receiver.recv_timeout(HALT_TIMEOUT);
    gate.opened.call_once(|| {});
    call.await.unwrap().unwrap();
    join_all(nodes.iter().map(|(_, node)| node.shutdown())).await;
    assert_eq!(reply.expect("the call waits for the lock"), Some(RequestError::Unavailable));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stream_ends_while_its_hung_request_service_holds_the_lock() {
    let (nodes, _directory) = start_nodes_with_grace_period(Some(1)).await;
    let requests = nodes[1].1.get_requests();
    let mut stream = submit_request(&requests).await;
    let (gate, _gate_call) = block_request_service(&requests).await;
    let ((sender, receiver), runtime) = (mpsc::channel(), Handle::current());
    let reader = spawn_blocking(move || sender.send(runtime.block_on(read_until_end(&mut stream, -1))).is_ok());
    let (result, _receiver) = spawn_blocking(move || {
        let result = receiver.recv_timeout(TIMEOUT);
        gate.opened.call_once(|| {});
        (result, receiver)
    })
    .await
    .unwrap();
    assert!(reader.await.unwrap());
    join_all(nodes.iter().map(|(_, node)| node.shutdown())).await;
    let (_, end) = result.expect("the stream waits for the lock");
    assert!(matches!(end, StreamEvent::Error { error: RequestError::Unavailable, .. }));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn hang_without_the_lock_fails_calls_and_ends_streams() {
    let (nodes, _directory) = start_nodes_with_grace_period(Some(1)).await;
    let requests = nodes[1].1.get_requests();
    let mut stream = submit_request(&requests).await;
    while !matches!(stream.events.next().await.unwrap(), StreamEvent::Token { .. }) {}
    let gate = block_thread_without_lock(&requests).await;
    let call = get_unknown_request(&requests).shared();
    let _ = call.clone().now_or_never();

    let (last_delivered_index, end) = read_until_end(&mut stream, 0).await;
    let error = RequestError::Unavailable;
    assert_eq!(call.now_or_never(), Some(Some(error.clone())));
    assert!(end == StreamEvent::Error { error, last_delivered_index, may_have_lost_tokens: false });

    gate.opened.call_once(|| {});
    wait_until(TIMEOUT, "all nodes serve again", || nodes.iter().all(|(_, node)| node.is_serving())).await;
    let starting_after = Some(last_delivered_index as u32);
    let mut stream =
        requests.open_stream(Owner([0; 32]), stream.info.id, starting_after, Admission::Open).await.unwrap();
    assert_stream_finishes(&mut stream, last_delivered_index).await;
    join_all(nodes.iter().map(|(_, node)| node.shutdown())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stall_within_an_epoch_ends_no_stream() {
    let (nodes, _directory) = start_nodes_with_grace_period(Some(0)).await;
    let requests = nodes[1].1.get_requests();
    let mut stream = submit_request(&requests).await;
    let gate = block_thread_without_lock(&requests).await;
    tokio::join!(assert_stream_finishes(&mut stream, -1), async {
        tokio::time::sleep(HALT_TIMEOUT).await;
        gate.opened.call_once(|| {});
    });
    join_all(nodes.iter().map(|(_, node)| node.shutdown())).await;
}

async fn submit_request(requests: &RequestService) -> RequestStream {
    let request = NewRequest {
        owner: Owner([0; 32]),
        idempotency: None,
        prompt: vec![1, 2, 3],
        attachments: Vec::new(),
        sampling: Default::default(),
        max_token_count: Some(STREAM_TOKEN_COUNT),
        stop_token_ids: Vec::new(),
        output_options_json: "{}".into(),
        is_background: false,
        presentation: Vec::new(),
        metadata: Default::default(),
        constraint_json: None,
        max_retention_s: None,
        cache_partition: None,
        policy: Default::default(),
    };
    requests.submit(request, Admission::Open).await.unwrap()
}

/// Checks that the tokens follow `last_index` without a gap. Returns the index of the last token, and the final event.
async fn read_until_end(stream: &mut RequestStream, mut last_index: i64) -> (i64, StreamEvent) {
    loop {
        match timeout(4 * TIMEOUT, stream.events.next()).await.expect("the stream has no further event").unwrap() {
            StreamEvent::Token { index, .. } => {
                last_index += 1;
                assert_eq!(i64::from(index), last_index);
            }
            end @ (StreamEvent::Finished { .. } | StreamEvent::Error { .. }) => return (last_index, end),
            _ => {}
        }
    }
}

async fn assert_stream_finishes(stream: &mut RequestStream, last_index: i64) {
    let (last_index, end) = read_until_end(stream, last_index).await;
    assert!(matches!(end, StreamEvent::Finished { .. }), "the stream failed after index {last_index}");
    assert_eq!(last_index + 1, i64::from(STREAM_TOKEN_COUNT));
}

/// `requests` must not lead, so that each reply arrives on its `epochs` thread.
async fn block_thread_without_lock(requests: &RequestService) -> Arc<GateWaker> {
    let gate = Arc::new(GateWaker { entered: Once::new(), opened: Once::new() });
    let _call = start_call(requests, Arc::new(DeferredWaker(Arc::clone(&gate))).into());
    wait_until(TIMEOUT, "the epochs thread is blocked", || gate.entered.is_completed()).await;
    gate
}

struct Outcome {
    ended_epoch_count: u64,
    has_peer_seen_stall: bool,
    /// Of each blocking call, and of the next call. None of them is retried.
    errors: Vec<Option<RequestError>>,
}

async fn start_serving_nodes() -> (Vec<(Arc<Membership>, Node)>, TempDir) {
    start_nodes_with_grace_period(None).await
}

async fn start_nodes_with_grace_period(outage_grace_s: Option<u64>) -> (Vec<(Arc<Membership>, Node)>, TempDir) {
    let (mut config, directory) = create_config(2);
    config.settings.outage_grace_s = outage_grace_s;
    let model_path = directory.path().join("model.gguf");
    generate_model(&model_path, &GeneratedShape::from_name("tiny").unwrap(), 0).unwrap();
    (config.settings.model, config.settings.kv_memory) = (Some(model_path), Some(ByteSize::mib(8)));
    for node in &mut config.nodes {
        (node.settings.threads, node.settings.cores) = (Some(1), Some(Vec::new()));
    }
    let mut nodes = Vec::new();
    for name in config.nodes.iter().map(|node| node.name.clone()) {
        let configurator = caldera_cluster::network::Configurator::open(config.clone(), &name, |_, _| Ok(())).unwrap();
        let (membership, startup) =
            Node::start(NodeOptions { config: config.clone(), name, configurator }).await.unwrap();
        membership.publish_api_keys(Vec::new(), 0);
        nodes.push((membership, startup.await.unwrap()));
    }
    wait_until(TIMEOUT, "all nodes serve", || nodes.iter().all(|(_, node)| node.is_serving())).await;
    (nodes, directory)
}

/// Returns when the thread of `requests` is blocked inside that service's lock. The call must outlive the gate's opening.
async fn block_request_service(requests: &RequestService) -> (Arc<GateWaker>, impl Future) {
    let gate = Arc::new(GateWaker { entered: Once::new(), opened: Once::new() });
    let call = start_call(requests, Arc::clone(&gate).into());
    wait_until(TIMEOUT, "the request service is blocked", || gate.entered.is_completed()).await;
    (gate, call)
}

/// The reply to each call blocks the request service of node 1 for `work_duration`.
async fn run_blocking_calls(call_count: usize, work_duration: Duration) -> Outcome {
    let (nodes, _directory) = start_serving_nodes().await;
    let (leader_requests, requests) = (nodes[0].1.get_requests(), nodes[1].1.get_requests());
    let wakers = Vec::from_iter((0..call_count).map(|_| Arc::new(BlockingWaker(Once::new(), work_duration))));
    // While the leader's request service is blocked, it cannot reply before all calls have started.
    let (gate, _gate_call) = block_request_service(&leader_requests).await;
    let calls = Vec::from_iter(wakers.iter().map(|waker| start_call(&requests, Arc::clone(waker).into())));
    gate.opened.call_once(|| {});

    let has_peer_seen_stall = Cell::new(false);
    wait_until(2 * TIMEOUT, "all wakers have returned", || {
        let is_stalled = nodes[0].0.get_status().problem.is_some_and(|problem| problem.starts_with("no progress"));
        has_peer_seen_stall.update(|has_seen| has_seen || is_stalled && !nodes[0].1.is_serving());
        wakers.iter().all(|waker| waker.0.is_completed())
    })
    .await;
    // The next heartbeat withdraws a stall. Intervals are counted, so that a pause of this process counts as one.
    for _ in 0..SILENCE_TIMEOUT_NS / HEARTBEAT_INTERVAL_NS {
        if work_duration >= HALT_TIMEOUT && !nodes[1].1.is_serving() {
            tokio::time::sleep(Duration::from_nanos(HEARTBEAT_INTERVAL_NS)).await;
        }
    }
    let next_call_error = get_unknown_request(&requests).await;
    let blocking_call_errors = join_all(calls).await;
    wait_until(TIMEOUT, "all nodes serve again", || nodes.iter().all(|(_, node)| node.is_serving())).await;
    assert_eq!(get_unknown_request(&requests).await, Some(RequestError::NotFound));
    let ended_epoch_count = nodes.iter().map(|(membership, _)| membership.get_status().ended_epoch_count).sum();
    join_all(nodes.iter().map(|(_, node)| node.shutdown())).await;
    let errors = blocking_call_errors.into_iter().chain([next_call_error]).collect();
    Outcome { ended_epoch_count, has_peer_seen_stall: has_peer_seen_stall.get(), errors }
}

async fn get_unknown_request(requests: &RequestService) -> Option<RequestError> {
    requests.get_request(Owner([0; 32]), RequestId([0; 16])).await.err()
}

/// Returns a pending call whose reply wakes `waker`.
fn start_call(requests: &RequestService, waker: Waker) -> impl Future<Output = Option<RequestError>> {
    loop {
        let mut call = get_unknown_request(requests).boxed();
        if call.poll_unpin(&mut Context::from_waker(&waker)).is_pending() {
            return call;
        }
    }
}
