//! Random schedules of the production store together with the production workers of three groups.

mod absences;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use caldera_engine::{GroupLimits, SchedulingPolicy, create_scheduler};
use rand::prelude::*;

use super::create_id;
use super::engine::{LIMITS, OWNER, ScriptedEngine, compute_reference, create_request, create_settings};
use super::group::{CallHandle, Group, STEP_DURATION};
use super::scenarios::read_stream;
use crate::api::{NewRequest, Owner, RequestError, RequestId, RequestStatus, StreamEvent, Token};
use crate::group_session::{GroupCommand, GroupDescription, GroupReport, GroupSessionId, GroupWorker};
use crate::leader::Leader;
use crate::message::Operation;
use crate::options::RequestOptions;

const GROUP_COUNT: usize = 3;
const TOKEN_COUNT: u32 = 30;
/// The earlier actions of `Cluster::run_random_action` are faults and calls.
const FIRST_DELIVERY_ACTION: i32 = 39;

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
    start_group_with_capacity(index, cached_ids, LIMITS.kv_token_capacity)
}

fn start_group_with_capacity(
    index: usize,
    cached_ids: BTreeSet<RequestId>,
    kv_token_capacity: usize,
) -> (GroupWorker, ScriptedEngine) {
    let (handle, port) = create_scheduler(GroupLimits { kv_token_capacity, ..LIMITS }, drop);
    let settings = Arc::new(create_settings(RequestOptions::default(), Default::default()));
    let description =
        GroupDescription { name: index.to_string(), group_count: GROUP_COUNT, ..GroupDescription::default() };
    let (mut worker, mut engine) = (GroupWorker::new(settings, handle, description), ScriptedEngine::new(port));
    (engine.cached_ids, engine.kv_token_capacity) = (cached_ids, kv_token_capacity);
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

    fn start_serving() -> Self {
        let mut cluster = Self::start();
        (0..GROUP_COUNT).for_each(|index| cluster.connect_group(index));
        (0..3).for_each(|_| cluster.run_step());
        cluster
    }

    fn update_leader<T>(&mut self, update: impl FnOnce(&mut Leader) -> T) -> Option<T> {
        self.store.update_node(0, |node| node.get_leader_mut().map(update))
    }

    fn close_at_group(&mut self, index: usize) {
        self.groups[index].worker.end_session();
        self.groups[index].connections.iter_mut().for_each(|connection| connection.is_open_at_group = false);
    }

    fn restart_group(&mut self, index: usize) {
        self.close_at_group(index);
        let group = &mut self.groups[index];
        (group.worker, group.engine) = start_group(index, std::mem::take(&mut group.engine.cached_ids));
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

    fn run_random_action(&mut self, random: &mut StdRng, first_action: i32) {
        let (index, rank) = (random.random_range(0..GROUP_COUNT), random.random_range(0..3));
        let target_id = self
            .submissions
            .choose(random)
            .filter(|submission| submission.is_acknowledged)
            .map(|submission| submission.id);
        match (random.random_range(first_action..1000), target_id) {
            (0, _) => self.start_store_epoch(),
            // The leader continues, although it is deposed.
            (1, _) if random.random_ratio(1, 4) => self.store.end_epoch_on(1),
            (2..4, _) => self.restart_group(index),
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

    /// Runs one step of every group without a fault or a delay.
    fn run_step(&mut self) {
        self.store.run_steps(1);
        for index in 0..GROUP_COUNT {
            while self.deliver_command(index).is_some() {
                self.deliver_reports(index);
            }
            self.run_engine_step(index);
            self.deliver_reports(index);
        }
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

/// Runs `delivery_count` further actions without a fault or a call after each random action. Returns the numbers of
/// continuations and of confirmed deletions.
fn run_random_schedules(seeds: Range<u64>, delivery_count: usize) -> (usize, usize) {
    let (mut continuation_count, mut deletion_count) = (0, 0);
    for seed in seeds {
        let (mut cluster, mut random) = (Cluster::start(), StdRng::seed_from_u64(seed));
        println!("seed {seed}");
        for _ in 0..4000 {
            cluster.run_random_action(&mut random, 0);
            (0..delivery_count).for_each(|_| cluster.run_random_action(&mut random, FIRST_DELIVERY_ACTION));
        }
        cluster.heal_and_check();
        continuation_count += cluster.continuation_count;
        deletion_count += cluster.deleted_ids.len();
    }
    println!("{continuation_count} continuations, {deletion_count} deletions");
    (continuation_count, deletion_count)
}

#[test]
fn random_faults_of_groups_and_the_store_keep_every_promise() {
    // Without further deliveries, few calls complete between two faults.
    let counts = [run_random_schedules(0..1000, 0), run_random_schedules(1000..1300, 7)];
    let (continuation_count, deletion_count) = (counts[0].0 + counts[1].0, counts[0].1 + counts[1].1);
    assert!(
        continuation_count > 1000 && deletion_count > 1000,
        "{continuation_count} continuations, {deletion_count} deletions"
    );
}

/// A request crashes its group after `crash_step_count` steps. Each crash also ends `store_epoch_count` epochs of the
/// store, the first of them before the leader sees the session end if `ends_store_first`. Returns the number of crashes.
fn run_crashing_request(crash_step_count: u32, store_epoch_count: u32, ends_store_first: bool) -> u32 {
    const CRASHING_TAG: u32 = 100;
    let mut cluster = Cluster::start_serving();
    let ids = [(CRASHING_TAG, 10_000), (1, 1), (2, 5), (3, 400), (4, 400), (5, 4000)].map(|(tag, length)| {
        let request = NewRequest { prompt: vec![tag; length], ..create_request(tag, 50) };
        cluster.store.start_submission(1, request).unwrap();
        create_id(cluster.store.submission_count)
    });
    let (mut crash_count, mut remaining_epoch_count) = (0, 0);
    for step_index in 0.. {
        assert!(crash_count < 100 && step_index < 100_000, "requests still run after {crash_count} crashes");
        cluster.run_step();
        let has_crashed = |group: &ComputeGroup| {
            let mut generations = group.engine.generations.iter();
            generations.any(|(generation, count)| generation.prompt[0] == CRASHING_TAG && *count >= crash_step_count)
        };
        let crashed_index = cluster.groups.iter().position(has_crashed);
        if let Some(index) = crashed_index {
            (crash_count, remaining_epoch_count) = (crash_count + 1, store_epoch_count);
            let session_id = cluster.groups[index].connections.last().unwrap().id;
            cluster.restart_group(index);
            if !ends_store_first {
                cluster.update_leader(|leader| leader.close_group_session(session_id));
                cluster.store.deliver_all();
                cluster.connect_group(index);
            }
        }
        if remaining_epoch_count > 0 && (crashed_index.is_some() || step_index % 20 == 0) {
            remaining_epoch_count -= 1;
            cluster.start_store_epoch();
            (0..GROUP_COUNT).for_each(|index| cluster.connect_group(index));
        }
        cluster.store.deliver_all();
        if cluster.update_leader(|leader| leader.get_running_count()) == Some(0) {
            break;
        }
    }
    let statuses = ids.map(|id| cluster.store.get_snapshot(id).unwrap().status);
    assert_eq!(statuses[0], RequestStatus::Failed(RequestError::CrashedGroup { trial_count: 4 }));
    assert!(statuses[1..].iter().all(|status| matches!(status, RequestStatus::Completed(_))), "{statuses:?}");
    crash_count
}

#[test]
fn crashing_request_fails_and_the_others_complete() {
    for (store_epoch_count, ends_store_first) in [(0, false), (1, false), (3, false), (1, true), (3, true)] {
        // After 30 steps, the first trial window has elapsed.
        for crash_step_count in [1, 30, 200] {
            let crash_count = run_crashing_request(crash_step_count, store_epoch_count, ends_store_first);
            println!("step {crash_step_count}, {store_epoch_count} epochs, {ends_store_first}: {crash_count} crashes");
            assert!((7..=11).contains(&crash_count), "{crash_count} crashes");
        }
    }
}

#[test]
fn unrelated_losses_of_groups_fail_no_request() {
    for (seed, mean_step_count) in [2, 20, 85, 95, 170, 330].into_iter().enumerate() {
        let (mut cluster, mut random) = (Cluster::start_serving(), StdRng::seed_from_u64(seed as u64));
        let request = NewRequest { prompt: vec![1; 3000], ..create_request(1, 5) };
        cluster.store.start_submission(1, request).unwrap();
        for step_index in 0..30_000 {
            if (5..20_000).contains(&step_index) && random.random_ratio(1, mean_step_count) {
                let index = cluster.groups.iter().position(|group| !group.engine.generations.is_empty());
                let index = index.unwrap_or_else(|| random.random_range(0..GROUP_COUNT));
                cluster.restart_group(index);
                cluster.connect_group(index);
            }
            cluster.run_step();
        }
        let status = cluster.store.get_snapshot(create_id(1)).unwrap().status;
        assert!(matches!(status, RequestStatus::Completed(_)), "{status:?} with a mean of {mean_step_count} steps");
    }
}

#[test]
fn outage_of_all_groups_ends_each_stream_and_interrupts_no_request() {
    for is_background in [false, true] {
        let (mut cluster, request) = (Cluster::start_serving(), NewRequest { is_background, ..create_request(1, 30) });
        let call = cluster.store.start_submission(1, request).unwrap();
        (0..12).for_each(|_| cluster.run_step());
        cluster.store.poll_reply(call).unwrap().unwrap();
        for index in 0..GROUP_COUNT {
            cluster.restart_group(index);
            let session_id = cluster.groups[index].connections[0].id;
            cluster.update_leader(|leader| leader.close_group_session(session_id));
        }
        cluster.store.run_steps(5);
        cluster.store.advance_clock(RequestOptions::default().grace_period);
        cluster.store.run_steps(5);
        let (tokens, end) = read_stream(&mut cluster.store, call);
        assert_eq!(end, Some(Err((RequestError::Unavailable, tokens.len() as i64 - 1))));
        cluster.store.close_call(call);
        cluster.connect_group(0);
        (0..100).for_each(|_| cluster.run_step());
        let status = cluster.store.get_snapshot(create_id(1)).unwrap().status;
        assert!(matches!(status, RequestStatus::Completed(_)), "{status:?}");
    }
}

#[test]
fn limits_of_a_key_hold_across_groups() {
    let mut cluster = Cluster::start_serving();
    cluster.groups.iter_mut().for_each(|group| group.engine.max_running_count = 1);
    let policy = SchedulingPolicy { max_waiting_count: Some(2), ..SchedulingPolicy::default() };
    let count_accepted_requests = |cluster: &mut Cluster, owner: Owner, policy: SchedulingPolicy| {
        let is_accepted = |&tag: &u32| {
            let call = cluster.store.start_submission(1, NewRequest { owner, policy, ..create_request(tag, 1000) });
            (0..3).for_each(|_| cluster.run_step());
            cluster.store.poll_reply(call.unwrap()).unwrap().is_ok()
        };
        (0..9).filter(is_accepted).count()
    };
    let list_busy_groups = |cluster: &Cluster| {
        Vec::from_iter((0..GROUP_COUNT).filter(|&index| !cluster.groups[index].engine.generations.is_empty()))
    };
    // One runs, and two wait.
    assert_eq!(count_accepted_requests(&mut cluster, OWNER, policy), 3);
    let [index] = list_busy_groups(&cluster)[..] else { panic!("the owner uses several groups") };
    cluster.restart_group(index);
    cluster.connect_group(index);
    (0..5).for_each(|_| cluster.run_step());
    assert_eq!(list_busy_groups(&cluster).len(), 1);
    assert_eq!(count_accepted_requests(&mut cluster, Owner([2; 32]), SchedulingPolicy::default()), 9);
    assert_eq!(list_busy_groups(&cluster).len(), GROUP_COUNT);
}

/// Returns the CPU time in which the leader and the workers move the queue of one owner out of a draining group.
fn measure_drain_ns(request_count: u32) -> u64 {
    let mut cluster = Cluster::start_serving();
    let policy = SchedulingPolicy { max_waiting_count: Some(request_count), ..SchedulingPolicy::default() };
    let request = Arc::new(NewRequest { policy, ..create_request(1, 2) });
    for first_index in (0..request_count).step_by(250) {
        let mut choices = (first_index..first_index + 250)
            .map(|index| (RequestId(u128::from(index).to_le_bytes()), Arc::clone(&request)));
        let (id, first_request) = choices.next().unwrap();
        cluster.store.start_call(0, id, OWNER, Operation::Submit(first_request, choices.collect()), None).unwrap();
        cluster.store.deliver_all();
    }
    while cluster.deliver_command(0).is_some() {}
    assert_eq!(std::mem::take(&mut cluster.admitted_ids).len(), request_count as usize);
    let session_id = cluster.groups[0].connections[0].id;
    let cpu_ns = caldera_system::measure_cpu_ns(|| {
        cluster.update_leader(|leader| leader.handle_group_report(session_id, GroupReport::Draining(true)).unwrap());
        (0..2).for_each(|index| while cluster.deliver_command(index).is_some() {});
    });
    assert_eq!(cluster.admitted_ids.len(), request_count as usize);
    cpu_ns
}

#[test]
fn work_of_a_drain_is_not_quadratic_in_the_queue_length() {
    let [short_ns, long_ns] = [250, 8000].map(measure_drain_ns);
    // Linear work has the ratio 32, and quadratic work 1,024.
    assert!(long_ns < 200 * short_ns, "{short_ns} ns and {long_ns} ns");
}

#[test]
fn events_of_an_earlier_session_are_dropped_although_its_assignment_id_recurs() {
    let mut cluster = Cluster::start_serving();
    cluster.store.start_submission(1, create_request(1, 30)).unwrap();
    cluster.store.deliver_all();
    let commands = cluster.update_leader(Leader::take_group_commands).unwrap();
    let (_, start) = commands.into_iter().find(|(_, command)| matches!(command, GroupCommand::Start { .. })).unwrap();
    let ComputeGroup { worker, engine, .. } = &mut cluster.groups[0];
    worker.handle_command(start.clone());
    let earlier_events = engine.run_step();
    assert!(!earlier_events.is_empty());
    worker.handle_command(GroupCommand::Open { epoch_counter: 9 });
    worker.handle_command(start);
    assert!(worker.handle_events(earlier_events).is_none());
    assert!(worker.handle_events(engine.run_step()).is_some());
}

#[test]
fn deposed_leader_approves_no_cache() {
    for is_deposed in [false, true] {
        let mut cluster = Cluster::start();
        if is_deposed {
            cluster.store.end_epoch_on(1);
        }
        cluster.connect_group(0);
        cluster.deliver_command(0);
        cluster.deliver_reports(0);
        cluster.store.deliver_all();
        let commands = cluster.update_leader(Leader::take_group_commands).unwrap();
        assert_eq!(commands.iter().any(|(_, command)| matches!(command, GroupCommand::Purge(_))), !is_deposed);
    }
}

#[test]
fn deletion_waits_until_each_group_has_purged_or_lost_its_session() {
    let mut cluster = Cluster::start_serving();
    cluster.store.start_submission(1, create_request(1, 2)).unwrap();
    (0..9).for_each(|_| cluster.run_step());
    let call = cluster.store.start_call(1, create_id(1), OWNER, Operation::Delete, None).unwrap();
    for index in 0..2 {
        cluster.store.deliver_all();
        while cluster.deliver_command(index).is_some() {
            cluster.deliver_reports(index);
        }
    }
    cluster.store.deliver_all();
    assert!(cluster.store.poll_reply(call).is_none());
    let session_id = cluster.groups[2].connections[0].id;
    cluster.update_leader(|leader| leader.close_group_session(session_id));
    assert!(cluster.store.wait_for_reply(call).is_ok());
}

/// Ends the store's epoch whenever the only request runs, until it has run 20 times. With `control_fault`, which says
/// whether that end is planned, another epoch ends after each run, once the request has been held for 3 s.
fn end_store_epochs_during_runs(is_end_planned: bool, control_fault: Option<bool>) -> RequestStatus {
    let mut cluster = Cluster::start_serving();
    cluster.store.start_submission(1, NewRequest { prompt: vec![1; 10_000], ..create_request(1, 5) }).unwrap();
    (0..10).for_each(|_| cluster.run_step());
    let end_store_epoch = |cluster: &mut Cluster, is_planned: bool| {
        if is_planned {
            cluster.update_leader(Leader::disregard_epoch_end);
        }
        cluster.start_store_epoch();
        (0..GROUP_COUNT).for_each(|index| cluster.connect_group(index));
        cluster.store.deliver_all();
    };
    let (mut run_count, mut control_fault_at) = (0, None);
    while run_count < 20 && cluster.update_leader(|leader| leader.get_running_count()) != Some(0) {
        cluster.run_step();
        if cluster.groups.iter().any(|group| group.engine.generations.iter().any(|&(_, step_count)| step_count > 0)) {
            end_store_epoch(&mut cluster, is_end_planned);
            (run_count, control_fault_at) = (run_count + 1, Some(cluster.store.now + Duration::from_secs(3)));
        } else if control_fault_at.take_if(|time| cluster.store.now >= *time).is_some() {
            control_fault.inspect(|&is_planned| end_store_epoch(&mut cluster, is_planned));
        }
    }
    cluster.store.get_snapshot(create_id(1)).unwrap().status
}

#[test]
fn planned_end_of_the_store_epoch_neither_fails_a_trial_nor_resets_the_count() {
    assert_eq!(end_store_epochs_during_runs(true, None), RequestStatus::Running);
    let failure = RequestStatus::Failed(RequestError::CrashedGroup { trial_count: 4 });
    assert_eq!(end_store_epochs_during_runs(false, Some(true)), failure);
}

#[test]
fn planned_ends_of_groups_make_no_suspect() {
    let mut cluster = Cluster::start_serving();
    cluster.store.start_submission(1, NewRequest { prompt: vec![1; 10_000], ..create_request(1, 5) }).unwrap();
    for end_index in 0..20 {
        let is_running = |group: &ComputeGroup| group.engine.generations.iter().any(|&(_, step_count)| step_count > 0);
        let index = (0..20).find_map(|_| {
            cluster.run_step();
            cluster.groups.iter().position(is_running)
        });
        let index = index.unwrap_or_else(|| panic!("the request is held back after {end_index} planned ends"));
        let session_id = cluster.groups[index].connections.last().unwrap().id;
        cluster
            .update_leader(|leader| assert!(leader.handle_group_report(session_id, GroupReport::PlannedEnd).is_ok()));
        cluster.restart_group(index);
        cluster.connect_group(index);
    }
}

#[test]
fn fault_of_the_store_in_a_control_period_resets_the_count() {
    assert_eq!(end_store_epochs_during_runs(false, Some(false)), RequestStatus::Running);
}

#[test]
fn no_leader_saves_a_late_submission_of_a_revoked_key() {
    let mut cluster = Cluster::start_serving();
    cluster.store.update_node(0, |node| node.set_revocation_probe(Arc::new(|metadata| metadata.key_generation == 0)));
    for _ in 0..2 {
        for (key_generation, expected_error) in [(0, Some(RequestError::Unavailable)), (1, None)] {
            let mut request = create_request(1, 2);
            request.metadata.key_generation = key_generation;
            let call = cluster.store.start_submission(1, request).unwrap();
            (0..5).for_each(|_| cluster.run_step());
            assert_eq!(cluster.store.poll_reply(call).unwrap().err(), expected_error);
            let is_saved = cluster.store.get_snapshot(create_id(cluster.store.submission_count)).is_ok();
            assert_eq!(is_saved, expected_error.is_none());
        }
        cluster.start_store_epoch();
        cluster.connect_group(0);
        (0..3).for_each(|_| cluster.run_step());
    }
}
