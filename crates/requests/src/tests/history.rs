//! One request's history on simulated disks, with the promises that every reply must keep. See journal/run-counts.md.
//!
//! A `System` is the disks between two epochs. An epoch runs the production nodes on some of them, and yields the
//! `System` that a power loss would leave after each sync. The first member syncs each write first.

use std::sync::Arc;
use std::time::Duration;

use super::create_id;
use super::engine::{OWNER, compute_reference};
use super::final_counts::create_counted_request;
use super::group::{CallHandle, Group};
use super::scenarios::COMPLETED;
use crate::api::{RequestError, RequestId, RequestStatus, StreamEvent};
use crate::marker::Marker;
use crate::message::{Operation, Reply};
use crate::options::RequestOptions;
use crate::record::{Phase, State, Summary, Update};
use crate::store::memory::{Disk, MemoryDatabase};
use crate::store::{ReadRange, Store, StoreCommand, StoreReply};
use crate::usage::{UsageCounts, UsageFilter};

pub const CANCELLED: RequestStatus = RequestStatus::Failed(RequestError::Cancelled);

/// No history lasts this long.
const LONG_RETENTION: Duration = Duration::from_secs(1000 * 24 * 3600);

/// Returns the names of the nodes whose marker on `disk` has `LONG_RETENTION`.
pub fn list_raised_markers(disk: &Disk) -> Vec<&str> {
    Vec::from_iter(disk.rows.values().filter_map(|row| match &row.summary.state.phase {
        Phase::Marker(Marker::Retention { node_name, retention_ms }) => {
            (*retention_ms == Some(LONG_RETENTION.as_millis() as u64)).then_some(node_name.as_str())
        }
        _ => None,
    }))
}

pub fn get_request_id() -> RequestId {
    create_id(1)
}

pub fn get_summary(disk: &Disk) -> Option<&Summary> {
    disk.rows.get(&get_request_id()).map(|row| &row.summary)
}

/// Returns the reply, and leaves the synced result in `disk`.
fn execute_on_disk(disk: &mut Disk, command: StoreCommand) -> StoreReply {
    let mut store = Store::open(MemoryDatabase::from_disk(std::mem::take(disk))).unwrap();
    let reply = store.execute_command(&command).unwrap();
    store.commit_commands().unwrap();
    *disk = store.database.synced;
    reply
}

/// What happens in an epoch after its formation.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Submit,
    Read,
    /// Opens a stream, and closes it after this many steps.
    Stream(u32),
    Cancel,
    Delete,
    /// The retention elapses on the members.
    Expire,
    /// Opens a stream on a group with another model, which fails an unfinished request.
    ChangeModel,
    /// The first member restarts with `LONG_RETENTION`, and the group answers a read.
    RaiseRetention,
    /// The members restart with the default retention, and answer a read.
    LowerRetention,
}

/// What clients know.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct History {
    pub is_submitted: bool,
    is_acknowledged: bool,
    /// A disk has saved a stop since the latest acknowledged run began.
    has_stopped: bool,
    /// The retention has elapsed since such a stop.
    is_retention_over: bool,
    /// A group with a raised retention has served the request, and no lowering has followed.
    is_retained: bool,
    is_erasure_visible: bool,
    is_deletion_sent: bool,
    is_deletion_confirmed: bool,
    is_cancellation_confirmed: bool,
    delivered_count: u32,
    /// The first final status before any restore, with its token count.
    final_output: Option<(RequestStatus, u32)>,
    has_model_change: bool,
    /// A final state has reported this, since no group could generate its tokens again. A merge may then add delivered ones.
    may_have_lost_tokens: bool,
    pub has_restore: bool,
    /// An acknowledged run follows the backup.
    has_run_after_backup: bool,
}

impl History {
    fn permits_expiry(&self) -> bool {
        self.is_retention_over && !self.is_retained
    }
}

#[derive(Clone)]
pub struct System {
    pub disks: Vec<Disk>,
    /// By node, whether it has a backup that no newer disk has joined.
    pub are_restored: Vec<bool>,
    /// By node, whether its setting is `LONG_RETENTION`.
    pub are_raised: Vec<bool>,
    pub history: History,
    max_token_count: u32,
    epoch_count: u64,
    /// Of all epochs up to this state.
    acknowledged_resume_count: u32,
    /// The status and the token count of the latest reply, or its error.
    last_answer: Result<(RequestStatus, u32), RequestError>,
    /// The steps that led here, for a failure's message.
    pub trace: Vec<String>,
}

