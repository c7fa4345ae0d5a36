//! Seeded schedules of client calls, message and disk delays, crashes, old and empty disks, absent nodes and
//! changes of group size.
//! Each client checks the guarantees on what it receives. Then the faults stop, and every request must reach its end.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::create_id;
use super::engine::{OWNER, STOP_OPTIONS, compute_reference, create_request};
use super::group::{CallHandle, Group};
use crate::api::*;
use crate::message::{Operation, Reply};
use crate::options::RequestOptions;
use crate::record::{Phase, encode_value};
use crate::store::memory::Disk;

type CheckResult = Result<(), String>;

macro_rules! check {
    ($condition:expr, $($message:tt)+) => {
        let is_true: bool = $condition;
        if !is_true {
            return Err(format!($($message)+));
        }
    };
}

#[derive(Clone, Copy, PartialEq)]
enum InjectedFault {
    None,
    DuplicateIndex,
    MissingIndex,
    WrongToken,
    UnsyncedDisk,
    NoSurvivingDisk,
    /// A reduced group forms although its members are not caught up.
    NoCaughtUpRule,
}

/// What clients did with an acknowledged request.
#[derive(Default)]
struct History {
    tag: usize,
    last_delivered_index: Option<u32>,
    is_cancel_sent: bool,
    is_delete_sent: bool,
    is_deleted: bool,
    final_status: Option<RequestStatus>,
}

struct Client {
    call: CallHandle,
    operation: Operation,
    tag: usize,
    /// `None` until a submission is acknowledged.
    id: Option<RequestId>,
    is_streaming: bool,
    starting_after: Option<u32>,
    next_index: u32,
    was_deleted_at_start: bool,
    /// The number of submissions in the epochs before that of the call.
    earlier_submission_count: u32,
}

struct Simulation {
    random: ChaCha8Rng,
    group: Group,
    injected_fault: InjectedFault,
    /// By tag: the request, and whether a client has closed one of its streams.
    requests: Vec<(NewRequest, bool)>,
    histories: BTreeMap<RequestId, History>,
    clients: Vec<Client>,
    old_disks: Vec<Disk>,
    /// By rank, whether the disk has every confirmed write.
    are_disks_current: Vec<bool>,
    checked_token_count: usize,
    /// Whether an epoch may lack a node. The size of the group is then fixed.
    max_absent_count: usize,
    /// The tag of each ID that was submitted, acknowledged or not.
    submitted_tags: Vec<usize>,
    earlier_submission_count: u32,
    /// The earlier submissions of the requests whose deletion was confirmed.
    erased_ids: Vec<RequestId>,
}

impl Simulation {
    fn start_submission(&mut self, rank: usize) -> CheckResult {
        let mut tag = self.random.random_range(0..=self.requests.len());
        if self.requests.get(tag).is_none_or(|(request, _)| request.idempotency.is_none()) {
            tag = self.requests.len();
            let mut request = create_request(tag as u32, self.random.random_range(1..60));
            request.is_background = self.random.random_ratio(1, 4);
            request.output_options_json = if self.random.random_ratio(1, 3) { STOP_OPTIONS } else { "" }.into();
            request.idempotency =
                self.random.random_ratio(1, 2).then(|| Idempotency::new(OWNER, &tag.to_le_bytes(), b""));
            self.requests.push((request, false));
        }
        let request = self.requests[tag].0.clone();
        self.submitted_tags.push(tag);
        let call = self.group.start_submission(rank, request.clone());
        self.add_client(rank, call, Operation::Submit(request.into(), Vec::new()), tag, None, None)
    }

    fn start_operation(&mut self, rank: usize, id: RequestId, operation: Operation) -> CheckResult {
        let history = self.histories.get_mut(&id).unwrap();
        history.is_cancel_sent |= matches!(operation, Operation::Cancel);
        history.is_delete_sent |= matches!(operation, Operation::Delete);
        let (tag, starting_after) = (history.tag, history.last_delivered_index);
        let call = self.group.start_call(rank, id, OWNER, operation.clone(), starting_after);
        self.add_client(rank, call, operation, tag, Some(id), starting_after)
    }

