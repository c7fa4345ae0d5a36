//! What all models of a node share: its peers and its status.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::sync::{Arc, Mutex};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use caldera_system::SystemThread;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::callbacks::CallbackPool;
use crate::lock_mutex;
use crate::protocol::{Query, Request, read_message, write_message};

const PROBLEM_LOG_INTERVAL: Duration = Duration::from_secs(5);

/// A blocking, authenticated and encrypted stream, whose reads and writes have timeouts.
pub trait Connection: Read + Write + Send {}
impl<T: Read + Write + Send> Connection for T {}

/// The other nodes, by name, because ranks change with the cluster file.
pub trait Peers: Send + Sync {
    fn get_own_name(&self) -> String;
    /// Returns all nodes in rank order, this one included.
    fn list_names(&self) -> Vec<String>;
    /// Uses the cable to `name` if there is one that works.
    fn connect(&self, name: &str) -> Result<Box<dyn Connection>>;
    /// Returns the next node on a shortest path of cables to `name`.
    fn find_next_hop(&self, name: &str) -> String;
    /// Returns a value that changes when the node restarts, or `None` unless it is connected and has hashed its model.
    fn get_process_id(&self, name: &str) -> Option<u64>;
    /// Returns whether the status of `name` has a problem with its slices, or lacks some.
    fn is_waiting(&self, name: &str) -> bool;
    fn is_serving(&self) -> bool;
    /// Like `is_serving`, but one of several groups must also be accepted by the store, which compares the models.
    fn is_serving_clients(&self) -> bool;
    /// Like `is_serving`, but of several groups all must serve together. Only then is this node's model the cluster's.
    fn is_cluster_serving(&self) -> bool;
    /// Returns whether this node has been in a group with its current data directory.
    fn has_joined_group(&self) -> bool;
    /// Returns whether all nodes of the group serve together, and each has all its slices.
    fn is_group_complete(&self) -> bool;
    fn is_stopped(&self) -> bool;
}

/// The slices of the model and the draft model on one node. The counters start with its process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceStatus {
    /// Whether the node reads the model's own files.
    pub is_source: bool,
    pub required_byte_count: u64,
    /// It equals `required_byte_count` once all slices are synced.
    pub stored_byte_count: u64,
    pub received_byte_count: u64,
    pub sent_byte_count: u64,
    /// The tensor data that a source has read to cut slices.
    pub source_read_byte_count: u64,
    pub damaged_slice_count: u64,
    /// Why the node waits for the manifest or for slices.
    pub problem: Option<String>,
}

impl SliceStatus {
    pub fn is_complete(&self) -> bool {
        self.required_byte_count > 0 && self.stored_byte_count == self.required_byte_count
    }

    pub fn is_waiting(&self) -> bool {
        self.problem.is_some() || self.stored_byte_count < self.required_byte_count
    }
}

pub struct NodeContext {
    pub peers: Arc<dyn Peers>,
    pub callbacks: CallbackPool,
    /// Those of the process, before the loaded rank restricts the other threads to the service cores.
    cores: Vec<usize>,
    counters: Mutex<SliceStatus>,
    /// What each waiting thread has reported last.
    problems: Mutex<Vec<(ThreadId, String)>>,
}

/// Shows a problem in the status until it is dropped.
pub struct ProblemReporter<'a> {
    context: &'a NodeContext,
    thread_id: ThreadId,
    last_log: Option<(String, Instant)>,
}

impl NodeContext {
    pub fn new(peers: Arc<dyn Peers>) -> Self {
        Self {
            peers,
            callbacks: CallbackPool::default(),
            cores: SystemThread::CURRENT.list_allowed_cores(),
            counters: Mutex::default(),
            problems: Mutex::default(),
        }
    }

    pub fn get_status(&self) -> SliceStatus {
        let problem = lock_mutex(&self.problems).first().map(|(_, problem)| problem.clone());
        SliceStatus { problem, ..lock_mutex(&self.counters).clone() }
    }

    pub fn update_counters(&self, update: impl FnOnce(&mut SliceStatus)) {
        update(&mut lock_mutex(&self.counters));
    }

    pub fn create_reporter(&self) -> ProblemReporter<'_> {
        ProblemReporter { context: self, thread_id: std::thread::current().id(), last_log: None }
    }

    /// Lets the calling thread use the compute cores if they are idle.
    pub fn claim_idle_cores(&self) {
        if !self.peers.is_serving() {
            SystemThread::CURRENT.set_allowed_cores(&self.cores);
        }
    }

    pub fn check_running(&self) -> Result<()> {
        ensure!(!self.peers.is_stopped(), "the node is shutting down");
        Ok(())
    }

    /// Sends `request` to `first_hop`, and returns the connection on which the reply arrives.
    pub fn send_request(&self, first_hop: &str, request: &Request) -> Result<Box<dyn Connection>> {
        let mut connection =
            self.peers.connect(first_hop).or_else(|error| self.callbacks.take_connection(first_hop).ok_or(error))?;
        write_message(&mut connection, request).map(|()| connection)
    }

    pub fn query_peer<T: DeserializeOwned>(&self, name: &str, is_draft: bool, query: Query) -> Result<T> {
        read_message(
            &mut self.send_request(name, &Request { target: name.to_owned(), relay_count: 0, is_draft, query })?,
        )
    }

    pub fn list_peer_names(&self) -> Vec<String> {
        let own_name = self.peers.get_own_name();
        self.peers.list_names().into_iter().filter(|name| *name != own_name).collect()
    }

    /// Returns the replies of those of `names` that answer.
    pub fn query_peers<T: DeserializeOwned + Send>(
        &self,
        names: &[String],
        is_draft: bool,
        query: &Query,
    ) -> BTreeMap<String, T> {
        let replies =
            map_in_parallel(names, |name| Some((name.clone(), self.query_peer(name, is_draft, query.clone()).ok()?)));
        replies.into_iter().flatten().collect()
    }
}

/// Calls `convert` on one thread for each item.
pub fn map_in_parallel<T: Sync, U: Send>(items: &[T], convert: impl Fn(&T) -> U + Sync) -> Vec<U> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.iter().map(|item| scope.spawn(|| convert(item))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

impl ProblemReporter<'_> {
    pub fn report_problem(&mut self, problem: String) {
        if self.last_log.as_ref().is_none_or(|(last, time)| *last != problem && time.elapsed() >= PROBLEM_LOG_INTERVAL)
        {
            tracing::warn!("{problem}");
            self.last_log = Some((problem.clone(), Instant::now()));
        }
        self.set_problem(Some(problem));
    }

    /// Fails if the node has stopped by the end of `duration`.
    pub fn sleep_unless_stopped(&self, duration: Duration) -> Result<()> {
        std::thread::sleep(duration);
        self.context.check_running()
    }

    pub fn set_problem(&self, problem: Option<String>) {
        let (mut problems, thread_id) = (lock_mutex(&self.context.problems), self.thread_id);
        problems.retain(|(id, _)| *id != thread_id);
        problems.extend(problem.map(|problem| (thread_id, problem)));
    }
}

impl Drop for ProblemReporter<'_> {
    fn drop(&mut self) {
        self.set_problem(None);
    }
}