impl System {
    /// All nodes have formed one epoch, and have no request.
    pub fn create(node_count: usize, max_token_count: u32) -> Self {
        let system = Self {
            disks: vec![Disk::default(); node_count],
            are_restored: vec![false; node_count],
            are_raised: vec![false; node_count],
            history: History::default(),
            max_token_count,
            epoch_count: 0,
            acknowledged_resume_count: 0,
            last_answer: Err(RequestError::NotFound),
            trace: Vec::new(),
        };
        system.run_epoch(&Vec::from_iter(0..node_count), Action::Read)
    }

    pub fn get_state(&self, node: usize) -> Option<&State> {
        get_summary(&self.disks[node]).map(|summary| &summary.state)
    }

    fn get_options(&self, node: usize) -> RequestOptions {
        let options = RequestOptions::default();
        if self.are_raised[node] { RequestOptions { retention: LONG_RETENTION, ..options } } else { options }
    }

    /// Returns the state after each sync or reply that changes the request, the markers or the history.
    pub fn list_epoch_states(&self, members: &[usize], action: Action) -> Vec<Self> {
        let mut group = Group::create(0, RequestOptions::default());
        group.fingerprint.engine[0] = u8::from(action == Action::ChangeModel);
        let mut system = Self { epoch_count: self.epoch_count + 1, ..self.clone() };
        system.are_raised[members[0]] |= action == Action::RaiseRetention;
        system.history.is_retained &= action != Action::LowerRetention;
        for &node in members {
            system.are_raised[node] &= action != Action::LowerRetention;
            group.options = system.get_options(node);
            group.machines.push(group.create_machine(self.disks[node].clone()));
        }
        let names = members.iter().map(|node| format!("node-{node}")).collect();
        group.fixed_members = Some((names, members.len() == self.disks.len()));
        group.may_lack_writes = members.iter().all(|&node| self.are_restored[node]);
        group.epoch_count = self.epoch_count;
        system.history.has_model_change |= action == Action::ChangeModel;
        system.trace.push(format!("{action:?} on {members:?}"));
        let mut epoch =
            Epoch { group, members, system, states: Vec::new(), call: None, last_token_index: None, action };
        epoch.run_action();
        epoch.states
    }

    pub fn run_epoch(&self, members: &[usize], action: Action) -> Self {
        self.list_epoch_states(members, action).pop().unwrap()
    }

    /// Ends the epoch when only its first member has synced a state for which `is_target` holds.
    pub fn sync_on_first_member(&self, members: &[usize], action: Action, is_target: impl Fn(&State) -> bool) -> Self {
        let has_target = |system: &Self, node| system.get_state(node).is_some_and(&is_target);
        let states = self.list_epoch_states(members, action).into_iter();
        let is_new =
            |system: &Self| (0..self.disks.len()).all(|node| self.get_state(node) != system.get_state(members[0]));
        let mut partial_states =
            states.filter(|system| has_target(system, members[0]) && !has_target(system, members[1]));
        partial_states.find(is_new).expect("no write has the expected state")
    }

    /// Returns what a read gets from a group of `members`.
    pub fn read_request(&mut self, members: &[usize]) -> Result<(RequestStatus, u32), RequestError> {
        *self = self.run_epoch(members, Action::Read);
        self.last_answer.clone()
    }

    /// The retention elapses on `node`, which is in no epoch.
    pub fn expire_locally(mut self, node: usize) -> Self {
        self.trace.push(format!("local expiry on {node}"));
        self.record_elapsed_retention(node);
        let mut group = Group::create(1, self.get_options(node));
        group.restart_node(0, Some(self.disks[node].clone()));
        group.advance_clock(RequestOptions::default().retention);
        group.deliver_all();
        self.disks[node] = group.get_disk(0).clone();
        self
    }

    fn record_elapsed_retention(&mut self, node: usize) {
        let History { has_stopped, has_run_after_backup, .. } = self.history;
        self.history.is_retention_over |= if self.are_restored[node] { !has_run_after_backup } else { has_stopped };
    }

