//! A group of production `RequestNode`s with simulated links, disks, clock and engine. The caller chooses every step.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use caldera_engine::{GenerationEvent, GroupLimits, create_scheduler};

use super::create_id;
use super::engine::{LIMITS, OWNER, ScriptedEngine, create_settings};
use super::token_sync::SimulatedTokenLog;
use crate::api::{Admission, NewRequest, Owner, RequestError, RequestId, RequestSnapshot, StreamEvent};
use crate::clients::Clients;
use crate::epoch::ClusterNodes;
use crate::leader::EpochIdentity;
use crate::message::{CallId, Message, Operation, Reply};
use crate::node::{Output, RequestNode};
use crate::options::{RequestOptions, ServiceSettings, WINDOW_TOKEN_COUNT};
use crate::record::{Fingerprint, encode_value};
use crate::store::memory::{Disk, MemoryDatabase};
use crate::store::worker::{ReplyAddress, StoreJob};
use crate::store::{Store, StoreCommand, StoreReply};

pub const STEP_DURATION: Duration = Duration::from_millis(25);

pub struct Machine {
    pub node: RequestNode,
    pub clients: Clients,
    pub store: Store<MemoryDatabase>,
    jobs: VecDeque<StoreJob>,
    replies: VecDeque<(ReplyAddress, StoreReply)>,
    pub is_in_epoch: bool,
    /// Its store refuses `EraseQuarantinedFiles`.
    pub is_within_read_timeout: bool,
    pub token_log: SimulatedTokenLog,
    /// The index of each token that it was told to log.
    pub logged_indexes: Vec<u32>,
}

#[derive(Clone, Copy)]
pub struct CallHandle {
    pub rank: usize,
    pub call_id: CallId,
}

#[derive(Default)]
pub struct Group {
    /// The members, by rank.
    pub machines: Vec<Machine>,
    /// In the order of their exclusion, each with the rank that it had.
    absent_machines: Vec<(usize, Machine)>,
    /// (names, `is_full`) of the next epochs, for a caller that keeps the absent nodes itself.
    pub fixed_members: Option<(Vec<String>, bool)>,
    /// Also the ID of the latest epoch.
    pub epoch_count: u64,
    pub options: RequestOptions,
    pub fingerprint: Fingerprint,
    window_token_count: u32,
    /// Replaces that of `LIMITS` in the next epochs.
    pub kv_token_capacity: Option<usize>,
    /// Of the next epochs.
    pub may_lack_writes: bool,
    /// Otherwise a restart loses the node's token log, as damage to it would.
    pub keeps_token_logs: bool,
    /// The caller connects the leader to groups, so the epochs have no `engine`.
    pub has_remote_groups: bool,
    pub now: Duration,
    /// By (source rank, destination rank).
    links: BTreeMap<(usize, usize), VecDeque<Vec<u8>>>,
    pub engine: Option<ScriptedEngine>,
    /// `ScriptedEngine::cached_ids` between epochs. Replicas keep the pages of every rank.
    cached_ids: BTreeSet<RequestId>,
    engine_events: VecDeque<Vec<GenerationEvent>>,
    pub submission_count: u32,
    /// Of the messages that carry stream events or replies.
    pub max_message_byte_count: usize,
}

impl Group {
    pub fn create(rank_count: usize, options: RequestOptions) -> Self {
        Self::create_with_window(rank_count, options, WINDOW_TOKEN_COUNT)
    }

    pub fn create_with_window(rank_count: usize, options: RequestOptions, window_token_count: u32) -> Self {
        let mut group = Self { options, window_token_count, ..Self::default() };
        group.machines = (0..rank_count).map(|_| group.create_machine(Disk::default())).collect();
        group
    }

    pub fn start(rank_count: usize) -> Self {
        let mut group = Self::create(rank_count, RequestOptions::default());
        group.form_epoch();
        group
    }

    pub fn create_machine(&self, disk: Disk) -> Machine {
        Machine {
            node: RequestNode::new(ServiceSettings {
                window_token_count: self.window_token_count,
                ..create_settings(self.options, self.fingerprint)
            }),
            clients: Clients::new(self.options.grace_period, self.window_token_count),
            store: Store::open(MemoryDatabase::from_disk(disk)).unwrap(),
            jobs: VecDeque::new(),
            replies: VecDeque::new(),
            is_in_epoch: false,
            is_within_read_timeout: false,
            token_log: SimulatedTokenLog::default(),
            logged_indexes: Vec::new(),
        }
    }