    fn add_client(
        &mut self,
        rank: usize,
        call: Result<CallHandle, RequestError>,
        operation: Operation,
        tag: usize,
        id: Option<RequestId>,
        starting_after: Option<u32>,
    ) -> CheckResult {
        let Ok(call) = call else {
            check!(call.err() == Some(RequestError::Unavailable), "promise 4: the refusal is not retryable");
            return Ok(());
        };
        check!(self.group.machines[rank].is_in_epoch, "promise 4: a node outside an epoch accepted a call");
        let was_deleted_at_start = id.is_some_and(|id| self.histories[&id].is_deleted);
        let (is_streaming, next_index) = (false, 0);
        self.clients.push(Client {
            call,
            operation,
            tag,
            id,
            is_streaming,
            starting_after,
            next_index,
            was_deleted_at_start,
            earlier_submission_count: self.earlier_submission_count,
        });
        Ok(())
    }

    fn check_disks(&self, id: RequestId, is_expected: impl Fn(&Phase) -> bool) -> CheckResult {
        for rank in (0..self.are_disks_current.len()).filter(|&rank| self.are_disks_current[rank]) {
            let state = self.group.get_disk(rank).rows.get(&id).map(|row| &row.summary.state);
            let is_synced = state.is_some_and(|state| state.is_deleted || is_expected(&state.phase));
            check!(is_synced, "promise 3: rank {rank} has {state:?} for {id} after the confirmation");
        }
        Ok(())
    }

    fn check_error(&self, id: Option<RequestId>, error: &RequestError) -> CheckResult {
        let history = id.map(|id| &self.histories[&id]);
        let is_explained = match error {
            RequestError::NotFound | RequestError::Deleted => history.is_some_and(|history| history.is_delete_sent),
            RequestError::Cancelled => history.is_some_and(|history| history.is_cancel_sent),
            _ => matches!(
                error,
                RequestError::Unavailable
                    | RequestError::DiskFull { .. }
                    | RequestError::Refused(caldera_engine::Refusal::QueueFull { .. })
            ),
        };
        check!(is_explained, "promise 3: {id:?} got {error:?}");
        Ok(())
    }

    fn check_kept_count(&self, id: RequestId, token_count: usize) -> CheckResult {
        let delivered_count = self.histories[&id].last_delivered_index.map_or(0, |index| index as usize + 1);
        let is_kept = token_count >= delivered_count;
        check!(is_kept, "promise 1: {id} was cancelled with {token_count} of {delivered_count} delivered tokens");
        Ok(())
    }

    fn check_final_status(&mut self, id: RequestId, status: RequestStatus) -> CheckResult {
        self.check_disks(id, |phase| matches!(phase, Phase::Completed(_) | Phase::Failed(_)))?;
        let first_status = self.histories.get_mut(&id).unwrap().final_status.get_or_insert(status.clone());
        check!(*first_status == status, "promise 3: {id} changed from {first_status:?} to {status:?}");
        Ok(())
    }

