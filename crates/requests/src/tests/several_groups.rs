//! Random schedules of the production store together with the production workers of three groups.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use caldera_engine::create_scheduler;
use rand::prelude::*;

use super::create_id;
use super::engine::{LIMITS, OWNER, ScriptedEngine, compute_reference, create_request, create_settings};
use super::group::{CallHandle, Group, STEP_DURATION};
use crate::api::{RequestError, RequestId, RequestStatus, StreamEvent, Token};
use crate::group_session::{GroupCommand, GroupDescription, GroupReport, GroupSessionId, GroupWorker};
use crate::leader::Leader;
use crate::message::Operation;
use crate::options::RequestOptions;

const GROUP_COUNT: usize = 3;
const TOKEN_COUNT: u32 = 30;

/// Each end learns of its closure at its own time.
struct Connection {
    id: GroupSessionId,
    commands: VecDeque<GroupCommand>,
    reports: VecDeque<GroupReport>,
    is_open_at_group: bool,
}

struct ComputeGroup {
    worker: GroupWorker,
    engine: ScriptedEngine,
    /// Only the last one can be open at the group.
    connections: Vec<Connection>,
}

fn start_group(index: usize, cached_ids: BTreeSet<RequestId>) -> (GroupWorker, ScriptedEngine) {
    let (handle, port) = create_scheduler(LIMITS, drop);
    let settings = Arc::new(create_settings(RequestOptions::default(), Default::default()));
    let description = GroupDescription { name: index.to_string(), ..GroupDescription::default() };
    let (mut worker, mut engine) = (GroupWorker::new(settings, handle, description), ScriptedEngine::new(port));
    engine.cached_ids = cached_ids;
    worker.handle_events(engine.run_step());
    (worker, engine)
}

struct Submission {
    id: RequestId,
    call: CallHandle,
    expected_tokens: Vec<Token>,
    is_acknowledged: bool,
    is_closed: bool,
    is_deletion_requested: bool,
    received_count: usize,
}

struct Cluster {
    store: Group,
    groups: Vec<ComputeGroup>,
    last_session_id: GroupSessionId,
    submissions: Vec<Submission>,
    deletions: Vec<(RequestId, CallHandle)>,
    deleted_ids: BTreeSet<RequestId>,
    admitted_ids: BTreeSet<RequestId>,
    continuation_count: usize,
}

impl Cluster {
    fn start() -> Self {
        let mut store = Group::create(3, RequestOptions::default());
        store.has_remote_groups = true;
        store.form_epoch();
        let groups = (0..GROUP_COUNT).map(|index| start_group(index, BTreeSet::new()));
        let groups = groups.map(|(worker, engine)| ComputeGroup { worker, engine, connections: Vec::new() }).collect();
        let (submissions, deletions, deleted_ids, admitted_ids) = Default::default();
        Self {
            store,
            groups,
            last_session_id: 0,
            submissions,
            deletions,
            deleted_ids,
            admitted_ids,
            continuation_count: 0,
        }
    }

    fn update_leader<T>(&mut self, update: impl FnOnce(&mut Leader) -> T) -> Option<T> {
        self.store.update_node(0, |node| node.get_leader_mut().map(update))
    }

    fn close_at_group(&mut self, index: usize) {
        self.groups[index].worker.end_session();
        self.groups[index].connections.iter_mut().for_each(|connection| connection.is_open_at_group = false);
    }

    fn connect_group(&mut self, index: usize) {
        self.close_at_group(index);
        self.last_session_id += 1;
        let (id, commands) =
            (self.last_session_id, [GroupCommand::Open { epoch_counter: self.store.epoch_count }].into());
        self.groups[index].connections.push(Connection {
            id,
            commands,
            reports: VecDeque::new(),
            is_open_at_group: true,
        });
    }