    pub fn get_disk(&self, rank: usize) -> &Disk {
        &self.machines[rank].store.database.synced
    }

    pub fn update_node<T>(&mut self, rank: usize, update: impl FnOnce(&mut RequestNode) -> T) -> T {
        let machine = &mut self.machines[rank];
        machine.node.set_time(self.now);
        let result = update(&mut machine.node);
        for output in machine.node.take_outputs() {
            match output {
                Output::Send(peer, message) => {
                    let bytes = encode_value(&message);
                    if matches!(message, Message::Events(_) | Message::Reply { .. }) {
                        self.max_message_byte_count = self.max_message_byte_count.max(bytes.len());
                    }
                    self.links.entry((rank, peer)).or_default().push_back(bytes);
                }
                // The router consumes it.
                Output::Deliver(Message::Groups(_)) if self.has_remote_groups => {}
                Output::Deliver(message) => machine.clients.handle_message(message, self.now),
                Output::StopServing => machine.clients.stop_serving(self.now),
                Output::Store(job) => {
                    if let StoreCommand::LogTokens(runs) = &job.command {
                        machine
                            .logged_indexes
                            .extend(runs.iter().flat_map(|run| (run.first_index..).take(run.tokens.len())));
                        machine.token_log.queue_runs(runs, job.address);
                    } else {
                        machine.jobs.push_back(job);
                    }
                }
            }
        }
        assert_eq!(machine.node.failure, None);
        self.send_client_calls(rank);
        result
    }

    pub fn update_clients<T>(&mut self, rank: usize, update: impl FnOnce(&mut Clients) -> T) -> T {
        let result = update(&mut self.machines[rank].clients);
        self.send_client_calls(rank);
        result
    }

    fn send_client_calls(&mut self, rank: usize) {
        let clients = &mut self.machines[rank].clients;
        clients.due_wakers.clear();
        let calls = std::mem::take(&mut clients.outbox);
        if !calls.is_empty() {
            self.update_node(rank, |node| calls.into_iter().for_each(|call| node.send_to_leader(Message::Call(call))));
        }
    }

    /// The process loses its memory and its unsynced writes. The other nodes stay in the epoch until they are told.
    pub fn restart_node(&mut self, rank: usize, replacement_disk: Option<Disk>) {
        let mut synced_runs = std::mem::take(&mut self.machines[rank].token_log.synced_runs);
        synced_runs.retain(|_| self.keeps_token_logs && replacement_disk.is_none());
        self.machines[rank] = self.create_machine(replacement_disk.unwrap_or_else(|| self.get_disk(rank).clone()));
        self.machines[rank].token_log.synced_runs = synced_runs;
    }

    pub fn end_epoch_on(&mut self, rank: usize) {
        self.machines[rank].is_in_epoch = false;
        self.update_node(rank, RequestNode::end_epoch);
    }

    pub fn end_epoch(&mut self) {
        (0..self.machines.len()).for_each(|rank| self.end_epoch_on(rank));
        self.links.clear();
        self.engine_events.clear();
        self.cached_ids.extend(self.engine.take().into_iter().flat_map(|engine| engine.cached_ids));
    }

    /// Ends the epoch, and leaves `rank` out of the next ones. The later nodes move up by one rank.
    pub fn exclude_node(&mut self, rank: usize) {
        self.end_epoch();
        self.absent_machines.push((rank, self.machines.remove(rank)));
    }

    /// Ends the epoch, and returns the rank of the node that was excluded last.
    pub fn readmit_node(&mut self) -> Option<usize> {
        self.end_epoch();
        let (rank, machine) = self.absent_machines.pop()?;
        self.machines.insert(rank, machine);
        Some(rank)
    }