    fn check_reply(&mut self, client: &mut Client, reply: Reply) -> CheckResult {
        let snapshot = match reply {
            Err(RequestError::DeletedKey) => {
                let is_deleted = |history: &History| history.tag == client.tag && history.is_delete_sent;
                check!(self.histories.values().any(is_deleted), "the key of a request without a deletion is refused");
                return Ok(());
            }
            Err(error) => return self.check_error(client.id, &error),
            Ok(Some(snapshot)) => snapshot,
            Ok(None) => {
                self.histories.get_mut(&client.id.unwrap()).unwrap().is_deleted = true;
                let numbers = (1..=client.earlier_submission_count).zip(&self.submitted_tags);
                self.erased_ids
                    .extend(numbers.filter(|(_, tag)| **tag == client.tag).map(|(number, _)| create_id(number)));
                return self.check_disks(client.id.unwrap(), |_| false);
            }
        };
        let id = snapshot.info.id;
        check!(!client.was_deleted_at_start, "promise 3: {id} returned after its deletion");
        let is_duplicate = |(other_id, other): (&RequestId, &History)| *other_id != id && other.tag == client.tag;
        let is_first_reply = !self.histories.contains_key(&id);
        let has_duplicate = is_first_reply && self.histories.iter().any(is_duplicate);
        check!(!has_duplicate, "one idempotency key gave two requests");
        self.histories.entry(id).or_default().tag = client.tag;
        client.id = Some(id);
        client.is_streaming = matches!(client.operation, Operation::Submit(..) | Operation::Open);
        self.check_disks(id, |_| true)?;
        let reference = compute_reference(&self.requests[client.tag].0);
        check!(reference.starts_with(&snapshot.tokens), "promise 2: the snapshot of {id} differs from the reference");
        match snapshot.status {
            RequestStatus::Running | RequestStatus::Interrupted { .. }
                if matches!(client.operation, Operation::Cancel) =>
            {
                Err(format!("{id} continues after its cancellation"))
            }
            RequestStatus::Running => Ok(()),
            RequestStatus::Cancelling => self.check_error(Some(id), &RequestError::Cancelled),
            RequestStatus::Interrupted { .. } => {
                let (request, is_closed) = &self.requests[client.tag];
                check!(*is_closed && !request.is_background, "promise 3: a failure interrupted {id}");
                Ok(())
            }
            RequestStatus::Failed(ref error) => {
                self.check_error(Some(id), error)?;
                if !client.is_streaming {
                    self.check_kept_count(id, snapshot.tokens.len())?;
                }
                self.check_final_status(id, snapshot.status)
            }
            RequestStatus::Completed(_) => self.check_final_status(id, snapshot.status),
        }
    }

    fn check_event(&mut self, client: &mut Client, event: StreamEvent) -> CheckResult {
        let (id, reference) = (client.id.unwrap(), compute_reference(&self.requests[client.tag].0));
        let is_prefix = matches!(event, StreamEvent::Prefix { .. });
        match event {
            StreamEvent::Prefix { index, token } | StreamEvent::Token { index, token } => {
                check!(index == client.next_index, "promise 1: {id} gave index {index}, not {}", client.next_index);
                check!(is_prefix == (Some(index) <= client.starting_after), "promise 1: {id} resumed at {index}");
                check!(reference.get(index as usize) == Some(&token), "promise 2: {id} differs at index {index}");
                client.next_index += 1;
                self.checked_token_count += 1;
                let history = self.histories.get_mut(&id).unwrap();
                history.last_delivered_index = history.last_delivered_index.max(Some(index));
            }
            StreamEvent::Progress { .. } | StreamEvent::Queued(_) => {}
            StreamEvent::Finished { reason, token_count, .. } => {
                client.is_streaming = false;
                check!([token_count, client.next_index] == [reference.len() as u32; 2], "promise 1: {id} ended early");
                check!(reference.last().unwrap().finish == Some(reason), "promise 2: {id} ended with {reason:?}");
                self.check_final_status(id, RequestStatus::Completed(reason))?;
            }
            StreamEvent::Error { error, last_delivered_index, .. } => {
                client.is_streaming = false;
                let expected = client.next_index.checked_sub(1).max(client.starting_after).map_or(-1, i64::from);
                check!(
                    last_delivered_index == expected,
                    "promise 3: {id} names {last_delivered_index}, not {expected}"
                );
                self.check_error(Some(id), &error)?;
                if error == RequestError::Cancelled {
                    self.check_kept_count(id, client.next_index as usize)?;
                }
            }
        }
        Ok(())
    }