    /// Copies either the request or all markers, as a catch-up or an interrupted merge does. Retentions precede both.
    pub fn copy_records(mut self, source: usize, target: usize, is_request: bool) -> Self {
        self.trace.push(format!("copy from {source} to {target}, is_request={is_request}"));
        let is_copied = |Summary { id, state, .. }: &&Summary| {
            (*id == get_request_id()) == is_request || matches!(state.phase, Phase::Marker(Marker::Retention { .. }))
        };
        let ids = self.disks[source].rows.values().map(|row| &row.summary).filter(is_copied).map(|summary| &summary.id);
        let command =
            StoreCommand::Read(ids.map(|&id| ReadRange { id, includes_body: true, first_index: 0 }).collect());
        let StoreReply::Records(records) = execute_on_disk(&mut self.disks[source], command) else { unreachable!() };
        execute_on_disk(&mut self.disks[target], StoreCommand::Write(records));
        self.are_restored[target] &= self.are_restored[source] || !is_request;
        self
    }

    /// Saves what a leader has when its epoch ends during a write that raises the release limit.
    pub fn save_unreleased_tokens(&mut self, node: usize, token_count: u32) {
        let mut state = self.get_state(node).unwrap().clone();
        (state.released_count, state.release_limit) = (Some(state.release_limit), token_count);
        state.increment_version(0);
        let tokens = compute_reference(&create_counted_request(self.max_token_count))[..token_count as usize].to_vec();
        let update = Update { tokens, ..Update::from_state(get_request_id(), state) };
        execute_on_disk(&mut self.disks[node], StoreCommand::Write(vec![update]));
    }

    /// Replaces the disks of all nodes but `newer_node` with the one that it had in `backup`.
    pub fn restore_disks(mut self, backup: &Self, newer_node: usize) -> Self {
        self.trace.push(format!("restore of all but {newer_node} to {:?}", backup.get_state(newer_node)));
        for node in (0..self.disks.len()).filter(|&node| node != newer_node) {
            (self.disks[node], self.are_restored[node]) = (backup.disks[newer_node].clone(), true);
        }
        let is_interrupted =
            backup.get_state(newer_node).is_some_and(|state| !matches!(state.phase, Phase::Running(_)));
        self.history.has_run_after_backup =
            is_interrupted && self.acknowledged_resume_count > backup.acknowledged_resume_count;
        self.history.has_restore = true;
        self
    }

    #[track_caller]
    fn check_promise(&self, is_kept: bool, violation: &str) {
        let summaries = || Vec::from_iter(self.disks.iter().map(get_summary));
        assert!(
            is_kept,
            "{violation}: {:?}\n{:?}\n{:?}\n{:?}",
            self.last_answer,
            self.trace,
            self.history,
            summaries()
        );
    }

    /// These hold even after a restore, once all disks are merged.
    fn check_durable_promises(&self) {
        let history = &self.history;
        let Ok((status, token_count)) = &self.last_answer else {
            let must_exist = history.is_acknowledged && !history.permits_expiry() && !history.is_deletion_sent;
            return self.check_promise(!must_exist, "a request is lost before its retention has ended");
        };
        self.check_promise(!history.is_deletion_confirmed, "a confirmed deletion is undone");
        let can_run = matches!(status, RequestStatus::Running | RequestStatus::Interrupted { .. });
        self.check_promise(!(history.is_cancellation_confirmed && can_run), "a cancelled request can run again");
        if let Some((final_status, final_count)) = history.final_output.as_ref().filter(|_| !history.permits_expiry()) {
            self.check_promise(*final_status != COMPLETED || *status == COMPLETED, "a confirmed completion is lost");
            self.check_promise(token_count >= final_count, "a final state has lost a token");
        }
    }

    /// Checks the latest reply of a history without a restore, and adds it to the history.
    fn record_answer(&mut self) {
        self.check_durable_promises();
        let Ok((status, token_count)) = self.last_answer.clone() else {
            self.history.is_erasure_visible |= self.history.is_submitted;
            return;
        };
        self.check_promise(!self.history.is_erasure_visible, "a request returns after a 404");
        if let Some((final_status, final_count)) = &self.history.final_output {
            let has_same_count =
                token_count == *final_count || self.history.may_have_lost_tokens && token_count > *final_count;
            self.check_promise(status == *final_status && has_same_count, "a final state is revised");
        }
        let has_delivered_tokens =
            status != CANCELLED || self.history.may_have_lost_tokens || token_count >= self.history.delivered_count;
        self.check_promise(has_delivered_tokens, "a cancelled request lacks a delivered token");
        let history = &mut self.history;
        history.is_acknowledged = true;
        if status.is_generating() {
            (history.has_stopped, history.is_retention_over) = (false, false);
        } else if !matches!(status, RequestStatus::Interrupted { .. }) {
            history.final_output.get_or_insert((status, token_count));
        }
    }