    pub fn start_epoch(&mut self) {
        self.end_epoch();
        let counter = self.machines.iter().map(|machine| machine.store.get_epoch_counter()).max().unwrap() + 1;
        let node_count = self.machines.len() + self.absent_machines.len();
        let mut node_names: Vec<_> = (0..node_count).map(|index| format!("node-{index}")).collect();
        let cluster_nodes = ClusterNodes::from_names(node_names.clone());
        self.absent_machines.iter().for_each(|&(rank, _)| _ = node_names.remove(rank));
        let (node_names, is_full) = self.fixed_members.clone().unwrap_or((node_names, self.absent_machines.is_empty()));
        self.epoch_count += 1;
        let epoch = EpochIdentity { counter, id: self.epoch_count, may_lack_writes: self.may_lack_writes, is_full };
        let kv_token_capacity = self.kv_token_capacity.unwrap_or(LIMITS.kv_token_capacity);
        let (handle, port) = create_scheduler(GroupLimits { kv_token_capacity, ..LIMITS }, drop);
        let engine = self.engine.insert(ScriptedEngine::new(port));
        (engine.cached_ids, engine.kv_token_capacity) = (std::mem::take(&mut self.cached_ids), kv_token_capacity);
        self.engine.take_if(|_| self.has_remote_groups);
        for rank in 0..self.machines.len() {
            self.machines[rank].is_in_epoch = true;
            let scheduler = (rank == 0 && !self.has_remote_groups).then(|| handle.clone());
            self.update_node(rank, |node| {
                node.start_epoch(epoch, rank, node_names.clone(), cluster_nodes.clone(), scheduler)
            });
        }
    }

    pub fn form_epoch(&mut self) {
        self.start_epoch();
        self.deliver_all();
        assert!(self.machines.iter().all(|machine| machine.clients.is_serving()));
    }

    /// This and the next two functions return whether there was work.
    pub fn deliver_message(&mut self, source: usize, destination: usize) -> bool {
        let Some(bytes) = self.links.get_mut(&(source, destination)).and_then(VecDeque::pop_front) else {
            return false;
        };
        self.update_node(destination, |node| node.handle_message(source, postcard::from_bytes_exact(&bytes).unwrap()));
        true
    }

    pub fn commit_jobs(&mut self, rank: usize, max_job_count: usize) -> bool {
        self.sync_token_log(rank) | self.commit_store_jobs(rank, max_job_count)
    }

    pub fn sync_token_log(&mut self, rank: usize) -> bool {
        let Machine { token_log, replies, .. } = &mut self.machines[rank];
        token_log.sync_runs().map(|address| replies.push_back((address, StoreReply::TokensSynced))).is_some()
    }

    pub fn commit_store_jobs(&mut self, rank: usize, max_job_count: usize) -> bool {
        let Machine { store, jobs, replies, token_log, is_within_read_timeout, .. } = &mut self.machines[rank];
        let job_count = max_job_count.min(jobs.len());
        for job in jobs.drain(..job_count) {
            token_log.apply_command(&job.command, store);
            let mut reply = store.execute_command(&job.command).unwrap();
            if let StoreReply::QuarantinedFiles { is_erased } = &mut reply {
                *is_erased = !*is_within_read_timeout;
            }
            replies.extend(job.address.map(|address| (address, reply)));
        }
        store.commit_commands().unwrap();
        job_count > 0
    }

    pub fn list_queued_commands(&self, rank: usize) -> impl Iterator<Item = &StoreCommand> {
        self.machines[rank].jobs.iter().map(|job| &job.command)
    }

    /// Makes the queued `Digests` of `rank` those of a salvaged store.
    pub fn report_salvage(&mut self, rank: usize) {
        for (_, reply) in &mut self.machines[rank].replies {
            if let StoreReply::Digests { has_quarantined_file, .. } = reply {
                *has_quarantined_file = true;
            }
        }
    }

    pub fn deliver_store_reply(&mut self, rank: usize) -> bool {
        let Some((address, reply)) = self.machines[rank].replies.pop_front() else { return false };
        self.update_node(rank, |node| node.handle_store_reply(address, reply));
        true
    }

    pub fn deliver_all(&mut self) {
        self.deliver_all_except(usize::MAX);
    }

    /// Delivers and commits until nothing is left but the store jobs of `stalled_rank`.
    pub fn deliver_all_except(&mut self, stalled_rank: usize) {
        while self.deliver_next_except(stalled_rank) {}
    }

    pub fn deliver_next_except(&mut self, stalled_rank: usize) -> bool {
        (0..self.machines.len()).any(|rank| {
            self.deliver_message(0, rank)
                || self.deliver_message(rank, 0)
                || (rank != stalled_rank && self.commit_jobs(rank, usize::MAX))
                || self.deliver_store_reply(rank)
        })
    }