    /// Reads what has arrived for one client.
    fn poll_client(&mut self, index: usize) -> CheckResult {
        let mut client = self.clients.remove(index);
        if !client.is_streaming {
            let Some(reply) = self.group.poll_reply(client.call) else {
                self.clients.insert(index, client);
                return Ok(());
            };
            self.check_reply(&mut client, reply)?;
        }
        while client.is_streaming {
            let Some(event) = self.group.poll_event(client.call) else {
                self.clients.insert(index, client);
                return Ok(());
            };
            match self.injected_fault {
                InjectedFault::MissingIndex if self.random.random_ratio(1, 20) => continue,
                InjectedFault::DuplicateIndex if self.random.random_ratio(1, 20) => {
                    self.check_event(&mut client, event.clone())?
                }
                _ => {}
            }
            self.check_event(&mut client, event)?;
        }
        self.group.close_call(client.call);
        Ok(())
    }

    fn poll_clients(&mut self) -> CheckResult {
        (0..self.clients.len()).rev().try_for_each(|index| self.poll_client(index))
    }

    /// Returns whether another disk has every confirmed write.
    fn can_lose_disk(&self, rank: usize) -> bool {
        let has_survivor =
            self.are_disks_current.iter().enumerate().any(|(other, &is_current)| other != rank && is_current);
        has_survivor || self.injected_fault == InjectedFault::NoSurvivingDisk
    }

    fn crash_node(&mut self, rank: usize) {
        let mut disk = None;
        if self.random.random_ratio(1, 2) && self.can_lose_disk(rank) {
            self.old_disks.push(self.group.get_disk(rank).clone());
            disk = Some(
                self.old_disks.get(self.random.random_range(0..2 * self.old_disks.len())).cloned().unwrap_or_default(),
            );
            self.are_disks_current[rank] = false;
        }
        self.group.restart_node(rank, disk);
        self.clients.retain(|client| client.call.rank != rank);
    }

    fn resize_group(&mut self) {
        self.group.end_epoch();
        let last_rank = self.group.machines.len() - 1;
        if last_rank > 0 && self.random.random_ratio(1, 2) && self.can_lose_disk(last_rank) {
            self.old_disks.push(self.group.get_disk(last_rank).clone());
            self.clients.retain(|client| client.call.rank != last_rank);
            self.group.machines.pop();
            self.are_disks_current.pop();
        } else {
            self.group.machines.push(self.group.create_machine(self.old_disks.last().cloned().unwrap_or_default()));
            self.are_disks_current.push(false);
        }
    }

    /// Readmits the absent nodes, and may exclude some if formation would permit that.
    fn change_members(&mut self) {
        while let Some(rank) = self.group.readmit_node() {
            self.clients.iter_mut().filter(|client| client.call.rank >= rank).for_each(|client| client.call.rank += 1);
            self.are_disks_current.insert(rank, false);
        }
        (0..self.max_absent_count.max(1)).for_each(|_| self.exclude_random_node());
    }

    fn exclude_random_node(&mut self) {
        let rank = self.random.random_range(0..=self.group.machines.len());
        let members = self.group.machines.iter_mut().enumerate().filter(|(other, _)| *other != rank);
        let states = members.map(|(_, machine)| machine.node.announce_store_state(0));
        let is_permitted = states.filter(|state| state.is_caught_up).count() > self.max_absent_count
            || self.injected_fault == InjectedFault::NoCaughtUpRule;
        if self.max_absent_count > 0 && is_permitted && rank < self.group.machines.len() {
            for client in self.clients.extract_if(.., |client| client.call.rank == rank) {
                self.group.close_call(client.call);
            }
            self.clients.iter_mut().filter(|client| client.call.rank > rank).for_each(|client| client.call.rank -= 1);
            self.group.exclude_node(rank);
            self.are_disks_current.remove(rank);
        }
    }

    fn start_epoch(&mut self) {
        self.change_members();
        self.earlier_submission_count = self.group.submission_count;
        self.group.start_epoch();
        self.group.engine.as_mut().unwrap().token_offset = (self.injected_fault == InjectedFault::WrongToken).into();
        self.group.machines[0].store.database.skips_sync = self.injected_fault == InjectedFault::UnsyncedDisk;
    }