    /// Merges all disks, checks what must hold then, and returns the usage.
    pub fn check_full_merge(&self) -> UsageCounts {
        let nodes = Vec::from_iter(0..self.disks.len());
        let states = Vec::from_iter(nodes.iter().filter_map(|&node| self.get_state(node)));
        let join_from = |index| {
            states[index..]
                .iter()
                .chain(&states[..index])
                .map(|&state| state.clone())
                .reduce(|left, right| left.join_with(&right))
        };
        self.check_promise(
            (0..states.len()).all(|index| join_from(index) == join_from(0)),
            "the merge depends on its order",
        );
        let mut merged = self.run_epoch(&nodes, Action::Read);
        merged.check_durable_promises();
        let are_equal = merged.disks.iter().all(|disk| get_summary(disk) == get_summary(&merged.disks[0]));
        merged.check_promise(are_equal, "the merged stores differ");
        let command = StoreCommand::ListUsage(UsageFilter { owner: None, days: 1..=1 });
        let StoreReply::Usage(totals) = execute_on_disk(&mut merged.disks[0], command) else { unreachable!() };
        let (counts, history) = (totals.first().map(|usage| usage.counts).unwrap_or_default(), &merged.history);
        merged.check_promise(!history.is_acknowledged || counts.request_count == 1, "the usage lacks the request");
        if let Some((_, token_count)) = &history.final_output {
            let is_exact = !history.has_restore && !history.may_have_lost_tokens;
            let valid_counts =
                u64::from(*token_count)..=u64::from(if is_exact { *token_count } else { self.max_token_count });
            merged
                .check_promise(valid_counts.contains(&counts.output_token_count), "the usage differs from the output");
        }
        counts
    }
}

struct Epoch<'a> {
    group: Group,
    members: &'a [usize],
    action: Action,
    system: System,
    states: Vec<System>,
    /// Until its reply arrives.
    call: Option<CallHandle>,
    last_token_index: Option<u32>,
}

