//! Whole nodes, whose request service is busy for longer than the silence timeout.

use std::cell::Cell;
use std::sync::{Arc, Once, mpsc};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use caldera_checkpoint::{GeneratedShape, generate_model};
use caldera_cluster::formation::{HEARTBEAT_INTERVAL_NS, SILENCE_TIMEOUT_NS};
use caldera_cluster::network::Membership;
use caldera_cluster::{ByteSize, Node, NodeOptions};
use caldera_requests::{Owner, RequestBackend, RequestError, RequestId, RequestService};
use futures_util::FutureExt;
use futures_util::future::join_all;
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use crate::group::*;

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
#[should_panic(expected = "the call waits for the lock")]
async fn known_issue_node_refuses_a_call_while_its_hung_request_service_holds_the_lock() {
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

struct Outcome {
    ended_epoch_count: u64,
    has_peer_seen_stall: bool,
    /// Of each blocking call, and of the next call. None of them is retried.
    errors: Vec<Option<RequestError>>,
}

async fn start_serving_nodes() -> (Vec<(Arc<Membership>, Node)>, TempDir) {
    let (mut config, directory) = create_config(2);
    let model_path = directory.path().join("model.gguf");
    generate_model(&model_path, &GeneratedShape::from_name("tiny").unwrap(), 0).unwrap();
    (config.settings.model, config.settings.kv_memory) = (Some(model_path), Some(ByteSize::mib(8)));
    for node in &mut config.nodes {
        (node.settings.threads, node.settings.cores) = (Some(1), Some(Vec::new()));
    }
    let mut nodes = Vec::new();
    for name in config.nodes.iter().map(|node| node.name.clone()) {
        let (membership, startup) = Node::start(NodeOptions { config: config.clone(), name }).await.unwrap();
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