    fn run_step(&mut self, fault_weight: u32) -> CheckResult {
        let rank = self.random.random_range(0..self.group.machines.len());
        let is_epoch_whole = self.group.machines.iter().all(|machine| machine.is_in_epoch);
        if is_epoch_whole && self.group.machines[rank].clients.is_serving() {
            self.are_disks_current.fill(true);
        }
        let client_index = self.random.random_range(0..self.clients.len().max(1));
        let id = self.histories.keys().nth(self.random.random_range(0..self.histories.len().max(1))).copied();
        match (self.random.random_range(0..1000 + fault_weight), id) {
            (0..170, _) => _ = self.group.deliver_message(0, rank),
            (170..340, _) => _ = self.group.deliver_message(rank, 0),
            (340..490, _) => _ = self.group.commit_jobs(rank, self.random.random_range(1..4)),
            (490..660, _) => _ = self.group.deliver_store_reply(rank),
            (660..670, _) => self.group.deliver_all_except(rank),
            (670..680, _) => self.group.deliver_all(),
            (680..730, _) => self.group.run_engine_step(),
            (730..790, _) => self.group.deliver_engine_events(),
            (790..820, _) => self.group.advance_clock(Duration::from_millis(self.random.random_range(0..600))),
            (820..930, _) if client_index < self.clients.len() => self.poll_client(client_index)?,
            (930..942, _) => self.start_submission(rank)?,
            (942..950, Some(id)) => self.start_operation(rank, id, Operation::Open)?,
            (950..956, Some(id)) => self.start_operation(rank, id, Operation::Get)?,
            (956..958, Some(id)) => self.start_operation(rank, id, Operation::Cancel)?,
            (958..960, Some(id)) => self.start_operation(rank, id, Operation::Delete)?,
            (960..966, _) if client_index < self.clients.len() => {
                let client = self.clients.remove(client_index);
                self.requests[client.tag].1 = true;
                self.group.close_call(client.call);
            }
            (966..968, _) => self.group.machines[rank].store.database.is_nearly_full = self.random.random_ratio(1, 3),
            (968..985, _) if !is_epoch_whole => self.group.end_epoch_on(rank),
            (985..1000, _) if !is_epoch_whole => self.start_epoch(),
            (1000.., _) => match self.random.random_range(0..10) {
                0..5 => self.crash_node(rank),
                5..8 => self.group.end_epoch_on(rank),
                8 => (0..self.group.machines.len()).for_each(|rank| self.crash_node(rank)),
                _ if self.max_absent_count > 0 => self.group.end_epoch_on(rank),
                _ => self.resize_group(),
            },
            _ => {}
        }
        Ok(())
    }

    fn wait_until_idle(&mut self) -> CheckResult {
        for _ in 0..1000 {
            self.group.run_steps(10);
            self.poll_clients()?;
            if self.group.machines[0].node.get_leader().unwrap().get_item_count() == 0 {
                check!(self.clients.is_empty(), "promise 3: a client waits for a request that is not running");
                self.group.run_steps(1);
                let (engine, disk) = (self.group.engine.as_ref().unwrap(), self.group.get_disk(0));
                check!(engine.cached_ids.iter().all(|id| disk.bodies.contains_key(id)), "an erased request has KV");
                return Ok(());
            }
        }
        Err("promise 3: requests do not end after the faults stop".into())
    }

    fn check_recovery(&mut self) -> CheckResult {
        self.max_absent_count = 0;
        self.start_epoch();
        self.wait_until_idle()?;
        self.are_disks_current.fill(true);
        let ids: Vec<_> = self.histories.keys().copied().collect();
        for operation in [Operation::Get, Operation::Open] {
            for &id in &ids {
                let rank = self.random.random_range(0..self.group.machines.len());
                self.start_operation(rank, id, operation.clone())?;
                self.wait_until_idle()?;
            }
        }
        for (id, history) in &self.histories {
            let has_ended = history.final_status.is_some() || history.is_delete_sent || history.is_cancel_sent;
            check!(has_ended, "promise 3: {id} did not complete");
        }
        self.group.run_steps(1);
        check!(self.group.engine.as_ref().unwrap().generations.is_empty(), "the engine runs an ended request");
        let revived_id = self.erased_ids.iter().find(|id| self.group.get_disk(0).bodies.contains_key(id));
        check!(revived_id.is_none(), "{revived_id:?} has the text of a deleted request");
        let encode_records = |rank| {
            let Disk { rows, bodies, tokens, .. } = self.group.get_disk(rank);
            encode_value(&(rows.values().map(|row| &row.summary).collect::<Vec<_>>(), bodies, tokens))
        };
        for (rank, machine) in self.group.machines.iter().enumerate() {
            check!(encode_records(rank) == encode_records(0), "the store of rank {rank} differs from the leader's");
            check!(machine.clients.get_stream_count() == 0, "rank {rank} keeps a closed stream");
        }
        Ok(())
    }
}