impl Epoch<'_> {
    fn has_raised_member(&self) -> bool {
        self.members.iter().any(|&node| self.system.are_raised[node])
    }

    fn run_action(&mut self) {
        self.group.start_epoch();
        self.deliver_all();
        let request = create_counted_request(self.system.max_token_count);
        let (operation, step_count) = match self.action {
            Action::Submit => (Operation::Submit(Arc::new(request), Vec::new()), 0),
            Action::Read | Action::Expire | Action::RaiseRetention | Action::LowerRetention => (Operation::Get, 0),
            Action::Stream(step_count) => (Operation::Open, step_count),
            Action::Cancel => (Operation::Cancel, self.system.max_token_count),
            Action::Delete => (Operation::Delete, 0),
            Action::ChangeModel => (Operation::Open, 0),
        };
        if self.action == Action::Expire {
            self.system.record_elapsed_retention(self.members[0]);
            self.group.advance_clock(RequestOptions::default().retention);
            self.deliver_all();
        }
        self.system.history.is_submitted |= self.action == Action::Submit;
        self.system.history.is_deletion_sent |= self.action == Action::Delete;
        let call = self.group.start_call(0, get_request_id(), OWNER, operation, None).unwrap();
        self.call = Some(call);
        self.deliver_all();
        self.read_stream(call);
        (0..step_count).for_each(|_| self.generate_token(call));
        if self.call.is_some() {
            // A suspect of crashes generates no token yet, so its cancellation is answered after a timeout.
            self.group.advance_clock(Duration::from_secs(3));
            self.deliver_all();
            self.group.advance_clock(Duration::from_secs(1));
            self.deliver_all();
        }
        assert!(self.call.is_none(), "the call has no reply: {:#?}", self.system.trace);
        if self.action != Action::Submit {
            self.group.close_call(call);
            self.deliver_all();
        }
    }

    fn generate_token(&mut self, call: CallHandle) {
        let previous_index = self.last_token_index;
        // After an epoch without progress, the first step only asks for a permit.
        for _ in 0..2 {
            self.group.run_engine_step();
            self.group.deliver_engine_events();
            self.deliver_all();
            self.read_stream(call);
            if self.last_token_index != previous_index {
                return;
            }
        }
    }

    fn read_stream(&mut self, call: CallHandle) {
        while matches!(self.action, Action::Stream(_))
            && self.system.last_answer.as_ref().is_ok_and(|(status, _)| status.is_generating())
            && let Some(event) = self.group.poll_event(call)
        {
            match event {
                StreamEvent::Token { index, .. } => {
                    self.last_token_index = Some(index);
                    self.system.history.delivered_count = self.system.history.delivered_count.max(index + 1);
                }
                // A read in the same epoch writes nothing, and has the final state of the stream.
                StreamEvent::Finished { .. } | StreamEvent::Error { .. } => {
                    self.call = self.group.start_call(0, get_request_id(), OWNER, Operation::Get, None).ok();
                    return self.deliver_all();
                }
                _ => {}
            }
        }
    }

    fn deliver_all(&mut self) {
        let mut has_work = true;
        while has_work {
            has_work = self.group.deliver_next_except(usize::MAX);
            let mut has_changed = false;
            for (rank, &node) in self.members.iter().enumerate() {
                let (disk, previous_disk) = (self.group.get_disk(rank), &self.system.disks[node]);
                let is_new_state = get_summary(disk) != get_summary(previous_disk);
                has_changed |= list_raised_markers(disk) != list_raised_markers(previous_disk);
                if is_new_state
                    || (disk.rows.len(), disk.metadata.is_merged)
                        != (previous_disk.rows.len(), previous_disk.metadata.is_merged)
                {
                    let is_serving = self.group.machines[0].clients.is_serving();
                    let is_stopped = get_summary(disk).is_some_and(|summary| !summary.state.is_running());
                    self.system.history.has_stopped |= is_new_state && is_serving && is_stopped;
                    self.system.are_restored[node] &= self.group.may_lack_writes;
                    has_changed = true;
                }
            }
            if let Some(reply) = self.call.and_then(|call| self.group.poll_reply(call)) {
                (self.call, has_changed) = (None, true);
                self.record_reply(reply);
            }
            if has_changed {
                for (rank, &node) in self.members.iter().enumerate() {
                    self.system.disks[node] = self.group.get_disk(rank).clone();
                }
                let mut state = self.system.clone();
                state.trace.push(format!("power loss in state {}", self.states.len()));
                self.states.push(state);
            }
        }
    }

    fn record_reply(&mut self, reply: Reply) {
        let (has_raised_member, system) = (self.has_raised_member(), &mut self.system);
        if let Ok(Some(snapshot)) = &reply {
            let reference = compute_reference(&create_counted_request(system.max_token_count));
            system.check_promise(reference.starts_with(&snapshot.tokens), "a token differs from the reference");
            let is_whole = snapshot.status != COMPLETED || snapshot.token_count == system.max_token_count;
            system.check_promise(is_whole, "a completed request lacks a token");
            system.check_promise(
                !snapshot.may_have_lost_tokens || system.history.has_model_change,
                "a crash loses tokens",
            );
            system.history.may_have_lost_tokens |=
                snapshot.may_have_lost_tokens && system.history.final_output.is_none();
            system.history.is_cancellation_confirmed |=
                [CANCELLED, RequestStatus::Cancelling].contains(&snapshot.status);
            system.acknowledged_resume_count += u32::from(snapshot.status == RequestStatus::Running);
        }
        let snapshot = reply.and_then(|snapshot| snapshot.ok_or(RequestError::NotFound));
        system.last_answer = snapshot.map(|snapshot| (snapshot.status, snapshot.token_count));
        let is_not_found = system.last_answer == Err(RequestError::NotFound);
        let has_record = system.get_state(self.members[0]).is_some();
        system.history.is_deletion_confirmed |= self.action == Action::Delete && is_not_found && has_record;
        if self.group.may_lack_writes {
            let is_proven = !is_not_found || system.history.is_deletion_sent;
            system.check_promise(is_proven, "restored disks answer 404 for a request that the absent node may have");
        } else if !system.history.has_restore {
            system.record_answer();
            system.history.is_retained |= has_raised_member && system.last_answer.is_ok();
        }
    }
}
