//! A stateright model of writing and merging one record. `Store` and `Merge` are the production code; the leader is
//! reduced to its write rule: send to every node in order, and confirm when all have replied.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use caldera_engine::FinishReason;
use serde::Serialize;
use stateright::{Checker, Model, Property};

use super::{create_id, create_record, create_request};
use crate::api::RequestError;
use crate::merge::{Merge, MergeAction};
use crate::record::{CrashHistory, Phase, State, Summary, Update, encode_value};
use crate::store::memory::{Disk, MemoryDatabase};
use crate::store::{Store, StoreCommand};

const TOKEN_COUNT: u32 = 2;

#[derive(Clone, Serialize)]
struct Replica {
    store: Store<MemoryDatabase>,
    commands: VecDeque<StoreCommand>,
    /// The disk has every confirmed write.
    is_current: bool,
}

impl Replica {
    fn open(disk: Disk, is_current: bool) -> Self {
        Self { store: Store::open(MemoryDatabase::from_disk(disk)).unwrap(), commands: VecDeque::new(), is_current }
    }

    fn get_summary(&self) -> Option<&Summary> {
        self.store.database.synced.rows.values().next().map(|row| &row.summary)
    }
}

#[derive(Clone, Serialize)]
struct GroupState {
    replicas: Vec<Replica>,
    /// The disk that was last removed. It may return in any node.
    spare_disk: Disk,
    merge: Option<Merge>,
    counter: u64,
    unconfirmed: Option<Summary>,
    confirmed: Option<Summary>,
    is_created: bool,
    write_count: u32,
    fault_count: u32,
}

impl Hash for GroupState {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        encode_value(self).hash(hasher);
    }
}

impl PartialEq for GroupState {
    fn eq(&self, other: &Self) -> bool {
        encode_value(self) == encode_value(other)
    }
}

impl std::fmt::Debug for GroupState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.replicas.iter().map(Replica::get_summary)).finish()
    }
}

impl GroupState {
    fn is_idle(&self) -> bool {
        self.merge.is_none() && self.unconfirmed.is_none()
    }

    fn start_epoch(&mut self) {
        self.replicas.iter_mut().for_each(|replica| replica.commands.clear());
        self.counter = self.replicas.iter().map(|replica| replica.store.get_epoch_counter()).max().unwrap() + 1;
        let (merge, action) = Merge::start(self.replicas.len(), 2, self.counter, crate::tombstone::Erasure::Expiry);
        (self.merge, self.unconfirmed) = (Some(merge), None);
        self.apply_merge_action(action);
    }

    fn apply_merge_action(&mut self, action: MergeAction) {
        match action {
            MergeAction::Send(commands) => {
                commands.into_iter().for_each(|(rank, command)| self.replicas[rank].commands.push_back(command));
            }
            MergeAction::Finish(_) => {
                self.merge = None;
                self.replicas.iter_mut().for_each(|replica| replica.is_current = true);
            }
        }
    }

    fn start_write(&mut self, phase: Phase, token_count: u32) {
        let mut update = create_record(create_id(0), create_request(0, TOKEN_COUNT), phase.clone(), token_count);
        update.state.version.epoch_counter = self.counter;
        if phase == Phase::Deleted {
            update = Update::from_state(update.id, State::TOMBSTONE);
        } else if let Some(previous) = self.replicas[0].get_summary() {
            update.state.version = previous.state.version;
            update.state.increment_version(self.counter);
            (update.body, update.first_index) = (None, previous.token_count);
            update.tokens.drain(..previous.token_count as usize);
        }
        self.unconfirmed = Some(Summary { id: update.id, state: update.state.clone(), token_count });
        self.replicas
            .iter_mut()
            .for_each(|replica| replica.commands.push_back(StoreCommand::Write(vec![update.clone()])));
        (self.is_created, self.write_count) = (true, self.write_count + 1);
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Execute(usize),
    Write(Phase, u32),
    EndEpoch,
    WipeDisk(usize),
    SwapDisk(usize),
}

struct StoreModel {
    rank_count: usize,
    max_write_count: u32,
    max_fault_count: u32,
    /// An injected fault: one reply confirms a write.
    confirms_early: bool,
}

impl Model for StoreModel {
    type State = GroupState;
    type Action = Action;

    fn init_states(&self) -> Vec<GroupState> {
        vec![GroupState {
            replicas: vec![Replica::open(Disk::default(), true); self.rank_count],
            spare_disk: Disk::default(),
            merge: None,
            counter: 0,
            unconfirmed: None,
            confirmed: None,
            is_created: false,
            write_count: 0,
            fault_count: 0,
        }]
    }