/// From this seed on, a schedule has five nodes, of which two may be absent.
const FIRST_TWO_ABSENCES_SEED: u64 = 1 << 32;

/// Returns the number of checked tokens.
fn run_schedule(seed: u64, injected_fault: InjectedFault) -> Result<usize, String> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (rank_count, fault_weight) = (random.random_range(1..=4), [1, 3, 10, 30][random.random_range(0..4)]);
    let (rank_count, max_absent_count) = match seed >= FIRST_TWO_ABSENCES_SEED {
        true => (5, 2),
        false => (rank_count, usize::from(rank_count >= 3 && !seed.is_multiple_of(4))),
    };
    let grace_period = Duration::from_secs([1, 300][random.random_range(0..2)]);
    let mut simulation = Simulation {
        random,
        group: Group::create_with_window(
            rank_count,
            RequestOptions { grace_period, ..RequestOptions::default() },
            [4, 16, 256][seed as usize % 3],
        ),
        injected_fault,
        requests: Vec::new(),
        histories: BTreeMap::new(),
        clients: Vec::new(),
        old_disks: Vec::new(),
        are_disks_current: vec![true; rank_count],
        checked_token_count: 0,
        max_absent_count,
        submitted_tags: Vec::new(),
        earlier_submission_count: 0,
        erased_ids: Vec::new(),
    };
    (0..3000).try_for_each(|_| simulation.run_step(fault_weight))?;
    simulation.check_recovery()?;
    Ok(simulation.checked_token_count)
}

/// `CALDERA_SCHEDULE_COUNT` selects a longer run.
#[test]
fn random_schedules_keep_the_promises() {
    let schedule_count: u64 = std::env::var("CALDERA_SCHEDULE_COUNT").map_or(20_000, |count| count.parse().unwrap());
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let run_seeds = |first_seed: usize| -> usize {
        let run_seed =
            |seed| run_schedule(seed, InjectedFault::None).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        let seeds = (0..schedule_count).chain(FIRST_TWO_ABSENCES_SEED..FIRST_TWO_ABSENCES_SEED + schedule_count / 4);
        let counts = seeds.skip(first_seed).step_by(thread_count).map(|seed| (seed, run_seed(seed)));
        counts.filter(|&(seed, _)| seed < schedule_count).map(|(_, token_count)| token_count).sum()
    };
    let checked_token_count: usize = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|first_seed| scope.spawn(move || run_seeds(first_seed))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    println!("{schedule_count} schedules, {checked_token_count} checked tokens");
    assert!(checked_token_count as u64 > 100 * schedule_count, "the schedules make too little progress");
}

#[test]
fn checker_detects_injected_faults() {
    for (injected_fault, promise) in [
        (InjectedFault::DuplicateIndex, "promise 1"),
        (InjectedFault::MissingIndex, "promise 1"),
        (InjectedFault::WrongToken, "promise 2"),
        (InjectedFault::UnsyncedDisk, "promise 3"),
        (InjectedFault::NoSurvivingDisk, "promise 3"),
        (InjectedFault::NoCaughtUpRule, "promise 3"),
    ] {
        let error = (0..1000).find_map(|seed| run_schedule(seed, injected_fault).err()).expect("the fault is detected");
        assert!(error.starts_with(promise), "expected a violation of {promise}, found: {error}");
    }
}