    fn deliver_command(&mut self, index: usize) -> Option<()> {
        for (id, command) in self.update_leader(Leader::take_group_commands).unwrap_or_default() {
            let mut connections = self.groups.iter_mut().flat_map(|group| &mut group.connections);
            connections.find(|connection| connection.id == id).unwrap().commands.push_back(command);
        }
        let group = &mut self.groups[index];
        let connection = group.connections.last_mut().filter(|connection| connection.is_open_at_group)?;
        let command = connection.commands.pop_front()?;
        if let GroupCommand::Start { request_id, generated, .. } = &command {
            self.admitted_ids.insert(*request_id);
            self.continuation_count += usize::from(!generated.is_empty());
        }
        connection.reports.extend(group.worker.handle_command(command));
        Some(())
    }

    fn deliver_reports(&mut self, index: usize) {
        let connections = self.groups[index].connections.iter_mut();
        for (id, report) in Vec::from_iter(connections.filter_map(|link| Some((link.id, link.reports.pop_front()?)))) {
            self.update_leader(|leader| {
                assert!(leader.handle_group_report(id, report).is_ok() || !leader.has_group_session(id))
            });
        }
    }

    fn run_engine_step(&mut self, index: usize) {
        let ComputeGroup { worker, engine, connections } = &mut self.groups[index];
        let report = worker.handle_events(engine.run_step());
        let Some(connection) = connections.last_mut().filter(|connection| connection.is_open_at_group) else {
            return assert!(engine.generations.is_empty(), "a group computes without a session");
        };
        let is_open =
            self.store.machines[0].node.get_leader().is_some_and(|leader| leader.has_group_session(connection.id));
        assert!(
            !is_open || report.is_none() || engine.cached_ids.is_disjoint(&self.deleted_ids),
            "a group serves with deleted KV"
        );
        connection.reports.extend(report);
    }

    fn start_store_epoch(&mut self) {
        self.store.start_epoch();
        (0..GROUP_COUNT).for_each(|index| self.close_at_group(index));
        self.groups.iter_mut().for_each(|group| group.connections.clear());
    }

    fn poll_clients(&mut self) {
        for submission in self.submissions.iter_mut().filter(|submission| !submission.is_closed) {
            if !submission.is_acknowledged
                && let Some(reply) = self.store.poll_reply(submission.call)
            {
                (submission.is_acknowledged, submission.is_closed) = (reply.is_ok(), reply.is_err());
                assert!(
                    reply.is_err() || self.admitted_ids.contains(&submission.id),
                    "no group has admitted an acknowledged request"
                );
            }
            while submission.is_acknowledged
                && !submission.is_closed
                && let Some(event) = self.store.poll_event(submission.call)
            {
                match event {
                    StreamEvent::Token { token, .. } => {
                        assert!(token == submission.expected_tokens[submission.received_count]);
                        submission.received_count += 1;
                    }
                    StreamEvent::Finished { .. } => {
                        assert_eq!(submission.received_count, submission.expected_tokens.len());
                        submission.is_closed = true;
                    }
                    StreamEvent::Error { error, .. } => {
                        // A stream that reattaches after the deletion gets `NotFound`.
                        let is_deleted = submission.is_deletion_requested
                            && matches!(error, RequestError::Deleted | RequestError::NotFound);
                        assert!(is_deleted || error == RequestError::Cancelled, "{error}");
                        submission.is_closed = true;
                    }
                    _ => {}
                }
            }
        }
        self.deletions.retain(|&(id, call)| {
            self.store.poll_reply(call).map(|reply| self.deleted_ids.extend(reply.map(|_| id))).is_none()
        });
    }