    fn actions(&self, state: &GroupState, actions: &mut Vec<Action>) {
        actions.extend(
            (0..self.rank_count).filter(|&rank| !state.replicas[rank].commands.is_empty()).map(Action::Execute),
        );
        if state.fault_count < self.max_fault_count {
            actions.push(Action::EndEpoch);
            for rank in 0..self.rank_count {
                if (0..self.rank_count).any(|other| other != rank && state.replicas[other].is_current) {
                    actions.extend([Action::WipeDisk(rank), Action::SwapDisk(rank)]);
                }
            }
        }
        if !state.is_idle() || state.write_count == self.max_write_count {
            return;
        }
        let running = Phase::Running(CrashHistory::default());
        match state.replicas[0].get_summary().map(|summary| (&summary.state.phase, summary.token_count)) {
            None if !state.is_created => actions.push(Action::Write(running, 0)),
            None | Some((Phase::Deleted, _)) => {}
            Some((Phase::Completed(_) | Phase::Failed(_), _)) => actions.push(Action::Write(Phase::Deleted, 0)),
            Some((_, token_count)) => actions.extend([
                Action::Write(running, token_count.max(1)),
                Action::Write(Phase::Interrupted { last_delivered_index: -1 }, token_count),
                Action::Write(Phase::Completed(FinishReason::Length), TOKEN_COUNT),
                Action::Write(Phase::Failed(RequestError::Cancelled), token_count),
                Action::Write(Phase::Deleted, 0),
            ]),
        }
    }

    fn next_state(&self, state: &GroupState, action: Action) -> Option<GroupState> {
        let mut state = state.clone();
        match action {
            Action::Execute(rank) => {
                let Replica { store, commands, .. } = &mut state.replicas[rank];
                let reply = store.execute_command(&commands.pop_front()?).unwrap();
                store.commit_commands().unwrap();
                if let Some(merge) = &mut state.merge {
                    let action = merge.handle_reply(rank, reply).unwrap();
                    state.apply_merge_action(action);
                } else if state.replicas.iter().all(|replica| replica.commands.is_empty()) {
                    state.confirmed = state.unconfirmed.take();
                } else if self.confirms_early {
                    state.confirmed = state.unconfirmed.clone();
                }
                return Some(state);
            }
            Action::Write(phase, token_count) => {
                state.start_write(phase, token_count);
                return Some(state);
            }
            Action::EndEpoch => {}
            Action::WipeDisk(rank) | Action::SwapDisk(rank) => {
                let spare_disk =
                    std::mem::replace(&mut state.spare_disk, state.replicas[rank].store.database.synced.clone());
                state.replicas[rank] =
                    Replica::open(if action == Action::SwapDisk(rank) { spare_disk } else { Disk::default() }, false);
            }
        }
        state.fault_count += 1;
        state.start_epoch();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a serving group has every confirmed write", |_, state: &GroupState| {
                let Some(confirmed) = state.confirmed.as_ref().filter(|_| state.merge.is_none()) else { return true };
                let includes_write = |summary: &Summary| summary.clone().join_with(confirmed) == *summary;
                state.replicas.iter().all(|replica| replica.get_summary().is_some_and(includes_write))
            }),
            Property::always("a confirmed final state changes only to a tombstone", |_, state: &GroupState| {
                let Some(confirmed) = state.confirmed.as_ref().filter(|_| state.is_idle()) else { return true };
                let phase = state.replicas[0].get_summary().map(|summary| &summary.state.phase);
                !matches!(confirmed.state.phase, Phase::Completed(_) | Phase::Failed(_))
                    || [Some(&confirmed.state.phase), Some(&Phase::Deleted)].contains(&phase)
            }),
            Property::always("the stores of an idle group are equal", |_, state: &GroupState| {
                !state.is_idle()
                    || state.replicas.iter().all(|replica| replica.get_summary() == state.replicas[0].get_summary())
            }),
            Property::always("content matches the summary", |_, state: &GroupState| {
                state.replicas.iter().all(|replica| {
                    let (disk, Some(summary)) = (&replica.store.database.synced, replica.get_summary()) else {
                        return true;
                    };
                    let is_complete = matches!(summary.state.phase, Phase::Completed(_));
                    disk.bodies.is_empty() == summary.state.is_erased()
                        && disk.tokens.values().map(Vec::len).sum::<usize>() == summary.token_count as usize
                        && (!is_complete || summary.token_count == TOKEN_COUNT)
                })
            }),
            Property::always("a merge has an outstanding command", |_, state: &GroupState| {
                state.merge.is_none() || state.replicas.iter().any(|replica| !replica.commands.is_empty())
            }),
            Property::sometimes("one disk holds the only copy", |_, state: &GroupState| {
                let copy_count = state.replicas.iter().filter_map(Replica::get_summary).count();
                state.confirmed.is_some() && copy_count == 1 && state.merge.is_some()
            }),
        ]
    }
}

#[test]
fn writes_and_merges_keep_confirmed_data() {
    for (rank_count, max_write_count, max_fault_count) in [(2, 3, 3), (3, 3, 2)] {
        let model = StoreModel { rank_count, max_write_count, max_fault_count, confirms_early: false };
        let checker = model.checker().threads(4).spawn_dfs().join();
        println!("{rank_count} ranks: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn model_detects_an_early_confirmation() {
    let model = StoreModel { rank_count: 2, max_write_count: 1, max_fault_count: 1, confirms_early: true };
    model.checker().spawn_dfs().join().assert_any_discovery("a serving group has every confirmed write");
}