    /// A step needs every rank.
    pub fn run_engine_step(&mut self) {
        if let Some(engine) = self.engine.as_mut().filter(|_| self.machines.iter().all(|machine| machine.is_in_epoch)) {
            self.engine_events.push_back(engine.run_step());
        }
    }

    pub fn deliver_engine_events(&mut self) {
        if let Some(events) = self.engine_events.pop_front() {
            self.update_node(0, |node| node.handle_generation_events(events));
        }
    }

    pub fn advance_clock(&mut self, duration: Duration) {
        self.now += duration;
        self.machines.iter_mut().for_each(|machine| machine.store.advance_clock(duration.as_millis() as u64));
        (0..self.machines.len()).for_each(|rank| self.update_node(rank, RequestNode::expire_requests_locally));
        let deadline = self.machines[0].node.get_leader().and_then(|leader| leader.get_deadline());
        if deadline.is_some_and(|deadline| deadline <= self.now) {
            self.update_node(0, RequestNode::handle_timeout);
        }
    }

    /// Runs without faults or delays, one engine step per `STEP_DURATION`.
    pub fn run_steps(&mut self, step_count: u32) {
        for _ in 0..step_count {
            self.deliver_all();
            self.run_engine_step();
            self.deliver_engine_events();
            self.advance_clock(STEP_DURATION);
            self.deliver_all();
        }
    }

    pub fn start_call(
        &mut self,
        rank: usize,
        id: RequestId,
        owner: Owner,
        operation: Operation,
        starting_after: Option<u32>,
    ) -> Result<CallHandle, RequestError> {
        let call_id = self.update_clients(rank, |clients| {
            clients.start_call(id, owner, operation, starting_after, Admission::Open)
        })?;
        Ok(CallHandle { rank, call_id })
    }

    pub fn start_submission(&mut self, rank: usize, request: NewRequest) -> Result<CallHandle, RequestError> {
        self.submission_count += 1;
        self.start_call(
            rank,
            create_id(self.submission_count),
            request.owner,
            Operation::Submit(Arc::new(request), Vec::new()),
            None,
        )
    }

    pub fn poll_reply(&mut self, call: CallHandle) -> Option<Reply> {
        match self.machines[call.rank].clients.poll_reply(call.call_id, Waker::noop()) {
            Poll::Ready(reply) => Some(reply),
            Poll::Pending => None,
        }
    }

    pub fn poll_event(&mut self, call: CallHandle) -> Option<StreamEvent> {
        let now = self.now;
        match self.update_clients(call.rank, |clients| clients.poll_event(call.call_id, now, Waker::noop())) {
            Poll::Ready(event) => Some(event),
            Poll::Pending => None,
        }
    }

    pub fn close_call(&mut self, call: CallHandle) {
        self.update_clients(call.rank, |clients| clients.close_call(call.call_id));
    }

    pub fn wait_for_reply(&mut self, call: CallHandle) -> Reply {
        self.deliver_all();
        self.poll_reply(call).expect("the call has a reply")
    }

    pub fn submit_request(
        &mut self,
        rank: usize,
        request: NewRequest,
    ) -> Result<(RequestId, CallHandle), RequestError> {
        let call = self.start_submission(rank, request)?;
        Ok((self.wait_for_reply(call)?.unwrap().info.id, call))
    }

    pub fn open_stream(
        &mut self,
        rank: usize,
        id: RequestId,
        starting_after: Option<u32>,
    ) -> Result<CallHandle, RequestError> {
        let call = self.start_call(rank, id, OWNER, Operation::Open, starting_after)?;
        self.wait_for_reply(call).map(|_| call)
    }

    /// Calls the last rank.
    pub fn call_operation(&mut self, id: RequestId, operation: Operation) -> Reply {
        let call = self.start_call(self.machines.len() - 1, id, OWNER, operation, None)?;
        let reply = self.wait_for_reply(call);
        self.close_call(call);
        reply
    }

    pub fn get_snapshot(&mut self, id: RequestId) -> Result<RequestSnapshot, RequestError> {
        self.call_operation(id, Operation::Get).map(Option::unwrap)
    }
}