    fn run_random_action(&mut self, random: &mut StdRng) {
        let (index, rank) = (random.random_range(0..GROUP_COUNT), random.random_range(0..3));
        let target_id = self
            .submissions
            .choose(random)
            .filter(|submission| submission.is_acknowledged)
            .map(|submission| submission.id);
        match (random.random_range(0..1000), target_id) {
            (0, _) => self.start_store_epoch(),
            // The leader continues, although it is deposed.
            (1, _) if random.random_ratio(1, 4) => self.store.end_epoch_on(1),
            (2..4, _) => {
                self.close_at_group(index);
                let group = &mut self.groups[index];
                (group.worker, group.engine) = start_group(index, std::mem::take(&mut group.engine.cached_ids));
            }
            (4..6, _) => self.close_at_group(index),
            (6..12, _) => {
                let id = self.groups[index].connections.last().map(|connection| connection.id);
                id.map(|id| self.update_leader(|leader| leader.close_group_session(id)));
            }
            (12..22, _) => self.connect_group(index),
            (22..32, _) => {
                let request = create_request(self.store.submission_count, TOKEN_COUNT);
                let expected_tokens = compute_reference(&request);
                if let Ok(call) = self.store.start_submission(rank, request) {
                    let id = create_id(self.store.submission_count);
                    self.submissions.push(Submission {
                        id,
                        call,
                        expected_tokens,
                        is_acknowledged: false,
                        is_closed: false,
                        is_deletion_requested: false,
                        received_count: 0,
                    });
                }
            }
            (32..36, Some(id)) => {
                self.submissions
                    .iter_mut()
                    .for_each(|submission| submission.is_deletion_requested |= submission.id == id);
                self.deletions
                    .extend(self.store.start_call(rank, id, OWNER, Operation::Delete, None).map(|call| (id, call)));
            }
            (36..39, Some(id)) => drop(self.store.start_call(rank, id, OWNER, Operation::Cancel, None)),
            (..200, _) => _ = self.deliver_command(index),
            (200..380, _) => self.deliver_reports(index),
            (380..480, _) => self.run_engine_step(index),
            (480..500, _) => self.store.advance_clock(STEP_DURATION),
            (500..650, _) => _ = self.store.deliver_message(0, rank),
            (650..780, _) => _ = self.store.deliver_message(rank, 0),
            (780..870, _) => _ = self.store.commit_jobs(rank, 4),
            _ => _ = self.store.deliver_store_reply(rank),
        }
        self.poll_clients();
    }

    fn heal_and_check(&mut self) {
        if self.store.machines.iter().any(|machine| !machine.is_in_epoch) {
            self.start_store_epoch();
        }
        (0..GROUP_COUNT).for_each(|index| self.connect_group(index));
        for index in (0..GROUP_COUNT).cycle().take(300) {
            self.store.run_steps(1);
            while self.deliver_command(index).is_some() {
                self.deliver_reports(index);
            }
            self.run_engine_step(index);
            self.deliver_reports(index);
            self.poll_clients();
        }
        assert!(self.deletions.is_empty() && self.submissions.iter().all(|submission| submission.is_closed));
        assert!(self.groups.iter().all(|group| group.engine.cached_ids.is_disjoint(&self.deleted_ids)));
        for submission in self.submissions.iter().filter(|submission| submission.is_acknowledged) {
            if let Ok(snapshot) = self.store.get_snapshot(submission.id) {
                assert!(!self.deleted_ids.contains(&submission.id));
                assert!(matches!(
                    snapshot.status,
                    RequestStatus::Completed(_) | RequestStatus::Failed(RequestError::Cancelled)
                ));
                assert!(
                    snapshot.tokens.len() >= submission.received_count
                        && submission.expected_tokens.starts_with(&snapshot.tokens)
                );
            }
        }
    }
}

#[test]
fn random_faults_of_groups_and_the_store_keep_every_promise() {
    let (mut continuation_count, mut deletion_count) = (0, 0);
    for seed in 0..1000 {
        let (mut cluster, mut random) = (Cluster::start(), StdRng::seed_from_u64(seed));
        println!("seed {seed}");
        (0..4000).for_each(|_| cluster.run_random_action(&mut random));
        cluster.heal_and_check();
        continuation_count += cluster.continuation_count;
        deletion_count += cluster.deleted_ids.len();
    }
    assert!(
        continuation_count > 1000 && deletion_count > 1000,
        "{continuation_count} continuations, {deletion_count} deletions"
    );
}
